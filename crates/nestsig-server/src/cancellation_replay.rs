//! Repeats the cancellations in the store's [log](nestsig_coordinator::reservation::cancellation_log) until the
//! signers have confirmed them, whichever coordinator has logged them.
//!
//! A checkpoint ends the repeats on all coordinators, so only one that has every replica of its peers writes it.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::convert::Infallible;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytes::Bytes;
use nestsig_coordinator::reservation::cancellation_log::{
    Cancellation, LogKey, LogRecord, create_checkpoint,
};
use nestsig_coordinator::{Coordinator, StoreOperation, has_nonce_id_ended};
use nestsig_records::records::decode_record;
use nestsig_runtime::Handle;
use nestsig_store::retention::ExpiringStore;
use nestsig_store::{Change, Entry, SCAN_PAGE_KEYS};
use tokio::time::sleep;

use crate::checked_store::CheckedStore;

const MIN_PASS_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass is at least this multiple of the time of its scan, which grows with the number of runs.
const SCAN_PAUSE_FACTOR: u32 = 20;
/// An entry has up to 256 KiB.
const MAX_ENTRIES_PER_CHECKPOINT: usize = 64;
const MAX_IDS_PER_READ: usize = 1024;

pub(crate) struct CancellationReplay {
    store: CheckedStore,
    handle: Handle<Coordinator>,
    /// By run ID, the number of the latest new entry in the previous scan. Concurrent writes can become visible in
    /// any order, so a later one waits for the next scan.
    scanned_numbers: HashMap<u64, u64>,
    /// By run ID, the number of the latest entry whose cancellations the machine has.
    repeated_numbers: HashMap<u64, u64>,
    /// The repeated entries that lack a checkpoint, with the index that the signers must confirm for them.
    unconfirmed: VecDeque<(u64, Vec<LogKey>)>,
    /// Whether a peer had a replica that this coordinator lacked in the previous pass.
    has_lacked_replica: bool,
}

impl CancellationReplay {
    pub(crate) fn new(store: CheckedStore, handle: Handle<Coordinator>) -> Self {
        let (scanned_numbers, repeated_numbers, unconfirmed) = Default::default();
        Self {
            store,
            handle,
            scanned_numbers,
            repeated_numbers,
            unconfirmed,
            has_lacked_replica: false,
        }
    }

    pub(crate) async fn run_passes(mut self) -> Infallible {
        loop {
            let mut pause = MIN_PASS_INTERVAL;
            // The store itself reports why it is not ready.
            if self.store.is_ready() {
                match self.run_pass().await {
                    Ok(scan_duration) => pause = pause.max(scan_duration * SCAN_PAUSE_FACTOR),
                    Err(error) => tracing::debug!(%error, "cannot replay the cancellation log"),
                }
            }
            sleep(pause).await;
        }
    }

    /// Returns the duration of its scan.
    async fn run_pass(&mut self) -> Result<Duration> {
        let has_replicas = self.handle.call_machine(|machine, _| machine.has_replicas_of_peers());
        let lacks_replica = !has_replicas.await.context("the node has stopped")?;
        if std::mem::replace(&mut self.has_lacked_replica, lacks_replica) {
            self.unconfirmed.clear();
            if !lacks_replica {
                // The earlier repeats may have missed a holder.
                self.repeated_numbers.clear();
            }
        }
        let started_at = Instant::now();
        let mut keys = self.list_new_entries().await?;
        let scan_duration = started_at.elapsed();
        keys.reverse();
        let scanned_numbers = keys.iter().map(|key| (key.run_id, key.number)).collect();
        keys.retain(|key| self.scanned_numbers.get(&key.run_id) >= Some(&key.number));
        self.scanned_numbers = scanned_numbers;
        for run in keys.chunk_by(|left, right| left.run_id == right.run_id) {
            for entries in run.chunks(MAX_ENTRIES_PER_CHECKPOINT) {
                self.repeat_entries(entries).await?;
            }
        }
        if !lacks_replica {
            self.write_checkpoints().await?;
        }
        Ok(scan_duration)
    }

    /// Returns the entries that have no checkpoint and were not repeated, each run's latest first.
    async fn list_new_entries(&self) -> Result<Vec<LogKey>> {
        let (mut entries, mut finished_run_id) = (Vec::new(), None);
        let mut start_key = Some(LogKey::encode_run_start(0));
        while let Some(key) = start_key {
            let page = self.store.list_keys(key).await?;
            for key in page.iter().filter_map(|key| LogKey::decode(key)) {
                if !key.is_entry || self.repeated_numbers.get(&key.run_id) >= Some(&key.number) {
                    finished_run_id = Some(key.run_id);
                } else if finished_run_id != Some(key.run_id) {
                    entries.push(key);
                }
            }
            start_key = page.get(SCAN_PAGE_KEYS - 1).and_then(|last_key| {
                match LogKey::decode(last_key)?.run_id {
                    run_id if finished_run_id == Some(run_id) => {
                        run_id.checked_add(1).map(LogKey::encode_run_start)
                    }
                    _ => Some([&last_key[..], &[0]].concat().into()),
                }
            });
        }
        Ok(entries)
    }

    async fn repeat_entries(&mut self, entries: &[LogKey]) -> Result<()> {
        let mut logged = Vec::new();
        let values = self.read_values(entries.iter().map(LogKey::encode).collect()).await?;
        for value in values.into_iter().flatten() {
            if let Ok(LogRecord::Entry(cancellations)) = decode_record(value) {
                logged.extend(cancellations);
            }
        }
        let mut index = 0;
        for cancellations in logged.chunks(MAX_IDS_PER_READ) {
            let ended = self.select_ended(cancellations.to_vec()).await?;
            let repeat = |machine: &mut Coordinator, now| machine.repeat_cancellations(now, ended);
            index = self.handle.call_machine(repeat).await.context("the node has stopped")?;
        }
        self.repeated_numbers.extend(entries.last().map(|key| (key.run_id, key.number)));
        self.unconfirmed.push_back((index, entries.to_vec()));
        Ok(())
    }

    /// Returns those of `undecided` whose nonce IDs have ended.
    async fn select_ended(&self, mut undecided: Vec<Cancellation>) -> Result<Vec<Cancellation>> {
        let (mut ended, mut values) = (Vec::new(), HashMap::<Bytes, Option<Bytes>>::new());
        loop {
            let mut unread_keys = BTreeSet::new();
            undecided.retain(|cancellation| {
                let has_ended = has_nonce_id_ended(&cancellation.nonce_id, &mut |key| {
                    let value = values.get(key).cloned();
                    unread_keys.extend(value.is_none().then(|| key.clone()));
                    value
                });
                ended.extend((has_ended == Some(true)).then(|| cancellation.clone()));
                has_ended.is_none()
            });
            if undecided.is_empty() {
                return Ok(ended);
            }
            let keys = Vec::from_iter(unread_keys);
            values.extend(keys.clone().into_iter().zip(self.read_values(keys).await?));
        }
    }

    async fn write_checkpoints(&mut self) -> Result<()> {
        while let Some(&(index, ref keys)) = self.unconfirmed.front() {
            let is_confirmed = self
                .handle
                .call_machine(move |machine, _| machine.are_cancellations_confirmed(index));
            if is_confirmed.await != Some(true) {
                break;
            }
            let entries = create_checkpoint(keys, UNIX_EPOCH.elapsed()?).into_iter();
            let change = Change::Insert(entries.map(|(key, value)| Entry { key, value }).collect());
            self.store.run_operation(StoreOperation::Write(change)).await?;
            self.unconfirmed.pop_front();
        }
        Ok(())
    }

    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Vec<Option<Bytes>>> {
        Ok(self.store.run_operation(StoreOperation::Read(keys)).await?)
    }
}
