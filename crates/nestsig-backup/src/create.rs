//! Reads a store that another process may have open. A closed store is locked meanwhile.

use std::collections::BTreeSet;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nestsig_chain::{BackupEvidence, ClusterVersion, SETTINGS_KEY, Settings};
use nestsig_config::files::persist_new_file;
use nestsig_store::{
    Entry, HORIZON_KEY, INTENT_KEY_PREFIX, UNREADABLE_VALUE, is_client_key, is_system_key,
};
use nestsig_store_rocksdb::change_log::Change;
use nestsig_store_rocksdb::checkpoint::StoreView;
use nestsig_store_rocksdb::directory::sync_path;

use crate::encryption::Output;
use crate::file::{BackupHeader, BackupReader, BackupWriter, Completeness};
use crate::{BUFFER_BYTES, BackupError, BackupSource, get_parent_directory};

/// Changed keys are sorted and deduplicated in runs of this many, which bounds the memory.
const MAX_RUN_KEYS: usize = 1 << 20;

/// A backup file that does not exist yet. A bare path converts to an unencrypted one.
pub struct BackupOutput {
    /// The file.
    pub path: PathBuf,
    /// The file with the age identity to which it is encrypted.
    pub identity_file: Option<PathBuf>,
}

impl<P: AsRef<Path> + ?Sized> From<&P> for BackupOutput {
    fn from(path: &P) -> Self {
        Self { path: path.as_ref().into(), identity_file: None }
    }
}

/// Passes each client record that is durable in `source` to `visit_record`, in key order. An unreadable
/// value is [`UNREADABLE_VALUE`], as is one that may be erased, unless `includes_unverified_results`.
/// After any other damage, it fails after the readable records.
pub fn visit_records<E: From<BackupError>>(
    source: impl Into<BackupSource>,
    includes_unverified_results: bool,
    mut visit_record: impl FnMut(Entry) -> Result<(), E>,
) -> Result<(), E> {
    let view = source.into().open_checked_view(StoreView::open)?;
    let find_withholding_cause =
        || view.get_unverified_cause().filter(|_| !includes_unverified_results);
    view.visit_records(|key, value| {
        let value = value.ok().filter(|_| find_withholding_cause().is_none());
        visit_record(Entry::new(key, value.unwrap_or(UNREADABLE_VALUE.into())))
    })?;
    match (find_withholding_cause(), view.get_damage()) {
        (Some(cause), _) => Err(BackupError::UnverifiedResults { cause }.into()),
        (None, Some(cause)) => Err(BackupError::UnreadableKeys { cause }.into()),
        (None, None) => Ok(()),
    }
}

/// Writes every record that is durable in `source` to `output`, with
/// mode 0600, and returns the record count.
///
/// If values are unreadable, it fails with [`BackupError::UnreadableValues`], and writes another file in
/// which their keys have [`UNREADABLE_VALUE`]. After other damage, that file may omit keys, and the
/// error is [`BackupError::PartialOutput`].
pub fn create_backup(
    source: impl Into<BackupSource>,
    output: impl Into<BackupOutput>,
) -> Result<u64, BackupError> {
    write_backup(source, &output.into(), None, |view, write_record| {
        if let Some(horizon) = view.read_horizon() {
            write_record(HORIZON_KEY.into(), Ok(Some(horizon)))?;
        }
        let omits_intents = write_intents(view, write_record)?;
        view.visit_records(|key, value| write_record(key, value.map(Some)))?;
        Ok(omits_intents)
    })
}

/// Writes the readable write intents, from which a recovery tells the records that may be unconfirmed.
/// Returns whether it has omitted one.
fn write_intents(view: &StoreView, write_record: &mut WriteRecord) -> Result<bool, BackupError> {
    let (mut start_key, mut omits_intents) = (INTENT_KEY_PREFIX.to_vec(), false);
    loop {
        let Some(keys) = view.tolerate_error(view.scan_prefix(INTENT_KEY_PREFIX, &start_key))
        else {
            return Ok(true);
        };
        let Some(last_key) = keys.last() else { return Ok(omits_intents) };
        start_key = [last_key, &[0][..]].concat();
        for key in keys {
            match view.tolerate_error(view.get_record(&key)) {
                Some(value) => write_record(key, Ok(value))?,
                None => omits_intents = true,
            }
        }
    }
}

/// Like [`create_backup`], but reads and writes only the records that changed after `base_file`,
/// which it verifies.
pub fn create_incremental_backup(
    source: impl Into<BackupSource>,
    base_file: &Path,
    output: impl Into<BackupOutput>,
) -> Result<u64, BackupError> {
    let output = output.into();
    let create_error = || BackupError::UnusableBase { path: base_file.into() };
    let mut reader = BackupReader::open(base_file, output.identity_file.as_deref())
        .map_err(BackupError::from_io(base_file))?;
    reader.verify_records().map_err(BackupError::from_io(base_file))?;
    if reader.completeness != Completeness::Complete {
        return Err(BackupError::PartialInput { path: base_file.into() });
    }
    // Release 9d3e81e counted no changes, so all of its stores have number 0 in every state.
    let base =
        reader.header.last_change.filter(|change| change.number > 0).ok_or_else(create_error)?;
    write_backup(source, &output, Some(base), |view, write_record| {
        write_changes(view, base, write_record)?.then_some(false).ok_or_else(create_error)
    })
}

/// Takes a key and its value, `None` for a deleted record, or the reason why it is unreadable.
type WriteRecord<'a> =
    dyn FnMut(Bytes, Result<Option<Bytes>, String>) -> Result<(), BackupError> + 'a;

/// Returns whether the change log leads from `base` to the state of `view`.
fn write_changes(
    view: &StoreView,
    base: Change,
    write_record: &mut WriteRecord,
) -> Result<bool, BackupError> {
    let mut write_run = |keys: BTreeSet<Bytes>| {
        keys.into_iter().try_for_each(|key| {
            write_record(key.clone(), view.get_record(&key).map_err(|error| error.to_string()))
        })
    };
    let (mut number, mut keys) = (base.number, BTreeSet::new());
    while let entries =
        view.read_changes(number).map_err(|cause| BackupError::UnreadableChanges { cause })?
        && !entries.is_empty()
    {
        for entry in entries {
            let previous = entry.previous_change;
            if previous.number != number || (number == base.number && previous != base) {
                return Ok(false);
            }
            number += 1;
            keys.extend(entry.into_keys());
            if keys.len() >= MAX_RUN_KEYS {
                write_run(std::mem::take(&mut keys))?;
            }
        }
    }
    write_run(keys)?;
    let last_change =
        view.read_last_change().map_err(|cause| BackupError::UnreadableChanges { cause })?;
    Ok(last_change == base || (number > base.number && number == last_change.number))
}

/// `write_records` returns whether it has omitted a write intent.
fn write_backup(
    source: impl Into<BackupSource>,
    BackupOutput { path: output_file, identity_file }: &BackupOutput,
    base: Option<Change>,
    write_records: impl FnOnce(&StoreView, &mut WriteRecord) -> Result<bool, BackupError>,
) -> Result<u64, BackupError> {
    let convert_error = BackupError::from_io(output_file);
    if output_file.symlink_metadata().is_ok() {
        return Err(BackupError::OutputExists { path: output_file.into() });
    }
    let output_directory = get_parent_directory(output_file);
    let temporary_file = tempfile::Builder::new()
        .prefix("incomplete-backup-")
        .tempfile_in(output_directory)
        .map_err(convert_error)?;
    let source = source.into();
    let confirmed = source.find_confirmed_checkpoint();
    let view = source.open_checked_view(StoreView::open_for_backup)?;
    let output = BufWriter::with_capacity(BUFFER_BYTES, temporary_file.as_file());
    let output = Output::new(output, identity_file.as_deref()).map_err(convert_error)?;
    let header = BackupHeader { base, last_change: view.tolerate_error(view.read_last_change()) };
    let mut writer = BackupWriter::new(output, header).map_err(convert_error)?;
    let (mut record_count, mut unreadable_count, mut first_cause) = (0, 0, None);
    let mut lacks_intents = false;
    let omits_intents = write_records(&view, &mut |key, value| {
        // The settings follow the records, and a restore needs no other system record.
        if is_system_key(&key) && key != HORIZON_KEY && !key.starts_with(INTENT_KEY_PREFIX) {
            return Ok(());
        }
        record_count += u64::from(is_client_key(&key));
        let value = match value {
            Ok(value) => value,
            Err(_) if key == HORIZON_KEY => match view.read_horizon() {
                None => return Ok(()),
                horizon => horizon,
            },
            Err(cause) => {
                lacks_intents |= key.starts_with(INTENT_KEY_PREFIX);
                unreadable_count += 1;
                first_cause.get_or_insert(cause);
                Some(Bytes::from_static(UNREADABLE_VALUE))
            }
        };
        writer.write_record(&key, value.as_deref()).map_err(convert_error)
    })?;

    let settings = view.tolerate_error(view.get_record(SETTINGS_KEY)).flatten();
    ClusterVersion::check_settings(settings.as_deref())?;
    let chain = view.tolerate_error(view.read_chain());
    let key_error = view.get_damage();
    let (chain, lacks_intents) = (chain.unwrap_or_default(), lacks_intents || omits_intents);
    let is_confirmed = confirmed.is_some_and(|confirmed| confirmed.heads == chain.get_heads());
    let evidence = BackupEvidence { is_complete: key_error.is_none(), is_confirmed, lacks_intents };
    let settings = Settings::create_restored_value(settings, &chain, evidence);
    writer.write_record(SETTINGS_KEY, Some(&settings)).map_err(convert_error)?;
    let unverified_cause = view.get_unverified_cause();
    let completeness = match (&unverified_cause, &key_error) {
        (Some(_), _) => Completeness::Unverified,
        (None, Some(_)) => Completeness::OmitsKeys,
        (None, None) => Completeness::Complete,
    };
    writer.write_trailer(completeness).map_err(convert_error)?;
    temporary_file.as_file().sync_all().map_err(convert_error)?;
    let path = match (&key_error, &first_cause) {
        (None, None) => output_file.into(),
        _ => output_file.with_added_extension("partial"),
    };
    persist_new_file(temporary_file, &path).map_err(BackupError::from_io(&path))?;
    sync_path(output_directory).map_err(convert_error)?;
    match (key_error, first_cause) {
        (Some(cause), _) => Err(BackupError::PartialOutput { path, cause, unverified_cause }),
        (None, Some(cause)) => Err(BackupError::UnreadableValues { path, unreadable_count, cause }),
        (None, None) => Ok(record_count),
    }
}
