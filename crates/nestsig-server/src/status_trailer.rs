//! Carries a coordinator's last position that a child holds at the end of its peer status.
//!
//! Release 8f30687 reads a status as entries of a 4-byte tag and a 2-byte tick count. The trailer has that
//! layout, with counts of 0, and so reports no replica as silent.

use bytes::Bytes;
use nestsig_store::PositionBytes;

const MARKER: &[u8] = b"held\0\0";
const TAG_BYTES: usize = 4;
const ENTRY_BYTES: usize = MARKER.len();
const TRAILER_BYTES: usize = (1 + size_of::<PositionBytes>() / TAG_BYTES) * ENTRY_BYTES;

pub(crate) fn append_position(status: Bytes, position: Option<PositionBytes>) -> Bytes {
    let Some(position) = position else { return status };
    let entries = position.chunks(TAG_BYTES).flat_map(|tag| [tag, &[0, 0]]);
    Vec::from_iter([&status[..], MARKER].into_iter().chain(entries)).concat().into()
}

/// Removes the trailer of `status`, and returns its position.
pub(crate) fn take_position(status: &mut Bytes) -> Option<PositionBytes> {
    let offset = status.len().checked_sub(TRAILER_BYTES)?;
    let entries = status[offset..].strip_prefix(MARKER)?;
    let position =
        std::array::from_fn(|index| entries[index / TAG_BYTES * ENTRY_BYTES + index % TAG_BYTES]);
    status.truncate(offset);
    Some(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn status_and_position_survive_a_round_trip() {
        for length in [5, 5 + TRAILER_BYTES] {
            for position in [None, Some(std::array::from_fn(|index| index as u8 + 1))] {
                let expected = Bytes::from(vec![7; length]);
                let mut status = append_position(expected.clone(), position);
                assert!(status[length..].chunks(ENTRY_BYTES).all(|entry| entry[4..] == [0, 0]));
                assert_eq!((take_position(&mut status), status), (position, expected));
            }
        }
    }
}
