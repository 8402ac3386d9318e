//! SHA-256 of many short public messages.
//!
//! They are hashed in vector lanes where that is faster. Secrets are hashed with the `sha2` crate instead.

use std::cell::Cell;

use sha2::block_api::compress256;

/// The number of messages that the vector back end hashes at once.
pub(crate) const MESSAGES_PER_VECTOR: usize = 16;

const INITIAL_STATE: State = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

pub(crate) type State = [u32; 8];
pub(crate) type Block = [u8; BLOCK_SIZE];
const BLOCK_SIZE: usize = 64;

thread_local! {
    /// The padded messages of one vector, kept to save an allocation per call.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Hashes messages that start with the same blocks, such as a BIP-340 tag. It zeroizes nothing.
#[derive(Clone, Copy, Debug)]
pub struct BatchHasher {
    state: State,
    prefix_size: usize,
}

impl BatchHasher {
    /// Absorbs the common `prefix`.
    pub fn new(prefix: &[Block]) -> Self {
        let mut state = INITIAL_STATE;
        compress256(&mut state, prefix);
        Self { state, prefix_size: size_of_val(prefix) }
    }

    /// Returns, for each item, the hash of the prefix and the bytes that `append_message` appends.
    pub fn hash_items<Item>(
        &self,
        items: &[Item],
        append_message: impl Fn(&Item, &mut Vec<u8>),
    ) -> Vec<[u8; 32]> {
        let compress_messages = crate::backend::get_operations().compress_messages;
        let mut digests = vec![[0; 32]; items.len()];
        let mut buffer = BUFFER.take();
        for (items, digests) in
            items.chunks(MESSAGES_PER_VECTOR).zip(digests.chunks_mut(MESSAGES_PER_VECTOR))
        {
            buffer.clear();
            let mut ranges = [const { 0..0 }; MESSAGES_PER_VECTOR];
            for (item, range) in items.iter().zip(&mut ranges) {
                let start = buffer.len();
                append_message(item, &mut buffer);
                let message_size = self.prefix_size + buffer.len() - start;
                append_padding(&mut buffer, message_size);
                *range = start..buffer.len();
            }
            let mut messages: [&[Block]; MESSAGES_PER_VECTOR] = Default::default();
            for (blocks, range) in messages.iter_mut().zip(&ranges[..items.len()]) {
                *blocks = buffer[range.clone()].as_chunks().0;
            }
            compress_messages(&self.state, &messages, digests);
        }
        BUFFER.set(buffer);
        digests
    }
}

/// Continues from a state with each padded message, and writes as many digests as are requested.
pub(crate) type CompressFunction = fn(&State, &[&[Block]; MESSAGES_PER_VECTOR], &mut [[u8; 32]]);

pub(crate) fn compress_serially(
    initial_state: &State,
    messages: &[&[Block]; MESSAGES_PER_VECTOR],
    digests: &mut [[u8; 32]],
) {
    for (blocks, digest) in messages.iter().zip(digests) {
        let mut state = *initial_state;
        compress256(&mut state, blocks);
        digest.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    }
}

/// Pads the message at the end of `buffer` as in FIPS 180-4 section 5.1.1.
#[inline]
fn append_padding(buffer: &mut Vec<u8>, message_size: usize) {
    let bit_count = 8 * message_size as u64;
    let length_offset = (buffer.len() + 9).next_multiple_of(BLOCK_SIZE) - 8;
    // A constant size compiles to stores, and a variable one to a call.
    let mut padding = [0; BLOCK_SIZE];
    padding[0] = 0x80;
    buffer.extend_from_slice(&padding);
    buffer.truncate(length_offset);
    buffer.extend_from_slice(&bit_count.to_be_bytes());
}
