//! Merging of queued calls, so that they share one lookup, statement or sync.

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::{Entry, Horizon, StoreError};

/// Capacity of a store's request queue.
pub const MAX_QUEUED_REQUESTS: usize = 65_536;
/// Merging stops once a group has this many keys.
pub const MAX_MERGED_KEYS: usize = 4096;

pub type ReplySender<Output> = oneshot::Sender<Result<Vec<Output>, StoreError>>;

/// Calls of one method with their inputs concatenated.
pub struct MergedRequests<Input, Output> {
    pub inputs: Vec<Input>,
    /// The input count and the reply channel of each call.
    replies: Vec<(usize, ReplySender<Output>)>,
}

impl<Input, Output> MergedRequests<Input, Output> {
    #[expect(
        clippy::new_without_default,
        reason = "a derived `Default` would bound both parameters"
    )]
    pub fn new() -> Self {
        Self { inputs: Vec::new(), replies: Vec::new() }
    }

    pub fn push(&mut self, inputs: Vec<Input>, reply: ReplySender<Output>) {
        self.replies.push((inputs.len(), reply));
        self.inputs.extend(inputs);
    }

    fn into_calls(self) -> impl Iterator<Item = (Vec<Input>, ReplySender<Output>)> {
        let mut inputs = self.inputs.into_iter();
        (self.replies.into_iter())
            .map(move |(input_count, reply)| (inputs.by_ref().take(input_count).collect(), reply))
    }

    /// Splits `result`, which has one output per input, among the calls.
    pub fn send_replies(self, result: Result<Vec<Output>, StoreError>) {
        let mut result = result.map(Vec::into_iter);
        for (input_count, reply) in self.replies {
            // The caller may have dropped its future.
            let _ = reply.send(match &mut result {
                Ok(outputs) => Ok(outputs.take(input_count).collect()),
                Err(error) => Err(error.clone()),
            });
        }
    }
}

pub enum WriteRequest {
    Insert(Vec<Entry>, ReplySender<Option<Bytes>>),
    Expire(Horizon, Vec<Bytes>, ReplySender<()>),
    Erase(Vec<Entry>, ReplySender<Option<Bytes>>),
}

/// Writes that were queued together. They are concurrent, so any order among them is linearizable.
pub struct CommitGroup {
    pub inserts: MergedRequests<Entry, Option<Bytes>>,
    pub erasures: MergedRequests<Entry, Option<Bytes>>,
    pub expired_keys: MergedRequests<Bytes, ()>,
    /// The latest horizon of the calls in `expired_keys`, if there are any.
    pub horizon: Option<Horizon>,
}

impl CommitGroup {
    /// Consumes `requests` until the group is full.
    pub fn collect_requests(requests: impl Iterator<Item = WriteRequest>) -> Self {
        let mut group = Self {
            inserts: MergedRequests::new(),
            erasures: MergedRequests::new(),
            expired_keys: MergedRequests::new(),
            horizon: None,
        };
        for request in requests {
            match request {
                WriteRequest::Insert(entries, reply) => group.inserts.push(entries, reply),
                WriteRequest::Erase(entries, reply) => group.erasures.push(entries, reply),
                WriteRequest::Expire(horizon, keys, reply) => {
                    group.horizon = Some(group.horizon.unwrap_or_default().merge(horizon));
                    group.expired_keys.push(keys, reply);
                }
            }
            let entry_count = group.inserts.inputs.len() + group.erasures.inputs.len();
            if entry_count + group.expired_keys.inputs.len() >= MAX_MERGED_KEYS {
                break;
            }
        }
        group
    }

    pub fn get_request_count(&self) -> usize {
        self.inserts.replies.len() + self.erasures.replies.len() + self.expired_keys.replies.len()
    }

    /// Separates the calls again. Each expiry gets the group's horizon.
    pub fn into_requests(self) -> impl Iterator<Item = WriteRequest> {
        let horizon = self.horizon.unwrap_or_default();
        let inserts =
            self.inserts.into_calls().map(|(entries, reply)| WriteRequest::Insert(entries, reply));
        let erasures =
            self.erasures.into_calls().map(|(entries, reply)| WriteRequest::Erase(entries, reply));
        let expiries = (self.expired_keys.into_calls())
            .map(move |(keys, reply)| WriteRequest::Expire(horizon, keys, reply));
        inserts.chain(erasures).chain(expiries)
    }
}
