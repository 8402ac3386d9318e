//! Eight 64-bit lanes, each method of which wraps AVX-512 intrinsics.

use std::arch::x86_64::*;

use crate::Point;
use crate::algorithms::field::{Mask, SecretWindow};
use crate::intrinsics::{call_intrinsic, define_lanes, execute_assembly};

pub(super) const LANE_COUNT: usize = 8;

define_lanes! {
    __m512i, "avx512ifma,avx512dq,bmi2",
    Add::add = _mm512_add_epi64,
    Sub::sub = _mm512_sub_epi64,
    Mul::mul = _mm512_mullo_epi64,
    BitAnd::bitand = _mm512_and_si512,
    BitOr::bitor = _mm512_or_si512,
    BitXor::bitxor = _mm512_xor_si512,
    Shl::shl = _mm512_sllv_epi64,
    Shr::shr = _mm512_srlv_epi64,
}

impl Lanes {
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
    pub(super) fn find_zeros(self) -> Mask {
        call_intrinsic!(_mm512_cmpeq_epi64_mask(self.0, Self::ZERO.0))
    }

    /// Returns the lanes in which any of `bits` is set.
    #[inline(always)]
    fn test_bits(self, bits: u64) -> Mask {
        call_intrinsic!(_mm512_test_epi64_mask(self.0, Self::splat(bits).0))
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: Mask, other: Self) -> Self {
        Self(execute_assembly!("avx512f", __m512i,
            mask: u16 = mask.into(), original: __m512i = self.0, other: __m512i = other.0
            => "vpblendmq {} {{{}}}, {}, {}";
            result, lateout(zmm_reg) result, in(kreg) mask, in(zmm_reg) original, in(zmm_reg) other, options(pure)))
    }

    /// Selects among the 16 values of `low` and `high` by the low 4 bits of each lane.
    #[inline(always)]
    fn select_from(self, low: Self, high: Self) -> Self {
        Self(execute_assembly!("avx512f", __m512i,
            low: __m512i = low.0, indices: __m512i = self.0, high: __m512i = high.0
            => "vpermt2q {}, {}, {}";
            result, inlateout(zmm_reg) low => result, in(zmm_reg) indices, in(zmm_reg) high, options(pure)))
    }

    /// [`Self::select_from`] for constant indices, which the optimizer may simplify.
    #[inline(always)]
    fn shuffle_lanes(self, low: Self, high: Self) -> Self {
        Self(call_intrinsic!(_mm512_permutex2var_epi64(low.0, self.0, high.0)))
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[inline(always)]
    pub(super) fn swap_lanes(self, distance: usize) -> Self {
        let indices = Self::from_array([0, 1, 2, 3, 4, 5, 6, 7]) ^ Self::splat(distance as u64);
        Self(call_intrinsic!(_mm512_permutexvar_epi64(indices.0, self.0)))
    }
}

/// Returns the four words of each `x`, followed by those of each `y`.
#[inline(always)]
pub(super) fn load_words(points: &[&Point; LANE_COUNT]) -> [Lanes; 8] {
    let mut rows = [Lanes::ZERO; LANE_COUNT];
    for (row, &point) in rows.iter_mut().zip(points) {
        // SAFETY: both types are 64 bytes of plain integers.
        *row = unsafe { std::mem::transmute_copy::<Point, Lanes>(point) };
    }
    transpose_rows(rows)
}

#[inline(always)]
pub(super) fn store_words(x: [Lanes; 4], y: [Lanes; 4]) -> [Point; LANE_COUNT] {
    let rows = transpose_rows([x[0], x[1], x[2], x[3], y[0], y[1], y[2], y[3]]);
    // SAFETY: both element types are 64 bytes of plain integers.
    unsafe { std::mem::transmute(rows) }
}

/// Loads all 64 entries of `window`, and selects the words of one per lane in registers.
#[inline(always)]
pub(super) fn select_words(window: &SecretWindow, indices: [u64; LANE_COUNT]) -> [Lanes; 8] {
    let indices = Lanes::from_array(indices);
    let (bit_4, bit_5) = (indices.test_bits(16), indices.test_bits(32));
    let mut words = [Lanes::ZERO; 8];
    for (word, candidates) in words.iter_mut().zip::<&[[u64; 64]]>(&window.words) {
        let (rows, _) = candidates.as_chunks();
        let mut quarters = [Lanes::ZERO; 4];
        for (quarter, &[low, high]) in quarters.iter_mut().zip(rows.as_chunks().0) {
            *quarter = indices.select_from(Lanes::from_array(low), Lanes::from_array(high));
        }
        let [q0, q1, q2, q3] = quarters;
        *word = q0.blend(bit_4, q1).blend(bit_5, q2.blend(bit_4, q3));
    }
    words
}

/// Transposes an 8x8 matrix by exchanging blocks of size 1, 2 and 4 across the diagonal.
#[inline(always)]
fn transpose_rows(mut rows: [Lanes; LANE_COUNT]) -> [Lanes; LANE_COUNT] {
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
            rows[index] = indices.shuffle_lanes(upper, lower);
            rows[index + size] = (indices + size as u64).shuffle_lanes(upper, lower);
        }
    }
}
