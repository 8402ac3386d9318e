//! Routes calls to coordinators and fails over, without I/O or a clock.
//!
//! Events only update state. One step, [`Router::reconcile_call`], decides every repeat: a call
//! that has no copy on a responsive coordinator, or a session that has used half of its time, goes
//! to the best coordinator whose backoff has passed. A tick visits only the calls that the
//! [`Schedule`] lists. See `journal/client-reconciliation.md`.
//!
//! Invariant: a caller gets an error other than `outcome_unknown` only if no copy of its call can
//! still take effect. See [`is_final_error`].

mod coordinators;
mod schedule;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_proto::limits::{DEFAULT_TIMEOUT_MS, DEFAULT_WAIT_MS, MIN_TIMEOUT_MS};
use nestsig_proto::v1::{Call, Reply, ReplyBatch};

use self::coordinators::{Coordinators, Mask};
use self::schedule::{Exclusions, Schedule, Wakeup};
use crate::verification::{Expectation, create_invalid_reply_error};
use crate::{ClientOptions, Error, ErrorCode, Request, Response};

/// The most coordinators of one client.
pub(crate) const MAX_COORDINATOR_COUNT: usize = Mask::BITS as usize;
/// The interval at which the driver must call [`Dispatcher::handle_tick`].
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// A coordinator answers by the deadline, so its answer may arrive slightly after it.
const DEADLINE_GRACE: Duration = Duration::from_millis(500);
/// Consecutive calls that go to one coordinator. Alternating more often would divide the size of
/// every batch in the tree by the number of coordinators.
pub(crate) const TURN_LENGTH: u64 = 128;

pub(crate) type Callback = Box<dyn FnOnce(Result<Response, Error>) + Send>;

/// Which coordinators may get a call.
#[derive(Clone, Copy)]
pub(crate) enum Route {
    Any,
    /// Any. Consecutive values prefer different coordinators.
    Turn(usize),
    /// Only the coordinator at this index.
    Only(usize),
}

pub(crate) struct Submission {
    pub(crate) request: Request,
    pub(crate) route: Route,
    pub(crate) expectation: Option<Arc<Expectation>>,
    pub(crate) callback: Callback,
}

struct PendingCall {
    submission: Box<Submission>,
    /// Selects among equally good coordinators.
    turn: usize,
    deadline: Instant,
    /// When an unanswered session also goes to a second coordinator, since one that is cut off
    /// from a subtree still answers heartbeats.
    overdue_at: Option<Instant>,
    /// The coordinators whose reply is pending.
    sent_to: Mask,
    was_sent: bool,
    /// The coordinators that rejected it during an outage. They get it again only once they are available.
    rejected_by: Mask,
    /// Whether an outage delayed the call. Its rejection then reflects the backlog, not the demand.
    was_held: bool,
    /// Set once a coordinator may have started the call. Only a final error then replaces it.
    unknown_outcome: Option<Box<Error>>,
    /// Its entry in the schedule.
    wakeup: Option<Wakeup>,
}

impl PendingCall {
    /// Returns the last time at which a copy may be sent. The first one may use the grace period, or
    /// the shortest timeout could never be held.
    fn get_send_deadline(&self) -> Instant {
        let min_remaining_ms = if self.was_sent { MIN_TIMEOUT_MS } else { 1 };
        self.deadline - Duration::from_millis(min_remaining_ms.into())
    }

    fn get_exclusions(&self) -> Exclusions {
        let always = match self.submission.route {
            Route::Any | Route::Turn(_) => self.sent_to,
            Route::Only(index) => self.sent_to | !(1 << index),
        };
        Exclusions { always, while_unavailable: self.rejected_by }
    }

    fn fail(self, create_error: impl FnOnce() -> Error) {
        (self.submission.callback)(Err(self
            .unknown_outcome
            .map_or_else(create_error, |error| *error)));
    }
}

#[derive(PartialEq, Eq)]
enum Decision {
    Keep,
    Fail,
}

/// Assigns calls to coordinators.
struct Router {
    coordinators: Coordinators,
    /// How many more calls may be repeated or released before the next tick.
    repeat_budget: u64,
    /// How many turns an `outcome_unknown` has ended early.
    skipped_turn_count: usize,
    schedule: Schedule,
    #[cfg(test)]
    reconciliation_count: usize,
}

impl Router {
    fn reconcile_call(&mut self, tag: u64, call: &mut PendingCall, now: Instant) -> Decision {
        #[cfg(test)]
        {
            self.reconciliation_count += 1;
        }
        if now > call.get_send_deadline() || self.coordinators.is_client_refused() {
            if call.sent_to == 0 || now >= call.deadline + DEADLINE_GRACE {
                return Decision::Fail;
            }
        } else if self.repeat_budget > 0
            && self.lacks_copy(call, now)
            && let Some(index) = self.select_coordinator(call)
            && !self.coordinators.is_backing_off(index)
        {
            self.repeat_budget -= 1;
            let remaining = call.deadline - now;
            let remaining_ms = u32::try_from(remaining.as_millis()).unwrap_or(u32::MAX);
            call.overdue_at = call.overdue_at.map(|_| now + remaining / 2);
            set_timeout(&mut call.submission.request, remaining_ms.max(MIN_TIMEOUT_MS));
            self.send_call(index, tag, call);
        }
        self.schedule_call(tag, call, now);
        Decision::Keep
    }

    fn lacks_copy(&self, call: &PendingCall, now: Instant) -> bool {
        let copy_count = (call.sent_to & self.coordinators.get_responsive_mask()).count_ones();
        let is_overdue = call.overdue_at.is_some_and(|overdue_at| overdue_at <= now);
        copy_count < 1 + u32::from(is_overdue)
    }

    /// Records when [`Self::reconcile_call`] can next change `call`.
    fn schedule_call(&mut self, tag: u64, call: &mut PendingCall, now: Instant) {
        let send_deadline = call.get_send_deadline();
        let wakeup = if now > send_deadline && call.sent_to != 0 {
            Wakeup { due_at: call.deadline + DEADLINE_GRACE, repeat: None }
        } else {
            let overdue_at = call.overdue_at.filter(|overdue_at| *overdue_at > now);
            let due_at = overdue_at.map_or(send_deadline, |time| time.min(send_deadline));
            Wakeup { due_at, repeat: self.lacks_copy(call, now).then(|| call.get_exclusions()) }
        };
        self.schedule.replace_wakeup(tag, call.wakeup.replace(wakeup), Some(wakeup));
    }

    fn list_due_tags(&mut self, now: Instant) -> Vec<u64> {
        let can_repeat = |exclusions| {
            let index = self.coordinators.select_allowed(exclusions, None);
            index.is_some_and(|index| !self.coordinators.is_backing_off(index))
        };
        self.schedule.list_due_tags(now, self.repeat_budget as usize, can_repeat)
    }

    fn select_coordinator(&self, call: &PendingCall) -> Option<usize> {
        // These answers are one coordinator's view, so successive calls should reach the same one.
        let is_sticky =
            matches!(call.submission.request, Request::GetNonceEpoch(_) | Request::GetStatus(_));
        let turn = match call.submission.route {
            Route::Any => (!is_sticky).then_some(call.turn),
            Route::Turn(turn) => Some(turn),
            Route::Only(_) => None,
        };
        self.coordinators.select_allowed(call.get_exclusions(), turn)
    }

    fn get_turn(&self, tag: u64) -> usize {
        (tag / TURN_LENGTH) as usize + self.skipped_turn_count
    }

    /// Ends the turn of the coordinator at `index` if it would get the call `next_tag`. It may be cut off
    /// from a subtree, and the caller's own repeat can follow its backoff.
    fn end_turn(&mut self, index: usize, next_tag: u64) {
        let selected_index = self.coordinators.select_best(0, Some(self.get_turn(next_tag)));
        self.skipped_turn_count += usize::from(selected_index == Some(index));
    }

    fn send_call(&mut self, index: usize, tag: u64, call: &mut PendingCall) {
        call.sent_to |= 1 << index;
        call.was_sent = true;
        let request = Some(call.submission.request.clone());
        self.coordinators.enqueue_call(index, Call { tag, request });
    }
}

pub(crate) struct Dispatcher {
    router: Router,
    /// By tag, which is the order of submission.
    calls: BTreeMap<u64, PendingCall>,
    next_tag: u64,
    first_tag_of_tick: u64,
}

impl Dispatcher {
    pub(crate) fn new(coordinator_count: usize, options: &ClientOptions, seed: u64) -> Self {
        let coordinators = Coordinators::new(coordinator_count, options.silence_timeout, seed);
        let router = Router {
            coordinators,
            repeat_budget: TURN_LENGTH,
            skipped_turn_count: 0,
            schedule: Schedule::default(),
            #[cfg(test)]
            reconciliation_count: 0,
        };
        Self { router, calls: BTreeMap::new(), next_tag: 0, first_tag_of_tick: 0 }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub(crate) fn get_submission(&self, tag: u64) -> Option<&Submission> {
        Some(&self.calls.get(&tag)?.submission)
    }

    /// A new call ignores backoff and pacing: its admission is the coordinator's decision.
    pub(crate) fn submit_call(&mut self, mut submission: Box<Submission>, now: Instant) {
        let tag = self.next_tag;
        self.next_tag += 1;
        let timeout = get_timeout(&mut submission.request);
        let mut call = PendingCall {
            overdue_at: uses_fresh_nonces(&submission.request).then_some(now + timeout / 2),
            submission,
            turn: self.router.get_turn(tag),
            deadline: now + timeout,
            sent_to: 0,
            was_sent: false,
            rejected_by: 0,
            was_held: self.router.coordinators.get_available_mask() == 0,
            unknown_outcome: None,
            wakeup: None,
        };
        if let Some(index) = self.router.select_coordinator(&call) {
            self.router.send_call(index, tag, &mut call);
        }
        self.router.schedule_call(tag, &mut call, now);
        self.calls.insert(tag, call);
    }

    /// Handles a batch from the coordinator at `index`. The first one marks it as connected.
    pub(crate) fn handle_batch(&mut self, index: usize, batch: ReplyBatch, now: Instant) {
        let previous_health = self.router.coordinators.get_health();
        self.router.coordinators.record_batch(index, &batch);
        batch.replies.into_iter().for_each(|reply| self.handle_reply(index, reply, now));
        if self.router.coordinators.get_health() != previous_health {
            self.reconcile_all_calls(now);
        }
    }

    pub(crate) fn handle_reply(
        &mut self,
        index: usize,
        Reply { tag, response }: Reply,
        now: Instant,
    ) {
        match response {
            Some(Response::Error(error)) => self.handle_error(index, tag, error, now),
            Some(response) => self.finish_call(tag, Ok(response)),
            None => self.handle_error(index, tag, create_invalid_reply_error("it is empty"), now),
        }
    }

    pub(crate) fn handle_disconnection(&mut self, index: usize, error: Error, now: Instant) {
        for call in self.calls.values_mut().filter(|call| call.sent_to & (1 << index) != 0) {
            call.sent_to &= !(1 << index);
            call.unknown_outcome.get_or_insert_with(|| {
                Error::new(ErrorCode::OutcomeUnknown, &error.message).into()
            });
        }
        self.router.coordinators.record_disconnection(index, error);
        self.reconcile_all_calls(now);
    }

    /// The budget exceeds the rate of new calls by one turn. A backlog therefore drains faster than
    /// it formed, and at most about doubles a high load.
    pub(crate) fn handle_tick(&mut self, now: Instant) {
        let submitted_count = self.next_tag - self.first_tag_of_tick;
        self.first_tag_of_tick = self.next_tag;
        self.router.repeat_budget = submitted_count + TURN_LENGTH;
        let previous_health = self.router.coordinators.get_health();
        self.router.coordinators.handle_tick(now);
        if self.router.coordinators.get_health() != previous_health
            || self.router.coordinators.is_client_refused()
        {
            return self.reconcile_all_calls(now);
        }
        let tags = self.router.list_due_tags(now);
        self.reconcile_calls(tags, now);
    }

    /// Passes each coordinator's queued calls to `send`. An empty list is a heartbeat.
    pub(crate) fn flush_outboxes(&mut self, send: impl FnMut(usize, Vec<Call>)) {
        self.router.coordinators.flush_outboxes(send);
    }

    fn reconcile_all_calls(&mut self, now: Instant) {
        self.reconcile_calls(self.calls.keys().copied().collect(), now);
    }

    fn reconcile_calls(&mut self, tags: Vec<u64>, now: Instant) {
        for tag in tags {
            let Some(call) = self.calls.get_mut(&tag) else { continue };
            if self.router.reconcile_call(tag, call, now) == Decision::Keep {
                continue;
            }
            let Some(call) = self.remove_call(tag) else { continue };
            let sent_to = call.sent_to;
            call.fail(|| match sent_to {
                0 => self.router.coordinators.describe_unavailability(),
                _ => Error::new(
                    ErrorCode::OutcomeUnknown,
                    "a coordinator did not answer by the deadline",
                ),
            });
        }
    }

    fn handle_error(&mut self, index: usize, tag: u64, error: Error, now: Instant) {
        let Some(call) = self.calls.get_mut(&tag) else { return };
        self.router.coordinators.record_completion(call.sent_to & (1 << index));
        call.sent_to &= !(1 << index);
        let coordinators = &mut self.router.coordinators;
        let code = error.code();
        match code {
            ErrorCode::Overloaded if coordinators.get_available_mask() & (1 << index) == 0 => {
                call.was_held = true;
                call.rejected_by |= 1 << index;
            }
            ErrorCode::Overloaded => coordinators.start_backoff(index, now),
            ErrorCode::OutcomeUnknown => {
                self.router.end_turn(index, self.next_tag);
                self.router.coordinators.start_backoff(index, now);
                // The first call has had the most time to find the subtree that is late.
                if call.unknown_outcome.as_ref().is_none_or(|first| first.culprits.is_empty()) {
                    call.unknown_outcome = Some(error.clone().into());
                }
            }
            _ if is_final_error(&call.submission.request, code) => {
                return self.finish_call(tag, Err(error));
            }
            _ => {}
        }
        // An `overloaded` that no other coordinator can take at once is the caller's to handle.
        let may_wait = matches!(code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown)
            && self.router.reconcile_call(tag, call, now) == Decision::Keep
            && (call.was_held || call.unknown_outcome.is_some());
        if call.sent_to != 0 || may_wait {
            self.router.schedule_call(tag, call, now);
        } else if let Some(call) = self.remove_call(tag) {
            call.fail(|| error);
        }
    }

    fn remove_call(&mut self, tag: u64) -> Option<PendingCall> {
        let call = self.calls.remove(&tag)?;
        self.router.coordinators.record_completion(call.sent_to);
        self.router.schedule.replace_wakeup(tag, call.wakeup, None);
        Some(call)
    }

    fn finish_call(&mut self, tag: u64, result: Result<Response, Error>) {
        if let Some(call) = self.remove_call(tag) {
            (call.submission.callback)(result);
        }
    }
}

/// Returns whether `code` holds whatever another copy of `request` does: the call only reads, or a
/// record decides every copy. Any other error describes only the copy that it answers.
fn is_final_error(request: &Request, code: ErrorCode) -> bool {
    match code {
        ErrorCode::Erased | ErrorCode::Expired | ErrorCode::Conflict | ErrorCode::NonceLost => true,
        ErrorCode::Failed => !matches!(request, Request::ReserveNonce(_)),
        // A release records the ID, except while a coordinator of an earlier version is running.
        ErrorCode::NotFound => matches!(request, Request::GetSession(_) | Request::GetNonce(_)),
        ErrorCode::OutcomeUnknown
        | ErrorCode::InvalidRequest
        | ErrorCode::Unauthorized
        | ErrorCode::Overloaded => false,
    }
}

/// Returns whether `request` is a session that two coordinators can run at the same time.
fn uses_fresh_nonces(request: &Request) -> bool {
    match request {
        Request::Sign(_) => true,
        Request::SignWithCounterparty(request) => request.nonce_id.is_none(),
        _ => false,
    }
}

pub(crate) fn find_timeout_field(request: &mut Request) -> Option<&mut Option<u32>> {
    match request {
        Request::Sign(request) => Some(&mut request.timeout_ms),
        Request::SignWithCounterparty(request) => Some(&mut request.timeout_ms),
        Request::GetSession(request) | Request::EraseSession(request) => {
            Some(&mut request.timeout_ms)
        }
        Request::ListSessions(request) => Some(&mut request.timeout_ms),
        Request::ExplainSession(request) => Some(&mut request.timeout_ms),
        Request::ReserveNonce(request) => Some(&mut request.timeout_ms),
        Request::ListNonces(request) => Some(&mut request.timeout_ms),
        Request::GetNonce(request) | Request::ReleaseNonce(request) => {
            Some(&mut request.timeout_ms)
        }
        Request::GetKey(_)
        | Request::GetFundingKey(_)
        | Request::GetNonceEpoch(_)
        | Request::GetStatus(_) => None,
    }
}

pub(crate) fn get_timeout(request: &mut Request) -> Duration {
    let timeout_ms = match request {
        Request::GetNonceEpoch(poll) if poll.known_epoch.is_some() => {
            poll.wait_ms.unwrap_or(DEFAULT_WAIT_MS).saturating_add(DEFAULT_TIMEOUT_MS)
        }
        _ => find_timeout_field(request).and_then(|field| *field).unwrap_or(DEFAULT_TIMEOUT_MS),
    };
    Duration::from_millis(timeout_ms.into())
}

fn set_timeout(request: &mut Request, timeout_ms: u32) {
    if let Request::GetNonceEpoch(poll) = request {
        poll.wait_ms = Some(timeout_ms.saturating_sub(DEFAULT_TIMEOUT_MS));
    } else if let Some(field) = find_timeout_field(request) {
        *field = Some(timeout_ms);
    }
}

#[cfg(test)]
mod tests;
