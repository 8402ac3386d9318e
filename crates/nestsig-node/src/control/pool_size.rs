//! The target size of one child's nonce pool: a base-stock rule with paced growth.

use std::time::{Duration, Instant};

use super::estimators::RateEstimate;
use super::parameters::{MAX_POOL_SIZE, MIN_POOL_SIZE, POOL_GROWTH, POOL_HORIZON};

/// The parts of a pool's target size.
pub(crate) struct PoolTarget {
    /// For an idle node, and for work that is waiting.
    pub(crate) base: usize,
    /// For the expected requests.
    pub(crate) demand: usize,
}

#[derive(Debug, Default)]
pub(crate) struct PoolSize {
    /// Counts signing requests. Refills also replace withdrawn nonces, so pools that they sized
    /// would grow with every withdrawal.
    demand: RateEstimate,
    /// What the pool may hold beyond a fifth of its horizon. Filling whole pools at once, at every
    /// level, would delay the signing requests behind the refills.
    paced_size: f64,
    /// The number of nonces that the owner is waiting for.
    pub(crate) backlog: usize,
}

impl PoolSize {
    pub(crate) fn record_request(&mut self, now: Instant) {
        self.demand.record_events(now, 1);
        self.paced_size = (self.paced_size + POOL_GROWTH)
            .min(self.demand.get_rate(now) * POOL_HORIZON.as_secs_f64());
    }

    pub(crate) fn record_withdrawal(&mut self) {
        self.paced_size = 0.0;
    }

    pub(crate) fn is_in_use(&self, now: Instant) -> bool {
        self.demand.get_rate(now) >= 1.0
    }

    /// `round_trip` leaves out queuing, which would enlarge the pools exactly when the signers have
    /// no time to fill them.
    pub(crate) fn compute_target(&self, now: Instant, round_trip: Duration) -> PoolTarget {
        let rate = self.demand.get_rate(now);
        let stock = rate * POOL_HORIZON.as_secs_f64();
        // A signer holds the nonces of the pools at every level above it, so distance counts only so far.
        let in_transit = rate * 2.0 * round_trip.min(POOL_HORIZON).as_secs_f64();
        let demand = stock.min(stock / 5.0 + self.paced_size) + in_transit;
        PoolTarget {
            base: MIN_POOL_SIZE + self.backlog.min(MAX_POOL_SIZE / 8),
            demand: (demand as usize).min(MAX_POOL_SIZE),
        }
    }
}
