//! Promise 4 and availability: whether the injected faults explain an answer.

use anyhow::{Context, Result, bail, ensure};
use nestsig_client::Role;

use super::Topology;
use crate::history::{Call, Fault, FaultKind};

/// How long a fault may have effects after its process is ready: a quarantine lasts up to 2 s.
const RECOVERY_MS: f64 = 2000.0;
/// The time within which a parent notices that a child has become silent, or has returned.
const DETECTION_MS: f64 = 1000.0;

/// What the answers of a history are compared with.
pub(super) struct Expectations<'a> {
    pub(super) topology: &'a Topology,
    pub(super) timeout_ms: f64,
    /// Whether every node keeps a live replica and the store a majority.
    pub(super) is_redundant: bool,
    /// `None` if the faults of the run are unknown.
    pub(super) faults: Option<&'a [Fault]>,
}

impl Expectations<'_> {
    /// Checks the culprits of a failure whose session began at `start_ms`, and whose nonce was
    /// reserved at `reserved_ms`.
    pub(super) fn check_blame(
        &self,
        call: &Call,
        start_ms: f64,
        reserved_ms: Option<f64>,
    ) -> Result<()> {
        ensure!(!call.culprits.is_empty(), "the failure has no culprit");
        for culprit in &call.culprits {
            // A restart at any time after the reservation loses a reserved nonce.
            let earliest_ms =
                reserved_ms.filter(|_| culprit.reason == "nonce_lost").unwrap_or(start_ms);
            if culprit.path.is_empty() && culprit.reason == "interrupted" {
                let is_cause = |fault: &Fault| fault.role == Role::Coordinator;
                ensure!(
                    self.may_have_fault(start_ms, call, is_cause),
                    "no coordinator had a fault"
                );
                continue;
            }
            let name = culprit.path.last().context("an honest counterparty is blamed")?;
            let path = self.topology.get_tree(&call.tree)?.paths.get(name);
            ensure!(path == Some(&culprit.path), "expected the path {path:?}");
            let is_cause = |fault: &Fault| match fault.role {
                // After a failover, the repeat finds the nonce used by the first run.
                role if culprit.reason == "interrupted" => role == Role::Coordinator,
                Role::Signer | Role::Group => fault.name == *name,
                _ if call.nonce_id.is_none() => false,
                // A reserved nonce depends on the witness of its incarnation. A pause only delays it.
                Role::Witness => {
                    self.topology.signers.contains(name)
                        && (matches!(&*culprit.reason, "late" | "timeout")
                            || matches!(fault.kind, FaultKind::Kill | FaultKind::Restart))
                }
                Role::Coordinator => false,
            };
            ensure!(self.may_have_fault(earliest_ms, call, is_cause), "{name} had no fault");
        }
        Ok(())
    }

    /// Checks the latency of a failure.
    pub(super) fn check_deadline(&self, call: &Call) -> Result<()> {
        let is_explained = self.faults.is_some() && self.may_lack_coordinator(call);
        ensure!(
            call.latency_ms <= self.timeout_ms || is_explained,
            "the timeout is {} ms",
            self.timeout_ms
        );
        Ok(())
    }

    /// Checks that a signing call got a definite answer in time, and no new failure despite replicas.
    pub(super) fn check_availability(&self, call: &Call, is_new_outcome: bool) -> Result<()> {
        match call.error_code.as_deref() {
            Some("invalid_request" | "unauthorized") => bail!("a valid call was rejected"),
            // A reserved nonce allows one attempt, on the replicas that hold it.
            _ if call.nonce_id.is_some() => {}
            Some("failed" | "nonce_lost") => {
                ensure!(!(self.is_redundant && is_new_outcome), "every node had a live replica")
            }
            _ if self.may_lack_coordinator(call) => {}
            // A node without a replica may return too late for the call, and too early for a verdict.
            Some("outcome_unknown") if !self.is_redundant && !call.culprits.is_empty() => {
                ensure!(!self.has_lasting_outage(call), "the outage must be recorded as a failure");
                self.check_blame(call, call.start_ms, None)?
            }
            Some("outcome_unknown" | "overloaded") => {
                bail!("a coordinator and the store were available")
            }
            _ => {
                ensure!(call.latency_ms <= self.timeout_ms, "the timeout is {} ms", self.timeout_ms)
            }
        }
        Ok(())
    }

    /// Returns whether a culprit of `call` was killed or paused throughout it, for long enough to be silent.
    fn has_lasting_outage(&self, call: &Call) -> bool {
        self.faults.unwrap_or_default().iter().any(|fault| {
            matches!(fault.kind, FaultKind::Kill | FaultKind::Pause)
                && call.culprits.iter().any(|culprit| culprit.path.last() == Some(&fault.name))
                && fault.start_ms <= call.start_ms.min(call.get_end_ms() - DETECTION_MS)
                && call.get_end_ms() + DETECTION_MS <= fault.end_ms
        })
    }

    fn may_lack_coordinator(&self, call: &Call) -> bool {
        (!self.is_redundant || call.coordinator.is_some())
            && self.may_have_fault(call.start_ms, call, |fault| fault.role == Role::Coordinator)
    }

    fn may_have_fault(
        &self,
        start_ms: f64,
        call: &Call,
        is_cause: impl Fn(&Fault) -> bool,
    ) -> bool {
        let is_concurrent = |fault: &&Fault| {
            fault.start_ms <= call.get_end_ms() && start_ms <= fault.end_ms + RECOVERY_MS
        };
        self.faults.is_none_or(|faults| faults.iter().rev().filter(is_concurrent).any(is_cause))
    }
}
