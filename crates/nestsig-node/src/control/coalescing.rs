//! Decides when a group verifies the sums that it has collected.
//!
//! A verification, and the frames that carry its result to the root, cost nearly as much for one sum as
//! for a batch. A sum that is already very late therefore waits for the next batch.

use std::time::{Duration, Instant};

use super::estimators::RateEstimate;

/// A sum that took this many times the usual latency is a straggler.
const STRAGGLER_FACTOR: u32 = 4;
/// A straggler waits for this part of the time that it took.
const STRAGGLER_WAIT_DIVISOR: u32 = 16;
/// It waits only if this many other sums are expected meanwhile.
const MIN_EXPECTED_COUNT: f64 = 8.0;

#[derive(Debug, Default)]
pub(crate) struct Coalescing {
    rate: RateEstimate,
    /// The earliest time at which a collected sum is due.
    due_at: Option<Instant>,
}

impl Coalescing {
    /// Notes a sum that took `duration`, where `latency` is usual, and that has `remaining` time.
    pub(crate) fn record_sum(
        &mut self,
        now: Instant,
        duration: Duration,
        latency: Duration,
        remaining: Duration,
    ) {
        self.rate.record_events(now, 1);
        let mut due_at = now;
        if duration > STRAGGLER_FACTOR * latency {
            let wait = duration.min(remaining) / STRAGGLER_WAIT_DIVISOR;
            if self.rate.get_rate(now) * wait.as_secs_f64() >= MIN_EXPECTED_COUNT {
                due_at += wait;
            }
        }
        self.due_at = Some(self.due_at.unwrap_or(due_at).min(due_at));
    }

    /// Returns whether to verify the collected sums now.
    pub(crate) fn take_batch(&mut self, now: Instant) -> bool {
        self.due_at.take_if(|due_at| *due_at <= now).is_some()
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.due_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(5);
    const REMAINING: Duration = Duration::from_secs(1);

    #[test]
    fn straggler_waits_for_the_next_batch_only_under_load() {
        for (earlier_count, expected_ms) in [(10, 0), (1000, 16)] {
            let (now, mut coalescing) = (Instant::now(), Coalescing::default());
            (0..earlier_count)
                .for_each(|_| coalescing.record_sum(now, LATENCY, LATENCY, REMAINING));
            assert!(coalescing.take_batch(now));
            coalescing.record_sum(now, Duration::from_millis(256), LATENCY, REMAINING);
            assert_eq!(
                coalescing.get_next_timeout(),
                Some(now + Duration::from_millis(expected_ms))
            );
            coalescing.record_sum(now, LATENCY, LATENCY, REMAINING);
            assert!(coalescing.take_batch(now));
        }
    }
}
