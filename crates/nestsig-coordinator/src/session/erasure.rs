//! Replaces a session's result with a tombstone.
//!
//! An erasure that finds no record occupies the ID before it answers `not_found`. A delayed copy of it can
//! then never meet a later session. It starts no write after its caller has stopped waiting.

use std::time::Instant;

use nestsig_records::call::{Answer, CallError, ErrorCode, Origin};
use nestsig_records::records::{CompletionRecord, SessionOutcome, SessionRecord};

use crate::access::{authorize_session, check_owner};
use crate::durability::store_queue::StoreRequest;
use crate::task::{Commands, Event, Step, Task};

/// The completion's key is occupied and erased before the session's own tombstone is written, so
/// that neither a crash nor a concurrent repeat leaves a signature behind.
enum State {
    Reading,
    OccupyingId,
    OccupyingCompletion { tombstone: SessionRecord },
    ErasingCompletion { tombstone: SessionRecord },
    ErasingSession,
}

pub(crate) struct Erasure {
    origin: Origin,
    session_id: String,
    state: State,
}

impl Erasure {
    pub(crate) fn new(origin: Origin, session_id: String) -> Self {
        Self { origin, session_id, state: State::Reading }
    }
}

impl Task for Erasure {
    fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Answer> {
        let Self { origin: Origin { caller, round_deadline, .. }, session_id, state } = self;
        let Event::Stored(reply) = event else {
            commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
            return Ok(None);
        };
        let erase_session =
            |tombstone| (StoreRequest::erase_record(session_id, &tombstone), State::ErasingSession);
        let request;
        (request, *state) = match std::mem::replace(state, State::Reading) {
            State::Reading if reply.is_absent() => {
                check_deadline(now, *round_deadline)?;
                let record = SessionRecord::create_erased_unused(caller.name.clone());
                (StoreRequest::insert_record(session_id, &record), State::OccupyingId)
            }
            // The insertion returns the record of a session that was faster.
            State::Reading | State::OccupyingId => {
                let record = authorize_session(caller, session_id, reply)?;
                check_owner(caller, &record.owner, session_id)?;
                if record.outcome == SessionOutcome::Erased {
                    return Ok(Some(Answer::Erased));
                }
                if !record.outcome.has_result() {
                    let message =
                        format!("session {session_id:?} failed, so it has no result to erase");
                    return Err(CallError::new(ErrorCode::InvalidRequest, message));
                }
                check_deadline(now, *round_deadline)?;
                let has_completion = record.outcome.get_incomplete().is_some();
                let tombstone = record.create_tombstone();
                if has_completion {
                    let request = StoreRequest::insert_record(session_id, &CompletionRecord(None));
                    (request, State::OccupyingCompletion { tombstone })
                } else {
                    erase_session(tombstone)
                }
            }
            State::OccupyingCompletion { tombstone } | State::ErasingCompletion { tombstone } => {
                match reply.decode_write()? {
                    CompletionRecord(None) => erase_session(tombstone),
                    CompletionRecord(Some(_)) => {
                        let request =
                            StoreRequest::erase_record(session_id, &CompletionRecord(None));
                        (request, State::ErasingCompletion { tombstone })
                    }
                }
            }
            State::ErasingSession => {
                reply.decode_write::<SessionRecord>()?;
                return Ok(Some(Answer::Erased));
            }
        };
        commands.push(request.into());
        Ok(None)
    }
}

fn check_deadline(now: Instant, deadline: Instant) -> Result<(), CallError> {
    if now < deadline {
        return Ok(());
    }
    let message = "the record store answered too late to erase; repeat the call with the same ID";
    Err(CallError::new(ErrorCode::OutcomeUnknown, message))
}
