//! The openraft type configuration, the log's commands, and their encoding.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_store::Entry;
use openraft::type_config::alias;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::config::MemberAddresses;
use crate::error::{ReplicationError, Result};

openraft::declare_raft_types!(pub(crate) Types: D = Command, R = Values);

pub(crate) type LogEntry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// Has no data of its own: records stream from one live database into another.
pub(crate) type Snapshot = alias::SnapshotOf<Types, ()>;

/// The value of each key of an operation, in input order.
pub(crate) type Values = Vec<Option<Bytes>>;

/// The payload of a log entry.
///
/// Replaying a log suffix on records that already reflect part of it gives the same final state.
/// Snapshots rely on that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Insert(Records),
    /// Every key exists before the command is proposed. Otherwise a replay could erase a value
    /// that a later entry inserted.
    Erase(Records),
}

impl Command {
    pub(crate) fn get_entries(&self) -> &[Entry] {
        let (Self::Insert(records) | Self::Erase(records)) = self;
        &records.0
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "write of {} records", self.get_entries().len())
    }
}

/// Entries that the log cache, the log writer and the replication streams share.
#[derive(Clone, Debug)]
pub(crate) struct Records(pub(crate) Arc<[Entry]>);

impl From<Vec<Entry>> for Records {
    fn from(entries: Vec<Entry>) -> Self {
        Self(entries.into())
    }
}

impl Serialize for Records {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|entry| (&entry.key, &entry.value)))
    }
}

impl<'de> Deserialize<'de> for Records {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let pairs = Vec::<(Bytes, Bytes)>::deserialize(deserializer)?;
        Ok(Self(pairs.into_iter().map(|(key, value)| Entry { key, value }).collect()))
    }
}

/// Returns the memory that `entry` occupies, which also bounds its encoded size.
pub(crate) fn get_entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.key.len() + entry.value.len()
}

pub(crate) fn get_addresses(membership: &Membership) -> MemberAddresses {
    membership.nodes().map(|(member_id, node)| (*member_id, node.addr.clone())).collect()
}

pub(crate) fn encode(value: &impl Serialize) -> Result<Bytes> {
    postcard::to_stdvec(value)
        .map(Bytes::from)
        .map_err(|error| ReplicationError::Invalid(format!("encoding failed: {error}")))
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        let (length, type_name) = (bytes.len(), std::any::type_name::<T>());
        ReplicationError::Invalid(format!("{length} bytes are not a valid {type_name}: {error}"))
    })
}
