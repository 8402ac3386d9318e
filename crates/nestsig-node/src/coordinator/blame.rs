//! Chooses the fault that a failed session records, and opens its sealed report.

use super::call::Culprit;
use crate::fanout::Fault;

use crate::report::{AuditSecretKey, Reason, UNDISCLOSED, export_sealed_slots, open_report};
use crate::wire::AttemptId;

/// How well a fault explains a session's failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Weight {
    /// The session could have recovered from it, or its attempt started too late to be conclusive.
    Transient,
    /// The session spent its time waiting for this subtree's nonces.
    Starvation,
    /// An attempt with ample time ended with it, or it used up most of the session's time.
    Decisive,
}

#[derive(Debug)]
pub(super) enum Evidence {
    Sealed { attempt_id: AttemptId, fault: Fault },
    Opened(Vec<Culprit>),
}

/// The earliest fault of the greatest weight so far.
#[derive(Debug, Default)]
pub(super) struct Blame(Option<(Weight, Evidence)>);

impl Blame {
    pub(super) fn from_fault(attempt_id: AttemptId, fault: Fault) -> Self {
        Self(Some((Weight::Decisive, Evidence::Sealed { attempt_id, fault })))
    }

    pub(super) fn add_evidence(&mut self, weight: Weight, evidence: Evidence) {
        if self.0.as_ref().is_none_or(|(known, _)| *known < weight) {
            self.0 = Some((weight, evidence));
        }
    }

    pub(super) fn is_retryable(&self) -> bool {
        matches!(&self.0, Some((_, Evidence::Sealed { fault, .. })) if fault.is_retryable)
    }

    pub(super) fn open_evidence(&self, audit_key: &AuditSecretKey) -> Vec<Culprit> {
        match &self.0 {
            None => Vec::new(),
            Some((_, Evidence::Opened(culprits))) => culprits.clone(),
            Some((_, Evidence::Sealed { attempt_id, fault })) => {
                Vec::from_iter(open_fault(audit_key, attempt_id, fault))
            }
        }
    }
}

fn open_fault(
    audit_key: &AuditSecretKey,
    attempt_id: &AttemptId,
    fault: &Fault,
) -> Option<Culprit> {
    let child = fault.finding.child.as_ref()?;
    let (lower_path, reason) = match &fault.report {
        Some(report) => open_report(audit_key, attempt_id, report),
        None => (Vec::new(), fault.finding.reason),
    };
    let sealed_report = (fault.report.as_ref().filter(|_| reason.is_none()))
        .map(|report| export_sealed_slots(attempt_id, report.as_slice(), lower_path.len()).into());
    (reason != Some(Reason::DeadlineTooShort)).then(|| Culprit {
        path: std::iter::once(child.to_string()).chain(lower_path).collect(),
        reason: reason.map_or(UNDISCLOSED, Reason::as_str).into(),
        sealed_report,
    })
}
