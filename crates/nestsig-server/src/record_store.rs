//! Connects the coordinator's state machine to the configured record store.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use bytes::Bytes;
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_coordinator::{
    Coordinator, EXPIRED_VALUE, PEER_STATUS_INTERVAL, StoreEffect, StoreOperation,
    select_expired_keys,
};
use nestsig_host::reload::FixedFile;
use nestsig_raft::ReplicatedStore;
use nestsig_records::records::{ReservationRecord, StoredRecord, decode_record};
use nestsig_runtime::{Dependency, Handle};
use nestsig_store::retention::{Retention, SelectExpiredKeys};
use nestsig_store::{
    BookmarkKey, Consistency, DiskUsage, Entry, HORIZON_KEY, Horizon, RecordStore,
    SYNC_DURATION_BOUNDS_SECONDS, StoreError, StoreGate, read_accepted_losses,
};
use nestsig_store_postgres::{ConnectError, PostgresConfig, PostgresStore};
use nestsig_store_rocksdb::{RocksStore, measure_disk_usage};
use nestsig_tls::Credentials;
use nestsig_wire::machine::Metric;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::status_trailer::{append_position, take_position};
use crate::store_settings::{build_postgres_config, build_replication_config, build_rocks_config};
use crate::unreadable_keys::{UnreadableKeys, WithheldKeyPolicy};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const ACCEPTED_LOSS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// By default, a PostgreSQL standby tries to reconnect to its primary every 5 s.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(15);
const STANDBY_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A peer whose last status is this old may have crashed.
const PEER_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const DISK_USAGE_INTERVAL: Duration = Duration::from_secs(10);

/// Where the size of the store is measured.
enum StoreLocation {
    Directory(PathBuf),
    Postgres(Arc<PostgresStore>),
}

pub(crate) struct StoreAdapter {
    store: Arc<dyn RecordStore>,
    gate: Arc<StoreGate>,
    retention: Retention,
    retention_period: Option<Duration>,
    location: StoreLocation,
    credentials: Credentials,
    /// The source of the bookmarks' key.
    audit_key_file: FixedFile,
    disk_usage: watch::Sender<Option<DiskUsage>>,
}

async fn open_store(
    config: &StoreConfig,
    credentials: &Credentials,
) -> Result<(Arc<dyn RecordStore>, StoreLocation)> {
    Ok(match config {
        StoreConfig::Embedded { directory, cache_mib, erasure_purge_delay_s, .. } => {
            let rocks_config = build_rocks_config(directory, *cache_mib, *erasure_purge_delay_s);
            let store = RocksStore::open_for_inspection(rocks_config)?;
            (Arc::new(store), StoreLocation::Directory(directory.clone()))
        }
        StoreConfig::Replicated { directory, listen, .. } => {
            let replication_config = build_replication_config(config)?;
            let store = ReplicatedStore::start(replication_config, *listen, credentials).await?;
            (Arc::new(store), StoreLocation::Directory(directory.clone()))
        }
        StoreConfig::Postgres { .. } => {
            let store =
                Arc::new(connect_postgres(load_postgres_config(config, credentials)?).await?);
            store.join_peers().await?;
            (store.clone(), StoreLocation::Postgres(store))
        }
    })
}

async fn connect_postgres(config: PostgresConfig) -> Result<PostgresStore, ConnectError> {
    let deadline = Instant::now() + STANDBY_TIMEOUT;
    loop {
        match PostgresStore::connect(config.clone()).await {
            Err(error @ ConnectError::DisconnectedStandby) if Instant::now() < deadline => {
                tracing::warn!("retrying: {error}");
                sleep(STANDBY_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// A reservation shrinks after its ending was recorded, which then decides every answer.
fn is_shrunk_reservation(key: &[u8], value: &Bytes) -> bool {
    key.first() == Some(&ReservationRecord::KEY_PREFIX)
        && decode_record::<ReservationRecord>(value.clone())
            .is_ok_and(|record| record.is_finished() && !record.is_unreserved())
}

/// Logs the warnings about the settings, and reports expiries in the metrics of `credentials`.
fn load_postgres_config(config: &StoreConfig, credentials: &Credentials) -> Result<PostgresConfig> {
    let config = build_postgres_config(config)?;
    config.check_settings()?.iter().for_each(|warning| tracing::warn!("{warning}"));
    Ok(PostgresConfig { expiries: credentials.get_peer_expiries().clone(), ..config })
}

impl StoreAdapter {
    pub(crate) async fn open(
        config: &CoordinatorConfig,
        credentials: &Credentials,
    ) -> Result<Arc<Self>> {
        // Every coordinator already has the audit key, and no other node does.
        let bookmark_key = BookmarkKey::derive(&*config.read_audit_secret_key()?);
        let (store, location) = open_store(&config.store, credentials).await?;
        Ok(Arc::new(Self {
            gate: Arc::new(
                StoreGate::new(store.clone(), bookmark_key).with_summaries(is_shrunk_reservation),
            ),
            retention: Retention::new(store.clone()),
            retention_period: config.store.get_retention_period(),
            store,
            location,
            credentials: credentials.clone(),
            audit_key_file: FixedFile::new(&config.audit_secret_key),
            disk_usage: watch::Sender::default(),
        }))
    }

    /// Reads the store's secrets again. It may block.
    pub(crate) fn reload_secrets(&self, config: &StoreConfig) -> Result<()> {
        self.audit_key_file.warn_if_modified();
        if let StoreLocation::Postgres(store) = &self.location {
            store.reload_credentials(&load_postgres_config(config, &self.credentials)?)?;
        }
        Ok(())
    }

    pub(crate) fn get_gate(&self) -> Arc<StoreGate> {
        self.gate.clone()
    }

    /// Expires records, measures the store, and follows renewals of PostgreSQL's TLS files.
    pub(crate) async fn run_maintenance(self: Arc<Self>) -> Infallible {
        let expire_records = async {
            let Some(period) = self.retention_period else { return std::future::pending().await };
            let select_keys: SelectExpiredKeys = |key, get_value| {
                let horizon = Horizon::decode(get_value(&HORIZON_KEY.into())?.as_deref());
                select_expired_keys(key, horizon.time_ms, get_value)
            };
            self.retention.expire_records(period, &self.gate, select_keys).await
        };
        let measure_store = async {
            loop {
                if let StoreLocation::Postgres(store) = &self.location
                    && let Err(error) = store.reload_tls_files()
                {
                    tracing::error!(%error, "keeping PostgreSQL's previous TLS files");
                }
                // The store itself reports that it is unreachable.
                self.disk_usage.send_replace(self.measure_disk_usage().await.ok());
                sleep(DISK_USAGE_INTERVAL).await;
            }
        };
        tokio::select! {
            never = expire_records => never,
            never = measure_store => never,
        }
    }

    async fn measure_disk_usage(&self) -> Result<DiskUsage> {
        Ok(match &self.location {
            StoreLocation::Directory(directory) => {
                let directory = directory.clone();
                tokio::task::spawn_blocking(move || measure_disk_usage(&directory)).await??
            }
            StoreLocation::Postgres(store) => store.measure_disk_usage().await?,
        })
    }

    /// Performs `effect` in a task of the current runtime, and passes the result to the machine.
    pub(crate) fn start_operation(
        self: &Arc<Self>,
        effect: StoreEffect,
        handle: &Handle<Coordinator>,
    ) {
        // The machine reads only the keys of its calls' IDs.
        if let StoreOperation::Get { keys, .. } = &effect.operation {
            self.retention.record_client_keys(keys);
        }
        let (store, handle) = (self.clone(), handle.clone());
        tokio::spawn(async move {
            let result = store.run_operation(effect.operation, WithheldKeyPolicy::Skip).await;
            handle.apply_update((effect.complete)(result.map_err(|error| error.to_string())));
        });
    }

    pub(crate) async fn run_operation(
        &self,
        mut operation: StoreOperation,
        withheld_key_policy: WithheldKeyPolicy,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let mut unreadable_keys = UnreadableKeys::new(withheld_key_policy);
        loop {
            match self.perform_operation(&operation).await {
                Ok(values) => break Ok(unreadable_keys.insert_placeholders(values)),
                Err(error) => {
                    if let Err(error) = unreadable_keys.remove_key(&mut operation, error) {
                        break Err(error);
                    }
                }
            }
        }
    }

    pub(crate) async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.store.scan_readable_keys(start_key).await
    }

    /// Tells the machine and the API whether the store is ready, now and after every change.
    pub(crate) fn forward_readiness(
        self: &Arc<Self>,
        handle: Handle<Coordinator>,
        api: nestsig_api::Api,
        call_log: Option<Arc<crate::call_log::CallLog>>,
    ) {
        let (adapter, mut last_state) = (self.clone(), None);
        let mut forward_change = move || {
            // Calls wait for the gate's checks, but are rejected by a store that has failed them.
            let is_trusted = !adapter.gate.is_refused() && !adapter.gate.is_collection_overdue();
            let is_ready = is_trusted && adapter.store.is_ready();
            let is_read_only = is_trusted && !is_ready && adapter.store.is_readable();
            // Without its audit log a coordinator starts nothing, and only returns what is recorded.
            let is_log_failing = call_log.as_ref().is_some_and(|log| log.is_failing());
            let (is_ready, is_read_only) =
                if is_ready && is_log_failing { (false, true) } else { (is_ready, is_read_only) };
            if last_state.replace((is_ready, is_read_only)) != Some((is_ready, is_read_only)) {
                handle.apply_update(Box::new(move |machine, _| {
                    machine.set_store_ready(is_ready);
                    machine.set_store_read_only(is_read_only);
                }));
                api.set_store_ready(is_ready);
            }
        };
        forward_change();
        tokio::spawn(async move {
            loop {
                sleep(READINESS_POLL_INTERVAL).await;
                forward_change();
            }
        });
    }

    /// Tells the machine of accepted losses. On PostgreSQL, a running coordinator can outlast a recovery.
    pub(crate) async fn forward_accepted_losses(
        self: Arc<Self>,
        handle: Handle<Coordinator>,
    ) -> Infallible {
        loop {
            while !self.gate.is_open() {
                sleep(READINESS_POLL_INTERVAL).await;
            }
            // The store itself reports a failed read.
            if let Ok(losses) = read_accepted_losses(&*self.store).await {
                handle.apply_update(Box::new(|machine, _| machine.set_accepted_losses(losses)));
            }
            sleep(ACCEPTED_LOSS_POLL_INTERVAL).await;
        }
    }

    /// Passes statuses between the machine and its peer coordinators.
    pub(crate) async fn exchange_statuses(
        self: Arc<Self>,
        handle: Handle<Coordinator>,
    ) -> Infallible {
        let mut live_peer_ids = BTreeSet::new();
        loop {
            let statuses = self.store.get_peer_view().statuses.into_iter();
            let recent_statuses = statuses.filter(|status| status.age < PEER_STATUS_TIMEOUT);
            let peer_ids = recent_statuses.map(|status| status.peer_id).collect();
            if !std::mem::replace(&mut live_peer_ids, peer_ids).is_subset(&live_peer_ids) {
                self.gate.cover_peer_records();
            }
            let adapter = self.clone();
            handle.apply_update(Box::new(move |machine, now| {
                let position = adapter.gate.get_held_position();
                let status = append_position(machine.create_peer_status(now), position);
                if let Err(error) = adapter.store.publish_status(status) {
                    tracing::warn!(%error, "the status was not sent to the peer coordinators");
                }
                machine.set_wall_clock(Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
                let view = adapter.store.get_peer_view();
                let statuses = view.statuses.into_iter().map(|mut status| {
                    if let Some(position) = take_position(&mut status.payload) {
                        adapter.gate.submit_held_position(position);
                    }
                    (status.age, status.payload)
                });
                machine.set_peer_statuses(
                    now,
                    view.has_peers,
                    view.has_silent_peer,
                    statuses.collect(),
                );
            }));
            sleep(PEER_STATUS_INTERVAL).await;
        }
    }

    pub(crate) async fn shut_down(&self) {
        self.store.shutdown().await;
    }

    async fn perform_operation(
        &self,
        operation: &StoreOperation,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let convert_entries = |entries: &[(Bytes, Bytes)]| {
            entries.iter().cloned().map(|(key, value)| Entry { key, value }).collect()
        };
        let expired_value = || Bytes::from_static(EXPIRED_VALUE);
        let written_values = match operation {
            StoreOperation::Get { keys, is_linearizable } => {
                let consistency =
                    if *is_linearizable { Consistency::Linearizable } else { Consistency::Local };
                let start_read = || self.retention.get_records(keys, consistency);
                let (values, horizon) = self.gate.run_read(keys, start_read).await?;
                let values = std::iter::zip(values, keys).map(|(value, key)| {
                    value.or_else(|| horizon.refuses_key(key).then(expired_value))
                });
                return Ok(values.collect());
            }
            StoreOperation::InsertIfAbsent { entries } => {
                let start_write = || self.store.insert_if_absent(convert_entries(entries));
                self.gate.run_write(entries, start_write).await?
            }
            StoreOperation::Erase { entries } => {
                let start_write = || self.store.erase(convert_entries(entries));
                self.gate.run_erasure(entries, start_write).await?
            }
        };
        // The machine erases only keys that it has read, so only expiry leaves a written key absent.
        Ok(written_values
            .into_iter()
            .map(|value| Some(value.unwrap_or_else(expired_value)))
            .collect())
    }
}

impl Dependency for StoreAdapter {
    fn get_name(&self) -> &str {
        "record store"
    }

    fn is_ready(&self) -> bool {
        self.gate.is_open() && self.store.is_ready()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let counters = self.store.get_metrics();
        if let Some(member) = &counters.replication {
            crate::replication_metrics::collect_metrics(member, metrics);
        }
        let help = "Duration of a durable commit.";
        let buckets = SYNC_DURATION_BOUNDS_SECONDS.into_iter().zip(counters.sync_duration_buckets);
        let metric = Metric::new("store_sync_duration_seconds", help, counters.sync_count as f64);
        metrics.push(metric.with_buckets(counters.sync_duration_sum.as_secs_f64(), buckets));
        if let Some(usage) = *self.disk_usage.borrow() {
            let samples = [
                ("store_size_bytes", "Size of the record store's files.", Some(usage.size_bytes)),
                (
                    "store_free_bytes",
                    "Available space of the store's file system.",
                    usage.free_bytes,
                ),
                ("store_capacity_bytes", "Size of the store's file system.", usage.capacity_bytes),
            ];
            let samples = samples.into_iter();
            metrics
                .extend(samples.filter_map(|(name, help, bytes)| {
                    Some(Metric::new(name, help, bytes? as f64))
                }));
        }
        let samples = [
            (
                "store_written_records_total",
                "Records written.",
                counters.written_record_count as f64,
            ),
            ("store_failed_syncs_total", "Commits that failed.", counters.failed_sync_count as f64),
            ("store_damaged", "1 if the store has a corrupt block.", counters.is_damaged.into()),
            ("store_ready", "1 if the record store accepts operations.", self.is_ready().into()),
            (
                "store_refused",
                "1 if the record store lacks acknowledged records.",
                self.gate.is_refused().into(),
            ),
            (
                "store_horizon_seconds",
                "Unix time before which UUIDv7 IDs have expired, or 0.",
                self.retention.get_known_horizon().time_ms as f64 / 1000.0,
            ),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
    }
}
