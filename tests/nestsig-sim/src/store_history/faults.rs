//! The faults of a run. At most one witness is stale at a time, as the protocol assumes.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::coordinators::Input;
use super::{RemovedSafeguard, Run};
use crate::store_witnesses::create_config;

const MAX_COORDINATOR_COUNT: usize = 4;
/// Within it, every call ends and every broken link is opened again.
const SETTLING_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
enum Fault {
    RestartCoordinator,
    PauseCoordinator,
    FillDisk,
    CutWitness,
    RestartWitness,
    /// All lose power at once.
    RestartAllWitnesses,
    RestoreWitness,
    EraseWitness,
    ReplaceWitness,
    EndFaults,
    CopyStore,
    /// A running coordinator's later requests reach another copy.
    SwitchStore,
    /// All coordinators' later requests do.
    RollBackStore,
    StartCoordinatorOnCopy,
    CloneCoordinator,
    Recover,
}

/// Only the first ten leave the store intact.
const FAULTS: [Fault; 16] = [
    Fault::RestartCoordinator,
    Fault::PauseCoordinator,
    Fault::FillDisk,
    Fault::CutWitness,
    Fault::RestartWitness,
    Fault::RestartAllWitnesses,
    Fault::RestoreWitness,
    Fault::EraseWitness,
    Fault::ReplaceWitness,
    Fault::EndFaults,
    Fault::CopyStore,
    Fault::SwitchStore,
    Fault::RollBackStore,
    Fault::StartCoordinatorOnCopy,
    Fault::CloneCoordinator,
    Fault::Recover,
];

impl Run {
    pub(super) fn inject_fault(&mut self) {
        let faults = if self.is_store_intact { &FAULTS[..10] } else { &FAULTS };
        let fault = *faults.choose(&mut self.rng).expect("there are faults");
        self.increment_count(format!("fault {fault:?}"));
        let (id, index, is_silent) =
            (self.draw_coordinator(), self.draw_witness_index(), self.rng.random_ratio(1, 4));
        // Recent copies are the hardest to tell from the store.
        let store_index =
            self.stores.len() - 1 - self.rng.random_range(0..self.stores.len().min(3));
        let duration = self.draw_delay(Duration::from_secs(3));
        match fault {
            Fault::RestartCoordinator => {
                self.kill_coordinator(id);
                self.start_coordinator(self.coordinators[id].store_index);
            }
            Fault::PauseCoordinator => {
                self.coordinators[id].is_paused = true;
                self.schedule_task(duration, move |run| run.resume_coordinator(id));
            }
            Fault::FillDisk => {
                self.is_store_full = true;
                self.schedule_task(duration / 4, |run| run.is_store_full = false);
            }
            Fault::CutWitness => {
                self.witnesses[index].is_reachable = false;
                self.schedule_task(duration, move |run| run.witnesses[index].is_reachable = true);
            }
            Fault::RestartWitness => self.restart_witness(index, is_silent),
            Fault::RestartAllWitnesses => {
                (0..self.witnesses.len()).for_each(|index| self.restart_witness(index, false))
            }
            Fault::RestoreWitness if self.is_removed(RemovedSafeguard::OneStaleWitness) => {
                for index in self.configured_indexes.clone() {
                    self.restore_disk(index);
                    self.restart_witness(index, false);
                }
            }
            Fault::RestoreWitness => {
                let index = *self.stale_index.get_or_insert(index);
                self.restore_disk(index);
                self.restart_witness(index, is_silent);
            }
            // An intact store stays available only if each change ends before the next.
            Fault::EraseWitness | Fault::ReplaceWitness
                if self.is_store_intact && self.is_list_changing => {}
            Fault::EraseWitness => {
                self.is_list_changing = true;
                self.erase_disk(index);
                self.restart_witness(index, is_silent);
            }
            Fault::ReplaceWitness => self.replace_witness(index),
            Fault::EndFaults => self.settle_cluster(),
            Fault::CopyStore => {
                self.stores.push(self.stores[self.coordinators[id].store_index].clone())
            }
            Fault::SwitchStore => self.coordinators[id].store_index = store_index,
            Fault::RollBackStore => {
                self.coordinators.iter_mut().for_each(|process| process.store_index = store_index)
            }
            Fault::StartCoordinatorOnCopy => _ = self.start_coordinator(store_index),
            Fault::CloneCoordinator => self.run_clone(id),
            Fault::Recover => self.recover_store(store_index),
        }
        let running_ids = self.list_running_coordinators();
        if running_ids.len() > MAX_COORDINATOR_COUNT {
            let id = self.draw_coordinator();
            self.kill_coordinator(id);
        }
    }

    pub(super) fn end_faults(&mut self) {
        self.is_store_full = false;
        self.witnesses.iter_mut().for_each(|witness| witness.is_reachable = true);
        self.list_running_coordinators().into_iter().for_each(|id| self.resume_coordinator(id));
    }

    fn resume_coordinator(&mut self, id: usize) {
        self.coordinators[id].is_paused = false;
        self.request_step(id, self.now);
    }

    /// Lets every call end. Another witness may become stale once the present one has caught up.
    fn settle_cluster(&mut self) {
        self.end_faults();
        self.run_for(SETTLING_DURATION);
        self.is_list_changing = false;
        let read_checkpoint = |index: &usize| self.witnesses[*index].read_saved_checkpoint();
        let has_caught_up = |stale: &usize| {
            self.configured_indexes
                .iter()
                .all(|index| read_checkpoint(index) == read_checkpoint(stale))
        };
        self.stale_index = self.stale_index.filter(|index| !has_caught_up(index));
    }

    fn replace_witness(&mut self, index: usize) {
        self.is_list_changing = true;
        let new_index = self.add_witness();
        self.configured_indexes.retain(|other| *other != index);
        self.configured_indexes.push(new_index);
        for id in self.list_running_coordinators() {
            let delay = self.draw_delay(Duration::from_millis(200));
            self.schedule_task(delay, move |run| {
                run.deliver_input(
                    id,
                    Input::Reconfigure(create_config(run.configured_indexes.clone())),
                )
            });
        }
    }

    /// Takes a snapshot of a coordinator's machine. After further calls it resumes, and gets one call and then
    /// the replies that its original has received.
    fn run_clone(&mut self, original: usize) {
        let clone = self.clone_coordinator(original);
        for _ in 0..self.rng.random_range(1..6) {
            self.start_call_at(original);
            self.run_for(self.max_delay * 6);
        }
        self.resume_coordinator(clone);
        self.start_call_at(clone);
        for _ in 0..8 {
            self.run_for(self.max_delay);
            let replies = self.captured_replies.iter_mut().filter(|((id, _), _)| *id == clone);
            let inputs = Vec::from_iter(replies.filter_map(|(_, inputs)| inputs.pop_front()));
            inputs.into_iter().for_each(|input| self.deliver_input(clone, input));
        }
        for peer in Vec::from_iter(self.coordinators[clone].witness_indexes.keys().copied()) {
            self.close_link(clone, peer);
        }
    }

    /// Runs the operator's command on a copy or its restored backup, while the other coordinators keep running.
    fn recover_store(&mut self, mut store_index: usize) {
        if self.rng.random() {
            self.stores.push(self.stores[store_index].restore_backup(self.stream_count));
            store_index = self.stores.len() - 1;
        }
        let id = self.start_coordinator(store_index);
        self.run_for(Duration::from_millis(250));
        if self.begin_recovery(id, false) {
            self.increment_count("recovery".into());
        }
    }
}
