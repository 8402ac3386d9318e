//! The subdirectory in which a restore builds a store, and the move out of it.
//!
//! The store's directory may be the root of a volume, so the files move one by one. The watermark goes
//! last, because no store opens without it. A list of the files is durable before the first one moves,
//! and outlives them: a repeat deletes the files in that list, and no others.

use std::collections::HashSet;
use std::fs::{self, DirEntry, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nestsig_store_rocksdb::checkpoint::CHECKPOINT_DIRECTORY;
use nestsig_store_rocksdb::directory::{
    RESTORE_LIST_NAME, RESTORE_PREFIX, list_incomplete_restores, remove_leftovers, sync_path,
};
use nestsig_store_rocksdb::watermark::WATERMARK_FILE_NAME;

pub(crate) fn create_staging_directory(store_directory: &Path) -> io::Result<PathBuf> {
    Ok(tempfile::Builder::new().prefix(RESTORE_PREFIX).tempdir_in(store_directory)?.keep())
}

/// Moves the closed store in `staging_directory` to its parent `store_directory`, except for the empty
/// directory of checkpoints, which an open creates.
pub(crate) fn move_store(staging_directory: &Path, store_directory: &Path) -> io::Result<()> {
    let (watermark, others): (Vec<_>, Vec<_>) = (list_entries(staging_directory)?.into_iter())
        .filter(|entry| entry.file_name() != CHECKPOINT_DIRECTORY)
        .partition(|entry| entry.file_name() == WATERMARK_FILE_NAME);
    let mut file_list = File::create_new(store_directory.join(RESTORE_LIST_NAME))?;
    for entry in &others {
        // Some of RocksDB's files are unsynced, and a power loss could change their description.
        sync_path(&entry.path())?;
        writeln!(file_list, "{}", describe_file(entry)?)?;
    }
    file_list.sync_all()?;
    drop(file_list);
    [staging_directory, store_directory].into_iter().try_for_each(sync_path)?;
    for entries in [others, watermark] {
        for entry in entries {
            fs::rename(entry.path(), store_directory.join(entry.file_name()))?;
        }
        sync_path(store_directory)?;
    }
    // The store is complete, and deletes what remains when it is opened.
    let _ = remove_leftovers(store_directory);
    Ok(())
}

/// Deletes what incomplete restores have left in the locked `store_directory`. Returns false, and
/// deletes nothing, if it holds anything else.
pub(crate) fn remove_incomplete_store(store_directory: &Path) -> io::Result<bool> {
    let leftovers = list_incomplete_restores(store_directory)?;
    let list_path = store_directory.join(RESTORE_LIST_NAME);
    let list = if leftovers.contains(&list_path) { fs::read(list_path)? } else { Vec::new() };
    let listed_files: HashSet<_> =
        String::from_utf8_lossy(&list).lines().map(str::to_owned).collect();
    let mut entries = list_entries(store_directory)?;
    entries.retain(|entry| entry.file_name() != "lost+found" && !leftovers.contains(&entry.path()));
    for entry in &entries {
        if !listed_files.contains(&describe_file(entry)?) {
            return Ok(false);
        }
    }
    entries.iter().try_for_each(|entry| fs::remove_file(entry.path()))?;
    sync_path(store_directory)?;
    remove_leftovers(store_directory)?;
    Ok(true)
}

fn list_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    fs::read_dir(directory)?.collect()
}

/// Returns what a rename keeps, and what distinguishes the file from another store's of the same name.
fn describe_file(entry: &DirEntry) -> io::Result<String> {
    let (name, metadata) = (entry.file_name(), entry.metadata()?);
    Ok(format!("{name:?} {} {}.{:09}", metadata.len(), metadata.mtime(), metadata.mtime_nsec()))
}

#[cfg(test)]
mod tests {
    use nestsig_store::testing::read_files;
    use nestsig_store_rocksdb::{OpenError, RocksConfig, RocksStore};

    use super::*;

    /// Moves every file of a new store except its watermark, and returns the staging directory.
    fn interrupt_move(store_directory: &Path) -> PathBuf {
        let staging_directory = create_staging_directory(store_directory).unwrap();
        RocksStore::create(&staging_directory).unwrap();
        // A file cannot be renamed to the name of a directory.
        let watermark_path = store_directory.join(WATERMARK_FILE_NAME);
        fs::create_dir(&watermark_path).unwrap();
        move_store(&staging_directory, store_directory).unwrap_err();
        fs::remove_dir(watermark_path).unwrap();
        assert!(store_directory.join("CURRENT").exists());
        staging_directory
    }

    #[test]
    fn incomplete_store_is_never_opened_and_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let staging_directory = interrupt_move(directory.path());
        fs::remove_dir_all(staging_directory).unwrap();
        let open_error = RocksStore::open(RocksConfig::new(directory.path())).err();
        for error in [open_error, RocksStore::create(directory.path()).err()] {
            assert!(matches!(error, Some(OpenError::IncompleteRestore { .. })), "{error:?}");
        }
        assert!(remove_incomplete_store(directory.path()).unwrap());
        assert!(list_entries(directory.path()).unwrap().is_empty());
    }

    #[test]
    fn other_file_prevents_every_deletion() {
        for name in ["notes.txt", "CURRENT", WATERMARK_FILE_NAME] {
            let directory = tempfile::tempdir().unwrap();
            interrupt_move(directory.path());
            fs::write(directory.path().join(name), "not from the restore").unwrap();
            let files = read_files(directory.path());
            assert!(!remove_incomplete_store(directory.path()).unwrap(), "{name}");
            assert!(read_files(directory.path()) == files, "{name}");
        }
    }
}
