//! Multiples of the generator, computed by the build script.
//!
//! As read-only data of the executable, the tables cost no start-up time, and all processes on a
//! machine share one copy in memory and in the caches.
//!
//! The table for public `k*G` takes 1.5 MiB.

#![allow(unsafe_code)]

mod layout;

pub(crate) use layout::*;

use crate::{Point, Scalar};

#[repr(C, align(64))]
struct CacheAligned<T>(T);

macro_rules! include_table {
    ($table:ty, $file_name:literal) => {{
        static BYTES: CacheAligned<[u8; size_of::<$table>()]> =
            CacheAligned(*include_bytes!(concat!(env!("OUT_DIR"), "/", $file_name)));
        // SAFETY: `BYTES` has the table's size and a stricter alignment, and a table consists of
        // `u64` only, for which every bit pattern is valid.
        unsafe { &*BYTES.0.as_ptr().cast::<$table>() }
    }};
}

type PublicTable = [[Point; PUBLIC_ENTRY_COUNT]; PUBLIC_WINDOW_COUNT];

/// Entry `[i][j]` is `(j + 1) * 2^(i * PUBLIC_WINDOW_BITS) * G`.
pub(crate) static PUBLIC_TABLE: &PublicTable = include_table!(PublicTable, "public_table.bin");

/// One window in two layouts, of which a back end reads one.
#[repr(C)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub struct SecretWindow {
    /// Element `[w][j]` is word `w` of entry `j`.
    pub(crate) words: [[u64; SECRET_ENTRY_COUNT]; 8],
    /// Element `[i][w]` has the low 32 bits of word `w` of the entries `4i` to `4i + 3`, followed by
    /// their high 32 bits.
    pub(crate) halves: [[[u64; 4]; 8]; SECRET_ENTRY_COUNT / 4],
}

type SecretTable = [SecretWindow; SECRET_WINDOW_COUNT];

/// Entry `j` of window `i` is `(2j + 1) * 2^(i * SECRET_WINDOW_BITS) * G/2`.
pub(crate) static SECRET_TABLE: &SecretTable = include_table!(SecretTable, "secret_table.bin");

/// Returns `offset = (2^(wm) - 1) / 2` for the `m` windows of `w` bits of [`SECRET_TABLE`].
///
/// The window values `u_i` of a scalar `u` select the multiples `(2u_i - (2^w - 1)) * 2^(wi) * G/2`,
/// whose sum is `(u - offset) * G`. These digits are odd, so no window is a special case.
pub(crate) fn compute_secret_offset() -> Scalar {
    let bit_count = SECRET_WINDOW_BITS * SECRET_WINDOW_COUNT;
    (0..bit_count).fold(Scalar::ZERO, |sum, _| sum + sum + Scalar::HALF)
}
