//! Tells each session's timeline what its attempts have waited for.

use std::sync::Arc;
use std::time::Instant;

use nestsig_node::control::admission::Stage;
use nestsig_node::fanout::{ChildId, Signed};
use nestsig_records::call::TaskId;
use rustc_hash::FxHashMap;

use super::rounds::Rounds;
use crate::blame::delays::{compute_min_delay, is_slow};
use crate::blame::{Evidence, Suspicion};
use crate::session::attempt::SessionRequest;

impl Rounds {
    /// Notes that an attempt of `request`, which was sent at `started_at`, has all its replies.
    pub(super) fn record_answer(
        &self,
        now: Instant,
        request: &SessionRequest,
        started_at: Instant,
        signed: &Signed,
    ) {
        let (replicas, mut timeline) = (self.fanout.replicas(), request.lock_timeline());
        // A hedge has ended the wait of the first attempt.
        let first_wait = (timeline.get_overtaken_attempt()).and_then(|(sent_at, request_id)| {
            Some((self.fanout.find_awaited_child(request_id)?, sent_at))
        });
        let own_wait = || Some((signed.get_last_child()?, started_at));
        if let Some((child_id, sent_at)) = first_wait.or_else(own_wait) {
            timeline.record_wait(self.delays.describe_wait(child_id, sent_at..now, replicas));
        }
    }

    pub(super) fn record_failure(&self, request: &SessionRequest, evidence: &Evidence) {
        let mut timeline = request.lock_timeline();
        timeline.record_failure();
        if let Some(child_id) = evidence.child_id {
            let period = evidence.period.clone();
            timeline.record_wait(self.delays.describe_wait(
                child_id,
                period,
                self.fanout.replicas(),
            ));
        }
    }

    /// Traces each child's oldest attempt that a session still waits for, if that is slow. The results are for `id`.
    pub(super) fn trace_slow_attempts(&mut self, now: Instant, id: TaskId) {
        if !self.delays.claim_search(now) {
            return;
        }
        let mut oldest = FxHashMap::<ChildId, (Instant, _, Arc<SessionRequest>, _)>::default();
        for (round, peer, child_id) in self.fanout.list_awaited_replicas() {
            if let Some((attempt, started_at)) = round.get_attempt()
                && is_slow(now - started_at)
                && oldest
                    .get(&child_id)
                    .is_none_or(|known| (started_at, attempt.id) < (known.0, known.1))
                && !attempt.request.lock_timeline().is_decided()
            {
                oldest.insert(child_id, (started_at, attempt.id, attempt.request.clone(), peer));
            }
        }
        for (child_id, (started_at, attempt_id, request, peer)) in oldest {
            let min_delay = compute_min_delay(self.fanout.estimate_median_latency(&[child_id]));
            if now - started_at >= min_delay && !self.delays.is_tracing(now, child_id) {
                self.start_trace(now, id, request.tree.clone(), attempt_id, peer, now + min_delay);
                self.delays.start_trace(child_id, &request, started_at, now + min_delay);
            }
        }
    }

    pub(super) fn finish_slow_trace(&mut self, found: &Suspicion) {
        let delivered_at = self.slots[Stage::Signing(found.child_id)].get_delivery_time();
        self.delays.finish_trace(found, delivered_at);
    }
}
