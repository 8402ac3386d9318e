//! Runs the product's sweep and its selection of expired records on a simulated coordinator.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::mpsc::{self, TryRecvError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_coordinator::{EXPIRED_VALUE, StoreOperation, StoreResult, select_expired_keys};
use nestsig_store::retention::{ExpiringStore, SelectExpiredKeys, sweep_store};
use nestsig_store::{Change, HORIZON_KEY, Horizon, SCAN_PAGE_KEYS, StoreError, Values};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::cluster::format_address;
use crate::driver::Input;
use crate::process::ProcessId;
use crate::{COORDINATOR, PlantedBug, Simulation};

/// The Unix time at which every simulation starts.
pub(crate) const UNIX_TIME_AT_START: Duration = Duration::from_secs(1_800_000_000);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The store as a sweep sees it: the keys at its start, and operations that pass the rollback detector.
struct SweptStore {
    keys: Vec<Bytes>,
    inputs: mpsc::Sender<Input>,
}

impl SweptStore {
    async fn run_operation(&self, operation: StoreOperation) -> StoreResult {
        let (sender, results) = mpsc::channel();
        drop(self.inputs.send(Input::SubmitStoreOperation(operation, sender)));
        let poll_result = move |_: &mut Context| match results.try_recv() {
            Ok(result) => Poll::Ready(result),
            Err(TryRecvError::Empty) => Poll::Pending,
            Err(TryRecvError::Disconnected) => Poll::Ready(Err(StoreError::ShutDown)),
        };
        poll_fn(poll_result).await
    }
}

#[async_trait]
impl ExpiringStore for SweptStore {
    async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        Ok(self
            .keys
            .iter()
            .filter(|key| **key >= start_key)
            .take(SCAN_PAGE_KEYS)
            .cloned()
            .collect())
    }

    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError> {
        let values = self.run_operation(StoreOperation::Read(keys)).await?.into_iter();
        Ok(values.map(|value| value.filter(|value| value != EXPIRED_VALUE)).collect())
    }

    async fn expire_keys(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        self.run_operation(StoreOperation::Write(Change::Expire { horizon, keys })).await.map(drop)
    }
}

struct Sweep {
    coordinator: ProcessId,
    future: Pin<Box<dyn Future<Output = Result<Duration, StoreError>>>>,
    inputs: mpsc::Receiver<Input>,
}

impl Simulation {
    /// Tells the coordinators the Unix time from now on, and gives later calls IDs that end in a UUIDv7.
    pub fn start_wall_clock(&mut self) {
        self.has_wall_clock = true;
        self.list_coordinators()
            .into_iter()
            .for_each(|id| self.deliver_input(id, Input::SetWallClock(self.origin)));
    }

    pub(crate) fn list_coordinators(&self) -> Vec<ProcessId> {
        let mut ids = self.list_running_processes();
        ids.retain(|id| self.processes[*id].name == COORDINATOR);
        ids
    }

    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        (UNIX_TIME_AT_START + self.now).as_millis() as u64
    }

    /// Returns a new ID that starts with `prefix`.
    pub fn draw_id(&mut self, prefix: &str) -> String {
        let (number, time_ms) = (self.rng.random::<u64>(), self.get_unix_time_ms());
        match self.has_wall_clock {
            true => format!(
                "{prefix}-{:08x}-{:04x}-7000-8000-{:012x}",
                time_ms >> 16,
                time_ms as u16,
                number >> 16
            ),
            false => format!("{prefix}-{number:016x}"),
        }
    }

    /// Lets a random coordinator move the horizon to `period` before now, and delete what has expired.
    pub(crate) fn start_sweep(&mut self, period: Duration) {
        let Some(&coordinator) = self.list_coordinators().choose(&mut self.rng) else { return };
        self.start_sweep_at(coordinator, period)
    }

    /// Lets the coordinator `replica` delete all that can expire.
    pub fn start_full_sweep(&mut self, replica: usize) {
        for coordinator in self.find_processes(&format_address(COORDINATOR, replica)) {
            self.start_sweep_at(coordinator, Duration::ZERO)
        }
    }

    fn start_sweep_at(&mut self, coordinator: ProcessId, period: Duration) {
        let clock_ms = self.get_unix_time_ms();
        let horizon = Horizon { time_ms: clock_ms - period.as_millis() as u64, clock_ms };
        self.checkers.client_history.record_horizon(horizon);
        let (sender, inputs) = mpsc::channel();
        let store = SweptStore { keys: self.list_store_keys(coordinator), inputs: sender };
        let select_keys: SelectExpiredKeys = match self.options.planted_bug {
            Some(PlantedBug::ExpiryOfEveryRecord) => {
                |key, _| Some(vec![Bytes::copy_from_slice(key)])
            }
            _ => |key, get_value| {
                let horizon = Horizon::decode(get_value(&HORIZON_KEY.into())?.as_deref());
                select_expired_keys(key, horizon.time_ms, get_value)
            },
        };
        let future = Box::pin(async move {
            store.expire_keys(horizon, Vec::new()).await?;
            sweep_store(&store, horizon, select_keys).await
        });
        self.poll_sweep(Sweep { coordinator, future, inputs });
    }

    fn poll_sweep(&mut self, mut sweep: Sweep) {
        let poll = sweep.future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        sweep.inputs.try_iter().for_each(|input| self.deliver_input(sweep.coordinator, input));
        match poll {
            Poll::Ready(result) => {
                self.increment_count(format!("sweep completed: {}", result.is_ok()))
            }
            Poll::Pending if self.processes[sweep.coordinator].driver.is_none() => {}
            Poll::Pending => {
                self.schedule_task(POLL_INTERVAL, move |simulation| simulation.poll_sweep(sweep))
            }
        }
    }
}
