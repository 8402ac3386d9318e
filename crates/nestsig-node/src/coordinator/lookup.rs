//! Turns session records into answers: repeats, reads and late completion.

use std::time::Instant;

use bytes::Bytes;
use nestsig_musig::{PartialSignature, combine_signatures};

use super::call::{Answer, CallError, Caller, Culprit, ErrorCode, SessionResult};
use super::context::{Context, Owner};
use super::operation::{Operation, OperationEvent, Progress, StepResult};
use super::pending_calls::{CallContext, create_unconfirmed_error};
use super::records::{CompletionRecord, PartialOutcome, SessionOutcome, SessionRecord};
use super::store_queue::StoreReply;
use super::trees::check_tree_access;

/// A signing call that waits for its session's record.
pub(super) struct Waiter {
    pub(super) call: CallContext,
    pub(super) request_digest: [u8; 32],
    pub(super) message: Bytes,
    pub(super) counterparty_signature: Option<PartialSignature>,
}

impl Waiter {
    /// Answers from `record`, after completing it if the call has the counterparty's part.
    pub(super) fn answer_from_record(
        self,
        session_id: &str,
        record: &SessionRecord,
        context: &mut Context,
    ) {
        let result = match self.complete_signature(session_id, record) {
            Ok(Some(signature)) => {
                let completion = CompletionRecord(Some(signature));
                context.store.insert_record(
                    Owner::Operation(self.call.id),
                    session_id,
                    &completion,
                );
                let lookup = Lookup::WritingCompletion(record.clone());
                context.operations.insert(self.call.id, Box::new(lookup));
                return;
            }
            Ok(None) => create_answer(record, None),
            Err(error) => Err(error),
        };
        context.calls.answer_call(self.call.id, result);
    }

    /// Answers from a linearizable read of a record that is known to exist.
    pub(super) fn reload_record(self, session_id: &str, context: &mut Context) {
        let call_id = self.call.id;
        context.store.get_record::<SessionRecord>(Owner::Operation(call_id), session_id, true);
        let lookup = Lookup::Reloading { waiter: Some(self), session_id: session_id.into() };
        context.operations.insert(call_id, Box::new(lookup));
    }

    /// Checks that `record` is for this request. Returns the signature that the call completes.
    fn complete_signature(
        &self,
        session_id: &str,
        record: &SessionRecord,
    ) -> Result<Option<[u8; 64]>, CallError> {
        if !self.call.caller.can_read_records_of(&record.owner) {
            let message = format!("session ID {session_id:?} is recorded for another client");
            return Err(CallError::new(ErrorCode::Conflict, message));
        }
        if self.request_digest != record.request_digest {
            let message = format!("session ID {session_id:?} is recorded for another request");
            return Err(CallError::new(ErrorCode::Conflict, message));
        }
        let parts = get_incomplete_outcome(record).zip(self.counterparty_signature);
        let signature = parts.map(|(ours, theirs)| {
            combine_signatures(&ours.signature, theirs, &record.public_key, &self.message)
        });
        signature.transpose().map_err(|_| CallError::blame_counterparty())
    }
}

/// A call that is answered from a session's records.
pub(super) enum Lookup {
    Reading { call: CallContext, session_id: String },
    ReadingCompletion(SessionRecord),
    Reloading { waiter: Option<Waiter>, session_id: String },
    WritingCompletion(SessionRecord),
}

pub(super) fn start_lookup(call: CallContext, session_id: String, context: &mut Context) {
    context.store.get_record::<SessionRecord>(Owner::Operation(call.id), &session_id, true);
    context.operations.insert(call.id, Box::new(Lookup::Reading { call, session_id }));
}

impl Operation for Lookup {
    fn handle_event(
        &mut self,
        _: Instant,
        event: OperationEvent,
        context: &mut Context,
    ) -> StepResult {
        let OperationEvent::Stored(reply) = event else {
            unreachable!("a lookup waits only for the store, but received {event:?}")
        };
        match self {
            Self::Reading { call, session_id } => {
                let record = authorize_session(&call.caller, session_id, reply)?;
                if get_incomplete_outcome(&record).is_none() {
                    return Ok(create_answer(&record, None)?.into());
                }
                context.store.get_record::<CompletionRecord>(
                    Owner::Operation(call.id),
                    session_id,
                    true,
                );
                *self = Self::ReadingCompletion(record);
                Ok(Progress::Pending)
            }
            Self::ReadingCompletion(record) => {
                Ok(create_answer(record, reply.decode_read()?)?.into())
            }
            Self::Reloading { waiter, session_id } => {
                let record = reply.decode_read()?.ok_or_else(create_unconfirmed_error)?;
                if let Some(waiter) = waiter.take() {
                    waiter.answer_from_record(session_id, &record, context);
                }
                Ok(Progress::Finished)
            }
            Self::WritingCompletion(record) => {
                Ok(create_answer(record, Some(reply.decode_write()?))?.into())
            }
        }
    }
}

/// Returns the record of `session_id`, if it exists and `caller` may read it.
pub(super) fn authorize_session(
    caller: &Caller,
    session_id: &str,
    reply: StoreReply,
) -> Result<SessionRecord, CallError> {
    let record: SessionRecord = reply.decode_read()?.ok_or_else(|| {
        CallError::new(ErrorCode::NotFound, format!("session {session_id:?} has no record"))
    })?;
    check_read_access(caller, &record.owner, session_id)?;
    check_tree_access(caller, &record.tree)?;
    Ok(record)
}

pub(super) fn check_read_access(caller: &Caller, owner: &str, id: &str) -> Result<(), CallError> {
    if caller.can_read_records_of(owner) {
        return Ok(());
    }
    let message =
        format!("ID {id:?} belongs to a client outside the `read_records_of` of {:?}", caller.name);
    Err(CallError::new(ErrorCode::Unauthorized, message))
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

pub(super) fn get_incomplete_outcome(record: &SessionRecord) -> Option<&PartialOutcome> {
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
