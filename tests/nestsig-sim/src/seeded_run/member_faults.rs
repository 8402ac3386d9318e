//! The phases of a run on the members of a real replicated store.

use std::time::Duration;

use nestsig_coordinator::StoreState;
use nestsig_records::call::{Answer, Call, DEFAULT_TIMEOUT};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::store_witnesses::WITNESS_COUNT;
use crate::{COORDINATOR, Fault, MemberFault, Simulation};

pub(super) const MEMBER_COUNT: usize = 3;
const CALLS_PER_S: u32 = 25;
const FAULT_DURATION: Duration = Duration::from_secs(8);
/// Within it, members without faults elect a leader and catch up.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Simulation {
    pub(super) fn run_member_phases(&mut self) {
        self.start_wall_clock();
        self.run_member_faults();
        self.run_cluster_rollback();
        self.run_lost_site();
    }

    /// The checkers hold under overlapping faults of members, coordinators and the store's witnesses. Only one
    /// member gets old disks, so the store stays intact.
    fn run_member_faults(&mut self) {
        let stale_index = self.rng.random_range(0..MEMBER_COUNT);
        for _ in 0..self.rng.random_range(2..10) {
            let delay = self.rng.random_range(Duration::ZERO..FAULT_DURATION);
            self.schedule_task(delay, move |simulation| {
                simulation.inject_member_fault(stale_index)
            });
        }
        let first_index = self.calls.len();
        self.run_load(CALLS_PER_S, FAULT_DURATION, |simulation| {
            simulation.submit_random_call();
            let states = simulation.list_store_states();
            let refusal = states.iter().find(|state| matches!(state, StoreState::Refused(_)));
            assert!(refusal.is_none(), "availability: the intact store is {refusal:?}");
        });
        self.run_for(FAULT_DURATION / 2);
        self.wait_until_signing();
        self.look_up_ids(first_index);
    }

    fn inject_member_fault(&mut self, stale_index: usize) {
        let snapshot_index = self.advance_members().take_snapshot();
        let restored_disk = MemberFault::RestoredDisk(self.rng.random_range(0..snapshot_index));
        let faults = [
            MemberFault::PowerLoss,
            MemberFault::Pause,
            MemberFault::Partition,
            MemberFault::FullDisk,
            restored_disk,
        ];
        let fault = *faults.choose(&mut self.rng).expect("there are faults");
        let index = if fault == restored_disk {
            stale_index
        } else {
            self.rng.random_range(0..MEMBER_COUNT)
        };
        let duration = self.draw_delay(FAULT_DURATION / 2);
        self.start_member_fault(index, fault);
        self.schedule_task(duration, move |simulation| simulation.end_member_faults(index));
        if self.rng.random_ratio(1, 3) {
            let index = self.rng.random_range(0..WITNESS_COUNT);
            self.crash_store_witness(index);
            self.schedule_task(duration, move |simulation| simulation.start_store_witness(index));
        }
    }

    /// A member runs in the process of its coordinator.
    fn start_member_fault(&mut self, index: usize, fault: MemberFault) {
        self.print_trace(|| format!("member {index} fault {fault:?}"));
        self.increment_count(format!("member fault {}", crate::trace::format_variant(&fault)));
        self.advance_members().inject_fault(index, fault);
        match fault {
            MemberFault::PowerLoss | MemberFault::RestoredDisk(_) => {
                self.inject_fault(COORDINATOR, index, Fault::Crash)
            }
            MemberFault::Pause => self.inject_fault(COORDINATOR, index, Fault::Pause),
            MemberFault::Partition | MemberFault::FullDisk => {}
        }
    }

    fn end_member_faults(&mut self, index: usize) {
        self.advance_members().clear_faults(index);
        self.clear_faults(COORDINATOR, index);
    }

    /// While one member is gone, the others restart and go on. With an old disk one of them must wait, so that the store
    /// is intact when the third returns.
    fn run_lost_site(&mut self) {
        let (lost_index, first_index) = (self.rng.random_range(0..MEMBER_COUNT), self.calls.len());
        let survivors = [1, 2].map(|offset| (lost_index + offset) % MEMBER_COUNT);
        let old_index = self.advance_members().take_snapshot();
        self.start_member_fault(lost_index, MemberFault::PowerLoss);
        for restarted_count in [1, 2] {
            self.wait_until_members_sign(survivors);
            let restarted = &survivors[..restarted_count];
            let delay = self.draw_delay(POLL_INTERVAL);
            self.run_load(4 * CALLS_PER_S, delay, Self::submit_random_call);
            restarted
                .iter()
                .for_each(|index| self.start_member_fault(*index, MemberFault::PowerLoss));
            restarted.iter().for_each(|index| self.end_member_faults(*index));
        }
        self.wait_until_members_sign(survivors);

        self.start_member_fault(survivors[0], MemberFault::RestoredDisk(old_index));
        self.end_member_faults(survivors[0]);
        self.run_for(FAULT_DURATION);
        let (is_ready, _) = self.advance_members().get_readiness(survivors[0]);
        assert!(!is_ready, "promise 3: a member with an old disk has rejoined through one peer");
        self.end_member_faults(lost_index);
        self.wait_until_signing();
        self.look_up_ids(first_index);
    }

    /// Returns every member to one snapshot, which the rejoin guard cannot notice. The witnesses must refuse it,
    /// and accept the current disks again.
    fn run_cluster_rollback(&mut self) {
        let (old_index, first_index) = (self.advance_members().take_snapshot(), self.calls.len());
        self.wait_until_signing();
        let current_index = self.advance_members().take_snapshot();
        self.restore_all_members(old_index);
        let deadline = self.now + RECOVERY_TIMEOUT;
        while !self.list_store_states().iter().all(|state| matches!(state, StoreState::Refused(_)))
        {
            assert!(
                self.now < deadline,
                "promise 3: the restored members are not refused: {:?}",
                self.list_store_states()
            );
            let session_id = self.calls[first_index].call.get_id().unwrap_or_default().into();
            self.submit_call(Call::GetSession { session_id }, DEFAULT_TIMEOUT);
            self.run_for(POLL_INTERVAL);
        }
        self.restore_all_members(current_index);
        self.wait_until_signing();
        self.look_up_ids(first_index);
    }

    fn restore_all_members(&mut self, snapshot_index: usize) {
        (0..MEMBER_COUNT).for_each(|index| {
            self.start_member_fault(index, MemberFault::RestoredDisk(snapshot_index))
        });
        (0..MEMBER_COUNT).for_each(|index| self.end_member_faults(index));
    }

    /// Runs until every coordinator has signed a new session.
    fn wait_until_signing(&mut self) {
        self.wait_until_members_sign(0..MEMBER_COUNT);
    }

    fn wait_until_members_sign(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let deadline = self.now + RECOVERY_TIMEOUT;
        for replica in indexes {
            loop {
                let call = self.create_new_session();
                let index = self.submit_to_replica(replica, call);
                match self.wait_for_result(index) {
                    Ok(Answer::Session(_)) => break,
                    result => assert!(
                        self.now < deadline,
                        "availability: coordinator {replica} still answers {result:?}"
                    ),
                }
                self.run_for(POLL_INTERVAL);
            }
        }
    }
}
