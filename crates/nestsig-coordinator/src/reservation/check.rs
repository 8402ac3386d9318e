//! Turns a failed check of a reserved nonce into its result.
//!
//! The evidence concerns only the replicas that hold this nonce, so no other call shares it.

use std::collections::BTreeMap;
use std::time::Instant;

use nestsig_node::fanout::ReplicaSet;
use nestsig_records::call::{Culprit, CulpritReason, TaskId};
use nestsig_records::records::Consumption;
use nestsig_wire::report::{AuditSecretKey, Reason};
use nestsig_wire::{AttemptId, Report};

use crate::blame::{Blame, Inquiry};
use crate::task::CheckResult;

pub(crate) struct FailedCheck {
    /// The attempt ID that binds its report, and that a signer's audit log has for a refusal.
    pub(crate) id: AttemptId,
    pub(crate) inquiry: Inquiry,
    /// Whether a holder has answered that its part is gone.
    pub(crate) is_loss: bool,
}

/// Returns the result of each of `checks`. The report that several losses share is opened once.
pub(crate) fn open_reports(
    checks: &[(TaskId, FailedCheck)],
    audit_key: &AuditSecretKey,
) -> Vec<CheckResult> {
    let mut losses: BTreeMap<_, (Culprit, Consumption)> = BTreeMap::new();
    let open_report = |check| {
        let Some(key) = FailedCheck::identify_loss(check) else {
            return check.open_report(audit_key);
        };
        if let Some((culprit, loss)) = losses.get(&key) {
            return CheckResult::Lost(culprit.clone(), loss.clone());
        }
        let result = check.open_report(audit_key);
        if let CheckResult::Lost(culprit, loss) = &result {
            losses.insert(key, (culprit.clone(), loss.clone()));
        }
        result
    };
    checks.iter().map(|(_, check)| check).map(open_report).collect()
}

impl FailedCheck {
    /// Returns `result`, but as `late` if it is a silence that may have ended before the call.
    pub(crate) fn confirm_result(
        &self,
        now: Instant,
        result: CheckResult,
        replicas: &ReplicaSet,
    ) -> CheckResult {
        let child_id = self.inquiry.evidence.as_ref().and_then(|evidence| evidence.child_id);
        let period = self.inquiry.opened_at..now;
        match result {
            CheckResult::Unavailable(Blame::Verdict(culprit))
                if culprit.reason == Reason::Timeout.into()
                    && child_id.is_some_and(|id| !replicas.can_detect_return(id, &period)) =>
            {
                let culprit = Culprit::new(culprit.path, CulpritReason::Late);
                CheckResult::Unavailable(Blame::Awaited(Some(culprit)))
            }
            result => result,
        }
    }

    /// Returns all that the result depends on, if it is a loss with a report.
    fn identify_loss(&self) -> Option<(AttemptId, &str, &Report)> {
        let fault = &self.inquiry.evidence.as_ref().filter(|_| self.is_loss)?.fault;
        Some((self.id, fault.finding.child.as_deref()?, fault.report.as_ref()?))
    }

    /// Opens the report, which takes a key exchange per level.
    fn open_report(&self, audit_key: &AuditSecretKey) -> CheckResult {
        let Some(suspicion) = self.inquiry.open_report(audit_key) else {
            return CheckResult::Unavailable(Blame::Awaited(None));
        };
        let mut culprit = suspicion.culprit;
        if self.is_loss {
            let loss = Consumption::from_lost_path(&culprit.path);
            return CheckResult::Lost(culprit, loss);
        }
        if suspicion.is_verdict {
            return CheckResult::Unavailable(Blame::Verdict(culprit));
        }
        if culprit.reason == Reason::Unavailable.into() {
            return CheckResult::Unexplained(culprit, suspicion.child_id);
        }
        // A link has closed or opened, which ends a round but loses only pooled nonces.
        if culprit.reason == Reason::NonceLost.into() {
            culprit.reason = CulpritReason::Late;
        }
        CheckResult::Unavailable(Blame::Awaited(Some(culprit)))
    }
}
