//! The one attempt of a session with a reserved nonce.
//!
//! A signing request consumes a holder's part whatever its result, so:
//!
//! 1. A run claims the nonce in the store only after a check has found every holder ready for this request,
//!    and with a slot. Until then, a call that ends leaves the reservation as it was.
//! 2. A claim gives one run the right to send and to record, for the attempt's own timeout. The call's
//!    deadline only answers the call. If the store has used up too much of that timeout, the run sends
//!    nothing, and starts at 1 again with twice the timeout.
//! 3. Any other coordinator waits once for that timeout, on its own clock. If the session still has no
//!    record, its run starts at 1 again, and competes for the claim of the next *generation*. A holder that has
//!    already signed then repeats its reply. A check's verdict would now discard the replies and the nonce,
//!    so it ends the session only if the owner has released the nonce since.
//! 4. A claim and a failure each follow a [decision](nestsig_records::decision), so no run records its failure over
//!    another's attempt. A failed attempt competes with the next generation.
//! 5. The remaining parts are cancelled only after the session is recorded.
//!
//! The signers, not these rules, are what prevents a second signature.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::margins::{BOOKING_LIFETIME, MIN_RETRY_TIMEOUT};
use nestsig_node::fanout::{ChildId, ChildNonce};
use nestsig_records::call::{CallError, Culprit, CulpritReason, ErrorCode, MAX_TIMEOUT, Origin};
use nestsig_records::decision::DecisionRecord;
use nestsig_records::records::{
    Consumption, ConsumptionRecord, ReservationRecord, SessionOutcome, SessionRecord,
};
use nestsig_wire::AttemptId;
use nestsig_wire::report::Reason;

use super::cancellation_log::Cancellation;
use super::reservation_state::finish_reservation;
use crate::access::{authorize_reservation, check_owner, report_missing_reservation};
use crate::blame::{Blame, Evidence, Inquiry};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::scheduler::rounds::MIN_CLAIMED_ROUND_TIMEOUT;
use crate::session::attempt::{Attempt, NewAttempt, SessionRequest, derive_claimed_attempt_id};
use crate::session::retried_insertion::RetriedInsertion;
use crate::task::{
    CheckResult, Command, Commands, Counter, Demand, Denial, Event, Need, Step, TreeCommand,
    compute_retry_delay,
};
use crate::validation::require_valid;

/// The attempt's timeout is this multiple of the time that its call gives the tree,
const ATTEMPT_TIMEOUT_FACTOR: u32 = 2;
/// and at least this, which outlasts the longest pause that a link survives.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// The interval at which a run reads whether another one has recorded the session.
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A longer time between two such reads is an outage of the store, or a pause of this process.
const MAX_COUNTED_POLL_DURATION: Duration = Duration::from_secs(1);
/// The interval at which a run notes what its attempt waits for.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// A pause that closes the coordinator's links delays that timer by at least this.
const MIN_INTERRUPTING_LATENESS: Duration = Duration::from_secs(2);

enum State {
    /// No signer hears of a request before it is found valid, since a check asks approvers and books rate limits.
    Validating,
    /// It waits for a check, or for the time of the next one.
    Checking,
    /// No time is left after an unexplained check of this node. A probe may have a verdict on one below it.
    Diagnosing(Culprit),
    /// It waits for a slot, and then for the job that computes the attempt's session values.
    Preparing,
    Claiming(Box<PendingClaim>),
    /// Another run has the claim. Only the time between successful reads counts, since that run cannot
    /// record its outcome during an outage of the store.
    AwaitingOtherRun {
        remaining: Duration,
        /// When the latest read has ended.
        read_at: Option<Instant>,
    },
    Signing,
    /// The attempt has failed, and its report is being opened.
    Blaming,
    /// The loss is recorded before this outcome, since another run or session may have used the part.
    RecordingLoss(Box<SessionOutcome>, Consumption),
    /// A takeover's check has this verdict. It reads whether the owner has released the nonce.
    ReadingRelease(Culprit),
    /// It has not claimed the nonce, and reads whether another call has.
    ReadingConsumption(Blame),
    /// It competes with other runs' claims for the decision to record a failure with this culprit.
    ProposingFailure(Culprit, Box<RetriedInsertion>),
}

/// A claim that the store has yet to confirm, and the attempt that it allows.
struct PendingClaim {
    /// That of the decision, and then that of `record`.
    insertion: RetriedInsertion,
    record: ConsumptionRecord,
    attempt: Box<Attempt>,
    nonces: Vec<ChildNonce>,
    /// The timeout that `record` states.
    timeout: Duration,
    /// It counts from before the write of `record`, so it has passed when any other run stops waiting.
    deadline: Instant,
}

/// How a claim ends.
pub(crate) enum Conclusion {
    Decided(SessionOutcome),
    /// The runs have decided on this record of a failure, which may be another's.
    Agreed(Box<SessionRecord>),
    /// An earlier run has recorded the session.
    Found(Box<SessionRecord>),
}

pub(crate) struct Claim {
    request: Arc<SessionRequest>,
    /// The call's origin, whose period starts again with each generation.
    origin: Origin,
    nonce_id: Arc<str>,
    reservation: Arc<ReservationRecord>,
    state: State,
    /// The number of this session's claims that have ended without an outcome.
    generation: u32,
    /// The number of this run's claims that the store has confirmed too late for their attempts.
    delayed_claim_count: u32,
    /// The attempt ID in the claim that it has last written or followed.
    claim_id: AttemptId,
    /// Whether another run has had the claim, or this coordinator was paused until its links closed.
    is_interrupted: bool,
    /// Whether the store has assigned the nonce to this session, or has recorded its loss.
    is_spent: bool,
    /// When the timer of the current state is due. Those of earlier states fire too.
    timer_at: Option<Instant>,
    failed_check_count: u32,
    /// When the latest check has started.
    checked_at: Instant,
    /// Whether a check has outlasted the bookings of its first answers. It is repeated only once.
    has_repeated_slow_check: bool,
    /// The node that the latest failed check or trace has named.
    awaited: Option<Culprit>,
    /// The claimed attempt of this or another run, and the earliest time of its next trace.
    next_trace: Option<(AttemptId, Instant)>,
    /// A takeover's own attempt. It is traced once no node delays the earlier one, whose replies it waits for.
    untraced_attempt_id: Option<AttemptId>,
}

impl Claim {
    /// Validates the `reply` to the read of the reservation `nonce_id`, and then the request.
    pub(crate) fn start(
        request: Arc<SessionRequest>,
        nonce_id: &str,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Result<Self, CallError> {
        // `expired` would say that the session's own ID is never signed.
        if reply.is_expired() {
            let message = format!("nonce {nonce_id:?} has no reservation, and its ID has expired");
            return Err(CallError::new(ErrorCode::NotFound, message));
        }
        let caller = &request.origin.caller;
        let record = authorize_reservation(caller, nonce_id, reply.decode_read()?)?;
        check_owner(caller, &record.owner, nonce_id)?;
        let is_match = record.tree_key == request.tree.key_bytes
            && request.call.selector.channel == Some(record.channel);
        require_valid(is_match, || {
            let (channel, tree, key) = (record.channel, &record.tree, hex::encode(record.tree_key));
            format!(
                "nonce {nonce_id:?} is reserved for channel {channel} of tree {tree:?} with the key {key}"
            )
        })?;
        let mut claim = Self {
            origin: request.origin.clone(),
            checked_at: request.origin.opened_at,
            request,
            nonce_id: nonce_id.into(),
            reservation: Arc::new(record),
            state: State::Validating,
            generation: 0,
            delayed_claim_count: 0,
            claim_id: AttemptId::default(),
            is_interrupted: false,
            is_spent: false,
            timer_at: None,
            failed_check_count: 0,
            has_repeated_slow_check: false,
            awaited: None,
            next_trace: None,
            untraced_attempt_id: None,
        };
        if claim.reservation.is_finished() {
            claim.read_consumption(Blame::Awaited(None), commands);
        } else {
            commands.push(Command::Validate(claim.request.clone(), claim.reservation.clone()));
        }
        Ok(claim)
    }

    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        let lateness = self.timer_at.map_or(Duration::ZERO, |timer_at| now - timer_at);
        self.is_interrupted |=
            matches!(self.state, State::Signing) && lateness >= MIN_INTERRUPTING_LATENESS;
        let is_timer_due = matches!(event, Event::TimerFired)
            && self.timer_at.take_if(|timer_at| *timer_at <= now).is_some();
        match (std::mem::replace(&mut self.state, State::Signing), event) {
            (State::Claiming(pending), event) => {
                return self.confirm_claim(now, pending, event, commands);
            }
            (State::ProposingFailure(culprit, insertion), event) => {
                return self.confirm_failure(now, culprit, insertion, event, commands);
            }
            (state, Event::TimerFired) if !is_timer_due => self.state = state,
            (State::Validating, Event::Validated(result)) => {
                result?;
                self.start_check(now, commands)
            }
            (State::Checking, Event::Checked(result)) => self.finish_check(now, result, commands),
            (State::Checking, Event::TimerFired) => self.start_check(now, commands),
            (State::Diagnosing(awaited), Event::Blamed(blame)) => {
                let is_cause = matches!(&blame, Blame::Verdict(Culprit { path, .. })
                    if path.len() > awaited.path.len() && path.starts_with(&awaited.path));
                let blame = if is_cause { blame } else { Blame::Awaited(Some(awaited)) };
                self.read_consumption(blame, commands)
            }
            (State::Preparing, event) => self.prepare_attempt(now, event, commands)?,
            (State::Signing, Event::Traced(None)) if self.untraced_attempt_id.is_some() => {
                let attempt_id = self.untraced_attempt_id.take();
                self.next_trace = attempt_id.map(|attempt_id| (attempt_id, now));
                self.awaited = None;
                self.trace_attempt(now, commands);
            }
            (state @ (State::Signing | State::AwaitingOtherRun { .. }), Event::Traced(culprit))
                if self.next_trace.is_some() =>
            {
                // This run's own attempt may still wait for a child that takes no traces.
                if culprit.is_some() || !matches!(state, State::Signing) {
                    commands.push(Command::ShareCulprit(culprit.clone()));
                }
                (self.state, self.awaited) = (state, culprit);
            }
            (State::AwaitingOtherRun { remaining, read_at }, event) => {
                return self.await_other_run(now, remaining, read_at, event, commands);
            }
            (State::RecordingLoss(outcome, loss), Event::Stored(reply)) => {
                let stored: ConsumptionRecord = reply.decode_write()?;
                if stored.consumption == loss {
                    self.is_spent = true;
                    return Ok(Some(Conclusion::Decided(*outcome)));
                }
                return self.follow_consumption(&stored, commands);
            }
            (State::ReadingRelease(culprit), Event::Stored(reply)) => {
                if reply.decode_read::<ConsumptionRecord>()?.is_none() {
                    return Err(CallError::report_blocked_takeover(culprit));
                }
                let loss = Consumption::from_lost_path(&culprit.path);
                self.record_loss(SessionOutcome::Failed(vec![culprit]), loss, commands);
            }
            (State::ReadingConsumption(blame), Event::Stored(reply)) => {
                return match (reply.decode_read()?, blame) {
                    (Some(stored), _) => self.follow_consumption(&stored, commands),
                    // Retention has deleted both records since the first read.
                    _ if self.reservation.is_finished() => {
                        Err(report_missing_reservation(&self.nonce_id))
                    }
                    (_, Blame::Verdict(culprit)) if self.is_spent => {
                        let id = ConsumptionRecord::format_late_release_id(&self.nonce_id);
                        commands.push(StoreRequest::read_record::<ConsumptionRecord>(&id).into());
                        self.state = State::ReadingRelease(culprit);
                        Ok(None)
                    }
                    (_, Blame::Verdict(culprit)) => {
                        self.propose_failure(culprit, SessionOutcome::Failed, commands)
                    }
                    (_, Blame::Awaited(culprit)) => Err(CallError::report_lateness(culprit)),
                };
            }
            (State::Signing, Event::TimerFired) => {
                // After a pause of this process, the call has not waited for a child.
                if lateness < MIN_RETRY_TIMEOUT {
                    commands.push(TreeCommand::FindAwaitedChild.into());
                }
                self.trace_attempt(now, commands);
                self.set_progress_timer(now, commands);
            }
            (State::Signing, Event::Awaiting(child_id)) => {
                self.request_blame(None, Some(child_id), commands)
            }
            (
                State::Signing,
                Event::Blamed(Blame::Verdict(culprit) | Blame::Awaited(Some(culprit))),
            ) => {
                let traced =
                    self.awaited.clone().filter(|traced| traced.path[0] == culprit.path[0]);
                let culprit = Culprit::new(traced.unwrap_or(culprit).path, CulpritReason::Late);
                commands.push(Command::ShareCulprit(Some(culprit)))
            }
            (State::Signing, Event::Unsent) => self.start_next_generation(now, commands),
            (State::Signing, Event::Answered(attempt, signed)) => {
                // If the call still expires, it has waited longer for the store than for the tree.
                let Origin { opened_at, round_deadline, .. } = self.request.origin;
                if now - opened_at < round_deadline - now {
                    commands.push(Command::ShareCulprit(None));
                }
                (self.next_trace, self.untraced_attempt_id) = (None, None);
                commands.push(Command::Verify(attempt, signed))
            }
            (State::Signing, Event::Verified(outcome)) => {
                return Ok(Some(Conclusion::Decided(*outcome)));
            }
            (State::Signing, Event::Failed(_, evidence)) => {
                self.request_blame(Some(evidence), None, commands);
                self.state = State::Blaming;
            }
            (State::Blaming, Event::Blamed(Blame::Verdict(culprit))) => {
                return self.propose_failure(culprit, SessionOutcome::Failed, commands);
            }
            // The nonce allows one attempt, so a fault that is no verdict loses it too.
            (State::Blaming, Event::Blamed(Blame::Awaited(culprit))) => {
                // Every child loses its part. An empty path would name the counterparty.
                let path = self.request.tree.child_names.iter().take(1).cloned().collect();
                let unknown = Culprit::new(path, CulpritReason::Interrupted);
                let culprit = self.explain_loss(culprit.unwrap_or(unknown));
                return self.propose_failure(culprit, SessionOutcome::NonceLost, commands);
            }
            (state, _) => self.state = state,
        }
        Ok(None)
    }

    /// Returns what cancels the parts that are left once the session is recorded with `outcome`.
    pub(crate) fn get_cancellation(&self, outcome: &SessionOutcome) -> Option<Cancellation> {
        (self.is_spent && !outcome.has_result())
            .then(|| Cancellation::new(&self.nonce_id, &self.reservation))
    }

    /// Shrinks the reservation's record and cancels the parts that are left, now that the store holds the
    /// session's `outcome`, or with `None` has found its ID expired.
    pub(crate) fn finish_reservation(
        &self,
        outcome: Option<&SessionOutcome>,
        commands: &mut Commands,
    ) {
        if !self.is_spent {
            return;
        }
        let mut record = self.reservation.create_finished();
        match outcome {
            Some(SessionOutcome::PartiallySigned(partial))
                if partial.public_nonce == record.reservation.public_nonce =>
            {
                record = record.into_signed()
            }
            Some(SessionOutcome::NonceLost(_)) if !self.reservation.is_finished() => {
                commands.push(Command::Count(Counter::LostReservations))
            }
            _ => {}
        }
        let (tree, is_stored) = (Some(&self.request.tree), self.reservation.is_finished());
        finish_reservation(tree, &self.nonce_id, &record, is_stored, commands);
    }

    fn start_check(&mut self, now: Instant, commands: &mut Commands) {
        if self.reservation.is_finished() {
            return self.read_consumption(Blame::Awaited(None), commands);
        }
        let (request, record) = (self.request.clone(), self.reservation.clone());
        let (deadline, is_takeover) = (self.origin.round_deadline, self.generation > 0);
        commands.push(TreeCommand::Check { request, record, deadline, is_takeover }.into());
        (self.state, self.checked_at) = (State::Checking, now);
    }

    fn finish_check(&mut self, now: Instant, result: CheckResult, commands: &mut Commands) {
        match result {
            // The sessions that a stalled approver releases together must book the other signers' rate limits again.
            CheckResult::Ready
                if now - self.checked_at >= BOOKING_LIFETIME
                    && !self.has_repeated_slow_check
                    && self.find_retry_time(now).is_some() =>
            {
                self.has_repeated_slow_check = true;
                self.retry_check(now, commands);
            }
            CheckResult::Ready => {
                let need = Need::ReservedNonce(self.reservation.clone());
                // A rejection says that the session has started nothing.
                let demand = Demand::for_session(&self.request, need, self.generation == 0);
                let origin = self.origin.clone();
                commands
                    .push(TreeCommand::Acquire(Demand { origin, ready_at: now, ..demand }).into());
                (self.state, self.awaited) = (State::Preparing, None);
            }
            CheckResult::Lost(culprit, loss) => {
                let outcome = SessionOutcome::NonceLost(vec![self.explain_loss(culprit)]);
                self.record_loss(outcome, loss, commands)
            }
            CheckResult::Unavailable(Blame::Awaited(culprit)) => {
                if let Some(culprit) = culprit.filter(|new| self.supersedes_awaited(now, new)) {
                    self.awaited = Some(culprit);
                }
                self.retry_check(now, commands);
            }
            CheckResult::Unexplained(culprit, child_id) if self.find_retry_time(now).is_none() => {
                self.request_blame(None, Some(child_id), commands);
                self.state = State::Diagnosing(culprit);
            }
            CheckResult::Unexplained(culprit, child_id) => {
                let (tree, timeout) = (self.request.tree.clone(), self.origin.get_tree_timeout());
                commands.push(TreeCommand::Probe(tree, child_id, timeout).into());
                self.awaited = Some(culprit);
                self.retry_check(now, commands);
            }
            CheckResult::Unavailable(verdict) => self.read_consumption(verdict, commands),
        }
    }

    fn record_loss(&mut self, outcome: SessionOutcome, loss: Consumption, commands: &mut Commands) {
        let record = ConsumptionRecord::new(
            loss.clone(),
            self.reservation.attempt_id,
            self.request.origin.unix_time,
        );
        commands.push(StoreRequest::insert_record(&self.format_claim_id(), &record).into());
        self.state = State::RecordingLoss(Box::new(outcome), loss);
    }

    /// Returns whether `culprit`, from the check that has just failed, explains the call better than the earlier
    /// checks. A retry that had less than half of the call's time may expire at an ancestor, or at a healthy node.
    fn supersedes_awaited(&self, now: Instant, culprit: &Culprit) -> bool {
        self.awaited.as_ref().is_none_or(|awaited| {
            culprit.reason != CulpritReason::Late
                || now - self.checked_at >= self.checked_at - self.origin.opened_at
                || culprit.path.len() > awaited.path.len()
                    && culprit.path.starts_with(&awaited.path)
        })
    }

    /// Returns when to repeat a check that has just failed, unless the call has no time for that.
    fn find_retry_time(&self, now: Instant) -> Option<Instant> {
        let retry_at = now + compute_retry_delay(self.failed_check_count + 1);
        (retry_at + MIN_RETRY_TIMEOUT <= self.origin.round_deadline).then_some(retry_at)
    }

    fn retry_check(&mut self, now: Instant, commands: &mut Commands) {
        let Some(retry_at) = self.find_retry_time(now) else {
            let blame = Blame::Awaited(self.awaited.take());
            return self.read_consumption(blame, commands);
        };
        self.failed_check_count += 1;
        self.share_awaited(commands);
        commands.push(Command::SetTimer(*self.timer_at.insert(retry_at)));
        self.state = State::Checking;
    }

    fn prepare_attempt(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Result<(), CallError> {
        self.state = State::Preparing;
        match event {
            Event::Granted(nonces, _) => {
                let request = self.request.clone();
                commands.push(Command::Prepare(NewAttempt { request, number: 1, nonces }));
            }
            Event::Prepared(attempt, nonces) => {
                let (attempt, session_id) = (attempt?, &self.request.call.session_id);
                let factor = 2u32.saturating_pow(self.delayed_claim_count);
                let timeout = (self.compute_attempt_timeout() * factor).min(MAX_TIMEOUT);
                let record = ConsumptionRecord::create_claim(
                    session_id,
                    attempt.id,
                    timeout,
                    self.request.origin.unix_time,
                );
                let insertion =
                    self.propose_decision(self.generation, &DecisionRecord::Claim, commands);
                let deadline = now + timeout;
                self.claim_id = record.attempt_id;
                self.state = State::Claiming(Box::new(PendingClaim {
                    insertion,
                    record,
                    attempt,
                    nonces,
                    timeout,
                    deadline,
                }));
            }
            Event::Denied(Denial::Unreachable) => self.retry_check(now, commands),
            Event::Denied(Denial::Overloaded(error)) => return Err(error),
            Event::Denied(Denial::Expired(blocker)) => self.request_blame(None, blocker, commands),
            Event::Blamed(blame) => self.read_consumption(blame, commands),
            _ => {}
        }
        Ok(())
    }

    fn confirm_claim(
        &mut self,
        now: Instant,
        mut pending: Box<PendingClaim>,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        if let Event::Stored(reply) = &event
            && let Some(error) = reply.get_error()
            && pending.deadline < now + MIN_CLAIMED_ROUND_TIMEOUT
        {
            commands.push(Command::RecordExpiredClaim(self.claim_id));
            return Err(error.clone());
        }
        let Some(reply) = pending.insertion.handle_event(now, event, commands) else {
            self.state = State::Claiming(pending);
            return Ok(None);
        };
        // With less time than the call gives it, the tree would be blamed for the store's delay.
        let is_late =
            pending.deadline < now + self.compute_attempt_timeout() / ATTEMPT_TIMEOUT_FACTOR;
        if reply.is_for::<DecisionRecord>() {
            if let DecisionRecord::Failure(record) = self.decode_decision(reply, commands)? {
                commands.push(TreeCommand::ReturnNonces(Vec::new()).into());
                return Ok(Some(Conclusion::Agreed(record)));
            }
            // After a late decision the check is stale, so the claim must stay late too.
            if !is_late {
                pending.deadline = now + pending.timeout;
            }
            pending.insertion =
                RetriedInsertion::start(&self.format_claim_id(), &pending.record, commands);
            self.state = State::Claiming(pending);
            return Ok(None);
        }
        let stored: ConsumptionRecord = reply.decode_write()?;
        if stored != pending.record {
            // This frees the slot. Returning reserved nonces would discard them.
            commands.push(TreeCommand::ReturnNonces(Vec::new()).into());
            commands.push(Command::ShareCulprit(None));
            return self.follow_consumption(&stored, commands);
        }
        (self.state, self.is_spent) = (State::Signing, true);
        if is_late {
            commands.push(TreeCommand::ReturnNonces(Vec::new()).into());
            commands.push(Command::SetCulprits(Vec::new()));
            self.delayed_claim_count += 1;
            self.start_next_generation(now, commands);
            return Ok(None);
        }
        let earlier_id = self.next_trace.map(|(attempt_id, _)| attempt_id);
        self.untraced_attempt_id = earlier_id.and(Some(pending.attempt.id));
        (self.awaited, self.next_trace) =
            (None, Some((earlier_id.unwrap_or(pending.attempt.id), now)));
        commands.push(
            TreeCommand::SendClaimed(pending.attempt, pending.nonces, pending.deadline).into(),
        );
        self.set_progress_timer(now, commands);
        Ok(None)
    }

    fn propose_decision(
        &self,
        generation: u32,
        decision: &DecisionRecord,
        commands: &mut Commands,
    ) -> RetriedInsertion {
        let id = ConsumptionRecord::format_id(&self.request.call.session_id, generation);
        RetriedInsertion::start(&id, decision, commands)
    }

    /// Proposes the failure of the first generation's check, or else of this generation's attempt.
    fn propose_failure(
        &mut self,
        culprit: Culprit,
        create_outcome: fn(Vec<Culprit>) -> SessionOutcome,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        let key = self.request.get_key()?.expect("a request is validated before its first check");
        let record = self.request.create_record(key, create_outcome(vec![culprit.clone()]));
        let generation = if self.is_spent { self.generation + 1 } else { 0 };
        commands.push(Command::SetCulprits(vec![culprit.clone()]));
        let insertion =
            self.propose_decision(generation, &DecisionRecord::Failure(Box::new(record)), commands);
        self.state = State::ProposingFailure(culprit, Box::new(insertion));
        Ok(None)
    }

    fn confirm_failure(
        &mut self,
        now: Instant,
        culprit: Culprit,
        mut insertion: Box<RetriedInsertion>,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        let Some(reply) = insertion.handle_event(now, event, commands) else {
            self.state = State::ProposingFailure(culprit, insertion);
            return Ok(None);
        };
        match self.decode_decision(reply, commands)? {
            DecisionRecord::Failure(record) => Ok(Some(Conclusion::Agreed(record))),
            DecisionRecord::Claim if self.is_spent => {
                self.is_interrupted = true;
                self.start_next_generation(now, commands);
                Ok(None)
            }
            DecisionRecord::Claim => Err(CallError::report_blocked_takeover(culprit)),
        }
    }

    fn decode_decision(
        &self,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Result<DecisionRecord, CallError> {
        if reply.is_expired() {
            self.finish_reservation(None, commands);
        }
        reply.decode_write()
    }

    /// One timer precedes the call's deadline, so that its answer names the awaited subtree. The first one
    /// leaves time for a trace, but also for the healthy nodes to answer the attempt.
    fn set_progress_timer(&mut self, now: Instant, commands: &mut Commands) {
        let remaining = self.request.origin.round_deadline - now;
        let is_first = self.next_trace.is_some_and(|(_, due_at)| due_at <= now);
        let delay = match remaining {
            Duration::ZERO => PROGRESS_INTERVAL,
            _ if is_first => (remaining / 2).clamp(MIN_RETRY_TIMEOUT, PROGRESS_INTERVAL),
            _ => remaining.min(PROGRESS_INTERVAL),
        };
        commands.push(Command::SetTimer(*self.timer_at.insert(now + delay)));
    }

    /// Asks which node delays the attempt, if that is due. Its own report arrives only at its timeout.
    fn trace_attempt(&mut self, now: Instant, commands: &mut Commands) {
        let Some((attempt_id, due_at)) = self.next_trace.as_mut().filter(|(_, at)| *at <= now)
        else {
            return;
        };
        let remaining = self.request.origin.round_deadline - now;
        // A trace with much less time than the call gives the tree would name a healthy, distant node.
        let min_timeout =
            (self.origin.get_tree_timeout() / 4).clamp(MIN_RETRY_TIMEOUT, PROGRESS_INTERVAL / 2);
        let timeout = Some(remaining).filter(|remaining| *remaining >= min_timeout);
        *due_at = now + timeout.unwrap_or(Duration::MAX).min(PROGRESS_INTERVAL);
        let (tree, record) = (self.request.tree.clone(), self.reservation.clone());
        commands.push(TreeCommand::Trace(tree, record, *attempt_id, *due_at).into());
    }

    fn await_other_run(
        &mut self,
        now: Instant,
        mut remaining: Duration,
        mut read_at: Option<Instant>,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        match event {
            Event::TimerFired => {
                self.trace_attempt(now, commands);
                self.read_session(commands)
            }
            Event::Stored(reply) => {
                let elapsed = read_at.replace(now).map_or(RECORD_POLL_INTERVAL, |time| now - time);
                if reply.get_error().is_none() {
                    if reply.is_expired() {
                        self.finish_reservation(None, commands);
                    }
                    if let Some(record) = reply.decode_read()? {
                        return Ok(Some(Conclusion::Found(Box::new(record))));
                    }
                    if remaining.is_zero() {
                        self.start_next_generation(now, commands);
                        return Ok(None);
                    }
                    remaining = remaining.saturating_sub(elapsed.min(MAX_COUNTED_POLL_DURATION));
                }
                let due_at = *self.timer_at.insert(now + RECORD_POLL_INTERVAL);
                commands.push(Command::WaitForPeer(self.claim_id, due_at));
            }
            // The runs on one coordinator never overlap, so without peers the other run has ended.
            Event::ClaimExpired => {
                self.start_next_generation(now, commands);
                return Ok(None);
            }
            _ => {}
        }
        self.state = State::AwaitingOtherRun { remaining, read_at };
        Ok(None)
    }

    fn start_next_generation(&mut self, now: Instant, commands: &mut Commands) {
        self.origin.round_deadline = now + self.origin.get_tree_timeout();
        self.origin.opened_at = now;
        self.generation += 1;
        commands.push(Command::RecordExpiredClaim(self.claim_id));
        self.timer_at = None;
        self.share_awaited(commands);
        self.awaited = None;
        self.start_check(now, commands);
    }

    /// Continues from the record that another call has `stored` for the nonce.
    fn follow_consumption(
        &mut self,
        stored: &ConsumptionRecord,
        commands: &mut Commands,
    ) -> Step<Conclusion> {
        let usage = match &stored.consumption {
            Consumption::Lost(path) => {
                let path = path.split('/').map(String::from).collect();
                let culprit = self.explain_loss(Culprit::new(path, Reason::NonceLost));
                self.is_spent = true;
                return Ok(Some(Conclusion::Decided(SessionOutcome::NonceLost(vec![culprit]))));
            }
            Consumption::Session(id) if **id == *self.request.call.session_id => {
                let remaining =
                    stored.get_attempt_timeout().unwrap_or(self.compute_attempt_timeout());
                (self.is_interrupted, self.is_spent) = (true, true);
                self.next_trace = Some((stored.attempt_id, self.origin.opened_at));
                let attempt_id = derive_claimed_attempt_id(stored.attempt_id, &self.nonce_id);
                commands.push(Command::RecordAttempt(attempt_id));
                self.share_awaited(commands);
                self.state = State::AwaitingOtherRun { remaining, read_at: None };
                self.claim_id = stored.attempt_id;
                self.read_session(commands);
                return Ok(None);
            }
            Consumption::Session(id) => format!("consumed by session {id:?}"),
            Consumption::Released => "released".into(),
        };
        Err(CallError::new(ErrorCode::Conflict, format!("nonce {:?} was {usage}", self.nonce_id)))
    }

    fn explain_loss(&self, mut culprit: Culprit) -> Culprit {
        // A node that signed for an interrupted run lacks its part through no fault of its own.
        if self.is_interrupted && culprit.reason == Reason::NonceLost.into() {
            culprit.reason = CulpritReason::Interrupted;
        }
        culprit
    }

    fn read_consumption(&mut self, blame: Blame, commands: &mut Commands) {
        if let Blame::Verdict(culprit) | Blame::Awaited(Some(culprit)) = &blame {
            commands.push(Command::SetCulprits(vec![self.awaited.insert(culprit.clone()).clone()]));
        }
        commands
            .push(StoreRequest::read_record::<ConsumptionRecord>(&self.format_claim_id()).into());
        self.state = State::ReadingConsumption(blame);
    }

    /// Shares `awaited`, if any. A call that had no time for a check keeps the culprit of the preceding run.
    fn share_awaited(&self, commands: &mut Commands) {
        commands.extend(self.awaited.clone().map(|culprit| Command::ShareCulprit(Some(culprit))));
    }

    fn read_session(&self, commands: &mut Commands) {
        let session_id = &self.request.call.session_id;
        commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
    }

    fn request_blame(
        &self,
        evidence: Option<Box<Evidence>>,
        blocker: Option<ChildId>,
        commands: &mut Commands,
    ) {
        let (tree, opened_at) = (self.request.tree.clone(), self.origin.opened_at);
        commands.push(TreeCommand::Blame(Inquiry { tree, opened_at, evidence, blocker }).into());
    }

    fn compute_attempt_timeout(&self) -> Duration {
        (self.origin.get_tree_timeout() * ATTEMPT_TIMEOUT_FACTOR)
            .clamp(MIN_ATTEMPT_TIMEOUT, MAX_TIMEOUT)
    }

    fn format_claim_id(&self) -> String {
        ConsumptionRecord::format_id(&self.nonce_id, self.generation)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use nestsig_musig::{GroupKey, KeySelector, SecretKey};
    use nestsig_records::call::{Caller, DEFAULT_TIMEOUT, SignCall};
    use nestsig_records::records::{StoredRecord, encode_record};

    use super::*;
    use crate::session::attempt::derive_missing_keys;
    use crate::trees::Tree;

    fn start_claim(now: Instant, commands: &mut Commands) -> Claim {
        let keys = [1, 2].map(|byte| SecretKey::from_bytes(&[byte; 32]).unwrap().public_key());
        let key = GroupKey::new(keys).unwrap();
        let tree = Tree {
            name: "tree".into(),
            key_bytes: key.key().to_bytes(),
            key,
            child_ids: Arc::default(),
            child_names: vec!["first".into(), "second".into()],
            id: 1,
        };
        let record = ReservationRecord {
            tree: tree.name.clone(),
            tree_key: tree.key_bytes,
            ..ReservationRecord::create_unreserved("client".into())
        };
        let call = SignCall {
            session_id: "session".into(),
            tree: "tree".into(),
            selector: KeySelector { channel: Some(record.channel), ..KeySelector::default() },
            message: Bytes::new(),
            policy_data: Bytes::new(),
            expected_public_key: None,
            nonce_id: Some("nonce".into()),
            counterparty_partial_signature: None,
        };
        let caller = Arc::new(Caller { name: "client".into(), ..Caller::default() });
        let origin = Origin {
            caller,
            opened_at: now,
            unix_time: Duration::ZERO,
            round_deadline: now + DEFAULT_TIMEOUT,
        };
        let request = Arc::new(SessionRequest::new(call, Arc::new(tree), origin));
        derive_missing_keys(std::iter::once(&*request));
        let reply = StoreReply::from_value(ReservationRecord::KEY_PREFIX, encode_record(&record));
        Claim::start(request, "nonce", reply, commands).unwrap()
    }

    #[test]
    fn failed_attempt_without_a_culprit_names_the_first_child_as_interrupted() {
        let (now, commands) = (Instant::now(), &mut Commands::new());
        let mut claim =
            Claim { state: State::Blaming, is_spent: true, ..start_claim(now, commands) };
        claim.handle_event(now, Event::Blamed(Blame::Awaited(None)), commands).unwrap();
        let Some(Command::Store(StoreRequest::Insert(key, value, _))) = commands.pop() else {
            panic!("expected the insertion of a decision")
        };
        let event = Event::Stored(StoreReply::from_value(key[0], value));
        let Ok(Some(Conclusion::Agreed(record))) = claim.handle_event(now, event, commands) else {
            panic!("expected the decided record")
        };
        let culprit = Culprit::new(vec!["first".into()], CulpritReason::Interrupted);
        assert_eq!(record.outcome, SessionOutcome::NonceLost(vec![culprit]));
    }
}
