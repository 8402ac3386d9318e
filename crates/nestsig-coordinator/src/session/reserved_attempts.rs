//! The attempts of a session with a reserved nonce.
//!
//! Its first signing request binds the nonce at each holder, which keeps the nonce after a refusal and the reply after
//! signing. Any run on any coordinator may therefore send that request again, and none waits for another.
//!
//! 1. After a failed attempt, it reads whether another call has ended the reservation. A fetch then finds the present
//!    holders or a loss, and waits for a silent or disconnected holder without a slot. Then the attempt is repeated.
//! 2. A verified result [claims](crate::reservation::consumption) the nonce, and is recorded only if that succeeds.
//! 3. A verdict fails only the session. The same request can still sign under another ID, and another
//!    request loses the nonce.
//! 4. The holders' entries are cancelled only after the session is recorded.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::margins::MIN_RETRY_TIMEOUT;
use nestsig_records::call::{CallError, Culprit, CulpritReason, ErrorCode};
use nestsig_records::records::{Consumption, ConsumptionRecord, ReservationRecord, SessionOutcome};
use nestsig_wire::report::Reason;

use super::attempt::{NewAttempt, SessionRequest, derive_reserved_attempt_id};
use super::retried_insertion::schedule_retry;
use crate::access::{authorize_reservation, check_owner, report_missing_reservation};
use crate::blame::{Blame, Inquiry};
use crate::durability::store_queue::StoreReply;
use crate::reservation::consumption::{ConsumptionAccess, Resolution};
use crate::reservation::outages::is_lasting_outage;
use crate::reservation::reservation_state::finish_reservation;
use crate::task::{
    Command, Commands, Counter, Demand, Denial, Event, FetchResult, Loss, Need, Step, TreeCommand,
    compute_retry_delay,
};
use crate::trees::Trees;
use crate::validation::require_valid;

/// A fetch leaves at least this part of the tree's time to the attempt that follows it.
const LAST_ATTEMPT_DIVISOR: u32 = 8;
/// The interval at which it reads whether another run has recorded the session.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

enum State {
    /// It waits for a slot, a job or the attempt's round.
    Signing,
    /// The next attempt starts no earlier than this.
    Fetching(Instant),
    BackingOff,
    /// The store has failed, and a child without binding gives this result only once. It claims again at this time.
    AwaitingStore(Box<Finding>, Instant),
    /// It gives another run until the deadline to record the signature that explains this loss.
    AwaitingPeer(Culprit),
    /// It writes its claim or a loss, or reads whether another call has ended the reservation.
    Resolving(Box<Finding>, ConsumptionAccess),
}

/// What the attempts have shown.
enum Finding {
    Signed(SessionOutcome),
    Lost(Culprit),
    /// Like `Lost`, unless another run records a signature first.
    SuspectedLoss(Culprit),
    /// A fetch with this deadline follows.
    Retryable(Instant),
    Unsigned(Blame),
}

pub(crate) struct ReservedAttempts {
    request: Arc<SessionRequest>,
    nonce_id: Arc<str>,
    reservation: Arc<ReservationRecord>,
    state: State,
    failure_count: u32,
    /// When the latest attempt got its slot, and how long one usually takes.
    latest_attempt: (Instant, Duration),
    /// The node that best explains the failed attempts.
    awaited: Option<Culprit>,
    /// Why the fetches have failed. An attempt cannot get past a group that lacks its part.
    fetch_blame: Option<Blame>,
    /// Whether the store has assigned the nonce to this session, or has recorded its loss.
    is_spent: bool,
}

impl ReservedAttempts {
    /// Asks for a slot to sign with the `record` of `nonce_id`, which [`validate_reservation`] has returned.
    pub(crate) fn start(
        request: Arc<SessionRequest>,
        nonce_id: &str,
        record: ReservationRecord,
        commands: &mut Commands,
    ) -> Self {
        let mut attempts = Self {
            latest_attempt: (request.origin.opened_at, Duration::ZERO),
            request,
            nonce_id: nonce_id.into(),
            reservation: Arc::new(record),
            state: State::Signing,
            failure_count: 0,
            awaited: None,
            fetch_blame: None,
            is_spent: false,
        };
        if attempts.reservation.is_finished() {
            attempts.resolve_finding(Finding::Unsigned(Blame::Awaited(None)), commands);
        } else {
            attempts.acquire_slot(commands);
        }
        attempts
    }

    /// Returns the outcome to record, once it is decided.
    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<SessionOutcome> {
        match (std::mem::replace(&mut self.state, State::Signing), event) {
            (State::Signing, event) => self.run_attempt(now, event, commands)?,
            (
                State::Fetching(_),
                Event::Fetched(FetchResult::Lost(Loss { culprit, is_provisional })),
            ) => {
                let create_finding =
                    if is_provisional { Finding::SuspectedLoss } else { Finding::Lost };
                self.resolve_finding(create_finding(culprit), commands)
            }
            (State::AwaitingPeer(culprit), Event::TimerFired) => {
                let has_time = now < self.request.origin.round_deadline;
                let create_finding = if has_time { Finding::SuspectedLoss } else { Finding::Lost };
                self.resolve_finding(create_finding(culprit), commands)
            }
            (State::Fetching(_), Event::HolderSilent(culprit, duration))
                if is_lasting_outage(duration, self.request.origin.round_deadline - now) =>
            {
                let blame = self.refine_blame(Blame::Verdict(culprit));
                self.resolve_finding(Finding::Unsigned(blame), commands)
            }
            (
                State::Fetching(retry_at),
                event @ (Event::Fetched(_) | Event::Unsigned(_) | Event::HolderSilent(..)),
            ) => {
                match event {
                    Event::Fetched(FetchResult::Found(parts)) => {
                        Arc::make_mut(&mut self.reservation).parts = parts;
                        self.fetch_blame = None;
                    }
                    Event::Unsigned(blame) => self.fetch_blame = Some(self.refine_blame(blame)),
                    Event::HolderSilent(culprit, _) => {
                        self.fetch_blame = Some(self.refine_blame(Blame::Verdict(culprit)))
                    }
                    _ => {}
                }
                commands.push(Command::SetTimer(retry_at));
                self.state = State::BackingOff;
            }
            (State::AwaitingStore(finding, retry_at), Event::TimerFired) if retry_at <= now => {
                self.resolve_finding(*finding, commands)
            }
            (State::BackingOff, Event::TimerFired) => self.acquire_slot(commands),
            (State::Resolving(finding, mut access), Event::Stored(reply)) => {
                if let (Finding::Signed(_), Some(error)) = (&*finding, reply.get_error()) {
                    self.failure_count = self.failure_count.saturating_add(1);
                    let retry_at = schedule_retry(now, self.failure_count, error, commands);
                    self.state = State::AwaitingStore(finding, retry_at);
                    return Ok(None);
                }
                match access.handle_reply(reply, commands)? {
                    Some(resolution) => {
                        return self.follow_resolution(now, *finding, resolution, commands);
                    }
                    None => self.state = State::Resolving(finding, access),
                }
            }
            (state, _) => self.state = state,
        }
        Ok(None)
    }

    /// Shrinks the reservation's record and cancels the holders' entries, now that the store holds the
    /// session's `outcome`, or with `None` has found its ID expired.
    pub(crate) fn finish_reservation(
        &self,
        outcome: Option<&SessionOutcome>,
        commands: &mut Commands,
    ) {
        let mut record = self.reservation.create_finished();
        match outcome {
            _ if !self.is_spent => return,
            Some(SessionOutcome::Failed(_)) => return,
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
        let (tree, is_stored) = (&self.request.tree, self.reservation.is_finished());
        commands.push(TreeCommand::RemoveReplies(tree.clone(), self.reservation.clone()).into());
        finish_reservation(Some(tree), &self.nonce_id, &record, is_stored, commands);
    }

    fn acquire_slot(&mut self, commands: &mut Commands) {
        let need = Need::ReservedNonce(self.reservation.clone());
        let demand = Demand::for_session(&self.request, need, self.failure_count == 0);
        commands.push(TreeCommand::Acquire(demand).into());
    }

    fn run_attempt(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Result<(), CallError> {
        match event {
            Event::Granted(nonces, latency) => {
                self.latest_attempt = (now, latency);
                let id = Some(derive_reserved_attempt_id(&self.request.call, &self.reservation));
                let (request, number) = (self.request.clone(), self.failure_count as usize + 1);
                commands.push(Command::Prepare(NewAttempt { request, id, number, nonces }));
            }
            Event::Prepared(attempt, nonces) => {
                let reservation_id = Some(self.reservation.attempt_id);
                commands.push(TreeCommand::Send(attempt?, nonces, reservation_id).into())
            }
            Event::Answered(attempt, signed) => {
                commands.extend(self.awaited.take().map(|_| Command::SetCulprits(Vec::new())));
                commands.push(Command::Verify(attempt, signed))
            }
            Event::Verified(outcome) => self.resolve_finding(Finding::Signed(*outcome), commands),
            Event::Unsigned(blame) => self.handle_failure(now, self.refine_blame(blame), commands),
            Event::Denied(Denial::Overloaded(error)) => return Err(error),
            Event::Denied(Denial::Expired(blocker)) => {
                let (tree, opened_at) = (self.request.tree.clone(), self.request.origin.opened_at);
                let inquiry = Inquiry { tree, opened_at, evidence: None, blocker };
                commands.push(TreeCommand::Blame(inquiry).into());
            }
            Event::Blamed(Blame::Awaited(culprit)) => {
                let blame = Blame::Awaited(self.awaited.take().or(culprit));
                self.resolve_finding(Finding::Unsigned(blame), commands)
            }
            Event::Blamed(verdict) => self.resolve_finding(Finding::Unsigned(verdict), commands),
            _ => {}
        }
        Ok(())
    }

    /// Returns the blame of the fetches if `blame` only names an ancestor of their culprit as late or silent, or lacks their verdict.
    fn refine_blame(&self, blame: Blame) -> Blame {
        let is_ancestor = |fetched: &&Blame| {
            let (Some(upper), Some(lower)) = (get_culprit(&blame), get_culprit(fetched)) else {
                return false;
            };
            [CulpritReason::Late, Reason::Timeout.into()].contains(&upper.reason)
                && (is_below(lower, upper)
                    || lower.path == upper.path && matches!(fetched, Blame::Verdict(_)))
        };
        self.fetch_blame.as_ref().filter(is_ancestor).cloned().unwrap_or(blame)
    }

    /// Prepares the next attempt, unless `blame` is final or no time is left.
    fn handle_failure(&mut self, now: Instant, blame: Blame, commands: &mut Commands) {
        let origin = &self.request.origin;
        let remaining = origin.round_deadline - now;
        let last_attempt_time = (origin.get_tree_timeout() / LAST_ATTEMPT_DIVISOR)
            .max(2 * self.latest_attempt.1 + MIN_RETRY_TIMEOUT);
        let culprit = match blame {
            // The holder may return in time.
            Blame::Verdict(Culprit {
                path,
                reason: CulpritReason::Reported(Reason::Timeout),
                ..
            }) if remaining > 2 * last_attempt_time => {
                Some(Culprit::new(path, CulpritReason::Late))
            }
            // The other request has until this call's deadline. A reservation that stayed live after that would make
            // a client announce it again.
            Blame::Verdict(culprit) if culprit.reason == Reason::Conflict.into() => {
                let culprit = Culprit::new(culprit.path, CulpritReason::Interrupted);
                return self.resolve_finding(Finding::SuspectedLoss(culprit), commands);
            }
            Blame::Verdict(_) => return self.resolve_finding(Finding::Unsigned(blame), commands),
            Blame::Awaited(culprit) => culprit,
        };
        if let Some(culprit) = culprit.filter(|new| self.supersedes_awaited(now, new)) {
            self.awaited = Some(culprit);
        }
        commands.extend(self.awaited.clone().map(Command::ShareCulprit));
        if remaining < MIN_RETRY_TIMEOUT {
            let blame = Blame::Awaited(self.awaited.take());
            return self.resolve_finding(Finding::Unsigned(blame), commands);
        }
        self.failure_count += 1;
        let deadline = now + remaining.saturating_sub(last_attempt_time).max(remaining / 2);
        self.resolve_finding(Finding::Retryable(deadline), commands);
    }

    /// Returns whether `culprit`, from the attempt that has just failed, explains the call better than the earlier
    /// ones. A retry that had less than half of the call's time may expire at an ancestor, or at a healthy node.
    fn supersedes_awaited(&self, now: Instant, culprit: &Culprit) -> bool {
        let started_at = self.latest_attempt.0;
        self.awaited.as_ref().is_none_or(|awaited| {
            culprit.reason != CulpritReason::Late
                || now - started_at >= started_at - self.request.origin.opened_at
                || is_below(culprit, awaited)
        })
    }

    fn resolve_finding(&mut self, finding: Finding, commands: &mut Commands) {
        let SessionRequest { call, origin, .. } = &*self.request;
        let consumption = match &finding {
            Finding::Signed(_) => Some(Consumption::Session(call.session_id.as_str().into())),
            Finding::Lost(culprit) => Some(Consumption::from_lost_path(&culprit.path)),
            Finding::Unsigned(Blame::Verdict(culprit) | Blame::Awaited(Some(culprit))) => {
                commands.push(Command::SetCulprits(vec![culprit.clone()]));
                None
            }
            Finding::Unsigned(Blame::Awaited(None))
            | Finding::SuspectedLoss(_)
            | Finding::Retryable(_) => None,
        };
        let proposal = consumption.map(|ending| ConsumptionRecord::new(ending, origin.unix_time));
        // Otherwise the record of another run ends this one, through the read that precedes every error.
        let own_id = matches!(finding, Finding::Signed(_)).then_some(call.session_id.as_str());
        let access =
            ConsumptionAccess::start(&self.nonce_id, &self.reservation, own_id, proposal, commands);
        self.state = State::Resolving(Box::new(finding), access);
    }

    fn follow_resolution(
        &mut self,
        now: Instant,
        finding: Finding,
        resolution: Resolution,
        commands: &mut Commands,
    ) -> Step<SessionOutcome> {
        let report_conflict = |usage: &str| {
            Err(CallError::new(ErrorCode::Conflict, format!("nonce {:?} {usage}", self.nonce_id)))
        };
        let is_claimed = match resolution {
            Resolution::Open => false,
            Resolution::Claimed(id) if *id == *self.request.call.session_id => true,
            Resolution::Claimed(id) => {
                return report_conflict(&format!("is claimed by session {id:?}"));
            }
            Resolution::Ended(Consumption::Session(id)) => {
                return report_conflict(&format!("was consumed by session {id:?}"));
            }
            Resolution::Ended(Consumption::Released) => return report_conflict("was released"),
            Resolution::Ended(Consumption::Lost(path)) => {
                let path = path.split('/').map(String::from).collect();
                let culprit = match finding {
                    Finding::Lost(culprit) if culprit.path == path => culprit,
                    _ => Culprit::new(path, Reason::NonceLost),
                };
                self.is_spent = true;
                return Ok(Some(SessionOutcome::NonceLost(vec![culprit])));
            }
            Resolution::Deleted => return Err(report_missing_reservation(&self.nonce_id)),
        };
        self.is_spent = is_claimed;
        let deadline = self.request.origin.round_deadline;
        // An earlier run has stopped between its claim and its outcome, and the replies are gone since.
        let report_interruption =
            |path| SessionOutcome::NonceLost(vec![Culprit::new(path, CulpritReason::Interrupted)]);
        Ok(Some(match finding {
            Finding::Signed(outcome) => outcome,
            Finding::Lost(culprit) if deadline <= now => report_interruption(culprit.path),
            Finding::Lost(culprit) | Finding::SuspectedLoss(culprit) => {
                commands.push(Command::SetTimer(deadline.min(now + POLL_INTERVAL)));
                self.state = State::AwaitingPeer(culprit);
                return Ok(None);
            }
            Finding::Retryable(deadline) => {
                let (tree, record) = (self.request.tree.clone(), self.reservation.clone());
                commands.push(
                    TreeCommand::Fetch {
                        tree,
                        nonce_id: self.nonce_id.clone(),
                        record,
                        deadline,
                        is_for_session: true,
                    }
                    .into(),
                );
                self.state =
                    State::Fetching(deadline.min(now + compute_retry_delay(self.failure_count)));
                return Ok(None);
            }
            // An empty path would name the counterparty.
            Finding::Unsigned(_) if self.reservation.is_finished() => {
                report_interruption(self.request.tree.child_names[..1].to_vec())
            }
            Finding::Unsigned(Blame::Verdict(culprit)) => SessionOutcome::Failed(vec![culprit]),
            Finding::Unsigned(Blame::Awaited(culprit)) => {
                return Err(CallError::report_lateness(culprit));
            }
        }))
    }
}

/// Returns the record in the `reply` to the read of the reservation `nonce_id`, if `request` may sign with it.
pub(crate) fn validate_reservation(
    request: &SessionRequest,
    trees: &Trees,
    nonce_id: &str,
    reply: StoreReply,
) -> Result<ReservationRecord, CallError> {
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
    // A signer keeps a reservation for one parent, and answers any other that it is lost.
    require_valid(!trees.has_other_route(&record, &request.tree), || {
        let (tree, requested) = (&record.tree, &request.tree.name);
        format!(
            "nonce {nonce_id:?} is reserved in tree {tree:?}, whose children differ from those of {requested:?}"
        )
    })?;
    Ok(record)
}

fn get_culprit(blame: &Blame) -> Option<&Culprit> {
    match blame {
        Blame::Verdict(culprit) => Some(culprit),
        Blame::Awaited(culprit) => culprit.as_ref(),
    }
}

fn is_below(lower: &Culprit, upper: &Culprit) -> bool {
    lower.path.len() > upper.path.len() && lower.path.starts_with(&upper.path)
}
