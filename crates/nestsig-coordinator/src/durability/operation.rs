//! One operation on the store, and the rule that releases its result.

use std::sync::Arc;

use bytes::Bytes;
use nestsig_chain::{Checkpoint, Closure, Position, Settings, WitnessList};
use nestsig_store::{Change, Entry, Horizon, Snapshot, StoreError, UNREADABLE_VALUE, Values};

use super::closure::{is_closed, parse_id_time_ms};
use super::history::History;
use super::witness_links::{ReplyIndex, RequestIndex, WitnessLinks};

/// In a [`StoreResult`], the value of a key that has no record and can never get one. No record is empty.
/// A recovery stores it in place of a record that it discards.
pub const EXPIRED_VALUE: &[u8] = &[];

/// A batch for the record store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreOperation {
    /// Reads values that no witness has checked. They may be outdated, so they are never an answer. A
    /// result with [`EXPIRED_VALUE`] has been checked nevertheless.
    Peek(Vec<Bytes>),
    /// Returns a page of the keys from this one on, which no witness has checked.
    Scan(Bytes),
    /// Reads linearizably.
    Read(Vec<Bytes>),
    /// Writes, and returns the value that each key then holds.
    Write(Change),
}

/// The value that each key of an operation durably holds, or why that is unknown.
pub type StoreResult = Result<Values, StoreError>;

impl StoreOperation {
    /// Returns the key of each value in its result.
    pub(super) fn iterate_keys(&self) -> impl Iterator<Item = &Bytes> {
        let (keys, entries): (&[Bytes], &[Entry]) = match self {
            Self::Peek(keys) | Self::Read(keys) => (keys, &[]),
            Self::Write(Change::Insert(entries) | Change::Erase(entries)) => (&[], entries),
            Self::Scan(_) | Self::Write(Change::Expire { .. } | Change::Configure(_)) => (&[], &[]),
        };
        keys.iter().chain(entries.iter().map(|entry| &entry.key))
    }
}

/// Returns whether `key` can never get a record.
pub(super) fn is_expired(horizon: Horizon, closure: Option<&Closure>, key: &[u8]) -> bool {
    horizon.refuses_key(key) || is_closed(closure, key)
}

/// Returns `change` without the insertions of closed keys, and the indexes that those had.
pub(super) fn omit_closed_keys(change: &Change, closure: Option<&Closure>) -> (Change, Vec<usize>) {
    let Change::Insert(entries) = change else { return (change.clone(), Vec::new()) };
    let (mut open_entries, mut closed_indexes) = (Vec::with_capacity(entries.len()), Vec::new());
    for (index, entry) in entries.iter().enumerate() {
        if is_closed(closure, &entry.key) {
            closed_indexes.push(index);
        } else {
            open_entries.push(entry.clone());
        }
    }
    (Change::Insert(open_entries), closed_indexes)
}

/// What the witnesses' replies say of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Freshness {
    Fresh,
    /// It needs more replies.
    Undecided,
    /// A later snapshot may have what it lacks.
    Outdated,
    /// It lacks replies that preceded it, and no quorum is possible without them.
    Contradicted,
}

/// A result that awaits the witnesses.
pub(super) struct PendingResult {
    values: Values,
    checkpoint: Checkpoint,
    settings: Option<Arc<Settings>>,
    /// The replies from this one on arrived after the snapshot was requested.
    first_later_reply: ReplyIndex,
    /// The latest time in an ID that has a record or is expired.
    latest_id_time_ms: u64,
    /// That of `checkpoint` if a client may learn of it, and otherwise the default value.
    answer_position: Position,
    /// Whether the result only says that keys have no record yet.
    is_absence: bool,
}

impl PendingResult {
    /// `closed_indexes` are those of [`omit_closed_keys`]. Their calls must be repeated, and then find the closure.
    pub(super) fn new(
        operation: &StoreOperation,
        snapshot: Snapshot,
        settings: Option<Arc<Settings>>,
        closed_indexes: &[usize],
        first_later_reply: ReplyIndex,
        is_answer: bool,
    ) -> Result<Self, String> {
        let (checkpoint, mut values) = (snapshot.get_checkpoint(), snapshot.values);
        let expected_count = operation.iterate_keys().count() - closed_indexes.len();
        if values.len() != expected_count {
            return Err(format!("it returned {} values, expected {expected_count}", values.len()));
        }
        closed_indexes
            .iter()
            .for_each(|&index| values.insert(index, Some(UNREADABLE_VALUE.into())));
        let closure = settings.as_ref().and_then(|settings| settings.closure.as_ref());
        let is_write = matches!(operation, StoreOperation::Write(_));
        let mut latest_id_time_ms = 0;
        for (key, value) in operation.iterate_keys().zip(&mut values) {
            // Only keys that were read are erased, so only expiry leaves a written key absent.
            if value.is_none() && (is_write || is_expired(snapshot.horizon, closure, key)) {
                *value = Some(EXPIRED_VALUE.into());
            }
            if value.is_some() {
                latest_id_time_ms = latest_id_time_ms.max(parse_id_time_ms(key).unwrap_or(0));
            }
        }
        let is_absence = !is_write && !values.is_empty() && values.iter().all(Option::is_none);
        let has_value = values.iter().any(Option::is_some);
        let answer_position =
            if is_answer && has_value { checkpoint.get_position() } else { Position::default() };
        Ok(Self {
            values,
            checkpoint,
            settings,
            first_later_reply,
            latest_id_time_ms,
            answer_position,
            is_absence,
        })
    }

    pub(super) fn get_checkpoint(&self) -> &Checkpoint {
        &self.checkpoint
    }

    pub(super) fn get_settings(&self) -> Option<&Settings> {
        self.settings.as_deref()
    }

    pub(super) fn get_latest_id_time_ms(&self) -> u64 {
        self.latest_id_time_ms
    }

    pub(super) fn get_answer_position(&self) -> Position {
        self.answer_position
    }

    pub(super) fn into_values(self) -> Values {
        self.values
    }

    /// Compares the snapshot, which `history` contains, with the replies of `voters` from `ask_index` on.
    pub(super) fn check_freshness(
        &self,
        ask_index: RequestIndex,
        voters: &WitnessList,
        history: &History,
        links: &WitnessLinks,
    ) -> Freshness {
        let is_covered = |id: &_| {
            let mut replies = links.find_replies(id, ask_index).flatten();
            replies.any(|reply| history.covers_reply(&self.checkpoint, &reply.checkpoint))
        };
        if voters.has_quorum(is_covered) {
            return Freshness::Fresh;
        }
        let find_first_index =
            |id: &_| links.find_replies(id, ask_index).map(|[first, _]| first.index).min();
        let is_silent = |id: &_| find_first_index(id).is_none();
        let is_later = |id: &_| find_first_index(id) >= Some(self.first_later_reply);
        if !voters.has_quorum(|id| is_covered(id) || is_later(id) || is_silent(id)) {
            Freshness::Contradicted
        } else if voters.has_quorum(|id| is_covered(id) || is_later(id))
            || !voters.has_quorum(|id| is_covered(id) || is_silent(id))
        {
            Freshness::Outdated
        } else {
            Freshness::Undecided
        }
    }

    /// Like [`Self::check_freshness`], for a store without settings, which no witness may know.
    pub(super) fn check_novelty(&self, links: &WitnessLinks) -> Freshness {
        let holders = links.iterate_replies().filter(|reply| !reply.checkpoint.heads.is_empty());
        let replies = holders
            .flat_map(|reply| links.find_replies(&reply.witness_id, RequestIndex::default()));
        match replies.map(|[_, last]| last.index).min() {
            None => Freshness::Undecided,
            Some(index) if index < self.first_later_reply => Freshness::Contradicted,
            Some(_) => Freshness::Outdated,
        }
    }

    /// Returns whether a fresh result may be released.
    pub(super) fn is_confirmed(
        &self,
        voters: &WitnessList,
        history: &History,
        links: &WitnessLinks,
    ) -> bool {
        // A witness on a later branch may already have told that recovery its cutoff.
        let has_id_time = |id: &_| {
            links.has_reply(id, |reply| {
                reply.latest_id_time_ms >= self.latest_id_time_ms
                    && reply.latest_answer >= self.answer_position
                    && reply.checkpoint.branch <= self.checkpoint.branch
            })
        };
        self.is_absence || history.is_confirmed(&self.checkpoint) && voters.has_quorum(has_id_time)
    }
}
