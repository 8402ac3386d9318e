//! Table files that a compaction could not read.
//!
//! RocksDB refuses all writes after such a compaction, and would repeat it after each reopen. An
//! empty file `NUMBER.damaged` therefore marks the table file. After each open, the compactions of its
//! column family are suspended until it has been read without an error, and only reads of the damaged block
//! fail. A purge of values cannot wait, so it [replaces](crate::corrupt_block) their corrupt blocks,
//! and an open [rebuilds](crate::corrupt_index) their indexes.
//!
//! While a file is marked, the store sets `nestsig_store_damaged` and logs an error every 10 s.
//!
//! | Operation | Corrupt block of values | Other corrupt block |
//! |---|---|---|
//! | Purge | Moves the block to `NUMBER-OFFSET.block`, which may hold erased values. Deleting that ends the log's error. Purges stop at over 64 such files, or if the block cannot be read at all. | Continues |
//! | Backup | Writes `OUTPUT.partial`. After its restore, the calls with the block's IDs fail. | The same, but the file may omit IDs, even expired ones. A corrupt log of changes needs a full backup. |
//! | Export | Omits the block's records, and exits with 1 | The same |
//! | Retention | Keeps the block's records | Keeps all records between its first and last key, if it holds keys |
//!
//! A backup or export omits that whole range too if the disk returns an error or is full, or after 8 corrupt blocks
//! of keys. Both also read a store whose damage prevents its start, and rebuild the indexes of up to 512 MiB of
//! table files in memory. Calls fail for the IDs whose erasure a lost block may have held, and another store's
//! table file counts as missing.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use nestsig_store::StoreError;
use rocksdb::{DB, LiveFile, ReadOptions};

use crate::Engine;
use crate::corrupt_block::{CorruptBlock, evict_cached_pages, list_saved_blocks};
use crate::layout::VALUES_COLUMN_FAMILY;
use crate::purge::is_purge_due;

pub(crate) const MARKER_EXTENSION: &str = "damaged";
/// More corrupt blocks than this suggest a fault of the device, which may return the right bytes later.
const MAX_SAVED_BLOCK_COUNT: usize = 64;

/// Returns the marked table files of `rocksdb`.
pub(crate) fn list_damaged_tables(
    rocksdb: &DB,
    directory: &Path,
) -> Result<Vec<LiveFile>, rocksdb::Error> {
    let mut files = rocksdb.live_files()?;
    files.retain(|file| get_marker_path(directory, file).exists());
    Ok(files)
}

/// Marks the table file that `write_error` names. A live file is complete, so its read has failed.
pub(crate) fn mark_damaged_table(engine: &Engine, write_error: &StoreError) {
    let (files, message) =
        (engine.as_raw().live_files().unwrap_or_default(), write_error.to_string());
    for file in files.iter().filter(|file| message.contains(&file.name)) {
        let path = get_marker_path(&engine.directory, file);
        if let Err(error) = File::create(&path) {
            tracing::warn!(%error, path = %path.display(), "cannot mark a damaged table file");
        }
    }
}

/// Reads the marked files again, and resumes compactions if all are readable. Returns what is still damaged.
pub(crate) fn verify_damaged_tables(engine: &Engine) -> Result<Vec<String>, StoreError> {
    let (mut files, mut problems) = (engine.damaged_tables.lock().clone(), Vec::new());
    for file in &mut files {
        match repair_table(engine, file) {
            Ok(()) => {}
            Err(StoreError::ShutDown) => return Ok(Vec::new()),
            Err(error) => problems.push(format!(
                "compactions and purges of column family {:?} are suspended: {error}",
                file.column_family_name
            )),
        }
    }
    if problems.is_empty() {
        for file in files.drain(..) {
            let column_family = engine.get_column_family(&file.column_family_name)?;
            engine
                .as_raw()
                .set_options_cf(column_family, &[("disable_auto_compactions", "false")])?;
            tracing::info!(name = file.name, "a table file of the record store is readable again");
        }
    }
    *engine.damaged_tables.lock() = files;
    let saved_paths = list_saved_blocks(&engine.directory).map_err(convert_io_error)?;
    problems.extend(
        (saved_paths.iter()).map(|path| format!("a corrupt block was moved to {}", path.display())),
    );
    Ok(problems)
}

/// Reads the key range of `file`, and replaces the corrupt blocks that keep a due purge from starting.
fn repair_table(engine: &Engine, file: &mut LiveFile) -> Result<(), StoreError> {
    let directory = &engine.directory;
    let mut result = read_table_range(engine, file);
    // A block takes two steps.
    for _ in 0..2 * MAX_SAVED_BLOCK_COUNT {
        let Some(block) = result.as_ref().err().and_then(CorruptBlock::parse_error) else { break };
        if file.column_family_name != VALUES_COLUMN_FAMILY
            || !is_purge_due(engine)?
            || list_saved_blocks(directory).map_err(convert_io_error)?.len() > MAX_SAVED_BLOCK_COUNT
        {
            break;
        }
        evict_cached_pages(&block.table_path).map_err(convert_io_error)?;
        if read_table_range(engine, file) == result {
            // The range of one file also covers others.
            File::create(block.table_path.with_extension(MARKER_EXTENSION))
                .map_err(convert_io_error)?;
            engine.retire_addresses()?;
            engine.request_orphan_deletion()?;
            block.replace_with_empty_block(directory).map_err(convert_io_error)?;
        }
        result = read_table_range(engine, file);
    }
    result
}

fn convert_io_error(error: io::Error) -> StoreError {
    StoreError::Unavailable(format!("cannot replace a corrupt block: {error}"))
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
    directory.join(file.name.trim_start_matches('/')).with_extension(MARKER_EXTENSION)
}
