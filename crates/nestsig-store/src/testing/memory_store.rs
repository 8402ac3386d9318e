//! The store's contract in its plainest form, for tests that need no I/O.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use nestsig_chain::{BackupEvidence, Chain, Heads, SETTINGS_KEY, Settings};

use crate::{
    Change, CommitDigest, HORIZON_KEY, Horizon, Request, Response, SCAN_PAGE_KEYS, Snapshot,
    StoreError, Write,
};

/// A store whose clones are copies. Each commit uses the next of its streams.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    records: BTreeMap<Bytes, Bytes>,
    chain: Chain,
    last_stream_index: usize,
}

impl MemoryStore {
    /// Creates an empty store.
    pub fn new(stream_count: usize) -> Self {
        Self { last_stream_index: stream_count - 1, ..Self::default() }
    }

    /// Returns every record.
    pub fn get_records(&self) -> &BTreeMap<Bytes, Bytes> {
        &self.records
    }

    /// Returns the store that a restore of this one's backup creates.
    pub fn restore_backup(&self, stream_count: usize) -> Self {
        let evidence = BackupEvidence { is_complete: true, ..BackupEvidence::default() };
        self.restore_with_evidence(stream_count, evidence)
    }

    /// Like [`Self::restore_backup`], for a backup that has found `evidence`.
    pub fn restore_with_evidence(&self, stream_count: usize, evidence: BackupEvidence) -> Self {
        let settings = self.records.get(SETTINGS_KEY).cloned();
        let mut records = self.records.clone();
        records.insert(
            SETTINGS_KEY.into(),
            Settings::create_restored_value(settings, &self.chain, evidence),
        );
        Self { records, ..Self::new(stream_count) }
    }

    /// Performs `request`.
    pub fn run_request(&mut self, request: &Request) -> Result<Response, StoreError> {
        Ok(match request {
            Request::Get(keys) => {
                Response::Values(self.read_snapshot(keys, &self.chain.get_heads()).values)
            }
            Request::Scan(start_key) => {
                let records = self.records.range(start_key.clone()..).take(SCAN_PAGE_KEYS);
                Response::Values(records.map(|(key, _)| Some(key.clone())).collect())
            }
            Request::Read(read) => Response::Snapshot(self.read_snapshot(&read.keys, &read.since)),
            Request::Write(Write { change, branch, required, since }) => {
                self.read_snapshot(&[], required).check_preconditions(*branch, required)?;
                self.apply_change(change);
                let keys = match change {
                    Change::Insert(entries) | Change::Erase(entries) => {
                        entries.iter().map(|entry| entry.key.clone()).collect()
                    }
                    Change::Expire { .. } | Change::Configure(_) => Vec::new(),
                };
                Response::Snapshot(self.read_snapshot(&keys, since))
            }
        })
    }

    /// Returns the values of `keys`, and the links from `since` on.
    pub fn read_snapshot(&self, keys: &[Bytes], since: &Heads) -> Snapshot {
        Snapshot {
            values: keys.iter().map(|key| self.records.get(key).cloned()).collect(),
            horizon: self.get_horizon(),
            settings: self.records.get(SETTINGS_KEY).cloned(),
            chain: self.chain.copy_suffix(since),
        }
    }

    /// Commits `change`.
    pub fn apply_change(&mut self, change: &Change) {
        let (stored_horizon, mut has_changed) = (self.get_horizon(), false);
        let mut has_links = !self.chain.is_empty();
        match change {
            Change::Insert(entries) | Change::Erase(entries) => {
                let (is_erasure, mut visited_keys) =
                    (matches!(change, Change::Erase(_)), HashSet::new());
                for entry in entries.iter().filter(|entry| visited_keys.insert(&entry.key)) {
                    let applies = match self.records.get(&entry.key) {
                        Some(value) => is_erasure && *value != entry.value,
                        None => !is_erasure && !stored_horizon.refuses_key(&entry.key),
                    };
                    self.records.extend(applies.then(|| (entry.key.clone(), entry.value.clone())));
                    has_changed |= applies;
                }
            }
            Change::Expire { horizon, keys } => {
                let horizon = stored_horizon.merge(*horizon);
                has_changed = horizon != stored_horizon;
                self.records.extend(has_changed.then(|| (HORIZON_KEY.into(), horizon.encode())));
                keys.iter().for_each(|key| has_changed |= self.records.remove(key).is_some());
            }
            Change::Configure(configuration) => {
                if configuration.applies_to(self.records.get(SETTINGS_KEY), &self.chain) {
                    self.records.insert(SETTINGS_KEY.into(), configuration.settings.clone());
                    self.chain.prune_links(&configuration.first_kept);
                    (has_changed, has_links) = (true, true);
                }
            }
        }
        if has_changed && has_links {
            let mut digest = CommitDigest::default();
            change.update_digest(&mut digest);
            let stream_index =
                self.chain.get_heads().count_commits() as usize % (self.last_stream_index + 1);
            self.chain.append_commit(stream_index, &digest.finish());
        }
    }

    fn get_horizon(&self) -> Horizon {
        Horizon::decode(self.records.get(HORIZON_KEY).map(|value| &value[..]))
    }
}
