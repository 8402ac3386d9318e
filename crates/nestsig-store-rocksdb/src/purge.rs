//! Removal of erased values from disk.
//!
//! An overwritten value stays in the log and in table files until a compaction merges it with its
//! tombstone, and RocksDB sets no deadline for that. The schedule and the affected ranges are stored
//! in the database, so a restart neither postpones a purge nor widens it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use nestsig_store::StoreError;
use rocksdb::{
    BottommostLevelCompaction, CompactOptions, DB, IteratorMode, LiveFile, PrefixRange,
    ReadOptions, WriteBatch, properties,
};

use crate::change_log::CHANGES_COLUMN_FAMILY;
use crate::layout::VALUES_COLUMN_FAMILY;
use crate::orphaned_values::delete_orphaned_values;
use crate::write_counter::decode_integer;
use crate::{Durability, Engine, RECORDS_COLUMN_FAMILY};

/// Present if a value was erased after the last purge started.
pub(crate) const PURGE_REQUEST_KEY: &[u8] = b"purge_request";
/// The start time of the next or the unfinished purge, in big-endian Unix milliseconds.
const PURGE_START_KEY: &[u8] = b"purge_start_ms";
/// Followed by a big-endian index. The value is a [`PurgeTarget`].
const QUEUE_KEY_PREFIX: &[u8] = b"purge_queue/";
/// About half of a table file, so that a purge rewrites no file more than twice.
const SEGMENT_BYTES: u64 = 16 << 20;
/// Limits the addresses in memory to about 150 MB.
const SEGMENTS_PER_KEY_SCAN: usize = 64;

/// A part of the database that holds a discarded value.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PurgeTarget {
    /// The index of a range of [`SEGMENT_BYTES`] addresses.
    Segment(u64),
    /// The key of a value that was stored inline.
    InlineValue(Bytes),
    /// Format version 1 did not record which values were erased.
    AllInlineValues,
    /// The deletions in the queued segments may be lost.
    OrphanedValues,
}

impl PurgeTarget {
    pub(crate) fn from_address(address: u64) -> Self {
        Self::Segment(address / SEGMENT_BYTES)
    }

    fn encode(&self) -> Vec<u8> {
        match self {
            Self::Segment(index) => [b"s", &index.to_be_bytes()[..]].concat(),
            Self::InlineValue(key) => [b"k", &key[..]].concat(),
            Self::AllInlineValues => Vec::new(),
            Self::OrphanedValues => b"o".into(),
        }
    }

    fn decode(value: &[u8]) -> Self {
        match value {
            [b's', index @ ..] => Self::Segment(decode_integer(index)),
            [b'k', key @ ..] => Self::InlineValue(Bytes::copy_from_slice(key)),
            b"o" => Self::OrphanedValues,
            _ => Self::AllInlineValues,
        }
    }
}

/// The stored targets of the next purge.
pub(crate) struct PurgeQueue {
    next_index: AtomicU64,
}

impl PurgeQueue {
    pub(crate) fn read_from_database(rocksdb: &DB) -> Result<Self, rocksdb::Error> {
        Ok(Self { next_index: read_queue_end(rocksdb)?.into() })
    }

    /// Adds `targets` and a request for their purge to `batch`.
    pub(crate) fn push_targets(&self, batch: &mut WriteBatch, targets: &BTreeSet<PurgeTarget>) {
        for target in targets {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            batch.put(build_queue_key(index), target.encode());
        }
        if !targets.is_empty() {
            batch.put(PURGE_REQUEST_KEY, []);
        }
    }
}

fn get_address_range(segment: u64) -> RangeInclusive<u64> {
    segment * SEGMENT_BYTES..=(segment + 1) * SEGMENT_BYTES - 1
}

fn build_queue_key(index: u64) -> Vec<u8> {
    [QUEUE_KEY_PREFIX, &index.to_be_bytes()].concat()
}

fn iterate_queue<'db>(
    rocksdb: &'db DB,
    mode: IteratorMode,
) -> impl Iterator<Item = Result<(u64, PurgeTarget), rocksdb::Error>> + use<'db> {
    let mut options = ReadOptions::default();
    options.set_iterate_range(PrefixRange(QUEUE_KEY_PREFIX));
    (rocksdb.iterator_opt(mode, options))
        .map(|item| item.map(|(key, value)| (decode_integer(&key), PurgeTarget::decode(&value))))
}

/// Returns the index after that of the last queued target.
fn read_queue_end(rocksdb: &DB) -> Result<u64, rocksdb::Error> {
    let last_item = iterate_queue(rocksdb, IteratorMode::End).next().transpose()?;
    Ok(last_item.map_or(0, |(index, _)| index + 1))
}

/// Returns whether a purge is requested or unfinished.
pub(crate) fn is_purge_pending(rocksdb: &DB) -> Result<bool, rocksdb::Error> {
    Ok(rocksdb.get(PURGE_REQUEST_KEY)?.is_some() || rocksdb.get(PURGE_START_KEY)?.is_some())
}

impl Engine {
    /// Rewrites the table files that hold erased values, and the extra column families. An open
    /// iterator keeps the values that it can see on disk. Damage outside the column family of
    /// the values postpones only its own part to the next purge.
    pub fn purge(&self) -> Result<(), StoreError> {
        let end_index = read_queue_end(self.as_raw())?;
        self.wait_for_snapshots()?;
        self.flush()?;
        let (mut segments, mut postponed_targets) = (BTreeSet::new(), BTreeSet::new());
        let mut may_have_orphans = false;
        for item in iterate_queue(self.as_raw(), IteratorMode::Start) {
            match item? {
                (index, _) if index >= end_index => break,
                (_, PurgeTarget::Segment(index)) => _ = segments.insert(index),
                (_, PurgeTarget::OrphanedValues) => may_have_orphans = true,
                (_, target) if self.has_damaged_table(RECORDS_COLUMN_FAMILY) => {
                    postponed_targets.insert(target);
                }
                (_, PurgeTarget::InlineValue(key)) => {
                    self.compact_range(RECORDS_COLUMN_FAMILY, Some((&key, &key)))?;
                }
                (_, PurgeTarget::AllInlineValues) => {
                    self.compact_range(RECORDS_COLUMN_FAMILY, None)?;
                }
            }
        }
        let segments = Vec::from_iter(segments);
        // It precedes the search for orphans, since only a compaction marks a further damaged file.
        self.compact_segments(&segments)?;
        if may_have_orphans {
            for chunk in segments.chunks(SEGMENTS_PER_KEY_SCAN) {
                delete_orphaned_values(self, chunk.iter().copied().map(get_address_range))?;
            }
            self.flush()?;
            self.compact_segments(&segments)?;
        }
        self.merge_split_keys()?;
        let mut batch = WriteBatch::default();
        batch.delete_range(build_queue_key(0), build_queue_key(end_index));
        self.purge_queue.push_targets(&mut batch, &postponed_targets);
        let (postponed_names, names): (Vec<_>, Vec<_>) = (self.column_family_names.iter())
            .filter(|name| {
                ![RECORDS_COLUMN_FAMILY, VALUES_COLUMN_FAMILY, CHANGES_COLUMN_FAMILY]
                    .contains(&name.as_str())
            })
            .partition(|name| self.has_damaged_table(name));
        if !postponed_names.is_empty() {
            batch.put(PURGE_REQUEST_KEY, []);
        }
        self.write(batch, Durability::Synced)?;
        names.into_iter().try_for_each(|name| self.compact_range(name, None))
    }

    /// Waits until the current snapshots are released. A compaction would keep the values that they see.
    fn wait_for_snapshots(&self) -> Result<(), StoreError> {
        let rocksdb = self.as_raw();
        let latest_sequence = rocksdb.latest_sequence_number();
        // The property is 0 without a snapshot.
        let read_oldest_sequence =
            || rocksdb.property_int_value("rocksdb.oldest-snapshot-sequence");
        while (1..latest_sequence).contains(&read_oldest_sequence()?.unwrap_or(0)) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    /// Makes the next purge repeat the deletions that a replaced block may have held.
    pub(crate) fn request_orphan_deletion(&self) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        self.purge_queue.push_targets(&mut batch, &[PurgeTarget::OrphanedValues].into());
        self.write(batch, Durability::Synced)
    }

    fn compact_segments(&self, segments: &[u64]) -> Result<(), StoreError> {
        for run in segments.chunk_by(|index, next_index| index + 1 == *next_index) {
            let first = get_address_range(run[0]).start().to_be_bytes();
            let last = get_address_range(run[run.len() - 1]).end().to_be_bytes();
            // A file that is only moved to the last level would keep its deletion markers.
            self.run_compaction(VALUES_COLUMN_FAMILY, Some((&first, &last)), true)?;
        }
        Ok(())
    }

    fn has_damaged_table(&self, column_family_name: &str) -> bool {
        self.damaged_tables.lock().iter().any(|file| file.column_family_name == column_family_name)
    }

    /// Returns the table files below level 0 that can be compacted, by column family, level and key.
    pub(crate) fn list_sorted_tables(&self) -> Result<Vec<LiveFile>, StoreError> {
        let mut files = self.as_raw().live_files()?;
        files.retain(|file| file.level > 0 && !self.has_damaged_table(&file.column_family_name));
        files.sort_by_cached_key(|file| {
            (
                file.column_family_name.clone(),
                file.level,
                file.start_key.clone(),
                file.end_key.clone(),
            )
        });
        Ok(files)
    }

    /// RocksDB moves two files to the last level unmerged if one ends with a key's newer version and
    /// the other starts with its older one.
    fn merge_split_keys(&self) -> Result<(), StoreError> {
        for [file, next_file] in self.list_sorted_tables()?.array_windows() {
            if let Some(key) = file.end_key.as_ref().filter(|_| file.end_key == next_file.start_key)
            {
                self.run_compaction(&file.column_family_name, Some((key, key)), true)?;
            }
        }
        Ok(())
    }

    /// Moves all versions of the keys within the inclusive `bounds`, or of all keys, to the last level.
    pub fn compact_range(
        &self,
        column_family_name: &str,
        bounds: Option<(&[u8], &[u8])>,
    ) -> Result<(), StoreError> {
        self.run_compaction(column_family_name, bounds, bounds.is_none())
    }

    pub(crate) fn run_compaction(
        &self,
        column_family_name: &str,
        bounds: Option<(&[u8], &[u8])>,
        rewrites_last_level: bool,
    ) -> Result<(), StoreError> {
        if self.has_damaged_table(column_family_name) {
            let message = format!("column family {column_family_name:?} has a damaged table file");
            return Err(StoreError::Unavailable(message));
        }
        let rocksdb = self.as_raw();
        let initial_error_count = rocksdb.property_int_value(properties::BACKGROUND_ERRORS)?;
        let mut options = CompactOptions::default();
        // Automatic compactions must continue, or level 0 fills up and stalls inserts.
        options.set_exclusive_manual_compaction(false);
        if rewrites_last_level {
            options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        }
        let (first_key, last_key) = bounds.unzip();
        let column_family = self.get_column_family(column_family_name)?;
        rocksdb.compact_range_cf_opt(column_family, first_key, last_key, &options);

        // RocksDB's C API discards the status of a manual compaction.
        if self.is_closing.load(Ordering::SeqCst) {
            return Err(StoreError::ShutDown);
        }
        if rocksdb.property_int_value(properties::BACKGROUND_ERRORS)? != initial_error_count {
            return Err(StoreError::Unavailable("a compaction failed during the purge".into()));
        }
        Ok(())
    }
}

/// Schedules a requested purge `delay` from now, and runs a scheduled one if it is due.
pub(crate) fn run_due_purge(engine: &Engine, delay: Duration) -> Result<(), StoreError> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let latest_start = now.saturating_add(delay);
    match read_start_time(engine)? {
        Some(start) if start <= now && !engine.has_damaged_table(VALUES_COLUMN_FAMILY) => {
            // An erasure that commits after this deletion requests the next purge.
            delete_metadata(engine, PURGE_REQUEST_KEY)?;
            engine.purge()?;
            tracing::info!(directory = %engine.directory.display(), "purged erased values");
            delete_metadata(engine, PURGE_START_KEY)
        }
        // The clock was set back, or the configured delay was reduced.
        Some(start) if start > latest_start => write_start_time(engine, latest_start),
        None if engine.as_raw().get(PURGE_REQUEST_KEY)?.is_some() => {
            write_start_time(engine, latest_start)
        }
        _ => Ok(()),
    }
}

/// Returns whether the start time of a purge has passed.
pub(crate) fn is_purge_due(engine: &Engine) -> Result<bool, StoreError> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Ok(read_start_time(engine)?.is_some_and(|start| start <= now))
}

fn read_start_time(engine: &Engine) -> Result<Option<Duration>, StoreError> {
    let value = engine.as_raw().get(PURGE_START_KEY)?;
    let start_ms = value.map(|value| value.try_into().map_or(0, u64::from_be_bytes));
    Ok(start_ms.map(Duration::from_millis))
}

fn write_start_time(engine: &Engine, start: Duration) -> Result<(), StoreError> {
    let start_ms = u64::try_from(start.as_millis()).unwrap_or(u64::MAX);
    let mut batch = WriteBatch::default();
    batch.put(PURGE_START_KEY, start_ms.to_be_bytes());
    engine.write(batch, Durability::Synced)
}

fn delete_metadata(engine: &Engine, key: &[u8]) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    batch.delete(key);
    engine.write(batch, Durability::Synced)
}
