//! Promise 4: no culprit is a healthy subtree, whatever other faults overlap.
//!
//! Overload, distance, store faults, and a paused, restarted or slow ancestor justify no timeout.
//! A healthy subtree is `late` only if load, distance or a delay above it left it too little time.

use std::time::Duration;

use nestsig_node::coordinator::call::{Call, CallError, Culprit, ErrorCode, SignCall};
use nestsig_node::coordinator::records::SessionRecord;

use super::history::{FaultPeriod, Period};
use crate::cluster::{Role, format_address};
use crate::{COORDINATOR, CallEntry, CallIndex, Fault, Simulation, WITNESS};

/// With less, the random delays of a deep tree can exceed a call's time or a level's margin.
const MIN_SUFFICIENT_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns whether a parent with `fault` cannot tell it from a fault of its child.
fn affects_links(fault: Fault) -> bool {
    use Fault::{LinkReset, OneWayPartition, Partition, SilentLink, SlowNetwork};
    matches!(fault, Partition | OneWayPartition | SilentLink | LinkReset | SlowNetwork(_))
}

/// Returns whether `fault` delays requests while the process answers its heartbeats.
fn is_slowdown(fault: Fault) -> bool {
    matches!(fault, Fault::SlowJobs(_) | Fault::HeldRequests(_) | Fault::SerialSigning(_))
}

impl Simulation {
    pub(super) fn check_culprit_causes(&self, index: CallIndex, error: &CallError) {
        let Some(tree) = self.calls[index].get_tree() else { return };
        for Culprit { path, reason, .. } in &error.culprits {
            let (Some(culprit), reason) = (path.last(), reason.as_str()) else { continue };
            let is_loss = error.code == ErrorCode::NonceLost;
            if !(["timeout", "late"].contains(&reason) || is_loss && reason != "interrupted") {
                continue;
            }
            // A repeated ID joins an earlier call, or returns the failure that it recorded.
            let calls = self.list_calls_with_same_id(index);
            let recorded_at = match &self.calls[index].call {
                Call::Sign(call) if error.code != ErrorCode::OutcomeUnknown => {
                    self.store.find_creation_time::<SessionRecord>(&call.session_id)
                }
                _ => None,
            };
            let first_call = match &self.calls[index].call {
                Call::Sign(SignCall { nonce_id: Some(nonce_id), .. }) if is_loss => {
                    self.find_reservation_call(nonce_id)
                }
                _ => calls[0],
            };
            let period = first_call.submitted_at..=recorded_at.unwrap_or(self.now);
            let faults = self.checkers.faults.list_faults(&period);
            if self.is_impaired(path, reason, &faults)
                || reason == "late" && self.lacks_address(index, path)
            {
                continue;
            }
            let lacks_time = calls.iter().any(|entry| entry.timeout < MIN_SUFFICIENT_TIMEOUT)
                || self.is_delayed(path, &period, &faults);
            let mut subtree =
                self.cluster.paths[tree].values().filter(|path| path.contains(culprit));
            assert!(
                subtree.any(|path| self.is_impaired(path, reason, &faults))
                    || reason == "late" && lacks_time,
                "promise 4: call {index} blames the healthy subtree {path:?} for {reason}: {error}"
            );
            // A path ends at a group only if its report took longer than the margin, or is not due yet
            // because the attempt with a reserved nonce outlasts the call.
            let awaits_attempt = reason == "late"
                && matches!(&self.calls[index].call, Call::Sign(call)
                if call.nonce_id.is_some() && self.checkers.traffic.first_attempts.contains_key(&call.message));
            let may_share_short_round = reason == "late"
                && self.calls.iter().any(|other| {
                    other.timeout < MIN_SUFFICIENT_TIMEOUT
                        && period.contains(&(other.submitted_at + other.timeout))
                });
            // A group without capabilities gets a query instead of a check, and its answer has no report.
            let lacks_report = is_loss && self.cluster.spec.unannounced_nodes.contains(culprit);
            assert!(
                lacks_time || awaits_attempt || may_share_short_round || lacks_report,
                "promise 4: call {index} blames {path:?}, an ancestor of the faulty node, for {reason}: {error}"
            );
        }
    }

    /// Lists the calls that sign the session, or reserve the nonce, of the call `index`.
    pub(super) fn list_calls_with_same_id(&self, index: CallIndex) -> Vec<&CallEntry> {
        let calls =
            self.calls.iter().filter(|other| match (&other.call, &self.calls[index].call) {
                (Call::Sign(first), Call::Sign(call)) => first.session_id == call.session_id,
                (
                    Call::ReserveNonce { nonce_id: first, .. },
                    Call::ReserveNonce { nonce_id, .. },
                ) => first == nonce_id,
                _ => false,
            });
        calls.collect()
    }

    /// Returns whether `path` is a child with a replica that the coordinator of the call `index` has not loaded.
    fn lacks_address(&self, index: CallIndex, path: &[String]) -> bool {
        let [child] = path else { return false };
        let addresses = &self.processes[self.calls[index].coordinator].dialed_addresses;
        (0..self.cluster.spec.count_replicas(child)).any(|replica| {
            !addresses.values().any(|address| **address == format_address(child, replica))
        })
    }

    /// Returns whether anything but the last node of `path` can have used up its time during `period`.
    fn is_delayed(&self, path: &[String], period: &Period, faults: &[&FaultPeriod]) -> bool {
        self.checkers.capacity_limits.was_active(period)
            || self.checkers.store_faults.was_active(period)
            || !self.cluster.spec.link_delays.is_empty()
            || faults.iter().any(|FaultPeriod { name, fault, .. }| {
                (name == COORDINATOR || path.contains(name))
                    && (is_slowdown(*fault)
                        || matches!(fault, Fault::SlowNetwork(_) | Fault::ZeroTimeouts))
            })
    }

    /// Returns whether one of `faults` justifies `reason` against the last node of `path`.
    fn is_impaired(&self, path: &[String], reason: &str, faults: &[&FaultPeriod]) -> bool {
        let Some((node, ancestors)) = path.split_last() else { return false };
        let parent = ancestors.last().map_or(COORDINATOR, String::as_str);
        let is_verdict = reason == "timeout";
        let policy = self.cluster.spec.policies.get(node);
        if reason == "late"
            && policy.is_some_and(|policy| policy.max_signatures_per_second.is_some())
        {
            return true;
        }
        let coordinator_count = self.cluster.spec.count_replicas(COORDINATOR);
        let has_healthy_coordinator = (0..coordinator_count).any(|replica| {
            !faults.iter().any(|period| period.name == COORDINATOR && period.replica == replica)
        });
        faults.iter().any(|FaultPeriod { name, fault, .. }| match fault {
            // A node that is alive and late is named, but never recorded.
            _ if name == node => !(is_verdict && (is_slowdown(*fault) || *fault == Fault::Freeze)),
            // A signer without a witness still answers its heartbeats.
            _ if name == WITNESS => !is_verdict && self.cluster.roles[node] == Role::Signer,
            // These can use up the node's nonce quota, also from another tree.
            Fault::Dishonest(_) | Fault::AbandonedNonces if !is_verdict => {
                name == COORDINATOR || self.cluster.is_ancestor(name, node)
            }
            // Only a lost frame looks like a dropped reply. A peer contradicts any other fault of a link.
            Fault::UnreliableLinks | Fault::Dishonest(_) => name == parent,
            // A long pause closes the parent's links.
            Fault::Pause if reason == "nonce_lost" => name == parent,
            _ if name == COORDINATOR && has_healthy_coordinator && is_verdict => false,
            _ => name == parent && affects_links(*fault),
        })
    }
}
