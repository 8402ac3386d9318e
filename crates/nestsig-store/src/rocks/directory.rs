//! File system operations on a store directory.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use super::OpenError;
use super::checkpoint::CHECKPOINT_DIRECTORY;
use crate::DiskUsage;

/// Durably creates `directory` and its missing ancestors with mode 0700.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing: Vec<_> = directory.ancestors().take_while(|path| !path.exists()).collect();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    missing.into_iter().filter_map(Path::parent).try_for_each(sync_path)
}

/// Syncs a file, or the entries of a directory.
pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Locks `directory` exclusively until the returned handle is dropped.
///
/// RocksDB's own lock covers neither the watermark file nor a read-only open.
pub(super) fn lock_directory(directory: &Path) -> Result<File, OpenError> {
    let handle = File::open(directory).map_err(|error| OpenError::from_io(directory, error))?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked { directory: directory.into() }),
        Err(TryLockError::Error(error)) => Err(OpenError::from_io(directory, error)),
    }
}

/// Returns the paths in `directory` that end in `extension`.
pub(super) fn list_files(directory: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension));
    Ok(paths)
}

/// Returns whether the file system can hold the table files that recovery creates from the
/// write-ahead log.
pub fn has_space_for_recovery(directory: &Path) -> io::Result<bool> {
    /// Covers the manifest, the options file and the first writes to the new log.
    const MARGIN_BYTES: u64 = 16 << 20;

    let mut required_bytes = MARGIN_BYTES;
    for path in list_files(directory, "log")? {
        required_bytes += path.metadata()?.len();
    }
    Ok(measure_file_system(directory)?.0 >= required_bytes)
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
