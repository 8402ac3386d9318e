//! Finds the node below a child that delays a session which may still be signed.
//!
//! A reply has no timing, since that would tell a group from a signer. So the coordinator traces a
//! slow attempt, and the answer is a sealed report. The path goes only into the sessions' details.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nestsig_node::fanout::{ChildId, ReplicaSet};
use rustc_hash::FxHashMap;

use super::Suspicion;
use crate::session::attempt::SessionRequest;
use crate::session::timeline::Wait;

/// An attempt is traced after this long, plus two median latencies of its child. Its trace gets as
/// long again. One child's traces do not overlap.
const MIN_DELAY: Duration = Duration::from_millis(100);
/// A search visits every round.
const SEARCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct ChildDelays {
    /// The latest trace: its session, the start of its attempt, and its deadline.
    trace: Option<(Weak<SessionRequest>, Instant, Instant)>,
    /// The latest node during whose delay the child has delivered nothing, with that period.
    stall: Option<(Arc<str>, Range<Instant>)>,
}

#[derive(Default)]
pub(crate) struct Delays {
    children: FxHashMap<ChildId, ChildDelays>,
    search_at: Option<Instant>,
}

/// Returns the age at which an attempt is traced, which is also the timeout of its trace.
pub(crate) fn compute_min_delay(latency: Duration) -> Duration {
    MIN_DELAY + 2 * latency
}

/// Returns whether an attempt of `age` may be traced at any latency.
pub(crate) fn is_slow(age: Duration) -> bool {
    age >= MIN_DELAY
}

impl Delays {
    /// Returns whether a search is due, and counts it as done.
    pub(crate) fn claim_search(&mut self, now: Instant) -> bool {
        let is_due = self.search_at <= Some(now);
        if is_due {
            self.search_at = Some(now + SEARCH_INTERVAL);
        }
        is_due
    }

    pub(crate) fn is_tracing(&self, now: Instant, child_id: ChildId) -> bool {
        let trace = self.children.get(&child_id).and_then(|child| child.trace.as_ref());
        trace.is_some_and(|(.., deadline)| now <= *deadline + SEARCH_INTERVAL)
    }

    pub(crate) fn start_trace(
        &mut self,
        child_id: ChildId,
        request: &Arc<SessionRequest>,
        attempt_start: Instant,
        deadline: Instant,
    ) {
        self.children.entry(child_id).or_default().trace =
            Some((Arc::downgrade(request), attempt_start, deadline));
    }

    /// Takes what a trace has found, of a child whose latest delivery was at `delivered_at`.
    pub(crate) fn finish_trace(&mut self, found: &Suspicion, delivered_at: Option<Instant>) {
        let (path, trace_start) =
            (Arc::<str>::from(found.culprit.path.join("/")), found.found_at - found.duration);
        let child = self.children.entry(found.child_id).or_default();
        let Some((request, attempt_start, _)) =
            child.trace.as_ref().filter(|(.., deadline)| found.found_at <= *deadline)
        else {
            return;
        };
        if let Some(request) = request.upgrade() {
            request.lock_timeline().record_trace(path.clone());
        }
        if delivered_at < Some(trace_start) {
            child.stall = Some((path, *attempt_start..found.found_at));
        }
    }

    /// Describes a wait for `child_id` during `period`. It names the stalled node that has caused it, if any.
    pub(crate) fn describe_wait(
        &self,
        child_id: ChildId,
        period: Range<Instant>,
        replicas: &ReplicaSet,
    ) -> Wait {
        let stall = self.children.get(&child_id).and_then(|child| child.stall.as_ref());
        let stall =
            stall.filter(|(_, stall)| period.start <= stall.end && stall.start <= period.end);
        let path = stall.map_or_else(|| replicas.get_child_name(child_id), |(path, _)| path);
        Wait { path: path.clone(), duration: period.end - period.start }
    }
}
