//! Delivery of an operation to the leader, with retries across leader changes.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use crate::config::MemberId;
use crate::error::{ReplicationError, Result};
use crate::network::message::{Operation, Outcome};
use crate::network::peers::{Peers, run_with_timeout};
use crate::quorum_pair::forward_operation;
use crate::replica::Replica;

const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// The shortest wait for a relay, which may be paused or unreachable.
const MIN_RELAY_TIMEOUT: Duration = Duration::from_millis(250);

/// A leader with which this member had recent contact.
#[derive(Clone)]
pub(crate) struct Leader {
    pub(crate) id: MemberId,
    pub(crate) local_replica: Weak<Replica>,
}

pub(crate) struct Router {
    peers: Arc<Peers>,
    leader: watch::Sender<Option<Leader>>,
    /// Selects the member to use while no leader is known. Advances when that member fails.
    relay_index: AtomicUsize,
}

impl Router {
    pub(crate) fn new(peers: Arc<Peers>) -> Self {
        Self { peers, leader: watch::Sender::new(None), relay_index: AtomicUsize::new(0) }
    }

    /// Restarts every pending operation, so that none waits for a paused leader.
    pub(crate) fn set_leader(&self, leader: Option<Leader>) {
        self.leader.send_replace(leader);
    }

    /// Repeats `operation` until it succeeds or `total_timeout` passes.
    pub(crate) async fn execute_operation(
        &self,
        operation: Operation,
        total_timeout: Duration,
    ) -> Result<Outcome> {
        let start_time = Instant::now();
        let mut leader_changes = self.leader.subscribe();
        let mut last_error = ReplicationError::from_unavailable("the leader did not respond");
        let attempts = async {
            loop {
                let has_leader = leader_changes.borrow_and_update().is_some();
                let result = if has_leader {
                    self.send_to_leader(operation.clone()).await
                } else {
                    // The timeout grows, so that a slow quorum is not mistaken for a dead relay.
                    let relay_timeout = MIN_RELAY_TIMEOUT.max(start_time.elapsed() / 2);
                    tokio::select! {
                        biased;
                        result = self.send_to_relay(operation.clone(), relay_timeout) => result,
                        _ = leader_changes.changed() => continue,
                    }
                };
                match result {
                    Ok(outcome) => return outcome,
                    Err(error) => last_error = error,
                }
                let _ = timeout(RETRY_INTERVAL, leader_changes.changed()).await;
            }
        };
        let result = timeout_at(start_time + total_timeout, attempts).await;
        result.map_err(|_| {
            let message = format!("no quorum within {total_timeout:?}; last error: {last_error}");
            ReplicationError::Unavailable(message)
        })
    }

    /// Makes one attempt on the known leader.
    pub(crate) async fn send_to_leader(&self, operation: Operation) -> Result<Outcome> {
        let build_no_leader_error = || ReplicationError::from_unavailable("no leader is known");
        let mut leader_changes = self.leader.subscribe();
        let leader = leader_changes.borrow_and_update().clone();
        let attempt = async {
            let leader = leader.ok_or_else(build_no_leader_error)?;
            let replica = leader.local_replica.upgrade().ok_or_else(build_no_leader_error)?;
            match leader.id == *replica.raft.node_id() {
                true => replica.execute_operation(operation, None).await,
                false => forward_operation(&replica, &self.peers, leader.id, operation).await,
            }
        };
        tokio::select! {
            biased;
            result = attempt => result,
            _ = leader_changes.changed() => Err(build_no_leader_error()),
        }
    }

    /// Serves a member that is rejoining, has a failed disk, or is partitioned from the leader only.
    async fn send_to_relay(&self, operation: Operation, timeout: Duration) -> Result<Outcome> {
        let member_ids: Vec<_> = self.peers.get_addresses().into_keys().collect();
        let index = self.relay_index.load(Ordering::Relaxed);
        let relay_id = member_ids
            .get(index % member_ids.len().max(1))
            .ok_or_else(|| ReplicationError::from_unavailable("members is empty"))?;
        let call = self.peers.relay_operation(*relay_id, operation);
        let result = run_with_timeout(timeout, call).await;
        if result.is_err() {
            self.relay_index.fetch_max(index + 1, Ordering::Relaxed);
        }
        result
    }
}
