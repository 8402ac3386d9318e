//! Delays the cancellation of an abandoned attempt until the store has shown that it is not the recorded one.
//!
//! A coordinator that resumes from a memory snapshot abandons every round that was in progress, and its original may
//! have recorded and answered those. Nothing tells it that it is such a copy, so every coordinator reads first. Only a
//! round that a child has refused is cancelled at once, since the original cannot have recorded it either.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_node::fanout::ChildId;
use nestsig_records::records::{ReservationRecord, decode_record, encode_key};
use nestsig_store::UNREADABLE_VALUE;
use nestsig_wire::AttemptId;

use crate::durability::{StoreOperation, StoreResult};

/// Bounds the quota that a coordinator without its store occupies. The attempts of a snapshot are abandoned first.
const MAX_ATTEMPT_COUNT: usize = 8192;
const MAX_KEYS_PER_READ: usize = 512;
const STORE_RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct AbandonedAttempt {
    pub(crate) attempt_id: AttemptId,
    pub(crate) nonce_id: Arc<str>,
    pub(crate) child_ids: Arc<[ChildId]>,
}

#[derive(Default)]
pub(crate) struct AbandonedAttempts {
    attempts: VecDeque<AbandonedAttempt>,
    /// The read in progress covers this many of the oldest ones.
    requested_count: usize,
    retry_at: Option<Instant>,
}

impl AbandonedAttempts {
    /// Returns `attempt` if the queue is full, and the caller must cancel it now.
    pub(crate) fn push_attempt(&mut self, attempt: AbandonedAttempt) -> Option<AbandonedAttempt> {
        if self.attempts.len() >= MAX_ATTEMPT_COUNT {
            return Some(attempt);
        }
        self.attempts.push_back(attempt);
        None
    }

    /// Returns the next read, whose result goes to [`Self::handle_store_result`].
    pub(crate) fn pop_operation(&mut self, now: Instant) -> Option<StoreOperation> {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        if self.attempts.is_empty() || self.requested_count > 0 || self.retry_at.is_some() {
            return None;
        }
        self.requested_count = self.attempts.len().min(MAX_KEYS_PER_READ);
        let attempts = self.attempts.range(..self.requested_count);
        let keys = attempts.map(|attempt| encode_key::<ReservationRecord>(&attempt.nonce_id));
        Some(StoreOperation::Read(keys.collect()))
    }

    /// Returns the attempts to cancel.
    pub(crate) fn handle_store_result(
        &mut self,
        now: Instant,
        result: StoreResult,
    ) -> Vec<AbandonedAttempt> {
        let requested_count = std::mem::take(&mut self.requested_count);
        let Ok(values) = result else {
            self.retry_at = Some(now + STORE_RETRY_INTERVAL);
            return Vec::new();
        };
        (self.attempts.drain(..requested_count).zip(values))
            .filter(|(attempt, value)| !may_record_attempt(value.as_ref(), &attempt.attempt_id))
            .map(|(attempt, _)| attempt)
            .collect()
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.retry_at
    }
}

/// Returns whether `value`, which the store holds for a nonce ID, may be the record of `attempt_id`.
pub(super) fn may_record_attempt(value: Option<&Bytes>, attempt_id: &AttemptId) -> bool {
    value.is_some_and(|value| match decode_record::<ReservationRecord>(value.clone()) {
        Ok(record) => record.attempt_id == *attempt_id,
        Err(_) => value == UNREADABLE_VALUE,
    })
}

#[cfg(test)]
mod tests {
    use nestsig_records::records::encode_record;
    use nestsig_store::StoreError;

    use super::*;
    use crate::EXPIRED_VALUE;

    fn create_attempt() -> AbandonedAttempt {
        AbandonedAttempt { attempt_id: [1; _], nonce_id: "n".into(), child_ids: Arc::default() }
    }

    fn encode_reservation(attempt_id: AttemptId) -> Option<Bytes> {
        let record = ReservationRecord::create_unreserved("client".into());
        Some(encode_record(&ReservationRecord { attempt_id, ..record }))
    }

    #[test]
    fn attempt_is_cancelled_only_after_a_read_that_excludes_its_record() {
        for (value, expected_count) in [
            (None, 1),
            (Some(Bytes::from_static(EXPIRED_VALUE)), 1),
            (encode_reservation([2; _]), 1),
            (encode_reservation([1; _]), 0),
            (Some(Bytes::from_static(UNREADABLE_VALUE)), 0),
        ] {
            let (now, mut queue) = (Instant::now(), AbandonedAttempts::default());
            let read = Some(StoreOperation::Read(vec![encode_key::<ReservationRecord>("n")]));
            assert!(queue.push_attempt(create_attempt()).is_none());
            assert_eq!(queue.pop_operation(now), read);
            assert!(queue.handle_store_result(now, Err(StoreError::ShutDown)).is_empty());
            assert_eq!(queue.pop_operation(now), None);

            let now = queue.get_next_timeout().unwrap();
            assert_eq!(queue.pop_operation(now), read);
            let cancelled = queue.handle_store_result(now, Ok(vec![value.clone()]));
            assert_eq!(cancelled.len(), expected_count, "{value:?}");
            assert_eq!(queue.pop_operation(now), None);
        }
    }

    #[test]
    fn full_queue_returns_the_latest_attempt() {
        let mut queue = AbandonedAttempts::default();
        assert!((0..MAX_ATTEMPT_COUNT).all(|_| queue.push_attempt(create_attempt()).is_none()));
        assert!(queue.push_attempt(create_attempt()).is_some());
    }
}
