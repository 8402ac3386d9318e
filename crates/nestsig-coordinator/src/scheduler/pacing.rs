//! Spreads a burst of reservations or releases over time while sessions are running.
//!
//! Every node works on a batch as a whole, so the sessions in and behind a batch with hundreds of such calls
//! would wait for all of them. See `journal/bulk-pacing.md`.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use nestsig_records::call::{Call, TaskId};

use crate::timer_batches::TimerBatches;

/// The interval between paced reservations.
const RESERVATION_INTERVAL: Duration = Duration::from_micros(250);
/// The interval between paced releases, which cost the tree no arithmetic.
const RELEASE_INTERVAL: Duration = Duration::from_micros(125);
/// Paced calls share a timer if they are due within this time.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A call waits for at most this part of its timeout.
const TIMEOUT_DIVISOR: u32 = 3;
/// Credits expire together after this time.
const CREDIT_WINDOW: Duration = Duration::from_millis(10);
/// The calls of a connection that are not paced in one window, besides one for each of its sessions.
const BASE_CREDIT_COUNT: usize = 8;
/// Bursts are paced for this long after the arrival of a session.
const ACTIVITY_PERIOD: Duration = Duration::from_secs(1);

/// What a call is to the pacing.
#[derive(Clone, Copy)]
pub(crate) enum CallKind {
    Session,
    /// With the interval between such calls.
    Paced(Duration),
    Other,
}

impl CallKind {
    pub(crate) fn from_call(call: &Call) -> Self {
        match call {
            Call::Sign(_) => Self::Session,
            Call::ReserveNonce { .. } => Self::Paced(RESERVATION_INTERVAL),
            Call::ReleaseNonce { .. } => Self::Paced(RELEASE_INTERVAL),
            _ => Self::Other,
        }
    }
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// Whether a peer coordinator has calls. Its sessions use the same nodes.
    pub(crate) has_busy_peer: bool,
    active_until: Option<Instant>,
    /// By connection ID. A channel update earns the credit for its own reservation, which so never waits behind a burst.
    credit_counts: HashMap<u64, usize>,
    credits_expire_at: Option<Instant>,
    /// The earliest start of the next paced call.
    next_start_at: Option<Instant>,
    timers: TimerBatches,
}

impl Pacing {
    /// Returns whether the call `id` starts at once. Otherwise [`Self::pop_due_calls`] returns it later.
    pub(crate) fn admit_call(
        &mut self,
        now: Instant,
        id: TaskId,
        kind: CallKind,
        connection_id: u64,
        timeout: Duration,
    ) -> bool {
        match kind {
            CallKind::Session => {
                self.active_until = Some(now + ACTIVITY_PERIOD);
                *self.get_credit_count_mut(now, connection_id) += 1;
            }
            CallKind::Paced(interval) if self.has_busy_peer || self.active_until > Some(now) => {
                let credit_count = self.get_credit_count_mut(now, connection_id);
                if *credit_count == 0 {
                    self.schedule_call(now, id, interval, timeout);
                    return false;
                }
                *credit_count -= 1;
            }
            CallKind::Paced(_) | CallKind::Other => {}
        }
        true
    }

    pub(crate) fn pop_due_calls(&mut self, now: Instant) -> Option<Vec<TaskId>> {
        self.timers.pop_due_batch(now)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.timers.get_next_timeout()
    }

    fn get_credit_count_mut(&mut self, now: Instant, connection_id: u64) -> &mut usize {
        if self.credits_expire_at <= Some(now) {
            self.credits_expire_at = Some(now + CREDIT_WINDOW);
            self.credit_counts.clear();
        }
        self.credit_counts.entry(connection_id).or_insert(BASE_CREDIT_COUNT)
    }

    /// A schedule that is too long for `timeout` starts again at `now`, and overlaps its earlier part. The rate then rises
    /// with the calls in flight, and they still do not start together.
    fn schedule_call(&mut self, now: Instant, id: TaskId, interval: Duration, timeout: Duration) {
        let allowed_times = now..now + timeout / TIMEOUT_DIVISOR;
        let start_at =
            self.next_start_at.filter(|time| allowed_times.contains(time)).unwrap_or(now);
        self.next_start_at = Some(start_at + interval);
        self.timers.insert_timer(start_at, TIMER_TOLERANCE, id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);
    const RESERVATION: CallKind = CallKind::Paced(RESERVATION_INTERVAL);

    /// Submits `kinds` in turn on `connection_id`, and returns how many calls are paced.
    fn count_paced_calls(
        pacing: &mut Pacing,
        now: Instant,
        connection_id: u64,
        kinds: &[CallKind],
    ) -> usize {
        let is_paced = |kind: &&_| !pacing.admit_call(now, 0, **kind, connection_id, TIMEOUT);
        kinds.iter().filter(is_paced).count()
    }

    #[test]
    fn channel_updates_and_lone_calls_do_not_wait_behind_a_burst() {
        let (pacing, now) =
            (&mut Pacing { has_busy_peer: true, ..Pacing::default() }, Instant::now());
        assert_eq!(count_paced_calls(pacing, now, 0, &[RESERVATION; 500]), 500 - BASE_CREDIT_COUNT);
        let updates = [CallKind::Session, CallKind::Other, RESERVATION].repeat(500);
        assert_eq!(count_paced_calls(pacing, now, 0, &updates), 0);
        assert_eq!(count_paced_calls(pacing, now, 1, &[RESERVATION]), 0);
        assert_eq!(count_paced_calls(pacing, now, 0, &[RESERVATION]), 1);
        assert_eq!(count_paced_calls(pacing, now + CREDIT_WINDOW, 0, &[RESERVATION]), 0);
    }
}
