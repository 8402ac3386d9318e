//! openraft's state machine: the record database and the position of the last applied entry.

use std::io;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use nestsig_chain::{Chain, Heads};
use nestsig_store::{Entry, INTENT_KEY_PREFIX};
use nestsig_store_rocksdb::Durability;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotMetaOf;
use openraft::{EntryPayload, RaftSnapshotBuilder, SnapshotMeta};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use super::StoreId;
use super::chain_effect::advance_state;
use super::disk::{Change, Disk, RecordDatabase};
use super::failed_read::MonitoredRecords;
use super::prefetch::Prefetcher;
use super::snapshot::{LaterIntents, SnapshotMerge};
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::history::{ForkDetector, History};
use crate::retention::affects_snapshots;
use crate::runtime::run_blocking;
use crate::types::{
    Command, CommandResult, LogEntry, LogId, Snapshot, StoreSnapshot, StoredMembership, Types,
    Values, build_head_only_bound,
};

/// Covers the metadata of both databases and the log entries. Version 1 has no expiries, and
/// becomes version 2 with the first one. The first link raises the record database's own version.
const FORMAT_VERSION: u32 = 2;
const FORMAT_VERSION_KEY: &str = "format_version";
const STORE_ID_KEY: &str = "store_id";
const APPLIED_KEY: &str = "applied";
const HISTORY_KEY: &str = "history";
const DIVERGENCE_KEY: &str = "divergence";
const REQUIRED_POSITION_KEY: &str = "required_position";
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
        Self { meta, snapshot: None }
    }
}

/// The last entries that this process has started to apply.
#[derive(Clone, Copy, Default)]
pub(super) struct StartedEntries {
    pub(super) last: Option<LogId>,
    pub(super) last_expiry: Option<LogId>,
}

/// The inherent methods that touch the database block, unless they are `async`.
#[derive(Clone)]
pub(crate) struct StateMachine {
    pub(crate) database: Arc<dyn RecordDatabase>,
    /// The same object as `database`.
    monitored_records: Arc<MonitoredRecords>,
    pub(super) prefetcher: Prefetcher,
    pub(super) fork_detector: Arc<ForkDetector>,
    /// The applied position, and the state at it with only the last link.
    position: Arc<Mutex<(Applied, StoreSnapshot)>>,
    /// The last entry that a merged page of a snapshot may reflect. Before it, the records do not match
    /// the chain, and a replay can briefly give a deleted key a value that the key never had.
    required_position: Arc<Mutex<Option<LogId>>>,
    pub(super) started_entries: Arc<Mutex<StartedEntries>>,
    /// Those of the outgoing snapshots.
    pub(super) intent_receivers: Arc<Mutex<Vec<Weak<LaterIntents>>>>,
    /// Serializes writes, and counts changes of the writer. Without the count, a page of an older
    /// snapshot could undo a later write.
    pub(super) write_generation: Arc<Mutex<u64>>,
}

impl StateMachine {
    pub(super) fn open(
        config: &ReplicationConfig,
        disk: &dyn Disk,
        fork_detector: Arc<ForkDetector>,
    ) -> Result<Self> {
        let monitored_records = Arc::new(MonitoredRecords::new(disk.open_records()?));
        let database: Arc<dyn RecordDatabase> = monitored_records.clone();
        let version = database.decode_metadata(FORMAT_VERSION_KEY)?.unwrap_or(FORMAT_VERSION);
        if version > FORMAT_VERSION {
            return Err(ReplicationError::Invalid(format!(
                "directory {} has replication format version {version}, expected at most \
                 {FORMAT_VERSION}",
                config.database.directory.display()
            )));
        }
        let applied = database.decode_metadata(APPLIED_KEY)?.unwrap_or_default();
        let history: History = database.decode_metadata(HISTORY_KEY)?.unwrap_or_default();
        let store_id = database.decode_metadata(STORE_ID_KEY)?;
        fork_detector.load_history(store_id, history.align_with(&applied))?;
        if let Some(Some(reason)) = database.decode_metadata(DIVERGENCE_KEY)? {
            fork_detector.report_divergence(reason);
        }
        Ok(Self {
            prefetcher: Prefetcher::new(database.clone()),
            fork_detector,
            position: Arc::new(Mutex::new((
                applied,
                database.read_state(&build_head_only_bound())?,
            ))),
            required_position: Arc::new(Mutex::new(
                database.decode_metadata(REQUIRED_POSITION_KEY)?.flatten(),
            )),
            started_entries: Arc::default(),
            intent_receivers: Arc::default(),
            write_generation: Arc::default(),
            database,
            monitored_records,
        })
    }

    /// Returns true from a failed read until [`Self::repeat_failed_read`] succeeds.
    pub(crate) fn has_unreadable_records(&self) -> bool {
        self.monitored_records.has_failed_read()
    }

    pub(crate) async fn repeat_failed_read(&self) -> Result<()> {
        self.monitored_records.repeat_failed_read().await
    }

    pub(crate) fn get_applied(&self) -> Applied {
        self.position.lock().0.clone()
    }

    /// Returns the applied position, and the state at it with only the last link.
    pub(crate) fn get_position(&self) -> (Applied, StoreSnapshot) {
        self.position.lock().clone()
    }

    pub(crate) fn get_head_state(&self) -> StoreSnapshot {
        self.position.lock().1.clone()
    }

    pub(crate) fn get_applied_log_id(&self) -> Option<LogId> {
        self.position.lock().0.log_id
    }

    /// Returns `None` for an empty disk.
    pub(crate) fn read_store_id(&self) -> Result<Option<StoreId>> {
        self.database.decode_metadata(STORE_ID_KEY)
    }

    /// Fails if the records may reflect an entry of a snapshot after `position`.
    pub(crate) fn check_valid_at(&self, position: Option<LogId>) -> Result<()> {
        match *self.required_position.lock() {
            Some(log_id) if Some(log_id) > position => Err(ReplicationError::Unavailable(format!(
                "the records are not valid before log index {}",
                log_id.index
            ))),
            _ => Ok(()),
        }
    }

    /// Returns any change that must precede records that may reflect the entry `position`.
    pub(super) fn require_position(
        &self,
        position: Option<LogId>,
    ) -> Result<Option<Change<'static>>> {
        let mut required_position = self.required_position.lock();
        if position <= *required_position {
            return Ok(None);
        }
        *required_position = position;
        Change::encode_metadata(REQUIRED_POSITION_KEY, &position).map(Some)
    }

    /// Returns committed values that are at least as recent as the applied position.
    pub(crate) async fn read_records(&self, keys: Vec<Bytes>) -> Result<Values> {
        let position = self.get_applied_log_id();
        let values = self.database.read_records(keys).await?;
        self.check_valid_at(position).map(|()| values)
    }

    /// Returns a snapshot that is at least as recent as the applied position.
    pub(crate) async fn read_snapshot(
        &self,
        keys: Vec<Bytes>,
        since: Heads,
    ) -> Result<StoreSnapshot> {
        let position = self.get_applied_log_id();
        let snapshot = self.database.read_snapshot(keys, since).await?;
        self.check_valid_at(position).map(|()| snapshot)
    }

    /// Adds the links from `since` on to `result`, unless its own link has been pruned.
    pub(crate) fn add_links(&self, result: CommandResult, since: &Heads) -> Result<StoreSnapshot> {
        let CommandResult(snapshot) = result;
        let heads = snapshot.chain.get_heads();
        let stored = self.database.read_state(&since.compute_minimum(&heads))?.chain;
        if !stored.contains(&heads) {
            return Ok(snapshot);
        }
        let links = stored.iterate_links();
        let links =
            links.take_while(|(index, link)| link.sequence <= heads.get_link(*index).sequence);
        Ok(StoreSnapshot { chain: links.collect(), ..snapshot })
    }

    /// Durably makes an empty directory a part of the store `store_id`.
    pub(crate) fn join_store(&self, store_id: StoreId) -> Result<()> {
        self.save_store_id(store_id, Applied::default(), Some(Change::DeleteSystemRecords))
    }

    /// Durably makes the records, after `change`, the state of the store `store_id` at `applied`.
    pub(super) fn save_store_id(
        &self,
        store_id: StoreId,
        applied: Applied,
        change: Option<Change>,
    ) -> Result<()> {
        let changes = [
            Change::encode_metadata(REQUIRED_POSITION_KEY, &None::<LogId>)?,
            Change::encode_metadata(FORMAT_VERSION_KEY, &FORMAT_VERSION)?,
            Change::encode_metadata(STORE_ID_KEY, &store_id)?,
            Change::encode_metadata(DIVERGENCE_KEY, &None::<String>)?,
        ];
        self.replace_position(
            change.into_iter().chain(changes).collect(),
            applied,
            History::default(),
        )
    }

    /// Keeps a restart from serving the records again.
    pub(crate) fn save_divergence(&self, reason: &str) -> Result<()> {
        let change = Change::encode_metadata(DIVERGENCE_KEY, &Some(reason))?;
        self.database.write_changes(&[change], Durability::Synced).map(drop)
    }

    /// Invalidates the snapshot that is being received, and returns the new generation.
    pub(super) fn acquire_write_lock(&self) -> MutexGuard<'_, u64> {
        let mut generation = self.write_generation.lock();
        *generation += 1;
        generation
    }

    /// Durably applies `changes` and continues from `applied`, at which `history` arrives.
    pub(super) fn replace_position(
        &self,
        mut changes: Vec<Change>,
        applied: Applied,
        history: History,
    ) -> Result<()> {
        let history = history.align_with(&applied);
        changes.push(Change::encode_metadata(APPLIED_KEY, &applied)?);
        changes.push(Change::encode_metadata(HISTORY_KEY, &history)?);
        changes.push(Change::MarkPartialSnapshot(self.check_valid_at(applied.log_id).is_err()));
        self.database.write_changes(&changes, Durability::Synced)?;
        *self.fork_detector.history.lock() = history;
        *self.position.lock() = (applied, self.database.read_state(&build_head_only_bound())?);
        Ok(())
    }

    /// Needs no sync: the log keeps each entry until `build_snapshot` has synced its effect.
    pub(super) fn apply_entries(&self, entries: &[LogEntry]) -> Result<Vec<CommandResult>> {
        let _write_lock = self.acquire_write_lock();
        // A configuration may prune the links that a later one requires.
        let is_configuration =
            |entry: &LogEntry| matches!(entry.payload, EntryPayload::Normal(Command::Configure(_)));
        let mut results = Vec::with_capacity(entries.len());
        for entries in entries.split_inclusive(is_configuration) {
            results.extend(self.write_entries(entries)?);
        }
        Ok(results)
    }

    fn write_entries(&self, entries: &[LogEntry]) -> Result<Vec<CommandResult>> {
        let ((mut applied, mut state), mut changes) = (self.get_position(), Vec::new());
        let was_partial = self.check_valid_at(applied.log_id).is_err();
        let mut results = Vec::with_capacity(entries.len());
        for entry in entries {
            applied.log_id = Some(entry.log_id);
            self.started_entries.lock().last = applied.log_id;
            match &entry.payload {
                EntryPayload::Normal(command) => {
                    changes.push(Change::Execute(command));
                    let link = advance_state(&mut state, command, &*self.database)?;
                    changes.extend(link.map(Change::PushLink));
                    if affects_snapshots(command) {
                        self.started_entries.lock().last_expiry = applied.log_id;
                    }
                    match command {
                        Command::Insert(records) => self.pass_intents_to_snapshots(&records.0),
                        Command::Expire { .. } => {
                            changes.push(Change::encode_metadata(
                                FORMAT_VERSION_KEY,
                                &FORMAT_VERSION,
                            )?);
                        }
                        Command::Configure(configuration) if link.is_some() => changes.extend([
                            Change::SetSettings(state.settings.clone()),
                            Change::PruneLinks(&configuration.first_kept),
                        ]),
                        _ => {}
                    }
                }
                EntryPayload::Membership(membership) => {
                    applied.membership = StoredMembership::new(applied.log_id, membership.clone());
                }
                EntryPayload::Blank => {}
            }
            let mut history = self.fork_detector.history.lock();
            if history.push_position(&applied) {
                changes.push(Change::encode_metadata(HISTORY_KEY, &*history)?);
            }
            results.push(CommandResult(copy_head_state(&state)));
        }
        changes.push(Change::encode_metadata(APPLIED_KEY, &applied)?);
        if was_partial && self.check_valid_at(applied.log_id).is_ok() {
            changes.push(Change::MarkPartialSnapshot(false));
        }
        let mut values = self.database.write_changes(&changes, Durability::Buffered)?.into_iter();
        *self.position.lock() = (applied, copy_head_state(&state));
        for (entry, CommandResult(snapshot)) in entries.iter().zip(&mut results) {
            if let EntryPayload::Normal(_) = entry.payload {
                snapshot.values = values.next().unwrap_or_default();
            }
        }
        Ok(results)
    }

    fn pass_intents_to_snapshots(&self, entries: &[Entry]) {
        self.intent_receivers.lock().retain(|receiver| {
            let Some(receiver) = receiver.upgrade() else { return false };
            let intents = entries.iter().filter(|entry| entry.key.starts_with(INTENT_KEY_PREFIX));
            receiver.lock().extend(intents.map(|entry| (entry.key.clone(), entry.value.clone())));
            true
        });
    }

    pub(super) fn sync_records(&self) -> Result<()> {
        self.database.write_changes(&[], Durability::Synced).map(drop)
    }
}

fn copy_head_state(state: &StoreSnapshot) -> StoreSnapshot {
    let (settings, chain) = (state.settings.clone(), Chain::from(&state.chain.get_heads()));
    StoreSnapshot { values: Values::new(), horizon: state.horizon, settings, chain }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Option<SnapshotMerge>;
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
            for (responder, result) in responders.into_iter().zip(results) {
                if let Some(responder) = responder {
                    responder.send(result);
                }
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        merge: Option<SnapshotMerge>,
    ) -> io::Result<()> {
        let merge = merge.ok_or_else(|| io::Error::other("the snapshot was not received"))?;
        Ok(run_blocking(move || merge.install_position()).await?)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let applied = self.get_applied();
        Ok(applied.log_id.is_some().then(|| applied.into()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Option<SnapshotMerge>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (applied, state_machine) = (self.get_applied(), self.clone());
        run_blocking(move || state_machine.sync_records()).await?;
        Ok(applied.into())
    }
}
