//! The [`RecordStore`] interface of one member.

use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use nestsig_store::{
    Consistency, Entry, Horizon, PeerView, RecordStore, StoreError, StoreMetrics, validate_entries,
    validate_keys,
};
use nestsig_tls::{Credentials, Listener};
use tokio::sync::watch;

use crate::batcher::Batcher;
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::member::Member;
use crate::network::grpc::{GrpcTransport, serve_calls};
use crate::network::message::{MAX_OPERATION_ENTRIES, Operation};
use crate::network::{Handler, Transport};
use crate::peer_status::send_statuses;
use crate::quorum_read::{
    find_uncovered_key_in_quorum, has_position_in_quorum, read_from_quorum, scan_from_quorum,
};
use crate::server::create_handler;
use crate::storage::Storage;
use crate::types::{Command, Values};

/// One member of a replicated record store.
///
/// It accepts every call, and forwards what it cannot answer from a current disk to the leader.
/// It runs on its own thread, so that an overloaded caller does not delay heartbeats.
pub struct ReplicatedStore {
    pub(crate) member: Arc<Member>,
    reads: Batcher,
    inserts: Batcher,
    erasures: Batcher,
    /// A message or a drop stops the thread, which drops the receiver once the files are closed.
    stop_signal: watch::Sender<()>,
}

impl ReplicatedStore {
    /// Opens the directory and listens for other members, which must have its certificate name.
    /// Does not wait for a quorum: see [`RecordStore::is_ready`].
    pub async fn start(
        config: ReplicationConfig,
        listen_address: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Self> {
        let transport = Arc::new(GrpcTransport::new(credentials));
        Self::start_with_transport(config, transport, |handler| {
            let listener = Listener::bind(listen_address, credentials)
                .map_err(ReplicationError::from_unavailable)?;
            Ok(Box::pin(serve_calls(listener, credentials.get_identity().name, handler)))
        })
        .await
    }

    /// Calls `create_server` in the context of the member's runtime.
    pub(crate) async fn start_with_transport(
        config: ReplicationConfig,
        transport: Arc<dyn Transport>,
        create_server: impl FnOnce(Handler) -> Result<BoxFuture<'static, Result<()>>>,
    ) -> Result<Self> {
        config.build_raft_config(false)?;
        let disk = Arc::new(config.database.clone());
        let member = Arc::new(Member::new(config, transport, disk));
        let storage = member.open_storage().await?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("raft-io")
            .thread_keep_alive(std::time::Duration::MAX)
            .build()
            .map_err(ReplicationError::from_unavailable)?;
        // At the process's limit on threads, `spawn_blocking` panics unless a thread exists.
        runtime.spawn_blocking(|| ());
        let server = {
            let _context = runtime.enter();
            create_server(create_handler(member.clone()))
        };
        let server = match server {
            Ok(server) => runtime.spawn(server),
            Err(error) => {
                // Dropping a runtime inside another one panics.
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (store, stop_receiver) = {
            let _context = runtime.enter();
            Self::from_member(member.clone())
        };
        // If the thread does not start, dropping the runtime inside the caller's would panic.
        let runtime = std::mem::ManuallyDrop::new(runtime);
        let run_thread = move || {
            let runtime = std::mem::ManuallyDrop::into_inner(runtime);
            let listener = async {
                let result = server.await;
                tracing::error!(?result, "the store's listener stopped");
            };
            runtime.block_on(run_member(&member, storage, stop_receiver.clone(), listener));
            drop(runtime);
            drop(stop_receiver);
        };
        let thread = std::thread::Builder::new().name("raft".to_owned()).spawn(run_thread);
        thread.map_err(ReplicationError::from_unavailable)?;
        Ok(store)
    }

    /// Spawns the batchers on the current runtime. Also returns the receiver for [`run_member`].
    pub(crate) fn from_member(member: Arc<Member>) -> (Self, watch::Receiver<()>) {
        let spawn_batcher = |build| Batcher::spawn(member.router.clone(), build);
        let (stop_signal, stop_receiver) = watch::channel(());
        let store = Self {
            reads: spawn_batcher(|entries| {
                Operation::Get(entries.into_iter().map(|entry| entry.key).collect())
            }),
            inserts: spawn_batcher(|entries| Operation::Write(Command::Insert(entries.into()))),
            erasures: spawn_batcher(|entries| Operation::Write(Command::Erase(entries.into()))),
            member,
            stop_signal,
        };
        (store, stop_receiver)
    }

    /// Fails as soon as the member stops being ready, which leaves the client time to repeat its
    /// request on another coordinator.
    async fn submit_entries(
        &self,
        batcher: &Batcher,
        entries: Vec<Entry>,
    ) -> Result<Values, StoreError> {
        self.member.check_not_diverged()?;
        let mut is_ready = self.member.is_ready.subscribe();
        let member_id = self.member.config.member_id;
        let relay_timeout = tokio::time::sleep(self.member.config.get_leader_lease());
        let was_ready = *is_ready.borrow();
        tokio::select! {
            biased;
            result = batcher.submit_entries(entries) => result,
            // If the other disks are full too, no leader will appear.
            () = relay_timeout, if self.member.has_storage_failed() => {
                Err(StoreError::Unavailable(format!("member {member_id} has no storage or leader")))
            }
            _ = is_ready.wait_for(|is_ready| !is_ready), if was_ready => {
                Err(StoreError::Unavailable(format!("member {member_id} is no longer in a quorum")))
            }
        }
    }
}

/// Runs `member` until it is told to stop or `listener` ends, and then shuts it down.
pub(crate) async fn run_member(
    member: &Member,
    storage: Storage,
    mut stop_receiver: watch::Receiver<()>,
    listener: impl Future<Output = ()>,
) {
    tokio::select! {
        biased;
        _ = stop_receiver.changed() => {}
        () = listener => {}
        _ = member.run(storage) => {}
        () = Box::pin(send_statuses(member)) => {}
    }
    member.shut_down().await;
}

#[async_trait]
impl RecordStore for ReplicatedStore {
    async fn get(&self, keys: Vec<Bytes>, consistency: Consistency) -> Result<Values, StoreError> {
        validate_keys(&keys)?;
        if consistency == Consistency::Local
            && let Some(replica) = self.member.get_ready_replica()
        {
            match replica.state_machine.read_records(keys.clone()).await {
                // The leader has another copy.
                Err(ReplicationError::Storage(_)) => {}
                result => return Ok(result?),
            }
        }
        // The other disks may be full too, and then there is no leader.
        if self.member.has_storage_failed() {
            return Ok(read_from_quorum(&self.member, &keys).await?);
        }
        let entries = keys.into_iter().map(|key| Entry::new(key, Bytes::new()));
        self.submit_entries(&self.reads, entries.collect()).await
    }

    async fn insert_if_absent(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        validate_entries(&entries)?;
        self.submit_entries(&self.inserts, entries).await
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        match self.member.get_ready_replica() {
            Some(replica) => Ok(replica.state_machine.database.scan_keys(start_key).await?),
            None if self.is_readable() => Ok(scan_from_quorum(&self.member, &start_key).await?),
            None => Err(StoreError::Unavailable("this member is not current".to_owned())),
        }
    }

    async fn expire(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        validate_keys(&keys)?;
        // A snapshot would not convey the deletion.
        if let Some(key) = keys.iter().find(|key| !horizon.covers_key(key)) {
            return Err(StoreError::Unavailable(format!("{horizon:?} does not cover key {key:?}")));
        }
        let mut entries = keys.into_iter().map(|key| Entry::new(key, Bytes::new()));
        loop {
            let records = Vec::from_iter(entries.by_ref().take(MAX_OPERATION_ENTRIES)).into();
            let operation = Operation::Write(Command::Expire { horizon, records });
            self.member.router.send_to_leader(operation).await?;
            if entries.len() == 0 {
                return Ok(());
            }
        }
    }

    async fn erase(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        validate_entries(&entries)?;
        // `Command::Erase` may name only keys that exist.
        let mut values = self.submit_entries(&self.reads, entries.clone()).await?;
        let existing = entries.into_iter().zip(&values).filter(|(_, value)| value.is_some());
        let existing = existing.map(|(entry, _)| entry).collect();
        let tombstones = self.submit_entries(&self.erasures, existing).await?;
        for (value, tombstone) in values.iter_mut().filter(|value| value.is_some()).zip(tombstones)
        {
            *value = tombstone;
        }
        Ok(values)
    }

    fn is_ready(&self) -> bool {
        self.member.get_ready_replica().is_some()
    }

    fn is_readable(&self) -> bool {
        self.is_ready()
            || self.member.has_storage_failed()
            || self
                .member
                .get_replica()
                .is_ok_and(|replica| replica.state_machine.has_unreadable_records())
    }

    fn can_forward_writes(&self) -> bool {
        self.is_readable()
    }

    fn get_generation(&self) -> u64 {
        self.member.peers.generations.get_generation()
    }

    async fn has_position(&self, position_key: Bytes) -> Result<bool, StoreError> {
        if self.member.has_storage_failed() {
            return Ok(has_position_in_quorum(&self.member, position_key).await?);
        }
        Ok(self
            .get(vec![position_key], Consistency::Linearizable)
            .await?
            .iter()
            .any(Option::is_some))
    }

    async fn find_uncovered_key(
        &self,
        keys: Vec<Bytes>,
        position_keys: Vec<Bytes>,
    ) -> Result<Option<Bytes>, StoreError> {
        Ok(find_uncovered_key_in_quorum(&self.member, &keys, &position_keys).await?)
    }

    fn publish_status(&self, payload: Bytes) -> Result<(), StoreError> {
        self.member.statuses.publish_status(payload)
    }

    fn get_peer_view(&self) -> PeerView {
        let (peer_ids, exchange) = (self.member.list_peer_ids(), &self.member.statuses);
        PeerView {
            has_peers: !peer_ids.is_empty(),
            has_silent_peer: exchange.has_silent_peer(&peer_ids),
            statuses: exchange.list_statuses(),
        }
    }

    fn get_metrics(&self) -> StoreMetrics {
        let mut metrics = self.member.metrics.lock().clone();
        metrics.is_damaged = self.member.is_damaged();
        metrics.replication.get_or_insert_default().has_diverged =
            self.member.check_not_diverged().is_err();
        metrics
    }

    async fn shutdown(&self) {
        self.stop_signal.send_replace(());
        self.stop_signal.closed().await;
    }
}
