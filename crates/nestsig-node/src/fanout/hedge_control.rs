//! Decides when the overdue requests for one holder of reserved nonces may go to a substitute too.
//!
//! A delay deep in the tree makes a request overdue at every level above it, and only the lowest hedge can help. Each level
//! therefore learns from its own hedges. Futile ones lengthen its delay and use up its tokens, so they cannot multiply
//! from level to level. See `journal/substitutes.md`.

use std::time::{Duration, Instant};

/// The hedges that may be futile at once, before any has won.
const INITIAL_TOKEN_COUNT: f64 = 32.0;
const MAX_TOKEN_COUNT: f64 = 256.0;
/// Limits the lasting share of futile hedges.
const TOKENS_PER_REQUEST: f64 = 1.0 / 64.0;
/// A hedge that wins returns its own token and adds one, as in TCP's slow start.
const TOKENS_PER_WIN: f64 = 2.0;
/// The delay is a multiple of the holder's median latency plus this.
const LATENCY_MARGIN: Duration = Duration::from_millis(4);
const INITIAL_DELAY_FACTOR: f64 = 1.0;
const MAX_DELAY_FACTOR: f64 = 4.0;
/// The growth of that factor for each futile hedge.
const DELAY_STEP: f64 = 1.0 / 8.0;
/// The factor settles where each request causes this many futile hedges,
const FUTILE_HEDGES_PER_REQUEST: f64 = 1.0 / 1024.0;
/// and each hedge that wins this many more.
const FUTILE_HEDGES_PER_WIN: f64 = 0.25;
/// A holder is avoided once this many hedges have won since its latest signature.
const MIN_AVOIDANCE_WIN_COUNT: u32 = 3;
const AVOIDANCE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct HedgeControl {
    token_count: f64,
    delay_factor: f64,
    /// The arrival of the holder's latest signature, and the hedges of later requests that have won.
    wins: (Option<Instant>, u32),
    avoided_until: Option<Instant>,
}

impl Default for HedgeControl {
    fn default() -> Self {
        Self {
            token_count: INITIAL_TOKEN_COUNT,
            delay_factor: INITIAL_DELAY_FACTOR,
            wins: (None, 0),
            avoided_until: None,
        }
    }
}

impl HedgeControl {
    pub(super) fn record_request(&mut self) {
        if self.token_count < INITIAL_TOKEN_COUNT {
            self.token_count += TOKENS_PER_REQUEST;
        }
        self.adjust_delay(-FUTILE_HEDGES_PER_REQUEST);
    }

    /// Returns how long a request may be overdue without a hedge, at a holder with the median `latency`.
    pub(super) fn get_delay(&self, latency: Duration) -> Duration {
        (latency + LATENCY_MARGIN).mul_f64(self.delay_factor)
    }

    pub(super) fn take_token(&mut self) -> bool {
        let has_token = self.token_count >= 1.0;
        self.token_count -= f64::from(has_token);
        has_token
    }

    /// Notes that the holder has signed before the hedge of its request.
    pub(super) fn record_futile_hedge(&mut self) {
        self.adjust_delay(1.0);
    }

    /// Notes that a substitute has signed what the holder was asked at `sent_at`. The holder last signed at `signed_at`.
    pub(super) fn record_win(
        &mut self,
        now: Instant,
        sent_at: Instant,
        signed_at: Option<Instant>,
    ) {
        self.token_count = (self.token_count + TOKENS_PER_WIN).min(MAX_TOKEN_COUNT);
        self.adjust_delay(-FUTILE_HEDGES_PER_WIN);
        if signed_at < Some(sent_at) {
            let earlier_count = if self.wins.0 == signed_at { self.wins.1 } else { 0 };
            self.wins = (signed_at, earlier_count.saturating_add(1));
            if self.wins.1 >= MIN_AVOIDANCE_WIN_COUNT {
                self.avoided_until = Some(now + AVOIDANCE_DURATION);
            }
        }
    }

    /// Returns whether new requests should go to a substitute first.
    pub(super) fn is_avoided(&self, now: Instant) -> bool {
        self.avoided_until > Some(now)
    }

    fn adjust_delay(&mut self, step_count: f64) {
        self.delay_factor =
            (self.delay_factor + step_count * DELAY_STEP).clamp(0.0, MAX_DELAY_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn futile_hedges_are_a_small_share_and_winning_ones_are_unlimited() {
        for (is_won, expected_range) in [(false, 100..140), (true, 6400..6401)] {
            let (now, mut control) = (Instant::now(), HedgeControl::default());
            let hedges = (0..6400).filter(|_| {
                control.record_request();
                let has_token = control.take_token();
                if has_token && is_won {
                    control.record_win(now, now, Some(now));
                }
                has_token
            });
            let hedge_count = hedges.count();
            assert!(expected_range.contains(&hedge_count), "{is_won}: {hedge_count}");
        }
    }

    #[test]
    fn only_a_holder_that_signs_nothing_is_avoided() {
        let origin = Instant::now();
        for (signs_others, expected) in [(true, false), (false, true)] {
            let mut control = HedgeControl::default();
            for now in (1..10).map(|seconds| origin + Duration::from_secs(seconds)) {
                let signed_at = if signs_others { now - AVOIDANCE_DURATION } else { origin };
                control.record_win(now, now, Some(signed_at));
            }
            let times = [9, 10].map(|seconds| origin + Duration::from_secs(seconds));
            assert_eq!(times.map(|now| control.is_avoided(now)), [expected, false]);
        }
    }
}
