//! Measures the time from the commit of an entry to its local apply, for one entry at a time.

use std::time::Duration;

use crate::types::LogId;

#[derive(Default)]
pub(crate) struct ApplyLag {
    /// The entry under measurement.
    target: Option<LogId>,
    pending_duration: Duration,
    /// The last completed measurement. `pending_duration` starts at zero however long the backlog is.
    completed_duration: Option<Duration>,
}

impl ApplyLag {
    /// Records the positions of the replica, `interval` after the previous call.
    pub(crate) fn add_sample(
        &mut self,
        interval: Duration,
        applied: Option<LogId>,
        committed: Option<LogId>,
    ) {
        if applied < self.target {
            self.pending_duration += interval;
            return;
        }
        // openraft can report no commit until a new leader has committed its first entry.
        let completed_duration =
            self.target.map(|_| self.pending_duration).or(self.completed_duration);
        *self = Self { target: committed, pending_duration: Duration::ZERO, completed_duration };
    }

    /// Returns how long the entry under measurement has waited.
    pub(crate) fn get_pending_duration(&self) -> Duration {
        self.pending_duration
    }

    /// Returns the longer of the pending and the last completed measurement.
    pub(crate) fn get_duration(&self) -> Duration {
        self.completed_duration.unwrap_or_default().max(self.pending_duration)
    }

    /// Returns false until a measurement has completed within `limit`.
    pub(crate) fn is_within(&self, limit: Duration) -> bool {
        self.completed_duration.is_some() && self.get_duration() <= limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Vote;

    /// Returns, for each pair of applied and committed index, whether the lag is at most 2 samples.
    fn classify_samples<const N: usize>(samples: [(u64, u64); N]) -> [bool; N] {
        let create_log_id = |index| Some(LogId::new(Vote::new(1, 0).leader_id, index));
        let mut lag = ApplyLag::default();
        samples.map(|(applied, committed)| {
            lag.add_sample(
                Duration::from_secs(1),
                create_log_id(applied),
                create_log_id(committed),
            );
            lag.is_within(Duration::from_secs(2))
        })
    }

    #[test]
    fn backlog_after_a_snapshot_exceeds_the_limit_until_it_is_applied() {
        // The snapshot at index 10 is installed at the fifth sample.
        let [during_catch_up @ .., after_catch_up] = classify_samples([
            (0, 10),
            (0, 11),
            (0, 12),
            (0, 13),
            (10, 14),
            (11, 15),
            (12, 16),
            (13, 17),
            (15, 18),
            (18, 19),
        ]);
        assert_eq!(during_catch_up, [false; 9]);
        assert!(after_catch_up);
    }

    #[test]
    fn blocked_apply_exceeds_the_limit_before_it_completes() {
        let results = classify_samples([(1, 1), (1, 2), (1, 3), (1, 4), (1, 5)]);
        assert_eq!(results, [false, true, true, true, false]);
    }

    #[test]
    fn new_leader_without_a_commit_keeps_the_measurement() {
        let log_id = Some(LogId::new(Vote::new(1, 0).leader_id, 1));
        let mut lag = ApplyLag::default();
        let results = [log_id, log_id, None, None, log_id].map(|committed| {
            lag.add_sample(Duration::from_secs(1), log_id, committed);
            lag.is_within(Duration::from_secs(2))
        });
        assert_eq!(results, [false, true, true, true, true]);
    }

    #[test]
    fn idle_replica_is_within_the_limit() {
        assert_eq!(classify_samples([(1, 1); 5]), [false, true, true, true, true]);
    }
}
