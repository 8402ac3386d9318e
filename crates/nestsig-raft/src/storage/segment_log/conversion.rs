//! Creates the segment files, from the RocksDB database of an earlier release if there is one.
//!
//! The deletion of RocksDB's file `CURRENT` commits a conversion. An interrupted one starts again,
//! since the earlier release can write to its database until then.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use nestsig_store_rocksdb::directory::{DirectoryLock, remove_leftovers, sync_path};
use nestsig_store_rocksdb::rocksdb::{Direction, IteratorMode};
use nestsig_store_rocksdb::{Database, OpenError, RocksConfig};
use openraft::LogIdOptionExt;
use serde::de::DeserializeOwned;

use super::frame::Position;
use super::segment::{Segment, list_segments};
use super::watermark::{WATERMARK_FILE_NAME, Watermark};
use super::writer::SegmentWriter;
use crate::error::{ReplicationError, Result};
use crate::network::message::PAGE_BYTES;
use crate::storage::disk::{LogDatabase, LogSummary, Mutation};
use crate::storage::rocks::{METADATA_COLUMN_FAMILY, read_metadata};
use crate::types::{LogEntry, decode};

/// Maps a big-endian index to its entry.
const LOG_COLUMN_FAMILY: &str = "log";
const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "purged";
const COMMITTED_KEY: &str = "committed";
/// The entries are read once and in order.
const CACHE_BYTES: usize = 8 << 20;
/// Stays after a conversion, so that an earlier release fails instead of creating an empty log.
const ROCKSDB_WATERMARK_FILE_NAME: &str = nestsig_store_rocksdb::watermark::WATERMARK_FILE_NAME;
const ROCKSDB_CURRENT_FILE_NAME: &str = "CURRENT";

/// Returns whether the segment files in `directory` are the log.
pub(super) fn has_segment_log(directory: &Path) -> io::Result<bool> {
    Ok(directory.join(WATERMARK_FILE_NAME).try_exists()?
        && !directory.join(ROCKSDB_CURRENT_FILE_NAME).try_exists()?)
}

/// Creates a log with the content of `earlier_log` in `directory`, where [`has_segment_log`] is false.
pub(super) fn create_segments(
    directory: &Path,
    earlier_log: Option<RocksLog>,
) -> Result<(), OpenError> {
    let convert_error = |error| OpenError::from_io(directory, error);
    // `earlier_log` holds the lock otherwise.
    let _lock = earlier_log.is_none().then(|| DirectoryLock::acquire(directory)).transpose()?;
    let position = match &earlier_log {
        // The copy may have failed for lack of space, which it must then give back.
        Some(log) => (remove_segments(directory).and_then(|()| copy_entries(log, directory)))
            .inspect_err(|_| drop(remove_segments(directory)))
            .map_err(convert_error)?,
        None if list_segments(directory).map_err(convert_error)?.is_empty() => Position::default(),
        None => {
            let directory = directory.into();
            return Err(OpenError::NotAStore { directory, missing_file: WATERMARK_FILE_NAME });
        }
    };
    Watermark::create_file(directory, position).map_err(convert_error)
}

pub(super) fn remove_segments(directory: &Path) -> io::Result<()> {
    (list_segments(directory)?.iter())
        .try_for_each(|segment| fs::remove_file(segment.build_path(directory)))
}

/// Returns the end of the copy.
fn copy_entries(log: &RocksLog, directory: &Path) -> io::Result<Position> {
    let mut writer = SegmentWriter::new(directory, 0, Duration::MAX);
    let mut summary = log.read_summary()?;
    summary.last = summary.purged;
    loop {
        let entries = log.read_page(summary.get_end_index()..u64::MAX)?;
        for entry in &entries {
            let (index, expected_index) = (entry.log_id.index, summary.last.next_index());
            if index != expected_index {
                let message =
                    format!("the log continues at index {index}, expected {expected_index}");
                return Err(io::Error::other(message));
            }
            summary.last = Some(entry.log_id);
        }
        writer.write_frame(&summary, &Vec::from_iter(&entries))?;
        if entries.is_empty() {
            return Ok(writer.get_position());
        }
    }
}

/// Deletes the database that a conversion has replaced, since no purge reaches its entries.
pub(super) fn remove_rocksdb_files(directory: &Path) -> io::Result<()> {
    if !directory.join(ROCKSDB_WATERMARK_FILE_NAME).try_exists()? {
        return Ok(());
    }
    if let Err(error) = fs::remove_file(directory.join(ROCKSDB_CURRENT_FILE_NAME))
        && error.kind() != io::ErrorKind::NotFound
    {
        return Err(error);
    }
    // The commit must be durable before the database loses another file.
    sync_path(directory)?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if is_database_file(&entry.file_name().to_string_lossy()) && !entry.file_type()?.is_dir() {
            fs::remove_file(entry.path())?;
        }
    }
    remove_leftovers(directory)?;
    sync_path(directory)
}

/// Matches RocksDB's files, and the markers, saved blocks and temporary files that accompany them.
fn is_database_file(name: &str) -> bool {
    let is_numbered = name.rsplit_once('.').is_some_and(|(stem, _)| {
        !stem.is_empty() && stem.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-')
    });
    let prefixes = ["IDENTITY", "LOCK", "LOG", "MANIFEST-", "OPTIONS-", ".tmp"];
    (is_numbered && Segment::parse_name(name).is_none())
        || prefixes.iter().any(|prefix| name.starts_with(prefix))
}

/// The log as 21bc6881 stored it, open for reading.
pub(super) struct RocksLog(Database);

impl RocksLog {
    pub(super) fn open(config: &RocksConfig) -> Result<Self, OpenError> {
        let config = RocksConfig { cache_bytes: CACHE_BYTES, ..config.clone() };
        Database::open_read_only(&config, &[METADATA_COLUMN_FAMILY, LOG_COLUMN_FAMILY]).map(Self)
    }

    fn decode_metadata<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        read_metadata(&self.0, key)?.map(|bytes| decode(&bytes)).transpose()
    }

    /// Yields each entry with its encoded size.
    fn iterate_entries(
        &self,
        mode: IteratorMode,
    ) -> Result<impl Iterator<Item = Result<(LogEntry, usize)>>> {
        let column_family = self.0.get_column_family(LOG_COLUMN_FAMILY)?;
        Ok(self.0.as_raw().iterator_cf(column_family, mode).map(|item| {
            let (_, value) = item.map_err(ReplicationError::from_storage)?;
            Ok((decode(&value)?, value.len()))
        }))
    }
}

impl LogDatabase for RocksLog {
    fn read_summary(&self) -> Result<LogSummary> {
        let last_entry = self.iterate_entries(IteratorMode::End)?.next().transpose()?;
        let purged = self.decode_metadata(PURGED_KEY)?;
        Ok(LogSummary {
            vote: self.decode_metadata(VOTE_KEY)?,
            purged,
            committed: self.decode_metadata(COMMITTED_KEY)?,
            last: last_entry.map(|(entry, _)| entry.log_id).or(purged),
        })
    }

    fn read_page(&self, indexes: Range<u64>) -> Result<Vec<LogEntry>> {
        let start_key = indexes.start.to_be_bytes();
        let (mut entries, mut page_bytes) = (Vec::new(), 0);
        for item in self.iterate_entries(IteratorMode::From(&start_key, Direction::Forward))? {
            let (entry, entry_bytes) = item?;
            if entry.log_id.index >= indexes.end || page_bytes >= PAGE_BYTES {
                break;
            }
            page_bytes += entry_bytes;
            entries.push(entry);
        }
        Ok(entries)
    }

    fn write_mutations(&self, _: &[Mutation]) -> Result<()> {
        Err(ReplicationError::from_storage("the Raft log is open read-only"))
    }
}
