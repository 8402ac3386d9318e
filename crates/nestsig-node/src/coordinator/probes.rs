//! When to ask a child why it supplies no nonces.
//!
//! Refills have no deadline and no failure reply. One probe at a time diagnoses the child for all
//! waiting sessions, so an outage costs few attempts and a bounded number of sealed reports.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::control::margins::MIN_BLAME_TIMEOUT;
use crate::fanout::ChildId;

/// How long a child may be without nonces before a probe, and the pause between probes.
const PROBE_INTERVAL: Duration = Duration::from_millis(15);
/// The longest timeout of a probe.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// The time of each starved child's next probe, or `None` while one is in flight.
#[derive(Default)]
pub(super) struct Probes(BTreeMap<ChildId, Option<Instant>>);

impl Probes {
    /// Notes that a session with `timeout` waits for a nonce of `child_id`. Returns the deadline of a
    /// probe to start now.
    pub(super) fn record_starvation(
        &mut self,
        now: Instant,
        child_id: ChildId,
        timeout: Duration,
    ) -> Option<Instant> {
        let due_at = self.0.entry(child_id).or_insert(Some(now + PROBE_INTERVAL));
        due_at.take_if(|due_at| *due_at <= now)?;
        // Several probes must fit into the lifetime of each session that uses their verdict.
        Some(now + (timeout / 3).clamp(MIN_BLAME_TIMEOUT, MAX_PROBE_TIMEOUT))
    }

    /// Forgets the children that have a nonce, unless their probe is in flight.
    pub(super) fn record_supply(&mut self, has_nonce: impl Fn(ChildId) -> bool) {
        self.0.retain(|child_id, due_at| due_at.is_none() || !has_nonce(*child_id));
    }

    pub(super) fn finish_probe(&mut self, now: Instant, child_id: ChildId) {
        self.0.insert(child_id, Some(now + PROBE_INTERVAL));
    }
}
