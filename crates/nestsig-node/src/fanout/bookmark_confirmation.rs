//! Learns which bookmarks a replica has received.
//!
//! A bookmark has no reply, but a link is ordered: the reply to a later query confirms it.

use crate::control::liveness::HEARTBEAT_INTERVAL;
use crate::wire::ParentRecord;
use crate::wire::progress::{PROGRESS_QUERY_FLAG, encode_progress_query};

/// The request ID of index 0. It exceeds those of all other queries.
pub(super) const FIRST_REQUEST_ID: u64 = PROGRESS_QUERY_FLAG | 1 << 62;

/// The confirmations on one link. Indexes start at 1 and grow.
#[derive(Debug, Default)]
pub(super) struct BookmarkConfirmation {
    requested_index: u64,
    confirmed_index: u64,
}

impl BookmarkConfirmation {
    /// Returns a heartbeat whose reply confirms `index`.
    pub(super) fn create_query(&mut self, index: u64) -> ParentRecord {
        self.requested_index = index;
        ParentRecord::Query {
            request_id: FIRST_REQUEST_ID + index,
            timeout: HEARTBEAT_INTERVAL,
            nonce_id: encode_progress_query(0),
        }
    }

    /// Ignores a `request_id` beyond the last query, which would confirm future bookmarks.
    pub(super) fn record_reply(&mut self, request_id: u64) {
        let index = request_id - FIRST_REQUEST_ID;
        if (self.confirmed_index..=self.requested_index).contains(&index) {
            self.confirmed_index = index;
        }
    }

    pub(super) fn get_confirmed_index(&self) -> u64 {
        self.confirmed_index
    }
}
