//! The pages in which a child lists the reservations at and below it, so that a coordinator can cancel the ended ones.
//!
//! These records need the capability 2^39. `docs/signer-interface.md` defines their notation, and a label.
//!
//! | Sender | Type | Record | Fields |
//! |---|---|---|---|
//! | Parent | 16 | Reserve | header, label |
//! | Parent | 17 | List | request ID (8), timeout in µs (4), first and last attempt ID (16 each), `omits_open_links` |
//! | Child | 11 | Page | request ID (8), last attempt ID (16), count (4, at most 512), that many attempt IDs (16) each with its label |
//! | Child | 12 | Relist | none |
//!
//! - Treat a Reserve as a Commit with `is_reserved`, and keep the opaque label for as long as the nonce counts against
//!   the quota.
//! - Answer a List with the labeled reservations of this parent identity whose attempt IDs are in the inclusive range,
//!   once each and in ascending order. The Page may end before the range does, and its last attempt ID says where. The
//!   parent then asks for the rest.
//! - With `omits_open_links`, you may omit the reservations whose Reserve came on a link that is still open. After an
//!   empty Page for all attempt IDs, the parent sends no such List until a Relist.
//! - Send a Relist when another link of the same parent identity closes, if this link has had a List since your last
//!   Relist.
//! - A Page must have every such reservation up to its last attempt ID. To save work, end it early.
//!
//! The top two bits of a List's request ID matter only to a group. With the highest, the list is a client's, and a group
//! that lacks the Page of a responsive replica below sends none. With the next, no node below may omit a reservation.
//!
//! nestsig also sends a Relist when it drains or registers at a witness, so that its signers and groups look alike, and
//! when it has omitted entries because of its limit on waiting Lists. A group sends one when a child does,
//! reconnects or answers late, and when a Fetch rebuilds an entry after an empty Page.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, BytesMut};

use crate::{AttemptId, DecodeError, Reader, Record, put_bytes};

/// The longest [`Label`]. A coordinator's has up to 160 bytes, and each group appends 8.
pub const MAX_LABEL_BYTES: usize = 224;
/// The most entries in a [`Page`].
pub const MAX_PAGE_ENTRIES: usize = 512;
/// Every attempt ID.
pub const FULL_RANGE: RangeInclusive<AttemptId> = [0; _]..=[u8::MAX; _];

/// In the request ID of a `List`: a client awaits the page, which must be complete or absent.
pub const CLIENT_LIST_FLAG: u64 = 1 << 63;
/// In the request ID of a `List`: a sibling of the recipient or of an ancestor is not asked, so no node may rely on it.
pub const EXHAUSTIVE_LIST_FLAG: u64 = 1 << 62;

/// Tells the coordinator which nonce ID a reservation is for. Every other node treats it as opaque.
pub type Label = Arc<[u8]>;

/// Asks for the labeled reservations whose attempt IDs are in a range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListRequest {
    /// Echoed in the reply. It is independent of the IDs of other types of request.
    pub request_id: u64,
    /// Time left for the reply, in whole microseconds.
    pub timeout: Duration,
    /// The attempt IDs.
    pub range: RangeInclusive<AttemptId>,
    /// Whether the child may omit a reservation that it has issued on a link that is still open. A group
    /// sets it, since the group at the other end of that link lists the reservation itself, or has cancelled it.
    pub omits_open_links: bool,
}

/// One reservation in a [`Page`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageEntry {
    /// That of its request.
    pub attempt_id: AttemptId,
    /// That of its request.
    pub label: Label,
}

/// The reservations at the start of a requested range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// The last attempt ID that it covers.
    pub last_id: AttemptId,
    /// In ascending order of their attempt IDs, which are distinct.
    pub entries: Vec<PageEntry>,
}

impl Page {
    /// Returns a page without entries that covers all of `range`.
    pub fn create_empty(range: &RangeInclusive<AttemptId>) -> Self {
        Self { last_id: *range.end(), entries: Vec::new() }
    }

    /// Returns whether it is a well-formed answer to a request for `range`.
    pub fn is_valid_for(&self, range: &RangeInclusive<AttemptId>) -> bool {
        let covered_range = *range.start()..=self.last_id;
        range.contains(&self.last_id)
            && self.entries.is_sorted_by(|left, right| left.attempt_id < right.attempt_id)
            && self.entries.iter().all(|entry| covered_range.contains(&entry.attempt_id))
    }

    /// Adds the entries of `other`, which has the same start, and keeps the part that both cover.
    pub fn merge_page(&mut self, other: Self) {
        self.last_id = self.last_id.min(other.last_id);
        self.entries.extend(other.entries);
        self.entries.retain(|entry| entry.attempt_id <= self.last_id);
        self.entries.sort_by_key(|entry| entry.attempt_id);
        self.entries.dedup_by_key(|entry| entry.attempt_id);
        self.truncate_entries(MAX_PAGE_ENTRIES);
    }

    /// Ends the page after `max_count` entries, if it has more. `max_count` must be at least 1.
    pub fn truncate_entries(&mut self, max_count: usize) {
        if self.entries.len() > max_count {
            self.entries.truncate(max_count);
            self.last_id = self.entries[max_count - 1].attempt_id;
        }
    }

    /// Returns the attempt IDs after it, if there are any.
    pub fn get_next_range(&self) -> Option<RangeInclusive<AttemptId>> {
        let first_id = u128::from_be_bytes(self.last_id).checked_add(1)?;
        Some(first_id.to_be_bytes()..=*FULL_RANGE.end())
    }
}

/// Copies the label, which outlives its frame.
pub(crate) fn read_label(reader: &mut Reader) -> Result<Label, DecodeError> {
    Ok(reader.read_bytes("label", MAX_LABEL_BYTES)?[..].into())
}

impl Record for ListRequest {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_u64(self.request_id);
        self.timeout.encode(buffer);
        buffer.put_slice(self.range.start());
        buffer.put_slice(self.range.end());
        buffer.put_u8(self.omits_open_links.into());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            request_id: reader.read_u64()?,
            timeout: Record::decode(reader)?,
            range: Some(reader.read_array()?..=reader.read_array()?)
                .filter(|range| !range.is_empty())
                .ok_or(DecodeError::InvalidValue { field: "range of attempt IDs" })?,
            omits_open_links: reader.read_bool("omits_open_links")?,
        })
    }
}

impl Record for Page {
    fn encode(&self, buffer: &mut BytesMut) {
        buffer.put_slice(&self.last_id);
        buffer.put_u32(self.entries.len() as u32);
        for PageEntry { attempt_id, label } in &self.entries {
            buffer.put_slice(attempt_id);
            put_bytes(buffer, label);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (last_id, entry_count) = (reader.read_array()?, reader.read_u32()? as usize);
        if entry_count > MAX_PAGE_ENTRIES {
            return Err(DecodeError::InvalidValue { field: "entry count of a page" });
        }
        let read_entry =
            |_| Ok(PageEntry { attempt_id: reader.read_array()?, label: read_label(reader)? });
        Ok(Self { last_id, entries: (0..entry_count).map(read_entry).collect::<Result<_, _>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_page(numbers: impl IntoIterator<Item = u128>, last_number: u128) -> Page {
        let create_entry =
            |number: u128| PageEntry { attempt_id: number.to_be_bytes(), label: Label::default() };
        let entries = numbers.into_iter().map(create_entry).collect();
        Page { last_id: last_number.to_be_bytes(), entries }
    }

    #[test]
    fn merged_page_ends_where_either_page_or_its_capacity_ends() {
        let mut page = create_page([1, 3, 8], 9);
        page.merge_page(create_page([2, 3], 5));
        assert_eq!(page, create_page([1, 2, 3], 5));

        let mut page = create_page(0..400, u128::MAX);
        assert_eq!(page.get_next_range(), None);
        page.merge_page(create_page(300..700, u128::MAX));
        assert_eq!(page, create_page(0..512, 511));
        assert_eq!(*page.get_next_range().unwrap().start(), 512u128.to_be_bytes());
    }

    #[test]
    fn valid_page_is_sorted_and_within_its_range() {
        let range = 2u128.to_be_bytes()..=9u128.to_be_bytes();
        assert!(create_page([2, 5], 5).is_valid_for(&range));
        for (numbers, last_number) in
            [(&[][..], 1), (&[], 10), (&[1], 5), (&[6], 5), (&[3, 3], 5), (&[4, 3], 5)]
        {
            let page = create_page(numbers.iter().copied(), last_number);
            assert!(!page.is_valid_for(&range), "{numbers:?} up to {last_number}");
        }
    }
}
