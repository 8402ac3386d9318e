//! Decides whether the replicas of a child are corrupt at the same time.
//!
//! A replica's invalid data says nothing about a sibling whose own ended earlier, since that one may have
//! been repaired. The sibling counts only if it has failed since this replica began to.

use std::ops::Range;
use std::time::{Duration, Instant};

/// How long invalid data stays evidence against a replica that is not asked again.
const EVIDENCE_LIFETIME: Duration = Duration::from_millis(250);
/// A series of invalid replies ends after this long without one.
const SERIES_TIMEOUT: Duration = Duration::from_secs(2);
/// How often all replicas may fail in turn before that is a verdict.
const MAX_ROTATION_COUNT: u32 = 2;

/// A replica's latest series of invalid replies.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Corruption {
    first_at: Instant,
    last_at: Instant,
    rotation_count: u32,
}

impl Corruption {
    /// Returns the series that an invalid reply at `now` starts or continues. If the sender
    /// `was_last_replica` outside quarantine, the reply completes a rotation.
    pub(crate) fn extend(previous: Option<Self>, now: Instant, was_last_replica: bool) -> Self {
        let previous = previous.filter(|series| now < series.last_at + SERIES_TIMEOUT);
        let (first_at, count) =
            previous.map_or((now, 0), |series| (series.first_at, series.rotation_count));
        Self { first_at, last_at: now, rotation_count: count + u32::from(was_last_replica) }
    }

    /// Returns whether `sibling` has sent invalid data during this series, and just before its last reply.
    pub(crate) fn overlaps(&self, sibling: &Self) -> bool {
        self.first_at <= sibling.last_at && self.last_at < sibling.last_at + EVIDENCE_LIFETIME
    }

    /// Returns whether it lasted into `period`, and still holds at its end. The latest signature, which arrived
    /// at `signed_at`, shows a repair only once it would have been found invalid.
    pub(crate) fn covers_period(&self, period: Range<Instant>, signed_at: Option<Instant>) -> bool {
        let expires_at = self.last_at + EVIDENCE_LIFETIME;
        period.end < expires_at || period.start < expires_at && signed_at <= Some(self.last_at)
    }

    /// Returns whether all replicas keep failing in turn. This covers the retries of a distant
    /// coordinator, which are too slow for [`Self::overlaps`].
    pub(crate) fn has_exhausted_siblings(&self) -> bool {
        self.rotation_count >= MAX_ROTATION_COUNT
    }
}
