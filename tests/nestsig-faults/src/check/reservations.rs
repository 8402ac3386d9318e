//! The answers of all sessions that name one reserved nonce must agree on who has spent it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::sessions::{Fingerprint, Sessions, compute_fingerprint};

use crate::history::{Call, CallKind};

/// What the answers so far reveal about one session's use of a reservation.
struct Usage {
    session: Fingerprint,
    /// What the holders bind the nonce to.
    request: Fingerprint,
    first_start_ms: f64,
    /// Whether one of its calls was not rejected.
    has_started: bool,
    /// A failure leaves the nonce to the same request.
    has_failed: bool,
    /// When a client first knew that its request cannot use the nonce.
    conflict_ms: Option<f64>,
    has_result: bool,
}

struct Reservation {
    first_start_ms: f64,
    public_nonce: Option<Fingerprint>,
    /// When a client first knew that no further session can use it.
    ended_ms: f64,
    usages: Vec<Usage>,
}

#[derive(Default)]
pub(super) struct Reservations(BTreeMap<Fingerprint, Reservation>);

impl Reservations {
    /// Checks `call` against the calls that ended before it.
    pub(super) fn check_call(&mut self, call: &Call) -> Result<()> {
        let Some(nonce_id) = &call.nonce_id else { return Ok(()) };
        let reservation = self.0.entry(compute_fingerprint(nonce_id)).or_insert(Reservation {
            first_start_ms: call.start_ms,
            public_nonce: None,
            ended_ms: f64::INFINITY,
            usages: Vec::new(),
        });
        if let Some(nonce) = call.public_nonce.as_ref().map(compute_fingerprint) {
            ensure!(
                *reservation.public_nonce.get_or_insert(nonce) == nonce,
                "the nonce ID had another public nonce"
            );
        }
        if call.kind == CallKind::Sign { reservation.apply_session_call(call) } else { Ok(()) }
    }

    /// Returns the start of the first call that named the nonce of `call`.
    pub(super) fn get_start_ms(&self, call: &Call) -> Option<f64> {
        Some(self.0.get(&compute_fingerprint(call.nonce_id.as_ref()?))?.first_start_ms)
    }

    /// Returns the sessions whose nonce was named by different requests. Each may have bound some signers, which loses it.
    pub(super) fn list_competing_sessions(&self) -> BTreeSet<Fingerprint> {
        let has_several_requests = |Reservation { usages, .. }: &&Reservation| {
            let mut started = usages.iter().filter(|usage| usage.has_started);
            started.next().is_some_and(|first| started.any(|other| other.request != first.request))
        };
        let reservations = self.0.values().filter(has_several_requests);
        reservations
            .flat_map(|reservation| &reservation.usages)
            .map(|usage| usage.session)
            .collect()
    }

    /// Returns the violations that a call still in progress could have explained.
    pub(super) fn find_unexplained_answers(
        &self,
        sessions: &Sessions,
    ) -> impl Iterator<Item = &'static str> {
        let is_unexplained = |Reservation { usages, .. }: &&Reservation| {
            // An ID that an erasure has occupied is a conflict with any nonce.
            let has_conflict = |usage: &&Usage| {
                usage.conflict_ms.is_some() && !sessions.may_be_erased_unused(usage.session)
            };
            let is_explained = |usage: &Usage| {
                usages.iter().filter(|other| other.has_started).any(|other| {
                    let may_have_claimed = !other.has_failed && !has_conflict(&other);
                    other.request != usage.request || may_have_claimed
                })
            };
            !usages.iter().filter(has_conflict).all(is_explained)
        };
        self.0.values().filter(is_unexplained).map(
            |_| "a nonce was a conflict, but no other request bound it and no session claimed it",
        )
    }
}

impl Reservation {
    fn apply_session_call(&mut self, call: &Call) -> Result<()> {
        let session = compute_fingerprint(&call.session_id);
        let index = self.usages.iter().position(|usage| usage.session == session);
        let index = index.unwrap_or_else(|| {
            self.usages.reserve_exact(1);
            self.usages.push(Usage {
                session,
                request: compute_fingerprint((
                    &call.taproot,
                    &call.message,
                    &call.counterparty_key,
                    &call.counterparty_nonce,
                )),
                first_start_ms: call.start_ms,
                has_started: false,
                has_failed: false,
                conflict_ms: None,
                has_result: false,
            });
            self.usages.len() - 1
        });
        let (usage, error_code) = (&mut self.usages[index], call.error_code.as_deref());
        usage.first_start_ms = usage.first_start_ms.min(call.start_ms);
        usage.has_started |=
            !matches!(error_code, Some("overloaded" | "unauthorized" | "invalid_request"));
        if error_code == Some("conflict") {
            usage.conflict_ms.get_or_insert(call.get_end_ms());
        }
        usage.has_result |= matches!(error_code, None | Some("erased"));
        usage.has_failed |= error_code == Some("failed");
        let usage = &self.usages[index];
        if usage.has_result {
            ensure!(usage.conflict_ms.is_none(), "the session has a result and a conflict");
            ensure!(
                usage.first_start_ms <= self.ended_ms,
                "the reservation had ended at {} ms",
                self.ended_ms
            );
            for other in self.usages.iter().filter(|other| other.session != session) {
                ensure!(!other.has_result, "another session has a result with this nonce");
                ensure!(
                    other.request != usage.request
                        || other.conflict_ms.is_none_or(|time_ms| usage.first_start_ms <= time_ms),
                    "the same request was a conflict"
                );
            }
        }
        if matches!(error_code, None | Some("erased" | "not_found" | "nonce_lost")) {
            self.ended_ms = self.ended_ms.min(call.get_end_ms());
        }
        Ok(())
    }
}
