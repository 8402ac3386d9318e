//! An open RocksDB instance: verified recovery, reads and writes.

use std::fs::File;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use rocksdb::{ColumnFamily, DB, FlushOptions, ReadOptions, ReadTier, WriteBatch};

use super::absent_keys::AbsentKeys;
use super::directory::{create_directory, lock_directory};
use super::options::{build_descriptors, build_options};
use super::recovery::{list_column_families, open_read_only, truncate_invalid_logs};
use super::watermark::{Watermark, contains_database, read_watermark};
use super::write_marker::WriteMarker;
use super::{OpenError, RecordBatch, RocksConfig};
use crate::StoreError;

/// The column family that maps record keys to values, both unmodified.
pub const RECORDS_COLUMN_FAMILY: &str = "records";
/// The column family of this layer's own state.
const METADATA_COLUMN_FAMILY: &str = rocksdb::DEFAULT_COLUMN_FAMILY_NAME;

/// The failures that a completed write survives. Every completed write is visible to reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Survives power loss, as do all earlier `Buffered` writes. It becomes visible only after the
    /// sync has succeeded.
    Synced,
    /// Survives a process crash.
    Buffered,
    /// Is lost in a crash before the next flush. For data that another log can reproduce.
    Unlogged,
}

/// The operations of a [`Database`](super::Database). All of them may block on disk I/O.
pub struct Engine {
    rocksdb: DB,
    pub(super) absent_keys: AbsentKeys,
    pub(super) column_family_names: Vec<String>,
    pub(super) watermark: Watermark,
    write_marker: WriteMarker,
    /// Set before compactions are cancelled.
    pub(super) is_closing: AtomicBool,
    /// Declared last, so that it is released after RocksDB has closed its files.
    _directory_lock: File,
}

impl Engine {
    pub(super) fn open(
        config: &RocksConfig,
        extra_column_families: &[&str],
    ) -> Result<Self, OpenError> {
        let directory = config.directory.as_path();
        let convert_io_error = |error| OpenError::from_io(directory, error);
        create_directory(directory).map_err(convert_io_error)?;
        let directory_lock = lock_directory(directory)?;
        Watermark::create_if_new(directory).map_err(convert_io_error)?;
        let synced_commit = read_watermark(directory)?;

        let column_family_names: Vec<String> = [METADATA_COLUMN_FAMILY, RECORDS_COLUMN_FAMILY]
            .iter()
            .chain(extra_column_families)
            .map(ToString::to_string)
            .collect();
        let mut options = build_options(config.cache_bytes);
        if synced_commit == 0 && !contains_database(directory) {
            options.create_if_missing(true);
        } else {
            let mut existing_names = list_column_families(directory)?.into_iter();
            if let Some(name) = existing_names.find(|name| !column_family_names.contains(name)) {
                return Err(OpenError::UnexpectedColumnFamily {
                    directory: directory.into(),
                    name,
                });
            }
            open_read_only(directory, &options, synced_commit)?;
            truncate_invalid_logs(directory).map_err(convert_io_error)?;
        }

        // Recovery writes the replayed log to synced table files. A record that a crashed process
        // wrote but did not sync is therefore durable before the first read.
        let descriptors = build_descriptors(&column_family_names, &options);
        let rocksdb = DB::open_cf_descriptors(&options, directory, descriptors)
            .map_err(|error| OpenError::from_rocksdb(directory, error))?;
        let watermark = Watermark::open(&rocksdb).map_err(convert_io_error)?;
        let write_marker = WriteMarker::read_from_database(&rocksdb, directory)?;
        Ok(Self {
            rocksdb,
            absent_keys: AbsentKeys::new(),
            column_family_names,
            watermark,
            write_marker,
            is_closing: AtomicBool::new(false),
            _directory_lock: directory_lock,
        })
    }

    /// Returns the RocksDB handle, for reads. Writes must use [`Self::create_batch`].
    pub fn as_raw(&self) -> &DB {
        &self.rocksdb
    }

    /// Returns [`RECORDS_COLUMN_FAMILY`] or one of the extra column families.
    pub fn get_column_family(&self, name: &str) -> Result<&ColumnFamily, StoreError> {
        self.rocksdb
            .cf_handle(name)
            .ok_or_else(|| StoreError::Unavailable(format!("column family {name:?} is not open")))
    }

    /// Returns the value of each key.
    pub fn get_records(&self, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let records = self.get_column_family(RECORDS_COLUMN_FAMILY)?;
        let versions: Vec<_> = keys.iter().map(|key| self.absent_keys.get_version(key)).collect();
        let results = self.rocksdb.batched_multi_get_cf(records, keys, false);
        let values = keys.iter().zip(versions).zip(results).map(|((key, version), result)| {
            let value = result?.as_deref().map(Bytes::copy_from_slice);
            if value.is_none() {
                self.absent_keys.insert_key(key, version);
            }
            Ok(value)
        });
        values.collect()
    }

    /// Returns whether memtables and cached blocks prove that `key` has no record. Does no I/O.
    ///
    /// There is no batched form, because RocksDB's `MultiGet` reads data blocks at every read tier.
    pub(super) fn is_absent_in_memory(&self, key: &[u8]) -> Result<bool, StoreError> {
        let records = self.get_column_family(RECORDS_COLUMN_FAMILY)?;
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::BlockCache);
        let version = self.absent_keys.get_version(key);
        // Only "not found" is conclusive: without I/O, RocksDB may report an uncached key as found
        // with an empty value (`GetContext::MarkKeyMayExist`).
        let is_absent = matches!(self.rocksdb.get_pinned_cf_opt(records, key, &options), Ok(None));
        if is_absent {
            self.absent_keys.insert_key(key, version);
        }
        Ok(is_absent)
    }

    /// Starts an atomic batch of record changes. The caller must commit or drop one batch before
    /// it creates the next, because the checks for existing keys take no lock.
    pub fn create_batch(&self) -> RecordBatch<'_> {
        RecordBatch::new(self)
    }

    /// Applies `batch` atomically. After an error its outcome is unknown until the database is
    /// reopened. Only a [`RecordBatch`] may write records, because it maintains `absent_keys`.
    pub(super) fn write(
        &self,
        batch: WriteBatch,
        durability: Durability,
    ) -> Result<(), StoreError> {
        self.write_marker.write_marked_batch(batch, durability, |batch| match durability {
            Durability::Synced => self.watermark.commit_batch(&self.rocksdb, batch),
            Durability::Buffered => Ok(self.rocksdb.write(batch)?),
            Durability::Unlogged => Ok(self.rocksdb.write_without_wal(batch)?),
        })
    }

    /// Makes all earlier [`Durability::Buffered`] writes durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        self.write(WriteBatch::default(), Durability::Synced)
    }

    /// Makes all earlier writes durable by flushing every memtable to a table file.
    pub fn flush(&self) -> Result<(), StoreError> {
        let names = self.column_family_names.iter();
        let handles: Vec<_> =
            names.map(|name| self.get_column_family(name)).collect::<Result<_, _>>()?;
        Ok(self.rocksdb.flush_cfs_opt(&handles, &FlushOptions::default())?)
    }
}
