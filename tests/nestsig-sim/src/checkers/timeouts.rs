//! Promise 4: a timeout never names a healthy subtree, whatever other faults overlap.
//!
//! Overload, distance, store faults, and a paused, restarted or slow ancestor justify no timeout.

use std::time::Duration;

use nestsig_node::coordinator::call::{Call, CallError, Culprit};

use crate::cluster::Role;
use crate::{COORDINATOR, CallIndex, Fault, Simulation, WITNESS};

/// The time in which a repaired node reconnects, registers at a witness and supplies nonces.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);
/// The time in which keepalives close a dead link. It also exceeds the longest drain.
const LINK_EXPIRY_DURATION: Duration = Duration::from_secs(5);

struct FaultPeriod {
    name: String,
    replica: usize,
    fault: Fault,
    /// When its effects have ended. `None` while it lasts.
    ends_at: Option<Duration>,
}

/// Every fault of a process so far.
#[derive(Default)]
pub(crate) struct FaultHistory {
    periods: Vec<FaultPeriod>,
}

impl FaultHistory {
    pub(crate) fn record_start(&mut self, name: &str, replica: usize, fault: Fault) {
        self.periods.push(FaultPeriod { name: name.into(), replica, fault, ends_at: None });
    }

    /// Lists the node and the kind of each fault whose effects had not ended before `since`.
    pub(super) fn list_faults(&self, since: Duration) -> impl Iterator<Item = (&str, Fault)> {
        (self.periods.iter())
            .filter(move |period| period.ends_at.is_none_or(|ends_at| since <= ends_at))
            .map(|period| (period.name.as_str(), period.fault))
    }

    pub(crate) fn record_end(&mut self, now: Duration, name: &str, replica: usize) {
        let periods = self.periods.iter_mut();
        for period in periods.filter(|period| period.name == name && period.replica == replica) {
            let remainder = match period.fault {
                Fault::SilentLink
                | Fault::GracefulRestart
                | Fault::MemoryRollback
                | Fault::MemoryClone => LINK_EXPIRY_DURATION,
                Fault::SlowNetwork(delay) | Fault::SlowJobs(delay) => delay,
                Fault::DelayedReplies(records) | Fault::HeldRequests(records) => records.delay,
                _ => Duration::ZERO,
            };
            period.ends_at.get_or_insert(now + remainder + RECOVERY_DURATION);
        }
    }
}

/// Returns whether a parent with `fault` cannot tell it from a fault of its child.
fn affects_links(fault: Fault) -> bool {
    use Fault::{LinkReset, OneWayPartition, Partition, SilentLink, SlowNetwork};
    matches!(fault, Partition | OneWayPartition | SilentLink | LinkReset | SlowNetwork(_))
}

impl Simulation {
    pub(super) fn check_timeout_culprits(&self, index: CallIndex, error: &CallError) {
        let Some(tree) = self.calls[index].get_tree() else { return };
        for Culprit { path, reason, .. } in &error.culprits {
            let (Some(culprit), "timeout") = (path.last(), reason.as_str()) else {
                continue;
            };
            let started_at = self.find_first_submission(index);
            let faults: Vec<_> = (self.checkers.faults.periods.iter())
                .filter(|period| period.ends_at.is_none_or(|ends_at| started_at <= ends_at))
                .collect();
            let mut subtree =
                self.cluster.paths[tree].values().filter(|path| path.contains(culprit));
            assert!(
                subtree.any(|path| self.is_impaired(path, &faults)),
                "promise 4: call {index} blames the healthy subtree {path:?} for {reason}: {error}"
            );
        }
    }

    /// A repeated ID returns the failure of the call that recorded it.
    fn find_first_submission(&self, index: CallIndex) -> Duration {
        let entry = &self.calls[index];
        let first = self.calls.iter().find(|other| match (&other.call, &entry.call) {
            (Call::Sign(first), Call::Sign(call)) => first.session_id == call.session_id,
            (Call::ReserveNonce { nonce_id: first, .. }, Call::ReserveNonce { nonce_id, .. }) => {
                first == nonce_id
            }
            _ => false,
        });
        first.unwrap_or(entry).submitted_at
    }

    /// Returns whether one of `faults` can keep the last node of `path` from answering its parent.
    fn is_impaired(&self, path: &[String], faults: &[&FaultPeriod]) -> bool {
        let Some((node, ancestors)) = path.split_last() else { return false };
        let parent = ancestors.last().map_or(COORDINATOR, String::as_str);
        let coordinator_count = self.cluster.spec.count_replicas(COORDINATOR);
        let has_healthy_coordinator = (0..coordinator_count).any(|replica| {
            !faults.iter().any(|period| period.name == COORDINATOR && period.replica == replica)
        });
        faults.iter().any(|FaultPeriod { name, fault, .. }| match fault {
            _ if name == node => true,
            _ if name == WITNESS => self.cluster.roles[node] == Role::Signer,
            // These can use up the node's nonce quota, also from another tree.
            Fault::Dishonest(_) | Fault::AbandonedNonces => {
                name == COORDINATOR || self.cluster.is_ancestor(name, node)
            }
            // Only a lost frame looks like a dropped reply. A peer contradicts any other fault of a link.
            Fault::UnreliableLinks => name == parent,
            _ if name == COORDINATOR && has_healthy_coordinator => false,
            _ => name == parent && affects_links(*fault),
        })
    }
}
