//! Queries or releases a reservation.
//!
//! A cancellation can arrive, or be repeated, at any later time. It is therefore sent only after the store
//! has recorded that the nonce ID has ended, even if that ID has no reservation.

use std::sync::Arc;
use std::time::Instant;

use super::access::{authorize_reservation, check_owner, report_missing_reservation};
use super::call::{Answer, CallError, ErrorCode, Origin, ReservationState};
use super::records::{
    Consumption, ConsumptionRecord, ReservationRecord, SessionRecord, encode_key, encode_record,
};
use super::reservation::restore_reservation;
use super::store_queue::{StoreReply, StoreRequest};
use super::task::{Command, Commands, Counter, Event, Step, Task, TreeCommand};
use super::trees::{Tree, Trees};
use crate::wire::{AttemptId, NonceState};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    Query,
    Release,
}

#[derive(Clone, Copy)]
enum State {
    Querying,
    /// It follows the signers' answer. A session writes its consumption before it signs, so a nonce
    /// that is being used is never mistaken for a lost one.
    ReadingConsumption(NonceState),
    /// Records a release or a loss, unless the reservation has already ended.
    Ending,
    /// The coordinator that ran the consuming session may have stopped before its cancellation
    /// reached the signers. Once that session is recorded or has expired, it is safe to cancel again.
    ReadingSession,
}

pub(super) struct ReservationCall {
    origin: Origin,
    nonce_id: Arc<str>,
    intent: Intent,
    trees: Arc<Trees>,
    /// `None` until the record is read. It has no tree if none with its key is configured here.
    reservation: Option<(Option<Arc<Tree>>, Arc<ReservationRecord>)>,
    state: State,
}

impl Task for ReservationCall {
    fn handle_event(&mut self, _: Instant, event: Event, commands: &mut Commands) -> Step<Answer> {
        let Some((tree, record)) = self.reservation.clone() else {
            match event {
                Event::Stored(reply) => self.begin_resolution(reply, commands)?,
                _ => commands
                    .push(StoreRequest::read_record::<ReservationRecord>(&self.nonce_id).into()),
            }
            return Ok(None);
        };
        let create_answer = |state| {
            let reservation = restore_reservation(tree.as_deref(), &record)?;
            let tree_name = tree.as_ref().map_or(&record.tree, |tree| &tree.name);
            Ok(Answer::ReservationState(reservation, state, (tree_name.clone(), record.channel)))
        };
        let discard_nonce = |commands: &mut Commands| {
            let (finished, is_stored) = (record.create_finished(), record.is_finished());
            finish_reservation(tree.as_ref(), &self.nonce_id, &finished, is_stored, commands);
        };
        match (self.state, event) {
            (State::Querying, Event::Queried(_, Some(subtree))) => {
                self.end_reservation(Consumption::Lost(subtree), &record, commands)
            }
            (State::Querying, Event::Queried(nonce_state, None)) => {
                self.read_consumption(nonce_state, commands)
            }
            (State::ReadingConsumption(nonce_state), Event::Stored(reply)) => {
                let state = match (reply.decode_read()?, nonce_state) {
                    (Some(stored), _) => describe_consumption(&stored),
                    // Retention has deleted both records since the first read.
                    (None, _) if record.is_finished() => {
                        return Err(report_missing_reservation(&self.nonce_id));
                    }
                    (None, NonceState::Live) => ReservationState::Live,
                    (None, _) => ReservationState::Unknown,
                };
                return create_answer(state).map(Some);
            }
            (State::Ending, Event::Stored(reply)) => {
                let stored: ConsumptionRecord = reply.decode_write()?;
                if matches!(stored.consumption, Consumption::Lost(_)) && !record.is_finished() {
                    commands.push(Command::Count(Counter::LostReservations));
                }
                let answer = create_answer(describe_consumption(&stored));
                let Consumption::Session(session_id) = &stored.consumption else {
                    discard_nonce(commands);
                    return answer.map(Some);
                };
                commands.push(Command::Answer(Box::new(answer)));
                commands.push(StoreRequest::read_record::<SessionRecord>(session_id).into());
                self.state = State::ReadingSession;
            }
            (State::ReadingSession, Event::Stored(reply)) => {
                if reply.is_expired() || reply.decode_read::<SessionRecord>()?.is_some() {
                    discard_nonce(commands);
                }
                return create_answer(ReservationState::Unknown).map(Some);
            }
            _ => {}
        }
        Ok(None)
    }
}

impl ReservationCall {
    pub(super) fn new(origin: Origin, nonce_id: &str, intent: Intent, trees: Arc<Trees>) -> Self {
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
        let stored = reply.decode_read::<ReservationRecord>();
        if self.intent == Intent::Release && matches!(stored, Ok(None)) {
            // The reply returns here, with the record of a reservation that was faster.
            let record = ReservationRecord::create_unreserved(caller.name.clone());
            commands.push(StoreRequest::insert_record(&self.nonce_id, &record).into());
            return Ok(());
        }
        let record = stored
            .and_then(|stored| authorize_reservation(caller, &self.nonce_id, stored))
            .inspect_err(|error| {
                if self.intent == Intent::Release
                    && matches!(error.code, ErrorCode::NotFound | ErrorCode::Expired)
                {
                    let (owner, nonce_id) = (caller.name.clone(), self.nonce_id.clone());
                    commands.push(TreeCommand::CancelFamily { tree: None, owner, nonce_id }.into());
                }
            })?;
        let tree = self.trees.find_tree_by_key(caller, &record.tree_key, &record.tree)?;
        let record = Arc::new(record);
        if self.intent == Intent::Release {
            check_owner(caller, &record.owner, &self.nonce_id)?;
            self.end_reservation(Consumption::Released, &record, commands);
        } else if let Some(tree) = tree.clone().filter(|_| !record.is_finished()) {
            commands
                .push(TreeCommand::Query(tree, record.clone(), self.origin.round_deadline).into());
        } else {
            self.read_consumption(NonceState::Unknown, commands);
        }
        self.reservation = Some((tree, record));
        Ok(())
    }

    fn read_consumption(&mut self, nonce_state: NonceState, commands: &mut Commands) {
        commands.push(StoreRequest::read_record::<ConsumptionRecord>(&self.nonce_id).into());
        self.state = State::ReadingConsumption(nonce_state);
    }

    fn end_reservation(
        &mut self,
        consumption: Consumption,
        record: &ReservationRecord,
        commands: &mut Commands,
    ) {
        let claim = ConsumptionRecord { consumption, attempt_id: record.attempt_id };
        commands.push(StoreRequest::insert_record(&self.nonce_id, &claim).into());
        self.state = State::Ending;
    }
}

/// Cancels every attempt to reserve `nonce_id`, and replaces its record with the smaller `finished` one
/// unless that `is_stored`. A failure of that write only costs space.
pub(super) fn finish_reservation(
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
    if finished.attempt_id != AttemptId::default() {
        commands.push(TreeCommand::Cancel(tree.cloned(), finished.attempt_id).into());
    }
    let (tree, owner, nonce_id) = (tree.cloned(), finished.owner.clone(), nonce_id.clone());
    commands.push(TreeCommand::CancelFamily { tree, owner, nonce_id }.into());
}

fn describe_consumption(record: &ConsumptionRecord) -> ReservationState {
    match &record.consumption {
        Consumption::Released => ReservationState::Released,
        Consumption::Session(session_id) => ReservationState::Consumed(session_id.to_string()),
        Consumption::Lost(_) => ReservationState::Lost,
    }
}
