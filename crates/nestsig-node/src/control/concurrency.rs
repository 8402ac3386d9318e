//! Limits the concurrent calls to a service whose queue has made calls time out, such as an approver.
//!
//! A call's timeout includes the service's queue, so beyond some concurrency every call fails while the
//! service works at its capacity. As in TCP, a timeout halves the limit, and answers raise it again.
//!
//! A stall or a slow decision also causes timeouts, and the limit must not outlast those. The first answer after
//! a stall restores the earlier concurrency, and calls that hold every slot do not prevent a periodic probe.
//! Only a service that answers other calls while one times out has shown a queue. Any other limit grows at the
//! full rate, and ends with the backlog.

use std::time::{Duration, Instant};

/// The limit ends this long after the latest timeout that lowered it.
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// The growth of the limit for each answer that took over a third of its timeout. A faster one adds 1.
const SLOW_GROWTH: f64 = 0.125;

/// The shortest interval between probes, which are calls above the limit.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// This many halvings without an answer between them indicate a stall.
const STALL_HALVING_COUNT: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) struct CallStart {
    pub started_at: Instant,
    /// The number of calls that were active at `started_at`, including this one.
    pub concurrency: usize,
}

#[derive(Default)]
pub(crate) struct ConcurrencyLimit {
    /// The number of concurrent calls, and when it was last lowered.
    limit: Option<(f64, Instant)>,
    /// The latest start time of an answered call.
    answered_until: Option<Instant>,
    last_answered_at: Option<Instant>,
    /// Whether a timeout since the start of `limit` has shown a queue.
    has_queue: bool,
    last_answer_concurrency: usize,
    last_answer_latency: Duration,
    /// The halvings since the latest answer.
    halving_count: u32,
    probe_at: Option<Instant>,
}

impl ConcurrencyLimit {
    /// Admits a call beside `active_count` others, unless it must wait.
    pub(crate) fn admit_call(&mut self, now: Instant, active_count: usize) -> bool {
        self.limit.take_if(|(_, lowered_at)| *lowered_at + LIMIT_LIFETIME <= now);
        let is_admitted = self.limit.is_none_or(|(limit, _)| active_count < limit as usize)
            || self.probe_at.is_none_or(|probe_at| probe_at <= now);
        if is_admitted {
            self.probe_at = Some(now + MIN_PROBE_INTERVAL.max(2 * self.last_answer_latency));
        }
        is_admitted
    }

    /// Notes an answer at `now` to a call that had until `deadline`, and was one of `demand_count` that are
    /// active or waiting.
    pub(crate) fn record_answer(
        &mut self,
        now: Instant,
        CallStart { started_at, concurrency }: CallStart,
        deadline: Instant,
        demand_count: usize,
    ) {
        if let Some((limit, lowered_at)) = &mut self.limit {
            if self.halving_count >= STALL_HALVING_COUNT {
                *limit = limit.max(self.last_answer_concurrency as f64);
            }
            if *lowered_at <= started_at {
                *limit = limit.max(concurrency as f64);
            }
        }
        self.limit.take_if(|(limit, _)| !self.has_queue && demand_count as f64 <= *limit);
        self.halving_count = 0;
        self.last_answered_at = Some(now);
        self.last_answer_concurrency = concurrency;
        self.last_answer_latency = now - started_at;
        self.answered_until = self.answered_until.max(Some(started_at));
        if let Some((limit, _)) =
            self.limit.as_mut().filter(|(limit, _)| demand_count as f64 >= *limit)
        {
            *limit += if !self.has_queue || 3 * (now - started_at) < deadline - started_at {
                1.0
            } else {
                SLOW_GROWTH.max(limit.recip())
            };
        }
    }

    /// Notes the timeout of one of `active_count` calls. A call that a later one has overtaken was in no queue.
    pub(crate) fn record_timeout(
        &mut self,
        now: Instant,
        started_at: Instant,
        active_count: usize,
    ) {
        if self.answered_until <= Some(started_at)
            && self.limit.is_none_or(|(_, lowered_at)| lowered_at <= started_at)
        {
            let was_answering = self.last_answered_at > Some(started_at + (now - started_at) / 2);
            self.has_queue = was_answering || (self.has_queue && self.limit.is_some());
            self.limit = Some(((active_count / 2).max(1) as f64, now));
            self.halving_count = self.halving_count.saturating_add(1);
        }
    }

    /// Returns when a waiting call is admitted even if no active call ends.
    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        let (_, lowered_at) = self.limit?;
        Some(self.probe_at?.min(lowered_at + LIMIT_LIFETIME))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(500);

    /// Returns how long a service with `worker_count` workers takes to answer 100 requests in time. Each
    /// takes it 300 ms, also if its call has timed out while a worker had it.
    fn run_burst(worker_count: usize) -> Duration {
        let (mut limit, origin, mut remaining_count) =
            (ConcurrencyLimit::default(), Instant::now(), 100);
        let (mut now, mut idle_times, mut calls) = (origin, vec![origin; worker_count], Vec::new());
        while remaining_count > 0 && now - origin < 1000 * TIMEOUT {
            while calls.len() < remaining_count && limit.admit_call(now, calls.len()) {
                let idle_at = idle_times.iter_mut().min().unwrap();
                let answered_at = now.max(*idle_at) + Duration::from_millis(300);
                if *idle_at < now + TIMEOUT {
                    *idle_at = answered_at;
                }
                calls.push((
                    CallStart { started_at: now, concurrency: calls.len() + 1 },
                    answered_at,
                ));
            }
            now += Duration::from_millis(10);
            let active_count = calls.len();
            calls.retain(|&(start @ CallStart { started_at, .. }, answered_at)| {
                let deadline = started_at + TIMEOUT;
                if deadline <= now {
                    limit.record_timeout(now, started_at, active_count);
                } else if answered_at <= now {
                    limit.record_answer(now, start, deadline, remaining_count);
                    remaining_count -= 1;
                }
                now < deadline.min(answered_at)
            });
        }
        now - origin
    }

    #[test]
    fn burst_gets_a_third_of_the_capacity_of_a_service_that_is_nearly_too_slow() {
        for worker_count in [1, 10, 40] {
            let (duration, min_duration) =
                (run_burst(worker_count), Duration::from_secs(30) / worker_count as u32);
            assert!(duration < 3 * min_duration, "{worker_count} workers took {duration:?}");
        }
    }

    #[test]
    fn first_answer_after_a_stall_restores_the_concurrency() {
        let (mut limit, mut now) = (ConcurrencyLimit::default(), Instant::now());
        let answer_call = |limit: &mut ConcurrencyLimit, started_at, concurrency| {
            let start = CallStart { started_at, concurrency };
            limit.record_answer(started_at + TIMEOUT / 2, start, started_at + TIMEOUT, 64);
        };
        answer_call(&mut limit, now, 32);
        for active_count in [32, 16, 8, 4, 2] {
            limit.record_timeout(now + TIMEOUT, now, active_count);
            now += TIMEOUT;
        }
        assert_eq!([0, 1].map(|count| limit.admit_call(now, count)), [true, false]);
        answer_call(&mut limit, now, 1);
        assert_eq!([32, 33].map(|count| limit.admit_call(now + TIMEOUT / 2, count)), [true, false]);
    }

    #[test]
    fn limit_outlasts_its_backlog_only_if_the_service_was_answering() {
        for was_answering in [false, true] {
            let (mut limit, origin) = (ConcurrencyLimit::default(), Instant::now());
            let answer_call = |limit: &mut ConcurrencyLimit, started_at| {
                let start = CallStart { started_at, concurrency: 1 };
                limit.record_answer(started_at + TIMEOUT * 3 / 4, start, started_at + TIMEOUT, 1);
            };
            answer_call(&mut limit, origin);
            let started_at = if was_answering { origin } else { origin + TIMEOUT };
            limit.record_timeout(started_at + TIMEOUT, started_at, 3);
            answer_call(&mut limit, started_at + TIMEOUT);
            let now = started_at + 2 * TIMEOUT;
            assert_eq!([0, 20].map(|count| limit.admit_call(now, count)), [true, !was_answering]);
        }
    }

    #[test]
    fn answered_probe_raises_the_limit_above_the_undecided_calls() {
        let (mut limit, origin) = (ConcurrencyLimit::default(), Instant::now());
        limit.record_timeout(origin + TIMEOUT, origin, 1);
        assert_eq!([0, 20].map(|count| limit.admit_call(origin + TIMEOUT, count)), [true, false]);
        let now = origin + TIMEOUT + MIN_PROBE_INTERVAL;
        assert_eq!(limit.get_next_timeout(), Some(now));
        assert_eq!([20, 21].map(|count| limit.admit_call(now, count)), [true, false]);
        limit.record_answer(now, CallStart { started_at: now, concurrency: 21 }, now + TIMEOUT, 21);
        assert!(limit.admit_call(now, 21));
    }

    #[test]
    fn overtaken_call_sets_no_limit_and_a_limit_ends() {
        let (mut limit, now) = (ConcurrencyLimit::default(), Instant::now());
        let start = CallStart { started_at: now + TIMEOUT / 4, concurrency: 8 };
        limit.record_answer(now + TIMEOUT / 2, start, now + 2 * TIMEOUT, 8);
        limit.record_timeout(now + TIMEOUT, now, 8);
        assert!(limit.admit_call(now + TIMEOUT, 1000));
        limit.record_timeout(now + 2 * TIMEOUT, now + TIMEOUT, 8);
        assert_eq!([3, 4].map(|count| limit.admit_call(now + 2 * TIMEOUT, count)), [true, false]);
        assert!(limit.admit_call(now + 2 * TIMEOUT + LIMIT_LIFETIME, 1000));
    }
}
