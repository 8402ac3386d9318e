//! The stored form of the log and the vote. Every call blocks.

use std::ops::Range;

use nestsig_store::RocksConfig;
use nestsig_store::rocks::rocksdb::{Direction, IteratorMode};
use nestsig_store::rocks::{Database, Durability};

use super::{LOG_DIRECTORY_NAME, METADATA_COLUMN_FAMILY, read_metadata};
use crate::error::{ReplicationError, Result};
use crate::network::message::PAGE_BYTES;
use crate::types::{LogEntry, LogId, Vote, decode, encode};

/// Maps a big-endian index to its entry.
const LOG_COLUMN_FAMILY: &str = "log";
const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "purged";
/// Only a lagging follower reads the log from disk, once and in order.
const BLOCK_CACHE_BYTES: usize = 8 << 20;

pub(super) enum Mutation {
    None,
    Append(LogEntry),
    SaveVote(Vote),
    /// Deletes the entries at this index and above.
    TruncateFrom(u64),
    /// Deletes the entries up to and including this one.
    Purge(LogId),
}

/// The positions that describe a log.
#[derive(Clone, Copy)]
pub(super) struct LogSummary {
    pub(super) vote: Option<Vote>,
    pub(super) purged: Option<LogId>,
    pub(super) last: Option<LogId>,
}

pub(super) struct LogDatabase(Database);

impl LogDatabase {
    /// Opens the log that belongs to the record database of `record_config`.
    pub(super) fn open(record_config: &RocksConfig) -> Result<Self> {
        let mut config = record_config.clone();
        config.directory.push(LOG_DIRECTORY_NAME);
        config.cache_bytes = BLOCK_CACHE_BYTES;
        let database =
            Database::open_or_create(&config, &[METADATA_COLUMN_FAMILY, LOG_COLUMN_FAMILY]);
        database.map(Self).map_err(ReplicationError::from_storage)
    }

    pub(super) fn read_summary(&self) -> Result<LogSummary> {
        let purged = read_metadata(&self.0, PURGED_KEY)?;
        let last_entry = self.iterate_entries(IteratorMode::End)?.next().transpose()?;
        let last = last_entry.map(|(entry, _)| entry.log_id).or(purged);
        Ok(LogSummary { vote: read_metadata(&self.0, VOTE_KEY)?, purged, last })
    }

    /// Returns the first entries in `indexes`, ending with the one that reaches [`PAGE_BYTES`].
    pub(super) fn read_page(&self, indexes: Range<u64>) -> Result<Vec<LogEntry>> {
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

    /// Applies `mutations` atomically, in order, with one sync.
    pub(super) fn write<'a>(
        &self,
        mutations: impl IntoIterator<Item = &'a Mutation>,
    ) -> Result<()> {
        let log = self.0.get_column_family(LOG_COLUMN_FAMILY)?;
        let metadata = self.0.get_column_family(METADATA_COLUMN_FAMILY)?;
        let mut batch = self.0.create_batch();
        for mutation in mutations {
            let raw_batch = batch.as_raw_mut();
            match mutation {
                Mutation::None => {}
                Mutation::Append(entry) => {
                    raw_batch.put_cf(log, entry.log_id.index.to_be_bytes(), encode(entry)?);
                }
                Mutation::SaveVote(vote) => raw_batch.put_cf(metadata, VOTE_KEY, encode(vote)?),
                Mutation::TruncateFrom(index) => {
                    raw_batch.delete_range_cf(log, index.to_be_bytes(), u64::MAX.to_be_bytes());
                }
                Mutation::Purge(log_id) => {
                    let end_key = log_id.index.saturating_add(1).to_be_bytes();
                    raw_batch.delete_range_cf(log, 0_u64.to_be_bytes(), end_key);
                    raw_batch.put_cf(metadata, PURGED_KEY, encode(log_id)?);
                    // A deleted entry may hold a value that is erased now or later.
                    batch.schedule_purge();
                }
            }
        }
        batch.commit(Durability::Synced)?;
        Ok(())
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
