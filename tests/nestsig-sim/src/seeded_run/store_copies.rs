//! The last phase: real sessions while witnesses crash, retention runs, and the store is rolled back and forked.

use std::collections::BTreeMap;
use std::time::Duration;

use nestsig_coordinator::StoreState;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use rand::RngExt;

use super::phases::DRAIN_DURATION;
use crate::driver::Input;
use crate::store_witnesses::WITNESS_COUNT;
use crate::{COORDINATOR, CallIndex, Fault, Simulation, StoreFault};

const CALLS_PER_S: u32 = 50;
const FAULT_DURATION: Duration = Duration::from_millis(1500);
/// Within it, a coordinator has checked its store twice.
const CHECK_DURATION: Duration = Duration::from_millis(3500);

impl Simulation {
    /// Sessions must succeed without any one witness of the store.
    pub(super) fn run_store_witness_fault(&mut self) {
        let index = self.rng.random_range(0..WITNESS_COUNT);
        let first_index = self.run_sessions(3).start;
        self.crash_store_witness(index);
        let calls = first_index..self.run_sessions(5).end;
        self.check_success(calls);
        self.start_store_witness(index);
    }

    /// The checkers hold, and signing resumes on one of the copies, or else after a recovery.
    pub(super) fn run_store_copies(&mut self) {
        self.start_wall_clock();
        self.copy_store(0);
        let (first_index, period) = (self.calls.len(), self.draw_delay(FAULT_DURATION));
        for _ in 0..self.rng.random_range(0..6) {
            let delay = self.rng.random_range(Duration::ZERO..FAULT_DURATION);
            self.schedule_task(delay, move |simulation| simulation.start_sweep(period));
        }
        for _ in 0..self.rng.random_range(1..8) {
            let delay = self.rng.random_range(Duration::ZERO..FAULT_DURATION);
            self.schedule_task(delay, Self::inject_store_fault);
        }
        self.run_load(CALLS_PER_S, FAULT_DURATION, Self::submit_random_call);
        self.look_up_ids(first_index);
        self.run_for(DRAIN_DURATION);

        let copy_count = self.count_store_copies();
        if !(0..copy_count).rev().any(|copy_index| self.try_store_copy(copy_index))
            || self.rng.random_ratio(1, 3)
        {
            self.recover_store(copy_count);
        }
        self.start_sweep(period);
        self.run_for(Duration::from_secs(1));
        self.look_up_ids(first_index);
        let calls = self.run_sessions(5);
        self.check_success(calls);
    }

    fn inject_store_fault(&mut self) {
        let replica_count = self.cluster.spec.count_replicas(COORDINATOR);
        let (replica, duration) =
            (self.rng.random_range(0..replica_count), self.draw_delay(FAULT_DURATION / 3));
        let name = match self.rng.random_range(0..6) {
            0 => {
                let index = self.rng.random_range(0..WITNESS_COUNT);
                self.crash_store_witness(index);
                return self.schedule_task(duration, move |simulation| {
                    simulation.start_store_witness(index)
                });
            }
            1 => {
                self.inject_fault(COORDINATOR, replica, Fault::Crash);
                return self.schedule_task(duration, move |simulation| {
                    simulation.clear_faults(COORDINATOR, replica)
                });
            }
            2 => {
                self.set_store_fault(Some(StoreFault::LostAcknowledgements));
                return self.schedule_task(duration, |simulation| simulation.set_store_fault(None));
            }
            3 => {
                let copy_index = self.copy_store(replica);
                self.switch_store(replica, copy_index);
                "Fork"
            }
            kind => {
                let copy_index = self.copy_store(replica);
                let lag = if kind == 4 { self.draw_delay(self.timing.sync * 4) } else { duration };
                self.schedule_task(lag, move |simulation| {
                    simulation.switch_all_coordinators(copy_index)
                });
                if kind == 4 { "LossyFailover" } else { "Rollback" }
            }
        };
        self.increment_count(format!("fault {name}"));
    }

    fn switch_all_coordinators(&mut self, copy_index: usize) {
        for replica in 0..self.cluster.spec.count_replicas(COORDINATOR) {
            self.switch_store(replica, copy_index);
        }
    }

    /// Returns whether every coordinator accepts the copy `copy_index`.
    fn try_store_copy(&mut self, copy_index: usize) -> bool {
        self.switch_all_coordinators(copy_index);
        self.run_for(CHECK_DURATION);
        self.list_store_states().iter().all(|state| *state == StoreState::Trusted)
    }

    pub(super) fn list_store_states(&self) -> Vec<StoreState> {
        let drivers = self.processes.iter().filter_map(|process| process.driver.as_ref());
        drivers.filter_map(|driver| Some(driver.get_store_status()?.state)).collect()
    }

    /// Runs `store recover` on one of the first `copy_count` copies.
    fn recover_store(&mut self, copy_count: usize) {
        let copy_index = self.rng.random_range(0..copy_count);
        self.try_store_copy(copy_index);
        self.increment_count("store recovery".into());
        self.checkers.client_history.record_recovery();
        self.deliver_input(self.list_coordinators()[0], Input::BeginStoreRecovery);
        assert!(
            self.try_store_copy(copy_index),
            "availability: the recovered store is not accepted"
        );
    }

    /// Repeats a signing call for each ID from the call `first_index` on, or looks the ID up.
    pub(super) fn look_up_ids(&mut self, first_index: CallIndex) {
        let mut calls = BTreeMap::new();
        for entry in &self.calls[first_index..] {
            let call = match entry.call.clone() {
                Call::Sign(call) if self.rng.random() => {
                    Call::GetSession { session_id: call.session_id }
                }
                Call::ReserveNonce { nonce_id, .. } if self.rng.random() => {
                    Call::GetNonce { nonce_id }
                }
                call @ (Call::Sign(_) | Call::ReserveNonce { .. }) => call,
                _ => continue,
            };
            calls.insert(call.get_id().map(String::from), call);
        }
        let first_index = self.calls.len();
        calls.into_values().for_each(|call| _ = self.submit_call(call, DEFAULT_TIMEOUT));
        self.wait_for_calls(first_index..self.calls.len());
    }
}
