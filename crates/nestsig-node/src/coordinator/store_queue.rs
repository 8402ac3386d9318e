//! Batches the coordinator's operations on the record store.

use bytes::Bytes;

use super::Coordinator;
use super::call::{CallError, ErrorCode};
use super::context::Owner;
use super::records::{StoredRecord, decode_record, encode_key, encode_record};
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
    /// Decodes the reply to a read.
    pub(super) fn decode_read<R: StoredRecord>(self) -> Result<Option<R>, CallError> {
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
    owner: Owner,
}

/// Pending items, indexed by [`Kind`]. The owner of each receives one [`StoreReply`].
#[derive(Default)]
pub(super) struct StoreQueue([Vec<Item>; 4]);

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

    pub(super) fn flush_operations(&mut self, actions: &mut Vec<Action<Coordinator>>) {
        for kind in [Kind::LocalGet, Kind::LinearizableGet, Kind::Insert, Kind::Erase] {
            let mut items = self.0[kind as usize].drain(..);
            while items.len() > 0 {
                actions
                    .push(Action::Effect(create_effect(kind, items.by_ref().take(MAX_BATCH_SIZE))));
            }
        }
    }

    fn push_item<R: StoredRecord>(&mut self, kind: Kind, owner: Owner, id: &str, value: Bytes) {
        self.0[kind as usize].push(Item { entry: (encode_key::<R>(id), value), owner });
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
                coordinator.route_store_reply(now, owner, StoreReply(reply));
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
