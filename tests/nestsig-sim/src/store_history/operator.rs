//! What an operator does: change the witnesses, and recover a store.

use std::time::Duration;

use nestsig_chain::{Phase, Settings};
use nestsig_coordinator::{StoreState, StoreWitnessConfig};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Run;
use super::coordinators::{CoordinatorId, Input};
use crate::store_witnesses::create_config;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);

impl Run {
    pub(super) fn create_store_config(&self) -> StoreWitnessConfig {
        let config = create_config(self.configured_indexes.clone());
        StoreWitnessConfig { repeated_erasures: self.repeated_erasures, ..config }
    }

    /// Each coordinator reloads after its own delay.
    pub(super) fn reload_coordinators(&mut self) {
        for id in self.list_running_coordinators() {
            let delay = self.draw_delay(Duration::from_millis(200));
            self.schedule_task(delay, move |run| {
                run.deliver_input(id, Input::Reconfigure(run.create_store_config()))
            });
        }
    }

    pub(super) fn change_witnesses(&mut self, removed_count: usize, added_count: usize) {
        if self.is_recovering {
            self.settle_cluster();
        }
        self.is_list_changing = true;
        self.earlier_configurations.push(self.configured_indexes.clone());
        for _ in 0..removed_count {
            let index = self.draw_witness_index();
            self.configured_indexes.retain(|other| *other != index);
        }
        for _ in 0..added_count {
            let index = self.add_witness();
            self.configured_indexes.push(index);
        }
        self.reload_coordinators();
    }

    /// Starts `store recover` on a copy or its restored backup, while the other coordinators keep running.
    pub(super) fn start_recovery(&mut self, mut store_index: usize) {
        self.is_recovering = true;
        if self.rng.random() {
            self.stores.push(self.stores[store_index].restore_backup(self.stream_count));
            store_index = self.stores.len() - 1;
        }
        // A backup may come with an earlier configuration, whose witnesses may still run.
        let earlier = self.earlier_configurations.choose(&mut self.rng).cloned();
        let id = match earlier.filter(|_| self.rng.random()) {
            Some(indexes) => {
                let current_indexes = std::mem::replace(&mut self.configured_indexes, indexes);
                let id = self.start_coordinator(store_index);
                self.configured_indexes = current_indexes;
                self.coordinators[id].ignores_reloads = true;
                id
            }
            None => self.start_coordinator(store_index),
        };
        self.run_for(Duration::from_millis(250));
        if self.begin_recovery(id, false) {
            self.increment_count("recovery".into());
        }
    }

    /// Runs `store recover` to its end, which must come. Every coordinator then uses that store.
    pub(super) fn complete_recovery(&mut self, store_index: usize) {
        let id = self.start_coordinator(store_index);
        self.run_for(Duration::from_secs(1));
        self.switch_all_coordinators(store_index);
        self.run_for(Duration::from_secs(2));
        // An old copy may list witnesses that are gone. The operator must then stop every coordinator,
        // and the replaced witnesses, which do not learn of their successors.
        let (mut stopped_ids, previous_branch) = (Vec::new(), self.find_active_branch(id));
        if !self.begin_recovery(id, false) {
            stopped_ids = self.list_running_coordinators();
            stopped_ids.retain(|other| *other != id);
            stopped_ids.iter().for_each(|id| self.kill_coordinator(*id));
            for (index, witness) in self.witnesses.iter_mut().enumerate() {
                witness.is_retired |= !self.configured_indexes.contains(&index);
            }
            self.run_for(Duration::from_secs(2));
            assert!(self.begin_recovery(id, true), "availability: no recovery starts");
        }
        let deadline = self.now + RECOVERY_TIMEOUT;
        while self.find_active_branch(id) <= previous_branch {
            assert!(
                self.now < deadline,
                "availability: a recovery does not end: {:?}",
                self.get_store_status(id)
            );
            self.run_for(POLL_INTERVAL);
        }
        if self.rng.random() {
            self.declare_repeated_erasures(id);
        }
        self.kill_coordinator(id);
        stopped_ids.into_iter().for_each(|id| self.restart_coordinator(id));
    }

    /// Stops some witnesses that the configuration no longer lists, and abandons the unfinished recoveries.
    pub(super) fn finish_operator_tasks(&mut self) {
        for index in 0..self.witnesses.len() {
            self.witnesses[index].is_retired |=
                !self.configured_indexes.contains(&index) && self.rng.random_ratio(1, 8);
        }
        for store in &mut self.stores {
            let settings = store.read_snapshot(&[], &Default::default()).settings;
            if let Some(Ok(Settings { phase: Phase::Recovering { .. }, .. })) =
                settings.map(Settings::from_value)
            {
                *store = store.restore_backup(self.stream_count);
            }
        }
        (self.is_list_changing, self.is_recovering) = (false, false);
    }

    /// Has the clients repeat their erasures at the coordinator `id`, and declares that if all are answered.
    pub(super) fn declare_repeated_erasures(&mut self, id: CoordinatorId) {
        let settings = self.get_store_status(id).and_then(|status| status.settings);
        let closure_id = settings.and_then(|settings| Some(settings.closure.as_ref()?.id));
        if closure_id.is_none() || self.find_active_branch(id).is_none() {
            return;
        }
        let erased_ids = self.checker.list_erased_ids();
        let indexes =
            Vec::from_iter(erased_ids.into_iter().map(|erased| self.erase_session(id, erased)));
        self.run_for(self.max_delay * 20);
        if indexes.iter().all(|index| self.checker.is_answered(*index)) {
            self.increment_count("declaration of repeated erasures".into());
            self.repeated_erasures = closure_id;
            self.reload_coordinators();
        }
    }

    /// Returns the branch on which the coordinator `id` serves, once that is confirmed.
    fn find_active_branch(&self, id: CoordinatorId) -> Option<u64> {
        let status = self.get_store_status(id)?;
        let is_serving = status.state == StoreState::Trusted && status.are_settings_confirmed;
        Some(
            status
                .settings
                .filter(|settings| is_serving && settings.phase == Phase::Active)?
                .branch,
        )
    }
}
