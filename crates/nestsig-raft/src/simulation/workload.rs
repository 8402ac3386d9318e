//! Competing clients, and the check that their results are linearizable.
//!
//! A key only moves forward through [`Stage`], so a result is correct if it is not behind a result
//! that preceded its call, some call could have caused it, and the key never shows two values.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{Heads, Settings};
use nestsig_store::testing::RecordWrites;
use nestsig_store::{
    Change, Configuration, Consistency, Entry, HORIZON_EXEMPT_KEY_PREFIX, Horizon, Read,
    RecordStore, StoreError, Write,
};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use super::chain_model::ChainModel;
use super::cluster::{RunningMember, RunningMembers};
use super::runtime::{draw_number, sleep_randomly, with_random};
use crate::ReplicatedStore;
use crate::types::{StoreSnapshot, Values};

pub(crate) const TOMBSTONE: Bytes = Bytes::from_static(b"tombstone");
const CALL_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) fn is_tombstone_of(_: &[u8], tombstone: &Bytes, _: &Bytes) -> bool {
    *tombstone == TOMBSTONE
}

/// Returns a UUIDv7 whose time is `key_index`.
pub(crate) fn encode_key(key_index: u64) -> Bytes {
    let prefix = [HORIZON_EXEMPT_KEY_PREFIX, b'r', b's', b's'][key_index as usize % 4] as char;
    format!("{prefix}00000000-{key_index:04x}-7000-8000-000000000000").into()
}

/// Such a key is never erased, and can be inserted again after it has expired.
fn is_exempt(key_index: u64) -> bool {
    encode_key(key_index)[0] == HORIZON_EXEMPT_KEY_PREFIX
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Call {
    Insert,
    Erase,
    Get(Consistency),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Absent,
    Inserted,
    Erased,
    Expired,
}

#[derive(Debug, Default)]
struct KeyHistory {
    /// The latest stage that a result has shown.
    stage: Stage,
    value: Option<Bytes>,
    proposed_values: BTreeSet<Bytes>,
    may_be_erased: bool,
    may_be_deleted: bool,
}

#[derive(Default)]
pub(super) struct Checker {
    keys: BTreeMap<u64, KeyHistory>,
    newest_index: u64,
    proposed_horizon: u64,
    acknowledged_horizon: u64,
    /// The latest heads of a result, as a witness would hold them.
    witnessed: Heads,
    proposed_first_kept: Heads,
    pub(super) insertion_count: usize,
}

impl Checker {
    /// Returns the stage below which the call's result must not be.
    fn begin_call(&mut self, key_index: u64, call: Call, value: &Bytes) -> Stage {
        let key = self.keys.entry(key_index).or_default();
        key.may_be_erased |= call == Call::Erase;
        if call == Call::Insert && (key_index >= self.acknowledged_horizon || is_exempt(key_index))
        {
            key.proposed_values.insert(value.clone());
        }
        if call == Call::Get(Consistency::Local) { Stage::Absent } else { key.stage }
    }

    fn check_result(&mut self, key_index: u64, call: Call, min_stage: Stage, value: Option<Bytes>) {
        let key = self.keys.entry(key_index).or_default();
        if key.may_be_deleted && is_exempt(key_index) {
            return;
        }
        let (stage, is_possible) = match &value {
            Some(value) if *value == TOMBSTONE => (Stage::Erased, key.may_be_erased),
            Some(value) => {
                let is_unique = key.value.get_or_insert_with(|| value.clone()) == value;
                (Stage::Inserted, is_unique && key.proposed_values.contains(value))
            }
            None if call == Call::Insert => {
                let may_be_absent =
                    key.may_be_deleted || matches!(key.stage, Stage::Absent | Stage::Expired);
                (Stage::Expired, key_index < self.proposed_horizon && may_be_absent)
            }
            None if min_stage == Stage::Absent => (Stage::Absent, true),
            None => (Stage::Expired, key.may_be_deleted || min_stage == Stage::Expired),
        };
        assert!(
            is_possible && stage >= min_stage,
            "wrong result: {call:?} of key {key_index} returned {value:?} after {min_stage:?}; {key:?}"
        );
        key.stage = key.stage.max(stage);
        if call == Call::Insert {
            self.newest_index = self.newest_index.max(key_index);
            self.insertion_count += 1;
        }
    }

    /// Checks that `snapshot` follows `earlier`, unless those heads may have been pruned.
    fn record_snapshot(&mut self, earlier: &Heads, snapshot: &StoreSnapshot) {
        let heads = snapshot.chain.get_heads();
        let is_pruned = !earlier.dominates(&self.proposed_first_kept);
        assert!(
            heads.dominates(earlier) && (is_pruned || snapshot.chain.contains(earlier)),
            "wrong result: the snapshot of {snapshot:?} lacks {earlier:?}"
        );
        if heads.dominates(&self.witnessed) {
            self.witnessed = heads;
        }
    }

    /// Checks `records` like the results of linearizable reads of every key.
    pub(super) fn check_records(&mut self, records: &BTreeMap<Bytes, Bytes>) {
        let stages: Vec<_> = self.keys.iter().map(|(index, key)| (*index, key.stage)).collect();
        for (key_index, stage) in stages {
            let value = records.get(&encode_key(key_index)).cloned();
            self.check_result(key_index, Call::Get(Consistency::Linearizable), stage, value);
        }
    }

    /// Returns the newest acknowledged key that no call has tried to erase or delete.
    fn find_stable_key(&self) -> Option<u64> {
        let is_stable = |key: &KeyHistory| {
            key.stage == Stage::Inserted && !key.may_be_erased && !key.may_be_deleted
        };
        self.keys.iter().rfind(|(_, key)| is_stable(key)).map(|(index, _)| *index)
    }
}

#[derive(Clone)]
pub(super) struct Workload {
    pub(super) running: RunningMembers,
    pub(super) checker: Arc<Mutex<Checker>>,
    pub(super) model: Arc<Mutex<ChainModel>>,
}

impl Workload {
    /// Returns whether the call succeeded within the timeout. A later result is checked too.
    pub(super) async fn check_call(
        &self,
        member: RunningMember,
        key_index: u64,
        call: Call,
    ) -> bool {
        let (workload, RunningMember { process, store }) = (self.clone(), member);
        let task = process.spawn_task(async move {
            let (key, value) = (encode_key(key_index), draw_number(u64::MAX).to_string().into());
            let checker = &workload.checker;
            let min_stage = checker.lock().begin_call(key_index, call, &value);
            let result = workload.execute_call(&store, call, Entry { key, value }).await;
            tracing::debug!(key_index, ?call, ?result);
            result.map(|mut values| {
                checker.lock().check_result(key_index, call, min_stage, values.remove(0))
            })
        });
        matches!(tokio::time::timeout(CALL_TIMEOUT, task).await, Ok(Ok(Ok(()))))
    }

    /// Also checks that the call's snapshot is atomic, and contains every earlier one.
    async fn execute_call(
        &self,
        store: &ReplicatedStore,
        call: Call,
        entry: Entry,
    ) -> Result<Values, StoreError> {
        let (keys, since) = (vec![entry.key.clone()], self.checker.lock().witnessed.clone());
        let write_change =
            |change| store.write_change(Write { since: since.clone(), ..Write::new(change) });
        let snapshot = match call {
            Call::Insert => write_change(Change::Insert(vec![entry])).await?,
            Call::Erase => {
                write_change(Change::Erase(vec![Entry::new(entry.key, TOMBSTONE)])).await?
            }
            Call::Get(Consistency::Local) => return store.get(keys, Consistency::Local).await,
            Call::Get(Consistency::Linearizable) => {
                let witnessed = vec![since.clone()];
                store
                    .read_snapshot(Read { keys: keys.clone(), since: since.clone(), witnessed })
                    .await?
            }
        };
        self.model.lock().check_snapshot(&keys, &snapshot);
        self.checker.lock().record_snapshot(&since, &snapshot);
        Ok(snapshot.values)
    }

    /// Returns whether `member` can read a key that no pending write concerns.
    pub(super) async fn check_stable_key(&self, member: RunningMember) -> bool {
        let key_index = self.checker.lock().find_stable_key().unwrap_or(u16::MAX.into());
        self.check_call(member, key_index, Call::Get(Consistency::Linearizable)).await
    }

    fn choose_member(&self) -> Option<RunningMember> {
        with_random(|random| self.running.lock().values().choose(random).cloned())
    }

    pub(super) async fn run_client(self) {
        loop {
            sleep_randomly(120).await;
            // Clients compete for the newest keys, and revisit older ones with decreasing frequency.
            let age = draw_number(1 << draw_number(7));
            let key_index = (self.checker.lock().newest_index + 2).saturating_sub(age);
            let first_call = match draw_number(8) {
                0 if !is_exempt(key_index) => Call::Erase,
                1 => Call::Get(Consistency::Local),
                _ => Call::Insert,
            };
            // The second member has had no time to learn of the first result.
            for call in [first_call, Call::Get(Consistency::Linearizable)] {
                if let Some(member) = self.choose_member() {
                    self.check_call(member, key_index, call).await;
                }
            }
        }
    }

    /// Checks the snapshots of single members, whether they are current or not.
    pub(super) async fn inspect_members(self) {
        loop {
            sleep_randomly(20).await;
            let Some(RunningMember { process, store }) = self.choose_member() else { continue };
            let Ok((storage, _)) = store.member.get_storage_with_floor() else { continue };
            let newest_index = self.checker.lock().newest_index;
            let keys =
                Vec::from_iter((newest_index.saturating_sub(24)..newest_index + 3).map(encode_key));
            let model = self.model.clone();
            drop(process.spawn_task(async move {
                let read = storage.state_machine.read_snapshot(keys.clone(), Heads::default());
                read.await.inspect(|snapshot| model.lock().check_snapshot(&keys, snapshot)).is_ok()
            }));
        }
    }

    /// Advances the base as coordinators do. Members compete, so some configurations change nothing.
    pub(super) async fn run_pruning(self) {
        loop {
            sleep_randomly(600).await;
            let Some(RunningMember { process, store }) = self.choose_member() else { continue };
            let checker = self.checker.clone();
            drop(process.spawn_task(async move {
                let base = checker.lock().witnessed.clone();
                let expected_settings = store.read_snapshot(Read::default()).await?.settings;
                let first_kept =
                    Settings::from_value(expected_settings.clone().unwrap()).unwrap().base;
                if first_kept.dominates(&checker.lock().proposed_first_kept) {
                    checker.lock().proposed_first_kept = first_kept.clone();
                }
                sleep_randomly(300).await;
                let settings = Settings { base: base.clone(), ..Settings::default() }.to_value();
                let configuration =
                    Configuration { expected_settings, required: base, settings, first_kept };
                store.apply_change(Change::Configure(configuration.into())).await
            }));
        }
    }

    /// Keeps the horizon just behind the newest keys, and deletes some of the keys below it.
    pub(super) async fn run_retention(self) {
        loop {
            sleep_randomly(600).await;
            let Some(RunningMember { process, store }) = self.choose_member() else { continue };
            let mut checker = self.checker.lock();
            let time_ms = checker.newest_index.saturating_sub(draw_number(12));
            let key_indexes: Vec<_> =
                (time_ms.saturating_sub(24)..time_ms).filter(|_| draw_number(4) == 0).collect();
            checker.proposed_horizon = checker.proposed_horizon.max(time_ms);
            for key_index in &key_indexes {
                checker.keys.entry(*key_index).or_default().may_be_deleted = true;
            }
            let checker = self.checker.clone();
            drop(process.spawn_task(async move {
                let keys = key_indexes.iter().copied().map(encode_key).collect();
                if store.expire(Horizon { time_ms, clock_ms: time_ms }, keys).await.is_ok() {
                    let mut checker = checker.lock();
                    checker.acknowledged_horizon = checker.acknowledged_horizon.max(time_ms);
                    for key_index in key_indexes {
                        checker.keys.entry(key_index).or_default().stage = Stage::Expired;
                    }
                }
            }));
        }
    }
}
