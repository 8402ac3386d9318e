//! Arithmetic modulo `p = 2^256 - 2^32 - 977` on four elements at once, in nine 29-bit limbs.
//!
//! No function has a branch or an address that depends on an element's value.

// Index loops mirror the limb formulas. Closures would not inherit the caller's target features.
#![allow(clippy::needless_range_loop)]

use std::ops::{Mul, Shl};

use super::lanes::{self, LANE_COUNT, Lanes};
use crate::Point;
use crate::algorithms::field::{FOLD_256, Field, Loose, Mask, SecretWindow, Words};
use crate::limbs::{implement_lane_access, implement_limbwise_operators};

const LIMB_BITS: u64 = 29;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const TOP_LIMB_BITS: u64 = 24;
const TOP_LIMB_MASK: u64 = (1 << TOP_LIMB_BITS) - 1;
/// `2^256 mod p` is `FOLD_LOW + 2^(LIMB_BITS + 3)`.
const FOLD_LOW: u64 = FOLD_256 & LIMB_MASK;

/// Returns the limbs of `p * 2^bit_count`, for a `bit_count` of at most 5.
const fn shift_prime(bit_count: u64) -> [u64; 9] {
    let mut limbs = [LIMB_MASK; 9];
    limbs[0] -= (FOLD_LOW << bit_count) - 1;
    limbs[1] -= 8 << bit_count;
    limbs[8] = (1 << (TOP_LIMB_BITS + bit_count)) - 1;
    limbs
}

/// Expands `$body` for each limb index. Constant indices keep the limbs out of indexed memory.
macro_rules! unroll_limbs {
    (|$index:ident| $body:expr) => {
        unroll_limbs!($index, $body, 0 1 2 3 4 5 6 7 8)
    };
    ($index:ident, $body:expr, $($value:literal)*) => {{
        $(let $index: usize = $value; $body;)*
    }};
}

/// Elements with limb 0 below 2^29, limbs 1 to 7 below `2^29 + 2^15` and limb 8 below 2^24; not
/// necessarily below `p`.
#[derive(Clone, Copy, zeroize::Zeroize)]
pub(super) struct Avx2Field(pub(super) [Lanes; 9]);

/// Elements with signed limbs. A product's limbs reach 2^61, so a sum or difference of three
/// products stays within the range that [`LooseVector::carry`] accepts.
#[derive(Clone, Copy)]
pub(super) struct LooseVector([Lanes; 9]);

impl Avx2Field {
    #[inline(always)]
    pub(super) fn from_words(words: [Lanes; 4]) -> Self {
        let mut limbs = [Lanes::ZERO; 9];
        for index in 0..9 {
            let (word_index, shift) = (index * 29 / 64, index as u64 * LIMB_BITS % 64);
            limbs[index] = words[word_index] >> shift;
            if shift + LIMB_BITS <= 64 {
                limbs[index] = limbs[index] & LIMB_MASK;
            } else if index < 8 {
                let upper = words[word_index + 1] & (LIMB_MASK >> (64 - shift));
                limbs[index] = limbs[index] | (upper << (64 - shift));
            }
        }
        Self(limbs)
    }

    /// Returns the 64-bit words of the representative below `p`.
    #[inline(always)]
    pub(super) fn to_words(self) -> [Lanes; 4] {
        // The value is below 2p. It is at least p if adding 2^256 - p carries into bit 256.
        let overflow = self.add_folded(Lanes::splat(1))[8] >> TOP_LIMB_BITS;
        let [l0, l1, l2, l3, l4, l5, l6, l7, l8] = self.add_folded(overflow);
        [
            l0 | (l1 << 29) | (l2 << 58),
            (l2 >> 6) | (l3 << 23) | (l4 << 52),
            (l4 >> 12) | (l5 << 17) | (l6 << 46),
            // The last shift discards bit 256.
            (l6 >> 18) | (l7 << 11) | (l8 << 40),
        ]
    }

    /// Returns the limbs of `self + count * (2^256 - p)`.
    #[inline(always)]
    fn add_folded(self, count: Lanes) -> [Lanes; 9] {
        let mut limbs = self.0;
        limbs[0] = limbs[0] + count.multiply_low_halves(Lanes::splat(FOLD_LOW));
        limbs[1] = limbs[1] + (count << 3);
        propagate_carries(&mut limbs);
        limbs
    }
}

impl Field<LANE_COUNT> for Avx2Field {
    type Loose = LooseVector;

    implement_lane_access!();

    /// Compares limb 0 with that of 0 and of `p`.
    #[inline(always)]
    fn find_possible_zeros(self) -> Mask {
        self.0[0].find_zeros() | (self.0[0] - shift_prime(0)[0]).find_zeros()
    }

    #[inline(always)]
    fn square(self) -> LooseVector {
        let mut columns = [None; 18];
        unroll_limbs!(|row| {
            accumulate_product(&mut columns[2 * row], self.0[row], self.0[row]);
            let doubled = self.0[row] + self.0[row];
            unroll_limbs!(|index| if index < row {
                accumulate_product(&mut columns[row + index], doubled, self.0[index]);
            })
        });
        reduce_columns(columns)
    }

    #[inline(always)]
    fn multiply_add_product(self, factor: Self, left: Self, right: Self) -> LooseVector {
        reduce_columns(add_product(add_product([None; 18], left, right), self, factor))
    }

    /// Adds a multiple of `p` instead of propagating carries, which leaves limbs up to `3.001 * 2^29`.
    #[inline(always)]
    fn subtract_for_product(self, negative: Option<Mask>, other: Self) -> Self {
        let mut limbs = self.0;
        for index in 0..9 {
            let prime_limb = const { shift_prime(0) }[index];
            if let Some(negative) = negative {
                limbs[index] =
                    limbs[index].blend(negative, Lanes::splat(prime_limb) - limbs[index]);
            }
            limbs[index] = limbs[index] + 2 * prime_limb - other.0[index];
        }
        Self(limbs)
    }
}

impl Mul for Avx2Field {
    type Output = LooseVector;

    #[inline(always)]
    fn mul(self, other: Self) -> LooseVector {
        reduce_columns(add_product([None; 18], self, other))
    }
}

/// The sums of the limb products of each weight, where `None` is an empty sum.
type Columns = [Option<Lanes>; 18];

/// Takes the limbs of `left` in two blocks, each of which fits in registers with its columns.
#[inline(always)]
fn add_product(mut columns: Columns, left: Avx2Field, right: Avx2Field) -> Columns {
    unroll_limbs!(|index| unroll_limbs!(|row| if row >= 4 {
        accumulate_product(&mut columns[row + index], left.0[row], right.0[index]);
    }));
    unroll_limbs!(|index| unroll_limbs!(|row| if row < 4 {
        accumulate_product(&mut columns[row + 8 - index], left.0[row], right.0[8 - index]);
    }));
    columns
}

#[inline(always)]
fn accumulate_product(column: &mut Option<Lanes>, left: Lanes, right: Lanes) {
    *column = Some(match *column {
        Some(sum) => sum.add_product(left, right),
        None => left.multiply_low_halves(right),
    });
}

/// Folds columns 9 to 16 into columns 0 to 8, with `2^261 = 32 * FOLD_LOW + 2^(29 + 8) (mod p)`.
/// The 32-bit halves of each are folded separately, so that no column waits for a carry.
#[inline(always)]
fn reduce_columns(mut columns: Columns) -> LooseVector {
    unroll_limbs!(|index| if let Some(low) = columns[index + 9] {
        let high = low >> 32;
        accumulate_product(&mut columns[index], low, Lanes::splat(32 * FOLD_LOW));
        accumulate_product(&mut columns[index + 1], low, Lanes::splat(1 << 8));
        accumulate_product(&mut columns[index + 1], high, Lanes::splat(8 * 32 * FOLD_LOW));
        let (column, shift) = if index < 7 { (index + 2, 11) } else { (8, 11 + LIMB_BITS) };
        columns[column] = Some(columns[column].unwrap_or_default() + (high << shift));
    });
    let mut limbs = [Lanes::ZERO; 9];
    unroll_limbs!(|index| limbs[index] = columns[index].unwrap_or_default());
    LooseVector(limbs)
}

/// Reduces all but the last of the unsigned `limbs` to 29 bits.
#[inline(always)]
fn propagate_carries(limbs: &mut [Lanes]) {
    for index in 1..limbs.len() {
        limbs[index] = limbs[index] + (limbs[index - 1] >> LIMB_BITS);
        limbs[index - 1] = limbs[index - 1] & LIMB_MASK;
    }
}

impl Loose<Avx2Field> for LooseVector {
    #[inline(always)]
    fn negate_lanes(mut self, mask: Mask) -> Self {
        let ones = Lanes::ZERO.blend(mask, Lanes::ZERO - 1);
        for limb in &mut self.0 {
            *limb = (*limb ^ ones) - ones;
        }
        self
    }

    #[inline(always)]
    fn carry(self) -> Avx2Field {
        // AVX2 has no signed 64-bit shift. This multiple of p adds almost 2^63 to each limb.
        let mut limbs = self.0;
        for index in 0..9 {
            limbs[index] = limbs[index] + (const { shift_prime(5) }[index] << 34);
        }
        // Three short chains have half the latency of a single one.
        for index in [6, 3, 0, 7, 4, 1] {
            propagate_carries(&mut limbs[index..index + 2]);
        }
        let overflow = limbs[8] >> TOP_LIMB_BITS;
        let fold = Lanes::splat(FOLD_LOW);
        limbs[8] = limbs[8] & TOP_LIMB_MASK;
        limbs[0] = limbs[0] + (overflow & LIMB_MASK).multiply_low_halves(fold);
        limbs[1] = limbs[1] + (overflow >> LIMB_BITS).multiply_low_halves(fold) + (overflow << 3);
        for index in [5, 2, 6, 3, 1, 0] {
            propagate_carries(&mut limbs[index..index + 2]);
        }
        Avx2Field(limbs)
    }
}

impl From<Avx2Field> for LooseVector {
    #[inline(always)]
    fn from(Avx2Field(limbs): Avx2Field) -> Self {
        Self(limbs)
    }
}

/// Multiplies by a power of two.
impl Shl<u64> for LooseVector {
    type Output = Self;

    #[inline(always)]
    fn shl(self, bit_count: u64) -> Self {
        // Four times a product would overflow.
        let mut limbs = if bit_count < 2 { self.0 } else { self.carry().0 };
        for limb in &mut limbs {
            *limb = *limb << bit_count;
        }
        Self(limbs)
    }
}

implement_limbwise_operators!(
    LooseVector: Add::add for LooseVector, Sub::sub for LooseVector, Sub::sub for Avx2Field
);
