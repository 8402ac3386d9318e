//! The framing that RocksDB's write-ahead logs and manifests share, from its `db/log_format.h`.

const BLOCK_BYTES: usize = 32_768;
/// A checksum (4 bytes), a length (2) and a type (1).
const HEADER_BYTES: usize = 7;
const FULL_TYPE: u8 = 1;
const LAST_TYPE: u8 = 4;
/// From `util/crc32c.h`.
const CHECKSUM_MASK_DELTA: u32 = 0xa282_ead8;

/// The part of a record that is in one block.
pub(crate) struct Fragment<'log> {
    pub(crate) offset: usize,
    pub(crate) payload: &'log [u8],
    checksum: u32,
    record_type: u8,
}

impl<'log> Fragment<'log> {
    /// Reads the fragment at `offset`, or after the padding that starts there.
    fn parse(log: &'log [u8], mut offset: usize) -> Option<Self> {
        if BLOCK_BYTES - offset % BLOCK_BYTES < HEADER_BYTES {
            offset = offset.next_multiple_of(BLOCK_BYTES);
        }
        let block = log.get(offset..log.len().min((offset + 1).next_multiple_of(BLOCK_BYTES)))?;
        let (&[checksum @ .., length_low, length_high, record_type], tail) =
            block.split_first_chunk::<HEADER_BYTES>()?;
        let length = usize::from(u16::from_le_bytes([length_low, length_high]));
        let payload = &tail[..length.min(tail.len())];
        Some(Self { offset, payload, checksum: u32::from_le_bytes(checksum), record_type })
    }

    pub(crate) fn has_valid_type(&self) -> bool {
        (FULL_TYPE..=LAST_TYPE).contains(&self.record_type)
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.has_valid_type() && {
            let checksum = crc32c::crc32c_append(crc32c::crc32c(&[self.record_type]), self.payload);
            checksum.rotate_right(15).wrapping_add(CHECKSUM_MASK_DELTA) == self.checksum
        }
    }

    pub(crate) fn is_end_of_record(&self) -> bool {
        [FULL_TYPE, LAST_TYPE].contains(&self.record_type)
    }

    fn get_end_offset(&self) -> usize {
        self.offset + HEADER_BYTES + self.payload.len()
    }
}

/// Yields the fragments of `log` by following their lengths.
pub(crate) fn iterate_fragments(log: &[u8]) -> impl Iterator<Item = Fragment<'_>> {
    std::iter::successors(Fragment::parse(log, 0), |previous| {
        Fragment::parse(log, previous.get_end_offset())
    })
}

/// Yields every fragment of `log` that has a valid checksum, also after a damaged length.
pub(crate) fn iterate_intact_fragments(log: &[u8]) -> impl Iterator<Item = Fragment<'_>> {
    let find_fragment = move |start_offset| {
        (start_offset..log.len())
            .find_map(|offset| Fragment::parse(log, offset).filter(Fragment::is_intact))
    };
    std::iter::successors(find_fragment(0), move |previous| {
        find_fragment(previous.get_end_offset())
    })
}
