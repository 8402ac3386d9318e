//! The signer's copy of one incarnation's hash chain.

use std::collections::VecDeque;
use std::time::Instant;

use super::signing::SignedBatch;
use crate::parents::Request;
use crate::witness::{Head, Token, WitnessRequest, compute_initial_head, compute_next_head};

struct PendingBatch {
    batch: SignedBatch,
    extension: WitnessRequest,
    head: Head,
    submitted_at: Instant,
}

/// Holds each batch until the witness reports a head that covers it.
pub(super) struct Chain {
    token: Token,
    acknowledged_head: Head,
    pending: VecDeque<PendingBatch>,
}

impl Chain {
    pub(super) fn new(token: Token) -> Self {
        Self { token, acknowledged_head: compute_initial_head(&token), pending: VecDeque::new() }
    }

    /// Appends `batch` and returns the extension to send for it.
    pub(crate) fn append_batch(&mut self, now: Instant, batch: SignedBatch) -> WitnessRequest {
        let previous_head = self.pending.back().map_or(self.acknowledged_head, |last| last.head);
        let head = compute_next_head(&previous_head, &batch.digest);
        let extension =
            WitnessRequest::Extend { token: self.token, previous_head, batch_digest: batch.digest };
        self.pending.push_back(PendingBatch { batch, extension, head, submitted_at: now });
        extension
    }

    /// Returns the batches up to `head`, or `None` if this chain did not compute `head`. A head
    /// commits to all earlier batches. No other function lets a partial signature leave the chain.
    pub(crate) fn acknowledge_head(&mut self, head: &Head) -> Option<Vec<SignedBatch>> {
        if *head == self.acknowledged_head {
            return Some(Vec::new());
        }
        let index = self.pending.iter().position(|pending| pending.head == *head)?;
        self.acknowledged_head = *head;
        Some(self.pending.drain(..=index).map(|pending| pending.batch).collect())
    }

    pub(crate) fn iter_pending_extensions(&self) -> impl Iterator<Item = &WitnessRequest> {
        self.pending.iter().map(|pending| &pending.extension)
    }

    pub(crate) fn get_oldest_submission_time(&self) -> Option<Instant> {
        self.pending.front().map(|pending| pending.submitted_at)
    }

    /// Erases the unacknowledged partial signatures and returns their requests.
    pub(crate) fn into_requests(self) -> Vec<Request> {
        self.pending.into_iter().flat_map(|pending| pending.batch.requests).collect()
    }
}
