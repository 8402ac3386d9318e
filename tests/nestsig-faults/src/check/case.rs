//! One answered call, with everything that may explain its answer.

use super::Topology;
use super::timeline::{HEARTBEAT_TIMEOUT_MS, MIN_STARVATION_MS, Period, RECOVERY_MS, Timeline};
use crate::history::{Call, Fault};

/// With stalls for this much of a second, queues can grow.
const SATURATION_MS: f64 = 600.0;

/// What a run guarantees to all of its calls.
#[derive(Clone, Copy)]
pub(super) struct Setup<'a> {
    pub(super) topology: &'a Topology,
    pub(super) timeout_ms: f64,
    /// Whether every node keeps a live replica and the store a majority.
    pub(super) is_redundant: bool,
    /// Whether two replicas of every signer keep its reservations.
    pub(super) shares_reservations: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub(super) setup: Setup<'a>,
    pub(super) call: &'a Call,
    /// Whether `call` is the first to show its session's outcome.
    pub(super) is_new_outcome: bool,
    /// Whether the session was recorded before the call, and is not known to have failed.
    pub(super) has_result: bool,
    /// The start of the first call with this ID.
    pub(super) first_start_ms: f64,
    /// The start of the first reservation of the call's nonce, or else `first_start_ms`.
    pub(super) reserved_ms: f64,
    /// `None` if the faults of the run are unknown.
    pub(super) timeline: Option<Timeline<'a>>,
    /// For how long the machine starved the call. Each rule states how much it takes to explain an answer.
    pub(super) starved_ms: f64,
    /// The total of all stalls while the call's deadlines expired.
    pub(super) final_delay_ms: f64,
}

impl Case<'_> {
    /// Returns the same case with the measured stalls.
    pub(super) fn with_stalls(&self) -> Self {
        let (timeline, end_ms) = (self.timeline.unwrap_or_default(), self.call.get_end_ms());
        // A stall leaves a backlog before the call, and is measured only after its end.
        let period = self.get_decision_start_ms() - RECOVERY_MS..=end_ms + MIN_STARVATION_MS;
        let final_period = end_ms - RECOVERY_MS..=*period.end();
        Self {
            starved_ms: timeline.sum_stalled_ms(period, MIN_STARVATION_MS),
            final_delay_ms: timeline.sum_stalled_ms(final_period, 0.0),
            ..*self
        }
    }

    /// Returns whether the machine stopped the call for as long as a silence, or was saturated at its end.
    pub(super) fn lacks_capacity(&self) -> bool {
        self.starved_ms >= HEARTBEAT_TIMEOUT_MS || self.final_delay_ms >= SATURATION_MS
    }

    /// Returns the earliest time at which the answer can have been decided.
    pub(super) fn get_decision_start_ms(&self) -> f64 {
        if self.is_new_outcome { self.first_start_ms } else { self.call.start_ms }
    }

    /// Returns the period in which the session's calls ran.
    pub(super) fn get_session_period(&self) -> Period {
        self.first_start_ms..=self.call.get_end_ms()
    }

    /// Returns the last part of the call. A fault that ends earlier leaves time for a definite answer.
    pub(super) fn get_final_period(&self) -> Period {
        self.call.get_end_ms() - RECOVERY_MS - self.starved_ms..=self.call.get_end_ms()
    }

    /// Returns whether a fault during `period` satisfies `is_cause`, or the faults are unknown.
    pub(super) fn may_have_fault(&self, period: Period, is_cause: impl Fn(&Fault) -> bool) -> bool {
        self.timeline.is_none_or(|timeline| {
            timeline.iterate_causes().rev().any(|fault| fault.overlaps(&period) && is_cause(fault))
        })
    }
}
