//! Creates or fills a store from backups.

use std::fs;
use std::path::Path;

use super::file::BackupReader;
use super::{BUFFER_BYTES, BackupError, get_parent_directory};
use crate::rocks::change_log::Change;
use crate::rocks::directory::{create_directory, sync_path};
use crate::rocks::{Database, Durability};
use crate::{Entry, HORIZON_KEY, Horizon, RecordStore, RocksConfig};

const IMPORT_BATCH_ENTRIES: usize = 1024;

/// Creates an embedded store from a full backup followed by its incremental ones, and returns the
/// number of records in those files.
///
/// `store_directory` must be missing or empty. The store appears there atomically, after all files
/// have been verified, so an interrupted restore cannot be mistaken for a complete one.
pub fn restore_backup(
    backup_files: &[impl AsRef<Path>],
    store_directory: &Path,
) -> Result<u64, BackupError> {
    let convert_error = BackupError::from_io(store_directory);
    if store_directory.exists()
        && store_directory.read_dir().map_err(convert_error)?.next().is_some()
    {
        return Err(BackupError::OutputExists { path: store_directory.into() });
    }
    let backup_files: Vec<_> = backup_files.iter().map(AsRef::as_ref).collect();
    check_chain(&backup_files)?;
    let parent_directory = get_parent_directory(store_directory);
    create_directory(parent_directory).map_err(convert_error)?;
    let temporary_directory = tempfile::Builder::new()
        .prefix("incomplete-restore-")
        .tempdir_in(parent_directory)
        .map_err(convert_error)?;
    let staging_directory = temporary_directory.path().join("store");
    let record_count = load_records(&backup_files, &staging_directory)?;
    // `rename` fails if the destination has gained an entry since the check above.
    fs::rename(staging_directory, store_directory).map_err(convert_error)?;
    sync_path(parent_directory).map_err(convert_error)?;
    Ok(record_count)
}

fn check_chain(backup_files: &[&Path]) -> Result<(), BackupError> {
    let mut previous_change: Option<Change> = None;
    for (index, &path) in backup_files.iter().enumerate() {
        let header = BackupReader::open(path).map_err(BackupError::from_io(path))?.header;
        if index == 0 && header.base.is_some() {
            return Err(BackupError::MissingBase { path: path.into() });
        }
        if index > 0 && (header.base.is_none() || header.base != previous_change) {
            return Err(BackupError::WrongBase { path: path.into() });
        }
        previous_change = header.last_change;
    }
    Ok(())
}

/// Resets the retention clock, which would otherwise lag by the age of the backup.
fn decode_horizon(value: Option<&[u8]>) -> Horizon {
    Horizon { clock_ms: 0, ..Horizon::decode(value) }
}

fn load_records(backup_files: &[&Path], directory: &Path) -> Result<u64, BackupError> {
    let database = Database::open_or_create(&RocksConfig::new(directory), &[])?;
    let mut batch = database.create_batch();
    let mut record_count = 0;
    for path in backup_files {
        let convert_error = BackupError::from_io(path);
        let mut reader = BackupReader::open(path).map_err(convert_error)?;
        while let Some((key, value)) = reader.read_record().map_err(convert_error)? {
            record_count += u64::from(key != HORIZON_KEY);
            match value {
                _ if key == HORIZON_KEY => batch.expire(decode_horizon(value.as_deref()), &[])?,
                Some(value) => batch.overwrite(key, value)?,
                None => batch.delete(&[key])?,
            }
            if batch.as_raw_mut().size_in_bytes() >= BUFFER_BYTES {
                batch.commit(Durability::Unlogged)?;
                batch = database.create_batch();
            }
        }
    }
    batch.commit(Durability::Synced)?;
    // It flushes the unlogged writes, and removes the values that a later file has erased.
    database.purge()?;
    Ok(record_count)
}

/// Inserts the records of the full backup `backup_file` into `store`, and returns the record count.
///
/// The whole file is verified before the first insert. An interrupted import can be repeated.
/// File reads block the calling thread.
pub async fn import_backup(
    backup_file: &Path,
    store: &dyn RecordStore,
) -> Result<u64, BackupError> {
    let convert_error = BackupError::from_io(backup_file);
    check_chain(&[backup_file])?;
    let mut reader = BackupReader::open(backup_file).map_err(convert_error)?;
    while reader.read_record().map_err(convert_error)?.is_some() {}

    let mut reader = BackupReader::open(backup_file).map_err(convert_error)?;
    let (mut entries, mut horizon, mut record_count) = (Vec::new(), None, 0);
    while let Some((key, value)) = reader.read_record().map_err(convert_error)? {
        if key == HORIZON_KEY {
            horizon = Some(decode_horizon(value.as_deref()));
        } else if let Some(value) = value {
            entries.push(Entry { key, value });
            record_count += 1;
        }
        if entries.len() == IMPORT_BATCH_ENTRIES {
            import_entries(std::mem::take(&mut entries), store).await?;
        }
    }
    import_entries(entries, store).await?;
    // It goes last, because it would refuse the old records that never expire.
    if let Some(horizon) = horizon {
        store.expire(horizon, Vec::new()).await?;
    }
    Ok(record_count)
}

async fn import_entries(entries: Vec<Entry>, store: &dyn RecordStore) -> Result<(), BackupError> {
    let stored_values = store.insert_if_absent(entries.clone()).await?;
    let mut results = entries.into_iter().zip(stored_values);
    match results.find(|(entry, value)| Some(&entry.value) != value.as_ref()) {
        Some((entry, _)) => Err(BackupError::Conflict { key: entry.key }),
        None => Ok(()),
    }
}
