//! Variable-time recoding of public scalars: signed digits and the GLV decomposition.

use std::hint::select_unpredictable;

use k256::U256;

use crate::Scalar;
use crate::portable::field::subtract_words;
use crate::portable::scalar::split_scalar;
use crate::words::Words;

/// The cube root of unity for which `lambda * (x, y) = (BETA * x, y)`.
pub(super) const BETA: Words =
    [0xC1396C28719501EE, 0x9CF0497512F58995, 0x6E64479EAC3434E9, 0x7AE96A2B657C0710];

const GROUP_ORDER: Words = [0xBFD25E8CD0364141, 0xBAAEDCE6AF48A03B, u64::MAX - 1, u64::MAX];

/// Both parts of a decomposed scalar have a magnitude below `2^HALF_SCALAR_BITS`.
pub(super) const HALF_SCALAR_BITS: usize = 128;

/// A signed integer of up to 256 bits, from which Booth digits are read in any order.
#[derive(Clone, Copy)]
pub(super) struct Digits {
    /// The little-endian magnitude, with one zero byte before it and padding after it.
    bytes: [u8; 36],
    /// -1, 0 or 1.
    sign: i32,
}

impl Digits {
    pub(super) const ZERO: Self = Self { bytes: [0; 36], sign: 0 };

    #[inline(always)]
    fn new(magnitude: Words, sign: i32) -> Self {
        let mut bytes = [0; 36];
        bytes[1..33].copy_from_slice(magnitude.map(u64::to_le_bytes).as_flattened());
        Self { bytes, sign: if magnitude == [0; 4] { 0 } else { sign } }
    }

    pub(super) fn from_scalar(scalar: &Scalar) -> Self {
        Self::new(U256::from(scalar).to_words(), 1)
    }

    /// Returns `[k1, k2]` with `scalar = k1 + k2*lambda (mod n)`. If `scalar` or its negation has
    /// at most [`HALF_SCALAR_BITS`] bits, `k2` is zero.
    #[inline(always)]
    pub(super) fn decompose_scalar(scalar: &Scalar) -> [Self; 2] {
        let value = U256::from(scalar).to_words();
        match (value, subtract_words(GROUP_ORDER, value).0) {
            ([_, _, 0, 0], _) => [Self::new(value, 1), Self::ZERO],
            (_, negation @ [_, _, 0, 0]) => [Self::new(negation, -1), Self::ZERO],
            _ => split_scalar(value).map(|part| {
                let negation = (subtract_words([0; 4], part).0, -1);
                let (magnitude, sign) = select_unpredictable(part[3] == 0, (part, 1), negation);
                Self::new(magnitude, sign)
            }),
        }
    }

    pub(super) fn is_zero(&self) -> bool {
        self.sign == 0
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
        ((sign_extended + 1) >> 1) * self.sign
    }
}
