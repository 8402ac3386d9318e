//! The SHA-256 compression function (FIPS 180-4 section 6.2.2) on `N` messages at once.

use crate::sha256::{Block, State};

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

/// One 32-bit word of each of `N` messages.
pub(crate) trait WordVector<const N: usize>: Copy {
    fn splat(value: u32) -> Self;

    fn wrapping_add(self, other: Self) -> Self;

    fn shift_right(self, bit_count: u32) -> Self;

    fn rotate_right(self, bit_count: u32) -> Self;

    fn compute_parity(self, second: Self, third: Self) -> Self;

    fn compute_majority(self, second: Self, third: Self) -> Self;

    fn choose_bits(self, if_set: Self, if_clear: Self) -> Self;

    /// Returns the big-endian words of one block per lane.
    fn load_blocks(blocks: &[&Block; N]) -> [Self; 16];

    /// Writes the first `digests.len()` lanes of `state`.
    fn store_digests(state: [Self; 8], digests: &mut [[u8; 32]]);

    /// Returns all ones in the lanes whose bit is set in `mask`.
    fn expand_mask(mask: u16) -> Self;
}

/// Continues from `initial_state` with each padded message, and writes the first `digests.len()`
/// results.
#[inline(always)]
pub(crate) fn compress_messages<V: WordVector<N>, const N: usize>(
    initial_state: &State,
    messages: &[&[Block]; N],
    digests: &mut [[u8; 32]],
) {
    let mut state = [V::splat(0); 8];
    for (vector, &word) in state.iter_mut().zip(initial_state) {
        *vector = V::splat(word);
    }
    let mut blocks = [&[0; _]; N];
    for block_index in 0..messages.iter().map(|message| message.len()).max().unwrap_or(0) {
        let mut active_lanes = 0;
        for (lane, message) in messages.iter().enumerate() {
            if let Some(block) = message.get(block_index) {
                blocks[lane] = block;
                active_lanes |= 1 << lane;
            }
        }
        let (mask, increments) =
            (V::expand_mask(active_lanes), run_rounds(state, V::load_blocks(&blocks)));
        for (word, increment) in state.iter_mut().zip(increments) {
            *word = mask.choose_bits(word.wrapping_add(increment), *word);
        }
    }
    V::store_digests(state, digests);
}

#[inline(always)]
fn run_rounds<V: WordVector<N>, const N: usize>(
    mut state: [V; 8],
    mut schedule: [V; 16],
) -> [V; 8] {
    for (quarter, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Constant indexes keep the state and the schedule in registers.
        macro_rules! unroll_rounds {
            ($($index:literal)*) => {
                $(state = run_round(state, schedule[$index].wrapping_add(V::splat(constants[$index])));
                if quarter < 3 {
                    schedule[$index] = extend_schedule(&schedule, $index);
                })*
            };
        }
        unroll_rounds!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    state
}

#[inline(always)]
fn run_round<V: WordVector<N>, const N: usize>(
    [a, b, c, d, e, f, g, h]: [V; 8],
    input: V,
) -> [V; 8] {
    let sigma_0 = a.rotate_right(2).compute_parity(a.rotate_right(13), a.rotate_right(22));
    let sigma_1 = e.rotate_right(6).compute_parity(e.rotate_right(11), e.rotate_right(25));
    let t1 = h.wrapping_add(input).wrapping_add(e.choose_bits(f, g)).wrapping_add(sigma_1);
    let t2 = a.compute_majority(b, c).wrapping_add(sigma_0);
    [t1.wrapping_add(t2), a, b, c, d.wrapping_add(t1), e, f, g]
}

/// Returns the word that is used 16 rounds after `schedule[index]`.
#[inline(always)]
fn extend_schedule<V: WordVector<N>, const N: usize>(schedule: &[V; 16], index: usize) -> V {
    let (first, second) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
    let sigma_0 =
        first.rotate_right(7).compute_parity(first.rotate_right(18), first.shift_right(3));
    let sigma_1 =
        second.rotate_right(17).compute_parity(second.rotate_right(19), second.shift_right(10));
    schedule[index]
        .wrapping_add(schedule[(index + 9) % 16])
        .wrapping_add(sigma_0)
        .wrapping_add(sigma_1)
}
