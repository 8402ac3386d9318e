//! One attempt of a session: fresh nonces from every child, one signing round, verification.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_musig::{
    PartialSignature, TopInput, TopSession, begin_top_sessions, combine_signatures,
    complete_partial_signatures,
};

use super::blame::{Evidence, Weight};
use super::call::CallError;
use super::records::{PartialOutcome, SessionOutcome};
use super::sessions::{Phase, SessionIndex, SessionRequest};
use super::{Coordinator, Round};
use crate::fanout::{ChildNonce, Fault, RoundHeader, Signed, collect_contributions};
use crate::machine::{Action, Metric, PeerId, start_batch_jobs};
use crate::wire::SigningContext;

/// Hedges and retries together.
const MAX_ATTEMPTS: usize = 32;
/// Later attempts run one at a time. One lost nonce fails every attempt in flight, so hedges would
/// otherwise use up the attempts that the retries need.
const MAX_HEDGED_ATTEMPTS: usize = 16;
/// With less time than this, the deepest level could not blame a silent child.
pub(super) const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(50);
/// About 1.5 ms. libsecp256k1 verifies one signature at a time, so a larger job only adds latency.
const MAX_VERIFICATIONS_PER_JOB: usize = 32;

/// An attempt whose session values are yet to be computed.
struct NewAttempt {
    request: Arc<SessionRequest>,
    number: usize,
    nonces: Vec<ChildNonce>,
}

pub(super) struct Attempt {
    pub(super) request: Arc<SessionRequest>,
    pub(super) header: RoundHeader,
    /// 1 for the first attempt of its session.
    pub(super) number: usize,
    pub(super) is_overtaken: bool,
    top: TopSession,
    started_at: Instant,
}

/// An attempt whose replies await verification.
struct Completion {
    attempt: Box<Attempt>,
    signed: Signed,
}

/// A verified outcome, or the replicas that sent wrong partial signatures.
type VerificationResult = Result<SessionOutcome, Vec<PeerId>>;

#[derive(Default)]
pub(super) struct Attempts {
    new_attempts: Vec<NewAttempt>,
    completions: Vec<Completion>,
    attempt_count: u64,
    hedge_count: u64,
}

impl Attempts {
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
}

impl Coordinator {
    /// Starts an attempt with pooled nonces, or queues the session until there are some.
    pub(super) fn start_attempt(&mut self, now: Instant, index: SessionIndex) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        if session.phase != Phase::Signing || session.starved.is_some() {
            return;
        }
        let is_first = session.started_attempt_count == 0;
        let is_late = now + MIN_ATTEMPT_TIMEOUT > session.request.context.round_deadline;
        if session.started_attempt_count >= MAX_ATTEMPTS || is_late && !is_first {
            return self.stop_attempts(now, index);
        }
        if session.started_attempt_count >= MAX_HEDGED_ATTEMPTS && session.active_attempt_count > 0
        {
            return;
        }
        // A stale nonce may lead to the replica that stalled an earlier attempt.
        match self.fanout.take_nonces(&session.request.tree.child_ids, is_first) {
            Ok(nonces) => {
                self.hedging.schedule_hedge(
                    now,
                    session,
                    self.fanout.estimate_round_latency(&nonces),
                );
                self.queue_attempt(index, nonces);
            }
            Err(child_id) => self.enter_starvation(now, index, child_id),
        }
    }

    pub(super) fn queue_attempt(&mut self, index: SessionIndex, nonces: Vec<ChildNonce>) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        self.attempts.attempt_count += 1;
        self.attempts.hedge_count += u64::from(session.active_attempt_count > 0);
        session.started_attempt_count += 1;
        session.active_attempt_count += 1;
        self.attempts.new_attempts.push(NewAttempt {
            request: session.request.clone(),
            number: session.started_attempt_count,
            nonces,
        });
    }

    pub(super) fn send_attempt(
        &mut self,
        now: Instant,
        attempt: Box<Attempt>,
        nonces: Vec<ChildNonce>,
    ) {
        let call = &attempt.request.call;
        let context = SigningContext {
            selector: call.selector,
            message: call.message.clone(),
            policy_data: call.policy_data.clone(),
            nonce_path: Bytes::copy_from_slice(attempt.top.nonce_path()),
        };
        self.fanout.start_signing(now, attempt.header, nonces, context, Round::Attempt(attempt));
    }

    /// Queues replies for verification. Those of a decided session are never combined.
    pub(super) fn queue_completion(&mut self, attempt: Box<Attempt>, signed: Signed) {
        if let Some(session) = self.sessions.get_undecided(attempt.request.index) {
            self.hedging.record_completion(
                session,
                &attempt,
                self.intake.attempt_latency.get_median(),
            );
            self.attempts.completions.push(Completion { attempt, signed });
        }
    }

    pub(super) fn fail_attempt(&mut self, now: Instant, attempt: &Attempt, fault: Fault) {
        let request = &attempt.request;
        let Some(session) = self.sessions.get_undecided(request.index) else { return };
        session.active_attempt_count -= 1;
        let can_retry = fault.is_retryable
            && request.call.nonce_id.is_none()
            && session.phase == Phase::Signing;
        let timeout = attempt.header.deadline - attempt.started_at;
        let had_ample_time = timeout * 4 >= attempt.header.deadline - request.opened_at;
        let weight = if had_ample_time && !fault.is_retryable {
            Weight::Decisive
        } else {
            Weight::Transient
        };
        let is_rushed = timeout < MIN_ATTEMPT_TIMEOUT && !fault.is_retryable;
        if !is_rushed {
            session.blame.add_evidence(
                weight,
                Evidence::Sealed { attempt_id: attempt.header.attempt_id, fault },
            );
        }
        if !can_retry {
            self.stop_attempts(now, request.index);
        } else if session.active_attempt_count == 0 || session.hedge_at.is_none() {
            self.start_attempt(now, request.index);
        }
    }

    pub(super) fn start_attempt_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        start_batch_jobs(
            &mut self.attempts.new_attempts,
            actions,
            compute_top_sessions,
            Self::begin_round,
        );
        let mut completions = self.attempts.completions.drain(..);
        while completions.len() > 0 {
            let mut batch = completions.by_ref().take(MAX_VERIFICATIONS_PER_JOB).collect();
            start_batch_jobs(&mut batch, actions, verify_completions, Self::handle_verification);
        }
    }

    fn begin_round(&mut self, now: Instant, new: NewAttempt, top: Result<TopSession, CallError>) {
        let NewAttempt { request, number, nonces } = new;
        if self.sessions.get_undecided(request.index).is_none() {
            return self.fanout.return_nonces(now, nonces);
        }
        let top = match top {
            Ok(top) => top,
            Err(error) => return self.abandon_session(now, request.index, error),
        };
        let header = self.create_round_header(&request.tree, request.context.round_deadline);
        let attempt = Box::new(Attempt {
            request,
            header,
            number,
            is_overtaken: false,
            top,
            started_at: now,
        });
        match attempt.request.call.nonce_id.clone() {
            Some(nonce_id) => self.consume_reservation(nonce_id, attempt, nonces),
            None => self.send_attempt(now, attempt, nonces),
        }
    }

    fn handle_verification(
        &mut self,
        now: Instant,
        completion: Completion,
        result: VerificationResult,
    ) {
        match result {
            Ok(outcome) => {
                self.intake.attempt_latency.record_sample(now - completion.attempt.started_at);
                self.accept_result(now, completion.attempt.request.index, outcome);
            }
            Err(peers) => {
                let fault = self.fanout.blame_invalid_peers(now, &peers);
                self.fail_attempt(now, &completion.attempt, fault);
            }
        }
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
    let has_counterparty =
        |completion: &Completion| completion.attempt.request.call.selector.counterparty.is_some();
    let counterparty_sums: Vec<_> =
        (batch.iter().filter(|completion| has_counterparty(completion)))
            .map(|completion| (&completion.attempt.top, completion.signed.sum_signatures()))
            .collect();
    let mut partial_signatures = complete_partial_signatures(&counterparty_sums).into_iter();
    let verify = |completion: &Completion| {
        let Completion { attempt, signed } = completion;
        let outcome = if has_counterparty(completion) {
            partial_signatures.next().and_then(|ours| create_partial_outcome(attempt, ours.ok()?))
        } else {
            let signature = attempt
                .top
                .complete_signature(signed.sum_signatures(), &attempt.request.call.message);
            signature.ok().map(SessionOutcome::Signed)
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
