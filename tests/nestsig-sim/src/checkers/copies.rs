//! When a rolled-back or cloned signer learns of its copy. An idle one learns only at its next use of a witness.

use std::collections::BTreeMap;
use std::time::Duration;

use super::history::Period;
use crate::Simulation;
use crate::process::ProcessId;

const CONFLICT_METRIC: &str = "signer_nonce_erasures_total:conflict";

#[derive(Default)]
pub(super) struct CopyHistory {
    /// The conflict count of each process that has had no conflict since its latest copy.
    conflict_counts: BTreeMap<ProcessId, usize>,
    /// The time of each process's first conflict after a copy.
    detections: Vec<(ProcessId, Duration)>,
}

impl CopyHistory {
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
        }
    }

    /// Returns whether any process of `signer` had its first conflict after a copy during `period`.
    pub(super) fn has_detected_copy(&self, signer: &str, period: &Period) -> bool {
        (self.checkers.copies.detections.iter())
            .any(|(id, time)| self.processes[*id].name == signer && period.contains(time))
    }

    /// Call it after each step of the process `id`.
    pub(crate) fn record_copy_detection(&mut self, id: ProcessId) {
        let CopyHistory { conflict_counts, detections } = &mut self.checkers.copies;
        if let Some(&count) = conflict_counts.get(&id)
            && self.processes[id].read_metric(CONFLICT_METRIC) > count
        {
            conflict_counts.remove(&id);
            detections.push((id, self.now));
        }
    }
}
