//! Verification that the write-ahead log and the table files still hold every synced commit.
//!
//! The check uses a read-only open, because a writable one deletes a corrupt log together with the
//! intact records after the damage.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use nix::sys::memfd::{MFdFlags, memfd_create};
use rocksdb::{DB, Options};
use tempfile::TempDir;

use super::OpenError;
use super::directory::{LOG_COPY_PREFIX, list_files};
use super::options::DatabaseOptions;
use super::watermark::{COMMIT_NUMBER_KEY, StoredWatermark, read_commit_number};
use super::write_counter::{WriteCounter, decode_integer};

/// Bounds the start-up time. The checksums of later blocks are verified when they are read.
const VERIFIED_BYTES_PER_COLUMN_FAMILY: usize = 4 << 20;

// From RocksDB's `db/log_format.h`. A header is a checksum (4 bytes), a length (2) and a type (1).
const LOG_BLOCK_BYTES: usize = 32_768;
const LOG_HEADER_BYTES: usize = 7;
const LOG_RECORD_TYPES: std::ops::RangeInclusive<u8> = 1..=4;
const RECYCLABLE_RECORD_TYPES: [u8; 6] = [5, 6, 7, 8, 11, 131];

/// Opens `directory` without modifying it, and checks that it holds every write up to
/// `watermark`, and that no table file is missing or truncated.
pub(super) fn open_read_only(
    directory: &Path,
    options: &DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<DB, OpenError> {
    let convert_error = |error| OpenError::from_rocksdb(directory, error);
    let StoredWatermark { synced_commit, has_write_counter } = watermark;
    let log_copies =
        copy_logs_if_invalid(directory).map_err(|error| OpenError::from_io(directory, error))?;
    let rocksdb =
        open_with_logs(directory, options, log_copies.as_ref().map(|(links, _)| links.path()))?;
    check_table_files(&rocksdb, directory)?;
    let recovered_commit = read_commit_number(&rocksdb).map_err(convert_error)?;
    if recovered_commit < synced_commit {
        let directory = directory.into();
        return Err(OpenError::CorruptLog { directory, recovered_commit, synced_commit });
    }
    WriteCounter::read_from_database(&rocksdb, directory)?;
    if !has_write_counter {
        check_unlisted_table_files(&rocksdb, directory)?;
        check_first_logged_commit(directory, options, recovered_commit)?;
    }
    for name in list_column_families(directory)? {
        verify_checksums(&rocksdb, &name).map_err(convert_error)?;
    }
    Ok(rocksdb)
}

fn open_with_logs(
    directory: &Path,
    options: &DatabaseOptions,
    log_directory: Option<&Path>,
) -> Result<DB, OpenError> {
    let descriptors = options.build_descriptors(&list_column_families(directory)?);
    let mut options = options.shared.clone();
    if let Some(log_directory) = log_directory {
        options.set_wal_dir(log_directory);
    }
    DB::open_cf_descriptors_read_only(&options, directory, descriptors, false)
        .map_err(|error| OpenError::from_rocksdb(directory, error))
}

/// Recovery creates its table files just before a new manifest, and deletes unfinished ones. Only a
/// damaged manifest therefore omits a table file that is older than itself.
fn check_unlisted_table_files(rocksdb: &DB, directory: &Path) -> Result<(), OpenError> {
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let parse_number = |name: &str| {
        name.trim_matches(|character: char| !character.is_ascii_digit()).parse::<u64>().ok()
    };
    let manifest_number =
        parse_number(&fs::read_to_string(directory.join("CURRENT")).map_err(convert_io_error)?);
    let listed_files =
        rocksdb.live_files().map_err(|error| OpenError::from_rocksdb(directory, error))?;
    let listed_numbers: HashSet<_> =
        listed_files.iter().map(|file| parse_number(&file.name)).collect();
    for path in list_files(directory, "sst").map_err(convert_io_error)? {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if parse_number(&name) < manifest_number && !listed_numbers.contains(&parse_number(&name)) {
            let reason = format!("its manifest has lost the record of table file {name}");
            return Err(OpenError::Corrupt { directory: directory.into(), reason });
        }
    }
    Ok(())
}

/// Checks that the log of a store without a write counter starts where its table files end.
fn check_first_logged_commit(
    directory: &Path,
    options: &DatabaseOptions,
    recovered_commit: u64,
) -> Result<(), OpenError> {
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let Some(first_commit) = find_first_logged_commit(directory).map_err(convert_io_error)? else {
        return Ok(());
    };
    let empty_directory = create_log_directory(directory).map_err(convert_io_error)?;
    let tables = match open_with_logs(directory, options, Some(empty_directory.path())) {
        // The manifest lists a log file that still exists, so it has lost no flush.
        Err(OpenError::Corrupt { .. }) => return Ok(()),
        result => result?,
    };
    let flushed_commit =
        read_commit_number(&tables).map_err(|error| OpenError::from_rocksdb(directory, error))?;
    // A number above `recovered_commit` belongs to a torn write.
    if (flushed_commit + 2..=recovered_commit).contains(&first_commit) {
        let reason = format!(
            "its manifest has a gap: the table files end at commit {flushed_commit}, and the log \
             starts at commit {first_commit}"
        );
        return Err(OpenError::Corrupt { directory: directory.into(), reason });
    }
    Ok(())
}

fn find_first_logged_commit(directory: &Path) -> io::Result<Option<u64>> {
    // In a write batch, the key is followed by the length of its value and the value.
    let prefix = [COMMIT_NUMBER_KEY, &[8]].concat();
    for path in list_logs(directory)? {
        let log = fs::read(path)?;
        let payloads: Vec<u8> =
            iterate_fragments(&log).flat_map(|fragment| fragment.payload).copied().collect();
        let mut windows = payloads.windows(prefix.len() + 8);
        if let Some(window) = windows.find(|window| window.starts_with(&prefix)) {
            return Ok(Some(decode_integer(window)));
        }
    }
    Ok(None)
}

/// Reads the first data blocks of the column family `name`.
fn verify_checksums(rocksdb: &DB, name: &str) -> Result<(), rocksdb::Error> {
    let Some(column_family) = rocksdb.cf_handle(name) else { return Ok(()) };
    let (mut cursor, mut byte_count) = (rocksdb.raw_iterator_cf(column_family), 0);
    cursor.seek_to_first();
    while let Some((key, value)) = cursor.item()
        && byte_count < VERIFIED_BYTES_PER_COLUMN_FAMILY
    {
        byte_count += key.len() + value.len();
        cursor.next();
    }
    cursor.status()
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

/// Returns a truncated copy of the log if it has an invalid header: a directory of links, and the
/// files in memory to which they point. The copy thus needs no space, and no crash leaves it behind.
fn copy_logs_if_invalid(directory: &Path) -> io::Result<Option<(TempDir, Vec<File>)>> {
    let paths = list_logs(directory)?;
    if find_invalid_log(&paths)?.is_none() {
        return Ok(None);
    }
    let (links, mut copies) = (create_log_directory(directory)?, Vec::new());
    for path in paths {
        let mut copy = File::from(memfd_create("log-copy", MFdFlags::MFD_CLOEXEC)?);
        io::copy(&mut File::open(&path)?, &mut copy)?;
        let link_path = links.path().join(path.file_name().unwrap_or_default());
        symlink(format!("/proc/self/fd/{}", copy.as_raw_fd()), link_path)?;
        copies.push(copy);
    }
    truncate_invalid_logs(links.path())?;
    Ok(Some((links, copies)))
}

/// The store's volume may be full, and it may be the only writable one.
fn create_log_directory(store_directory: &Path) -> io::Result<TempDir> {
    TempDir::with_prefix(LOG_COPY_PREFIX)
        .or_else(|_| TempDir::with_prefix_in(LOG_COPY_PREFIX, store_directory))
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
    iterate_fragments(log)
        .find(|fragment| !LOG_RECORD_TYPES.contains(&fragment.record_type))
        .map(|fragment| fragment.offset)
}

/// The part of a log record that is in one block.
struct Fragment<'log> {
    offset: usize,
    record_type: u8,
    payload: &'log [u8],
}

fn iterate_fragments(log: &[u8]) -> impl Iterator<Item = Fragment<'_>> {
    log.chunks(LOG_BLOCK_BYTES).enumerate().flat_map(|(block_index, block)| {
        let mut remainder = block;
        std::iter::from_fn(move || {
            let offset = block_index * LOG_BLOCK_BYTES + block.len() - remainder.len();
            let (&[.., length_low, length_high, record_type], tail) =
                remainder.split_first_chunk::<LOG_HEADER_BYTES>()?;
            let length = usize::from(u16::from_le_bytes([length_low, length_high]));
            let payload;
            (payload, remainder) = tail.split_at(length.min(tail.len()));
            Some(Fragment { offset, record_type, payload })
        })
    })
}
