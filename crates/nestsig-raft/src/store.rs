//! The [`RecordStore`] interface of one member.

use std::net::SocketAddr;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use nestsig_store::{
    Consistency, Entry, RecordStore, StoreError, StoreMetrics, validate_entries, validate_keys,
};
use nestsig_tls::{Credentials, Listener};
use tokio::sync::watch;

use crate::batcher::Batcher;
use crate::config::ReplicationConfig;
use crate::error::{ReplicationError, Result};
use crate::member::Member;
use crate::network::grpc::{GrpcTransport, serve_calls};
use crate::network::message::Operation;
use crate::network::{Handler, Transport};
use crate::server::create_handler;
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
        let member = Arc::new(Member::new(config, transport));
        let storage = member.open_storage().await?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("raft-io")
            .build()
            .map_err(ReplicationError::from_unavailable)?;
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
        let spawn_batcher = |build| Batcher::spawn(runtime.handle(), member.router.clone(), build);
        let (stop_signal, mut stop_receiver) = watch::channel(());
        let store = Self {
            member: member.clone(),
            reads: spawn_batcher(|entries| {
                Operation::Get(entries.into_iter().map(|entry| entry.key).collect())
            }),
            inserts: spawn_batcher(|entries| Operation::Write(Command::Insert(entries.into()))),
            erasures: spawn_batcher(|entries| Operation::Write(Command::Erase(entries.into()))),
            stop_signal,
        };
        let run_member = move || {
            runtime.block_on(async {
                tokio::select! {
                    _ = member.run(storage) => {}
                    _ = stop_receiver.changed() => {}
                    result = server => tracing::error!(?result, "the store's listener stopped"),
                }
                member.shut_down().await;
            });
            drop(runtime);
            drop(stop_receiver);
        };
        let thread = std::thread::Builder::new().name("raft".to_owned()).spawn(run_member);
        thread.map_err(ReplicationError::from_unavailable)?;
        Ok(store)
    }

    /// Fails as soon as the member stops being ready, which leaves the client time to repeat its
    /// request on another coordinator.
    async fn submit_entries(
        &self,
        batcher: &Batcher,
        entries: Vec<Entry>,
    ) -> Result<Values, StoreError> {
        let mut is_ready = self.member.is_ready.subscribe();
        let was_ready = *is_ready.borrow();
        tokio::select! {
            biased;
            result = batcher.submit_entries(entries) => result,
            _ = is_ready.wait_for(|is_ready| !is_ready), if was_ready => {
                let member_id = self.member.config.member_id;
                Err(StoreError::Unavailable(format!("member {member_id} is no longer in a quorum")))
            }
        }
    }
}

#[async_trait]
impl RecordStore for ReplicatedStore {
    async fn get(&self, keys: Vec<Bytes>, consistency: Consistency) -> Result<Values, StoreError> {
        validate_keys(&keys)?;
        if consistency == Consistency::Local
            && let Some(replica) = self.member.get_ready_replica()
        {
            return replica.read_local(keys).await;
        }
        let entries = keys.into_iter().map(|key| Entry::new(key, Bytes::new()));
        self.submit_entries(&self.reads, entries.collect()).await
    }

    async fn insert_if_absent(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        validate_entries(&entries)?;
        self.submit_entries(&self.inserts, entries).await
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        let replica = (self.member.get_ready_replica())
            .ok_or_else(|| StoreError::Unavailable("this member is not current".to_owned()))?;
        nestsig_store::rocks::scan_keys(replica.state_machine.get_database().clone(), start_key)
            .await
    }

    async fn expire(&self, _: nestsig_store::Horizon, _: Vec<Bytes>) -> Result<(), StoreError> {
        Err(StoreError::Unavailable("the replicated store does not support retention".to_owned()))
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

    fn get_metrics(&self) -> StoreMetrics {
        self.member.metrics.lock().clone()
    }

    async fn shutdown(&self) {
        self.stop_signal.send_replace(());
        self.stop_signal.closed().await;
    }
}
