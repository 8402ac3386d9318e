//! Decides which failures get a sealed report, and seals those in jobs.
//!
//! A parent takes silence for lateness, so every failure is answered unless it expires or the queue is full.
//! A report takes longer to seal than a partial signature takes to compute. Lost pooled nonces, which many
//! nodes have at once, therefore get blank reports beyond a rate, and so do cancelled attempts. The parents'
//! windows bound the other reports.
//! A restart can lose every reserved nonce, so equal losses under one attempt ID share a few reports.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::machine::{Action, LinkId, Metric, StateMachine, create_timed_job};
use nestsig_wire::report::{Finding, Reason, create_blank_report, is_blank_report, seal_report};
use nestsig_wire::{ChildRecord, Failure, NonceId, NonceState, Report, RequestHeader};
use rand::RngExt;

use super::{Parents, Query, Request};
use crate::enrollment::Enrollment;
use crate::token_bucket::TokenBucket;

/// About one millisecond of sealing.
const MAX_REPORTS_PER_JOB: usize = 8;
/// Keeps a burst of failures from queuing ahead of the jobs of healthy requests.
const MAX_SEALING_JOBS: usize = 4;
/// Further failures are not answered.
pub const MAX_QUEUED_REPORTS: usize = 8192;
/// Further lost pooled nonces in a second get blank reports, which start their retries sooner.
pub const MAX_LOSS_REPORT_RATE: NonZeroU32 = NonZeroU32::new(20).unwrap();

/// The reports of losses that are kept for further fetches.
const MAX_SHARED_REPORTS: usize = 64;

/// The request that a failure answers.
pub(super) struct FailedRequest {
    pub link: LinkId,
    pub header: RequestHeader,
    pub deadline: Instant,
    pub enrollment: Option<Arc<Enrollment>>,
    /// Whether the request may concern a reserved nonce, which no other nonce can replace.
    pub may_be_reserved: bool,
}

impl FailedRequest {
    /// Returns when the parent stops waiting. Its margin is at most a tenth of its own timeout.
    fn get_expiry(&self) -> Instant {
        self.deadline + self.header.timeout / 8
    }
}

pub(super) struct UnsealedFailure {
    request: FailedRequest,
    pub is_retryable: bool,
    /// If it answers a fetch of a nonce that can never sign, the seed of its report.
    loss_seed: Option<[u8; 32]>,
    finding: Finding,
    inner: Option<Report>,
}

impl UnsealedFailure {
    pub(super) fn from_reason(request: FailedRequest, reason: Reason) -> Self {
        // A coordinator that cannot open the report must not take a full pool for a verdict.
        let is_pool_full = reason == Reason::QuotaExceeded && !request.may_be_reserved;
        let is_retryable = request.enrollment.is_some() && (reason.is_retryable() || is_pool_full);
        Self { request, is_retryable, loss_seed: None, finding: reason.into(), inner: None }
    }

    /// Returns a seed that is equal only for reports with equal contents.
    ///
    /// A group's reports differ by their paths, so a signer's must differ too (promise 5). The node that has lost
    /// `nonce_id` therefore picks a variant, of which each is a quarter as likely as the one before.
    fn derive_seed(&self, secret: &[u8; 32], nonce_id: &NonceId) -> [u8; 32] {
        let FailedRequest { header, enrollment, .. } = &self.request;
        let audit_key = enrollment.as_ref().map(|enrollment| enrollment.audit_key.to_bytes());
        let inner = self.inner.as_ref().map_or(&[][..], |inner| inner.as_slice());
        let (audit_key, finding) = (audit_key.unwrap_or_default(), self.finding.encode());
        let digest =
            hash_parts("nestsig/loss-report-variant", &[secret, &header.attempt_id, nonce_id]);
        let bits = u64::from_be_bytes(std::array::from_fn(|index| digest[index]));
        let variant = [if inner.is_empty() { bits.leading_zeros() as u8 / 2 } else { 0 }];
        let parts = [&secret[..], &header.attempt_id, &audit_key, &finding, &variant, inner];
        hash_parts("nestsig/loss-report-seed", &parts)
    }

    fn seal(&self, seed: [u8; 32]) -> Report {
        let FailedRequest { header, enrollment, .. } = &self.request;
        let audit_key = enrollment.as_ref().map(|enrollment| &enrollment.audit_key);
        seal_report(audit_key, &header.attempt_id, &self.finding, self.inner.as_ref(), seed)
    }
}

#[derive(Default)]
pub(super) struct Failures {
    queue: VecDeque<UnsealedFailure>,
    job_count: usize,
    /// The latest reports of losses, each with its seed.
    shared_reports: VecDeque<([u8; 32], Report)>,
    loss_reports: TokenBucket,
    counts: BTreeMap<Option<Reason>, u64>,
}

impl Failures {
    fn find_shared_report(&self, loss_seed: &[u8; 32]) -> Option<&Report> {
        self.shared_reports.iter().find(|(seed, _)| seed == loss_seed).map(|(_, report)| report)
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(self.counts.iter().map(|(reason, &count)| {
            Metric::new("request_failures_total", "Requests of parents that failed", count as f64)
                .with_label("reason", reason.map_or("forwarded", Reason::as_str))
        }));
    }
}

impl<T> Parents<T> {
    /// Answers `request` with a report of `finding`, followed by the child's report `inner`.
    pub(crate) fn send_failure(
        &mut self,
        request: Request,
        is_retryable: bool,
        finding: Finding,
        inner: Option<Report>,
    ) {
        let request = self.release_request(request);
        self.queue_failure(UnsealedFailure {
            request,
            is_retryable,
            loss_seed: None,
            finding,
            inner,
        });
    }

    /// Answers that the nonce of `query` cannot sign now or, if it `is_loss`, ever. A trace or a
    /// session's fetch gets a report of `finding`, followed by the child's report `inner`. Another fetch gets it only for a loss,
    /// and a FetchAndSign never.
    pub(crate) fn fail_query(
        &mut self,
        now: Instant,
        query: Query,
        is_loss: bool,
        is_retryable: bool,
        finding: Finding,
        inner: Option<Report>,
    ) {
        self.end_fetch(&query);
        let Query { header, link, deadline, .. } = query;
        let has_report = query.signing.is_none() && (is_loss || query.accepts_failure);
        let Some(header) = header.filter(|_| has_report) else {
            let state = match finding.reason {
                _ if is_loss => NonceState::Lost,
                Some(Reason::Unavailable) => NonceState::Silent,
                _ => NonceState::Unknown,
            };
            return self.send_nonce_state(now, query, state);
        };
        let enrollment = self.enrollments.get(&header.tree_key).cloned();
        let request = FailedRequest { link, header, deadline, enrollment, may_be_reserved: true };
        let mut failure =
            UnsealedFailure { request, is_retryable, loss_seed: None, finding, inner };
        failure.loss_seed =
            is_loss.then(|| failure.derive_seed(&self.reservation_id_key, &query.key.1));
        self.queue_failure(failure);
    }

    /// Answers `query` with a finding about this node.
    pub(crate) fn reject_query(&mut self, now: Instant, query: Query, reason: Reason) {
        let is_loss = reason == Reason::NonceLost;
        self.fail_query(now, query, is_loss, reason.is_retryable(), reason.into(), None);
    }

    /// Answers `request` with a finding about this node.
    pub(crate) fn reject_request(&mut self, request: Request, reason: Reason) {
        let request = self.release_request(request);
        self.queue_failure(UnsealedFailure::from_reason(request, reason));
    }

    /// Ends `request` without a reply, because its deadline has passed.
    pub(crate) fn drop_request(&mut self, request: Request) {
        let link = self.release_request(request).link;
        self.omit_reply(link);
    }

    pub(super) fn queue_failure(&mut self, mut failure: UnsealedFailure) {
        let Some(now) = self.latest_input_time else { return };
        // Blank slots behind a sealed one would reveal a group (promise 5).
        if failure.inner.take_if(|report| is_blank_report(report)).is_some() {
            failure.finding.reason = Some(Reason::NonceLost);
        }
        let failures = &mut self.failures;
        *failures.counts.entry(failure.finding.reason).or_default() += 1;
        let only_needs_retry = failure.finding.reason == Some(Reason::NonceLost)
            && failure.is_retryable
            && !failure.request.may_be_reserved;
        let is_allowed =
            !only_needs_retry || failures.loss_reports.take_token(now, MAX_LOSS_REPORT_RATE);
        if let Some(report) = failure.loss_seed.and_then(|seed| failures.find_shared_report(&seed))
        {
            let report = Some(report.clone());
            self.finish_failure(now, failure, report);
        } else if is_allowed && failures.queue.len() < MAX_QUEUED_REPORTS {
            failures.queue.push_back(failure);
        } else {
            self.finish_failure(now, failure, only_needs_retry.then(create_blank_report));
        }
    }

    pub(super) fn start_sealing<M: StateMachine>(
        &mut self,
        now: Instant,
        get_parents: fn(&mut M) -> &mut Self,
    ) -> Vec<Action<M>>
    where
        T: 'static,
    {
        let mut actions = Vec::new();
        while self.failures.job_count < MAX_SEALING_JOBS && !self.failures.queue.is_empty() {
            let batch = self.take_sealing_batch(now);
            let seal_batch = move |started_at| {
                let seal_failure = |(failure, seed): (UnsealedFailure, _)| {
                    let is_awaited = started_at < failure.request.get_expiry();
                    (is_awaited.then(|| failure.seal(seed)), failure)
                };
                batch.into_iter().map(seal_failure).collect()
            };
            self.failures.job_count += 1;
            actions.push(Action::RunJob(create_timed_job(
                seal_batch,
                move |machine, now, results: Vec<(Option<Report>, UnsealedFailure)>| {
                    let parents = get_parents(machine);
                    parents.failures.job_count -= 1;
                    for (report, failure) in results {
                        if let (Some(seed), Some(report)) = (failure.loss_seed, &report) {
                            parents.share_report(now, seed, report);
                        }
                        parents.finish_failure(now, failure, report);
                    }
                },
            )));
        }
        actions
    }

    /// Answers the queued and the later losses that have `seed` with `report`.
    fn share_report(&mut self, now: Instant, seed: [u8; 32], report: &Report) {
        let failures = &mut self.failures;
        if failures.find_shared_report(&seed).is_some() {
            return;
        }
        failures.shared_reports.truncate(MAX_SHARED_REPORTS - 1);
        failures.shared_reports.push_front((seed, report.clone()));
        if failures.queue.iter().any(|failure| failure.loss_seed == Some(seed)) {
            let equal: VecDeque<_>;
            (equal, failures.queue) =
                failures.queue.drain(..).partition(|failure| failure.loss_seed == Some(seed));
            for failure in equal {
                self.finish_failure(now, failure, Some(report.clone()));
            }
        }
    }

    /// Returns the oldest failures that a parent still awaits, each with a seed.
    fn take_sealing_batch(&mut self, now: Instant) -> Vec<(UnsealedFailure, [u8; 32])> {
        let mut batch = Vec::new();
        while batch.len() < MAX_REPORTS_PER_JOB
            && let Some(failure) = self.failures.queue.pop_front()
        {
            let request = &failure.request;
            let Some(link) = self.links.get(&request.link).filter(|_| now < request.get_expiry())
            else {
                self.finish_failure(now, failure, None);
                continue;
            };
            // A sibling's refusal has ended the round, which no longer counts in the parent's window.
            if self.cancellations.contains(&(link.parent_index, request.header.attempt_id)) {
                let failure = UnsealedFailure { is_retryable: true, ..failure };
                self.finish_failure(now, failure, Some(create_blank_report()));
            } else {
                let seed = failure.loss_seed.unwrap_or_else(|| self.rng.random());
                batch.push((failure, seed));
            }
        }
        if self.failures.queue.is_empty() {
            self.failures.queue.shrink_to_fit();
        }
        batch
    }

    /// Sends `report`. Without one, the request stays unanswered.
    fn finish_failure(&mut self, now: Instant, failure: UnsealedFailure, report: Option<Report>) {
        let FailedRequest { link, header, deadline, .. } = failure.request;
        let Some(report) = report else { return self.omit_reply(link) };
        let (request_id, is_retryable) = (header.request_id, failure.is_retryable);
        let reply = if failure.loss_seed.is_some() {
            ChildRecord::Loss { request_id, report }
        } else {
            ChildRecord::Failure { request_id, failure: Failure { is_retryable, report } }
        };
        self.send_reply(now, link, deadline, &reply);
    }

    fn release_request(&mut self, request: Request) -> FailedRequest {
        self.pending_reservations.remove(&request);
        self.end_request(&request);
        let Request { link, header, deadline, enrollment, account, .. } = request;
        let (enrollment, may_be_reserved) = (Some(enrollment), account.is_reserved);
        FailedRequest { link, header, deadline, enrollment, may_be_reserved }
    }
}
