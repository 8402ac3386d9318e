//! The phase of a randomized run in which every signer and group is healthy, but short of CPU time.

use std::ops::Range;
use std::time::Duration;

use nestsig_records::call::{DEFAULT_TIMEOUT, ErrorCode};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::phases::DRAIN_DURATION;
use crate::{COORDINATOR, Capacity, Fault, Simulation, StoreFault};

impl Simulation {
    /// Offers up to ten times the capacity while a coordinator or the store may stall. No session
    /// may fail, and below the capacity all are signed. Some runs keep the capacity limits for the next phase.
    pub(super) fn run_overload(&mut self) {
        let capacity_per_s = self.rng.random_range(100..400);
        let capacity = Capacity::from_rate(capacity_per_s, self.rng.random_range(1..=4));
        match self.cluster.roles.keys().choose(&mut self.rng).cloned() {
            Some(bottleneck) if self.rng.random() => self.set_capacity(&bottleneck, capacity),
            _ => self.set_cluster_capacity(capacity),
        }
        let duration = Duration::from_millis(250 << self.rng.random_range(0..4));
        let rate_per_s = capacity_per_s * [1, 6, 20][self.rng.random_range(0..3)] / 2;
        let timeout = match self.rng.random() {
            true => DEFAULT_TIMEOUT,
            false => Duration::from_millis(200 << self.rng.random_range(0..5)),
        };
        self.print_trace(|| format!("{rate_per_s}/s for {duration:?} with {:?}", self.capacities));
        let stall = self.schedule_stall(duration);
        let calls = self.run_load(rate_per_s, duration, |simulation| {
            let call = simulation.create_new_session();
            simulation.submit_call(call, timeout);
        });
        self.run_for(DRAIN_DURATION);
        for (entry, index) in self.wait_for_calls(calls.clone()).into_iter().zip(calls.clone()) {
            if let Some(Err(error)) = entry.result {
                assert!(
                    matches!(error.code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown),
                    "promise 4: call {index} returned {error} although every node is healthy"
                );
            }
        }
        if rate_per_s < capacity_per_s {
            self.check_spare_capacity(calls, capacity_per_s, stall);
        }
        if self.rng.random_ratio(3, 4) {
            self.clear_capacities();
        }
        self.run_for(DRAIN_DURATION);
    }

    /// Pauses or isolates a coordinator, or stops the store, in three runs of four. Returns when.
    fn schedule_stall(&mut self, duration: Duration) -> Range<Duration> {
        let starts_after = self.draw_delay(duration);
        let ends_after = starts_after + self.draw_delay(Duration::from_secs(4));
        let coordinator_count = self.cluster.spec.count_replicas(COORDINATOR);
        let (replica, kind) =
            (self.rng.random_range(0..coordinator_count), self.rng.random_range(0..4));
        self.schedule_task(starts_after, move |simulation| match kind {
            0 => simulation.set_store_fault(Some(StoreFault::Outage)),
            1 if coordinator_count > 1 => {
                simulation.inject_fault(COORDINATOR, replica, Fault::Partition)
            }
            1 | 2 => simulation.inject_fault(COORDINATOR, replica, Fault::Pause),
            _ => {}
        });
        self.schedule_task(ends_after, move |simulation| {
            simulation.set_store_fault(None);
            simulation.clear_faults(COORDINATOR, replica);
        });
        if kind < 3 { self.now + starts_after..self.now + ends_after } else { self.now..self.now }
    }
}
