//! The ID of each session of a run.

use std::sync::Mutex;

use super::lock_mutex;
use crate::check::Retention;

/// With retention, one ID in this many still has no time, and must be kept.
const UNTIMED_ID_INTERVAL: u64 = 8;
/// One ID in this many is about as old as the horizon when it is first used, and races with it.
const BACKDATED_ID_INTERVAL: u64 = 31;
/// The horizon advances once per second, and lags while no coordinator runs.
const MAX_HORIZON_LAG_MS: u64 = 3000;

pub(super) struct SessionIds {
    retention: Option<Retention>,
    /// By index, from the start of the run.
    start_times_ms: Mutex<Vec<f64>>,
}

impl SessionIds {
    pub(super) fn new(retention: Option<Retention>) -> Self {
        Self { retention, start_times_ms: Mutex::default() }
    }

    /// Adds the session with the next index.
    pub(super) fn add_session(&self, start_ms: f64) {
        lock_mutex(&self.start_times_ms).push(start_ms);
    }

    pub(super) fn format_id(&self, index: u64) -> String {
        let Some(retention) = self.retention.filter(|_| !index.is_multiple_of(UNTIMED_ID_INTERVAL))
        else {
            // The prefix scatters the IDs over the store's key space, as random IDs would.
            return format!("{:04x}-{index}", (index as u16).reverse_bits());
        };
        let mut unix_ms =
            (retention.start_unix_ms + lock_mutex(&self.start_times_ms)[index as usize]) as u64;
        if index.is_multiple_of(BACKDATED_ID_INTERVAL) {
            unix_ms -= retention.period_ms as u64 + index.reverse_bits() % MAX_HORIZON_LAG_MS;
        }
        format!("{:08x}-{:04x}-7000-8000-{index:012x}", unix_ms >> 16, unix_ms as u16)
    }
}
