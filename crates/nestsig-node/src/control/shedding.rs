//! Decides which part of its load a replica keeps while it is slower than its siblings.
//!
//! It is a proportional-integral controller of the latency. The reference is the latency of the siblings at the same
//! time, so a delay that they share, as on saturated cores or below a group, moves no load. See `journal/shedding.md`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_wire::machine::PeerId;

use super::estimators::LatencyEstimate;

/// The shortest interval between two updates.
const UPDATE_INTERVAL: Duration = Duration::from_millis(5);
/// A longer interval was a pause of the owner or of its load.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The time constant with which a replica's latency follows its samples.
const SMOOTHING_TIME: Duration = Duration::from_millis(30);
/// The time constant with which the latency of an unused replica approaches its minimum, so that it is tried again.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// With one stripe, a small batch's latency varies much, and moving a part of it is expensive.
const SINGLE_STRIPE_TUNING: Tuning =
    Tuning { min_tolerance_s: 0.004, tolerance_ratio: 0.25, error_scale_s: 0.1 };
const STRIPED_TUNING: Tuning =
    Tuning { min_tolerance_s: 0.002, tolerance_ratio: 0.1, error_scale_s: 0.04 };
/// During the trial, the tolerance is larger by this part of the queue delay at which a replica starts to shed.
const QUEUE_TOLERANCE_RATIO: f64 = 0.5;
/// A replica lacks capacity if it is still too slow after shedding for this long. A burst has drained by then.
const TRIAL_DURATION: Duration = Duration::from_secs(2);
const MAX_ERROR: f64 = 2.0;
/// The time in which a constant error adds itself to the integral.
const INTEGRAL_TIME: Duration = Duration::from_millis(500);
/// It leaves a replica that is always slower 5% of its load.
const MAX_INTEGRAL: f64 = 3.0;
/// Reserved nonces sign too late for any feedback, so a replica keeps at least this part of them.
const MIN_RESERVED_RETENTION: f64 = 0.5;

struct Tuning {
    /// A replica regains load while its latency exceeds the reference by less than this,
    min_tolerance_s: f64,
    /// plus this part of the reference.
    tolerance_ratio: f64,
    /// The error is 1 if the latency exceeds the tolerance by this plus the reference.
    error_scale_s: f64,
}

/// What the owner has measured of one replica's signing requests.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaLoad<'a> {
    pub(crate) peer: PeerId,
    pub(crate) latency: &'a LatencyEstimate,
    /// When the latest sample of `latency` was taken.
    pub(crate) sampled_at: Option<Instant>,
    /// The send time of its oldest request in flight.
    pub(crate) waiting_since: Option<Instant>,
    /// Whether its nonces are withdrawn. Its latency then says nothing about its capacity.
    pub(crate) is_faulty: bool,
}

#[derive(Debug, Default)]
struct ReplicaState {
    /// The smoothed latency in seconds, with the time of its latest sample.
    smoothed: Option<(f64, Instant)>,
    /// The present latency in seconds. It is 0 until the replica has had a request.
    latency_s: f64,
    /// Since when it has had a queue without a break.
    queued_since: Option<Instant>,
    shedding_since: Option<Instant>,
    /// Whether its shedding has outlasted the trial.
    lacks_capacity: bool,
    /// The terms of the controller. The replica keeps `exp(-integral - proportional)` of its load.
    integral: f64,
    proportional: f64,
}

impl ReplicaState {
    fn update_latency(&mut self, now: Instant, load: &ReplicaLoad) {
        if let Some(sampled_at) = load.sampled_at {
            let sample_s = load.latency.get_latest().as_secs_f64();
            let (smoothed_s, smoothed_at) = self.smoothed.unwrap_or((sample_s, sampled_at));
            let smoothed_s =
                approach_target(smoothed_s, sample_s, sampled_at - smoothed_at, SMOOTHING_TIME);
            self.smoothed = Some((smoothed_s, sampled_at));
        }
        let minimum_s = load.latency.get_minimum().as_secs_f64();
        let measured_s = self.smoothed.map_or(0.0, |(smoothed_s, smoothed_at)| {
            approach_target(smoothed_s, minimum_s, now - smoothed_at, RECOVERY_TIME)
        });
        let wait = load.waiting_since.map_or(Duration::ZERO, |sent_at| now - sent_at);
        self.latency_s = measured_s.max(wait.as_secs_f64());
    }

    /// Returns whether the replica has had a queue of `min_delay` for as long. The backlog after a stall drains sooner.
    fn update_queue(&mut self, now: Instant, load: &ReplicaLoad, min_delay: Duration) -> bool {
        let min_latency = min_delay + load.latency.get_minimum() * 3 / 2;
        let has_queue = load.waiting_since.is_some() && self.latency_s >= min_latency.as_secs_f64();
        self.queued_since = self.queued_since.or(Some(now)).filter(|_| has_queue);
        self.queued_since.is_some_and(|since| now - since >= min_delay)
    }

    /// Notes that `error` has lasted for `interval`.
    fn integrate_error(&mut self, now: Instant, error: f64, interval: Duration) {
        let interval = if error > 0.0 { interval.min(MAX_UPDATE_INTERVAL) } else { interval };
        let step = error.clamp(-1.0, 1.0) * interval.div_duration_f64(INTEGRAL_TIME);
        self.integral = (self.integral + step).clamp(0.0, MAX_INTEGRAL);
        self.proportional = error.clamp(-self.integral.min(1.0), MAX_ERROR);
        self.shedding_since = self.shedding_since.or(Some(now)).filter(|_| self.integral > 0.0);
        self.lacks_capacity = self.shedding_since.is_some_and(|since| {
            self.lacks_capacity || error > 0.0 && now - since >= TRIAL_DURATION
        });
    }
}

/// Returns where `value` is after it has approached `target` exponentially for `duration`.
fn approach_target(value: f64, target: f64, duration: Duration, time_constant: Duration) -> f64 {
    target + (value - target) * (-duration.div_duration_f64(time_constant)).exp()
}

#[derive(Debug, Default)]
pub(crate) struct Shedding {
    states: BTreeMap<PeerId, ReplicaState>,
    updated_at: Option<Instant>,
}

impl Shedding {
    /// With `min_queue_delay`, a replica starts to shed load only after a queue of that length has lasted as long.
    pub(crate) fn update_loads<'a>(
        &mut self,
        now: Instant,
        min_queue_delay: Option<Duration>,
        loads: impl Iterator<Item = ReplicaLoad<'a>> + Clone,
    ) {
        let interval = now - *self.updated_at.get_or_insert(now);
        if interval < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = Some(now);
        self.states.retain(|peer, _| loads.clone().any(|load| load.peer == *peer));
        for load in loads.clone() {
            self.states.entry(load.peer).or_default().update_latency(now, &load);
        }
        let queue_tolerance = min_queue_delay.unwrap_or_default().mul_f64(QUEUE_TOLERANCE_RATIO);
        let Tuning { min_tolerance_s, tolerance_ratio, error_scale_s } =
            if min_queue_delay.is_some() { SINGLE_STRIPE_TUNING } else { STRIPED_TUNING };
        for load in loads.filter(|load| !load.is_faulty) {
            let reference_s = self.compute_reference(load.peer);
            let Some(state) = self.states.get_mut(&load.peer) else { continue };
            if min_queue_delay.is_none_or(|min_delay| state.update_queue(now, &load, min_delay))
                || state.shedding_since.is_some()
            {
                let queue_tolerance =
                    if state.lacks_capacity { Duration::ZERO } else { queue_tolerance };
                let tolerance_s =
                    min_tolerance_s + queue_tolerance.as_secs_f64() + tolerance_ratio * reference_s;
                let excess_s = state.latency_s - reference_s - tolerance_s;
                let error = excess_s / (error_scale_s + reference_s);
                state.integrate_error(now, error, interval);
            }
        }
    }

    /// Returns the part of its pooled or reserved nonces that `peer` keeps.
    pub(crate) fn get_retention(&self, peer: PeerId, is_reserved: bool) -> f64 {
        let Some(state) = self.states.get(&peer) else { return 1.0 };
        match is_reserved {
            false => (-state.integral - state.proportional).exp(),
            // They would outlive a burst.
            true if !state.lacks_capacity => 1.0,
            true => (-state.integral).exp().max(MIN_RESERVED_RETENTION),
        }
    }

    /// Returns the present latency of `peer`.
    pub(crate) fn get_latency(&self, peer: PeerId) -> Duration {
        Duration::from_secs_f64(self.states.get(&peer).map_or(0.0, |state| state.latency_s))
    }

    /// Returns whether any replica sheds load.
    pub(crate) fn is_active(&self) -> bool {
        self.states.values().any(|state| state.shedding_since.is_some())
    }

    /// Returns the harmonic mean of the latencies of the siblings of `peer`, which a slow one hardly raises.
    fn compute_reference(&self, peer: PeerId) -> f64 {
        let siblings = self.states.iter().filter(|(other, _)| **other != peer);
        let measured =
            siblings.map(|(_, state)| state.latency_s).filter(|latency_s| *latency_s > 0.0);
        let speed: f64 = measured.clone().map(f64::recip).sum();
        if speed > 0.0 { measured.count() as f64 / speed } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUE_DELAY: Option<Duration> = Some(Duration::from_millis(100));

    /// Runs `duration_ms` in which two replicas have `latencies_ms`. Returns the percentages of pooled and of reserved nonces
    /// that the first then keeps.
    fn run_load(
        shedding: &mut Shedding,
        min_queue_delay: Option<Duration>,
        duration_ms: u32,
        latencies_ms: [u64; 2],
    ) -> [u32; 2] {
        let latencies = latencies_ms.map(|latency_ms| {
            let mut latency = LatencyEstimate::default();
            for sample_ms in [3, latency_ms] {
                latency.record_sample(Duration::from_millis(sample_ms));
            }
            latency
        });
        let started_at = shedding.updated_at.unwrap_or_else(Instant::now);
        for now in
            (1..=duration_ms).map(|time_ms| started_at + Duration::from_millis(time_ms.into()))
        {
            let loads = (0..).map(PeerId).zip(&latencies).map(|(peer, latency)| ReplicaLoad {
                peer,
                latency,
                sampled_at: Some(now),
                waiting_since: Some(now),
                is_faulty: false,
            });
            shedding.update_loads(now, min_queue_delay, loads);
        }
        [false, true].map(|kind| (100.0 * shedding.get_retention(PeerId(0), kind)).round() as u32)
    }

    #[test]
    fn replica_sheds_only_while_a_sibling_is_faster() {
        for (min_queue_delay, duration_ms, latencies_ms, expected) in [
            (None, 100, [50, 5], true),
            (None, 3000, [200, 200], false),
            (None, 3000, [23, 20], false),
            (QUEUE_DELAY, 3000, [50, 5], false),
            (QUEUE_DELAY, 50, [200, 5], false),
            (QUEUE_DELAY, 150, [200, 5], true),
            (QUEUE_DELAY, 3000, [200, 200], false),
        ] {
            let shedding = &mut Shedding::default();
            let [percent, _] = run_load(shedding, min_queue_delay, duration_ms, latencies_ms);
            assert_eq!(
                percent < 90,
                expected,
                "{latencies_ms:?} ms for {duration_ms} ms: {percent}%"
            );
            assert_eq!(shedding.is_active(), expected);
        }
    }

    #[test]
    fn reserved_nonces_follow_only_a_lasting_difference_and_the_load_returns() {
        let shedding = &mut Shedding::default();
        assert_eq!(run_load(shedding, QUEUE_DELAY, 2000, [300, 5]), [1, 100]);
        assert_eq!(run_load(shedding, QUEUE_DELAY, 500, [300, 5]), [1, 50]);
        assert_eq!(run_load(shedding, QUEUE_DELAY, 40_000, [5, 5]), [100, 100]);
        assert!(!shedding.is_active());
    }
}
