//! A session from its lookup in the store to its recorded outcome.
//!
//! Calls are answered only from records that the store returned, never from an attempt.

pub(crate) mod attempt;
pub(crate) mod erasure;
pub(crate) mod explanation;
pub(crate) mod final_read;
pub(crate) mod lookup;
pub(crate) mod pooled_attempts;
pub(crate) mod reserved_attempts;
pub(crate) mod retried_insertion;
pub(crate) mod speculation;
pub(crate) mod timeline;
pub(crate) mod unknown_tree;

use std::sync::Arc;
use std::time::Instant;

use nestsig_node::fanout::ChildId;
use nestsig_records::call::{Answer, CallError, ErrorCode, ResultLogger};
use nestsig_records::records::{ReservationRecord, SessionOutcome, SessionRecord};

use crate::blame::store_delay::StoreDelay;
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::session::attempt::SessionRequest;
use crate::session::final_read::FinalRead;
use crate::session::lookup::{RecordReader, compute_digest_without_tree, create_answer};
use crate::session::pooled_attempts::PooledAttempts;
use crate::session::reserved_attempts::{ReservedAttempts, validate_reservation};
use crate::session::retried_insertion::RetriedInsertion;
use crate::session::speculation::Speculation;
use crate::task::{Command, Commands, Counter, Event, Step, Task, TreeCommand};
use crate::trees::{Trees, check_tree_access};
use crate::validation::require_valid;

enum Conclusion {
    Decided(SessionOutcome),
    /// An earlier run has recorded the session.
    Found(Box<SessionRecord>),
}

enum State {
    /// It waits for [`Event::Started`].
    Idle,
    /// The call that it waits for may be stalled, while another coordinator has recorded the session.
    LookingUpQueued {
        is_started: bool,
    },
    LookingUp,
    /// It has no record, and waits for that of its reservation.
    ReadingReservation,
    Signing(PooledAttempts),
    SigningReserved(Box<ReservedAttempts>),
    /// It needs its key, because it has ended without an attempt.
    Deriving(Box<Conclusion>, Option<Box<ReservedAttempts>>),
    /// It records its result once the audit log has a line for it.
    Logging(Box<SessionRecord>, Option<Box<ReservedAttempts>>),
    /// It inserts the outcome of an attempt with pooled nonces.
    Recording(SessionOutcome),
    /// Only the store's answer tells whether the holders must keep their replies.
    RecordingReserved(Box<ReservedAttempts>, Box<RetriedInsertion>),
    Failing(FinalRead),
    Answering(Box<RecordReader>),
}

pub(crate) struct Session {
    request: Arc<SessionRequest>,
    trees: Arc<Trees>,
    state: State,
    /// The reservation is read together with the session's own record.
    reservation: Option<Box<StoreReply>>,
    /// Whether its reserved nonce may be sent before those reads have ended.
    may_speculate: bool,
    speculation: Option<Box<Speculation>>,
    log_result: Option<ResultLogger>,
    /// When it stopped waiting for its batch, or for another call.
    started_at: Instant,
    /// The time of the current event.
    handled_at: Instant,
}

impl Task for Session {
    fn get_session_request(&self) -> Option<&SessionRequest> {
        Some(&self.request)
    }

    fn find_suspect(&self) -> Option<ChildId> {
        let State::Signing(attempts) = &self.state else { return None };
        attempts.find_suspect()
    }

    fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Answer> {
        self.handled_at = now;
        if let Event::Waited(wait) = event {
            self.request.lock_timeline().record_wait(wait);
            return Ok(None);
        }
        if let Event::Started { .. } = event {
            self.started_at = now;
        }
        let is_checked_reply = matches!(&event, Event::Stored(reply) if !reply.is_peek());
        if let Some(speculation) = self.speculation.as_mut().filter(|_| !is_checked_reply) {
            return speculation
                .handle_event(now, &self.request, &self.trees, event, commands)
                .map(|()| None);
        }
        match (&mut self.state, event) {
            (_, Event::Queued) => {
                let session_id = &self.request.call.session_id;
                commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
                self.state = State::LookingUpQueued { is_started: false };
            }
            (State::Idle, Event::Started { has_waited }) => self.start(has_waited, commands),
            (State::LookingUpQueued { is_started }, Event::Started { .. }) => *is_started = true,
            (&mut State::LookingUpQueued { is_started }, Event::Stored(reply)) => {
                match reply.decode_read()? {
                    Some(record) => {
                        return self.conclude(Conclusion::Found(Box::new(record)), commands);
                    }
                    None if is_started => self.start(true, commands),
                    None => self.state = State::Idle,
                }
            }
            (State::LookingUp, Event::Stored(reply)) if reply.is_for::<SessionRecord>() => {
                let is_peek = reply.is_peek();
                match reply.decode_read::<SessionRecord>()? {
                    // The record may have been erased or deleted before this call started.
                    Some(_) if is_peek => {
                        let session_id = &self.request.call.session_id;
                        commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into())
                    }
                    Some(record) => {
                        return self.conclude(Conclusion::Found(Box::new(record)), commands);
                    }
                    None => return self.begin_signing(now, commands),
                }
            }
            // The linearizable reads were faster.
            (_, Event::Stored(reply)) if reply.is_peek() => {}
            (state, Event::Stored(reply)) if reply.is_for::<ReservationRecord>() => {
                self.reservation = Some(Box::new(reply));
                if matches!(state, State::ReadingReservation) {
                    return self.begin_signing(now, commands);
                }
            }
            (State::Signing(attempts), event) => {
                let step = attempts.handle_event(now, event, commands);
                return self.follow_attempts(step, commands);
            }
            (State::SigningReserved(attempts), event) => {
                let step = attempts.handle_event(now, event, commands);
                return self.follow_attempts(step, commands);
            }
            (State::Deriving(..), Event::KeyDerived) => {
                let State::Deriving(conclusion, reserved) =
                    std::mem::replace(&mut self.state, State::Idle)
                else {
                    unreachable!("the state was matched")
                };
                self.state = reserved.map_or(State::Idle, State::SigningReserved);
                return self.conclude(*conclusion, commands);
            }
            (State::Logging(record, reserved), Event::ResultLogged) => {
                self.state = start_insertion(&self.request, record, reserved.take(), commands);
            }
            (State::Recording(outcome), Event::Stored(reply)) => {
                let record: SessionRecord = reply.decode_write()?;
                // No other call has this partial signature. So its completion or erasure is concurrent with this one.
                if record.outcome == *outcome && outcome.get_incomplete().is_some() {
                    return create_answer(&record, None).map(Some);
                }
                return self.answer_from_record(record, commands);
            }
            (State::RecordingReserved(reserved, insertion), event) => {
                if let Some(reply) = insertion.handle_event(now, event, commands) {
                    if reply.is_expired() {
                        reserved.finish_reservation(None, commands);
                    }
                    let record: SessionRecord = reply.decode_write()?;
                    reserved.finish_reservation(Some(&record.outcome), commands);
                    return self.answer_from_record(record, commands);
                }
            }
            (State::Failing(read), Event::Stored(reply)) => {
                let record = read.handle_reply(reply)?;
                return self.conclude(Conclusion::Found(Box::new(record)), commands);
            }
            (State::Answering(reader), Event::Stored(reply)) => {
                return reader.handle_reply(&self.request.call.session_id, reply, commands);
            }
            (_, Event::Granted(nonces, _) | Event::Prepared(_, nonces)) => {
                commands.push(TreeCommand::ReturnNonces(nonces).into())
            }
            // The replies of a decided session's other attempts are never combined.
            _ => {}
        }
        Ok(None)
    }
}

impl Session {
    pub(crate) fn new(
        request: SessionRequest,
        trees: Arc<Trees>,
        may_speculate: bool,
        log_result: Option<ResultLogger>,
    ) -> Self {
        Self {
            started_at: request.origin.opened_at,
            handled_at: request.origin.opened_at,
            request: Arc::new(request),
            trees,
            state: State::Idle,
            reservation: None,
            may_speculate,
            speculation: None,
            log_result,
        }
    }

    fn start(&mut self, has_waited: bool, commands: &mut Commands) {
        let call = &self.request.call;
        self.state = State::LookingUp;
        // A stale miss only wastes an attempt with pooled nonces, since the insertion returns the earlier record.
        if !has_waited && call.nonce_id.is_none() && call.counterparty_partial_signature.is_none() {
            return commands
                .push(StoreRequest::peek_record::<SessionRecord>(&call.session_id).into());
        }
        commands.push(StoreRequest::read_record::<SessionRecord>(&call.session_id).into());
        let Some(nonce_id) = &call.nonce_id else { return };
        commands.push(StoreRequest::read_record::<ReservationRecord>(nonce_id).into());
        if self.may_speculate && !has_waited {
            self.speculation =
                Some(Box::new(Speculation::start(&call.session_id, nonce_id, commands)));
        }
    }

    fn begin_signing(&mut self, now: Instant, commands: &mut Commands) -> Step<Answer> {
        let request = self.request.clone();
        self.state = match (&request.call.nonce_id, self.reservation.take()) {
            (Some(nonce_id), Some(reply)) => {
                return self.begin_reserved_signing(now, nonce_id, *reply, commands);
            }
            (Some(_), None) => State::ReadingReservation,
            (None, _) => {
                require_valid(request.call.counterparty_partial_signature.is_none(), || {
                    "counterparty_partial_signature requires nonce_id, or a repeat of a recorded session: \
                     it depends on our nonce"
                        .into()
                })?;
                State::Signing(PooledAttempts::start(
                    request,
                    StoreDelay(now - self.started_at),
                    commands,
                ))
            }
        };
        Ok(None)
    }

    /// Continues from the `reply` to the linearizable read of the reservation `nonce_id`.
    fn begin_reserved_signing(
        &mut self,
        now: Instant,
        nonce_id: &str,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Step<Answer> {
        let mut attempt =
            self.speculation.take().and_then(|speculation| speculation.into_attempt());
        if let Some(attempt) =
            attempt.take_if(|attempt| reply.get_value() == Some(&attempt.reservation))
        {
            self.state = State::SigningReserved(attempt.attempts);
            for event in attempt.deferred_events {
                if let Some(answer) = self.handle_event(now, event, commands)? {
                    return Ok(Some(answer));
                }
            }
            return Ok(None);
        }
        self.state = match validate_reservation(&self.request, &self.trees, nonce_id, reply) {
            // The events of a second attempt could not be told from those of the first.
            Ok(record) if attempt.is_some() && !record.is_finished() => {
                let message = format!(
                    "the record store has failed over while nonce {nonce_id:?} was read; repeat the call with the same ID"
                );
                return Err(CallError::new(ErrorCode::OutcomeUnknown, message));
            }
            Ok(record) => {
                let attempts =
                    ReservedAttempts::start(self.request.clone(), nonce_id, record, commands);
                State::SigningReserved(Box::new(attempts))
            }
            Err(error) => self.start_final_read(error, commands),
        };
        Ok(None)
    }

    fn follow_attempts(
        &mut self,
        step: Step<SessionOutcome>,
        commands: &mut Commands,
    ) -> Step<Answer> {
        match step {
            Ok(Some(outcome)) => return self.conclude(Conclusion::Decided(outcome), commands),
            Ok(None) => {}
            Err(error) => self.state = self.start_final_read(error, commands),
        }
        Ok(None)
    }

    fn start_final_read(&self, error: CallError, commands: &mut Commands) -> State {
        State::Failing(FinalRead::start::<SessionRecord>(
            &self.request.call.session_id,
            error,
            commands,
        ))
    }

    /// Records a decided outcome or answers from a record, once the key is derived.
    fn conclude(&mut self, conclusion: Conclusion, commands: &mut Commands) -> Step<Answer> {
        self.speculation = None;
        let reserved = match std::mem::replace(&mut self.state, State::Idle) {
            State::SigningReserved(reserved) => Some(reserved),
            _ => None,
        };
        let request = &self.request;
        let conclusion = match conclusion {
            Conclusion::Found(record) if request.get_key().is_err() => {
                return self.answer_from_record(*record, commands);
            }
            conclusion => conclusion,
        };
        let Some(key) = request.get_key()? else {
            commands.push(Command::DeriveKey(request.clone()));
            self.state = State::Deriving(Box::new(conclusion), reserved);
            return Ok(None);
        };
        let record = match conclusion {
            Conclusion::Found(record) => return self.answer_from_record(*record, commands),
            Conclusion::Decided(outcome) => request.create_record(self.handled_at, key, outcome),
        };
        if let SessionOutcome::Failed(culprits) | SessionOutcome::NonceLost(culprits) =
            &record.outcome
        {
            commands.extend([
                Command::SetCulprits(culprits.clone()),
                Command::Count(Counter::FailedSessions),
            ]);
        } else {
            commands.push(Command::Count(Counter::SignedSessions));
        }
        self.state = match self.log_result.take_if(|_| record.outcome.has_result()) {
            Some(log_result) => {
                commands.push(Command::LogResult(log_result));
                State::Logging(Box::new(record), reserved)
            }
            None => start_insertion(request, &record, reserved, commands),
        };
        Ok(None)
    }

    /// Answers from `record`, after completing it if the call has the counterparty's part.
    fn answer_from_record(
        &mut self,
        record: SessionRecord,
        commands: &mut Commands,
    ) -> Step<Answer> {
        let SessionRequest { call, origin, .. } = &*self.request;
        let digest = match self.request.get_key() {
            Ok(key) => key.map(|key| key.digest),
            // The caller's access was checked only for the tree that it names.
            Err(error)
                if call.expected_public_key.is_none()
                    || !origin.caller.can_read_records_of(&record.owner)
                    || check_tree_access(&origin.caller, &record.tree).is_err() =>
            {
                return Err(error);
            }
            // The tree's name may have been given to other children since the record.
            Err(error) => {
                Some(compute_digest_without_tree(&self.trees, call, &record)?.ok_or(error)?)
            }
        };
        let reader = RecordReader::for_repeat(record, &origin.caller, call, digest)?;
        let step = reader.start(&call.session_id, commands);
        self.state = State::Answering(Box::new(reader));
        step
    }
}

/// Inserts the `record` of `request`, and returns the state that waits for it.
fn start_insertion(
    request: &SessionRequest,
    record: &SessionRecord,
    reserved: Option<Box<ReservedAttempts>>,
    commands: &mut Commands,
) -> State {
    let session_id = &request.call.session_id;
    let Some(reserved) = reserved else {
        commands.push(StoreRequest::insert_record(session_id, record).into());
        return State::Recording(record.outcome.clone());
    };
    State::RecordingReserved(
        reserved,
        Box::new(RetriedInsertion::start(session_id, record, commands)),
    )
}
