//! Checks that no node busy-loops, drops work, rejects a correct peer or leaks state.

use std::collections::HashSet;
use std::time::Duration;

use nestsig_records::call::Call;
use nestsig_records::records::ReservationRecord;
use rand::RngExt;

use crate::cluster::Role;
use crate::driver::{Input, Socket};
use crate::process::ProcessId;
use crate::{COORDINATOR, Fault, Misbehavior, Simulation};

/// The size to which a parent trims an idle pool.
const MAX_IDLE_POOL_SIZE: usize = 32;

impl Simulation {
    /// Checks the state right after an `advance` that returned `timeout`.
    pub(crate) fn check_step_is_complete(&mut self, id: ProcessId, timeout: Option<Duration>) {
        let now = self.now;
        assert!(
            timeout.is_none_or(|timeout| timeout > now),
            "scheduling: {} has the timeout {timeout:?} after advancing to {now:?}",
            self.processes[id].address
        );
        // Work that a second `advance` finds would otherwise have waited for an unrelated input.
        if self.rng.random_ratio(1, 4) {
            let outputs = self.apply_input(id, now, Input::Advance);
            let new_timeout = self.get_next_timeout(id);
            // A signer leaves the timer of a partial refill to the `advance` after its running job.
            let is_scheduled = new_timeout.unwrap_or(Duration::MAX)
                >= timeout.unwrap_or(Duration::MAX)
                || self.processes[id].role == Role::Signer
                    && self.processes[id]
                        .driver
                        .as_ref()
                        .is_some_and(|driver| driver.has_running_job());
            assert!(
                outputs.is_empty() && is_scheduled,
                "scheduling: a second advance of {} at {now:?} moved its timeout from {timeout:?} to \
                 {new_timeout:?} and produced {outputs:?}",
                self.processes[id].address
            );
        }
    }

    pub(crate) fn check_link_rejection(&mut self, id: ProcessId, socket: Socket, reason: &str) {
        let is_justified =
            self.get_connection(id, socket).is_none_or(|connection| connection.is_corrupted);
        assert!(
            is_justified,
            "availability: {} closed a correct link: {reason}",
            self.processes[id].address
        );
    }

    /// Drains a cluster without faults and load. It must then do nothing, and hold nothing but
    /// its idle pools. Every reservation must have been released or consumed.
    pub fn check_quiescence(&mut self) {
        self.run_for(Duration::from_secs(20));
        let step_counts: Vec<_> = self
            .processes
            .iter()
            .map(|process| (process.step_count, process.check_step_count))
            .collect();
        self.run_for(Duration::from_secs(5));
        for (process, (step_count, check_step_count)) in self.processes.iter().zip(step_counts) {
            let (Some(driver), address) = (&process.driver, &process.address) else { continue };
            assert!(
                // A check per second has a step for its start, its snapshot and each of four replies.
                process.step_count == step_count
                    && process.check_step_count - check_step_count <= 6 * 6,
                "scheduling: {address} keeps running in an idle cluster"
            );
            assert!(
                driver.is_idle(),
                "memory: {address} has a request in progress in an idle cluster"
            );
            let call_count = driver.count_call_references() + process.read_metric("admitted_calls");
            assert!(
                call_count == 0,
                "memory: {address} holds {call_count} references to answered calls"
            );
        }
        self.check_pooled_nonces();
        self.check_reserved_nonces();
    }

    /// Checks that each pooled nonce of a child is in a parent's pool or in one of its aggregates.
    fn check_pooled_nonces(&self) {
        for (name, _) in self.cluster.roles.iter().filter(|(_, role)| role.is_child()) {
            let mut expected = 0;
            for parent in &self.processes {
                let pool_size = parent.read_metric(&format!("pool_depth:{name}"));
                assert!(
                    pool_size <= MAX_IDLE_POOL_SIZE,
                    "memory: {} pools {pool_size} nonces of {name}, expected at most {MAX_IDLE_POOL_SIZE}",
                    parent.address
                );
                if parent.name == COORDINATOR
                    || self
                        .cluster
                        .get_children(&parent.name)
                        .iter()
                        .any(|child| child.as_str() == name)
                {
                    expected += pool_size + parent.read_metric("issued_nonces:pooled");
                }
            }
            let actual = self.read_metric(name, "issued_nonces:pooled");
            assert!(
                actual == expected,
                "memory: {name} holds {actual} pooled nonces, but its parents know of {expected}"
            );
        }
    }

    /// Returns whether a release at `submitted_at` must be repeated. A node without capabilities lists nothing, so
    /// any fault can lose its cancellation.
    pub(crate) fn may_lose_cancellation(&self, submitted_at: Duration) -> bool {
        let faults = self.checkers.faults.list_faults(&(submitted_at..=self.now));
        !self.cluster.spec.unannounced_nodes.is_empty()
            || faults.iter().any(|period| match period.fault {
                Fault::UnreliableLinks | Fault::MemoryRollback | Fault::MemoryClone => true,
                fault => fault == Fault::Dishonest(Misbehavior::WithheldReleases),
            })
    }

    /// A release frees every nonce of its ID, even one that a stopped coordinator never recorded.
    fn check_reserved_nonces(&self) {
        let faults = self.checkers.faults.list_faults(&(Duration::ZERO..=self.now));
        let histories: Vec<_> = (self.calls.iter())
            .filter_map(|entry| match &entry.call {
                Call::ReserveNonce { nonce_id, .. } => {
                    Some(self.store.list_versions::<ReservationRecord>(nonce_id, self.now))
                }
                _ => None,
            })
            .collect();
        for (id, process) in self.processes.iter().enumerate() {
            // The parents of a copied signer replay old requests, also for reservations that have
            // finished. The record of such a one no longer has the attempt ID for a cancellation.
            let is_copy = process.ancestor != id;
            let recorded_attempts: HashSet<_> = (histories.iter())
                .filter_map(|versions| if is_copy { versions.last() } else { versions.first() })
                .map(|record| record.attempt_id)
                .collect();
            let attempts = process.issued_nonces.reservation_attempts.iter();
            let unrecorded_count =
                attempts.filter(|attempt_id| !recorded_attempts.contains(*attempt_id)).count();
            let has_corrupt_link = faults.iter().any(|period| {
                let is_ancestor = period.name == COORDINATOR
                    || self.cluster.is_ancestor(&period.name, &process.name);
                match period.fault {
                    Fault::UnreliableLinks => is_ancestor || period.is_fault_of(process),
                    Fault::Dishonest(Misbehavior::WithheldReleases) => is_ancestor,
                    _ => false,
                }
            });
            let limit = if is_copy || has_corrupt_link { unrecorded_count } else { 0 };
            let actual = process.read_metric("issued_nonces:reserved");
            assert!(
                actual <= limit,
                "memory: {} holds {actual} reserved nonces, expected at most {limit}",
                process.address
            );
        }
    }
}
