//! Process-wide selection of the back end. All back ends return identical results.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use serde::{Deserialize, Serialize};

use crate::algorithms::instantiate_operations;
use crate::portable::PortableField;
#[cfg(target_arch = "x86_64")]
use crate::vector::VectorBackend;
use crate::{Point, PointError, Scalar, library};

static BACKEND: AtomicU8 = AtomicU8::new(Backend::Auto as u8);
static VECTOR_NONCE_GENERATION: AtomicBool = AtomicBool::new(false);

/// The implementation of the batch functions.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// AVX-512 IFMA if the processor supports it, otherwise [`Backend::Portable`].
    #[default]
    Auto,
    /// The same batched algorithms on 64-bit integers.
    Portable,
    /// libsecp256k1, one item at a time.
    Library,
}

/// Selects the back end for all threads.
pub fn set_backend(backend: Backend) {
    BACKEND.store(backend as u8, Ordering::Relaxed);
}

/// Lets [`multiply_generator_secret`](crate::multiply_generator_secret) use the vector back end,
/// if that is active.
///
/// This makes nonce generation, the largest cost of a signing session, over 10 times cheaper. It
/// is off by default because secret nonces then pass through this crate's own arithmetic, which has
/// had no external audit. Turn it on when CPU limits throughput and the signer shares no core with
/// untrusted code. See `journal/vector-nonce-generation.md`.
pub fn set_vector_nonce_generation(enabled: bool) {
    VECTOR_NONCE_GENERATION.store(enabled, Ordering::Relaxed);
}

/// Whether the batch functions for public data run on AVX-512 IFMA.
pub fn is_vector_backend_active() -> bool {
    #[cfg(target_arch = "x86_64")]
    return get_vector_backend().is_some();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Whether [`multiply_generator_secret`](crate::multiply_generator_secret) runs on AVX-512 IFMA.
pub fn is_vector_nonce_generation_active() -> bool {
    is_vector_backend_active() && VECTOR_NONCE_GENERATION.load(Ordering::Relaxed)
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn get_vector_backend() -> Option<VectorBackend> {
    VectorBackend::detect().filter(|_| is_selected(Backend::Auto))
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn get_vector_backend_for_secrets() -> Option<VectorBackend> {
    get_vector_backend().filter(|_| is_vector_nonce_generation_active())
}

fn is_selected(backend: Backend) -> bool {
    BACKEND.load(Ordering::Relaxed) == backend as u8
}

type ParseFunction = fn(&[&[u8; 64]]) -> Vec<Result<Point, PointError>>;
type BatchFunction<Item> = fn(&[Item]) -> Vec<Point>;

/// One back end's implementation of the batch functions for public data.
pub(crate) struct Operations {
    pub(crate) parse_raw_points: ParseFunction,
    pub(crate) sum_point_lists: fn(&[&[Point]]) -> Vec<Point>,
    pub(crate) add_generator_multiples: BatchFunction<(Point, Scalar)>,
    pub(crate) add_point_multiples: BatchFunction<(Point, Scalar, Point)>,
    pub(crate) compute_linear_combination: fn(&[(Scalar, Point)]) -> Point,
}

pub(crate) fn get_operations() -> Operations {
    #[cfg(target_arch = "x86_64")]
    if let Some(vector) = get_vector_backend() {
        return vector.get_operations();
    }
    if is_selected(Backend::Library) {
        library::OPERATIONS
    } else {
        instantiate_operations::<PortableField, _>()
    }
}
