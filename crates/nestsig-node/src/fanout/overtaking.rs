//! Detects signing rounds that a child has skipped.
//!
//! A child normally answers in order, and a batch as a whole. A missing reply among present ones
//! therefore shows a stall earlier than any timeout, as in TCP's RACK (RFC 8985).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Fanout;
use crate::machine::PeerId;

/// The order of one child's signing requests.
#[derive(Debug, Default)]
pub(super) struct RequestOrder {
    /// The send time, ID and replica of each request that may become overtaken, oldest first.
    requests: VecDeque<(Instant, u64, PeerId)>,
    /// In ascending order of both fields.
    progress: VecDeque<Progress>,
}

/// At `observed_at`, the replies to all requests up to `sent_until` were expected.
#[derive(Debug)]
struct Progress {
    sent_until: Instant,
    observed_at: Instant,
}

impl RequestOrder {
    pub(super) fn record_request(&mut self, now: Instant, request_id: u64, peer: PeerId) {
        self.requests.push_back((now, request_id, peer));
    }

    /// Notes that every request sent until `sent_until` should have its reply by now.
    pub(super) fn expect_replies(&mut self, now: Instant, sent_until: Instant) {
        if !self.requests.is_empty()
            && self.progress.back().is_none_or(|last| last.sent_until < sent_until)
        {
            self.progress.push_back(Progress { sent_until, observed_at: now });
        }
    }
}

impl<T> Fanout<T> {
    /// Visits each round that still waits for a child, `reordering_window` after that child answered
    /// a request sent with or after it. Returns when to call again. The owner also calls this in
    /// every `advance`.
    pub(crate) fn visit_overtaken_rounds(
        &mut self,
        now: Instant,
        reordering_window: Duration,
        mut visit_round: impl FnMut(&mut T),
    ) -> Option<Instant> {
        let timeouts = self.children.iter_mut().filter_map(|child| {
            let RequestOrder { requests, progress } = &mut child.request_order;
            while let Some(&(sent_at, request_id, peer)) = requests.front() {
                if let Some(round) = self.rounds.get_mut(&request_id)
                    && round.list_pending_peers().any(|pending| pending == peer)
                {
                    while progress.pop_front_if(|step| step.sent_until < sent_at).is_some() {}
                    let due_at = progress.front()?.observed_at + reordering_window;
                    if now < due_at {
                        return Some(due_at);
                    }
                    visit_round(&mut round.state);
                }
                requests.pop_front();
            }
            progress.clear();
            None
        });
        timeouts.min()
    }
}
