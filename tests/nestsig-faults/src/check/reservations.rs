//! The answers of all sessions that name one reserved nonce must agree on who has spent it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use super::sessions::{Fingerprint, Sessions, compute_fingerprint};

use crate::history::{Call, CallKind};

/// What the answers so far reveal about one session's use of a reservation.
struct Usage {
    session: Fingerprint,
    first_start_ms: f64,
    /// Whether one of its calls was not rejected.
    has_started: bool,
    /// Whether it failed in its check, which leaves the reservation as it was.
    has_failed_check: bool,
    has_conflict: bool,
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
    pub(super) fn check_call(&mut self, call: &Call, has_failed_check: bool) -> Result<()> {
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
        if call.kind == CallKind::Sign {
            reservation.apply_session_call(call, has_failed_check)
        } else {
            Ok(())
        }
    }

    /// Returns the start of the first call that named the nonce of `call`.
    pub(super) fn get_start_ms(&self, call: &Call) -> Option<f64> {
        Some(self.0.get(&compute_fingerprint(call.nonce_id.as_ref()?))?.first_start_ms)
    }

    /// Returns the violations that a call still in progress could have explained.
    pub(super) fn find_unexplained_answers(
        &self,
        sessions: &Sessions,
    ) -> impl Iterator<Item = &'static str> {
        let is_unexplained = |Reservation { usages, .. }: &&Reservation| {
            // An ID that an erasure has occupied is a conflict with any nonce.
            let has_conflict =
                |usage: &Usage| usage.has_conflict && !sessions.may_be_erased_unused(usage.session);
            let may_have_claimed = |usage: &Usage| {
                usage.has_started && !usage.has_failed_check && !has_conflict(usage)
            };
            usages.iter().any(has_conflict) && !usages.iter().any(may_have_claimed)
        };
        self.0
            .values()
            .filter(is_unexplained)
            .map(|_| "no session claimed a nonce that was a conflict")
    }
}

impl Reservation {
    fn apply_session_call(&mut self, call: &Call, has_failed_check: bool) -> Result<()> {
        let session = compute_fingerprint(&call.session_id);
        let index = self.usages.iter().position(|usage| usage.session == session);
        let index = index.unwrap_or_else(|| {
            self.usages.reserve_exact(1);
            self.usages.push(Usage {
                session,
                first_start_ms: call.start_ms,
                has_started: false,
                has_failed_check: false,
                has_conflict: false,
                has_result: false,
            });
            self.usages.len() - 1
        });
        let (usage, error_code) = (&mut self.usages[index], call.error_code.as_deref());
        usage.first_start_ms = usage.first_start_ms.min(call.start_ms);
        usage.has_started |=
            !matches!(error_code, Some("overloaded" | "unauthorized" | "invalid_request"));
        usage.has_conflict |= error_code == Some("conflict");
        usage.has_result |= matches!(error_code, None | Some("erased"));
        usage.has_failed_check |= has_failed_check;
        ensure!(
            !(usage.has_result && usage.has_conflict),
            "the session has a result and a conflict"
        );
        ensure!(
            !usage.has_result || usage.first_start_ms <= self.ended_ms,
            "the reservation had ended at {} ms",
            self.ended_ms
        );
        if matches!(error_code, None | Some("erased" | "conflict" | "not_found" | "nonce_lost")) {
            self.ended_ms = self.ended_ms.min(call.get_end_ms());
        }
        Ok(())
    }
}
