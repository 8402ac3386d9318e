//! The history's keys. Each ends in a UUIDv7, so they sort by time and retention deletes them.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use uuid::Uuid;

/// The first byte of all keys of the history.
pub const KEY_PREFIX: u8 = nestsig_store::HISTORY_KEY_PREFIX;
pub(super) const FORMAT_VERSION: u8 = 1;
pub(super) const WINDOW_MS: u64 = 15_000;
/// A UUIDv7 has 48 bits of time, and 12 and 62 further ones.
pub(super) const MAX_TIME_MS: u64 = (1 << 48) - 1;
pub(super) const MAX_BATCH_COUNT: u16 = 1 << 12;
pub(super) const SEGMENT_ID_MASK: u64 = (1 << 62) - 1;
/// A large index is split into this many records by hash. A small one is the record with this number.
pub(super) const BUCKET_COUNT: u16 = 64;

#[derive(Clone, Copy)]
#[repr(u8)]
pub(super) enum Kind {
    Batch = b'b',
    Index = b'i',
    Marker = b'm',
}

/// The UUID in a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RecordId {
    /// That of a batch's latest session. A marker and an index have their window's last
    /// millisecond, so that they expire after its batches.
    pub(super) time_ms: u64,
    /// A batch's position in its segment, or an index's bucket.
    pub(super) number: u16,
    pub(super) segment_id: u64,
}

impl RecordId {
    /// Returns the least ID with `time_ms`.
    pub(super) fn from_time(time_ms: u64) -> Self {
        Self { time_ms: time_ms.min(MAX_TIME_MS), ..Self::default() }
    }

    fn to_uuid(self) -> Uuid {
        let high_bits = self.time_ms << 16 | 0x7000 | u64::from(self.number);
        Uuid::from_u64_pair(high_bits, 1 << 63 | self.segment_id)
    }

    fn from_uuid(uuid: Uuid) -> Self {
        let (high_bits, low_bits) = uuid.as_u64_pair();
        let number = high_bits as u16 % MAX_BATCH_COUNT;
        Self { time_ms: high_bits >> 16, number, segment_id: low_bits & SEGMENT_ID_MASK }
    }

    pub(super) fn encode_key(self, kind: Kind) -> Bytes {
        let mut buffer = Uuid::encode_buffer();
        let text = self.to_uuid().hyphenated().encode_lower(&mut buffer);
        [&[KEY_PREFIX, kind as u8], text.as_bytes()].concat().into()
    }

    pub(super) fn parse_key(kind: Kind, key: &[u8]) -> Option<Self> {
        Uuid::try_parse_ascii(key.strip_prefix(&[KEY_PREFIX, kind as u8])?)
            .ok()
            .map(Self::from_uuid)
    }

    pub(super) fn compute_batch_tag(self) -> u32 {
        (self.segment_id as u32).wrapping_add(self.number.into())
    }
}

/// Returns the last millisecond of the window of `time_ms`.
pub(super) fn compute_window_end(time_ms: u64) -> u64 {
    (time_ms - time_ms % WINDOW_MS + WINDOW_MS - 1).min(MAX_TIME_MS)
}

/// FNV-1a. The hashes are stored, so it cannot change.
pub(super) fn hash_tree(name: &[u8]) -> u32 {
    name.iter().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193))
}

/// Returns what an index has for one channel of a tree, or without `channel` for all its sessions.
pub(super) fn hash_selection(tree_hash: u32, channel: Option<u32>) -> u32 {
    (tree_hash ^ channel.unwrap_or(u32::MAX)).wrapping_mul(0x9e37_79b1)
}

pub(super) fn select_bucket(selection_hash: u32) -> u16 {
    (selection_hash >> (u32::BITS - BUCKET_COUNT.ilog2())) as u16
}

/// The position at which a listing continues. Its text is a page token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub(super) batch_id: RecordId,
    pub(super) entry_index: u16,
}

impl Cursor {
    pub(super) fn from_time(time_ms: u64) -> Self {
        Self { batch_id: RecordId::from_time(time_ms), entry_index: 0 }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.batch_id.to_uuid().simple(), self.entry_index)
    }
}

impl FromStr for Cursor {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (uuid, index) = text.split_once('-').ok_or(())?;
        let batch_id = RecordId::from_uuid(uuid.parse().map_err(drop)?);
        Ok(Self { batch_id, entry_index: index.parse().map_err(drop)? })
    }
}
