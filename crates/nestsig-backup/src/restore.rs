//! Creates or fills a store from backups.

use std::fs::{self, Permissions};
use std::iter;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nestsig_chain::{BackupEvidence, Chain, SETTINGS_KEY, Settings};
use nestsig_store::{Entry, HORIZON_KEY, Horizon, UNREADABLE_VALUE, is_client_key, is_system_key};
use nestsig_store_postgres::{PostgresConfig, PostgresImport};
use nestsig_store_rocksdb::change_log::Change;
use nestsig_store_rocksdb::directory::{create_directory, lock_directory};
use nestsig_store_rocksdb::{Database, Durability, OpenError, RocksConfig};

use crate::file::Completeness;
use crate::staging::{create_staging_directory, move_store, remove_incomplete_store};
use crate::{BUFFER_BYTES, BackupError, BackupInput};

const IMPORT_BATCH_ENTRIES: usize = 1024;

/// Creates an embedded store from a full backup followed by its incremental ones, and returns the
/// number of records in those files.
///
/// `store_directory` must be missing or empty, and may be the root of a volume. An interrupted
/// restore cannot be mistaken for a complete one, and can be repeated.
pub fn restore_backup(
    input: impl Into<BackupInput>,
    store_directory: &Path,
) -> Result<u64, BackupError> {
    let input = input.into();
    let record_count = verify_complete_chain(&input)?;
    create_store(&input, &[], store_directory).map(|()| record_count)
}

/// The result of [`restore_partial_backup`].
#[derive(Debug, PartialEq, Eq)]
pub struct PartialRestore {
    /// The number of records in the files.
    pub record_count: u64,
    /// The files whose values became [`UNREADABLE_VALUE`], because they may have been erased.
    pub withheld_paths: Vec<PathBuf>,
}

/// Like [`restore_backup`], but accepts a backup that omits keys.
pub fn restore_partial_backup(
    input: impl Into<BackupInput>,
    store_directory: &Path,
) -> Result<PartialRestore, BackupError> {
    let input = input.into();
    let (record_count, completeness) = verify_chain(&input)?;
    let withheld_paths: Vec<_> = iter::zip(input.paths.clone(), completeness)
        .filter(|(_, completeness)| {
            *completeness == Completeness::Unverified && !input.includes_unverified_results
        })
        .map(|(path, _)| path)
        .collect();
    create_store(&input, &withheld_paths, store_directory)?;
    Ok(PartialRestore { record_count, withheld_paths })
}

fn create_store(
    input: &BackupInput,
    withheld_paths: &[PathBuf],
    store_directory: &Path,
) -> Result<(), BackupError> {
    let convert_error = BackupError::from_io(store_directory);
    create_directory(store_directory).map_err(convert_error)?;
    let output_exists = || BackupError::OutputExists { path: store_directory.into() };
    let _lock = lock_directory(store_directory).map_err(|error| match error {
        OpenError::Locked { .. } => output_exists(),
        error => error.into(),
    })?;
    if !remove_incomplete_store(store_directory).map_err(convert_error)? {
        return Err(output_exists());
    }
    // The root of a volume may belong to another user.
    let _ = fs::set_permissions(store_directory, Permissions::from_mode(0o700));
    let staging_directory = create_staging_directory(store_directory).map_err(convert_error)?;
    let result = load_records(input, withheld_paths, &staging_directory)
        .and_then(|()| move_store(&staging_directory, store_directory).map_err(convert_error));
    if result.is_err() {
        // A repeat deletes whatever remains.
        let _ = remove_incomplete_store(store_directory);
    }
    result
}

/// Checks that `input` is an intact full backup followed by its intact incremental ones, none of which
/// omits keys, and returns the number of records in them.
pub fn verify_backups(input: impl Into<BackupInput>) -> Result<u64, BackupError> {
    verify_complete_chain(&input.into())
}

fn verify_complete_chain(input: &BackupInput) -> Result<u64, BackupError> {
    let (record_count, completeness) = verify_chain(input)?;
    match completeness.iter().position(|completeness| *completeness != Completeness::Complete) {
        None => Ok(record_count),
        Some(index) => Err(BackupError::PartialInput { path: input.paths[index].clone() }),
    }
}

/// Returns the number of records, and the completeness of each file.
fn verify_chain(input: &BackupInput) -> Result<(u64, Vec<Completeness>), BackupError> {
    let mut completeness = Vec::new();
    let (mut previous_change, mut record_count): (Option<Change>, _) = (None, 0);
    for (index, path) in input.paths.iter().enumerate() {
        let mut reader = input.open_reader(path)?;
        record_count += reader.verify_records().map_err(BackupError::from_io(path))?;
        let header = reader.header;
        if index == 0 && header.base.is_some() {
            return Err(BackupError::MissingBase { path: path.into() });
        }
        if index > 0 && (header.base.is_none() || header.base != previous_change) {
            return Err(BackupError::WrongBase { path: path.into() });
        }
        previous_change = header.last_change;
        completeness.push(reader.completeness);
    }
    Ok((record_count, completeness))
}

/// Returns the settings that a backup of release 21bc6881 or earlier implies.
fn create_unknown_settings() -> Bytes {
    Settings::create_restored_value(None, &Chain::default(), BackupEvidence::default())
}

fn load_records(
    input: &BackupInput,
    withheld_paths: &[PathBuf],
    directory: &Path,
) -> Result<(), BackupError> {
    let database = Database::open_or_create(&RocksConfig::new(directory), &[])?;
    let mut batch = database.create_batch();
    // Apart from system keys, no key above this one has a record yet, which spares a full backup all lookups.
    let mut max_key = Bytes::new();
    for path in &input.paths {
        let is_withheld = withheld_paths.contains(path);
        let convert_error = BackupError::from_io(path);
        let mut reader = input.open_reader(path)?;
        batch.set_settings(Some(create_unknown_settings()))?;
        while let Some((key, value)) = reader.read_record().map_err(convert_error)? {
            let is_new = !is_system_key(&key) && key > max_key;
            if is_new {
                max_key = key.clone();
            }
            let value = match value {
                Some(_) if is_withheld && !is_system_key(&key) => Some(UNREADABLE_VALUE.into()),
                value => value,
            };
            match value {
                _ if key == SETTINGS_KEY => batch.set_settings(value)?,
                _ if key == HORIZON_KEY => batch.expire(Horizon::decode(value.as_deref()), &[])?,
                Some(value) if is_new => batch.add_record(Entry { key, value })?,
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
    Ok(database.purge()?)
}

/// Makes the PostgreSQL database of `config` hold exactly the records of the single full backup in
/// `input`, and returns the record count.
///
/// Nothing changes unless the whole file is intact and has every record of the database. An
/// interrupted import leaves a store that nothing opens, and can be repeated. File reads block the
/// calling thread.
pub async fn import_backup(
    input: impl Into<BackupInput>,
    config: PostgresConfig,
) -> Result<u64, BackupError> {
    let input = &input.into();
    get_single_path(input)?;
    let record_count = verify_complete_chain(input)?;
    let import = PostgresImport::connect(config).await?;
    check_existing_records(input, &import).await?;
    import.start_import().await?;
    let (horizon, settings) = visit_batches(input, async |entries| {
        let stored_values = import.insert_entries(entries).await?;
        iter::zip(entries, stored_values)
            .try_for_each(|(entry, value)| check_value(entry, value.as_ref()))
    })
    .await?;
    check_record_count(import.count_records().await?, record_count)?;
    import.finish_import(horizon, settings).await?;
    Ok(record_count)
}

fn get_single_path(input: &BackupInput) -> Result<&Path, BackupError> {
    match &input.paths[..] {
        [path] => Ok(path),
        _ => Err(BackupError::IncrementalImport),
    }
}

/// Fails unless inserts alone can make the records of `import` equal to those of `input`.
async fn check_existing_records(
    input: &BackupInput,
    import: &PostgresImport,
) -> Result<(), BackupError> {
    let (stored_count, horizon) = (import.count_records().await?, import.read_horizon().await?);
    if stored_count == 0 && horizon == Horizon::default() {
        return Ok(());
    }
    let mut matching_count = 0;
    visit_batches(input, async |entries| {
        for (entry, value) in iter::zip(entries, import.read_values(entries).await?) {
            if value.is_some() || horizon.refuses_key(&entry.key) {
                check_value(entry, value.as_ref())?;
                matching_count += u64::from(is_client_key(&entry.key));
            }
        }
        Ok(())
    })
    .await?;
    check_record_count(stored_count, matching_count)
}

fn check_value(entry: &Entry, stored_value: Option<&Bytes>) -> Result<(), BackupError> {
    if stored_value != Some(&entry.value) {
        return Err(BackupError::Conflict { key: entry.key.clone() });
    }
    Ok(())
}

fn check_record_count(actual: u64, expected: u64) -> Result<(), BackupError> {
    if actual != expected {
        return Err(BackupError::OtherRecords { expected, actual });
    }
    Ok(())
}

/// Passes the client records and write intents of the full backup `input` to `visit_batch`, and returns its
/// horizon and settings.
async fn visit_batches(
    input: &BackupInput,
    mut visit_batch: impl AsyncFnMut(&[Entry]) -> Result<(), BackupError>,
) -> Result<(Option<Horizon>, Bytes), BackupError> {
    let path = get_single_path(input)?;
    let convert_error = BackupError::from_io(path);
    let mut reader = input.open_reader(path)?;
    let (mut entries, mut horizon, mut settings) = (Vec::new(), None, None);
    while let Some((key, value)) = reader.read_record().map_err(convert_error)? {
        if key == HORIZON_KEY {
            horizon = Some(Horizon::decode(value.as_deref()));
        } else if key == SETTINGS_KEY {
            settings = value;
        } else if let Some(value) = value {
            entries.push(Entry { key, value });
        }
        if entries.len() == IMPORT_BATCH_ENTRIES {
            visit_batch(&std::mem::take(&mut entries)).await?;
        }
    }
    visit_batch(&entries).await?;
    Ok((horizon, settings.unwrap_or_else(create_unknown_settings)))
}
