//! Addition modulo the group order on eight scalars at once, in constant time.

use std::ops::Add;

use k256::U256;
use zeroize::Zeroize;

use super::lanes::{LANE_COUNT, Lanes};
use crate::Scalar;

/// `2^256 - n`.
const MINUS_ORDER: [Lanes; 4] = [
    Lanes::splat(0x402DA1732FC9BEBF),
    Lanes::splat(0x4551231950B75FC4),
    Lanes::splat(1),
    Lanes::ZERO,
];

/// Scalars below the group order `n`, least significant 64-bit word first.
#[derive(Clone, Copy, Zeroize)]
pub(super) struct ScalarVector(pub(super) [Lanes; 4]);

impl ScalarVector {
    pub(super) const ZERO: Self = Self([Lanes::ZERO; 4]);

    /// Loads up to eight `scalars`. The remaining lanes are zero.
    #[inline(always)]
    pub(super) fn from_scalars(scalars: &[Scalar]) -> Self {
        let mut words = [[0; LANE_COUNT]; 4];
        for (lane, scalar) in scalars.iter().enumerate() {
            for (row, word) in words.iter_mut().zip(U256::from(scalar).to_words()) {
                row[lane] = word;
            }
        }
        Self(words.map(Lanes::from_array))
    }
}

impl Add for ScalarVector {
    type Output = Self;

    #[expect(clippy::suspicious_arithmetic_impl, reason = "the `|` combines two carries")]
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        let (mut sum, sum_carry) = add_words(self.0, other.0);
        let (reduced, reduced_carry) = add_words(sum, MINUS_ORDER);
        let needs_reduction = (sum_carry | reduced_carry).test_bits(1);
        for (word, reduced_word) in sum.iter_mut().zip(&reduced) {
            *word = word.blend(needs_reduction, *reduced_word);
        }
        Self(sum)
    }
}

/// Returns the wrapped sum and its carry, which is 0 or 1.
#[inline(always)]
fn add_words(mut left: [Lanes; 4], right: [Lanes; 4]) -> ([Lanes; 4], Lanes) {
    let mut carry = Lanes::ZERO;
    for (word, &addend) in left.iter_mut().zip(&right) {
        let sum = *word + addend + carry;
        carry = ((*word & addend) | ((*word | addend) & (sum ^ u64::MAX))) >> 63;
        *word = sum;
    }
    (left, carry)
}
