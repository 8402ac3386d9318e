//! Applies every check of the clients' view to a stream of calls.

use rayon::prelude::*;

use super::answers::Expectations;
use super::retention::{Expiries, Retention};
use super::sessions::Sessions;
use super::signatures::verify_result;
use super::{Check, Report, Topology};
use crate::history::{Call, CallKind, Fault};

/// Checks a history. The calls of one ID must be in the order of their answers.
pub struct CallChecker<'a> {
    expectations: Expectations<'a>,
    sessions: Sessions,
    expiries: Expiries,
    report: Report,
}

impl<'a> CallChecker<'a> {
    /// `is_redundant` tells that every node keeps a live replica and the store a majority.
    pub fn new(topology: &'a Topology, timeout_ms: u32, is_redundant: bool) -> Self {
        let expectations =
            Expectations { topology, timeout_ms: timeout_ms.into(), is_redundant, faults: None };
        Self {
            expectations,
            sessions: Sessions::default(),
            expiries: Expiries::default(),
            report: Report::default(),
        }
    }

    /// Lets IDs expire after `retention`.
    pub fn with_retention(mut self, retention: Option<Retention>) -> Self {
        self.expiries.retention = retention;
        self
    }

    /// Checks the next `calls`, given all `faults` so far if they are known. Returns the new violations.
    pub fn check_calls(
        &mut self,
        calls: &[Call],
        faults: Option<&[Fault]>,
    ) -> Vec<(Check, String)> {
        let expectations = Expectations { faults, ..self.expectations };
        let verify_call = |call: &Call| match (call.kind, &call.error_code) {
            (CallKind::Sign, None) => verify_result(expectations.topology, call),
            _ => Ok(()),
        };
        let verifications: Vec<_> = calls.par_iter().map(verify_call).collect();

        let mut violations = Vec::new();
        for (call, verification) in calls.iter().zip(verifications) {
            let mut record_result = |check, result: anyhow::Result<()>| {
                if let Err(error) = result {
                    violations.push((check, format!("{error}: {}", serde_json::json!(call))));
                }
            };
            record_result(Check::Signature, verification);
            record_result(Check::NonceReuse, self.sessions.check_nonce_use(call));
            let mut session_start_ms = None;
            record_result(
                Check::Durability,
                self.sessions.check_call(call).map(|start_ms| session_start_ms = start_ms),
            );
            record_result(Check::Retention, self.expiries.check_call(call));
            self.count_call(call);
            if call.kind != CallKind::Sign {
                continue;
            }
            record_result(
                Check::Availability,
                expectations.check_availability(call, session_start_ms.is_some()),
            );
            match (session_start_ms, &call.error_code) {
                (Some(start_ms), Some(_)) => {
                    let reserved_ms = self.sessions.get_reservation_time_ms(call);
                    record_result(
                        Check::Blame,
                        expectations.check_blame(call, start_ms, reserved_ms),
                    );
                    record_result(Check::Deadline, expectations.check_deadline(call));
                    for culprit in &call.culprits {
                        *self.report.culprit_counts.entry(culprit.reason.clone()).or_default() += 1;
                    }
                }
                (Some(_), None) => {
                    *self.report.signed_counts.entry(call.tree.clone()).or_default() += 1
                }
                (None, _) => {}
            }
        }
        for (check, description) in &violations {
            self.report.add_violation(*check, description.clone());
        }
        violations
    }

    /// Runs the checks that need the whole history.
    pub fn finish_checks(mut self) -> Report {
        for description in self.sessions.find_unexplained_answers() {
            self.report.add_violation(Check::Durability, description.into());
        }
        for description in self.expiries.find_unexplained_answers() {
            self.report.add_violation(Check::Retention, description.into());
        }
        Report { session_count: self.sessions.count_sessions(), ..self.report }
    }

    fn count_call(&mut self, call: &Call) {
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
