//! The format of a segment file: a sequence of frames, each the result of one synced write.
//!
//! A header has five big-endian 64-bit fields: the frame's offset in the file, the payload's length,
//! the index after the last entry, the payload's CRC-32C, and that of the preceding fields. The
//! payload is the log's summary, and then each entry behind its big-endian 32-bit length.

use crate::error::{ReplicationError, Result};
use crate::storage::disk::LogSummary;
use crate::types::{LogEntry, decode_prefix};

const FIELD_BYTES: usize = size_of::<u64>();
pub(super) const HEADER_BYTES: usize = 5 * FIELD_BYTES;

/// A location in the log's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub(super) segment_number: u64,
    pub(super) offset: u64,
}

pub(super) struct Header {
    pub(super) payload_length: u64,
    pub(super) end_index: u64,
    payload_checksum: u64,
}

impl Header {
    fn encode(&self, position: Position) -> [[u8; FIELD_BYTES]; 5] {
        let fields = [position.offset, self.payload_length, self.end_index, self.payload_checksum];
        let fields @ [offset, length, end_index, payload_checksum] = fields.map(u64::to_be_bytes);
        // The seed invalidates a frame of another segment that a reused disk block still holds.
        let checksum = crc32c::crc32c_append(position.segment_number as u32, fields.as_flattened());
        [offset, length, end_index, payload_checksum, u64::from(checksum).to_be_bytes()]
    }

    /// Returns `None` unless `bytes` start with a header that was written at `position`.
    pub(super) fn decode(bytes: &[u8], position: Position) -> Option<Self> {
        let fields = bytes.as_chunks().0.first_chunk::<5>()?;
        let [offset, payload_length, end_index, payload_checksum, _] =
            fields.map(u64::from_be_bytes);
        let header = Self { payload_length, end_index, payload_checksum };
        (offset == position.offset && header.encode(position) == *fields).then_some(header)
    }

    pub(super) fn matches_payload(&self, payload: &[u8]) -> bool {
        u64::from(crc32c::crc32c(payload)) == self.payload_checksum
    }
}

/// Returns the frame to write at `position`. `entries` end at `summary.last`.
pub(super) fn encode_frame(
    position: Position,
    summary: &LogSummary,
    entries: &[&LogEntry],
) -> Result<Vec<u8>> {
    let convert_error = ReplicationError::from_storage;
    let mut frame = postcard::to_extend(summary, vec![0; HEADER_BYTES]).map_err(convert_error)?;
    for entry in entries {
        let length_offset = frame.len();
        frame.extend(0_u32.to_be_bytes());
        frame = postcard::to_extend(entry, frame).map_err(convert_error)?;
        let (length, encoding) = frame[length_offset..].split_at_mut(size_of::<u32>());
        length.copy_from_slice(&(encoding.len() as u32).to_be_bytes());
    }
    let (header_bytes, payload) = frame.split_at_mut(HEADER_BYTES);
    let header = Header {
        payload_length: payload.len() as u64,
        end_index: summary.get_end_index(),
        payload_checksum: crc32c::crc32c(payload).into(),
    };
    header_bytes.copy_from_slice(header.encode(position).as_flattened());
    Ok(frame)
}

/// Returns the summary and the encoded entries of a payload that matches its header.
pub(super) fn decode_payload(payload: &[u8]) -> Result<(LogSummary, impl Iterator<Item = &[u8]>)> {
    let (summary, mut remainder) = decode_prefix(payload)?;
    let entries = std::iter::from_fn(move || {
        let (length, bytes) = remainder.split_first_chunk()?;
        let entry;
        (entry, remainder) = bytes.split_at_checked(u32::from_be_bytes(*length) as usize)?;
        Some(entry)
    });
    Ok((summary, entries))
}

/// Returns the payload of the intact frame at `position` in `content`, a whole segment.
pub(super) fn find_payload(content: &[u8], position: Position) -> Option<&[u8]> {
    let bytes = content.get(position.offset as usize..)?;
    let header = Header::decode(bytes, position)?;
    let payload = bytes[HEADER_BYTES..].get(..header.payload_length as usize)?;
    header.matches_payload(payload).then_some(payload)
}
