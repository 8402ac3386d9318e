//! Deletion of old log entries.

use std::collections::VecDeque;
use std::time::Duration;

use crate::error::ReplicationError;
use crate::replica::Replica;

pub(crate) const COMPACTIONS_PER_RETENTION: u32 = 10;

/// Purges entries that were applied more than `retention` ago, until Raft stops.
///
/// Purging by age, and not by count, bounds how long an erased value stays in the log.
pub(crate) async fn compact_log(replica: &Replica, retention: Duration) -> ReplicationError {
    let interval = retention / COMPACTIONS_PER_RETENTION;
    let mut checkpoints = VecDeque::new();
    loop {
        tokio::time::sleep(interval).await;
        // The receiver of a snapshot next needs the entries since the start of the transfer.
        if replica.last_snapshot_activity.lock().is_some_and(|time| time.elapsed() < interval) {
            continue;
        }
        checkpoints.push_back(replica.get_metrics().last_applied);
        // Syncs the record database. openraft never purges beyond the last completed snapshot.
        let mut result = replica.raft.trigger().snapshot().await;
        if checkpoints.len() > COMPACTIONS_PER_RETENTION as usize
            && let Some(Some(log_id)) = checkpoints.pop_front()
        {
            result = replica.raft.trigger().purge_log(log_id.index).await;
        }
        if let Err(error) = result {
            return ReplicationError::from_storage(error);
        }
    }
}
