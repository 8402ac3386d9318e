//! The write-once rules, applied to an atomic RocksDB write.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rocksdb::WriteBatch;

use super::purge::PURGE_REQUEST_KEY;
use super::{Durability, Engine, RECORDS_COLUMN_FAMILY};
use crate::{Entry, StoreError};

/// Record changes that commit atomically. Each call sees the effects of earlier calls.
///
/// The returned values are provisional until [`Self::commit`] succeeds. A call that fails leaves
/// the batch unchanged.
pub struct RecordBatch<'engine> {
    engine: &'engine Engine,
    write_batch: WriteBatch,
    staged_values: HashMap<Bytes, Bytes>,
}

impl<'engine> RecordBatch<'engine> {
    pub(super) fn new(engine: &'engine Engine) -> Self {
        Self { engine, write_batch: WriteBatch::default(), staged_values: HashMap::new() }
    }

    /// Stages [`RecordStore::insert_if_absent`](crate::RecordStore::insert_if_absent).
    pub fn insert_if_absent(&mut self, entries: &[Entry]) -> Result<Vec<Bytes>, StoreError> {
        let stored_values = self.get_stored_values(entries)?;
        self.staged_values.reserve(entries.len());
        let mut values = Vec::with_capacity(entries.len());
        for (entry, stored_value) in entries.iter().zip(stored_values) {
            match self.staged_values.get(&entry.key).cloned().or(stored_value) {
                Some(value) => values.push(value),
                None => {
                    self.overwrite(entry.key.clone(), entry.value.clone())?;
                    values.push(entry.value.clone());
                }
            }
        }
        Ok(values)
    }

    /// Stages [`RecordStore::erase`](crate::RecordStore::erase) and schedules a purge.
    pub fn erase(&mut self, entries: &[Entry]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let stored_values = self.get_stored_values(entries)?;
        let initial_operation_count = self.write_batch.len();
        let mut visited_keys = HashSet::new();
        let mut values = Vec::with_capacity(entries.len());
        for (entry, stored_value) in entries.iter().zip(stored_values) {
            let is_first_entry = visited_keys.insert(&entry.key);
            match self.staged_values.get(&entry.key).cloned().or(stored_value) {
                Some(value) if is_first_entry && value != entry.value => {
                    self.overwrite(entry.key.clone(), entry.value.clone())?;
                    values.push(Some(entry.value.clone()));
                }
                value => values.push(value),
            }
        }
        if self.write_batch.len() > initial_operation_count {
            self.schedule_purge();
        }
        Ok(values)
    }

    /// Stages an unconditional write, for a snapshot or a restore. A replaced value stays on disk
    /// unless a purge is scheduled.
    pub fn overwrite(&mut self, key: Bytes, value: Bytes) -> Result<(), StoreError> {
        let records = self.engine.get_column_family(RECORDS_COLUMN_FAMILY)?;
        self.write_batch.put_cf(records, &key, &value);
        self.staged_values.insert(key, value);
        Ok(())
    }

    /// Stages a request to run [`Engine::purge`] within `erasure_purge_delay`.
    pub fn schedule_purge(&mut self) {
        self.write_batch.put(PURGE_REQUEST_KEY, []);
    }

    /// Returns the number of records that this batch changes.
    pub(crate) fn get_changed_record_count(&self) -> usize {
        self.staged_values.len()
    }

    /// Returns the RocksDB batch, for writes to the extra column families.
    pub fn as_raw_mut(&mut self) -> &mut WriteBatch {
        &mut self.write_batch
    }

    /// Applies the batch atomically. After an error its outcome is unknown until the database is
    /// reopened.
    pub fn commit(self, durability: Durability) -> Result<(), StoreError> {
        let result = self.engine.write(self.write_batch, durability);
        self.staged_values.keys().for_each(|key| self.engine.absent_keys.invalidate_key(key));
        result
    }

    fn get_stored_values(&self, entries: &[Entry]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let (unresolved_indexes, unresolved_keys): (Vec<_>, Vec<_>) = (entries.iter().enumerate())
            .filter(|(_, entry)| !self.engine.absent_keys.contains_key(&entry.key))
            .map(|(index, entry)| (index, entry.key.clone()))
            .unzip();
        let mut values = vec![None; entries.len()];
        if !unresolved_keys.is_empty() {
            let stored_values = self.engine.get_records(&unresolved_keys)?;
            for (index, value) in unresolved_indexes.into_iter().zip(stored_values) {
                values[index] = value;
            }
        }
        Ok(values)
    }
}
