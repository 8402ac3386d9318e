//! Connects the coordinator's state machine to the configured record store.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_coordinator::{Coordinator, PEER_STATUS_INTERVAL, StoreEffect, StoreState};
use nestsig_host::reload::FixedFile;
use nestsig_raft::ReplicatedStore;
use nestsig_runtime::{Dependency, Handle};
use nestsig_store::retention::Retention;
use nestsig_store::{DiskUsage, RecordStore, SYNC_DURATION_BOUNDS_SECONDS, StoreError};
use nestsig_store_postgres::{PostgresConfig, PostgresStore};
use nestsig_store_rocksdb::{RocksStore, measure_disk_usage};
use nestsig_tls::Credentials;
use nestsig_wire::machine::Metric;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::record_keys::RecordKeys;
use crate::store_paths::check_no_interrupted_command;
use crate::store_settings::{
    build_postgres_config, build_replication_config, build_rocks_config, find_member_name,
};
use crate::unreadable_keys::run_request;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const REFUSAL_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const WITNESS_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const DISK_USAGE_INTERVAL: Duration = Duration::from_secs(10);

/// Where the size of the store is measured.
enum StoreLocation {
    Directory(PathBuf),
    Postgres(Arc<PostgresStore>),
}

pub(crate) struct StoreAdapter {
    store: Arc<dyn RecordStore>,
    /// Whether the coordinator's rollback detector is ready.
    is_witnessed: AtomicBool,
    /// Whether a write of this process has succeeded.
    has_written: AtomicBool,
    /// Cancelled once a quorum of witnesses has returned this node's revocations. See `journal/revocations.md`.
    revocation_wait: CancellationToken,
    retention: Retention,
    location: StoreLocation,
    credentials: Credentials,
    audit_key_file: FixedFile,
    disk_usage: watch::Sender<Option<DiskUsage>>,
}

async fn open_store(
    coordinator: &CoordinatorConfig,
    config_path: &Path,
    credentials: &Credentials,
    revocation_wait: CancellationToken,
) -> Result<(Arc<dyn RecordStore>, StoreLocation)> {
    let config = &coordinator.store;
    check_no_interrupted_command(config)?;
    Ok(match config {
        StoreConfig::Embedded { directory, cache_mib, erasure_purge_delay_s, .. } => {
            let rocks_config = build_rocks_config(directory, *cache_mib, *erasure_purge_delay_s);
            let store = RocksStore::open_for_inspection(rocks_config)?;
            (Arc::new(store), StoreLocation::Directory(directory.clone()))
        }
        StoreConfig::Replicated { directory, listen, .. } => {
            let replication_config = build_replication_config(config)?;
            let store = ReplicatedStore::start(
                replication_config,
                *listen,
                credentials,
                revocation_wait.cancelled_owned(),
            )
            .await?;
            // The witnesses decide a fork from the first connection on.
            store.report_confirmed_heads(Default::default());
            (Arc::new(store), StoreLocation::Directory(directory.clone()))
        }
        StoreConfig::Postgres { .. } => {
            let record_keys = RecordKeys::load(coordinator, config_path)?;
            let cipher = record_keys.create_cipher();
            let postgres_config =
                PostgresConfig { cipher, ..load_postgres_config(config, credentials)? };
            let store = Arc::new(PostgresStore::connect(postgres_config).await?);
            record_keys.save_current_key()?;
            store.join_peers(&find_member_name(coordinator)?).await?;
            (store.clone(), StoreLocation::Postgres(store))
        }
    })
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
        config_path: &Path,
        credentials: &Credentials,
    ) -> Result<Arc<Self>> {
        let revocation_wait = CancellationToken::new();
        let (store, location) =
            open_store(config, config_path, credentials, revocation_wait.clone()).await?;
        Ok(Arc::new(Self {
            is_witnessed: AtomicBool::new(false),
            has_written: AtomicBool::new(false),
            revocation_wait,
            retention: Retention::default(),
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

    pub(crate) fn accepts_writes(&self) -> bool {
        self.is_witnessed.load(Ordering::Relaxed) && self.store.is_ready()
    }

    pub(crate) fn is_raft_follower(&self) -> bool {
        self.store.get_metrics().replication.is_some_and(|member| !member.is_leader)
    }

    pub(crate) fn record_first_write(&self) {
        self.has_written.store(true, Ordering::Relaxed);
    }

    pub(crate) fn get_retention(&self) -> &Retention {
        &self.retention
    }

    /// Measures the store, and follows renewals of PostgreSQL's TLS files.
    pub(crate) async fn run_maintenance(self: Arc<Self>) -> Infallible {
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
    pub(crate) fn start_request(
        &self,
        StoreEffect { id, request }: StoreEffect,
        handle: &Handle<Coordinator>,
    ) {
        let (store, handle) = (self.store.clone(), handle.clone());
        tokio::spawn(async move {
            let result = run_request(&*store, request).await;
            handle.apply_update(Box::new(move |machine, now| {
                machine.finish_store_request(now, id, result)
            }));
        });
    }

    /// Returns the store itself, whose results no witness checks.
    pub(crate) fn get_unchecked_store(&self) -> Arc<dyn RecordStore> {
        self.store.clone()
    }

    pub(crate) async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.store.scan_readable_keys(start_key).await
    }

    /// Keeps the machine, the API and the store informed of each other's readiness.
    pub(crate) async fn forward_readiness(
        self: Arc<Self>,
        handle: Handle<Coordinator>,
        api: nestsig_api::Api,
        call_log: Option<Arc<crate::call_log::CallLog>>,
    ) -> Infallible {
        let (mut was_usable, mut refusal_report_at) = (None, Instant::now());
        loop {
            // Without its audit log a coordinator starts nothing, and only returns what is recorded.
            let is_log_failing = call_log.as_ref().is_some_and(|log| log.is_failing());
            let is_ready = self.store.is_ready() && !is_log_failing;
            let is_read_only = !is_ready && self.store.is_readable();
            let exchange_states = move |machine: &mut Coordinator, _| {
                machine.set_store_ready(is_ready);
                machine.set_store_read_only(is_read_only);
                let status = machine.get_store_status();
                let heads = status.find_latest_heads();
                (machine.is_store_witnessed(), heads, status.confirmed, status.state)
            };
            let (is_witnessed, heads, confirmed, state) =
                handle.call_machine(exchange_states).await.unwrap_or_default();
            self.is_witnessed.store(is_witnessed, Ordering::Relaxed);
            self.store.report_witnessed_heads(heads);
            self.store.report_confirmed_heads(confirmed.heads);
            // Calls wait for a check, so clients need not avoid a coordinator that has just started.
            let is_usable = is_ready && (is_witnessed || state == StoreState::Unchecked);
            if was_usable.replace(is_usable) != Some(is_usable) {
                api.set_store_ready(is_usable);
            }
            if matches!(state, StoreState::Refused(_)) && refusal_report_at <= Instant::now() {
                refusal_report_at = Instant::now() + REFUSAL_REPORT_INTERVAL;
                self.store.report_refusal();
            }
            sleep(READINESS_POLL_INTERVAL).await;
        }
    }

    /// Lets a replicated store connect to other members once a quorum of witnesses has replied. A link carries the
    /// revocations before any reply.
    pub(crate) async fn wait_for_revocations(
        self: Arc<Self>,
        handle: Handle<Coordinator>,
    ) -> Infallible {
        let mut warning_at = Instant::now() + WITNESS_WARNING_INTERVAL;
        let has_quorum =
            |machine: &mut Coordinator, _| machine.get_store_status().has_configured_quorum;
        while handle.call_machine(has_quorum).await != Some(true) {
            if warning_at <= Instant::now() {
                warning_at = Instant::now() + WITNESS_WARNING_INTERVAL;
                tracing::warn!(
                    "the record store is not ready, since no quorum of store.witnesses has answered"
                );
            }
            sleep(READINESS_POLL_INTERVAL).await;
        }
        self.revocation_wait.cancel();
        std::future::pending().await
    }

    /// Passes statuses between the machine and its peer coordinators.
    pub(crate) async fn exchange_statuses(
        self: Arc<Self>,
        handle: Handle<Coordinator>,
    ) -> Infallible {
        loop {
            let adapter = self.clone();
            handle.apply_update(Box::new(move |machine, now| {
                let status = machine.create_peer_status(now);
                if let Err(error) = adapter.store.publish_status(status) {
                    tracing::warn!(%error, "the status was not sent to the peer coordinators");
                }
                let horizon = machine.get_store_status().horizon;
                machine.set_wall_clock(Instant::now(), adapter.retention.read_record_time(horizon));
                let view = adapter.store.get_peer_view();
                let statuses = view.statuses.into_iter().map(|status| (status.age, status.payload));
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
}

impl Dependency for StoreAdapter {
    fn get_name(&self) -> &str {
        "record store"
    }

    fn is_ready(&self) -> bool {
        self.has_written.load(Ordering::Relaxed) && self.accepts_writes()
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
            (
                "store_swept_horizon_seconds",
                "The retention horizon of the latest complete sweep.",
                self.retention.get_swept_time().as_secs_f64(),
            ),
            ("store_damaged", "1 if the store has a corrupt block.", counters.is_damaged.into()),
            ("store_ready", "1 if the record store accepts operations.", self.is_ready().into()),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
    }
}
