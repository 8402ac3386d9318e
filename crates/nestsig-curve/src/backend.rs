//! Process-wide selection of the back end. All back ends return identical results.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};

use crate::algorithms::Operations;
use crate::library;

/// Whether [vector nonce generation](set_vector_nonce_generation) is on unless it is set.
///
/// It makes nonce generation about twice as fast on the portable back end. It is off on other
/// architectures than x86-64 because the taint check cannot read their machine code. Turn it on
/// there if CPU limits throughput and the signer shares no core with untrusted code. See
/// `journal/secret-arithmetic-checks.md`.
const DEFAULT_VECTOR_NONCE_GENERATION: bool = cfg!(target_arch = "x86_64");

static BACKEND: AtomicU8 = AtomicU8::new(Backend::Auto as u8);
static VECTOR_NONCE_GENERATION: AtomicBool = AtomicBool::new(DEFAULT_VECTOR_NONCE_GENERATION);

/// The implementation of the batch functions.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Backend {
    /// The first of the following that the processor supports.
    #[default]
    Auto,
    /// Eight points at once, on AVX-512 IFMA.
    Ifma,
    /// Four points at once, on AVX2.
    Avx2,
    /// The same batched algorithms on 64-bit integers.
    Portable,
    /// libsecp256k1, one item at a time.
    Library,
}

impl Backend {
    /// Every implementation, fastest first.
    pub const ALL: [Self; 4] = [Self::Ifma, Self::Avx2, Self::Portable, Self::Library];

    /// Whether this processor can run the back end.
    pub fn is_supported(self) -> bool {
        self == Self::Auto || self.get_operations().is_some()
    }

    fn get_operations(self) -> Option<Operations> {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Ifma => crate::ifma::get_operations(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => crate::avx2::get_operations(),
            Self::Portable => Some(crate::portable::get_operations()),
            Self::Library => Some(library::OPERATIONS),
            _ => None,
        }
    }
}

/// Selects `backend` for all threads, or the next in [`Backend::ALL`] that the processor supports.
pub fn set_backend(backend: Backend) {
    BACKEND.store(backend as u8, Ordering::Relaxed);
}

/// Returns the back end in use, which is never [`Backend::Auto`].
pub fn get_active_backend() -> Backend {
    iterate_backends().next().map_or(Backend::Library, |(backend, _)| backend)
}

/// Chooses whether [`multiply_generator_secret`](crate::multiply_generator_secret) uses the active
/// back end or libsecp256k1.
pub fn set_vector_nonce_generation(enabled: bool) {
    VECTOR_NONCE_GENERATION.store(enabled, Ordering::Relaxed);
}

/// Whether [`multiply_generator_secret`](crate::multiply_generator_secret) runs this crate's own
/// arithmetic.
pub fn is_vector_nonce_generation_active() -> bool {
    VECTOR_NONCE_GENERATION.load(Ordering::Relaxed) && get_active_backend() != Backend::Library
}

/// Yields the active back end, and then the slower ones that the processor supports.
pub(crate) fn iterate_backends() -> impl Iterator<Item = (Backend, Operations)> {
    let selected = BACKEND.load(Ordering::Relaxed);
    let backends = Backend::ALL.into_iter().filter(move |&backend| backend as u8 >= selected);
    backends.filter_map(|backend| Some((backend, backend.get_operations()?)))
}

pub(crate) fn get_operations() -> Operations {
    iterate_backends().next().map_or(library::OPERATIONS, |(_, operations)| operations)
}
