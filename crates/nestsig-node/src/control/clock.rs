//! A clock that stops while the process does not run.
//!
//! A node that was paused has not watched its children, so their silence is measured on this clock,
//! as in Lifeguard. Deadlines stay on real time.

use std::time::{Duration, Instant};

use super::estimators::RecentPeak;
use super::parameters::{RECOVERY_TIME, SCHEDULING_JITTER, SETTLING_TIME};

#[derive(Debug, Default)]
pub(crate) struct RunningClock {
    last_step_at: Option<Instant>,
    next_step_at: Option<Instant>,
    paused_time: Duration,
    interruption: RecentPeak,
    recovered_at: Option<Instant>,
}

impl RunningClock {
    /// Notes that the node runs. A timer that fires late shows a pause, which may have begun as long
    /// before the timer as it lasted after it. The start of the process counts as an interruption.
    pub(crate) fn record_step(&mut self, now: Instant) {
        let Some(previous_step_at) = self.last_step_at.replace(now) else {
            return self.record_outage(now);
        };
        let lateness = self.next_step_at.take().map_or(Duration::ZERO, |due_at| now - due_at);
        let pause = (2 * lateness).min(now - previous_step_at);
        // Its links may have expired meanwhile, and a redial can back off for a second.
        if pause > SETTLING_TIME {
            self.recovered_at = Some(now + SETTLING_TIME * 3 / 2);
        }
        if pause > SCHEDULING_JITTER {
            self.paused_time += pause;
            self.record_interruption(now, pause);
        }
    }

    pub(crate) fn expect_step(&mut self, due_at: Option<Instant>) {
        self.next_step_at = due_at;
    }

    /// Notes the end of an interruption of unknown length.
    pub(crate) fn record_outage(&mut self, now: Instant) {
        self.recovered_at = Some(now + RECOVERY_TIME);
        self.record_interruption(now, RECOVERY_TIME);
    }

    /// Notes that the node could not observe its children for the last `duration`.
    pub(crate) fn record_interruption(&mut self, now: Instant, duration: Duration) {
        self.interruption.record_delay(now, duration);
    }

    pub(crate) fn get_recent_interruption(&self, now: Instant) -> Duration {
        self.interruption.get_delay(now)
    }

    /// Returns whether a closed link may be due to this node's own outage.
    pub(crate) fn is_recovering(&self, now: Instant) -> bool {
        self.recovered_at.is_none_or(|recovered_at| now < recovered_at)
    }

    pub(crate) fn get_running_time(&self, now: Instant) -> Instant {
        now - self.paused_time
    }

    pub(crate) fn get_real_time(&self, running_time: Instant) -> Instant {
        running_time + self.paused_time
    }
}
