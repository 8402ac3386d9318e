//! The SHA-256 compression function (FIPS 180-4 section 6.2.2) on sixteen 32-bit lanes.

use std::arch::x86_64::*;

use crate::sha256::{Block, MESSAGES_PER_VECTOR, State};

const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

// Truth tables for `vpternlogd`.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xCA;
const MAJORITY: i32 = 0xE8;

/// Continues from `initial_state` with each padded message, and writes the first `digests.len()`
/// results.
#[target_feature(enable = "avx512f")]
pub(super) fn compress_messages(
    initial_state: &State,
    messages: &[&[Block]; MESSAGES_PER_VECTOR],
    digests: &mut [[u8; 32]],
) {
    let mut state = [_mm512_setzero_si512(); 8];
    for (vector, word) in state.iter_mut().zip(initial_state) {
        *vector = _mm512_set1_epi32(word.cast_signed());
    }
    let mut rows = [_mm512_setzero_si512(); 16];
    for block_index in 0..messages.iter().map(|blocks| blocks.len()).max().unwrap_or(0) {
        let mut active_lanes = 0;
        for (lane, blocks) in messages.iter().enumerate() {
            if let Some(block) = blocks.get(block_index) {
                // SAFETY: `block` has 64 bytes, and the load needs no alignment.
                rows[lane] = swap_bytes(unsafe { _mm512_loadu_si512(block.as_ptr().cast()) });
                active_lanes |= 1 << lane;
            }
        }
        transpose_words(&mut rows);
        let increments = run_rounds(state, rows);
        for (word, increment) in state.iter_mut().zip(increments) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, increment);
        }
    }
    for (row, word) in rows.iter_mut().zip(state) {
        *row = swap_bytes(word);
    }
    transpose_words(&mut rows);
    for (digest, row) in digests.iter_mut().zip(&rows) {
        // SAFETY: `digest` has 32 bytes, and the store needs no alignment.
        unsafe { _mm256_storeu_si256(digest.as_mut_ptr().cast(), _mm512_castsi512_si256(*row)) };
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_rounds(mut state: [__m512i; 8], mut schedule: [__m512i; 16]) -> [__m512i; 8] {
    for (quarter, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Constant indexes keep the state and the schedule in registers.
        macro_rules! unroll_rounds {
            ($($index:literal)*) => {
                $(state = run_round(state, schedule[$index], constants[$index]);
                if quarter < 3 {
                    schedule[$index] = extend_schedule::<$index>(&schedule);
                })*
            };
        }
        unroll_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}

#[inline]
#[target_feature(enable = "avx512f")]
fn run_round([a, b, c, d, e, f, g, h]: [__m512i; 8], word: __m512i, constant: u32) -> [__m512i; 8] {
    let sigma_0 = xor_rotations::<2, 13>(a, _mm512_ror_epi32::<22>(a));
    let sigma_1 = xor_rotations::<6, 11>(e, _mm512_ror_epi32::<25>(e));
    let input = add_words(h, word, _mm512_set1_epi32(constant.cast_signed()));
    let t1 = add_words(input, _mm512_ternarylogic_epi32::<CHOOSE>(e, f, g), sigma_1);
    let next_a = add_words(_mm512_ternarylogic_epi32::<MAJORITY>(a, b, c), sigma_0, t1);
    [next_a, a, b, c, _mm512_add_epi32(d, t1), e, f, g]
}

/// Returns the word that is used 16 rounds after `schedule[INDEX]`.
#[inline]
#[target_feature(enable = "avx512f")]
fn extend_schedule<const INDEX: usize>(schedule: &[__m512i; 16]) -> __m512i {
    let (first, second) = (schedule[(INDEX + 1) % 16], schedule[(INDEX + 14) % 16]);
    add_words(
        _mm512_add_epi32(schedule[INDEX], schedule[(INDEX + 9) % 16]),
        xor_rotations::<7, 18>(first, _mm512_srli_epi32::<3>(first)),
        xor_rotations::<17, 19>(second, _mm512_srli_epi32::<10>(second)),
    )
}

#[inline]
#[target_feature(enable = "avx512f")]
fn xor_rotations<const FIRST: i32, const SECOND: i32>(word: __m512i, third: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<XOR>(
        _mm512_ror_epi32::<FIRST>(word),
        _mm512_ror_epi32::<SECOND>(word),
        third,
    )
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_words(first: __m512i, second: __m512i, third: __m512i) -> __m512i {
    _mm512_add_epi32(_mm512_add_epi32(first, second), third)
}

#[inline]
#[target_feature(enable = "avx512f")]
fn swap_bytes(words: __m512i) -> __m512i {
    let (left, right) = (_mm512_rol_epi32::<8>(words), _mm512_ror_epi32::<8>(words));
    _mm512_ternarylogic_epi32::<CHOOSE>(_mm512_set1_epi32(0x00FF_00FF), left, right)
}

/// Transposes a 16x16 matrix. Each perfect shuffle rotates the 8 bits of a word's index by one.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(rows: &mut [__m512i; 16]) {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    for _ in 0..4 {
        let source = *rows;
        for index in 0..8 {
            rows[2 * index] = _mm512_permutex2var_epi32(source[index], low, source[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(source[index], high, source[index + 8]);
        }
    }
}
