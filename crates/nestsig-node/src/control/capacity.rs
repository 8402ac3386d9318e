//! Estimates how much work one stage can finish by a deadline.
//!
//! By Little's law that is its delivery rate times the available time. As in BBR, the rate and the
//! minimum latency are sampled once per round trip, here over the time in which the stage had work.

use std::time::{Duration, Instant};

use super::estimators::RateEstimate;
use super::parameters::{
    LEVEL_MARGIN, MIN_CAPACITY, MIN_QUEUE_DELAY, POOL_HORIZON, QUEUE_SHARE, RECOVERY_TIME,
    SETTLING_TIME, WINDOW_GROWTH,
};

/// Lasts until the stage has delivered as much as it held at the start.
#[derive(Clone, Copy, Debug)]
struct Sample {
    started_at: Instant,
    last_delivery_at: Instant,
    initial_backlog: usize,
    delivered_count: usize,
    /// Whether the rate before the sample predicts that it meets no queue.
    is_unloaded: bool,
    /// The deliveries per second before the sample.
    initial_throughput: f64,
}

#[derive(Debug, Default)]
pub(super) struct Capacity {
    /// `None` while the stage has no work.
    sample: Option<Sample>,
    /// Deliveries, and the time that they took. Each sample halves the weight of the earlier ones.
    weighted_count: f64,
    weighted_time: Duration,
    min_latency: Option<Duration>,
    /// Whether the previous sample raised `min_latency`. A second long one in a row shows a queue.
    has_jumped: bool,
    previous_duration: Duration,
    throughput: RateEstimate,
    busy_at: Option<Instant>,
    /// The binary logarithm of a factor on the limit.
    correction: f64,
    /// Whether its latest latency was long, but had no queue in it. Its rate then shows only what it
    /// was given.
    is_distant: bool,
}

impl Capacity {
    /// Notes that the stage holds `backlog` items after it has delivered `delivered_count`.
    pub(super) fn record_progress(&mut self, now: Instant, backlog: usize, delivered_count: usize) {
        if self.is_outdated(now) {
            *self = Self::default();
        }
        if backlog > 0 || self.sample.is_some() {
            self.busy_at = Some(now);
        }
        if let Some(sample) = self.sample.as_mut().filter(|_| delivered_count > 0) {
            // An outage says little about the rate after it.
            self.weighted_time += (now - sample.last_delivery_at).min(SETTLING_TIME);
            self.weighted_count += delivered_count as f64;
            self.throughput.record_events(now, delivered_count);
            sample.delivered_count += delivered_count;
            sample.last_delivery_at = now;
        }
        let finished = self
            .sample
            .take_if(|sample| backlog == 0 || sample.delivered_count >= sample.initial_backlog);
        if let Some(sample) = finished.filter(|sample| sample.delivered_count > 0) {
            self.finish_sample(sample);
        }
        if backlog > 0 && self.sample.is_none() {
            let is_unloaded = !self.has_jumped
                && self.previous_duration <= self.get_queue_threshold()
                && backlog as f64 <= self.get_rate() * self.get_queue_threshold().as_secs_f64();
            self.sample = Some(Sample {
                started_at: now,
                last_delivery_at: now,
                initial_backlog: backlog,
                delivered_count: 0,
                is_unloaded,
                initial_throughput: self.throughput.get_rate(now),
            });
        }
    }

    /// Notes the worst `latency` of the latest deliveries, for items that have `remaining` time. While
    /// the stage `is_limiting` them, the limit is corrected until their worst latency, and not their mean,
    /// fits. That also lets it grow where a batch takes the same time whatever its size.
    pub(super) fn record_latency(
        &mut self,
        latency: Duration,
        remaining: Duration,
        is_limiting: bool,
    ) {
        self.min_latency = self.min_latency.min(Some(latency));
        self.is_distant =
            self.get_min_latency() > POOL_HORIZON && latency <= self.get_queue_threshold();
        if is_limiting {
            let step = if latency > self.compute_horizon(remaining) * 3 / 2 { -2.0 } else { 1.0 };
            self.correction = (self.correction + step / 16.0).clamp(-1.0, 1.0);
        }
    }

    /// Returns the backlog behind which an item finishes well within `remaining`.
    pub(super) fn compute_limit(&self, now: Instant, remaining: Duration) -> f64 {
        // A call with ample time has large batches anyway, and a higher limit would only delay it.
        let has_ample_time = remaining > SETTLING_TIME && self.get_min_latency() <= POOL_HORIZON;
        let correction = if has_ample_time { self.correction.min(0.0) } else { self.correction };
        let gain = if self.is_distant { WINDOW_GROWTH } else { correction.exp2() };
        let rate = if self.is_stalled(now, remaining) { 0.0 } else { self.get_rate() * gain };
        (rate * self.compute_horizon(remaining).as_secs_f64()).max(compute_min_limit(remaining))
    }

    /// Like [`Self::compute_limit`], but grows gradually, since a rate that was measured on little
    /// work can be far too high.
    pub(super) fn compute_window(&self, now: Instant, remaining: Duration) -> f64 {
        let measured_at = self.sample.map_or(now, |sample| sample.last_delivery_at);
        let recent_count = self.throughput.get_rate(measured_at)
            * RateEstimate::TIME_CONSTANT_S.max(self.get_min_latency().as_secs_f64());
        // The queue is at a signer, whose deadline is earlier by the margins of the levels above it.
        let signer_time = remaining - (remaining / 3).min(4 * LEVEL_MARGIN);
        self.compute_limit(now, signer_time)
            .min(WINDOW_GROWTH * recent_count)
            .max(compute_min_limit(remaining))
    }

    /// Returns the longest time that an item has recently spent in the stage, if it met a queue.
    fn measure_queued_latency(&self) -> Option<Duration> {
        let elapsed = self
            .sample
            .map_or(Duration::ZERO, |sample| sample.last_delivery_at - sample.started_at);
        Some(elapsed.max(self.previous_duration))
            .filter(|latency| *latency > self.get_queue_threshold())
    }

    /// Returns whether the rate was measured under enough load to be the stage's capacity.
    pub(super) fn is_saturated(&self, now: Instant, remaining: Duration) -> bool {
        !self.is_outdated(now)
            && self
                .measure_queued_latency()
                .is_some_and(|latency| latency > self.compute_horizon(remaining) / 4)
    }

    /// Returns whether items already take half as long as one with `remaining` time may.
    pub(super) fn is_near_horizon(&self, remaining: Duration) -> bool {
        self.measure_queued_latency()
            .is_some_and(|latency| latency > self.compute_horizon(remaining) / 2)
    }

    /// Returns whether items have met a queue, and `backlog` would make the next one wait over `delay`.
    pub(super) fn has_queue_beyond(&self, backlog: usize, delay: Duration) -> bool {
        let latency = self.get_min_latency() + delay;
        self.measure_queued_latency().is_some_and(|measured| measured > latency)
            && backlog as f64 > (self.get_rate() * latency.as_secs_f64()).max(WINDOW_GROWTH)
    }

    pub(super) fn is_stalled(&self, now: Instant, remaining: Duration) -> bool {
        self.measure_silence(now) > self.compute_horizon(remaining).max(RECOVERY_TIME)
    }

    /// Returns for how long the stage has had work and delivered none.
    pub(super) fn measure_silence(&self, now: Instant) -> Duration {
        self.sample.map_or(Duration::ZERO, |sample| now - sample.last_delivery_at)
    }

    /// Returns the items that it delivers in the part of its minimum latency above `latency`.
    pub(super) fn count_in_transit_beyond(&self, latency: Duration) -> usize {
        (self.get_rate() * self.get_min_latency().saturating_sub(latency).as_secs_f64()) as usize
    }

    pub(super) fn get_min_latency(&self) -> Duration {
        self.min_latency.unwrap_or_default()
    }

    fn finish_sample(&mut self, sample: Sample) {
        let duration = sample.last_delivery_at - sample.started_at;
        let has_jumped = sample.is_unloaded && duration > 4 * self.get_queue_threshold();
        if sample.delivered_count >= sample.initial_backlog
            && (has_jumped || self.min_latency.is_none_or(|minimum| duration < minimum))
        {
            self.min_latency = Some(duration);
        }
        if has_jumped {
            // The stage has become distant rather than busy, so the wait does not lower its rate.
            self.weighted_time = duration.min(SETTLING_TIME);
            self.weighted_count += sample.initial_throughput * self.weighted_time.as_secs_f64();
            let decayed_rate =
                sample.initial_throughput - self.throughput.get_rate(sample.last_delivery_at);
            self.throughput.record_events(
                sample.last_delivery_at,
                (decayed_rate * RateEstimate::TIME_CONSTANT_S) as usize,
            );
        }
        self.weighted_count /= 2.0;
        self.weighted_time /= 2;
        self.previous_duration = duration;
        self.has_jumped = has_jumped;
    }

    fn is_outdated(&self, now: Instant) -> bool {
        self.sample.is_none() && self.busy_at.is_some_and(|busy_at| busy_at + SETTLING_TIME < now)
    }

    fn get_rate(&self) -> f64 {
        self.weighted_count / self.weighted_time.as_secs_f64().max(f64::EPSILON)
    }

    fn get_queue_threshold(&self) -> Duration {
        self.get_min_latency() * 5 / 4 + MIN_QUEUE_DELAY
    }

    /// Returns the time that an item with `remaining` time may spend in the stage.
    fn compute_horizon(&self, remaining: Duration) -> Duration {
        let min_latency = self.get_min_latency().min(remaining / 2);
        min_latency + (remaining - min_latency).mul_f64(QUEUE_SHARE).min(SETTLING_TIME)
    }
}

fn compute_min_limit(remaining: Duration) -> f64 {
    (MIN_CAPACITY * QUEUE_SHARE * remaining.as_secs_f64()).max(WINDOW_GROWTH)
}
