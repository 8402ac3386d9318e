//! A session from its lookup in the store to its recorded outcome.
//!
//! Calls are answered only from records that the store returned, never from an attempt.

use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::{SessionKey, TopSession};

use super::admission::Permit;
use super::attempt::{Attempt, MIN_ATTEMPT_TIMEOUT, NewAttempt, UnsentAttempt, VerificationResult};
use super::blame::{Blame, Evidence, Weight};
use super::call::{CallError, Culprit, SignCall};
use super::claim::{Claim, ClaimStep};
use super::context::{Context, Owner};
use super::hedging::{HedgeState, Hedging};
use super::lookup::Waiter;
use super::pending_calls::{CallContext, CallId, create_lateness_error, create_unconfirmed_error};
use super::records::{SessionOutcome, SessionRecord};
use super::starvation::Starved;
use super::store_queue::StoreReply;
use super::trees::Tree;
use super::validation::require_valid;
use crate::fanout::{ChildNonce, Fault, Signed};
use crate::report::Reason;
use crate::wire::AttemptId;

/// Hedges and retries together.
const MAX_ATTEMPTS: usize = 32;
/// Later attempts run one at a time. One lost nonce fails every attempt in flight, so hedges would
/// otherwise use up the attempts that the retries need.
const MAX_HEDGED_ATTEMPTS: usize = 16;

/// Identifies a session in memory. Never reused.
pub(super) type SessionIndex = u64;

/// The immutable part of a session, which its attempts share.
pub(super) struct SessionRequest {
    pub(super) index: SessionIndex,
    pub(super) call: SignCall,
    pub(super) tree: Arc<Tree>,
    pub(super) key: SessionKey,
    pub(super) context: CallContext,
    pub(super) opened_at: Instant,
    pub(super) digest: [u8; 32],
}

#[derive(Clone, Copy, Debug)]
enum State {
    LookingUp,
    /// The session's [`Claim`] obtains its reserved nonce.
    Claiming,
    /// Further attempts may start.
    Signing,
    /// The next attempt waits in a child's queue.
    Waiting(Starved),
    /// The session fails unless an attempt in flight succeeds.
    Closing,
    /// A job opens the report of the fault that ended the session.
    Blaming {
        is_nonce_lost: bool,
        ignores_timeouts: bool,
    },
    Recording,
    Closed,
}

#[expect(clippy::large_enum_variant, reason = "an event is consumed at once, and never stored")]
pub(super) enum SessionEvent {
    Stored(StoreReply),
    /// The session values of an attempt are computed.
    Prepared(NewAttempt, Result<TopSession, CallError>),
    /// Every child has answered an attempt.
    Answered(Box<Attempt>, Signed),
    Verified(Box<Attempt>, VerificationResult),
    AttemptFailed(Box<Attempt>, Fault),
    HedgeDue {
        has_capacity: bool,
    },
    /// The child that the session waits for has a nonce.
    ChildReady,
    /// That child is unavailable rather than busy.
    OutageDetected,
    /// That child will not serve the session.
    ChildRefused(Culprit),
    CulpritsFound(Vec<Culprit>),
    TimerFired,
    DeadlineReached,
}

impl SessionEvent {
    /// Drops an event that arrived after the session's outcome was decided.
    pub(super) fn discard(self, now: Instant, context: &mut Context) {
        if let Self::Prepared(new, _) = self {
            context.fanout.return_nonces(now, new.nonces);
        }
    }
}

pub(super) struct Session {
    request: Arc<SessionRequest>,
    state: State,
    claim: Option<Box<Claim>>,
    permit: Permit,
    started_attempt_count: usize,
    active_attempt_count: usize,
    hedge: HedgeState,
    blame: Blame,
    /// `None` once the session is closed.
    first_waiter: Option<Waiter>,
    repeat_ids: Vec<CallId>,
}

impl Session {
    pub(super) fn open(
        request: SessionRequest,
        waiter: Waiter,
        permit: Permit,
        context: &mut Context,
    ) -> Self {
        let (owner, is_linearizable) =
            (Owner::Session(request.index), needs_linearizable_lookup(&request));
        context.store.get_record::<SessionRecord>(owner, &request.call.session_id, is_linearizable);
        Self {
            hedge: HedgeState::new(request.index),
            request: Arc::new(request),
            state: State::LookingUp,
            claim: None,
            permit,
            started_attempt_count: 0,
            active_attempt_count: 0,
            blame: Blame::default(),
            first_waiter: Some(waiter),
            repeat_ids: Vec::new(),
        }
    }

    pub(super) fn add_repeat(&mut self, waiter: Waiter, context: &mut Context) {
        self.repeat_ids.push(waiter.call.id);
        context.calls.store_repeat(waiter);
    }

    pub(super) fn get_id(&self) -> &str {
        &self.request.call.session_id
    }

    pub(super) fn is_closed(&self) -> bool {
        matches!(self.state, State::Closed)
    }

    /// Moves the hedge timer forward if the overtaken `attempt` is the latest one.
    pub(super) fn record_overtaking(
        &mut self,
        now: Instant,
        attempt: &mut Attempt,
        hedging: &mut Hedging,
    ) {
        if attempt.number == self.started_attempt_count {
            hedging.record_overtaking(now, &mut self.hedge, attempt, self.active_attempt_count);
        }
    }

    pub(super) fn handle_event(
        &mut self,
        now: Instant,
        event: SessionEvent,
        context: &mut Context,
    ) {
        if let Err(error) = self.apply_event(now, event, context) {
            self.close(Err(error), true, context);
        }
    }

    /// An error closes the session without a record.
    fn apply_event(
        &mut self,
        now: Instant,
        event: SessionEvent,
        context: &mut Context,
    ) -> Result<(), CallError> {
        use SessionEvent as Event;

        match (self.state, event) {
            (State::LookingUp, Event::Stored(reply)) => match reply.decode_read()? {
                Some(record) => {
                    self.close(Ok(record), needs_linearizable_lookup(&self.request), context)
                }
                None => self.begin_signing(now, context)?,
            },
            (State::Claiming, Event::Stored(reply)) => {
                let step = self.get_claim().handle_store_reply(now, reply, context)?;
                self.apply_claim_step(now, step, context);
            }
            (State::Claiming, Event::TimerFired) => self.get_claim().handle_timer(context),
            (State::Claiming, Event::Prepared(new, top)) => {
                let attempt = create_attempt(now, new, top?, context);
                self.get_claim().consume_nonce(attempt, context);
            }
            (
                State::Blaming { is_nonce_lost, ignores_timeouts },
                Event::CulpritsFound(mut culprits),
            ) => {
                culprits.retain(|culprit| {
                    !ignores_timeouts || culprit.reason != Reason::Timeout.as_str()
                });
                // A recorded failure is final, so it must name the responsible subtree.
                if culprits.is_empty() {
                    return Err(create_lateness_error());
                }
                let create_outcome =
                    if is_nonce_lost { SessionOutcome::NonceLost } else { SessionOutcome::Failed };
                self.record_outcome(create_outcome(culprits), context);
            }
            (State::Recording, Event::Stored(reply)) => {
                context.admission.recording.record_completion(now, &self.permit);
                let stored = reply.decode_write();
                if let (Some(claim), Ok(record)) = (&mut self.claim, &stored) {
                    claim.finish_reservation(record, context);
                }
                self.close(stored, true, context);
            }
            // The replies of a decided session's other attempts are never combined.
            (State::Blaming { .. } | State::Recording, event) => event.discard(now, context),
            (State::LookingUp | State::Claiming | State::Closed, _)
            | (_, Event::Stored(_) | Event::CulpritsFound(_)) => {
                unreachable!(
                    "a session in state {:?} received an event that it did not request",
                    self.state
                )
            }
            (_, Event::Prepared(new, top)) => {
                let top = top.inspect_err(|_| self.decide_outcome(now, context))?;
                create_attempt(now, new, top, context).send_requests(now, &mut context.fanout);
            }
            (_, Event::Answered(attempt, signed)) => {
                let was_hedged =
                    attempt.is_overtaken && attempt.number < self.started_attempt_count;
                let median_latency = context.intake.attempt_latency.get_median();
                context.hedging.record_completion(&mut self.hedge, was_hedged, median_latency);
                context.attempts.queue_verification(attempt, signed);
            }
            (_, Event::Verified(_, Ok(outcome))) => {
                context.admission.signing.record_completion(now, &self.permit);
                self.decide_outcome(now, context);
                self.record_outcome(outcome, context);
            }
            (_, Event::Verified(attempt, Err(peers))) => {
                let fault = context.fanout.blame_invalid_peers(now, &peers);
                self.fail_attempt(now, &attempt, fault, context);
            }
            (_, Event::AttemptFailed(attempt, fault)) => {
                self.fail_attempt(now, &attempt, fault, context)
            }
            (_, Event::HedgeDue { has_capacity }) => {
                let (hedge, active_count) = (&mut self.hedge, self.active_attempt_count);
                for _ in 0..context.hedging.admit_hedges(
                    now,
                    hedge,
                    &self.request,
                    active_count,
                    has_capacity,
                ) {
                    self.start_attempt(now, context);
                }
            }
            (_, Event::ChildReady) => {
                self.leave_queue(now, context);
                self.start_attempt(now, context);
            }
            (_, Event::OutageDetected) => self.permit.release_unit(),
            (_, Event::ChildRefused(culprit)) => {
                self.blame.add_evidence(Weight::Decisive, Evidence::Opened(vec![culprit]));
                self.stop_attempts(now, context);
            }
            (_, Event::TimerFired) => {
                self.active_attempt_count -= 1;
                self.stop_attempts(now, context);
            }
            (_, Event::DeadlineReached) => self.stop_attempts(now, context),
        }
        Ok(())
    }

    fn begin_signing(&mut self, now: Instant, context: &mut Context) -> Result<(), CallError> {
        context.store.check_writable()?;
        check_start(now, &self.request)?;
        if let Some(nonce_id) = self.request.call.nonce_id.clone() {
            self.claim = Some(Box::new(Claim::start(self.request.clone(), nonce_id, context)));
            self.state = State::Claiming;
        } else {
            context
                .session_deadlines
                .insert(self.request.context.round_deadline, self.request.index);
            context.hedging.record_session();
            self.state = State::Signing;
            self.start_attempt(now, context);
        }
        Ok(())
    }

    fn get_claim(&mut self) -> &mut Claim {
        self.claim.as_mut().expect("a session in state Claiming has a claim")
    }

    fn apply_claim_step(&mut self, now: Instant, step: ClaimStep, context: &mut Context) {
        match step {
            ClaimStep::Wait => {}
            ClaimStep::Prepare(nonces) => self.queue_attempt(nonces, context),
            ClaimStep::Send { attempt, has_earlier_run } => {
                self.finish_claim(1, has_earlier_run, context);
                attempt.send_requests(now, &mut context.fanout);
            }
            ClaimStep::Fail { subtree, has_earlier_run } => {
                self.finish_claim(0, has_earlier_run, context);
                let fault = Fault::new(Some(&subtree), Reason::NonceLost, true);
                self.blame = Blame::from_fault(AttemptId::default(), fault);
                self.stop_attempts(now, context);
            }
            ClaimStep::Answer(record) => self.close(Ok(*record), true, context),
        }
    }

    /// Counts another coordinator's run of this session as an attempt until the deadline, so that
    /// its signature reaches the store before our failure to find the nonce does.
    fn finish_claim(&mut self, attempt_count: usize, has_earlier_run: bool, context: &mut Context) {
        self.state = State::Closing;
        self.active_attempt_count = attempt_count + usize::from(has_earlier_run);
        if has_earlier_run {
            context
                .set_timer(self.request.context.round_deadline, Owner::Session(self.request.index));
        }
    }

    /// Starts an attempt with pooled nonces, or queues the session until there are some.
    fn start_attempt(&mut self, now: Instant, context: &mut Context) {
        if !matches!(self.state, State::Signing) {
            return;
        }
        let (is_first, deadline) =
            (self.started_attempt_count == 0, self.request.context.round_deadline);
        if self.started_attempt_count >= MAX_ATTEMPTS
            || now + MIN_ATTEMPT_TIMEOUT > deadline && !is_first
        {
            return self.stop_attempts(now, context);
        }
        if self.started_attempt_count >= MAX_HEDGED_ATTEMPTS && self.active_attempt_count > 0 {
            return;
        }
        // A stale nonce may lead to the replica that stalled an earlier attempt.
        match context.fanout.take_nonces(&self.request.tree.child_ids, is_first) {
            Ok(nonces) => {
                let latency = context.fanout.estimate_round_latency(&nonces);
                context.hedging.schedule_hedge(
                    now,
                    &mut self.hedge,
                    deadline,
                    self.active_attempt_count,
                    latency,
                );
                self.queue_attempt(nonces, context);
            }
            Err(child_id) => {
                self.state = State::Waiting(context.starvation.enter_queue(
                    now,
                    child_id,
                    &self.request,
                    &mut context.fanout,
                ));
                if context.starvation.has_outage(child_id) {
                    self.permit.release_unit();
                }
            }
        }
    }

    fn queue_attempt(&mut self, nonces: Vec<ChildNonce>, context: &mut Context) {
        self.started_attempt_count += 1;
        self.active_attempt_count += 1;
        let new = NewAttempt {
            request: self.request.clone(),
            number: self.started_attempt_count,
            nonces,
        };
        context.attempts.queue_preparation(new, self.active_attempt_count > 1);
    }

    fn fail_attempt(
        &mut self,
        now: Instant,
        attempt: &Attempt,
        fault: Fault,
        context: &mut Context,
    ) {
        self.active_attempt_count -= 1;
        let can_retry = fault.is_retryable && !matches!(self.state, State::Closing);
        let timeout = attempt.header.deadline - attempt.started_at;
        let had_ample_time = timeout * 4 >= attempt.header.deadline - self.request.opened_at;
        let weight = if had_ample_time && !fault.is_retryable {
            Weight::Decisive
        } else {
            Weight::Transient
        };
        let is_rushed = timeout < MIN_ATTEMPT_TIMEOUT && !fault.is_retryable;
        if !is_rushed {
            self.blame.add_evidence(
                weight,
                Evidence::Sealed { attempt_id: attempt.header.attempt_id, fault },
            );
        }

        if !can_retry {
            self.stop_attempts(now, context);
        } else if self.active_attempt_count == 0 || !self.hedge.is_scheduled() {
            self.start_attempt(now, context);
        }
    }

    fn leave_queue(&mut self, now: Instant, context: &mut Context) {
        if let State::Waiting(starved) = self.state {
            self.state = State::Signing;
            context.starvation.leave_queue(
                now,
                starved,
                &self.request,
                &mut context.fanout,
                &mut self.blame,
            );
        }
    }

    /// Starts no more attempts, and fails the session once none is in flight.
    fn stop_attempts(&mut self, now: Instant, context: &mut Context) {
        self.leave_queue(now, context);
        self.state = State::Closing;
        if self.active_attempt_count > 0 {
            return;
        }
        if let Some(claim) = &self.claim {
            claim.cancel_nonce(now, context);
        }
        self.decide_outcome(now, context);
        self.state = State::Blaming {
            // A reserved nonce allows one attempt, so a fault that another attempt could fix loses it.
            is_nonce_lost: self.claim.is_some() && self.blame.is_retryable(),
            // A repeat cannot save a session whose reserved nonce is cancelled.
            ignores_timeouts: self.claim.is_none() && context.warm_up.is_in_progress(now),
        };
        context
            .blame_requests
            .push((Owner::Session(self.request.index), std::mem::take(&mut self.blame)));
    }

    /// Stops everything that could still change the session's outcome.
    fn decide_outcome(&mut self, now: Instant, context: &mut Context) {
        self.leave_queue(now, context);
        self.permit = context.admission.recording.acquire_permit(now);
        context.hedging.set_timer(&mut self.hedge, None);
        context.session_deadlines.remove(self.request.context.round_deadline, self.request.index);
    }

    fn record_outcome(&mut self, outcome: SessionOutcome, context: &mut Context) {
        if let SessionOutcome::Failed(culprits) | SessionOutcome::NonceLost(culprits) = &outcome {
            for call_id in self.repeat_ids.iter().chain([&self.request.context.id]) {
                context.calls.set_culprits(*call_id, culprits);
            }
            context.failed_count += 1;
        } else {
            context.signed_count += 1;
        }
        let request = &self.request;
        let record = SessionRecord {
            request_digest: request.digest,
            tree: request.tree.name.clone(),
            owner: request.context.caller.name.clone(),
            public_key: request.key.public_key().to_x_only_bytes(),
            outcome,
        };

        context.store.insert_record(
            Owner::Session(request.index),
            &request.call.session_id,
            &record,
        );
        self.state = State::Recording;
    }

    /// Answers every waiting call from what the store holds. `is_linearizable` tells whether
    /// `stored` reflects every write that preceded the session's first call.
    fn close(
        &mut self,
        stored: Result<SessionRecord, CallError>,
        is_linearizable: bool,
        context: &mut Context,
    ) {
        self.state = State::Closed;
        let repeats: Vec<_> =
            self.repeat_ids.iter().filter_map(|id| context.calls.take_repeat(*id)).collect();
        for waiter in self.first_waiter.take().into_iter().chain(repeats) {
            let is_first = waiter.call.id == self.request.context.id;
            match &stored {
                // The result may have been erased before this call started.
                Ok(record) if record.outcome.has_result() && !(is_first && is_linearizable) => {
                    waiter.reload_record(self.get_id(), context)
                }
                Ok(record) => waiter.answer_from_record(self.get_id(), record, context),
                Err(error) if is_first => {
                    context.calls.answer_call(waiter.call.id, Err(error.clone()))
                }
                // The error may concern only the first call's parameters.
                Err(_) => {
                    context.calls.answer_call(waiter.call.id, Err(create_unconfirmed_error()))
                }
            }
        }
    }
}

/// A stale miss only wastes an attempt, since the insertion returns the earlier record. An erased
/// commitment, however, must not reach the signers again.
fn needs_linearizable_lookup(request: &SessionRequest) -> bool {
    request.call.selector.counterparty.is_some()
}

fn create_attempt(
    now: Instant,
    new: NewAttempt,
    top: TopSession,
    context: &mut Context,
) -> UnsentAttempt {
    let NewAttempt { request, number, nonces } = new;
    let header = context.create_round_header(&request.tree, request.context.round_deadline);
    context.calls.record_attempt(request.context.id, header.attempt_id);
    let attempt = Attempt { request, header, number, is_overtaken: false, top, started_at: now };
    UnsentAttempt { attempt: Box::new(attempt), nonces }
}

/// Checks that an unrecorded session can start.
fn check_start(now: Instant, request: &SessionRequest) -> Result<(), CallError> {
    request.context.check_remaining_time(now)?;
    let call = &request.call;
    require_valid(call.nonce_id.is_some() || call.counterparty_partial_signature.is_none(), || {
        "counterparty_partial_signature requires nonce_id, or a repeat of a recorded session: it depends on our nonce".into()
    })
}
