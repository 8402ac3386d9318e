//! The stored format of a *write intent*.
//!
//! A coordinator commits before it learns that its store is a fork. So each insertion of a session or a
//! reservation starts with an intent that lists those records, and acknowledges earlier intents that a quorum has
//! confirmed. A record that an unacknowledged intent lists may never have been confirmed.

use bytes::{BufMut, Bytes, BytesMut};
use nestsig_chain::Checkpoint;
use nestsig_records::records::put_list;
use nestsig_signer_core::hash::hash_parts;
use nestsig_store::{Entry, INTENT_KEY_PREFIX, MAX_KEY_BYTES, SCAN_PAGE_KEYS, Values};
use nestsig_wire::{DecodeError, Reader, put_bytes};

use super::StoreOperation;

const FORMAT_VERSION: u8 = 1;
/// The IDs of release ceed05a4 are hashes. One above the new IDs would outlast its acknowledgement.
const ID_PREFIX: [u8; 4] = [0xff; _];
/// The most intents that one acknowledges. Further ones wait for the next.
pub(super) const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1024;

/// The end of an intent's key: [`ID_PREFIX`], the big-endian branch (1 byte) and commit count (5) that its writer
/// knew to be confirmed, and a hash (6).
pub(super) type IntentId = [u8; 16];

/// Tells the value of an insertion from one that its key already had.
pub(super) type ValueHash = [u8; 8];

pub(super) fn hash_value(value: &[u8]) -> ValueHash {
    let hash = hash_parts("nestsig/intent-value", &[value]);
    std::array::from_fn(|index| hash[index])
}

pub(super) fn encode_intent_key(id: &IntentId) -> Bytes {
    [INTENT_KEY_PREFIX, id].concat().into()
}

fn parse_intent_key(key: &[u8]) -> Option<IntentId> {
    key.strip_prefix(INTENT_KEY_PREFIX)?.try_into().ok()
}

pub(super) struct Intent {
    pub(super) records: Vec<(Bytes, ValueHash)>,
    pub(super) acknowledged_ids: Vec<IntentId>,
}

impl Intent {
    /// Returns its ID and its record. The ID depends on the content too, since a clone repeats `nonce`.
    pub(super) fn encode_entry(&self, confirmed: &Checkpoint, nonce: &[u8]) -> (IntentId, Entry) {
        let mut buffer = BytesMut::new();
        buffer.put_u8(FORMAT_VERSION);
        put_list(&mut buffer, &self.records, |(key, hash), buffer| {
            put_bytes(buffer, key);
            buffer.put_slice(hash);
        });
        put_list(&mut buffer, &self.acknowledged_ids, |id, buffer| buffer.put_slice(id));
        let hash = hash_parts("nestsig/intent-id", &[nonce, &buffer]);
        let branch = u8::try_from(confirmed.branch).unwrap_or(u8::MAX);
        let commit_count = confirmed.heads.count_commits().to_be_bytes();
        let bytes = [&ID_PREFIX[..], &[branch], &commit_count[3..], &hash].concat();
        let id = std::array::from_fn(|index| bytes[index]);
        (id, Entry::new(encode_intent_key(&id), buffer))
    }

    pub(super) fn decode_value(value: Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(value);
        match reader.read_u8()? {
            FORMAT_VERSION => Ok(Self {
                records: reader.read_list(|reader| {
                    Ok((reader.read_bytes("key", MAX_KEY_BYTES)?, reader.read_array()?))
                })?,
                acknowledged_ids: reader.read_list(Reader::read_array)?,
            }),
            value => Err(DecodeError::UnknownTag { field: "intent format version", value }),
        }
    }
}

/// The intents among the keys of one scan.
pub(super) struct Page {
    pub(super) ids: Vec<IntentId>,
    pub(super) next_key: Option<Bytes>,
}

impl Page {
    pub(super) fn parse_keys(keys: &Values) -> Self {
        let last_key = keys.get(SCAN_PAGE_KEYS - 1).and_then(Option::as_ref);
        Self {
            ids: keys.iter().flatten().filter_map(|key| parse_intent_key(key)).collect(),
            next_key: (last_key.filter(|key| key.starts_with(INTENT_KEY_PREFIX)))
                .map(|key| [key, &[0][..]].concat().into()),
        }
    }

    pub(super) fn create_read(&self) -> StoreOperation {
        StoreOperation::Read(self.ids.iter().map(encode_intent_key).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_id_is_above_a_million_random_ids() {
        let intent = Intent { records: Vec::new(), acknowledged_ids: Vec::new() };
        let (id, _) = intent.encode_entry(&Checkpoint::default(), b"nonce");
        for index in 0..1_000_000_u32 {
            assert!(hash_parts("test", &[&index.to_be_bytes()])[..id.len()] < id[..], "{index}");
        }
    }
}
