//! Checks each answer against the earlier ones. It knows only what clients send, get and are told by the operator.

use std::collections::BTreeMap;
use std::time::Duration;

use nestsig_store::Horizon;

/// What a client learns of an ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Outcome {
    NotFound,
    /// The signature that the call with this index has proposed.
    Signed(usize),
    /// Like `Signed`, as a write returns it. No client would get a withheld one.
    Stored(usize),
    Erased,
    Expired,
}

struct Call {
    id: String,
    started_at: Duration,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct Checker {
    calls: Vec<Call>,
    /// When each outcome of each ID was first answered.
    first_answers: BTreeMap<String, BTreeMap<Outcome, Duration>>,
    /// The latest one that retention has requested.
    horizon: Horizon,
    has_recovery: bool,
}

impl Checker {
    pub(super) fn record_call(&mut self, id: &str, now: Duration) -> usize {
        self.calls.push(Call { id: id.into(), started_at: now, is_answered: false });
        self.calls.len() - 1
    }

    pub(super) fn record_horizon(&mut self, horizon: Horizon) {
        self.horizon = self.horizon.merge(horizon);
    }

    pub(super) fn record_recovery(&mut self) {
        self.has_recovery = true;
    }

    pub(super) fn count_calls(&self) -> usize {
        self.calls.len()
    }

    pub(super) fn is_answered(&self, call_index: usize) -> bool {
        self.calls[call_index].is_answered
    }

    /// Returns whether a client has learned that `id` has a record.
    pub(super) fn has_record(&self, id: &str) -> bool {
        let is_record = |outcome: &_| matches!(outcome, Outcome::Signed(_) | Outcome::Stored(_));
        self.first_answers.get(id).is_some_and(|answers| answers.keys().any(is_record))
    }

    pub(super) fn list_erased_ids(&self) -> Vec<String> {
        let answers = self.first_answers.iter();
        answers
            .filter(|(_, answers)| answers.contains_key(&Outcome::Erased))
            .map(|(id, _)| id.clone())
            .collect()
    }

    pub(super) fn check_answer(&mut self, call_index: usize, outcome: Outcome, now: Duration) {
        use Outcome::{Erased, Expired, NotFound, Signed, Stored};
        self.calls[call_index].is_answered = true;
        let Call { id, started_at, .. } = &self.calls[call_index];
        assert!(
            outcome != Expired || self.has_recovery || self.horizon.covers_key(id.as_bytes()),
            "promise 3: expired without a cause: {id} at {now:?}"
        );
        let answers = self.first_answers.entry(id.clone()).or_default();
        for (&earlier, answered_at) in answers.iter() {
            let violation = match (earlier, outcome) {
                (Signed(first) | Stored(first), Signed(second) | Stored(second))
                    if first != second =>
                {
                    "a second signature"
                }
                _ if answered_at >= started_at => continue,
                (Signed(_) | Stored(_) | Erased | Expired, NotFound) => "not_found after an answer",
                (Erased, Signed(_)) => "a signature after its erasure",
                (Erased, Stored(_)) if !self.has_recovery => "a signature after its erasure",
                // The recovery of another copy can return a record, but only one that was requested before.
                (Expired, Signed(index) | Stored(index))
                    if !self.has_recovery || self.calls[index].started_at > *answered_at =>
                {
                    "a signature of an expired ID"
                }
                _ => continue,
            };
            panic!(
                "promise 3: {violation}: {id} answers {outcome:?} at {now:?}, and {earlier:?} at {answered_at:?}"
            );
        }
        answers.entry(outcome).or_insert(now);
    }
}
