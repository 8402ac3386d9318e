//! What calls answer from the record of a reservation.

use nestsig_records::call::{CallError, ErrorCode, Reservation};
use nestsig_records::records::ReservationRecord;

use crate::trees::Tree;

/// Returns the error for a reservation of `nonce_id` that does not repeat its `record`.
pub(crate) fn report_conflict(nonce_id: &str, record: &ReservationRecord) -> CallError {
    let usage = if record.is_unreserved() {
        "was released or abandoned before it was reserved; use a new ID"
    } else {
        "is recorded for another tree, channel or client"
    };
    CallError::new(ErrorCode::Conflict, format!("nonce ID {nonce_id:?} {usage}"))
}

/// Returns the error of a call during which retention has deleted the reservation of `nonce_id`.
pub(super) fn report_deletion(nonce_id: &str) -> CallError {
    let message = format!("the reservation {nonce_id:?} has ended, and retention has deleted it");
    CallError::new(ErrorCode::Expired, message)
}

/// Returns what the client received for `record`. Once it has signed, that takes the `tree` with its key.
pub(crate) fn restore_reservation(
    tree: Option<&Tree>,
    record: &ReservationRecord,
) -> Result<Reservation, CallError> {
    let funding_key = match (record.get_funding_key(), tree) {
        (Some(funding_key), _) => funding_key,
        (None, Some(tree)) => tree.key.derive_funding_key(record.channel)?.to_bytes(),
        (None, None) => {
            let (name, key) = (&record.tree, hex::encode(record.tree_key));
            let message = format!(
                "the nonce has signed in tree {name:?}, whose key {key} is no longer configured"
            );
            return Err(CallError::new(ErrorCode::InvalidRequest, message));
        }
    };
    Ok(Reservation { funding_key, ..record.reservation })
}
