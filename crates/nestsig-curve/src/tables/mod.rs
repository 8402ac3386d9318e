//! Multiples of the generator, computed by the build script.
//!
//! As read-only data of the executable, the tables cost no start-up time, and all processes on a
//! machine share one copy in memory and in the caches.

#![allow(unsafe_code)]

mod layout;

pub(crate) use layout::*;

use crate::Point;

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

/// One window, transposed: element `[w][j]` is word `w` of entry `j`.
pub(crate) type SecretWindow = [[u64; SECRET_ENTRY_COUNT]; 8];
type SecretTable = [SecretWindow; SECRET_WINDOW_COUNT];

/// Entry `j` of window `i` is `(2j + 1) * 2^(i * SECRET_WINDOW_BITS) * G/2`.
pub(crate) static SECRET_TABLE: &SecretTable = include_table!(SecretTable, "secret_table.bin");
