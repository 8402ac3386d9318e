//! Verification that the write-ahead log and the table files still hold every synced commit.
//!
//! The check uses a read-only open, because a writable one deletes a corrupt log together with the
//! intact records after the damage.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rocksdb::{DB, Options};
use tempfile::TempDir;

use super::OpenError;
use super::directory::list_files;
use super::options::build_descriptors;
use super::watermark::read_commit_number;
use super::write_marker::WriteMarker;

// From RocksDB's `db/log_format.h`. A header is a checksum (4 bytes), a length (2) and a type (1).
const LOG_BLOCK_BYTES: usize = 32_768;
const LOG_HEADER_BYTES: usize = 7;
const LOG_RECORD_TYPES: std::ops::RangeInclusive<u8> = 1..=4;
const RECYCLABLE_RECORD_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Opens `directory` without modifying it, and checks that it holds commit `synced_commit`, that
/// its log has no gap, and that no table file is missing or truncated.
pub(super) fn open_read_only(
    directory: &Path,
    options: &Options,
    synced_commit: u64,
) -> Result<DB, OpenError> {
    let convert_error = |error| OpenError::from_rocksdb(directory, error);
    let mut options = options.clone();
    let log_copies =
        copy_logs_if_invalid(directory).map_err(|error| OpenError::from_io(directory, error))?;
    if let Some(log_copies) = &log_copies {
        options.set_wal_dir(log_copies);
    }
    let descriptors = build_descriptors(&list_column_families(directory)?, &options);
    let rocksdb = DB::open_cf_descriptors_read_only(&options, directory, descriptors, false)
        .map_err(convert_error)?;
    check_table_files(&rocksdb, directory)?;
    let recovered_commit = read_commit_number(&rocksdb).map_err(convert_error)?;
    if recovered_commit < synced_commit {
        let directory = directory.into();
        return Err(OpenError::CorruptLog { directory, recovered_commit, synced_commit });
    }
    WriteMarker::read_from_database(&rocksdb, directory)?;
    Ok(rocksdb)
}

/// With `max_open_files` set, RocksDB checks only 16 table files. If the manifest has lost the
/// record of a compaction, the inputs are missing, and a writable open would delete the outputs.
fn check_table_files(rocksdb: &DB, directory: &Path) -> Result<(), OpenError> {
    for file in rocksdb.live_files().map_err(|error| OpenError::from_rocksdb(directory, error))? {
        let name = file.name.trim_start_matches('/');
        let reason = match fs::metadata(directory.join(name)).map(|metadata| metadata.len()) {
            Ok(size) if size == file.size as u64 => continue,
            Ok(size) => format!("table file {name} has {size} bytes, expected {}", file.size),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                format!("the manifest lists table file {name}, which is missing")
            }
            Err(error) => return Err(OpenError::from_io(directory, error)),
        };
        return Err(OpenError::Corrupt { directory: directory.into(), reason });
    }
    Ok(())
}

/// The manifest has the format of the log, so RocksDB also loops forever at a "recyclable" type
/// there. Other errors, such as an unreadable file, are left for RocksDB to report.
fn check_manifest_headers(directory: &Path) -> Result<(), OpenError> {
    if let Ok(name) = fs::read_to_string(directory.join("CURRENT"))
        && let Ok(manifest) = fs::read(directory.join(name.trim_end()))
        && let Some(offset) = find_invalid_header(&manifest)
        && RECYCLABLE_RECORD_TYPES.contains(&manifest[offset + LOG_HEADER_BYTES - 1])
    {
        let reason = format!("{} has an invalid record type at offset {offset}", name.trim_end());
        return Err(OpenError::Corrupt { directory: directory.into(), reason });
    }
    Ok(())
}

pub(super) fn list_column_families(directory: &Path) -> Result<Vec<String>, OpenError> {
    check_manifest_headers(directory)?;
    DB::list_cf(&Options::default(), directory)
        .map_err(|error| OpenError::from_rocksdb(directory, error))
}

/// Discards everything from the first invalid record header of the log in `directory`.
///
/// RocksDB 11.8 does not stop its replay at such a header. It skips the rest of the block if the
/// header is zero, which can hide lost records, and loops forever if the type is "recyclable".
pub(super) fn truncate_invalid_logs(directory: &Path) -> io::Result<()> {
    let paths = list_logs(directory)?;
    let Some((first_index, offset)) = find_invalid_log(&paths)? else { return Ok(()) };
    // Newest first, so that a crash in between leaves no gap in the log.
    for (index, path) in paths.iter().enumerate().skip(first_index).rev() {
        let file = File::options().write(true).open(path)?;
        file.set_len(if index == first_index { offset as u64 } else { 0 })?;
        file.sync_all()?;
    }
    Ok(())
}

/// Returns a truncated copy of the log if it has an invalid header.
fn copy_logs_if_invalid(directory: &Path) -> io::Result<Option<TempDir>> {
    let paths = list_logs(directory)?;
    if find_invalid_log(&paths)?.is_none() {
        return Ok(None);
    }
    let copies = tempfile::Builder::new().prefix("log-copy-").tempdir_in(directory)?;
    for path in paths {
        fs::copy(&path, copies.path().join(path.file_name().unwrap_or_default()))?;
    }
    truncate_invalid_logs(copies.path())?;
    Ok(Some(copies))
}

/// Returns the log files from oldest to newest. Their names are decimal numbers.
fn list_logs(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = list_files(directory, "log")?;
    paths.sort_by_key(|path| (path.as_os_str().len(), path.clone()));
    Ok(paths)
}

/// Returns the index in `paths` and the file offset of the first invalid header.
fn find_invalid_log(paths: &[PathBuf]) -> io::Result<Option<(usize, usize)>> {
    for (index, path) in paths.iter().enumerate() {
        if let Some(offset) = find_invalid_header(&fs::read(path)?) {
            return Ok(Some((index, offset)));
        }
    }
    Ok(None)
}

fn find_invalid_header(log: &[u8]) -> Option<usize> {
    for (block_index, block) in log.chunks(LOG_BLOCK_BYTES).enumerate() {
        let mut offset = 0;
        while let Some(&[.., length_low, length_high, record_type]) =
            block.get(offset..offset + LOG_HEADER_BYTES)
        {
            if !LOG_RECORD_TYPES.contains(&record_type) {
                return Some(block_index * LOG_BLOCK_BYTES + offset);
            }
            offset += LOG_HEADER_BYTES + usize::from(u16::from_le_bytes([length_low, length_high]));
        }
    }
    None
}
