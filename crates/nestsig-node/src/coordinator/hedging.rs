//! Further attempts for sessions whose earlier ones are slow.

use std::time::{Duration, Instant};

use super::attempt::Attempt;
use super::session::{SessionIndex, SessionRequest};
use crate::estimators::RateEstimate;
use crate::timers::Timers;

/// With 26% of attempts stalling, eight leave 2 sessions in 100,000 waiting.
const MAX_ACTIVE_ATTEMPTS: usize = 8;
/// The interval between hedges beyond those. All earlier ones may have reached a stalled replica
/// before its parent withdrew it.
const LATE_HEDGE_INTERVAL: Duration = Duration::from_millis(200);
/// The hedges that each session adds to the budget.
const BUDGET_PER_SESSION: f64 = 0.6;
const MAX_BUDGET: f64 = 1024.0;
/// Hedges add load, so they stop at this fraction of the admission limit.
pub(super) const MAX_UTILIZATION: f64 = 0.25;

/// Hedges per second of attempts that nothing has overtaken. If all attempts are slow, more of them
/// only add load. If one of these hedges is fast, it overtakes the others.
const MAX_TIMEOUT_HEDGE_RATE: f64 = 200.0;
/// Each unnecessary hedge of an overtaken attempt lengthens the reordering window by this.
const WINDOW_STEP: Duration = Duration::from_micros(50);
/// This many sessions shorten the window by one step, so one in this many has such a hedge.
const SESSIONS_PER_WINDOW_STEP: u32 = 100;

/// When a coordinator starts further attempts of a slow session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HedgingPolicy {
    /// Never. An attempt that fails is still retried.
    Off,
    /// One more attempt each time the threshold passes.
    #[default]
    Sequential,
    /// Two more attempts, then four. It needs fewer thresholds to reach a fast attempt, but exhausts
    /// the budget under steady slowness, so use it only where stalls are rare. See `journal/hedging.md`.
    Doubling,
}

/// One session's part of [`Hedging`].
pub(super) struct HedgeState {
    index: SessionIndex,
    hedge_at: Option<Instant>,
    /// Whether the latest attempt was overtaken.
    is_overtaken: bool,
    has_exempt_hedge: bool,
}

impl HedgeState {
    pub(super) fn new(index: SessionIndex) -> Self {
        Self { index, hedge_at: None, is_overtaken: false, has_exempt_hedge: false }
    }

    pub(super) fn is_scheduled(&self) -> bool {
        self.hedge_at.is_some()
    }
}

pub(super) struct Hedging {
    pub(super) policy: HedgingPolicy,
    budget: f64,
    timeout_hedge_rate: RateEstimate,
    pub(super) timers: Timers<SessionIndex>,
    /// Until then, hedges wait to share a batch with new sessions.
    pub(super) held_until: Option<Instant>,
    /// How far a reply may lag behind those of its batch before the attempt counts as overtaken.
    pub(super) reordering_window: Duration,
    pub(super) overtaking_check_at: Option<Instant>,
}

impl Hedging {
    pub(super) fn new(policy: HedgingPolicy) -> Self {
        Self {
            policy,
            budget: MAX_BUDGET / 4.0,
            timeout_hedge_rate: RateEstimate::default(),
            timers: Timers::default(),
            held_until: None,
            reordering_window: Duration::ZERO,
            overtaking_check_at: None,
        }
    }

    pub(super) fn record_session(&mut self) {
        self.budget = (self.budget + BUDGET_PER_SESSION).min(MAX_BUDGET);
        self.reordering_window =
            self.reordering_window.saturating_sub(WINDOW_STEP / SESSIONS_PER_WINDOW_STEP);
    }

    /// Notes that every child has answered an attempt. If its verification fails, it is retried.
    pub(super) fn record_completion(
        &mut self,
        state: &mut HedgeState,
        was_hedged: bool,
        median_latency: Duration,
    ) {
        if was_hedged {
            self.reordering_window = (self.reordering_window + WINDOW_STEP).min(median_latency);
        }
        self.set_timer(state, None);
    }

    pub(super) fn record_overtaking(
        &mut self,
        now: Instant,
        state: &mut HedgeState,
        attempt: &mut Attempt,
        active_count: usize,
    ) {
        if active_count < MAX_ACTIVE_ATTEMPTS {
            (attempt.is_overtaken, state.is_overtaken) = (true, true);
            self.set_timer(state, state.hedge_at.min(Some(now)));
        }
    }

    /// Returns the number of attempts to start for a session whose hedge timer has fired.
    pub(super) fn admit_hedges(
        &mut self,
        now: Instant,
        state: &mut HedgeState,
        request: &SessionRequest,
        active_count: usize,
        has_capacity: bool,
    ) -> usize {
        /// The wait before a hedge that was denied is considered again.
        const DENIAL_DELAY: Duration = Duration::from_millis(25);

        let is_allowed = has_capacity
            && self.budget >= 1.0
            && (state.is_overtaken || self.admit_timeout_hedge(now))
            || admit_exempt_hedge(now, state, request);
        self.set_timer(state, (!is_allowed).then_some(now + DENIAL_DELAY));
        let count = match self.policy {
            HedgingPolicy::Sequential if is_allowed => 1,
            HedgingPolicy::Doubling if is_allowed => active_count + 1,
            _ => 0,
        };

        let count = count.min(MAX_ACTIVE_ATTEMPTS.saturating_sub(active_count).max(1));
        self.budget = (self.budget - count as f64).max(0.0);
        count
    }

    /// Sets the hedge timer for an attempt that usually takes `median_latency`.
    pub(super) fn schedule_hedge(
        &mut self,
        now: Instant,
        state: &mut HedgeState,
        deadline: Instant,
        active_count: usize,
        median_latency: Duration,
    ) {
        state.is_overtaken = false;
        // The replies that end a long stall inflate the median, so the deadline bounds the threshold.
        let remaining = deadline - now;
        let mut threshold = (median_latency * 2 + Duration::from_millis(2))
            .min((remaining / 2).max(LATE_HEDGE_INTERVAL));
        if active_count + 1 >= MAX_ACTIVE_ATTEMPTS {
            threshold = threshold.max(LATE_HEDGE_INTERVAL);
        }
        self.set_timer(state, (self.policy != HedgingPolicy::Off).then_some(now + threshold));
    }

    fn admit_timeout_hedge(&mut self, now: Instant) -> bool {
        let is_admitted = self.timeout_hedge_rate.get_rate(now) < MAX_TIMEOUT_HEDGE_RATE;
        self.timeout_hedge_rate.record_events(now, is_admitted.into());
        is_admitted
    }

    pub(super) fn set_timer(&mut self, state: &mut HedgeState, hedge_at: Option<Instant>) {
        if let Some(previous) = std::mem::replace(&mut state.hedge_at, hedge_at) {
            self.timers.remove(previous, state.index);
        }
        if let Some(hedge_at) = hedge_at {
            self.timers.insert(hedge_at, state.index);
        }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let due_at =
            self.timers.get_next_timeout().into_iter().chain(self.overtaking_check_at).min();
        due_at.and(due_at.max(self.held_until))
    }
}

/// After half of its time, an overtaken session gets one hedge that no budget limits. It would
/// otherwise fail although later attempts succeed.
fn admit_exempt_hedge(now: Instant, state: &mut HedgeState, request: &SessionRequest) -> bool {
    let is_late = now - request.opened_at > request.context.round_deadline - now;
    is_late && state.is_overtaken && !std::mem::replace(&mut state.has_exempt_hedge, true)
}
