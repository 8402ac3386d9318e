//! When each child has recently blocked the waiting calls of each tree.
//!
//! At the end of a stall, the backlog briefly empties the pools of the healthy children too. A call that
//! expires at that moment must name the child that it waited for longest, and not the last one.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::fanout::ChildId;
use rustc_hash::FxHashMap;

use crate::trees::Tree;

/// Observations that are further apart belong to separate periods.
const MAX_OBSERVATION_GAP: Duration = Duration::from_millis(50);
/// A child that has returned blocks again for short periods, which must not displace that of its outage.
const MAX_PERIOD_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct BlockerHistory(FxHashMap<(TreeId, ChildId), VecDeque<Range<Instant>>>);

impl BlockerHistory {
    pub(crate) fn record_blocker(&mut self, now: Instant, tree_id: TreeId, child_id: ChildId) {
        let periods = self.0.entry((tree_id, child_id)).or_default();
        let continued = periods.pop_front_if(|period| now <= period.end + MAX_OBSERVATION_GAP);
        periods.push_front(continued.map_or(now, |period| period.start)..now);
        periods.truncate(MAX_PERIOD_COUNT);
    }

    /// Returns the child that blocked `tree` for most of `period`, or else `last_blocker`.
    pub(crate) fn find_main_blocker(
        &self,
        tree: &Tree,
        period: Range<Instant>,
        last_blocker: ChildId,
    ) -> ChildId {
        let is_main = |child_id: &ChildId| {
            let periods = self.0.get(&(tree.id, *child_id)).into_iter().flatten();
            let durations = periods.map(|blocked| blocked.end - blocked.start.max(period.start));
            2 * durations.sum::<Duration>() > period.end - period.start
        };
        let mut child_ids = std::iter::once(last_blocker).chain(tree.child_ids.iter().copied());
        child_ids.find(is_main).unwrap_or(last_blocker)
    }
}
