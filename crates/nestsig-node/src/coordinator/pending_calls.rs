//! Calls that await their answers. Each is answered exactly once, by its deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::call::{Answer, CallError, Caller, Culprit, ErrorCode, Responder};
use super::lookup::Waiter;
use crate::control::admission::{Admission, Permit, Stage};
use crate::control::margins::compute_tree_timeout;
use crate::control::parameters::MIN_BLAME_TIMEOUT;
use crate::machine::Metric;
use crate::timers::Timers;
use crate::wire::AttemptId;

/// Identifies a pending call. Answering a call twice has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct CallId(u64);

/// What a handler knows about the call that it serves.
#[derive(Clone, Debug)]
pub(super) struct CallContext {
    pub(super) id: CallId,
    pub(super) caller: Arc<Caller>,
    /// When the tree must have answered.
    pub(super) round_deadline: Instant,
}

impl CallContext {
    /// Fails if the store left too little time to ask the tree. Recording a failure instead would
    /// consume the ID without a culprit.
    pub(super) fn check_remaining_time(&self, now: Instant) -> Result<(), CallError> {
        (now + MIN_BLAME_TIMEOUT <= self.round_deadline)
            .then_some(())
            .ok_or_else(create_lateness_error)
    }
}

/// Ends a call that had too little time left to attribute a failure. Nothing is recorded.
pub(super) fn create_lateness_error() -> CallError {
    let message =
        "too little of timeout_ms was left for the signers; repeat the call with the same ID";
    CallError::new(ErrorCode::OutcomeUnknown, message)
}

pub(super) fn create_unconfirmed_error() -> CallError {
    let message = "the record store confirmed no outcome; repeat the call with the same ID";
    CallError::new(ErrorCode::OutcomeUnknown, message)
}

struct PendingCall {
    respond: Responder,
    deadline: Instant,
    permit: Permit,
    culprits: Vec<Culprit>,
    connection_id: u64,
    attempt_ids: Vec<AttemptId>,
    /// Set while the call waits for a session that another call opened, so that it ends with the
    /// call and not with that session.
    repeat: Option<Box<Waiter>>,
}

#[derive(Default)]
pub(super) struct PendingCalls {
    calls: FxHashMap<CallId, PendingCall>,
    deadlines: Timers<CallId>,
    last_id: u64,
    answer_counts: BTreeMap<&'static str, u64>,
    pub(super) admission: Admission,
}

impl PendingCalls {
    pub(super) fn insert_call(
        &mut self,
        now: Instant,
        caller: Arc<Caller>,
        connection_id: u64,
        timeout: Duration,
        respond: Responder,
        permit: Permit,
    ) -> CallContext {
        self.last_id += 1;
        let (id, deadline) = (CallId(self.last_id), now + timeout);
        self.calls.insert(
            id,
            PendingCall {
                respond,
                deadline,
                permit,
                culprits: Vec::new(),
                connection_id,
                attempt_ids: Vec::new(),
                repeat: None,
            },
        );
        self.deadlines.insert(deadline, id);
        CallContext { id, caller, round_deadline: now + compute_tree_timeout(timeout) }
    }

    pub(super) fn answer_call(&mut self, id: CallId, result: Result<Answer, CallError>) {
        if let Some(call) = self.calls.remove(&id) {
            self.deadlines.remove(call.deadline, id);
            let result = result.map_err(|error| match error.code {
                ErrorCode::OutcomeUnknown => CallError { culprits: call.culprits, ..error },
                _ => error,
            });
            let has_expired =
                result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown);
            self.admission.release_permit(call.permit, has_expired);
            self.send_answer(call.respond, result, &call.attempt_ids);
        }
    }

    /// Moves the call `id` to `stage`, or with `None` to its session's tree.
    pub(super) fn change_stage(&mut self, id: CallId, stage: Option<Stage>) {
        if let Some(call) = self.calls.get_mut(&id) {
            self.admission.change_stage(&mut call.permit, stage);
        }
    }

    /// Answers a call that is not in the table.
    pub(super) fn send_answer(
        &mut self,
        respond: Responder,
        result: Result<Answer, CallError>,
        attempt_ids: &[AttemptId],
    ) {
        let code = result.as_ref().map_or_else(|error| error.code.as_str(), |_| "ok");
        *self.answer_counts.entry(code).or_default() += 1;
        respond(result, attempt_ids);
    }

    /// Sets the culprits to report if the call ends with an unknown outcome.
    pub(super) fn set_culprits(&mut self, id: CallId, culprits: &[Culprit]) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.culprits = culprits.to_vec();
        }
    }

    pub(super) fn record_attempt(&mut self, id: CallId, attempt_id: AttemptId) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.attempt_ids.push(attempt_id);
        }
    }

    pub(super) fn store_repeat(&mut self, waiter: Waiter) {
        if let Some(call) = self.calls.get_mut(&waiter.call.id) {
            call.repeat = Some(Box::new(waiter));
        }
    }

    /// Returns `None` if the call has ended.
    pub(super) fn take_repeat(&mut self, id: CallId) -> Option<Waiter> {
        Some(*self.calls.get_mut(&id)?.repeat.take()?)
    }

    pub(super) fn cancel_repeats(&mut self, connection_id: u64) {
        let ids = (self.calls.iter())
            .filter(|(_, call)| call.connection_id == connection_id && call.repeat.is_some())
            .map(|(id, _)| *id);
        for id in ids.collect::<Vec<_>>() {
            let error = CallError::new(ErrorCode::OutcomeUnknown, "the client's connection closed");
            self.answer_call(id, Err(error));
        }
    }

    pub(super) fn expire_calls(&mut self, now: Instant) {
        while let Some(id) = self.deadlines.pop_expired(now) {
            self.answer_call(id, Err(create_unconfirmed_error()));
        }
    }

    pub(super) fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.deadlines.get_next_timeout()
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.push(Metric::new(
            "pending_calls",
            "Calls that await their answers.",
            self.calls.len() as f64,
        ));
        metrics.extend(self.answer_counts.iter().map(|(code, count)| {
            Metric::new("answers_total", "Answers to clients.", *count as f64)
                .with_label("code", code)
        }));
    }
}
