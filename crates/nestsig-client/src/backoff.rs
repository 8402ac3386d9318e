//! Exponential backoff with full jitter, so that clients do not return to a coordinator together.

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// A tenth of the default timeout, which leaves a call several tries.
pub(crate) const MAX_BACKOFF: Duration = Duration::from_millis(200);
/// The number of consecutive failures after which the upper bound is [`MAX_BACKOFF`].
const DOUBLING_COUNT: u32 = 3;

pub(crate) struct Backoff {
    rng: SmallRng,
    upper_bound: Duration,
    ends_at: Option<Instant>,
}

impl Backoff {
    pub(crate) fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), upper_bound: Duration::ZERO, ends_at: None }
    }

    /// Returns the end of a uniformly random delay. Its upper bound doubles if the failure follows
    /// the previous delay within [`MAX_BACKOFF`].
    pub(crate) fn record_failure(&mut self, now: Instant) -> Instant {
        self.upper_bound = match self.ends_at {
            Some(ends_at) if now < ends_at + MAX_BACKOFF => MAX_BACKOFF.min(2 * self.upper_bound),
            _ => MAX_BACKOFF / (1 << DOUBLING_COUNT),
        };
        *self.ends_at.insert(now + self.upper_bound.mul_f64(self.rng.random()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_cover_a_range_that_doubles_and_resets() {
        let now = Instant::now();
        let mut backoffs: Vec<_> = (0..200).map(Backoff::new).collect();
        for (elapsed_s, bound_ms) in [(0, 25), (0, 50), (0, 100), (0, 200), (0, 200), (1, 25)] {
            let (now, bound) =
                (now + Duration::from_secs(elapsed_s), Duration::from_millis(bound_ms));
            let mut delays: Vec<_> =
                backoffs.iter_mut().map(|backoff| backoff.record_failure(now) - now).collect();
            delays.sort();
            assert!(delays[0] < bound / 10 && (bound * 9 / 10..=bound).contains(&delays[199]));
        }
    }
}
