//! Merges concurrent calls of one kind into one operation.
//!
//! The cost of a log entry is mostly independent of its size. An idle member sends a call at once;
//! calls that arrive just after it, or while [`MAX_PENDING_OPERATIONS`] are pending, share the next
//! operation.

use std::sync::Arc;
use std::time::Duration;

use nestsig_store::{Entry, StoreError};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::network::message::{MAX_OPERATION_ENTRIES, Operation, PAGE_BYTES};
use crate::router::Router;
use crate::runtime::spawn_task;
use crate::types::{Values, get_entry_bytes};

const MAX_PENDING_OPERATIONS: usize = 16;
/// The pause after an operation, for each one that is pending. It spaces operations evenly, so that
/// one is replicated while another is applied. See journal/multi-machine.md.
const INTERVAL_PER_PENDING_OPERATION: Duration = Duration::from_micros(500);
const MAX_QUEUED_CALLS: usize = 65_536;
/// How long a call waits for a quorum.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);

struct Call {
    entries: Vec<Entry>,
    byte_count: usize,
    deadline: Instant,
    responder: oneshot::Sender<Result<Values, StoreError>>,
}

pub(crate) struct Batcher {
    calls: mpsc::Sender<Call>,
}

impl Batcher {
    pub(crate) fn spawn(router: Arc<Router>, build_operation: fn(Vec<Entry>) -> Operation) -> Self {
        let (calls, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        spawn_task(merge_calls(receiver, router, build_operation));
        Self { calls }
    }

    pub(crate) async fn submit_entries(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        if self.calls.is_closed() {
            return Err(StoreError::ShutDown);
        }
        let deadline = Instant::now() + CALL_TIMEOUT;
        let mut values = Values::with_capacity(entries.len());
        let mut remaining = entries.into_iter();
        let mut receivers = Vec::new();
        while remaining.len() > 0 {
            let (responder, receiver) = oneshot::channel();
            let mut call = Call { entries: Vec::new(), byte_count: 0, deadline, responder };
            while call.entries.len() < MAX_OPERATION_ENTRIES
                && call.byte_count < PAGE_BYTES
                && let Some(entry) = remaining.next()
            {
                call.byte_count += get_entry_bytes(&entry);
                call.entries.push(entry);
            }
            match self.calls.try_send(call) {
                Ok(()) => {}
                // `QueueFull` promises that nothing was written, so only the first part may fail.
                Err(mpsc::error::TrySendError::Full(_)) if receivers.is_empty() => {
                    return Err(StoreError::QueueFull { limit: MAX_QUEUED_CALLS });
                }
                Err(error) => {
                    self.calls.send(error.into_inner()).await.map_err(|_| StoreError::ShutDown)?;
                }
            }
            receivers.push(receiver);
        }
        for receiver in receivers {
            values.extend(receiver.await.map_err(|_| StoreError::ShutDown)??);
        }
        Ok(values)
    }
}

async fn merge_calls(
    mut receiver: mpsc::Receiver<Call>,
    router: Arc<Router>,
    build_operation: fn(Vec<Entry>) -> Operation,
) {
    let permits = Arc::new(Semaphore::new(MAX_PENDING_OPERATIONS));
    let mut deferred_call = None;
    while let Ok(permit) = permits.clone().acquire_owned().await {
        if deferred_call.is_none() {
            deferred_call = receiver.recv().await;
        }
        let Some(first_call) = deferred_call.take() else { return };
        let (mut entry_count, mut byte_count) = (first_call.entries.len(), first_call.byte_count);
        let mut calls = vec![first_call];
        while let Ok(call) = receiver.try_recv() {
            entry_count += call.entries.len();
            byte_count += call.byte_count;
            if entry_count > MAX_OPERATION_ENTRIES || byte_count > PAGE_BYTES {
                deferred_call = Some(call);
                break;
            }
            calls.push(call);
        }
        let pending_count = MAX_PENDING_OPERATIONS - permits.available_permits();
        let router = router.clone();
        spawn_task(async move {
            execute_calls(calls, &router, build_operation).await;
            drop(permit);
        });
        // After a full operation, a pause would only limit the throughput.
        if deferred_call.is_none() {
            tokio::time::sleep(INTERVAL_PER_PENDING_OPERATION * pending_count as u32).await;
        }
    }
}

async fn execute_calls(
    calls: Vec<Call>,
    router: &Router,
    build_operation: fn(Vec<Entry>) -> Operation,
) {
    let (mut entries, mut responders, mut timeout) = (Vec::new(), Vec::new(), Duration::ZERO);
    let now = Instant::now();
    for call in calls {
        timeout = timeout.max(call.deadline.saturating_duration_since(now));
        responders.push((call.responder, call.entries.len()));
        entries.extend(call.entries);
    }
    let expected_count = entries.len();
    let mut result = match router.execute_operation(build_operation(entries), timeout).await {
        Ok(outcome) if outcome.values.len() == expected_count => Ok(outcome.values.into_iter()),
        Ok(outcome) => Err(StoreError::Unavailable(format!(
            "the leader returned {} values, expected {expected_count}",
            outcome.values.len()
        ))),
        Err(error) => Err(error.into()),
    };
    for (responder, entry_count) in responders {
        let values = result.as_mut().map(|values| values.take(entry_count).collect());
        // The caller may have dropped its future.
        let _ = responder.send(values.map_err(|error| error.clone()));
    }
}
