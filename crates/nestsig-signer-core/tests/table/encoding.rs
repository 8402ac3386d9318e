//! A second encoder of frames, written from the documented format. The fuzz target uses it too.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};

pub(crate) const SLOT_COUNT: u32 = 3 << 23;

/// Returns `body` and its HMAC.
pub(crate) fn authenticate_body(secret_key: &[u8; 32], body: &[u8]) -> Vec<u8> {
    let key = Sha256::digest([&b"nestsig/table-frame-key\0"[..], secret_key].concat());
    let hmac = Hmac::<Sha256>::new_from_slice(&key).expect("HMAC takes a key of any length");
    [body, &hmac.chain_update(Sha256::digest(body)).finalize().into_bytes()].concat()
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub proposal_flag: u8,
    pub sender: u8,
    pub members: [[u8; 24]; 3],
    pub named_table: [u8; 32],
    pub range: [u32; 2],
}

impl Header {
    /// Returns the body of a frame with the encoded `entries`.
    pub(crate) fn encode_body(&self, entries: &[u8]) -> Vec<u8> {
        let (flags, range) = ([self.proposal_flag, self.sender], self.range.map(u32::to_be_bytes));
        [&flags, self.members.as_flattened(), &self.named_table, range.as_flattened(), entries]
            .concat()
    }
}

/// Encodes a closed entry without `name`, and otherwise an open one without `binding`.
pub(crate) fn encode_entry(
    slot: u32,
    version: u64,
    name: Option<&[u8]>,
    binding: Option<[u8; 32]>,
) -> Vec<u8> {
    let mut bytes = [&slot.to_be_bytes()[..], &version.to_be_bytes()].concat();
    bytes.push(name.map_or(0, |_| 1 + u8::from(binding.is_some())));
    if let Some(name) = name {
        bytes.extend((name.len() as u16).to_be_bytes());
        bytes.extend(name);
        bytes.extend(binding.into_iter().flatten());
    }
    bytes
}
