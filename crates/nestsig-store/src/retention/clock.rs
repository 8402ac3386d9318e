//! The clocks from which the horizon follows. No wrong system time advances them.
//!
//! A horizon is irreversible, so the system time only ever holds it back. The retention clock starts at
//! the first time that both a client's ID and the system time have reached. A *waiting period* of running
//! time follows, which the horizon itself counts from Unix time 0. During the first half of that wait the
//! clock catches up to further such times. From then on it only advances with running time.
//!
//! A brief error of both can thus leave the retention clock ahead. So the horizon itself also advances with
//! running time, and *jumps* only to a system time that has been steady: once at the end of the wait, and
//! later only if it lags, as after the period was shortened.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

use crate::Horizon;

/// The system time is steady after half of the retention period without a step, and at the latest after this.
const MAX_STEADY_DURATION: Duration = Duration::from_secs(3600);
/// A smaller advance of the system time against the monotonic clock is no step.
const MIN_STEP_MS: u64 = 1000;

/// Returns the system time.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Continues the latest known reading at the rate of the monotonic clock.
#[derive(Default)]
struct RetentionClock {
    /// An earlier reading, and its instant.
    base: Option<(u64, Instant)>,
}

impl RetentionClock {
    /// Advances the clock to at least `min_time_ms`, and returns its reading.
    fn read_time_ms(&mut self, now: Instant, min_time_ms: u64) -> u64 {
        let own_time_ms = (self.base)
            .map(|(time_ms, instant)| time_ms.saturating_add((now - instant).as_millis() as u64));
        (own_time_ms.filter(|time_ms| *time_ms >= min_time_ms))
            .unwrap_or_else(|| self.base.insert((min_time_ms, now)).0)
    }
}

/// Bounds the present from below by the stored horizon, whatever the system time is.
#[derive(Default)]
pub(super) struct RecordClock {
    period_ms: Option<u64>,
    /// The latest bound, and when it was first seen. It stands still while every system time is behind.
    base: Option<(u64, Instant)>,
}

impl RecordClock {
    pub(super) fn set_period(&mut self, period: Duration) {
        self.period_ms = Some(period.as_millis() as u64);
    }

    pub(super) fn read_min_time_ms(&mut self, now: Instant, stored: Horizon) -> u64 {
        let period_ms = self.period_ms.filter(|_| has_jumped(stored)).unwrap_or(u64::MAX);
        let time_ms = stored.clock_ms.min(stored.time_ms.saturating_add(period_ms));
        self.base.take_if(|(base_ms, _)| *base_ms != time_ms);
        time_ms + (now - self.base.get_or_insert((time_ms, now)).1).as_millis() as u64
    }
}

/// Returns whether the horizon is a date, and no longer counts the waiting period.
fn has_jumped(horizon: Horizon) -> bool {
    horizon.time_ms > horizon.clock_ms / 2
}

/// Derives each horizon of one coordinator from the stored one.
pub(super) struct HorizonSchedule {
    period_ms: u64,
    waiting_clock: RetentionClock,
    retention_clock: RetentionClock,
    /// The system time at the previous call.
    previous_reading: Option<(u64, Instant)>,
    first_call_at: Option<Instant>,
    /// When the system time last stepped forward.
    step_at: Option<Instant>,
}

impl HorizonSchedule {
    pub(super) fn new(period: Duration) -> Self {
        let (waiting_clock, retention_clock) = Default::default();
        let (previous_reading, first_call_at, step_at) = Default::default();
        let period_ms = period.as_millis() as u64;
        Self { period_ms, waiting_clock, retention_clock, previous_reading, first_call_at, step_at }
    }

    fn record_system_time(&mut self, now: Instant, time_ms: u64) {
        self.first_call_at.get_or_insert(now);
        if let Some((previous_ms, instant)) = self.previous_reading.replace((time_ms, now))
            && time_ms >= previous_ms + (now - instant).as_millis() as u64 + MIN_STEP_MS
        {
            self.step_at = Some(now);
        }
    }

    /// A process may have started with a wrong time. That delays only a later jump, since restarts
    /// must not keep the wait from ending.
    fn can_jump(&self, now: Instant, stored: Horizon) -> bool {
        let steady_duration = Duration::from_millis(self.period_ms / 2).min(MAX_STEADY_DURATION);
        let steady_since = self.step_at.or(self.first_call_at.filter(|_| has_jumped(stored)));
        steady_since.is_none_or(|instant| now - instant >= steady_duration)
    }

    /// `stored` was read before `now`. `evidence_ms` is the time in a client's ID, or 0.
    pub(super) fn compute_horizon(
        &mut self,
        now: Instant,
        system_time_ms: u64,
        stored: Horizon,
        evidence_ms: u64,
    ) -> Horizon {
        self.record_system_time(now, system_time_ms);
        if stored.clock_ms == 0 && evidence_ms == 0 {
            return stored;
        }
        let waited_ms = self.waiting_clock.read_time_ms(now, stored.time_ms);
        let mut min_time_ms = stored.clock_ms.max(stored.time_ms);
        if waited_ms <= self.period_ms / 2 {
            min_time_ms = min_time_ms.max(evidence_ms.min(system_time_ms));
        }
        let clock_ms = self.retention_clock.read_time_ms(now, min_time_ms).min(system_time_ms);
        let can_jump = waited_ms >= self.period_ms && self.can_jump(now, stored);
        let max_time_ms = if can_jump { u64::MAX } else { waited_ms };
        let time_ms = clock_ms.saturating_sub(self.period_ms).min(max_time_ms);
        self.waiting_clock.read_time_ms(now, time_ms);
        Horizon { time_ms, clock_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1 << 40;
    const PERIOD_S: u64 = 100;
    const ERROR_MS: u64 = 1 << 30;

    /// Runs for four periods with a restart every 7 s, and returns the last horizon. `read_times` maps the
    /// elapsed seconds and the true time to the system time and the evidence.
    fn run_schedule(read_times: impl Fn(u64, u64) -> (u64, u64)) -> Horizon {
        let create_schedule = || HorizonSchedule::new(Duration::from_secs(PERIOD_S));
        let (start, mut stored, mut schedule) =
            (Instant::now(), Horizon::default(), create_schedule());
        for elapsed_s in 0..=4 * PERIOD_S {
            let time_ms = START_MS + elapsed_s * 1000;
            let (system_time_ms, evidence_ms) = read_times(elapsed_s, time_ms);
            let now = start + Duration::from_secs(elapsed_s);
            for is_restart in [false, elapsed_s % 7 == 0] {
                if is_restart {
                    schedule = create_schedule();
                }
                stored = stored.merge(schedule.compute_horizon(
                    now,
                    system_time_ms,
                    stored,
                    evidence_ms,
                ));
            }
            assert!(stored.time_ms <= time_ms - PERIOD_S * 1000, "{stored:?} at {elapsed_s} s");
        }
        stored
    }

    fn assert_on_time(horizon: Horizon) {
        assert_eq!(horizon.time_ms, START_MS + 3 * PERIOD_S * 1000);
    }

    #[test]
    fn wrong_system_time_or_wrong_evidence_alone_never_advances_the_horizon() {
        assert_on_time(run_schedule(|_, time_ms| (time_ms + ERROR_MS, time_ms)));
        assert_on_time(run_schedule(|_, time_ms| (time_ms, time_ms + ERROR_MS)));
    }

    #[test]
    fn error_of_both_for_under_half_a_period_never_advances_it() {
        for first_s in (0..2 * PERIOD_S).step_by(10) {
            assert_on_time(run_schedule(|elapsed_s, time_ms| {
                let is_wrong = (first_s..first_s + PERIOD_S / 2).contains(&elapsed_s);
                [time_ms + u64::from(is_wrong) * ERROR_MS; 2].into()
            }));
        }
    }

    #[test]
    fn later_error_of_the_system_time_does_not_confirm_an_error_of_both() {
        for first_s in (PERIOD_S + 1..2 * PERIOD_S).step_by(3) {
            assert_on_time(run_schedule(|elapsed_s, time_ms| match elapsed_s {
                0..3 => [time_ms + ERROR_MS; 2].into(),
                _ if (first_s..first_s + PERIOD_S / 3).contains(&elapsed_s) => {
                    (time_ms + ERROR_MS, time_ms)
                }
                _ => (time_ms, time_ms),
            }));
        }
    }

    #[test]
    fn shorter_period_applies_after_half_of_it() {
        let (start, period_ms) = (Instant::now(), PERIOD_S * 1000);
        let mut stored = Horizon { time_ms: START_MS - 9 * period_ms, clock_ms: START_MS };
        let mut schedule = HorizonSchedule::new(Duration::from_secs(PERIOD_S));
        for elapsed_s in 0..=PERIOD_S / 2 {
            let (now, time_ms) =
                (start + Duration::from_secs(elapsed_s), START_MS + elapsed_s * 1000);
            stored = stored.merge(schedule.compute_horizon(now, time_ms, stored, 0));
            let period_count = if elapsed_s < PERIOD_S / 2 { 9 } else { 1 };
            assert_eq!(time_ms - stored.time_ms, period_count * period_ms);
        }
    }

    #[test]
    fn record_clock_runs_while_the_horizon_stands_and_ignores_a_clock_that_is_ahead() {
        let (start, period) = (Instant::now(), Duration::from_secs(PERIOD_S));
        for clock_ms in [START_MS, START_MS + ERROR_MS] {
            let mut clock = RecordClock::default();
            clock.set_period(period);
            let stored = Horizon { time_ms: START_MS - PERIOD_S * 1000, clock_ms };
            assert_eq!(clock.read_min_time_ms(start, stored), START_MS);
            assert_eq!(clock.read_min_time_ms(start + period, stored), START_MS + PERIOD_S * 1000);
        }
    }

    #[test]
    fn wait_starts_at_the_first_id_of_a_client() {
        assert_eq!(run_schedule(|_, time_ms| (time_ms + ERROR_MS, 0)), Horizon::default());
        assert_on_time(run_schedule(|elapsed_s, time_ms| {
            (time_ms + ERROR_MS, if elapsed_s == 2 * PERIOD_S { time_ms } else { 0 })
        }));
    }

    #[test]
    fn clock_catches_up_from_an_old_id_to_a_new_one() {
        assert_on_time(run_schedule(|elapsed_s, time_ms| match elapsed_s {
            0 => (time_ms, time_ms - ERROR_MS),
            10 => (time_ms, time_ms),
            _ => (time_ms, 0),
        }));
    }
}
