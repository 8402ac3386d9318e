//! Counts the unfinished rounds of each flow and each stage of a child.
//!
//! One flow's rounds never take another flow's minimum share of a window, however long they stay
//! unanswered. All rounds together stay below the 32,768 unanswered requests that a child accepts on a link.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::admission::{FlowKey, Stage};

const MAX_SIGNING_COUNT: usize = 23_552;
const MAX_RESERVING_COUNT: usize = 5120;
const MAX_QUERYING_COUNT: usize = 3072;
/// A flow leaves one request to the others for this many of its own.
const HEADROOM_DIVISOR: usize = 8;
/// The minimum shares of all flows add up to this part of a window.
const SHARE_DIVISOR: usize = 4;
/// Where shares are below one round, flows without a round start one at this interval.
const FIRST_ROUND_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Default)]
struct StageLoad {
    round_count: usize,
    /// A lower bound on those of them that this child has answered, and that wait for another.
    answered_count: usize,
    next_first_round_at: Option<Instant>,
}

#[derive(Default)]
struct FlowLoad {
    round_count: usize,
    signed_at: Option<Instant>,
}

#[derive(Default)]
pub struct Shares {
    /// By [`Stage::get_index`].
    stages: Vec<StageLoad>,
    flow_loads: FxHashMap<FlowKey, FlowLoad>,
}

impl Shares {
    pub fn set_stage_count(&mut self, count: usize) {
        self.stages.resize(count, StageLoad::default());
    }

    pub fn add_round(&mut self, now: Instant, flow: FlowKey, stages: impl Iterator<Item = Stage>) {
        let flow_load = &mut self.flow_loads.entry(flow).or_default().round_count;
        for stage in stages {
            let stage = &mut self.stages[stage.get_index()];
            stage.round_count += 1;
            if *flow_load == 0 {
                stage.next_first_round_at = Some(now + FIRST_ROUND_INTERVAL);
            }
        }
        *flow_load += 1;
    }

    pub fn remove_round(&mut self, flow: &FlowKey, stages: impl Iterator<Item = Stage>) {
        for stage in stages {
            let stage = &mut self.stages[stage.get_index()];
            stage.round_count -= 1;
            stage.answered_count = stage.answered_count.saturating_sub(1);
        }
        match self.flow_loads.get_mut(flow) {
            Some(FlowLoad { round_count: count @ 2.., .. }) => *count -= 1,
            _ => _ = self.flow_loads.remove(flow),
        }
    }

    /// Returns whether the rounds of a stage come so near to its limit that [`Self::set_unanswered_count`] can matter.
    pub fn is_near_limit(&self, stage: Stage) -> bool {
        self.stages[stage.get_index()].round_count > get_request_limit(stage) / 4 * 3
    }

    /// Notes that only `count` of the rounds of `stage` still occupy its link.
    pub fn set_unanswered_count(&mut self, stage: Stage, count: usize) {
        let stage = &mut self.stages[stage.get_index()];
        stage.answered_count = stage.round_count.saturating_sub(count);
    }

    /// Returns the number of unfinished rounds of `flow`.
    pub fn get_flow_load(&self, flow: &FlowKey) -> usize {
        self.flow_loads.get(flow).map_or(0, |load| load.round_count)
    }

    pub fn record_signature(&mut self, now: Instant, flow: &FlowKey) {
        if let Some(load) = self.flow_loads.get_mut(flow) {
            load.signed_at = Some(now);
        }
    }

    /// Returns when an attempt of `flow` was last answered, since it has had unfinished rounds.
    pub fn get_signature_time(&self, flow: &FlowKey) -> Option<Instant> {
        self.flow_loads.get(flow)?.signed_at
    }

    /// Returns the rounds that a flow may have in `stage`, although its window of `window_size` is full.
    pub fn compute_min_share(&self, now: Instant, stage: Stage, window_size: usize) -> usize {
        let is_first_round_due = self.stages[stage.get_index()].next_first_round_at <= Some(now);
        (window_size / (SHARE_DIVISOR * self.flow_loads.len().max(1)))
            .max(is_first_round_due.into())
    }

    /// Returns the requests that a flow with `flow_load` may add to the link of `stage`.
    pub fn count_free_requests(&self, stage: Stage, flow_load: usize) -> usize {
        let StageLoad { round_count, answered_count, .. } = self.stages[stage.get_index()];
        get_request_limit(stage)
            .saturating_sub(round_count - answered_count + flow_load / HEADROOM_DIVISOR)
    }
}

fn get_request_limit(stage: Stage) -> usize {
    match stage {
        Stage::Signing(_) => MAX_SIGNING_COUNT,
        Stage::Reserving(_) => MAX_RESERVING_COUNT,
        Stage::Querying(_) => MAX_QUERYING_COUNT,
        Stage::Arithmetic | Stage::Recording => usize::MAX,
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;
    use crate::control::ChildId;
    use crate::parents::ParentLimits;

    fn create_flow(tree_id: u64) -> FlowKey {
        FlowKey { client: "client".into(), tree_id, kind: 0 }
    }

    fn create_shares() -> Shares {
        let mut shares = Shares::default();
        shares.set_stage_count(Stage::Signing(ChildId(1)).get_index());
        shares
    }

    #[test]
    fn flows_of_all_kinds_stay_within_the_link_limit_and_leave_requests_to_others() {
        let (mut shares, mut request_count) = (create_shares(), 0);
        let stages =
            [Stage::Signing, Stage::Reserving, Stage::Querying].map(|kind| kind(ChildId(0)));
        for (flow, stage) in (0..).map(create_flow).zip(stages) {
            while shares.count_free_requests(stage, shares.get_flow_load(&flow)) > 0 {
                shares.add_round(Instant::now(), flow.clone(), once(stage));
                request_count += 1;
            }
            assert!(shares.count_free_requests(stage, 0) > 256, "{stage:?}");
        }
        request_count +=
            stages.map(|stage| shares.count_free_requests(stage, 0)).iter().sum::<usize>();
        assert!(request_count < ParentLimits::default().max_requests_per_link);
    }

    #[test]
    fn more_stalled_flows_than_slots_leave_one_round_per_interval() {
        let (mut shares, now, stage) =
            (create_shares(), Instant::now(), Stage::Signing(ChildId(0)));
        (0..40).for_each(|index| shares.add_round(now, create_flow(index), once(stage)));
        let times = [now, now + FIRST_ROUND_INTERVAL];
        assert_eq!(times.map(|now| shares.compute_min_share(now, stage, 18)), [0, 1]);
        (1..40).for_each(|index| shares.remove_round(&create_flow(index), once(stage)));
        assert_eq!(shares.compute_min_share(now, stage, 18), 4);
    }
}
