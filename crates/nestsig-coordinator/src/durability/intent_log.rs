//! Writes, acknowledges and deletes [write intents](super::intents). See `journal/store-write-intents.md`.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use nestsig_store::{Change, Horizon, INTENT_KEY_PREFIX, Values};

use super::StoreOperation;
use super::closure::parse_client_id;
use super::intents::{Intent, IntentId, Page, encode_intent_key, hash_value};

/// This many confirmed intents are worth a commit that deletes them.
const DELETION_BATCH_SIZE: usize = 1024;
/// Further confirmed intents wait for a later scan.
const MAX_CONFIRMED_COUNT: usize = 16 * DELETION_BATCH_SIZE;
/// With the longest IDs of a full batch, an intent stays below the limit of a value.
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 1024;
/// While the store changes, it is searched this often for the intents of stopped and idle coordinators.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);

/// An intent that this coordinator has sent to the store.
#[derive(Clone, Copy)]
pub(super) struct SentIntent {
    id: IntentId,
    /// What [`IntentLog::acknowledged_count`] reaches once it is confirmed.
    acknowledged_count: usize,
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
    /// The confirmed intents that each new one acknowledges, until one of those is confirmed.
    unacknowledged_ids: VecDeque<IntentId>,
    /// The number of IDs that have left `unacknowledged_ids`.
    acknowledged_count: usize,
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
            unacknowledged_ids: VecDeque::new(),
            acknowledged_count: 0,
            is_deletion_due: false,
            last_scan: None,
            step: None,
        }
    }

    /// Prepends an intent to `change` if that needs one.
    pub(super) fn prepend_intent(&mut self, change: &mut Change) -> Option<SentIntent> {
        let Change::Insert(entries) = change else { return None };
        let listed = entries.iter().filter(|entry| parse_client_id(&entry.key).is_some());
        let records =
            Vec::from_iter(listed.map(|entry| (entry.key.clone(), hash_value(&entry.value))));
        if records.is_empty() {
            return None;
        }
        let acknowledged_ids =
            Vec::from_iter(self.unacknowledged_ids.iter().take(MAX_ACKNOWLEDGEMENT_COUNT).copied());
        let acknowledged_count = self.acknowledged_count + acknowledged_ids.len();
        let intent = Intent { records, acknowledged_ids };
        self.intent_count += 1;
        let (id, entry) =
            intent.encode_entry(&[&self.seed[..], &self.intent_count.to_be_bytes()].concat());
        entries.insert(0, entry);
        Some(SentIntent { id, acknowledged_count })
    }

    /// Takes the intents of an insertion that a quorum has confirmed.
    pub(super) fn confirm_insertion(&mut self, intents: impl Iterator<Item = SentIntent>) {
        for SentIntent { id, acknowledged_count } in intents {
            self.remove_unacknowledged(acknowledged_count.saturating_sub(self.acknowledged_count));
            self.confirm_intent(id);
            self.is_deletion_due |= self.confirmed_ids.len() >= DELETION_BATCH_SIZE;
        }
    }

    fn remove_unacknowledged(&mut self, count: usize) {
        self.acknowledged_count += self.unacknowledged_ids.drain(..count).len();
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
            self.remove_unacknowledged(excess_count);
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
