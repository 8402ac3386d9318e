//! Batches the coordinator's operations on the record store.
//!
//! Retention deletes a reservation together with its consumption, and a call that has read the former can
//! then insert another. So if the reservation's key has expired, a task receives a consumption only if a later read
//! still finds the reservation, and otherwise a reply that [is expired](StoreReply::is_expired).

use bytes::Bytes;
use nestsig_records::call::{CallError, ErrorCode, TaskId};
use nestsig_records::loss_paths::{find_path_key, join_loss};
use nestsig_records::records::{
    ConsumptionRecord, StoredRecord, decode_record, encode_key, encode_record,
};
use nestsig_store::{Change, Entry, MAX_ATOMIC_BYTES, MAX_ATOMIC_ENTRIES, UNREADABLE_VALUE};

use super::intents::{IntentId, MAX_ACKNOWLEDGEMENT_COUNT};
use super::{EXPIRED_VALUE, StoreOperation, StoreResult};

/// The most requests in one operation. With a write intent and the history's entries, they are one commit.
const MAX_BATCH_SIZE: usize =
    MAX_ATOMIC_ENTRIES - 1 - nestsig_records::history::MAX_ADDED_ENTRY_COUNT;
/// The same limit in bytes. It leaves room for the acknowledgements, and for the keys and headers of those entries.
const MAX_BATCH_BYTES: usize =
    MAX_ATOMIC_BYTES - MAX_ACKNOWLEDGEMENT_COUNT * size_of::<IntentId>() - 1024;
/// The write intent and the history's batch each list a record with its key and at most this many bytes.
const LISTING_OVERHEAD_BYTES: usize = 16;
/// This many [`StoreRequest::Shrink`] are worth a write of their own.
const MAX_SHRINKING_COUNT: usize = 64;

/// An operation on one record. Its task receives one [`StoreReply`].
#[derive(Clone)]
pub(crate) enum StoreRequest {
    /// A local read that no witness checks. Its value may be outdated, or from another copy of the store.
    Peek(Bytes),
    /// A linearizable read.
    Read(Bytes),
    Insert(Bytes, Bytes),
    Erase(Bytes, Bytes),
    /// An erasure that only saves space, and so waits to share a write.
    Shrink(Bytes, Bytes),
}

impl StoreRequest {
    /// Reads the record of `id` linearizably.
    pub(crate) fn read_record<R: StoredRecord>(id: &str) -> Self {
        Self::Read(encode_key::<R>(id))
    }

    pub(crate) fn peek_record<R: StoredRecord>(id: &str) -> Self {
        Self::Peek(encode_key::<R>(id))
    }

    /// Replies with the record that `id` durably holds, which may be an earlier one.
    pub(crate) fn insert_record<R: StoredRecord>(id: &str, record: &R) -> Self {
        Self::Insert(encode_key::<R>(id), encode_record(record))
    }

    /// Replaces the record that `id` is known to have.
    pub(crate) fn erase_record<R: StoredRecord>(id: &str, tombstone: &R) -> Self {
        Self::Erase(encode_key::<R>(id), encode_record(tombstone))
    }
}

/// The value that one key durably holds, or why that is unknown.
#[derive(Debug)]
pub(crate) struct StoreReply {
    key_prefix: u8,
    is_peek: bool,
    value: Result<Option<Bytes>, CallError>,
}

impl StoreReply {
    /// Returns whether the request was a [`StoreRequest::Peek`].
    pub(crate) fn is_peek(&self) -> bool {
        self.is_peek
    }

    /// Returns the encoded record, if the key has one.
    pub(crate) fn get_value(&self) -> Option<&Bytes> {
        self.value.as_ref().ok()?.as_ref()
    }

    /// Returns whether the request was for a record of type `R`.
    pub(crate) fn is_for<R: StoredRecord>(&self) -> bool {
        self.key_prefix == R::KEY_PREFIX
    }

    /// Returns why the operation has failed. A failed write may have taken effect.
    pub(crate) fn get_error(&self) -> Option<&CallError> {
        self.value.as_ref().err()
    }

    pub(crate) fn is_absent(&self) -> bool {
        matches!(self.value, Ok(None))
    }

    pub(crate) fn is_expired(&self) -> bool {
        matches!(&self.value, Ok(Some(value)) if value == EXPIRED_VALUE)
    }

    /// Decodes the reply to a read.
    pub(crate) fn decode_read<R: StoredRecord>(self) -> Result<Option<R>, CallError> {
        if self.is_expired() && self.is_for::<ConsumptionRecord>() {
            let message = "the nonce's reservation has ended, and retention has deleted it";
            return Err(CallError::new(ErrorCode::NotFound, message));
        }
        if self.is_expired() {
            let message = "the ID is older than the retention horizon, or an accepted loss has closed it; it has no record and is never signed";
            return Err(CallError::new(ErrorCode::Expired, message));
        }
        let record = self.value?.map(decode_record).transpose();
        record.map_err(|error| create_store_error(&format!("unreadable record: {error}")))
    }

    /// Decodes the reply to an insertion or an erasure.
    pub(crate) fn decode_write<R: StoredRecord>(self) -> Result<R, CallError> {
        self.decode_read()?.ok_or_else(|| create_store_error("a written key has no value"))
    }
}

/// What the result for one key is needed for.
enum Requester {
    Task(TaskId),
    /// Like `Task`, for a [`StoreRequest::Peek`].
    Peek(TaskId),
    /// Like `Task`, for a [`StoreRequest::Shrink`].
    Shrinking(TaskId),
    /// The task receives this consumption if the key, which is its reservation's, has a record.
    Confirmation(TaskId, Bytes),
    /// The key may have the path of the task's loss, which has this key and value.
    LossPath(TaskId, Bytes, Bytes),
}

/// The requester and the key of each request in one operation.
pub(crate) struct Requesters(Vec<(Requester, Bytes)>);

impl Requesters {
    /// Omits the shrinkings, since one batch of them would fill the window of a distant store.
    pub(crate) fn count_requests(&self) -> usize {
        self.0.iter().filter(|(requester, _)| !matches!(requester, Requester::Shrinking(_))).count()
    }

    /// Yields the task and the key of each request.
    pub(crate) fn iterate_tasks(&self) -> impl Iterator<Item = (TaskId, &Bytes)> {
        self.0.iter().map(|(requester, key)| match requester {
            Requester::Task(id)
            | Requester::Peek(id)
            | Requester::Shrinking(id)
            | Requester::Confirmation(id, _)
            | Requester::LossPath(id, ..) => (*id, key),
        })
    }
}

#[derive(Default)]
pub(crate) struct StoreQueue {
    peeks: Vec<(Requester, Bytes, Bytes)>,
    reads: Vec<(Requester, Bytes, Bytes)>,
    insertions: Vec<(Requester, Bytes, Bytes)>,
    erasures: Vec<(Requester, Bytes, Bytes)>,
    shrinkings: Vec<(Requester, Bytes, Bytes)>,
}

impl StoreQueue {
    pub(crate) fn push_request(&mut self, id: TaskId, request: StoreRequest) {
        match request {
            StoreRequest::Peek(key) => self.peeks.push((Requester::Peek(id), key, Bytes::new())),
            StoreRequest::Read(key) => self.queue_read(Requester::Task(id), key),
            StoreRequest::Insert(key, value) => {
                self.insertions.push((Requester::Task(id), key, value))
            }
            StoreRequest::Erase(key, value) => {
                self.erasures.push((Requester::Task(id), key, value))
            }
            StoreRequest::Shrink(key, value) => {
                self.shrinkings.push((Requester::Shrinking(id), key, value))
            }
        }
    }

    /// Returns the replies that `result` completes, and queues the reads that the others wait for. `is_expired` tells
    /// whether a key was expired in the state that `result` shows, or is in a later one.
    pub(crate) fn handle_result(
        &mut self,
        Requesters(requesters): Requesters,
        result: StoreResult,
        is_expired: impl Fn(&[u8]) -> bool,
    ) -> Vec<(TaskId, StoreReply)> {
        let values = match result {
            Ok(values) if values.len() == requesters.len() => {
                values.into_iter().map(check_readable).collect()
            }
            Ok(_) => vec![Err(create_store_error("wrong number of values")); requesters.len()],
            Err(cause) => vec![Err(create_store_error(&cause.to_string())); requesters.len()],
        };
        let replies = requesters.into_iter().zip(values).filter_map(|((requester, key), value)| {
            self.handle_value(requester, key, value, &is_expired)
        });
        replies.collect()
    }

    fn handle_value(
        &mut self,
        requester: Requester,
        key: Bytes,
        value: Result<Option<Bytes>, CallError>,
        is_expired: impl Fn(&[u8]) -> bool,
    ) -> Option<(TaskId, StoreReply)> {
        let create_reply = |key_prefix, value| StoreReply { key_prefix, is_peek: false, value };
        let (id, key, value) = match (requester, value) {
            (Requester::Peek(id), value) => {
                return Some((id, StoreReply { key_prefix: key[0], is_peek: true, value }));
            }
            (Requester::Task(id) | Requester::Shrinking(id), Ok(Some(value))) => {
                if let Some(path_key) = find_path_key(&key, &value) {
                    self.queue_read(Requester::LossPath(id, key, value), path_key);
                    return None;
                }
                (id, key, Ok(Some(value)))
            }
            (Requester::Task(id) | Requester::Shrinking(id), value) => (id, key, value),
            (Requester::LossPath(id, key, loss), path) => {
                let value = path.map(|path| Some(join_loss(&key, loss, path)));
                (id, key, value)
            }
            (Requester::Confirmation(id, consumption), reservation) => {
                let value = reservation.map(|reservation| {
                    let exists = reservation.is_some_and(|value| value != EXPIRED_VALUE);
                    Some(if exists { consumption } else { EXPIRED_VALUE.into() })
                });
                return Some((id, create_reply(ConsumptionRecord::KEY_PREFIX, value)));
            }
        };
        match (ConsumptionRecord::find_reservation_key(&key), value) {
            (Some(reservation_key), Ok(Some(consumption))) if is_expired(&reservation_key) => {
                self.queue_read(Requester::Confirmation(id, consumption), reservation_key);
                None
            }
            (_, value) => Some((id, create_reply(key[0], value))),
        }
    }

    fn queue_read(&mut self, requester: Requester, key: Bytes) {
        self.reads.push((requester, key, Bytes::new()));
    }

    /// Removes the next operation. Once the coordinator `is_idle`, nothing waits for another.
    pub(crate) fn pop_operation(&mut self, is_idle: bool) -> Option<(StoreOperation, Requesters)> {
        let list_keys = |entries: Vec<Entry>| entries.into_iter().map(|entry| entry.key).collect();
        if let Some((entries, requesters)) = take_entries(&mut self.peeks) {
            return Some((StoreOperation::Peek(list_keys(entries)), requesters));
        }
        if let Some((entries, requesters)) = take_entries(&mut self.reads) {
            return Some((StoreOperation::Read(list_keys(entries)), requesters));
        }
        if let Some((entries, requesters)) = take_entries(&mut self.insertions) {
            return Some((StoreOperation::Write(Change::Insert(entries)), requesters));
        }
        if is_idle || !self.erasures.is_empty() || self.shrinkings.len() >= MAX_SHRINKING_COUNT {
            self.erasures.append(&mut self.shrinkings);
        }
        let (entries, requesters) = take_entries(&mut self.erasures)?;
        Some((StoreOperation::Write(Change::Erase(entries)), requesters))
    }
}

fn take_entries(items: &mut Vec<(Requester, Bytes, Bytes)>) -> Option<(Vec<Entry>, Requesters)> {
    let mut byte_count = 0;
    let fitting = items.iter().take(MAX_BATCH_SIZE).take_while(|(_, key, value)| {
        let is_first = byte_count == 0;
        byte_count += Entry::new(key.clone(), value.clone()).count_bytes()
            + 2 * (key.len() + LISTING_OVERHEAD_BYTES);
        is_first || byte_count <= MAX_BATCH_BYTES
    });
    let count = Some(fitting.count()).filter(|count| *count > 0)?;
    let (requesters, entries) = items
        .drain(..count)
        .map(|(requester, key, value)| ((requester, key.clone()), Entry { key, value }))
        .unzip();
    Some((entries, Requesters(requesters)))
}

fn check_readable(value: Option<Bytes>) -> Result<Option<Bytes>, CallError> {
    match value.as_deref() {
        Some(UNREADABLE_VALUE) => {
            Err(create_store_error("the record of this ID cannot be read now"))
        }
        _ => Ok(value),
    }
}

fn create_store_error(cause: &str) -> CallError {
    CallError::new(
        ErrorCode::OutcomeUnknown,
        format!("record store: {cause}; repeat the call with the same ID"),
    )
}

#[cfg(test)]
mod tests {
    use nestsig_records::records::{Consumption, ReservationRecord};

    use super::super::intents::Intent;
    use super::*;

    /// Returns the reply to the insertion of a second claim, after the read of its expired reservation has `result`.
    fn insert_claim(result: StoreResult) -> Result<Consumption, ErrorCode> {
        let mut queue = StoreQueue::default();
        let claim =
            ConsumptionRecord::new(Consumption::Session("session".into()), Default::default());
        let id = ConsumptionRecord::format_id("nonce", 1);
        queue.push_request(7, StoreRequest::insert_record(&id, &claim));
        let (_, requesters) = queue.pop_operation(false).unwrap();
        let values = vec![Some(encode_record(&claim))];
        assert!(queue.handle_result(requesters, Ok(values), |_| true).is_empty());
        let (operation, requesters) = queue.pop_operation(false).unwrap();
        let keys = vec![encode_key::<ReservationRecord>("nonce")];
        assert_eq!(operation, StoreOperation::Read(keys));
        let (_, reply) = queue.handle_result(requesters, result, |_| true).remove(0);
        let stored = reply.decode_write::<ConsumptionRecord>();
        stored.map(|record| record.consumption).map_err(|error| error.code)
    }

    #[test]
    fn insertion_is_one_commit_with_its_intent_and_its_history() {
        for (id_length, value_length) in [(128, 300), (10, 5000), (10, 200_000)] {
            let mut queue = StoreQueue::default();
            for index in 0..1000 {
                let key = format!("s{index:0id_length$}").into();
                queue.push_request(index, StoreRequest::Insert(key, vec![0; value_length].into()));
            }
            let mut entry_count = 0;
            while let Some((StoreOperation::Write(Change::Insert(entries)), _)) =
                queue.pop_operation(false)
            {
                let records = entries.iter().map(|entry| (entry.key.clone(), [0; _])).collect();
                let acknowledged_ids = vec![[0; _]; MAX_ACKNOWLEDGEMENT_COUNT];
                let (_, intent) =
                    Intent { records, acknowledged_ids }.encode_entry(&Default::default(), &[]);
                let history_bytes = 512 + entries.len() * (10 + id_length);
                let byte_count: usize =
                    entries.iter().chain([&intent]).map(Entry::count_bytes).sum();
                assert!(byte_count + history_bytes <= MAX_ATOMIC_BYTES, "{byte_count} bytes");
                entry_count += entries.len();
            }
            assert_eq!(entry_count, 1000);
        }
    }

    #[test]
    fn consumption_counts_only_while_its_reservation_exists() {
        let reservation = encode_record(&ReservationRecord::create_unreserved("client".into()));
        assert_eq!(
            insert_claim(Ok(vec![Some(reservation)])),
            Ok(Consumption::Session("session".into()))
        );
        assert_eq!(insert_claim(Ok(vec![Some(EXPIRED_VALUE.into())])), Err(ErrorCode::NotFound));
        assert_eq!(
            insert_claim(Err(nestsig_store::StoreError::ShutDown)),
            Err(ErrorCode::OutcomeUnknown)
        );
    }
}
