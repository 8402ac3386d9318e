//! Finds the end of the log, and verifies that no synced write is lost.
//!
//! A write starts only after the previous one's sync. An invalid frame is therefore a torn write only
//! if no frame or segment follows it and the watermark does not cover it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nestsig_store_rocksdb::OpenError;
use nestsig_store_rocksdb::directory::sync_path;
use openraft::LogIdOptionExt;

use super::frame::{HEADER_BYTES, Header, Position, decode_payload, find_payload};
use super::segment::{Segment, find_segment, list_segments};
use super::watermark::{WATERMARK_FILE_NAME, Watermark};
use crate::storage::disk::LogSummary;

/// The log up to its last intact frame.
#[derive(Default)]
pub(super) struct RecoveredLog {
    pub(super) summary: LogSummary,
    /// From oldest to newest. Those before the first current entry may be incomplete.
    pub(super) segments: Vec<Segment>,
    /// The newest segment, if its first write was torn.
    torn_segment: Option<Segment>,
    /// The intact frames of the last of `segments`.
    last_content: Vec<u8>,
    watermark: Position,
}

impl RecoveredLog {
    /// Reads at most two segments, and modifies no file.
    pub(super) fn read_directory(directory: &Path) -> Result<Self, OpenError> {
        let convert_error = |error| OpenError::from_io(directory, error);
        let create_error = |reason| OpenError::Corrupt { directory: directory.into(), reason };
        let watermark =
            (Watermark::read_position(directory).map_err(convert_error)?).ok_or_else(|| {
                create_error(format!("file {WATERMARK_FILE_NAME} has invalid content"))
            })?;
        let segments = list_segments(directory).map_err(convert_error)?;
        let mut log = Self { segments, watermark, ..Self::default() };
        while let Some(&segment) = log.segments.last() {
            let mut content = fs::read(segment.build_path(directory)).map_err(convert_error)?;
            let (length, payload) = find_last_frame(segment, &content);
            let is_torn = length < content.len() || payload.is_none();
            if is_torn
                && (log.torn_segment.is_some() || has_later_header(segment, &content, length))
            {
                let name = segment.build_name();
                return Err(create_error(format!(
                    "{name} has an invalid frame at offset {length}"
                )));
            }
            let Some(payload) = payload else {
                log.torn_segment = log.segments.pop();
                continue;
            };
            log.summary = decode_payload(payload).map_err(|error| convert_error(error.into()))?.0;
            content.truncate(length);
            log.last_content = content;
            break;
        }
        log.check_completeness().map_err(create_error)?;
        Ok(log)
    }

    fn check_completeness(&self) -> Result<(), String> {
        let segment_number = self.segments.last().map_or(0, |segment| segment.number);
        let offset = self.last_content.len() as u64;
        if (Position { segment_number, offset }) < self.watermark {
            return Err(format!(
                "its log is readable up to offset {offset} of segment {segment_number}, but was \
                 synced up to offset {} of segment {}",
                self.watermark.offset, self.watermark.segment_number
            ));
        }
        let first_index = self.summary.purged.next_index();
        let mut needed_segments = match find_segment(&self.segments, first_index) {
            Some(index) => self.segments[index..].to_vec(),
            None if self.segments.is_empty() => Vec::new(),
            None => return Err(format!("the segment with log index {first_index} is missing")),
        };
        needed_segments.extend(self.torn_segment);
        match needed_segments.array_windows().find(|[this, next]| this.number + 1 != next.number) {
            Some([segment, _]) => Err(format!("segment {} is missing", segment.number + 1)),
            None => Ok(()),
        }
    }

    /// Makes the recovered frames durable, and removes a torn one.
    pub(super) fn repair_files(&self, directory: &Path) -> io::Result<()> {
        if let Some(segment) = self.torn_segment {
            fs::remove_file(segment.build_path(directory))?;
        }
        if let Some(segment) = self.segments.last() {
            let is_marked = self.watermark.segment_number == segment.number;
            let offset = if is_marked { self.watermark.offset } else { 0 };
            let file = File::options().write(true).open(segment.build_path(directory))?;
            // After a failed sync, Linux keeps the unwritten pages and marks them as clean.
            file.write_all_at(&self.last_content[offset as usize..], offset)?;
            file.set_len(self.last_content.len() as u64)?;
            file.sync_all()?;
        }
        sync_path(directory)
    }
}

/// Returns the length of the intact frames that start `content`, and the payload of the last one.
fn find_last_frame(segment: Segment, content: &[u8]) -> (usize, Option<&[u8]>) {
    let (mut position, mut last_payload) =
        (Position { segment_number: segment.number, offset: 0 }, None);
    while let Some(payload) = find_payload(content, position) {
        position.offset += (HEADER_BYTES + payload.len()) as u64;
        last_payload = Some(payload);
    }
    (position.offset as usize, last_payload)
}

fn has_later_header(segment: Segment, content: &[u8], invalid_offset: usize) -> bool {
    (invalid_offset + 1..content.len()).any(|offset| {
        let position = Position { segment_number: segment.number, offset: offset as u64 };
        Header::decode(&content[offset..], position).is_some()
    })
}
