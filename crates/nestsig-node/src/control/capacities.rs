//! Learns from queues which replicas of a child cannot serve their load alone.
//!
//! Replicas that share saturated cores have queues too, and dividing their load only adds batches. A division that
//! delivers no more is therefore undone. See `journal/replica-choice.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_wire::machine::PeerId;

use super::estimators::{LatencyEstimate, RateEstimate};

/// The delay that counts as a queue, for each request per second. At a high rate, a replica that lacks capacity soon has
/// a long queue.
const QUEUE_DELAY_PER_RATE: Duration = Duration::from_micros(25);
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// Fewer waiting requests are no queue.
const MIN_QUEUE_LENGTH: f64 = 16.0;
/// Below this many requests per second, batches are so small that dividing them costs little.
const MIN_BATCHED_RATE: f64 = 1000.0;
/// A division is futile if every replica keeps a queue, and together they deliver less than this many times as much,
const MIN_GAIN: f64 = 1.5;
/// for this long.
const MIN_FUTILE_DURATION: Duration = Duration::from_millis(500);
/// Queues are then ignored for this long.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A futile division has usually been undone after this time.
const TRIAL_DURATION: Duration = Duration::from_secs(2);

/// What the owner has measured of one replica's signing requests.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaLoad<'a> {
    pub(crate) peer: PeerId,
    pub(crate) latency: &'a LatencyEstimate,
    pub(crate) in_flight_count: usize,
    /// Its signatures per second.
    pub(crate) delivery_rate: f64,
}

impl ReplicaLoad<'_> {
    /// Returns the part of `latency` that is taken for a wait in this replica's queue.
    fn compute_delay(&self, latency: Duration) -> Duration {
        latency.saturating_sub(self.latency.get_minimum() * 3 / 2)
    }
}

/// The period in which some replica has a known capacity.
#[derive(Debug)]
struct Division {
    started_at: Instant,
    /// What the first replica with a queue delivered per second.
    initial_rate: f64,
    futile_since: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct Capacities {
    /// Since when each replica has had a queue without a break, and its delivery rate then.
    queues: BTreeMap<PeerId, (Instant, f64)>,
    /// The signatures per second of each replica that has had a lasting queue, until the load is below half of each.
    rates: BTreeMap<PeerId, f64>,
    division: Option<Division>,
    retry_at: Option<Instant>,
    is_confirmed: bool,
}

impl Capacities {
    /// The child gets `rate` requests per second from the owner, and `total_rate` in all. A replica `is_used` if it has
    /// more than a sample of them.
    pub(crate) fn update_loads<'a>(
        &mut self,
        now: Instant,
        rate: f64,
        total_rate: f64,
        replicas: impl Iterator<Item = ReplicaLoad<'a>> + Clone,
        is_used: impl Fn(&ReplicaLoad) -> bool,
    ) {
        if self.rates.values().all(|capacity| total_rate < capacity / 2.0) {
            self.end_division();
        }
        // A queue must last as long as its delay. The backlog after a stall drains sooner.
        let min_delay =
            (QUEUE_DELAY_PER_RATE.mul_f64(rate).clamp(MIN_QUEUE_DELAY, MAX_QUEUE_DELAY))
                .max(Duration::from_secs_f64(MIN_QUEUE_LENGTH / rate.max(1.0)));
        for load in replicas.clone() {
            let ReplicaLoad { peer, latency, delivery_rate, .. } = load;
            if self.retry_at > Some(now)
                || !is_used(&load)
                || load.compute_delay(latency.get_latest()) < min_delay
            {
                self.queues.remove(&peer);
                self.rates.entry(peer).and_modify(|known| *known = known.max(delivery_rate));
                continue;
            }
            let (since, earlier_rate) = *self.queues.entry(peer).or_insert((now, delivery_rate));
            if now - since >= min_delay {
                self.rates.insert(peer, delivery_rate.max(1.0));
                // The estimate itself is too low while it follows a rise of the load.
                let initial_rate =
                    RateEstimate::compute_recent_rate(earlier_rate, delivery_rate, now - since);
                self.division.get_or_insert(Division {
                    started_at: now,
                    initial_rate,
                    futile_since: None,
                });
            }
        }
        self.assess_division(now, total_rate, replicas.filter(&is_used));
    }

    /// Returns the signatures per second of `peer`, if it has had a lasting queue.
    pub(crate) fn get_capacity(&self, peer: PeerId) -> Option<f64> {
        self.rates.get(&peer).copied()
    }

    /// Counts the replicas with a known capacity.
    pub(crate) fn count_replicas(&self) -> usize {
        self.rates.len()
    }

    /// Returns whether the division has outlasted its trial.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    fn assess_division<'a>(
        &mut self,
        now: Instant,
        total_rate: f64,
        mut used: impl Iterator<Item = ReplicaLoad<'a>> + Clone,
    ) {
        let Some(division) = &mut self.division else { return };
        let delivery_rate: f64 = used.clone().map(|load| load.delivery_rate).sum();
        let is_futile = total_rate >= MIN_BATCHED_RATE
            && delivery_rate < MIN_GAIN * division.initial_rate
            && used.clone().count() > 1
            && used.all(|load| load.compute_delay(load.latency.get_median()) >= MIN_QUEUE_DELAY);
        if !is_futile {
            division.futile_since = None;
            self.is_confirmed |= now - division.started_at >= TRIAL_DURATION;
        } else if now - *division.futile_since.get_or_insert(now) >= MIN_FUTILE_DURATION {
            self.retry_at = Some(now + RETRY_DELAY);
            self.end_division();
        }
    }

    fn end_division(&mut self) {
        self.rates.clear();
        (self.division, self.is_confirmed) = (None, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `duration_ms` at `rate`, in which each replica has a latency in ms and a delivery rate.
    fn run_load(
        capacities: &mut Capacities,
        now: &mut Instant,
        duration_ms: u32,
        rate: f64,
        loads: [(u64, f64); 2],
    ) {
        let latencies = loads.map(|(latency_ms, _)| {
            let mut latency = LatencyEstimate::default();
            latency.record_sample(Duration::from_millis(3));
            (0..500).for_each(|_| latency.record_sample(Duration::from_millis(latency_ms)));
            latency
        });
        let replicas =
            (0..).zip(&latencies).zip(loads).map(|((index, latency), (_, delivery_rate))| {
                ReplicaLoad { peer: PeerId(index), latency, in_flight_count: 1, delivery_rate }
            });
        for _ in 0..duration_ms {
            *now += Duration::from_millis(1);
            capacities
                .update_loads(*now, rate, rate, replicas.clone(), |load| load.delivery_rate > 0.0);
        }
    }

    #[test]
    fn queue_must_be_long_and_lasting_for_its_rate() {
        for (rate, latency_ms, duration_ms, expected) in [
            (1000.0, 50, 50, 1),
            (100.0, 50, 500, 0),
            (4000.0, 50, 500, 0),
            (4000.0, 200, 50, 0),
            (4000.0, 200, 150, 1),
        ] {
            let (capacities, now) = (&mut Capacities::default(), &mut Instant::now());
            run_load(capacities, now, duration_ms, rate, [(latency_ms, rate), (3, 0.0)]);
            assert_eq!(capacities.count_replicas(), expected, "{latency_ms} ms at {rate}/s");
        }
    }

    #[test]
    fn division_lasts_only_if_it_ends_the_queue_or_delivers_more() {
        for (load, expected) in [((5, 2000.0), true), ((200, 3500.0), true), ((80, 2000.0), false)]
        {
            let (capacities, now) = (&mut Capacities::default(), &mut Instant::now());
            run_load(capacities, now, 200, 4000.0, [(200, 3500.0), (3, 0.0)]);
            assert!(capacities.count_replicas() == 1 && !capacities.is_confirmed());
            run_load(capacities, now, 2000, 4000.0, [load; 2]);
            assert_eq!(
                (capacities.count_replicas() > 0, capacities.is_confirmed()),
                (expected, expected)
            );
            run_load(capacities, now, 200, 4000.0, [(200, 3500.0), (3, 0.0)]);
            assert_eq!(capacities.count_replicas() > 0, expected, "{load:?}");
            run_load(capacities, now, 1, 1000.0, [(5, 500.0); 2]);
            assert_eq!(capacities.count_replicas(), 0);
        }
    }
}
