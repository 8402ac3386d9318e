//! The field of the portable back end: one element in four 64-bit words.
//!
//! With `IS_CONSTANT_TIME`, no branch or address depends on an element's value. Without it, a carry
//! chain ends early in the usual case that it has nothing left to propagate.

use std::hint::cold_path;
use std::ops::{Add, Mul, Shl, Sub};

use super::word::{self, Carry, Word, expand_bit, from_word, is_set, to_word};
use crate::Point;
use crate::algorithms::field::{FOLD_256, Field, Loose, Mask, SecretWindow, Words};

const ZERO: Word = to_word(0);
const FOLD: Word = to_word(FOLD_256);

/// Any 256-bit representative of an element modulo `p`.
#[derive(Clone, Copy, zeroize::Zeroize)]
pub(crate) struct WordField<const IS_CONSTANT_TIME: bool>(pub(crate) [Word; 4]);

impl<const IS_CONSTANT_TIME: bool> WordField<IS_CONSTANT_TIME> {
    /// Returns `words + overflow * 2^256`.
    #[inline(always)]
    pub(crate) fn fold_overflow(words: [Word; 4], overflow: Word) -> Self {
        let (low, high) = overflow.carrying_mul(FOLD, ZERO);
        if !IS_CONSTANT_TIME {
            let ([w0, w1], carry) = add_words([words[0], words[1]], [low, high]);
            if !is_set(carry) {
                return Self([w0, w1, words[2], words[3]]);
            }
            cold_path();
        }
        let ([w0, w1, w2, w3], carry) = add_words(words, [low, high, ZERO, ZERO]);
        // After a carry the sum is below 2^97, so the second addition ends at word 1.
        let ([w0, w1], _) = add_words([w0, w1], [expand_bit(carry) & FOLD, ZERO]);
        Self([w0, w1, w2, w3])
    }

    /// Returns the representative below `p`.
    #[inline(always)]
    pub(super) fn to_words(self) -> [Word; 4] {
        let (_, is_unreduced) = add_words(self.0, [FOLD, ZERO, ZERO, ZERO]);
        add_words(self.0, [expand_bit(is_unreduced) & FOLD, ZERO, ZERO, ZERO]).0
    }

    #[inline(always)]
    fn reduce_product([w0, w1, w2, w3, high @ ..]: [Word; 8]) -> Self {
        let [words @ .., overflow] = multiply_row([w0, w1, w2, w3], high, FOLD);
        Self::fold_overflow(words, overflow)
    }
}

/// Returns the wrapped sum and its carry.
#[inline(always)]
pub(super) fn add_words<const COUNT: usize>(
    mut left: [Word; COUNT],
    right: [Word; COUNT],
) -> ([Word; COUNT], Carry) {
    let mut carry = Carry::default();
    for (word, &addend) in left.iter_mut().zip(&right) {
        (*word, carry) = word.carrying_add(addend, carry);
    }
    (left, carry)
}

/// Returns the wrapped difference and its borrow.
#[inline(always)]
pub(crate) fn subtract_words(mut left: [Word; 4], right: [Word; 4]) -> ([Word; 4], Carry) {
    let mut borrow = Carry::default();
    for (word, &subtrahend) in left.iter_mut().zip(&right) {
        (*word, borrow) = word.borrowing_sub(subtrahend, borrow);
    }
    (left, borrow)
}

/// Returns `addend + words * factor`, as two unbroken carry chains.
#[inline(always)]
fn multiply_row([a0, a1, a2, a3]: [Word; 4], words: [Word; 4], factor: Word) -> [Word; 5] {
    let [(l0, h0), (l1, h1), (l2, h2), (l3, h3)] =
        words.map(|word| word.carrying_mul(factor, ZERO));
    let (product, _) = add_words([l0, l1, l2, l3, ZERO], [ZERO, h0, h1, h2, h3]);
    add_words(product, [a0, a1, a2, a3, ZERO]).0
}

#[inline(always)]
pub(super) fn multiply_words(words: [Word; 4], [f0, f1, f2, f3]: [Word; 4]) -> [Word; 8] {
    let [w0, upper @ ..] = multiply_row([ZERO; 4], words, f0);
    let [w1, upper @ ..] = multiply_row(upper, words, f1);
    let [w2, upper @ ..] = multiply_row(upper, words, f2);
    let [w3, w4, w5, w6, w7] = multiply_row(upper, words, f3);
    [w0, w1, w2, w3, w4, w5, w6, w7]
}

impl<const IS_CONSTANT_TIME: bool> Mul for WordField<IS_CONSTANT_TIME> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        Self::reduce_product(multiply_words(self.0, other.0))
    }
}

impl<const IS_CONSTANT_TIME: bool> Add for WordField<IS_CONSTANT_TIME> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let (sum, carry) = add_words(self.0, other.0);
        if !IS_CONSTANT_TIME {
            let ([w0], carry) = add_words([sum[0]], [expand_bit(carry) & FOLD]);
            if !is_set(carry) {
                return Self([w0, sum[1], sum[2], sum[3]]);
            }
            cold_path();
        }
        let ([w0, w1, w2, w3], carry) =
            add_words(sum, [expand_bit(carry) & FOLD, ZERO, ZERO, ZERO]);
        // After a second carry the sum is below `FOLD`.
        Self([w0.wrapping_add(expand_bit(carry) & FOLD), w1, w2, w3])
    }
}

impl<const IS_CONSTANT_TIME: bool> Sub for WordField<IS_CONSTANT_TIME> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let (difference, borrow) = subtract_words(self.0, other.0);
        if !IS_CONSTANT_TIME {
            let (w0, borrow) =
                difference[0].borrowing_sub(expand_bit(borrow) & FOLD, Carry::default());
            if !is_set(borrow) {
                return Self([w0, difference[1], difference[2], difference[3]]);
            }
            cold_path();
        }
        let ([w0, w1, w2, w3], borrow) =
            subtract_words(difference, [expand_bit(borrow) & FOLD, ZERO, ZERO, ZERO]);
        // After a second borrow the difference is at least `p`.
        Self([w0.wrapping_sub(expand_bit(borrow) & FOLD), w1, w2, w3])
    }
}

/// Multiplies by `2^bit_count`, for a `bit_count` from 1 to 63.
impl<const IS_CONSTANT_TIME: bool> Shl<u64> for WordField<IS_CONSTANT_TIME> {
    type Output = Self;

    #[inline(always)]
    fn shl(self, bit_count: u64) -> Self {
        let [w0, w1, w2, w3] = self.0;
        let [words @ .., overflow] = [(w0, ZERO), (w1, w0), (w2, w1), (w3, w2), (ZERO, w3)]
            .map(|(high, low)| (high << bit_count) | (low >> (64 - bit_count)));
        Self::fold_overflow(words, overflow)
    }
}

impl<const IS_CONSTANT_TIME: bool> Loose<Self> for WordField<IS_CONSTANT_TIME> {
    #[inline(always)]
    fn negate_lanes(self, mask: Mask) -> Self {
        self.blend(mask, Self::ZERO - self)
    }

    #[inline(always)]
    fn carry(self) -> Self {
        self
    }
}

impl<const IS_CONSTANT_TIME: bool> Field<1> for WordField<IS_CONSTANT_TIME> {
    type Loose = Self;

    const ZERO: Self = Self([ZERO; 4]);
    const ONE: Self = Self([to_word(1), ZERO, ZERO, ZERO]);

    #[inline(always)]
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        if IS_CONSTANT_TIME {
            word::run_in_own_frame::<false, _>(operation)
        } else {
            word::run_in_own_frame::<true, _>(operation)
        }
    }

    #[inline(always)]
    fn splat(words: Words) -> Self {
        Self(words.map(to_word))
    }

    #[inline(always)]
    fn get_first_lane(self) -> Words {
        self.to_words().map(from_word)
    }

    #[inline(always)]
    fn load_coordinates(points: &[&Point; 1]) -> (Self, Self) {
        let [x0, x1, x2, x3, y @ ..] = word::load_words(points);
        (Self([x0, x1, x2, x3]), Self(y))
    }

    #[inline(always)]
    fn select_coordinates(window: &SecretWindow, indices: [u64; 1]) -> (Self, Self) {
        let [x0, x1, x2, x3, y @ ..] = word::select_words(window, indices);
        (Self([x0, x1, x2, x3]), Self(y))
    }

    #[inline(always)]
    fn store_points(x: &Self, y: &Self) -> [Point; 1] {
        word::store_words(x.to_words(), y.to_words())
    }

    #[inline(always)]
    fn square(self) -> Self {
        let [w0, w1, w2, w3] = self.0;
        let [(l01, h01), (l02, h02), (l03, h03), (l12, h12), (l13, h13), (l23, h23)] =
            [(w0, w1), (w0, w2), (w0, w3), (w1, w2), (w1, w3), (w2, w3)]
                .map(|(left, right)| left.carrying_mul(right, ZERO));
        let (cross, _) =
            add_words([l01, h01, l03, h03, l23, h23], [ZERO, l02, h02, l13, h13, ZERO]);
        let ([c1, c2, c3, c4, c5, c6], _) = add_words(cross, [ZERO, ZERO, l12, h12, ZERO, ZERO]);
        let cross = [ZERO, c1, c2, c3, c4, c5, c6, ZERO];
        let [(l0, h0), (l1, h1), (l2, h2), (l3, h3)] =
            self.0.map(|word| word.carrying_mul(word, ZERO));
        let (sum, _) = add_words([l0, h0, l1, h1, l2, h2, l3, h3], cross);
        Self::reduce_product(add_words(sum, cross).0)
    }

    #[inline(always)]
    fn blend(self, mask: Mask, other: Self) -> Self {
        Self(word::blend_words(self.0, mask, other.0))
    }

    #[inline(always)]
    fn swap_lanes(self, _distance: usize) -> Self {
        self
    }

    #[inline(always)]
    fn find_zeros(self) -> Mask {
        let [w0, w1, w2, w3] = self.get_first_lane();
        (w0 | w1 | w2 | w3 == 0).into()
    }

    #[inline(always)]
    fn find_possible_zeros(self) -> Mask {
        matches!(from_word(self.0[1]), 0 | u64::MAX).into()
    }
}
