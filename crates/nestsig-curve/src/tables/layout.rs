//! Dimensions of the precomputed tables, shared with the build script.

/// Bits per signed digit of a public scalar. Larger windows are faster only with warm caches; see
/// `journal/vector-arithmetic.md`.
pub(crate) const PUBLIC_WINDOW_BITS: usize = 11;
/// Signed digits need one bit more than the scalar has.
pub(crate) const PUBLIC_WINDOW_COUNT: usize = 257_usize.div_ceil(PUBLIC_WINDOW_BITS);
pub(crate) const PUBLIC_ENTRY_COUNT: usize = 1 << (PUBLIC_WINDOW_BITS - 1);

/// Bits per odd signed digit of a secret scalar. A lookup reads every entry of its window.
pub(crate) const SECRET_WINDOW_BITS: usize = 7;
pub(crate) const SECRET_WINDOW_COUNT: usize = 256_usize.div_ceil(SECRET_WINDOW_BITS);
pub(crate) const SECRET_ENTRY_COUNT: usize = 1 << (SECRET_WINDOW_BITS - 1);
