//! The Raft log in append-only segment files.
//!
//! Each entry is written once, and a purge deletes whole files. See `journal/store-stalls.md`.

mod conversion;
mod frame;
mod recovery;
mod segment;
#[cfg(test)]
mod tests;
mod watermark;
mod writer;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use nestsig_store_rocksdb::directory::{DirectoryLock, create_directory, sync_path};
use nestsig_store_rocksdb::{OpenError, PeriodicTask, RocksConfig};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use self::conversion::{
    RocksLog, create_segments, has_segment_log, remove_rocksdb_files, remove_segments,
};
use self::recovery::RecoveredLog;
use self::segment::{Segment, find_segment, list_segments};
use self::watermark::{WATERMARK_FILE_NAME, Watermark};
use self::writer::{SegmentWriter, build_deletion_error};
use super::disk::{LogDatabase, LogSummary, Mutation};
use crate::error::{ReplicationError, Result};
use crate::types::LogEntry;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after the deletion of a segment, as a multiple of its duration.
const DELETION_PAUSE_FACTOR: u32 = 3;
const MAX_DELETION_PAUSE: Duration = Duration::from_millis(100);
/// Bounds the number of files if `erasure_purge_delay` is shorter.
const MIN_SEGMENT_AGE: Duration = Duration::from_millis(500);

/// Opens or creates the log in `config.directory`. With `is_read_only`, it only tries to delete
/// the second copy that an interrupted conversion has left, which may be what fills the disk.
pub(super) fn open_log(
    config: &RocksConfig,
    is_read_only: bool,
) -> Result<Arc<dyn LogDatabase>, OpenError> {
    let directory = &config.directory;
    let convert_error = |error| OpenError::from_io(directory, error);
    if !has_segment_log(directory).map_err(convert_error)? {
        let earlier_log = match RocksLog::open(config) {
            Ok(log) if is_read_only => {
                let _ = remove_segments(directory);
                return Ok(Arc::new(log));
            }
            Ok(log) => Some(log),
            Err(OpenError::Missing { .. }) if !is_read_only => None,
            Err(error) => return Err(error),
        };
        create_directory(directory).map_err(convert_error)?;
        create_segments(directory, earlier_log)?;
    }
    Ok(Arc::new(SegmentLog::open(config, is_read_only)?))
}

/// The synced state of the log.
struct Index {
    summary: LogSummary,
    /// From oldest to newest.
    segments: Vec<Segment>,
    /// The segments that await their deletion, from oldest to newest.
    purged_segments: VecDeque<Segment>,
}

struct Files {
    directory: PathBuf,
    index: Mutex<Index>,
    /// `None` if the log is read-only.
    writer: Option<(Mutex<SegmentWriter>, Watermark)>,
    /// The first failed write or sync, after which the content of the last segment is unknown.
    write_failure: OnceLock<ReplicationError>,
    is_closing: AtomicBool,
    _directory_lock: DirectoryLock,
}

struct SegmentLog {
    files: Arc<Files>,
    tasks: Vec<PeriodicTask>,
}

impl SegmentLog {
    fn open(config: &RocksConfig, is_read_only: bool) -> Result<Self, OpenError> {
        let directory = &config.directory;
        let directory_lock = DirectoryLock::acquire(directory)?;
        let log = RecoveredLog::read_directory(directory)?;
        let convert_error = |error| OpenError::from_io(directory, error);
        if is_read_only {
            let _ = remove_rocksdb_files(directory);
        }
        let open_writer = || {
            log.repair_files(directory)?;
            remove_rocksdb_files(directory)?;
            let last_number = log.segments.last().map_or(0, |segment| segment.number);
            let max_segment_age = config.erasure_purge_delay.max(MIN_SEGMENT_AGE);
            let writer = SegmentWriter::new(directory, last_number, max_segment_age);
            Ok((Mutex::new(writer), Watermark::open(directory)?))
        };
        let writer = (!is_read_only).then(open_writer).transpose().map_err(convert_error)?;
        let RecoveredLog { summary, segments, .. } = log;
        let files = Arc::new(Files {
            directory: directory.clone(),
            index: Mutex::new(Index { summary, segments, purged_segments: VecDeque::new() }),
            writer,
            write_failure: OnceLock::new(),
            is_closing: AtomicBool::new(false),
            _directory_lock: directory_lock,
        });
        let mut log = Self { files, tasks: Vec::new() };
        if !is_read_only {
            log.start_writing().map_err(convert_error)?;
        }
        Ok(log)
    }

    fn start_writing(&mut self) -> io::Result<()> {
        // Starts a segment, so that the first vote needs only one sync.
        self.write_mutations(&[])?;
        let files = self.files.clone();
        let check_files = move || files.check_files();
        self.tasks.push(PeriodicTask::spawn("log-health", MAINTENANCE_INTERVAL, check_files)?);
        let files = self.files.clone();
        let delete_segments = move || files.delete_purged_segments();
        self.tasks.push(PeriodicTask::spawn("log-purge", DELETION_POLL_INTERVAL, delete_segments)?);
        Ok(())
    }
}

impl Drop for SegmentLog {
    fn drop(&mut self) {
        self.files.is_closing.store(true, Ordering::Relaxed);
        self.tasks.clear();
        if let Err(error) = self.files.sync_watermark() {
            tracing::warn!(%error, "cannot sync the watermark file of the Raft log");
        }
    }
}

impl Files {
    fn build_error(&self, cause: impl std::fmt::Display) -> ReplicationError {
        ReplicationError::Storage(format!("Raft log {}: {cause}", self.directory.display()))
    }

    fn stop_writes(&self, cause: io::Error) -> ReplicationError {
        self.write_failure.get_or_init(|| self.build_error(cause)).clone()
    }

    fn sync_watermark(&self) -> Result<()> {
        let Some((_, watermark)) = &self.writer else { return Ok(()) };
        watermark.sync().map_err(|error| self.stop_writes(error))
    }

    /// Syncs the watermark, and stops writes if a file that the next start needs was deleted.
    fn check_files(&self) -> Result<()> {
        self.sync_watermark()?;
        match self.find_deleted_file() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(self.stop_writes(error)),
            result => result.map_err(|error| self.build_error(error)),
        }
    }

    fn find_deleted_file(&self) -> io::Result<()> {
        if !self.directory.join(WATERMARK_FILE_NAME).try_exists()? {
            return Err(build_deletion_error(WATERMARK_FILE_NAME));
        }
        // A write in progress makes the same check.
        if let Some(writer) = self.writer.as_ref().and_then(|(writer, _)| writer.try_lock()) {
            writer.check_open_file()?;
        }
        let mut missing_segments = self.index.lock().segments.clone();
        let listed_segments = list_segments(&self.directory)?;
        missing_segments.retain(|segment| listed_segments.binary_search(segment).is_err());
        // A purge may have deleted a segment since the copy.
        let index = self.index.lock();
        match missing_segments.iter().find(|segment| index.segments.contains(segment)) {
            Some(segment) => Err(build_deletion_error(&segment.build_name())),
            None => Ok(()),
        }
    }

    fn delete_purged_segments(&self) -> Result<()> {
        let (mut has_deleted, get_oldest) =
            (false, || self.index.lock().purged_segments.front().copied());
        while let Some(segment) = get_oldest().filter(|_| !self.is_closing.load(Ordering::Relaxed))
        {
            let start_time = Instant::now();
            if let Err(error) = fs::remove_file(segment.build_path(&self.directory))
                && error.kind() != io::ErrorKind::NotFound
            {
                return Err(self.build_error(error));
            }
            self.index.lock().purged_segments.pop_front();
            has_deleted = true;
            let pause = start_time.elapsed() * DELETION_PAUSE_FACTOR;
            std::thread::sleep(pause.min(MAX_DELETION_PAUSE));
        }
        if has_deleted {
            sync_path(&self.directory).map_err(|error| self.stop_writes(error))?;
        }
        Ok(())
    }
}

impl SegmentLog {
    /// Returns the summary after `mutations`, and the entries that then follow the stored ones.
    fn merge_mutations<'a>(
        &self,
        mutations: &'a [Mutation],
    ) -> Result<(LogSummary, Vec<&'a LogEntry>)> {
        let stored = self.read_summary()?;
        let (mut summary, mut entries) = (stored, Vec::<&LogEntry>::new());
        let mut kept_indexes = stored.purged.next_index()..stored.get_end_index();
        for mutation in mutations {
            match mutation {
                Mutation::None => {}
                Mutation::Append(entry) => entries.push(entry),
                Mutation::SaveVote(vote) => summary.vote = Some(*vote),
                Mutation::SaveCommitted(log_id) => summary.committed = Some(*log_id),
                Mutation::TruncateFrom(index) => {
                    entries.retain(|entry| entry.log_id.index < *index);
                    kept_indexes.end = kept_indexes.end.min(*index);
                }
                Mutation::Purge(log_id) => {
                    entries.retain(|entry| entry.log_id.index > log_id.index);
                    kept_indexes.start = kept_indexes.start.max(log_id.index + 1);
                    summary.purged = Some(*log_id);
                }
            }
        }
        summary.last = if kept_indexes.is_empty() {
            summary.purged
        } else if kept_indexes.start != summary.purged.next_index() {
            return Err(self.files.build_error(format!(
                "a purge ends before index {}, expected {} or above",
                summary.purged.next_index(),
                kept_indexes.start
            )));
        } else if kept_indexes.end == stored.get_end_index() {
            stored.last
        } else {
            self.read_page(kept_indexes.end - 1..kept_indexes.end)?.pop().map(|entry| entry.log_id)
        };
        for entry in &entries {
            let (index, expected_index) = (entry.log_id.index, summary.get_end_index());
            if index != expected_index {
                let cause =
                    format!("an appended entry has index {index}, expected {expected_index}");
                return Err(self.files.build_error(cause));
            }
            summary.last = Some(entry.log_id);
        }
        Ok((summary, entries))
    }
}

impl LogDatabase for SegmentLog {
    fn read_summary(&self) -> Result<LogSummary> {
        Ok(self.files.index.lock().summary)
    }

    fn read_page(&self, indexes: Range<u64>) -> Result<Vec<LogEntry>> {
        let index = self.files.index.lock();
        let start = indexes.start.max(index.summary.purged.next_index());
        let end = indexes.end.min(index.summary.get_end_index());
        let Some(position) = find_segment(&index.segments, start).filter(|_| start < end) else {
            return Ok(Vec::new());
        };
        let (segment, later_segments) = (index.segments[position], &index.segments[position + 1..]);
        let end = later_segments.iter().map(|segment| segment.first_index).fold(end, u64::min);
        // Opened under the lock, so that no purge deletes the file first.
        let file = File::open(segment.build_path(&self.files.directory));
        drop(index);
        file.and_then(|file| segment.read_page(file, start..end))
            .map_err(|error| self.files.build_error(format!("{}: {error}", segment.build_name())))
    }

    fn check_writable(&self) -> Result<()> {
        self.files.write_failure.get().cloned().map_or(Ok(()), Err)
    }

    fn write_mutations(&self, mutations: &[Mutation]) -> Result<()> {
        let files = &*self.files;
        let (writer, watermark) =
            files.writer.as_ref().ok_or_else(|| files.build_error("it is open read-only"))?;
        let mut writer = writer.lock();
        self.check_writable()?;
        let (summary, entries) = self.merge_mutations(mutations)?;
        let new_segment = (writer.write_frame(&summary, &entries))
            .and_then(|segment| watermark.write_position(writer.get_position()).map(|()| segment))
            .map_err(|error| files.stop_writes(error))?;
        let index = &mut *files.index.lock();
        let may_free_segments = new_segment.is_some() || summary.purged != index.summary.purged;
        index.summary = summary;
        index.segments.extend(new_segment);
        if may_free_segments {
            let purged_count = find_segment(&index.segments, summary.purged.next_index());
            index.purged_segments.extend(index.segments.drain(..purged_count.unwrap_or(0)));
        }
        Ok(())
    }
}
