//! Periodic work of a running replica: tracking its health, and compacting its log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::{Instant as _, RaftMetrics};

use crate::config::{MemberId, ReplicationConfig};
use crate::error::ReplicationError;
use crate::member::Member;
use crate::network::message::Phase;
use crate::replica::Replica;
use crate::router::Leader;
use crate::types::{LogId, Types};

const MONITOR_INTERVAL: Duration = Duration::from_millis(20);
/// A leader that is behind by more than this for most of the time transfers its leadership.
const SLOW_APPLY_LAG: Duration = Duration::from_millis(40);
/// Keeps leadership from circulating when every member is slow.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(5);
pub(crate) const COMPACTIONS_PER_RETENTION: u32 = 10;

/// Publishes the replica's leader, membership and phase until Raft stops, and returns the cause.
pub(crate) async fn monitor_replica(member: &Member, replica: &Arc<Replica>) -> ReplicationError {
    let config = &member.config;
    let mut published_leader = None;
    let mut last_ready_time = None;
    let mut last_transfer_time: Option<Instant> = None;
    let mut slow_duration = Duration::ZERO;
    let mut apply_lag = ApplyLag { target: None, tick_count: 0 };
    loop {
        let metrics = replica.get_metrics();
        if let Err(error) = &metrics.running_state {
            return ReplicationError::from_storage(error);
        }
        let is_current = replica.update_guard();
        // Until then, the membership that the guard found is the more recent one.
        if is_current {
            member.peers.set_membership(metrics.membership_config.membership());
        }

        let leader_id = find_live_leader(&metrics, config);
        let leader = leader_id.map(|leader_id| (leader_id, metrics.current_term));
        if leader != published_leader {
            published_leader = leader;
            tracing::info!(leader_id, term = metrics.current_term, "store leader changed");
            member.router.set_leader(leader_id.map(|id| match id == config.member_id {
                true => Leader::Local(Arc::downgrade(replica)),
                false => Leader::Remote(id),
            }));
        }

        let lag = apply_lag.measure_lag(&metrics);
        let is_lagging = lag > config.election_timeout;
        let phase = match leader_id {
            _ if !is_current => Phase::CatchingUp,
            None => Phase::NoLeader,
            _ if is_lagging || metrics.last_applied < replica.floor.log_id => Phase::CatchingUp,
            Some(id) if id == config.member_id => Phase::Leader,
            Some(_) => Phase::Follower,
        };
        *replica.phase.lock() = phase;
        // The member stays ready during a normal election, so that its callers wait for it.
        last_ready_time = phase.is_ready().then(Instant::now).or(last_ready_time);
        member.set_ready(
            last_ready_time.is_some_and(|time| time.elapsed() < config.election_timeout),
        );
        // Heartbeats continue while the record database is slow, so no follower would campaign.
        slow_duration = match lag > SLOW_APPLY_LAG && leader_id == Some(config.member_id) {
            true => slow_duration + MONITOR_INTERVAL,
            false => slow_duration.saturating_sub(MONITOR_INTERVAL),
        };
        if slow_duration > config.election_timeout
            && last_transfer_time.is_none_or(|time| time.elapsed() > MIN_TRANSFER_INTERVAL)
            && let Some(successor_id) = replica.transfer_leadership().await
        {
            (slow_duration, last_transfer_time) = (Duration::ZERO, Some(Instant::now()));
            tracing::warn!(successor_id, "record database is slow; transferring leadership");
        }
        tokio::time::sleep(MONITOR_INTERVAL).await;
    }
}

fn find_live_leader(metrics: &RaftMetrics<Types>, config: &ReplicationConfig) -> Option<MemberId> {
    let leader_id = metrics.current_leader?;
    let contact_time = if leader_id != config.member_id {
        metrics.last_leader_contact?
    } else if metrics.membership_config.voter_ids().eq([leader_id]) {
        return Some(leader_id);
    } else {
        metrics.last_quorum_acked?
    };
    (contact_time.into_inner().elapsed() < config.get_leader_lease()).then_some(leader_id)
}

/// Tracks how long a committed entry has been waiting to be applied.
struct ApplyLag {
    target: Option<LogId>,
    /// Counted in ticks, so that a pause of the whole process is not attributed to the database.
    tick_count: u32,
}

impl ApplyLag {
    fn measure_lag(&mut self, metrics: &RaftMetrics<Types>) -> Duration {
        if metrics.last_applied >= self.target {
            *self = Self { target: metrics.cluster_committed, tick_count: 0 };
        }
        self.tick_count = self.tick_count.saturating_add(1);
        MONITOR_INTERVAL * self.tick_count
    }
}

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
