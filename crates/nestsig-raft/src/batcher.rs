//! Merges concurrent calls of one kind into one operation.
//!
//! The cost of a log entry is mostly independent of its size. An idle member sends a call at once;
//! calls that arrive just after it, or while [`MAX_PENDING_OPERATIONS`] are pending, share the next
//! operation.

use std::sync::Arc;
use std::time::Duration;

use nestsig_chain::Heads;
use nestsig_store::{Entry, StoreError};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::network::message::{MAX_OPERATION_ENTRIES, Operation, Outcome, PAGE_BYTES};
use crate::router::Router;
use crate::runtime::spawn_task;
use crate::types::{Command, StoreSnapshot};

const MAX_PENDING_OPERATIONS: usize = 16;
/// The pause after an operation, for each one that is pending. It spaces operations evenly, so that
/// one is replicated while another is applied. See journal/multi-machine.md.
const INTERVAL_PER_PENDING_OPERATION: Duration = Duration::from_micros(500);
const MAX_QUEUED_CALLS: usize = 65_536;
/// How long a call waits for a quorum.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type BuildOperation = fn(Vec<Entry>, CallParameters) -> Operation;

/// The fields of a [`Write`](nestsig_store::Write) besides its change. A read has only `since`.
#[derive(Clone, Default)]
pub(crate) struct CallParameters {
    pub(crate) branch: u64,
    pub(crate) required: Heads,
    pub(crate) since: Heads,
}

impl CallParameters {
    pub(crate) fn build_write(self, command: Command) -> Operation {
        let Self { branch, required, since } = self;
        Operation::Write { command, branch, required, since }
    }
}

struct Call {
    entries: Vec<Entry>,
    parameters: CallParameters,
    byte_count: usize,
    deadline: Instant,
    responder: oneshot::Sender<Result<StoreSnapshot, StoreError>>,
}

pub(crate) struct Batcher {
    calls: mpsc::Sender<Call>,
}

impl Batcher {
    pub(crate) fn spawn(router: Arc<Router>, build_operation: BuildOperation) -> Self {
        let (calls, receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        spawn_task(merge_calls(receiver, router, build_operation));
        Self { calls }
    }

    /// Makes `entries` a part of one operation.
    pub(crate) async fn submit_entries(
        &self,
        entries: Vec<Entry>,
        parameters: CallParameters,
    ) -> Result<StoreSnapshot, StoreError> {
        let (responder, receiver) = oneshot::channel();
        let (byte_count, deadline) =
            (entries.iter().map(Entry::count_bytes).sum(), Instant::now() + CALL_TIMEOUT);
        let call = Call { entries, parameters, byte_count, deadline, responder };
        self.calls.try_send(call).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => StoreError::QueueFull { limit: MAX_QUEUED_CALLS },
            mpsc::error::TrySendError::Closed(_) => StoreError::ShutDown,
        })?;
        receiver.await.map_err(|_| StoreError::ShutDown)?
    }
}

/// Returns the snapshot of a write on `branch`, unless the leader has rejected that.
pub(crate) fn check_write_outcome(
    outcome: Outcome,
    branch: u64,
) -> Result<StoreSnapshot, StoreError> {
    if outcome.log_id.is_none() {
        outcome.snapshot.check_preconditions(branch, &Heads::default())?;
        return Err(StoreError::MissingLinks);
    }
    Ok(outcome.snapshot)
}

async fn merge_calls(
    mut receiver: mpsc::Receiver<Call>,
    router: Arc<Router>,
    build_operation: BuildOperation,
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
            if entry_count > MAX_OPERATION_ENTRIES
                || byte_count > PAGE_BYTES
                || call.parameters.branch != calls[0].parameters.branch
            {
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

async fn execute_calls(calls: Vec<Call>, router: &Router, build_operation: BuildOperation) {
    let (mut entries, mut responders, mut timeout) = (Vec::new(), Vec::new(), Duration::ZERO);
    let (now, mut merged) = (Instant::now(), calls[0].parameters.clone());
    for call in calls {
        timeout = timeout.max(call.deadline.saturating_duration_since(now));
        merged.since = merged.since.compute_minimum(&call.parameters.since);
        merged.required = merged.required.compute_maximum(&call.parameters.required);
        responders.push((call.responder, call.entries.len(), call.parameters.since));
        entries.extend(call.entries);
    }
    let (expected_count, branch) = (entries.len(), merged.branch);
    let operation = build_operation(entries, merged);
    let is_write = matches!(operation, Operation::Write { .. });
    let execution = async {
        let outcome = router.execute_operation(operation, timeout).await?;
        let mut snapshot =
            if is_write { check_write_outcome(outcome, branch)? } else { outcome.snapshot };
        if snapshot.values.len() != expected_count {
            return Err(StoreError::Unavailable(format!(
                "the leader returned {} values, expected {expected_count}",
                snapshot.values.len()
            )));
        }
        Ok((std::mem::take(&mut snapshot.values).into_iter(), snapshot))
    };
    let mut result = execution.await;
    for (responder, entry_count, since) in responders {
        let snapshot = result.as_mut().map(|(values, state)| StoreSnapshot {
            values: values.take(entry_count).collect(),
            horizon: state.horizon,
            settings: state.settings.clone(),
            chain: state.chain.copy_suffix(&since),
        });
        // The caller may have dropped its future.
        let _ = responder.send(snapshot.map_err(|error| error.clone()));
    }
}
