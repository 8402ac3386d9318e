//! The GLV decomposition of a scalar, which all back ends share.

use super::field::{add_words, multiply_words, subtract_words};
use super::word::{Word, to_word};
use crate::algorithms::field::Words;

// (A1, B1) and (A2, B2) are a reduced basis of the lattice `a + b*lambda = 0 (mod n)`.
pub(super) const A1: Words = [0xE86C90E49284EB15, 0x3086D221A7D46BCD, 0, 0];
pub(super) const MINUS_B1: Words = [0x6F547FA90ABFE4C3, 0xE4437ED6010E8828, 0, 0];
pub(super) const A2: Words = [0x57C1108D9D44CFD8, 0x14CA50F7A8E2F3F6, 1, 0];
pub(super) const B2: Words = A1;
/// `round(2^384 * B2 / n)`.
pub(super) const B2_QUOTIENT: Words =
    [0xE893209A45DBB031, 0x3DAA8A1471E8CA7F, 0xE86C90E49284EB15, 0x3086D221A7D46BCD];
/// `round(2^384 * -B1 / n)`.
pub(super) const MINUS_B1_QUOTIENT: Words =
    [0x1571B4AE8AC47F71, 0x221208AC9DF506C6, 0x6F547FA90ABFE4C4, 0xE4437ED6010E8828];

/// Returns `[k1, k2]` with `value = k1 + k2*lambda (mod n)` and magnitudes below 2^128. Each is in
/// two's complement.
#[inline(always)]
pub(crate) fn split_scalar(value: [Word; 4]) -> [[Word; 4]; 2] {
    // Subtracts the nearest lattice point from (value, 0).
    let (c1, c2) = (round_product(value, B2_QUOTIENT), round_product(value, MINUS_B1_QUOTIENT));
    let (k1, _) = subtract_words(value, multiply_wrapping(c1, A1));
    let (k1, _) = subtract_words(k1, multiply_wrapping(c2, A2));
    let (k2, _) = subtract_words(multiply_wrapping(c1, MINUS_B1), multiply_wrapping(c2, B2));
    [k1, k2]
}

/// Returns `round(value * factor / 2^384)`.
#[inline(always)]
pub(super) fn round_product(value: [Word; 4], factor: Words) -> [Word; 4] {
    let [.., w5, w6, w7] = multiply_words(value, factor.map(to_word));
    let ([low, high], _) = add_words([w6, w7], [w5 >> 63, to_word(0)]);
    [low, high, to_word(0), to_word(0)]
}

#[inline(always)]
fn multiply_wrapping(value: [Word; 4], factor: Words) -> [Word; 4] {
    let [w0, w1, w2, w3, ..] = multiply_words(value, factor.map(to_word));
    [w0, w1, w2, w3]
}
