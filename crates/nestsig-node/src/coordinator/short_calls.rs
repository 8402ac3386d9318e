//! Early rejection of calls with a short timeout.
//!
//! Under overload these expire before their latency exceeds the target of the
//! [admission limit](super::admission), so that limit would admit a queue in which all of them
//! expire. Their own limit therefore follows expiries, as a congestion window follows losses.

use std::time::{Duration, Instant};

use super::admission::{MAX_LIMIT, MIN_LIMIT};
use super::call::{CallError, ErrorCode};
use crate::report::Reason;

/// The admission limit suffices from this timeout on.
pub(super) const SHORT_TIMEOUT_BOUND: Duration = Duration::from_secs(1);
const WINDOW: Duration = Duration::from_millis(250);
/// A window lowers the limit if it has fewer other answers than this per expiry.
const MIN_ANSWERS_PER_EXPIRY: usize = 9;
const GROWTH_PER_WINDOW: f64 = 1.05;

pub(super) struct ShortCallLimit {
    /// The number of calls in the signing stage at which a short call is rejected.
    limit: f64,
    window_started_at: Option<Instant>,
    expiry_count: usize,
    other_answer_count: usize,
}

impl Default for ShortCallLimit {
    fn default() -> Self {
        Self { limit: MAX_LIMIT, window_started_at: None, expiry_count: 0, other_answer_count: 0 }
    }
}

impl ShortCallLimit {
    /// Counts the answer to an admitted short call.
    pub(super) fn record_answer(&mut self, error: Option<&CallError>) {
        let is_expiry = error.is_some_and(|error| {
            error.code == ErrorCode::OutcomeUnknown
                || error.culprits.iter().any(|culprit| culprit.reason == Reason::Timeout.as_str())
        });
        self.expiry_count += usize::from(is_expiry);
        self.other_answer_count += usize::from(!is_expiry);
    }

    /// Decides on a short call that would wait behind `signing_count` calls.
    pub(super) fn admit_call(
        &mut self,
        now: Instant,
        signing_count: usize,
    ) -> Result<(), CallError> {
        let elapsed = now - *self.window_started_at.get_or_insert(now);
        if elapsed >= WINDOW {
            // Expiries before an idle period say nothing about the present load.
            let is_congested = elapsed < 2 * WINDOW
                && self.expiry_count * MIN_ANSWERS_PER_EXPIRY > self.other_answer_count
                && signing_count as f64 >= MIN_LIMIT;
            let limit = if is_congested {
                self.limit.min(signing_count as f64) / 2.0
            } else {
                self.limit * GROWTH_PER_WINDOW.powf(elapsed.div_duration_f64(WINDOW))
            };
            let limit = limit.clamp(MIN_LIMIT, MAX_LIMIT);
            *self = Self { limit, window_started_at: Some(now), ..Self::default() };
        }
        if (signing_count as f64) < self.limit {
            return Ok(());
        }
        let message = format!(
            "{signing_count} calls are waiting for the signers, which is the current limit for a timeout_ms below {}",
            SHORT_TIMEOUT_BOUND.as_millis()
        );
        Err(CallError::new(ErrorCode::Overloaded, message))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Feeds a FIFO server that also spends time on expired calls for 20 s. Returns how many calls
    /// it completed in time and how many were rejected.
    fn run_server(offered_per_ms: usize, capacity_per_ms: usize) -> (usize, usize) {
        let (mut limit, mut queue, mut now) =
            (ShortCallLimit::default(), VecDeque::new(), Instant::now());
        let (mut completed_count, mut rejected_count, mut expired_count) = (0, 0, 0);
        let expiry = CallError::new(ErrorCode::OutcomeUnknown, "");
        for _ in 0..20_000 {
            now += Duration::from_millis(1);
            for _ in 0..offered_per_ms {
                match limit.admit_call(now, queue.len()) {
                    Ok(()) => queue.push_back(now + Duration::from_millis(300)),
                    Err(_) => rejected_count += 1,
                }
            }
            while queue.pop_front_if(|deadline| *deadline <= now).is_some() {
                limit.record_answer(Some(&expiry));
                expired_count += 1;
            }
            let wasted_count = capacity_per_ms.min(expired_count);
            expired_count -= wasted_count;
            for _ in queue.drain(..queue.len().min(capacity_per_ms - wasted_count)) {
                limit.record_answer(None);
                completed_count += 1;
            }
        }
        (completed_count, rejected_count)
    }

    #[test]
    fn overload_keeps_most_of_the_throughput() {
        for capacity_per_ms in [2, 10] {
            let (completed_count, _) = run_server(2 * capacity_per_ms, capacity_per_ms);
            assert!(
                completed_count > 15_000 * capacity_per_ms,
                "{capacity_per_ms}: {completed_count}"
            );
        }
    }

    #[test]
    fn load_within_the_capacity_causes_no_rejection() {
        assert_eq!(run_server(10, 10), (200_000, 0));
    }
}
