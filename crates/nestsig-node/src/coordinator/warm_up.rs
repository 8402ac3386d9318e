//! The period after start-up, or after an outage of the store, in which the coordinator itself may
//! cause a timeout.
//!
//! Clients hold their calls during an outage. These arrive together, with little time left, while
//! the links are still opening and every pool in the tree has its idle size.

use std::time::{Duration, Instant};

use crate::fanout::MIN_POOL_SIZE;

/// The time allowed for opening the links and filling the idle pools.
const CONNECTION_PERIOD: Duration = Duration::from_millis(200);
/// How long after the start of the warm-up a burst may consist of held calls.
const CLIENT_RECONNECTION_PERIOD: Duration = Duration::from_secs(2);
/// The time allowed for that burst. A session with the default timeout fails later than this.
const BURST_PERIOD: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct WarmUp {
    started_at: Option<Instant>,
    first_burst_at: Option<Instant>,
}

impl WarmUp {
    /// Returns the time since the first call of any method.
    pub(super) fn measure_uptime(&mut self, now: Instant) -> Duration {
        now - *self.started_at.get_or_insert(now)
    }

    pub(super) fn record_batch(&mut self, now: Instant, call_count: usize) {
        if call_count > MIN_POOL_SIZE && self.measure_uptime(now) < CLIENT_RECONNECTION_PERIOD {
            self.first_burst_at.get_or_insert(now);
        }
    }

    pub(super) fn is_in_progress(&mut self, now: Instant) -> bool {
        self.measure_uptime(now) < CONNECTION_PERIOD
            || self.first_burst_at.is_some_and(|burst_at| now < burst_at + BURST_PERIOD)
    }
}
