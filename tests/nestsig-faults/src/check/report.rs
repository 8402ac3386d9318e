//! What was checked, and the violations.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Traffic;

const MAX_EXAMPLE_COUNT: usize = 10;

/// A property that a run can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Promise 1: every result verifies for its request.
    Signature,
    /// Promise 2: no nonce is issued twice or signs twice.
    NonceReuse,
    /// Promise 3: the answers for one ID are those of one write-once record.
    Durability,
    /// An ID expires only after the retention period, and is never recorded afterwards.
    Retention,
    /// A reserved nonce is lost only for a documented cause.
    Reservation,
    /// Promise 4: an answer arrives by its deadline.
    Deadline,
    /// Promise 4: a culprit had the kind of fault that its reason states.
    Blame,
    /// Promise 5: every record from a child has the documented size of its type.
    Uniformity,
    /// A call succeeds unless a node without a replica had a fault.
    Availability,
    /// The captures hold a partial signature of each signer for each signed session.
    Coverage,
    /// A process ends only on a signal, and becomes ready after each fault.
    Recovery,
}

/// The violations of one check.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    /// How many there were.
    pub count: u64,
    /// Descriptions of the first ones.
    pub examples: Vec<String>,
}

/// The result of a run or of a check of files.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Distinct session IDs that were submitted for signing.
    pub session_count: usize,
    /// Distinct sessions with a result, by tree.
    pub signed_counts: BTreeMap<String, u64>,
    /// Calls by kind and answer.
    pub call_counts: BTreeMap<String, u64>,
    /// The culprits of distinct failed sessions, by reason.
    pub culprit_counts: BTreeMap<String, u64>,
    /// Injected faults by role and kind.
    pub fault_counts: BTreeMap<String, u64>,
    /// Captured records by node.
    pub traffic: BTreeMap<String, Traffic>,
    /// The total of the periods in which the machine delayed a thread or a sync by at least 100 ms.
    pub starved_ms: u64,
    /// The answers that only a measured stall explains. They show nothing about the service.
    pub starved: BTreeMap<Check, Violations>,
    /// Empty if every check passed.
    pub violations: BTreeMap<Check, Violations>,
}

impl Violations {
    fn merge(&mut self, new: Self) {
        self.count += new.count;
        self.examples.extend(new.examples);
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}

impl Report {
    pub(crate) fn add_violation(&mut self, check: Check, description: String) {
        self.add_violations(check, Violations { count: 1, examples: vec![description] });
    }

    pub(crate) fn add_violations(&mut self, check: Check, new: Violations) {
        self.violations.entry(check).or_default().merge(new);
    }

    pub(crate) fn add_starved_answer(&mut self, check: Check, description: String) {
        let new = Violations { count: 1, examples: vec![description] };
        self.starved.entry(check).or_default().merge(new);
    }
}
