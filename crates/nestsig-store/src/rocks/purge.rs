//! Removal of erased values from disk.
//!
//! An overwritten value stays in the log and in table files until a compaction merges it with its
//! tombstone, and RocksDB sets no deadline for that. The schedule is stored in the database, so a
//! restart does not postpone it.

use std::collections::HashSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use rocksdb::{BottommostLevelCompaction, CompactOptions, WriteBatch, properties};

use super::{Durability, Engine};
use crate::StoreError;

/// Present if a value was erased after the last purge started.
pub(super) const PURGE_REQUEST_KEY: &[u8] = b"purge_request";
/// The start time of the next or the unfinished purge, in big-endian Unix milliseconds.
const PURGE_START_KEY: &[u8] = b"purge_start_ms";

impl Engine {
    /// Rewrites every column family without its overwritten and deleted values. An open iterator
    /// or snapshot keeps the values that it can see on disk.
    pub fn purge(&self) -> Result<(), StoreError> {
        let rocksdb = self.as_raw();
        self.flush()?;
        let initial_error_count = rocksdb.property_int_value(properties::BACKGROUND_ERRORS)?;
        let initial_files: HashSet<_> =
            rocksdb.live_files()?.into_iter().map(|file| file.name).collect();

        let mut options = CompactOptions::default();
        // Automatic compactions must continue, or level 0 fills up and stalls inserts.
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        for name in &self.column_family_names {
            let column_family = self.get_column_family(name)?;
            rocksdb.compact_range_cf_opt(column_family, None::<&[u8]>, None::<&[u8]>, &options);
        }

        // RocksDB's C API discards the status of a manual compaction, so its effect is checked.
        if self.is_closing.load(Ordering::SeqCst) {
            return Err(StoreError::ShutDown);
        }
        if rocksdb.property_int_value(properties::BACKGROUND_ERRORS)? != initial_error_count {
            return Err(StoreError::Unavailable("a compaction failed during the purge".into()));
        }
        match rocksdb.live_files()?.into_iter().find(|file| initial_files.contains(&file.name)) {
            Some(file) => Err(StoreError::Unavailable(format!(
                "the purge did not rewrite table file {}",
                file.name
            ))),
            None => Ok(()),
        }
    }
}

/// Schedules a requested purge `delay` from now, and runs a scheduled one if it is due.
pub(super) fn run_due_purge(engine: &Engine, delay: Duration) -> Result<(), StoreError> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let latest_start = now.saturating_add(delay);
    match read_start_time(engine)? {
        Some(start) if start <= now => {
            // An erasure that commits after this deletion requests the next purge.
            delete_metadata(engine, PURGE_REQUEST_KEY)?;
            engine.purge()?;
            tracing::info!(directory = %engine.as_raw().path().display(), "purged erased values");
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
