//! Replaces a session's result with a tombstone.

use std::time::Instant;

use super::call::{Answer, CallError, ErrorCode};
use super::context::{Context, Owner};
use super::lookup::{authorize_session, check_owner, get_incomplete_outcome};
use super::operation::{Operation, OperationEvent, Progress, StepResult};
use super::pending_calls::CallContext;
use super::records::{CompletionRecord, SessionOutcome, SessionRecord};

/// The completion's key is occupied and erased before the session's own tombstone is written, so
/// that neither a crash nor a concurrent repeat leaves a signature behind.
enum State {
    Reading,
    OccupyingCompletion { tombstone: SessionRecord },
    ErasingCompletion { tombstone: SessionRecord },
    ErasingSession,
}

struct Erasure {
    call: CallContext,
    session_id: String,
    state: State,
}

pub(super) fn start_erasure(call: CallContext, session_id: String, context: &mut Context) {
    context.store.get_record::<SessionRecord>(Owner::Operation(call.id), &session_id, true);
    context
        .operations
        .insert(call.id, Box::new(Erasure { call, session_id, state: State::Reading }));
}

impl Operation for Erasure {
    fn handle_event(
        &mut self,
        _: Instant,
        event: OperationEvent,
        context: &mut Context,
    ) -> StepResult {
        let OperationEvent::Stored(reply) = event else {
            unreachable!("an erasure waits only for the store, but received {event:?}")
        };
        let Self { call, session_id, state } = self;
        let (owner, store) = (Owner::Operation(call.id), &mut context.store);
        *state = match state {
            State::Reading => {
                let record = authorize_session(&call.caller, session_id, reply)?;
                check_owner(&call.caller, &record.owner, session_id)?;
                let has_completion = get_incomplete_outcome(&record).is_some();
                match record.outcome {
                    SessionOutcome::Signed(_) | SessionOutcome::PartiallySigned(_) => {}
                    SessionOutcome::Erased => return Ok(Answer::Erased.into()),
                    SessionOutcome::Failed(_) | SessionOutcome::NonceLost(_) => {
                        let message =
                            format!("session {session_id:?} failed, so it has no result to erase");
                        return Err(CallError::new(ErrorCode::InvalidRequest, message));
                    }
                }
                let tombstone = SessionRecord {
                    outcome: SessionOutcome::Erased,
                    public_key: [0; 32],
                    ..record
                };

                if has_completion {
                    store.insert_record(owner, session_id, &CompletionRecord(None));
                    State::OccupyingCompletion { tombstone }
                } else {
                    store.erase_record(owner, session_id, &tombstone);
                    State::ErasingSession
                }
            }
            State::OccupyingCompletion { tombstone } if reply.is_expired() => {
                store.erase_record(owner, session_id, tombstone);
                State::ErasingSession
            }
            State::OccupyingCompletion { tombstone } => {
                reply.decode_write::<CompletionRecord>()?;
                store.erase_record(owner, session_id, &CompletionRecord(None));
                State::ErasingCompletion { tombstone: tombstone.clone() }
            }
            State::ErasingCompletion { tombstone } => {
                reply.decode_write::<CompletionRecord>()?;
                store.erase_record(owner, session_id, tombstone);
                State::ErasingSession
            }
            State::ErasingSession => {
                reply.decode_write::<SessionRecord>()?;
                return Ok(Answer::Erased.into());
            }
        };
        Ok(Progress::Pending)
    }
}
