//! Which witnesses a signer depended on. The fault of any other witness explains nothing about that signer.

use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_records::records::ReservationRecord;
use nestsig_wire::machine::Metric;

use super::history::Period;
use crate::Simulation;
use crate::cluster::Role;
use crate::process::ProcessId;

/// Replica indexes of witnesses.
pub(super) type WitnessSet = BTreeSet<usize>;

fn find_active_index(metrics: &[Metric]) -> Option<usize> {
    (metrics.iter().filter(|metric| metric.name == "signer_witness_active"))
        .position(|gauge| gauge.value == 1.0)
}

impl Simulation {
    /// Returns the replica index of the witness through which the process `id` issues nonces.
    pub(crate) fn find_active_witness(&self, id: ProcessId) -> Option<usize> {
        find_active_index(&self.processes[id].driver.as_ref()?.collect_metrics())
    }

    /// Records the active witness and the conflicts of the process `id`. Call it after each of its steps.
    pub(crate) fn record_witness_state(&mut self, id: ProcessId) {
        let process = &self.processes[id];
        if process.role != Role::Signer {
            return;
        }
        let metrics = process.driver.as_ref().map(|driver| driver.collect_metrics());
        let metrics = metrics.unwrap_or_default();
        self.checkers.copies.record_conflict_count(self.now, id, &metrics);
        let witness = find_active_index(&metrics);
        let changes = self.checkers.active_witnesses.entry(id).or_default();
        if changes.last().is_none_or(|(_, last)| *last != witness) {
            changes.push((self.now, witness));
        }
    }

    /// Lists the witnesses that were active for the process `id` at any time of `period`. Without an active
    /// one, a signer depends on all. A table of bindings always depends on the witness with its replica's index.
    fn list_active_witnesses(&self, id: ProcessId, period: &Period) -> WitnessSet {
        let changes = self.checkers.active_witnesses.get(&id).map_or(&[][..], Vec::as_slice);
        let start = changes.partition_point(|(time, _)| time < period.start()).saturating_sub(1);
        let process = &self.processes[id];
        let all = 0..self.cluster.spec.count_replicas(crate::WITNESS);
        (changes[start..].iter().take_while(|(time, _)| time <= period.end()))
            .flat_map(|(_, witness)| witness.map_or(all.clone(), |index| index..index + 1))
            .chain(
                self.cluster.spec.table_signers.contains(&process.name).then_some(process.replica),
            )
            .collect()
    }

    /// Like [`Self::list_active_witnesses`], for every process of `signer` that ran during `period`.
    pub(super) fn list_used_witnesses(&self, signer: &str, period: &Period) -> WitnessSet {
        (0..self.processes.len())
            .filter(|id| self.processes[*id].name == signer)
            .filter(|id| !self.has_stopped_by(*id, *period.start()))
            .flat_map(|id| self.list_active_witnesses(id, period))
            .collect()
    }

    /// Lists the witnesses through which `holder` can have issued its part of the reservation `nonce_id`.
    pub(super) fn list_issuing_witnesses(&self, holder: ProcessId, nonce_id: &str) -> WitnessSet {
        let requested_at = self.find_reservation_call(nonce_id).submitted_at;
        let recorded_at = self.store.find_creation_time::<ReservationRecord>(nonce_id);
        self.list_active_witnesses(holder, &(requested_at..=recorded_at.unwrap_or(Duration::MAX)))
    }
}
