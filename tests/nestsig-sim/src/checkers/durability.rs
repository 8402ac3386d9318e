//! Promise 3: an answer is durable before it is given, and repeating an ID repeats the answer.

use std::collections::HashMap;
use std::time::Duration;

use nestsig_records::call::{
    Answer, Call, CallError, ErrorCode, ReservationState, SessionResult, SignCall,
};
use nestsig_records::records::{
    CompletionRecord, Consumption, ReservationRecord, SessionOutcome, SessionRecord,
};

use crate::{CallIndex, Simulation};

type CallResult = Result<Answer, CallError>;

/// What clients have been told, by session ID.
#[derive(Default)]
pub(super) struct SessionHistory {
    outcomes: HashMap<String, CallResult>,
    /// The first signing call that received the outcome.
    recorded_calls: HashMap<String, SignCall>,
    erased_at: HashMap<String, Duration>,
}

impl Simulation {
    pub(super) fn check_durability(&mut self, index: CallIndex, result: &CallResult) {
        let call = self.calls[index].call.clone();
        let is_durable = match (&call, result) {
            (
                Call::Sign(SignCall { session_id, .. })
                | Call::GetSession { session_id }
                | Call::EraseSession { session_id },
                _,
            ) => {
                self.check_session_history(index, session_id, result);
                self.is_session_answer_durable(index, session_id, result)
            }
            (
                Call::ReserveNonce { nonce_id, .. }
                | Call::GetNonce { nonce_id }
                | Call::ReleaseNonce { nonce_id },
                _,
            ) => self.is_reservation_answer_durable(index, nonce_id, result),
            _ => true,
        };
        assert!(
            is_durable,
            "promise 3: call {index} returned {result:?}, which the durable records contradict"
        );
    }

    fn check_session_history(&mut self, index: CallIndex, session_id: &str, result: &CallResult) {
        let (entry, history) = (&self.calls[index], &mut self.checkers.sessions);
        let code = result.as_ref().err().map(|error| error.code);
        let outcome = match (result, code) {
            // A repeat with the counterparty's part may add the complete signature.
            (Ok(Answer::Session(session)), _) => {
                let signature = session.signature.filter(|_| session.partial.is_none());
                Some(Ok(Answer::Session(SessionResult { signature, ..session.clone() })))
            }
            (_, Some(ErrorCode::Failed | ErrorCode::NonceLost)) => Some(result.clone()),
            (Ok(Answer::Erased), _) => {
                history.erased_at.entry(session_id.into()).or_insert(self.now);
                None
            }
            _ => None,
        };
        if let Call::Sign(call) = &entry.call {
            if outcome.is_some() {
                history.recorded_calls.entry(session_id.into()).or_insert_with(|| call.clone());
            }
            let is_repeat =
                history.recorded_calls.get(session_id).map(|first| first.message == call.message);
            assert!(
                !matches!(
                    (is_repeat, &outcome, code),
                    (Some(false), Some(_), _) | (Some(true), _, Some(ErrorCode::Conflict))
                ),
                "promise 3: call {index} returned {result:?}, but repeats the recorded request: {is_repeat:?}"
            );
        }
        let Some(outcome) = outcome else { return };
        assert!(
            history
                .erased_at
                .get(session_id)
                .is_none_or(|erased_at| entry.submitted_at < *erased_at),
            "promise 3: call {index} returned the result of {session_id} after its erasure was confirmed"
        );
        let first = history.outcomes.entry(session_id.into()).or_insert_with(|| outcome.clone());
        assert!(
            *first == outcome,
            "promise 3: call {index} returned {outcome:?} for {session_id}, expected {first:?}"
        );
    }

    fn is_session_answer_durable(
        &self,
        index: CallIndex,
        session_id: &str,
        result: &CallResult,
    ) -> bool {
        let entry = &self.calls[index];
        let records = self.store.list_versions::<SessionRecord>(session_id, self.now);
        let completions = self.store.list_versions::<CompletionRecord>(session_id, self.now);
        let has_tombstone =
            records.last().is_some_and(|record| record.outcome == SessionOutcome::Erased);
        match (result, records.first().map(|record| &record.outcome)) {
            (Ok(Answer::Session(session)), Some(SessionOutcome::Signed(signature))) => {
                session.signature == Some(*signature)
            }
            (Ok(Answer::Session(session)), Some(SessionOutcome::PartiallySigned(partial))) => {
                let signature = partial
                    .is_complete
                    .then_some(partial.signature)
                    .or(completions.first().and_then(|record| record.0));
                session.partial == Some((partial.public_nonce, partial.partial_signature))
                    && (session.signature.is_none() || session.signature == signature)
                    && self.is_consumption_durable(&entry.call, &partial.public_nonce)
            }
            (Ok(Answer::Erased), _) => {
                has_tombstone && completions.last().is_none_or(|record| record.0.is_none())
            }
            (Ok(_), _) => false,
            (Err(error), outcome) => match error.code {
                ErrorCode::Failed => {
                    outcome == Some(&SessionOutcome::Failed(error.culprits.clone()))
                }
                ErrorCode::NonceLost => {
                    outcome == Some(&SessionOutcome::NonceLost(error.culprits.clone()))
                }
                ErrorCode::Erased => {
                    has_tombstone || completions.last() == Some(&CompletionRecord(None))
                }
                // These two codes may concern the call's reservation instead.
                _ if matches!(&entry.call, Call::Sign(call) if call.nonce_id.is_some()) => true,
                ErrorCode::Conflict => outcome.is_some(),
                ErrorCode::NotFound if outcome == Some(&SessionOutcome::ErasedUnused) => true,
                ErrorCode::NotFound if matches!(entry.call, Call::EraseSession { .. }) => false,
                ErrorCode::NotFound => self
                    .store
                    .read_record::<SessionRecord>(session_id, entry.submitted_at)
                    .is_none(),
                _ => true,
            },
        }
    }

    /// Returns whether a session that names a reservation signed with it and is its only consumer.
    fn is_consumption_durable(&self, call: &Call, public_nonce: &[u8; 66]) -> bool {
        let Call::Sign(SignCall { session_id, nonce_id: Some(nonce_id), .. }) = call else {
            return true;
        };
        let reservation = self.store.read_record::<ReservationRecord>(nonce_id, self.now);
        let consumption = self.read_consumption(nonce_id, self.now);
        reservation.is_some_and(|record| record.reservation.public_nonce == *public_nonce)
            && consumption == Some(Consumption::Session(session_id.as_str().into()))
    }

    fn is_reservation_answer_durable(
        &self,
        index: CallIndex,
        nonce_id: &str,
        result: &CallResult,
    ) -> bool {
        let submitted_at = self.calls[index].submitted_at;
        let read_reservation = |time| {
            let versions = self.store.list_versions::<ReservationRecord>(nonce_id, time);
            Some(versions.first().filter(|record| !record.is_unreserved())?.reservation)
        };
        let read_consumer = |time| self.read_consumption(nonce_id, time);
        match result {
            Ok(Answer::Reservation(reservation)) => {
                read_reservation(self.now) == Some(*reservation)
                    && !matches!(read_consumer(submitted_at), Some(Consumption::Lost(_)))
            }
            Ok(Answer::ReservationState(
                reservation,
                state,
                nestsig_records::call::ReservationDetails { tree, .. },
            )) => {
                let is_state_durable = match state {
                    ReservationState::Consumed(id) => {
                        // A claim without a session's record can still become void.
                        let claim = Consumption::Session(id.as_str().into());
                        self.list_consumptions(nonce_id, self.now).contains(&claim)
                            && (!self.is_void_claim(&claim, self.now)
                                && !self.is_pending_claim(&claim, self.now)
                                || self.is_finished(nonce_id))
                    }
                    ReservationState::Released => {
                        read_consumer(self.now) == Some(Consumption::Released)
                    }
                    ReservationState::Lost => {
                        matches!(read_consumer(self.now), Some(Consumption::Lost(_)))
                    }
                    _ => read_consumer(submitted_at)
                        .is_none_or(|claim| self.is_pending_claim(&claim, submitted_at)),
                };
                let may_omit_key = tree.is_none() && matches!(state, ReservationState::Consumed(_));
                is_state_durable
                    && read_reservation(self.now).is_some_and(|recorded| {
                        let funding_key = reservation.get_funding_key();
                        recorded.public_nonce == reservation.public_nonce
                            && funding_key.map_or(may_omit_key, |key| key == recorded.funding_key)
                    })
            }
            Ok(_) => false,
            Err(error) if error.code == ErrorCode::NonceLost => {
                matches!(read_consumer(self.now), Some(Consumption::Lost(_)))
            }
            Err(error) => {
                error.code != ErrorCode::NotFound || read_reservation(submitted_at).is_none()
            }
        }
    }
}
