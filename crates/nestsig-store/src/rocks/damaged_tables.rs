//! Table files that a compaction could not read.
//!
//! RocksDB refuses all writes after such a compaction, and would repeat it after each reopen. An
//! empty file `NUMBER.damaged` therefore marks the table file. While it exists, purges and the
//! compactions of its column family are suspended, and only reads of the damaged block fail.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use rocksdb::{DB, LiveFile, ReadOptions};

use super::Engine;
use crate::StoreError;

/// Returns the marked table files of `rocksdb`.
pub(super) fn list_damaged_tables(
    rocksdb: &DB,
    directory: &Path,
) -> Result<Vec<LiveFile>, rocksdb::Error> {
    let mut files = rocksdb.live_files()?;
    files.retain(|file| get_marker_path(directory, file).exists());
    Ok(files)
}

/// Marks the table file that `write_error` names. A live file is complete, so its read has failed.
pub(super) fn mark_damaged_table(engine: &Engine, write_error: &StoreError) {
    let (files, message) =
        (engine.as_raw().live_files().unwrap_or_default(), write_error.to_string());
    for file in files.iter().filter(|file| message.contains(&file.name)) {
        let path = get_marker_path(&engine.directory, file);
        if let Err(error) = File::create(&path) {
            tracing::warn!(%error, path = %path.display(), "cannot mark a damaged table file");
        }
    }
}

/// Reads the marked files again. Logs those that still fail, and otherwise resumes compactions.
pub(super) fn verify_damaged_tables(engine: &Engine) -> Result<(), StoreError> {
    let mut files = engine.damaged_tables.lock().clone();
    let mut is_damaged = false;
    for file in &mut files {
        match read_table_range(engine, file) {
            Ok(()) => {}
            Err(StoreError::ShutDown) => return Ok(()),
            Err(error) => {
                is_damaged = true;
                tracing::error!(
                    %error,
                    "a table file of the record store is damaged; calls that need the block fail, \
                     and erased values stay on disk until the store is restored or the member emptied"
                );
            }
        }
    }
    if !is_damaged {
        for file in files.drain(..) {
            let column_family = engine.get_column_family(&file.column_family_name)?;
            engine
                .as_raw()
                .set_options_cf(column_family, &[("disable_auto_compactions", "false")])?;
            // A marker that stays only repeats this verification after the next start.
            let _ = fs::remove_file(get_marker_path(&engine.directory, &file));
            tracing::info!(name = file.name, "a table file of the record store is readable again");
        }
    }
    *engine.damaged_tables.lock() = files;
    Ok(())
}

/// Reads the key range of `file`, and advances its `start_key`, so a repeat starts at the damage.
fn read_table_range(engine: &Engine, file: &mut LiveFile) -> Result<(), StoreError> {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    #[expect(
        deprecated,
        reason = "a compaction also reads the blocks that a range deletion covers"
    )]
    options.set_ignore_range_deletions(true);
    let column_family = engine.get_column_family(&file.column_family_name)?;
    let mut cursor = engine.as_raw().raw_iterator_cf_opt(column_family, options);
    cursor.seek(file.start_key.as_deref().unwrap_or_default());
    while let Some(key) = cursor.key().filter(|key| Some(*key) <= file.end_key.as_deref()) {
        if engine.is_closing.load(Ordering::SeqCst) {
            return Err(StoreError::ShutDown);
        }
        file.start_key = Some(key.into());
        cursor.next();
    }
    Ok(cursor.status()?)
}

fn get_marker_path(directory: &Path, file: &LiveFile) -> PathBuf {
    directory.join(file.name.trim_start_matches('/')).with_extension("damaged")
}
