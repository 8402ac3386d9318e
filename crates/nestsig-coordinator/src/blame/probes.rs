//! When to ask a child why it supplies no nonces.
//!
//! Refills have no deadline and no failure reply. One probe at a time diagnoses the child for all
//! waiting sessions of a tree, so an outage costs few attempts and a bounded number of sealed reports.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::control::margins::MIN_BLAME_TIMEOUT;
use nestsig_node::fanout::ChildId;

/// How long a child may be without nonces before a probe, and the pause between probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(15);
/// The longest timeout of a probe, besides the time that its distance takes.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest time that a probe gets for its distance.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(1);
/// The probes in flight per child. Further trees take turns.
const MAX_PROBE_COUNT: usize = 8;

#[derive(Default)]
struct ChildProbes {
    /// The time of each starved tree's next probe, or `None` while one is in flight.
    due_times: BTreeMap<TreeId, Option<Instant>>,
    in_flight_count: usize,
}

#[derive(Default)]
pub(crate) struct Probes(BTreeMap<ChildId, ChildProbes>);

impl Probes {
    /// Notes that a session of `tree_id` waits for a nonce of `child_id`. Returns since when a probe is due.
    pub(crate) fn record_starvation(
        &mut self,
        now: Instant,
        child_id: ChildId,
        tree_id: TreeId,
    ) -> Option<Instant> {
        let child = self.0.entry(child_id).or_default();
        if child.in_flight_count == MAX_PROBE_COUNT {
            return None;
        }
        child
            .due_times
            .entry(tree_id)
            .or_insert(Some(now + PROBE_INTERVAL))
            .filter(|due_at| *due_at <= now)
    }

    /// Counts a probe as in flight, if it is still due.
    pub(crate) fn start_probe(&mut self, now: Instant, child_id: ChildId, tree_id: TreeId) -> bool {
        let is_due = self.record_starvation(now, child_id, tree_id).is_some();
        if is_due {
            let child = self.0.entry(child_id).or_default();
            child.due_times.insert(tree_id, None);
            child.in_flight_count += 1;
        }
        is_due
    }

    /// Forgets the children that have a nonce, unless a probe is in flight.
    pub(crate) fn record_supply(&mut self, has_nonce: impl Fn(ChildId) -> bool) {
        self.0.retain(|child_id, child| child.in_flight_count > 0 || !has_nonce(*child_id));
    }

    pub(crate) fn finish_probe(&mut self, now: Instant, child_id: ChildId, tree_id: TreeId) {
        let child = self.0.entry(child_id).or_default();
        child.due_times.insert(tree_id, Some(now + PROBE_INTERVAL));
        child.in_flight_count -= 1;
    }
}

/// Returns the timeout of a probe for sessions with `timeout`, of a child with at least `latency`.
pub(crate) fn compute_probe_timeout(timeout: Duration, latency: Duration) -> Duration {
    // Several probes must fit into the lifetime of each session that uses their verdict.
    (timeout / 3).clamp(MIN_BLAME_TIMEOUT, MAX_PROBE_TIMEOUT) + (2 * latency).min(MAX_TRANSIT_TIME)
}
