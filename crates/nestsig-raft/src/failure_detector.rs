//! Starts an election before openraft's timer does.
//!
//! openraft waits for the leader's lease and then for a random timeout. The random part is not
//! needed, because votes of one term are ordered by member ID and cannot split. The lease is not
//! needed once the leader's process has ended. No read relies on either, and every election begins
//! with a pre-vote, so one member's false alarm changes no leader. See journal/client-failover.md.

use std::convert::Infallible;
use std::time::Duration;

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::member::Member;
use crate::network::message::Phase;
use crate::replica::{Replica, get_leader_contact};

/// Silence is counted in ticks, so that a pause of this process is not attributed to the leader.
const TICKS_PER_LEASE: u32 = 12;
/// The ticks of silence before the leader is probed. A heartbeat is due every two.
const PROBE_TICK: u32 = 2;
/// From here on, openraft's timer repeats the election.
const LAST_TICK: u32 = TICKS_PER_LEASE * 3 / 2;

/// Runs until Raft stops.
pub(crate) async fn detect_leader_failures(
    member: &Member,
    replica: &Replica,
) -> Result<Infallible> {
    let tick_interval = member.config.get_leader_lease() / TICKS_PER_LEASE;
    let mut ticks = tokio::time::interval(tick_interval);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut last_contact, mut silent_tick_count, mut has_leader_stopped) = (None, 0, false);
    loop {
        ticks.tick().await;
        let metrics = replica.get_metrics();
        let (vote, leader_id) = (metrics.vote, metrics.vote.leader_id.node_id);
        let contact = get_leader_contact(&metrics);
        let is_follower = vote.is_committed() && leader_id != member.config.member_id;
        if !is_follower || contact.is_none() || contact != last_contact {
            (last_contact, silent_tick_count, has_leader_stopped) = (contact, 0, false);
            continue;
        }
        if silent_tick_count == LAST_TICK {
            continue;
        }
        silent_tick_count += 1;

        if (PROBE_TICK..TICKS_PER_LEASE).contains(&silent_tick_count)
            && !has_leader_stopped
            && has_member_stopped(member, leader_id, tick_interval).await
        {
            has_leader_stopped = true;
            replica.revoke_lease(vote, contact).await?;
        }
        // A triggered election bypasses `enable_elect`, and metrics do not yet
        // show a vote that is being synced.
        if (has_leader_stopped || silent_tick_count >= TICKS_PER_LEASE)
            && replica.raft.runtime_config().is_elect_enabled()
            && replica.get_consensus_state().await?.vote == Some(vote)
        {
            replica.raft.trigger().elect(true).await.map_err(ReplicationError::from_storage)?;
        }
    }
}

/// Returns whether `member_id` refuses a call or reports a restart within `timeout`. A member that
/// is only slow, paused or distant does neither.
async fn has_member_stopped(member: &Member, member_id: MemberId, timeout: Duration) -> bool {
    match tokio::time::timeout(timeout, member.peers.get_status(member_id)).await {
        Ok(Ok(status)) => status.phase == Phase::Rejoining,
        Ok(Err(_)) => true,
        Err(_) => false,
    }
}
