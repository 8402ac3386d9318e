//! Batched secp256k1 operations.
//!
//! Every function accepts every input, including infinity, zero scalars and empty batches, and
//! returns one result per item in input order. Only [`multiply_generator_secret`] and
//! [`derive_public_key`] run in constant time; all other functions are for public data.

mod algorithms;
mod backend;
mod batch;
mod library;
mod peer;
mod point;
mod portable;
mod scalar;
mod sha256;
mod tables;
#[cfg(target_arch = "x86_64")]
mod vector;
mod words;

pub use backend::{
    Backend, is_vector_backend_active, is_vector_nonce_generation_active, set_backend,
    set_vector_nonce_generation,
};
pub use batch::{
    add_generator_multiples, add_point_multiples, compute_linear_combination,
    is_linear_combination_infinity, multiply_generator_secret, multiply_points, parse_raw_points,
    sum_point_lists,
};
pub use k256::Scalar;
pub use library::ffi::{derive_public_key, verify_bip340, verify_bip340_with_point};
pub use peer::measure_peer;
pub use point::{Point, PointError};
pub use scalar::{parse_scalar, reduce_public_scalar, reduce_scalar, serialize_scalar};
pub use sha256::BatchHasher;
