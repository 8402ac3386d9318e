//! Counters that every store reports.

use std::time::Duration;

/// Inclusive upper bounds of [`StoreMetrics::sync_duration_buckets`].
pub const SYNC_DURATION_BOUNDS_SECONDS: [f64; 13] =
    [0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5];

/// The space that a store occupies and has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskUsage {
    /// The size of the store's files.
    pub size_bytes: u64,
    /// The available space of the file system, if it is local.
    pub free_bytes: Option<u64>,
    /// The size of the file system, if it is local.
    pub capacity_bytes: Option<u64>,
}

/// A snapshot of a store's counters since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoreMetrics {
    /// Successful durable commits.
    pub sync_count: u64,
    /// Total duration of those commits.
    pub sync_duration_sum: Duration,
    /// Cumulative commit counts per bound in [`SYNC_DURATION_BOUNDS_SECONDS`], as in a Prometheus
    /// histogram. The `+Inf` bucket is `sync_count`.
    pub sync_duration_buckets: [u64; SYNC_DURATION_BOUNDS_SECONDS.len()],
    /// Records inserted or erased by those commits.
    pub written_record_count: u64,
    /// Commits that failed.
    pub failed_sync_count: u64,
    /// Whether a table file has a corrupt block, or a file holds one that was removed.
    pub is_damaged: bool,
    /// Present for a member of a replicated store.
    pub replication: Option<ReplicationMetrics>,
}

/// A member's view of its replicated store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicationMetrics {
    /// The leader with which the member has contact.
    pub leader_id: Option<u64>,
    /// Whether that is the member itself.
    pub is_leader: bool,
    /// Terms in which the member has had a leader.
    pub leader_change_count: u64,
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// Entries that are committed but not applied.
    pub unapplied_entry_count: u64,
    /// The time from learning of a commit to applying it.
    pub apply_lag: Duration,
    /// On the leader: each member's ID, and the number of entries that it has not acknowledged.
    pub missing_entry_counts: Vec<(u64, u64)>,
    /// Whether the member has stopped because it contradicts the store.
    pub has_diverged: bool,
}

impl StoreMetrics {
    /// Counts one successful commit of `record_count` records.
    pub fn record_sync(&mut self, duration: Duration, record_count: usize) {
        self.sync_count += 1;
        self.sync_duration_sum += duration;
        self.written_record_count += record_count as u64;
        let buckets = self.sync_duration_buckets.iter_mut();
        for (bucket, bound) in buckets.zip(SYNC_DURATION_BOUNDS_SECONDS) {
            *bucket += u64::from(duration.as_secs_f64() <= bound);
        }
    }
}
