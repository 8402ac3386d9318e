//! Appends frames to the newest segment, and starts the next segment.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nestsig_store_rocksdb::directory::sync_path;
use openraft::LogIdOptionExt;

use super::frame::{Position, encode_frame};
use super::segment::Segment;
use crate::storage::disk::LogSummary;
use crate::types::LogEntry;

/// The deletion of a file delays the disk's syncs by up to 1 ms per MiB. A new file costs one sync.
pub(super) const SEGMENT_BYTES: u64 = 4 << 20;

struct OpenSegment {
    file: File,
    path: PathBuf,
    /// The device and the inode of `file`.
    file_id: (u64, u64),
    end_index: u64,
    first_append_time: Option<Instant>,
}

pub(super) struct SegmentWriter {
    directory: PathBuf,
    /// The longest time between two entries of one segment.
    max_segment_age: Duration,
    /// The end of the last frame.
    position: Position,
    segment: Option<OpenSegment>,
}

impl SegmentWriter {
    /// The first frame starts the segment after `last_number`.
    pub(super) fn new(directory: &Path, last_number: u64, max_segment_age: Duration) -> Self {
        let position = Position { segment_number: last_number, offset: 0 };
        Self { directory: directory.into(), max_segment_age, position, segment: None }
    }

    pub(super) fn get_position(&self) -> Position {
        self.position
    }

    /// Durably stores `summary`, and `entries` as the end of the log. Returns the segment that this has
    /// started, if any. No call may follow a failed one.
    pub(super) fn write_frame(
        &mut self,
        summary: &LogSummary,
        entries: &[&LogEntry],
    ) -> io::Result<Option<Segment>> {
        let first_index = summary.get_end_index() - entries.len() as u64;
        let current_segment = self.segment.take().filter(|segment| {
            // Only the deletion of a whole segment removes an entry from the disk.
            let is_due_for_deletion = segment.first_append_time.is_some_and(|time| {
                summary.purged.next_index() >= segment.end_index
                    || (!entries.is_empty() && time.elapsed() >= self.max_segment_age)
            });
            first_index == segment.end_index
                && self.position.offset < SEGMENT_BYTES
                && !is_due_for_deletion
        });
        let (mut segment, new_segment) = match current_segment {
            Some(segment) => (segment, None),
            None => {
                let segment = Segment { number: self.position.segment_number + 1, first_index };
                self.position = Position { segment_number: segment.number, offset: 0 };
                (self.create_file(segment)?, Some(segment))
            }
        };
        let frame = encode_frame(self.position, summary, entries)?;
        segment.file.write_all(&frame)?;
        segment.file.sync_data()?;
        if new_segment.is_some() {
            sync_path(&self.directory)?;
        }
        self.position.offset += frame.len() as u64;
        segment.end_index = summary.get_end_index();
        if !entries.is_empty() {
            segment.first_append_time.get_or_insert_with(Instant::now);
        }
        self.segment = Some(segment);
        self.check_open_file().map(|()| new_segment)
    }

    /// Fails if the open file has left the directory, where its writes and syncs still succeed.
    pub(super) fn check_open_file(&self) -> io::Result<()> {
        let Some(OpenSegment { path, file_id, .. }) = &self.segment else { return Ok(()) };
        match fs::metadata(path) {
            Ok(metadata) if (metadata.dev(), metadata.ino()) == *file_id => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(build_deletion_error(&path.file_name().unwrap_or_default().to_string_lossy())),
        }
    }

    fn create_file(&self, segment: Segment) -> io::Result<OpenSegment> {
        let path = segment.build_path(&self.directory);
        let file = File::create_new(&path)?;
        let file_id = file.metadata().map(|metadata| (metadata.dev(), metadata.ino()))?;
        let end_index = segment.first_index;
        Ok(OpenSegment { file, path, file_id, end_index, first_append_time: None })
    }
}

pub(super) fn build_deletion_error(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} was deleted or replaced while in use"))
}
