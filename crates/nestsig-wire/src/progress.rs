//! The progress query: a `Query` that asks whether a request on the same link has been answered.
//!
//! `Live` means that it has. A child that does not know this convention holds no such nonce, and so
//! never answers `Live`.

use crate::{AttemptId, NonceId};

/// The start of an attempt ID, by which a `Trace` names its attempt. The record of a claim keeps no more.
pub type AttemptPrefix = [u8; 8];

/// Marks the request ID of a progress query. The other bits are the ID that it asks about.
pub const PROGRESS_QUERY_FLAG: u64 = 1 << 63;

/// Returns the part of `attempt_id` that a `Trace` must match.
pub fn get_attempt_prefix(&[a, b, c, d, e, f, g, h, ..]: &AttemptId) -> AttemptPrefix {
    [a, b, c, d, e, f, g, h]
}

/// Returns the nonce ID that asks about `request_id`.
pub fn encode_progress_query(request_id: u64) -> NonceId {
    u128::from(request_id).to_be_bytes()
}

/// Returns the request ID that `nonce_id` asks about, if it is a progress query.
pub fn decode_progress_query(nonce_id: NonceId) -> Option<u64> {
    u64::try_from(u128::from_be_bytes(nonce_id)).ok().filter(|request_id| *request_id != 0)
}
