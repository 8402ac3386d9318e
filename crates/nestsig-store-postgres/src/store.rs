//! The [`RecordStore`] on PostgreSQL.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_store::{
    Change, Consistency, DiskUsage, PeerView, Read, RecordStore, Snapshot, StoreError,
    StoreMetrics, Values, Write, validate_keys,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::connection::Connection;
use crate::health::ServerHealth;
use crate::members::{MemberRows, MemberUpdate, Membership};
use crate::pool::{Pool, apply_timeout};
use crate::reads::measure_table_size;
use crate::request_groups::{ReadGroup, ReadRequest, WriteGroup};
use crate::schema::{SchemaMode, upgrade_schema};
use crate::servers::ServerSelector;
use crate::{ConnectError, PostgresConfig, RecordCipher};

/// A [`RecordStore`] in a PostgreSQL database. It reconnects after errors.
pub struct PostgresStore {
    /// Reads have their own connections, so that they do not wait for commits.
    read_pool: Arc<Pool<ReadGroup>>,
    write_pool: Arc<Pool<WriteGroup>>,
    tasks: Mutex<JoinSet<()>>,
    selector: Arc<ServerSelector>,
    health: Arc<ServerHealth>,
    membership: Arc<Membership>,
    cipher: Arc<RecordCipher>,
}

impl PostgresStore {
    /// Creates an empty store in a database that has none.
    pub async fn create(config: &PostgresConfig) -> Result<(), ConnectError> {
        match connect_once(config, SchemaMode::Upgrade).await {
            Ok(_) => Err(ConnectError::AlreadyExists),
            Err(ConnectError::Missing) => {
                connect_once(config, SchemaMode::CreateIfMissing).await.map(drop)
            }
            Err(error) => Err(error),
        }
    }

    /// Makes the tables of an earlier release current, after which that release refuses them. It changes no
    /// record, and can be repeated.
    pub async fn upgrade(config: &PostgresConfig) -> Result<(), ConnectError> {
        let connection = connect_once(config, SchemaMode::Upgrade).await?;
        apply_timeout(upgrade_schema(&connection.client)).await?;
        apply_timeout(connection.confirm_reads()).await
    }

    /// Connects to an existing store.
    ///
    /// Fails if the server is unreachable or would acknowledge unsynced commits.
    pub async fn connect(config: PostgresConfig) -> Result<Self, ConnectError> {
        let selector = Arc::new(ServerSelector::new(&config)?);
        let (health, reader_count) = (Arc::<ServerHealth>::default(), config.connection_count / 2);
        let read_pool = Pool::new(reader_count, selector.clone(), health.clone());
        let write_pool =
            Pool::new(config.connection_count - reader_count, selector.clone(), health.clone());
        // Concurrent connections share one name lookup.
        let connections =
            (0..config.connection_count).map(|_| selector.connect(SchemaMode::RequireExisting));
        let connections = futures::future::try_join_all(connections).await?;
        let mut tasks = JoinSet::new();
        for (index, connection) in connections.into_iter().enumerate() {
            if index < reader_count {
                tasks.spawn(read_pool.clone().run_worker(connection, false));
            } else {
                tasks.spawn(write_pool.clone().run_worker(connection, index == reader_count));
            }
        }
        tasks.spawn(selector.clone().replace_unusable_servers(health.clone()));
        let (tasks, membership) = (Mutex::new(tasks), Arc::default());
        Ok(Self {
            read_pool,
            write_pool,
            tasks,
            selector,
            health,
            membership,
            cipher: config.cipher,
        })
    }

    /// Records this process as the coordinator `name`, and starts to exchange statuses. It must precede
    /// serving. A name must stay the same across restarts, and differ from those of other coordinators.
    pub async fn join_peers(&self, name: &str) -> Result<(), StoreError> {
        let task = self.membership.clone().join(self.read_pool.clone(), name).await?;
        self.tasks.lock().spawn(task);
        Ok(())
    }

    /// Returns the names of the recorded coordinators.
    pub async fn list_coordinators(&self) -> Result<BTreeSet<String>, StoreError> {
        let rows = self.update_members(MemberUpdate::default()).await?;
        Ok(rows.into_keys().map(|id| id.name).collect())
    }

    /// Deletes the coordinator `name`, and returns whether it was recorded. One that runs records itself again.
    pub async fn remove_coordinator(&self, name: &str) -> Result<bool, StoreError> {
        let rows = self.update_members(MemberUpdate::default()).await?;
        let deleted = Vec::from_iter(rows.into_keys().filter(|id| id.name == name));
        let was_recorded = !deleted.is_empty();
        self.update_members(MemberUpdate { deleted, ..MemberUpdate::default() }).await?;
        Ok(was_recorded)
    }

    async fn update_members(&self, update: MemberUpdate) -> Result<MemberRows, StoreError> {
        self.read_pool.call(|reply| ReadRequest::UpdateMembers(update, reply)).await
    }

    /// Uses the password and TLS files of `config` for later connections.
    pub fn reload_credentials(&self, config: &PostgresConfig) -> Result<(), ConnectError> {
        if !self.selector.parameters.replace_credentials(config.try_into()?) {
            tracing::warn!(
                "a URL with another user, option, host or database takes effect only on a restart"
            );
        }
        Ok(())
    }

    /// Reads the TLS files again for later connections. On an error the previous ones stay.
    pub fn reload_tls_files(&self) -> Result<(), ConnectError> {
        self.selector.parameters.reload_tls_files()
    }

    /// Measures the table and its index, on a connection of its own.
    pub async fn measure_disk_usage(&self) -> Result<DiskUsage, ConnectError> {
        let connection = self.selector.connect(SchemaMode::RequireExisting).await?;
        let size_bytes = apply_timeout(measure_table_size(&connection)).await?;
        Ok(DiskUsage { size_bytes, free_bytes: None, capacity_bytes: None })
    }
}

pub(crate) async fn connect_once(
    config: &PostgresConfig,
    schema_mode: SchemaMode,
) -> Result<Connection, ConnectError> {
    ServerSelector::new(config)?.connect(schema_mode).await
}

#[async_trait]
impl RecordStore for PostgresStore {
    async fn get(&self, keys: Vec<Bytes>, consistency: Consistency) -> Result<Values, StoreError> {
        validate_keys(&keys)?;
        let values =
            self.read_pool.call(|reply| ReadRequest::Get(keys.clone(), consistency, reply)).await?;
        Ok(self.cipher.decrypt_values(&keys, values))
    }

    async fn read_snapshot(&self, read: Read) -> Result<Snapshot, StoreError> {
        validate_keys(&read.keys)?;
        let keys = read.keys.clone();
        let snapshot = self.read_pool.call(|reply| ReadRequest::Snapshot(read, reply)).await?;
        Ok(Snapshot { values: self.cipher.decrypt_values(&keys, snapshot.values), ..snapshot })
    }

    async fn write_change(&self, mut write: Write) -> Result<Snapshot, StoreError> {
        write.change.validate()?;
        let mut keys = Vec::new();
        if let Change::Insert(entries) | Change::Erase(entries) = &write.change {
            keys.extend(entries.iter().map(|entry| entry.key.clone()));
        }
        // A tombstone holds no secret.
        if let Change::Insert(entries) = &mut write.change {
            self.cipher.encrypt_entries(entries);
        }
        let snapshot = self.write_pool.call(|reply| (write, reply)).await?;
        Ok(Snapshot { values: self.cipher.decrypt_values(&keys, snapshot.values), ..snapshot })
    }

    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.read_pool.call(|reply| ReadRequest::Scan(start_key, reply)).await
    }

    fn is_ready(&self) -> bool {
        self.is_readable() && self.write_pool.check_health().is_ok() && self.health.can_commit()
    }

    fn is_readable(&self) -> bool {
        self.read_pool.check_health().is_ok()
    }

    fn report_refusal(&self) {
        self.selector.report_refusal();
    }

    fn publish_status(&self, payload: Bytes) -> Result<(), StoreError> {
        self.membership.publish_status(payload)
    }

    fn get_peer_view(&self) -> PeerView {
        self.membership.get_peer_view()
    }

    fn get_metrics(&self) -> StoreMetrics {
        self.write_pool.metrics.lock().clone()
    }

    async fn shutdown(&self) {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        self.read_pool.close_queue().await;
        self.write_pool.close_queue().await;
    }
}
