//! Variable-time recoding of public scalars: signed digits and the GLV decomposition.

use crate::Scalar;
use crate::portable::field::subtract_words;
use crate::portable::scalar::{GROUP_ORDER, split_scalar};
use crate::words::Words;

/// The cube root of unity for which `lambda * (x, y) = (BETA * x, y)`.
pub(super) const BETA: Words =
    [0xC1396C28719501EE, 0x9CF0497512F58995, 0x6E64479EAC3434E9, 0x7AE96A2B657C0710];

/// Both parts of a decomposed scalar have a magnitude below `2^HALF_SCALAR_BITS`.
pub(super) const HALF_SCALAR_BITS: usize = 128;

/// Returns the magnitudes of `[k1, k2]` with `scalar = k1 + k2*lambda (mod n)`, and whether each is
/// negative. If `scalar` or its negation has at most [`HALF_SCALAR_BITS`] bits, `k2` is zero.
#[inline(always)]
pub(super) fn decompose_scalar(scalar: &Scalar) -> [(u128, bool); 2] {
    let join_words = |low: u64, high: u64| u128::from(low) | (u128::from(high) << 64);
    let convert_half = |[low, high, _, sign]: Words| {
        let ones = join_words(sign, sign);
        ((join_words(low, high) ^ ones).wrapping_sub(ones), sign != 0)
    };
    let value = scalar.0;
    match (value, subtract_words(GROUP_ORDER, value).0) {
        ([low, high, 0, 0], _) => [(join_words(low, high), false), (0, false)],
        (_, [low, high, 0, 0]) => [(join_words(low, high), true), (0, false)],
        _ => {
            let [k1, k2] = split_scalar(value);
            [convert_half(k1), convert_half(k2)]
        }
    }
}

/// A scalar from which Booth digits are read in any order.
#[derive(Clone, Copy)]
pub(super) struct Digits {
    /// The little-endian value, with one zero byte before it and padding after it.
    bytes: [u8; 36],
}

impl Digits {
    pub(super) const ZERO: Self = Self { bytes: [0; 36] };

    pub(super) fn from_scalar(scalar: &Scalar) -> Self {
        let (mut bytes, words) = ([0; 36], scalar.0);
        bytes[1..33].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        Self { bytes }
    }

    /// Returns the digit of weight `2^bit_offset`, whose magnitude is at most `2^(bit_count - 1)`.
    ///
    /// The digits of adjacent windows sum to the integer if the top bit of the last one is zero.
    #[inline(always)]
    pub(super) fn get_digit(&self, bit_offset: usize, bit_count: usize) -> i32 {
        // The window is read together with the bit below it, which is the carry into it.
        let start = bit_offset + 7;
        let chunk = self.bytes[start / 8..].first_chunk().copied().unwrap_or_default();
        let bits = i32::from_le_bytes(chunk) >> (start % 8);
        let sign_extended = (bits << (31 - bit_count)) >> (31 - bit_count);
        (sign_extended + 1) >> 1
    }
}
