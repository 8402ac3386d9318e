//! Queries or releases a reservation.
//!
//! A cancellation can arrive, or be repeated, at any later time. It is therefore sent only after the store
//! has recorded that the nonce ID has ended, even if that ID has no reservation.
//!
//! A call writes an ending only after it has read that there is none. A store that rejects writes can then
//! still answer for every reservation that has ended.

use std::sync::Arc;
use std::time::Instant;

use nestsig_records::call::{Answer, CallError, ErrorCode, Origin, ReservationState};
use nestsig_records::records::{
    Consumption, ConsumptionRecord, ReservationRecord, SessionRecord, encode_key, encode_record,
};
use nestsig_wire::{AttemptId, NonceState};

use super::cancellation_log::Cancellation;
use super::{report_deletion, restore_reservation};
use crate::access::{authorize_release, authorize_reservation};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{CheckResult, Command, Commands, Counter, Event, Step, Task, TreeCommand};
use crate::trees::{Tree, Trees};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Intent {
    Query,
    Release,
}

#[derive(Clone)]
enum State {
    Querying,
    /// This subtree has lost its part. A check asks it for the path to the responsible node.
    Diagnosing(Arc<str>),
    /// It follows the signers' answer. A session writes its consumption before it signs, so a nonce
    /// that is being used is never mistaken for a lost one. It names the subtree that lacks its part, if any.
    ReadingConsumption(NonceState, Option<Arc<str>>),
    /// Records a release or a loss, unless the reservation has already ended.
    Ending,
    /// The coordinator that ran the consuming session may have stopped before its cancellation
    /// reached the signers. Once that session is recorded or has expired, it is safe to cancel again.
    ReadingSession(ReservationState),
    /// That session has no record. From now on, a holder that blocks its takeover ends it.
    RecordingLateRelease(ReservationState),
    /// The ID has expired, which this error says. The store refuses its record, but logs its cancellation.
    LoggingCancellation(CallError),
}

pub(crate) struct ReservationCall {
    origin: Origin,
    nonce_id: Arc<str>,
    intent: Intent,
    trees: Arc<Trees>,
    /// `None` until the record is read. It has no tree if none with its key is configured here.
    reservation: Option<(Option<Arc<Tree>>, Arc<ReservationRecord>)>,
    state: State,
}

impl Task for ReservationCall {
    fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Answer> {
        let Some((tree, record)) = self.reservation.clone() else {
            match (&self.state, event) {
                (State::LoggingCancellation(error), _) => return Err(error.clone()),
                (_, Event::Stored(reply)) => self.begin_resolution(reply, commands)?,
                _ => commands
                    .push(StoreRequest::read_record::<ReservationRecord>(&self.nonce_id).into()),
            }
            return Ok(None);
        };
        let create_answer = |state| {
            let reservation = match &tree {
                Some(tree) => restore_reservation(Some(tree), &record)?,
                None => record.reservation,
            };
            let tree_name = tree.as_ref().map(|tree| tree.name.clone());
            Ok(Answer::ReservationState(reservation, state, (tree_name, record.channel)))
        };
        let discard_nonce = |commands: &mut Commands| {
            let (finished, is_stored) = (record.create_finished(), record.is_finished());
            finish_reservation(tree.as_ref(), &self.nonce_id, &finished, is_stored, commands);
        };
        match (self.state.clone(), event) {
            (State::Querying, Event::Queried(nonce_state, subtree)) => {
                self.read_consumption(nonce_state, subtree, commands)
            }
            (State::ReadingConsumption(_, Some(subtree)), Event::Stored(reply))
                if reply.is_absent() =>
            {
                let deadline = now + (self.origin.round_deadline - now) / 2;
                commands.extend(
                    tree.map(|tree| TreeCommand::DiagnoseLoss(tree, record, deadline).into()),
                );
                self.state = State::Diagnosing(subtree);
            }
            (State::Diagnosing(subtree), Event::Checked(result)) => {
                let loss = match result {
                    CheckResult::Lost(_, loss) => loss,
                    _ => Consumption::Lost(subtree),
                };
                let loss = ConsumptionRecord::new(loss, record.attempt_id, self.origin.unix_time);
                self.end_reservation(&loss, &record, commands)
            }
            (State::ReadingConsumption(nonce_state, None), Event::Stored(reply))
                if reply.is_absent() =>
            {
                match nonce_state {
                    // Retention has deleted both records since the first read.
                    _ if record.is_finished() => return Err(report_deletion(&self.nonce_id)),
                    _ if self.intent == Intent::Release => {
                        let release = ConsumptionRecord::create_release(self.origin.unix_time);
                        self.end_reservation(&release, &record, commands)
                    }
                    NonceState::Live => return create_answer(ReservationState::Live).map(Some),
                    _ => return create_answer(ReservationState::Unknown).map(Some),
                }
            }
            (State::ReadingConsumption(..) | State::Ending, Event::Stored(reply)) => {
                if reply.is_expired() {
                    discard_nonce(commands);
                    return Err(report_deletion(&self.nonce_id));
                }
                let stored: ConsumptionRecord = reply.decode_write()?;
                let state = describe_consumption(&stored);
                if let Consumption::Session(session_id) = &stored.consumption {
                    if self.intent == Intent::Query || record.is_finished() {
                        commands.push(Command::Answer(Box::new(create_answer(state.clone()))));
                    }
                    commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
                    self.state = State::ReadingSession(state);
                    return Ok(None);
                }
                discard_nonce(commands);
                if state == ReservationState::Lost && !record.is_finished() {
                    commands.push(Command::Count(Counter::LostReservations));
                }
                return create_answer(state).map(Some);
            }
            (State::ReadingSession(state), Event::Stored(reply)) => {
                if reply.is_expired() || reply.decode_read::<SessionRecord>()?.is_some() {
                    discard_nonce(commands);
                } else if self.intent == Intent::Release {
                    let id = ConsumptionRecord::format_late_release_id(&self.nonce_id);
                    let release = ConsumptionRecord::create_release(self.origin.unix_time);
                    commands.push(StoreRequest::insert_record(&id, &release).into());
                    self.state = State::RecordingLateRelease(state);
                    return Ok(None);
                }
                return create_answer(state).map(Some);
            }
            (State::RecordingLateRelease(state), Event::Stored(reply)) => {
                return reply
                    .get_error()
                    .cloned()
                    .map_or_else(|| create_answer(state), Err)
                    .map(Some);
            }
            _ => {}
        }
        Ok(None)
    }
}

impl ReservationCall {
    pub(crate) fn new(origin: Origin, nonce_id: &str, intent: Intent, trees: Arc<Trees>) -> Self {
        Self {
            origin,
            nonce_id: nonce_id.into(),
            intent,
            trees,
            reservation: None,
            state: State::Querying,
        }
    }

    fn begin_resolution(
        &mut self,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Result<(), CallError> {
        let caller = &self.origin.caller;
        let cancel_family = |commands: &mut Commands| {
            let (owner, nonce_id) = (caller.name.clone(), self.nonce_id.clone());
            commands.push(TreeCommand::CancelFamily { tree: None, owner, nonce_id }.into());
        };
        let has_no_record = reply.is_absent() || reply.is_expired();
        let stored = reply.decode_read::<ReservationRecord>();
        if self.intent == Intent::Release && has_no_record {
            if let Err(expiry) = stored {
                cancel_family(commands);
                self.state = State::LoggingCancellation(expiry);
            }
            // The reply returns here, with the record of a reservation that was faster.
            let record = ReservationRecord::create_unreserved(caller.name.clone());
            let cancellation = Some(Cancellation::new(&self.nonce_id, &record));
            commands
                .push(StoreRequest::insert_ending(&self.nonce_id, &record, cancellation).into());
            return Ok(());
        }
        let authorize_call = match self.intent {
            Intent::Query => authorize_reservation,
            Intent::Release => authorize_release,
        };
        let record = stored
            .and_then(|stored| authorize_call(caller, &self.nonce_id, stored))
            .inspect_err(|error| {
                if self.intent == Intent::Release && error.code == ErrorCode::NotFound {
                    cancel_family(commands);
                }
            })?;
        let tree = self.trees.find_tree_by_key(caller, &record)?;
        let record = Arc::new(record);
        match (record.is_finished(), self.intent, tree.clone()) {
            (false, Intent::Query, Some(tree)) => commands
                .push(TreeCommand::Query(tree, record.clone(), self.origin.round_deadline).into()),
            _ => self.read_consumption(NonceState::Unknown, None, commands),
        }
        self.reservation = Some((tree, record));
        Ok(())
    }

    fn read_consumption(
        &mut self,
        nonce_state: NonceState,
        subtree: Option<Arc<str>>,
        commands: &mut Commands,
    ) {
        commands.push(StoreRequest::read_record::<ConsumptionRecord>(&self.nonce_id).into());
        self.state = State::ReadingConsumption(nonce_state, subtree);
    }

    fn end_reservation(
        &mut self,
        ending: &ConsumptionRecord,
        record: &ReservationRecord,
        commands: &mut Commands,
    ) {
        let cancellation = Some(Cancellation::new(&self.nonce_id, record));
        commands.push(StoreRequest::insert_ending(&self.nonce_id, ending, cancellation).into());
        self.state = State::Ending;
    }
}

/// Cancels every attempt to reserve `nonce_id`, and replaces its record with the smaller `finished` one
/// unless that `is_stored`. A failure of that write only costs space.
pub(crate) fn finish_reservation(
    tree: Option<&Arc<Tree>>,
    nonce_id: &Arc<str>,
    finished: &ReservationRecord,
    is_stored: bool,
    commands: &mut Commands,
) {
    if !is_stored {
        let key = encode_key::<ReservationRecord>(nonce_id);
        commands.push(StoreRequest::Shrink(key, encode_record(finished)).into());
    }
    commands
        .extend(list_cancel_commands(tree, Cancellation::new(nonce_id, finished)).map(Into::into));
}

/// Returns the commands that carry out `cancellation` in `tree`, or else anywhere.
pub(crate) fn list_cancel_commands(
    tree: Option<&Arc<Tree>>,
    Cancellation { nonce_id, owner, attempt_id, .. }: Cancellation,
) -> impl Iterator<Item = TreeCommand> + use<> {
    let attempt = (attempt_id != AttemptId::default())
        .then(|| TreeCommand::Cancel(tree.cloned(), attempt_id));
    attempt.into_iter().chain([TreeCommand::CancelFamily { tree: tree.cloned(), owner, nonce_id }])
}

fn describe_consumption(record: &ConsumptionRecord) -> ReservationState {
    match &record.consumption {
        Consumption::Released => ReservationState::Released,
        Consumption::Session(session_id) => ReservationState::Consumed(session_id.to_string()),
        Consumption::Lost(_) => ReservationState::Lost,
    }
}
