//! Validates and admits calls, and releases them in batches.
//!
//! A batch formed here stays together down the tree and back. Each batch costs a frame in both
//! directions on every link, so its size decides the I/O cost per session.

use std::time::{Duration, Instant};

use nestsig_musig::{KeySelector, derive_keys};

use super::Coordinator;
use super::admission::Permit;
use super::call::{
    Answer, Call, CallError, ErrorCode, MAX_TIMEOUT, MIN_TIMEOUT, Request, SignCall,
};
use super::pending_calls::CallContext;
use super::sessions::NewSession;
use super::short_calls::SHORT_TIMEOUT_BOUND;
use crate::estimators::{LatencyEstimate, RateEstimate};
use crate::machine::{Action, start_batch_jobs};
use crate::wire::{MAX_MESSAGE_BYTES, MAX_POLICY_DATA_BYTES};

/// The default of [`CoordinatorConfig::max_batch_delay`](super::CoordinatorConfig).
pub const DEFAULT_MAX_BATCH_DELAY: Duration = Duration::from_millis(12);
/// The interval between batches up to [`BASE_RATE`]. A call after a longer pause does not wait.
const BASE_INTERVAL: Duration = Duration::from_millis(2);
/// Calls per second above which the interval grows, trading latency for capacity.
const BASE_RATE: f64 = 5000.0;
/// The interval is at least the median attempt latency divided by this. Where nodes queue for the
/// processor, larger batches save more time than they wait.
const LATENCY_DIVISOR: u32 = 2;
/// A longer interval saves about 4% of the CPU time, and adds a third to the latency.
const USUAL_MAX_INTERVAL: Duration = Duration::from_millis(6);
/// Near saturation, the interval may instead reach an attempt's queuing delay divided by this.
const SATURATION_LATENCY_DIVISOR: u32 = 4;
const MAX_PENDING_CALLS: usize = 131_072;
const MAX_ID_LENGTH: usize = 128;

struct QueuedCall {
    call: Call,
    context: CallContext,
    permit: Permit,
}

pub(super) struct Intake {
    pub(super) max_batch_delay: Duration,
    queue: Vec<QueuedCall>,
    rate: RateEstimate,
    /// The duration of successful attempts.
    pub(super) attempt_latency: LatencyEstimate,
    next_batch_at: Option<Instant>,
}

impl Intake {
    pub(super) fn new(max_batch_delay: Duration) -> Self {
        Self {
            max_batch_delay,
            queue: Vec::new(),
            rate: RateEstimate::default(),
            attempt_latency: LatencyEstimate::default(),
            next_batch_at: None,
        }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.next_batch_at.filter(|_| !self.queue.is_empty())
    }

    pub(super) fn compute_batch_interval(&self, now: Instant) -> Duration {
        let load = (self.rate.get_rate(now) / BASE_RATE).max(1.0);
        let latency = self.attempt_latency.get_median();
        let interval = BASE_INTERVAL.mul_f64(load * load).max(latency / LATENCY_DIVISOR);
        let queuing_delay = latency.saturating_sub(self.attempt_latency.get_minimum());
        let limit = USUAL_MAX_INTERVAL.max(queuing_delay / SATURATION_LATENCY_DIVISOR);
        interval.min(limit).min(self.max_batch_delay)
    }
}

impl Coordinator {
    /// Accepts or rejects a client's call. `request.respond` is called once, by the timeout,
    /// which counts from `received_at`.
    pub fn submit(&mut self, received_at: Instant, request: Request) {
        let Request { call, caller, timeout, respond } = request;
        match validate_call(&call, timeout).and_then(|()| self.admit_call(received_at, timeout)) {
            Ok(permit) => {
                let context = self.calls.insert_call(received_at, caller, timeout, respond);
                self.intake.queue.push(QueuedCall { call, context, permit });
            }
            Err(error) => self.calls.send_answer(respond, Err(error)),
        }
    }

    pub(super) fn release_batch(&mut self, now: Instant, actions: &mut Vec<Action<Self>>) {
        let intake = &mut self.intake;
        if intake.queue.is_empty() || intake.next_batch_at.is_some_and(|due_at| now < due_at) {
            return;
        }
        self.warm_up.record_batch(now, intake.queue.len());
        intake.rate.record_events(now, intake.queue.len());
        intake.next_batch_at = Some(now + intake.compute_batch_interval(now));
        let mut new_sessions = Vec::with_capacity(intake.queue.len());
        for queued in std::mem::take(&mut intake.queue) {
            let call_id = queued.context.id;
            if let Some(result) = self.route_call(now, queued, &mut new_sessions).transpose() {
                self.calls.answer_call(call_id, result);
            }
        }
        let compute = |batch: &[NewSession]| {
            derive_keys(
                &batch.iter().map(|new| (&new.tree.key, &new.call.selector)).collect::<Vec<_>>(),
            )
        };
        start_batch_jobs(&mut new_sessions, actions, compute, Self::open_session);
    }

    fn admit_call(&mut self, now: Instant, timeout: Duration) -> Result<Permit, CallError> {
        if self.is_draining {
            return Err(CallError::new(ErrorCode::Overloaded, "the coordinator is shutting down"));
        }
        if !self.is_store_ready {
            return Err(CallError::new(
                ErrorCode::Overloaded,
                "this coordinator's record store is unavailable",
            ));
        }
        if self.calls.count_calls() >= MAX_PENDING_CALLS {
            let message = format!("{MAX_PENDING_CALLS} calls are pending, which is the limit");
            return Err(CallError::new(ErrorCode::Overloaded, message));
        }
        if timeout < SHORT_TIMEOUT_BOUND {
            self.calls.short_call_limit.admit_call(now, self.admission.signing.count_permits())?;
        }
        self.admission.admit_call(now)
    }

    /// Returns the call's answer, or `None` if a handler has taken the call over.
    fn route_call(
        &mut self,
        now: Instant,
        queued: QueuedCall,
        new_sessions: &mut Vec<NewSession>,
    ) -> Result<Option<Answer>, CallError> {
        let QueuedCall { call, context, permit } = queued;
        let find_tree = |name: &str| self.trees.find_tree(&context.caller, name);
        match call {
            Call::GetKey { tree, selector } => {
                return Ok(Some(Answer::Key(find_tree(&tree)?.key.derive_key(&selector)?)));
            }
            Call::GetFundingKey { tree, channel } => {
                return Ok(Some(Answer::Key(find_tree(&tree)?.key.derive_funding_key(channel)?)));
            }
            Call::GetNonceEpoch { tree } => {
                return Ok(Some(Answer::NonceEpoch(
                    self.fanout.replicas().combine_epochs(&find_tree(&tree)?.child_ids),
                )));
            }
            Call::GetStatus => {
                return Ok(Some(Answer::Status(self.collect_status(now, &context.caller))));
            }
            Call::Sign(call) => new_sessions.push(NewSession {
                tree: find_tree(&call.tree)?,
                call,
                context,
                permit,
            }),
            Call::GetSession { session_id } => self.get_session(context, session_id),
            Call::EraseSession { session_id } => self.erase_session(context, session_id),
            Call::ReserveNonce { nonce_id, tree, channel } => {
                let tree = find_tree(&tree)?;
                self.reserve_nonce(context, permit, nonce_id, tree, channel);
            }
            Call::GetNonce { nonce_id } => self.get_nonce(context, permit, nonce_id),
            Call::ReleaseNonce { nonce_id } => self.release_nonce(context, nonce_id),
        }
        Ok(None)
    }
}

fn validate_call(call: &Call, timeout: Duration) -> Result<(), CallError> {
    require_valid((MIN_TIMEOUT..=MAX_TIMEOUT).contains(&timeout), || {
        let [actual, minimum, maximum] =
            [timeout, MIN_TIMEOUT, MAX_TIMEOUT].map(|value| value.as_millis());
        format!("timeout_ms is {actual}, expected {minimum} to {maximum}")
    })?;
    match call {
        Call::Sign(call) => validate_sign_call(call),
        Call::GetSession { session_id } | Call::EraseSession { session_id } => {
            validate_id("session ID", session_id)
        }
        Call::ReserveNonce { nonce_id, channel, .. } => {
            KeySelector { channel: Some(*channel), ..KeySelector::default() }.validate()?;
            validate_id("nonce ID", nonce_id)
        }
        Call::GetNonce { nonce_id } | Call::ReleaseNonce { nonce_id } => {
            validate_id("nonce ID", nonce_id)
        }
        Call::GetKey { .. }
        | Call::GetFundingKey { .. }
        | Call::GetNonceEpoch { .. }
        | Call::GetStatus => Ok(()),
    }
}

fn validate_sign_call(call: &SignCall) -> Result<(), CallError> {
    validate_id("session ID", &call.session_id)?;
    call.selector.validate()?;
    for (name, bytes, limit) in [
        ("message", &call.message, MAX_MESSAGE_BYTES),
        ("policy_data", &call.policy_data, MAX_POLICY_DATA_BYTES),
    ] {
        require_valid(bytes.len() <= limit, || {
            format!("{name} has {} bytes, expected at most {limit}", bytes.len())
        })?;
    }
    let needs_counterparty =
        call.nonce_id.is_some() || call.counterparty_partial_signature.is_some();
    require_valid(call.selector.counterparty.is_some() || !needs_counterparty, || {
        "nonce_id and counterparty_partial_signature require a counterparty".into()
    })?;
    call.nonce_id.iter().try_for_each(|nonce_id| validate_id("nonce_id", nonce_id))
}

fn validate_id(name: &str, id: &str) -> Result<(), CallError> {
    let is_allowed =
        |character: &char| character.is_ascii_alphanumeric() || "._:-".contains(*character);
    let invalid = id.chars().find(|character| !is_allowed(character));
    require_valid(invalid.is_none(), || {
        format!(
            "{name} contains {:?}, expected only A-Z a-z 0-9 . _ : -",
            invalid.unwrap_or_default()
        )
    })?;
    require_valid((1..=MAX_ID_LENGTH).contains(&id.len()), || {
        format!("{name} has {} characters, expected 1 to {MAX_ID_LENGTH}", id.len())
    })
}

/// Rejects the call as invalid unless `condition` holds.
pub(super) fn require_valid(
    condition: bool,
    format_message: impl FnOnce() -> String,
) -> Result<(), CallError> {
    if condition {
        Ok(())
    } else {
        Err(CallError::new(ErrorCode::InvalidRequest, format_message()))
    }
}

impl From<nestsig_musig::Error> for CallError {
    fn from(error: nestsig_musig::Error) -> Self {
        Self::new(ErrorCode::InvalidRequest, error.to_string())
    }
}
