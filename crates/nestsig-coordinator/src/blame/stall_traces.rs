//! When to ask a child which node below it delays its oldest attempt.
//!
//! A round's report arrives only at its deadline. Shorter calls that wait behind it need the path earlier.
//! A trace therefore takes a gap in the child's deliveries, and a call with less time than that attempt.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_node::fanout::ChildId;
use nestsig_records::call::Origin;
use rustc_hash::FxHashMap;

/// A child is stalled after this long without a delivery, plus two of its median latencies.
const MIN_STALL_DURATION: Duration = Duration::from_millis(100);
/// The timeout of a trace, plus two median latencies. One child's traces do not overlap.
const MIN_TRACE_TIMEOUT: Duration = Duration::from_millis(200);

/// The pause after a search that has found no attempt to trace. A search visits every round.
const SEARCH_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct StallTraces {
    /// The earliest time of each child's next trace.
    next_times: FxHashMap<ChildId, Instant>,
    /// The latest deadline of the sessions that give the tree each timeout.
    call_deadlines: BTreeMap<Duration, Instant>,
}

/// A trace that is due.
pub(crate) struct StallTrace {
    pub(crate) child_id: ChildId,
    /// A later attempt may still wait for healthy nodes.
    pub(crate) latest_attempt_start: Instant,
    /// The shortest time that a current session gives the tree.
    pub(crate) min_tree_timeout: Duration,
    pub(crate) deadline: Instant,
}

impl StallTraces {
    pub(crate) fn record_session(&mut self, origin: &Origin) {
        self.call_deadlines.insert(origin.get_tree_timeout(), origin.round_deadline);
    }

    /// Returns the trace to start, if any, for a child that has delivered nothing for `gap`.
    pub(crate) fn poll_child(
        &mut self,
        now: Instant,
        child_id: ChildId,
        gap: Duration,
        get_latency: impl FnOnce() -> Duration,
    ) -> Option<StallTrace> {
        if gap < MIN_STALL_DURATION || self.next_times.get(&child_id) > Some(&now) {
            return None;
        }
        while self.call_deadlines.first_key_value()?.1 < &now {
            self.call_deadlines.pop_first();
        }
        let min_tree_timeout = *self.call_deadlines.first_key_value()?.0;
        let allowance = 2 * get_latency();
        let stall_duration = Some(MIN_STALL_DURATION + allowance).filter(|limit| gap >= *limit)?;
        let deadline = now + MIN_TRACE_TIMEOUT + allowance;
        self.next_times.insert(child_id, now + SEARCH_INTERVAL);
        Some(StallTrace {
            child_id,
            latest_attempt_start: now - stall_duration / 2,
            min_tree_timeout,
            deadline,
        })
    }

    pub(crate) fn record_start(&mut self, trace: &StallTrace) {
        self.next_times.insert(trace.child_id, trace.deadline);
    }
}
