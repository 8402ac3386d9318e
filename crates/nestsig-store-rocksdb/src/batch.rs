//! The write-once rules, applied to an atomic RocksDB write.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use nestsig_chain::{Chain, Heads, Link, SETTINGS_KEY};
use nestsig_store::{Entry, FIRST_CLIENT_KEY, HORIZON_KEY, Horizon, StoreError, is_system_key};
use rocksdb::{DB, WriteBatch};

use crate::chain_state::ChainUpdate;
use crate::layout::{
    LocatedValue, MIN_SEPARATE_VALUE_BYTES, VALUES_COLUMN_FAMILY, decode_pointer, encode_pointer,
};
use crate::purge::{PURGE_REQUEST_KEY, PurgeTarget};
use crate::{Durability, Engine, RECORDS_COLUMN_FAMILY};

/// The horizon that covers every deletion. It exceeds the stored one during a snapshot.
const REQUIRED_HORIZON_KEY: &[u8] = b"required_horizon";
/// Is 1 while the records of a replicated member are ahead of its chain.
const PARTIAL_SNAPSHOT_KEY: &[u8] = b"partial_snapshot";

pub(crate) fn has_partial_snapshot(rocksdb: &DB) -> Result<bool, StoreError> {
    Ok(rocksdb.get(PARTIAL_SNAPSHOT_KEY)?.is_some_and(|value| value == [1]))
}

pub(crate) fn read_required_horizon(rocksdb: &DB) -> Result<Horizon, StoreError> {
    Ok(Horizon::decode(rocksdb.get(REQUIRED_HORIZON_KEY)?.as_deref()))
}

/// Record changes that commit atomically. Each call sees the effects of earlier calls.
///
/// The caller stages the link of its changes. The returned values are provisional until [`Self::commit`] succeeds. After a failed call the
/// batch must be dropped.
pub struct RecordBatch<'engine> {
    engine: &'engine Engine,
    write_batch: WriteBatch,
    /// `None` for a deleted record.
    staged_values: HashMap<Bytes, Option<LocatedValue>>,
    purge_targets: BTreeSet<PurgeTarget>,
    /// The last link, including the staged ones.
    head: Link,
    update: ChainUpdate,
}

impl<'engine> RecordBatch<'engine> {
    pub(crate) fn new(engine: &'engine Engine) -> Self {
        let (head, update) = engine.chain_state.start_update();
        Self {
            engine,
            write_batch: WriteBatch::default(),
            staged_values: HashMap::new(),
            purge_targets: BTreeSet::new(),
            head,
            update,
        }
    }

    /// Stages [`Change::Insert`](nestsig_store::Change::Insert).
    pub fn insert_if_absent(
        &mut self,
        entries: &[Entry],
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let stored_values = self.get_stored_values(entries.iter().map(|entry| &entry.key), true)?;
        self.staged_values.reserve(entries.len());
        let mut values = Vec::with_capacity(entries.len());
        for (entry, stored_value) in entries.iter().zip(stored_values) {
            values.push(match self.get_current_value(&entry.key, stored_value) {
                Some(current) => Some(current.value),
                None if self.update.horizon.refuses_key(&entry.key) => None,
                None => {
                    self.add_record(entry.clone())?;
                    Some(entry.value.clone())
                }
            });
        }
        Ok(values)
    }

    /// Stages [`Change::Erase`](nestsig_store::Change::Erase) and schedules a purge.
    pub fn erase(&mut self, entries: &[Entry]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let stored_values =
            self.get_stored_values(entries.iter().map(|entry| &entry.key), false)?;
        let mut visited_keys = HashSet::new();
        let mut values = Vec::with_capacity(entries.len());
        for (entry, stored_value) in entries.iter().zip(stored_values) {
            let is_first_entry = visited_keys.insert(&entry.key);
            values.push(match self.get_current_value(&entry.key, stored_value) {
                Some(current)
                    if is_first_entry
                        && (current.address.is_some() || current.value != entry.value) =>
                {
                    self.discard_value(&entry.key, &current)?;
                    self.put_record(entry.clone(), true)?;
                    Some(entry.value.clone())
                }
                current => current.map(|current| current.value),
            });
        }
        Ok(values)
    }

    /// Stages [`Change::Expire`](nestsig_store::Change::Expire).
    pub fn expire(&mut self, horizon: Horizon, keys: &[Bytes]) -> Result<(), StoreError> {
        let horizon = self.update.horizon.merge(horizon);
        if horizon != self.update.horizon {
            self.put_record(Entry::new(HORIZON_KEY, horizon.encode()), true)?;
        }
        self.delete(keys)
    }

    /// Stages an unconditional write, for a snapshot or a restore, and schedules the purge of a
    /// value that it replaces.
    pub fn overwrite(&mut self, key: Bytes, value: Bytes) -> Result<(), StoreError> {
        match self.read_value(&key)? {
            Some(current) if current.value == value => Ok(()),
            Some(current) => {
                self.discard_value(&key, &current)?;
                self.put_record(Entry { key, value }, true)
            }
            None => self.add_record(Entry { key, value }),
        }
    }

    /// Like [`Self::overwrite`] without its lookup. The caller must know that the key has no record.
    pub fn add_record(&mut self, entry: Entry) -> Result<(), StoreError> {
        // The deletion of a separate value causes a purge, which no system record needs.
        let is_inline = entry.value.len() < MIN_SEPARATE_VALUE_BYTES || is_system_key(&entry.key);
        self.put_record(entry, is_inline)
    }

    /// Stages the deletion of records. Only the horizon stops their keys from being inserted again.
    pub fn delete(&mut self, keys: &[Bytes]) -> Result<(), StoreError> {
        let records = self.engine.get_column_family(RECORDS_COLUMN_FAMILY)?;
        for (key, stored_value) in keys.iter().zip(self.get_stored_values(keys.iter(), false)?) {
            let Some(current) = self.get_current_value(key, stored_value) else { continue };
            // RocksDB itself compacts the ranges of keys that have many deletions.
            if current.address.is_some() {
                self.discard_value(key, &current)?;
            }
            self.write_batch.delete_cf(records, key);
            self.stage_value(key.clone(), None);
        }
        Ok(())
    }

    /// Stages the fact that keys below `horizon` may be deleted before that horizon is stored.
    pub fn require_horizon(&mut self, horizon: Horizon) {
        self.write_batch.put(REQUIRED_HORIZON_KEY, horizon.encode());
    }

    /// Stages an advance to the horizon of the last committed [`Self::require_horizon`].
    pub fn store_required_horizon(&mut self) -> Result<(), StoreError> {
        self.expire(read_required_horizon(self.engine.as_raw())?, &[])
    }

    /// Stages whether the records include pages of a snapshot that the chain has not reached.
    pub fn mark_partial_snapshot(&mut self, is_partial: bool) {
        self.write_batch.put(PARTIAL_SNAPSHOT_KEY, [is_partial.into()]);
    }

    /// Stages the deletion of the system records and the links, for a store that joins another one.
    pub fn delete_system_records(&mut self) -> Result<(), StoreError> {
        self.replace_chain(&Chain::default());
        let entries = self.engine.scan_records(&[], Some(FIRST_CLIENT_KEY), usize::MAX)?;
        self.delete(&entries.into_iter().map(|entry| entry.key).collect::<Vec<_>>())
    }

    /// Stages the value of [`SETTINGS_KEY`].
    pub fn set_settings(&mut self, settings: Option<Bytes>) -> Result<(), StoreError> {
        match settings {
            Some(value) => self.put_record(Entry::new(SETTINGS_KEY, value), true),
            None => self.delete(&[SETTINGS_KEY.into()]),
        }
    }

    /// Stages `link`, the successor of the last one.
    pub fn push_link(&mut self, link: Link) {
        self.head = link;
        self.update.new_links.push(link);
    }

    /// Stages [`Chain::prune_links`], which takes effect after the batch's last link.
    pub fn prune_links(&mut self, first_kept: Heads) {
        self.update.first_kept = first_kept;
    }

    /// Stages the replacement of all links with those of `chain`.
    pub fn replace_chain(&mut self, chain: &Chain) {
        (self.head, self.update.deletes_all_links) = (Link::default(), true);
        self.update.new_links.clear();
        chain.iterate_links().for_each(|(_, link)| self.push_link(link));
    }

    pub(crate) fn get_head(&self) -> Link {
        self.head
    }

    /// Replaces those of `values`, an earlier result for `entries`, that the batch has changed since.
    pub(crate) fn update_values(&self, entries: &[Entry], values: &mut [Option<Bytes>]) {
        for (entry, value) in entries.iter().zip(values) {
            if let Some(staged) = self.staged_values.get(&entry.key) {
                *value = staged.as_ref().map(|located| located.value.clone());
            }
        }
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
    pub fn commit(mut self, durability: Durability) -> Result<(), StoreError> {
        let Self { engine, staged_values, update, .. } = self;
        engine.check_writable()?;
        if !update.new_links.is_empty() {
            engine.raise_format_version()?;
        }
        engine.purge_queue.push_targets(&mut self.write_batch, &self.purge_targets);
        let rocksdb = engine.as_raw();
        let result = engine.chain_state.write_update(rocksdb, self.write_batch, update, |batch| {
            let write_batch = |batch| engine.write(batch, durability);
            engine.change_log.write_change(rocksdb, batch, staged_values.keys(), write_batch)
        });
        staged_values.keys().for_each(|key| engine.absent_keys.invalidate_key(key));
        result
    }

    fn put_record(&mut self, entry: Entry, is_inline: bool) -> Result<(), StoreError> {
        let Entry { key, value } = entry;
        let records = self.engine.get_column_family(RECORDS_COLUMN_FAMILY)?;
        let address = (!is_inline || decode_pointer(&value).is_some())
            .then(|| self.engine.next_address.fetch_add(value.len() as u64, Ordering::Relaxed));
        if let Some(address) = address {
            let values = self.engine.get_column_family(VALUES_COLUMN_FAMILY)?;
            self.write_batch.put_cf(values, address.to_be_bytes(), &value);
            self.write_batch.put_cf(records, &key, encode_pointer(address));
        } else {
            self.write_batch.put_cf(records, &key, &value);
        }
        self.stage_value(key, Some(LocatedValue { value, address }));
        Ok(())
    }

    fn stage_value(&mut self, key: Bytes, value: Option<LocatedValue>) {
        if key == HORIZON_KEY {
            self.update.horizon = Horizon::decode(value.as_ref().map(|staged| &staged.value[..]));
        } else if key == SETTINGS_KEY {
            self.update.settings = value.as_ref().map(|staged| staged.value.clone());
        }
        self.staged_values.insert(key, value);
    }

    fn discard_value(&mut self, key: &Bytes, value: &LocatedValue) -> Result<(), StoreError> {
        self.purge_targets.insert(match value.address {
            Some(address) => {
                let values = self.engine.get_column_family(VALUES_COLUMN_FAMILY)?;
                self.write_batch.delete_cf(values, address.to_be_bytes());
                PurgeTarget::from_address(address)
            }
            None => PurgeTarget::InlineValue(key.clone()),
        });
        Ok(())
    }

    fn read_value(&self, key: &Bytes) -> Result<Option<LocatedValue>, StoreError> {
        Ok(self.get_current_value(
            key,
            self.get_stored_values([key].into_iter(), true)?.pop().flatten(),
        ))
    }

    fn get_current_value(&self, key: &Bytes, stored: Option<LocatedValue>) -> Option<LocatedValue> {
        self.staged_values.get(key).cloned().unwrap_or(stored)
    }

    fn get_stored_values<'key>(
        &self,
        keys: impl ExactSizeIterator<Item = &'key Bytes>,
        needs_values: bool,
    ) -> Result<Vec<Option<LocatedValue>>, StoreError> {
        let mut values = vec![None; keys.len()];
        let (unresolved_indexes, unresolved_keys): (Vec<_>, Vec<_>) = (keys.enumerate())
            .filter(|(_, key)| !self.engine.absent_keys.contains_key(key))
            .map(|(index, key)| (index, key.clone()))
            .unzip();
        if !unresolved_keys.is_empty() {
            let stored_values = self.engine.locate_records(&unresolved_keys, needs_values)?;
            for (index, value) in unresolved_indexes.into_iter().zip(stored_values) {
                values[index] = value;
            }
        }
        Ok(values)
    }
}
