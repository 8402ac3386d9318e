//! Connects the coordinator's state machine to the configured record store.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use nestsig_config::StoreConfig;
use nestsig_node::coordinator::{Coordinator, StoreEffect, StoreOperation};
use nestsig_node::machine::Metric;
use nestsig_raft::ReplicatedStore;
use nestsig_runtime::{Dependency, Handle};
use nestsig_store::{
    Consistency, Entry, PostgresStore, RecordStore, RocksStore, SYNC_DURATION_BOUNDS_SECONDS,
    StoreError,
};
use nestsig_tls::Credentials;

use crate::store_settings::{build_postgres_config, build_replication_config, build_rocks_config};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) struct StoreAdapter(Arc<dyn RecordStore>);

impl StoreAdapter {
    pub(super) async fn open(config: &StoreConfig, credentials: &Credentials) -> Result<Self> {
        Ok(Self(match config {
            StoreConfig::Embedded { directory, cache_mib, erasure_purge_delay_s } => {
                let rocks_config =
                    build_rocks_config(directory, *cache_mib, *erasure_purge_delay_s);
                Arc::new(RocksStore::open(rocks_config)?)
            }
            StoreConfig::Replicated { listen, .. } => {
                let replication_config = build_replication_config(config)?;
                Arc::new(ReplicatedStore::start(replication_config, *listen, credentials).await?)
            }
            StoreConfig::Postgres { .. } => {
                Arc::new(PostgresStore::connect(build_postgres_config(config)?).await?)
            }
        }))
    }

    /// Performs `effect` in a task of the current runtime, and passes the result to the machine.
    pub(super) fn start_operation(&self, effect: StoreEffect, handle: &Handle<Coordinator>) {
        let (store, handle) = (self.clone(), handle.clone());
        tokio::spawn(async move {
            let result = store.perform_operation(effect.operation).await;
            handle.apply_update((effect.complete)(result.map_err(|error| error.to_string())));
        });
    }

    /// Tells the machine and the API whether the store is ready, now and after every change.
    pub(super) fn forward_readiness(&self, handle: Handle<Coordinator>, api: nestsig_api::Api) {
        let (store, mut last_state) = (self.0.clone(), None);
        let mut forward_change = move || {
            let is_ready = store.is_ready();
            if last_state.replace(is_ready) != Some(is_ready) {
                handle.apply_update(Box::new(move |machine, _| machine.set_store_ready(is_ready)));
                api.set_store_ready(is_ready);
            }
        };
        forward_change();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
                forward_change();
            }
        });
    }

    pub(super) async fn shut_down(&self) {
        self.0.shutdown().await;
    }

    async fn perform_operation(
        &self,
        operation: StoreOperation,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let convert_entries = |entries: Vec<_>| {
            entries.into_iter().map(|(key, value)| Entry { key, value }).collect()
        };
        match operation {
            StoreOperation::Get { keys, is_linearizable: true } => {
                self.0.get(keys, Consistency::Linearizable).await
            }
            StoreOperation::Get { keys, .. } => self.0.get(keys, Consistency::Local).await,
            StoreOperation::InsertIfAbsent { entries } => {
                self.0.insert_if_absent(convert_entries(entries)).await
            }
            StoreOperation::Erase { entries } => self.0.erase(convert_entries(entries)).await,
        }
    }
}

impl Dependency for StoreAdapter {
    fn get_name(&self) -> &str {
        "record store"
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let counters = self.0.get_metrics();
        let help = "Duration of a durable commit.";
        let buckets = SYNC_DURATION_BOUNDS_SECONDS.into_iter().zip(counters.sync_duration_buckets);
        let metric = Metric::new("store_sync_duration_seconds", help, counters.sync_count as f64);
        metrics.push(metric.with_buckets(counters.sync_duration_sum.as_secs_f64(), buckets));
        let samples = [
            (
                "store_written_records_total",
                "Records written.",
                counters.written_record_count as f64,
            ),
            ("store_failed_syncs_total", "Commits that failed.", counters.failed_sync_count as f64),
            ("store_ready", "1 if the record store accepts operations.", self.0.is_ready().into()),
        ];
        metrics.extend(samples.map(|(name, help, value)| Metric::new(name, help, value)));
    }
}
