//! The [`RecordStore`] on PostgreSQL.

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::merged_requests::{
    CommitGroup, MAX_MERGED_KEYS, MergedRequests, ReplySender, WriteRequest,
};
use nestsig_store::{
    Consistency, DiskUsage, Entry, Horizon, PeerView, RecordStore, StoreError, StoreMetrics,
    VoidedPositions, validate_entries, validate_keys,
};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::config::ConnectionParameters;
use crate::connection::{Connection, ConnectionSlot};
use crate::notifications::StatusChannel;
use crate::pool::{Pool, RequestGroup, apply_timeout};
use crate::promotion::follow_standbys;
use crate::schema::SchemaMode;
use crate::{ConnectError, PostgresConfig};

enum ReadRequest {
    Get(Vec<Bytes>, Consistency, ReplySender<Option<Bytes>>),
    SelectKeys(KeyQuery, ReplySender<Bytes>),
}

enum KeyQuery {
    Scan { start_key: Bytes },
    Uncovered { keys: Vec<Bytes>, position_keys: Vec<Bytes> },
}

struct ReadGroup {
    scans: Vec<(KeyQuery, ReplySender<Bytes>)>,
    reads: MergedRequests<Bytes, Option<Bytes>>,
    /// The strongest consistency that any of `reads` requests.
    consistency: Consistency,
}

/// A [`RecordStore`] in a PostgreSQL database. It reconnects after errors.
pub struct PostgresStore {
    /// Reads have their own connections, so that they do not wait for commits.
    read_pool: Arc<Pool<ReadGroup>>,
    write_pool: Arc<Pool<CommitGroup>>,
    workers: Mutex<JoinSet<()>>,
    first_slot: ConnectionSlot,
    status_channel: Arc<StatusChannel>,
}

impl PostgresStore {
    /// Creates an empty store in a database that has none.
    pub async fn create(config: &PostgresConfig) -> Result<(), ConnectError> {
        match connect_once(config, SchemaMode::RequireExisting).await {
            Ok(_) => Err(ConnectError::AlreadyExists),
            Err(ConnectError::Missing) => {
                connect_once(config, SchemaMode::CreateIfMissing).await.map(drop)
            }
            Err(error) => Err(error),
        }
    }

    /// Makes the store pass the bookmarks that name `positions`, and accepts its promotion.
    pub async fn accept_loss(
        config: &PostgresConfig,
        positions: &VoidedPositions,
    ) -> Result<(), ConnectError> {
        let config = &PostgresConfig { is_failover_fenced: true, ..config.clone() };
        let connection = connect_once(config, SchemaMode::RequireExisting).await?;
        apply_timeout(connection.accept_loss(positions)).await
    }

    /// Connects to an existing store.
    ///
    /// Fails if the server is unreachable or would acknowledge unsynced commits.
    pub async fn connect(config: PostgresConfig) -> Result<Self, ConnectError> {
        let first_slot = create_slot(&config)?;
        let reader_count = config.connection_count / 2;
        let read_pool = Pool::new(reader_count, Arc::default());
        let write_pool =
            Pool::new(config.connection_count - reader_count, read_pool.server_health.clone());
        let mut workers = JoinSet::new();
        let slots = Vec::from_iter(
            (0..config.connection_count)
                .map(|index| ConnectionSlot { index, ..first_slot.clone() }),
        );
        // Concurrent connections share one name lookup.
        let connections =
            slots.iter().map(|slot| Connection::connect(slot, SchemaMode::RequireExisting));
        let connections = futures::future::try_join_all(connections).await?;
        for (slot, connection) in slots.into_iter().zip(connections) {
            connection.register_table(false);
            if slot.index < reader_count {
                workers.spawn(Arc::clone(&read_pool).run_worker(connection, slot));
            } else {
                workers.spawn(Arc::clone(&write_pool).run_worker(connection, slot));
            }
        }
        if !config.is_failover_fenced {
            workers.spawn(follow_standbys(first_slot.clone()));
        }
        let status_channel = Arc::new(StatusChannel::new());
        workers.spawn(status_channel.clone().create_task(first_slot.parameters.clone()));
        Ok(Self { read_pool, write_pool, workers: Mutex::new(workers), first_slot, status_channel })
    }

    /// Makes a coordinator and the connected ones count each other as peers. It must precede serving.
    pub async fn join_peers(&self) -> Result<(), ConnectError> {
        self.status_channel.join_peers().await
    }

    /// Uses the password and TLS files of `config` for later connections.
    pub fn reload_credentials(&self, config: &PostgresConfig) -> Result<(), ConnectError> {
        if !self.first_slot.parameters.replace_credentials(config.try_into()?) {
            tracing::warn!(
                "a URL with another user, option, host or database takes effect only on a restart"
            );
        }
        Ok(())
    }

    /// Reads the TLS files again for later connections. On an error the previous ones stay.
    pub fn reload_tls_files(&self) -> Result<(), ConnectError> {
        self.first_slot.parameters.reload_tls_files()
    }

    /// Measures the table and its index, on a connection of its own. Like any new one, that also records
    /// which standbys may be promoted.
    pub async fn measure_disk_usage(&self) -> Result<DiskUsage, ConnectError> {
        let connection = Connection::connect(&self.first_slot, SchemaMode::RequireExisting).await?;
        let size_bytes = apply_timeout(connection.measure_table_size()).await?;
        Ok(DiskUsage { size_bytes, free_bytes: None, capacity_bytes: None })
    }
}

fn create_slot(config: &PostgresConfig) -> Result<ConnectionSlot, ConnectError> {
    Ok(ConnectionSlot {
        index: 0,
        parameters: Arc::new(ConnectionParameters::try_from(config)?),
        is_failover_fenced: config.is_failover_fenced,
        acknowledged_writes: Arc::default(),
        server_start_times: Arc::default(),
        survey_lock: Arc::default(),
        generations: Arc::default(),
        had_standbys: Arc::default(),
    })
}

pub(crate) async fn connect_once(
    config: &PostgresConfig,
    schema_mode: SchemaMode,
) -> Result<Connection, ConnectError> {
    Connection::connect(&create_slot(config)?, schema_mode).await
}

async fn call_pool<Group: RequestGroup, Output>(
    pool: &Pool<Group>,
    create_request: impl FnOnce(ReplySender<Output>) -> Group::Request,
) -> Result<Vec<Output>, StoreError> {
    let (reply_sender, reply_receiver) = oneshot::channel();
    pool.submit_request(create_request(reply_sender))?;
    reply_receiver.await.map_err(|_| StoreError::ShutDown)?
}

#[async_trait]
impl RecordStore for PostgresStore {
    async fn get(
        &self,
        keys: Vec<Bytes>,
        consistency: Consistency,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_keys(&keys)?;
        call_pool(&self.read_pool, |reply| ReadRequest::Get(keys, consistency, reply)).await
    }

    async fn insert_if_absent(
        &self,
        entries: Vec<Entry>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_entries(&entries)?;
        call_pool(&self.write_pool, |reply| WriteRequest::Insert(entries, reply)).await
    }

    async fn erase(&self, entries: Vec<Entry>) -> Result<Vec<Option<Bytes>>, StoreError> {
        validate_entries(&entries)?;
        call_pool(&self.write_pool, |reply| WriteRequest::Erase(entries, reply)).await
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        let query = KeyQuery::Scan { start_key };
        call_pool(&self.read_pool, |reply| ReadRequest::SelectKeys(query, reply)).await
    }

    async fn expire(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        validate_keys(&keys)?;
        call_pool(&self.write_pool, |reply| WriteRequest::Expire(horizon, keys, reply))
            .await
            .map(drop)
    }

    fn is_ready(&self) -> bool {
        self.is_readable()
            && self.write_pool.check_health().is_ok()
            && !self.write_pool.server_health.rejects_inserts()
    }

    fn is_readable(&self) -> bool {
        self.read_pool.check_health().is_ok()
    }

    fn get_generation(&self) -> u64 {
        self.first_slot.generations.get_generation()
    }

    fn has_lossy_failover(&self) -> bool {
        // Otherwise every commit waits for each standby that may be promoted.
        self.first_slot.is_failover_fenced
    }

    async fn find_uncovered_key(
        &self,
        keys: Vec<Bytes>,
        position_keys: Vec<Bytes>,
    ) -> Result<Option<Bytes>, StoreError> {
        let query = KeyQuery::Uncovered { keys, position_keys };
        Ok(call_pool(&self.read_pool, |reply| ReadRequest::SelectKeys(query, reply)).await?.pop())
    }

    fn publish_status(&self, payload: Bytes) -> Result<(), StoreError> {
        self.status_channel.exchange.publish_status(payload)
    }

    fn get_peer_view(&self) -> PeerView {
        self.status_channel.get_peer_view()
    }

    fn get_metrics(&self) -> StoreMetrics {
        self.write_pool.metrics.lock().clone()
    }

    async fn shutdown(&self) {
        let mut workers = std::mem::take(&mut *self.workers.lock());
        workers.shutdown().await;
        self.read_pool.close_queue().await;
        self.write_pool.close_queue().await;
    }
}

impl RequestGroup for ReadGroup {
    type Request = ReadRequest;
    const IS_WRITE: bool = false;

    fn merge_requests(requests: impl Iterator<Item = Self::Request>) -> Self {
        let mut group = Self {
            scans: Vec::new(),
            reads: MergedRequests::new(),
            consistency: Consistency::Local,
        };
        for request in requests {
            match request {
                ReadRequest::Get(keys, consistency, reply) => {
                    group.reads.push(keys, reply);
                    if consistency == Consistency::Linearizable {
                        group.consistency = consistency;
                    }
                }
                ReadRequest::SelectKeys(query, reply) => group.scans.push((query, reply)),
            }
            if group.reads.inputs.len() >= MAX_MERGED_KEYS {
                break;
            }
        }
        group
    }

    async fn execute_requests(
        self,
        connection: &Connection,
        _metrics: &Mutex<StoreMetrics>,
    ) -> Result<(), ConnectError> {
        let result =
            apply_timeout(connection.get_records(&self.reads.inputs, self.consistency)).await;
        let mut status = send_result(self.reads, result);
        for (query, reply) in self.scans {
            let result = async {
                status.clone()?;
                match &query {
                    KeyQuery::Scan { start_key } => {
                        apply_timeout(connection.scan_keys(start_key)).await
                    }
                    KeyQuery::Uncovered { keys, position_keys } => {
                        let key = apply_timeout(connection.find_uncovered_key(keys, position_keys));
                        key.await.map(Vec::from_iter)
                    }
                }
            }
            .await;
            status = result.as_ref().map(|_| ()).map_err(Clone::clone);
            let _ = reply.send(result.map_err(StoreError::from));
        }
        status
    }

    fn fail_requests(self, error: StoreError) {
        self.scans.into_iter().for_each(|(_, reply)| _ = reply.send(Err(error.clone())));
        self.reads.send_replies(Err(error));
    }
}

impl RequestGroup for CommitGroup {
    type Request = WriteRequest;
    const IS_WRITE: bool = true;

    fn merge_requests(requests: impl Iterator<Item = WriteRequest>) -> Self {
        Self::collect_requests(requests)
    }

    async fn execute_requests(
        self,
        connection: &Connection,
        metrics: &Mutex<StoreMetrics>,
    ) -> Result<(), ConnectError> {
        let Self { inserts, erasures, expired_keys, horizon } = self;
        let result =
            commit_entries(&inserts.inputs, |entries| connection.insert_records(entries), metrics)
                .await;
        let result = async {
            send_result(inserts, result)?;
            commit_entries(&erasures.inputs, |entries| connection.erase_records(entries), metrics)
                .await
        }
        .await;
        let result = async {
            send_result(erasures, result)?;
            let Some(horizon) = horizon else { return Ok(()) };
            apply_timeout(connection.expire_records(horizon, &expired_keys.inputs)).await
        }
        .await;
        send_result(expired_keys, result.map(|()| Vec::new()))
    }

    fn fail_requests(self, error: StoreError) {
        self.inserts.send_replies(Err(error.clone()));
        self.expired_keys.send_replies(Err(error.clone()));
        self.erasures.send_replies(Err(error));
    }
}

/// Calls `write_entries` with a timeout unless `entries` is empty, and updates `metrics`.
async fn commit_entries<'entries, Output, Write>(
    entries: &'entries [Entry],
    write_entries: impl FnOnce(&'entries [Entry]) -> Write,
    metrics: &Mutex<StoreMetrics>,
) -> Result<Vec<Output>, ConnectError>
where
    Write: Future<Output = Result<(Vec<Output>, usize), ConnectError>>,
{
    if entries.is_empty() {
        return Ok(Vec::new());
    }
    let start_time = Instant::now();
    let (values, row_count) = apply_timeout(write_entries(entries))
        .await
        .inspect_err(|_| metrics.lock().failed_sync_count += 1)?;
    if row_count > 0 {
        metrics.lock().record_sync(start_time.elapsed(), row_count);
    }
    Ok(values)
}

/// Answers `requests` with `result`, and returns its error.
fn send_result<Input, Output>(
    requests: MergedRequests<Input, Output>,
    result: Result<Vec<Output>, ConnectError>,
) -> Result<(), ConnectError> {
    let status = result.as_ref().map(|_| ()).map_err(Clone::clone);
    requests.send_replies(result.map_err(StoreError::from));
    status
}
