//! Expiry of the records whose keys carry their time. See `journal/store-retention.md`.

mod clock;
mod sweep;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::clock::get_unix_time_ms;
use self::clock::{HorizonSchedule, RecordClock};
pub use self::sweep::{SelectExpiredKeys, sweep_store};
use crate::horizon::split_timed_key;
use crate::{HORIZON_KEY, Horizon, StoreError, Values};

const HORIZON_INTERVAL: Duration = Duration::from_secs(1);
/// Limits sweeps to this fraction of the time, apart from their deletions.
const SWEEP_DUTY_CYCLE: f64 = 0.05;
/// Limits the pause between sweeps to this fraction of the retention period, and so the store's excess size.
const MAX_PAUSE_FRACTION: f64 = 0.1;
/// A standby sweeps only up to a horizon of this age, which leaves it nothing unless the other sweeper has failed.
const STANDBY_DELAY: Duration = Duration::from_secs(60);

/// What retention needs of a store.
#[async_trait]
pub trait ExpiringStore: Sync {
    /// Performs [`RecordStore::scan_readable_keys`](crate::RecordStore::scan_readable_keys).
    async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError>;

    /// Reads `keys` linearizably, from one snapshot.
    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError>;

    /// Applies [`Change::Expire`](crate::Change::Expire).
    async fn expire_keys(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError>;
}

/// One coordinator's share in advancing a store's horizon.
#[derive(Default)]
pub struct Retention {
    record_clock: Mutex<RecordClock>,
    /// The horizon of the latest complete sweep.
    swept_time_ms: AtomicU64,
    /// The latest time in an ID that a client has used since the last advance of the horizon.
    client_time_ms: AtomicU64,
}

impl Retention {
    /// Returns the time by which to date a record, given the `stored` horizon. It is the system time,
    /// unless that is so early that the record would expire before its period.
    pub fn read_record_time(&self, stored: Horizon) -> Duration {
        let min_time_ms = self.record_clock.lock().read_min_time_ms(Instant::now(), stored);
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().max(Duration::from_millis(min_time_ms))
    }

    /// Returns the Unix time before which this coordinator has left no expired record.
    pub fn get_swept_time(&self) -> Duration {
        Duration::from_millis(self.swept_time_ms.load(Ordering::Relaxed))
    }

    /// Takes the times in the `ids` of clients' calls as evidence for the retention clock.
    pub fn record_client_ids<'a>(&self, ids: impl Iterator<Item = &'a str>) {
        let times = ids.filter_map(|id| split_timed_key(id.as_bytes())).map(|(_, time_ms)| time_ms);
        self.client_time_ms.fetch_max(times.max().unwrap_or(0), Ordering::Relaxed);
    }

    /// Keeps the horizon `period` behind the retention clock, and deletes the records that `select_keys`
    /// names. `wait_for_store` returns once the store accepts writes. While this coordinator `is_standby`,
    /// another one is expected to delete them.
    pub async fn expire_records<Wait: Future<Output = ()>>(
        &self,
        store: &dyn ExpiringStore,
        period: Duration,
        wait_for_store: impl Fn() -> Wait,
        is_standby: impl Fn() -> bool,
        select_keys: SelectExpiredKeys,
    ) -> Infallible {
        self.record_clock.lock().set_period(period);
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
                let sweep = async {
                    let (horizon, read_at) = (read_horizon(store).await?, Instant::now());
                    while is_standby() && read_at.elapsed() < STANDBY_DELAY {
                        sleep(HORIZON_INTERVAL).await;
                    }
                    let result = sweep_store(store, horizon, select_keys).await;
                    result.inspect(|_| self.swept_time_ms.store(horizon.time_ms, Ordering::Relaxed))
                };
                let search_duration = (sweep.await)
                    .inspect_err(|error| tracing::warn!(%error, "cannot delete expired records"))
                    .unwrap_or_default();
                let pause = search_duration.div_f64(SWEEP_DUTY_CYCLE);
                sleep(pause.min(period.mul_f64(MAX_PAUSE_FRACTION)).max(HORIZON_INTERVAL)).await;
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use uuid::Uuid;

    use super::*;
    use crate::SCAN_PAGE_KEYS;

    const KEY_COUNT: u64 = 100_000;
    const HORIZON: Horizon = Horizon { time_ms: KEY_COUNT + 1, clock_ms: 2 * KEY_COUNT };
    const SCAN_DURATION: Duration = Duration::from_millis(1);
    const OPERATION_DURATION: Duration = Duration::from_millis(10);

    /// Expired keys behind operations that take time.
    struct SlowStore(Mutex<BTreeSet<Bytes>>);

    #[async_trait]
    impl ExpiringStore for SlowStore {
        async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
            sleep(SCAN_DURATION).await;
            Ok(self.0.lock().range(start_key..).take(SCAN_PAGE_KEYS).cloned().collect())
        }

        async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError> {
            sleep(OPERATION_DURATION).await;
            Ok(vec![Some(HORIZON.encode()); keys.len()])
        }

        async fn expire_keys(&self, _: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
            sleep(OPERATION_DURATION).await;
            keys.iter().for_each(|key| _ = self.0.lock().remove(key));
            Ok(())
        }
    }

    fn format_key(prefix: char, time_ms: u64) -> Bytes {
        format!("{prefix}{}", Uuid::from_u64_pair((time_ms << 16) | 0x7000, 1 << 63)).into()
    }

    /// Each key under `c` goes with the key under `r` that has its ID.
    const SELECT_PAIR: SelectExpiredKeys = |key, get_value| {
        let keys = [b'r', b'c'].map(|prefix| Bytes::from([&[prefix], &key[1..]].concat()));
        get_value(&keys[0])?;
        get_value(&keys[1])?;
        Some(if key[0] == b'r' { keys.into() } else { Vec::new() })
    };

    #[tokio::test(start_paused = true)]
    async fn backlog_of_pairs_does_not_prolong_the_pause() {
        let keys =
            (0..KEY_COUNT).flat_map(|time| ['c', 'r'].map(|prefix| format_key(prefix, time)));
        let store = SlowStore(Mutex::new(keys.collect()));
        let search_duration = sweep_store(&store, HORIZON, SELECT_PAIR).await.unwrap();
        assert!(store.0.lock().is_empty());
        assert!(search_duration < OPERATION_DURATION, "{search_duration:?}");
    }

    /// Every value is the number of the read that returns it.
    struct ChangingStore(AtomicU64);

    #[async_trait]
    impl ExpiringStore for ChangingStore {
        async fn list_keys(&self, _: Bytes) -> Result<Vec<Bytes>, StoreError> {
            Ok(vec![format_key('r', 1)])
        }

        async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError> {
            let value = self.0.fetch_add(1, Ordering::Relaxed).to_string();
            Ok(vec![Some(value.into()); keys.len()])
        }

        async fn expire_keys(&self, _: Horizon, _: Vec<Bytes>) -> Result<(), StoreError> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn sweep_decides_from_one_snapshot() {
        let store = ChangingStore(AtomicU64::default());
        let select_keys: SelectExpiredKeys = |_, get_value| {
            assert_eq!(get_value(&"first".into())?, get_value(&"second".into())?);
            Some(Vec::new())
        };
        sweep_store(&store, HORIZON, select_keys).await.unwrap();
        assert_eq!(store.0.into_inner(), 2);
    }

    /// Adds [`KEY_COUNT`] expired keys `round_count` times, and returns the time until none is left.
    async fn measure_deletion(is_standby: bool, round_count: usize) -> Duration {
        let (store, retention) = (SlowStore(Mutex::default()), Retention::default());
        let select_keys: SelectExpiredKeys = |key, get_value| {
            let key = Bytes::copy_from_slice(key);
            get_value(&key).map(|_| vec![key])
        };
        let add_keys = async {
            for _ in 0..round_count {
                store.0.lock().extend((0..KEY_COUNT).map(|time| format_key('s', time)));
                while !store.0.lock().is_empty() {
                    sleep(OPERATION_DURATION).await;
                }
            }
        };
        let (start_time, period) = (Instant::now(), Duration::from_secs(1));
        tokio::select! {
            biased;
            () = add_keys => start_time.elapsed(),
            never = retention.expire_records(&store, period, async || (), || is_standby, select_keys) => match never {},
        }
    }

    #[tokio::test(start_paused = true)]
    async fn sweeps_overlap_their_operations_and_do_not_pause_for_their_deletions() {
        let duration = measure_deletion(false, 2).await;
        assert!(duration < Duration::from_secs(5), "{duration:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn standby_deletes_only_what_is_left_after_its_delay() {
        let duration = measure_deletion(true, 1).await;
        assert!((STANDBY_DELAY..STANDBY_DELAY + Duration::from_secs(5)).contains(&duration));
    }
}
