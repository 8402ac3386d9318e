//! Which client may read, use and erase which record.

use std::sync::Arc;

use super::call::{CallError, Caller, ErrorCode};
use super::records::{ReservationRecord, SessionRecord};
use super::store_queue::StoreReply;
use super::trees::{Tree, Trees, check_tree_access};

/// Returns the record of `session_id`, if it exists and `caller` may read it.
pub(super) fn authorize_session(
    caller: &Caller,
    session_id: &str,
    reply: StoreReply,
) -> Result<SessionRecord, CallError> {
    let record: SessionRecord = reply.decode_read()?.ok_or_else(|| {
        CallError::new(ErrorCode::NotFound, format!("session {session_id:?} has no record"))
    })?;
    check_read_access(caller, &record.owner, session_id)?;
    check_tree_access(caller, &record.tree)?;
    Ok(record)
}

/// Returns the record of `nonce_id` and its tree, if it exists and `caller` may read it.
pub(super) fn authorize_reservation(
    trees: &Trees,
    caller: &Caller,
    nonce_id: &str,
    reply: StoreReply,
) -> Result<(Arc<Tree>, ReservationRecord), CallError> {
    let record: ReservationRecord = reply.decode_read()?.ok_or_else(|| {
        CallError::new(ErrorCode::NotFound, format!("nonce {nonce_id:?} has no reservation"))
    })?;
    check_read_access(caller, &record.owner, nonce_id)?;
    Ok((trees.find_tree(caller, &record.tree)?, record))
}

pub(super) fn check_owner(caller: &Caller, owner: &str, id: &str) -> Result<(), CallError> {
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
