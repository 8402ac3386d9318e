//! What the coordinator knows about the load of one child.

use std::time::{Duration, Instant};

use super::capacity::Capacity;
use super::estimators::RecentPeak;
use super::overtaking::Progress;
use super::parameters::{MAX_JITTER, MIN_POOL_SIZE, MIN_QUEUE_DELAY, RECOVERY_TIME, SETTLING_TIME};

#[derive(Default)]
pub(super) struct ChildLoad {
    pub(super) capacity: Capacity,
    /// Accepted calls whose sessions are not yet ready to start.
    pub(super) arriving_count: usize,
    /// Sessions that wait for this child.
    pub(super) blocked_count: usize,
    /// Sessions of its trees that wait for any child.
    pub(super) waiting_count: usize,
    /// Attempts that have their nonces and are not yet in `in_flight_count`.
    pub(super) preparing_count: usize,
    pub(super) in_flight_count: usize,
    /// The time and the largest window of the latest call.
    pub(super) latest_call: (Duration, usize),
    pub(super) rejected_at: Option<Instant>,
    queue_delay: RecentPeak,
    signed_at: Option<Instant>,
    /// Its signatures since it was last idle.
    signed_count: usize,
    /// How long its latest signatures were queued.
    latest_delay: Duration,
    /// Until then, its backlog is the result of a stall, and no sign of overload.
    recovered_at: Option<Instant>,
    /// Under overload, a full window drains by half before it is used again. Attempts that started one
    /// by one would form tiny batches, which cost nearly as much as large ones.
    is_window_draining: bool,
}

impl ChildLoad {
    pub(super) fn record_progress(&mut self, now: Instant, progress: Progress) {
        self.in_flight_count = progress.in_flight_count;
        if progress.is_replacing_nonces {
            self.record_queue_delay(now, RECOVERY_TIME);
        }
        if progress.delivered_count > 0 {
            self.record_signatures(now, progress.delivered_count, progress.max_latency);
        }
        self.capacity.record_progress(
            now,
            self.waiting_count + self.count_attempts(),
            progress.delivered_count,
        );
        let free_share = || {
            1.0 - self.count_attempts() as f64 / self.compute_window(now, self.latest_call) as f64
        };
        self.is_window_draining = self.has_rejected_within(now, SETTLING_TIME)
            && free_share() < if self.is_window_draining { 0.5 } else { 0.125 };
    }

    pub(super) fn record_queue_delay(&mut self, now: Instant, delay: Duration) {
        let limit = if self.is_recovering(now) { RECOVERY_TIME } else { SETTLING_TIME };
        self.queue_delay.record_delay(now, delay.min(limit));
    }

    /// Returns the longest wait in a queue that it showed before its latest signature.
    pub(super) fn get_queue_delay(&self, now: Instant) -> Duration {
        let signed_at = self.signed_at.filter(|signed_at| now < *signed_at + 3 * SETTLING_TIME);
        self.queue_delay.get_delay(signed_at.unwrap_or(now))
    }

    pub(super) fn has_signed_since(&self, since: Instant) -> bool {
        self.signed_at > Some(since)
    }

    /// Returns whether its rate is its capacity. Just after a step in the load, sessions wait for the
    /// window and the pools to grow, although it still answers promptly.
    pub(super) fn is_saturated(&self, now: Instant, remaining: Duration) -> bool {
        self.capacity.is_saturated(now, remaining)
            && (self.latest_delay > MAX_JITTER
                || self.has_rejected_within(now, SETTLING_TIME)
                || self.capacity.is_near_horizon(remaining))
    }

    pub(super) fn is_recovering(&self, now: Instant) -> bool {
        self.recovered_at > Some(now)
    }

    pub(super) fn has_rejected_within(&self, now: Instant, period: Duration) -> bool {
        self.rejected_at.is_some_and(|rejected_at| now < rejected_at + period)
    }

    pub(super) fn count_backlog(&self) -> usize {
        self.arriving_count + self.blocked_count + self.count_attempts()
    }

    pub(super) fn count_free_slots(&self, now: Instant, call: (Duration, usize)) -> usize {
        if self.is_window_draining {
            return 0;
        }
        self.compute_window(now, call).saturating_sub(self.count_attempts())
    }

    fn compute_window(&self, now: Instant, (remaining, max_window): (Duration, usize)) -> usize {
        (self.capacity.compute_window(now, remaining) as usize).min(max_window)
    }

    fn count_attempts(&self) -> usize {
        self.preparing_count + self.in_flight_count
    }

    fn record_signatures(&mut self, now: Instant, count: usize, max_latency: Duration) {
        let silence = self.capacity.measure_silence(now);
        if silence > RECOVERY_TIME + 2 * self.queue_delay.get_delay(now - silence) {
            self.recovered_at = Some(now + SETTLING_TIME);
        }
        // A backlog that has drained explains no later timeout, though the pools still refill.
        let delay = max_latency.saturating_sub(self.capacity.get_min_latency());
        self.latest_delay = delay;
        let has_drained = self.waiting_count == 0
            && delay < 2 * MIN_QUEUE_DELAY
            && !self.has_rejected_within(now, SETTLING_TIME);
        if has_drained && self.queue_delay.get_delay(now) > RECOVERY_TIME {
            self.queue_delay = RecentPeak::default();
            self.record_queue_delay(now, RECOVERY_TIME);
        }
        let was_idle =
            self.signed_at.replace(now).is_none_or(|signed_at| signed_at + SETTLING_TIME < now);
        self.signed_count = count + if was_idle { 0 } else { self.signed_count };
        // A load that outgrows the idle pools makes every level enlarge its own at once.
        if self.signed_count < 2 * MIN_POOL_SIZE && self.count_backlog() > 0 {
            self.record_queue_delay(now, RECOVERY_TIME);
        }
        // The queue may have doubled since these requests entered it.
        self.record_queue_delay(now, 2 * delay);
        let is_limiting = self.has_rejected_within(now, RECOVERY_TIME) || self.blocked_count > 0;
        self.capacity.record_latency(max_latency, self.latest_call.0, is_limiting);
    }
}
