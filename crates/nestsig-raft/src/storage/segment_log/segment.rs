//! One file of the log.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use super::frame::{HEADER_BYTES, Header, Position, decode_payload};
use crate::network::message::PAGE_BYTES;
use crate::types::{LogEntry, decode};

/// Holds consecutive entries, and replaces those of all earlier segments from `first_index` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Segment {
    /// Consecutive from 1.
    pub(super) number: u64,
    pub(super) first_index: u64,
}

impl Segment {
    /// Returns `None` for the name of any other file.
    pub(super) fn parse_name(name: &str) -> Option<Self> {
        let (number, first_index) = name.strip_suffix(".log")?.split_once('-')?;
        Some(Self { number: number.parse().ok()?, first_index: first_index.parse().ok()? })
    }

    pub(super) fn build_name(self) -> String {
        format!("{:012}-{}.log", self.number, self.first_index)
    }

    pub(super) fn build_path(self, directory: &Path) -> PathBuf {
        directory.join(self.build_name())
    }

    /// Returns the first entries in `indexes`, all of which `file`, this segment, must hold.
    pub(super) fn read_page(self, file: File, indexes: Range<u64>) -> io::Result<Vec<LogEntry>> {
        let mut reader = BufReader::new(file);
        let mut position = Position { segment_number: self.number, offset: 0 };
        let (mut entries, mut page_bytes, mut frame_index) = (Vec::new(), 0, self.first_index);
        while frame_index < indexes.end && page_bytes < PAGE_BYTES {
            let create_error = move || {
                io::Error::other(format!("the frame at offset {} is corrupt", position.offset))
            };
            let mut bytes = [0; HEADER_BYTES];
            reader.read_exact(&mut bytes)?;
            let header = Header::decode(&bytes, position).ok_or_else(create_error)?;
            if header.end_index <= indexes.start.max(frame_index) {
                reader.seek_relative(header.payload_length as i64)?;
            } else {
                let mut payload = vec![0; header.payload_length as usize];
                reader.read_exact(&mut payload)?;
                if !header.matches_payload(&payload) {
                    return Err(create_error());
                }
                for (index, encoding) in (frame_index..).zip(decode_payload(&payload)?.1) {
                    if indexes.contains(&index) && page_bytes < PAGE_BYTES {
                        page_bytes += encoding.len();
                        entries.push(decode(encoding)?);
                    }
                }
            }
            position.offset += HEADER_BYTES as u64 + header.payload_length;
            frame_index = header.end_index;
        }
        Ok(entries)
    }
}

/// Returns the segments in `directory`, from oldest to newest.
pub(super) fn list_segments(directory: &Path) -> io::Result<Vec<Segment>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory)? {
        segments.extend(entry?.file_name().to_str().and_then(Segment::parse_name));
    }
    segments.sort();
    Ok(segments)
}

/// Returns the position in `segments` of the one that has the current entry `index`. No earlier one
/// has a current entry from `index` on.
pub(super) fn find_segment(segments: &[Segment], index: u64) -> Option<usize> {
    segments.iter().rposition(|segment| segment.first_index <= index)
}
