//! Snapshots that stream from one live record database into another.
//!
//! The sender reads page by page while writes continue, and the receiver merges each page into its
//! own database, so neither needs memory or disk for a copy. That is correct because every record
//! sent is committed, and the entries after the snapshot's position can be replayed (see
//! [`Command`](crate::types::Command)). A replay needs the horizon at that position, so an expiry
//! ends the transfer.
//!
//! The links and the settings are those at the position, so the replay computes every later link. Until
//! it has passed the last page, the records are ahead of the chain, and the receiver serves no read.
//!
//! `store recover` may take over the receiver at any page, and finds an unconfirmed record by its write intent. So a
//! page starts with the intents that were written after the transfer had passed their keys.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use nestsig_chain::{Heads, SETTINGS_KEY};
use nestsig_store::{Entry, HORIZON_KEY, Horizon};
use nestsig_store_rocksdb::Durability;
use parking_lot::Mutex;

use super::disk::Change;
use super::state_machine::StateMachine;
use crate::config::TombstonePredicate;
use crate::error::{ReplicationError, Result};
use crate::history::History;
use crate::network::message::{SnapshotPage, SnapshotStart};
use crate::retention::may_delete_key;
use crate::types::{LogId, Snapshot};

/// Returns the first key after the last one of `page`.
fn compute_next_key(page: &[Entry]) -> Option<Vec<u8>> {
    page.last().map(|entry| [&entry.key[..], &[0]].concat())
}

/// The write intents that were applied during a transfer, and that no page has had yet.
pub(super) type LaterIntents = Mutex<BTreeMap<Bytes, Bytes>>;

/// An outgoing snapshot.
pub(crate) struct SnapshotReader {
    state_machine: StateMachine,
    position: Option<LogId>,
    later_intents: Arc<LaterIntents>,
    next_key: Vec<u8>,
}

impl SnapshotReader {
    /// Starts at the applied position. Blocks.
    pub(crate) fn open(state_machine: StateMachine) -> Result<(Self, SnapshotStart)> {
        let write_lock = state_machine.write_generation.lock();
        let state = state_machine.database.read_state(&Heads::default())?;
        let applied = state_machine.get_applied();
        let later_intents = Arc::default();
        state_machine.intent_receivers.lock().push(Arc::downgrade(&later_intents));
        drop(write_lock);
        let reader =
            Self { state_machine, position: applied.log_id, later_intents, next_key: Vec::new() };
        Ok((reader, SnapshotStart { applied, settings: state.settings, chain: state.chain }))
    }

    /// Returns an empty page at the end. Blocks.
    pub(crate) fn read_page(&mut self) -> Result<SnapshotPage> {
        let mut page = self.state_machine.database.read_page(&self.next_key, None)?;
        if !page.is_empty() {
            let mut intents = self.later_intents.lock();
            let passed = intents.extract_if(.., |key, _| **key < *self.next_key);
            page.splice(..0, passed.map(|(key, value)| Entry { key, value }));
        }
        self.state_machine.check_valid_at(self.position)?;
        let started = *self.state_machine.started_entries.lock();
        if started.last_expiry > self.position {
            return Err(build_superseded_error());
        }
        if let Some(next_key) = compute_next_key(&page) {
            self.next_key = next_key;
        }
        Ok(SnapshotPage { records: page.into(), last_log_id: started.last.max(self.position) })
    }
}

/// An incoming snapshot. It is valid until anything else writes to the records. Its methods block.
pub(crate) struct SnapshotMerge {
    state_machine: StateMachine,
    is_tombstone_of: TombstonePredicate,
    start: SnapshotStart,
    history: History,
    generation: u64,
    /// Stored only together with the position. Its key precedes every key that it covers.
    horizon: Option<Entry>,
    /// All smaller keys are merged.
    next_key: Vec<u8>,
}

impl SnapshotMerge {
    /// Invalidates any earlier transfer.
    pub(crate) fn new(
        state_machine: StateMachine,
        is_tombstone_of: TombstonePredicate,
        start: SnapshotStart,
        history: History,
    ) -> Self {
        let generation = *state_machine.acquire_write_lock();
        Self {
            state_machine,
            is_tombstone_of,
            start,
            history,
            generation,
            horizon: None,
            next_key: Vec::new(),
        }
    }

    /// An empty page ends the snapshot.
    pub(crate) fn merge_page(&mut self, page: &[Entry], last_log_id: Option<LogId>) -> Result<()> {
        let StateMachine { database, write_generation, .. } = &self.state_machine;
        let generation = write_generation.lock();
        let position = self.start.applied.log_id;
        if position <= self.state_machine.get_applied_log_id() {
            return Ok(());
        }
        if *generation != self.generation {
            return Err(build_superseded_error());
        }
        if self.next_key.is_empty() {
            self.state_machine.check_valid_at(position)?;
        }
        let mut changes =
            Vec::from_iter(self.state_machine.require_position(last_log_id.max(position))?);
        if !changes.is_empty() {
            changes.push(Change::MarkPartialSnapshot(true));
        }
        let (intents, page) =
            page.split_at(page.partition_point(|entry| *entry.key < *self.next_key));
        changes.extend(intents.iter().map(Change::Overwrite));
        if let Some(horizon) = page.iter().find(|entry| entry.key == HORIZON_KEY) {
            self.horizon = Some(horizon.clone());
            changes.push(Change::RequireHorizon(Horizon::decode(Some(&horizon.value))));
        }
        if !changes.is_empty() {
            database.write_changes(&changes, Durability::Buffered)?;
        }
        let is_merged = |entry: &&Entry| entry.key != HORIZON_KEY && entry.key != SETTINGS_KEY;
        let end_key = compute_next_key(page);
        let mut received = page.iter().filter(is_merged).peekable();
        loop {
            let held_page = database.read_page(&self.next_key, end_key.as_deref())?;
            let mut changes = Vec::new();
            for held in held_page.iter().filter(is_merged) {
                while let Some(entry) = received.next_if(|entry| entry.key < held.key) {
                    changes.push(Change::Add(entry));
                }
                let entry = received.next_if(|entry| entry.key == held.key);
                changes.extend(self.reconcile_record(held, entry)?);
            }
            let next_key = compute_next_key(&held_page);
            while let Some(entry) = received.next_if(|_| next_key.is_none()) {
                changes.push(Change::Add(entry));
            }
            if !changes.is_empty() {
                database.write_changes(&changes, Durability::Buffered)?;
            }
            let Some(next_key) = next_key else { break };
            self.next_key = next_key;
        }
        self.next_key = end_key.unwrap_or_default();
        Ok(())
    }

    /// Returns the change of a record that this member holds. Only an erasure or an expiry
    /// may change it.
    fn reconcile_record<'a>(
        &self,
        held: &'a Entry,
        received: Option<&'a Entry>,
    ) -> Result<Option<Change<'a>>> {
        let (Entry { key, value }, is_tombstone_of) = (held, self.is_tombstone_of);
        let horizon = Horizon::decode(self.horizon.as_ref().map(|entry| &entry.value[..]));
        // An earlier snapshot may have been more recent, so this member can be ahead.
        match received {
            None => Ok(may_delete_key(horizon, key).then_some(Change::Delete(key))),
            Some(entry) if entry.value == value => Ok(None),
            Some(entry) if is_tombstone_of(key, &entry.value, value) => {
                Ok(Some(Change::Overwrite(entry)))
            }
            Some(entry) if is_tombstone_of(key, value, &entry.value) => Ok(None),
            // The record has expired, and the horizon lets its key be inserted again.
            Some(entry) if horizon.covers_key(key) && !horizon.refuses_key(key) => {
                Ok(Some(Change::Overwrite(entry)))
            }
            Some(_) => {
                let reason = format!("the leader has another value for key {key:?}");
                let error = self.state_machine.fork_detector.report_divergence(reason);
                Err(ReplicationError::from_unavailable(error))
            }
        }
    }

    /// Makes the merged records durable, as the state at the snapshot's position.
    pub(super) fn install_position(self) -> Result<()> {
        let generation = self.state_machine.acquire_write_lock();
        // An entry that was applied after the last page may have restored an expired key.
        if *generation != self.generation + 1 {
            return Err(build_superseded_error());
        }
        let SnapshotStart { applied, settings, chain } = self.start;
        let changes = [Change::SetSettings(settings), Change::ReplaceChain(&chain)];
        let changes = self.horizon.iter().map(Change::Overwrite).chain(changes).collect();
        self.state_machine.replace_position(changes, applied, self.history)
    }
}

impl From<SnapshotMerge> for Snapshot {
    fn from(merge: SnapshotMerge) -> Self {
        Self { meta: Self::from(merge.start.applied.clone()).meta, snapshot: Some(merge) }
    }
}

fn build_superseded_error() -> ReplicationError {
    ReplicationError::from_unavailable("a later write superseded the snapshot")
}
