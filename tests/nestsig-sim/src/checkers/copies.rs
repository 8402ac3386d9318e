//! When a rolled-back or cloned signer learns of its copy. An idle one learns only at its next use of a witness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nestsig_wire::machine::Metric;

use super::history::Period;
use crate::Simulation;
use crate::process::{ProcessId, sum_samples};

const CONFLICT_METRIC: &str = "signer_nonce_erasures_total:conflict";

#[derive(Default)]
pub(super) struct CopyHistory {
    /// The conflict count of each signer process after its latest step.
    conflict_counts: BTreeMap<ProcessId, usize>,
    /// The processes that have had no conflict since their latest copy.
    copied_ids: BTreeSet<ProcessId>,
    /// The time of every conflict, whatever its cause.
    conflicts: Vec<(ProcessId, Duration)>,
    /// The time of each process's first conflict after a copy.
    detections: Vec<(ProcessId, Duration)>,
}

impl CopyHistory {
    pub(super) fn record_conflict_count(
        &mut self,
        now: Duration,
        id: ProcessId,
        samples: &[Metric],
    ) {
        let count = sum_samples(samples, CONFLICT_METRIC);
        if count > self.conflict_counts.insert(id, count).unwrap_or(0) {
            self.conflicts.push((id, now));
            self.detections.extend(self.copied_ids.take(&id).map(|id| (id, now)));
        }
    }

    /// Returns whether the process `id` had any conflict during `period`.
    pub(super) fn has_conflict(&self, id: ProcessId, period: &Period) -> bool {
        self.conflicts.iter().any(|(other, time)| *other == id && period.contains(time))
    }

    /// Returns whether the process `id` had its first conflict after a copy during `period`.
    pub(super) fn has_detection(&self, id: ProcessId, period: &Period) -> bool {
        self.detections.iter().any(|(other, time)| *other == id && period.contains(time))
    }
}

impl Simulation {
    /// Notes that the new process `copy_id` may share incarnations with each running process at its address.
    pub(crate) fn record_copy(&mut self, copy_id: ProcessId) {
        for id in self.find_processes(&self.processes[copy_id].address) {
            let conflict_count = self.processes[id].read_metric(CONFLICT_METRIC);
            self.checkers.copies.conflict_counts.insert(id, conflict_count);
            self.checkers.copies.copied_ids.insert(id);
        }
    }

    /// Returns whether any process of `signer` had its first conflict after a copy during `period`.
    pub(super) fn has_detected_copy(&self, signer: &str, period: &Period) -> bool {
        (self.checkers.copies.detections.iter())
            .any(|(id, time)| self.processes[*id].name == signer && period.contains(time))
    }
}
