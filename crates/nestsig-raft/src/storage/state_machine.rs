//! openraft's state machine: the record database and the position of the last applied entry.
//!
//! The database is also the snapshot. The sender reads it page by page while writes continue, and
//! the receiver merges each page into its own database, so neither needs memory or disk for a copy.
//! Merging is correct because keys are never deleted, every record sent is committed, and the
//! entries after the snapshot's position can be replayed (see [`Command`]).

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use nestsig_store::rocks::{Database, Durability, RecordBatch};
use nestsig_store::{Entry, RocksConfig};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotMetaOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::prefetch::Prefetcher;
use super::{METADATA_COLUMN_FAMILY, StoreId, read_metadata, run_blocking};
use crate::error::{ReplicationError, Result};
use crate::network::message::PAGE_BYTES;
use crate::types::{Command, LogEntry, LogId, Snapshot, StoredMembership, Types, Values, encode};

/// Covers the metadata of both databases and the log entries.
const FORMAT_VERSION: u32 = 1;
const FORMAT_VERSION_KEY: &str = "format_version";
const STORE_ID_KEY: &str = "store_id";
const APPLIED_KEY: &str = "applied";
const MAX_ENTRIES_PER_WRITE: usize = 16;

/// The position up to which the records reflect the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Applied {
    pub(crate) log_id: Option<LogId>,
    pub(crate) membership: StoredMembership,
}

impl From<SnapshotMetaOf<Types>> for Applied {
    fn from(meta: SnapshotMetaOf<Types>) -> Self {
        Self { log_id: meta.last_log_id, membership: meta.last_membership }
    }
}

impl From<Applied> for Snapshot {
    fn from(applied: Applied) -> Self {
        let meta =
            SnapshotMeta { last_log_id: applied.log_id, last_membership: applied.membership };
        Self { meta, snapshot: () }
    }
}

/// An incoming snapshot. It is valid until anything else writes to the records.
#[derive(Clone, Copy)]
pub(crate) struct SnapshotMerge {
    generation: u64,
    is_obsolete: bool,
}

/// The inherent methods that touch the database block.
#[derive(Clone)]
pub(crate) struct StateMachine {
    database: Arc<Database>,
    pub(super) prefetcher: Prefetcher,
    applied: Arc<Mutex<Applied>>,
    /// Serializes writes, and counts changes of the writer. Without the count, a page of an older
    /// snapshot could overwrite a tombstone.
    write_generation: Arc<Mutex<u64>>,
}

impl StateMachine {
    pub(super) fn open(config: &RocksConfig) -> Result<Self> {
        let database = Database::open_or_create(config, &[METADATA_COLUMN_FAMILY])
            .map_err(ReplicationError::from_storage)?;
        let version = read_metadata(&database, FORMAT_VERSION_KEY)?.unwrap_or(FORMAT_VERSION);
        if version != FORMAT_VERSION {
            return Err(ReplicationError::Invalid(format!(
                "directory {} has replication format version {version}, expected {FORMAT_VERSION}",
                config.directory.display()
            )));
        }
        let applied = read_metadata(&database, APPLIED_KEY)?.unwrap_or_default();
        let applied = Arc::new(Mutex::new(applied));
        let database = Arc::new(database);
        let prefetcher = Prefetcher::new(database.clone());
        Ok(Self { database, prefetcher, applied, write_generation: Arc::default() })
    }

    pub(crate) fn get_database(&self) -> &Arc<Database> {
        &self.database
    }

    pub(crate) fn get_applied(&self) -> Applied {
        self.applied.lock().clone()
    }

    /// Returns `None` for an empty disk.
    pub(crate) fn read_store_id(&self) -> Result<Option<StoreId>> {
        read_metadata(&self.database, STORE_ID_KEY)
    }

    /// Durably makes the directory a part of the store `store_id`, at the position `applied`.
    pub(crate) fn join_store(&self, store_id: StoreId, applied: Applied) -> Result<()> {
        let mut batch = self.database.create_batch();
        self.put_metadata(&mut batch, FORMAT_VERSION_KEY, &FORMAT_VERSION)?;
        self.put_metadata(&mut batch, STORE_ID_KEY, &store_id)?;
        self.commit_batch(batch, applied, Durability::Synced)
    }

    /// Needs no sync: the log keeps each entry until `build_snapshot` has synced its effect.
    pub(super) fn apply_entries(&self, entries: &[LogEntry]) -> Result<Vec<Values>> {
        let mut generation = self.write_generation.lock();
        *generation += 1;
        let mut applied = self.get_applied();
        let mut batch = self.database.create_batch();
        let mut results = Vec::with_capacity(entries.len());
        for entry in entries {
            applied.log_id = Some(entry.log_id);
            results.push(match &entry.payload {
                EntryPayload::Normal(Command::Insert(records)) => {
                    batch.insert_if_absent(&records.0)?
                }
                EntryPayload::Normal(Command::Erase(records)) => batch.erase(&records.0)?,
                EntryPayload::Membership(membership) => {
                    applied.membership = StoredMembership::new(applied.log_id, membership.clone());
                    Values::new()
                }
                EntryPayload::Blank => Values::new(),
            });
        }
        self.commit_batch(batch, applied, Durability::Buffered)?;
        Ok(results)
    }

    /// Returns the records after `previous_key`, ending with the one that reaches [`PAGE_BYTES`].
    pub(crate) fn read_page(&self, previous_key: Option<Bytes>) -> Result<Vec<Entry>> {
        let start_key = previous_key.map_or_else(Vec::new, |key| [&key[..], &[0]].concat());
        Ok(self.database.scan_records(&start_key, None, PAGE_BYTES)?)
    }

    /// Starts to receive the snapshot at `log_id`, and invalidates any earlier transfer.
    pub(crate) fn begin_merge(&self, log_id: Option<LogId>) -> SnapshotMerge {
        let mut generation = self.write_generation.lock();
        *generation += 1;
        SnapshotMerge { generation: *generation, is_obsolete: log_id <= self.applied.lock().log_id }
    }

    pub(crate) fn merge_page(&self, merge: SnapshotMerge, entries: &[Entry]) -> Result<()> {
        let generation = self.write_generation.lock();
        if merge.is_obsolete {
            return Ok(());
        }
        if *generation != merge.generation {
            return Err(ReplicationError::from_unavailable(
                "a later write superseded the snapshot",
            ));
        }
        let mut batch = self.database.create_batch();
        for entry in entries {
            batch.overwrite(entry.key.clone(), entry.value.clone())?;
        }
        batch.commit(Durability::Buffered)?;
        Ok(())
    }

    fn finish_merge(&self, applied: Applied) -> Result<()> {
        let mut generation = self.write_generation.lock();
        *generation += 1;
        let mut batch = self.database.create_batch();
        // The snapshot may have replaced values with tombstones.
        batch.schedule_purge();
        self.commit_batch(batch, applied, Durability::Synced)
    }

    fn commit_batch(
        &self,
        mut batch: RecordBatch,
        applied: Applied,
        durability: Durability,
    ) -> Result<()> {
        self.put_metadata(&mut batch, APPLIED_KEY, &applied)?;
        batch.commit(durability)?;
        *self.applied.lock() = applied;
        Ok(())
    }

    fn put_metadata(
        &self,
        batch: &mut RecordBatch,
        key: &str,
        value: &impl Serialize,
    ) -> Result<()> {
        let column_family = self.database.get_column_family(METADATA_COLUMN_FAMILY)?;
        batch.as_raw_mut().put_cf(column_family, key, encode(value)?);
        Ok(())
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.get_applied();
        Ok((applied.log_id, applied.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut chunks = entries.ready_chunks(MAX_ENTRIES_PER_WRITE);
        while let Some(chunk) = chunks.next().await {
            let (entries, responders): (Vec<_>, Vec<_>) =
                chunk.into_iter().collect::<io::Result<_>>()?;
            self.prefetcher.finish_lookups(&entries).await;
            let state_machine = self.clone();
            let results = run_blocking(move || state_machine.apply_entries(&entries)).await?;
            for (responder, values) in responders.into_iter().zip(results) {
                if let Some(responder) = responder {
                    responder.send(values);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMetaOf<Types>, (): ()) -> io::Result<()> {
        let (state_machine, applied) = (self.clone(), meta.clone().into());
        Ok(run_blocking(move || state_machine.finish_merge(applied)).await?)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let applied = self.get_applied();
        Ok(applied.log_id.is_some().then(|| applied.into()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (applied, database) = (self.get_applied(), self.database.clone());
        run_blocking(move || Ok(database.sync()?)).await?;
        Ok(applied.into())
    }
}
