//! The partial signatures that a node has released on one link, kept to answer a `Repeat`.

use std::collections::VecDeque;
use std::time::Instant;

/// Holds 18,724 replies, which is over half a second at 30,000 per second.
const MAX_BYTES: usize = 1024 * 1024;
const MAX_REPLIES: usize = MAX_BYTES / size_of::<Reply>();

struct Reply {
    request_id: u64,
    deadline: Instant,
    signature: [u8; 32],
}

/// A parent's request IDs ascend, so keeping a reply is normally one write at the end of a ring.
#[derive(Default)]
pub(super) struct ReleasedReplies {
    /// In the order of their request IDs.
    replies: VecDeque<Reply>,
    latest_deadline: Option<Instant>,
}

impl ReleasedReplies {
    /// Keeps a reply, and evicts the one with the lowest request ID at the limit.
    pub(super) fn insert(&mut self, request_id: u64, deadline: Instant, signature: [u8; 32]) {
        if self.replies.len() == MAX_REPLIES {
            self.replies.pop_front();
        }
        let index = match self.replies.back() {
            Some(last) if last.request_id >= request_id => self.find_index(request_id),
            _ => self.replies.len(),
        };
        self.replies.insert(index, Reply { request_id, deadline, signature });
        self.latest_deadline = self.latest_deadline.max(Some(deadline));
    }

    pub(super) fn get_signature(&self, now: Instant, request_id: u64) -> Option<[u8; 32]> {
        let reply = self.replies.get(self.find_index(request_id))?;
        (reply.request_id == request_id && now < reply.deadline).then_some(reply.signature)
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        if self.latest_deadline.is_some_and(|deadline| deadline <= now) {
            *self = Self::default();
        }
        while self.replies.pop_front_if(|reply| reply.deadline <= now).is_some() {}
    }

    /// Returns when the last reply expires.
    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.latest_deadline
    }

    fn find_index(&self, request_id: u64) -> usize {
        self.replies.partition_point(|reply| reply.request_id < request_id)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn replies_in_any_order_are_found_until_their_deadlines() {
        let (now, mut replies) = (Instant::now(), ReleasedReplies::default());
        let get_time = |seconds| now + Duration::from_secs(seconds);
        for (request_id, timeout_s) in [(5, 1), (2, 3), (9, 1), (7, 2)] {
            replies.insert(request_id, get_time(timeout_s), [request_id as u8; 32]);
        }
        for (seconds, expected) in [(0, vec![2, 5, 7, 9]), (1, vec![2, 7]), (3, vec![])] {
            replies.remove_expired(get_time(seconds));
            let found = (0..10).filter_map(|id| replies.get_signature(get_time(seconds), id));
            assert_eq!(found.map(|signature| signature[0]).collect::<Vec<_>>(), expected);
        }
        assert_eq!((replies.replies.capacity(), replies.get_next_timeout()), (0, None));
    }

    #[test]
    fn limit_evicts_the_oldest_reply() {
        let (now, mut replies) = (Instant::now(), ReleasedReplies::default());
        for request_id in 0..=MAX_REPLIES as u64 {
            replies.insert(request_id, now + Duration::from_secs(60), [1; 32]);
        }
        assert_eq!([0, 1].map(|id| replies.get_signature(now, id)), [None, Some([1; 32])]);
    }
}
