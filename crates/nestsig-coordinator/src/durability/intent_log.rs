//! Writes, acknowledges and deletes [write intents](super::intents), and invalidates the records of a fork.
//!
//! See `journal/store-write-intents.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_chain::Closure;
use nestsig_store::{
    Change, Entry, Horizon, INTENT_KEY_PREFIX, SCAN_PAGE_KEYS, UNREADABLE_VALUE, Values,
};

use super::closure::{is_closed, parse_client_id};
use super::intents::{
    Intent, IntentId, ValueHash, encode_intent_key, hash_value, parse_intent_key,
};
use super::{EXPIRED_VALUE, StoreOperation};

/// This many confirmed intents are worth a commit that deletes them.
const DELETION_BATCH_SIZE: usize = 1024;
/// Further confirmed intents wait for a later scan.
const MAX_CONFIRMED_COUNT: usize = 16 * DELETION_BATCH_SIZE;
/// With the longest IDs of a full batch, an intent stays below the limit of a value.
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1024;
/// While the store changes, it is searched this often for the intents of stopped and idle coordinators.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// The most suspect records in one operation.
const MAX_INVALIDATION_COUNT: usize = 1024;

/// The keys of one scan.
struct Page {
    ids: Vec<IntentId>,
    next_key: Option<Bytes>,
}

impl Page {
    fn parse_keys(keys: &Values) -> Self {
        let last_key = keys.get(SCAN_PAGE_KEYS - 1).and_then(Option::as_ref);
        Self {
            ids: keys.iter().flatten().filter_map(|key| parse_intent_key(key)).collect(),
            next_key: (last_key.filter(|key| key.starts_with(INTENT_KEY_PREFIX)))
                .map(|key| [key, &[0][..]].concat().into()),
        }
    }

    fn create_read(&self) -> StoreOperation {
        StoreOperation::Read(self.ids.iter().map(encode_intent_key).collect())
    }
}

/// The operation of an [`IntentLog`] that is in progress.
enum LogStep {
    Scan,
    Confirm(Page),
    Delete,
}

/// The intents of a store that serves calls. It has one operation in progress, whose result witnesses check.
pub(super) struct IntentLog {
    seed: [u8; 32],
    intent_count: u64,
    /// The confirmed intents that have yet to be deleted.
    confirmed_ids: BTreeSet<IntentId>,
    /// The confirmed intents that the next one acknowledges.
    unacknowledged_ids: Vec<IntentId>,
    /// A deletion only follows an insertion, so an idle or full store gets no write.
    is_deletion_due: bool,
    /// When the last scan began, and the store's commit count at that time.
    last_scan: Option<(Instant, u64)>,
    step: Option<LogStep>,
}

impl IntentLog {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            intent_count: 0,
            confirmed_ids: BTreeSet::new(),
            unacknowledged_ids: Vec::new(),
            is_deletion_due: false,
            last_scan: None,
            step: None,
        }
    }

    /// Prepends an intent to `change` if that needs one, and returns its ID.
    pub(super) fn prepend_intent(&mut self, change: &mut Change) -> Option<IntentId> {
        let Change::Insert(entries) = change else { return None };
        let listed = entries.iter().filter(|entry| parse_client_id(&entry.key).is_some());
        let records =
            Vec::from_iter(listed.map(|entry| (entry.key.clone(), hash_value(&entry.value))));
        if records.is_empty() {
            return None;
        }
        let first_index = self.unacknowledged_ids.len().saturating_sub(MAX_ACKNOWLEDGEMENT_COUNT);
        let intent =
            Intent { records, acknowledged_ids: self.unacknowledged_ids.split_off(first_index) };
        self.intent_count += 1;
        let (id, entry) =
            intent.encode_entry(&[&self.seed[..], &self.intent_count.to_be_bytes()].concat());
        entries.insert(0, entry);
        Some(id)
    }

    /// Takes the intents of an insertion that a quorum has confirmed.
    pub(super) fn confirm_insertion(&mut self, ids: impl Iterator<Item = IntentId>) {
        for id in ids {
            self.confirm_intent(id);
            self.is_deletion_due |= self.confirmed_ids.len() >= DELETION_BATCH_SIZE;
        }
    }

    fn confirm_intent(&mut self, id: IntentId) {
        if self.confirmed_ids.len() < MAX_CONFIRMED_COUNT {
            self.unacknowledged_ids.extend(self.confirmed_ids.insert(id).then_some(id));
        }
    }

    /// Returns the operation that is due on a store with `commit_count` commits.
    pub(super) fn start_operation(
        &mut self,
        now: Instant,
        commit_count: u64,
    ) -> Option<StoreOperation> {
        if self.step.is_some() {
            return None;
        }
        if std::mem::take(&mut self.is_deletion_due) {
            self.step = Some(LogStep::Delete);
            let excess_count =
                self.unacknowledged_ids.len().saturating_sub(MAX_ACKNOWLEDGEMENT_COUNT);
            self.unacknowledged_ids.drain(..excess_count);
            let keys =
                std::mem::take(&mut self.confirmed_ids).iter().map(encode_intent_key).collect();
            return Some(StoreOperation::Write(Change::Expire {
                horizon: Horizon::default(),
                keys,
            }));
        }
        if (self.last_scan)
            .is_some_and(|(time, count)| count == commit_count || now < time + SCAN_INTERVAL)
        {
            return None;
        }
        (self.last_scan, self.step) = (Some((now, commit_count)), Some(LogStep::Scan));
        Some(StoreOperation::Scan(INTENT_KEY_PREFIX.into()))
    }

    /// Takes the result of its operation, or `None` after a failure, and returns the operation that follows.
    pub(super) fn finish_operation(&mut self, values: Option<Values>) -> Option<StoreOperation> {
        let (step, values) = self.step.take().zip(values)?;
        let next_key = match step {
            LogStep::Delete => None,
            LogStep::Scan => {
                let mut page = Page::parse_keys(&values);
                page.ids.retain(|id| !self.confirmed_ids.contains(id));
                if !page.ids.is_empty() {
                    let read = page.create_read();
                    self.step = Some(LogStep::Confirm(page));
                    return Some(read);
                }
                page.next_key
            }
            LogStep::Confirm(page) => {
                let stored = page.ids.into_iter().zip(values).filter(|(_, value)| value.is_some());
                stored.for_each(|(id, _)| self.confirm_intent(id));
                page.next_key
            }
        }?;
        self.step = Some(LogStep::Scan);
        Some(StoreOperation::Scan(next_key))
    }
}

/// The operation of an [`Invalidation`] that is in progress.
enum InvalidationStep {
    Scan,
    ReadIntents(Page),
    ReadRecords(Vec<(Bytes, ValueHash)>),
    Overwrite,
}

/// Replaces the closed records of a recovering store that it may never have confirmed with [`EXPIRED_VALUE`].
/// Another copy may have answered their IDs with other values.
pub(super) struct Invalidation {
    closure: Closure,
    records_by_intent: BTreeMap<IntentId, Vec<(Bytes, ValueHash)>>,
    acknowledged_ids: BTreeSet<IntentId>,
    suspects: Vec<(Bytes, ValueHash)>,
    step: InvalidationStep,
}

impl Invalidation {
    /// Returns it with its first operation.
    pub(super) fn start(closure: Closure) -> (Self, StoreOperation) {
        let invalidation = Self {
            closure,
            records_by_intent: BTreeMap::new(),
            acknowledged_ids: BTreeSet::new(),
            suspects: Vec::new(),
            step: InvalidationStep::Scan,
        };
        (invalidation, StoreOperation::Scan(INTENT_KEY_PREFIX.into()))
    }

    /// Takes the result of its operation, and returns the next one unless it has ended.
    pub(super) fn finish_operation(&mut self, values: Values) -> Option<StoreOperation> {
        match std::mem::replace(&mut self.step, InvalidationStep::Overwrite) {
            InvalidationStep::Scan => {
                let page = Page::parse_keys(&values);
                let read = page.create_read();
                self.step = InvalidationStep::ReadIntents(page);
                return Some(read);
            }
            InvalidationStep::ReadIntents(page) => {
                for (id, value) in page.ids.into_iter().zip(values) {
                    let Some(Ok(intent)) = value.map(Intent::decode_value) else { continue };
                    self.acknowledged_ids.extend(intent.acknowledged_ids);
                    self.records_by_intent.insert(id, intent.records);
                }
                if let Some(next_key) = page.next_key {
                    self.step = InvalidationStep::Scan;
                    return Some(StoreOperation::Scan(next_key));
                }
                self.select_suspects();
            }
            InvalidationStep::ReadRecords(records) => {
                let entries = Vec::from_iter(records.into_iter().zip(values).filter_map(
                    |((key, hash), value)| {
                        value
                            .is_some_and(|value| {
                                value == UNREADABLE_VALUE || hash_value(&value) == hash
                            })
                            .then(|| Entry::new(key, EXPIRED_VALUE))
                    },
                ));
                if !entries.is_empty() {
                    tracing::warn!(
                        record_count = entries.len(),
                        "discarding the records that this copy may never have confirmed"
                    );
                    return Some(StoreOperation::Write(Change::Erase(entries)));
                }
            }
            InvalidationStep::Overwrite => {}
        }
        let records =
            self.suspects.split_off(self.suspects.len().saturating_sub(MAX_INVALIDATION_COUNT));
        let keys = Vec::from_iter(records.iter().map(|(key, _)| key.clone()));
        self.step = InvalidationStep::ReadRecords(records);
        (!keys.is_empty()).then_some(StoreOperation::Read(keys))
    }

    fn select_suspects(&mut self) {
        self.records_by_intent.retain(|id, _| !self.acknowledged_ids.contains(id));
        let records = std::mem::take(&mut self.records_by_intent).into_values().flatten();
        self.suspects = records.filter(|(key, _)| is_closed(Some(&self.closure), key)).collect();
    }
}
