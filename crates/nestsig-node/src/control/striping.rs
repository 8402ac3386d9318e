//! Divides the load of a child among its equally healthy replicas.
//!
//! A batch whose nonces come from two replicas splits in two, and each part costs nearly as much as the whole. A child
//! therefore has only as many [`Stripe`]s as its load needs, one for each of its first replicas. A group's replica that serves a
//! stripe uses the same part of each child's replicas, for pooled and reserved nonces alike, so a batch does not split again.
//! What a slow replica [sheds](Shedding) goes to its siblings. See `journal/replica-choice.md`.
//!
//! With one stripe, every parent uses the first replica in `addresses` that is not far more distant than another. That
//! replica also issues all reservations, unless it is cordoned, misses a heartbeat, has recently failed to reserve one,
//! or cannot share them while another can. After a timeout it must also be healthy again. Pools hand out their newest
//! nonces first, so a change of the shares takes effect in a few round trips.

use std::iter::zip;
use std::time::{Duration, Instant};

use nestsig_wire::Stripe;
use nestsig_wire::machine::PeerId;

use super::shedding::{ReplicaLoad, Shedding};

/// The requests per second that justify a stripe. Its part of a batch then has about 100 requests.
const MIN_STRIPE_RATE: f64 = 8000.0;
/// An existing stripe ends only below this part of that rate.
const STRIPE_RETENTION_RATIO: f64 = 0.75;
/// A refill that several replicas share is divided into parts of at most this many nonces.
const MAX_PART_SIZE: usize = 32;
/// With one stripe, the delay that counts as a queue, for each request per second. At a high rate, a replica that lacks
/// capacity soon has a long queue.
const QUEUE_DELAY_PER_RATE: Duration = Duration::from_micros(25);
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Fewer waiting requests are no queue.
const MIN_QUEUE_LENGTH: f64 = 16.0;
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

/// A replica that may be asked for nonces.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub(crate) peer: PeerId,
    pub(crate) min_latency: Duration,
    /// Whether it has no more signs of a fault than any sibling. Only such replicas get a stripe.
    pub(crate) is_working: bool,
    /// Whether it is as likely as any sibling to issue the nonces now.
    pub(crate) is_eligible: bool,
}

/// The part of the owner's load that a replica gets.
#[derive(Debug)]
struct Share {
    peer: PeerId,
    /// `None` if it gets only what others shed.
    stripe: Option<Stripe>,
    fraction: f64,
    /// The nonces that it was not yet asked for, of those that its fractions have added up to.
    deficit: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Striping {
    /// The stripe that the owner serves.
    own_stripe: Stripe,
    /// The requests per second that the child gets in that stripe.
    rate: f64,
    /// The stripes that the child's rate justifies. It is 0 at a low rate.
    rate_stripe_count: u8,
    updated_at: Option<Instant>,
    shedding: Shedding,
    /// Indexed by `is_reserved`, since a replica may be fit to issue only one kind of nonce.
    shares: [Vec<Share>; 2],
    sampling: Sampling,
}

impl Striping {
    /// Adapts the stripes and the shares. The owner serves `own_stripe`, in which the child gets `rate` requests per second.
    /// New sessions ask for `demand_rate`, which exceeds that while too few stripes limit it.
    pub(crate) fn update_load<'a>(
        &mut self,
        now: Instant,
        own_stripe: Stripe,
        rate: f64,
        demand_rate: f64,
        replicas: impl Iterator<Item = ReplicaLoad<'a>> + Clone,
    ) {
        // The requests that the owner has started since have not changed its load yet.
        if self.updated_at.replace(now) == Some(now) {
            return;
        }
        (self.own_stripe, self.rate) = (own_stripe, rate.max(1.0));
        let count = rate.max(demand_rate) * f64::from(own_stripe.count) / MIN_STRIPE_RATE;
        self.rate_stripe_count =
            self.rate_stripe_count.clamp(count as u8, (count / STRIPE_RETENTION_RATIO) as u8);
        // Small batches cost nearly twice as much when they split, so only a lasting queue justifies that.
        let min_queue_delay = (!self.is_striped()).then(|| {
            (QUEUE_DELAY_PER_RATE.mul_f64(rate).clamp(MIN_QUEUE_DELAY, MAX_QUEUE_DELAY))
                .max(Duration::from_secs_f64(MIN_QUEUE_LENGTH / self.rate))
        });
        self.shedding.update_loads(now, min_queue_delay, replicas);
    }

    /// Returns the stripe that `peer` serves for the owner.
    pub(crate) fn get_stripe(&self, peer: PeerId) -> Stripe {
        let stripe = self.find_share(peer).and_then(|share| share.stripe);
        // The shares of an idle owner are out of date.
        stripe.filter(|stripe| stripe.count <= self.count_stripes()).unwrap_or_default()
    }

    /// Returns the part of the latest pooled nonces that was due to `peer`.
    pub(crate) fn get_fraction(&self, peer: PeerId) -> f64 {
        self.find_share(peer).map_or(0.0, |share| share.fraction)
    }

    /// Returns how many replicas had a stripe of the latest pooled nonces.
    pub(crate) fn count_used_stripes(&self) -> usize {
        self.shares[0].iter().filter(|share| share.stripe.is_some()).count()
    }

    /// Returns whether the child's load is high enough for several stripes.
    pub(crate) fn is_striped(&self) -> bool {
        self.count_stripes() > 1
    }

    /// Returns whether the shares follow the replicas' latencies.
    pub(crate) fn is_balancing(&self) -> bool {
        self.is_striped() || self.shedding.is_active()
    }

    /// Chooses among `candidates`, which are in the configured order, for up to `max_count` nonces. Returns the replica and
    /// its number of nonces. A reserved nonce signs at any later time, so a sample of those would split many batches.
    pub(crate) fn select_replica(
        &mut self,
        candidates: &[Candidate],
        max_count: usize,
        is_reserved: bool,
    ) -> Option<(PeerId, usize)> {
        self.update_shares(candidates, is_reserved);
        let shares = &mut self.shares[usize::from(is_reserved)];
        if !is_reserved {
            let unused = zip(candidates, &*shares)
                .filter(|(candidate, share)| candidate.is_eligible && share.fraction == 0.0);
            let unused = unused.map(|(candidate, _)| candidate.peer);
            if let Some(sample) = self.sampling.select_sample(unused, self.rate, max_count) {
                return Some(sample);
            }
        }
        let (peer, count) = select_share(shares, max_count)?;
        self.sampling.total_count += if is_reserved { 0 } else { count };
        Some((peer, count))
    }

    /// Gives each of `candidates` a share, in their order.
    fn update_shares(&mut self, candidates: &[Candidate], is_reserved: bool) {
        let (max_stripe_count, is_striped) = (self.count_stripes(), self.is_striped());
        let Self { own_stripe, shedding, shares, .. } = self;
        let own_stripe = *own_stripe;
        let shares = &mut shares[usize::from(is_reserved)];
        if !candidates.iter().map(|candidate| candidate.peer).eq(shares.iter().map(|x| x.peer)) {
            *shares = Vec::from_iter(candidates.iter().map(|candidate| Share {
                peer: candidate.peer,
                stripe: None,
                fraction: 0.0,
                deficit: 0.0,
            }));
        }
        let is_near = create_distance_filter(candidates.iter().filter(|other| other.is_working));
        let has_stripe = |candidate: &Candidate| candidate.is_working && is_near(candidate);
        let count = candidates.iter().filter(|candidate| has_stripe(candidate)).count();
        let count = count.min(max_stripe_count.into()) as u8;
        let mut stripes = (0..count).map(|index| Stripe { index, count });
        let get_retention = |candidate: &Candidate| match candidate.is_eligible {
            true => shedding.get_retention(candidate.peer, is_reserved),
            false => 0.0,
        };
        let (mut shed_fraction, mut max_latency) = (0.0, Duration::ZERO);
        for (candidate, share) in zip(candidates, &mut *shares) {
            let stripe = has_stripe(candidate).then(|| stripes.next()).flatten();
            share.stripe = stripe.filter(|stripe| measure_overlap(*stripe, own_stripe) > 0);
            share.fraction = 0.0;
            if let Some(stripe) = share.stripe {
                let fraction = f64::from(measure_overlap(stripe, own_stripe)) / f64::from(count);
                share.fraction = fraction * get_retention(candidate);
                shed_fraction += fraction - share.fraction;
                if candidate.is_eligible {
                    max_latency = max_latency.max(shedding.get_latency(candidate.peer));
                }
            }
        }
        // With one stripe, each further replica gets only what the previous one sheds.
        let is_near = create_distance_filter(candidates.iter().filter(|other| other.is_eligible));
        let is_spare = |candidate: &Candidate, share: &Share| {
            share.stripe.is_none()
                && candidate.is_eligible
                && (is_near(candidate) || candidate.min_latency < max_latency)
        };
        let spare_count = zip(candidates, &*shares).filter(|(x, share)| is_spare(x, share)).count();
        for (candidate, share) in zip(candidates, &mut *shares) {
            if is_spare(candidate, share) {
                share.fraction = shed_fraction * get_retention(candidate);
                if is_striped {
                    share.fraction /= spare_count as f64;
                } else {
                    shed_fraction -= share.fraction;
                }
            }
        }
        let sum: f64 = shares.iter().map(|share| share.fraction).sum();
        shares.iter_mut().for_each(|share| share.fraction /= sum.max(f64::MIN_POSITIVE));
    }

    fn find_share(&self, peer: PeerId) -> Option<&Share> {
        self.shares[0].iter().find(|share| share.peer == peer)
    }

    fn count_stripes(&self) -> u8 {
        self.rate_stripe_count.max(self.own_stripe.count)
    }
}

/// Returns a test of whether a replica is not far more distant than any of `others`.
fn create_distance_filter<'a>(
    others: impl Iterator<Item = &'a Candidate>,
) -> impl Fn(&Candidate) -> bool {
    let minimums = others.map(|other| other.min_latency);
    let nearest = minimums.filter(|minimum| !minimum.is_zero()).min().unwrap_or_default();
    move |candidate| candidate.min_latency < 2 * nearest + MIN_DISTANCE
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

/// Divides nonces among `shares` by their fractions, as in deficit round robin.
fn select_share(shares: &mut [Share], max_count: usize) -> Option<(PeerId, usize)> {
    let is_divided = shares.iter().filter(|share| share.fraction > 0.0).count() > 1;
    let count = if is_divided { max_count.min(MAX_PART_SIZE) } else { max_count };
    shares.iter_mut().for_each(|share| share.deficit += share.fraction * count as f64);
    let used = shares.iter_mut().filter(|share| share.fraction > 0.0);
    let share = used.min_by(|a, b| b.deficit.total_cmp(&a.deficit))?;
    share.deficit -= count as f64;
    Some((share.peer, count))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::estimators::LatencyEstimate;

    const WHOLE_LOAD: Stripe = Stripe { index: 0, count: 1 };
    /// The minimum and latest latency in ms of a replica without a queue.
    const IDLE: (u64, u64) = (3, 5);

    /// Returns the percentage that each replica issues of the nonces for 2 s at `rate`.
    fn measure_shares<const N: usize>(
        striping: &mut Striping,
        own_stripe: Stripe,
        rate: usize,
        latencies_ms: [(u64, u64); N],
        is_reserved: bool,
    ) -> [usize; N] {
        let latencies = latencies_ms.map(|(minimum_ms, latest_ms)| {
            let mut latency = LatencyEstimate::default();
            for sample_ms in [minimum_ms, latest_ms] {
                latency.record_sample(Duration::from_millis(sample_ms));
            }
            latency
        });
        let candidates = Vec::from_iter((0..).zip(&latencies).map(|(index, latency)| Candidate {
            peer: PeerId(index),
            min_latency: latency.get_minimum(),
            is_working: true,
            is_eligible: true,
        }));
        let (origin, mut counts) = (Instant::now(), [0; N]);
        // The first second is not counted.
        for step in 0..300 {
            let now = origin + step * Duration::from_millis(10);
            let replicas = (0..).zip(&latencies).map(|(index, latency)| ReplicaLoad {
                peer: PeerId(index),
                latency,
                sampled_at: Some(now),
                waiting_since: Some(now),
                is_faulty: false,
            });
            striping.update_load(now, own_stripe, rate as f64, 0.0, replicas);
            for kind in [false, true] {
                let mut missing_count = rate / 100;
                while missing_count > 0 {
                    let max_count = if kind { 1 } else { missing_count };
                    let (peer, count) =
                        striping.select_replica(&candidates, max_count, kind).unwrap();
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
    fn slow_replica_sheds_to_the_next_one_or_with_stripes_to_all() {
        for (rate, latest_latencies_ms, expected) in [
            (3000, [200, 5, 5], [1, 98, 1]),
            (3000, [200, 200, 5], [1, 1, 98]),
            (3000, [5, 200, 5], [99, 0, 0]),
            (20_000, [200, 5, 5], [0, 50, 50]),
            (30_000, [200, 5, 5], [0, 50, 50]),
        ] {
            let (striping, latencies) =
                (&mut Striping::default(), latest_latencies_ms.map(|latest_ms| (3, latest_ms)));
            let shares = measure_shares(striping, WHOLE_LOAD, rate, latencies, false);
            let is_near = shares.iter().zip(expected).all(|(a, b)| a.abs_diff(b) <= 1);
            assert!(is_near, "expected {expected:?} at {rate}/s, got {shares:?}");
        }
    }
}
