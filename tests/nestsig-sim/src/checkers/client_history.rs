//! Promise 3 across rollbacks, forks, retention and recovery, from only what clients send, get and are told.

use std::collections::HashMap;
use std::time::Duration;

use nestsig_records::call::{Answer, Call, CallError, ErrorCode, ReservationState, SessionResult};
use nestsig_store::Horizon;

use crate::{CallIndex, Simulation};

/// What an answer says of a session's or a reservation's ID.
#[derive(Clone, Debug, PartialEq)]
enum Fact {
    Absent,
    Expired,
    /// Without the signature that a repeat with the counterparty's part adds.
    Signed(SessionResult),
    /// The complete signature of a channel's commitment, which never expires.
    Committed,
    Failed,
    Erased,
    Reserved([u8; 66]),
    /// The reservation's final state.
    Ended(ReservationState),
}

#[derive(Default)]
pub(crate) struct ClientHistory {
    /// By ID, each fact with the time of its first answer.
    facts: HashMap<String, Vec<(Fact, Duration)>>,
    /// The latest one that retention has requested.
    horizon: Horizon,
    has_recovery: bool,
}

impl ClientHistory {
    pub(crate) fn record_horizon(&mut self, horizon: Horizon) {
        self.horizon = self.horizon.merge(horizon);
    }

    pub(crate) fn record_recovery(&mut self) {
        self.has_recovery = true;
    }
}

fn list_facts(call: &Call, result: &Result<Answer, CallError>) -> Vec<Fact> {
    let is_session = !matches!(
        call,
        Call::ReserveNonce { .. } | Call::GetNonce { .. } | Call::ReleaseNonce { .. }
    );
    match result {
        Ok(Answer::Session(session @ SessionResult { partial: Some(_), signature, .. })) => {
            let partial = Fact::Signed(SessionResult { signature: None, ..session.clone() });
            [partial].into_iter().chain(signature.map(|_| Fact::Committed)).collect()
        }
        Ok(Answer::Session(session)) => vec![Fact::Signed(session.clone())],
        Ok(Answer::Erased) => vec![Fact::Erased],
        Ok(Answer::Reservation(reservation)) => vec![Fact::Reserved(reservation.public_nonce)],
        Ok(Answer::ReservationState(reservation, state, _)) => {
            let is_final = !matches!(state, ReservationState::Live | ReservationState::Unknown);
            let ending = is_final.then(|| Fact::Ended(state.clone()));
            [Fact::Reserved(reservation.public_nonce)].into_iter().chain(ending).collect()
        }
        Ok(_) => Vec::new(),
        Err(error) => match error.code {
            ErrorCode::Failed | ErrorCode::NonceLost if is_session => vec![Fact::Failed],
            ErrorCode::Erased => vec![Fact::Erased],
            ErrorCode::Expired => vec![Fact::Expired],
            // It may concern the session's reservation.
            ErrorCode::NotFound if matches!(call, Call::Sign(_)) => Vec::new(),
            ErrorCode::NotFound => vec![Fact::Absent],
            _ => Vec::new(),
        },
    }
}

impl Simulation {
    pub(super) fn check_client_history(
        &mut self,
        index: CallIndex,
        result: &Result<Answer, CallError>,
    ) {
        use Fact::{Absent, Committed, Ended, Erased, Expired, Failed, Reserved, Signed};
        let (entry, history) = (&self.calls[index], &mut self.checkers.client_history);
        let Some(id) = entry.call.get_id() else { return };
        let (is_recovered, is_old) =
            (history.has_recovery, history.horizon.covers_key(id.as_bytes()));
        let has_call = |predicate: &dyn Fn(&Call) -> bool| {
            self.calls.iter().any(|other| predicate(&other.call))
        };
        let may_be_erased = || {
            has_call(&|call| matches!(call, Call::EraseSession { session_id } if session_id == id))
        };
        let may_have_ended = || {
            has_call(&|call| match call {
                Call::Sign(call) => call.nonce_id.as_deref() == Some(id),
                Call::GetNonce { nonce_id } | Call::ReleaseNonce { nonce_id } => nonce_id == id,
                _ => false,
            })
        };
        let facts = history.facts.entry(id.into()).or_default();
        for fact in list_facts(&entry.call, result) {
            assert!(
                fact != Expired || is_old || is_recovered,
                "promise 3: call {index} found {id} expired, before the horizon and without a recovery"
            );
            for (earlier, answered_at) in facts.iter() {
                let is_contradiction = match (earlier, &fact) {
                    (Signed(_), Signed(_)) | (Reserved(_), Reserved(_)) => *earlier != fact,
                    (Signed(_), Failed) | (Failed, Signed(_)) => true,
                    (Ended(_), Ended(_)) => *earlier != fact && !is_recovered,
                    _ if *answered_at >= entry.submitted_at => false,
                    (Signed(_) | Failed | Erased, Absent) | (Erased | Expired, Signed(_)) => true,
                    (Expired, Absent) => {
                        matches!(entry.call, Call::GetSession { .. } | Call::EraseSession { .. })
                    }
                    (Expired, Failed | Reserved(_)) => !is_recovered,
                    (Committed, Expired) => !is_recovered && !may_be_erased(),
                    (Reserved(_), Absent | Expired) => {
                        !(is_recovered || is_old && may_have_ended())
                    }
                    _ => false,
                };
                assert!(
                    !is_contradiction,
                    "promise 3: call {index} found {id} {fact:?}, but a client was told {earlier:?} at {answered_at:?}"
                );
            }
            if facts.iter().all(|(earlier, _)| *earlier != fact) {
                facts.push((fact, self.now));
            }
        }
    }
}
