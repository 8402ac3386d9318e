//! The evidence of a failed round, and the subtree that it names.
//!
//! A failure is recorded only on a verdict: a fault that its observer sent as not retryable. The
//! coordinator adds no judgment of time or load.

pub(crate) mod blocker_history;
pub(crate) mod delays;
pub(crate) mod diagnoses;
pub(crate) mod failed_rounds;
pub(crate) mod probes;
pub(crate) mod stall_traces;
pub(crate) mod store_delay;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_node::fanout::{ChildId, Fault, ReplicaSet};
use nestsig_records::call::{Culprit, CulpritReason};
use nestsig_wire::AttemptId;
use nestsig_wire::report::{AuditSecretKey, Reason, export_sealed_slots, open_report};

use crate::trees::Tree;

/// The fault of a round, whose report is still sealed.
#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    pub(crate) fault: Fault,
    pub(crate) attempt_id: AttemptId,
    /// The child that `fault` names.
    pub(crate) child_id: Option<ChildId>,
    pub(crate) period: Range<Instant>,
}

impl Evidence {
    /// Describes the `fault` of a round that ran during `period`.
    pub(crate) fn new(
        fault: Fault,
        attempt_id: AttemptId,
        tree: &Tree,
        replicas: &ReplicaSet,
        period: Range<Instant>,
    ) -> Box<Self> {
        let is_named =
            |id: &ChildId| fault.finding.child.as_ref() == Some(replicas.get_child_name(*id));
        let child_id = tree.child_ids.iter().copied().find(is_named);
        Box::new(Self { fault, attempt_id, child_id, period })
    }
}

/// Opened evidence.
#[derive(Clone, Debug)]
pub(crate) struct Suspicion {
    pub(crate) culprit: Culprit,
    pub(crate) is_verdict: bool,
    pub(crate) tree_id: TreeId,
    pub(crate) child_id: ChildId,
    pub(crate) found_at: Instant,
    /// How long its round ran.
    pub(crate) duration: Duration,
}

/// What a call without a result knows about the cause.
pub(crate) struct Inquiry {
    pub(crate) tree: Arc<Tree>,
    pub(crate) opened_at: Instant,
    pub(crate) evidence: Option<Box<Evidence>>,
    /// The child that it waited for outside its rounds.
    pub(crate) blocker: Option<ChildId>,
}

impl Inquiry {
    /// Opens the report, which takes a key exchange per level.
    pub(crate) fn open_report(&self, audit_key: &AuditSecretKey) -> Option<Suspicion> {
        let Evidence { fault, attempt_id, child_id, period } = self.evidence.as_deref()?;
        let (child, child_id) = fault.finding.child.as_ref().zip(*child_id)?;
        let (lower_path, reason) = match &fault.report {
            Some(report) => open_report(audit_key, attempt_id, report),
            None => (Vec::new(), fault.finding.reason),
        };
        let sealed_report = (fault.report.as_ref().filter(|_| reason.is_none())).map(|report| {
            export_sealed_slots(attempt_id, report.as_slice(), lower_path.len()).into()
        });
        // Neither a late child nor a full quota is a fault, whatever the sender claims.
        let is_verdict = !fault.is_retryable
            && !matches!(reason, Some(Reason::QuotaExceeded | Reason::DeadlineTooShort));
        let reason = match reason {
            Some(Reason::Timeout | Reason::DeadlineTooShort) if !is_verdict => CulpritReason::Late,
            reason => reason.map_or(CulpritReason::Undisclosed, CulpritReason::Reported),
        };
        let path = std::iter::once(child.to_string()).chain(lower_path).collect();
        let (culprit, tree_id, found_at) =
            (Culprit { path, reason, sealed_report }, self.tree.id, period.end);
        Some(Suspicion {
            culprit,
            is_verdict,
            tree_id,
            child_id,
            found_at,
            duration: period.end - period.start,
        })
    }
}

/// When an unfinished round has started, and the child that it waits for.
pub(crate) type RoundWait = (Instant, ChildId);

/// What a repeat knows about the run of its session that it waits for.
pub(crate) struct LeaderState {
    /// Its oldest attempt or fetch.
    pub(crate) wait: Option<RoundWait>,
    /// What its failed attempts with a reserved nonce have found.
    pub(crate) shared_culprit: Option<Culprit>,
    /// See [`Task::find_suspect`](crate::task::Task::find_suspect).
    pub(crate) suspect: Option<ChildId>,
}

/// The answer to an [`Inquiry`].
#[derive(Clone, Debug)]
pub(crate) enum Blame {
    /// The failure may be recorded.
    Verdict(Culprit),
    /// The subtree that the call waited for, if it reached the tree.
    Awaited(Option<Culprit>),
}
