//! Turns session records into answers: repeats, lookups, late completion and erasure.

use std::time::Instant;

use nestsig_musig::combine_signatures;

use super::Coordinator;
use super::call::{Answer, CallError, Caller, Culprit, ErrorCode, SessionResult};
use super::pending_calls::{CallContext, CallId};
use super::records::{CompletionRecord, PartialOutcome, SessionOutcome, SessionRecord};
use super::sessions::Waiter;
use super::store_queue::Continuation;
use super::trees::check_tree_access;

/// The answer to a call, or `None` if a later step gives it.
pub(super) type StepResult = Result<Option<Answer>, CallError>;

/// Wraps one step of a call, so that a store error or the step's own result answers the call.
pub(super) fn create_step<V>(
    call_id: CallId,
    run_step: impl FnOnce(&mut Coordinator, Instant, V) -> StepResult + Send + 'static,
) -> impl Continuation<V> {
    move |coordinator: &mut Coordinator, now, stored: Result<V, CallError>| {
        if let Some(result) = stored.and_then(|value| run_step(coordinator, now, value)).transpose()
        {
            coordinator.calls.answer_call(call_id, result);
        }
    }
}

impl Coordinator {
    pub(super) fn answer_waiter(
        &mut self,
        waiter: Waiter,
        session_id: &str,
        record: &SessionRecord,
    ) {
        let Waiter { call_id, request_digest, message, counterparty_signature } = waiter;
        if request_digest != record.request_digest {
            let message = format!("session ID {session_id:?} is recorded for another request");
            return self
                .calls
                .answer_call(call_id, Err(CallError::new(ErrorCode::Conflict, message)));
        }
        let Some((partial, theirs)) = get_incomplete_outcome(record).zip(counterparty_signature)
        else {
            return self.calls.answer_call(call_id, create_answer(record, None));
        };
        let Ok(signature) =
            combine_signatures(&partial.signature, theirs, &record.public_key, &message)
        else {
            return self.calls.answer_call(call_id, Err(CallError::blame_counterparty()));
        };
        let record = record.clone();
        let answer = create_step(call_id, move |_, _, stored| {
            create_answer(&record, Some(stored)).map(Some)
        });
        self.store.insert_record(session_id, &CompletionRecord(Some(signature)), answer);
    }

    /// Answers `waiter` from a linearizable read of a record that is known to exist.
    pub(super) fn reload_for_waiter(&mut self, waiter: Waiter, session_id: String) {
        let key = session_id.clone();
        let step = create_step(waiter.call_id, move |coordinator, _, stored| {
            match stored {
                Some(record) => coordinator.answer_waiter(waiter, &session_id, &record),
                None => coordinator.calls.answer_unknown(waiter.call_id),
            }
            Ok(None)
        });
        self.store.get_record(&key, true, step);
    }

    pub(super) fn get_session(&mut self, context: CallContext, session_id: String) {
        let call_id = context.id;
        self.load_session(context, session_id, move |coordinator, session_id, record| {
            if get_incomplete_outcome(&record).is_none() {
                return create_answer(&record, None).map(Some);
            }
            let answer =
                create_step(call_id, move |_, _, stored| create_answer(&record, stored).map(Some));
            coordinator.store.get_record(&session_id, true, answer);
            Ok(None)
        });
    }

    pub(super) fn erase_session(&mut self, context: CallContext, session_id: String) {
        let (call_id, caller) = (context.id, context.caller.clone());
        self.load_session(context, session_id, move |coordinator, session_id, record| {
            check_owner(&caller, &record.owner, &session_id)?;
            let has_completion = get_incomplete_outcome(&record).is_some();
            match record.outcome {
                SessionOutcome::Signed(_) | SessionOutcome::PartiallySigned(_) => {}
                SessionOutcome::Erased => return Ok(Some(Answer::Erased)),
                SessionOutcome::Failed(_) | SessionOutcome::NonceLost(_) => {
                    let message =
                        format!("session {session_id:?} failed, so it has no result to erase");
                    return Err(CallError::new(ErrorCode::InvalidRequest, message));
                }
            }
            let tombstone = SessionRecord { outcome: SessionOutcome::Erased, ..record };
            if has_completion {
                coordinator.erase_completion(call_id, session_id, tombstone);
            } else {
                coordinator.write_tombstone(call_id, &session_id, &tombstone);
            }
            Ok(None)
        });
    }

    /// Occupies and erases the completion's key before the session's own tombstone is written, so
    /// that neither a crash nor a concurrent repeat leaves a signature behind.
    fn erase_completion(&mut self, call_id: CallId, session_id: String, tombstone: SessionRecord) {
        let (first_id, second_id) = (session_id.clone(), session_id.clone());
        let erase_session = create_step(call_id, move |coordinator, _, _| {
            coordinator.write_tombstone(call_id, &session_id, &tombstone);
            Ok(None)
        });
        let erase_completion = create_step(call_id, move |coordinator, _, _| {
            coordinator.store.erase_record(&second_id, &CompletionRecord(None), erase_session);
            Ok(None)
        });
        self.store.insert_record(&first_id, &CompletionRecord(None), erase_completion);
    }

    fn write_tombstone(&mut self, call_id: CallId, session_id: &str, tombstone: &SessionRecord) {
        self.store.erase_record(
            session_id,
            tombstone,
            create_step(call_id, |_, _, _| Ok(Some(Answer::Erased))),
        );
    }

    /// Continues with the record of `session_id`, if it exists and the caller may read it.
    fn load_session(
        &mut self,
        context: CallContext,
        session_id: String,
        run_step: impl FnOnce(&mut Self, String, SessionRecord) -> StepResult + Send + 'static,
    ) {
        let key = session_id.clone();
        let step = create_step(context.id, move |coordinator, _, stored: Option<SessionRecord>| {
            let record = stored.ok_or_else(|| {
                CallError::new(ErrorCode::NotFound, format!("session {session_id:?} has no record"))
            })?;
            check_tree_access(&context.caller, &record.tree)?;
            run_step(coordinator, session_id, record)
        });
        self.store.get_record(&key, true, step);
    }
}

pub(super) fn check_owner(caller: &Caller, owner: &str, id: &str) -> Result<(), CallError> {
    if *caller.name == *owner {
        return Ok(());
    }
    let message = format!("ID {id:?} belongs to client {owner:?}, not to {:?}", caller.name);
    Err(CallError::new(ErrorCode::Unauthorized, message))
}

/// Creates an error whose message names `culprits` after `summary`.
pub(super) fn create_failure(code: ErrorCode, summary: &str, culprits: Vec<Culprit>) -> CallError {
    let details =
        culprits.iter().map(|culprit| format!("; {}: {}", culprit.path.join("/"), culprit.reason));
    CallError { code, message: std::iter::once(summary.into()).chain(details).collect(), culprits }
}

fn get_incomplete_outcome(record: &SessionRecord) -> Option<&PartialOutcome> {
    match &record.outcome {
        SessionOutcome::PartiallySigned(partial) if !partial.is_complete => Some(partial),
        _ => None,
    }
}

fn create_answer(
    record: &SessionRecord,
    completion: Option<CompletionRecord>,
) -> Result<Answer, CallError> {
    let (signature, partial) = match (&record.outcome, completion) {
        (SessionOutcome::Erased, _) | (_, Some(CompletionRecord(None))) => {
            return Err(CallError::new(ErrorCode::Erased, "the session's result was erased"));
        }
        (SessionOutcome::Failed(culprits), _) => {
            return Err(create_failure(ErrorCode::Failed, "the session failed", culprits.clone()));
        }
        (SessionOutcome::NonceLost(culprits), _) => {
            return Err(create_failure(
                ErrorCode::NonceLost,
                "the reserved nonce is lost",
                culprits.clone(),
            ));
        }
        (SessionOutcome::Signed(signature), _) => (Some(*signature), None),
        (SessionOutcome::PartiallySigned(partial), completion) => (
            partial
                .is_complete
                .then_some(partial.signature)
                .or(completion.and_then(|record| record.0)),
            Some((partial.public_nonce, partial.partial_signature)),
        ),
    };
    Ok(Answer::Session(SessionResult { public_key: record.public_key, signature, partial }))
}
