//! The slots that tasks hold in the windows of the children and of the coordinator's own stages.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::call::TaskId;
use super::task::{Demand, Need};
use super::trees::Tree;
use crate::control::admission::{Blocker, FlowKey, LocalStage, Stages, Waiter};
use crate::control::window::Window;
use crate::fanout::{ChildId, Fanout, Progress};

/// The part of its time that a round may spend behind others in one stage.
const HORIZON_SHARE: f64 = 0.4;
/// The memory of one tree's unanswered requests.
const MAX_REQUEST_BYTES: usize = 192 << 20;
/// Below the number of unanswered requests that a child accepts on one link.
const MAX_WINDOW_SIZE: usize = 24_576;

/// A task's demand while it waits.
pub(super) struct Applicant {
    pub(super) id: TaskId,
    pub(super) demand: Demand,
}

impl Waiter for Applicant {
    fn get_flow_key(&self) -> FlowKey {
        let Demand { tree, origin, need, .. } = &self.demand;
        let needs_pooled_nonces = matches!(need, Need::PooledNonces(_));
        FlowKey { client: origin.caller.name.clone(), tree_id: tree.id, needs_pooled_nonces }
    }

    fn get_period(&self) -> (Instant, Instant) {
        (self.demand.origin.opened_at, self.demand.origin.round_deadline)
    }

    fn is_first(&self) -> bool {
        self.demand.is_first
    }
}

#[derive(Default)]
struct ChildSlots {
    window: Window,
    /// The slots of rounds that are not yet sent.
    held_count: usize,
}

#[derive(Default)]
pub(super) struct Slots {
    /// Indexed by [`ChildId`].
    children: Vec<ChildSlots>,
    /// Indexed by [`LocalStage`].
    pub(super) local: [Window; 2],
    /// The tasks that hold slots, with their number.
    holders: FxHashMap<TaskId, (Arc<Tree>, usize)>,
}

impl Slots {
    pub(super) fn set_child_count(&mut self, count: usize) {
        self.children.resize_with(count, ChildSlots::default);
    }

    pub(super) fn get_window(&self, child_id: ChildId) -> &Window {
        &self.children[child_id.0].window
    }

    pub(super) fn get_window_mut(&mut self, child_id: ChildId) -> &mut Window {
        &mut self.children[child_id.0].window
    }

    pub(super) fn take_slot(&mut self, now: Instant, id: TaskId, tree: &Arc<Tree>) {
        self.holders.entry(id).or_insert_with(|| (tree.clone(), 0)).1 += 1;
        for child_id in &*tree.child_ids {
            let ChildSlots { window, held_count } = &mut self.children[child_id.0];
            *held_count += 1;
            window.add_load(now, 1);
        }
    }

    /// Ends up to `max_count` of the slots that the task `id` holds. They stay in the load until the next
    /// [`Self::record_progress`], which counts the rounds that were sent in them.
    pub(super) fn release_slots(&mut self, id: TaskId, max_count: usize) {
        let Some((tree, count)) = self.holders.remove(&id) else { return };
        tree.child_ids
            .iter()
            .for_each(|child_id| self.children[child_id.0].held_count -= count.min(max_count));
        if count > max_count {
            self.holders.insert(id, (tree, count - max_count));
        }
    }

    pub(super) fn record_progress(&mut self, now: Instant, child_id: ChildId, progress: Progress) {
        let ChildSlots { window, held_count } = &mut self.children[child_id.0];
        if progress.delivered_count > 0 {
            window.record_deliveries(now, progress.delivered_count, progress.max_latency);
        }
        window.set_load(now, *held_count + progress.in_flight_count);
    }

    /// Returns the size of the window of `child_id` for `demand`.
    pub(super) fn compute_size(&self, now: Instant, child_id: ChildId, demand: &Demand) -> usize {
        // Each child's request has the payload, a digest per child, and about 300 further bytes.
        let child_count = demand.tree.child_ids.len();
        let round_bytes = child_count * (demand.payload_bytes + 32 * child_count + 300);
        let max_size = (MAX_REQUEST_BYTES / round_bytes).clamp(1, MAX_WINDOW_SIZE);
        self.get_window(child_id).compute_size(compute_demand_horizon(now, demand)).min(max_size)
    }
}

/// The windows together with the pools.
pub(super) struct Supply<'a, T>(pub(super) &'a Slots, pub(super) &'a Fanout<T>);

impl<T> Stages<Applicant> for Supply<'_, T> {
    fn find_blocker(
        &self,
        now: Instant,
        Applicant { demand, .. }: &Applicant,
        is_draining: bool,
    ) -> Option<Blocker> {
        let (Self(slots, fanout), mut child_ids) = (self, demand.tree.child_ids.iter().copied());
        let lacks_nonce = |child_id: &ChildId| fanout.count_nonces(*child_id) == 0;
        if let Need::PooledNonces(_) = demand.need
            && let Some(child_id) = child_ids.clone().find(lacks_nonce)
        {
            return Some(Blocker::Nonces(child_id));
        }
        let is_full = |child_id: &ChildId| {
            let load = slots.get_window(*child_id).get_load();
            load << usize::from(is_draining) >= slots.compute_size(now, *child_id, demand)
        };
        let is_local_full = |stage: &LocalStage| {
            let window = &slots.local[*stage as usize];
            window.get_load() >= window.compute_size(compute_demand_horizon(now, demand))
        };
        let mut local_stages = [LocalStage::Arithmetic, LocalStage::Recording].into_iter();
        child_ids
            .find(is_full)
            .map(Blocker::Window)
            .or_else(|| local_stages.find(is_local_full).map(Blocker::Local))
    }

    fn get_run_start(&self, now: Instant, blocker: Blocker) -> Option<Instant> {
        match blocker {
            Blocker::Nonces(child_id) | Blocker::Window(child_id) => {
                self.0.get_window(child_id).get_run_start(now)
            }
            Blocker::Local(stage) => self.0.local[stage as usize].get_run_start(now),
        }
    }
}

/// Returns the horizon of a round that has `timeout`.
pub(super) fn compute_horizon(timeout: Duration) -> Duration {
    timeout.mul_f64(HORIZON_SHARE)
}

/// A reserved nonce allows one attempt, so that must fit into what is left of the call's time.
fn compute_demand_horizon(now: Instant, demand: &Demand) -> Duration {
    compute_horizon(match demand.need {
        Need::ReservedNonce(_) => demand.origin.round_deadline - now,
        _ => demand.origin.get_tree_timeout(),
    })
}
