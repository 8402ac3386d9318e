//! A session from its lookup in the store to its recorded outcome.
//!
//! Calls are answered only from records that the store returned, never from an attempt.

pub(crate) mod attempt;
pub(crate) mod erasure;
pub(crate) mod final_read;
pub(crate) mod lookup;
pub(crate) mod pooled_attempts;
pub(crate) mod reserved_attempts;
pub(crate) mod retried_insertion;
pub(crate) mod unknown_tree;

use std::sync::Arc;
use std::time::Instant;

use nestsig_node::fanout::ChildId;
use nestsig_records::call::{Answer, CallError, ResultLogger};
use nestsig_records::records::{ReservationRecord, SessionOutcome, SessionRecord, encode_key};

use crate::blame::store_delay::StoreDelay;
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::session::attempt::SessionRequest;
use crate::session::final_read::FinalRead;
use crate::session::lookup::{RecordReader, compute_digest_without_tree};
use crate::session::pooled_attempts::PooledAttempts;
use crate::session::reserved_attempts::ReservedAttempts;
use crate::session::retried_insertion::RetriedInsertion;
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
    LookingUp {
        is_linearizable: bool,
    },
    /// It has no record, and waits for that of its reservation.
    ReadingReservation,
    Signing(PooledAttempts),
    SigningReserved(Box<ReservedAttempts>),
    /// It needs its key, because it has ended without an attempt.
    Deriving(Box<Conclusion>, Option<Box<ReservedAttempts>>),
    /// It records its result once the audit log has a line for it.
    Logging(Box<SessionRecord>, Option<Box<ReservedAttempts>>),
    Recording,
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
    log_result: Option<ResultLogger>,
    /// When it stopped waiting for its batch, or for another call.
    started_at: Instant,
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
        if let Event::Started { .. } = event {
            self.started_at = now;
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
            (state, Event::Stored(reply)) if reply.is_for::<ReservationRecord>() => {
                self.reservation = Some(Box::new(reply));
                if matches!(state, State::ReadingReservation) {
                    self.begin_signing(now, commands)?;
                }
            }
            (State::LookingUp { is_linearizable }, Event::Stored(reply)) => {
                match reply.decode_read::<SessionRecord>()? {
                    // The record may have been erased or deleted before this call started.
                    Some(_) if !*is_linearizable => self.read_record(true, commands),
                    Some(record) => {
                        return self.conclude(Conclusion::Found(Box::new(record)), commands);
                    }
                    None => self.begin_signing(now, commands)?,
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
                    std::mem::replace(&mut self.state, State::Recording)
                else {
                    unreachable!("the state was matched")
                };
                self.state = reserved.map_or(State::Recording, State::SigningReserved);
                return self.conclude(*conclusion, commands);
            }
            (State::Logging(record, reserved), Event::ResultLogged) => {
                self.state = start_insertion(&self.request, record, reserved.take(), commands);
            }
            (State::Recording, Event::Stored(reply)) => {
                return self.answer_from_record(reply.decode_write()?, commands);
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
        log_result: Option<ResultLogger>,
    ) -> Self {
        Self {
            started_at: request.origin.opened_at,
            request: Arc::new(request),
            trees,
            state: State::Idle,
            reservation: None,
            log_result,
        }
    }

    fn start(&mut self, has_waited: bool, commands: &mut Commands) {
        // A stale miss only wastes an attempt, since the insertion returns the earlier record. An
        // erased commitment, however, must not reach the signers again.
        self.read_record(has_waited || self.request.call.selector.counterparty.is_some(), commands);
        let nonce_id = self.request.call.nonce_id.as_deref();
        commands
            .extend(nonce_id.map(|id| StoreRequest::read_record::<ReservationRecord>(id).into()));
    }

    fn read_record(&mut self, is_linearizable: bool, commands: &mut Commands) {
        let key = encode_key::<SessionRecord>(&self.request.call.session_id);
        commands.push(StoreRequest::Read { key, is_linearizable }.into());
        self.state = State::LookingUp { is_linearizable };
    }

    fn begin_signing(&mut self, now: Instant, commands: &mut Commands) -> Result<(), CallError> {
        let (request, call) = (self.request.clone(), &self.request.call);
        self.state = match (&call.nonce_id, self.reservation.take()) {
            (Some(nonce_id), Some(reply)) => {
                match ReservedAttempts::start(request, nonce_id, *reply, commands) {
                    Ok(attempts) => State::SigningReserved(Box::new(attempts)),
                    Err(error) => self.start_final_read(error, commands),
                }
            }
            (Some(_), None) => State::ReadingReservation,
            (None, _) => {
                require_valid(call.counterparty_partial_signature.is_none(), || {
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
        Ok(())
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
        let reserved = match std::mem::replace(&mut self.state, State::Recording) {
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
            Conclusion::Decided(outcome) => request.create_record(key, outcome),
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
        return State::Recording;
    };
    State::RecordingReserved(
        reserved,
        Box::new(RetriedInsertion::start(session_id, record, commands)),
    )
}
