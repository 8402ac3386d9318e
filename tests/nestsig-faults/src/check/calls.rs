//! Applies every check of the clients' view to a stream of calls.

use rayon::prelude::*;

use super::case::{Case, Setup};
use super::reservations::Reservations;
use super::retention::{Expiries, Retention};
use super::sessions::{Fingerprint, Sessions, compute_fingerprint};
use super::signatures::verify_result;
use super::{Check, Report, Timeline, Topology};
use crate::history::{Call, CallKind};

/// Checks a history. The calls of one ID must be in the order of their answers.
pub struct CallChecker<'a> {
    setup: Setup<'a>,
    sessions: Sessions,
    reservations: Reservations,
    expiries: Expiries,
    /// Violations by lost reservations, unless a competing request that is still in progress explains them.
    suspected_losses: Vec<(Fingerprint, Check, String)>,
    report: Report,
}

impl<'a> CallChecker<'a> {
    /// `is_redundant` tells that every node keeps a live replica and the store a majority.
    pub fn new(topology: &'a Topology, timeout_ms: u32, is_redundant: bool) -> Self {
        Self {
            setup: Setup {
                topology,
                timeout_ms: timeout_ms.into(),
                is_redundant,
                shares_reservations: false,
            },
            sessions: Sessions::default(),
            reservations: Reservations::default(),
            expiries: Expiries::default(),
            suspected_losses: Vec::new(),
            report: Report::default(),
        }
    }

    /// Lets IDs expire after `retention`.
    pub fn with_retention(mut self, retention: Option<Retention>) -> Self {
        self.expiries.retention = retention;
        self
    }

    /// With `shares_reservations`, no fault excuses the loss or the failure of a reserved nonce.
    pub fn with_shared_reservations(mut self, shares_reservations: bool) -> Self {
        self.setup.shares_reservations = shares_reservations;
        self
    }

    /// Checks the next `calls`, given the `timeline` so far if it is known. Returns a line of the log
    /// for each new violation and starved answer.
    pub fn check_calls(&mut self, calls: &[Call], timeline: Option<Timeline>) -> Vec<String> {
        let setup = self.setup;
        let verify_call = |call: &Call| match (call.kind, &call.error_code) {
            (CallKind::Sign, None) => verify_result(setup.topology, call),
            _ => Ok(()),
        };
        let verifications: Vec<_> = calls.par_iter().map(verify_call).collect();

        let (mut violations, mut starved) = (Vec::new(), Vec::new());
        for (call, verification) in calls.iter().zip(verifications) {
            let describe_error = |error| format!("{error}: {}", serde_json::json!(call));
            let mut record_result = |check, result: anyhow::Result<()>| {
                violations.extend(result.err().map(|error| (check, describe_error(error))))
            };
            record_result(Check::Signature, verification);
            record_result(Check::NonceReuse, self.sessions.check_nonce_use(call));
            let mut is_new_outcome = false;
            let durability = self
                .sessions
                .check_call(call, self.reservations.get_start_ms(call))
                .map(|is_new| is_new_outcome = is_new);

            record_result(Check::Retention, self.expiries.check_call(call));
            self.count_call(call, is_new_outcome);

            let (first_start_ms, reserved_ms) = self.sessions.get_start_times_ms(call);
            let case = Case {
                setup,
                call,
                is_new_outcome,
                has_result: self.sessions.has_result(call),
                first_start_ms,
                reserved_ms,
                timeline,
                starved_ms: 0.0,
                final_delay_ms: 0.0,
            };
            let agreement = self.reservations.check_call(call);
            record_result(Check::Durability, durability.and(agreement));
            let timed_checks: [(_, fn(&Case) -> _); 4] = [
                (Check::Reservation, |case| case.check_loss()),
                (Check::Deadline, |case| case.check_deadline()),
                (Check::Blame, |case| case.check_blame()),
                (Check::Availability, |case| case.check_availability()),
            ];
            for (check, run_check) in timed_checks {
                match run_check(&case) {
                    Err(error) if run_check(&case.with_stalls()).is_ok() => {
                        starved.push((check, describe_error(error)))
                    }
                    Err(error)
                        if (matches!(check, Check::Reservation | Check::Blame)
                            || check == Check::Availability && setup.shares_reservations)
                            && call.kind != CallKind::Reserve
                            && call.error_code.as_deref() == Some("nonce_lost") =>
                    {
                        let session = compute_fingerprint(&call.session_id);
                        self.suspected_losses.push((session, check, describe_error(error)))
                    }
                    result => record_result(check, result),
                }
            }
        }
        let mut lines = Vec::new();
        for (check, description) in violations {
            lines.push(format!("{check:?}: {description}"));
            self.report.add_violation(check, description);
        }
        for (check, description) in starved {
            lines.push(format!("{check:?} (starved): {description}"));
            self.report.add_starved_answer(check, description);
        }
        lines
    }

    /// Runs the checks that need the whole history.
    pub fn finish_checks(mut self) -> Report {
        let reservation_answers = self.reservations.find_unexplained_answers(&self.sessions);
        for description in self.sessions.find_unexplained_answers().chain(reservation_answers) {
            self.report.add_violation(Check::Durability, description.into());
        }
        let competing_sessions = self.reservations.list_competing_sessions();
        for (session, check, description) in self.suspected_losses {
            if !competing_sessions.contains(&session) {
                self.report.add_violation(check, description);
            }
        }
        for description in self.expiries.find_unexplained_answers() {
            self.report.add_violation(Check::Retention, description.into());
        }
        Report { session_count: self.sessions.count_sessions(), ..self.report }
    }

    fn count_call(&mut self, call: &Call, is_new_outcome: bool) {
        if is_new_outcome && call.kind == CallKind::Sign {
            if call.error_code.is_none() {
                *self.report.signed_counts.entry(call.tree.clone()).or_default() += 1;
            }
            for culprit in &call.culprits {
                *self.report.culprit_counts.entry(culprit.reason.clone()).or_default() += 1;
            }
        }
        let kind = match call.kind {
            CallKind::Sign if call.nonce_id.is_some() => "sign_reserved",
            CallKind::Sign if call.counterparty_key.is_some() => "sign_counterparty",
            CallKind::Sign if call.coordinator.is_some() => "sign_without_failover",
            CallKind::Sign => "sign",
            CallKind::Lookup => "lookup",
            CallKind::Erase => "erase",
            CallKind::Reserve => "reserve",
        };
        let answer = call.error_code.as_deref().unwrap_or("ok");
        *self.report.call_counts.entry(format!("{kind} {answer}")).or_default() += 1;
    }
}
