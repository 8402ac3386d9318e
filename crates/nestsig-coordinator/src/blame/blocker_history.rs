//! When each child last blocked the waiting calls of each tree.
//!
//! At the end of a stall, the backlog briefly empties the pools of the healthy children too. A call that
//! expires at that moment must name the child that it waited for longest, and not the last one.

use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::fanout::ChildId;
use rustc_hash::FxHashMap;

use crate::trees::Tree;

/// Observations that are further apart belong to separate periods.
const MAX_OBSERVATION_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct BlockerHistory(FxHashMap<(TreeId, ChildId), Range<Instant>>);

impl BlockerHistory {
    pub(crate) fn record_blocker(&mut self, now: Instant, tree_id: TreeId, child_id: ChildId) {
        let period = self.0.entry((tree_id, child_id)).or_insert(now..now);
        *period = if period.end + MAX_OBSERVATION_GAP < now { now } else { period.start }..now;
    }

    /// Returns the child that blocked `tree` for most of `period`, or else `last_blocker`.
    pub(crate) fn find_main_blocker(
        &self,
        tree: &Tree,
        period: Range<Instant>,
        last_blocker: ChildId,
    ) -> ChildId {
        let is_main = |child_id: &ChildId| {
            self.0.get(&(tree.id, *child_id)).is_some_and(|blocked| {
                2 * (blocked.end - blocked.start.max(period.start)) > period.end - period.start
            })
        };
        let mut child_ids = std::iter::once(last_blocker).chain(tree.child_ids.iter().copied());
        child_ids.find(is_main).unwrap_or(last_blocker)
    }
}
