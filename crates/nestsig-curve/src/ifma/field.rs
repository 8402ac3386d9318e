//! Arithmetic modulo `p = 2^256 - 2^32 - 977` on eight elements at once, in five 52-bit limbs.
//!
//! IFMA reads only 52 bits of each operand, so carries must be propagated before a multiplication.
//! The types enforce that: every operator returns a [`LooseVector`], and only an [`IfmaField`] can be
//! multiplied. No function has a branch or an address that depends on an element's value.

// Index loops mirror the limb formulas. Closures would not inherit the caller's target features.
#![allow(clippy::needless_range_loop)]

use std::ops::{Mul, Shl};

use zeroize::Zeroize;

use super::lanes::{self, LANE_COUNT, Lanes};
use crate::Point;
use crate::algorithms::field::{FOLD_256, Field, Loose, Mask, SecretWindow, Words};
use crate::limbs::{implement_lane_access, implement_limbwise_operators};

const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_LIMB_MASK: u64 = (1 << 48) - 1;
/// `2^260 mod p`.
const FOLD_260: Lanes = Lanes::splat(FOLD_256 << 4);

/// Elements with limb 4 below 2^50; not necessarily below `p`. Only the low 52 bits of limbs 0 to 3
/// count. IFMA ignores the others, so they are cleared only on conversion to a [`LooseVector`].
#[derive(Clone, Copy, Zeroize)]
pub(super) struct IfmaField(pub(super) [Lanes; 5]);

/// Elements with signed limbs. A product's limbs are below 2^56, so any sum or difference of up to
/// 64 products stays within the 2^62 that [`LooseVector::carry`] accepts.
#[derive(Clone, Copy)]
pub(super) struct LooseVector([Lanes; 5]);

impl IfmaField {
    #[inline(always)]
    pub(super) fn from_words([w0, w1, w2, w3]: [Lanes; 4]) -> Self {
        Self([
            w0,
            (w0 >> 52) | (w1 << 12),
            (w1 >> 40) | (w2 << 24),
            (w2 >> 28) | (w3 << 36),
            w3 >> 16,
        ])
    }

    /// Returns the 64-bit words of the representative below `p`.
    #[inline(always)]
    pub(super) fn to_words(self) -> [Lanes; 4] {
        let mut limbs = LooseVector::from(self).0;
        limbs[0] = limbs[0].add_low_product(limbs[4] >> 48, Lanes::splat(FOLD_256));
        limbs[4] = limbs[4] & TOP_LIMB_MASK;
        // The value is now below 2p. It is at least p if adding 2^256 - p carries into bit 256.
        let mut probe = limbs[0] + FOLD_256;
        for index in 1..5 {
            probe = limbs[index] + (probe >> 52);
        }
        limbs[0] = limbs[0].add_low_product(probe >> 48, Lanes::splat(FOLD_256));
        // The last shift discards bit 256.
        let [l0, l1, l2, l3, l4] = LooseVector::from(propagate_carries(limbs)).0;
        [l0 | (l1 << 52), (l1 >> 12) | (l2 << 40), (l2 >> 24) | (l3 << 28), (l3 >> 36) | (l4 << 16)]
    }
}

impl Field<LANE_COUNT> for IfmaField {
    type Loose = LooseVector;

    implement_lane_access!();

    /// Limb 1 of a small multiple of `p` is all zeros or all ones.
    #[inline(always)]
    fn find_possible_zeros(self) -> Mask {
        ((self.0[1] + 1) & (LIMB_MASK - 1)).find_zeros()
    }

    #[inline(always)]
    fn square(self) -> LooseVector {
        reduce_columns(compute_square(self))
    }

    #[inline(always)]
    fn multiply_add_product(self, factor: Self, left: Self, right: Self) -> LooseVector {
        reduce_columns(add_product(add_product([Lanes::ZERO; 10], left, right), self, factor))
    }

    #[inline(always)]
    fn multiply_add_eight_squares(self, factor: Self, base: Self) -> LooseVector {
        let mut columns = compute_square(base);
        for column in &mut columns {
            *column = *column << 3;
        }
        reduce_columns(add_product(columns, self, factor))
    }
}

impl Mul for IfmaField {
    type Output = LooseVector;

    #[inline(always)]
    fn mul(self, other: Self) -> LooseVector {
        reduce_columns(add_product([Lanes::ZERO; 10], self, other))
    }
}

#[inline(always)]
fn add_product(mut columns: [Lanes; 10], left: IfmaField, right: IfmaField) -> [Lanes; 10] {
    for index in 0..5 {
        accumulate_row(&mut columns[index..], right.0[index], &left.0);
    }
    columns
}

#[inline(always)]
fn compute_square(IfmaField(limbs): IfmaField) -> [Lanes; 10] {
    let mut columns = [Lanes::ZERO; 10];
    accumulate_row(&mut columns[1..], limbs[0], &limbs[1..4]);
    accumulate_row(&mut columns[3..], limbs[1], &limbs[2..4]);
    accumulate_row(&mut columns[5..], limbs[2], &limbs[3..4]);
    for index in 1..7 {
        columns[index] = columns[index] + columns[index];
    }
    // Twice limb 4 still fits in 52 bits.
    accumulate_row(&mut columns[4..], limbs[4] + limbs[4], &limbs[..4]);
    for index in 0..5 {
        accumulate_row(&mut columns[2 * index..], limbs[index], &[limbs[index]]);
    }
    columns
}

#[inline(always)]
fn accumulate_row(columns: &mut [Lanes], factor: Lanes, limbs: &[Lanes]) {
    for index in 0..limbs.len() {
        columns[index] = columns[index].add_low_product(factor, limbs[index]);
        columns[index + 1] = columns[index + 1].add_high_product(factor, limbs[index]);
    }
}

/// Folds columns 5 to 9 into columns 0 to 4, each of which then has at most 11 terms below 2^52 per
/// product.
#[inline(always)]
fn reduce_columns(mut columns: [Lanes; 10]) -> LooseVector {
    // IFMA ignores the bits that were carried out, so they need no masking. Column 9 is below
    // 2^52 for up to 15 products, and has no carry.
    columns[8] = columns[8] + (columns[7] >> 52);
    columns[9] = columns[9] + (columns[8] >> 52);
    let [.., c7, c8, c9] = columns;
    accumulate_row(&mut columns[2..], FOLD_260, &[c7, c8, c9]);
    // Columns 5 and 6 have more terms and are ready last. Their carry is folded separately, so that
    // columns 7 to 9 do not wait for it. Its product has no high part.
    let [mut limbs @ .., c5, c6, _, _, _] = columns;
    let c6 = c6 + (c5 >> 52);
    accumulate_row(&mut limbs, FOLD_260, &[c5, c6]);
    limbs[2] = limbs[2].add_low_product(c6 >> 52, FOLD_260);
    LooseVector(limbs)
}

#[inline(always)]
fn propagate_carries(mut limbs: [Lanes; 5]) -> IfmaField {
    for index in 0..4 {
        limbs[index + 1] = limbs[index + 1] + limbs[index].shift_right_signed(52);
    }
    IfmaField(limbs)
}

impl Loose<IfmaField> for LooseVector {
    #[inline(always)]
    fn negate_lanes(mut self, mask: Mask) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].blend(mask, Lanes::ZERO - self.0[index]);
        }
        self
    }

    #[inline(always)]
    fn carry(self) -> IfmaField {
        let mut limbs = self.0;
        // Folds all but one multiple of 2^256. The one that stays absorbs a negative carry, so
        // the result is positive for inputs of either sign.
        limbs[0] = limbs[0] - FOLD_256 + limbs[4].shift_right_signed(48) * FOLD_256;
        limbs[4] = (limbs[4] & TOP_LIMB_MASK) | (TOP_LIMB_MASK + 1);
        propagate_carries(limbs)
    }
}

impl From<IfmaField> for LooseVector {
    #[inline(always)]
    fn from(IfmaField([l0, l1, l2, l3, l4]): IfmaField) -> Self {
        Self([l0 & LIMB_MASK, l1 & LIMB_MASK, l2 & LIMB_MASK, l3 & LIMB_MASK, l4])
    }
}

/// Multiplies by a power of two.
impl Shl<u64> for LooseVector {
    type Output = Self;

    #[inline(always)]
    fn shl(mut self, bit_count: u64) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index] << bit_count;
        }
        self
    }
}

implement_limbwise_operators!(
    LooseVector: Add::add for LooseVector, Sub::sub for LooseVector, Sub::sub for IfmaField
);
