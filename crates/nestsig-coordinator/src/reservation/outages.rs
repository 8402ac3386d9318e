//! How long each holder of reserved nonces has been silent, as the sessions' fetches have found.
//!
//! A session waits for a silent holder, since most return soon. One that has been silent for longer than a session can wait
//! is unlikely to, so that session fails after a short fetch.
//!
//! That takes 2 s of waiting, or the session's timeout if that is longer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use nestsig_node::control::TreeId;
use nestsig_records::call::DEFAULT_TIMEOUT;

/// After a longer time without a fetch, the holder may have returned.
const MAX_GAP: Duration = Duration::from_secs(1);
/// Without latency, this lets each level dial the holder again, and report its silence.
pub(crate) const SHORT_FETCH_TIMEOUT: Duration = Duration::from_millis(150);

/// By tree and path, the time from the first to the latest fetch that a holder has failed.
#[derive(Default)]
pub(crate) struct Outages(BTreeMap<(TreeId, Vec<String>), Range<Instant>>);

/// Returns whether a session with `remaining` time should not wait for a holder that has been silent for `duration`.
pub(crate) fn is_lasting_outage(duration: Duration, remaining: Duration) -> bool {
    duration >= remaining.max(DEFAULT_TIMEOUT)
}

impl Outages {
    /// Notes that a fetch has waited in vain for the holder at `path` during `period`. Returns the outage's duration.
    pub(crate) fn record_silence(
        &mut self,
        tree_id: TreeId,
        path: &[String],
        period: Range<Instant>,
    ) -> Duration {
        self.0.retain(|_, outage| period.start <= outage.end + MAX_GAP);
        let outage = self.0.entry((tree_id, path.to_vec())).or_insert(period.clone());
        *outage = outage.start.min(period.start)..period.end;
        outage.end - outage.start
    }

    /// Returns the duration of the longest present outage in a tree.
    pub(crate) fn find_longest(&self, now: Instant, tree_id: TreeId) -> Duration {
        let outages = self.0.range((tree_id, Vec::new())..).take_while(|(key, _)| key.0 == tree_id);
        let present =
            outages.map(|(_, outage)| outage).filter(|outage| now <= outage.end + MAX_GAP);
        present.map(|outage| outage.end - outage.start).max().unwrap_or_default()
    }
}
