//! The replies that a node has sent on one link, kept to answer a `Repeat` or a progress query.

use std::collections::VecDeque;
use std::time::Instant;

use nestsig_wire::ChildRecord;

/// Over half a second at 30,000 per second. It takes 1 MiB, or 4 MiB if all are nonces.
const MAX_REPLIES: usize = 16_384;
/// A `Repeat` is smaller than its reply, so further ones are ignored.
pub const MAX_REPEATS_PER_REPLY: u8 = 8;

struct Reply {
    request_id: u64,
    deadline: Instant,
    content: Content,
    repeat_count: u8,
}

enum Content {
    Signature([u8; 32]),
    Record(Box<ChildRecord>),
    /// It is not sent again.
    Failure,
}

/// A parent's request IDs ascend, so keeping a reply is normally one write at the end of a ring.
#[derive(Default)]
pub(super) struct SentReplies {
    /// In the order of their request IDs.
    replies: VecDeque<Reply>,
    latest_deadline: Option<Instant>,
}

impl SentReplies {
    /// Keeps the reply to a commit request, signing request or fetch, and evicts the one with the lowest request ID at the limit.
    pub(super) fn insert(&mut self, deadline: Instant, record: &ChildRecord) {
        let (request_id, content) = match *record {
            ChildRecord::PartialSignature { request_id, signature } => {
                (request_id, Content::Signature(signature))
            }
            ChildRecord::Nonce { request_id, .. } | ChildRecord::NonceState { request_id, .. } => {
                (request_id, Content::Record(Box::new(record.clone())))
            }
            ChildRecord::Failure { request_id, .. } => (request_id, Content::Failure),
            _ => return,
        };
        if self.replies.len() == MAX_REPLIES {
            self.replies.pop_front();
        }
        let reply = Reply { request_id, deadline, content, repeat_count: 0 };
        match self.replies.back() {
            Some(last) if last.request_id >= request_id => {
                self.replies.insert(self.find_index(request_id), reply)
            }
            _ => self.replies.push_back(reply),
        }
        self.latest_deadline = self.latest_deadline.max(Some(deadline));
    }

    /// Returns whether the reply to `request_id` was sent and is still kept.
    pub(super) fn contains(&self, request_id: u64) -> bool {
        let reply = self.replies.get(self.find_index(request_id));
        reply.is_some_and(|reply| reply.request_id == request_id)
    }

    /// Returns the partial signature or nonce that answered `request_id`, if it may be sent again.
    pub(super) fn repeat_reply(&mut self, now: Instant, request_id: u64) -> Option<ChildRecord> {
        let index = self.find_index(request_id);
        let reply = self.replies.get_mut(index).filter(|reply| {
            reply.request_id == request_id
                && now < reply.deadline
                && reply.repeat_count < MAX_REPEATS_PER_REPLY
        })?;
        reply.repeat_count += 1;
        match &reply.content {
            &Content::Signature(signature) => {
                Some(ChildRecord::PartialSignature { request_id, signature })
            }
            Content::Record(record) => Some(ChildRecord::clone(record)),
            Content::Failure => None,
        }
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

    fn create_reply(request_id: u64) -> ChildRecord {
        ChildRecord::PartialSignature { request_id, signature: [request_id as u8; 32] }
    }

    #[test]
    fn replies_in_any_order_are_found_until_their_deadlines() {
        let (now, mut replies) = (Instant::now(), SentReplies::default());
        let get_time = |seconds| now + Duration::from_secs(seconds);
        for (request_id, timeout_s) in [(5, 1), (2, 3), (9, 1), (7, 2)] {
            replies.insert(get_time(timeout_s), &create_reply(request_id));
        }
        for (seconds, expected) in [(0, vec![2, 5, 7, 9]), (1, vec![2, 7]), (3, vec![])] {
            replies.remove_expired(get_time(seconds));
            let found = (0..10).filter_map(|id| replies.repeat_reply(get_time(seconds), id));
            assert_eq!(
                Vec::from_iter(found),
                Vec::from_iter(expected.into_iter().map(create_reply))
            );
        }
        assert_eq!((replies.replies.capacity(), replies.get_next_timeout()), (0, None));
    }

    #[test]
    fn limit_evicts_the_oldest_reply() {
        let (now, mut replies) = (Instant::now(), SentReplies::default());
        for request_id in 0..=MAX_REPLIES as u64 {
            replies.insert(now + Duration::from_secs(60), &create_reply(request_id));
        }
        assert_eq!([0, 1].map(|id| replies.repeat_reply(now, id)), [None, Some(create_reply(1))]);
    }
}
