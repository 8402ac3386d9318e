//! Frees the quota of every reservation whose cancellation was lost, or never sent.
//!
//! A *pass* pages through the reservations that the tree holds, and cancels each attempt that the store shows
//! can never sign. One starts whenever a cancellation may have been lost, and otherwise periodically. Nothing
//! is stored, so every coordinator runs its own passes, and a crash only restarts one.
//!
//! The absence of a record proves nothing, since a coordinator may still insert it. After a grace period the pass
//! therefore inserts the record of an ID that was released before it was reserved, and the store orders the two.
//!
//! A pass starts when a link opens or closes anywhere in the tree. It closes an unrecorded ID after 10 to 20 minutes of
//! a running coordinator, and a later repeat of that reservation is a `conflict`.
//! `nestsig_reconciled_reservations_total` counts what passes have freed.
//!
//! No pass frees a nonce at or below a node without lists, or one that was reserved under another audit key, store
//! name or store ID. If its holder was unreachable when it ended, the client must release the ID again.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_node::fanout::MergedPage;
use nestsig_records::records::{
    ConsumptionRecord, ReservationRecord, decode_record, encode_key, encode_record,
};
use nestsig_store::{Change, Entry};
use nestsig_wire::listing::{FULL_RANGE, PageEntry};
use nestsig_wire::machine::{Metric, PeerId};
use nestsig_wire::{AttemptId, KeyBytes};

use crate::durability::expiry::has_nonce_id_ended;
use crate::durability::{StoreOperation, StoreResult};

/// The longest time between two passes. It is also how long an ID must be seen without a record before it is
/// closed, which leaves its client time to repeat the reservation after an outage.
pub const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(600);
/// The time that the tree has for one page.
pub(crate) const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A requested pass waits this long, for further links and for the last writes of a stopped peer.
const START_DELAY: Duration = Duration::from_millis(250);
/// Limits a pass to 25,000 reservations per second.
const PAUSE_PER_ENTRY: Duration = Duration::from_micros(40);
/// Limits the rate of pages that have few entries.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(5);
/// The pause after a pass, for each reservation that it has kept. A flapping link then costs 5,000 per second.
const REST_PER_KEPT_ENTRY: Duration = Duration::from_micros(160);
const STORE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that has limited this many pages is left out of the rest of the pass, which it could prolong
/// forever. An honest one would hold millions of reservations.
const MAX_LIMITED_PAGE_COUNT: usize = 8192;
/// The unrecorded attempts that a pass remembers. Further ones wait for a later pass.
const MAX_UNRECORDED_COUNT: usize = 65_536;

/// What the reconciler asks of its coordinator.
#[derive(Debug, PartialEq)]
pub(crate) enum ReconcilerCommand {
    /// Answer with [`Reconciler::handle_page`].
    List { range: RangeInclusive<AttemptId>, excluded_peers: Vec<PeerId> },
    /// Answer with [`Reconciler::handle_store_result`].
    Store(StoreOperation),
    /// In the tree with this key, or else anywhere.
    Cancel { tree_key: Option<KeyBytes>, attempt_id: AttemptId },
}

/// A listed reservation of this store.
struct Candidate {
    attempt_id: AttemptId,
    nonce_id: String,
}

enum Verdict {
    Keep,
    /// With the key of its tree, if the record tells it.
    Cancel(Option<KeyBytes>),
    Unrecorded,
}

/// The examination of one page.
struct PageCheck {
    undecided: Vec<Candidate>,
    /// What the store has returned for this page.
    values: HashMap<Bytes, Option<Bytes>>,
    /// The keys of the operation in progress.
    requested_keys: Vec<Bytes>,
    next_range: Option<RangeInclusive<AttemptId>>,
    next_page_at: Instant,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Pausing(Instant, RangeInclusive<AttemptId>),
    Listing,
    /// With the time at which it repeats an operation that has failed.
    Checking(PageCheck, Option<Instant>),
}

#[derive(Default)]
struct Pass {
    kept_count: u32,
    limited_page_counts: BTreeMap<PeerId, usize>,
    /// When each attempt was first found without a record.
    unrecorded_since: BTreeMap<AttemptId, Instant>,
}

#[derive(Default)]
pub(crate) struct Reconciler {
    state: State,
    pass: Pass,
    previous_pass: Pass,
    /// The earliest and the latest start of the next pass. `None` before the end of the first.
    next_pass_window: Option<RangeInclusive<Instant>>,
    /// When a pass was first requested since the latest one started.
    requested_at: Option<Instant>,
    commands: VecDeque<ReconcilerCommand>,
    pass_count: u64,
    cancellation_count: u64,
}

impl Reconciler {
    /// Notes that a cancellation may have been lost, or that a page may have lacked entries.
    pub(crate) fn request_pass(&mut self, now: Instant) {
        self.requested_at.get_or_insert(now);
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        match &self.state {
            State::Idle => {
                let window = self.next_pass_window.as_ref();
                let requested = self.requested_at.map(|time| time + START_DELAY);
                let requested = requested.and(requested.max(window.map(|window| *window.start())));
                requested.into_iter().chain(window.map(|window| *window.end())).min()
            }
            State::Pausing(due_at, _) => Some(*due_at),
            State::Listing => None,
            State::Checking(_, retry_at) => *retry_at,
        }
    }

    /// Fires the timer if it is due, and returns the next command.
    pub(crate) fn pop_command(&mut self, now: Instant) -> Option<ReconcilerCommand> {
        if self.get_next_timeout().is_some_and(|due_at| due_at <= now) {
            match std::mem::take(&mut self.state) {
                State::Pausing(_, range) => self.request_page(range),
                State::Checking(check, _) => self.advance_check(now, check),
                State::Idle | State::Listing => {
                    self.requested_at = None;
                    self.request_page(FULL_RANGE);
                }
            }
        }
        self.commands.pop_front()
    }

    /// `open_label` returns the nonce ID of an entry, unless that belongs to another store.
    pub(crate) fn handle_page(
        &mut self,
        now: Instant,
        MergedPage { page, limiting_peer, .. }: MergedPage,
        open_label: impl Fn(&PageEntry) -> Option<String>,
    ) {
        if let Some(peer) = limiting_peer {
            *self.pass.limited_page_counts.entry(peer).or_default() += 1;
        }
        let undecided = Vec::from_iter(page.entries.iter().filter_map(|entry| {
            Some(Candidate { attempt_id: entry.attempt_id, nonce_id: open_label(entry)? })
        }));
        let check = PageCheck {
            undecided,
            values: HashMap::new(),
            requested_keys: Vec::new(),
            next_range: page.get_next_range(),
            next_page_at: now + MIN_PAGE_INTERVAL.max(PAUSE_PER_ENTRY * page.entries.len() as u32),
        };
        self.advance_check(now, check);
    }

    pub(crate) fn handle_store_result(&mut self, now: Instant, result: StoreResult) {
        let State::Checking(mut check, _) = std::mem::take(&mut self.state) else { return };
        match result {
            Ok(values) => {
                check.values.extend(check.requested_keys.drain(..).zip(values));
                self.advance_check(now, check);
            }
            Err(_) => {
                // The reads are repeated too, since an ID may end during a long outage.
                check.values.clear();
                self.state = State::Checking(check, Some(now + STORE_RETRY_INTERVAL));
            }
        }
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let help = "Completed passes over the reservations that the children hold.";
        metrics.push(Metric::new("reconciliation_passes_total", help, self.pass_count as f64));
        let help = "Ended or unrecorded reservations that a pass has found and cancelled.";
        let count = self.cancellation_count as f64;
        metrics.push(Metric::new("reconciled_reservations_total", help, count));
    }

    fn request_page(&mut self, range: RangeInclusive<AttemptId>) {
        let counts = self.pass.limited_page_counts.iter();
        let excluded = counts.filter(|(_, count)| **count >= MAX_LIMITED_PAGE_COUNT);
        let excluded_peers = excluded.map(|(peer, _)| *peer).collect();
        self.commands.push_back(ReconcilerCommand::List { range, excluded_peers });
        self.state = State::Listing;
    }

    /// Decides what the values allow, and then starts the next operation or leaves the page.
    fn advance_check(&mut self, now: Instant, mut check: PageCheck) {
        let (mut unread_keys, mut abandoned_keys) = (BTreeSet::new(), BTreeSet::new());
        check.undecided.retain(|candidate| {
            let Candidate { attempt_id, ref nonce_id } = *candidate;
            let verdict = assess_candidate(candidate, &mut |key| {
                let value = check.values.get(key).cloned();
                unread_keys.extend(value.is_none().then(|| key.clone()));
                value
            });
            match verdict {
                None => return true,
                Some(Verdict::Keep) => self.pass.kept_count += 1,
                Some(Verdict::Cancel(tree_key)) => {
                    self.cancellation_count += 1;
                    self.commands.push_back(ReconcilerCommand::Cancel { tree_key, attempt_id });
                }
                Some(Verdict::Unrecorded) => {
                    let since =
                        *self.previous_pass.unrecorded_since.get(&attempt_id).unwrap_or(&now);
                    if since + RECONCILIATION_INTERVAL <= now {
                        abandoned_keys.insert(encode_key::<ReservationRecord>(nonce_id));
                        return true;
                    }
                    if self.pass.unrecorded_since.len() < MAX_UNRECORDED_COUNT {
                        self.pass.unrecorded_since.insert(attempt_id, since);
                    }
                }
            }
            false
        });
        let operation = if !unread_keys.is_empty() {
            check.requested_keys = Vec::from_iter(unread_keys);
            StoreOperation::Read(check.requested_keys.clone())
        } else if !abandoned_keys.is_empty() {
            check.requested_keys = Vec::from_iter(abandoned_keys);
            let value = encode_record(&ReservationRecord::create_unreserved("".into()));
            let create_entry = |key: &Bytes| Entry { key: key.clone(), value: value.clone() };
            let entries = check.requested_keys.iter().map(create_entry).collect();
            StoreOperation::Write(Change::Insert(entries))
        } else if let Some(range) = check.next_range {
            self.state = State::Pausing(check.next_page_at, range);
            return;
        } else {
            return self.finish_pass(now);
        };
        self.commands.push_back(ReconcilerCommand::Store(operation));
        self.state = State::Checking(check, None);
    }

    fn finish_pass(&mut self, now: Instant) {
        let rest = RECONCILIATION_INTERVAL.min(REST_PER_KEPT_ENTRY * self.pass.kept_count);
        self.next_pass_window = Some(now + rest..=now + RECONCILIATION_INTERVAL);
        self.previous_pass = std::mem::take(&mut self.pass);
        self.pass_count += 1;
        self.state = State::Idle;
    }
}

/// Returns `None` if `get_value` has returned `None` for a key that has yet to be read.
fn assess_candidate(
    candidate: &Candidate,
    get_value: &mut dyn FnMut(&Bytes) -> Option<Option<Bytes>>,
) -> Option<Verdict> {
    // Nearly every reservation needs both records, so they share a read.
    get_value(&encode_key::<ConsumptionRecord>(&candidate.nonce_id));
    let Some(value) = get_value(&encode_key::<ReservationRecord>(&candidate.nonce_id))? else {
        return Some(Verdict::Unrecorded);
    };
    let has_ended = has_nonce_id_ended(&candidate.nonce_id, get_value)?;
    Some(match decode_record::<ReservationRecord>(value) {
        Ok(record) if record.attempt_id == candidate.attempt_id && has_ended => {
            Verdict::Cancel(Some(record.tree_key))
        }
        // An ID gets one record, so no other attempt can ever be recorded. That may have been for another tree.
        Ok(record) if record.attempt_id != candidate.attempt_id => Verdict::Cancel(None),
        _ if has_ended => Verdict::Cancel(None),
        _ => Verdict::Keep,
    })
}

#[cfg(test)]
mod tests {
    use nestsig_store::UNREADABLE_VALUE;
    use nestsig_wire::listing::Page;

    use super::*;
    use crate::EXPIRED_VALUE;

    const ATTEMPT_ID: AttemptId = [1; _];

    fn start_pass(now: Instant) -> Reconciler {
        let mut reconciler = Reconciler::default();
        reconciler.request_pass(now - START_DELAY);
        assert!(matches!(reconciler.pop_command(now), Some(ReconcilerCommand::List { .. })));
        reconciler
    }

    fn create_page(last_id: AttemptId, entry_count: usize) -> MergedPage {
        let entry = PageEntry { attempt_id: ATTEMPT_ID, label: Default::default() };
        let page = Page { last_id, entries: vec![entry; entry_count] };
        MergedPage { id: 1, page, limiting_peer: Some(PeerId(3)), is_incomplete: false }
    }

    #[test]
    fn expired_id_is_cancelled_and_an_unreadable_or_absent_record_is_not() {
        for (value, is_cancelled) in
            [(Some(EXPIRED_VALUE), true), (Some(UNREADABLE_VALUE), false), (None, false)]
        {
            let now = Instant::now();
            let mut reconciler = start_pass(now);
            reconciler.handle_page(now, create_page(*FULL_RANGE.end(), 1), |_| Some("n".into()));
            let keys =
                vec![encode_key::<ConsumptionRecord>("n"), encode_key::<ReservationRecord>("n")];
            let read = StoreOperation::Read(keys);
            assert_eq!(reconciler.pop_command(now), Some(ReconcilerCommand::Store(read)));
            reconciler.handle_store_result(now, Ok(vec![None, value.map(Bytes::from_static)]));
            let cancellation = ReconcilerCommand::Cancel { tree_key: None, attempt_id: ATTEMPT_ID };
            assert_eq!(reconciler.pop_command(now), is_cancelled.then_some(cancellation));
            assert_eq!(reconciler.get_next_timeout(), Some(now + RECONCILIATION_INTERVAL));
        }
    }

    #[test]
    fn entry_of_another_store_is_ignored() {
        let now = Instant::now();
        let mut reconciler = start_pass(now);
        reconciler.handle_page(now, create_page(*FULL_RANGE.end(), 1), |_| None);
        assert_eq!((reconciler.pop_command(now), reconciler.pass_count), (None, 1));
    }

    #[test]
    fn replica_that_prolongs_a_pass_is_left_out() {
        let mut now = Instant::now();
        let mut reconciler = start_pass(now);
        for page_count in 1..=MAX_LIMITED_PAGE_COUNT {
            reconciler
                .handle_page(now, create_page((page_count as u128).to_be_bytes(), 0), |_| None);
            now += MIN_PAGE_INTERVAL;
            let Some(ReconcilerCommand::List { excluded_peers, .. }) = reconciler.pop_command(now)
            else {
                panic!("expected a list command after page {page_count}")
            };
            assert_eq!(excluded_peers.contains(&PeerId(3)), page_count == MAX_LIMITED_PAGE_COUNT);
        }
    }
}
