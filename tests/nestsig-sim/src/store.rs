//! A model of the record store with every fault that the `RecordStore` contract allows.
//!
//! With one coordinator it stands for the embedded store, and with several for the replicated one.
//! Consensus itself is not modelled: `nestsig-raft` has its own seeded test.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nestsig_records::records::{StoredRecord, decode_record, encode_key};
use nestsig_store::testing::MemoryStore;
use nestsig_store::{Change, Request, Response, StoreError, Write, is_system_key};
use rand::RngExt;

use crate::cluster::format_address;
use crate::driver::Input;
use crate::process::ProcessId;
use crate::{COORDINATOR, PlantedBug, Simulation};

type StoreResult = Result<Response, StoreError>;

const MAX_ELECTION_DURATION: Duration = Duration::from_millis(800);
const MAX_REPLICATION_LAG: Duration = Duration::from_millis(30);

/// A fault of the record store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// Operations stall during an election. Those in flight are lost, or applied and then repeated.
    LeaderChange,
    /// Writes fail and have no effect.
    FullDisk,
    /// Writes fail, and some of their entries are durable nevertheless.
    FailedSyncs,
    /// Writes are durable, but report an error.
    LostAcknowledgements,
    /// Operations take up to 3 s.
    SlowDisk,
    /// Writes and linearizable reads wait until the fault ends, as without a quorum.
    Outage,
}

impl StoreFault {
    pub(crate) const ALL: [Self; 6] = [
        Self::LeaderChange,
        Self::FullDisk,
        Self::FailedSyncs,
        Self::LostAcknowledgements,
        Self::SlowDisk,
        Self::Outage,
    ];
}

#[derive(Default)]
pub(crate) struct StoreModel {
    current: MemoryStore,
    /// Once a copy exists, it has every store, and `current` and `versions` are no longer used.
    copies: Vec<MemoryStore>,
    /// The copy of each coordinator's replica index, unless that is the first.
    copy_indexes: BTreeMap<usize, usize>,
    /// The copy that serves all local reads, as if a failover followed each of them.
    peeked_copy_index: Option<usize>,
    /// Each value that a key has held, with the time at which it became durable.
    versions: BTreeMap<Bytes, Vec<(Duration, Bytes)>>,
    fault: Option<StoreFault>,
    /// The additional time of each write and linearizable read.
    latency: Duration,
    /// The operations that wait for the end of an outage.
    stalled_operations: Vec<(ProcessId, u64, Request)>,
    term: u64,
    election_ends_at: Duration,
}

impl StoreModel {
    /// Returns the record of `id` that was durable at `time`.
    pub(crate) fn read_record<R: StoredRecord>(&self, id: &str, time: Duration) -> Option<R> {
        self.list_versions(id, time).pop()
    }

    /// Returns each record of `id` that became durable by `time`, oldest first.
    pub(crate) fn list_versions<R: StoredRecord>(&self, id: &str, time: Duration) -> Vec<R> {
        (self.versions.get(&encode_key::<R>(id)).into_iter().flatten())
            .filter(|(durable_at, _)| *durable_at <= time)
            .map(|(_, value)| {
                decode_record(value.clone()).expect("the coordinator wrote a valid record")
            })
            .collect()
    }

    /// Returns when the first record of `id` became durable.
    pub(crate) fn find_creation_time<R: StoredRecord>(&self, id: &str) -> Option<Duration> {
        Some(self.versions.get(&encode_key::<R>(id))?.first()?.0)
    }

    fn read_value(&self, key: &Bytes, time: Duration) -> Option<Bytes> {
        let mut versions = self.versions.get(key)?.iter();
        versions.rfind(|(durable_at, _)| *durable_at <= time).map(|(_, value)| value.clone())
    }

    fn get_copy_index(&self, replica: usize) -> usize {
        self.copy_indexes.get(&replica).copied().unwrap_or(0)
    }

    fn apply_operation(
        &mut self,
        time: Duration,
        replica: usize,
        operation: &Request,
    ) -> StoreResult {
        let copy_index = self.get_copy_index(replica);
        if let Some(copy) = self.copies.get_mut(copy_index) {
            return copy.run_request(operation);
        }
        let result = self.current.run_request(operation);
        if let Request::Write(Write {
            change: Change::Insert(entries) | Change::Erase(entries),
            ..
        }) = operation
        {
            for (key, value) in entries
                .iter()
                .filter_map(|entry| self.current.get_records().get_key_value(&entry.key))
            {
                let versions = self.versions.entry(key.clone()).or_default();
                if versions.last().is_none_or(|(_, last)| last != value) {
                    versions.push((time, value.clone()));
                }
            }
        }
        result
    }
}

impl Simulation {
    /// Replaces the store's fault. A leader change ends by itself.
    pub fn set_store_fault(&mut self, fault: Option<StoreFault>) {
        self.print_trace(|| format!("store fault {fault:?}"));
        self.store.fault = fault;
        self.checkers.store_faults.set_active(self.now, fault.is_some());
        self.checkers.slow_disks.set_active(self.now, fault == Some(StoreFault::SlowDisk));
        if let Some(fault) = fault {
            self.increment_count(format!("fault {fault:?}"));
        }
        if fault == Some(StoreFault::LeaderChange) {
            self.store.term += 1;
            self.store.election_ends_at = self.now + self.draw_delay(MAX_ELECTION_DURATION);
        }
        for (id, serial_number, operation) in std::mem::take(&mut self.store.stalled_operations) {
            self.start_store_operation(id, serial_number, operation);
        }
    }

    /// Returns whether `id` has a durable record of type `R`.
    pub fn has_record<R: StoredRecord>(&self, id: &str) -> bool {
        self.read_record::<R>(id).is_some()
    }

    /// Returns the record `id` that the store has now.
    pub fn read_record<R: StoredRecord>(&self, id: &str) -> Option<R> {
        self.store.read_record(id, self.now)
    }

    /// Adds `latency` to each write and linearizable read, as on a distant store.
    pub fn set_store_latency(&mut self, latency: Duration) {
        self.store.latency = latency;
    }

    /// Makes the local reads of the coordinator `replica` this much older, until its faults are cleared.
    pub fn set_replication_lag(&mut self, replica: usize, lag: Duration) {
        for id in self.find_processes(&format_address(COORDINATOR, replica)) {
            self.processes[id].faults.replication_lag = lag;
        }
    }

    /// Serves all local reads from the copy `copy_index`, and no other operation.
    pub fn set_peeked_store(&mut self, copy_index: Option<usize>) {
        self.store.peeked_copy_index = copy_index;
    }

    /// Returns the index of a new copy of the store of the coordinator `replica`. The original has index 0.
    pub fn copy_store(&mut self, replica: usize) -> usize {
        let store = &mut self.store;
        if store.copies.is_empty() {
            store.copies.push(store.current.clone());
        }
        store.copies.push(store.copies[store.get_copy_index(replica)].clone());
        store.copies.len() - 1
    }

    pub(crate) fn count_store_copies(&self) -> usize {
        self.store.copies.len()
    }

    /// Passes the later operations of the coordinator `replica` to the copy `copy_index`, without notice.
    pub fn switch_store(&mut self, replica: usize, copy_index: usize) {
        self.print_trace(|| format!("coordinator {replica} uses store {copy_index}"));
        self.store.copy_indexes.insert(replica, copy_index);
    }

    pub(crate) fn list_store_keys(&self, id: ProcessId) -> Vec<Bytes> {
        let copy = self.store.copies.get(self.store.get_copy_index(self.processes[id].replica));
        copy.unwrap_or(&self.store.current).get_records().keys().cloned().collect()
    }

    /// Returns whether both coordinators reach the same store.
    pub(crate) fn can_exchange_statuses(&self, first: ProcessId, second: ProcessId) -> bool {
        let [first, second] =
            [first, second].map(|id| self.store.get_copy_index(self.processes[id].replica));
        first == second && self.store.fault != Some(StoreFault::Outage)
    }

    pub(crate) fn start_store_operation(
        &mut self,
        id: ProcessId,
        serial_number: u64,
        operation: Request,
    ) {
        if self.members.is_some() {
            return self.start_member_request(id, serial_number, operation);
        }
        let replica = self.processes[id].replica;
        if matches!(operation, Request::Scan(_)) {
            let input = Input::FinishStoreOperation(
                serial_number,
                self.store.apply_operation(self.now, replica, &operation),
            );
            return self.schedule_task(self.timing.network, move |simulation| {
                simulation.deliver_input(id, input)
            });
        }
        if matches!(operation, Request::Get(_)) && !self.store.copies.is_empty() {
            // A failover can fall between this read and the next operation.
            let copy_index = match self.rng.random_ratio(1, 8) {
                true => self.rng.random_range(0..self.store.copies.len()),
                false => self.store.get_copy_index(replica),
            };
            let copy_index = self.store.peeked_copy_index.unwrap_or(copy_index);
            let result = self.store.copies[copy_index].run_request(&operation);
            return self.finish_store_operation(id, serial_number, result);
        }
        if let Request::Get(keys) = &operation {
            let lag = match self.cluster.spec.count_replicas(COORDINATOR) {
                1 => Duration::ZERO,
                _ => {
                    self.draw_delay(MAX_REPLICATION_LAG) + self.processes[id].faults.replication_lag
                }
            };
            let time = self.now.saturating_sub(lag);
            let values = keys.iter().map(|key| self.store.read_value(key, time)).collect();
            return self.finish_store_operation(id, serial_number, Ok(Response::Values(values)));
        }
        if self.store.fault == Some(StoreFault::Outage) {
            return self.store.stalled_operations.push((id, serial_number, operation));
        }
        let delay = self.store.election_ends_at.saturating_sub(self.now)
            + self.store.latency
            + self.draw_store_delay(self.timing.sync);
        if self.options.planted_bug == Some(PlantedBug::ReplyBeforeSync) {
            let result = self.store.apply_operation(self.now + delay, replica, &operation);
            return self.finish_store_operation(id, serial_number, result);
        }
        let term = self.store.term;
        self.schedule_task(delay, move |simulation| {
            if simulation.store.term == term && simulation.processes[id].driver.is_some() {
                let result = simulation.commit_operation(replica, operation);
                return simulation.finish_store_operation(id, serial_number, result);
            }
            simulation.apply_partially(replica, operation.clone());
            if simulation.processes[id].driver.is_some() {
                simulation.start_store_operation(id, serial_number, operation);
            }
        });
    }

    fn commit_operation(&mut self, replica: usize, operation: Request) -> StoreResult {
        let fault = self.store.fault.filter(|_| matches!(operation, Request::Write(_)));
        match fault {
            Some(StoreFault::FullDisk) => {}
            Some(StoreFault::FailedSyncs) => self.apply_partially(replica, operation),
            Some(StoreFault::LostAcknowledgements) => {
                drop(self.store.apply_operation(self.now, replica, &operation))
            }
            _ => return self.store.apply_operation(self.now, replica, &operation),
        }
        Err(StoreError::Unavailable(format!("simulated fault: {fault:?}")))
    }

    /// Keeps a random subset of an unsynced write's entries, and the write intent that precedes them.
    fn apply_partially(&mut self, replica: usize, mut operation: Request) {
        if let Request::Write(Write {
            change: Change::Insert(entries) | Change::Erase(entries),
            ..
        }) = &mut operation
        {
            entries.retain(|entry| is_system_key(&entry.key) || self.rng.random());
        }
        drop(self.store.apply_operation(self.now, replica, &operation));
    }

    fn finish_store_operation(&mut self, id: ProcessId, serial_number: u64, result: StoreResult) {
        let delay = self.draw_store_delay(self.timing.network);
        let input = Input::FinishStoreOperation(serial_number, result);
        self.schedule_task(delay, move |simulation| simulation.deliver_input(id, input));
    }

    fn draw_store_delay(&mut self, usual_maximum: Duration) -> Duration {
        let is_slow = self.store.fault == Some(StoreFault::SlowDisk) && self.rng.random_ratio(1, 3);
        self.draw_delay(if is_slow { Duration::from_millis(1500) } else { usual_maximum })
    }
}
