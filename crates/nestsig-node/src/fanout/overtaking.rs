//! Detects signing rounds that a child has skipped.
//!
//! A child normally answers in order, and a batch as a whole. A missing reply among present ones
//! therefore shows a stall earlier than any timeout, as in TCP's RACK (RFC 8985).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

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

    /// Removes the oldest request that `is_pending` although, `reordering_window` ago, the child
    /// answered one sent with or after it. Otherwise returns when to call again.
    pub(super) fn pop_overtaken(
        &mut self,
        now: Instant,
        reordering_window: Duration,
        is_pending: impl Fn(u64, PeerId) -> bool,
    ) -> Result<u64, Option<Instant>> {
        while let Some(&(sent_at, request_id, peer)) = self.requests.front() {
            if is_pending(request_id, peer) {
                while self.progress.pop_front_if(|step| step.sent_until < sent_at).is_some() {}
                let due_at = self.progress.front().ok_or(None)?.observed_at + reordering_window;
                if now < due_at {
                    return Err(Some(due_at));
                }
                self.requests.pop_front();
                return Ok(request_id);
            }
            self.requests.pop_front();
        }
        self.progress.clear();
        Err(None)
    }
}
