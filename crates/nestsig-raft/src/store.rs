//! The [`RecordStore`] interface of one member.

use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use nestsig_chain::Heads;
use nestsig_store::{
    Consistency, PeerView, Read, RecordStore, StoreError, StoreMetrics, Write, validate_keys,
};
use nestsig_tls::{Credentials, Listener};
use tokio::sync::watch;

use crate::client::Client;
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::member::Member;
use crate::network::grpc::{GrpcTransport, serve_calls};
use crate::network::{Handler, Transport};
use crate::peer_status::send_statuses;
use crate::quorum_read::read_from_quorum;
use crate::server::create_handler;
use crate::storage::Storage;
use crate::types::{StoreSnapshot, Values, build_head_only_bound};

/// One member of a replicated record store.
///
/// It accepts every call, and forwards what it cannot answer from a current disk to the leader.
/// It runs on its own thread, so that an overloaded caller does not delay heartbeats.
pub struct ReplicatedStore {
    pub(crate) member: Arc<Member>,
    client: Client,
    /// A message or a drop stops the thread, which drops the receiver once the files are closed.
    stop_signal: watch::Sender<()>,
}

impl ReplicatedStore {
    /// Opens the directory and listens for other members, which must have its certificate name.
    /// Does not wait for a quorum: see [`RecordStore::is_ready`].
    ///
    /// It neither accepts nor opens a connection until `current_revocations` completes, since the `credentials`
    /// of an older disk may still trust a revoked key.
    pub async fn start(
        config: ReplicationConfig,
        listen_address: SocketAddr,
        credentials: &Credentials,
        current_revocations: impl Future<Output = ()> + Send + 'static,
    ) -> Result<Self> {
        let current_revocations = current_revocations.boxed().shared();
        let transport =
            Arc::new(GrpcTransport::new(credentials).delay_calls(current_revocations.clone()));
        Self::start_with_transport(config, transport, |handler| {
            let listener = Listener::bind(listen_address, credentials)
                .map_err(ReplicationError::from_unavailable)?;
            let server = serve_calls(listener, credentials.get_identity().name, handler);
            Ok(Box::pin(current_revocations.then(|()| server)))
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
        let (stop_signal, stop_receiver) = watch::channel(());
        (Self { client: Client::spawn(member.clone()), member, stop_signal }, stop_receiver)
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
            // After an error, the leader has another copy.
            && let Ok(values) = replica.state_machine.read_records(keys.clone()).await
        {
            return Ok(values);
        }
        let read = Read { keys, since: build_head_only_bound(), witnessed: Vec::new() };
        Ok(self.read_snapshot(read).await?.values)
    }

    async fn read_snapshot(&self, read: Read) -> Result<StoreSnapshot, StoreError> {
        validate_keys(&read.keys)?;
        // The other disks may be full too, and then there is no leader.
        if self.member.has_storage_failed() {
            return read_from_quorum(&self.member, &read).await;
        }
        self.client.read_snapshot(read.keys, read.since).await
    }

    async fn write_change(&self, write: Write) -> Result<StoreSnapshot, StoreError> {
        write.change.validate()?;
        self.client.write_change(write).await
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.client.wait_until_applied().await?;
        self.scan_readable_keys(start_key).await
    }

    async fn scan_readable_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        match self.member.get_ready_replica() {
            Some(replica) => Ok(replica.state_machine.database.scan_keys(start_key).await?),
            None => Err(StoreError::Unavailable("this member is not current".to_owned())),
        }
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

    fn report_witnessed_heads(&self, heads: Option<Heads>) {
        *self.member.witnessed_heads.lock() = heads;
    }

    fn report_confirmed_heads(&self, heads: Heads) {
        let has_heads = self.member.read_chain(&heads).is_some_and(|chain| chain.contains(&heads));
        self.member.fork_detector.record_confirmed_heads(has_heads.then_some(heads));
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
