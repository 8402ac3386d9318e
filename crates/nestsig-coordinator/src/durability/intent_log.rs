//! Writes, acknowledges and deletes [write intents](super::intents). See `journal/store-write-intents.md`.
//!
//! An intent has a higher key than those that it acknowledges, and a deletion takes the lowest keys of one scan.
//! So no state of the store has an intent without the acknowledgement that it once had.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nestsig_chain::Checkpoint;
use nestsig_store::{Change, Horizon, INTENT_KEY_PREFIX, SCAN_PAGE_KEYS, Values};

use super::StoreOperation;
use super::closure::parse_client_id;
use super::intents::{
    Intent, IntentId, MAX_ACKNOWLEDGEMENT_COUNT, Page, encode_intent_key, hash_value,
};

/// While the store changes, it is searched this often for the intents of stopped and idle coordinators.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);

/// An intent that this coordinator has sent to the store.
pub(super) struct SentIntent {
    id: IntentId,
    acknowledged_ids: Vec<IntentId>,
}

/// The operation of an [`IntentLog`] that is in progress. A read confirms the intents of a page.
enum LogStep {
    SearchScan,
    SearchRead(Page),
    DeletionScan,
    DeletionRead(Page),
    Delete,
}

/// The intents of a store that serves calls. It has one operation in progress, whose result witnesses check.
pub(super) struct IntentLog {
    seed: [u8; 32],
    intent_count: u64,
    /// This process's confirmed intents. Each new one acknowledges them, until one of those is confirmed.
    own_ids: BTreeSet<IntentId>,
    /// The same for the confirmed intents that the last search has found without an acknowledgement.
    found_ids: BTreeSet<IntentId>,
    /// The intents of the last scan, and this process's later ones.
    stored_count: usize,
    /// A deletion only follows an insertion, so an idle or full store gets no write.
    is_deletion_due: bool,
    /// When the last search began, and the store's commit count at that time.
    last_search: Option<(Instant, u64)>,
    step: Option<LogStep>,
}

impl IntentLog {
    pub(super) fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            intent_count: 0,
            own_ids: BTreeSet::new(),
            found_ids: BTreeSet::new(),
            stored_count: 0,
            is_deletion_due: false,
            last_search: None,
            step: None,
        }
    }

    /// Prepends an intent to `change` if that needs one. `confirmed` is the latest confirmed checkpoint.
    pub(super) fn prepend_intent(
        &mut self,
        change: &mut Change,
        confirmed: &Checkpoint,
    ) -> Option<SentIntent> {
        let Change::Insert(entries) = change else { return None };
        let listed = entries.iter().filter(|entry| parse_client_id(&entry.key).is_some());
        let records =
            Vec::from_iter(listed.map(|entry| (entry.key.clone(), hash_value(&entry.value))));
        if records.is_empty() {
            return None;
        }
        let unacknowledged_ids = self.own_ids.iter().chain(&self.found_ids).copied();
        let acknowledged_ids = unacknowledged_ids.take(MAX_ACKNOWLEDGEMENT_COUNT).collect();
        let intent = Intent { records, acknowledged_ids };
        self.intent_count += 1;
        let nonce = [&self.seed[..], &self.intent_count.to_be_bytes()].concat();
        let (id, entry) = intent.encode_entry(confirmed, &nonce);
        entries.insert(0, entry);
        Some(SentIntent { id, acknowledged_ids: intent.acknowledged_ids })
    }

    /// Takes the intent of each run of an insertion that a quorum has confirmed.
    pub(super) fn confirm_insertion(&mut self, intents: Vec<SentIntent>) {
        // An earlier run may not have reached this store.
        for id in intents.last().iter().flat_map(|intent| &intent.acknowledged_ids) {
            self.own_ids.remove(id);
            self.found_ids.remove(id);
        }
        for SentIntent { id, .. } in intents {
            self.own_ids.insert(id);
            self.stored_count += 1;
            self.is_deletion_due |= self.stored_count >= SCAN_PAGE_KEYS;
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
        let is_search_due = (self.last_search)
            .is_none_or(|(time, count)| count != commit_count && now >= time + SCAN_INTERVAL);
        if is_search_due {
            self.found_ids.clear();
            (self.last_search, self.step) = (Some((now, commit_count)), Some(LogStep::SearchScan));
        } else if std::mem::take(&mut self.is_deletion_due) {
            self.step = Some(LogStep::DeletionScan);
        } else {
            return None;
        }
        self.stored_count = 0;
        Some(StoreOperation::Scan(INTENT_KEY_PREFIX.into()))
    }

    /// Takes the result of its operation, or `None` after a failure, and returns the operation that follows.
    pub(super) fn finish_operation(&mut self, values: Option<Values>) -> Option<StoreOperation> {
        let step = self.step.take()?;
        let Some(values) = values else {
            (self.stored_count, self.is_deletion_due) = (0, false);
            return None;
        };
        let (operation, next_step) = match step {
            LogStep::SearchScan => {
                let page = self.count_page(&values);
                (!page.ids.is_empty()).then(|| (page.create_read(), LogStep::SearchRead(page)))?
            }
            LogStep::SearchRead(page) => {
                self.record_found_intents(page.ids, values);
                (StoreOperation::Scan(page.next_key?), LogStep::SearchScan)
            }
            LogStep::DeletionScan => {
                let page = self.count_page(&values);
                let is_full = page.next_key.is_some();
                is_full.then(|| (page.create_read(), LogStep::DeletionRead(page)))?
            }
            LogStep::DeletionRead(page) => {
                let stored = page.ids.iter().zip(values).filter(|(_, value)| value.is_some());
                let keys = Vec::from_iter(stored.map(|(id, _)| encode_intent_key(id)));
                let keys = Some(keys).filter(|keys| !keys.is_empty())?;
                let deletion = Change::Expire { horizon: Horizon::default(), keys };
                (StoreOperation::Write(deletion), LogStep::Delete)
            }
            LogStep::Delete => return None,
        };
        self.step = Some(next_step);
        Some(operation)
    }

    fn count_page(&mut self, keys: &Values) -> Page {
        let page = Page::parse_keys(keys);
        self.stored_count += page.ids.len();
        page
    }

    /// `ids` ascend, so an acknowledgement counts only if it will be deleted after its intent. Those of release
    /// ceed05a4 have random keys.
    fn record_found_intents(&mut self, ids: Vec<IntentId>, values: Values) {
        for (id, value) in ids.into_iter().zip(values) {
            let Some(value) = value else { continue };
            for intent in Intent::decode_value(value).iter() {
                intent.acknowledged_ids.iter().for_each(|id| _ = self.found_ids.remove(id));
            }
            self.found_ids.extend(Some(id).filter(|id| !self.own_ids.contains(id)));
        }
    }
}
