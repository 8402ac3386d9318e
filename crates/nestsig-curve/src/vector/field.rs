//! Arithmetic modulo `p = 2^256 - 2^32 - 977` on eight elements at once, in five 52-bit limbs.
//!
//! IFMA reads only 52 bits of each operand, so carries must be propagated before a multiplication.
//! The types enforce that: every operator returns a [`Loose`], and only a [`Field`] can be
//! multiplied. No function has a branch or an address that depends on an element's value.

// Index loops mirror the limb formulas. Closures would not inherit the caller's target features.
#![allow(clippy::needless_range_loop)]

use std::ops::{Add, Mul, Neg, Shl, Sub};

use zeroize::Zeroize;

use super::lanes::{Lanes, Mask};
use crate::words::{FOLD_256, Words};

pub(super) const LIMB_MASK: u64 = (1 << 52) - 1;
const TOP_LIMB_MASK: u64 = (1 << 48) - 1;
/// `2^260 mod p`.
const FOLD_260: Lanes = Lanes::splat(FOLD_256 << 4);

/// Elements with limbs 0 to 3 below 2^52 and limb 4 below 2^50; not necessarily below `p`.
#[derive(Clone, Copy, Zeroize)]
pub(super) struct Field([Lanes; 5]);

/// Elements with signed limbs. A product's limbs are below 2^56, so any sum or difference of up to
/// 64 products stays within the 2^62 that [`Loose::carry`] accepts.
#[derive(Clone, Copy)]
pub(super) struct Loose([Lanes; 5]);

impl Field {
    pub(super) const ZERO: Self = Self([Lanes::ZERO; 5]);
    pub(super) const ONE: Self =
        Self([Lanes::splat(1), Lanes::ZERO, Lanes::ZERO, Lanes::ZERO, Lanes::ZERO]);

    #[inline(always)]
    pub(super) fn splat([w0, w1, w2, w3]: Words) -> Self {
        Self::from_words([Lanes::splat(w0), Lanes::splat(w1), Lanes::splat(w2), Lanes::splat(w3)])
    }

    #[inline(always)]
    pub(super) fn from_words([w0, w1, w2, w3]: [Lanes; 4]) -> Self {
        Self([
            w0 & LIMB_MASK,
            ((w0 >> 52) | (w1 << 12)) & LIMB_MASK,
            ((w1 >> 40) | (w2 << 24)) & LIMB_MASK,
            ((w2 >> 28) | (w3 << 36)) & LIMB_MASK,
            w3 >> 16,
        ])
    }

    /// Returns the 64-bit words of the representative below `p`.
    #[inline(always)]
    pub(super) fn to_words(self) -> [Lanes; 4] {
        let mut limbs = self.0;
        limbs[0] = limbs[0].add_low_product(limbs[4] >> 48, Lanes::splat(FOLD_256));
        limbs[4] = limbs[4] & TOP_LIMB_MASK;
        // The value is now below 2p. It is at least p if adding 2^256 - p carries into bit 256.
        let mut probe = limbs[0] + FOLD_256;
        for index in 1..5 {
            probe = limbs[index] + (probe >> 52);
        }
        limbs[0] = limbs[0].add_low_product(probe >> 48, Lanes::splat(FOLD_256));
        // The last shift discards bit 256.
        let [l0, l1, l2, l3, l4] = propagate_carries(limbs);
        [l0 | (l1 << 52), (l1 >> 12) | (l2 << 40), (l2 >> 24) | (l3 << 28), (l3 >> 36) | (l4 << 16)]
    }

    #[inline(always)]
    pub(super) fn get_first_lane(self) -> Words {
        self.to_words().map(|word| word.to_array()[0])
    }

    #[inline(always)]
    pub(super) fn find_zeros(self) -> Mask {
        let [w0, w1, w2, w3] = self.to_words();
        (w0 | w1 | w2 | w3).compare_equal(Lanes::ZERO)
    }

    /// A cheap superset of [`Self::find_zeros`]: limb 1 of a small multiple of `p` is all zeros or
    /// all ones.
    #[inline(always)]
    pub(super) fn find_possible_zeros(self) -> Mask {
        !(self.0[1] + 1).test_bits(LIMB_MASK - 1)
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(mut self, mask: Mask, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].blend(mask, other.0[index]);
        }
        self
    }

    /// Negates the lanes in `mask`.
    #[inline(always)]
    pub(super) fn negate_lanes(self, mask: Mask) -> Loose {
        Loose(self.blend(mask, Self((-self).0)).0)
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[inline(always)]
    pub(super) fn swap_lanes(mut self, distance: usize) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].swap_lanes(distance);
        }
        self
    }

    #[inline(always)]
    pub(super) fn square(self) -> Loose {
        let limbs = self.0;
        let mut columns = [Lanes::ZERO; 10];
        accumulate_row(&mut columns[1..], limbs[0], &limbs[1..]);
        accumulate_row(&mut columns[3..], limbs[1], &limbs[2..]);
        accumulate_row(&mut columns[5..], limbs[2], &limbs[3..]);
        accumulate_row(&mut columns[7..], limbs[3], &limbs[4..]);
        for index in 1..9 {
            columns[index] = columns[index] + columns[index];
        }
        for index in 0..5 {
            accumulate_row(&mut columns[2 * index..], limbs[index], &[limbs[index]]);
        }
        reduce_columns(columns)
    }
}

impl Mul for Field {
    type Output = Loose;

    #[inline(always)]
    fn mul(self, other: Self) -> Loose {
        let mut columns = [Lanes::ZERO; 10];
        for index in 0..5 {
            accumulate_row(&mut columns[index..], self.0[index], &other.0);
        }
        reduce_columns(columns)
    }
}

#[inline(always)]
fn accumulate_row(columns: &mut [Lanes], factor: Lanes, limbs: &[Lanes]) {
    for index in 0..limbs.len() {
        columns[index] = columns[index].add_low_product(factor, limbs[index]);
        columns[index + 1] = columns[index + 1].add_high_product(factor, limbs[index]);
    }
}

/// Folds columns 5 to 9 of a product into columns 0 to 4, each of which then has at most 11 terms
/// below 2^52.
#[inline(always)]
fn reduce_columns(columns: [Lanes; 10]) -> Loose {
    let [c0, c1, c2, c3, c4, mut high @ ..] = columns;
    // IFMA ignores the bits that were carried out, so they need no masking. Column 9 is below
    // 2^49 and has no carry.
    for index in 0..4 {
        high[index + 1] = high[index + 1] + (high[index] >> 52);
    }
    let mut low = [c0, c1, c2, c3, c4, Lanes::ZERO];
    accumulate_row(&mut low, FOLD_260, &high);
    let [mut limbs @ .., overflow] = low;
    accumulate_row(&mut limbs, FOLD_260, &[overflow]);
    Loose(limbs)
}

#[inline(always)]
fn propagate_carries(mut limbs: [Lanes; 5]) -> [Lanes; 5] {
    for index in 0..4 {
        limbs[index + 1] = limbs[index + 1] + limbs[index].shift_right_signed(52);
        limbs[index] = limbs[index] & LIMB_MASK;
    }
    limbs
}

impl Loose {
    #[inline(always)]
    pub(super) fn splat(limbs: [i64; 5]) -> Self {
        Self(limbs.map(|limb| Lanes::splat(limb as u64)))
    }

    #[inline(always)]
    pub(super) fn carry(self) -> Field {
        let mut limbs = self.0;
        // Folds all but one multiple of 2^256. The one that stays absorbs a negative carry, so
        // the result is positive for inputs of either sign.
        limbs[0] = limbs[0] - FOLD_256 + limbs[4].shift_right_signed(48) * FOLD_256;
        limbs[4] = (limbs[4] & TOP_LIMB_MASK) | (TOP_LIMB_MASK + 1);
        Field(propagate_carries(limbs))
    }
}

impl From<Field> for Loose {
    #[inline(always)]
    fn from(element: Field) -> Self {
        Self(element.0)
    }
}

impl Neg for Field {
    type Output = Loose;

    #[inline(always)]
    fn neg(self) -> Loose {
        Self::ZERO - self
    }
}

/// Multiplies by a power of two.
impl Shl<u64> for Loose {
    type Output = Self;

    #[inline(always)]
    fn shl(mut self, bit_count: u64) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index] << bit_count;
        }
        self
    }
}

macro_rules! implement_limbwise_operator {
    ($operator:ident, $method:ident, $left:ty) => {
        impl<Right: Into<Loose>> $operator<Right> for $left {
            type Output = Loose;

            #[inline(always)]
            fn $method(self, other: Right) -> Loose {
                let mut result = other.into();
                for index in 0..5 {
                    result.0[index] = self.0[index].$method(result.0[index]);
                }
                result
            }
        }
    };
}

implement_limbwise_operator!(Add, add, Field);
implement_limbwise_operator!(Add, add, Loose);
implement_limbwise_operator!(Sub, sub, Field);
implement_limbwise_operator!(Sub, sub, Loose);
