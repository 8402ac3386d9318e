//! Promise 4 and availability: a call gets a definite answer in time, unless a fault explains otherwise.

use anyhow::{Result, bail, ensure};
use nestsig_client::Role;

use super::case::Case;
use super::timeline::{LEVEL_MARGIN_MS, RECOVERY_MS};
use crate::history::{CallKind, Fault};

/// How long after its timeout the client waits for an answer, and the tick at which it notices that.
const CLIENT_GRACE_MS: f64 = 520.0;
/// With less time left, the client stops waiting for a coordinator.
const MIN_TIMEOUT_MS: f64 = 100.0;
/// Three election timeouts: a failed election, and a successful one.
const ELECTION_MS: f64 = 1500.0;
/// The time between the tree's deadline and the call's. A record passes through several threads and syncs in it.
const RECORDING_MARGIN_MS: f64 = 200.0;
/// A parent finds a child silent within this time before the call's end, at any depth of a test tree.
const DETECTION_MS: f64 = 1000.0;

impl Case<'_> {
    /// Checks the latency of any answer.
    pub(super) fn check_deadline(&self) -> Result<()> {
        let call = self.call;
        let is_indefinite =
            matches!(call.error_code.as_deref(), Some("outcome_unknown" | "overloaded"));
        // A coordinator's timeout starts when it reads the call. It uses all of it to wait for its store
        // or for a reserved nonce's attempt.
        let grace_ms = match self.timeline.is_some() && self.may_be_delayed_by_coordinator() {
            true => CLIENT_GRACE_MS + LEVEL_MARGIN_MS,
            false if is_indefinite || call.nonce_id.is_some() => LEVEL_MARGIN_MS,
            false => 0.0,
        };
        let max_latency_ms =
            self.setup.timeout_ms + grace_ms + self.starved_ms.max(self.final_delay_ms);
        ensure!(call.latency_ms <= max_latency_ms, "expected at most {max_latency_ms} ms");
        Ok(())
    }

    /// Checks that the call got a definite answer, and no new failure despite replicas.
    pub(super) fn check_availability(&self) -> Result<()> {
        let call = self.call;
        match call.error_code.as_deref() {
            // Only a session with a result can be erased. The check of durability compares the outcome.
            Some("invalid_request") if call.kind == CallKind::Erase => {}
            Some("invalid_request" | "unauthorized") => bail!("a valid call was rejected"),
            _ if self.lacks_capacity() => {}
            Some("failed" | "nonce_lost") if self.is_new_outcome && call.kind == CallKind::Sign => {
                ensure!(!self.has_spare_replicas(), "every node had a live replica")
            }
            Some("overloaded") => {
                ensure!(self.may_be_rejected(), "no coordinator lacked its store")
            }
            Some("outcome_unknown") if self.may_lack_coordinator() || self.may_hide_error() => {}
            Some("outcome_unknown") if self.may_miss_recording_margin() => {}
            Some("outcome_unknown") if !call.culprits.is_empty() => {
                ensure!(!self.has_spare_replicas(), "every node had a live replica");
                ensure!(!self.has_lasting_outage(), "the outage must be recorded as a failure");
                let is_cause = |fault: &Fault| fault.role != Role::Coordinator;
                ensure!(
                    self.may_have_fault(self.get_final_period(), is_cause),
                    "every fault ended over {RECOVERY_MS} ms before the answer"
                );
            }
            Some("outcome_unknown") => bail!("a coordinator and the store were available"),
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the call may have waited for a faulty node, and then lacked the time for its record.
    fn may_miss_recording_margin(&self) -> bool {
        self.final_delay_ms >= RECORDING_MARGIN_MS / 2.0
            && !self.has_spare_replicas()
            && self.may_have_fault(self.get_final_period(), |fault| fault.role != Role::Coordinator)
    }

    /// Unless it is shared, a reserved nonce is only at the replicas that issued it.
    fn has_spare_replicas(&self) -> bool {
        self.setup.is_redundant && (self.call.nonce_id.is_none() || self.setup.shares_reservations)
    }

    /// Returns whether a culprit was down for long enough to be silent, and until the answer.
    fn has_lasting_outage(&self) -> bool {
        let call = self.call;
        let latest_start_ms = call.get_end_ms() - DETECTION_MS - self.starved_ms;
        let is_lasting = |fault: &Fault| {
            call.culprits.iter().any(|culprit| culprit.path.last() == Some(&fault.name))
                && (fault.down_ms.as_ref()).is_some_and(|down| {
                    down.start <= latest_start_ms && call.get_end_ms() <= down.end
                })
        };
        // With replicas, the culprit's faulty replica need not be the nonce's holder.
        !self.setup.is_redundant
            && self.timeline.is_some_and(|timeline| timeline.iterate_causes().any(is_lasting))
    }

    /// Returns whether `fault` takes the only coordinator that the call may use.
    fn is_outage_of_only_coordinator(&self, fault: &Fault) -> bool {
        fault.role == Role::Coordinator
            && fault.is_outage()
            && (!self.setup.is_redundant || self.call.coordinator == Some(fault.replica))
    }

    /// Returns whether the call's only coordinator was down, or its store had no leader.
    pub(super) fn may_lack_coordinator(&self) -> bool {
        let is_election = |fault: &Fault| {
            self.call.coordinator.is_some()
                && fault.may_lead
                && fault.is_outage()
                && self.call.start_ms <= fault.start_ms + ELECTION_MS + self.starved_ms
        };
        let has_one_coordinator = !self.setup.is_redundant || self.call.coordinator.is_some();
        has_one_coordinator
            && (self.may_have_fault(
                self.call.start_ms - RECOVERY_MS..=self.call.get_end_ms(),
                is_election,
            ) || self.may_have_fault(self.get_final_period(), |fault| {
                self.is_outage_of_only_coordinator(fault)
            }))
    }

    /// A pause leaves a lone coordinator its store, so only a call that never reached it is rejected.
    fn may_be_rejected(&self) -> bool {
        let has_waited = self.call.latency_ms >= self.setup.timeout_ms - MIN_TIMEOUT_MS;
        self.may_lack_coordinator()
            && (self.setup.is_redundant
                || has_waited
                || self.may_have_fault(self.get_final_period(), |fault| {
                    fault.role == Role::Coordinator && fault.is_stop()
                }))
    }

    /// Returns whether the call may have got an error that no record backs. The client reports none while
    /// another coordinator may have started the call.
    fn may_hide_error(&self) -> bool {
        let period = self.call.start_ms..=self.call.get_end_ms();
        let may_fail = match self.call.kind {
            CallKind::Erase => !self.has_result,
            CallKind::Reserve => {
                self.may_have_fault(period.clone(), |fault| fault.role != Role::Coordinator)
            }
            CallKind::Sign | CallKind::Lookup => false,
        };
        may_fail
            && self.may_have_fault(period, |fault| {
                fault.role == Role::Coordinator && fault.is_outage()
            })
    }

    /// Returns whether the client may have waited in vain for a coordinator's answer.
    fn may_be_delayed_by_coordinator(&self) -> bool {
        let period = self.call.start_ms..=self.call.get_end_ms();
        let uses_reservation = self.call.kind == CallKind::Sign && self.call.nonce_id.is_some();
        self.may_lack_coordinator()
            || self.may_hide_error()
            || self.may_have_fault(period, |fault| {
                self.is_outage_of_only_coordinator(fault)
                    || uses_reservation && fault.role == Role::Coordinator
            })
    }
}
