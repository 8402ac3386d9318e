//! Listing and changing the members of a running store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nestsig_tls::Credentials;
use serde::Serialize;
use tokio::time::Instant;

use crate::config::{MAX_MEMBERS, MemberAddresses, MemberId};
use crate::error::{ReplicationError, Result};
use crate::guard::check_store_id;
use crate::network::Transport;
use crate::network::grpc::GrpcTransport;
use crate::network::message::{Operation, Outcome, Phase, Request, Response, Status};
use crate::network::peers::{Peers, STATUS_TIMEOUT, run_with_timeout};
use crate::router::Router;

/// How long one step waits for a quorum, or for a new member that does not answer.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The state of one member.
#[derive(Clone, Debug, Serialize)]
pub struct MemberReport {
    /// The member's ID.
    pub id: MemberId,
    /// The address at which it was contacted.
    pub address: String,
    /// Whether it counts toward quorums. Otherwise it is a learner, being added or removed.
    pub is_voter: bool,
    /// What it is doing, or `None` if it did not answer.
    pub phase: Option<Phase>,
    /// The term of its last log entry.
    pub last_log_term: Option<u64>,
    /// The index of its last log entry.
    pub last_log_index: Option<u64>,
    /// Why it did not answer.
    pub error: Option<String>,
}

/// A client for membership changes. An interrupted change is completed by repeating it.
pub struct AdminClient {
    transport: Arc<dyn Transport>,
    peers: Arc<Peers>,
    router: Router,
}

impl AdminClient {
    /// Creates a client that finds the store through `members`, as a coordinator.
    pub fn new(members: MemberAddresses, credentials: &Credentials) -> Self {
        Self::with_transport(members, Arc::new(GrpcTransport::new(credentials)))
    }

    pub(crate) fn with_transport(members: MemberAddresses, transport: Arc<dyn Transport>) -> Self {
        let peers = Arc::new(Peers::new(transport.clone(), members));
        Self { transport, router: Router::new(peers.clone()), peers }
    }

    /// Returns the members named by the latest log that is reachable. Needs no quorum.
    pub async fn list_members(&self) -> Result<Vec<MemberReport>> {
        let poll = self.peers.poll_members().await?;
        if let Some(store_id) = poll.latest.store_id {
            self.peers.store_id.get_or_init(|| store_id);
        }
        let mut addresses = self.peers.get_addresses();
        let membership = poll.latest.state.membership;
        let statuses =
            poll.statuses.into_iter().filter(|(id, _)| membership.get_node(id).is_some());
        let reports = statuses.map(|(id, status)| {
            let last_log_id = status.as_ref().ok().and_then(|status| status.state.last_log_id);
            MemberReport {
                id,
                address: addresses.remove(&id).unwrap_or_default(),
                is_voter: membership.voter_ids().any(|voter_id| voter_id == id),
                phase: status.as_ref().ok().map(|status| status.phase),
                last_log_term: last_log_id.map(|log_id| log_id.leader_id.term),
                last_log_index: last_log_id.map(|log_id| log_id.index),
                error: status.err().map(|error| error.to_string()),
            }
        });
        Ok(reports.collect())
    }

    /// Copies the store to the running coordinator at `address`, and then makes it a voter.
    pub async fn add_member(&self, member_id: MemberId, address: &str) -> Result<()> {
        let members = self.list_members().await?;
        match members.iter().find(|member| member.id == member_id) {
            Some(member) if member.address != address => {
                return Err(ReplicationError::Invalid(format!(
                    "member {member_id} already exists at {}, expected an unused ID for {address}",
                    member.address
                )));
            }
            None if members.len() >= MAX_MEMBERS => {
                let message = format!("the store already has the maximum of {MAX_MEMBERS} members");
                return Err(ReplicationError::Invalid(message));
            }
            _ => {}
        }
        // An unreachable learner would block the rejoin guard after a restart of all members.
        let new_peer = Peers::new(self.transport.clone(), [(member_id, address.to_owned())].into());
        let status = wait_for_status(&new_peer, member_id, address).await?;
        check_store_id(status.store_id, self.peers.store_id.get().copied())?;

        let operation = Operation::AddLearner { member_id, address: address.to_owned() };
        let learner_log_id = self.execute_step(operation).await?.log_id;
        // This has no timeout, because the duration of a snapshot grows with the store.
        loop {
            let status = wait_for_status(&new_peer, member_id, address).await?;
            if status.phase.is_ready() && status.state.last_log_id >= learner_log_id {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.execute_step(Operation::PromoteLearner(member_id)).await.map(drop)
    }

    /// Removes a member, running or not. Refuses if the remaining voters would have no quorum.
    pub async fn remove_member(&self, member_id: MemberId) -> Result<()> {
        if self.is_member_removed(member_id).await? {
            return Ok(());
        }
        let start_time = Instant::now();
        loop {
            let members = self.list_members().await?;
            check_remaining_voters(&members, member_id, "running", |phase| {
                phase != Phase::Rejoining
            })?;
            match check_remaining_voters(&members, member_id, "ready", Phase::is_ready) {
                Err(_) if start_time.elapsed() < STEP_TIMEOUT => {
                    tokio::time::sleep(POLL_INTERVAL).await
                }
                result => break result?,
            }
        }
        // In two steps: while the member may still campaign, the rejoin guard must poll it.
        self.execute_step(Operation::DemoteVoter(member_id)).await?;
        self.execute_step(Operation::RemoveLearner(member_id)).await.map(drop)
    }

    /// Adds the member `new_id` at `address`, and then removes the member `old_id`.
    pub async fn replace_member(
        &self,
        old_id: MemberId,
        new_id: MemberId,
        address: &str,
    ) -> Result<()> {
        if old_id == new_id {
            return Err(ReplicationError::Invalid(format!(
                "the old and the new member both have ID {old_id}, expected different IDs; a \
                 member that keeps its ID only needs to be started with an empty directory"
            )));
        }
        // A repeat finds the new member present, and perhaps the old one removed.
        let members = self.list_members().await?;
        if check_member_exists(&members, new_id).is_err() || !self.is_member_removed(old_id).await?
        {
            check_member_exists(&self.list_members().await?, old_id)?;
        }
        self.add_member(new_id, address).await?;
        self.remove_member(old_id).await
    }

    /// Waits until the member has applied every write that was acknowledged before this call.
    pub async fn wait_until_current(&self, member_id: MemberId) -> Result<()> {
        check_member_exists(&self.list_members().await?, member_id)?;
        let barrier_log_id = self.execute_step(Operation::Barrier).await?.log_id;
        let start_time = Instant::now();
        loop {
            let state = match self.peers.get_status(member_id).await {
                Ok(status) if status.applied_log_id >= barrier_log_id => return Ok(()),
                Ok(status) => status.phase.to_string(),
                Err(error) => error.to_string(),
            };
            if start_time.elapsed() >= STEP_TIMEOUT {
                return Err(ReplicationError::Unavailable(format!(
                    "member {member_id} did not catch up within {STEP_TIMEOUT:?}: {state}"
                )));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the member's removal is committed. Fails if it has never been a member.
    async fn is_member_removed(&self, member_id: MemberId) -> Result<bool> {
        let members = self.list_members().await?;
        let Err(error) = check_member_exists(&members, member_id) else { return Ok(false) };
        for member in members.iter().filter(|member| member.phase.is_some()) {
            let call = self.peers.send_request(member.id, Request::ListMemberIds);
            if let Ok(Response::MemberIds(member_ids)) =
                run_with_timeout(STATUS_TIMEOUT, call).await
                && member_ids.contains(&member_id)
            {
                // This commits or discards a removal that is only in a log.
                self.execute_step(Operation::Barrier).await?;
                return Ok(check_member_exists(&self.list_members().await?, member_id).is_err());
            }
        }
        Err(error)
    }

    async fn execute_step(&self, operation: Operation) -> Result<Outcome> {
        self.router.execute_operation(operation, STEP_TIMEOUT).await
    }
}

async fn wait_for_status(peers: &Peers, member_id: MemberId, address: &str) -> Result<Status> {
    let start_time = Instant::now();
    loop {
        match peers.get_status(member_id).await {
            Ok(status) => return Ok(status),
            Err(ReplicationError::Unavailable(_)) if start_time.elapsed() < STEP_TIMEOUT => {}
            Err(error) => {
                let message = format!("new member {member_id} at {address}: {error}");
                return Err(ReplicationError::Unavailable(message));
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn check_remaining_voters(
    members: &[MemberReport],
    removed_id: MemberId,
    state_name: &str,
    has_state: fn(Phase) -> bool,
) -> Result<()> {
    let voters = members.iter().filter(|member| member.is_voter && member.id != removed_id);
    let voter_count = voters.clone().count();
    let matching_count = voters.filter(|member| member.phase.is_some_and(has_state)).count();
    if matching_count > voter_count / 2 {
        return Ok(());
    }
    Err(ReplicationError::Invalid(format!(
        "removing member {removed_id} leaves {matching_count} of {voter_count} voters \
         {state_name}, expected a majority"
    )))
}

fn check_member_exists(members: &[MemberReport], member_id: MemberId) -> Result<()> {
    let member_ids: BTreeSet<_> = members.iter().map(|member| member.id).collect();
    if member_ids.contains(&member_id) {
        return Ok(());
    }
    Err(ReplicationError::Invalid(format!(
        "member ID is {member_id}, expected one of {member_ids:?}"
    )))
}
