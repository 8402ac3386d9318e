//! Seals failure reports in jobs and sends them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::RngExt;

use super::{Parents, Request};
use crate::enrollment::Enrollment;
use crate::machine::{Action, LinkId, Metric, StateMachine, create_job};
use crate::report::{Finding, Reason, seal_report};
use crate::wire::{ChildRecord, Failure, Report, RequestHeader};

/// About one millisecond of sealing.
const MAX_REPORTS_PER_JOB: usize = 8;
/// Keeps a burst of failures from queuing ahead of the jobs of healthy requests.
const MAX_SEALING_JOBS: usize = 4;

pub(super) struct UnsealedFailure {
    link: LinkId,
    header: RequestHeader,
    enrollment: Option<Arc<Enrollment>>,
    pub is_retryable: bool,
    finding: Finding,
    inner: Option<Report>,
}

impl UnsealedFailure {
    pub(crate) fn from_reason(
        link: LinkId,
        header: RequestHeader,
        enrollment: Option<Arc<Enrollment>>,
        reason: Reason,
    ) -> Self {
        let is_retryable =
            enrollment.is_some() && matches!(reason, Reason::NonceLost | Reason::Timeout);
        Self { link, header, enrollment, is_retryable, finding: reason.into(), inner: None }
    }

    fn seal(self, seed: [u8; 32]) -> (LinkId, ChildRecord) {
        let audit_key = self.enrollment.as_ref().map(|enrollment| &enrollment.audit_key);
        let report = seal_report(
            audit_key,
            &self.header.attempt_id,
            &self.finding,
            self.inner.as_ref(),
            seed,
        );
        let failure = Failure { is_retryable: self.is_retryable, report };
        (self.link, ChildRecord::Failure { request_id: self.header.request_id, failure })
    }
}

#[derive(Default)]
pub(super) struct Failures {
    queue: VecDeque<UnsealedFailure>,
    job_count: usize,
    counts: BTreeMap<Option<Reason>, u64>,
}

impl Failures {
    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend(self.counts.iter().map(|(reason, &count)| {
            Metric::new("request_failures_total", "Failures sent to parents", count as f64)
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
        self.pending_reservations.remove(&request);
        let Request { link, header, enrollment, account, .. } = request;
        self.quotas.release(account);
        let enrollment = Some(enrollment);
        self.queue_failure(UnsealedFailure {
            link,
            header,
            enrollment,
            is_retryable,
            finding,
            inner,
        });
    }

    /// Answers `request` with a finding about this node. A lost nonce and a timeout are retryable.
    pub(crate) fn reject_request(&mut self, request: Request, reason: Reason) {
        self.pending_reservations.remove(&request);
        let Request { link, header, enrollment, account, .. } = request;
        self.quotas.release(account);
        self.queue_failure(UnsealedFailure::from_reason(link, header, Some(enrollment), reason));
    }

    pub(super) fn queue_failure(&mut self, failure: UnsealedFailure) {
        *self.failures.counts.entry(failure.finding.reason).or_default() += 1;
        self.failures.queue.push_back(failure);
    }

    pub(super) fn start_sealing<M: StateMachine>(
        &mut self,
        actions: &mut Vec<Action<M>>,
        get_parents: fn(&mut M) -> &mut Self,
    ) where
        T: 'static,
    {
        while self.failures.job_count < MAX_SEALING_JOBS {
            let batch: Vec<_> = std::iter::from_fn(|| self.failures.queue.pop_front())
                .filter(|failure| self.links.contains_key(&failure.link))
                .take(MAX_REPORTS_PER_JOB)
                .map(|failure| (failure, self.rng.random()))
                .collect();
            if batch.is_empty() {
                return;
            }
            self.failures.job_count += 1;
            actions.push(Action::RunJob(create_job(
                move || batch.into_iter().map(|(failure, seed)| failure.seal(seed)).collect(),
                move |machine, now, replies: Vec<_>| {
                    let parents = get_parents(machine);
                    parents.failures.job_count -= 1;
                    for (link, reply) in replies {
                        parents.send_reply(now, link, &reply);
                    }
                },
            )));
        }
    }
}
