//! Answers whether a reserved nonce can sign a request.
//!
//! A signing request consumes its nonce whatever the result, so whatever can refuse it is settled by its
//! check, which consumes nothing. A check passes only if, in this order:
//!
//! 1. The rules allow the request.
//! 2. The approver has [approved it](super::preapprovals).
//! 3. The audit log and the witness of the nonce's incarnation have just worked.
//! 4. The request has [a booking](super::bookings) in the rate limit.
//!
//! If one of them fails later, or the request had no check, it waits until its deadline.
//! A successor's check of a request that has already consumed the nonce needs only the first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use nestsig_signer_core::IncarnationId;
use nestsig_wire::NonceState;
use nestsig_wire::report::Reason;

use super::Signer;
use super::approval::{Approval, Subject};
use super::policy::Rule;
use super::preapprovals::{Preapproval, RequestDigest};
use crate::parents::{CheckedRequest, Query};

/// What a check waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dependency {
    Witness(IncarnationId),
    AuditLog,
    Approval(RequestDigest),
}

/// A check's deadline and serial number.
type CheckId = (Instant, u64);

#[derive(Default)]
pub(super) struct PendingChecks {
    checks: BTreeMap<CheckId, (Dependency, Query)>,
    ids: BTreeMap<Dependency, BTreeSet<CheckId>>,
    /// Their checks may no longer have to wait.
    changed_dependencies: Vec<Dependency>,
    insertion_count: u64,
}

impl PendingChecks {
    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.checks.keys().next().map(|(deadline, _)| *deadline)
    }

    pub(super) fn wake_checks(&mut self, dependency: Dependency) {
        self.changed_dependencies.push(dependency);
    }

    /// Wakes every check that waits for an approval.
    pub(super) fn record_policy_change(&mut self) {
        let approvals = self.ids.range(Dependency::Approval(RequestDigest::default())..);
        self.changed_dependencies.extend(approvals.map(|(dependency, _)| *dependency));
    }

    fn insert_check(&mut self, dependency: Dependency, check: Query) {
        self.insertion_count += 1;
        let id = (check.deadline, self.insertion_count);
        self.ids.entry(dependency).or_default().insert(id);
        self.checks.insert(id, (dependency, check));
    }

    fn take_checks(&mut self, dependency: Dependency) -> Vec<Query> {
        let ids = self.ids.remove(&dependency).into_iter().flatten();
        ids.filter_map(|id| Some(self.checks.remove(&id)?.1)).collect()
    }

    fn pop_expired(&mut self, now: Instant) -> Option<(Dependency, Query)> {
        let entry = self.checks.first_entry().filter(|entry| entry.key().0 <= now)?;
        let (id, (dependency, check)) = entry.remove_entry();
        let ids = self.ids.get_mut(&dependency)?;
        ids.remove(&id);
        if ids.is_empty() {
            self.ids.remove(&dependency);
        }
        Some((dependency, check))
    }
}

/// Why a check does not pass now.
enum Obstacle {
    Rule(Rule),
    /// It is not written to the audit log.
    Failure(Reason),
    Pending(Dependency),
}

impl Signer {
    pub(super) fn handle_query(&mut self, now: Instant, query: Query) {
        self.evaluate_query(now, query, false);
    }

    /// Continues the checks whose dependency has answered, and fails those whose deadline has passed.
    pub(super) fn finish_checks(&mut self, now: Instant) {
        let mut dependencies = std::mem::take(&mut self.pending_checks.changed_dependencies);
        for (&dependency, _) in self.pending_checks.ids.range(..Dependency::AuditLog) {
            if let Dependency::Witness(id) = dependency
                && !self.witnesses.probe_unless_confirmed(now, id)
            {
                dependencies.push(dependency);
            }
        }
        for dependency in dependencies {
            // Testing the log again could outlast the witness's answer, and so on forever.
            let is_log_tested = dependency <= Dependency::AuditLog;
            for check in self.pending_checks.take_checks(dependency) {
                self.evaluate_query(now, check, is_log_tested);
            }
        }
        while let Some((dependency, check)) = self.pending_checks.pop_expired(now) {
            let reason = match dependency {
                Dependency::Approval(_) => Reason::Timeout,
                Dependency::Witness(_) | Dependency::AuditLog => Reason::Unavailable,
            };
            self.parents.reject_query(now, check, reason);
        }
    }

    fn evaluate_query(&mut self, now: Instant, query: Query, is_log_tested: bool) {
        let id = self.parents.get_queried_nonce(&query).map(|nonce| nonce.incarnation_id());
        let result = match (&query.request, id) {
            (Some(request), Some(id)) => {
                self.clear_request(now, &query, request, id, is_log_tested)
            }
            (Some(request), None) if self.parents.has_kept_reply(&query) => {
                self.check_request_rules(request).map_err(Obstacle::Rule)
            }
            (None, Some(id)) => {
                let is_live = self.witnesses.is_responsive(now, id);
                let state = if is_live { NonceState::Live } else { NonceState::Unknown };
                return self.parents.send_nonce_state(now, query, state);
            }
            (_, None) => Err(Obstacle::Failure(Reason::NonceLost)),
        };
        match result {
            Ok(()) => self.parents.send_nonce_state(now, query, NonceState::Live),
            Err(Obstacle::Rule(rule)) => {
                if let Some(request) = &query.request {
                    self.replies.record_refused_check(request, rule);
                }
                self.parents.reject_query(now, query, rule.get_reason());
            }
            Err(Obstacle::Failure(reason)) => self.parents.reject_query(now, query, reason),
            Err(Obstacle::Pending(dependency)) => {
                self.pending_checks.insert_check(dependency, query)
            }
        }
    }

    /// Returns the enrollment or local rule that now forbids `request`, other than the rate limit.
    pub(super) fn check_request_rules(&self, request: &CheckedRequest) -> Result<(), Rule> {
        let CheckedRequest { parent_name, header, context, .. } = request;
        let enrollments = self.parents.enrollments();
        (self.policy.check_rules(enrollments, parent_name, &header.tree_key, &context.selector))
            .map_or(Ok(()), Err)
    }

    /// Obtains what `request`, which `check` carries, needs to sign with a nonce of the incarnation `id`.
    fn clear_request(
        &mut self,
        now: Instant,
        check: &Query,
        request: &CheckedRequest,
        id: IncarnationId,
        is_log_tested: bool,
    ) -> Result<(), Obstacle> {
        let CheckedRequest { header, nonce_id, .. } = request;
        self.check_request_rules(request).map_err(Obstacle::Rule)?;
        if self.replies.probe_audit_log_failure(now) {
            return Err(Obstacle::Failure(Reason::Unavailable));
        }
        self.obtain_approval(now, check, request, id)?;
        if !is_log_tested && self.replies.probe_unless_confirmed(now) {
            return Err(Obstacle::Pending(Dependency::AuditLog));
        }
        if self.witnesses.probe_unless_confirmed(now, id) {
            return Err(Obstacle::Pending(Dependency::Witness(id)));
        }
        if !self.witnesses.is_responsive(now, id) {
            return Err(Obstacle::Failure(Reason::Unavailable));
        }
        let is_booked = (self.policy.measure_backlog(now, self.throttled_tasks.len()))
            .is_none_or(|backlog| self.bookings.book(now, *nonce_id, header, backlog));
        is_booked.then_some(()).ok_or(Obstacle::Rule(Rule::RateLimit))
    }

    fn obtain_approval(
        &mut self,
        now: Instant,
        check: &Query,
        request: &CheckedRequest,
        id: IncarnationId,
    ) -> Result<(), Obstacle> {
        let (Some(generation), Some(timeout)) =
            (self.policy.get_approver_generation(), self.policy().approver_timeout)
        else {
            return Ok(());
        };
        let CheckedRequest { nonce_id, enrollment, context, .. } = request;
        let digest = RequestDigest::compute(generation, nonce_id, enrollment, context);
        match self.preapprovals.consult_preapproval(now, digest) {
            Some(Preapproval::Decided(Approval::Approved)) => return Ok(()),
            Some(Preapproval::Decided(Approval::Denied)) => {
                return Err(Obstacle::Rule(Rule::Approver));
            }
            Some(Preapproval::Decided(Approval::Unavailable)) => {
                return Err(Obstacle::Rule(Rule::ApproverUnavailable));
            }
            Some(Preapproval::Pending) => {}
            None if !self.policy.take_preapproval_token(now) => {
                return Err(Obstacle::Rule(Rule::RateLimit));
            }
            None => {
                let incarnation = (self.witnesses.get_incarnation(id))
                    .filter(|_| self.preapprovals.start_preapproval(digest))
                    .ok_or(Obstacle::Failure(Reason::Unavailable))?;
                // The call may outlast this check, so that a repeat of the session finds its result.
                let subject = Subject::Check {
                    digest,
                    key: check.get_request_key(),
                    deadline: check.deadline.max(now + timeout),
                    request: Box::new(request.clone()),
                };
                self.pending_approvals.insert(now, timeout, &incarnation.token(), subject);
            }
        }
        Err(Obstacle::Pending(Dependency::Approval(digest)))
    }

    /// Passes the approver's answer to the checks of the request with `digest`.
    pub(super) fn finish_preapproval(&mut self, digest: RequestDigest, approval: Approval) {
        self.preapprovals.record_answer(digest, approval);
        self.pending_checks.wake_checks(Dependency::Approval(digest));
    }
}
