//! Lets the reservations of one client and tree share a refusal.
//!
//! A refusal costs each node a sealed report, so a flood at a full quota would take the cores of the sessions. After a
//! refusal, only one call of its flow goes to the tree at a time, as a *probe*. Its refusal also answers the calls that
//! had arrived when its first round started, since the tree has refused during each of them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nestsig_node::control::admission::{FlowKey, Waiter};
use rustc_hash::FxHashMap;

/// The time from a refusal to the next probe.
const PROBE_DELAY: Duration = Duration::from_millis(20);
/// A flow without waiters is forgotten this long after its latest refusal.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
/// A call waits for a probe, which may be stalled, for at most this part of its time.
const MAX_WAIT_DIVISOR: u32 = 4;
/// Each success starts this many waiters, as in TCP's slow start.
const STARTS_PER_SUCCESS: usize = 2;

struct RefusedFlow<W> {
    waiters: VecDeque<W>,
    refused_at: Instant,
    has_probe: bool,
    /// When the first waiter must start.
    release_at: Option<Instant>,
}

impl<W: Waiter> RefusedFlow<W> {
    fn push_waiter(&mut self, waiter: W) {
        let (opened_at, deadline) = waiter.get_period();
        let release_at = opened_at + (deadline - opened_at) / MAX_WAIT_DIVISOR;
        self.release_at = Some(self.release_at.map_or(release_at, |time| time.min(release_at)));
        self.waiters.push_back(waiter);
    }
}

pub(crate) struct RefusedFlows<W> {
    flows: FxHashMap<FlowKey, RefusedFlow<W>>,
}

impl<W> Default for RefusedFlows<W> {
    fn default() -> Self {
        Self { flows: FxHashMap::default() }
    }
}

impl<W: Waiter> RefusedFlows<W> {
    pub(crate) fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// Returns `waiter` unless it must wait for a probe.
    pub(crate) fn admit_waiter(&mut self, waiter: W) -> Option<W> {
        let is_exempt = self.is_empty() || !waiter.is_first();
        match (!is_exempt).then(|| self.flows.get_mut(&waiter.get_flow_key())).flatten() {
            Some(flow) => flow.push_waiter(waiter),
            None => return Some(waiter),
        }
        None
    }

    /// Notes the refusal of a call of the flow `key` whose first round started at `started_at`. Returns the waiters that
    /// share it. `queued` are the flow's calls that have been waiting for their first slot.
    pub(crate) fn record_refusal(
        &mut self,
        now: Instant,
        key: FlowKey,
        started_at: Instant,
        queued: Vec<W>,
    ) -> Vec<W> {
        let mut flow = RefusedFlow {
            waiters: VecDeque::new(),
            refused_at: now,
            has_probe: false,
            release_at: None,
        };
        let mut refused = Vec::new();
        for waiter in queued.into_iter().chain(self.remove_flow(&key)) {
            match waiter.get_period().0 <= started_at {
                true => refused.push(waiter),
                false => flow.push_waiter(waiter),
            }
        }
        self.flows.insert(key, flow);
        refused
    }

    /// Notes a reservation of the flow `key`, and returns the waiters that start.
    pub(crate) fn record_success(&mut self, key: &FlowKey) -> Vec<W> {
        match self.flows.get_mut(key) {
            Some(flow) if flow.waiters.len() > STARTS_PER_SUCCESS => {
                flow.waiters.drain(..STARTS_PER_SUCCESS).collect()
            }
            _ => self.remove_flow(key),
        }
    }

    /// Forgets the refusals of the flow `key`, and returns its waiters.
    pub(crate) fn remove_flow(&mut self, key: &FlowKey) -> Vec<W> {
        self.flows.remove(key).map_or_else(Vec::new, |flow| flow.waiters.into())
    }

    /// Returns the probes that are due, and the waiters of each flow in which one has waited too long.
    pub(crate) fn take_due_waiters(&mut self, now: Instant) -> Vec<W> {
        let mut started = Vec::new();
        self.flows.retain(|_, flow| {
            if flow.release_at.unwrap_or(flow.refused_at + REFUSAL_LIFETIME) <= now {
                started.extend(flow.waiters.drain(..));
                return false;
            }
            if !flow.has_probe && flow.refused_at + PROBE_DELAY <= now {
                let probe = flow.waiters.pop_front();
                flow.has_probe = probe.is_some();
                started.extend(probe);
            }
            true
        });
        started
    }
}
