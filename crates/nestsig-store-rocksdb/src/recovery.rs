//! Verification that the write-ahead log and the table files still hold every synced commit.
//!
//! The check uses a read-only open, because a writable one deletes a corrupt log together with the
//! intact records after the damage.
//!
//! A power loss can leave any bytes in the unsynced tail of a log or of the manifest. Both therefore
//! end at their first invalid record, and the store opens only if what remains is complete.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use nix::sys::memfd::{MFdFlags, memfd_create};
use rocksdb::{DB, DBPath, Options};
use tempfile::TempDir;

use crate::OpenError;
use crate::directory::{LOG_COPY_PREFIX, list_numbered_files};
use crate::log_format::{iterate_fragments, iterate_intact_fragments};
use crate::options::DatabaseOptions;
use crate::view_database::ViewDatabase;
use crate::watermark::{StoredWatermark, parse_commit_number, read_commit_number};
use crate::write_counter::WriteCounter;

/// Bounds the start-up time. The checksums of later blocks are verified when they are read.
const VERIFIED_BYTES_PER_COLUMN_FAMILY: usize = 4 << 20;

/// Opens `directory` without modifying it, and checks that it holds every write up to
/// `watermark`, and that no table file is missing or truncated.
pub(crate) fn open_read_only(
    directory: &Path,
    options: &DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<DB, OpenError> {
    let mut result = open_and_verify(directory, options, watermark);
    if let Err(OpenError::Corrupt { .. } | OpenError::CorruptLog { .. }) = result
        && let Some((name, offset)) = find_invalid_manifest_record(directory)
    {
        let reason = format!(
            "{name} has an invalid record at offset {offset}, and is incomplete without it"
        );
        result = Err(OpenError::Corrupt { directory: directory.into(), reason });
    }
    result
}

fn open_and_verify(
    directory: &Path,
    options: &DatabaseOptions,
    watermark: StoredWatermark,
) -> Result<DB, OpenError> {
    let convert_error = |error| OpenError::from_rocksdb(directory, error);
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let synced_commit = find_synced_commit(directory, watermark).map_err(convert_io_error)?;
    let log_copies = copy_logs_if_invalid(directory).map_err(convert_io_error)?;
    let rocksdb = open_with_logs(
        directory,
        options,
        log_copies.as_ref().map(FileCopies::get_path),
        directory,
    )?;
    check_table_files(&rocksdb, directory)?;
    let recovered_commit = read_commit_number(&rocksdb).map_err(convert_error)?;
    if recovered_commit < synced_commit {
        let directory = directory.into();
        return Err(OpenError::CorruptLog { directory, recovered_commit, synced_commit });
    }
    WriteCounter::read_from_database(&rocksdb, directory)?;
    if !watermark.has_write_counter {
        check_unlisted_table_files(&rocksdb, directory)?;
        check_first_logged_commit(directory, options, recovered_commit)?;
    }
    Ok(rocksdb)
}

/// A power loss leaves an older watermark. A commit starts only after the previous one's sync.
fn find_synced_commit(directory: &Path, watermark: StoredWatermark) -> io::Result<u64> {
    Ok(watermark.synced_commit.max(find_last_logged_commit(directory)?.saturating_sub(1)))
}

/// Fails unless the log and the counters show that `database`, whose verified open has failed, lacks no write.
pub(crate) fn verify_completeness(
    database: &ViewDatabase,
    directory: &Path,
    watermark: StoredWatermark,
) -> Result<(), OpenError> {
    let synced_commit = find_synced_commit(directory, watermark)
        .map_err(|error| OpenError::from_io(directory, error))?;
    check_logs(directory, synced_commit)?;
    let create_error = |reason| OpenError::Corrupt { directory: directory.into(), reason };
    if !watermark.has_write_counter {
        return Err(create_error("its format version has no write counter".into()));
    }
    let (recovered_commit, values) = database
        .run_read(|rocksdb| Ok((read_commit_number(rocksdb)?, WriteCounter::read_values(rocksdb)?)))
        .map_err(|error| create_error(format!("its write counter is unreadable: {error}")))?;
    if recovered_commit < synced_commit {
        let directory = directory.into();
        return Err(OpenError::CorruptLog { directory, recovered_commit, synced_commit });
    }
    WriteCounter::from_values(values, directory).map(drop)
}

/// Fails if the log has an invalid record before the end of its synced commits, which a replay without
/// RocksDB's `paranoid_checks` skips.
fn check_logs(directory: &Path, synced_commit: u64) -> Result<(), OpenError> {
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let mut recovered_commit = 0;
    for path in list_logs(directory).map_err(convert_io_error)? {
        for fragment in iterate_fragments(&fs::read(path).map_err(convert_io_error)?) {
            if !fragment.is_intact() && recovered_commit < synced_commit {
                let directory = directory.into();
                return Err(OpenError::CorruptLog { directory, recovered_commit, synced_commit });
            }
            let commit =
                parse_commit_number(fragment.payload).filter(|_| fragment.is_end_of_record());
            recovered_commit = recovered_commit.max(commit.unwrap_or(0));
        }
    }
    Ok(())
}

/// Fails if a block at the start of a column family is corrupt, unless its name is in `damaged_names`. A
/// store reopens after it has marked such damage, and must then keep serving its other records.
pub(crate) fn verify_first_blocks(
    rocksdb: &DB,
    directory: &Path,
    damaged_names: &[String],
) -> Result<(), OpenError> {
    (list_column_families(directory)?.iter())
        .filter(|name| !damaged_names.contains(name))
        .try_for_each(|name| verify_checksums(rocksdb, name))
        .map_err(|error| OpenError::from_rocksdb(directory, error))
}

/// Opens the verified `directory` as if the table files in `replaced_tables` had that content. The database
/// reads the returned copies.
pub(crate) fn open_with_replaced_tables(
    directory: &Path,
    options: &DatabaseOptions,
    replaced_tables: &HashMap<OsString, Vec<u8>>,
) -> Result<(DB, FileCopies), OpenError> {
    let convert_io_error = |error| OpenError::from_io(directory, error);
    let mut tables = FileCopies::new(directory).map_err(convert_io_error)?;
    let mut link_tables = || {
        for path in list_numbered_files(&std::path::absolute(directory)?, "sst")? {
            let name = path.file_name().unwrap_or_default();
            match replaced_tables.get(name) {
                Some(content) => tables.add_file(name, content)?,
                None => symlink(&path, tables.get_path().join(name))?,
            }
        }
        copy_logs_if_invalid(directory)
    };
    let log_copies = link_tables().map_err(convert_io_error)?;
    let log_directory = log_copies.as_ref().map(FileCopies::get_path);
    Ok((open_with_logs(directory, options, log_directory, tables.get_path())?, tables))
}

/// [`DB::path`] of the result is not `directory` if the manifest has an invalid record.
fn open_with_logs(
    directory: &Path,
    options: &DatabaseOptions,
    log_directory: Option<&Path>,
    table_directory: &Path,
) -> Result<DB, OpenError> {
    let convert_error = |error| OpenError::from_rocksdb(directory, error);
    let descriptors = options.build_descriptors(&list_column_families(directory)?);
    let mut options = options.shared.clone();
    options.set_wal_dir(log_directory.unwrap_or(directory));
    options.set_db_paths(&[DBPath::new(table_directory, u64::MAX).map_err(convert_error)?]);
    read_valid_manifest(directory, |manifest_directory| {
        DB::open_cf_descriptors_read_only(&options, manifest_directory, descriptors, false)
    })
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
    for path in list_numbered_files(directory, "sst").map_err(convert_io_error)? {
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
    let tables = match open_with_logs(directory, options, Some(empty_directory.path()), directory) {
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
    for path in list_logs(directory)? {
        let log = fs::read(path)?;
        let payloads: Vec<u8> =
            iterate_fragments(&log).flat_map(|fragment| fragment.payload).copied().collect();
        if let Some(number) =
            (0..=payloads.len()).find_map(|end| parse_commit_number(&payloads[..end]))
        {
            return Ok(Some(number));
        }
    }
    Ok(None)
}

/// Returns the greatest commit number in the log, also beyond any damage, or 0 if it has none.
fn find_last_logged_commit(directory: &Path) -> io::Result<u64> {
    list_logs(directory)?.into_iter().try_fold(0, |last_commit, path| {
        // Only the end of a batch counts, because a key or value can contain the same bytes.
        Ok(iterate_intact_fragments(&fs::read(path)?)
            .filter(|fragment| fragment.is_end_of_record())
            .filter_map(|fragment| parse_commit_number(fragment.payload))
            .fold(last_commit, u64::max))
    })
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

pub(crate) fn read_manifest_name(directory: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(directory.join("CURRENT"))?.trim_end().to_owned())
}

/// Returns the manifest's name and the record's offset. RocksDB reports an unreadable manifest.
fn find_invalid_manifest_record(directory: &Path) -> Option<(String, usize)> {
    let name = read_manifest_name(directory).ok().filter(|name| name.starts_with("MANIFEST-"))?;
    let manifest = fs::read(directory.join(&name)).ok()?;
    let fragment = iterate_fragments(&manifest).find(|fragment| !fragment.is_intact())?;
    Some((name, fragment.offset))
}

/// Calls `read_manifest` with a directory whose manifest ends before the first invalid record.
/// RocksDB would fail at a wrong checksum, and loop forever at a "recyclable" type.
fn read_valid_manifest<T>(
    directory: &Path,
    read_manifest: impl FnOnce(&Path) -> Result<T, rocksdb::Error>,
) -> Result<T, OpenError> {
    let copy_prefix = |(name, length): (String, usize)| {
        let mut manifest = fs::read(directory.join(&name))?;
        manifest.truncate(length);
        let mut copies = FileCopies::new(directory)?;
        copies.add_file("CURRENT", format!("{name}\n").as_bytes())?;
        copies.add_file(name, &manifest).map(|()| copies)
    };
    let copies = (find_invalid_manifest_record(directory).map(copy_prefix).transpose())
        .map_err(|error| OpenError::from_io(directory, error))?;
    read_manifest(copies.as_ref().map_or(directory, FileCopies::get_path))
        .map_err(|error| OpenError::from_rocksdb(directory, error))
}

pub(crate) fn list_column_families(directory: &Path) -> Result<Vec<String>, OpenError> {
    read_valid_manifest(directory, |directory| DB::list_cf(&Options::default(), directory))
}

/// Discards what [`open_read_only`] has ignored.
pub(crate) fn truncate_invalid_tails(directory: &Path) -> io::Result<()> {
    if let Some((name, offset)) = find_invalid_manifest_record(directory) {
        let path = directory.join(name);
        tracing::warn!(path = %path.display(), offset, "discarding the manifest's invalid tail");
        truncate_file(&path, offset)?;
    }
    truncate_invalid_logs(directory)
}

fn truncate_file(path: &Path, length: usize) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.set_len(length as u64)?;
    file.sync_all()
}

/// Discards everything from the first invalid record header of the log in `directory`.
///
/// RocksDB 11.8 does not stop its replay at such a header. It skips the rest of the block if the
/// header is zero, which can hide lost records, and loops forever if the type is "recyclable".
fn truncate_invalid_logs(directory: &Path) -> io::Result<()> {
    let paths = list_logs(directory)?;
    let Some((first_index, offset)) = find_invalid_log(&paths)? else { return Ok(()) };
    // Newest first, so that a crash in between leaves no gap in the log.
    for (index, path) in paths.iter().enumerate().skip(first_index).rev() {
        truncate_file(path, if index == first_index { offset } else { 0 })?;
    }
    Ok(())
}

/// A directory of links to files in memory. They need no space, and no crash leaves them behind.
pub(crate) struct FileCopies {
    links: TempDir,
    files: Vec<File>,
}

impl FileCopies {
    fn new(store_directory: &Path) -> io::Result<Self> {
        Ok(Self { links: create_log_directory(store_directory)?, files: Vec::new() })
    }

    fn add_file(&mut self, name: impl AsRef<Path>, content: &[u8]) -> io::Result<()> {
        let mut file = File::from(memfd_create("log-copy", MFdFlags::MFD_CLOEXEC)?);
        file.write_all(content)?;
        symlink(format!("/proc/self/fd/{}", file.as_raw_fd()), self.get_path().join(name))?;
        self.files.push(file);
        Ok(())
    }

    fn get_path(&self) -> &Path {
        self.links.path()
    }
}

/// Returns a truncated copy of the log if it has an invalid header.
fn copy_logs_if_invalid(directory: &Path) -> io::Result<Option<FileCopies>> {
    let paths = list_logs(directory)?;
    if find_invalid_log(&paths)?.is_none() {
        return Ok(None);
    }
    let mut copies = FileCopies::new(directory)?;
    for path in paths {
        copies.add_file(path.file_name().unwrap_or_default(), &fs::read(&path)?)?;
    }
    truncate_invalid_logs(copies.get_path())?;
    Ok(Some(copies))
}

/// The store's volume may be full, and it may be the only writable one.
fn create_log_directory(store_directory: &Path) -> io::Result<TempDir> {
    TempDir::with_prefix(LOG_COPY_PREFIX)
        .or_else(|_| TempDir::with_prefix_in(LOG_COPY_PREFIX, store_directory))
}

/// Returns the log files from oldest to newest.
pub(crate) fn list_logs(directory: &Path) -> io::Result<Vec<PathBuf>> {
    list_numbered_files(directory, "log")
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
        .find(|fragment| !fragment.has_valid_type())
        .map(|fragment| fragment.offset)
}
