//! A consistent read-only view of a store that another process may have open.
//!
//! The reader creates and locks `checkpoints/NAME.request`. The owner of the store responds with
//! a RocksDB checkpoint in `checkpoints/NAME.ready`, and deletes both once the lock is released,
//! so a killed reader leaves no erased values behind. Write access to the store's directory is the
//! authorization.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rocksdb::DB;
use rocksdb::checkpoint::Checkpoint;

use super::change_log::{Change, ChangeEntry, iterate_changes, record_backup};
use super::directory::{
    create_directory, has_space_for_recovery, list_files, lock_directory, sync_path,
};
use super::layout::{RecordIterator, read_value};
use super::options::DatabaseOptions;
use super::recovery::open_read_only;
use super::watermark::read_watermark;
use super::{Engine, OpenError};
use crate::StoreError;

pub(super) const CHECKPOINT_DIRECTORY: &str = "checkpoints";
const REQUEST_EXTENSION: &str = "request";
const INCOMPLETE_EXTENSION: &str = "incomplete";
const READY_EXTENSION: &str = "ready";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);
const RESPONSE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const VIEW_CACHE_BYTES: usize = 32 << 20;

pub(super) fn create_checkpoint_directory(store_directory: &Path) -> io::Result<()> {
    create_directory(&store_directory.join(CHECKPOINT_DIRECTORY))
}

/// Creates a checkpoint for each new request, and deletes those of finished readers.
pub(super) fn serve_checkpoint_requests(engine: &Engine) -> io::Result<()> {
    let directory = engine.as_raw().path().join(CHECKPOINT_DIRECTORY);
    let request_paths = list_files(&directory, REQUEST_EXTENSION)?;
    engine.change_log.follow_backups(engine.as_raw().path());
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
                create_checkpoint(engine, &incomplete_path, &ready_path)?
            }
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Ok(())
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
    /// The locked request file, or the lock of a store that no process has open.
    _lock: Option<File>,
}

impl StoreView {
    /// Opens a view with every record that was durable in `directory` before the call.
    pub(crate) fn open(directory: &Path) -> Result<Self, OpenError> {
        let convert_io_error = |error| OpenError::from_io(directory, error);
        let watermark = read_watermark(directory)?;
        let is_disk_full = || matches!(has_space_for_recovery(directory), Ok(false));
        let (view_directory, lock) = match lock_directory(directory) {
            Ok(lock) => (directory.to_owned(), Some(lock)),
            // The owner cannot create a checkpoint. If it does change a file, the view fails.
            Err(OpenError::Locked { .. }) if is_disk_full() => (directory.to_owned(), None),
            Err(OpenError::Locked { .. }) => {
                let (path, lock) = request_checkpoint(directory).map_err(convert_io_error)?;
                (path, Some(lock))
            }
            Err(error) => return Err(error),
        };
        let options = DatabaseOptions::new(VIEW_CACHE_BYTES);
        let rocksdb = open_read_only(&view_directory, &options, watermark)?;
        // The owner may have left log records in the page cache only.
        for path in list_files(&view_directory, "log").map_err(convert_io_error)? {
            sync_path(&path).map_err(convert_io_error)?;
        }
        Ok(Self { rocksdb, _lock: lock })
    }

    /// Opens a view after which the store logs its changes.
    pub(crate) fn open_for_backup(directory: &Path) -> Result<Self, OpenError> {
        read_watermark(directory)?;
        // A full or read-only disk must not prevent this backup. Its next increment is refused.
        let _ = record_backup(directory);
        Self::open(directory)
    }

    pub(crate) fn get_record(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(read_value(&self.rocksdb, key)?.map(|located| located.value))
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

    /// Returns the records in key order.
    pub(crate) fn iterate_records(&self) -> Result<RecordIterator<'_>, StoreError> {
        RecordIterator::new(&self.rocksdb, &[])
    }
}

/// Returns the directory of a new checkpoint, and the lock that keeps it from being deleted.
fn request_checkpoint(store_directory: &Path) -> io::Result<(PathBuf, File)> {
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
        if Instant::now() >= deadline {
            let message = format!(
                "the process that has it open created no checkpoint within {RESPONSE_TIMEOUT:?}"
            );
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        thread::sleep(RESPONSE_POLL_INTERVAL);
    }
    Ok((ready_path, lock))
}
