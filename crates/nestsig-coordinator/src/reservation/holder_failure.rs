//! Turns the failed attempt or fetch of a reserved nonce into its result.
//!
//! The evidence concerns only the replicas that hold this nonce, so no other call shares its verdict.

use std::collections::BTreeMap;
use std::time::Instant;

use nestsig_node::fanout::ReplicaSet;
use nestsig_records::call::{Culprit, CulpritReason, TaskId};
use nestsig_wire::report::{AuditSecretKey, Reason};
use nestsig_wire::{AttemptId, Report};

use crate::blame::{Blame, Inquiry, Suspicion};
use crate::task::{Event, FetchResult, Loss};

pub(crate) struct HolderFailure {
    pub(crate) inquiry: Inquiry,
    /// Whether it is a fetch's answer that a part is gone, or else the fault of an attempt or of a session's fetch.
    pub(crate) is_loss: bool,
    pub(crate) is_fetch: bool,
}

/// Opens the report of each of `failures`. One that several losses share is opened once.
pub(crate) fn open_reports(
    failures: &[(TaskId, HolderFailure)],
    audit_key: &AuditSecretKey,
) -> Vec<Option<Suspicion>> {
    let mut losses = BTreeMap::new();
    let open_report = |failure| {
        let open = || HolderFailure::open_report(failure, audit_key);
        match failure.identify_loss() {
            Some(key) => losses.entry(key).or_insert_with(open).clone(),
            None => open(),
        }
    };
    failures.iter().map(|(_, failure)| failure).map(open_report).collect()
}

impl HolderFailure {
    /// Returns what its task learns, once its report has been opened as `suspicion`.
    pub(crate) fn create_event(
        &self,
        now: Instant,
        suspicion: Option<Suspicion>,
        replicas: &ReplicaSet,
    ) -> Event {
        if self.is_loss {
            let Some(Suspicion { culprit, child_id, .. }) = suspicion else {
                return Event::Fetched(FetchResult::Unknown);
            };
            let is_provisional =
                replicas.has_peers() && replicas.consumes_reserved_nonces(child_id);
            return Event::Fetched(FetchResult::Lost(Loss { culprit, is_provisional }));
        }
        let Some(Suspicion { culprit, is_verdict, child_id, .. }) = suspicion else {
            return Event::Unsigned(Blame::Awaited(None));
        };
        let is_late = match culprit.reason {
            // Only a fetch tells a lost part from a link that has closed.
            CulpritReason::Reported(Reason::NonceLost) => true,
            // The silence may have ended before the call.
            CulpritReason::Reported(Reason::Timeout) => {
                !replicas.can_detect_return(child_id, &(self.inquiry.opened_at..now))
            }
            _ => false,
        };
        Event::Unsigned(match (is_late, is_verdict) {
            (true, _) => Blame::Awaited(Some(Culprit::new(culprit.path, CulpritReason::Late))),
            (false, true) => Blame::Verdict(culprit),
            (false, false) => Blame::Awaited(Some(culprit)),
        })
    }

    fn open_report(&self, audit_key: &AuditSecretKey) -> Option<Suspicion> {
        self.inquiry.open_report(audit_key)
    }

    /// Returns all that the opened report depends on, if it is that of a loss.
    fn identify_loss(&self) -> Option<(AttemptId, &str, &Report)> {
        let evidence = self.inquiry.evidence.as_ref().filter(|_| self.is_loss)?;
        let fault = &evidence.fault;
        Some((evidence.attempt_id, fault.finding.child.as_deref()?, fault.report.as_ref()?))
    }
}
