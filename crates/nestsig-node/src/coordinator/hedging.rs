//! Further attempts for sessions whose earlier ones are slow.

use std::time::{Duration, Instant};

use super::attempts::Attempt;
use super::sessions::{Session, SessionIndex};
use super::{Coordinator, Round};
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
const MAX_UTILIZATION: f64 = 0.25;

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

pub(super) struct Hedging {
    pub(super) policy: HedgingPolicy,
    budget: f64,
    timeout_hedge_rate: RateEstimate,
    timers: Timers<SessionIndex>,
    /// Until then, hedges wait to share a batch with new sessions.
    held_until: Option<Instant>,
    /// How far a reply may lag behind those of its batch before the attempt counts as overtaken.
    reordering_window: Duration,
    overtaking_check_at: Option<Instant>,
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

    /// Notes that every child has answered `attempt`. If its verification fails, it is retried.
    pub(super) fn record_completion(
        &mut self,
        session: &mut Session,
        attempt: &Attempt,
        median_latency: Duration,
    ) {
        if attempt.is_overtaken && attempt.number < session.started_attempt_count {
            self.reordering_window = (self.reordering_window + WINDOW_STEP).min(median_latency);
        }
        self.set_timer(session, None);
    }

    /// Sets the hedge timer for an attempt that usually takes `median_latency`.
    pub(super) fn schedule_hedge(
        &mut self,
        now: Instant,
        session: &mut Session,
        median_latency: Duration,
    ) {
        session.is_overtaken = false;
        // The replies that end a long stall inflate the median, so the deadline bounds the threshold.
        let remaining = session.request.context.round_deadline - now;
        let mut threshold = (median_latency * 2 + Duration::from_millis(2))
            .min((remaining / 2).max(LATE_HEDGE_INTERVAL));
        if session.active_attempt_count + 1 >= MAX_ACTIVE_ATTEMPTS {
            threshold = threshold.max(LATE_HEDGE_INTERVAL);
        }
        self.set_timer(session, (self.policy != HedgingPolicy::Off).then_some(now + threshold));
    }

    fn admit_timeout_hedge(&mut self, now: Instant) -> bool {
        let is_admitted = self.timeout_hedge_rate.get_rate(now) < MAX_TIMEOUT_HEDGE_RATE;
        self.timeout_hedge_rate.record_events(now, is_admitted.into());
        is_admitted
    }

    pub(super) fn set_timer(&mut self, session: &mut Session, hedge_at: Option<Instant>) {
        if let Some(previous) = std::mem::replace(&mut session.hedge_at, hedge_at) {
            self.timers.remove(previous, session.request.index);
        }
        if let Some(hedge_at) = hedge_at {
            self.timers.insert(hedge_at, session.request.index);
        }
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let due_at =
            self.timers.get_next_timeout().into_iter().chain(self.overtaking_check_at).min();
        due_at.and(due_at.max(self.held_until))
    }
}

impl Coordinator {
    /// Moves the hedge timer forward for each session whose latest attempt was overtaken.
    pub(super) fn hedge_overtaken_attempts(&mut self, now: Instant) {
        let window = self.hedging.reordering_window;
        self.hedging.overtaking_check_at =
            self.fanout.visit_overtaken_rounds(now, window, |round| {
                if let Round::Attempt(attempt) = round
                    && let Some(session) = self.sessions.get_undecided(attempt.request.index)
                    && attempt.number == session.started_attempt_count
                    && session.active_attempt_count < MAX_ACTIVE_ATTEMPTS
                {
                    (attempt.is_overtaken, session.is_overtaken) = (true, true);
                    self.hedging.set_timer(session, session.hedge_at.min(Some(now)));
                }
            });
    }

    pub(super) fn start_hedges(&mut self, now: Instant) {
        /// The wait before a hedge that was denied is considered again.
        const DENIAL_DELAY: Duration = Duration::from_millis(25);

        if !self.attempts.is_batch_forming()
            && self.hedging.get_next_timeout().is_none_or(|due_at| now < due_at)
        {
            return;
        }
        self.hedging.held_until = Some(now + self.intake.compute_batch_interval(now) * 2);
        let has_capacity = self.admission.signing.get_utilization() < MAX_UTILIZATION;
        while let Some(index) = self.hedging.timers.pop_expired(now) {
            let Some(session) = self.sessions.get_undecided(index) else { continue };
            let is_allowed = has_capacity
                && self.hedging.budget >= 1.0
                && (session.is_overtaken || self.hedging.admit_timeout_hedge(now))
                || admit_exempt_hedge(now, session);
            self.hedging.set_timer(session, (!is_allowed).then_some(now + DENIAL_DELAY));
            let active_count = session.active_attempt_count;
            let count = match self.hedging.policy {
                HedgingPolicy::Sequential if is_allowed => 1,
                HedgingPolicy::Doubling if is_allowed => active_count + 1,
                _ => 0,
            };
            for _ in 0..count.min(MAX_ACTIVE_ATTEMPTS.saturating_sub(active_count).max(1)) {
                self.hedging.budget = (self.hedging.budget - 1.0).max(0.0);
                self.start_attempt(now, index);
            }
        }
    }
}

/// After half of its time, an overtaken session gets one hedge that no budget limits. It would
/// otherwise fail although later attempts succeed.
fn admit_exempt_hedge(now: Instant, session: &mut Session) -> bool {
    let is_late = now - session.request.opened_at > session.request.context.round_deadline - now;
    is_late && session.is_overtaken && !std::mem::replace(&mut session.has_exempt_hedge, true)
}
