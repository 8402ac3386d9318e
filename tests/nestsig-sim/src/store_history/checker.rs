//! Checks each answer against those that clients had received before its call started.

use std::collections::BTreeMap;
use std::time::Duration;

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

#[derive(Default)]
pub(super) struct Checker {
    /// The ID and the start of each call.
    calls: Vec<(String, Duration)>,
    /// When each outcome of each ID was first answered.
    first_answers: BTreeMap<String, BTreeMap<Outcome, Duration>>,
}

impl Checker {
    pub(super) fn record_call(&mut self, id: &str, now: Duration) -> usize {
        self.calls.push((id.into(), now));
        self.calls.len() - 1
    }

    /// Returns whether a client has learned that `id` has a record.
    pub(super) fn has_record(&self, id: &str) -> bool {
        let is_record = |outcome: &_| matches!(outcome, Outcome::Signed(_) | Outcome::Stored(_));
        self.first_answers.get(id).is_some_and(|answers| answers.keys().any(is_record))
    }

    pub(super) fn check_answer(&mut self, call_index: usize, outcome: Outcome, now: Duration) {
        use Outcome::{Erased, Expired, NotFound, Signed, Stored};
        let (id, started_at) = &self.calls[call_index];
        let answers = self.first_answers.entry(id.clone()).or_default();
        for (&earlier, answered_at) in answers.iter() {
            let precedes = answered_at < started_at;
            let violation = match (earlier, outcome) {
                (Signed(first) | Stored(first), Signed(second) | Stored(second))
                    if first != second =>
                {
                    "a second signature"
                }
                (Signed(_) | Stored(_) | Erased | Expired, NotFound) if precedes => {
                    "not_found after an answer"
                }
                (Erased | Expired, Signed(_)) if precedes => "a signature after its end",
                (Expired, Stored(index)) if precedes && index == call_index => {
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
