//! Limits the concurrent calls to a service whose queue has made calls time out, such as an approver.
//!
//! A call's timeout includes the service's queue, so beyond some concurrency every call fails while the
//! service works at its capacity. As in TCP, a timeout halves the limit, and answers raise it again.

use std::time::{Duration, Instant};

/// The limit ends this long after the latest timeout that lowered it.
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// The growth of the limit for each answer that took over a third of its timeout. A faster one adds 1.
const SLOW_GROWTH: f64 = 0.125;

#[derive(Default)]
pub(crate) struct ConcurrencyLimit {
    /// The number of concurrent calls, and when it was last lowered.
    limit: Option<(f64, Instant)>,
    /// The latest start time of an answered call.
    answered_until: Option<Instant>,
}

impl ConcurrencyLimit {
    /// Returns whether a call may start beside `active_count` others.
    pub(crate) fn admits_call(&mut self, now: Instant, active_count: usize) -> bool {
        self.limit.take_if(|(_, lowered_at)| *lowered_at + LIMIT_LIFETIME <= now);
        self.limit.is_none_or(|(limit, _)| active_count < limit as usize)
    }

    /// Notes an answer at `now` to a call that had until `deadline`, and was one of `demand_count` that are
    /// active or waiting.
    pub(crate) fn record_answer(
        &mut self,
        now: Instant,
        started_at: Instant,
        deadline: Instant,
        demand_count: usize,
    ) {
        self.answered_until = self.answered_until.max(Some(started_at));
        if let Some((limit, _)) =
            self.limit.as_mut().filter(|(limit, _)| demand_count as f64 >= *limit)
        {
            *limit += if 3 * (now - started_at) < deadline - started_at {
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
            self.limit = Some(((active_count / 2).max(1) as f64, now));
        }
    }

    /// Returns when the limit ends.
    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.limit.map(|(_, lowered_at)| lowered_at + LIMIT_LIFETIME)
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
            while calls.len() < remaining_count && limit.admits_call(now, calls.len()) {
                let idle_at = idle_times.iter_mut().min().unwrap();
                let answered_at = now.max(*idle_at) + Duration::from_millis(300);
                if *idle_at < now + TIMEOUT {
                    *idle_at = answered_at;
                }
                calls.push((now, answered_at));
            }
            now += Duration::from_millis(10);
            let active_count = calls.len();
            calls.retain(|&(started_at, answered_at)| {
                let deadline = started_at + TIMEOUT;
                if deadline <= now {
                    limit.record_timeout(now, started_at, active_count);
                } else if answered_at <= now {
                    limit.record_answer(now, started_at, deadline, remaining_count);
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
    fn overtaken_call_sets_no_limit_and_a_limit_ends() {
        let (mut limit, now) = (ConcurrencyLimit::default(), Instant::now());
        limit.record_answer(now + TIMEOUT / 2, now + TIMEOUT / 4, now + 2 * TIMEOUT, 8);
        limit.record_timeout(now + TIMEOUT, now, 8);
        assert!(limit.admits_call(now + TIMEOUT, 1000));
        limit.record_timeout(now + 2 * TIMEOUT, now + TIMEOUT, 8);
        assert_eq!([3, 4].map(|count| limit.admits_call(now + 2 * TIMEOUT, count)), [true, false]);
        assert!(limit.admits_call(now + 2 * TIMEOUT + LIMIT_LIFETIME, 1000));
    }
}
