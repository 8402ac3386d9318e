//! A session from its lookup in the store to its recorded outcome.
//!
//! Calls are answered only from records that the store returned, never from an attempt.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use nestsig_musig::{PartialSignature, SessionKey};
use rustc_hash::FxHashMap;

use super::Coordinator;
use super::admission::Permit;
use super::blame::Blame;
use super::call::{CallError, SignCall};
use super::intake::require_valid;
use super::pending_calls::{CallContext, CallId, create_lateness_error};
use super::records::{SessionOutcome, SessionRecord};
use super::trees::Tree;
use crate::hash::hash_parts;
use crate::machine::Metric;
use crate::report::Reason;
use crate::timers::Timers;
use crate::wire::AttemptId;

/// Identifies a session in memory. Never reused.
pub(super) type SessionIndex = u64;

/// A signing call whose key is yet to be derived.
pub(super) struct NewSession {
    pub(super) call: SignCall,
    pub(super) tree: Arc<Tree>,
    pub(super) context: CallContext,
    pub(super) permit: Permit,
}

/// The immutable part of a session, which its attempts share.
pub(super) struct SessionRequest {
    pub(super) index: SessionIndex,
    pub(super) call: SignCall,
    pub(super) tree: Arc<Tree>,
    pub(super) key: SessionKey,
    pub(super) context: CallContext,
    pub(super) opened_at: Instant,
    digest: [u8; 32],
}

/// A call that waits for a session's record.
pub(super) struct Waiter {
    pub(super) call_id: CallId,
    pub(super) request_digest: [u8; 32],
    pub(super) message: bytes::Bytes,
    pub(super) counterparty_signature: Option<PartialSignature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    LookingUp,
    /// Further attempts may start.
    Signing,
    /// The session fails unless an attempt in flight succeeds.
    Closing,
    Recording,
}

pub(super) struct Session {
    pub(super) request: Arc<SessionRequest>,
    pub(super) phase: Phase,
    pub(super) permit: Permit,
    pub(super) started_attempt_count: usize,
    pub(super) active_attempt_count: usize,
    pub(super) hedge_at: Option<Instant>,
    /// Whether the latest attempt was overtaken.
    pub(super) is_overtaken: bool,
    pub(super) has_exempt_hedge: bool,
    pub(super) starved: Option<super::starvation::Starved>,
    pub(super) blame: Blame,
    /// The attempt that created the session's reserved nonce, if it has one.
    pub(super) reservation_attempt_id: Option<AttemptId>,
    waiters: Vec<Waiter>,
}

#[derive(Default)]
pub(super) struct Sessions {
    by_index: FxHashMap<SessionIndex, Session>,
    /// Clients choose the IDs, so this map keeps the keyed default hasher.
    by_id: HashMap<String, SessionIndex>,
    deadlines: Timers<SessionIndex>,
    last_index: SessionIndex,
    signed_count: u64,
    failed_count: u64,
}

impl Sessions {
    /// Returns the session unless its outcome is decided.
    pub(super) fn get_undecided(&mut self, index: SessionIndex) -> Option<&mut Session> {
        self.by_index.get_mut(&index).filter(|session| session.phase != Phase::Recording)
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.deadlines.get_next_timeout()
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        metrics.extend([("signed", self.signed_count), ("failed", self.failed_count)].map(
            |(outcome, count)| {
                Metric::new(
                    "sessions_total",
                    "Sessions that ran on this coordinator.",
                    count as f64,
                )
                .with_label("outcome", outcome)
            },
        ));
    }
}

impl Coordinator {
    /// Starts the session of a call, or joins the one that already runs under its ID.
    pub(super) fn open_session(
        &mut self,
        now: Instant,
        new: NewSession,
        key: nestsig_musig::Result<SessionKey>,
    ) {
        let NewSession { call, tree, context, permit } = new;
        let key = match check_expected_key(&call, key) {
            Ok(key) => key,
            Err(error) => return self.calls.answer_call(context.id, Err(error)),
        };
        let digest = compute_request_digest(&call, &key);
        let waiter = Waiter {
            call_id: context.id,
            request_digest: digest,
            message: call.message.clone(),
            counterparty_signature: call.counterparty_partial_signature,
        };
        let sessions = &mut self.sessions;
        if let Some(session) =
            sessions.by_id.get(&call.session_id).and_then(|index| sessions.by_index.get_mut(index))
        {
            return session.waiters.push(waiter);
        }

        sessions.last_index += 1;
        let index = sessions.last_index;
        // A stale miss only wastes an attempt, since the insertion returns the earlier record. An
        // erased commitment, however, must not reach the signers again.
        let is_linearizable = call.selector.counterparty.is_some();
        self.store.get_record(
            &call.session_id,
            is_linearizable,
            move |coordinator, now, stored| match stored.transpose() {
                Some(stored) => coordinator.close_session(index, stored, is_linearizable),
                None => coordinator.begin_signing(now, index),
            },
        );
        sessions.by_id.insert(call.session_id.clone(), index);
        let session = Session {
            request: Arc::new(SessionRequest {
                index,
                call,
                tree,
                key,
                context,
                opened_at: now,
                digest,
            }),
            phase: Phase::LookingUp,
            permit,
            started_attempt_count: 0,
            active_attempt_count: 0,
            hedge_at: None,
            is_overtaken: false,
            has_exempt_hedge: false,
            starved: None,
            blame: Blame::default(),
            reservation_attempt_id: None,
            waiters: vec![waiter],
        };
        sessions.by_index.insert(index, session);
    }

    pub(super) fn expire_sessions(&mut self, now: Instant) {
        while let Some(index) = self.sessions.deadlines.pop_expired(now) {
            self.stop_attempts(now, index);
        }
    }

    /// Starts no more attempts, and fails the session once none is in flight.
    pub(super) fn stop_attempts(&mut self, now: Instant, index: SessionIndex) {
        self.leave_starvation(now, index);
        let Some(session) = self.sessions.get_undecided(index) else { return };
        session.phase = Phase::Closing;
        if session.active_attempt_count > 0 {
            return;
        }
        let blame = std::mem::take(&mut session.blame);
        let has_reservation = session.request.call.nonce_id.is_some();
        // A reserved nonce allows one attempt, so a fault that another attempt could fix loses it.
        let is_nonce_lost = has_reservation && blame.is_retryable();
        if let Some(attempt_id) = session.reservation_attempt_id {
            self.fanout.cancel_reservation(now, &session.request.tree.child_ids, attempt_id);
        }
        self.decide_session(now, index);
        // A repeat cannot save a session whose reserved nonce is cancelled.
        let ignores_timeouts = !has_reservation && self.warm_up.is_in_progress(now);
        self.find_culprits(blame, move |coordinator, _, mut culprits| {
            if ignores_timeouts {
                culprits.retain(|culprit| culprit.reason != Reason::Timeout.as_str());
            }
            // A recorded failure is final, so it must name the responsible subtree.
            if culprits.is_empty() {
                return coordinator.close_session(index, Err(create_lateness_error()), true);
            }
            let outcome = if is_nonce_lost {
                SessionOutcome::NonceLost(culprits)
            } else {
                SessionOutcome::Failed(culprits)
            };
            coordinator.record_outcome(index, outcome);
        });
    }

    /// Records the verified result of an attempt, unless the session's outcome is decided.
    pub(super) fn accept_result(
        &mut self,
        now: Instant,
        index: SessionIndex,
        outcome: SessionOutcome,
    ) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        self.admission.signing.record_completion(now, &session.permit);
        self.decide_session(now, index);
        self.record_outcome(index, outcome);
    }

    /// Ends a session that asked no signer to sign, and records nothing.
    pub(super) fn abandon_session(&mut self, now: Instant, index: SessionIndex, error: CallError) {
        if self.sessions.get_undecided(index).is_some() {
            self.decide_session(now, index);
            self.close_session(index, Err(error), true);
        }
    }

    fn begin_signing(&mut self, now: Instant, index: SessionIndex) {
        let Some(session) = self.sessions.get_undecided(index) else { return };
        session.phase = Phase::Signing;
        let request = session.request.clone();
        if let Err(error) = check_start(now, &request) {
            self.close_session(index, Err(error), true);
        } else if let Some(nonce_id) = request.call.nonce_id.clone() {
            self.start_reserved_attempt(request, nonce_id);
        } else {
            self.sessions.deadlines.insert(request.context.round_deadline, index);
            self.hedging.record_session();
            self.start_attempt(now, index);
        }
    }

    /// Stops everything that could still change the session's outcome.
    fn decide_session(&mut self, now: Instant, index: SessionIndex) {
        self.leave_starvation(now, index);
        let Some(session) = self.sessions.by_index.get_mut(&index) else { return };
        session.phase = Phase::Recording;
        session.permit = self.admission.recording.acquire_permit(now);
        self.hedging.set_timer(session, None);
        self.sessions.deadlines.remove(session.request.context.round_deadline, index);
    }

    fn record_outcome(&mut self, index: SessionIndex, outcome: SessionOutcome) {
        let Some(session) = self.sessions.by_index.get(&index) else { return };
        if let SessionOutcome::Failed(culprits) | SessionOutcome::NonceLost(culprits) = &outcome {
            session
                .waiters
                .iter()
                .for_each(|waiter| self.calls.set_culprits(waiter.call_id, culprits));
            self.sessions.failed_count += 1;
        } else {
            self.sessions.signed_count += 1;
        }
        let request = &session.request;
        let record = SessionRecord {
            request_digest: request.digest,
            tree: request.tree.name.clone(),
            owner: request.context.caller.name.clone(),
            public_key: request.key.public_key().to_x_only_bytes(),
            outcome,
        };
        self.store.insert_record(
            &request.call.session_id,
            &record,
            move |coordinator, now, stored| {
                if let Some(session) = coordinator.sessions.by_index.get(&index) {
                    coordinator.admission.recording.record_completion(now, &session.permit);
                }
                coordinator.close_session(index, stored, true);
            },
        );
    }

    /// Answers every waiting call from what the store holds. `is_linearizable` tells whether
    /// `stored` reflects every write that preceded the session's first call.
    pub(super) fn close_session(
        &mut self,
        index: SessionIndex,
        stored: Result<SessionRecord, CallError>,
        is_linearizable: bool,
    ) {
        let Some(Session { request, waiters, .. }) = self.sessions.by_index.remove(&index) else {
            return;
        };
        self.sessions.by_id.remove(&request.call.session_id);
        for waiter in waiters {
            let is_first = waiter.call_id == request.context.id;
            match &stored {
                // The result may have been erased before this call started.
                Ok(record) if record.outcome.has_result() && !(is_first && is_linearizable) => {
                    self.reload_for_waiter(waiter, request.call.session_id.clone())
                }
                Ok(record) => self.answer_waiter(waiter, &request.call.session_id, record),
                Err(error) if is_first => {
                    self.calls.answer_call(waiter.call_id, Err(error.clone()))
                }
                // The error may concern only the first call's parameters.
                Err(_) => self.calls.answer_unknown(waiter.call_id),
            }
        }
    }
}

fn check_expected_key(
    call: &SignCall,
    key: nestsig_musig::Result<SessionKey>,
) -> Result<SessionKey, CallError> {
    let key = key?;
    if let Some(expected) = call.expected_public_key {
        let actual = key.public_key().to_x_only_bytes();
        require_valid(expected == actual, || {
            format!(
                "expected_public_key is {}, but the selected key is {}",
                hex::encode(expected),
                hex::encode(actual)
            )
        })?;
    }
    Ok(key)
}

/// Checks that an unrecorded session can start.
fn check_start(now: Instant, request: &SessionRequest) -> Result<(), CallError> {
    request.context.check_remaining_time(now)?;
    let call = &request.call;
    require_valid(call.nonce_id.is_some() || call.counterparty_partial_signature.is_none(), || {
        "counterparty_partial_signature requires nonce_id, or a repeat of a recorded session: it depends on our nonce".into()
    })
}

/// Hashes what makes two calls the same request. The nonce ID stands for our public nonce.
fn compute_request_digest(call: &SignCall, key: &SessionKey) -> [u8; 32] {
    let public_key = key.public_key().to_x_only_bytes();
    let Some(counterparty) = &call.selector.counterparty else {
        return hash_parts("nestsig/session-request", &[&public_key, &call.message]);
    };
    let nonce_id = call.nonce_id.as_deref().unwrap_or_default().as_bytes();
    let (their_key, their_nonce) = (counterparty.key.to_bytes(), counterparty.nonce.to_bytes());
    let parts: [&[u8]; 6] =
        [&public_key, &their_key, &their_nonce, &[nonce_id.len() as u8], nonce_id, &call.message];
    hash_parts("nestsig/counterparty-request", &parts)
}
