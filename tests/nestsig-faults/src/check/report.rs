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
    /// Promise 4: a failure arrives by its deadline.
    Deadline,
    /// Promise 4: a failure names the path of a node that had a fault.
    Blame,
    /// Promise 5: every record from a child has the documented size of its type.
    Uniformity,
    /// A session is signed unless a node without a replica had a fault.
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
    /// Empty if every check passed.
    pub violations: BTreeMap<Check, Violations>,
}

impl Report {
    pub(crate) fn add_violation(&mut self, check: Check, description: String) {
        self.add_violations(check, Violations { count: 1, examples: vec![description] });
    }

    pub(crate) fn add_violations(&mut self, check: Check, new: Violations) {
        let violations = self.violations.entry(check).or_default();
        violations.count += new.count;
        violations.examples.extend(new.examples);
        violations.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}
