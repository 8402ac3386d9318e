//! Decides which subtree, if any, a failure names.
//!
//! A recorded failure is permanent. An invalid reply or a refusal proves its sender's fault. A missed
//! deadline proves one only if neither a backlog nor the coordinator itself can explain it.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::call::Culprit;
use super::context::Context;
use super::trees::Tree;
use crate::control::admission::Admission;
use crate::control::parameters::{MIN_ATTEMPT_TIMEOUT, RECOVERY_TIME, SETTLING_TIME};
use crate::fanout::{ChildId, Fault, RoundHeader};
use crate::report::{AuditSecretKey, Reason, UNDISCLOSED, export_sealed_slots, open_report};

/// The fault of a round, whose report is still sealed.
#[derive(Debug)]
pub(super) struct Evidence {
    pub(super) fault: Fault,
    header: RoundHeader,
    /// From the start of the round to its failure.
    period: Range<Instant>,
    /// The child of the top node that `fault` names.
    child_id: Option<ChildId>,
    is_confirmed: bool,
}

/// Opened evidence.
#[derive(Clone, Debug)]
pub(super) struct Suspicion {
    pub(super) culprit: Culprit,
    pub(super) child_id: ChildId,
    /// The time that the culprit has cost.
    pub(super) period: Range<Instant>,
    /// Whether it rests on a reply, and not on a missed deadline.
    pub(super) is_proven: bool,
    /// Whether the child had been silent for longer than any backlog lasts.
    pub(super) is_confirmed: bool,
}

impl Suspicion {
    /// Returns whether its child has had work ever since, and signed none.
    pub(super) fn is_current(&self, now: Instant, admission: &Admission) -> bool {
        admission.measure_silence(now, self.child_id) > now - self.period.end
    }
}

impl Evidence {
    pub(super) fn new(
        period: Range<Instant>,
        header: RoundHeader,
        fault: Fault,
        tree: &Tree,
        context: &Context,
    ) -> Self {
        let is_named = |child_id: &ChildId| {
            fault.finding.child.as_ref()
                == Some(context.fanout.replicas().get_child_name(*child_id))
        };
        let child_id = tree.child_ids.iter().copied().find(is_named);
        let silence =
            child_id.map(|child_id| context.calls.admission.measure_silence(period.end, child_id));
        let queue_delay = context.calls.admission.get_queue_delay(period.end, child_id.as_slice());
        let is_confirmed = silence.is_some_and(|silence| {
            silence >= SETTLING_TIME + 2 * queue_delay
                && was_observing(period.end, silence, context)
        });
        Self { fault, header, period, child_id, is_confirmed }
    }

    /// Opens the report, which takes a key exchange per level.
    pub(super) fn open_report(&self, audit_key: &AuditSecretKey) -> Option<Suspicion> {
        let Self { fault, header, period, .. } = self;
        let (child, child_id) = (fault.finding.child.as_ref()?, self.child_id?);
        let (lower_path, mut reason) = match &fault.report {
            Some(report) => open_report(audit_key, &header.attempt_id, report),
            None => (Vec::new(), fault.finding.reason),
        };
        let (elapsed, timeout) = (period.end - period.start, header.deadline - period.start);
        // No level's deadline is this early.
        let is_early = timeout >= MIN_ATTEMPT_TIMEOUT && elapsed < timeout / 4;
        let may_be_timeout =
            matches!(reason, None | Some(Reason::Timeout | Reason::DeadlineTooShort));
        let is_proven = !fault.is_retryable && (is_early || !may_be_timeout);
        if reason == Some(Reason::DeadlineTooShort) {
            // A node's claim that it had too little time counts only if our own figures agree.
            let is_false_claim = is_proven || self.is_confirmed && elapsed >= SETTLING_TIME;
            reason = Some(is_false_claim.then_some(Reason::Timeout)?);
        }
        let sealed_report = (fault.report.as_ref().filter(|_| reason.is_none())).map(|report| {
            export_sealed_slots(&header.attempt_id, report.as_slice(), lower_path.len()).into()
        });
        let culprit = Culprit {
            path: std::iter::once(child.to_string()).chain(lower_path).collect(),
            reason: reason.map_or(UNDISCLOSED, Reason::as_str).into(),
            sealed_report,
        };
        Some(Suspicion {
            culprit,
            child_id,
            period: period.clone(),
            is_proven,
            is_confirmed: self.is_confirmed,
        })
    }
}

/// Returns the culprit of a call on `tree` that had `period` and failed: its `own` suspicion if that
/// is proven, and otherwise the conclusive suspicion that accounts for most of its time.
pub(super) fn choose_culprit(
    now: Instant,
    period: Range<Instant>,
    own: Option<Suspicion>,
    tree: &Tree,
    context: &Context,
) -> Option<Culprit> {
    if let Some(Suspicion { culprit, is_proven: true, .. }) = own {
        return Some(culprit);
    }
    let queue_delay = context.calls.admission.get_queue_delay(now, &tree.child_ids);
    // A child with a queue may answer all short calls just too late, which looks like silence.
    let may_hide_late_replies =
        period.end - period.start < SETTLING_TIME && queue_delay >= RECOVERY_TIME;
    let is_conclusive = |suspicion: &&Suspicion| {
        // A silent child's deepest level has its deadline at a good third of the call's.
        let has_progressed =
            context.calls.admission.has_signed_since(suspicion.child_id, suspicion.period.start);
        let length = suspicion.period.end - suspicion.period.start;
        let margins = if has_progressed { Duration::ZERO } else { (2 * length).min(RECOVERY_TIME) };
        let duration = (period.end - period.start).min(length + margins);
        suspicion.is_confirmed && !may_hide_late_replies
            || was_observing(now, duration, context)
                && 3 * queue_delay <= duration.min(2 * SETTLING_TIME)
    };
    let diagnoses =
        tree.child_ids.iter().filter_map(|child_id| context.waiting.get_diagnosis(*child_id));
    let suspicions = diagnoses
        .filter(|diagnosis| {
            let admission = &context.calls.admission;
            let is_refuted = !diagnosis.is_confirmed
                && admission.has_signed_since(diagnosis.child_id, diagnosis.period.start);
            diagnosis.period.end > period.start && !is_refuted
                || diagnosis.is_current(now, admission)
        })
        .chain(&own);
    let conclusive = suspicions.filter(is_conclusive);
    let main = conclusive
        .max_by_key(|suspicion| suspicion.period.end - suspicion.period.start.max(period.start));
    main.map(|suspicion| suspicion.culprit.clone())
}

/// Returns whether the coordinator's own pauses and loss of contact are short beside `duration`.
pub(super) fn was_observing(now: Instant, duration: Duration, context: &Context) -> bool {
    let isolation = context.fanout.get_recent_isolation(now);
    // No other coordinator can serve the sessions of a sole one, so it takes its children to be down.
    let isolation =
        if context.is_sole_coordinator { isolation.min(2 * RECOVERY_TIME) } else { isolation };
    2 * isolation.max(context.fanout.get_recent_pause(now)) <= duration
}
