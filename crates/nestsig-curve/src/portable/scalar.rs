//! Arithmetic modulo the group order `n` and the GLV decomposition, which all back ends share.
//!
//! No function has a branch or an address that depends on a value.

use super::field::{add_words, multiply_words, subtract_words};
use super::word::{Carry, Word, expand_bit, to_word};
use crate::algorithms::field::Words;

pub(crate) const GROUP_ORDER: Words =
    [0xBFD25E8CD0364141, 0xBAAEDCE6AF48A03B, u64::MAX - 1, u64::MAX];
/// `2^256 - n`, without its bit 128.
const FOLD: [u64; 2] = [GROUP_ORDER[0].wrapping_neg(), !GROUP_ORDER[1]];
const ZERO: Word = to_word(0);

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

/// Returns `left - right mod n`, for a difference from `-n` to `n - 1`.
#[inline(always)]
pub(crate) fn subtract_scalars(left: [Word; 4], right: [Word; 4]) -> [Word; 4] {
    let (difference, borrow) = subtract_words(left, right);
    subtract_words(difference, select_complement(borrow)).0
}

/// Returns `left + right mod n`, for operands below `n`.
#[inline(always)]
pub(crate) fn add_scalars(left: [Word; 4], right: [Word; 4]) -> [Word; 4] {
    subtract_scalars(left, subtract_words(GROUP_ORDER.map(to_word), right).0)
}

/// Returns `words mod n`.
#[inline(always)]
pub(crate) fn reduce_words(words: [Word; 4]) -> [Word; 4] {
    subtract_scalars(words, GROUP_ORDER.map(to_word))
}

/// Returns `left * right mod n`. The three folds leave 385, 258 and 257 bits.
#[inline(always)]
pub(crate) fn multiply_scalars(left: [Word; 4], right: [Word; 4]) -> [Word; 4] {
    let [w0, w1, w2, w3, high @ ..] = multiply_words(left, right);
    let [w0, w1, w2, w3, high @ ..] = fold_words([w0, w1, w2, w3, ZERO, ZERO, ZERO], high);
    let [w0, w1, w2, w3, high] = fold_words([w0, w1, w2, w3, ZERO], high);
    let (words, carry) = add_words([w0, w1, w2, w3], fold_words([ZERO; 4], [high]));
    reduce_words(add_words(words, select_complement(carry)).0)
}

/// Returns `2^256 - n` if `condition` is set, otherwise zero.
#[inline(always)]
fn select_complement(condition: Carry) -> [Word; 4] {
    let ones = expand_bit(condition);
    [ones & FOLD[0], ones & FOLD[1], ones & 1, ZERO]
}

/// Returns `sum + high * (2^256 - n)`, which must fit.
#[inline(always)]
fn fold_words<const COUNT: usize, const HIGH_COUNT: usize>(
    mut sum: [Word; COUNT],
    high: [Word; HIGH_COUNT],
) -> [Word; COUNT] {
    for (offset, factor) in [FOLD[0], FOLD[1], 1].into_iter().enumerate() {
        let (mut row, mut carry) = ([ZERO; COUNT], ZERO);
        for index in 0..HIGH_COUNT {
            (row[offset + index], carry) = high[index].carrying_mul(to_word(factor), carry);
        }
        if let Some(word) = row.get_mut(offset + HIGH_COUNT) {
            *word = carry;
        }
        sum = add_words(sum, row).0;
    }
    sum
}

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
    let ([low, high], _) = add_words([w6, w7], [w5 >> 63, ZERO]);
    [low, high, ZERO, ZERO]
}

#[inline(always)]
fn multiply_wrapping(value: [Word; 4], factor: Words) -> [Word; 4] {
    let [w0, w1, w2, w3, ..] = multiply_words(value, factor.map(to_word));
    [w0, w1, w2, w3]
}
