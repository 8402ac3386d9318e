//! Where a session's time went, for `session explain`. Nothing in here affects its outcome.
//!
//! A reply carries no timing, which would tell a group from a signer, so the slowest path normally ends at a child
//! of the top node. Once an attempt has waited for 100 ms plus twice that child's latency, the coordinator asks for
//! a sealed report, one at a time per child. The path reaches a leaf if that arrives first. Sessions that wait
//! behind one stall share its path, and each hop after the first is the claim of the node before it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_records::call::{Origin, SignCall};
use nestsig_records::details::SessionDetails;
use nestsig_records::records::SessionOutcome;
use sha2::{Digest, Sha256};

/// A wait for one subtree.
pub(crate) struct Wait {
    /// Names from a child of the top node downwards, joined by slashes.
    pub(crate) path: Arc<str>,
    pub(crate) duration: Duration,
}

fn is_below(path: &str, ancestor: &str) -> bool {
    path.strip_prefix(ancestor).is_some_and(|rest| rest.starts_with('/'))
}

#[derive(Default)]
pub(crate) struct Timeline {
    /// When the first attempt was sent, and its request ID.
    first_attempt: Option<(Instant, u64)>,
    attempt_count: u8,
    failed_attempt_count: u8,
    longest_wait: Option<Wait>,
    /// What the trace of one of its own attempts has found.
    traced_path: Option<Arc<str>>,
    is_decided: bool,
}

impl Timeline {
    pub(crate) fn record_attempt(&mut self, now: Instant, request_id: u64) {
        self.first_attempt.get_or_insert((now, request_id));
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    pub(crate) fn record_failure(&mut self) {
        self.failed_attempt_count = self.failed_attempt_count.saturating_add(1);
    }

    pub(crate) fn record_wait(&mut self, wait: Wait) {
        if self.longest_wait.as_ref().is_none_or(|longest| longest.duration < wait.duration) {
            self.longest_wait = Some(wait);
        }
    }

    /// A trace whose report was late ends at an ancestor, and must not replace the path below that.
    pub(crate) fn record_trace(&mut self, path: Arc<str>) {
        if !self.traced_path.as_ref().is_some_and(|known| is_below(known, &path)) {
            self.traced_path = Some(path);
        }
    }

    /// Returns the start and the request ID of the first attempt, if there are others.
    pub(crate) fn get_overtaken_attempt(&self) -> Option<(Instant, u64)> {
        self.first_attempt.filter(|_| self.attempt_count > 1)
    }

    pub(crate) fn is_decided(&self) -> bool {
        self.is_decided
    }

    /// Ends the timeline of `call`, whose `outcome` is decided at `now`.
    pub(crate) fn create_details(
        &mut self,
        now: Instant,
        call: &SignCall,
        origin: &Origin,
        outcome: &SessionOutcome,
    ) -> SessionDetails {
        self.is_decided = true;
        let (duration, hash) = (now - origin.opened_at, Sha256::digest(&call.message));
        let queue_time =
            self.first_attempt.map_or(duration, |(sent_at, _)| sent_at - origin.opened_at);
        let culprit_path = match outcome {
            SessionOutcome::Failed(culprits) | SessionOutcome::NonceLost(culprits) => {
                culprits.first().map(|culprit| Arc::<str>::from(culprit.path.join("/")))
            }
            _ => None,
        };
        // Without an attempt, a failed session has waited only for its culprit.
        let wait = self.longest_wait.take();
        let Wait { mut path, duration: wait_time } = wait.unwrap_or_else(|| match &culprit_path {
            Some(path) => Wait { path: path.clone(), duration },
            None => Wait { path: Arc::default(), duration: Duration::ZERO },
        });
        for lower_path in [self.traced_path.take(), culprit_path].into_iter().flatten() {
            if is_below(&lower_path, &path) {
                path = lower_path;
            }
        }
        let convert_duration =
            |duration: Duration| duration.as_millis().try_into().unwrap_or(u16::MAX);
        SessionDetails {
            message_id: std::array::from_fn(|index| hash[index]),
            duration_ms: convert_duration(duration),
            queue_ms: convert_duration(queue_time),
            attempt_count: self.attempt_count,
            failed_attempt_count: self.failed_attempt_count,
            slowest_path: path,
            slowest_wait_ms: convert_duration(wait_time),
            unix_time_ms: (origin.unix_time + duration).as_millis() as u64,
            channel: call.selector.channel,
            batch_tag: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trace_that_ends_at_an_ancestor_keeps_the_longer_path() {
        let mut timeline = Timeline::default();
        for (path, expected) in [("a/b", "a/b"), ("a/b/c", "a/b/c"), ("a", "a/b/c"), ("a/d", "a/d")]
        {
            timeline.record_trace(path.into());
            assert_eq!(timeline.traced_path.as_deref(), Some(expected));
        }
    }
}
