//! Batches the coordinator's operations on the record store.

use bytes::Bytes;

use super::Coordinator;
use super::call::{CallError, ErrorCode};
use super::context::Owner;
use super::records::{ReservationRecord, StoredRecord, decode_record, encode_key, encode_record};
use crate::machine::{Action, Update};

/// The most keys in one operation.
const MAX_BATCH_SIZE: usize = 1024;

/// A batch for the record store.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants document their fields")]
pub enum StoreOperation {
    /// Reads durable values. Unless `is_linearizable`, a recent one may be missed.
    Get { keys: Vec<Bytes>, is_linearizable: bool },
    /// Stores each `(key, value)` whose key has no value.
    InsertIfAbsent { entries: Vec<(Bytes, Bytes)> },
    /// Replaces the value of each existing key with the given tombstone.
    Erase { entries: Vec<(Bytes, Bytes)> },
}

/// The value that each key of an operation durably holds, or why that is unknown.
pub type StoreResult = Result<Vec<Option<Bytes>>, String>;

/// In a [`StoreResult`], the value of a key that has no record and is older than the retention
/// horizon. No record is empty.
pub const EXPIRED_VALUE: &[u8] = &[];

/// An operation that the driver must perform.
pub struct StoreEffect {
    /// What to do.
    pub operation: StoreOperation,
    /// Converts the result into the update that the driver applies.
    pub complete: Box<dyn FnOnce(StoreResult) -> Update<Coordinator> + Send>,
}

/// The value that one key durably holds, or why that is unknown.
#[derive(Debug)]
pub(super) struct StoreReply(Result<Option<Bytes>, CallError>);

impl StoreReply {
    pub(super) fn is_expired(&self) -> bool {
        matches!(&self.0, Ok(Some(value)) if value == EXPIRED_VALUE)
    }

    /// Decodes the reply to a read.
    pub(super) fn decode_read<R: StoredRecord>(self) -> Result<Option<R>, CallError> {
        if self.is_expired() {
            let message =
                "the ID is older than the retention horizon; it has no record and is never signed";
            return Err(CallError::new(ErrorCode::Expired, message));
        }
        let record = self.0?.map(decode_record).transpose();
        record.map_err(|error| create_store_error(&format!("unreadable record: {error}")))
    }

    /// Decodes the reply to an insertion or an erasure.
    pub(super) fn decode_write<R: StoredRecord>(self) -> Result<R, CallError> {
        self.decode_read()?.ok_or_else(|| create_store_error("a written key has no value"))
    }
}

#[derive(Clone, Copy)]
enum Kind {
    LocalGet,
    LinearizableGet,
    Insert,
    Erase,
}

struct Item {
    entry: (Bytes, Bytes),
    owner: Option<Owner>,
}

/// The owner of each pending item receives one [`StoreReply`].
#[derive(Default)]
pub(super) struct StoreQueue {
    /// Indexed by [`Kind`].
    items: [Vec<Item>; 4],
    pub(super) is_read_only: bool,
}

impl StoreQueue {
    pub(super) fn get_record<R: StoredRecord>(
        &mut self,
        owner: Owner,
        id: &str,
        is_linearizable: bool,
    ) {
        let kind = if is_linearizable { Kind::LinearizableGet } else { Kind::LocalGet };
        self.push_item::<R>(kind, owner, id, Bytes::new());
    }

    /// Replies with the record that `id` durably holds, which may be an earlier one.
    pub(super) fn insert_record<R: StoredRecord>(&mut self, owner: Owner, id: &str, record: &R) {
        self.push_item::<R>(Kind::Insert, owner, id, encode_record(record));
    }

    /// Replaces the record that `id` is known to have.
    pub(super) fn erase_record<R: StoredRecord>(&mut self, owner: Owner, id: &str, tombstone: &R) {
        self.push_item::<R>(Kind::Erase, owner, id, encode_record(tombstone));
    }

    /// Drops the parts from the record of a reservation that can no longer sign. A failure only
    /// costs space, so there is no reply.
    pub(super) fn finish_reservation(&mut self, nonce_id: &str, record: &ReservationRecord) {
        if !record.is_finished() {
            let finished = ReservationRecord { parts: Vec::new(), ..record.clone() };
            let entry = (encode_key::<ReservationRecord>(nonce_id), encode_record(&finished));
            self.items[Kind::Erase as usize].push(Item { entry, owner: None });
        }
    }

    /// Rejects a call that has found no record, if it could not write one.
    pub(super) fn check_writable(&self) -> Result<(), CallError> {
        let message =
            "this coordinator's record store cannot write, and returns only recorded answers";
        (!self.is_read_only)
            .then_some(())
            .ok_or_else(|| CallError::new(ErrorCode::Overloaded, message))
    }

    pub(super) fn flush_operations(&mut self, actions: &mut Vec<Action<Coordinator>>) {
        for kind in [Kind::LocalGet, Kind::LinearizableGet, Kind::Insert, Kind::Erase] {
            let mut items = self.items[kind as usize].drain(..);
            while items.len() > 0 {
                actions
                    .push(Action::Effect(create_effect(kind, items.by_ref().take(MAX_BATCH_SIZE))));
            }
        }
    }

    fn push_item<R: StoredRecord>(&mut self, kind: Kind, owner: Owner, id: &str, value: Bytes) {
        self.items[kind as usize]
            .push(Item { entry: (encode_key::<R>(id), value), owner: Some(owner) });
    }
}

fn create_effect(kind: Kind, items: impl Iterator<Item = Item>) -> StoreEffect {
    let (entries, owners): (Vec<_>, Vec<_>) = items.map(|item| (item.entry, item.owner)).unzip();
    let operation = match kind {
        Kind::LocalGet | Kind::LinearizableGet => StoreOperation::Get {
            keys: entries.into_iter().map(|(key, _)| key).collect(),
            is_linearizable: matches!(kind, Kind::LinearizableGet),
        },
        Kind::Insert => StoreOperation::InsertIfAbsent { entries },
        Kind::Erase => StoreOperation::Erase { entries },
    };

    let complete = Box::new(move |result: StoreResult| -> Update<Coordinator> {
        let replies = match result {
            Ok(values) if values.len() == owners.len() => values.into_iter().map(Ok).collect(),
            Ok(_) => vec![Err(create_store_error("wrong number of values")); owners.len()],
            Err(cause) => vec![Err(create_store_error(&cause)); owners.len()],
        };
        Box::new(move |coordinator, now| {
            for (owner, reply) in owners.into_iter().zip(replies) {
                if let Some(owner) = owner {
                    coordinator.route_store_reply(now, owner, StoreReply(reply));
                }
            }
        })
    });
    StoreEffect { operation, complete }
}

fn create_store_error(cause: &str) -> CallError {
    CallError::new(
        ErrorCode::OutcomeUnknown,
        format!("record store: {cause}; repeat the call with the same ID"),
    )
}
