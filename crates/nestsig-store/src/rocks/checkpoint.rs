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
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rocksdb::DB;
use rocksdb::checkpoint::Checkpoint;

use super::batch::read_required_horizon;
use super::change_log::{Change, ChangeEntry, has_recent_backup, iterate_changes, record_backup};
use super::damaged_keys::SalvagedKeys;
use super::directory::{
    create_directory, has_space_for_recovery, list_files, lock_directory, sync_path,
};
use super::layout::{RecordIterator, read_value};
use super::options::DatabaseOptions;
use super::recovery::{list_logs, open_read_only, read_manifest_name};
use super::watermark::{StoredWatermark, read_watermark};
use super::{Engine, OpenError};
use crate::{Entry, FIRST_CLIENT_KEY, HORIZON_KEY, Horizon, StoreError};

pub(crate) const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const REQUEST_EXTENSION: &str = "request";
const INCOMPLETE_EXTENSION: &str = "incomplete";
const READY_EXTENSION: &str = "ready";
pub(super) const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The descriptors that a reader needs besides those of the table files.
const OTHER_FILE_COUNT: u64 = 24;
const VIEW_CACHE_BYTES: usize = 32 << 20;

/// The owner's side of the protocol.
pub(super) struct CheckpointServer {
    directory: PathBuf,
    _lock: File,
}

impl CheckpointServer {
    pub(super) fn new(store_directory: &Path) -> io::Result<Self> {
        let directory = store_directory.join(CHECKPOINT_DIRECTORY);
        create_directory(&directory)?;
        let lock = File::open(&directory)?;
        lock.lock()?;
        Ok(Self { directory, _lock: lock })
    }

    /// Creates a checkpoint for each new request, and deletes those of finished readers.
    pub(super) fn serve_requests(&self, engine: &Engine) -> io::Result<()> {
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
pub(crate) struct StoreView {
    rocksdb: DB,
    /// Its directory, if that does not change, with the locked request file or the lock of a store that no
    /// process has open.
    snapshot: Option<(PathBuf, File)>,
}

impl StoreView {
    /// Opens a view with every record that was durable in `directory` before the call.
    pub(crate) fn open(directory: &Path) -> Result<Self, OpenError> {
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
        let rocksdb = match &snapshot {
            Some((path, _)) => open_and_sync(path, &options, watermark)?,
            None => open_live_directory(directory, options, watermark)?,
        };
        Ok(Self { rocksdb, snapshot })
    }

    /// Opens a view after which the store logs its changes.
    pub(crate) fn open_for_backup(directory: &Path) -> Result<Self, OpenError> {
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
        match view
            .has_required_horizon()
            .map_err(|error| OpenError::from_store(directory, error))?
        {
            true => Ok(view),
            false => Err(OpenError::IncompleteSnapshot { directory: directory.into() }),
        }
    }

    fn has_required_horizon(&self) -> Result<bool, StoreError> {
        let horizon = Horizon::decode(self.get_record(HORIZON_KEY)?.as_deref());
        Ok(horizon.time_ms >= read_required_horizon(&self.rocksdb)?.time_ms)
    }

    pub(crate) fn get_record(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(read_value(&self.rocksdb, key)?.map(|located| located.value))
    }

    pub(crate) fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>, StoreError> {
        RecordIterator::new(&self.rocksdb, start_key)?.take_page()
    }

    pub(crate) fn read_last_change(&self) -> Result<Change, StoreError> {
        Ok(Change::read_last(&self.rocksdb)?)
    }

    pub(crate) fn iterate_changes(
        &self,
        previous_number: u64,
    ) -> impl Iterator<Item = Result<ChangeEntry, StoreError>> {
        iterate_changes(&self.rocksdb, previous_number)
    }

    /// Passes each client record to `visit_record` in key order, or the reason why its value is unreadable.
    /// Returns the first error that has made it omit keys.
    pub(crate) fn visit_records<E>(
        &self,
        mut visit_record: impl FnMut(Bytes, Result<Bytes, String>) -> Result<(), E>,
    ) -> Result<Option<StoreError>, E> {
        let mut last_key = None;
        let mut entries = match RecordIterator::new(&self.rocksdb, FIRST_CLIENT_KEY) {
            Ok(entries) => entries,
            Err(error) => return Ok(Some(error)),
        };
        let error = loop {
            let (key, value) = match entries.next() {
                None => return Ok(None),
                Some(Ok(Entry { key, value })) => (key, Ok(value)),
                Some(Err(StoreError::UnreadableKey { key, cause })) => (key, Err(cause)),
                Some(Err(error)) => break error,
            };
            visit_record(last_key.insert(key).clone(), value)?;
        };
        let start_key = last_key.map_or(FIRST_CLIENT_KEY.into(), |key| [&key, &[0][..]].concat());
        let directory = self.snapshot.as_ref().map(|(path, _)| path.as_path());
        for key in SalvagedKeys::new(&self.rocksdb, directory, &start_key).flatten() {
            // This read fails if the block may hold a later value of the key.
            if let Some(value) = self.get_record(&key).transpose() {
                visit_record(key, value.map_err(|error| error.to_string()))?;
            }
        }
        Ok(Some(error))
    }
}

fn open_and_sync(
    directory: &Path,
    options: &DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<DB, OpenError> {
    let rocksdb = open_read_only(directory, options, watermark)?;
    // The owner may have left log records in the page cache only.
    (list_logs(directory).and_then(|paths| paths.iter().try_for_each(|path| sync_path(path))))
        .map_err(|error| OpenError::from_io(directory, error))?;
    Ok(rocksdb)
}

/// Opens the files of an owner that may be writing. An error describes the store only if no flush
/// or compaction overlapped the attempt.
fn open_live_directory(
    directory: &Path,
    mut options: DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<DB, OpenError> {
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
        if result.is_ok() || read_version() == initial_version {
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
