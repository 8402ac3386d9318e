//! Detects signing rounds that a child has skipped.
//!
//! A child normally answers in order, and a batch as a whole. A missing reply among present ones
//! therefore shows a stall earlier than any timeout, as in TCP's RACK (RFC 8985).

use std::collections::VecDeque;
use std::time::Instant;

use super::Fanout;
use crate::machine::PeerId;

/// The order of one child's signing requests.
#[derive(Debug, Default)]
pub(super) struct RequestOrder {
    /// The send time, ID and replica of each request that no reply has reached or passed, oldest first.
    requests: VecDeque<(Instant, u64, PeerId)>,
    /// The latest send time of an answered request.
    answered_until: Option<Instant>,
}

impl RequestOrder {
    pub(super) fn record_request(&mut self, now: Instant, request_id: u64, peer: PeerId) {
        self.requests.push_back((now, request_id, peer));
    }

    /// Notes that every request sent until `sent_at` should have its reply by now.
    pub(super) fn expect_replies(&mut self, sent_at: Instant) {
        self.answered_until = self.answered_until.max(Some(sent_at));
    }
}

impl<T> Fanout<T> {
    /// Visits each round that waits for a child which has answered a request sent with or after
    /// it, once per such child. The owner calls this in every `advance`.
    pub(crate) fn visit_overtaken_rounds(&mut self, mut visit_round: impl FnMut(&mut T)) {
        for child in &mut self.children {
            let RequestOrder { requests, answered_until } = &mut child.request_order;
            while let Some(&(sent_at, request_id, peer)) = requests.front() {
                if let Some(round) = self.rounds.get_mut(&request_id) {
                    if Some(sent_at) > *answered_until {
                        break;
                    }
                    if round.list_pending_peers().any(|pending| pending == peer) {
                        visit_round(&mut round.state);
                    }
                }
                requests.pop_front();
            }
        }
    }
}
