//! A disk in memory that drops unsynced writes, fills up, and can be copied.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_chain::{Chain, Heads, SETTINGS_KEY};
use nestsig_store::{Entry, HORIZON_KEY, Horizon, SCAN_PAGE_KEYS};
use nestsig_store_rocksdb::{Durability, STREAM_INDEX};
use parking_lot::Mutex;

use super::PlantedBug;
use super::chain_model::ChainModel;
use super::runtime::{delay_blocking_call, draw_number};
use crate::error::{ReplicationError, Result};
use crate::runtime::run_blocking;
use crate::storage::disk::{Change, Disk, LogDatabase, LogSummary, Mutation, RecordDatabase};
use crate::types::{Command, LogEntry, StoreSnapshot, Values};

#[derive(Clone, Default)]
pub(super) struct DiskImage {
    pub(super) log: BTreeMap<u64, LogEntry>,
    pub(super) summary: LogSummary,
    pub(super) records: BTreeMap<Bytes, Bytes>,
    pub(super) chain: Chain,
    /// Reads of this record fail.
    pub(super) damaged_key: Option<Bytes>,
    metadata: BTreeMap<&'static str, Bytes>,
    unsynced_writes: Vec<Undo>,
}

/// What a write to the record database replaced.
#[derive(Clone)]
struct Undo {
    records: Vec<(Bytes, Option<Bytes>)>,
    chain: Chain,
    metadata: BTreeMap<&'static str, Bytes>,
}

impl DiskImage {
    /// Keeps a random prefix of the unsynced writes.
    pub(super) fn lose_power(&mut self) {
        let writes = std::mem::take(&mut self.unsynced_writes);
        let kept_count = draw_number(2) * draw_number(writes.len() as u64 + 1);
        for undo in writes.into_iter().skip(kept_count as usize).rev() {
            (self.metadata, self.chain) = (undo.metadata, undo.chain);
            undo.records.into_iter().rev().for_each(|(key, value)| self.set_record(&key, value));
        }
    }

    fn read_record(&self, key: &Bytes) -> Result<Option<Bytes>> {
        if self.damaged_key.as_ref() == Some(key) {
            return Err(ReplicationError::from_storage("block checksum mismatch"));
        }
        Ok(self.records.get(key).cloned())
    }

    fn read_state(&self, since: &Heads) -> StoreSnapshot {
        StoreSnapshot {
            values: Values::new(),
            horizon: Horizon::decode(self.records.get(HORIZON_KEY).map(|value| &value[..])),
            settings: self.records.get(SETTINGS_KEY).cloned(),
            chain: self.chain.copy_suffix(since),
        }
    }

    fn set_record(&mut self, key: &Bytes, value: Option<Bytes>) {
        let previous_value = match value {
            Some(value) => self.records.insert(key.clone(), value),
            None => self.records.remove(key),
        };
        if let Some(undo) = self.unsynced_writes.last_mut() {
            undo.records.push((key.clone(), previous_value));
        }
    }

    pub(super) fn execute_command(
        &mut self,
        command: &Command,
        planted_bug: Option<PlantedBug>,
    ) -> Values {
        let stored_horizon = Horizon::decode(self.records.get(HORIZON_KEY).map(|value| &value[..]));
        if let Command::Expire { horizon, .. } = command {
            self.set_record(&HORIZON_KEY.into(), Some(stored_horizon.merge(*horizon).encode()));
        }
        let values = command.get_entries().iter().map(|Entry { key, value }| {
            let is_refused =
                stored_horizon.refuses_key(key) && planted_bug != Some(PlantedBug::NoHorizonCheck);
            match (command, self.records.contains_key(key)) {
                (Command::Insert(_), false) if !is_refused => {
                    self.set_record(key, Some(value.clone()))
                }
                (Command::Erase(_), true) => self.set_record(key, Some(value.clone())),
                (Command::Expire { .. }, _) => self.set_record(key, None),
                _ => {}
            }
            self.records.get(key).cloned()
        });
        let values = values.collect();
        if matches!(command, Command::Expire { .. }) { Values::new() } else { values }
    }
}

#[derive(Clone)]
pub(super) struct MemoryDisk {
    pub(super) image: Arc<Mutex<DiskImage>>,
    pub(super) sync_duration: Arc<Mutex<Duration>>,
    is_full: Arc<AtomicBool>,
    model: Arc<Mutex<ChainModel>>,
    planted_bug: Option<PlantedBug>,
}

impl MemoryDisk {
    pub(super) fn new(model: Arc<Mutex<ChainModel>>, planted_bug: Option<PlantedBug>) -> Self {
        let (image, sync_duration, is_full) = Default::default();
        Self { image, sync_duration, is_full, model, planted_bug }
    }

    pub(super) fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Ordering::Relaxed);
    }

    fn check_space(&self) -> Result<()> {
        if self.is_full() { Err(ReplicationError::from_storage("no space left")) } else { Ok(()) }
    }
}

/// Pages are short, so that faults occur between them.
fn draw_page_length() -> usize {
    1 + draw_number(32) as usize
}

impl Disk for MemoryDisk {
    fn has_embedded_records(&self) -> Result<bool> {
        Ok(false)
    }

    fn open_records(&self) -> Result<Arc<dyn RecordDatabase>> {
        Ok(Arc::new(self.clone()))
    }

    fn open_log(&self) -> Result<Arc<dyn LogDatabase>> {
        Ok(Arc::new(self.clone()))
    }

    fn is_full(&self) -> bool {
        self.is_full.load(Ordering::Relaxed)
    }
}

impl LogDatabase for MemoryDisk {
    fn read_summary(&self) -> Result<LogSummary> {
        let DiskImage { log, summary, .. } = &*self.image.lock();
        let last = log.values().next_back().map(|entry| entry.log_id).or(summary.purged);
        Ok(LogSummary { last, ..*summary })
    }

    fn read_page(&self, indexes: Range<u64>) -> Result<Vec<LogEntry>> {
        let image = self.image.lock();
        let entries =
            image.log.range(indexes.start..).take_while(|(index, _)| **index < indexes.end);
        Ok(entries.take(draw_page_length()).map(|(_, entry)| entry.clone()).collect())
    }

    fn write_mutations(&self, mutations: &[Mutation]) -> Result<()> {
        self.check_space()?;
        delay_blocking_call(*self.sync_duration.lock());
        let DiskImage { log, summary, .. } = &mut *self.image.lock();
        for mutation in mutations {
            match mutation {
                Mutation::None => {}
                Mutation::Append(entry) => drop(log.insert(entry.log_id.index, entry.clone())),
                Mutation::SaveVote(vote) => summary.vote = Some(*vote),
                Mutation::SaveCommitted(log_id) => summary.committed = Some(*log_id),
                Mutation::TruncateFrom(index) => drop(log.split_off(index)),
                Mutation::Purge(log_id) => {
                    *log = log.split_off(&(log_id.index + 1));
                    summary.purged = Some(*log_id);
                }
            }
        }
        // Segment files cannot store a gap.
        let first_index = summary.purged.map_or(0, |log_id| log_id.index + 1);
        let indexes = log.keys().next().zip(log.keys().next_back());
        let expected_indexes = (first_index, first_index + log.len() as u64);
        assert!(indexes.is_none_or(|(first, last)| (*first, last + 1) == expected_indexes));
        Ok(())
    }
}

#[async_trait]
impl RecordDatabase for MemoryDisk {
    fn read_metadata(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(self.image.lock().metadata.get(key).cloned())
    }

    fn read_page(&self, start: &[u8], end: Option<&[u8]>) -> Result<Vec<Entry>> {
        let range = (Bound::Included(start), end.map_or(Bound::Unbounded, Bound::Excluded));
        let image = self.image.lock();
        let records = image.records.range::<[u8], _>(range).take(draw_page_length());
        records
            .map(|(key, value)| {
                image.read_record(key).map(|_| Entry::new(key.clone(), value.clone()))
            })
            .collect()
    }

    fn is_damaged(&self) -> bool {
        false
    }

    fn has_client_records(&self) -> Result<bool> {
        Ok(!self.image.lock().records.is_empty())
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>> {
        let image = self.image.lock();
        let keys = image.records.range(start_key..).take(SCAN_PAGE_KEYS);
        keys.map(|(key, _)| image.read_record(key).map(|_| key.clone())).collect()
    }

    async fn read_records(&self, keys: Vec<Bytes>) -> Result<Values> {
        let image = self.image.clone();
        run_blocking(move || keys.iter().map(|key| image.lock().read_record(key)).collect()).await
    }

    fn read_state(&self, since: &Heads) -> Result<StoreSnapshot> {
        Ok(self.image.lock().read_state(since))
    }

    async fn read_snapshot(&self, keys: Vec<Bytes>, since: Heads) -> Result<StoreSnapshot> {
        let image = self.image.clone();
        let read_image = move || {
            let image = image.lock();
            let values = keys.iter().map(|key| image.read_record(key)).collect::<Result<_>>()?;
            Ok(StoreSnapshot { values, ..image.read_state(&since) })
        };
        run_blocking(read_image).await
    }

    async fn prefetch_records(&self, _: Vec<Bytes>) {}

    fn write_changes(&self, changes: &[Change], durability: Durability) -> Result<Vec<Values>> {
        self.check_space()?;
        let (mut image, mut results) = (self.image.lock(), Vec::new());
        let undo = Undo {
            records: Vec::new(),
            chain: image.chain.clone(),
            metadata: image.metadata.clone(),
        };
        let mut last_command = None;
        image.unsynced_writes.push(undo);
        for change in changes {
            match change {
                Change::Execute(command) => {
                    last_command = Some(*command);
                    results.push(image.execute_command(command, self.planted_bug));
                }
                Change::PushLink(link) => {
                    let previous = image.chain.get_heads().get_link(STREAM_INDEX);
                    self.model.lock().add_link(previous, last_command.take().unwrap(), *link);
                    image.chain.push_link(STREAM_INDEX, *link);
                }
                Change::SetSettings(value) => image.set_record(&SETTINGS_KEY.into(), value.clone()),
                Change::PruneLinks(first_kept) => image.chain.prune_links(first_kept),
                Change::ReplaceChain(chain) => image.chain = Chain::clone(chain),
                Change::Overwrite(entry) => image.set_record(&entry.key, Some(entry.value.clone())),
                Change::Add(entry) => {
                    assert!(!image.records.contains_key(&entry.key));
                    image.set_record(&entry.key, Some(entry.value.clone()));
                }
                Change::Delete(key) => image.set_record(key, None),
                Change::SaveMetadata(key, value) => drop(image.metadata.insert(key, value.clone())),
                // The simulation has no embedded store and no recovery.
                Change::DeleteSystemRecords
                | Change::StoreRequiredHorizon
                | Change::MarkPartialSnapshot(_)
                | Change::RequireHorizon(_) => {}
            }
        }
        if durability == Durability::Synced {
            delay_blocking_call(*self.sync_duration.lock());
            image.unsynced_writes.clear();
        }
        Ok(results)
    }
}
