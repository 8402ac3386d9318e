//! Signing requests that wait for the external approver.
//!
//! While the approver is overloaded, they queue here, where the wait is no part of a call's timeout.
//! With a reserved nonce the call may outlast its request, so that a repeat finds the signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestsig_musig::KeySelector;
use nestsig_signer_core::Token;
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::{Record, SigningContext, put_bytes};

use super::signing::{Payload, SigningTask};
use crate::control::concurrency::{CallStart, ConcurrencyLimit};
use crate::enrollment::Enrollment;
use crate::parents::RequestKey;

/// The most calls for one request within the policy's timeout, however often its parent repeats it.
pub const MAX_APPROVER_CALLS: u8 = 3;
/// This many requests earn one further call. An overloaded approver makes every reply overdue, and
/// must not get three times the load.
const REQUESTS_PER_REPEAT: u32 = 4;
const MAX_REPEAT_DEBT: u32 = 256 * REQUESTS_PER_REPEAT;
/// A call that fails after this part of the policy's timeout has timed out. The approver's own timer may fire first.
const MIN_TIMEOUT_SHARE: f64 = 0.9;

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

/// A task has a signature if the approver has changed after signing had begun.
pub(super) type UnapprovedTask = (SigningTask, Payload);

/// Appends all that the approver is told about a request. The part of variable length is last.
fn encode_question(buffer: &mut BytesMut, enrollment: &Enrollment, context: &SigningContext) {
    buffer.extend_from_slice(&enrollment.key_path.tree_key().to_bytes());
    context.selector.encode(buffer);
    put_bytes(buffer, &context.message);
    put_bytes(buffer, &context.policy_data);
    buffer.extend_from_slice(enrollment.tree_name.as_bytes());
}

struct PendingApproval {
    subject: UnapprovedTask,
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
        subject: UnapprovedTask,
    ) {
        let SigningTask { request, context, .. } = &subject.0;
        let deadline = if request.is_reserved() {
            request.deadline.max(now + timeout)
        } else {
            // The margin lets the failure reach the parent before it reports a timeout instead.
            now + (request.deadline - now) * 3 / 4
        };
        self.request_count += 1;
        self.encoding_buffer.clear();
        encode_question(&mut self.encoding_buffer, &request.enrollment, context);
        let salt = hash_parts(
            "nestsig/approval-request",
            &[token, &self.request_count.to_be_bytes(), &self.encoding_buffer],
        );
        let id = ApprovalId { deadline, salt };
        self.ids.insert(request.key(), id);
        self.waiting_ids.insert(id);
        let pending =
            PendingApproval { subject, timeout, start: None, call_count: 0, failure_count: 0 };
        self.approvals.insert(id, Box::new(pending));
    }

    /// Queues a call for the request `key`, if it is waiting and has calls left.
    pub(super) fn queue_call(&mut self, now: Instant, key: RequestKey) {
        if let Some(&id) = self.ids.get(&key)
            && let Some(pending) = self.approvals.get_mut(&id)
            && pending.start.is_some()
            && pending.call_count < MAX_APPROVER_CALLS
            && (pending.call_count == 0
                || self.repeat_debt < MAX_REPEAT_DEBT && self.waiting_ids.is_empty())
        {
            self.repeat_debt = match pending.call_count {
                0 => self.repeat_debt.saturating_sub(1),
                _ => self.repeat_debt + REQUESTS_PER_REPEAT,
            };
            pending.call_count += 1;
            let SigningTask { request, context, .. } = &pending.subject.0;
            self.unsent_calls.push(ApprovalRequest {
                id,
                timeout: id.deadline - now,
                enrollment: request.enrollment.clone(),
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
            let key = pending.subject.0.request.key();
            let concurrency = self.count_active_approvals() + 1;
            pending.start = Some(CallStart { started_at: now, concurrency });
            self.ids.insert(key, id);
            self.approvals.insert(id, pending);
            self.queue_call(now, key);
        }
        self.unsent_calls.drain(..)
    }

    /// Returns the subject that `approval` decides, if any.
    pub(super) fn finish_call(
        &mut self,
        id: ApprovalId,
        approval: Approval,
    ) -> Option<UnapprovedTask> {
        if approval == Approval::Unavailable {
            let pending = self.approvals.get_mut(&id)?;
            pending.failure_count += 1;
            if pending.failure_count < pending.call_count {
                return None;
            }
        }
        self.finish_approval(id, approval != Approval::Unavailable)
    }

    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<UnapprovedTask> {
        let id = *self.approvals.keys().next().filter(|id| id.is_expired(now))?;
        self.finish_approval(id, false)
    }

    /// Removes the signing requests that match `predicate`.
    pub(super) fn remove_if(
        &mut self,
        predicate: impl Fn(&UnapprovedTask) -> bool,
    ) -> Vec<UnapprovedTask> {
        let matches = self.approvals.iter().filter(|(_, pending)| predicate(&pending.subject));
        let ids: Vec<_> = matches.map(|(id, _)| *id).collect();
        ids.into_iter().filter_map(|id| self.remove(id)).collect()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        let deadline = self.approvals.keys().next().map(|id| id.deadline);
        let admission_time = self.waiting_ids.first().and(self.limit.get_next_timeout());
        deadline.into_iter().chain(admission_time).min()
    }

    fn count_active_approvals(&self) -> usize {
        self.approvals.len() - self.waiting_ids.len()
    }

    /// If `limit` admits a call, returns the oldest waiting request, or the newest if the call of the oldest
    /// would be cut short.
    fn pop_admitted_id(&mut self, now: Instant) -> Option<ApprovalId> {
        let oldest_id = self.waiting_ids.first()?;
        if !self.limit.admit_call(now, self.count_active_approvals()) {
            None
        } else if now + self.approvals.get(oldest_id)?.timeout <= oldest_id.deadline {
            self.waiting_ids.pop_first()
        } else {
            self.waiting_ids.pop_last()
        }
    }

    /// Ends the calls for `id`, and returns its subject.
    fn finish_approval(&mut self, id: ApprovalId, is_answered: bool) -> Option<UnapprovedTask> {
        let PendingApproval { start, timeout, .. } = **self.approvals.get(&id)?;
        self.finished_calls.extend(start.map(|start| FinishedCall { start, timeout, is_answered }));
        self.remove(id)
    }

    fn remove(&mut self, id: ApprovalId) -> Option<UnapprovedTask> {
        let PendingApproval { subject, .. } = *self.approvals.remove(&id)?;
        self.waiting_ids.remove(&id);
        self.ids.remove(&subject.0.request.key());
        Some(subject)
    }
}
