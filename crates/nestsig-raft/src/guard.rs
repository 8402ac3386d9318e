//! The rejoin guard.
//!
//! Raft is safe only if a member remembers its vote and the entries that it acknowledged. A member
//! that starts cannot tell a current disk from an old or empty one, so it first obtains from the
//! others a [`Floor`]: an upper bound on everything that it promised before and that still matters.
//! The crate's README.md has the safety argument.

use std::time::Duration;

use tokio::time::Instant;

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::log_copy::can_copy_entries;
use crate::member::Member;
use crate::network::message::{ConsensusState, Operation, Phase, Status};
use crate::network::peers::{Peers, Poll};
use crate::quorum_read::has_heads;
use crate::replica::Replica;
use crate::router::Router;
use crate::runtime::generate_random_number;
use crate::storage::{Storage, StoreId};
use crate::types::{LogId, Vote, is_quorum};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
const BARRIER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a member waits for all others, before the store's witnesses may stand in for a missing one.
const MISSING_MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of terms among which a stopped store chooses its next one.
const RANDOM_TERM_COUNT: u64 = 1 << 24;

/// The member adopts `vote`. Until its log reaches `log_id` it does not campaign, and refuses
/// every candidate that it would refuse if its log ended there.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Floor {
    pub(crate) store_id: StoreId,
    pub(crate) vote: Option<Vote>,
    pub(crate) log_id: Option<LogId>,
    /// Whether no member that holds `log_id` was running Raft.
    pub(crate) is_store_stopped: bool,
    /// Whether a member has not answered, so that `vote` may be too low.
    pub(crate) lacks_member: bool,
}

impl Floor {
    /// Returns the floor of a member that stopped Raft with a current log in this process, if its
    /// reopened disk has lost nothing. The process itself then knows everything that it promised.
    pub(crate) fn from_stopped_replica(stopped: &Status, disk: &Status) -> Option<Self> {
        let is_complete = disk.store_id == stopped.store_id
            && disk.state.vote >= stopped.state.vote
            && disk.state.last_log_id >= stopped.state.last_log_id;
        let store_id = stopped.store_id.filter(|_| is_complete)?;
        Some(Self {
            store_id,
            vote: None,
            log_id: stopped.applied_log_id,
            is_store_stopped: false,
            lacks_member: false,
        })
    }

    /// Returns the vote with which the member `member_id` starts Raft.
    pub(crate) fn select_vote(&self, member_id: MemberId, disk: &ConsensusState) -> Option<Vote> {
        let vote = select_greater_vote(disk.vote, self.vote)?;
        let term_increment =
            if self.lacks_member || self.is_store_stopped && disk.last_log_id >= self.log_id {
                // If every polled disk is old, the store has already used the following terms.
                1 + generate_random_number() % RANDOM_TERM_COUNT
            } else if vote.leader_id.node_id == member_id && Some(vote) != disk.vote {
                // The disk lacks a leadership of this member, so that term must not resume.
                1
            } else {
                return Some(vote);
            };
        Some(Vote::new(vote.leader_id.term.saturating_add(term_increment), member_id))
    }
}

/// Waits for a floor from a quorum of the other members, from all members, or else from a quorum and the witnesses.
///
/// The caller must not process any Raft message until this returns.
pub(crate) async fn obtain_floor(member: &Member, storage: &Storage) -> Floor {
    tokio::select! {
        biased;
        floor = commit_barrier(&member.router) => floor,
        floor = poll_until_complete(&member.peers) => floor,
        floor = poll_with_witnesses(member, storage) => floor,
    }
}

/// Recovers when a member is gone, and the others have no leader without this one. Its disk must have what the
/// store's witnesses hold, and so every commit that has been answered.
async fn poll_with_witnesses(member: &Member, storage: &Storage) -> Floor {
    let timeout = tokio::time::sleep(MISSING_MEMBER_TIMEOUT);
    let (mut poll, ()) = tokio::join!(member.peers.poll_members(), timeout);
    loop {
        let heads = member.witnessed_heads.lock().clone().filter(|heads| !heads.is_empty());
        if let Some(floor) = poll.ok().and_then(compute_partial_floor)
            && let Some(heads) = heads
            && has_heads(storage.clone(), heads).await.is_ok_and(|has_heads| has_heads)
        {
            tracing::warn!(
                "rejoining without all members, with every commit that the witnesses hold"
            );
            return floor;
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
        poll = member.peers.poll_members().await;
    }
}

/// Returns the floor of the members that have answered, if they are a quorum and none of them has a working leader.
fn compute_partial_floor(mut poll: Poll) -> Option<Floor> {
    let required_count = poll.statuses.len();
    poll.statuses.retain(|_, status| status.is_ok());
    // A leader without a quorum still sends heartbeats, so its own answer overrides its followers'.
    let has_working_leader = |status: &Status| {
        let leader = status.state.vote.and_then(|vote| poll.statuses.get(&vote.leader_id.node_id));
        let leader_phase = leader.and_then(|leader| Some(leader.as_ref().ok()?.phase));
        status.phase.is_ready() && !matches!(leader_phase, Some(Phase::NoLeader | Phase::Rejoining))
    };
    let is_sufficient = poll.statuses.len() < required_count
        && is_quorum(&poll.latest.state.membership, |id| poll.statuses.contains_key(&id))
        && !poll.statuses.values().flatten().any(has_working_leader);
    let floor = compute_floor(poll).ok().filter(|_| is_sufficient)?;
    Some(Floor { lacks_member: true, ..floor })
}

/// Polls again while the replica is below its floor. The floor may be an uncommitted entry whose
/// only holder has since lost it, and then no candidate would ever qualify.
///
/// Returns if the member must rejoin to copy the log of a holder that cannot run Raft.
pub(crate) async fn refresh_floor(peers: &Peers, replica: &Replica) -> ReplicationError {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        if !replica.update_guard()
            && let Ok(floor) = poll_twice(peers).await
        {
            replica.lower_floor(floor);
            if floor.is_store_stopped
                && let Some(applied) = replica.state_machine.get_applied_log_id()
                && can_copy_entries(peers, applied, floor).await
                && !replica.update_guard()
            {
                return ReplicationError::from_unavailable(
                    "it needs log entries that only members with failed storage hold",
                );
            }
        }
    }
}

fn select_greater_vote(left: Option<Vote>, right: Option<Vote>) -> Option<Vote> {
    if right > left { right } else { left }
}

/// An entry that is proposed after this member's start and commits without it follows every entry
/// that the member acknowledged, and defeats every candidate that holds its forgotten vote.
async fn commit_barrier(router: &Router) -> Floor {
    loop {
        if let Ok(outcome) = router.execute_operation(Operation::Barrier, BARRIER_TIMEOUT).await
            && let Some(log_id) = outcome.log_id
        {
            let vote = Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id);
            return Floor {
                store_id: outcome.store_id,
                vote: Some(vote),
                log_id: Some(log_id),
                is_store_stopped: false,
                lacks_member: false,
            };
        }
    }
}

/// Recovers when no quorum is running, as after a restart of all members.
async fn poll_until_complete(peers: &Peers) -> Floor {
    let mut last_warning_time = Instant::now();
    loop {
        match poll_twice(peers).await {
            Ok(floor) => return floor,
            Err(error) if last_warning_time.elapsed() >= WARNING_INTERVAL => {
                last_warning_time = Instant::now();
                tracing::warn!(%error, "cannot rejoin the store without a leader or all members");
            }
            Err(_) => {}
        }
        #[cfg(test)]
        peers.failed_poll_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// One round is not atomic: it can reach a follower before an entry arrives there, and the leader
/// after it has committed that entry and lost its disk. The second round finds such an entry.
async fn poll_twice(peers: &Peers) -> Result<Floor> {
    let first = compute_floor(peers.poll_members().await?)?;
    let second = compute_floor(peers.poll_members().await?)?;
    check_store_id(Some(second.store_id), Some(first.store_id))?;
    let vote = select_greater_vote(first.vote, second.vote);
    Ok(Floor { vote, log_id: first.log_id.max(second.log_id), ..second })
}

fn compute_floor(Poll { latest, statuses }: Poll) -> Result<Floor> {
    let store_id = latest
        .store_id
        .ok_or_else(|| ReplicationError::from_storage("the latest log has no store ID"))?;
    let statuses = statuses.into_iter().map(|(member_id, status)| {
        status
            .and_then(|status| {
                check_store_id(status.store_id, Some(store_id)).map(|()| (member_id, status))
            })
            .map_err(|error| ReplicationError::Unavailable(format!("member {member_id}: {error}")))
    });
    let statuses = statuses.collect::<Result<Vec<_>>>()?;
    let (mut vote, mut log_id, mut empty_ids) =
        (latest.state.vote, latest.applied_log_id, Vec::new());
    let mut is_new_store = true;
    for (member_id, Status { state, applied_log_id, .. }) in &statuses {
        vote = select_greater_vote(vote, state.vote);
        // A learner cannot campaign, so no candidate would reach an entry that only it holds.
        let is_voter = latest.state.membership.voter_ids().any(|voter_id| voter_id == *member_id);
        log_id = log_id.max(if is_voter { state.last_log_id } else { *applied_log_id });
        is_new_store &= applied_log_id.is_none_or(|log_id| log_id.index == 0);
        if state.last_log_id.is_none() {
            empty_ids.push(*member_id);
        }
    }
    let is_store_stopped = statuses
        .iter()
        .all(|(_, status)| status.phase == Phase::Rejoining || status.state.last_log_id < log_id);
    let is_majority_empty = latest.state.membership.get_joint_config().iter().any(|voter_ids| {
        empty_ids.iter().filter(|id| voter_ids.contains(id)).count() > voter_ids.len() / 2
    });
    if is_majority_empty && !is_new_store {
        return Err(ReplicationError::Unavailable(format!(
            "members {empty_ids:?} are a majority and have empty directories, so records may be \
             lost; restore a directory, or accept the loss with `nestsig store recover`"
        )));
    }
    Ok(Floor { store_id, vote, log_id, is_store_stopped, lacks_member: false })
}

/// Fails if both IDs are known and differ.
pub(crate) fn check_store_id(actual: Option<StoreId>, expected: Option<StoreId>) -> Result<()> {
    match actual.zip(expected) {
        Some((actual, expected)) if actual != expected => Err(ReplicationError::Invalid(format!(
            "store ID is {actual:016x}, expected {expected:016x}: the two directories come from \
             different runs of `nestsig store init` or `nestsig store recover`"
        ))),
        _ => Ok(()),
    }
}
