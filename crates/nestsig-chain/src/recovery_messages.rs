//! The records with which `store recover` asks a witness for what a lost store cannot tell.
//!
//! No coordinator sends them, and a witness of release ceed05a4 closes the link instead of replying.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use nestsig_wire::{DecodeError, Reader, Record, put_bytes};

use crate::WitnessId;
use crate::checkpoint::read_sequence;
use crate::messages::{read_tag, read_text};

pub(crate) const RECOVERY_REQUEST_TAG: u8 = 0x42;
const RECOVERY_REPLY_TAG: u8 = 0x43;

/// The ID prefixes of a store's recoveries, each with the lowest branch that can have answered such an ID.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdPrefixes(pub BTreeMap<Arc<str>, u64>);

impl IdPrefixes {
    /// Adds the prefixes of `other`. A prefix in both keeps its lower branch.
    pub fn merge_prefixes(&mut self, other: &Self) {
        for (prefix, &branch) in &other.0 {
            let first_branch = self.0.entry(prefix.clone()).or_insert(branch);
            *first_branch = branch.min(*first_branch);
        }
    }

    /// Returns a prefix that shares IDs with `prefix`, and that a branch up to `answer_branch` has opened.
    pub fn find_used_prefix(&self, prefix: &str, answer_branch: u64) -> Option<&str> {
        let used = self.0.iter().filter(|(_, branch)| **branch <= answer_branch);
        used.map(|(used, _)| &**used)
            .find(|used| used.starts_with(prefix) || prefix.starts_with(used))
    }
}

/// Adds ID prefixes to a witness's entry, and asks for its [`RecoveryReply`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryRequest {
    /// With the name in the coordinator's certificate, it selects the witness's entry.
    pub store_name: Arc<str>,
    /// Without any, the request changes nothing.
    pub id_prefixes: IdPrefixes,
}

/// A witness's synced state for one store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryReply {
    /// Who replies.
    pub witness_id: WitnessId,
    /// That of its checkpoint.
    pub branch: u64,
    /// The latest branch on which a coordinator may have answered with a record or an expiry.
    pub answer_branch: u64,
    /// Whether it has accepted a proposal of a connected coordinator within [`IN_USE_DURATION`](crate::IN_USE_DURATION).
    pub is_in_use: bool,
    /// Those of all requests.
    pub id_prefixes: IdPrefixes,
}

impl Record for IdPrefixes {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u32(self.0.len() as u32);
        for (prefix, branch) in &self.0 {
            put_bytes(buffer, prefix.as_bytes());
            buffer.put_u64(*branch);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let entries =
            reader.read_list(|reader| Ok((read_text(reader, "ID prefix")?, reader.read_u64()?)))?;
        Ok(Self(BTreeMap::from_iter(entries)))
    }
}

impl Record for RecoveryRequest {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(RECOVERY_REQUEST_TAG);
        put_bytes(buffer, self.store_name.as_bytes());
        self.id_prefixes.encode(buffer);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        read_tag(reader, "store witness request type", RECOVERY_REQUEST_TAG)?;
        let store_name = read_text(reader, "store name")?;
        Ok(Self { store_name, id_prefixes: IdPrefixes::decode(reader)? })
    }
}

impl Record for RecoveryReply {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u8(RECOVERY_REPLY_TAG);
        buffer.put_slice(&self.witness_id);
        buffer.put_u64(self.branch);
        buffer.put_u64(self.answer_branch);
        buffer.put_u8(self.is_in_use.into());
        self.id_prefixes.encode(buffer);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        read_tag(reader, "store witness reply type", RECOVERY_REPLY_TAG)?;
        Ok(Self {
            witness_id: reader.read_array()?,
            branch: read_sequence(reader)?,
            answer_branch: reader.read_u64()?,
            is_in_use: reader.read_bool("use flag")?,
            id_prefixes: IdPrefixes::decode(reader)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_is_used_if_it_overlaps_one_of_a_branch_that_has_answered() {
        let mut prefixes = IdPrefixes([("second-".into(), 2)].into());
        prefixes.merge_prefixes(&IdPrefixes([("second-".into(), 3)].into()));
        for (prefix, expected) in
            [("second-", true), ("sec", true), ("second-a", true), ("seconds", false)]
        {
            assert_eq!(prefixes.find_used_prefix(prefix, 2).is_some(), expected, "{prefix}");
            assert_eq!(prefixes.find_used_prefix(prefix, 1), None);
        }
    }
}
