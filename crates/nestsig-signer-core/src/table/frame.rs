//! The one message between replicas, and its authentication.
//!
//! ```text
//! frame = is_proposal (1) || sender (1) || members (3 * 24) || named table (32) || range (2 * 4) || entry* || HMAC (32)
//! entry = slot (4) || version (8) || 0                                         closed
//!       | slot (4) || version (8) || 1 || name length (2) || name              open
//!       | slot (4) || version (8) || 2 || name length (2) || name || binding   bound
//! ```
//!
//! Integers are big-endian. A slot that is in the range and not listed has its initial entry.

use std::ops::Range;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_curve::{declassify_value, run_and_erase};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use super::entry::{Entry, State};
use super::{MAX_DESCRIPTION_BYTES, Members, REPLICA_COUNT, SALT_BYTES, SLOT_COUNT, TableId};
use crate::SigningKey;
use crate::hash::hash_parts;

/// A frame takes no further entry once it has this size.
const FULL_FRAME_BYTES: usize = 128 * 1024;

/// Why a frame is refused. It has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The sender does not have the signing key.
    #[error("the frame's HMAC is invalid: the replicas of a signer must have the same key")]
    Unauthenticated,
    /// It does not follow the format.
    #[error("the frame is malformed")]
    Malformed,
    /// Two replicas are configured alike.
    #[error("the frame's sender has this replica's own replication.index, {0}")]
    OwnIndex(u8),
}

/// What a replica knew about its table when it read the entries of a frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Header {
    pub(super) sender: u8,
    pub(super) members: Members,
    pub(super) named_table: TableId,
}

pub(super) struct Frame {
    /// Whether it was sent without waiting for the sender's witness.
    pub(super) is_proposal: bool,
    pub(super) header: Header,
    pub(super) range: Range<u32>,
    pub(super) entries: Vec<(u32, Entry)>,
}

impl Frame {
    pub(super) fn decode(key: &SigningKey, bytes: &[u8]) -> Result<Self, FrameError> {
        let (body, tag) = bytes.split_last_chunk().ok_or(FrameError::Malformed)?;
        if !verify_tag(key, &Sha256::digest(body).into(), tag) {
            return Err(FrameError::Unauthenticated);
        }
        Self::decode_body(body).ok_or(FrameError::Malformed)
    }

    fn decode_body(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let [proposal_flag, sender] = read_array(bytes)?;
        let members = [read_array(bytes)?, read_array(bytes)?, read_array(bytes)?];
        let header = Header { sender, members, named_table: read_array(bytes)? };
        let range = u32::from_be_bytes(read_array(bytes)?)..u32::from_be_bytes(read_array(bytes)?);
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            entries.push(read_entry(bytes)?);
        }
        let is_valid = proposal_flag <= 1
            && usize::from(sender) < REPLICA_COUNT
            && range.start <= range.end
            && range.end <= SLOT_COUNT;
        is_valid.then_some(Self { is_proposal: proposal_flag == 1, header, range, entries })
    }
}

fn read_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn read_entry(bytes: &mut &[u8]) -> Option<(u32, Entry)> {
    let slot = Some(u32::from_be_bytes(read_array(bytes)?)).filter(|slot| *slot < SLOT_COUNT)?;
    let version = u64::from_be_bytes(read_array(bytes)?);
    let read_name = |bytes: &mut &[u8]| {
        let length = usize::from(u16::from_be_bytes(read_array(bytes)?));
        let is_valid = (SALT_BYTES..=SALT_BYTES + MAX_DESCRIPTION_BYTES).contains(&length);
        Some(bytes.split_off(..length).filter(|_| is_valid)?.into())
    };
    let state = match read_array(bytes)? {
        [0] => State::Closed,
        [1] => State::Open(read_name(bytes)?),
        [2] => State::Bound(read_name(bytes)?, read_array(bytes)?),
        _ => return None,
    };
    Some((slot, Entry { version, state }))
}

/// The encoded entries of a frame.
#[derive(Default)]
pub(super) struct FrameWriter(Vec<u8>);

impl FrameWriter {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.0.len() >= FULL_FRAME_BYTES
    }

    pub(super) fn push_entry(&mut self, slot: u32, entry: &Entry) {
        let bytes = &mut self.0;
        bytes.extend(slot.to_be_bytes());
        bytes.extend(entry.version.to_be_bytes());
        let (kind, binding) = match &entry.state {
            State::Closed => (0, &[][..]),
            State::Open(_) => (1, &[][..]),
            State::Bound(_, binding) => (2, &binding[..]),
        };
        bytes.push(kind);
        if let Some(name) = entry.get_name() {
            bytes.extend((name.len() as u16).to_be_bytes());
            bytes.extend_from_slice(name);
        }
        bytes.extend_from_slice(binding);
    }

    /// Returns the frame, and the hash of all that it says.
    pub(super) fn finish_frame(
        self,
        key: &SigningKey,
        is_proposal: bool,
        header: &Header,
        range: Range<u32>,
    ) -> (Vec<u8>, [u8; 32]) {
        let mut bytes = Vec::with_capacity(self.0.len() + 160);
        bytes.extend([is_proposal.into(), header.sender]);
        bytes.extend_from_slice(header.members.as_flattened());
        bytes.extend(header.named_table);
        bytes.extend(range.start.to_be_bytes());
        bytes.extend(range.end.to_be_bytes());
        bytes.extend_from_slice(&self.0);
        let digest = Sha256::digest(&bytes).into();
        bytes.extend(create_tag(key, &digest));
        (bytes, digest)
    }
}

fn create_tag(key: &SigningKey, digest: &[u8; 32]) -> [u8; 32] {
    run_and_erase(|| declassify_value(compute_tag(key, digest)))
}

fn verify_tag(key: &SigningKey, digest: &[u8; 32], tag: &[u8; 32]) -> bool {
    run_and_erase(|| declassify_value(compute_tag(key, digest).ct_eq(tag).unwrap_u8())) == 1
}

// Not inlined, so that every caller runs the code that the taint check covers.
#[inline(never)]
fn compute_tag(key: &SigningKey, digest: &[u8; 32]) -> [u8; 32] {
    let mut hmac_key = hmac::digest::Key::<Hmac<Sha256>>::default();
    let (used_bytes, _) = hmac_key.split_at_mut(32);
    used_bytes.copy_from_slice(&hash_parts("nestsig/table-frame-key", &[&*key.0.to_bytes()]));
    Hmac::<Sha256>::new(&hmac_key).chain_update(digest).finalize().into_bytes().into()
}
