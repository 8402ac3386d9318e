//! Promise 4: a culprit had the kind of fault that its reason states. A reservation is lost only for a
//! cause that `docs/payment-channels.md` lists.

use anyhow::{Context, Result, bail, ensure};
use nestsig_client::{Culprit, Role};

use super::case::Case;
use super::timeline::{
    HEARTBEAT_TIMEOUT_MS, LEVEL_MARGIN_MS, LINK_TIMEOUT_MS, Period, RECOVERY_MS,
};
use crate::history::{CallKind, Fault, FaultKind};

/// How long an invalid reply counts against its sender.
const QUARANTINE_MS: f64 = 2000.0;

impl Case<'_> {
    /// Checks the culprits of any answer but the repeat of a recorded one.
    pub(super) fn check_blame(&self) -> Result<()> {
        let call = self.call;
        let is_failure = matches!(call.error_code.as_deref(), Some("failed" | "nonce_lost"));
        if is_failure && !self.is_new_outcome && call.kind != CallKind::Reserve {
            return Ok(());
        }
        ensure!(!is_failure || !call.culprits.is_empty(), "the failure has no culprit");
        for Culprit { path, reason, .. } in &call.culprits {
            ensure!(
                reason != "late" || call.error_code.as_deref() != Some("failed"),
                "a failure needs a verdict"
            );
            let name = path.last().context("an honest counterparty is blamed")?;
            let paths = self.list_paths()?;
            ensure!(paths.contains(&path), "the tree has no path {path:?}");
            // A report that takes longer than its margin ends the path at a group.
            let is_truncated = (self.final_delay_ms >= LEVEL_MARGIN_MS
                || reason == "late" && self.may_await_report())
                && matches!(&**reason, "late" | "timeout")
                && (paths
                    .iter()
                    .filter(|other| other.len() > path.len() && other.starts_with(path)))
                .filter_map(|other| other.last())
                .any(|name| Self { final_delay_ms: 0.0, ..*self }.has_cause(name, reason));
            // A call that reaches a coordinator with little time left names whatever it waits for.
            let lacks_time = reason == "late" && self.may_lack_time();
            ensure!(
                self.has_cause(name, reason) || is_truncated || lacks_time,
                "{name} had no fault that explains {reason}"
            );
        }
        Ok(())
    }

    /// Checks the cause of a new `nonce_lost`.
    pub(super) fn check_loss(&self) -> Result<()> {
        if !self.is_new_outcome || self.call.error_code.as_deref() != Some("nonce_lost") {
            return Ok(());
        }
        if self.call.kind == CallKind::Sign && self.call.nonce_id.is_none() {
            bail!("the session has no reserved nonce");
        }
        for Culprit { path, reason, .. } in &self.call.culprits {
            ensure!(
                path.last().is_some_and(|name| self.may_lose_part(name)),
                "no restart of the signer {path:?} or its witness explains the loss"
            );
            ensure!(
                reason != "interrupted" || self.may_be_interrupted(),
                "no coordinator stopped between the claim and the outcome"
            );
        }
        Ok(())
    }

    /// Returns whether a coordinator's outage may have delayed the call, or a reserved nonce's failover.
    fn may_lack_time(&self) -> bool {
        let is_outage = |fault: &Fault| fault.role == Role::Coordinator && fault.is_outage();
        self.may_lack_coordinator()
            || self.call.nonce_id.is_some()
                && self.may_have_fault(self.get_final_period(), is_outage)
    }

    /// Returns whether the last attempt with a reserved nonce may have had too little time for a report. One
    /// starts after each new link, and at the end of the wait for a stopped holder or a silent witness.
    fn may_await_report(&self) -> bool {
        let period = self.get_final_period();
        let is_cause = |fault: &Fault| {
            period.contains(&fault.start_ms)
                || period.contains(&fault.end_ms)
                || fault.is_stop()
                || fault.role == Role::Witness && fault.is_outage()
        };
        self.call.nonce_id.is_some() && self.may_have_fault(period.clone(), is_cause)
    }

    /// A lookup names no tree, so its culprit may be in any.
    fn list_paths(&self) -> Result<Vec<&Vec<String>>> {
        let topology = self.setup.topology;
        Ok(match self.call.kind {
            CallKind::Lookup => {
                topology.trees.values().flat_map(|tree| tree.paths.values()).collect()
            }
            _ => topology.get_tree(&self.call.tree)?.paths.values().collect(),
        })
    }

    /// Returns whether anything justifies `reason` against the node `name`.
    fn has_cause(&self, name: &str, reason: &str) -> bool {
        let is_own = |fault: &Fault| fault.name == name;
        // Other sessions continue with another witness.
        let is_witness_outage = |fault: &Fault| {
            self.may_use_reservation() && fault.is_witness_of(name) && fault.is_outage()
        };

        match reason {
            "late" | "unavailable" => {
                let is_cause = |fault: &Fault| {
                    is_own(fault) && fault.kind != FaultKind::Corrupt || is_witness_outage(fault)
                };
                self.lacks_capacity()
                    || self.may_have_fault(self.get_evidence_period(RECOVERY_MS), is_cause)
            }
            "timeout" => {
                let period = self.get_evidence_period(HEARTBEAT_TIMEOUT_MS);
                self.starved_ms >= HEARTBEAT_TIMEOUT_MS
                    || self.may_have_fault(period, |fault| is_own(fault) && fault.is_outage())
            }
            "invalid_partial_signature" => self
                .may_have_fault(self.get_evidence_period(QUARANTINE_MS), |fault| {
                    is_own(fault) && fault.kind == FaultKind::Corrupt
                }),
            // A reservation that is being made has no record yet, but its holders can lose their parts.
            "nonce_lost" => self.may_lose_part(name),
            "interrupted" => self.may_use_reservation() && self.may_be_interrupted(),
            // No injected fault makes a node refuse a request, reach a limit or send other invalid data.
            _ => self.timeline.is_none(),
        }
    }

    /// Returns when a fault that has effects for `lifetime_ms` can have decided the answer.
    fn get_evidence_period(&self, lifetime_ms: f64) -> Period {
        self.get_decision_start_ms() - lifetime_ms - self.starved_ms..=self.call.get_end_ms()
    }

    fn may_use_reservation(&self) -> bool {
        self.call.nonce_id.is_some() || self.call.kind == CallKind::Lookup
    }

    /// Returns whether the signer `name` or its witness restarted. A group rebuilds its part.
    fn may_lose_part(&self, name: &str) -> bool {
        if self.setup.shares_reservations {
            return false;
        }
        // A signer notices its witness's restart only when it has reconnected.
        let lifetime = self.reserved_ms - RECOVERY_MS..=self.call.get_end_ms();
        self.may_have_fault(self.reserved_ms..=*lifetime.end(), |fault| {
            fault.is_stop() && fault.role == Role::Signer && fault.name == name
        }) || self.may_have_fault(lifetime, |fault| fault.is_stop() && fault.is_witness_of(name))
    }

    /// Returns whether a coordinator stopped, or was paused until its links closed, during the session.
    fn may_be_interrupted(&self) -> bool {
        self.starved_ms >= LINK_TIMEOUT_MS
            || self.may_have_fault(self.get_session_period(), |fault| {
                fault.role == Role::Coordinator
                    && (fault.is_stop() || fault.is_pause_of(LINK_TIMEOUT_MS - self.starved_ms))
            })
    }
}
