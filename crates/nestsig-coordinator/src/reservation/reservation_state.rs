//! Queries or releases a reservation.
//!
//! A cancellation can arrive, or be repeated, at any later time. It is therefore sent only after the store
//! has recorded that the nonce ID has ended, even if that ID has no reservation.
//!
//! A call writes an ending only after it has read that there is none. A store that rejects writes can then
//! still answer for every reservation that has ended.

use std::sync::Arc;
use std::time::Instant;

use nestsig_records::call::{
    Answer, CallError, ErrorCode, Origin, ReservationDetails, ReservationState,
};
use nestsig_records::records::{
    Consumption, ConsumptionRecord, ReservationRecord, encode_key, encode_record,
};
use nestsig_wire::{AttemptId, NonceState};

use super::answers::{report_deletion, restore_reservation};
use super::consumption::{ConsumptionAccess, Resolution};
use crate::access::{authorize_release, authorize_reservation};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Command, Commands, Counter, Event, FetchResult, Loss, Step, Task, TreeCommand};
use crate::trees::{Tree, Trees};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Intent {
    Query,
    Release,
}

enum State {
    Querying,
    /// It follows the holders' answer, since they lose their parts to a cancellation only after the ending is recorded.
    Reading(NonceState, ConsumptionAccess),
    /// The query has missed a part. A fetch finds it elsewhere, or names the node that has lost it.
    Fetching,
    /// The fetch has found every part, and a second query shows whether one is at risk.
    Assessing,
    /// It gives a peer coordinator time to record the signature that explains this loss.
    AwaitingPeer(Consumption),
    /// Records a release or a loss, unless the reservation has already ended.
    Ending(ConsumptionAccess),
    /// This session has claimed the nonce, and has no record. Only the finished record ends the reservation.
    Finishing(Arc<str>),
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
            match event {
                Event::Stored(reply) => self.begin_resolution(reply, commands)?,
                _ => commands
                    .push(StoreRequest::read_record::<ReservationRecord>(&self.nonce_id).into()),
            }
            return Ok(None);
        };
        let create_assessment = |state, is_at_risk| {
            let reservation = match &tree {
                Some(tree) => restore_reservation(Some(tree), &record)?,
                None => record.reservation,
            };
            let (tree, channel) = (tree.as_ref().map(|tree| tree.name.clone()), record.channel);
            let details = ReservationDetails { tree, channel, is_at_risk };
            Ok(Some(Answer::ReservationState(reservation, state, details)))
        };
        let create_answer = |state| create_assessment(state, false);
        let (state, resolution) = match (&mut self.state, event) {
            (State::Querying, Event::Queried(nonce_state)) => {
                self.read_consumption(nonce_state, &record, commands);
                return Ok(None);
            }
            (State::Fetching, Event::Fetched(FetchResult::Found(parts))) => {
                let fetched = Arc::new(ReservationRecord { parts, ..(*record).clone() });
                let deadline = now + (self.origin.round_deadline - now) / 2;
                commands.extend(
                    tree.clone().map(|tree| TreeCommand::Query(tree, fetched, deadline).into()),
                );
                self.state = State::Assessing;
                return Ok(None);
            }
            (State::Assessing, Event::Queried(state)) => {
                return create_assessment(ReservationState::Live, state == NonceState::AtRisk);
            }
            (State::Fetching, Event::Fetched(FetchResult::Silent)) => {
                return create_assessment(ReservationState::Unknown, true);
            }
            (State::Fetching, Event::Fetched(FetchResult::Unknown)) => {
                return create_answer(ReservationState::Unknown);
            }
            (
                State::Fetching,
                Event::Fetched(FetchResult::Lost(Loss { culprit, is_provisional })),
            ) => {
                let delay = (self.origin.round_deadline - now) / 2 * u32::from(is_provisional);
                commands.push(Command::SetTimer(now + delay));
                self.state = State::AwaitingPeer(Consumption::from_lost_path(&culprit.path));
                return Ok(None);
            }
            (State::AwaitingPeer(loss), Event::TimerFired) => {
                let loss = loss.clone();
                self.end_reservation(loss, &record, commands);
                return Ok(None);
            }
            (State::Reading(state, access), Event::Stored(reply)) => {
                (*state, access.handle_reply(reply, commands)?)
            }
            (State::Ending(access), Event::Stored(reply)) => {
                (NonceState::Unknown, access.handle_reply(reply, commands)?)
            }
            (State::Finishing(session_id), Event::Stored(reply)) if reply.get_error().is_none() => {
                let finished = record.create_finished();
                finish_reservation(tree.as_ref(), &self.nonce_id, &finished, true, commands);
                return create_answer(ReservationState::Consumed(session_id.to_string()));
            }
            (State::Finishing(_), Event::Stored(reply)) => {
                return reply.decode_write::<ReservationRecord>().map(|_| None);
            }
            _ => return Ok(None),
        };
        let discard_nonce = |commands: &mut Commands| {
            let (finished, is_stored) = (record.create_finished(), record.is_finished());
            finish_reservation(tree.as_ref(), &self.nonce_id, &finished, is_stored, commands);
        };
        let is_release = self.intent == Intent::Release;
        let is_ending = is_release || matches!(self.state, State::Ending(_));
        match (resolution, state, tree.clone()) {
            (None, ..) => {}
            (Some(Resolution::Deleted), ..) => {
                discard_nonce(commands);
                return Err(report_deletion(&self.nonce_id));
            }
            (Some(Resolution::Ended(consumption)), ..) => {
                discard_nonce(commands);
                let state = describe_consumption(consumption);
                if state == ReservationState::Lost && !record.is_finished() {
                    commands.push(Command::Count(Counter::LostReservations));
                }
                return create_answer(state);
            }
            (Some(Resolution::Claimed(session_id)), ..) if record.is_finished() && !is_release => {
                return create_answer(ReservationState::Consumed(session_id.to_string()));
            }
            (Some(Resolution::Claimed(session_id)), ..) if is_ending => {
                let finished = record.create_finished();
                commands.push(StoreRequest::erase_record(&self.nonce_id, &finished).into());
                self.state = State::Finishing(session_id);
            }
            (Some(Resolution::Open), ..) if is_release => {
                self.end_reservation(Consumption::Released, &record, commands)
            }
            // A claim is void if its session fails, so the holders decide until that session has a record.
            (
                Some(Resolution::Open | Resolution::Claimed(_)),
                NonceState::Live | NonceState::AtRisk,
                _,
            ) => {
                return create_assessment(ReservationState::Live, state == NonceState::AtRisk);
            }
            (Some(Resolution::Open | Resolution::Claimed(_)), _, Some(tree)) => {
                let deadline = now + (self.origin.round_deadline - now) / 2;
                let (nonce_id, record) = (self.nonce_id.clone(), record.clone());
                commands.push(
                    TreeCommand::Fetch { tree, nonce_id, record, deadline, is_for_session: false }
                        .into(),
                );
                self.state = State::Fetching;
            }
            (Some(Resolution::Open | Resolution::Claimed(_)), ..) => {
                return create_answer(ReservationState::Unknown);
            }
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
        if self.intent == Intent::Release && reply.is_absent() {
            // The reply returns here, with the record of a reservation that was faster.
            let record = ReservationRecord::create_unreserved(caller.name.clone());
            commands.push(StoreRequest::insert_record(&self.nonce_id, &record).into());
            return Ok(());
        }
        let authorize_call = match self.intent {
            Intent::Query => authorize_reservation,
            Intent::Release => authorize_release,
        };
        let record = (reply.decode_read::<ReservationRecord>())
            .and_then(|stored| authorize_call(caller, &self.nonce_id, stored))
            .inspect_err(|error| {
                if self.intent == Intent::Release
                    && matches!(error.code, ErrorCode::NotFound | ErrorCode::Expired)
                {
                    cancel_family(commands);
                }
            })?;
        let tree = self.trees.find_tree_by_key(caller, &record)?;
        let record = Arc::new(record);
        match (record.is_finished(), self.intent, tree.clone()) {
            (false, Intent::Query, Some(tree)) => commands
                .push(TreeCommand::Query(tree, record.clone(), self.origin.round_deadline).into()),
            _ => self.read_consumption(NonceState::Unknown, &record, commands),
        }
        self.reservation = Some((tree, record));
        Ok(())
    }

    fn read_consumption(
        &mut self,
        nonce_state: NonceState,
        record: &ReservationRecord,
        commands: &mut Commands,
    ) {
        let access = ConsumptionAccess::start(&self.nonce_id, record, None, None, commands);
        self.state = State::Reading(nonce_state, access);
    }

    fn end_reservation(
        &mut self,
        ending: Consumption,
        record: &ReservationRecord,
        commands: &mut Commands,
    ) {
        let proposal = Some(ConsumptionRecord::new(ending, self.origin.unix_time));
        self.state = State::Ending(ConsumptionAccess::start(
            &self.nonce_id,
            record,
            None,
            proposal,
            commands,
        ));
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
    if finished.attempt_id != AttemptId::default() {
        commands.push(TreeCommand::Cancel(tree.cloned(), finished.attempt_id).into());
    }
    let (tree, owner, nonce_id) = (tree.cloned(), finished.owner.clone(), nonce_id.clone());
    commands.push(TreeCommand::CancelFamily { tree, owner, nonce_id }.into());
}

fn describe_consumption(consumption: Consumption) -> ReservationState {
    match consumption {
        Consumption::Released => ReservationState::Released,
        Consumption::Session(session_id) => ReservationState::Consumed(session_id.to_string()),
        Consumption::Lost(_) => ReservationState::Lost,
    }
}
