//! Joint base-8 digits `a + b*lambda` for both halves of a decomposed public scalar.
//!
//! Since `lambda^2 + lambda + 1 = 0`, the digits are Eisenstein integers. Their six units are the
//! powers of `-lambda`, which maps `(x, y)` to `(BETA * x, -y)`. Up to a unit there are only 11
//! nonzero residues modulo 8, so 11 multiples of a point cover 6 scalar bits per addition.

use super::digits::HALF_SCALAR_BITS;
use crate::Scalar;
use crate::portable::scalar::split_scalar;

pub(super) const DIGIT_BITS: usize = 3;
pub(super) const DIGIT_COUNT: usize = (HALF_SCALAR_BITS + 1).div_ceil(DIGIT_BITS);

/// The table entries start with 1 and 2, and each further one adds `(-lambda)^exponent` to its
/// predecessor. This path visits an element of least norm in each class of residues.
pub(super) const STEP_EXPONENTS: [usize; 9] = [0, 0, 2, 2, 1, 3, 4, 4, 0];
pub(super) const ENTRY_COUNT: usize = STEP_EXPONENTS.len() + 2;

/// `sign * lambda^(index % 3)` times table entry `index / 3`.
#[derive(Clone, Copy)]
#[repr(align(4))]
pub(super) struct JointDigit {
    pub(super) index: u8,
    pub(super) sign: i8,
    /// The carries `a` and `b` into the next window, as `a + 9*b`.
    carries: u8,
}

/// The digit for the window values `a` and `b`, from 0 to 8 including a carry, at index `a + 9*b`.
static DIGITS: [JointDigit; 81] = {
    let mut digits = [find_digit([0, 0]); 81];
    let mut index = 0;
    while index < 81 {
        digits[index as usize] = find_digit([index % 9, index / 9]);
        index += 1;
    }
    digits
};

/// Returns `(a + b*lambda) * (-lambda)^exponent`.
const fn multiply_by_unit([a, b]: [i8; 2], exponent: usize) -> [i8; 2] {
    if exponent == 0 { [a, b] } else { multiply_by_unit([b, b - a], exponent - 1) }
}

const fn compute_entry(index: usize) -> [i8; 2] {
    if index < 2 {
        return [index as i8 + 1, 0];
    }
    let ([a, b], step) =
        (compute_entry(index - 1), multiply_by_unit([1, 0], STEP_EXPONENTS[index - 2]));
    [a + step[0], b + step[1]]
}

/// Returns the digit that is congruent to `a + b*lambda` modulo 8.
const fn find_digit([a, b]: [i8; 2]) -> JointDigit {
    let (mut value, mut index, mut sign) = ([0, 0], 0, 0);
    let mut candidate = 0;
    while (a - value[0]) % 8 != 0 || (b - value[1]) % 8 != 0 {
        value = multiply_by_unit(compute_entry(candidate / 6), candidate % 6);
        index = (candidate / 6 * 3 + candidate % 3) as u8;
        sign = if candidate % 2 == 0 { 1 } else { -1 };
        candidate += 1;
    }
    JointDigit { index, sign, carries: ((a - value[0]) / 8 + (b - value[1]) / 8 * 9) as u8 }
}

/// Returns the [`DIGIT_COUNT`] digits of `scalar`, least significant first.
///
/// The last digit leaves no remainder. Projected onto any unit, the decomposed scalar is below
/// `3.25 * 8^42` and the lower digits add less than `4/7 * 8^42`. Every Eisenstein integer whose
/// projections are all below 4 is a digit.
#[inline(always)]
pub(super) fn recode_scalar(scalar: &Scalar) -> impl Iterator<Item = JointDigit> {
    // The magnitudes are below 2^128, so all bits but the lowest fit in an `i128`.
    let mut halves = split_scalar(scalar.0).map(|[w0, w1, w2, _]| {
        let upper = i128::from(w0 >> 1) | (i128::from(w1) << 63) | (i128::from(w2) << 127);
        (upper, w0 as usize)
    });
    let mut carries = 0;
    (0..DIGIT_COUNT).map(move |_| {
        let [a, b] = halves.map(|(_, window)| window % 8);
        halves = halves.map(|(upper, _)| (upper >> DIGIT_BITS, upper as usize >> (DIGIT_BITS - 1)));
        let digit = DIGITS[a + 9 * b + usize::from(carries)];
        carries = digit.carries;
        digit
    })
}
