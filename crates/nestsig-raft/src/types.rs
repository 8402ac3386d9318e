//! The openraft type configuration, the log's commands, and their encoding.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_chain::{Heads, Link};
use nestsig_store::{Configuration, Entry, Horizon};
pub(crate) use nestsig_store::{Snapshot as StoreSnapshot, Values};
use openraft::type_config::alias;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::config::{MemberAddresses, MemberId};
use crate::encoding::{ConfigurationFields, HorizonFields, SnapshotFields};
use crate::error::{ReplicationError, Result};
use crate::runtime::Runtime;
use crate::storage::snapshot::SnapshotMerge;

openraft::declare_raft_types!(pub(crate) Types: D = Command, R = CommandResult, AsyncRuntime = Runtime);

pub(crate) type LogEntry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// Holds no records, which stream from one live database into another. The sender has `None`.
pub(crate) type Snapshot = alias::SnapshotOf<Types, Option<SnapshotMerge>>;

/// The state right after a command, with only the last link.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommandResult(#[serde(with = "SnapshotFields")] pub(crate) StoreSnapshot);

/// Returns the `since` of a read that needs only the last link.
pub(crate) fn build_head_only_bound() -> Heads {
    Heads::from_iter([Link { sequence: u64::MAX / 2, ..Link::default() }])
}

/// The payload of a log entry.
///
/// Replaying a log suffix on records that already reflect part of it gives the same final state,
/// if the horizon is the one before the suffix. Snapshots rely on that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Insert(Records),
    /// Every key exists before the command is proposed. Otherwise a replay could erase a value
    /// that a later entry inserted.
    Erase(Records),
    Expire {
        #[serde(with = "HorizonFields")]
        horizon: Horizon,
        /// Their values are empty.
        records: Records,
    },
    Configure(#[serde(with = "ConfigurationFields")] Configuration),
}

impl Command {
    pub(crate) fn get_entries(&self) -> &[Entry] {
        match self {
            Self::Insert(records) | Self::Erase(records) | Self::Expire { records, .. } => {
                &records.0
            }
            Self::Configure(_) => &[],
        }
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

impl Records {
    pub(crate) fn get_keys(&self) -> Vec<Bytes> {
        self.0.iter().map(|entry| entry.key.clone()).collect()
    }
}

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

pub(crate) fn get_addresses(membership: &Membership) -> MemberAddresses {
    membership.nodes().map(|(member_id, node)| (*member_id, node.addr.clone())).collect()
}

/// Returns whether the members that satisfy `predicate` are a majority of each voter set.
pub(crate) fn is_quorum(membership: &Membership, predicate: impl Fn(MemberId) -> bool) -> bool {
    membership.get_joint_config().iter().all(|voter_ids| {
        voter_ids.iter().filter(|voter_id| predicate(**voter_id)).count() > voter_ids.len() / 2
    }) && membership.voter_ids().next().is_some()
}

pub(crate) fn encode(value: &impl Serialize) -> Result<Bytes> {
    postcard::to_stdvec(value)
        .map(Bytes::from)
        .map_err(|error| ReplicationError::Invalid(format!("encoding failed: {error}")))
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(decode_prefix(bytes)?.0)
}

/// Also returns the bytes after the value.
pub(crate) fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes).map_err(|error| {
        let (length, type_name) = (bytes.len(), std::any::type_name::<T>());
        ReplicationError::Invalid(format!("{length} bytes are not a valid {type_name}: {error}"))
    })
}
