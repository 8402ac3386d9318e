//! A call is rejected only after it has waited for something that was working, or because its coordinator
//! is shutting down or lacks its store. A stall rejects nothing.

use std::ops::Range;
use std::time::Duration;

use nestsig_records::call::{Call, CallError, ErrorCode};

use super::history::FaultPeriod;
use super::timeouts::{MIN_SUFFICIENT_TIMEOUT, is_slowdown};
use crate::{CallEntry, CallIndex, Fault, Simulation};

/// A call waits for half of its tree's time before the first rejection, and the tree gets at least four fifths.
const MIN_WAIT_SHARE: f64 = 0.4;
/// A backlog that takes less than this share of the timeout makes no call wait that long.
const MAX_HARMLESS_BACKLOG_SHARE: f64 = 0.25;

impl Simulation {
    /// Checks that more than a stall, a crash or a partition has caused `error`, if that is a rejection.
    pub(super) fn check_rejection_cause(&self, index: CallIndex, error: &CallError) {
        if error.code != ErrorCode::Overloaded {
            return;
        }
        let (entry, checkers, spec) = (&self.calls[index], &self.checkers, &self.cluster.spec);
        let period = entry.submitted_at..=self.now;
        // A signer queues the requests with reserved nonces that exceed its rate limit.
        let waits_for_rate_limit = matches!(&entry.call, Call::Sign(call) if call.nonce_id.is_some())
            && spec.policies.values().any(|policy| policy.max_signatures_per_second.is_some());
        let is_limited = checkers.capacity_limits.was_active(&period)
            || entry.timeout < MIN_SUFFICIENT_TIMEOUT
            || checkers.slow_disks.was_active(&period)
            || !spec.approver_delays.is_empty()
            || waits_for_rate_limit
            || !spec.link_delays.is_empty()
            || checkers.faults.list_faults(&period).iter().any(|FaultPeriod { fault, .. }| {
                is_slowdown(*fault) || matches!(fault, Fault::SlowNetwork(_))
            });
        assert!(
            is_limited
                || self.processes[entry.coordinator].drain_started_at.is_some()
                || checkers
                    .unready_stores
                    .get(&entry.coordinator)
                    .is_some_and(|history| history.was_active(&period)),
            "availability: call {index} returned {error}, but nothing was slow, and its coordinator was serving"
        );
    }

    /// Waits for the calls `indexes`, which arrived at no more than half of `capacity_per_s` while one
    /// process or the store did not run during `stall`. Only the backlog of that stall may cause a rejection,
    /// and only the stall or its backlog a late answer.
    pub fn check_spare_capacity(
        &mut self,
        indexes: Range<CallIndex>,
        capacity_per_s: u32,
        stall: Range<Duration>,
    ) {
        let entries = self.wait_for_calls(indexes.clone());
        let get_answer_time = |entry: &CallEntry| entry.submitted_at.saturating_add(entry.latency);
        let backlog = (entries.iter())
            .filter(|entry| entry.submitted_at <= stall.end && stall.end <= get_answer_time(entry));
        let backlog_duration = Duration::from_secs(backlog.count() as u64) / capacity_per_s;
        let Some(timeout) = entries.iter().map(|entry| entry.timeout).min() else { return };
        let is_backlog_long = backlog_duration >= timeout.mul_f64(MAX_HARMLESS_BACKLOG_SHARE);
        // New calls take half of the capacity.
        let drained_at = stall.end + 2 * backlog_duration;
        for (entry, index) in entries.iter().zip(indexes) {
            let Some(Err(error @ CallError { code, .. })) = &entry.result else { continue };
            let is_explained = entry.submitted_at <= drained_at
                && match code {
                    ErrorCode::Overloaded => {
                        is_backlog_long
                            && stall.end + timeout.mul_f64(MIN_WAIT_SHARE) <= get_answer_time(entry)
                    }
                    _ => {
                        stall.start <= get_answer_time(entry)
                            && stall.end - stall.start >= timeout / 4
                    }
                };
            assert!(
                is_explained,
                "availability: call {index} returned {error} at {:?}, below the capacity of {capacity_per_s}/s, with the timeout {timeout:?} and a stall during {stall:?} that left a backlog of {backlog_duration:?}",
                get_answer_time(entry)
            );
        }
    }
}
