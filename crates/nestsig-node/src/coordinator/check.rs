//! Turns a failed check of a reserved nonce into its result.
//!
//! The evidence concerns only the replicas that hold this nonce, so no other call shares it.

use super::blame::{Blame, Inquiry};
use super::call::CulpritReason;
use super::task::CheckResult;
use crate::report::{AuditSecretKey, Reason};

pub(super) struct FailedCheck {
    pub(super) inquiry: Inquiry,
    /// Whether a holder has answered that its part is gone.
    pub(super) is_loss: bool,
}

impl FailedCheck {
    /// Opens the report, which takes a key exchange per level.
    pub(super) fn open_report(&self, audit_key: &AuditSecretKey) -> CheckResult {
        let Some(suspicion) = self.inquiry.open_report(audit_key) else {
            return CheckResult::Unavailable(Blame::Awaited(None));
        };
        let mut culprit = suspicion.culprit;
        if self.is_loss {
            return CheckResult::Lost(culprit);
        }
        if suspicion.is_verdict {
            return CheckResult::Unavailable(Blame::Verdict(culprit));
        }
        // A link has closed or opened, which ends a round but loses only pooled nonces.
        if culprit.reason == Reason::NonceLost.into() {
            culprit.reason = CulpritReason::Late;
        }
        CheckResult::Unavailable(Blame::Awaited(Some(culprit)))
    }
}
