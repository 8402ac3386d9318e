//! Divides the load of a child among its equally healthy replicas.
//!
//! A batch whose nonces come from two replicas splits in two, and each part costs nearly as much as the whole. A child
//! therefore has only as many [`Stripe`]s as its load needs, one for each of its first replicas. A group's replica that serves a
//! stripe uses the same part of each child's replicas, for pooled and reserved nonces alike, so a batch does not split again.
//! See `journal/replica-choice.md`.

use std::time::{Duration, Instant};

use nestsig_wire::Stripe;
use nestsig_wire::machine::PeerId;

use super::capacities::{Capacities, ReplicaLoad};
use super::estimators::LatencyEstimate;

/// The requests per second that justify a stripe. Its part of a batch then has about 100 requests.
const MIN_STRIPE_RATE: f64 = 8000.0;
/// An existing stripe ends only below this part of that rate.
const STRIPE_RETENTION_RATIO: f64 = 0.75;
/// A refill that several replicas share is divided into parts of at most this many nonces.
const MAX_PART_SIZE: usize = 32;
/// A replica's share is inversely proportional to its latency plus this. A choice takes effect only when its nonce leaves the
/// pool, so shares that follow the latency alone oscillate.
const SHARE_DAMPING: Duration = Duration::from_millis(100);
/// The pooled nonces that an unused replica issues now and then, so that its latency and its faults are known.
const SAMPLE_SIZE: usize = 32;
/// The nonces before the first sample. That interval doubles until it lasts [`MAX_SAMPLE_INTERVAL`].
const MIN_SAMPLE_INTERVAL_COUNT: usize = 512;
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// A replica is distant if its minimum latency exceeds twice that of another by this much.
const MIN_DISTANCE: Duration = Duration::from_millis(10);

/// Returns the length of the intersection of `a` and `b`, in units of `1 / (a.count * b.count)` of the load.
fn measure_overlap(a: Stripe, b: Stripe) -> u32 {
    let [a_start, b_start] = [(a, b), (b, a)].map(|(x, y)| u32::from(x.index) * u32::from(y.count));
    let end = (a_start + u32::from(b.count)).min(b_start + u32::from(a.count));
    end.saturating_sub(a_start.max(b_start))
}

/// A replica that gets a part of the owner's load.
#[derive(Debug)]
struct Share {
    peer: PeerId,
    stripe: Stripe,
    /// The nonces that it was asked for, each divided by its weight at that time.
    weighted_count: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Striping {
    /// The stripe that the owner serves.
    own_stripe: Stripe,
    /// The requests per second that the child gets in that stripe.
    rate: f64,
    /// The stripes that the child's rate justifies. It is 0 at a low rate.
    rate_stripe_count: u8,
    capacities: Capacities,
    /// Indexed by `is_reserved`, since a replica may be fit to issue only one kind of nonce.
    shares: [Vec<Share>; 2],
    sampling: Sampling,
}

impl Striping {
    /// Adapts the number of stripes. The owner serves `own_stripe`, in which the child gets `rate` requests per second.
    pub(crate) fn update_load<'a>(
        &mut self,
        now: Instant,
        own_stripe: Stripe,
        rate: f64,
        replicas: impl Iterator<Item = ReplicaLoad<'a>> + Clone,
    ) {
        (self.own_stripe, self.rate) = (own_stripe, rate);
        let total_rate = rate * f64::from(own_stripe.count);
        let count = total_rate / MIN_STRIPE_RATE;
        self.rate_stripe_count =
            self.rate_stripe_count.clamp(count as u8, (count / STRIPE_RETENTION_RATIO) as u8);
        // A sample may queue at a slow standby, and a replica with a long queue has lost its share.
        self.capacities.update_loads(now, rate, total_rate, replicas, |load| {
            let has_share = self.shares[0].iter().any(|share| share.peer == load.peer);
            load.in_flight_count > if has_share { 0 } else { SAMPLE_SIZE }
        });
    }

    /// Returns the stripe that `peer` serves for the owner.
    pub(crate) fn get_stripe(&self, peer: PeerId) -> Stripe {
        let share = self.shares[0].iter().find(|share| share.peer == peer);
        // The shares of an idle owner are out of date.
        let max_count = self.get_min_stripe_count() + self.capacities.count_replicas();
        let stripe = share.map(|share| share.stripe);
        stripe.filter(|stripe| usize::from(stripe.count) <= max_count).unwrap_or_default()
    }

    /// Returns among how many replicas the latest pooled nonces were divided.
    pub(crate) fn count_used_replicas(&self) -> usize {
        self.shares[0].len()
    }

    /// Chooses among `candidates`, which are in the configured order, for up to `max_count` nonces. Returns the replica and
    /// its number of nonces. A reserved nonce signs at any later time, so a sample of those would split many batches.
    pub(crate) fn select_replica<'a>(
        &mut self,
        candidates: impl Iterator<Item = (PeerId, &'a LatencyEstimate)> + Clone,
        max_count: usize,
        is_reserved: bool,
    ) -> Option<(PeerId, usize)> {
        let minimums = candidates.clone().map(|(_, latency)| latency.get_minimum());
        let nearest = minimums.filter(|minimum| !minimum.is_zero()).min().unwrap_or_default();
        // Reserved nonces would outlive a division that proves futile.
        let uses_capacities = !is_reserved || self.capacities.is_confirmed();
        let get_capacity = |peer| self.capacities.get_capacity(peer).filter(|_| uses_capacities);
        let uses_distant = uses_capacities && self.has_queued();
        // Each replica that has shown its limit adds the next one.
        let striped = (candidates.clone())
            .filter(|(_, latency)| {
                uses_distant || latency.get_minimum() < 2 * nearest + MIN_DISTANCE
            })
            .scan(self.get_min_stripe_count(), |missing_count, (peer, latency)| {
                let is_needed = *missing_count > 0;
                *missing_count -= usize::from(is_needed && get_capacity(peer).is_none());
                is_needed.then_some((peer, latency))
            })
            .take(u8::MAX.into());
        let stripe_count = striped.clone().count() as u8;
        // At a rate with several stripes, a queue is more often a busy moment than a replica's capacity.
        let is_low_rate = self.rate_stripe_count < 2;
        let (own_stripe, rate) = (self.own_stripe, self.rate.max(1.0));
        let used = (0..stripe_count).zip(striped).filter_map(|(index, (peer, latency))| {
            let stripe = Stripe { index, count: stripe_count };
            let overlap = measure_overlap(stripe, own_stripe);
            // A replica that has shown no limit may be able to serve the whole rate.
            let capacity = get_capacity(peer).filter(|_| is_low_rate).unwrap_or(rate);
            let speed = capacity / (latency.get_median() + SHARE_DAMPING).as_secs_f64();
            (overlap > 0).then_some((peer, stripe, f64::from(overlap) * speed))
        });
        let peers = candidates.map(|(peer, _)| peer);
        let unused = peers.filter(|peer| used.clone().all(|(other, ..)| other != *peer));
        if !is_reserved && let Some(sample) = self.sampling.select_sample(unused, rate, max_count) {
            return Some(sample);
        }
        let (peer, count) =
            select_share(&mut self.shares[usize::from(is_reserved)], used, max_count)?;
        self.sampling.total_count += if is_reserved { 0 } else { count };
        Some((peer, count))
    }

    /// Returns whether a replica has had a lasting queue at about the present rate.
    pub(crate) fn has_queued(&self) -> bool {
        self.capacities.count_replicas() > 0
    }

    fn get_min_stripe_count(&self) -> usize {
        self.rate_stripe_count.max(self.own_stripe.count).into()
    }
}

/// Gives the unused replicas a few nonces now and then.
#[derive(Debug, Default)]
struct Sampling {
    /// The pooled nonces of all shares,
    total_count: usize,
    /// and their number at the latest sample.
    sampled_at_count: usize,
    /// The requested nonces of the sample in progress, over all unused replicas.
    sample_count: usize,
}

impl Sampling {
    /// While a sample is due, returns one of `unused` and its part of `max_count`.
    fn select_sample(
        &mut self,
        mut unused: impl Iterator<Item = PeerId>,
        rate: f64,
        max_count: usize,
    ) -> Option<(PeerId, usize)> {
        let interval_count = ((rate * MAX_SAMPLE_INTERVAL.as_secs_f64()) as usize)
            .min(self.sampled_at_count)
            .max(MIN_SAMPLE_INTERVAL_COUNT);
        if self.total_count < self.sampled_at_count + interval_count {
            return None;
        }
        let Some(peer) = unused.nth(self.sample_count / SAMPLE_SIZE) else {
            (self.sampled_at_count, self.sample_count) = (self.total_count, 0);
            return None;
        };
        let count = max_count.min(SAMPLE_SIZE - self.sample_count % SAMPLE_SIZE);
        self.sample_count += count;
        Some((peer, count))
    }
}

/// Divides nonces among the `used` replicas by their weights, as in stride scheduling.
fn select_share(
    shares: &mut Vec<Share>,
    used: impl Iterator<Item = (PeerId, Stripe, f64)> + Clone,
    max_count: usize,
) -> Option<(PeerId, usize)> {
    let assignments = used.clone().map(|(peer, stripe, _)| (peer, stripe));
    if !assignments.clone().eq(shares.iter().map(|share| (share.peer, share.stripe))) {
        shares.clear();
        shares.extend(assignments.map(|(peer, stripe)| Share {
            peer,
            stripe,
            weighted_count: 0.0,
        }));
    }
    let count = if shares.len() > 1 { max_count.min(MAX_PART_SIZE) } else { max_count };
    let (weighted_count, share) = (shares.iter_mut().zip(used))
        .map(|(share, (.., weight))| (share.weighted_count + count as f64 / weight, share))
        .min_by(|(a, _), (b, _)| a.total_cmp(b))?;
    share.weighted_count = weighted_count;
    Some((share.peer, count))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE_LOAD: Stripe = Stripe { index: 0, count: 1 };
    /// The minimum and median latency in ms of a replica without a queue.
    const IDLE: (u64, u64) = (3, 5);

    /// Returns the percentage that each replica issues of the nonces for 2 s at `rate`.
    fn measure_shares<const N: usize>(
        striping: &mut Striping,
        own_stripe: Stripe,
        rate: usize,
        latencies_ms: [(u64, u64); N],
        is_reserved: bool,
    ) -> [usize; N] {
        let latencies = latencies_ms.map(|(minimum_ms, median_ms)| {
            let mut latency = LatencyEstimate::default();
            (0..500).for_each(|_| latency.record_sample(Duration::from_millis(median_ms)));
            for sample_ms in [minimum_ms, median_ms] {
                latency.record_sample(Duration::from_millis(sample_ms));
            }
            latency
        });
        let (origin, mut counts) = (Instant::now(), [0; N]);
        // The first second is not counted.
        for step in 0..300 {
            let now = origin + step * Duration::from_millis(10);
            let replicas = (0..).zip(&latencies).map(|(index, latency)| ReplicaLoad {
                peer: PeerId(index),
                latency,
                in_flight_count: 1,
                delivery_rate: (rate / N) as f64,
            });
            striping.update_load(now, own_stripe, rate as f64, replicas);
            for kind in [false, true] {
                let mut missing_count = rate / 100;
                while missing_count > 0 {
                    let candidates = (0..).map(PeerId).zip(&latencies);
                    let max_count = if kind { 1 } else { missing_count };
                    let (peer, count) =
                        striping.select_replica(candidates, max_count, kind).unwrap();
                    counts[peer.0 as usize] +=
                        if step >= 100 && kind == is_reserved { count } else { 0 };
                    missing_count -= count;
                }
            }
        }
        counts.map(|count| (100 * count + rate) / (2 * rate))
    }

    #[test]
    fn first_replica_issues_all_nonces_but_a_few_pooled_ones() {
        let shares = [false, true].map(|is_reserved| {
            let latencies = [IDLE, (2, 4)];
            measure_shares(&mut Striping::default(), WHOLE_LOAD, 2000, latencies, is_reserved)
        });
        assert_eq!(shares, [[98, 2], [100, 0]]);
    }

    #[test]
    fn distant_replica_gets_no_stripe() {
        let latencies = [(80, 82), IDLE, IDLE];
        let shares = measure_shares(&mut Striping::default(), WHOLE_LOAD, 40_000, latencies, true);
        assert_eq!(shares, [0, 50, 50]);
    }

    #[test]
    fn stripes_follow_the_rate_with_hysteresis() {
        let striping = &mut Striping::default();
        for (rate, expected) in [
            (15_000, [100, 0, 0, 0]),
            (16_000, [50, 50, 0, 0]),
            (100_000, [25; 4]),
            (13_000, [50, 50, 0, 0]),
            (11_000, [100, 0, 0, 0]),
        ] {
            let shares = measure_shares(striping, WHOLE_LOAD, rate, [IDLE; 4], true);
            assert_eq!(shares, expected, "{rate}/s");
        }
    }

    #[test]
    fn stripe_uses_only_the_same_part_of_the_replicas() {
        for (index, count, rate, expected) in [
            (1, 2, 100, [0, 100, 0, 0]),
            (1, 2, 50_000, [0, 0, 50, 50]),
            (1, 3, 33_000, [0, 50, 50, 0]),
            (2, 3, 33_000, [0, 0, 25, 75]),
            (2, 4, 25_000, [0, 0, 100, 0]),
            (7, 8, 12_000, [0, 0, 0, 100]),
        ] {
            let (striping, stripe) = (&mut Striping::default(), Stripe { index, count });
            assert_eq!(
                measure_shares(striping, stripe, rate, [IDLE; 4], true),
                expected,
                "{stripe:?}"
            );
        }
    }

    #[test]
    fn queue_adds_the_next_replica_with_a_share_by_capacity_and_latency() {
        for (rate, medians_ms, expected) in [
            (3000, [200, 5, 5], [10, 90, 0]),
            (3000, [5, 200, 5], [99, 0, 0]),
            (20_000, [90, 5, 5], [36, 64, 0]),
        ] {
            let (striping, latencies) =
                (&mut Striping::default(), medians_ms.map(|median_ms| (3, median_ms)));
            let shares = measure_shares(striping, WHOLE_LOAD, rate, latencies, false);
            let is_near = shares.iter().zip(expected).all(|(a, b)| a.abs_diff(b) <= 1);
            assert!(is_near, "expected {expected:?} at {rate}/s, got {shares:?}");
        }
    }
}
