//! Process-wide selection of the back end. All back ends return identical results.

use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};

#[cfg(target_arch = "x86_64")]
use crate::vector::VectorBackend;

static LIBRARY_ONLY: AtomicBool = AtomicBool::new(false);
static VECTOR_NONCE_GENERATION: AtomicBool = AtomicBool::new(false);

/// The implementation of the batch functions.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// AVX-512 IFMA if the processor supports it, otherwise [`Backend::Library`].
    #[default]
    Auto,
    /// libsecp256k1 and k256 only.
    Library,
}

/// Selects the back end for all threads.
pub fn set_backend(backend: Backend) {
    LIBRARY_ONLY.store(backend == Backend::Library, Ordering::Relaxed);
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

#[cfg(target_arch = "x86_64")]
pub(crate) fn get_vector_backend() -> Option<VectorBackend> {
    VectorBackend::detect().filter(|_| !LIBRARY_ONLY.load(Ordering::Relaxed))
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn get_vector_backend_for_secrets() -> Option<VectorBackend> {
    get_vector_backend().filter(|_| VECTOR_NONCE_GENERATION.load(Ordering::Relaxed))
}
