//! Releases admitted calls in batches.
//!
//! A batch formed here stays together down the tree and back. Each batch costs a frame in both
//! directions on every link, so its size decides the I/O cost per session.

use std::time::{Duration, Instant};

use super::admission::Permit;
use super::call::Call;
use super::pending_calls::CallContext;
use crate::estimators::{LatencyEstimate, RateEstimate};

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

pub(super) struct QueuedCall {
    pub(super) call: Call,
    pub(super) context: CallContext,
    pub(super) permit: Permit,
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

    pub(super) fn push_call(&mut self, call: QueuedCall) {
        self.queue.push(call);
    }

    /// Returns the queued calls if their batch is due.
    pub(super) fn take_batch(&mut self, now: Instant) -> Vec<QueuedCall> {
        if self.queue.is_empty() || self.next_batch_at.is_some_and(|due_at| now < due_at) {
            return Vec::new();
        }
        self.rate.record_events(now, self.queue.len());
        self.next_batch_at = Some(now + self.compute_batch_interval(now));
        std::mem::take(&mut self.queue)
    }
}
