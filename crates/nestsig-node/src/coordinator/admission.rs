//! Early rejection under overload.
//!
//! Work in progress is limited to what the measured completion rate finishes within a target
//! delay (Little's law). Signing and recording have separate limits, so that a change of the
//! store's leader is absorbed and not mistaken for overload.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::call::{CallError, ErrorCode};
use crate::machine::Metric;

const WINDOW: Duration = Duration::from_millis(250);
pub(super) const MIN_LIMIT: f64 = 256.0;
/// Below the number of unanswered requests that a child accepts on one link.
pub(super) const MAX_LIMIT: f64 = 24_576.0;

/// One unit of work in progress. Dropping it frees the unit without counting a completion.
#[derive(Debug)]
pub(super) struct Permit {
    unit: Option<Arc<()>>,
    acquired_at: Instant,
}

impl Permit {
    /// Stops counting the work against the limit. Its completion still shows the stage's capacity.
    pub(super) fn release_unit(&mut self) {
        self.unit = None;
    }
}

#[derive(Debug)]
pub(super) struct Limiter {
    units: Arc<()>,
    target_delay: Duration,
    /// The limit while latency is below the target, which admits bursts after idling.
    burst_limit: f64,
    limit: f64,
    full_at: Option<Instant>,
    window_started_at: Option<Instant>,
    /// Whether the last window exceeded the target delay, and ended with work for twice that.
    had_long_queue: bool,
    window_count: u32,
    window_latency: Duration,
}

impl Limiter {
    fn new(target_delay: Duration, burst_limit: f64) -> Self {
        Self {
            units: Arc::new(()),
            target_delay,
            burst_limit,
            limit: burst_limit,
            full_at: None,
            window_started_at: None,
            had_long_queue: false,
            window_count: 0,
            window_latency: Duration::ZERO,
        }
    }

    /// Returns the work in progress as a fraction of the limit.
    pub(super) fn get_utilization(&self) -> f64 {
        self.count_permits() as f64 / self.limit
    }

    pub(super) fn acquire_permit(&self, now: Instant) -> Permit {
        Permit { unit: Some(self.units.clone()), acquired_at: now }
    }

    pub(super) fn record_completion(&mut self, now: Instant, permit: &Permit) {
        self.window_count += 1;
        self.window_latency += now - permit.acquired_at;
        let elapsed = now - *self.window_started_at.get_or_insert(permit.acquired_at);
        let sustainable =
            f64::from(self.window_count) * self.target_delay.div_duration_f64(elapsed.max(WINDOW));
        self.limit = self.limit.max(sustainable).min(MAX_LIMIT);
        if elapsed < WINDOW {
            return;
        }
        // A stall or a slow subtree also causes latency. Overload fills the limit, or keeps a long queue.
        let is_slow = self.window_latency / self.window_count > self.target_delay;
        let has_long_queue = is_slow && self.count_permits() as f64 > 2.0 * sustainable;
        let had_long_queue = std::mem::replace(&mut self.had_long_queue, has_long_queue);
        let is_congested =
            is_slow && (self.full_at >= self.window_started_at || has_long_queue && had_long_queue);
        let recovered = (self.limit * 1.1).min(self.burst_limit).max(self.limit * 0.98);
        self.limit = sustainable.max(if is_congested { self.limit / 2.0 } else { recovered });
        self.limit = self.limit.clamp(MIN_LIMIT, MAX_LIMIT);
        (self.window_started_at, self.window_count, self.window_latency) =
            (Some(now), 0, Duration::ZERO);
    }

    /// Returns whether the limit is reached. An idle period ends an overload and restores the limit.
    fn is_full(&mut self, now: Instant) -> bool {
        if self.count_permits() == 0
            && self.full_at.is_none_or(|full_at| full_at + 2 * WINDOW < now)
        {
            self.limit = self.limit.max(self.burst_limit);
        }
        let is_full = self.get_utilization() >= 1.0;
        if is_full {
            self.full_at = Some(now);
        }
        is_full
    }

    pub(super) fn count_permits(&self) -> usize {
        Arc::strong_count(&self.units) - 1
    }
}

#[derive(Debug)]
pub(super) struct Admission {
    /// Calls from acceptance until the tree has answered. Sessions that wait for an unavailable
    /// subtree release their permits, so they do not block other trees.
    pub(super) signing: Limiter,
    /// Outcomes on their way to the store.
    pub(super) recording: Limiter,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            signing: Limiter::new(Duration::from_millis(400), 4096.0),
            recording: Limiter::new(Duration::from_millis(900), 8192.0),
        }
    }
}

impl Admission {
    pub(super) fn admit_call(&mut self, now: Instant) -> Result<Permit, CallError> {
        for (stage, limiter) in
            [("signers", &mut self.signing), ("record store", &mut self.recording)]
        {
            if limiter.is_full(now) {
                let message = format!(
                    "{} calls are waiting for the {stage}, which is the current limit",
                    limiter.count_permits()
                );
                return Err(CallError::new(ErrorCode::Overloaded, message));
            }
        }
        Ok(self.signing.acquire_permit(now))
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        for (stage, limiter) in [("signing", &self.signing), ("recording", &self.recording)] {
            let samples = [
                Metric::new(
                    "admitted_calls",
                    "Calls in progress in a stage.",
                    limiter.count_permits() as f64,
                ),
                Metric::new(
                    "admission_limit",
                    "The most calls admitted to a stage.",
                    limiter.limit.floor(),
                ),
            ];
            metrics.extend(samples.map(|metric| metric.with_label("stage", stage)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Feeds a FIFO server for 5 s, and returns its completions and worst latency in the last second.
    fn run_server(offered_per_ms: usize, capacity_per_ms: usize) -> (usize, Duration) {
        let (mut admission, mut queue, mut now) =
            (Admission::default(), VecDeque::new(), Instant::now());
        let (mut completed_count, mut max_latency) = (0, Duration::ZERO);
        for elapsed_ms in 0..5000 {
            now += Duration::from_millis(1);
            queue.extend((0..offered_per_ms).filter_map(|_| admission.admit_call(now).ok()));
            for permit in queue.drain(..capacity_per_ms.min(queue.len())) {
                if elapsed_ms >= 4000 {
                    completed_count += 1;
                    max_latency = max_latency.max(now - permit.acquired_at);
                }
                admission.signing.record_completion(now, &permit);
            }
        }
        (completed_count, max_latency)
    }

    #[test]
    fn overload_keeps_throughput_and_bounds_latency() {
        for capacity_per_ms in [1, 10, 40] {
            let (completed_count, max_latency) = run_server(3 * capacity_per_ms, capacity_per_ms);
            assert_eq!(completed_count, 1000 * capacity_per_ms);
            assert!(max_latency < Duration::from_millis(500), "{capacity_per_ms}: {max_latency:?}");
        }
    }

    #[test]
    fn slow_subtree_with_enough_capacity_causes_no_rejection() {
        let (mut admission, mut queue, mut now) =
            (Admission::default(), VecDeque::new(), Instant::now());
        for _ in 0..5000 {
            now += Duration::from_millis(1);
            queue.extend((0..4).map(|_| admission.admit_call(now).unwrap()));
            let is_due =
                |permit: &mut Permit| now - permit.acquired_at >= Duration::from_millis(500);
            while let Some(permit) = queue.pop_front_if(is_due) {
                admission.signing.record_completion(now, &permit);
            }
        }
    }

    #[test]
    fn backlog_that_drains_after_a_stall_causes_no_rejection() {
        let (mut admission, mut queue, mut now) =
            (Admission::default(), VecDeque::new(), Instant::now());
        for elapsed_ms in 0..5000 {
            now += Duration::from_millis(1);
            queue.extend((0..4).map(|_| admission.admit_call(now).unwrap()));
            // Calls for other trees complete during the stall.
            if elapsed_ms % 50 == 0 {
                let permit = admission.admit_call(now).unwrap();
                admission.signing.record_completion(now, &permit);
            }
            let capacity_per_ms = if (1100..2000).contains(&elapsed_ms) { 0 } else { 7 };
            for permit in queue.drain(..capacity_per_ms.min(queue.len())) {
                admission.signing.record_completion(now, &permit);
            }
        }
    }
}
