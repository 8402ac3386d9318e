//! Tracks the leader, phase and readiness of a running replica.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use nestsig_store::ReplicationMetrics;
use openraft::{Instant as _, LogIdOptionExt, RaftMetrics};
use tokio::time::Instant;

use crate::apply_lag::ApplyLag;
use crate::config::{MemberId, ReplicationConfig};
use crate::error::ReplicationError;
use crate::member::Member;
use crate::network::message::Phase;
use crate::replica::Replica;
use crate::router::Leader;
use crate::types::Types;

const MONITOR_INTERVAL: Duration = Duration::from_millis(20);
/// A leader that is behind by this much for most of the time transfers its leadership.
const SLOW_APPLY_LAG: Duration = Duration::from_millis(40);
/// Keeps leadership from circulating when every member is slow.
const MIN_TRANSFER_INTERVAL: Duration = Duration::from_secs(5);

/// Publishes the replica's leader, membership and phase until Raft stops, and returns the cause.
pub(crate) async fn monitor_replica(member: &Member, replica: &Arc<Replica>) -> ReplicationError {
    let config = &member.config;
    let (mut published_leader, mut counted_leader) = (None, None);
    let mut last_ready_time = None;
    let mut last_transfer_time: Option<Instant> = None;
    let mut slow_duration = Duration::ZERO;
    let mut apply_lag = ApplyLag::default();
    let is_recent = |time: Instant| time.elapsed() < config.election_timeout;
    loop {
        let metrics = replica.get_metrics();
        if let Err(error) = &metrics.running_state {
            return ReplicationError::from_storage(error);
        }
        let is_current = replica.update_guard();
        // Until then, the membership that the guard found is the more recent one.
        if is_current {
            member.peers.has_been_current.store(true, Ordering::Relaxed);
            member.peers.set_membership(metrics.membership_config.membership());
        }

        let leader_id = find_live_leader(&metrics, config);
        let leader = leader_id.map(|leader_id| (leader_id, metrics.current_term));
        if leader != published_leader {
            published_leader = leader;
            tracing::info!(leader_id, term = metrics.current_term, "store leader changed");
            member.router.set_leader(
                leader_id.map(|id| Leader { id, local_replica: Arc::downgrade(replica) }),
            );
        }

        match leader_id {
            // The nominal interval keeps a pause of the whole process out of the measurement.
            Some(_) => {
                apply_lag.add_sample(
                    MONITOR_INTERVAL,
                    metrics.last_applied,
                    metrics.cluster_committed,
                );
            }
            // A new measurement might not complete before the member's readiness expires.
            None if last_ready_time.is_some_and(is_recent) => {}
            // `cluster_committed` may be arbitrarily old.
            None => apply_lag = ApplyLag::default(),
        }
        let is_new_leader =
            leader.is_some() && std::mem::replace(&mut counted_leader, leader) != leader;
        update_metrics(
            member.metrics.lock().replication.get_or_insert_default(),
            &metrics,
            leader_id,
            is_new_leader,
            &apply_lag,
        );
        let is_lagging = !apply_lag.is_within(config.election_timeout);
        let phase = match leader_id {
            _ if !is_current => Phase::CatchingUp,
            None => Phase::NoLeader,
            _ if replica.needs_fence.load(Ordering::Relaxed) => Phase::CatchingUp,
            _ if is_lagging || metrics.last_applied < replica.floor.log_id => Phase::CatchingUp,
            _ if replica.state_machine.check_valid_at(metrics.last_applied).is_err() => {
                Phase::CatchingUp
            }
            Some(id) if id == config.member_id => Phase::Leader,
            Some(_) if replica.state_machine.has_unreadable_records() => Phase::CatchingUp,
            Some(_) => Phase::Follower,
        };
        *replica.phase.lock() = phase;
        // The member stays ready during a normal election, so that its callers wait for it.
        last_ready_time = phase.is_ready().then(Instant::now).or(last_ready_time);
        member.set_ready(last_ready_time.is_some_and(is_recent));
        // Heartbeats continue while the record database is slow, so no follower would campaign.
        let is_slow = apply_lag.get_pending_duration() >= SLOW_APPLY_LAG;
        slow_duration = match is_slow && leader_id == Some(config.member_id) {
            true => slow_duration + MONITOR_INTERVAL,
            false => slow_duration.saturating_sub(MONITOR_INTERVAL),
        };
        if slow_duration > config.election_timeout
            && last_transfer_time.is_none_or(|time| time.elapsed() > MIN_TRANSFER_INTERVAL)
        {
            (slow_duration, last_transfer_time) = (Duration::ZERO, Some(Instant::now()));
            if let Some(successor) = replica.select_successor().await {
                replica.transfer_leadership(successor).await;
                tracing::warn!(
                    successor_id = successor.id,
                    "record database is slow; transferring leadership"
                );
            }
        }
        tokio::time::sleep(MONITOR_INTERVAL).await;
    }
}

fn update_metrics(
    output: &mut ReplicationMetrics,
    metrics: &RaftMetrics<Types>,
    leader_id: Option<MemberId>,
    is_new_leader: bool,
    apply_lag: &ApplyLag,
) {
    (output.leader_id, output.is_leader) = (leader_id, leader_id == Some(metrics.id));
    output.leader_change_count += u64::from(is_new_leader);
    output.applied_index = metrics.last_applied.index().unwrap_or_default();
    output.unapplied_entry_count =
        metrics.cluster_committed.next_index().saturating_sub(metrics.last_applied.next_index());
    output.apply_lag = apply_lag.get_duration();
    let end_index = metrics.last_log_index.map_or(0, |index| index + 1);
    output.missing_entry_counts = (metrics.replication.iter().flatten())
        .map(|(member_id, matched)| (*member_id, end_index.saturating_sub(matched.next_index())))
        .collect();
}

pub(crate) fn find_live_leader(
    metrics: &RaftMetrics<Types>,
    config: &ReplicationConfig,
) -> Option<MemberId> {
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
