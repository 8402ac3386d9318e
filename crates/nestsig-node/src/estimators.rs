//! Constant-memory estimates of rates and latencies.

use std::time::{Duration, Instant};

/// Events per second, with exponential decay.
#[derive(Debug, Default)]
pub(crate) struct RateEstimate {
    rate: f64,
    updated_at: Option<Instant>,
}

impl RateEstimate {
    const TIME_CONSTANT_S: f64 = 0.25;

    pub(crate) fn record_events(&mut self, now: Instant, count: usize) {
        self.rate = self.get_rate(now) + count as f64 / Self::TIME_CONSTANT_S;
        self.updated_at = Some(now);
    }

    pub(crate) fn get_rate(&self, now: Instant) -> f64 {
        match self.updated_at {
            Some(updated_at) if updated_at < now => {
                self.rate * (-(now - updated_at).as_secs_f64() / Self::TIME_CONSTANT_S).exp()
            }
            _ => self.rate,
        }
    }
}

/// A running median. Each sample moves it by a fixed ratio, so the stalls that hedging is meant to
/// cover do not inflate it as they would a mean.
#[derive(Debug, Default)]
pub(crate) struct MedianLatency(Option<Duration>);

impl MedianLatency {
    const INITIAL: Duration = Duration::from_millis(10);
    const MINIMUM: Duration = Duration::from_micros(50);
    const STEP_DIVISOR: u32 = 64;

    pub(crate) fn record_sample(&mut self, sample: Duration) {
        let median = self.0.unwrap_or(sample);
        let step = median / Self::STEP_DIVISOR;
        self.0 = Some(sample.clamp(median - step, median + step).max(Self::MINIMUM));
    }

    pub(crate) fn get(&self) -> Duration {
        self.0.unwrap_or(Self::INITIAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_converges_and_decays() {
        let mut now = Instant::now();
        let mut estimate = RateEstimate::default();
        for _ in 0..2000 {
            now += Duration::from_millis(1);
            estimate.record_events(now, 4);
        }
        assert!((3950.0..4050.0).contains(&estimate.get_rate(now)));
        assert!(estimate.get_rate(now + Duration::from_secs(3)) < 1.0);
    }

    #[test]
    fn median_ignores_a_quarter_of_stalled_samples() {
        let mut median = MedianLatency::default();
        for index in 0..2000 {
            median.record_sample(Duration::from_millis(if index % 4 == 0 { 250 } else { 3 }));
        }
        assert!((2900..3200).contains(&median.get().as_micros()), "{median:?}");
    }
}
