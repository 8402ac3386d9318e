//! Four 64-bit lanes, each method of which wraps AVX2 intrinsics.

use std::arch::x86_64::*;

use crate::Point;
use crate::algorithms::field::{Mask, SecretWindow};
use crate::intrinsics::{call_intrinsic, define_lanes, execute_assembly};

pub(super) const LANE_COUNT: usize = 4;

define_lanes! {
    __m256i, "avx2,bmi2",
    Add::add = _mm256_add_epi64,
    Sub::sub = _mm256_sub_epi64,
    BitAnd::bitand = _mm256_and_si256,
    BitOr::bitor = _mm256_or_si256,
    BitXor::bitxor = _mm256_xor_si256,
    Shl::shl = _mm256_sllv_epi64,
    Shr::shr = _mm256_srlv_epi64,
}

/// From the intrinsics, LLVM would also emit three multiplications where it has lost track of an
/// operand's width, and reorder the limb products until most are spilled.
macro_rules! execute_instructions {
    ($($operand:ident),* => $($assembly:tt)*) => {
        Lanes(execute_assembly!("avx2", __m256i, $($operand: __m256i = $operand.0),* => $($assembly)*))
    };
}

impl Lanes {
    /// Multiplies the low 32 bits of `self` and `other`.
    #[inline(always)]
    pub(super) fn multiply_low_halves(self, other: Self) -> Self {
        let left = self;
        execute_instructions!(left, other => "vpmuludq {}, {}, {}";
            product, lateout(ymm_reg) product, in(ymm_reg) left, in(ymm_reg) other)
    }

    /// Adds the product of the low 32 bits of `left` and `right`.
    #[inline(always)]
    pub(super) fn add_product(self, left: Self, right: Self) -> Self {
        let addend = self;
        execute_instructions!(addend, left, right => "vpmuludq {0}, {2}, {3}", "vpaddq {1}, {1}, {0}";
            sum, out(ymm_reg) _, inout(ymm_reg) addend => sum, in(ymm_reg) left, in(ymm_reg) right)
    }

    #[inline(always)]
    pub(super) fn find_zeros(self) -> Mask {
        let equal = call_intrinsic!(_mm256_cmpeq_epi64(self.0, Self::ZERO.0));
        call_intrinsic!(_mm256_movemask_pd(_mm256_castsi256_pd(equal))) as Mask
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline(always)]
    pub(super) fn blend(self, mask: Mask, other: Self) -> Self {
        let (original, signs) =
            (self, Self::splat(mask.into()) << Self::from_array([63, 62, 61, 60]));
        execute_instructions!(original, other, signs => "vblendvpd {}, {}, {}, {}";
            result, lateout(ymm_reg) result, in(ymm_reg) original, in(ymm_reg) other, in(ymm_reg) signs)
    }

    /// Exchanges each lane `i` with lane `i ^ distance`.
    #[inline(always)]
    pub(super) fn swap_lanes(self, distance: usize) -> Self {
        let indices = Self::from_array([0, 1, 2, 3]) ^ distance as u64;
        let half_indices = (indices << 1) | (indices << 33) | (1 << 32);
        Self(call_intrinsic!(_mm256_permutevar8x32_epi32(self.0, half_indices.0)))
    }
}

/// Returns the four words of each `x`, followed by those of each `y`.
#[inline(always)]
pub(super) fn load_words([p0, p1, p2, p3]: &[&Point; LANE_COUNT]) -> [Lanes; 8] {
    let [x0, x1, x2, x3] = transpose_rows([p0.x, p1.x, p2.x, p3.x].map(Lanes::from_array));
    let [y0, y1, y2, y3] = transpose_rows([p0.y, p1.y, p2.y, p3.y].map(Lanes::from_array));
    [x0, x1, x2, x3, y0, y1, y2, y3]
}

#[inline(always)]
pub(super) fn store_words(x: [Lanes; 4], y: [Lanes; 4]) -> [Point; LANE_COUNT] {
    let (x, y) = (transpose_rows(x), transpose_rows(y));
    std::array::from_fn(|lane| Point { x: x[lane].to_array(), y: y[lane].to_array() })
}

/// Loads every entry of `window`, and selects the words of one per lane in registers.
#[inline(always)]
pub(super) fn select_words(window: &SecretWindow, indices: [u64; LANE_COUNT]) -> [Lanes; 8] {
    // Each 128-bit half has the four byte offsets of each lane's entry, counted from the first group.
    let [o0, o1, o2, o3] = indices.map(|index| index.wrapping_mul(0x0404_0404) | 0x0302_0100);
    let (low, high) = (o0 | (o1 << 32), o2 | (o3 << 32));
    let mut offsets = Lanes::from_array([low, high, low, high]);
    let mut words = [Lanes::ZERO; 8];
    for group in &window.halves {
        // Sets bit 7 of the offsets that lie outside this group, for which a shuffle gives zero.
        let control = Lanes(call_intrinsic!(_mm256_adds_epu8(offsets.0, _mm256_set1_epi8(0x70))));
        offsets = Lanes(call_intrinsic!(_mm256_sub_epi8(offsets.0, _mm256_set1_epi8(16))));
        for (word, &row) in words.iter_mut().zip(group) {
            let (selected, row) = (*word, Lanes::from_array(row));
            *word = execute_instructions!(selected, row, control => "vpshufb {0}, {2}, {3}", "vpor {1}, {1}, {0}";
                result, out(ymm_reg) _, inout(ymm_reg) selected => result, in(ymm_reg) row, in(ymm_reg) control);
        }
    }
    for word in &mut words {
        let order = call_intrinsic!(_mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
        word.0 = call_intrinsic!(_mm256_permutevar8x32_epi32(word.0, order));
    }
    words
}

#[inline(always)]
fn transpose_rows([Lanes(r0), Lanes(r1), Lanes(r2), Lanes(r3)]: [Lanes; 4]) -> [Lanes; 4] {
    call_intrinsic!({
        let (even_01, odd_01) = (_mm256_unpacklo_epi64(r0, r1), _mm256_unpackhi_epi64(r0, r1));
        let (even_23, odd_23) = (_mm256_unpacklo_epi64(r2, r3), _mm256_unpackhi_epi64(r2, r3));
        [
            Lanes(_mm256_permute2x128_si256::<0x20>(even_01, even_23)),
            Lanes(_mm256_permute2x128_si256::<0x20>(odd_01, odd_23)),
            Lanes(_mm256_permute2x128_si256::<0x31>(even_01, even_23)),
            Lanes(_mm256_permute2x128_si256::<0x31>(odd_01, odd_23)),
        ]
    })
}
