//! A running Raft node, under the floor that the rejoin guard gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::future::join_all;
use nestsig_chain::Heads;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{
    ClientWriteResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::storage::RaftLogStorage;
use openraft::type_config::alias::InstantOf;
use openraft::{
    BasicNode, ChangeMembers, EntryPayload, Instant as _, Precondition, Raft, RaftMetrics,
    ReadPolicy,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::compaction::COMPACTIONS_PER_RETENTION;
use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::fence::build_fence_command;
use crate::guard::Floor;
use crate::member::Member;
use crate::network::message::{ConsensusState, Operation, Outcome, Phase, ReadOperation};
use crate::network::peers::{Peers, run_with_timeout};
use crate::network::raft_client::RaftClientFactory;
use crate::quorum_pair::{FollowerVote, is_quorum_pair};
use crate::retention::{ExpiryLock, affects_snapshots, check_expiry_allowed};
use crate::storage::Storage;
use crate::storage::log::{LogReader, LogStore};
use crate::storage::state_machine::StateMachine;
use crate::types::{Command, LogId, Membership, StoreSnapshot, Types, Vote};

pub(crate) struct Replica {
    pub(crate) raft: Raft<Types, StateMachine>,
    pub(crate) state_machine: StateMachine,
    pub(crate) log: LogReader,
    pub(crate) floor: Floor,
    /// The number of status requests received.
    pub(crate) status_count: AtomicU64,
    /// Whether it has rejoined without a member, and `fence` has yet to commit a link.
    pub(crate) needs_fence: AtomicBool,
    /// Updated by `monitor`.
    pub(crate) phase: Mutex<Phase>,
    pub(crate) last_snapshot_activity: Arc<Mutex<Option<Instant>>>,
    pub(crate) expiry_lock: Arc<Mutex<ExpiryLock>>,
    /// The floor's log ID, until the log has reached it.
    missing_log_id: Mutex<Option<LogId>>,
    peers: Arc<Peers>,
    leader_lease: Duration,
    revoked_lease: Mutex<Option<RevokedLease>>,
}

/// The voter that is best able to take over the leadership.
#[derive(Clone, Copy)]
pub(crate) struct Successor {
    pub(crate) id: MemberId,
    pub(crate) is_ready: bool,
}

/// The leader that the failure detector last reported as stopped.
#[derive(Clone, Copy)]
struct RevokedLease {
    vote: Vote,
    last_contact: Option<InstantOf<Types>>,
}

pub(crate) fn get_leader_contact(metrics: &RaftMetrics<Types>) -> Option<InstantOf<Types>> {
    metrics.last_leader_contact.map(|time| time.into_inner())
}

impl Replica {
    /// Builds the node. It processes nothing until `raft.run()` is called.
    pub(crate) async fn build(
        member: &Member,
        storage: &Storage,
        disk_state: &ConsensusState,
        floor: Floor,
    ) -> Result<Self> {
        let (config, state_machine) = (&member.config, storage.state_machine.clone());
        let mut log = LogStore::open(storage, member.metrics.clone()).await?;
        if let Some(vote) = floor.select_vote(config.member_id, disk_state)
            && Some(vote) != disk_state.vote
        {
            log.save_vote(&vote).await.map_err(ReplicationError::from_storage)?;
        }
        let has_reached_floor = disk_state.last_log_id >= floor.log_id;
        let raft_config = Arc::new(config.build_raft_config(has_reached_floor)?);
        let log_reader = log.reader.clone();
        let last_snapshot_activity = Arc::new(Mutex::new(None));
        let expiry_lock = Arc::<Mutex<ExpiryLock>>::default();
        let network = RaftClientFactory {
            peers: member.peers.clone(),
            expiry_lock: expiry_lock.clone(),
            compaction_interval: config.log_retention / COMPACTIONS_PER_RETENTION,
            state_machine: state_machine.clone(),
            last_snapshot_activity: last_snapshot_activity.clone(),
        };
        let raft = Raft::build(config.member_id, raft_config, network, log, state_machine.clone());
        Ok(Self {
            raft: raft.await.map_err(ReplicationError::from_storage)?,
            state_machine,
            log: log_reader,
            floor,
            status_count: AtomicU64::new(0),
            needs_fence: AtomicBool::new(floor.lacks_member),
            phase: Mutex::new(Phase::CatchingUp),
            last_snapshot_activity,
            expiry_lock,
            missing_log_id: Mutex::new(floor.log_id.filter(|_| !has_reached_floor)),
            peers: member.peers.clone(),
            leader_lease: config.get_leader_lease(),
            revoked_lease: Mutex::default(),
        })
    }

    /// Starts the node of an only voter, and waits until it has applied an entry above the floor.
    pub(crate) async fn commit_new_term(&self) -> Result<()> {
        self.raft.run();
        self.raft.trigger().elect(false).await.map_err(ReplicationError::from_storage)?;
        let mut progress = self.raft.watch_apply_progress();
        let result = progress.wait_until(|applied| *applied > self.floor.log_id).await;
        self.get_metrics().running_state.map_err(ReplicationError::from_storage)?;
        result.map(drop).map_err(ReplicationError::from_storage)
    }

    pub(crate) fn get_metrics(&self) -> RaftMetrics<Types> {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns whether the log has reached the floor.
    pub(crate) fn update_guard(&self) -> bool {
        let last_log_id = self.raft.data_metrics().borrow_watched().last_log;
        let mut missing_log_id = self.missing_log_id.lock();
        missing_log_id.take_if(|log_id| last_log_id >= Some(*log_id));
        missing_log_id.is_none()
    }

    /// Elections stay disabled until the log has reached the floor.
    pub(crate) fn allow_campaigns(&self, is_allowed: bool) {
        let (config, is_enabled) = (self.raft.runtime_config(), is_allowed && self.update_guard());
        if config.is_elect_enabled() != is_enabled {
            config.elect(is_enabled);
        }
    }

    /// Every floor obtained since the member's start is sufficient, so the lowest one applies.
    pub(crate) fn lower_floor(&self, floor: Floor) {
        let mut missing_log_id = self.missing_log_id.lock();
        *missing_log_id = missing_log_id.map(|log_id| floor.log_id.unwrap_or(log_id).min(log_id));
    }

    /// Reads from the Raft core, because metrics may lag behind messages that it has sent.
    pub(crate) async fn get_consensus_state(&self) -> Result<ConsensusState> {
        let state = self.raft.with_raft_state(|state| ConsensusState {
            vote: Some(*state.vote_ref()),
            last_log_id: state.log_ids.last().copied(),
            membership: state.membership_state.effective().membership().clone(),
        });
        state.await.map_err(ReplicationError::from_unavailable)
    }

    /// Ends, on this member, the lease that the leader with `vote` renewed at `last_contact`.
    pub(crate) async fn revoke_lease(
        &self,
        vote: Vote,
        last_contact: Option<InstantOf<Types>>,
    ) -> Result<()> {
        *self.revoked_lease.lock() = Some(RevokedLease { vote, last_contact });
        // A transfer from the leader to itself starts no election.
        let request = TransferLeaderRequest::new(vote, vote.leader_id.node_id, None);
        let result = self.raft.handle_transfer_leader(request).await;
        result.map(drop).map_err(ReplicationError::from_storage)
    }

    /// Returns the leader's vote if it has renewed a revoked lease. openraft ignores such renewals
    /// for the rest of the term (`Leased::disable_lease`), and would grant every pre-vote.
    fn find_renewed_lease(&self) -> Option<Vote> {
        let RevokedLease { vote, last_contact } = (*self.revoked_lease.lock())?;
        let metrics = self.get_metrics();
        let contact = get_leader_contact(&metrics).filter(|time| Some(*time) > last_contact)?;
        (metrics.vote == vote && contact.elapsed() < self.leader_lease).then_some(vote)
    }

    pub(crate) async fn handle_vote(
        &self,
        request: VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<VoteResponse<Types>> {
        if request.last_log_id < *self.missing_log_id.lock() {
            self.check_floor_reached()?;
        }
        if is_pre_vote && let Some(vote) = self.find_renewed_lease() {
            return Ok(VoteResponse::new(vote, None, false));
        }
        let result = match is_pre_vote {
            true => self.raft.pre_vote(request).await,
            false => self.raft.vote(request).await,
        };
        result.map_err(ReplicationError::from_unavailable)
    }

    /// A leadership transfer starts an election even while elections are disabled.
    pub(crate) async fn handle_transfer_leader(
        &self,
        request: TransferLeaderRequest<Types>,
    ) -> Result<TransferLeaderResponse<Types>> {
        self.check_floor_reached()?;
        self.raft.handle_transfer_leader(request).await.map_err(ReplicationError::from_unavailable)
    }

    fn check_floor_reached(&self) -> Result<()> {
        if self.update_guard() {
            return Ok(());
        }
        let (member_id, log_id) = (self.raft.node_id(), *self.missing_log_id.lock());
        Err(ReplicationError::Unavailable(format!("member {member_id} lacks log entry {log_id:?}")))
    }

    /// Unlike a lease read, this does not depend on clocks.
    async fn read_as_leader(
        &self,
        read: ReadOperation,
        follower: Option<FollowerVote>,
    ) -> Result<StoreSnapshot> {
        // A follower may have committed entries beyond this member's commit index.
        let last_log_id = self.log.get_summary().last;
        if !follower.is_some_and(|follower| is_quorum_pair(self, follower)) {
            let barrier = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
            barrier.map_err(ReplicationError::from_unavailable)?;
        }
        let mut progress = self.raft.watch_apply_progress();
        progress.wait_until_ge(&last_log_id).await.map_err(ReplicationError::from_unavailable)?;
        self.state_machine.read_snapshot(read.keys, read.since).await
    }

    /// Returns the applied state with the links from `required` on, once it has as many or the log has no more.
    /// A follower can apply an entry before its leader.
    async fn wait_for_links(&self, required: &Heads) -> Result<StoreSnapshot> {
        if required.is_empty() {
            return Ok(self.state_machine.get_head_state());
        }
        let (last_log_id, mut progress) =
            (self.log.get_summary().last, self.raft.watch_apply_progress());
        loop {
            let is_last = progress.get() >= last_log_id || self.raft.as_leader().is_err();
            let state = self.state_machine.database.read_state(required)?;
            if is_last || state.chain.get_heads().dominates(required) {
                return Ok(state);
            }
            progress.changed().await.map_err(ReplicationError::from_unavailable)?;
        }
    }

    /// Only `store recover` changes the branch or removes a commit, while the member is stopped, so the log need
    /// not check the preconditions.
    async fn write_as_leader(
        &self,
        command: Command,
        branch: u64,
        required: Heads,
        since: Heads,
    ) -> Result<Outcome> {
        let store_id = self.floor.store_id;
        if self.wait_for_links(&required).await?.check_preconditions(branch, &required).is_err() {
            // A member that does not lead, or has not applied its log, may have an outdated state.
            let read = ReadOperation { keys: Vec::new(), since: required.clone() };
            let snapshot = self.read_as_leader(read, None).await?;
            if snapshot.check_preconditions(branch, &required).is_err() {
                return Ok(Outcome { store_id, log_id: None, snapshot });
            }
        }
        if affects_snapshots(&command) {
            check_expiry_allowed(self)?;
        }
        let response =
            self.raft.client_write(command).await.map_err(ReplicationError::from_unavailable)?;
        let snapshot = self.state_machine.add_links(response.data, &since)?;
        Ok(Outcome { store_id, log_id: Some(response.log_id), snapshot })
    }

    /// Fails unless this member is the leader.
    pub(crate) async fn execute_operation(
        &self,
        operation: Operation,
        follower: Option<FollowerVote>,
    ) -> Result<Outcome> {
        // Such a call has no history, so only the shared term shows that the two have not forked.
        if follower.is_some_and(|follower| Some(follower.vote) != self.log.get_summary().vote) {
            return Err(ReplicationError::from_unavailable("the leader has changed"));
        }
        let store_id = self.floor.store_id;
        let change_membership = |change: ChangeMembers<MemberId, BasicNode>| {
            Box::pin(self.raft.change_membership(change, true))
        };
        let result = match operation {
            Operation::Read(read) => {
                let snapshot = self.read_as_leader(read, follower).await?;
                return Ok(Outcome { store_id, log_id: None, snapshot });
            }
            Operation::Write { command, branch, required, since } => {
                return self.write_as_leader(command, branch, required, since).await;
            }
            Operation::Barrier => self.raft.write_blank().await,
            Operation::AddLearner { member_id, address } => {
                let nodes = [(member_id, BasicNode::new(address))];
                change_membership(ChangeMembers::AddNodes(nodes.into())).await
            }
            Operation::PromoteLearner(id) => Ok(Box::pin(self.set_voter(id, true)).await?),
            // openraft would keep a demoted leader in its role.
            Operation::DemoteVoter(id) if id == *self.raft.node_id() => {
                if let Some(successor) = Box::pin(self.select_successor()).await {
                    self.transfer_leadership(successor).await;
                }
                return Err(ReplicationError::from_unavailable("leadership is in transfer"));
            }
            Operation::DemoteVoter(id) => Ok(Box::pin(self.set_voter(id, false)).await?),
            Operation::RemoveLearner(id) => {
                change_membership(ChangeMembers::RemoveNodes([id].into())).await
            }
        };
        let response = result.map_err(ReplicationError::from_unavailable)?;
        Ok(Outcome { store_id, log_id: Some(response.log_id), snapshot: StoreSnapshot::default() })
    }

    /// Promotes or demotes a member through a joint consensus, which openraft would skip. After a
    /// direct change, a member that every surviving log calls a learner could hold the only copy of a
    /// committed entry, and the rejoin guard would not count it.
    async fn set_voter(
        &self,
        member_id: MemberId,
        is_voter: bool,
    ) -> Result<ClientWriteResponse<Types>> {
        let RaftMetrics { id: leader_id, membership_config: current, heartbeat, .. } =
            self.get_metrics();
        let old_ids = current.membership().get_joint_config().last().cloned().unwrap_or_default();
        let member_ids = BTreeSet::from([member_id]);
        let new_ids = if is_voter { &old_ids | &member_ids } else { &old_ids - &member_ids };
        // The command's own check may have preceded another removal.
        let has_contact = |id: &&MemberId| {
            let time = heartbeat.as_ref().and_then(|times| *times.get(id)?);
            **id == leader_id
                || time.is_some_and(|time| time.into_inner().elapsed() < 2 * self.leader_lease)
        };
        if !is_voter && new_ids.iter().filter(has_contact).count() <= new_ids.len() / 2 {
            return Err(ReplicationError::Unavailable(format!(
                "removing member {member_id} leaves the voters {new_ids:?}, which have no running majority"
            )));
        }
        let nodes: BTreeMap<_, _> = current.nodes().map(|(id, node)| (*id, node.clone())).collect();
        let append_membership = async |voter_sets, last_membership_log_id| {
            let membership = Membership::new(voter_sets, nodes.clone())
                .map_err(ReplicationError::from_unavailable)?;
            let precondition = Precondition::LastMembershipLogId { last_membership_log_id };
            let result =
                self.raft.append_membership(membership, EntryPayload::Blank, [precondition]).await;
            result.map_err(ReplicationError::from_unavailable)
        };
        let joint = append_membership(vec![old_ids, new_ids.clone()], *current.log_id()).await?;
        let response = append_membership(vec![new_ids], Some(joint.log_id)).await?;
        // The witnesses must not admit a disk with the earlier voters.
        let fence = self.raft.client_write(build_fence_command()).await;
        fence.map(|_| response).map_err(ReplicationError::from_unavailable)
    }

    /// If this member leads, returns the other voter that has synced and applied the most entries.
    /// A ready one takes precedence.
    pub(crate) async fn select_successor(&self) -> Option<Successor> {
        let metrics = self.get_metrics();
        let (matched, contact_times) = metrics.replication.zip(metrics.heartbeat)?;
        let voter_ids = metrics.membership_config.voter_ids().filter(|id| *id != metrics.id);
        let calls = Vec::from_iter(voter_ids.map(|id| async move {
            (id, run_with_timeout(self.leader_lease / 2, self.peers.get_status(id)).await.ok())
        }));
        let ranks = join_all(calls).await.into_iter().map(|(id, status)| {
            let is_ready = status.as_ref().is_some_and(|status| status.phase.is_ready());
            let synced = matched.get(&id).copied().flatten();
            let applied = status.and_then(|status| status.applied_log_id);
            let contact_time =
                contact_times.get(&id).copied().flatten().map(|time| time.into_inner());
            (is_ready, applied.min(synced), synced, contact_time, id)
        });
        ranks.max().map(|(is_ready, .., id)| Successor { id, is_ready })
    }

    /// Starts the transfer. `monitor` reports it if Raft has stopped.
    pub(crate) async fn transfer_leadership(&self, successor: Successor) {
        let _ = self.raft.trigger().transfer_leader(successor.id).await;
    }
}
