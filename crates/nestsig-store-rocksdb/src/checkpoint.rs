//! A consistent read-only view of a store that another process may have open.
//!
//! The reader creates and locks `checkpoints/NAME.request`. The owner of the store responds with
//! a RocksDB checkpoint in `checkpoints/NAME.ready`, and deletes both once the lock is released,
//! so a killed reader leaves no erased values behind. Write access to the store's directory is the
//! authorization.
//!
//! An owner that responds holds a lock on `checkpoints/`, and deletes a request that it cannot serve.
//! Without a checkpoint, or the space for one, the reader opens the owner's own files.

use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use bytes::Bytes;
use nestsig_chain::Chain;
use nestsig_store::{Entry, FIRST_CLIENT_KEY, HORIZON_KEY, Horizon, StoreError};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rocksdb::checkpoint::Checkpoint;

use crate::batch::{has_partial_snapshot, read_required_horizon};
use crate::chain_state::read_chain;
use crate::change_log::{Change, ChangeEntry, has_recent_backup, iterate_changes, record_backup};
use crate::damaged_keys::SalvagedKeys;
use crate::directory::{
    create_directory, has_space_for_recovery, list_files, lock_directory, sync_path,
};
use crate::layout::{RecordIterator, read_value};
use crate::options::DatabaseOptions;
use crate::recovery::{list_logs, open_read_only, read_manifest_name, verify_completeness};
use crate::view_database::ViewDatabase;
use crate::watermark::{StoredWatermark, read_watermark};
use crate::{Engine, OpenError};

/// The subdirectory of a store that holds its checkpoints.
pub const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const REQUEST_EXTENSION: &str = "request";
const INCOMPLETE_EXTENSION: &str = "incomplete";
const READY_EXTENSION: &str = "ready";
pub(crate) const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The descriptors that a reader needs besides those of the table files.
const OTHER_FILE_COUNT: u64 = 24;
const VIEW_CACHE_BYTES: usize = 32 << 20;
const PAGE_CHANGE_COUNT: usize = 256;

/// The owner's side of the protocol.
pub(crate) struct CheckpointServer {
    directory: PathBuf,
    _lock: File,
}

impl CheckpointServer {
    pub(crate) fn new(store_directory: &Path) -> io::Result<Self> {
        let directory = store_directory.join(CHECKPOINT_DIRECTORY);
        create_directory(&directory)?;
        let lock = File::open(&directory)?;
        lock.lock()?;
        Ok(Self { directory, _lock: lock })
    }

    /// Creates a checkpoint for each new request, and deletes those of finished readers.
    pub(crate) fn serve_requests(&self, engine: &Engine) -> io::Result<()> {
        let request_paths = list_files(&self.directory, REQUEST_EXTENSION)?;
        engine.change_log.follow_backups(&engine.directory);
        for request_path in request_paths {
            let incomplete_path = request_path.with_extension(INCOMPLETE_EXTENSION);
            let ready_path = request_path.with_extension(READY_EXTENSION);
            remove_directory_if_present(&incomplete_path)?;
            match File::open(&request_path)?.try_lock() {
                Ok(()) => {
                    remove_directory_if_present(&ready_path)?;
                    fs::remove_file(&request_path)?;
                }
                Err(TryLockError::WouldBlock) if ready_path.exists() => {}
                Err(TryLockError::WouldBlock) => {
                    if let Err(error) = create_checkpoint(engine, &incomplete_path, &ready_path) {
                        remove_directory_if_present(&incomplete_path)?;
                        fs::remove_file(&request_path)?;
                        return Err(error);
                    }
                }
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Ok(())
    }
}

fn create_checkpoint(engine: &Engine, incomplete_path: &Path, ready_path: &Path) -> io::Result<()> {
    // RocksDB stages a checkpoint in a sibling directory, which `incomplete_path` also contains.
    fs::create_dir(incomplete_path)?;
    let checkpoint_path = incomplete_path.join("checkpoint");
    Checkpoint::new(engine.as_raw())
        .and_then(|checkpoint| checkpoint.create_checkpoint(&checkpoint_path))
        .map_err(io::Error::other)?;
    // The copied log may end with a write whose sync is still in progress or has failed.
    engine.sync().map_err(io::Error::other)?;
    fs::rename(checkpoint_path, ready_path)
}

fn remove_directory_if_present(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_dir_all(path) } else { Ok(()) }
}

/// The durable records of a store at one point in time.
pub struct StoreView {
    database: ViewDatabase,
    /// Its directory, if that does not change, with the locked request file or the lock of a store that no
    /// process has open.
    snapshot: Option<(PathBuf, File)>,
}

impl StoreView {
    /// Opens a view with every record that was durable in `directory` before the call.
    pub fn open(directory: &Path) -> Result<Self, OpenError> {
        let convert_io_error = |error| OpenError::from_io(directory, error);
        let watermark = read_watermark(directory)?;
        let snapshot = match lock_directory(directory) {
            Ok(lock) => Some((directory.to_owned(), lock)),
            Err(OpenError::Locked { .. }) => {
                request_checkpoint(directory).map_err(convert_io_error)?
            }
            Err(error) => return Err(error),
        };
        let options = DatabaseOptions::new(VIEW_CACHE_BYTES);
        let database = match &snapshot {
            Some((path, _)) => open_and_sync(path, &options, watermark)?,
            None => open_live_directory(directory, options, watermark)?,
        };
        Ok(Self { database, snapshot })
    }

    /// Opens a view after which the store logs its changes.
    pub fn open_for_backup(directory: &Path) -> Result<Self, OpenError> {
        read_watermark(directory)?;
        let was_logging_changes = has_recent_backup(directory);
        // A full or read-only disk must not prevent this backup. Its next increment is refused.
        let _ = record_backup(directory);
        let mut view = Self::open(directory)?;
        if view.snapshot.is_none() && !was_logging_changes {
            // Without a checkpoint, the owner starts logging only at its next poll.
            drop(view);
            thread::sleep(2 * REQUEST_POLL_INTERVAL);
            view = Self::open(directory)?;
        }
        if view.tolerate_error(view.has_partial_snapshot()) == Some(true) {
            return Err(OpenError::IncompleteSnapshot { directory: directory.into() });
        }
        Ok(view)
    }

    /// Release ceed05a4 leaves only the required horizon.
    fn has_partial_snapshot(&self) -> Result<bool, StoreError> {
        let horizon = Horizon::decode(self.get_record(HORIZON_KEY)?.as_deref());
        Ok(self.database.run_read(has_partial_snapshot)?
            || horizon.time_ms < self.database.run_read(read_required_horizon)?.time_ms)
    }

    /// Returns the value of `result`. An error becomes the view's [damage](Self::get_damage).
    pub fn tolerate_error<T>(&self, result: Result<T, StoreError>) -> Option<T> {
        result.map_err(|error| self.database.record_damage(error)).ok()
    }

    /// Returns the first error after which the view may lack records, or has passed fewer checks.
    pub fn get_damage(&self) -> Option<StoreError> {
        self.database.get_damage()
    }

    /// Returns the first reason why a value of the view may be an erased one, or another store's.
    pub fn get_unverified_cause(&self) -> Option<String> {
        self.database.get_unverified_cause()
    }

    /// Adds such a reason, which also counts as [damage](Self::get_damage).
    pub fn record_unverified_cause(&self, cause: String) {
        self.database.record_unverified_cause(cause);
    }

    /// Returns the value of `key`.
    pub fn get_record(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.database.run_read(|rocksdb| read_value(rocksdb, key))?.map(|located| located.value))
    }

    /// Returns the stored horizon, or an earlier one if that is unreadable.
    pub fn read_horizon(&self) -> Option<Bytes> {
        self.tolerate_error(self.get_record(HORIZON_KEY)).unwrap_or_else(|| {
            SalvagedKeys::new(&self.database.get_instance(), self.get_directory(), HORIZON_KEY)
                .read_earlier_value()
        })
    }

    /// Returns the links.
    pub fn read_chain(&self) -> Result<Chain, StoreError> {
        self.database.run_read(read_chain)
    }

    /// Returns one page of keys from `start_key` on.
    pub fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>, StoreError> {
        self.database.run_read(|rocksdb| RecordIterator::new(rocksdb, start_key)?.take_page())
    }

    /// Returns the keys of that page which start with `prefix`. Damage behind them is no error.
    pub fn scan_prefix(&self, prefix: &[u8], start_key: &[u8]) -> Result<Vec<Bytes>, StoreError> {
        self.database.run_read(|rocksdb| {
            let mut keys = Vec::new();
            let result = RecordIterator::new(rocksdb, start_key)?.fill_page(&mut keys);
            match keys.iter().position(|key| !key.starts_with(prefix)) {
                Some(count) => keys.truncate(count),
                None => result?,
            }
            Ok(keys)
        })
    }

    /// Returns the last entry of the log of changes.
    pub fn read_last_change(&self) -> Result<Change, StoreError> {
        self.database.run_read(|rocksdb| Ok(Change::read_last(rocksdb)?))
    }

    /// Returns the first logged changes after number `previous_number`.
    pub fn read_changes(&self, previous_number: u64) -> Result<Vec<ChangeEntry>, StoreError> {
        self.database.run_read(|rocksdb| {
            iterate_changes(rocksdb, previous_number).take(PAGE_CHANGE_COUNT).collect()
        })
    }

    /// Passes each client record to `visit_record` in key order, or the reason why its value is unreadable.
    /// An error that makes it omit keys becomes the view's [damage](Self::get_damage).
    pub fn visit_records<E>(
        &self,
        mut visit_record: impl FnMut(Bytes, Result<Bytes, String>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut last_key: Option<Bytes> = None;
        let get_start_key = |last_key: &Option<Bytes>| {
            last_key.as_ref().map_or(FIRST_CLIENT_KEY.into(), |key| [key, &[0][..]].concat())
        };
        let error = 'scan: loop {
            let instance = self.database.get_instance();
            let entries = match RecordIterator::new(&instance.rocksdb, &get_start_key(&last_key)) {
                Ok(entries) => entries,
                Err(error) => break error,
            };
            for entry in entries {
                let (key, value) = match entry {
                    Ok(Entry { key, value }) => (key, Ok(value)),
                    Err(error) if self.database.replace_table(&error) => continue 'scan,
                    Err(StoreError::UnreadableKey { key, cause }) => (key, Err(cause)),
                    Err(error) => break 'scan error,
                };
                visit_record(last_key.insert(key).clone(), value)?;
            }
            return Ok(());
        };
        self.database.record_damage(error);
        let instance = self.database.get_instance();
        for key in
            SalvagedKeys::new(&instance, self.get_directory(), &get_start_key(&last_key)).flatten()
        {
            // This read fails if the block may hold a later value of the key.
            if let Some(value) = self.get_record(&key).transpose() {
                visit_record(key, value.map_err(|error| error.to_string()))?;
            }
        }
        Ok(())
    }

    /// Returns the view's directory, unless its files may change.
    fn get_directory(&self) -> Option<&Path> {
        self.snapshot.as_ref().map(|(path, _)| path.as_path())
    }
}

fn open_and_sync(
    directory: &Path,
    options: &DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<ViewDatabase, OpenError> {
    let result = open_read_only(directory, options, watermark);
    let is_verified = result.is_ok();
    let database = ViewDatabase::from_open_result(result, directory, options.clone())?;
    if !is_verified && let Err(error) = verify_completeness(&database, directory, watermark) {
        database.record_unverified_cause(error.get_damage().ok_or(error)?);
    }
    // The owner may have left log records in the page cache only.
    (list_logs(directory).and_then(|paths| paths.iter().try_for_each(|path| sync_path(path))))
        .map_err(|error| OpenError::from_io(directory, error))?;
    Ok(database)
}

/// Opens the files of an owner that may be writing. An error describes the store only if no flush
/// or compaction overlapped the attempt.
fn open_live_directory(
    directory: &Path,
    mut options: DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<ViewDatabase, OpenError> {
    // A table file that is open stays readable after a compaction has deleted it.
    let file_limit = raise_file_limit().saturating_sub(OTHER_FILE_COUNT);
    if list_files(directory, "sst").is_ok_and(|paths| paths.len() as u64 <= file_limit) {
        options.shared.set_max_open_files(-1);
    }
    let read_version = || {
        let manifest_path = read_manifest_name(directory).ok().map(|name| directory.join(name));
        let manifest_bytes =
            manifest_path.as_ref().and_then(|path| Some(path.metadata().ok()?.len()));
        (manifest_path, manifest_bytes, list_logs(directory).ok())
    };
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    while Instant::now() < deadline {
        let initial_version = read_version();
        let result = open_and_sync(directory, &options, watermark);
        let is_intact = result.as_ref().is_ok_and(|database| database.get_damage().is_none());
        if is_intact || read_version() == initial_version {
            return result;
        }
    }
    let message = format!(
        "its files changed during every attempt for {RESPONSE_TIMEOUT:?}, and the process that has \
         it open cannot create a checkpoint; free space on its disk"
    );
    Err(OpenError::from_io(directory, io::Error::new(io::ErrorKind::TimedOut, message)))
}

/// Raises the soft `RLIMIT_NOFILE` to the hard one, and returns it, or 0 after an error.
fn raise_file_limit() -> u64 {
    (getrlimit(Resource::RLIMIT_NOFILE))
        .and_then(|(_, limit)| setrlimit(Resource::RLIMIT_NOFILE, limit, limit).map(|()| limit))
        .unwrap_or(0)
}

fn has_checkpoint_server(store_directory: &Path) -> bool {
    File::open(store_directory.join(CHECKPOINT_DIRECTORY))
        .is_ok_and(|directory| matches!(directory.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Returns the directory of a new checkpoint, and the lock that keeps it from being deleted, or
/// `None` if the owner cannot create one.
fn request_checkpoint(store_directory: &Path) -> io::Result<Option<(PathBuf, File)>> {
    if !has_checkpoint_server(store_directory) || !has_space_for_recovery(store_directory)? {
        return Ok(None);
    }
    let file = tempfile::Builder::new()
        .prefix("backup-")
        .tempfile_in(store_directory.join(CHECKPOINT_DIRECTORY))?;
    // The owner of the store must be able to open a request that root has created.
    file.as_file().set_permissions(Permissions::from_mode(0o644))?;
    // The owner deletes unlocked requests, so the file is locked before it gets its final name.
    file.as_file().lock()?;
    let request_path = file.path().with_extension(REQUEST_EXTENSION);
    let lock = file.persist(&request_path)?;

    let ready_path = request_path.with_extension(READY_EXTENSION);
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    while !ready_path.try_exists()? {
        if !request_path.try_exists()? || !has_checkpoint_server(store_directory) {
            return Ok(None);
        }
        if Instant::now() >= deadline {
            let message = format!(
                "the process that has it open created no checkpoint within {RESPONSE_TIMEOUT:?}"
            );
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        thread::sleep(RESPONSE_POLL_INTERVAL);
    }
    Ok(Some((ready_path, lock)))
}
