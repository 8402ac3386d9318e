//! Expiry of the records whose keys carry their time. See `journal/store-retention.md`.

mod clock;
mod sweep;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::{Instant, sleep};

use self::clock::HorizonSchedule;
pub use self::clock::get_unix_time_ms;
pub use self::sweep::{SelectExpiredKeys, sweep_store};
use crate::horizon::split_timed_key;
use crate::{HORIZON_KEY, Horizon, StoreError, Values};

const HORIZON_INTERVAL: Duration = Duration::from_secs(1);
/// Limits sweeps to this fraction of the time, apart from their deletions.
const SWEEP_DUTY_CYCLE: f64 = 0.05;

/// What retention needs of a store.
#[async_trait]
pub trait ExpiringStore: Sync {
    /// Performs [`RecordStore::scan_readable_keys`](crate::RecordStore::scan_readable_keys).
    async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError>;

    /// Reads `keys` linearizably.
    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError>;

    /// Applies [`Change::Expire`](crate::Change::Expire).
    async fn expire_keys(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError>;
}

/// One coordinator's share in advancing a store's horizon.
#[derive(Default)]
pub struct Retention {
    /// The latest time in an ID that a client has used since the last advance of the horizon.
    client_time_ms: AtomicU64,
}

impl Retention {
    /// Takes the times in the `ids` of clients' calls as evidence for the retention clock.
    pub fn record_client_ids<'a>(&self, ids: impl Iterator<Item = &'a str>) {
        let times = ids.filter_map(|id| split_timed_key(id.as_bytes())).map(|(_, time_ms)| time_ms);
        self.client_time_ms.fetch_max(times.max().unwrap_or(0), Ordering::Relaxed);
    }

    /// Keeps the horizon `period` behind the retention clock, and deletes the records that `select_keys`
    /// names. `wait_for_store` returns once the store accepts writes.
    pub async fn expire_records<Wait: Future<Output = ()>>(
        &self,
        store: &dyn ExpiringStore,
        period: Duration,
        wait_for_store: impl Fn() -> Wait,
        select_keys: SelectExpiredKeys,
    ) -> Infallible {
        let advance_horizon = async {
            let mut schedule = HorizonSchedule::new(period);
            loop {
                wait_for_store().await;
                if let Err(error) = self.advance_horizon(store, &mut schedule).await {
                    tracing::warn!(%error, "cannot advance the retention horizon");
                }
                sleep(HORIZON_INTERVAL).await;
            }
        };
        let delete_records = async {
            loop {
                wait_for_store().await;
                let sweep =
                    async { sweep_store(store, read_horizon(store).await?, select_keys).await };
                let search_duration = (sweep.await)
                    .inspect_err(|error| tracing::warn!(%error, "cannot delete expired records"))
                    .unwrap_or_default();
                sleep(search_duration.div_f64(SWEEP_DUTY_CYCLE).max(HORIZON_INTERVAL)).await;
            }
        };
        tokio::select! {
            never = advance_horizon => never,
            never = delete_records => never,
        }
    }

    async fn advance_horizon(
        &self,
        store: &dyn ExpiringStore,
        schedule: &mut HorizonSchedule,
    ) -> Result<(), StoreError> {
        let stored = read_horizon(store).await?;
        let evidence_ms = self.client_time_ms.swap(0, Ordering::Relaxed);
        let horizon =
            schedule.compute_horizon(Instant::now(), get_unix_time_ms(), stored, evidence_ms);
        store.expire_keys(horizon, Vec::new()).await
    }
}

async fn read_horizon(store: &dyn ExpiringStore) -> Result<Horizon, StoreError> {
    let value = store.read_values(vec![HORIZON_KEY.into()]).await?.pop().flatten();
    Ok(Horizon::decode(value.as_deref()))
}
