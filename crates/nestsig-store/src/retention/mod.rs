//! Expiry of the records whose keys carry their time. See `journal/store-retention.md`.

pub(crate) mod clock;
mod sweep;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::clock::HorizonSchedule;
pub use self::sweep::{SelectExpiredKeys, sweep_store};
use crate::bookmark_check::RecordReader;
use crate::horizon::get_expiry_time_ms;
use crate::reserved::get_unix_time_ms;
use crate::{Consistency, HORIZON_KEY, Horizon, RecordStore, StoreError, StoreGate};

const HORIZON_INTERVAL: Duration = Duration::from_secs(1);
/// Limits sweeps to this fraction of the time, apart from their deletions.
const SWEEP_DUTY_CYCLE: f64 = 0.05;

/// One coordinator's view of a store's horizon.
pub struct Retention {
    store: Arc<dyn RecordStore>,
    /// A generation of the store, and a horizon that it has reached.
    known_horizon: Mutex<(u64, Horizon)>,
    /// The latest time in an ID that a client has used since the last advance of the horizon.
    client_time_ms: AtomicU64,
}

impl Retention {
    /// Creates a view that knows of no horizon yet.
    pub fn new(store: Arc<dyn RecordStore>) -> Self {
        Self { store, known_horizon: Mutex::default(), client_time_ms: AtomicU64::new(0) }
    }

    /// Returns the latest horizon that was read from the store's current generation.
    pub fn get_known_horizon(&self) -> Horizon {
        let (generation, horizon) = *self.known_horizon.lock();
        if generation == self.store.get_generation() { horizon } else { Horizon::default() }
    }

    /// Reads the store's current horizon.
    pub async fn read_horizon(&self) -> Result<Horizon, StoreError> {
        let generation = self.store.get_generation();
        let horizon = Horizon::decode(self.store.read_value(HORIZON_KEY).await?.as_deref());
        *self.known_horizon.lock() = (generation, horizon);
        Ok(horizon)
    }

    /// Takes the times in `keys` as evidence for the retention clock. Only a client's call may have named
    /// them: a key with a coordinator's own time would let a wrong system time confirm itself.
    pub fn record_client_keys(&self, keys: &[Bytes]) {
        let latest_time_ms = keys.iter().filter_map(|key| get_expiry_time_ms(key)).max();
        self.client_time_ms.fetch_max(latest_time_ms.unwrap_or(0), Ordering::Relaxed);
    }

    /// Returns the values of `keys` and a horizon. An absent key that this horizon refuses is absent
    /// for good. After a linearizable read, no other absent key has ever had a record.
    pub async fn get_records(
        &self,
        keys: &[Bytes],
        consistency: Consistency,
    ) -> Result<(Vec<Option<Bytes>>, Horizon), StoreError> {
        // The horizon shares the round trip of the keys, and is looked up after them.
        let needs_horizon = consistency == Consistency::Linearizable
            && keys.iter().any(|key| get_expiry_time_ms(key).is_some());
        let horizon_key = needs_horizon.then(|| Bytes::from_static(HORIZON_KEY));
        let mut values =
            self.store.get(keys.iter().cloned().chain(horizon_key).collect(), consistency).await?;
        let stored_horizon = Horizon::decode(values.pop_if(|_| needs_horizon).flatten().as_deref());
        let horizon = self.get_known_horizon().merge(stored_horizon);
        if list_absent_keys(keys, &values).any(|key| horizon.refuses_key(key)) {
            // The first read may have missed an insert that preceded the horizon's advance.
            values = self.store.get(keys.to_vec(), Consistency::Linearizable).await?;
        }
        Ok((values, horizon))
    }

    /// Keeps the horizon `period` behind the retention clock, and deletes the records that
    /// `select_keys` names. It pauses while `gate` is closed or reaches no child.
    pub async fn expire_records(
        &self,
        period: Duration,
        gate: &StoreGate,
        select_keys: SelectExpiredKeys,
    ) -> Infallible {
        let advance_horizon = async {
            let mut schedule = HorizonSchedule::new(period);
            loop {
                gate.wait_until_open().await;
                if let Err(error) = self.advance_horizon(&mut schedule).await {
                    tracing::warn!(%error, "cannot advance the retention horizon");
                }
                sleep(HORIZON_INTERVAL).await;
            }
        };
        let delete_records = async {
            loop {
                gate.wait_until_open().await;
                let result = sweep_store(&*self.store, self.get_known_horizon(), select_keys).await;
                let search_duration = result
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

    async fn advance_horizon(&self, schedule: &mut HorizonSchedule) -> Result<(), StoreError> {
        let stored = self.read_horizon().await?;
        let evidence_ms = self.client_time_ms.swap(0, Ordering::Relaxed);
        let horizon =
            schedule.compute_horizon(Instant::now(), get_unix_time_ms(), stored, evidence_ms);
        self.store.expire(horizon, Vec::new()).await?;
        self.read_horizon().await.map(drop)
    }
}

fn list_absent_keys<'a>(
    keys: &'a [Bytes],
    values: &'a [Option<Bytes>],
) -> impl Iterator<Item = &'a Bytes> {
    keys.iter().zip(values).filter(|(_, value)| value.is_none()).map(|(key, _)| key)
}
