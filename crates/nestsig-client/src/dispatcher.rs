//! Routes calls to coordinators and fails over, without I/O or a clock.
//!
//! A call is repeated on evidence against a *coordinator*: its connection closed, it stopped
//! answering heartbeats, it lost its store, or it answered `overloaded` or `outcome_unknown`. A
//! coordinator that is cut off from a subtree gives no such evidence, so a session is also repeated
//! once after half of its timeout. See `journal/multi-machine.md`.

use std::time::{Duration, Instant};

use nestsig_proto::limits::{DEFAULT_TIMEOUT_MS, DEFAULT_WAIT_MS, MIN_TIMEOUT_MS};
use nestsig_proto::v1::{Call, ReplyBatch};
use rustc_hash::FxHashMap;

use crate::{ClientOptions, Error, ErrorCode, Request, Response};

/// The most coordinators of one client: a set of them is a `u32` bit mask.
pub(crate) const MAX_COORDINATOR_COUNT: usize = 32;
/// The interval at which the driver must call [`Dispatcher::handle_tick`].
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// How long a coordinator is avoided after `overloaded` or `outcome_unknown`.
const BACKOFF: Duration = Duration::from_millis(100);
/// With less time than this, an `outcome_unknown` that no other coordinator can take is returned.
const MIN_HOLD_TIMEOUT: Duration = Duration::from_millis(500);
/// A coordinator answers by the deadline, so its answer may arrive slightly after it.
const DEADLINE_GRACE: Duration = Duration::from_millis(500);
/// The interval between scans for overdue and expired calls.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// Consecutive calls that go to one coordinator. Alternating more often would divide the size of
/// every batch in the tree by the number of coordinators.
const TURN_LENGTH: u64 = 128;

pub(crate) type Callback = Box<dyn FnOnce(Result<Response, Error>) + Send>;

struct PendingCall {
    request: Request,
    callback: Callback,
    deadline: Instant,
    /// When an unanswered session also goes to a second coordinator.
    repeat_at: Option<Instant>,
    /// The coordinators whose reply is pending.
    sent_to: u32,
    /// The coordinators that answered `overloaded`. They are asked again only while the call
    /// waits for a coordinator that makes no progress.
    declined_by: u32,
    /// Set once a coordinator may have started the call. A later rejection then proves nothing.
    unknown_outcome: Option<Error>,
}

#[derive(Default)]
struct Coordinator {
    is_connected: bool,
    is_draining: bool,
    is_store_unavailable: bool,
    /// Whether a heartbeat is unanswered for a quarter of `silence_timeout`.
    is_slow: bool,
    is_silent: bool,
    /// Whether a batch arrived since the last tick.
    has_replied: bool,
    /// Counting ticks, not time, keeps a pause of the client from implicating a coordinator.
    silent_tick_count: u32,
    backoff_until: Option<Instant>,
    outbox: Vec<Call>,
    needs_heartbeat: bool,
}

/// A coordinator's fitness for new calls, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Healthy,
    /// Keeps its calls. Avoiding it for new ones costs nothing, and leaves fewer to repeat.
    Slow,
    Overloaded,
    Silent,
    Unavailable,
}

impl Coordinator {
    fn is_available(&self) -> bool {
        self.is_connected && !self.is_draining && !self.is_store_unavailable
    }

    /// Returns whether the calls that it has accepted can be expected to finish.
    fn can_make_progress(&self) -> bool {
        !self.is_silent && !self.is_store_unavailable
    }

    fn get_health(&self, now: Instant) -> Health {
        if !self.is_available() {
            Health::Unavailable
        } else if self.is_silent {
            Health::Silent
        } else if self.backoff_until.is_some_and(|until| now < until) {
            Health::Overloaded
        } else if self.is_slow {
            Health::Slow
        } else {
            Health::Healthy
        }
    }
}

pub(crate) struct Dispatcher {
    silence_timeout: Duration,
    coordinators: Vec<Coordinator>,
    calls: FxHashMap<u64, Box<PendingCall>>,
    next_tag: u64,
    next_expiry_scan: Instant,
    last_unavailability: String,
}

impl Dispatcher {
    pub(crate) fn new(coordinator_count: usize, options: &ClientOptions, now: Instant) -> Self {
        Self {
            silence_timeout: options.silence_timeout,
            coordinators: (0..coordinator_count).map(|_| Coordinator::default()).collect(),
            calls: FxHashMap::default(),
            next_tag: 0,
            next_expiry_scan: now,
            last_unavailability: String::new(),
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub(crate) fn submit_call(&mut self, mut request: Request, callback: Callback, now: Instant) {
        let tag = self.next_tag;
        self.next_tag += 1;
        let timeout = get_timeout(&mut request);
        let call = PendingCall {
            repeat_at: uses_fresh_nonces(&request).then_some(now + timeout / 2),
            request,
            callback,
            deadline: now + timeout,
            sent_to: 0,
            declined_by: 0,
            unknown_outcome: None,
        };
        let index = self.select_coordinator(tag, &call, Health::Silent, now);
        let call = self.calls.entry(tag).or_insert(Box::new(call));
        if let Some(index) = index {
            enqueue_call(&mut self.coordinators, index, tag, call);
        }
    }

    /// Handles a batch from the coordinator at `index`. The first one marks it as connected.
    pub(crate) fn handle_replies(&mut self, index: usize, batch: ReplyBatch, now: Instant) {
        let coordinator = &mut self.coordinators[index];
        let previous_state = (coordinator.is_available(), coordinator.can_make_progress());
        coordinator.is_connected = true;
        coordinator.is_draining = batch.draining;
        coordinator.is_store_unavailable = batch.store_unavailable;
        coordinator.is_slow = false;
        coordinator.is_silent = false;
        coordinator.has_replied = true;
        coordinator.silent_tick_count = 0;
        let state = (coordinator.is_available(), coordinator.can_make_progress());
        if batch.draining {
            self.last_unavailability = "the coordinator is shutting down".into();
        } else if batch.store_unavailable {
            self.last_unavailability = "the coordinator cannot reach the record store".into();
        }
        for reply in batch.replies {
            match reply.response {
                Some(Response::Error(error)) => self.handle_error(index, reply.tag, error, now),
                Some(response) => self.finish_call(reply.tag, Ok(response)),
                None => self.finish_call(reply.tag, Err(crate::client::create_reply_type_error())),
            }
        }
        if state != previous_state {
            self.resend_unassigned_calls(now);
        }
    }

    pub(crate) fn handle_disconnection(&mut self, index: usize, reason: String, now: Instant) {
        if std::mem::take(&mut self.coordinators[index]).is_connected {
            for call in self.calls.values_mut().filter(|call| call.sent_to & (1 << index) != 0) {
                call.sent_to &= !(1 << index);
                call.unknown_outcome
                    .get_or_insert_with(|| Error::new(ErrorCode::OutcomeUnknown, &reason));
            }
            self.resend_unassigned_calls(now);
        }
        self.last_unavailability = reason;
    }

    pub(crate) fn handle_tick(&mut self, now: Instant) {
        let mut has_new_silence = false;
        for coordinator in &mut self.coordinators {
            if std::mem::take(&mut coordinator.has_replied)
                || !coordinator.is_connected
                || coordinator.is_silent
            {
                continue;
            }
            coordinator.needs_heartbeat |= coordinator.silent_tick_count == 0;
            let silence = TICK_INTERVAL * coordinator.silent_tick_count;
            coordinator.is_slow = silence >= self.silence_timeout / 4;
            coordinator.is_silent = silence >= self.silence_timeout;
            coordinator.silent_tick_count += 1;
            has_new_silence |= coordinator.is_silent;
        }
        if has_new_silence {
            self.resend_unassigned_calls(now);
        }
        if now >= self.next_expiry_scan {
            self.next_expiry_scan = now + EXPIRY_INTERVAL;
            self.expire_calls(now);
            self.repeat_held_and_overdue_calls(now);
        }
    }

    /// Passes each coordinator's queued calls to `send`. An empty list is a heartbeat.
    pub(crate) fn flush_outboxes(&mut self, mut send: impl FnMut(usize, Vec<Call>)) {
        for (index, coordinator) in self.coordinators.iter_mut().enumerate() {
            if std::mem::take(&mut coordinator.needs_heartbeat) {
                send(index, Vec::new());
            }
            if !coordinator.outbox.is_empty() {
                send(index, std::mem::take(&mut coordinator.outbox));
            }
        }
    }

    fn handle_error(&mut self, index: usize, tag: u64, error: Error, now: Instant) {
        let Some(call) = self.calls.get_mut(&tag) else { return };
        let code = error.code();
        if !code.is_rejection() && code != ErrorCode::OutcomeUnknown {
            return self.finish_call(tag, Err(error));
        }
        call.sent_to &= !(1 << index);
        let is_outstanding = call.sent_to != 0;
        if code == ErrorCode::OutcomeUnknown {
            call.unknown_outcome = Some(error.clone());
        }
        let final_error = call.unknown_outcome.clone().unwrap_or(error);
        if code == ErrorCode::Overloaded && !self.coordinators[index].is_available() {
            // Without another coordinator, the call waits for this one to recover.
            self.resend_call(tag, Health::Silent, now);
            return;
        }
        if code == ErrorCode::Overloaded {
            call.declined_by |= 1 << index;
        }
        // A slow election fails the pending calls of all coordinators, long before their deadlines.
        let is_held = code == ErrorCode::OutcomeUnknown && now + MIN_HOLD_TIMEOUT <= call.deadline;
        if matches!(code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown) {
            self.coordinators[index].backoff_until = Some(now + BACKOFF);
            // In a general overload no coordinator is healthy, so nothing is repeated.
            if self.resend_call(tag, Health::Slow, now) {
                return;
            }
        }
        if !is_outstanding && !is_held {
            self.finish_call(tag, Err(final_error));
        }
    }

    fn finish_call(&mut self, tag: u64, result: Result<Response, Error>) {
        if let Some(call) = self.calls.remove(&tag) {
            (call.callback)(result);
        }
    }

    fn get_responsive_mask(&self) -> u32 {
        (self.coordinators.iter().enumerate())
            .filter(|(_, coordinator)| coordinator.can_make_progress())
            .fold(0, |mask, (index, _)| mask | (1 << index))
    }

    /// Repeats, oldest first, every call that no responsive coordinator is working on.
    fn resend_unassigned_calls(&mut self, now: Instant) {
        let responsive_mask = self.get_responsive_mask();
        let mut unassigned: Vec<_> = (self.calls.iter())
            .filter(|(_, call)| call.sent_to & responsive_mask == 0)
            .map(|(tag, call)| {
                (*tag, if call.sent_to == 0 { Health::Silent } else { Health::Overloaded })
            })
            .collect();
        unassigned.sort_unstable();
        for (tag, worst_health) in unassigned {
            self.resend_call(tag, worst_health, now);
        }
    }

    fn repeat_held_and_overdue_calls(&mut self, now: Instant) {
        let responsive_mask = self.get_responsive_mask();
        let mut tags = Vec::new();
        for (tag, call) in &mut self.calls {
            let is_overdue = call.repeat_at.take_if(|repeat_at| *repeat_at <= now).is_some();
            if call.sent_to == 0 {
                tags.push((*tag, Health::Overloaded));
            } else if call.sent_to & responsive_mask == 0 {
                // The others rejected the burst of repeats, and may have capacity by now.
                call.declined_by = 0;
                tags.push((*tag, Health::Slow));
            } else if is_overdue {
                tags.push((*tag, Health::Slow));
            }
        }
        tags.sort_unstable();
        for (tag, worst_health) in tags {
            self.resend_call(tag, worst_health, now);
        }
    }

    /// Sends a call with its remaining time, and returns whether that was possible.
    fn resend_call(&mut self, tag: u64, worst_health: Health, now: Instant) -> bool {
        let index = self
            .calls
            .get(&tag)
            .and_then(|call| self.select_coordinator(tag, call, worst_health, now));
        let (Some(index), Some(call)) = (index, self.calls.get_mut(&tag)) else { return false };
        let remaining_ms = call.deadline.saturating_duration_since(now).as_millis();
        let remaining_ms = u32::try_from(remaining_ms).unwrap_or(u32::MAX);
        if remaining_ms < MIN_TIMEOUT_MS {
            return false;
        }
        set_timeout(&mut call.request, remaining_ms);
        // The new coordinator gets half of the remaining time before the session is overdue.
        call.repeat_at = call.repeat_at.map(|_| now + (call.deadline - now) / 2);
        enqueue_call(&mut self.coordinators, index, tag, call);
        true
    }

    fn select_coordinator(
        &self,
        tag: u64,
        call: &PendingCall,
        worst_health: Health,
        now: Instant,
    ) -> Option<usize> {
        // These answers are one coordinator's view, so successive calls should reach the same one.
        let is_sticky = matches!(call.request, Request::GetNonceEpoch(_) | Request::GetStatus(_));
        let turn = if is_sticky { 0 } else { (tag / TURN_LENGTH) as usize };
        let candidates = (self.coordinators.iter().enumerate())
            .filter(|(index, _)| (call.sent_to | call.declined_by) & (1 << index) == 0)
            .map(|(index, coordinator)| match coordinator.get_health(now) {
                Health::Slow if is_sticky => (index, Health::Healthy),
                health => (index, health),
            })
            .filter(|(_, health)| *health <= worst_health);
        let best_health = candidates.clone().map(|(_, health)| health).min()?;
        // Turns rotate over the best candidates only, so they share a failed coordinator's load.
        let mut best_candidates = candidates.filter(|(_, health)| *health == best_health);
        let candidate_count = best_candidates.clone().count();
        best_candidates.nth(turn % candidate_count).map(|(index, _)| index)
    }

    fn expire_calls(&mut self, now: Instant) {
        let expired = self.calls.extract_if(|_, call| {
            now >= call.deadline + if call.sent_to == 0 { Duration::ZERO } else { DEADLINE_GRACE }
        });
        for (_, call) in expired {
            let error = call.unknown_outcome.unwrap_or_else(|| match call.sent_to {
                0 => Error::new(
                    ErrorCode::Overloaded,
                    format!("no coordinator is available: {}", self.last_unavailability),
                ),
                _ => {
                    Error::new(ErrorCode::OutcomeUnknown, "no coordinator answered by the deadline")
                }
            });
            (call.callback)(Err(error));
        }
    }
}

fn enqueue_call(coordinators: &mut [Coordinator], index: usize, tag: u64, call: &mut PendingCall) {
    call.sent_to |= 1 << index;
    coordinators[index].outbox.push(Call { tag, request: Some(call.request.clone()) });
}

/// Returns whether `request` is a session that two coordinators can run at the same time.
fn uses_fresh_nonces(request: &Request) -> bool {
    match request {
        Request::Sign(_) => true,
        Request::SignWithCounterparty(request) => request.nonce_id.is_none(),
        _ => false,
    }
}

fn find_timeout_field(request: &mut Request) -> Option<&mut Option<u32>> {
    match request {
        Request::Sign(request) => Some(&mut request.timeout_ms),
        Request::SignWithCounterparty(request) => Some(&mut request.timeout_ms),
        Request::GetSession(request) | Request::EraseSession(request) => {
            Some(&mut request.timeout_ms)
        }
        Request::ReserveNonce(request) => Some(&mut request.timeout_ms),
        Request::GetNonce(request) | Request::ReleaseNonce(request) => {
            Some(&mut request.timeout_ms)
        }
        Request::GetKey(_)
        | Request::GetFundingKey(_)
        | Request::GetNonceEpoch(_)
        | Request::GetStatus(_) => None,
    }
}

fn get_timeout(request: &mut Request) -> Duration {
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
