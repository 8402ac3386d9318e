//! The life cycle of a member: open the disk, pass the rejoin guard, run Raft, and repeat after a
//! storage failure.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nestsig_chain::{Chain, Heads};
use nestsig_store::{StatusExchange, StoreMetrics};
use openraft::LogIdOptionExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::campaign::schedule_campaigns;
use crate::compaction::compact_log;
use crate::config::{MemberId, ReplicationConfig};
use crate::error::{ReplicationError, Result};
use crate::failure_detector::detect_leader_failures;
use crate::fence::fence_missing_members;
use crate::guard::{self, Floor};
use crate::history::ForkDetector;
use crate::log_copy::{copy_missing_entries, read_entries_after};
use crate::monitor::monitor_replica;
use crate::network::Transport;
use crate::network::message::{Phase, ReadOperation, Status};
use crate::network::peers::Peers;
use crate::quorum_read::{DiskView, read_view};
use crate::replica::Replica;
use crate::router::Router;
use crate::runtime::run_blocking;
use crate::storage::Storage;
use crate::storage::disk::Disk;
use crate::types::{LogEntry, LogId};
use crate::unreadable_records::monitor_failed_reads;

const REOPEN_INTERVAL: Duration = Duration::from_secs(1);
const DIVERGENCE_LOG_INTERVAL: Duration = Duration::from_secs(60);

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
    pub(crate) fork_detector: Arc<ForkDetector>,
    pub(crate) metrics: Arc<Mutex<StoreMetrics>>,
    pub(crate) statuses: StatusExchange,
    /// Whether the replica is current and in a working quorum, or was within an election timeout.
    pub(crate) is_ready: watch::Sender<bool>,
    /// The latest heads that a quorum of the store's witnesses has returned to this process.
    pub(crate) witnessed_heads: Mutex<Option<Heads>>,
    disk: Arc<dyn Disk>,
    state: RwLock<State>,
    /// The storage while it is open, with its floor once it has one, even if Raft has stopped.
    storage: Mutex<Option<(Storage, Option<Floor>)>>,
    has_storage_failed: AtomicBool,
    /// What the disk held when Raft last stopped in this process, if the log had reached its floor.
    stopped_status: Mutex<Option<Arc<Status>>>,
}

impl Member {
    pub(crate) fn new(
        config: ReplicationConfig,
        transport: Arc<dyn Transport>,
        disk: Arc<dyn Disk>,
    ) -> Self {
        let fork_detector = Arc::<ForkDetector>::default();
        let peers = Peers::new(transport, config.members.clone());
        let peers = Arc::new(peers.with_fork_detector(fork_detector.clone()));
        Self {
            config,
            router: Arc::new(Router::new(peers.clone())),
            peers,
            fork_detector,
            metrics: Arc::default(),
            statuses: StatusExchange::default(),
            is_ready: watch::Sender::new(false),
            witnessed_heads: Mutex::default(),
            disk,
            state: RwLock::new(State::Closed),
            storage: Mutex::default(),
            has_storage_failed: AtomicBool::new(false),
            stopped_status: Mutex::default(),
        }
    }

    /// Returns the other members, by the replicated membership once this one is running.
    pub(crate) fn list_peer_ids(&self) -> Vec<MemberId> {
        let mut member_ids: Vec<_> = match self.get_ready_replica() {
            Some(replica) => {
                replica.get_metrics().membership_config.nodes().map(|(id, _)| *id).collect()
            }
            None => self.peers.get_addresses().into_keys().collect(),
        };
        member_ids.retain(|member_id| *member_id != self.config.member_id);
        member_ids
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
        self.has_storage_failed.fetch_and(!is_ready, Ordering::Relaxed);
        self.is_ready.send_if_modified(|value| std::mem::replace(value, is_ready) != is_ready);
    }

    /// Returns true from a storage failure until the member is ready again.
    pub(crate) fn has_storage_failed(&self) -> bool {
        self.has_storage_failed.load(Ordering::Relaxed)
    }

    pub(crate) fn is_damaged(&self) -> bool {
        let storage = self.storage.lock();
        storage.as_ref().is_some_and(|(storage, _)| storage.state_machine.database.is_damaged())
    }

    /// Fails if the member has stopped because it contradicts the store.
    pub(crate) fn check_not_diverged(&self) -> Result<()> {
        let Some(reason) = self.fork_detector.get_divergence() else { return Ok(()) };
        Err(self.build_state_error(&format!("has stopped: {}", ReplicationError::Diverged(reason))))
    }

    /// Returns the applied links from `since` on, while the storage is open.
    pub(crate) fn read_chain(&self, since: &Heads) -> Option<Chain> {
        let (storage, _) = self.storage.lock().clone()?;
        Some(storage.state_machine.database.read_state(since).ok()?.chain)
    }

    /// Returns whether the chain is known to lack `heads` although the entry `log_id` is applied.
    pub(crate) fn lacks_heads(&self, heads: &Heads, log_id: Option<LogId>) -> bool {
        // The history has an entry before the chain has the links of its batch.
        let is_applied = (self.storage.lock().as_ref())
            .is_some_and(|(storage, _)| storage.state_machine.get_applied_log_id() >= log_id);
        is_applied && self.read_chain(heads).is_some_and(|chain| chain.lacks_heads(heads))
    }

    pub(crate) async fn get_status(&self) -> Result<Status> {
        if let State::Rejoining(status) = &*self.state.read() {
            return Ok(Status::clone(status));
        }
        let replica = self.get_replica()?;
        replica.status_count.fetch_add(1, Ordering::SeqCst);
        let state = replica.get_consensus_state().await?;
        Ok(Status {
            store_id: Some(replica.floor.store_id),
            applied_log_id: replica.state_machine.get_applied_log_id(),
            phase: *replica.phase.lock(),
            state,
        })
    }

    pub(crate) fn get_storage_with_floor(&self) -> Result<(Storage, Floor)> {
        let storage = self.storage.lock().clone();
        let storage = storage.and_then(|(storage, floor)| Some((storage, floor?)));
        storage.ok_or_else(|| self.build_state_error("has no floor"))
    }

    pub(crate) async fn read_disk(&self, read: ReadOperation) -> Result<DiskView> {
        let (storage, floor) = self.get_storage_with_floor()?;
        read_view(storage, floor.log_id, read).await
    }

    /// Fails while the storage works, because Raft then delivers the entries.
    pub(crate) async fn read_log(&self, previous: LogId) -> Result<Vec<LogEntry>> {
        let storage = self.storage.lock().clone().filter(|_| self.has_storage_failed());
        let (storage, _) = storage.ok_or_else(|| self.build_state_error("offers no log"))?;
        run_blocking(move || read_entries_after(&*storage.log, previous)).await
    }

    fn build_state_error(&self, description: &str) -> ReplicationError {
        ReplicationError::Unavailable(format!("member {} {description}", self.config.member_id))
    }

    pub(crate) async fn open_storage(&self) -> Result<Storage> {
        let (config, disk) = (self.config.clone(), self.disk.clone());
        let fork_detector = self.fork_detector.clone();
        run_blocking(move || Storage::open(&config, &*disk, fork_detector)).await
    }

    /// Runs until the future is dropped. While the storage is down, the router forwards calls.
    pub(crate) async fn run(&self, mut storage: Storage) -> Infallible {
        loop {
            *self.storage.lock() = Some((storage.clone(), None));
            let error = tokio::select! {
                biased;
                error = self.fork_detector.wait_for_divergence() => error,
                Err(error) = Box::pin(self.run_replica(&storage)) => error,
            };
            let was_current = self.get_replica().is_ok_and(|replica| replica.update_guard());
            self.close_replica().await;
            while self.save_divergence().await {
                self.has_storage_failed.store(false, Ordering::Relaxed);
                tokio::time::sleep(DIVERGENCE_LOG_INTERVAL).await;
            }
            tracing::error!(%error, "store member stopped; reopening its storage once it has space");
            self.has_storage_failed.store(true, Ordering::Relaxed);
            match self.publish_disk_status(&storage).await {
                Ok(status) if was_current => *self.stopped_status.lock() = Some(status),
                Ok(_) => {}
                Err(error) => tracing::error!(%error, "cannot read the store's storage"),
            }
            storage = self.reopen_storage(storage).await;
        }
    }

    /// Returns whether the member has diverged, and then logs why and marks its directory.
    async fn save_divergence(&self) -> bool {
        let Some(reason) = self.fork_detector.get_divergence() else { return false };
        tracing::error!(error = %ReplicationError::Diverged(reason.clone()), "store member stopped");
        let storage = self.storage.lock().clone();
        if let Some((storage, _)) = storage
            && let Err(error) =
                run_blocking(move || storage.state_machine.save_divergence(&reason)).await
        {
            tracing::error!(%error, "cannot mark the store directory as diverged");
        }
        true
    }

    /// While the disk is full, the open databases still serve reads and other members' guards.
    async fn reopen_storage(&self, storage: Storage) -> Storage {
        tokio::time::sleep(REOPEN_INTERVAL).await;
        while self.check_free_space().await.is_err() {
            tokio::time::sleep(REOPEN_INTERVAL).await;
        }
        *self.state.write() = State::Closed;
        self.storage.lock().take();
        let close_storage = move || {
            drop(storage);
            Ok(())
        };
        let _ = run_blocking(close_storage).await;
        loop {
            match self.open_storage().await {
                Ok(storage) => return storage,
                Err(error) => tracing::error!(%error, "cannot reopen the store's storage"),
            }
            tokio::time::sleep(REOPEN_INTERVAL).await;
        }
    }

    async fn check_free_space(&self) -> Result<()> {
        let disk = self.disk.clone();
        match run_blocking(move || Ok(disk.is_full())).await? {
            true => Err(ReplicationError::from_storage("the disk is full")),
            false => Ok(()),
        }
    }

    /// Without a leader or a client the member writes nothing, so no failed write would tell it.
    async fn monitor_storage(&self, storage: &Storage) -> Result<Infallible> {
        loop {
            tokio::time::sleep(REOPEN_INTERVAL).await;
            self.check_free_space().await?;
            storage.log.check_writable()?;
            storage.state_machine.database.check_writable()?;
        }
    }

    async fn run_replica(&self, storage: &Storage) -> Result<Infallible> {
        // openraft would read all of these entries into memory at once.
        let backlog = storage.clone();
        let apply_backlog = move || {
            backlog.check_log_continuity()?;
            backlog.purge_higher_term_tail()?;
            backlog.apply_log(backlog.log.read_summary()?.committed.next_index())
        };
        let backlog_result = run_blocking(apply_backlog).await;
        let mut status = self.publish_disk_status(storage).await?;
        let floor = self.rejoin_store(storage, &status).await?;
        // A disk that is too full for the backlog needs a floor too, to serve reads.
        *self.storage.lock() = Some((storage.clone(), Some(floor)));
        self.check_free_space().await?;
        backlog_result?;
        if floor.is_store_stopped && status.state.last_log_id < floor.log_id {
            Box::pin(copy_missing_entries(self, storage, floor)).await?;
            status = self.publish_disk_status(storage).await?;
        }

        let replica = Arc::new(Replica::build(self, storage, &status.state, floor).await?);
        self.stopped_status.lock().take();
        if replica.update_guard() && status.state.membership.voter_ids().eq([self.config.member_id])
        {
            // The floor says nothing about members that were added after this disk was written.
            // They must find an entry of the new term here before they can ask for a vote.
            replica.commit_new_term().await?;
        }
        // Published first, so that no status reports the disk state after Raft has moved past it.
        *self.state.write() = State::Running(replica.clone());
        replica.raft.run();
        Err(tokio::select! {
            biased;
            error = monitor_replica(self, &replica) => error,
            // After an error here, `monitor_replica` reports why Raft stopped.
            Ok(never) = Box::pin(detect_leader_failures(self, &replica)) => match never {},
            never = Box::pin(schedule_campaigns(self, &replica)) => match never {},
            never = Box::pin(monitor_failed_reads(&replica)) => match never {},
            never = Box::pin(fence_missing_members(self, &replica)) => match never {},
            error = Box::pin(guard::refresh_floor(&self.peers, &replica)) => error,
            Err(error) = self.monitor_storage(storage) => error,
            error = compact_log(&replica, self.config.log_retention) => error,
        })
    }

    async fn publish_disk_status(&self, storage: &Storage) -> Result<Arc<Status>> {
        let status = Arc::new(Status {
            store_id: storage.state_machine.read_store_id()?,
            applied_log_id: storage.state_machine.get_applied_log_id(),
            phase: Phase::Rejoining,
            state: storage.read_consensus_state().await?,
        });
        *self.state.write() = State::Rejoining(status.clone());
        Ok(status)
    }

    async fn rejoin_store(&self, storage: &Storage, status: &Status) -> Result<Floor> {
        self.peers.set_membership(&status.state.membership);
        #[cfg(test)]
        if let Some(store_id) = status.store_id.filter(|_| self.config.is_guard_disabled) {
            return Ok(Floor {
                store_id,
                vote: None,
                log_id: None,
                is_store_stopped: false,
                lacks_member: false,
            });
        }
        let stopped_status = self.stopped_status.lock().clone();
        if let Some(floor) =
            stopped_status.and_then(|stopped| Floor::from_stopped_replica(&stopped, status))
        {
            tracing::info!("rejoining the store with a disk that has lost nothing");
            return Ok(floor);
        }
        let floor = Box::pin(guard::obtain_floor(self, storage)).await;
        guard::check_store_id(status.store_id, Some(floor.store_id))?;
        if status.store_id.is_none() {
            let state_machine = storage.state_machine.clone();
            run_blocking(move || state_machine.join_store(floor.store_id)).await?;
            self.peers.store_id.get_or_init(|| floor.store_id);
        }
        tracing::info!(
            last_log_index = status.state.last_log_id.index(),
            required_log_index = floor.log_id.index(),
            "rejoining the store"
        );
        Ok(floor)
    }

    /// Transfers leadership, so that the others need not wait for an election timeout, and stops.
    pub(crate) async fn shut_down(&self) {
        if let Ok(replica) = self.get_replica()
            && let Some(successor) = replica.select_successor().await
        {
            replica.transfer_leadership(successor).await;
            let successor_id = successor.id;
            let wait = replica.raft.wait(Some(self.config.get_leader_lease()));
            if wait.current_leader(successor_id, "leadership transfer").await.is_err() {
                tracing::info!(successor_id, "leadership transfer did not complete");
            }
        }
        self.close_replica().await;
        self.has_storage_failed.store(false, Ordering::Relaxed);
        self.storage.lock().take();
    }

    async fn close_replica(&self) {
        self.set_ready(false);
        self.router.set_leader(None);
        if let Some(metrics) = &mut self.metrics.lock().replication {
            (metrics.leader_id, metrics.is_leader) = (None, false);
            metrics.missing_entry_counts.clear();
        }
        let state = std::mem::replace(&mut *self.state.write(), State::Closed);
        if let State::Running(replica) = state {
            // A failure of the core has been logged already.
            let _ = replica.raft.shutdown().await;
        }
    }
}
