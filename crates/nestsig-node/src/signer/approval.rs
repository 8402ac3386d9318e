//! Signing requests that wait for the external approver.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use nestsig_musig::KeySelector;
use nestsig_signer_core::Token;

use super::signing::UnsignedTask;
use crate::enrollment::Enrollment;
use crate::hash::hash_parts;
use crate::parents::RequestKey;
use crate::wire::{Record, put_bytes};

/// The most calls for one signing request, however often its parent repeats it.
pub const MAX_APPROVER_CALLS: u8 = 3;
/// This many requests earn one further call. An overloaded approver makes every reply overdue, and
/// must not get three times the load.
const REQUESTS_PER_REPEAT: u32 = 4;
const MAX_REPEAT_DEBT: u32 = 256 * REQUESTS_PER_REPEAT;

/// Identifies an [`ApprovalRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ApprovalId {
    deadline: Instant,
    /// A hash of the incarnation and the whole request. An approval must cover it, because a
    /// restored process accepts the recorded TLS traffic that answered another request.
    pub salt: [u8; 32],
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

struct PendingApproval {
    task: UnsignedTask,
    call_count: u8,
    failure_count: u8,
}

#[derive(Default)]
pub(super) struct PendingApprovals {
    approvals: BTreeMap<ApprovalId, Box<PendingApproval>>,
    ids: BTreeMap<RequestKey, ApprovalId>,
    unsent_calls: Vec<ApprovalRequest>,
    /// The requests that have yet to pay for earlier repeats.
    repeat_debt: u32,
    request_count: u64,
    encoding_buffer: BytesMut,
}

impl PendingApprovals {
    /// Queues the first call for `task`, whose nonce belongs to the incarnation `token`.
    pub(super) fn insert(
        &mut self,
        now: Instant,
        timeout: Duration,
        token: &Token,
        task: UnsignedTask,
    ) {
        let (request, context) = (&task.0.request, &task.0.context);
        // The margin lets the failure reach the parent before it reports a timeout instead.
        let deadline = now + timeout.min((request.deadline - now) * 3 / 4);
        self.request_count += 1;
        self.encoding_buffer.clear();
        context.selector.encode(&mut self.encoding_buffer);
        put_bytes(&mut self.encoding_buffer, &context.message);
        put_bytes(&mut self.encoding_buffer, &context.policy_data);
        let salt = hash_parts(
            "nestsig/approval-request",
            &[
                token,
                &self.request_count.to_be_bytes(),
                &request.header.tree_key,
                &self.encoding_buffer,
                request.enrollment.tree_name.as_bytes(),
            ],
        );
        let (id, key) = (ApprovalId { deadline, salt }, request.key());
        self.ids.insert(key, id);
        self.approvals
            .insert(id, Box::new(PendingApproval { task, call_count: 0, failure_count: 0 }));
        self.queue_call(now, key);
    }

    /// Queues a call for the request `key`, if it is waiting and has calls left.
    pub(super) fn queue_call(&mut self, now: Instant, key: RequestKey) {
        if let Some(&id) = self.ids.get(&key)
            && let Some(pending) = self.approvals.get_mut(&id)
            && pending.call_count < MAX_APPROVER_CALLS
            && (pending.call_count == 0 || self.repeat_debt < MAX_REPEAT_DEBT)
        {
            self.repeat_debt = match pending.call_count {
                0 => self.repeat_debt.saturating_sub(1),
                _ => self.repeat_debt + REQUESTS_PER_REPEAT,
            };
            pending.call_count += 1;
            let (task, _) = &pending.task;
            self.unsent_calls.push(ApprovalRequest {
                id,
                timeout: id.deadline - now,
                enrollment: task.request.enrollment.clone(),
                selector: task.context.selector,
                message: task.context.message.clone(),
                policy_data: task.context.policy_data.clone(),
            });
        }
    }

    pub(super) fn drain_calls(&mut self) -> impl Iterator<Item = ApprovalRequest> {
        self.unsent_calls.drain(..)
    }

    /// Returns the task that `approval` decides, if any.
    pub(super) fn finish_call(
        &mut self,
        id: ApprovalId,
        approval: Approval,
    ) -> Option<UnsignedTask> {
        if approval == Approval::Unavailable {
            let pending = self.approvals.get_mut(&id)?;
            pending.failure_count += 1;
            if pending.failure_count < pending.call_count {
                return None;
            }
        }
        self.remove(id)
    }

    pub(super) fn pop_expired(&mut self, now: Instant) -> Option<UnsignedTask> {
        self.remove(*self.approvals.keys().next().filter(|id| id.deadline <= now)?)
    }

    pub(super) fn remove_if(
        &mut self,
        predicate: impl Fn(&UnsignedTask) -> bool,
    ) -> Vec<UnsignedTask> {
        let matches = self.approvals.iter().filter(|(_, pending)| predicate(&pending.task));
        let ids: Vec<_> = matches.map(|(id, _)| *id).collect();
        ids.into_iter().filter_map(|id| self.remove(id)).collect()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.approvals.keys().next().map(|id| id.deadline)
    }

    fn remove(&mut self, id: ApprovalId) -> Option<UnsignedTask> {
        let task = self.approvals.remove(&id)?.task;
        self.ids.remove(&task.0.request.key());
        Some(task)
    }
}
