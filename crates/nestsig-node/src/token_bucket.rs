//! A rate limit that allows a burst of one second.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

const BURST_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Option<Instant>,
}

impl TokenBucket {
    /// Takes a token, unless the bucket is empty. It gains `rate` tokens per second.
    pub fn take_token(&mut self, now: Instant, rate: NonZeroU32) -> bool {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + BURST_DURATION / rate.get();
        let has_token = full_at <= now + BURST_DURATION;
        if has_token {
            self.full_at = Some(full_at);
        }
        has_token
    }

    /// Returns from when the bucket has a token, unless none was ever taken.
    pub(crate) fn get_refill_time(&self, rate: NonZeroU32) -> Option<Instant> {
        (self.full_at? + BURST_DURATION / rate.get()).checked_sub(BURST_DURATION)
    }
}
