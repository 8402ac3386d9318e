//! Signing requests and checks that wait for the external approver.
//!
//! While the approver is overloaded, they queue here, where the wait is no part of a call's timeout.
//! A signing request with a reserved nonce would lose it, so it never queues, and is asked about again
//! after each failure until its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestsig_musig::KeySelector;
use nestsig_signer_core::hash::hash_parts;
use nestsig_signer_core::{Nonce, ReleasedSignature, Token};
use nestsig_wire::{Record, SigningContext, put_bytes};

use super::preapprovals::RequestDigest;
use super::signing::SigningTask;
use crate::control::concurrency::{CallStart, ConcurrencyLimit};
use crate::enrollment::Enrollment;
use crate::parents::{CheckedRequest, RequestKey};

/// The most calls for one request within the policy's timeout, however often its parent repeats it.
pub const MAX_APPROVER_CALLS: u8 = 3;
/// This many requests earn one further call. An overloaded approver makes every reply overdue, and
/// must not get three times the load.
const REQUESTS_PER_REPEAT: u32 = 4;
const MAX_REPEAT_DEBT: u32 = 256 * REQUESTS_PER_REPEAT;
/// A call that fails after this part of the policy's timeout has timed out. The approver's own timer may fire first.
const MIN_TIMEOUT_SHARE: f64 = 0.9;

/// The least time between the start of a failed call for a reserved nonce and that of the next.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Identifies an [`ApprovalRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ApprovalId {
    deadline: Instant,
    /// A hash of the incarnation and the whole request. An approval must cover it, because a
    /// restored process accepts the recorded TLS traffic that answered another request.
    pub salt: [u8; 32],
}

impl ApprovalId {
    pub(super) fn is_expired(&self, now: Instant) -> bool {
        self.deadline <= now
    }
}

/// Asks the driver to consult the approver and call
/// [`Signer::handle_approval`](super::Signer::handle_approval). Without that call the request
/// fails.
#[derive(Clone, Debug)]
pub struct ApprovalRequest {
    /// Identifies the request in the answer.
    pub id: ApprovalId,
    /// The time after which an answer is ignored.
    pub timeout: Duration,
    /// The tree.
    pub enrollment: Arc<Enrollment>,
    /// The key within the tree.
    pub selector: KeySelector,
    /// The message to sign.
    pub message: Bytes,
    /// The client's unverified explanation of the message.
    pub policy_data: Bytes,
}

/// The result of consulting the approver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Approval {
    /// The approver allows the request, and its response covers [`ApprovalId::salt`].
    Approved,
    /// The approver refuses the request.
    Denied,
    /// The call failed, which fails the request unless another call is in progress.
    Unavailable,
}

/// What a request holds while it waits for the approver.
pub(super) enum Payload {
    Nonce(Nonce),
    /// The approver changed after signing had begun.
    Signature(ReleasedSignature),
}

pub(super) type UnapprovedTask = (SigningTask, Payload);

/// What the approver is asked about.
#[expect(clippy::large_enum_variant, reason = "it is stored in a box")]
pub(super) enum Subject {
    Task(UnapprovedTask),
    Check {
        digest: RequestDigest,
        key: RequestKey,
        deadline: Instant,
        request: Box<CheckedRequest>,
    },
}

impl Subject {
    fn get_key(&self) -> RequestKey {
        match self {
            Self::Task((task, _)) => task.request.key(),
            Self::Check { key, .. } => *key,
        }
    }

    fn get_question(&self) -> (&Arc<Enrollment>, &SigningContext) {
        match self {
            Self::Task((task, _)) => (&task.request.enrollment, &task.context),
            Self::Check { request, .. } => (&request.enrollment, &request.context),
        }
    }

    /// Returns the deadline of a signing request with a reserved nonce.
    fn get_reserved_deadline(&self) -> Option<Instant> {
        match self {
            Self::Task((task, _)) if task.request.is_reserved() => Some(task.request.deadline),
            _ => None,
        }
    }
}

/// Appends all that the approver is told about a request. The part of variable length is last.
pub(super) fn encode_question(
    buffer: &mut BytesMut,
    enrollment: &Enrollment,
    context: &SigningContext,
) {
    buffer.extend_from_slice(&enrollment.key_path.tree_key().to_bytes());
    context.selector.encode(buffer);
    put_bytes(buffer, &context.message);
    put_bytes(buffer, &context.policy_data);
    buffer.extend_from_slice(enrollment.tree_name.as_bytes());
}

struct PendingApproval {
    subject: Subject,
    /// With a reserved nonce, the earliest time of its first call.
    due_at: Instant,
    /// The policy's timeout, which runs from the first call.
    timeout: Duration,
    start: Option<CallStart>,
    call_count: u8,
    failure_count: u8,
}

/// The end of a request's calls.
struct FinishedCall {
    start: CallStart,
    timeout: Duration,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct PendingApprovals {
    approvals: BTreeMap<ApprovalId, Box<PendingApproval>>,
    ids: BTreeMap<RequestKey, ApprovalId>,
    /// The approvals whose first call waits for `limit`.
    waiting_ids: BTreeSet<ApprovalId>,
    /// The approvals with reserved nonces, until `drain_calls` starts their first call.
    reserved_ids: BTreeSet<(Instant, ApprovalId)>,
    limit: ConcurrencyLimit,
    finished_calls: Vec<FinishedCall>,
    unsent_calls: Vec<ApprovalRequest>,
    /// The requests that have yet to pay for earlier repeats.
    repeat_debt: u32,
    request_count: u64,
    encoding_buffer: BytesMut,
}

impl PendingApprovals {
    /// Queues the first call for `subject`, whose nonce belongs to the incarnation `token`.
    pub(super) fn insert(
        &mut self,
        now: Instant,
        timeout: Duration,
        token: &Token,
        subject: Subject,
    ) {
        let deadline = subject.get_reserved_deadline().unwrap_or(match &subject {
            // The margin lets the failure reach the parent before it reports a timeout instead.
            Subject::Task((task, _)) => now + (task.request.deadline - now) * 3 / 4,
            Subject::Check { deadline, .. } => *deadline,
        });
        self.request_count += 1;
        self.encoding_buffer.clear();
        let (enrollment, context) = subject.get_question();
        encode_question(&mut self.encoding_buffer, enrollment, context);
        let salt = hash_parts(
            "nestsig/approval-request",
            &[token, &self.request_count.to_be_bytes(), &self.encoding_buffer],
        );
        self.queue_subject(now, timeout, ApprovalId { deadline, salt }, subject);
    }

    /// Queues a call for the request `key`, if it is waiting and has calls left.
    pub(super) fn queue_call(&mut self, now: Instant, key: RequestKey) {
        if let Some(&id) = self.ids.get(&key)
            && let Some(pending) = self.approvals.get_mut(&id)
            && pending.start.is_some()
            && pending.call_count < MAX_APPROVER_CALLS
            && (pending.call_count == 0
                || self.repeat_debt < MAX_REPEAT_DEBT
                    && (self.waiting_ids.is_empty()
                        || pending.subject.get_reserved_deadline().is_some()))
        {
            self.repeat_debt = match pending.call_count {
                0 => self.repeat_debt.saturating_sub(1),
                _ => self.repeat_debt + REQUESTS_PER_REPEAT,
            };
            pending.call_count += 1;
            let (enrollment, context) = pending.subject.get_question();
            self.unsent_calls.push(ApprovalRequest {
                id,
                timeout: id.deadline - now,
                enrollment: enrollment.clone(),
                selector: context.selector,
                message: context.message.clone(),
                policy_data: context.policy_data.clone(),
            });
        }
    }

    /// Returns the calls to make now.
    pub(super) fn drain_calls(&mut self, now: Instant) -> impl Iterator<Item = ApprovalRequest> {
        let demand_count = self.approvals.len() + self.finished_calls.len();
        let active_count = self.count_active_approvals() + self.finished_calls.len();
        for FinishedCall { start, timeout, is_answered } in self.finished_calls.drain(..) {
            let started_at = start.started_at;
            if is_answered {
                self.limit.record_answer(now, start, started_at + timeout, demand_count);
            } else if now - started_at >= timeout.mul_f64(MIN_TIMEOUT_SHARE) {
                self.limit.record_timeout(now, started_at, active_count);
            }
        }
        while let Some(id) = self.pop_admitted_id(now)
            && let Some(mut pending) = self.approvals.remove(&id)
        {
            let id = ApprovalId { deadline: id.deadline.min(now + pending.timeout), ..id };
            let key = pending.subject.get_key();
            let concurrency = self.count_active_approvals() + 1;
            pending.start = Some(CallStart { started_at: now, concurrency });
            self.ids.insert(key, id);
            self.approvals.insert(id, pending);
            self.queue_call(now, key);
        }
        self.unsent_calls.drain(..)
    }

    /// Returns the subject that `approval` decides, if any.
    pub(super) fn finish_call(&mut self, id: ApprovalId, approval: Approval) -> Option<Subject> {
        if approval == Approval::Unavailable {
            let pending = self.approvals.get_mut(&id)?;
            pending.failure_count += 1;
            if pending.failure_count < pending.call_count {
                return None;
            }
        }
        self.finish_approval(id, approval != Approval::Unavailable)
    }

    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<Subject> {
        loop {
            let id = *self.approvals.keys().next().filter(|id| id.is_expired(now))?;
            if let Some(subject) = self.finish_approval(id, false) {
                return Some(subject);
            }
        }
    }

    /// Removes the signing requests that match `predicate`.
    pub(super) fn remove_if(
        &mut self,
        predicate: impl Fn(&UnapprovedTask) -> bool,
    ) -> Vec<UnapprovedTask> {
        let matches = self.approvals.iter().filter(
            |(_, pending)| matches!(&pending.subject, Subject::Task(task) if predicate(task)),
        );
        let ids: Vec<_> = matches.map(|(id, _)| *id).collect();
        let remove_task = |id| match self.remove(id)? {
            Subject::Task(task) => Some(task),
            Subject::Check { .. } => None,
        };
        ids.into_iter().filter_map(remove_task).collect()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let deadline = self.approvals.keys().next().map(|id| id.deadline);
        let admission_time = self.waiting_ids.first().and(self.limit.get_next_timeout());
        let retry_time = self.reserved_ids.first().map(|(due_at, _)| *due_at);
        [deadline, admission_time, retry_time].into_iter().flatten().min()
    }

    fn queue_subject(
        &mut self,
        due_at: Instant,
        timeout: Duration,
        id: ApprovalId,
        subject: Subject,
    ) {
        self.ids.insert(subject.get_key(), id);
        if subject.get_reserved_deadline().is_some() {
            self.reserved_ids.insert((due_at, id));
        } else {
            self.waiting_ids.insert(id);
        }
        let pending = PendingApproval {
            subject,
            due_at,
            timeout,
            start: None,
            call_count: 0,
            failure_count: 0,
        };
        self.approvals.insert(id, Box::new(pending));
    }

    fn count_active_approvals(&self) -> usize {
        self.approvals.len() - self.waiting_ids.len() - self.reserved_ids.len()
    }

    /// Returns a due request with a reserved nonce. Otherwise, if `limit` admits a call, returns the oldest
    /// waiting request, or the newest if the call of the oldest would be cut short.
    fn pop_admitted_id(&mut self, now: Instant) -> Option<ApprovalId> {
        if self.reserved_ids.first().is_some_and(|(due_at, _)| *due_at <= now) {
            return self.reserved_ids.pop_first().map(|(_, id)| id);
        }
        let oldest_id = self.waiting_ids.first()?;
        if !self.limit.admit_call(now, self.count_active_approvals()) {
            None
        } else if now + self.approvals.get(oldest_id)?.timeout <= oldest_id.deadline {
            self.waiting_ids.pop_first()
        } else {
            self.waiting_ids.pop_last()
        }
    }

    /// Ends the calls for `id`, and returns its subject unless that is asked about again.
    fn finish_approval(&mut self, id: ApprovalId, is_answered: bool) -> Option<Subject> {
        let PendingApproval { start, timeout, .. } = **self.approvals.get(&id)?;
        self.finished_calls.extend(start.map(|start| FinishedCall { start, timeout, is_answered }));
        let subject = self.remove(id)?;
        let (Some(start), Some(deadline), false) =
            (start, subject.get_reserved_deadline(), is_answered)
        else {
            return Some(subject);
        };
        // No answer to an earlier call may count.
        let salt = hash_parts("nestsig/approval-retry", &[&id.salt]);
        let due_at = start.started_at + RETRY_INTERVAL;
        self.queue_subject(due_at, timeout, ApprovalId { deadline, salt }, subject);
        None
    }

    fn remove(&mut self, id: ApprovalId) -> Option<Subject> {
        let PendingApproval { subject, due_at, .. } = *self.approvals.remove(&id)?;
        self.waiting_ids.remove(&id);
        self.reserved_ids.remove(&(due_at, id));
        self.ids.remove(&subject.get_key());
        Some(subject)
    }
}
