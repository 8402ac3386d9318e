//! Signing requests that wait for the external approver.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_musig::KeySelector;

use super::signing::SigningTask;
use crate::enrollment::Enrollment;

/// Identifies an [`ApprovalRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ApprovalId {
    deadline: Instant,
    serial_number: u64,
}

/// Asks the driver to consult the approver and call
/// [`Signer::handle_approval`](super::Signer::handle_approval). Without that call the request is
/// refused.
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
    /// The approver allows the request.
    Approved,
    /// The approver refuses the request.
    Denied,
    /// The call failed, which also refuses the request.
    Unavailable,
}

#[derive(Default)]
pub(super) struct PendingApprovals {
    tasks: BTreeMap<ApprovalId, SigningTask>,
    request_count: u64,
}

impl PendingApprovals {
    pub(super) fn insert(
        &mut self,
        now: Instant,
        timeout: Duration,
        task: SigningTask,
    ) -> ApprovalRequest {
        // The margin lets the refusal reach the parent before it reports a timeout instead.
        let timeout = timeout.min((task.request.deadline - now) * 3 / 4);
        self.request_count += 1;
        let request = ApprovalRequest {
            id: ApprovalId { deadline: now + timeout, serial_number: self.request_count },
            timeout,
            enrollment: task.request.enrollment.clone(),
            selector: task.context.selector,
            message: task.context.message.clone(),
            policy_data: task.context.policy_data.clone(),
        };
        self.tasks.insert(request.id, task);
        request
    }

    pub(super) fn remove(&mut self, id: ApprovalId) -> Option<SigningTask> {
        self.tasks.remove(&id)
    }

    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<SigningTask> {
        Some(self.tasks.first_entry().filter(|entry| entry.key().deadline <= now)?.remove())
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = SigningTask> + use<> {
        std::mem::take(&mut self.tasks).into_values()
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.tasks.keys().next().map(|id| id.deadline)
    }
}
