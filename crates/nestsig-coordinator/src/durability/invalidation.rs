//! Discards the records that a recovering copy may never have confirmed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nestsig_chain::Closure;
use nestsig_store::{Change, Entry, INTENT_KEY_PREFIX, UNREADABLE_VALUE, Values};

use super::closure::{is_closed, parse_id_time_ms};
use super::intents::{Intent, IntentId, Page, ValueHash, hash_value};
use super::{EXPIRED_VALUE, StoreOperation};

/// The most suspect records in one operation.
const MAX_INVALIDATION_COUNT: usize = 1024;

/// The records that a recovery has discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiscardedRecords {
    /// Their number.
    pub count: usize,
    /// The earliest Unix time in one of their IDs, if one ends in a UUIDv7.
    pub earliest_id_time_ms: Option<u64>,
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
    pub(super) fn finish_operation(
        &mut self,
        values: Values,
        discarded: &mut DiscardedRecords,
    ) -> Option<StoreOperation> {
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
                    let id_times = entries.iter().filter_map(|entry| parse_id_time_ms(&entry.key));
                    discarded.earliest_id_time_ms =
                        id_times.chain(discarded.earliest_id_time_ms).min();
                    discarded.count += entries.len();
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
