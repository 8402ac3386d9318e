//! One attempt of a session: fresh nonces from every child, one signing round, verification.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use nestsig_musig::{
    PartialSignature, TopInput, TopSession, begin_top_sessions, combine_signatures,
    complete_partial_signatures, complete_signatures,
};

use super::Coordinator;
use super::call::CallError;
use super::context::Round;
use super::records::{PartialOutcome, SessionOutcome};
use super::session::{SessionEvent, SessionRequest};
use crate::fanout::{ChildNonce, Fanout, RoundHeader, Signed, collect_contributions};
use crate::machine::{Action, Metric, PeerId, start_batch_jobs};
use crate::wire::SigningContext;

/// An attempt whose session values are yet to be computed.
pub(super) struct NewAttempt {
    pub(super) request: Arc<SessionRequest>,
    pub(super) number: usize,
    pub(super) nonces: Vec<ChildNonce>,
}

pub(super) struct Attempt {
    pub(super) request: Arc<SessionRequest>,
    pub(super) header: RoundHeader,
    /// 1 for the first attempt of its session.
    pub(super) number: usize,
    pub(super) top: TopSession,
    pub(super) started_at: Instant,
}

pub(super) struct UnsentAttempt {
    pub(super) attempt: Box<Attempt>,
    pub(super) nonces: Vec<ChildNonce>,
}

impl UnsentAttempt {
    pub(super) fn send_requests(self, now: Instant, fanout: &mut Fanout<Round>) {
        let Self { attempt, nonces } = self;
        let call = &attempt.request.call;
        let context = SigningContext {
            selector: call.selector,
            message: call.message.clone(),
            policy_data: call.policy_data.clone(),
            nonce_path: Bytes::copy_from_slice(attempt.top.nonce_path()),
            final_nonce_hint: Some(attempt.top.final_nonce()),
        };
        fanout.start_signing(now, attempt.header, nonces, context, Round::Attempt(attempt));
    }
}

/// An attempt whose replies await verification.
struct Completion {
    attempt: Box<Attempt>,
    signed: Signed,
}

/// A verified outcome, or the replicas that sent wrong partial signatures.
pub(super) type VerificationResult = Result<SessionOutcome, Vec<PeerId>>;

/// The attempts that await a job.
#[derive(Default)]
pub(super) struct AttemptQueue {
    new_attempts: Vec<NewAttempt>,
    completions: Vec<Completion>,
    attempt_count: u64,
    hedge_count: u64,
}

impl AttemptQueue {
    /// Returns whether a batch of attempts is about to be sent.
    pub(super) fn is_batch_forming(&self) -> bool {
        !self.new_attempts.is_empty()
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([
            Metric::new(
                "attempts_total",
                "Attempts, including hedges and retries.",
                self.attempt_count as f64,
            ),
            Metric::new(
                "hedges_total",
                "Attempts started while another was in flight.",
                self.hedge_count as f64,
            ),
        ]);
    }

    /// Its session receives [`SessionEvent::Prepared`].
    pub(super) fn queue_preparation(&mut self, new: NewAttempt, is_hedge: bool) {
        self.attempt_count += 1;
        self.hedge_count += u64::from(is_hedge);
        self.new_attempts.push(new);
    }

    /// Its session receives [`SessionEvent::Verified`].
    pub(super) fn queue_verification(&mut self, attempt: Box<Attempt>, signed: Signed) {
        self.completions.push(Completion { attempt, signed });
    }

    pub(super) fn start_jobs(&mut self, actions: &mut Vec<Action<Coordinator>>) {
        start_batch_jobs(
            &mut self.new_attempts,
            actions,
            compute_top_sessions,
            |coordinator, now, new, top| {
                coordinator.context.calls.admission.finish_preparation(&new.request.tree.child_ids);
                coordinator.route_to_session(
                    now,
                    new.request.index,
                    SessionEvent::Prepared(new, top),
                );
            },
        );
        start_batch_jobs(
            &mut self.completions,
            actions,
            verify_completions,
            |coordinator, now, Completion { attempt, .. }, result| {
                if result.is_ok() {
                    coordinator.context.batching.record_attempt_latency(now - attempt.started_at);
                }
                coordinator.route_to_session(
                    now,
                    attempt.request.index,
                    SessionEvent::Verified(attempt, result),
                );
            },
        );
    }
}

fn compute_top_sessions(batch: &[NewAttempt]) -> Vec<Result<TopSession, CallError>> {
    let contributions: Vec<_> =
        batch.iter().map(|new| collect_contributions(&new.nonces)).collect();
    let inputs: Vec<_> = (batch.iter().zip(&contributions))
        .map(|(NewAttempt { request, .. }, contributions)| TopInput {
            group_key: &request.tree.key,
            key: &request.key,
            selector: &request.call.selector,
            message: &request.call.message,
            contributions,
        })
        .collect();
    let check_counterparty = |(top, new): (nestsig_musig::Result<TopSession>, &NewAttempt)| {
        let (top, theirs) = (top?, new.request.call.counterparty_partial_signature);
        theirs
            .is_none_or(|theirs| top.verify_counterparty(theirs))
            .then_some(top)
            .ok_or_else(CallError::blame_counterparty)
    };
    begin_top_sessions(&inputs).into_iter().zip(batch).map(check_counterparty).collect()
}

fn verify_completions(batch: &[Completion]) -> Vec<VerificationResult> {
    let (mut ordinary_sums, mut counterparty_sums) = (Vec::new(), Vec::new());
    for Completion { attempt, signed } in batch {
        let (call, sum) = (&attempt.request.call, signed.sum_signatures());
        match call.selector.counterparty {
            None => ordinary_sums.push((&attempt.top, sum, &call.message[..])),
            Some(_) => counterparty_sums.push((&attempt.top, sum)),
        }
    }
    let mut signatures = complete_signatures(&ordinary_sums).into_iter();
    let mut partial_signatures = complete_partial_signatures(&counterparty_sums).into_iter();
    let verify = |Completion { attempt, signed }: &Completion| {
        let outcome = if attempt.request.call.selector.counterparty.is_some() {
            partial_signatures.next().and_then(|ours| create_partial_outcome(attempt, ours.ok()?))
        } else {
            signatures.next().and_then(Result::ok).map(SessionOutcome::Signed)
        };
        let child_keys = attempt.request.tree.key.child_keys();
        outcome.ok_or_else(|| {
            signed.find_invalid_peers(child_keys, |index| attempt.top.child_values(index))
        })
    };
    batch.iter().map(verify).collect()
}

fn create_partial_outcome(attempt: &Attempt, ours: PartialSignature) -> Option<SessionOutcome> {
    let (call, public_key) =
        (&attempt.request.call, attempt.request.key.public_key().to_x_only_bytes());
    let mut signature = attempt.top.prepare_combination(ours);
    if let Some(theirs) = call.counterparty_partial_signature {
        signature = combine_signatures(&signature, theirs, &public_key, &call.message).ok()?;
    }
    Some(SessionOutcome::PartiallySigned(PartialOutcome {
        public_nonce: attempt.top.public_nonce()?.to_bytes(),
        partial_signature: ours.to_bytes(),
        signature,
        is_complete: call.counterparty_partial_signature.is_some(),
    }))
}
