//! When to ask a child which node below it delays its oldest attempt.
//!
//! A round's report arrives only at its deadline. Shorter calls that wait behind it need the path earlier.
//! An overloaded child keeps delivering, so only a gap in its deliveries causes a trace.

use std::time::{Duration, Instant};

use nestsig_node::fanout::ChildId;
use rustc_hash::FxHashMap;

/// A child is stalled after this long without a delivery, plus two of its median latencies.
const MIN_STALL_DURATION: Duration = Duration::from_millis(100);
/// The timeout of a trace, plus two median latencies. One child's traces do not overlap.
const MIN_TRACE_TIMEOUT: Duration = Duration::from_millis(200);

/// The deadline of each child's latest trace.
#[derive(Default)]
pub(crate) struct StallTraces(FxHashMap<ChildId, Instant>);

/// A trace that is due.
pub(crate) struct StallTrace {
    pub(crate) child_id: ChildId,
    /// A later attempt may still wait for healthy nodes.
    pub(crate) latest_attempt_start: Instant,
    pub(crate) deadline: Instant,
}

impl StallTraces {
    /// Returns the trace to start, if any, for a child that has delivered nothing for `gap`.
    pub(crate) fn poll_child(
        &mut self,
        now: Instant,
        child_id: ChildId,
        gap: Duration,
        get_latency: impl FnOnce() -> Duration,
    ) -> Option<StallTrace> {
        if gap < MIN_STALL_DURATION || self.0.get(&child_id) > Some(&now) {
            return None;
        }
        let allowance = 2 * get_latency();
        let stall_duration = Some(MIN_STALL_DURATION + allowance).filter(|limit| gap >= *limit)?;
        let deadline = now + MIN_TRACE_TIMEOUT + allowance;
        self.0.insert(child_id, deadline);
        Some(StallTrace { child_id, latest_attempt_start: now - stall_duration / 2, deadline })
    }
}
