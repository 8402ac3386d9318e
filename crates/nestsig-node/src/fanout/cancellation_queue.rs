//! The cancellations that one replica has yet to confirm.
//!
//! A reserved nonce outlives its link, so a lost cancellation would occupy a signer's quota until it restarts.
//! Every node on the way therefore keeps a cancellation until all signers below have it, and repeats it to
//! a child that has restarted. The cancellations of a node have indexes that start at 1 and grow.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use nestsig_wire::progress::{
    CANCELLATION_QUERY_ID, CANCELLATION_QUERY_TIMEOUT, PROGRESS_QUERY_FLAG,
};
use nestsig_wire::reservation_id::is_attempt_family;
use nestsig_wire::{AttemptId, NonceState, ParentRecord, ReplicaId};

/// The request ID of the query for index 0. It exceeds those of all progress queries.
pub(super) const FIRST_REQUEST_ID: u64 = PROGRESS_QUERY_FLAG | 1 << 61;
/// Three times the default quota, in about 26 MiB. Further cancellations are sent once, if the link is open.
const MAX_UNCONFIRMED_CANCELLATIONS: usize = 524_288;
/// Every session cancels a family, which is nearly always empty, so those are kept only in a shorter queue.
const MAX_UNCONFIRMED_FAMILIES: usize = 65_536;
/// The time from a reply to the next query.
const QUERY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct CancellationQueue {
    /// Ordered by index.
    entries: VecDeque<(u64, AttemptId)>,
    /// Those of `entries`. Replicas and replays above would otherwise fill the queue with copies.
    attempt_ids: BTreeSet<AttemptId>,
    /// The process behind the latest link, and the index up to which it has received the entries.
    recipient: Option<(ReplicaId, u64)>,
    /// The index in the latest query on this link.
    queried_index: u64,
    query_at: Option<Instant>,
}

impl CancellationQueue {
    pub(super) fn push_cancellation(&mut self, index: u64, attempt_id: AttemptId) {
        let limit = if is_attempt_family(&attempt_id) {
            MAX_UNCONFIRMED_FAMILIES
        } else {
            MAX_UNCONFIRMED_CANCELLATIONS
        };
        if self.entries.len() < limit && self.attempt_ids.insert(attempt_id) {
            self.entries.push_back((index, attempt_id));
        }
    }

    /// Returns the union of `queues`, for a new address that may lead to the process of any of them.
    pub(super) fn merge_queues<'a>(queues: impl Iterator<Item = &'a Self>) -> Self {
        let entries: BTreeSet<_> = queues.flat_map(|queue| &queue.entries).collect();
        let mut merged = Self::default();
        entries.into_iter().for_each(|&(index, id)| merged.push_cancellation(index, id));
        merged
    }

    /// Returns whether the cancellations up to `index` are confirmed.
    pub(super) fn is_confirmed(&self, index: u64) -> bool {
        self.entries.front().is_none_or(|(first_index, _)| index < *first_index)
    }

    /// Returns the cancellations that the process `replica_id` on a new link may lack.
    pub(super) fn open_link(
        &mut self,
        replica_id: Option<ReplicaId>,
    ) -> impl Iterator<Item = ParentRecord> {
        let known = self.recipient.filter(|(known_id, _)| Some(*known_id) == replica_id);
        let received_index = known.map_or(0, |(_, index)| index);
        self.recipient = replica_id.map(|replica_id| (replica_id, received_index));
        (self.queried_index, self.query_at) = (0, None);
        let entries = self.entries.iter().skip_while(move |(index, _)| *index <= received_index);
        entries.map(|&(_, attempt_id)| ParentRecord::Cancel { attempt_id })
    }

    /// Returns the query that is due on an open link.
    pub(super) fn pop_query(&mut self, now: Instant) -> Option<ParentRecord> {
        let &(index, _) = self.entries.back().filter(|_| self.query_at <= Some(now))?;
        (self.queried_index, self.query_at) = (index, Some(now + 2 * CANCELLATION_QUERY_TIMEOUT));
        Some(ParentRecord::Query {
            request_id: FIRST_REQUEST_ID + index,
            timeout: CANCELLATION_QUERY_TIMEOUT,
            nonce_id: CANCELLATION_QUERY_ID,
        })
    }

    pub(super) fn get_query_time(&self) -> Option<Instant> {
        self.query_at.filter(|_| !self.entries.is_empty())
    }

    /// Ignores a `request_id` beyond the latest query, which would confirm later cancellations.
    pub(super) fn record_reply(&mut self, now: Instant, request_id: u64, state: NonceState) {
        let index = request_id - FIRST_REQUEST_ID;
        if index > self.queried_index {
            return;
        }
        self.query_at = Some(now + QUERY_INTERVAL);
        if let Some((_, received_index)) = &mut self.recipient {
            *received_index = index.max(*received_index);
        }
        while state == NonceState::Lost
            && let Some((_, attempt_id)) = self.entries.pop_front_if(|(first, _)| *first <= index)
        {
            self.attempt_ids.remove(&attempt_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn received_cancellation_is_repeated_only_to_another_process() {
        let (now, mut queue) = (Instant::now(), CancellationQueue::default());
        assert_eq!(queue.open_link(Some([1; _])).count(), 0);
        for (index, byte) in [(1, 7), (2, 8), (3, 7)] {
            queue.push_cancellation(index, [byte; _]);
        }
        queue.record_reply(now, FIRST_REQUEST_ID + 2, NonceState::Lost);
        assert!(queue.pop_query(now).is_some() && queue.pop_query(now).is_none());
        queue.record_reply(now, FIRST_REQUEST_ID + 2, NonceState::Unknown);
        assert_eq!(queue.open_link(Some([1; _])).count(), 0);
        assert_eq!(queue.open_link(Some([2; _])).count(), 2);
        assert!(queue.pop_query(now).is_some() && !queue.is_confirmed(1));
        queue.record_reply(now, FIRST_REQUEST_ID + 2, NonceState::Lost);
        assert!(queue.is_confirmed(3) && queue.get_query_time().is_none());
    }
}
