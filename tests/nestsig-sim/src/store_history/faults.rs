//! The faults of a run. At most one witness is stale at a time, as the protocol assumes.

use std::time::Duration;

use nestsig_store::{Change, Horizon};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::coordinators::CoordinatorId;
use super::{RemovedSafeguard, Run};

const MAX_COORDINATOR_COUNT: usize = 4;
/// Within it, every call ends and every broken link is opened again.
pub(super) const SETTLING_DURATION: Duration = Duration::from_secs(8);
/// Makes the store's base advance.
const APPENDED_COMMIT_COUNT: u64 = 4100;

#[derive(Clone, Copy, Debug)]
enum Fault {
    RestartCoordinator,
    PauseCoordinator,
    FillDisk,
    /// A peer that is not simulated commits enough to have links pruned.
    AppendCommits,
    CutWitness,
    /// Only one coordinator cannot reach the witness.
    CutLink,
    PauseWitness,
    FailWitnessSyncs,
    /// Its links drop and duplicate replies.
    CorruptWitnessLinks,
    RestartWitness,
    /// All lose power at once.
    RestartAllWitnesses,
    RestoreWitnessDisk,
    /// Its links stay open.
    RestoreWitnessMemory,
    /// A second process with its state accepts half of the new links.
    CloneWitness,
    EraseWitness,
    ReplaceWitness,
    /// From four witnesses to six, or back.
    ResizeWitnessList,
    EndFaults,
    CopyStore,
    /// A running coordinator's later requests reach another copy.
    SwitchStore,
    /// All coordinators' later requests do.
    RollBackStore,
    /// They reach a copy that lacks the last few commits.
    FailOver,
    /// Two coordinators write to two copies at once.
    ForkStore,
    /// The store and one witness return to a snapshot, while another witness has missed everything since.
    RestoreSite,
    StartCoordinatorOnCopy,
    CloneCoordinator,
    /// The original stops before the copy of its memory runs.
    RestoreCoordinator,
    /// Half of them at once, together with a rollback of the store.
    EraseWitnesses,
    ReplaceAllWitnesses,
    StartRecovery,
    /// All faults end, and one copy is recovered.
    CompleteRecovery,
    DeclareRepeatedErasures,
}

/// They leave the store intact.
const BENIGN_FAULTS: [Fault; 19] = {
    use Fault::*;
    [
        RestartCoordinator,
        PauseCoordinator,
        FillDisk,
        AppendCommits,
        CutWitness,
        CutLink,
        PauseWitness,
        FailWitnessSyncs,
        CorruptWitnessLinks,
        RestartWitness,
        RestartAllWitnesses,
        RestoreWitnessDisk,
        RestoreWitnessMemory,
        CloneWitness,
        EraseWitness,
        ReplaceWitness,
        ResizeWitnessList,
        EndFaults,
        EndFaults,
    ]
};

const ROLLBACK_FAULTS: [Fault; 16] = {
    use Fault::*;
    [
        CopyStore,
        SwitchStore,
        RollBackStore,
        FailOver,
        ForkStore,
        RestoreSite,
        StartCoordinatorOnCopy,
        CloneCoordinator,
        RestoreCoordinator,
        EraseWitnesses,
        ReplaceAllWitnesses,
        StartRecovery,
        StartRecovery,
        CompleteRecovery,
        CompleteRecovery,
        DeclareRepeatedErasures,
    ]
};

impl Run {
    pub(super) fn inject_fault(&mut self) {
        let is_benign = self.is_store_intact || self.rng.random();
        let faults = if is_benign { &BENIGN_FAULTS[..] } else { &ROLLBACK_FAULTS };
        let fault = *faults.choose(&mut self.rng).expect("there are faults");
        self.increment_count(format!("fault {fault:?}"));
        let (id, index, is_silent) =
            (self.draw_coordinator(), self.draw_witness_index(), self.rng.random_ratio(1, 4));
        // Recent copies are the hardest to tell from the store.
        let store_index =
            self.stores.len() - 1 - self.rng.random_range(0..self.stores.len().min(3));
        let (duration, witness_count) =
            (self.draw_delay(Duration::from_secs(3)), self.configured_indexes.len());
        self.print_trace(|| {
            format!(
                "{fault:?}: coordinator {id}, witness {index}, store {store_index}, {duration:?}"
            )
        });
        match fault {
            Fault::RestartCoordinator => self.restart_coordinator(id),
            Fault::PauseCoordinator => {
                self.coordinators[id].is_paused = true;
                self.schedule_task(duration, move |run| run.resume_coordinator(id));
            }
            Fault::FillDisk => {
                self.is_store_full = true;
                self.schedule_task(duration / 4, |run| run.is_store_full = false);
            }
            Fault::AppendCommits => self.append_commits(self.coordinators[id].store_index),
            Fault::CutWitness => self.cut_witness(index, duration),
            Fault::CutLink => self.cut_link(id, index, duration),
            Fault::PauseWitness => self.witnesses[index].resumes_at = self.now + duration,
            Fault::FailWitnessSyncs => self.witnesses[index].syncs_fail_until = self.now + duration,
            Fault::CorruptWitnessLinks => {
                self.witnesses[index].links_fail_until = self.now + duration
            }
            Fault::RestartWitness => self.restart_witness(index, is_silent),
            Fault::RestartAllWitnesses => {
                (0..self.witnesses.len()).for_each(|index| self.restart_witness(index, false))
            }
            Fault::RestoreWitnessDisk => {
                for index in self.select_stale_witnesses(index) {
                    self.restore_disk(index);
                    self.restart_witness(index, is_silent);
                }
            }
            Fault::RestoreWitnessMemory => {
                for index in self.select_stale_witnesses(index) {
                    self.restore_disk(index);
                    self.restore_witness_memory(index);
                }
            }
            Fault::CloneWitness => self
                .select_stale_witnesses(index)
                .into_iter()
                .for_each(|index| self.clone_witness(index)),
            // An intact store stays available only if each change ends before the next.
            Fault::EraseWitness | Fault::ReplaceWitness | Fault::ResizeWitnessList
                if self.is_store_intact && self.is_list_changing => {}
            Fault::EraseWitness => self.erase_witness(index, is_silent),
            Fault::ReplaceWitness => self.change_witnesses(1, 1),
            Fault::ResizeWitnessList if witness_count == 4 => self.change_witnesses(0, 2),
            Fault::ResizeWitnessList => self.change_witnesses(2, 0),
            Fault::EndFaults => self.settle_cluster(),
            Fault::CopyStore => _ = self.copy_store(id),
            Fault::SwitchStore => self.coordinators[id].store_index = store_index,
            Fault::RollBackStore => self.switch_all_coordinators(store_index),
            Fault::FailOver => {
                let standby_index = self.copy_store(id);
                self.run_calls(&[id], self.max_delay);
                self.switch_all_coordinators(standby_index);
            }
            Fault::ForkStore => self.fork_store(id, duration),
            Fault::RestoreSite => self.restore_site(id, index),
            Fault::StartCoordinatorOnCopy => _ = self.start_coordinator(store_index),
            Fault::CloneCoordinator => self.run_clone(id, false),
            Fault::RestoreCoordinator => self.run_clone(id, true),
            Fault::EraseWitnesses => {
                for index in Vec::from(&self.configured_indexes[..=witness_count / 2]) {
                    self.erase_witness(index, is_silent);
                }
                self.switch_all_coordinators(store_index);
            }
            Fault::ReplaceAllWitnesses => {
                if self.is_recovering {
                    self.settle_cluster();
                }
                // A copy with the old configuration starts later.
                let copy_index = self.copy_store(id);
                let old_peer = self.start_coordinator(copy_index);
                self.coordinators[old_peer].is_paused = true;
                self.coordinators[old_peer].ignores_reloads = true;
                self.schedule_task(duration, move |run| run.resume_coordinator(old_peer));
                self.change_witnesses(witness_count, witness_count);
            }
            Fault::StartRecovery => self.start_recovery(store_index),
            Fault::CompleteRecovery => {
                self.settle_cluster();
                self.complete_recovery(store_index);
                self.settle_cluster();
            }
            Fault::DeclareRepeatedErasures => self.declare_repeated_erasures(id),
        }
        if self.list_running_coordinators().len() > MAX_COORDINATOR_COUNT {
            let id = self.draw_coordinator();
            self.kill_coordinator(id);
        }
    }

    pub(super) fn end_faults(&mut self) {
        (self.is_store_full, self.cut_links) = (false, Vec::new());
        self.end_witness_faults();
        for id in self.list_running_coordinators() {
            self.resume_coordinator(id);
            if self.coordinators[id].ignores_reloads {
                self.restart_coordinator(id);
            }
        }
    }

    pub(super) fn restart_coordinator(&mut self, id: CoordinatorId) {
        self.kill_coordinator(id);
        self.start_coordinator(self.coordinators[id].store_index);
    }

    pub(super) fn switch_all_coordinators(&mut self, store_index: usize) {
        self.coordinators.iter_mut().for_each(|process| process.store_index = store_index)
    }

    /// Lets every call end. Another witness may become stale once the present one has caught up.
    pub(super) fn settle_cluster(&mut self) {
        self.end_faults();
        let had_faults_ended = std::mem::replace(&mut self.have_faults_ended, true);
        self.run_for(SETTLING_DURATION);
        self.have_faults_ended = had_faults_ended;
        self.finish_operator_tasks();
        let read_checkpoint = |index: &usize| self.witnesses[*index].read_saved_checkpoint();
        let has_caught_up = |stale: &usize| {
            self.configured_indexes
                .iter()
                .all(|index| read_checkpoint(index) == read_checkpoint(stale))
        };
        self.stale_index = self.stale_index.filter(|index| !has_caught_up(index));
    }

    fn resume_coordinator(&mut self, id: CoordinatorId) {
        self.coordinators[id].is_paused = false;
        self.request_step(id, self.now);
    }

    /// Returns the witnesses that may become stale now: `index`, unless another one still is.
    fn select_stale_witnesses(&mut self, index: usize) -> Vec<usize> {
        if self.is_removed(RemovedSafeguard::OneStaleWitness) {
            return self.configured_indexes.clone();
        }
        vec![*self.stale_index.get_or_insert(index)]
    }

    fn erase_witness(&mut self, index: usize, is_silent: bool) {
        self.is_list_changing = true;
        self.erase_disk(index);
        self.restart_witness(index, is_silent);
    }

    fn cut_witness(&mut self, index: usize, duration: Duration) {
        self.witnesses[index].is_reachable = false;
        self.schedule_task(duration, move |run| {
            run.witnesses[index].is_reachable |= !run.have_faults_ended
        });
    }

    fn cut_link(&mut self, id: CoordinatorId, index: usize, duration: Duration) {
        self.cut_links.push((id, index));
        self.schedule_task(duration, move |run| run.cut_links.retain(|link| *link != (id, index)));
    }

    fn append_commits(&mut self, store_index: usize) {
        let store = &mut self.stores[store_index];
        let first_ms = store.read_snapshot(&[], &Default::default()).horizon.clock_ms + 1;
        for clock_ms in first_ms..first_ms + APPENDED_COMMIT_COUNT {
            store.apply_change(&Change::Expire {
                horizon: Horizon { time_ms: 0, clock_ms },
                keys: Vec::new(),
            });
        }
    }

    /// Returns the index of a new copy of the store of the coordinator `id`.
    pub(super) fn copy_store(&mut self, id: CoordinatorId) -> usize {
        self.stores.push(self.stores[self.coordinators[id].store_index].clone());
        self.stores.len() - 1
    }

    /// Starts a few calls on each of the coordinators `ids`, about `interval` apart.
    fn run_calls(&mut self, ids: &[CoordinatorId], interval: Duration) {
        for _ in 0..self.rng.random_range(1..8) {
            ids.iter().for_each(|id| self.start_call_at(*id));
            let pause = self.draw_delay(interval * 2);
            self.run_for(pause);
        }
    }

    fn fork_store(&mut self, id: CoordinatorId, duration: Duration) {
        let other_id = self.start_coordinator(self.coordinators[id].store_index);
        self.run_for(Duration::from_millis(300));
        self.coordinators[other_id].store_index = self.copy_store(id);
        for id in [id, other_id] {
            let index = self.draw_witness_index();
            self.cut_link(id, index, duration);
        }
        self.run_calls(&[id, other_id], self.max_delay * 2);
        self.run_calls(&[other_id, id], self.max_delay / 2);
    }

    fn restore_site(&mut self, id: CoordinatorId, index: usize) {
        let (store_index, stale_indexes) =
            (self.copy_store(id), self.select_stale_witnesses(index));
        let count_states = |index: &usize| (*index, self.witnesses[*index].count_saved_states());
        let state_counts = Vec::from_iter(stale_indexes.iter().map(count_states));
        let lagging_index = self.draw_witness_index();
        self.witnesses[lagging_index].is_reachable = false;
        self.run_calls(&[id], self.max_delay * 6);
        self.list_running_coordinators().into_iter().for_each(|id| self.kill_coordinator(id));
        self.witnesses[lagging_index].is_reachable = true;
        for (index, state_count) in state_counts {
            self.witnesses[index].truncate_saved_states(state_count);
            self.restart_witness(index, false);
        }
        let id = self.start_coordinator(store_index);
        self.run_for(Duration::from_millis(200));
        self.run_calls(&[id], self.max_delay);
    }

    /// Takes a snapshot of a coordinator's machine. After further calls it resumes, and gets the first of those
    /// calls again, and then the replies that its original has received.
    fn run_clone(&mut self, original: CoordinatorId, stops_original: bool) {
        let clone = self.clone_coordinator(original);
        let id = self.draw_session_id();
        self.look_up_session(original, id.clone());
        self.run_for(self.max_delay * 6);
        self.sign_session(original, id.clone());
        self.run_calls(&[original], self.max_delay * 6);
        if stops_original {
            self.kill_coordinator(original);
        }
        self.resume_coordinator(clone);
        self.look_up_session(clone, id);
        for _ in 0..8 {
            self.run_for(self.max_delay);
            self.deliver_captured_replies(clone);
        }
        for peer in Vec::from_iter(self.coordinators[clone].witness_indexes.keys().copied()) {
            self.close_link(clone, peer);
        }
    }
}
