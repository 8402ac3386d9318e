//! Which client may read, use and erase which record.

use nestsig_records::call::{CallError, Caller, ErrorCode};
use nestsig_records::records::{ReservationRecord, SessionOutcome, SessionRecord};

use crate::durability::store_queue::StoreReply;
use crate::trees::check_tree_access;

/// Returns the record of `session_id`, if it is a session and `caller` may read it.
pub(crate) fn authorize_session(
    caller: &Caller,
    session_id: &str,
    reply: StoreReply,
) -> Result<SessionRecord, CallError> {
    let record = reply.decode_read::<SessionRecord>()?;
    let record = record.filter(|record| record.outcome != SessionOutcome::ErasedUnused);
    let record = record.ok_or_else(|| {
        CallError::new(ErrorCode::NotFound, format!("session {session_id:?} has no record"))
    })?;
    check_read_access(caller, &record.owner, session_id)?;
    check_tree_access(caller, &record.tree)?;
    Ok(record)
}

/// Returns the `record` of `nonce_id`, if it is a reservation and `caller` may read those of its owner.
pub(crate) fn authorize_reservation(
    caller: &Caller,
    nonce_id: &str,
    record: Option<ReservationRecord>,
) -> Result<ReservationRecord, CallError> {
    let record = require_reservation(nonce_id, record)?;
    check_read_access(caller, &record.owner, nonce_id)?;
    Ok(record)
}

/// Returns the `record` of `nonce_id`, if it is a reservation and `caller` may release it.
pub(crate) fn authorize_release(
    caller: &Caller,
    nonce_id: &str,
    record: Option<ReservationRecord>,
) -> Result<ReservationRecord, CallError> {
    let record = require_reservation(nonce_id, record)?;
    if !caller.can_release_nonces_of(&record.owner) {
        check_read_access(caller, &record.owner, nonce_id)?;
        check_owner(caller, &record.owner, nonce_id)?;
    }
    Ok(record)
}

fn require_reservation(
    nonce_id: &str,
    record: Option<ReservationRecord>,
) -> Result<ReservationRecord, CallError> {
    record
        .filter(|record| !record.is_unreserved())
        .ok_or_else(|| report_missing_reservation(nonce_id))
}

pub(crate) fn report_missing_reservation(nonce_id: &str) -> CallError {
    CallError::new(ErrorCode::NotFound, format!("nonce {nonce_id:?} has no reservation"))
}

pub(crate) fn check_owner(caller: &Caller, owner: &str, id: &str) -> Result<(), CallError> {
    if *caller.name == *owner {
        return Ok(());
    }
    let message = format!("ID {id:?} belongs to client {owner:?}, not to {:?}", caller.name);
    Err(CallError::new(ErrorCode::Unauthorized, message))
}

fn check_read_access(caller: &Caller, owner: &str, id: &str) -> Result<(), CallError> {
    if caller.can_read_records_of(owner) {
        return Ok(());
    }
    let message =
        format!("ID {id:?} belongs to a client outside the `read_records_of` of {:?}", caller.name);
    Err(CallError::new(ErrorCode::Unauthorized, message))
}
