//! Eight 64-bit lanes: the only module that uses AVX-512 intrinsics.
//!
//! Rust allows `#[target_feature]` neither on operator traits nor with `#[inline(always)]`. These
//! wrappers therefore omit it, and are inlined into callers that have it.

use std::arch::x86_64::*;
use std::ops::{Add, BitAnd, BitOr, BitXor, Mul, Shl, Shr, Sub};

use crate::Point;
use crate::algorithms::field::Mask;

pub(super) const LANE_COUNT: usize = 8;

/// Calls intrinsics that operate on registers only.
macro_rules! call_intrinsic {
    ($call:expr) => {
        // SAFETY: the only requirement is processor support, which the parent module detects
        // before any code that can name `Lanes` runs.
        unsafe { $call }
    };
}

#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Lanes(__m512i);

impl Lanes {
    pub(super) const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub(super) const fn splat(value: u64) -> Self {
        Self::from_array([value; LANE_COUNT])
    }

    #[inline(always)]
    pub(super) const fn from_array(values: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types are 64 bytes of plain integers.
        unsafe { std::mem::transmute(values) }
    }

    /// Puts the words of `x` in lanes 0 to 3 and those of `y` in lanes 4 to 7.
    #[inline(always)]
    pub(super) fn from_point(point: &Point) -> Self {
        // SAFETY: both types are 64 bytes of plain integers.
        unsafe { std::mem::transmute_copy(point) }
    }

    #[inline(always)]
    pub(super) fn to_point(self) -> Point {
        // SAFETY: both types are 64 bytes of plain integers.
        unsafe { std::mem::transmute(self) }
    }

    #[inline(always)]
    pub(super) fn to_array(self) -> [u64; LANE_COUNT] {
        // SAFETY: both types are 64 bytes of plain integers.
        unsafe { std::mem::transmute(self) }
    }

    /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52lo_epu64(self.0, left.0, right.0)))
    }

    /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(call_intrinsic!(_mm512_madd52hi_epu64(self.0, left.0, right.0)))
    }

    #[inline(always)]
    pub(super) fn shift_right_signed(self, bit_count: u64) -> Self {
        Self(call_intrinsic!(_mm512_srav_epi64(self.0, Self::splat(bit_count).0)))
    }

    #[inline(always)]
    pub(super) fn compare_equal(self, other: Self) -> Mask {
        call_intrinsic!(_mm512_cmpeq_epi64_mask(self.0, other.0))
    }

    /// Returns the lanes in which any of `bits` is set.
    #[inline(always)]
    pub(super) fn test_bits(self, bits: u64) -> Mask {
        call_intrinsic!(_mm512_test_epi64_mask(self.0, Self::splat(bits).0))
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: Mask, other: Self) -> Self {
        Self(call_intrinsic!(_mm512_mask_blend_epi64(mask, self.0, other.0)))
    }

    /// Selects among the 16 values of `low` and `high` by the low 4 bits of each lane.
    #[inline(always)]
    pub(super) fn select_from(self, low: Self, high: Self) -> Self {
        Self(call_intrinsic!(_mm512_permutex2var_epi64(low.0, self.0, high.0)))
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[inline(always)]
    pub(super) fn swap_lanes(self, distance: usize) -> Self {
        let indices = Self::from_array([0, 1, 2, 3, 4, 5, 6, 7]) ^ Self::splat(distance as u64);
        Self(call_intrinsic!(_mm512_permutexvar_epi64(indices.0, self.0)))
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $intrinsic:ident) => {
        impl $operator for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(call_intrinsic!($intrinsic(self.0, other.0)))
            }
        }

        impl $operator<u64> for Lanes {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: u64) -> Self {
                self.$method(Self::splat(other))
            }
        }
    };
}

implement_operator!(Add, add, _mm512_add_epi64);
implement_operator!(Sub, sub, _mm512_sub_epi64);
implement_operator!(Mul, mul, _mm512_mullo_epi64);
implement_operator!(BitAnd, bitand, _mm512_and_si512);
implement_operator!(BitOr, bitor, _mm512_or_si512);
implement_operator!(BitXor, bitxor, _mm512_xor_si512);
implement_operator!(Shl, shl, _mm512_sllv_epi64);
implement_operator!(Shr, shr, _mm512_srlv_epi64);

/// Transposes an 8x8 matrix by exchanging blocks of size 1, 2 and 4 across the diagonal.
#[inline(always)]
pub(super) fn transpose_rows(mut rows: [Lanes; LANE_COUNT]) -> [Lanes; LANE_COUNT] {
    exchange_blocks(&mut rows, 1, [0, 8, 2, 10, 4, 12, 6, 14]);
    exchange_blocks(&mut rows, 2, [0, 1, 8, 9, 4, 5, 12, 13]);
    exchange_blocks(&mut rows, 4, [0, 1, 2, 3, 8, 9, 10, 11]);
    rows
}

#[inline(always)]
fn exchange_blocks(rows: &mut [Lanes; LANE_COUNT], size: usize, indices: [u64; LANE_COUNT]) {
    let indices = Lanes::from_array(indices);
    for index in 0..LANE_COUNT {
        if index & size == 0 {
            let (upper, lower) = (rows[index], rows[index + size]);
            rows[index] = indices.select_from(upper, lower);
            rows[index + size] = (indices + size as u64).select_from(upper, lower);
        }
    }
}

impl Default for Lanes {
    fn default() -> Self {
        Self::ZERO
    }
}

impl zeroize::DefaultIsZeroes for Lanes {}
