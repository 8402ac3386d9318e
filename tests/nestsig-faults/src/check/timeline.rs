//! The faults and stalls of a run, and the documented times that bound their effects.

use std::ops::RangeInclusive;

use crate::history::{Fault, FaultKind, Stall};

/// `heartbeat_timeout_ms`: a shorter delay makes no node silent.
pub(super) const HEARTBEAT_TIMEOUT_MS: f64 = 500.0;
/// The smallest margin of a level. A shorter delay truncates no path.
pub(super) const LEVEL_MARGIN_MS: f64 = 40.0;
/// A link closes after 3 s of silence, of which the ping interval of 1 s may precede a pause.
pub(super) const LINK_TIMEOUT_MS: f64 = 2000.0;
/// After a process is ready, its peers reconnect and work off their backlog within this time.
pub(super) const RECOVERY_MS: f64 = 1000.0;

/// A thread that waited this long between two samples got next to nothing done. Shorter waits make no node silent.
pub(crate) const MIN_STARVATION_MS: f64 = 100.0;

/// A period from the start of the run.
pub(super) type Period = RangeInclusive<f64>;

/// Everything that is known to have disturbed a run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timeline<'a> {
    /// The injected faults.
    pub faults: &'a [Fault],
    /// The measured delays of the machine.
    pub stalls: &'a [Stall],
}

impl Timeline<'_> {
    /// Yields the faults that may affect an answer. A store witness's never does, since the others form a quorum.
    pub(super) fn iterate_causes(&self) -> impl DoubleEndedIterator<Item = &Fault> {
        (self.faults.iter()).filter(|fault| !fault.name.starts_with("store-witness-"))
    }

    /// Returns how much of `period` the stalls of at least `min_duration_ms` cover.
    pub(crate) fn sum_stalled_ms(&self, period: Period, min_duration_ms: f64) -> f64 {
        let mut stalls: Vec<_> = (self.stalls.iter())
            .filter(|stall| stall.end_ms - stall.start_ms >= min_duration_ms)
            .filter(|stall| stall.start_ms < *period.end() && *period.start() < stall.end_ms)
            .collect();
        stalls.sort_by(|first, second| first.start_ms.total_cmp(&second.start_ms));
        let (mut total_ms, mut covered_until_ms) = (0.0, *period.start());
        for stall in stalls {
            let end_ms = stall.end_ms.clamp(covered_until_ms, *period.end());
            total_ms += end_ms - stall.start_ms.max(covered_until_ms);
            covered_until_ms = end_ms;
        }
        total_ms
    }
}

impl Fault {
    /// Returns whether the process loses its memory.
    pub(crate) fn is_stop(&self) -> bool {
        use FaultKind::{EmptyDisk, Kill, OldDisk, Restart};
        matches!(self.kind, Kill | Restart | OldDisk | EmptyDisk)
    }

    /// Returns whether the process misses its heartbeats.
    pub(super) fn is_outage(&self) -> bool {
        self.is_stop() || self.kind == FaultKind::Pause
    }

    /// Returns whether the process is paused for at least `duration_ms`.
    pub(super) fn is_pause_of(&self, duration_ms: f64) -> bool {
        self.kind == FaultKind::Pause && self.end_ms - self.start_ms >= duration_ms
    }

    pub(super) fn is_witness_of(&self, signer: &str) -> bool {
        self.witnessed_signers.iter().any(|name| name == signer)
    }

    pub(super) fn overlaps(&self, period: &Period) -> bool {
        self.start_ms <= *period.end() && *period.start() <= self.end_ms
    }
}
