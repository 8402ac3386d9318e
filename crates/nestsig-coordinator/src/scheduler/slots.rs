//! The slots that tasks hold in the windows of the children and of the coordinator's own stages.
//!
//! Each top-level child has a window for signing and one for reserving. The coordinator has one for its arithmetic and
//! one for its writes.

use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::admission::{FlowKey, Stage, Waiter};
use nestsig_node::control::flow_timeouts::FlowTimeouts;
use nestsig_node::control::shares::Shares;
use nestsig_node::control::window::Window;
use nestsig_node::fanout::{ChildId, Progress};
use nestsig_records::call::TaskId;
use rustc_hash::FxHashMap;

use crate::task::{Demand, Need};
use crate::trees::Tree;

/// The part of its time that a round may spend behind others in one stage.
const HORIZON_SHARE: f64 = 0.4;
/// A tree is distant if a round without a queue takes this part of the horizon.
const DISTANCE_DIVISOR: u32 = 4;
/// The memory of one tree's unanswered requests.
const MAX_REQUEST_BYTES: usize = 192 << 20;

/// A task's demand while it waits.
pub(crate) struct Applicant {
    pub(crate) id: TaskId,
    pub(crate) demand: Demand,
}

impl Waiter for Applicant {
    fn get_flow_key(&self) -> FlowKey {
        get_flow_key(&self.demand)
    }

    fn get_period(&self) -> (Instant, Instant) {
        (self.demand.origin.opened_at, self.demand.origin.round_deadline)
    }

    fn is_first(&self) -> bool {
        self.demand.is_first
    }
}

/// A round's entry in the [`Shares`]. It must be passed to [`Slots::finish_round`].
#[derive(Clone)]
#[must_use]
pub(crate) struct RoundPermit {
    flow: FlowKey,
    tree: Arc<Tree>,
    get_stage: fn(ChildId) -> Stage,
}

impl RoundPermit {
    fn list_stages(&self) -> impl Iterator<Item = Stage> {
        self.tree.child_ids.iter().copied().map(self.get_stage)
    }
}

#[derive(Default)]
struct StageSlots {
    window: Window,
    /// The slots of rounds that are not yet sent.
    held_count: usize,
    /// The requests at replicas that pooled nonces avoid. They are not in the window's load, since only a
    /// reserved nonce can queue behind them.
    avoided_count: usize,
}

#[derive(Default)]
pub(crate) struct Slots {
    /// By [`Stage::get_index`].
    stages: Vec<StageSlots>,
    /// The tasks that hold slots of rounds that are not yet sent, with their number.
    holders: FxHashMap<TaskId, (RoundPermit, usize)>,
    shares: Shares,
    flow_timeouts: FlowTimeouts,
}

impl Index<Stage> for Slots {
    type Output = Window;

    fn index(&self, stage: Stage) -> &Window {
        &self.stages[stage.get_index()].window
    }
}

impl IndexMut<Stage> for Slots {
    fn index_mut(&mut self, stage: Stage) -> &mut Window {
        &mut self.stages[stage.get_index()].window
    }
}

impl Slots {
    pub(crate) fn set_child_count(&mut self, count: usize) {
        let stage_count = Stage::Signing(ChildId(count)).get_index();
        self.stages.resize_with(stage_count, Default::default);
        self.shares.set_stage_count(stage_count);
    }

    /// Keeps the queues on the way of `demand` short enough for the calls of its flow.
    pub(crate) fn record_demand(&mut self, now: Instant, demand: &Demand) {
        let timeout = demand.origin.get_tree_timeout();
        let timeout = self.flow_timeouts.record_call(now, get_flow_key(demand), timeout);
        for stage in list_stages(demand) {
            self[stage].record_horizon(now, compute_stage_horizon(stage, timeout));
        }
    }

    /// Takes a slot in the coordinator's arithmetic and in one stage of each child for a round, until it is sent.
    pub(crate) fn take_slot(&mut self, now: Instant, Applicant { id, demand }: &Applicant) {
        let permit = self.add_round(now, get_flow_key(demand), &demand.tree, select_stage(demand));
        self[Stage::Arithmetic].add_load(now, 1);
        for stage in permit.list_stages() {
            let StageSlots { window, held_count, .. } = &mut self.stages[stage.get_index()];
            *held_count += 1;
            window.add_load(now, 1);
        }
        self.holders.entry(*id).or_insert((permit, 0)).1 += 1;
    }

    /// Ends a slot that the task `id` holds, and returns the permit of its round. The slot stays in the load
    /// until the next [`Self::record_progress`], which counts the round if it was sent.
    pub(crate) fn use_slot(&mut self, now: Instant, id: TaskId) -> Option<RoundPermit> {
        let (permit, slot_count) = self.holders.remove(&id)?;
        permit.list_stages().for_each(|stage| self.stages[stage.get_index()].held_count -= 1);
        self[Stage::Arithmetic].add_load(now, -1);
        self.holders.extend((slot_count > 1).then(|| (id, (permit.clone(), slot_count - 1))));
        Some(permit)
    }

    /// Ends up to `max_count` of the slots that the task `id` holds, without sending their rounds.
    pub(crate) fn release_slots(&mut self, now: Instant, id: TaskId, max_count: usize) {
        for _ in 0..max_count {
            let Some(permit) = self.use_slot(now, id) else { return };
            self.finish_round(permit);
        }
    }

    /// Counts a round of `flow` in one stage of each child of `tree`.
    pub(crate) fn add_round(
        &mut self,
        now: Instant,
        flow: FlowKey,
        tree: &Arc<Tree>,
        get_stage: fn(ChildId) -> Stage,
    ) -> RoundPermit {
        let permit = RoundPermit { flow: flow.clone(), tree: tree.clone(), get_stage };
        self.shares.add_round(now, flow, permit.list_stages());
        permit
    }

    pub(crate) fn finish_round(&mut self, permit: RoundPermit) {
        self.shares.remove_round(&permit.flow, permit.list_stages());
    }

    pub(crate) fn record_signature(&mut self, now: Instant, permit: &RoundPermit) {
        self.shares.record_signature(now, &permit.flow);
    }

    /// Keeps the rounds that wait only for other children from counting against a child's link. `count_requests` returns,
    /// by [`Stage::get_index`], the started rounds that wait for each child. It visits every round, so it runs only near a limit.
    pub(crate) fn update_unanswered_counts(
        &mut self,
        child_count: usize,
        count_requests: impl FnOnce() -> Vec<usize>,
    ) {
        let stages = (0..child_count).map(ChildId).flat_map(|child_id| {
            [Stage::Signing, Stage::Reserving, Stage::Querying].map(|kind| kind(child_id))
        });
        if !stages.clone().any(|stage| self.shares.is_near_limit(stage)) {
            return;
        }
        let counts = count_requests();
        for stage in stages {
            let index = stage.get_index();
            self.shares.set_unanswered_count(stage, counts[index] + self.stages[index].held_count);
        }
    }

    pub(crate) fn get_shares(&self) -> &Shares {
        &self.shares
    }

    pub(crate) fn record_progress(&mut self, now: Instant, stage: Stage, progress: Progress) {
        let StageSlots { window, held_count, avoided_count, .. } =
            &mut self.stages[stage.get_index()];
        if progress.delivered_count > 0 {
            window.record_deliveries(now, progress.delivered_count, progress.max_latency);
        }
        if progress.has_supplied_nonces {
            window.record_supply(now);
        }
        *avoided_count = progress.avoided_count;
        window.set_load(now, *held_count + progress.in_flight_count.saturating_sub(*avoided_count));
    }

    /// Returns the first stage that has no slot for `demand`.
    pub(crate) fn find_full_stage(
        &self,
        now: Instant,
        demand: &Demand,
        is_draining: bool,
    ) -> Option<Stage> {
        let flow_load = self.shares.get_flow_load(&get_flow_key(demand));
        list_stages(demand)
            .find(|stage| self.count_free_slots(now, *stage, demand, flow_load, is_draining) == 0)
    }

    /// Returns the slots that the children will have for the flow of `demand` when a nonce that is requested
    /// now arrives, after `latency`. In a distant tree, each round in flight frees a slot by then, and may add one.
    pub(crate) fn predict_free_slots(
        &self,
        now: Instant,
        demand: &Demand,
        latency: Duration,
    ) -> usize {
        let flow_load = self.shares.get_flow_load(&get_flow_key(demand));
        let stages = demand.tree.child_ids.iter().copied().map(Stage::Signing);
        let counts =
            stages.map(|stage| self.count_free_slots(now, stage, demand, flow_load, false));
        let is_distant =
            latency >= compute_horizon(demand.origin.get_tree_timeout()) / DISTANCE_DIVISOR;
        counts.min().unwrap_or_default() + if is_distant { 2 * flow_load } else { 0 }
    }

    /// Returns the slots that `stage` has left for `demand`, whose flow has `flow_load` unfinished rounds,
    /// in a window that is halved while it `is_draining`.
    fn count_free_slots(
        &self,
        now: Instant,
        stage: Stage,
        demand: &Demand,
        flow_load: usize,
        is_draining: bool,
    ) -> usize {
        let StageSlots { window, avoided_count, .. } = &self.stages[stage.get_index()];
        let is_reserved = matches!(demand.need, Need::ReservedNonce(_));
        let load = window.get_load() + if is_reserved { *avoided_count } else { 0 };
        let horizon = compute_stage_horizon(stage, demand.origin.get_tree_timeout());
        let mut size = window.compute_size(horizon);
        let mut min_share = 0;
        if stage.get_child_id().is_some() {
            // Each child's request has the payload, a digest per child, and about 300 further bytes.
            let child_count = demand.tree.child_ids.len();
            let round_bytes = child_count * (demand.payload_bytes + 32 * child_count + 300);
            size = size.min((MAX_REQUEST_BYTES / round_bytes).max(1));
            min_share = self.shares.compute_min_share(now, stage, size);
        }
        let free_count = size.saturating_sub(load << usize::from(is_draining));
        let request_count = self.shares.count_free_requests(stage, flow_load);
        free_count.max(min_share.saturating_sub(flow_load)).min(request_count)
    }
}

/// Returns the horizon of a round that has `timeout`.
pub(crate) fn compute_horizon(timeout: Duration) -> Duration {
    timeout.mul_f64(HORIZON_SHARE)
}

fn compute_stage_horizon(stage: Stage, timeout: Duration) -> Duration {
    // An attempt passes through the coordinator's arithmetic twice.
    compute_horizon(timeout) / if stage == Stage::Arithmetic { 2 } else { 1 }
}

fn get_flow_key(Demand { tree, origin, need, .. }: &Demand) -> FlowKey {
    let kind = match need {
        Need::PooledNonces(_) => 0,
        Need::ReservedNonce(_) => 1,
        Need::Reservation { .. } => 2,
    };
    FlowKey { client: origin.caller.name.clone(), tree_id: tree.id, kind }
}

fn select_stage(demand: &Demand) -> fn(ChildId) -> Stage {
    if matches!(demand.need, Need::Reservation { .. }) { Stage::Reserving } else { Stage::Signing }
}

fn list_stages(demand: &Demand) -> impl Iterator<Item = Stage> {
    let child_stages = demand.tree.child_ids.iter().copied().map(select_stage(demand));
    child_stages.chain([Stage::Arithmetic, Stage::Recording])
}
