//! The slots that tasks hold in the windows of the children and of the coordinator's own stages.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::call::TaskId;
use super::task::{Demand, Need};
use super::trees::Tree;
use crate::control::admission::{FlowKey, Stage, Waiter};
use crate::control::window::Window;
use crate::fanout::{ChildId, Progress};

/// The part of its time that a round may spend behind others in one stage.
const HORIZON_SHARE: f64 = 0.4;
/// The same for the one attempt of a reserved nonce, of the time that is left.
const CLAIM_HORIZON_SHARE: f64 = 0.3;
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
        let kind = match need {
            Need::PooledNonces(_) => 0,
            Need::ReservedNonce(_) => 1,
            Need::Reservation { .. } => 2,
        };
        FlowKey { client: origin.caller.name.clone(), tree_id: tree.id, kind }
    }

    fn get_period(&self) -> (Instant, Instant) {
        (self.demand.origin.opened_at, self.demand.origin.round_deadline)
    }

    fn is_first(&self) -> bool {
        self.demand.is_first
    }
}

struct Holder {
    tree: Arc<Tree>,
    get_stage: fn(ChildId) -> Stage,
    slot_count: usize,
}

#[derive(Default)]
pub(super) struct Slots {
    /// By [`get_index`], each with the slots of rounds that are not yet sent.
    windows: Vec<(Window, usize)>,
    /// The tasks that hold such slots.
    holders: FxHashMap<TaskId, Holder>,
}

impl Index<Stage> for Slots {
    type Output = Window;

    fn index(&self, stage: Stage) -> &Window {
        &self.windows[get_index(stage)].0
    }
}

impl IndexMut<Stage> for Slots {
    fn index_mut(&mut self, stage: Stage) -> &mut Window {
        &mut self.windows[get_index(stage)].0
    }
}

impl Slots {
    pub(super) fn set_child_count(&mut self, count: usize) {
        self.windows.resize_with(get_index(Stage::Signing(ChildId(count))), Default::default);
    }

    /// Takes a slot in the coordinator's arithmetic and in one stage of each child for a round, until it is sent.
    pub(super) fn take_slot(
        &mut self,
        now: Instant,
        id: TaskId,
        tree: &Arc<Tree>,
        get_stage: fn(ChildId) -> Stage,
    ) {
        let create_holder = || Holder { tree: tree.clone(), get_stage, slot_count: 0 };
        self.holders.entry(id).or_insert_with(create_holder).slot_count += 1;
        self[Stage::Arithmetic].add_load(now, 1);
        for child_id in &*tree.child_ids {
            let (window, held_count) = &mut self.windows[get_index(get_stage(*child_id))];
            *held_count += 1;
            window.add_load(now, 1);
        }
    }

    /// Ends up to `max_count` of the slots that the task `id` holds. They stay in the load until the next
    /// [`Self::record_progress`], which counts the rounds that were sent in them.
    pub(super) fn release_slots(&mut self, now: Instant, id: TaskId, max_count: usize) {
        let Some(mut holder) = self.holders.remove(&id) else { return };
        let count = holder.slot_count.min(max_count);
        for child_id in &*holder.tree.child_ids {
            self.windows[get_index((holder.get_stage)(*child_id))].1 -= count;
        }
        self[Stage::Arithmetic].add_load(now, -(count as isize));
        holder.slot_count -= count;
        self.holders.extend((holder.slot_count > 0).then_some((id, holder)));
    }

    pub(super) fn record_progress(&mut self, now: Instant, stage: Stage, progress: Progress) {
        let (window, held_count) = &mut self.windows[get_index(stage)];
        if progress.delivered_count > 0 {
            window.record_deliveries(now, progress.delivered_count, progress.max_latency);
        }
        window.set_load(now, *held_count + progress.in_flight_count);
    }

    /// Returns the first stage that has no slot for `demand`.
    pub(super) fn find_full_stage(
        &self,
        now: Instant,
        demand: &Demand,
        is_draining: bool,
    ) -> Option<Stage> {
        let is_reserving = matches!(demand.need, Need::Reservation { .. });
        let get_stage = if is_reserving { Stage::Reserving } else { Stage::Signing };
        (demand.tree.child_ids.iter().copied().map(get_stage))
            .chain([Stage::Arithmetic, Stage::Recording])
            .find(|stage| self.count_free_slots(now, *stage, demand, is_draining) == 0)
    }

    /// Returns the slots that `stage` has left for `demand`, in a window that is halved while it
    /// `is_draining`.
    pub(super) fn count_free_slots(
        &self,
        now: Instant,
        stage: Stage,
        demand: &Demand,
        is_draining: bool,
    ) -> usize {
        // An attempt passes through the coordinator's arithmetic twice.
        let (window, pass_count) = (&self[stage], if stage == Stage::Arithmetic { 2 } else { 1 });
        let mut size =
            window.compute_size(compute_horizon(demand.origin.get_tree_timeout()) / pass_count);
        if stage.get_child_id().is_some() {
            // Each child's request has the payload, a digest per child, and about 300 further bytes.
            let child_count = demand.tree.child_ids.len();
            let round_bytes = child_count * (demand.payload_bytes + 32 * child_count + 300);
            size = size.min((MAX_REQUEST_BYTES / round_bytes).clamp(1, MAX_WINDOW_SIZE));
        }
        let free_count = size.saturating_sub(window.get_load() << usize::from(is_draining));
        let Need::ReservedNonce(_) = demand.need else { return free_count };
        let claim_horizon = (demand.origin.round_deadline - now).mul_f64(CLAIM_HORIZON_SHARE);
        free_count.min(window.compute_size(claim_horizon).saturating_sub(window.get_load()))
    }
}

/// Returns the horizon of a round that has `timeout`.
pub(super) fn compute_horizon(timeout: Duration) -> Duration {
    timeout.mul_f64(HORIZON_SHARE)
}

fn get_index(stage: Stage) -> usize {
    match stage {
        Stage::Arithmetic => 0,
        Stage::Recording => 1,
        Stage::Signing(ChildId(index)) => 2 + 2 * index,
        Stage::Reserving(ChildId(index)) => 3 + 2 * index,
    }
}
