//! Promise 4: no culprit is a healthy subtree, whatever other faults overlap.
//!
//! Overload, distance, store faults, and a paused, restarted or slow ancestor justify no timeout.
//! A healthy subtree is `late` only if load, distance or a delay above it left it too little time.

use std::time::Duration;

use nestsig_records::call::{Call, CallError, Culprit, ErrorCode, SignCall};
use nestsig_records::records::SessionRecord;

use super::history::{FaultPeriod, Period, RECOVERY_DURATION};
use super::witnesses::WitnessSet;
use crate::cluster::{Role, format_address};
use crate::{COORDINATOR, CallEntry, CallIndex, Fault, Simulation, WITNESS};

/// With less, the random delays of a deep tree can exceed a call's time or a level's margin.
pub(super) const MIN_SUFFICIENT_TIMEOUT: Duration = Duration::from_millis(250);

/// The reasons that a node gives for itself.
const REFUSAL_REASONS: [&str; 3] = ["refused", "unavailable", "rate_limited"];

/// Returns whether a parent with `fault` cannot tell it from a fault of its child.
fn affects_links(fault: Fault) -> bool {
    use Fault::{LinkReset, OneWayPartition, Partition, SilentLink, SlowNetwork};
    matches!(fault, Partition | OneWayPartition | SilentLink | LinkReset | SlowNetwork(_))
}

/// Returns whether `fault` delays requests while the process answers its heartbeats.
pub(super) fn is_slowdown(fault: Fault) -> bool {
    matches!(fault, Fault::SlowJobs(_) | Fault::HeldRequests(_) | Fault::SerialSigning(_))
}

impl Simulation {
    pub(super) fn check_culprit_causes(&self, index: CallIndex, error: &CallError) {
        let Some(tree) = self.calls[index].get_tree() else { return };
        for Culprit { path, reason, .. } in &error.culprits {
            let (Some(culprit), reason) = (path.last(), reason.as_str()) else { continue };
            let is_loss = error.code == ErrorCode::NonceLost;
            let is_refusal = REFUSAL_REASONS.contains(&reason);
            if !(["timeout", "late"].contains(&reason)
                || is_refusal
                || is_loss && reason != "interrupted")
            {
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
            let list_faults =
                |path: &[String]| self.list_relevant_faults(index, path, &period, is_loss);
            let faults = list_faults(path);
            if is_refusal {
                let subtree =
                    self.cluster.paths[tree].values().filter(|path| path.contains(culprit));
                // A group without capabilities gets a query instead of a fetch, and its answer has no report.
                let lacks_report = reason == "unavailable"
                    && self.cluster.spec.unannounced_nodes.contains(culprit);
                assert!(
                    self.has_refusal_cause(path, reason, &faults)
                        || reason == "unavailable" && self.lacks_address(index, path)
                        || lacks_report
                            && subtree.into_iter().any(|path| self.is_impaired(
                                path,
                                "late",
                                &list_faults(path)
                            )),
                    "promise 4: call {index} blames {path:?} for {reason} without a cause: {error}"
                );
                continue;
            }
            if self.is_impaired(path, reason, &faults)
                || reason == "nonce_lost" && self.has_detected_copy(culprit, &period)
                || reason == "late" && self.lacks_address(index, path)
                // A later session gets the path of a recorded loss without its reason.
                || is_loss && self.has_competing_request(index, path)
                || is_loss && self.has_lost_single_use_reply(path, &calls, &period)
            {
                continue;
            }
            let lacks_time = calls.iter().any(|entry| entry.timeout < MIN_SUFFICIENT_TIMEOUT)
                || self.is_delayed(path, &period, &faults);
            let mut subtree =
                self.cluster.paths[tree].values().filter(|path| path.contains(culprit));
            assert!(
                subtree.any(|path| self.is_impaired(path, reason, &list_faults(path)))
                    || reason == "late" && lacks_time,
                "promise 4: call {index} blames the healthy subtree {path:?} for {reason}: {error}"
            );
            // A path ends at a group only if its report took longer than the margin.
            // A group without capabilities gets one request for a reserved nonce, which outlasts the call.
            let awaits_single_use = reason == "late"
                && matches!(&self.calls[index].call, Call::Sign(call) if call.nonce_id.is_some())
                && self.cluster.spec.unannounced_nodes.contains(culprit);
            // Such requests wait for a rate limit and fill the child's window, so a later session may get no attempt.
            let may_lack_slot = reason == "late"
                && path.len() == 1
                && matches!(&self.calls[index].call, Call::Sign(call) if call.nonce_id.is_some())
                && self.cluster.spec.policies.iter().any(|(name, policy)| {
                    policy.max_signatures_per_second.is_some()
                        && self.cluster.is_ancestor(culprit, name)
                });
            let may_share_short_round = reason == "late"
                && self.calls.iter().any(|other| {
                    other.timeout < MIN_SUFFICIENT_TIMEOUT
                        && period.contains(&(other.submitted_at + other.timeout))
                });
            // A group without capabilities gets a query instead of a fetch, and its answer has no report.
            let lacks_report = is_loss && self.cluster.spec.unannounced_nodes.contains(culprit);
            assert!(
                lacks_time
                    || awaits_single_use
                    || may_lack_slot
                    || may_share_short_round
                    || lacks_report,
                "promise 4: call {index} blames {path:?}, an ancestor of the faulty node, for {reason}: {error}"
            );
        }
    }

    /// Lists the faults during `period`, without those of witnesses that the last node of `path` did not need for the
    /// call `index`. If that call `is_loss`, it needed only the one that issued its part.
    fn list_relevant_faults(
        &self,
        index: CallIndex,
        path: &[String],
        period: &Period,
        is_loss: bool,
    ) -> Vec<&FaultPeriod> {
        let (node, mut witnesses) = (&path[path.len() - 1], WitnessSet::new());
        if let Call::Sign(SignCall { nonce_id: Some(nonce_id), .. }) = &self.calls[index].call {
            let holders = self.list_holders(nonce_id).into_iter();
            let holders = holders.filter(|id| self.processes[*id].name == *node);
            witnesses.extend(holders.flat_map(|id| self.list_issuing_witnesses(id, nonce_id)));
        }
        if !is_loss {
            let period = period.start().saturating_sub(RECOVERY_DURATION)..=*period.end();
            witnesses.extend(self.list_used_witnesses(node, &period));
        }
        let mut faults = self.checkers.faults.list_faults(period);
        faults.retain(|fault| fault.name != WITNESS || fault.is_fault_of_any(&witnesses));
        faults
    }

    /// Returns whether the policy of the last node of `path`, or one of `faults`, makes it answer `reason`, which is
    /// one of [`REFUSAL_REASONS`].
    fn has_refusal_cause(&self, path: &[String], reason: &str, faults: &[&FaultPeriod]) -> bool {
        let node = &path[path.len() - 1];
        let policy = self.cluster.spec.policies.get(node).cloned().unwrap_or_default();
        let is_configured = match reason {
            "refused" => policy.is_frozen || policy.trees.is_some() || policy.channels.is_some(),
            "rate_limited" => policy.max_signatures_per_second.is_some(),
            _ => self.cluster.spec.approver_delays.contains_key(node),
        };
        let needs_witness = reason == "unavailable" && self.cluster.roles[node] == Role::Signer;
        is_configured
            || self.checkers.has_frame_edits
            || faults.iter().any(|FaultPeriod { name, fault, .. }| match fault {
                Fault::Freeze => name == node && reason == "refused",
                // Any other fault of a signer can keep it from its witness or approver.
                _ => needs_witness && (name == node || name == WITNESS),
            })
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

    /// Returns whether `path` is a top-level child without capabilities, whose reply only a stopped or another coordinator had.
    fn has_lost_single_use_reply(
        &self,
        path: &[String],
        calls: &[&CallEntry],
        period: &Period,
    ) -> bool {
        matches!(path, [child] if self.cluster.spec.unannounced_nodes.contains(child))
            && calls.iter().any(|entry| {
                self.has_stopped_by(entry.coordinator, *period.end())
                    || matches!(&entry.call, Call::Sign(SignCall { nonce_id: Some(id), .. }) if self.has_moved_after_no_result(id))
            })
    }

    /// Returns whether anything but the last node of `path` can have used up its time during `period`.
    fn is_delayed(&self, path: &[String], period: &Period, faults: &[&FaultPeriod]) -> bool {
        self.checkers.capacity_limits.was_active(period)
            || !self.cluster.spec.approver_delays.is_empty()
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
