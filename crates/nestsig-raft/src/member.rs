//! The life cycle of a member: open the disk, pass the rejoin guard, run Raft, and repeat after a
//! storage failure.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use nestsig_store::StoreMetrics;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::compaction::compact_log;
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::failure_detector::detect_leader_failures;
use crate::guard::{self, Floor};
use crate::monitor::monitor_replica;
use crate::network::Transport;
use crate::network::message::{ConsensusState, Phase, Status};
use crate::network::peers::Peers;
use crate::replica::Replica;
use crate::router::Router;
use crate::storage::{Storage, run_blocking};

const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
enum State {
    Closed,
    Rejoining(Arc<Status>),
    Running(Arc<Replica>),
}

pub(crate) struct Member {
    pub(crate) config: ReplicationConfig,
    pub(crate) peers: Arc<Peers>,
    pub(crate) router: Arc<Router>,
    pub(crate) metrics: Arc<Mutex<StoreMetrics>>,
    /// Whether the replica is current and in a working quorum, or was within an election timeout.
    pub(crate) is_ready: watch::Sender<bool>,
    state: RwLock<State>,
}

impl Member {
    pub(crate) fn new(config: ReplicationConfig, transport: Arc<dyn Transport>) -> Self {
        let peers = Arc::new(Peers::new(transport, config.members.clone()));
        let router = Arc::new(Router::new(peers.clone()));
        Self {
            config,
            peers,
            router,
            metrics: Arc::default(),
            is_ready: watch::Sender::new(false),
            state: RwLock::new(State::Closed),
        }
    }

    /// Fails until the rejoin guard has produced a floor.
    pub(crate) fn get_replica(&self) -> Result<Arc<Replica>> {
        match &*self.state.read() {
            State::Running(replica) => Ok(replica.clone()),
            State::Rejoining(_) => Err(self.build_state_error("is rejoining")),
            State::Closed => Err(self.build_state_error("has no open storage")),
        }
    }

    /// Returns the replica if its records are current enough for local reads.
    pub(crate) fn get_ready_replica(&self) -> Option<Arc<Replica>> {
        self.get_replica().ok().filter(|_| *self.is_ready.borrow())
    }

    pub(crate) fn set_ready(&self, is_ready: bool) {
        self.is_ready.send_if_modified(|value| std::mem::replace(value, is_ready) != is_ready);
    }

    pub(crate) async fn get_status(&self) -> Result<Status> {
        if let State::Rejoining(status) = &*self.state.read() {
            return Ok(Status::clone(status));
        }
        let replica = self.get_replica()?;
        let state = replica.get_consensus_state().await?;
        let applied_log_id = replica.state_machine.get_applied().log_id;
        Ok(Status {
            store_id: Some(replica.floor.store_id),
            applied_log_id,
            phase: *replica.phase.lock(),
            state,
        })
    }

    fn build_state_error(&self, description: &str) -> ReplicationError {
        ReplicationError::Unavailable(format!("member {} {description}", self.config.member_id))
    }

    pub(crate) async fn open_storage(&self) -> Result<Storage> {
        let (config, metrics) = (self.config.database.clone(), self.metrics.clone());
        run_blocking(move || Storage::open(&config, metrics)).await
    }

    /// Runs until the future is dropped. While the storage is down, the router forwards calls.
    pub(crate) async fn run(&self, mut storage: Storage) -> Infallible {
        loop {
            let Err(error) = self.run_replica(storage).await;
            tracing::error!(%error, "store member stopped; reopening its storage");
            self.close_replica().await;
            storage = loop {
                tokio::time::sleep(REOPEN_INTERVAL).await;
                match self.open_storage().await {
                    Ok(storage) => break storage,
                    Err(error) => tracing::error!(%error, "cannot reopen the store's storage"),
                }
            };
        }
    }

    async fn run_replica(&self, mut storage: Storage) -> Result<Infallible> {
        let disk_state = storage.read_consensus_state().await?;
        let floor = self.rejoin_store(&storage, &disk_state).await?;
        let replica = Replica::build(&self.config, storage, &disk_state, floor, self.peers.clone());
        let replica = Arc::new(replica.await?);
        // Published first, so that no status reports the disk state after Raft has moved past it.
        *self.state.write() = State::Running(replica.clone());
        replica.raft.run();
        Err(tokio::select! {
            error = monitor_replica(self, &replica) => error,
            // After an error here, `monitor_replica` reports why Raft stopped.
            Ok(never) = Box::pin(detect_leader_failures(self, &replica)) => match never {},
            never = Box::pin(guard::refresh_floor(&self.peers, &replica)) => match never {},
            error = compact_log(&replica, self.config.log_retention) => error,
        })
    }

    async fn rejoin_store(&self, storage: &Storage, disk_state: &ConsensusState) -> Result<Floor> {
        let store_id = storage.state_machine.read_store_id()?;
        if let Some(store_id) = store_id {
            self.peers.store_id.get_or_init(|| store_id);
        }
        self.peers.set_membership(&disk_state.membership);
        let applied_log_id = storage.state_machine.get_applied().log_id;
        let status =
            Status { store_id, applied_log_id, phase: Phase::Rejoining, state: disk_state.clone() };
        *self.state.write() = State::Rejoining(Arc::new(status));

        #[cfg(test)]
        if let Some(store_id) = store_id.filter(|_| self.config.is_guard_disabled) {
            return Ok(Floor { store_id, vote: None, log_id: None });
        }
        let floor = Box::pin(guard::obtain_floor(&self.peers, &self.router)).await;
        guard::check_store_id(store_id, Some(floor.store_id))?;
        if store_id.is_none() {
            let state_machine = storage.state_machine.clone();
            run_blocking(move || state_machine.join_store(floor.store_id, Default::default()))
                .await?;
            self.peers.store_id.get_or_init(|| floor.store_id);
        }
        tracing::info!(
            last_log_index = disk_state.last_log_id.map(|log_id| log_id.index),
            required_log_index = floor.log_id.map(|log_id| log_id.index),
            "rejoining the store"
        );
        Ok(floor)
    }

    /// Transfers leadership, so that the others need not wait for an election timeout, and stops.
    pub(crate) async fn shut_down(&self) {
        if let Ok(replica) = self.get_replica()
            && let Some(successor_id) = replica.transfer_leadership().await
        {
            let wait = replica.raft.wait(Some(self.config.get_leader_lease()));
            if wait.current_leader(successor_id, "leadership transfer").await.is_err() {
                tracing::info!(successor_id, "leadership transfer did not complete");
            }
        }
        self.close_replica().await;
    }

    async fn close_replica(&self) {
        self.set_ready(false);
        self.router.set_leader(None);
        let state = std::mem::replace(&mut *self.state.write(), State::Closed);
        if let State::Running(replica) = state {
            // A failure of the core has been logged already.
            let _ = replica.raft.shutdown().await;
        }
    }
}
