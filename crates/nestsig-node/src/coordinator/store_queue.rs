//! Batches the coordinator's operations on the record store.

use std::time::Instant;

use bytes::Bytes;

use super::Coordinator;
use super::call::{CallError, ErrorCode};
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

/// Continues with a stored value.
pub(super) trait Continuation<V>:
    FnOnce(&mut Coordinator, Instant, Result<V, CallError>) + Send + 'static
{
}

impl<V, F: FnOnce(&mut Coordinator, Instant, Result<V, CallError>) + Send + 'static> Continuation<V>
    for F
{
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
    resume: Box<dyn Continuation<Option<Bytes>>>,
}

/// Pending items, indexed by [`Kind`].
#[derive(Default)]
pub(super) struct StoreQueue([Vec<Item>; 4]);

impl StoreQueue {
    pub(super) fn get_record<R: StoredRecord>(
        &mut self,
        id: &str,
        is_linearizable: bool,
        resume: impl Continuation<Option<R>>,
    ) {
        let kind = if is_linearizable { Kind::LinearizableGet } else { Kind::LocalGet };
        self.push_item(kind, id, Bytes::new(), resume);
    }

    /// Continues with the record that `id` durably holds, which may be an earlier one.
    pub(super) fn insert_record<R: StoredRecord>(
        &mut self,
        id: &str,
        record: &R,
        resume: impl Continuation<R>,
    ) {
        self.push_write(Kind::Insert, id, record, resume);
    }

    /// Replaces the record that `id` is known to have.
    pub(super) fn erase_record<R: StoredRecord>(
        &mut self,
        id: &str,
        tombstone: &R,
        resume: impl Continuation<R>,
    ) {
        self.push_write(Kind::Erase, id, tombstone, resume);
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

    fn push_write<R: StoredRecord>(
        &mut self,
        kind: Kind,
        id: &str,
        record: &R,
        resume: impl Continuation<R>,
    ) {
        self.push_item(
            kind,
            id,
            encode_record(record),
            |coordinator, now, stored: Result<Option<R>, _>| {
                let stored = stored.and_then(|record| {
                    record.ok_or_else(|| create_store_error("a written key has no value"))
                });
                resume(coordinator, now, stored);
            },
        );
    }

    fn push_item<R: StoredRecord>(
        &mut self,
        kind: Kind,
        id: &str,
        value: Bytes,
        resume: impl Continuation<Option<R>>,
    ) {
        let resume = Box::new(
            |coordinator: &mut Coordinator, now, stored: Result<Option<Bytes>, CallError>| {
                let decode = |value| {
                    decode_record(value)
                        .map_err(|error| create_store_error(&format!("unreadable record: {error}")))
                };
                resume(coordinator, now, stored.and_then(|value| value.map(decode).transpose()));
            },
        );
        self.0[kind as usize].push(Item { entry: (encode_key::<R>(id), value), resume });
    }
}

fn create_effect(kind: Kind, items: impl Iterator<Item = Item>) -> StoreEffect {
    let (entries, continuations): (Vec<_>, Vec<_>) =
        items.map(|item| (item.entry, item.resume)).unzip();
    let operation = match kind {
        Kind::LocalGet | Kind::LinearizableGet => StoreOperation::Get {
            keys: entries.into_iter().map(|(key, _)| key).collect(),
            is_linearizable: matches!(kind, Kind::LinearizableGet),
        },
        Kind::Insert => StoreOperation::InsertIfAbsent { entries },
        Kind::Erase => StoreOperation::Erase { entries },
    };
    let complete = Box::new(move |result: StoreResult| -> Update<Coordinator> {
        Box::new(move |coordinator, now| match result {
            Ok(values) if values.len() == continuations.len() => {
                continuations
                    .into_iter()
                    .zip(values)
                    .for_each(|(resume, value)| resume(coordinator, now, Ok(value)));
            }
            result => {
                let error = create_store_error(
                    &result.err().unwrap_or_else(|| "wrong number of values".into()),
                );
                continuations
                    .into_iter()
                    .for_each(|resume| resume(coordinator, now, Err(error.clone())));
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
