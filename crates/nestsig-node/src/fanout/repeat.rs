//! Decides when to ask one replica to repeat a partial signature.
//!
//! As in TCP's RACK-TLP (RFC 8985), a reply is overdue once a later request is answered, and a timer
//! covers the last request. See `journal/repeat.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::timers::Timers;

/// The least excess over the median latency that the timer takes for more than scheduling jitter.
const MIN_TIMER_ALLOWANCE: Duration = Duration::from_millis(4);
/// The repeats of one request. The interval between them doubles.
const MAX_REPEAT_COUNT: u32 = 5;

#[derive(Debug)]
struct Request {
    id: u64,
    sent_at: Instant,
    /// The child keeps no reply beyond it.
    deadline: Instant,
    repeat_count: u32,
}

/// The unanswered signing requests on one link.
#[derive(Debug, Default)]
pub(super) struct RepeatScheduler {
    /// In the order of their IDs, which is the order in which they were sent.
    unrepeated: VecDeque<Request>,
    /// By ID, each with its entry in `repeat_timers`.
    repeated: BTreeMap<u64, (Instant, Request)>,
    repeat_timers: Timers<u64>,
    /// The latest send time of an answered request.
    answered_until: Option<Instant>,
    /// The time of the timer's last repeat, and their number since the last reply.
    silence: Option<(Instant, u32)>,
}

impl RepeatScheduler {
    pub(super) fn record_request(&mut self, now: Instant, id: u64, timeout: Duration) {
        self.unrepeated.push_back(Request {
            id,
            sent_at: now,
            deadline: now + timeout,
            repeat_count: 0,
        });
    }

    /// Ignores a duplicate, and a reply to another kind of request.
    pub(super) fn record_reply(&mut self, id: u64) {
        let request = (self.unrepeated.pop_front_if(|oldest| oldest.id == id))
            .or_else(|| {
                let index = self.unrepeated.binary_search_by_key(&id, |request| request.id).ok()?;
                self.unrepeated.remove(index)
            })
            .or_else(|| {
                let (due_at, request) = self.repeated.remove(&id)?;
                self.repeat_timers.remove(due_at, id);
                Some(request)
            });
        if let Some(request) = request {
            self.answered_until = self.answered_until.max(Some(request.sent_at));
            self.silence = None;
        }
    }

    /// Returns the ID of a request to repeat now. `median` is the replica's median latency.
    pub(super) fn pop_due_request(&mut self, now: Instant, median: Duration) -> Option<u64> {
        while self.unrepeated.pop_front_if(|oldest| oldest.deadline <= now).is_some() {}
        let mut request = if self.get_first_repeat_time(median).is_some_and(|due_at| due_at <= now)
        {
            let request = self.unrepeated.pop_front()?;
            if !self.is_overtaken(&request) {
                self.silence = Some((now, self.silence.map_or(0, |(_, count)| count) + 1));
            }
            request
        } else {
            self.repeated.remove(&self.repeat_timers.pop_expired(now)?)?.1
        };
        let (id, due_at) = (request.id, now + compute_timeout(median, request.repeat_count));
        request.repeat_count += 1;
        if request.repeat_count < MAX_REPEAT_COUNT && due_at < request.deadline {
            self.repeat_timers.insert(due_at, id);
            self.repeated.insert(id, (due_at, request));
        }
        Some(id)
    }

    pub(super) fn get_next_timeout(&self, median: Duration) -> Option<Instant> {
        self.get_first_repeat_time(median)
            .into_iter()
            .chain(self.repeat_timers.get_next_timeout())
            .min()
    }

    fn get_first_repeat_time(&self, median: Duration) -> Option<Instant> {
        let oldest = self.unrepeated.front()?;
        if self.is_overtaken(oldest) {
            return Some(oldest.sent_at + median);
        }
        let overdue_at = oldest.sent_at + compute_timeout(median, 0);
        // A replica that answers nothing is busy or paused, and repeats would only add to its work.
        let backoff_ends_at = self
            .silence
            .map(|(repeated_at, count)| repeated_at + compute_timeout(median, count - 1));
        backoff_ends_at.max(Some(overdue_at))
    }

    fn is_overtaken(&self, request: &Request) -> bool {
        Some(request.sent_at) <= self.answered_until
    }
}

fn compute_timeout(median: Duration, backoff_count: u32) -> Duration {
    (median + (median / 4).max(MIN_TIMER_ALLOWANCE)) * (1 << backoff_count.min(MAX_REPEAT_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the times of each request and its reply in ms, at a median of 16 ms and so a timeout of
    /// 20 ms. Returns the time and the index of each repeat.
    fn list_repeats(requests: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let (origin, median) = (Instant::now(), Duration::from_millis(16));
        let (mut scheduler, mut repeats) = (RepeatScheduler::default(), Vec::new());
        for time_ms in 0..3000 {
            let now = origin + Duration::from_millis(time_ms);
            for (id, &(sent_ms, answered_ms)) in (0..).zip(requests) {
                if sent_ms == time_ms {
                    scheduler.record_request(now, id, Duration::from_secs(2));
                } else if answered_ms == time_ms {
                    scheduler.record_reply(id);
                }
            }
            let ids = std::iter::from_fn(|| scheduler.pop_due_request(now, median));
            repeats.extend(ids.map(|id| (time_ms, id)));
        }
        assert_eq!(scheduler.get_next_timeout(median), None);
        repeats
    }

    #[test]
    fn punctual_replies_in_any_order_are_not_repeated() {
        assert_eq!(list_repeats(&[(0, 16), (1, 10), (2, 21)]), []);
    }

    #[test]
    fn overtaken_reply_is_repeated_before_the_timer() {
        assert_eq!(list_repeats(&[(0, 33), (1, 17)]), [(17, 0)]);
    }

    #[test]
    fn unanswered_request_is_repeated_with_backoff_up_to_the_limit() {
        assert_eq!(list_repeats(&[(0, u64::MAX)]), [20, 40, 80, 160, 320].map(|time| (time, 0)));
    }

    #[test]
    fn paused_replica_is_not_asked_for_every_request() {
        let repeats = list_repeats(&[(0, 50); 100]);
        assert_eq!(repeats, [(20, 0), (40, 1), (40, 0)]);
    }
}
