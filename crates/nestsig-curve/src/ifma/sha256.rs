//! SHA-256 on sixteen 32-bit lanes.

use std::arch::x86_64::*;

use crate::intrinsics::call_intrinsic;
use crate::sha256::{Block, State};
use crate::sha256_rounds::{self, WordVector};

// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

#[target_feature(enable = "avx512f")]
pub(super) fn compress_messages(
    state: &State,
    messages: &[&[Block]; 16],
    digests: &mut [[u8; 32]],
) {
    sha256_rounds::compress_messages::<Words, _>(state, messages, digests);
}

#[derive(Clone, Copy)]
struct Words(__m512i);

impl WordVector<16> for Words {
    #[inline(always)]
    fn splat(value: u32) -> Self {
        Self(call_intrinsic!(_mm512_set1_epi32(value.cast_signed())))
    }

    #[inline(always)]
    fn wrapping_add(self, other: Self) -> Self {
        Self(call_intrinsic!(_mm512_add_epi32(self.0, other.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(call_intrinsic!(_mm512_srlv_epi32(self.0, Self::splat(bit_count).0)))
    }

    #[inline(always)]
    fn rotate_right(self, bit_count: u32) -> Self {
        Self(call_intrinsic!(_mm512_rorv_epi32(self.0, Self::splat(bit_count).0)))
    }

    #[inline(always)]
    fn compute_parity(self, second: Self, third: Self) -> Self {
        Self(call_intrinsic!(_mm512_ternarylogic_epi32::<XOR>(self.0, second.0, third.0)))
    }

    #[inline(always)]
    fn compute_majority(self, second: Self, third: Self) -> Self {
        Self(call_intrinsic!(_mm512_ternarylogic_epi32::<MAJORITY>(self.0, second.0, third.0)))
    }

    #[inline(always)]
    fn choose_bits(self, if_set: Self, if_clear: Self) -> Self {
        Self(call_intrinsic!(_mm512_ternarylogic_epi32::<CHOOSE>(self.0, if_set.0, if_clear.0)))
    }

    #[inline(always)]
    fn load_blocks(blocks: &[&Block; 16]) -> [Self; 16] {
        let mut rows = [Self::splat(0); 16];
        for (row, block) in rows.iter_mut().zip(blocks) {
            // SAFETY: `block` has 64 bytes, the load needs no alignment, and the caller has AVX-512 F.
            row.0 = unsafe { swap_bytes(_mm512_loadu_si512(block.as_ptr().cast())) };
        }
        transpose_words(rows)
    }

    #[inline(always)]
    fn store_digests(state: [Self; 8], digests: &mut [[u8; 32]]) {
        let mut rows = [Self::splat(0); 16];
        for (row, word) in rows.iter_mut().zip(state) {
            row.0 = call_intrinsic!(swap_bytes(word.0));
        }
        for (digest, row) in digests.iter_mut().zip(&transpose_words(rows)) {
            // SAFETY: `digest` has 32 bytes, and the store needs no alignment.
            unsafe {
                _mm256_storeu_si256(digest.as_mut_ptr().cast(), _mm512_castsi512_si256(row.0))
            };
        }
    }

    #[inline(always)]
    fn expand_mask(mask: u16) -> Self {
        Self(call_intrinsic!(_mm512_maskz_set1_epi32(mask, -1)))
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn swap_bytes(words: __m512i) -> __m512i {
    let (left, right) = (_mm512_rol_epi32::<8>(words), _mm512_ror_epi32::<8>(words));
    _mm512_ternarylogic_epi32::<CHOOSE>(_mm512_set1_epi32(0x00FF_00FF), left, right)
}

/// Transposes a 16x16 matrix. Each perfect shuffle rotates the 8 bits of a word's index by one.
#[inline(always)]
fn transpose_words(mut rows: [Words; 16]) -> [Words; 16] {
    let low =
        call_intrinsic!(_mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23));
    let high = Words(low).wrapping_add(Words::splat(8)).0;
    for _ in 0..4 {
        let source = rows;
        for index in 0..8 {
            let (left, right) = (source[index].0, source[index + 8].0);
            rows[2 * index].0 = call_intrinsic!(_mm512_permutex2var_epi32(left, low, right));
            rows[2 * index + 1].0 = call_intrinsic!(_mm512_permutex2var_epi32(left, high, right));
        }
    }
    rows
}
