//! Promise 3: the answers for each ID must be linearizable against one write-once, erasable record.
//!
//! An ID costs a few 64-bit fingerprints and times, so that every ID of a long run stays in memory.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::num::NonZeroU64;

use anyhow::{Result, ensure};

use crate::history::{Call, CallKind};

pub(super) type Fingerprint = NonZeroU64;

pub(super) fn compute_fingerprint(value: impl Hash) -> Fingerprint {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    Fingerprint::new(hasher.finish()).unwrap_or(Fingerprint::MIN)
}

/// What the answers so far reveal about the record of one session ID.
#[derive(Default)]
struct Record {
    first_start_ms: f64,
    /// When a client first knew that the record exists.
    recorded_ms: f64,
    /// When a client first knew that the result is erased.
    erased_ms: f64,
    /// When a client first knew a counterparty session's complete signature.
    completed_ms: f64,
    completion: Option<Fingerprint>,
    first_request: Option<Fingerprint>,
    recorded_request: Option<Fingerprint>,
    conflicting_request: Option<Fingerprint>,
    outcome: Option<Fingerprint>,
    /// The start of the reservation of the session's nonce.
    reserved_ms: Option<f64>,
    /// Whether a call has shown the outcome, at a time when the request was known.
    has_shown_outcome: bool,
    has_several_requests: bool,
    has_erase_call: bool,
    is_failed: bool,
}

/// B-trees grow without the pauses and memory peaks of rehashing.
#[derive(Default)]
pub(super) struct Sessions {
    records: BTreeMap<Fingerprint, Record>,
    /// The partial signature under each public nonce that a counterparty saw.
    partial_signatures: BTreeMap<Fingerprint, Fingerprint>,
}

impl Sessions {
    /// Checks `call`, whose nonce was reserved at `reserved_ms`, against the calls that ended before it.
    /// Returns whether it is the first to show the outcome of a session whose request is known.
    pub(super) fn check_call(&mut self, call: &Call, reserved_ms: Option<f64>) -> Result<bool> {
        if call.kind == CallKind::Reserve {
            return Ok(false);
        }
        let record = self.records.entry(compute_fingerprint(&call.session_id)).or_insert(Record {
            first_start_ms: call.start_ms,
            recorded_ms: f64::INFINITY,
            erased_ms: f64::INFINITY,
            completed_ms: f64::INFINITY,
            ..Record::default()
        });
        record.first_start_ms = record.first_start_ms.min(call.start_ms);
        record.reserved_ms = record.reserved_ms.or(reserved_ms);
        record.apply_call(call)?;
        let shows_outcome = call.kind != CallKind::Erase
            && matches!(call.error_code.as_deref(), None | Some("failed" | "nonce_lost"))
            && record.first_request.is_some();
        Ok(shows_outcome && !std::mem::replace(&mut record.has_shown_outcome, true))
    }

    /// Promise 2 as a counterparty sees it: one partial signature per public nonce of the tree.
    pub(super) fn check_nonce_use(&mut self, call: &Call) -> Result<()> {
        if let (Some(nonce), Some(signature)) = (&call.public_nonce, &call.partial_signature) {
            ensure!(
                insert_or_compare(&mut self.partial_signatures, nonce, signature),
                "public_nonce has another partial signature"
            );
        }
        Ok(())
    }

    /// Returns the start of the first call with the ID of `call`, and that of its nonce's reservation.
    pub(super) fn get_start_times_ms(&self, call: &Call) -> (f64, f64) {
        let record = self.records.get(&compute_fingerprint(&call.session_id));
        record
            .filter(|_| call.kind != CallKind::Reserve)
            .map_or((call.start_ms, call.start_ms), |record| {
                (record.first_start_ms, record.reserved_ms.unwrap_or(record.first_start_ms))
            })
    }

    /// Returns whether the session of `call` was recorded before it, and is not known to have failed.
    pub(super) fn has_result(&self, call: &Call) -> bool {
        self.records
            .get(&compute_fingerprint(&call.session_id))
            .is_some_and(|record| record.recorded_ms <= call.start_ms && !record.is_failed)
    }

    pub(super) fn count_sessions(&self) -> usize {
        self.records.values().filter(|record| record.first_request.is_some()).count()
    }

    /// Returns whether an erasure may have occupied the ID with the fingerprint `session`.
    pub(super) fn may_be_erased_unused(&self, session: Fingerprint) -> bool {
        self.records.get(&session).is_some_and(Record::may_be_erased_unused)
    }

    /// Returns the violations that a call still in progress could have explained.
    pub(super) fn find_unexplained_answers(&self) -> impl Iterator<Item = &'static str> {
        self.records.values().filter_map(|record| {
            if record.erased_ms.is_finite() && !record.has_erase_call {
                Some("a session was erased without an erase call")
            } else if record.conflicting_request.is_some()
                && !record.has_several_requests
                && !record.may_be_erased_unused()
            {
                Some("the only request of a session was a conflict")
            } else if record.outcome.is_some() && record.first_request.is_none() {
                Some("a session that was never submitted has an outcome")
            } else {
                None
            }
        })
    }
}

/// Returns whether `key` was absent or already had `value`.
fn insert_or_compare(
    map: &mut BTreeMap<Fingerprint, Fingerprint>,
    key: impl Hash,
    value: impl Hash,
) -> bool {
    let value = compute_fingerprint(value);
    *map.entry(compute_fingerprint(key)).or_insert(value) == value
}

impl Record {
    /// Returns whether an erasure may have occupied the ID: no answer has shown a session.
    fn may_be_erased_unused(&self) -> bool {
        self.has_erase_call
            && self.outcome.is_none()
            && self.erased_ms.is_infinite()
            && !self.is_failed
    }

    fn apply_call(&mut self, call: &Call) -> Result<()> {
        let error_code = call.error_code.as_deref();
        // A rejected call started nothing, so it explains no later answer.
        if matches!(error_code, Some("overloaded" | "unauthorized"))
            || error_code == Some("invalid_request") && call.kind != CallKind::Erase
        {
            return Ok(());
        }
        let request = (call.kind == CallKind::Sign).then(|| {
            let counterparty = (&call.counterparty_key, &call.counterparty_nonce, &call.nonce_id);
            compute_fingerprint((
                &call.tree,
                call.channel,
                &call.taproot,
                &call.message,
                counterparty,
            ))
        });
        if let Some(request) = request {
            self.has_several_requests |= *self.first_request.get_or_insert(request) != request;
        }
        self.has_erase_call |= call.kind == CallKind::Erase;

        match (error_code, call.erased) {
            (Some("outcome_unknown" | "expired"), _) => return Ok(()),
            // The conflict may concern the reservation, whose own check covers it.
            (Some("conflict"), _)
                if call.nonce_id.is_some() && self.recorded_request != request =>
            {
                return Ok(());
            }
            // A signing call may lack its reservation, but reads its session's record first.
            (Some("not_found"), _) => {
                ensure!(
                    call.kind != CallKind::Sign || call.nonce_id.is_some(),
                    "a signing call answered not_found"
                );
                ensure!(
                    call.start_ms <= self.recorded_ms || self.may_be_erased_unused(),
                    "the ID was recorded at {} ms",
                    self.recorded_ms
                );
                return Ok(());
            }
            (Some("conflict"), _) => self.conflicting_request = request,
            (Some("erased"), _) | (None, Some(true)) => {
                self.erased_ms = self.erased_ms.min(call.get_end_ms())
            }
            // Only a failed session has no result to erase.
            (Some("invalid_request"), _) => self.is_failed = true,
            _ => self.apply_outcome(call)?,
        }
        self.recorded_ms = self.recorded_ms.min(call.get_end_ms());
        if let Some(request) = request.filter(|_| error_code != Some("conflict")) {
            ensure!(
                *self.recorded_request.get_or_insert(request) == request,
                "the ID is recorded for another request"
            );
        }
        ensure!(
            self.conflicting_request.is_none() || self.conflicting_request != self.recorded_request,
            "the recorded request was a conflict"
        );
        ensure!(
            !self.is_failed || self.erased_ms.is_infinite(),
            "the session is both failed and erased"
        );
        Ok(())
    }

    fn apply_outcome(&mut self, call: &Call) -> Result<()> {
        // A repeat can add the complete signature to a counterparty session's record.
        let signature = call.partial_signature.as_ref().or(call.signature.as_ref());
        let result = (signature, &call.public_key, &call.public_nonce);
        let outcome = compute_fingerprint((result, &call.error_code, &call.culprits));
        ensure!(*self.outcome.get_or_insert(outcome) == outcome, "the ID had another outcome");
        ensure!(call.start_ms <= self.erased_ms, "the result was erased at {} ms", self.erased_ms);
        ensure!(!self.is_failed || call.error_code.is_some(), "the session had no result to erase");
        self.is_failed |= call.error_code.is_some();
        if call.partial_signature.is_some() { self.apply_completion(call) } else { Ok(()) }
    }

    fn apply_completion(&mut self, call: &Call) -> Result<()> {
        let Some(signature) = call.signature.as_ref().map(compute_fingerprint) else {
            ensure!(
                call.start_ms <= self.completed_ms,
                "the session was completed at {} ms",
                self.completed_ms
            );
            return Ok(());
        };
        self.completed_ms = self.completed_ms.min(call.get_end_ms());
        ensure!(
            *self.completion.get_or_insert(signature) == signature,
            "the ID had another complete signature"
        );
        Ok(())
    }
}
