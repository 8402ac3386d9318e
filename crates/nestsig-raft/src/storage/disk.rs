//! The interface of a member's two databases: files, or memory in the simulation.
//!
//! Methods that are not `async` may block.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_chain::{Chain, Heads, Link};
use nestsig_store::{Entry, Horizon};
use nestsig_store_rocksdb::Durability;
use openraft::LogIdOptionExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::types::{Command, LogEntry, LogId, StoreSnapshot, Values, Vote, decode, encode};

/// An empty disk yields empty databases, and a full one may yield databases whose writes fail.
pub(crate) trait Disk: Send + Sync + 'static {
    /// Returns whether the disk holds an embedded store with records. Modifies nothing.
    fn has_embedded_records(&self) -> Result<bool>;

    /// Converts an embedded store.
    fn open_records(&self) -> Result<Arc<dyn RecordDatabase>>;

    fn open_log(&self) -> Result<Arc<dyn LogDatabase>>;

    /// Returns whether too little space is free to reopen the databases.
    fn is_full(&self) -> bool;
}

pub(crate) enum Mutation {
    None,
    Append(LogEntry),
    SaveVote(Vote),
    SaveCommitted(LogId),
    /// Deletes the entries at this index and above.
    TruncateFrom(u64),
    /// Deletes the entries up to and including this one.
    Purge(LogId),
}

/// The positions that describe a log. Its encoding is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub(crate) vote: Option<Vote>,
    pub(crate) purged: Option<LogId>,
    /// A lower bound.
    pub(crate) committed: Option<LogId>,
    pub(crate) last: Option<LogId>,
}

impl LogSummary {
    /// Returns the index of the next entry.
    pub(crate) fn get_end_index(&self) -> u64 {
        self.last.next_index()
    }
}

pub(crate) trait LogDatabase: Send + Sync {
    fn read_summary(&self) -> Result<LogSummary>;

    /// Returns the first entries in `indexes`, and none only if there are none.
    fn read_page(&self, indexes: Range<u64>) -> Result<Vec<LogEntry>>;

    /// Fails once a fault, also one of a background task, has stopped writes until a reopen.
    fn check_writable(&self) -> Result<()> {
        Ok(())
    }

    /// Applies `mutations` atomically, in order, with one sync. They must leave no gap in the log.
    fn write_mutations(&self, mutations: &[Mutation]) -> Result<()>;
}

pub(crate) enum Change<'a> {
    /// Changes only records and the horizon.
    Execute(&'a Command),
    SetSettings(Option<Bytes>),
    PushLink(Link),
    /// Follows the last link of a write.
    PruneLinks(&'a Heads),
    ReplaceChain(&'a Chain),
    Overwrite(&'a Entry),
    /// Like [`Self::Overwrite`], for a key that has no record.
    Add(&'a Entry),
    Delete(&'a Bytes),
    /// Precedes deletions that the stored horizon does not cover yet.
    RequireHorizon(Horizon),
    /// Stores the horizon of the last [`Self::RequireHorizon`].
    StoreRequiredHorizon,
    /// Tells a backup whether the records are ahead of the chain.
    MarkPartialSnapshot(bool),
    /// Removes the chain of the empty embedded store that a new member may start with.
    DeleteSystemRecords,
    SaveMetadata(&'static str, Bytes),
}

impl Change<'_> {
    pub(crate) fn encode_metadata(key: &'static str, value: &impl Serialize) -> Result<Self> {
        Ok(Self::SaveMetadata(key, encode(value)?))
    }
}

#[async_trait]
pub(crate) trait RecordDatabase: Send + Sync {
    fn read_metadata(&self, key: &str) -> Result<Option<Bytes>>;

    /// Returns the first records from `start` and before `end`, and none only if there are none.
    fn read_page(&self, start: &[u8], end: Option<&[u8]>) -> Result<Vec<Entry>>;

    fn has_client_records(&self) -> Result<bool>;

    fn is_damaged(&self) -> bool;

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>>;

    async fn read_records(&self, keys: Vec<Bytes>) -> Result<Values>;

    /// Returns a snapshot without values. It does not block.
    fn read_state(&self, since: &Heads) -> Result<StoreSnapshot>;

    async fn read_snapshot(&self, keys: Vec<Bytes>, since: Heads) -> Result<StoreSnapshot>;

    /// Speeds up an insertion of `keys` that follows soon.
    async fn prefetch_records(&self, keys: Vec<Bytes>);

    /// Fails once a fault, also one of a background task, has stopped writes until a reopen.
    fn check_writable(&self) -> Result<()> {
        Ok(())
    }

    /// Applies `changes` atomically, in order, and returns the result of each command among them.
    fn write_changes(&self, changes: &[Change], durability: Durability) -> Result<Vec<Values>>;
}

impl dyn RecordDatabase {
    pub(crate) fn decode_metadata<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        self.read_metadata(key)?.map(|bytes| decode(&bytes)).transpose()
    }
}
