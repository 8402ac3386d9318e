//! The time that a sample of the sessions with pooled nonces spends in each phase.
//!
//! Times are summed by the session's total duration, so that the slowest sessions have a breakdown of their own.

use std::time::{Duration, Instant};

use nestsig_wire::machine::Metric;
use nestsig_wire::metrics::LATENCY_BOUNDS_SECONDS;

use crate::task::Event;

/// One in this many tasks is timed. It is prime, so that no client's pattern of calls hides a kind of call.
pub(crate) const SAMPLING_INTERVAL: u64 = 17;
const PHASE_NAMES: [&str; 7] =
    ["batch", "lookup", "admission", "preparation", "tree", "verification", "recording"];

/// In the order of a session, and of [`PHASE_NAMES`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Batch,
    Lookup,
    Admission,
    Preparation,
    /// It includes hedges and retries.
    Tree,
    Verification,
    Recording,
}

/// The phases of one session so far.
pub(crate) struct PhaseClock {
    phase: Phase,
    last_event_at: Instant,
    durations: [Duration; PHASE_NAMES.len()],
}

impl PhaseClock {
    pub(crate) fn new(opened_at: Instant) -> Self {
        Self { phase: Phase::Batch, last_event_at: opened_at, durations: Default::default() }
    }

    pub(crate) fn record_event(&mut self, now: Instant, event: &Event) {
        self.durations[self.phase as usize] += now.saturating_duration_since(self.last_event_at);
        self.last_event_at = self.last_event_at.max(now);
        self.phase = match (self.phase, event) {
            (Phase::Batch, Event::Started { .. }) => Phase::Lookup,
            (Phase::Lookup, Event::Stored(_)) => Phase::Admission,
            (Phase::Admission, Event::Granted(..)) => Phase::Preparation,
            (Phase::Preparation, Event::Prepared(..))
            | (Phase::Verification, Event::Failed(..)) => Phase::Tree,
            (Phase::Tree, Event::Answered(..)) => Phase::Verification,
            (_, Event::Verified(_)) => Phase::Recording,
            (phase, _) => phase,
        };
    }
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    session_count: u64,
    durations: [Duration; PHASE_NAMES.len()],
}

/// Indexed like [`LATENCY_BOUNDS_SECONDS`], with a last bucket for all longer sessions.
#[derive(Default)]
pub(crate) struct PhaseTimes([Bucket; LATENCY_BOUNDS_SECONDS.len() + 1]);

impl PhaseTimes {
    /// Adds a session that has ended, unless no attempt of it was verified.
    pub(crate) fn add_session(&mut self, clock: &PhaseClock) {
        if clock.phase != Phase::Recording {
            return;
        }
        let seconds = clock.durations.iter().sum::<Duration>().as_secs_f64();
        let bucket = &mut self.0[LATENCY_BOUNDS_SECONDS.partition_point(|bound| *bound < seconds)];
        bucket.session_count += 1;
        bucket.durations.iter_mut().zip(clock.durations).for_each(|(sum, time)| *sum += time);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let bounds = LATENCY_BOUNDS_SECONDS.into_iter().chain([f64::INFINITY]);
        for (bound, bucket) in bounds.zip(&self.0).filter(|(_, bucket)| bucket.session_count > 0) {
            let help = "Sampled sessions, by the least bound on their duration.";
            let count = Metric::new("sampled_sessions_total", help, bucket.session_count as f64);
            metrics.push(count.with_label("max_seconds", bound));
            metrics.extend(PHASE_NAMES.into_iter().zip(bucket.durations).map(|(phase, time)| {
                let help = "Time of those sessions in a phase.";
                Metric::new("sampled_phase_seconds_total", help, time.as_secs_f64())
                    .with_label("max_seconds", bound)
                    .with_label("phase", phase)
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedge_counts_as_tree_time_in_the_bucket_of_the_total_duration() {
        let opened_at = Instant::now();
        let get_time = |ms| opened_at + Duration::from_millis(ms);
        let (mut clock, mut times) = (PhaseClock::new(opened_at), PhaseTimes::default());
        clock.record_event(get_time(3), &Event::Started { has_waited: false });
        times.add_session(&clock);
        clock.phase = Phase::Tree;
        clock.record_event(get_time(20), &Event::Granted(Vec::new(), Duration::ZERO));
        clock.record_event(get_time(30), &Event::HedgeDue);
        clock.phase = Phase::Recording;
        times.add_session(&clock);

        let mut metrics = Vec::new();
        times.collect_metrics(&mut metrics);
        assert!(metrics.iter().all(|metric| metric.labels[0].1 == "0.032"));
        let values = Vec::from_iter(metrics.iter().map(|metric| metric.value));
        assert_eq!(values, [1.0, 0.003, 0.0, 0.0, 0.0, 0.027, 0.0, 0.0]);
    }
}
