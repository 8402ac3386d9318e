//! One attempt of a session, and the jobs that prepare and verify it.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use nestsig_musig::{
    Contribution, PartialSignature, SessionKey, TopInput, TopSession, begin_top_sessions,
    complete_counterparty_signatures, complete_partial_signatures, complete_signatures,
    derive_keys, verify_counterparties,
};
use nestsig_node::fanout::{ChildNonce, Signed, collect_contributions};
use nestsig_records::call::{CallError, Origin, SignCall, TaskId};
use nestsig_records::records::{PartialOutcome, ReservationRecord, SessionOutcome, SessionRecord};
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::machine::PeerId;
use nestsig_wire::{AttemptId, Record, SigningContext};

use super::timeline::Timeline;
use crate::trees::Tree;
use crate::validation::require_valid;

/// The part of a session that its attempts share.
pub(crate) struct SessionRequest {
    pub(crate) call: SignCall,
    pub(crate) tree: Arc<Tree>,
    pub(crate) origin: Origin,
    /// The first job that needs the key derives it, so a rejected call costs no arithmetic.
    key: OnceLock<Result<RequestKey, CallError>>,
    /// Only the state machine's thread uses it.
    timeline: Mutex<Timeline>,
}

pub(crate) struct RequestKey {
    pub(crate) key: SessionKey,
    /// The hash of what makes two calls the same request.
    pub(crate) digest: [u8; 32],
}

impl SessionRequest {
    pub(crate) fn new(call: SignCall, tree: Arc<Tree>, origin: Origin) -> Self {
        Self { call, tree, origin, key: OnceLock::new(), timeline: Mutex::default() }
    }

    pub(crate) fn lock_timeline(&self) -> MutexGuard<'_, Timeline> {
        self.timeline.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns `None` until [`derive_missing_keys`] has run, and an error if the call selects no key or
    /// expects another.
    pub(crate) fn get_key(&self) -> Result<Option<&RequestKey>, CallError> {
        self.key.get().map(|key| key.as_ref().map_err(CallError::clone)).transpose()
    }

    pub(crate) fn create_record(
        &self,
        now: Instant,
        key: &RequestKey,
        outcome: SessionOutcome,
    ) -> SessionRecord {
        SessionRecord {
            details: Some(self.lock_timeline().create_details(
                now,
                &self.call,
                &self.origin,
                &outcome,
            )),
            request_digest: key.digest,
            tree: self.tree.name.clone(),
            owner: self.origin.caller.name.clone(),
            public_key: key.key.public_key().to_x_only_bytes(),
            outcome,
        }
    }

    fn check_key(&self, key: SessionKey) -> Result<RequestKey, CallError> {
        let (call, public_key) = (&self.call, key.public_key().to_x_only_bytes());
        let expected_key = call.expected_public_key.unwrap_or(public_key);
        require_valid(expected_key == public_key, || {
            let [expected, actual] = [expected_key, public_key].map(hex::encode);
            format!("expected_public_key is {expected}, but the selected key is {actual}")
        })?;
        Ok(RequestKey { key, digest: compute_request_digest(call, &public_key) })
    }
}

/// Returns the hash of what makes two calls the same request, if `call` selects `public_key`.
pub(crate) fn compute_request_digest(call: &SignCall, public_key: &[u8; 32]) -> [u8; 32] {
    let Some(counterparty) = &call.selector.counterparty else {
        return hash_parts("nestsig/session-request", &[public_key, &call.message]);
    };
    // The nonce ID stands for our public nonce.
    let nonce_id = call.nonce_id.as_deref().unwrap_or_default().as_bytes();
    let (their_key, their_nonce) = (counterparty.key.to_bytes(), counterparty.nonce.to_bytes());
    let parts: [&[u8]; 6] =
        [public_key, &their_key, &their_nonce, &[nonce_id.len() as u8], nonce_id, &call.message];
    hash_parts("nestsig/counterparty-request", &parts)
}

pub(crate) fn derive_missing_keys<'a>(requests: impl Iterator<Item = &'a SessionRequest>) {
    let requests: Vec<_> = requests.filter(|request| request.key.get().is_none()).collect();
    let inputs: Vec<_> =
        requests.iter().map(|request| (&request.tree.key, &request.call.selector)).collect();
    for (request, key) in requests.iter().zip(derive_keys(&inputs)) {
        request.key.get_or_init(|| request.check_key(key?));
    }
}

/// Returns the ID of all attempts of `call` with the nonce of `reservation`. A signer logs only the first one that it
/// signs, and the audit log of whichever coordinator records the result must name that.
pub(crate) fn derive_reserved_attempt_id(
    call: &SignCall,
    reservation: &ReservationRecord,
) -> AttemptId {
    let mut selector = BytesMut::with_capacity(256);
    call.selector.encode(&mut selector);
    let hash = hash_parts(
        "nestsig/reserved-attempt",
        &[&reservation.attempt_id, &selector, &call.message],
    );
    std::array::from_fn(|index| hash[index])
}

/// An attempt whose session values are yet to be computed.
pub(crate) struct NewAttempt {
    pub(crate) request: Arc<SessionRequest>,
    /// A random one is drawn if it has none.
    pub(crate) id: Option<AttemptId>,
    /// 1 for the first attempt of its session.
    pub(crate) number: usize,
    pub(crate) nonces: Vec<ChildNonce>,
}

pub(crate) struct Attempt {
    pub(crate) request: Arc<SessionRequest>,
    pub(crate) id: AttemptId,
    pub(crate) number: usize,
    top: TopSession,
}

impl Attempt {
    pub(crate) fn create_context(&self) -> SigningContext {
        SigningContext {
            nonce_path: Bytes::copy_from_slice(self.top.nonce_path()),
            final_nonce_hint: Some(self.top.final_nonce()),
            root_point: self.top.root_point(),
            selector: self.request.call.selector,
            message: self.request.call.message.clone(),
            policy_data: self.request.call.policy_data.clone(),
        }
    }

    /// `signature` is complete if the call has the counterparty's part.
    fn create_partial_outcome(
        &self,
        ours: PartialSignature,
        signature: [u8; 64],
    ) -> Option<SessionOutcome> {
        Some(SessionOutcome::PartiallySigned(PartialOutcome {
            public_nonce: self.top.public_nonce()?.to_bytes(),
            partial_signature: ours.to_bytes(),
            signature,
            is_complete: self.get_counterparty_signature().is_some(),
        }))
    }

    fn get_counterparty_signature(&self) -> Option<PartialSignature> {
        self.request.call.counterparty_partial_signature
    }
}

/// Computes the session values of each of `batch`, and checks the counterparty's partial signature.
pub(crate) fn prepare_attempts(
    batch: &[(TaskId, AttemptId, NewAttempt)],
) -> Vec<Result<Box<Attempt>, CallError>> {
    let requests: Vec<_> =
        batch.iter().map(|(.., new)| (&*new.request, collect_contributions(&new.nonces))).collect();
    let create_attempt = |((_, id, new), top): (&(TaskId, AttemptId, NewAttempt), Result<_, _>)| {
        let (request, number) = (new.request.clone(), new.number);
        top.map(|top| Box::new(Attempt { request, id: *id, number, top }))
    };
    batch.iter().zip(begin_sessions(&requests)).map(create_attempt).collect()
}

fn begin_sessions(
    batch: &[(&SessionRequest, Vec<Contribution>)],
) -> Vec<Result<TopSession, CallError>> {
    derive_missing_keys(batch.iter().map(|(request, _)| *request));
    let inputs: Vec<_> = (batch.iter())
        .filter_map(|(request, contributions)| {
            Some(TopInput {
                group_key: &request.tree.key,
                key: &request.get_key().ok()??.key,
                selector: &request.call.selector,
                message: &request.call.message,
                contributions,
            })
        })
        .collect();
    let mut tops = begin_top_sessions(&inputs).into_iter();
    let mut take_session = |request: &SessionRequest| {
        request.get_key()?;
        let top = tops.next().expect("each request with a key has an input")?;
        Ok((top, request.call.counterparty_partial_signature))
    };
    let sessions: Vec<Result<_, CallError>> =
        batch.iter().map(|(request, _)| take_session(request)).collect();
    let checks = sessions.iter().flatten().filter_map(|(top, theirs)| Some((top, (*theirs)?)));
    let mut validities = verify_counterparties(&checks.collect::<Vec<_>>()).into_iter();
    let mut check_counterparty = |(top, theirs): (TopSession, Option<PartialSignature>)| {
        let is_valid = theirs.is_none() || validities.next() == Some(true);
        is_valid.then_some(top).ok_or_else(CallError::blame_counterparty)
    };
    sessions.into_iter().map(|session| check_counterparty(session?)).collect()
}

/// Returns for each of `batch` its verified outcome, or the replicas that sent wrong partial signatures.
pub(crate) fn verify_attempts(
    batch: &[(TaskId, Box<Attempt>, Signed)],
) -> Vec<Result<SessionOutcome, Vec<PeerId>>> {
    let (mut ordinary_sums, mut counterparty_sums) = (Vec::new(), Vec::new());
    for (_, attempt, signed) in batch {
        let (call, sum) = (&attempt.request.call, signed.sum_signatures());
        match call.selector.counterparty {
            None => ordinary_sums.push((&attempt.top, sum, &call.message[..])),
            Some(_) => counterparty_sums.push((&attempt.top, sum)),
        }
    }
    let mut signatures = complete_signatures(&ordinary_sums).into_iter();
    let partial_signatures = complete_partial_signatures(&counterparty_sums);
    let attempts = batch.iter().map(|(_, attempt, _)| attempt);
    let pairs = attempts
        .filter(|attempt| attempt.request.call.selector.counterparty.is_some())
        .zip(&partial_signatures);
    let completions = pairs.filter_map(|(attempt, ours)| {
        Some((
            &attempt.top,
            *ours.as_ref().ok()?,
            attempt.get_counterparty_signature()?,
            &attempt.request.call.message[..],
        ))
    });
    let mut completed =
        complete_counterparty_signatures(&completions.collect::<Vec<_>>()).into_iter();
    let mut partial_signatures = partial_signatures.into_iter();
    let verify = |(_, attempt, signed): &(TaskId, Box<Attempt>, Signed)| {
        let outcome = if attempt.request.call.selector.counterparty.is_none() {
            signatures.next().and_then(Result::ok).map(SessionOutcome::Signed)
        } else {
            partial_signatures.next().and_then(Result::ok).and_then(|ours| {
                match attempt.get_counterparty_signature() {
                    Some(_) => attempt.create_partial_outcome(ours, completed.next()?.ok()?),
                    None => {
                        attempt.create_partial_outcome(ours, attempt.top.prepare_combination(ours))
                    }
                }
            })
        };
        let child_keys = attempt.request.tree.key.child_keys();
        outcome.ok_or_else(|| {
            signed.find_invalid_peers(child_keys, |index| attempt.top.child_values(index))
        })
    };
    batch.iter().map(verify).collect()
}
