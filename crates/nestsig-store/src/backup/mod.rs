//! Online backup and restore of a RocksDB store.
//!
//! A backup holds only the current value of each record. Unlike a copy of the table files, it
//! contains neither erased values that await a purge nor the Raft state of a replicated member.

mod file;

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use self::file::{BackupReader, BackupWriter};
use crate::rocks::checkpoint::StoreView;
use crate::rocks::directory::{create_directory, sync_path};
use crate::rocks::{Database, Durability};
use crate::{Entry, OpenError, RecordStore, RocksConfig, StoreError, is_reserved_key};

const BUFFER_BYTES: usize = 1 << 20;
const IMPORT_BATCH_ENTRIES: usize = 1024;

/// A failed backup or restore.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BackupError {
    #[error("{path} already exists and is never overwritten")]
    OutputExists { path: PathBuf },
    #[error("the store already holds a different value for key {key:?}")]
    Conflict { key: Bytes },
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Writes every record that is durable in `store_directory` to the new file `output_file`, with
/// mode 0600, and returns the record count.
///
/// A store that another process has open stays available. A closed store is locked meanwhile.
pub fn create_backup(store_directory: &Path, output_file: &Path) -> Result<u64, BackupError> {
    let convert_error = |error| BackupError::Io { path: output_file.into(), error };
    if output_file.symlink_metadata().is_ok() {
        return Err(BackupError::OutputExists { path: output_file.into() });
    }
    let output_directory = get_parent_directory(output_file);
    let temporary_file = tempfile::Builder::new()
        .prefix("incomplete-backup-")
        .tempfile_in(output_directory)
        .map_err(convert_error)?;
    let output = BufWriter::with_capacity(BUFFER_BYTES, temporary_file.as_file());
    let mut writer = BackupWriter::new(output).map_err(convert_error)?;

    let view = StoreView::open(store_directory)?;
    let mut record_count = 0;
    for entry in view.iterate_records()? {
        let Entry { key, value } = entry?;
        if !is_reserved_key(&key) {
            writer.write_record(&key, &value).map_err(convert_error)?;
            record_count += 1;
        }
    }

    writer.write_trailer().map_err(convert_error)?;
    temporary_file.as_file().sync_all().map_err(convert_error)?;
    temporary_file.persist_noclobber(output_file).map_err(|error| convert_error(error.error))?;
    sync_path(output_directory).map_err(convert_error)?;
    Ok(record_count)
}

/// Creates an embedded store from `backup_file`, and returns the record count.
///
/// `store_directory` must be missing or empty. The store appears there atomically, after the whole
/// backup has been verified, so an interrupted restore cannot be mistaken for a complete one.
pub fn restore_backup(backup_file: &Path, store_directory: &Path) -> Result<u64, BackupError> {
    let convert_error = |error| BackupError::Io { path: store_directory.into(), error };
    if store_directory.exists()
        && store_directory.read_dir().map_err(convert_error)?.next().is_some()
    {
        return Err(BackupError::OutputExists { path: store_directory.into() });
    }
    let parent_directory = get_parent_directory(store_directory);
    create_directory(parent_directory).map_err(convert_error)?;
    let temporary_directory = tempfile::Builder::new()
        .prefix("incomplete-restore-")
        .tempdir_in(parent_directory)
        .map_err(convert_error)?;
    let staging_directory = temporary_directory.path().join("store");
    let record_count = load_records(backup_file, &staging_directory)?;
    // `rename` fails if the destination has gained an entry since the check above.
    fs::rename(staging_directory, store_directory).map_err(convert_error)?;
    sync_path(parent_directory).map_err(convert_error)?;
    Ok(record_count)
}

fn load_records(backup_file: &Path, directory: &Path) -> Result<u64, BackupError> {
    let convert_error = |error| BackupError::Io { path: backup_file.into(), error };
    let mut reader = open_backup(backup_file).map_err(convert_error)?;
    let database = Database::open_or_create(&RocksConfig::new(directory), &[])?;
    let mut batch = database.create_batch();
    let mut record_count = 0;
    while let Some(entry) = reader.read_record().map_err(convert_error)? {
        batch.overwrite(entry.key, entry.value)?;
        record_count += 1;
        if batch.as_raw_mut().size_in_bytes() >= BUFFER_BYTES {
            batch.commit(Durability::Unlogged)?;
            batch = database.create_batch();
        }
    }
    batch.start_branch()?;
    batch.commit(Durability::Synced)?;
    database.flush()?;
    // Advances the watermark past the restored records.
    database.sync()?;
    Ok(record_count)
}

/// Inserts the records of `backup_file` into `store`, and returns the record count.
///
/// The whole file is verified before the first insert. An interrupted import can be repeated.
/// File reads block the calling thread.
pub async fn import_backup(
    backup_file: &Path,
    store: &dyn RecordStore,
) -> Result<u64, BackupError> {
    let convert_error = |error| BackupError::Io { path: backup_file.into(), error };
    let mut reader = open_backup(backup_file).map_err(convert_error)?;
    let mut record_count = 0;
    while reader.read_record().map_err(convert_error)?.is_some() {
        record_count += 1;
    }

    let mut reader = open_backup(backup_file).map_err(convert_error)?;
    let mut entries = Vec::new();
    while let Some(entry) = reader.read_record().map_err(convert_error)? {
        entries.push(entry);
        if entries.len() == IMPORT_BATCH_ENTRIES {
            import_entries(std::mem::take(&mut entries), store).await?;
        }
    }
    import_entries(entries, store).await?;
    Ok(record_count)
}

async fn import_entries(entries: Vec<Entry>, store: &dyn RecordStore) -> Result<(), BackupError> {
    let stored_values = store.insert_if_absent(entries.clone()).await?;
    match entries
        .into_iter()
        .zip(stored_values)
        .find(|(entry, value)| Some(&entry.value) != value.as_ref())
    {
        Some((entry, _)) => Err(BackupError::Conflict { key: entry.key }),
        None => Ok(()),
    }
}

fn open_backup(backup_file: &Path) -> io::Result<BackupReader<BufReader<File>>> {
    BackupReader::new(BufReader::with_capacity(BUFFER_BYTES, File::open(backup_file)?))
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
