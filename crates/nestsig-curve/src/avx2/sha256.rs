//! SHA-256 on eight 32-bit lanes.

use std::arch::x86_64::*;

use crate::intrinsics::call_intrinsic;
use crate::sha256::{Block, State};
use crate::sha256_rounds::{self, WordVector};

#[target_feature(enable = "avx2")]
pub(super) fn compress_messages(state: &State, messages: &[&[Block]; 8], digests: &mut [[u8; 32]]) {
    sha256_rounds::compress_messages::<Words, _>(state, messages, digests);
}

#[derive(Clone, Copy)]
struct Words(__m256i);

impl WordVector<8> for Words {
    #[inline(always)]
    fn splat(value: u32) -> Self {
        Self(call_intrinsic!(_mm256_set1_epi32(value.cast_signed())))
    }

    #[inline(always)]
    fn wrapping_add(self, other: Self) -> Self {
        Self(call_intrinsic!(_mm256_add_epi32(self.0, other.0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(call_intrinsic!(_mm256_srlv_epi32(self.0, Self::splat(bit_count).0)))
    }

    #[inline(always)]
    fn rotate_right(self, bit_count: u32) -> Self {
        let upper = call_intrinsic!(_mm256_sllv_epi32(self.0, Self::splat(32 - bit_count).0));
        self.shift_right(bit_count).flip_bits(Self(upper))
    }

    #[inline(always)]
    fn compute_parity(self, second: Self, third: Self) -> Self {
        self.flip_bits(second).flip_bits(third)
    }

    #[inline(always)]
    fn compute_majority(self, second: Self, third: Self) -> Self {
        self.flip_bits(second).choose_bits(third, second)
    }

    #[inline(always)]
    fn choose_bits(self, if_set: Self, if_clear: Self) -> Self {
        if_clear.flip_bits(Self(call_intrinsic!(_mm256_and_si256(
            self.0,
            if_set.flip_bits(if_clear).0
        ))))
    }

    #[inline(always)]
    fn load_blocks(blocks: &[&Block; 8]) -> [Self; 16] {
        let mut words = [Self::splat(0); 16];
        for (half_index, rows) in words.as_chunks_mut().0.iter_mut().enumerate() {
            for (row, block) in rows.iter_mut().zip(blocks) {
                let half = &block[32 * half_index..][..32];
                // SAFETY: `half` has 32 bytes, the load needs no alignment, and the caller has AVX2.
                *row = Self(unsafe { _mm256_loadu_si256(half.as_ptr().cast()) }).swap_bytes();
            }
            *rows = transpose_words(*rows);
        }
        words
    }

    #[inline(always)]
    fn store_digests(state: [Self; 8], digests: &mut [[u8; 32]]) {
        for (digest, row) in digests.iter_mut().zip(&transpose_words(state)) {
            // SAFETY: `digest` has 32 bytes, and the store needs no alignment.
            unsafe { _mm256_storeu_si256(digest.as_mut_ptr().cast(), row.swap_bytes().0) };
        }
    }

    #[inline(always)]
    fn expand_mask(mask: u16) -> Self {
        let shifts = call_intrinsic!(_mm256_setr_epi32(31, 30, 29, 28, 27, 26, 25, 24));
        Self(call_intrinsic!(_mm256_srai_epi32::<31>(_mm256_sllv_epi32(
            Self::splat(mask.into()).0,
            shifts
        ))))
    }
}

impl Words {
    #[inline(always)]
    fn flip_bits(self, bits: Self) -> Self {
        Self(call_intrinsic!(_mm256_xor_si256(self.0, bits.0)))
    }

    #[inline(always)]
    fn swap_bytes(self) -> Self {
        let (low, high) = (0x0405_0607_0001_0203, 0x0C0D_0E0F_0809_0A0B);
        Self(call_intrinsic!(_mm256_shuffle_epi8(self.0, _mm256_setr_epi64x(low, high, low, high))))
    }
}

/// Transposes an 8x8 matrix: exchanges two 4x4 blocks, then shuffles within each block twice.
#[inline(always)]
fn transpose_words(mut rows: [Words; 8]) -> [Words; 8] {
    for index in 0..4 {
        let (upper, lower) = (rows[index].0, rows[index + 4].0);
        rows[index].0 = call_intrinsic!(_mm256_permute2x128_si256::<0x20>(upper, lower));
        rows[index + 4].0 = call_intrinsic!(_mm256_permute2x128_si256::<0x31>(upper, lower));
    }
    for _ in 0..2 {
        for block in rows.as_chunks_mut().0 {
            let [Words(a), Words(b), Words(c), Words(d)] = *block;
            *block = call_intrinsic!([
                Words(_mm256_unpacklo_epi32(a, c)),
                Words(_mm256_unpackhi_epi32(a, c)),
                Words(_mm256_unpacklo_epi32(b, d)),
                Words(_mm256_unpackhi_epi32(b, d))
            ]);
        }
    }
    rows
}
