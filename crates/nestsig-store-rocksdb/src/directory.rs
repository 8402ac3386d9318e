//! File system operations on a store directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use nestsig_store::DiskUsage;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use crate::OpenError;
use crate::checkpoint::CHECKPOINT_DIRECTORY;
use crate::watermark::WATERMARK_FILE_NAME;

/// Starts the name of the subdirectory in which a restore builds the store.
pub const RESTORE_PREFIX: &str = "incomplete-restore-";
/// Lists the files that a restore moves. It is outside that subdirectory, which an operator may delete.
pub const RESTORE_LIST_NAME: &str = "NESTSIG_RESTORE";
/// Starts the name of a subdirectory in which recovery presents a log to RocksDB.
pub(crate) const LOG_COPY_PREFIX: &str = "log-copy-";

/// Deletes what interrupted operations left in the locked `directory`, since no purge reaches it.
pub fn remove_leftovers(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let has_prefix = |prefix| entry.file_name().to_string_lossy().starts_with(prefix);
        if has_prefix(RESTORE_PREFIX) || has_prefix(LOG_COPY_PREFIX) {
            fs::remove_dir_all(entry.path())?;
        } else if entry.file_name() == RESTORE_LIST_NAME {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Returns the subdirectories and the file list of the restores in `directory` that have not finished.
pub fn list_incomplete_restores(directory: &Path) -> io::Result<Vec<PathBuf>> {
    // A restore moves the watermark last.
    if !directory.try_exists()? || directory.join(WATERMARK_FILE_NAME).try_exists()? {
        return Ok(Vec::new());
    }
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| {
        let name = entry.file_name();
        name == RESTORE_LIST_NAME || name.to_string_lossy().starts_with(RESTORE_PREFIX)
    });
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

/// Keeps the result of an interrupted restore from being opened, or replaced by an empty store.
pub(crate) fn check_no_incomplete_restore(directory: &Path) -> Result<(), OpenError> {
    match list_incomplete_restores(directory) {
        Ok(paths) if paths.is_empty() => Ok(()),
        Ok(_) => Err(OpenError::IncompleteRestore { directory: directory.into() }),
        Err(error) => Err(OpenError::from_io(directory, error)),
    }
}

/// Durably creates `directory` and its missing ancestors with mode 0700.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing: Vec<_> = directory.ancestors().take_while(|path| !path.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    missing.into_iter().filter_map(Path::parent).try_for_each(sync_path)
}

/// Syncs a file, or the entries of a directory.
pub fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Locks `directory` exclusively until the returned handle is dropped.
///
/// RocksDB's own lock covers neither the watermark file nor a read-only open.
pub fn lock_directory(directory: &Path) -> Result<File, OpenError> {
    let handle = File::open(directory).map_err(|error| OpenError::from_io(directory, error))?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked { directory: directory.into() }),
        Err(TryLockError::Error(error)) => Err(OpenError::from_io(directory, error)),
    }
}

/// The result of [`lock_directory`], for a process that may fork.
pub struct DirectoryLock(File);

impl DirectoryLock {
    /// Performs [`lock_directory`].
    pub fn acquire(directory: &Path) -> Result<Self, OpenError> {
        lock_directory(directory).map(Self)
    }
}

impl Drop for DirectoryLock {
    /// Closing the file would keep the lock while a forked child still shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Returns the paths in `directory` that end in `extension`.
pub(crate) fn list_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    Ok(paths)
}

/// Returns RocksDB's files with `extension`, from oldest to newest. Their names are decimal numbers.
pub(crate) fn list_numbered_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths = list_files(directory, extension)?;
    paths.retain(|path| parse_file_number(path).is_some());
    paths.sort_by_key(|path| parse_file_number(path));
    Ok(paths)
}

pub(crate) fn parse_file_number(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.parse().ok()
}

/// Returns whether the file system can hold the table files that recovery creates from the
/// write-ahead logs in `directory` and in a database below it, and a copy of the latter, which is a Raft
/// log that awaits its conversion. It needs blocks, inodes and quota.
pub fn has_space_for_recovery(directory: &Path) -> io::Result<bool> {
    /// Covers the manifest, the options file and the first writes to the new log.
    const MARGIN_BYTES: u64 = 16 << 20;
    /// The files that recovery and the first flush create in two databases.
    const REQUIRED_INODES: u32 = 32;

    let entries = fs::read_dir(directory)?.flatten();
    let subdirectories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    let nested_files = subdirectories
        .flat_map(|entry| {
            ["log", "sst"].map(|extension| list_numbered_files(&entry.path(), extension))
        })
        .flatten()
        .flatten();
    let files = list_numbered_files(directory, "log")?.into_iter().chain(nested_files);
    let file_bytes: u64 =
        files.flat_map(|path| path.metadata()).map(|metadata| metadata.len()).sum();
    let required_bytes = file_bytes + MARGIN_BYTES;
    let statistics = nix::sys::statvfs::statvfs(directory)?;
    // A file system without a limit on inodes reports a total of 0.
    let has_inodes =
        statistics.files() == 0 || statistics.files_available() >= REQUIRED_INODES.into();
    Ok(has_inodes
        && measure_file_system(directory)?.0 >= required_bytes
        && !refuses_new_files(directory))
}

/// `statvfs` does not show a user's quota.
fn refuses_new_files(directory: &Path) -> bool {
    use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    (tempfile::tempfile_in(directory).and_then(|mut file| file.write_all(&[0]))).is_err_and(
        |error| matches!(error.kind(), StorageFull | QuotaExceeded | ReadOnlyFilesystem),
    )
}

/// Makes everything durable that a later read of the logs in `directory` returns. Needs no space.
pub(crate) fn sync_logs(directory: &Path) -> io::Result<()> {
    for path in list_numbered_files(directory, "log")? {
        let file = File::open(path)?;
        file.sync_data()?;
        // After an earlier sync has failed, Linux keeps its unwritten pages and marks them as clean.
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
    }
    sync_path(directory)
}

/// Measures the store in `directory`. Blocks for one system call per file.
pub fn measure_disk_usage(directory: &Path) -> io::Result<DiskUsage> {
    let (free_bytes, capacity_bytes) = measure_file_system(directory)?;
    Ok(DiskUsage {
        size_bytes: sum_file_sizes(directory),
        free_bytes: Some(free_bytes),
        capacity_bytes: Some(capacity_bytes),
    })
}

/// Returns the available and the total number of bytes.
fn measure_file_system(directory: &Path) -> io::Result<(u64, u64)> {
    let statistics = nix::sys::statvfs::statvfs(directory)?;
    let block_counts = [statistics.blocks_available(), statistics.blocks()];
    Ok(block_counts
        .map(|count| (u128::from(count) * u128::from(statistics.fragment_size())) as u64)
        .into())
}

/// Skips files that are deleted meanwhile, and checkpoints, which are hard links.
fn sum_file_sizes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    (entries.filter(|entry| entry.file_name() != CHECKPOINT_DIRECTORY))
        .filter_map(|entry| {
            let metadata = entry.metadata().ok()?;
            Some(if metadata.is_dir() { sum_file_sizes(&entry.path()) } else { metadata.len() })
        })
        .sum()
}
