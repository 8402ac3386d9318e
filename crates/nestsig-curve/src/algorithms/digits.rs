//! Variable-time recoding of public scalars: signed digits and the GLV decomposition.

use k256::U256;
use k256::elliptic_curve::scalar::IsHigh;

use crate::Scalar;
use crate::words::Words;

/// The cube root of unity for which `lambda * (x, y) = (BETA * x, y)`.
pub(super) const BETA: Words =
    [0xC1396C28719501EE, 0x9CF0497512F58995, 0x6E64479EAC3434E9, 0x7AE96A2B657C0710];

/// Both parts of a decomposed scalar have a magnitude below `2^HALF_SCALAR_BITS`.
pub(super) const HALF_SCALAR_BITS: usize = 128;

// (A1, B1) and (A2, B2) are a reduced basis of the lattice `a + b*lambda = 0 (mod n)`.
const A1: U256 = U256::from_u128(0x3086D221A7D46BCDE86C90E49284EB15);
const MINUS_B1: U256 = U256::from_u128(0xE4437ED6010E88286F547FA90ABFE4C3);
const A2: U256 = A1.wrapping_add(&MINUS_B1);
const B2: U256 = A1;
/// `round(2^384 * B2 / n)`.
const B2_QUOTIENT: U256 =
    U256::from_be_hex("3086D221A7D46BCDE86C90E49284EB153DAA8A1471E8CA7FE893209A45DBB031");
/// `round(2^384 * -B1 / n)`.
const MINUS_B1_QUOTIENT: U256 =
    U256::from_be_hex("E4437ED6010E88286F547FA90ABFE4C4221208AC9DF506C61571B4AE8AC47F71");

/// Returns `[k1, k2]` in two's complement, with `value = k1 + k2*lambda (mod n)`.
pub(super) fn split_scalar(value: &U256) -> [U256; 2] {
    // Subtracts the nearest lattice point from (value, 0).
    let [c1, c2] = [B2_QUOTIENT, MINUS_B1_QUOTIENT].map(|quotient| {
        let (_, high) = value.widening_mul(&quotient);
        let [_, _, w2, w3] = high.wrapping_add(&U256::from_u128(1 << 127)).to_words();
        U256::from_words([w2, w3, 0, 0])
    });
    let k1 = value.wrapping_sub(&c1.wrapping_mul(&A1)).wrapping_sub(&c2.wrapping_mul(&A2));
    let k2 = c1.wrapping_mul(&MINUS_B1).wrapping_sub(&c2.wrapping_mul(&B2));
    [k1, k2]
}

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

    fn new(magnitude: &U256, sign: i32) -> Self {
        let mut bytes = [0; 36];
        bytes[1..33].copy_from_slice(magnitude.to_words().map(u64::to_le_bytes).as_flattened());
        Self { bytes, sign: if magnitude.to_words() == [0; 4] { 0 } else { sign } }
    }

    pub(super) fn from_scalar(scalar: &Scalar) -> Self {
        Self::new(&scalar.into(), 1)
    }

    /// Returns `[k1, k2]` with `scalar = k1 + k2*lambda (mod n)`. If `scalar` or its negation has
    /// at most [`HALF_SCALAR_BITS`] bits, `k2` is zero.
    pub(super) fn decompose_scalar(scalar: &Scalar) -> [Self; 2] {
        let (value, sign) = if scalar.is_high().into() { (-scalar, -1) } else { (*scalar, 1) };
        let value = U256::from(value);
        if let [_, _, 0, 0] = value.to_words() {
            return [Self::new(&value, sign), Self::ZERO];
        }
        split_scalar(&value).map(|part| match part.to_words() {
            [.., 0] => Self::new(&part, sign),
            _ => Self::new(&part.wrapping_neg(), -sign),
        })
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
