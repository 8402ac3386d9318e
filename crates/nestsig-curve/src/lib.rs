//! Batched secp256k1 operations.
//!
//! Every function accepts every input, including infinity, zero scalars and empty batches, and
//! returns one result per item in input order. Only [`multiply_generator_secret`] and
//! [`derive_public_key`] run in constant time; all other functions are for public data.

// Public only for the bounds check, which runs the algorithms on a field of its own.
#[doc(hidden)]
pub mod algorithms;
#[cfg(target_arch = "x86_64")]
mod avx2;
mod backend;
mod batch;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(target_arch = "x86_64")]
mod intrinsics;
mod library;
#[cfg(target_arch = "x86_64")]
mod limbs;
mod point;
mod point_table;
mod portable;
mod scalar;
mod scratch;
mod secret_scalar;
mod secrets;
mod sha256;
#[cfg(target_arch = "x86_64")]
mod sha256_rounds;
mod tables;
mod words;

pub use backend::{
    Backend, get_active_backend, is_vector_nonce_generation_active, set_backend,
    set_vector_nonce_generation,
};
pub use batch::{
    add_generator_multiples, add_point_multiples, compute_linear_combination,
    compute_linear_combination_on_second_backend, is_linear_combination_infinity,
    multiply_generator_secret, multiply_points, multiply_tables, parse_compressed_points,
    parse_raw_points, sum_point_lists,
};
pub use library::ffi::{derive_public_key, verify_bip340, verify_bip340_with_point};
pub use point::{Point, PointError};
pub use point_table::PointTable;
pub use scalar::{Scalar, parse_scalar, reduce_scalar, serialize_scalar};
pub use secret_scalar::{
    SecretScalar, parse_secret_scalar, reduce_secret_scalar, serialize_secret_scalar,
};
pub use secrets::{TaintMarker, declassify_value, mark_secret, run_and_erase};
pub use sha256::BatchHasher;
