//! An open RocksDB instance: verified recovery, reads and writes.

use std::io;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use nestsig_chain::{Heads, Link, SETTINGS_KEY};
use nestsig_store::{Entry, FIRST_CLIENT_KEY, HORIZON_KEY, Horizon, Snapshot, StoreError};
use parking_lot::Mutex;
use rocksdb::{
    ColumnFamily, DB, Direction, FlushOptions, IteratorMode, LiveFile, ReadOptions, ReadTier,
    WriteBatch, properties,
};

use crate::absent_keys::AbsentKeys;
use crate::chain_state::ChainState;
use crate::change_log::{CHANGES_COLUMN_FAMILY, ChangeLog};
use crate::corrupt_index::replace_corrupt_indexes;
use crate::damaged_tables::{list_damaged_tables, mark_damaged_table};
use crate::deleted_files::{NewestLog, check_all_files, check_commit_files};
use crate::directory::{
    DirectoryLock, check_no_incomplete_restore, create_directory, remove_leftovers,
};
use crate::layout::{
    LocatedValue, RecordIterator, VALUES_COLUMN_FAMILY, decode_pointer, get_column_family,
    read_snapshot_value, resolve_value,
};
use crate::options::DatabaseOptions;
use crate::orphaned_values::PLACEHOLDER_VALUE;
use crate::purge::{PurgeQueue, PurgeTarget, is_purge_pending};
use crate::recovery::{
    list_column_families, open_read_only, truncate_invalid_tails, verify_first_blocks,
};
use crate::threads::prepare_threads;
use crate::unsynced_log::UnsyncedLog;
use crate::watermark::{
    WATERMARK_FILE_NAME, Watermark, contains_created_store, contains_store, read_watermark,
};
use crate::write_counter::{WriteCounter, decode_integer};
use crate::{OpenError, RECORDS_COLUMN_FAMILY, RecordBatch, RocksConfig};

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OpenMode {
    /// Modifies no file. Writes fail.
    ReadOnly,
    ReadWrite,
    CreateIfMissing,
}

/// The operations of a [`Database`](crate::Database). All of them may block on disk I/O.
pub struct Engine {
    rocksdb: DB,
    pub(crate) directory: PathBuf,
    /// The first failed write. It may be in the log without being in the memtable, so a further
    /// insert could give its key two values.
    write_failure: OnceLock<StoreError>,
    /// The number of RocksDB's background errors at the last check.
    background_error_count: AtomicU64,
    pub(crate) damaged_tables: Mutex<Vec<LiveFile>>,
    /// Whether the latest check of those tables and of the saved blocks has found a problem.
    pub(crate) has_damage: AtomicBool,
    pub(crate) newest_log: NewestLog,
    pub(crate) unsynced_log: UnsyncedLog,
    pub(crate) absent_keys: AbsentKeys,
    pub(crate) column_family_names: Vec<String>,
    pub(crate) watermark: Watermark,
    write_counter: WriteCounter,
    pub(crate) change_log: ChangeLog,
    pub(crate) purge_queue: PurgeQueue,
    /// The address of the next value that is not stored inline.
    pub(crate) next_address: AtomicU64,
    pub(crate) chain_state: ChainState,
    /// Set before compactions are cancelled.
    pub(crate) is_closing: AtomicBool,
    /// Declared last, so that it is released after RocksDB has closed its files.
    _directory_lock: DirectoryLock,
}

impl Engine {
    pub(crate) fn open(
        config: &RocksConfig,
        extra_column_families: &[&str],
        mode: OpenMode,
    ) -> Result<Self, OpenError> {
        let directory = config.directory.as_path();
        let convert_io_error = |error| OpenError::from_io(directory, error);
        let convert_error = |error| OpenError::from_rocksdb(directory, error);
        prepare_threads().map_err(convert_io_error)?;
        check_no_incomplete_restore(directory)?;
        if mode == OpenMode::CreateIfMissing {
            create_directory(directory).map_err(convert_io_error)?;
        } else if !contains_created_store(directory)? {
            return Err(OpenError::Missing { directory: directory.into() });
        }
        let directory_lock = DirectoryLock::acquire(directory)?;
        let column_family_names: Vec<String> = [
            METADATA_COLUMN_FAMILY,
            RECORDS_COLUMN_FAMILY,
            VALUES_COLUMN_FAMILY,
            CHANGES_COLUMN_FAMILY,
        ]
        .iter()
        .chain(extra_column_families)
        .map(ToString::to_string)
        .collect();
        let rocksdb = open_rocksdb(config, &column_family_names, mode)?;
        let engine = Self {
            directory: directory.into(),
            write_failure: OnceLock::new(),
            background_error_count: AtomicU64::new(0),
            damaged_tables: list_damaged_tables(&rocksdb, directory).map_err(convert_error)?.into(),
            has_damage: AtomicBool::new(false),
            newest_log: NewestLog::default(),
            unsynced_log: UnsyncedLog::default(),
            absent_keys: AbsentKeys::new(),
            column_family_names,
            watermark: Watermark::open(&rocksdb, directory).map_err(convert_io_error)?,
            write_counter: WriteCounter::read_from_database(&rocksdb, directory)?,
            change_log: ChangeLog::read_from_database(&rocksdb, directory)
                .map_err(convert_error)?,
            purge_queue: PurgeQueue::read_from_database(&rocksdb).map_err(convert_error)?,
            next_address: read_next_address(&rocksdb).map_err(convert_error)?.into(),
            chain_state: ChainState::default(),
            is_closing: AtomicBool::new(false),
            rocksdb,
            _directory_lock: directory_lock,
        };
        engine.finish_opening(mode).map_err(|error| OpenError::from_store(directory, error))?;
        Ok(engine)
    }

    fn finish_opening(&self, mode: OpenMode) -> Result<(), StoreError> {
        let values = self.get_records(&[HORIZON_KEY.into(), SETTINGS_KEY.into()])?;
        let horizon = Horizon::decode(values[0].as_deref());
        self.chain_state.load_state(&self.rocksdb, horizon, values[1].clone())?;
        if mode == OpenMode::ReadOnly {
            return Ok(());
        }
        // Recovery adds one manifest record per column family, and only one of them covers the count.
        // Every later flush is atomic. With one counted write in such a flush and one in the log, a
        // manifest that loses any of its current records leaves a gap.
        let mut batch = WriteBatch::default();
        if self.write_counter.get_count() == 0 && is_purge_pending(&self.rocksdb)? {
            self.purge_queue.push_targets(&mut batch, &[PurgeTarget::AllInlineValues].into());
        }
        self.write(batch, Durability::Synced)?;
        self.flush()?;
        self.sync()
    }

    /// Returns the RocksDB handle, for reads. Writes must use [`Self::create_batch`].
    pub fn as_raw(&self) -> &DB {
        &self.rocksdb
    }

    /// Returns whether a compaction has met a corrupt block that is still on the disk.
    pub fn is_damaged(&self) -> bool {
        self.has_damage.load(Ordering::Relaxed)
    }

    /// Returns [`RECORDS_COLUMN_FAMILY`] or one of the extra column families.
    pub fn get_column_family(&self, name: &str) -> Result<&ColumnFamily, StoreError> {
        get_column_family(&self.rocksdb, name)
    }

    /// Returns the value of each key.
    pub fn get_records(&self, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let values = self.locate_records(keys, true)?.into_iter();
        Ok(values.map(|located| located.map(|located| located.value)).collect())
    }

    /// Returns the horizon, the settings and the links from `since` on, without values.
    pub fn read_state(&self, since: &Heads) -> Result<Snapshot, StoreError> {
        self.chain_state.read_state(&self.rocksdb, since)
    }

    /// Like [`Self::read_state`], with only the last link.
    pub fn read_head_state(&self) -> Result<Snapshot, StoreError> {
        self.read_state(&Heads::from_iter([Link { sequence: u64::MAX, ..Link::default() }]))
    }

    /// Like [`Self::read_state`], with the value that each of `keys` has in that state.
    pub fn read_snapshot(&self, keys: &[Bytes], since: &Heads) -> Result<Snapshot, StoreError> {
        let (state, records) = self.chain_state.take_snapshot(&self.rocksdb, since)?;
        let values = keys.iter().map(|key| {
            read_snapshot_value(&self.rocksdb, &records, key).map_err(|error| {
                StoreError::UnreadableKey { key: key.clone(), cause: error.to_string() }
            })
        });
        Ok(Snapshot { values: values.collect::<Result<_, _>>()?, ..state })
    }

    /// Returns the records from `start_key` up to but excluding `end_key`, ending with the one at
    /// which they occupy `max_bytes` of memory.
    pub fn scan_records(
        &self,
        start_key: &[u8],
        end_key: Option<&[u8]>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for entry in RecordIterator::new(&self.rocksdb, start_key)? {
            let entry = entry?;
            if byte_count >= max_bytes || end_key.is_some_and(|end_key| *entry.key >= *end_key) {
                break;
            }
            byte_count += size_of::<Entry>() + entry.key.len() + entry.value.len();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Performs [`RecordStore::scan_keys`](nestsig_store::RecordStore::scan_keys).
    pub fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>, StoreError> {
        RecordIterator::new(&self.rocksdb, start_key)?.take_page()
    }

    /// Returns whether a record has a key above the system keys.
    pub fn has_client_records(&self) -> Result<bool, StoreError> {
        Ok(!self.scan_keys(FIRST_CLIENT_KEY)?.is_empty())
    }

    /// Unless `needs_values`, a value with an address is left empty, so its block may be damaged.
    pub(crate) fn locate_records(
        &self,
        keys: &[Bytes],
        needs_values: bool,
    ) -> Result<Vec<Option<LocatedValue>>, StoreError> {
        let records = self.get_column_family(RECORDS_COLUMN_FAMILY)?;
        let versions: Vec<_> = keys.iter().map(|key| self.absent_keys.get_version(key)).collect();
        let results = self.rocksdb.batched_multi_get_cf(records, keys, false);
        let values = keys.iter().zip(versions).zip(results).map(|((key, version), result)| {
            let value = match result {
                Ok(Some(content)) => match decode_pointer(&content) {
                    address @ Some(_) if !needs_values => {
                        Ok(Some(LocatedValue { value: Bytes::new(), address }))
                    }
                    _ => resolve_value(&self.rocksdb, key, &content),
                },
                Ok(None) => Ok(None),
                Err(error) => Err(error.into()),
            };
            let value = value.map_err(|error| StoreError::UnreadableKey {
                key: key.clone(),
                cause: error.to_string(),
            })?;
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
    pub(crate) fn is_absent_in_memory(&self, key: &[u8]) -> Result<bool, StoreError> {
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
    pub(crate) fn write(
        &self,
        batch: WriteBatch,
        durability: Durability,
    ) -> Result<(), StoreError> {
        self.write_counter.write_counted_batch(batch, durability, |batch| {
            self.check_writable()?;
            let result = match durability {
                Durability::Synced => {
                    (self.watermark.commit_batch(&self.rocksdb, batch)).and_then(|()| {
                        check_commit_files(self).map_err(|error| self.save_memtables(&error))
                    })
                }
                Durability::Buffered => {
                    let byte_count = batch.size_in_bytes();
                    (self.rocksdb.write(batch).map_err(Into::into))
                        .map(|()| self.unsynced_log.add_bytes(byte_count))
                }
                Durability::Unlogged => self.rocksdb.write_without_wal(batch).map_err(Into::into),
            };
            result.inspect_err(|error| self.stop_writes(error))
        })
    }

    /// Keeps a release that appends no links from opening the store.
    pub(crate) fn raise_format_version(&self) -> Result<(), StoreError> {
        self.watermark.raise_format_version().inspect_err(|error| self.stop_writes(error))
    }

    /// Deletes the extra column family `name`, and closes the database.
    pub(crate) fn drop_column_family(mut self, name: &str) -> Result<(), StoreError> {
        Ok(self.rocksdb.drop_cf(name)?)
    }

    /// Fails from the first failed write, or other fault that loses writes, until a reopen.
    pub fn check_writable(&self) -> Result<(), StoreError> {
        self.write_failure.get().cloned().map_or(Ok(()), Err)
    }

    fn stop_writes(&self, error: &StoreError) {
        mark_damaged_table(self, error);
        self.write_failure.get_or_init(|| error.clone());
    }

    /// Flushes the records of a log that may be deleted, and returns the error that ends writes.
    fn save_memtables(&self, cause: &io::Error) -> StoreError {
        // Another store in the directory must not receive this one's files.
        if matches!(self.watermark.is_in_directory(&self.directory), Ok(true))
            && let Err(error) = self.flush()
        {
            tracing::error!(%error, "cannot flush the record store");
        }
        StoreError::Unavailable(format!("directory {}: {cause}", self.directory.display()))
    }

    /// Stops writes if a file of the database was deleted.
    pub(crate) fn detect_deleted_files(&self) -> io::Result<()> {
        match self.check_writable().map_or(Ok(()), |()| check_all_files(self)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.stop_writes(&self.save_memtables(&error));
                Err(error)
            }
            result => result,
        }
    }

    /// Stops writes if a failed flush or compaction has stopped RocksDB, which only a write reveals.
    pub(crate) fn detect_background_error(&self) -> Result<(), StoreError> {
        let count = self.rocksdb.property_int_value(properties::BACKGROUND_ERRORS)?.unwrap_or(0);
        if self.background_error_count.swap(count, Ordering::Relaxed) == count {
            return Ok(());
        }
        self.sync()
    }

    /// Keeps every address so far from being used again, even if its value is lost while a key points to it.
    pub(crate) fn retire_addresses(&self) -> Result<(), StoreError> {
        // An open continues after the last value, and nothing deletes this one.
        let address = self.next_address.fetch_add(1, Ordering::Relaxed);
        let mut batch = WriteBatch::default();
        batch.put_cf(
            self.get_column_family(VALUES_COLUMN_FAMILY)?,
            address.to_be_bytes(),
            PLACEHOLDER_VALUE,
        );
        self.write(batch, Durability::Synced)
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
        // The flush deletes the log, whose commit numbers make up for an outdated watermark.
        self.sync_watermark()?;
        Ok(self.rocksdb.flush_cfs_opt(&handles, &FlushOptions::default())?)
    }

    /// Syncs the watermark file if it has changed. A failure stops writes.
    pub(crate) fn sync_watermark(&self) -> Result<(), StoreError> {
        let convert_error = |error| {
            StoreError::Unavailable(format!("cannot sync file {WATERMARK_FILE_NAME}: {error}"))
        };
        self.watermark.sync().map_err(convert_error).inspect_err(|error| self.stop_writes(error))
    }

    /// Syncs the write-ahead log while [`Durability::Buffered`] writes continue. A failure stops writes.
    pub(crate) fn sync_log(&self) -> Result<(), StoreError> {
        self.rocksdb
            .flush_wal(true)
            .map_err(Into::into)
            .inspect_err(|error| self.stop_writes(error))
    }
}

/// Verifies the locked store of `config` before it modifies any file.
fn open_rocksdb(
    config: &RocksConfig,
    column_family_names: &[String],
    mode: OpenMode,
) -> Result<DB, OpenError> {
    let directory = config.directory.as_path();
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let mut options = DatabaseOptions::new(config.cache_bytes);
    if mode == OpenMode::CreateIfMissing && !contains_store(directory)? {
        Watermark::create_file(directory).map_err(convert_io_error)?;
        options.shared.create_if_missing(true);
    } else {
        let watermark = read_watermark(directory)?;
        let mut existing_names = list_column_families(directory)?.into_iter();
        if let Some(name) = existing_names.find(|name| !column_family_names.contains(name)) {
            return Err(OpenError::UnexpectedColumnFamily { directory: directory.into(), name });
        }
        if mode != OpenMode::ReadOnly {
            replace_corrupt_indexes(directory, &options);
        }
        let read_only = open_read_only(directory, &options, watermark)?;
        let damaged_tables = list_damaged_tables(&read_only, directory)
            .map_err(|error| OpenError::from_rocksdb(directory, error))?;
        options.uncompacted_names =
            damaged_tables.into_iter().map(|file| file.column_family_name).collect();
        verify_first_blocks(&read_only, directory, &options.uncompacted_names)?;
        if mode == OpenMode::ReadOnly {
            return Ok(read_only);
        }
        if !options.uncompacted_names.is_empty() {
            options.allow_missing_entries();
        }
        truncate_invalid_tails(directory).map_err(convert_io_error)?;
    }
    remove_leftovers(directory).map_err(convert_io_error)?;
    // Recovery writes the replayed log to synced table files. A record that a crashed process
    // wrote but did not sync is therefore durable before the first read.
    let descriptors = options.build_descriptors(column_family_names);
    DB::open_cf_descriptors(&options.shared, directory, descriptors)
        .map_err(|error| OpenError::from_rocksdb(directory, error))
}

/// It also exceeds every deleted address that a table file still has. Otherwise the loss of a new value's
/// block could reveal an old value in its place.
fn read_next_address(rocksdb: &DB) -> Result<u64, rocksdb::Error> {
    let files = rocksdb.live_files()?.into_iter();
    let last_keys = files
        .filter(|file| file.column_family_name == VALUES_COLUMN_FAMILY)
        .filter_map(|file| file.end_key);
    let flushed_end = last_keys.map(|key| decode_integer(&key) + 1).max().unwrap_or(0);
    let Some(values) = rocksdb.cf_handle(VALUES_COLUMN_FAMILY) else { return Ok(flushed_end) };
    // A seek behind all table files reads none of their blocks, which may be corrupt.
    let mode = IteratorMode::From(&flushed_end.to_be_bytes(), Direction::Forward);
    let last_item = rocksdb.iterator_cf(values, mode).last().transpose()?;
    Ok(last_item.map_or(flushed_end, |(key, _)| decode_integer(&key) + 1))
}
