//! Calls that query or release a reservation.

use std::sync::Arc;
use std::time::Instant;

use super::call::{Answer, CallError, ErrorCode, ReservationState};
use super::context::{Context, Owner, Round};
use super::lookup::check_owner;
use super::operation::{Operation, OperationEvent, Progress, StepResult};
use super::pending_calls::CallContext;
use super::records::{Consumption, ConsumptionRecord, ReservationRecord, SessionRecord};
use super::reservation::{authorize_reservation, restore_nonces, restore_reservation};
use super::trees::Tree;
use crate::control::admission::Stage;
use crate::fanout::Outcome;
use crate::wire::NonceState;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    Query,
    Release,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Querying,
    /// It follows the signers' answer. A session writes its consumption before it signs, so a nonce
    /// that is being used is never mistaken for a lost one.
    ReadingConsumption(NonceState),
    /// Records a release or a loss, unless the reservation has already ended.
    Ending,
    /// The coordinator that ran the consuming session may have stopped before its cancellation
    /// reached the signers. Once that session is recorded, it is safe to cancel again.
    ReadingSession,
}

/// A call that waits for the reservation's record.
struct Reading {
    call: CallContext,
    nonce_id: String,
    intent: Intent,
}

/// A call that has the reservation's record.
struct Resolving {
    call: CallContext,
    nonce_id: String,
    tree: Arc<Tree>,
    record: ReservationRecord,
    state: State,
}

pub(super) fn start_reservation_call(
    call: CallContext,
    nonce_id: String,
    intent: Intent,
    context: &mut Context,
) {
    context.store.get_record::<ReservationRecord>(Owner::Operation(call.id), &nonce_id, true);
    context.operations.insert(call.id, Box::new(Reading { call, nonce_id, intent }));
}

impl Operation for Reading {
    fn handle_event(
        &mut self,
        now: Instant,
        event: OperationEvent,
        context: &mut Context,
    ) -> StepResult {
        let OperationEvent::Stored(reply) = event else {
            unreachable!("a read of a reservation received {event:?}")
        };
        let (call, nonce_id) = (self.call.clone(), std::mem::take(&mut self.nonce_id));
        let result = authorize_reservation(&context.trees, &call.caller, &nonce_id, reply);
        if self.intent == Intent::Release
            && result
                .as_ref()
                .is_err_and(|error| matches!(error.code, ErrorCode::NotFound | ErrorCode::Expired))
        {
            context.cancel_attempt_family(now, None, &call.caller.name, &nonce_id);
        }
        let (tree, record) = result?;
        let nonces = if self.intent == Intent::Release {
            check_owner(&call.caller, &record.owner, &nonce_id)?;
            Err(Consumption::Released)
        } else if tree.key_bytes == record.tree_key {
            restore_nonces(context.fanout.replicas(), &tree, &record).map_err(Consumption::Lost)
        } else {
            Err(Consumption::Lost(tree.name.clone()))
        };
        let (call_id, deadline) = (call.id, call.round_deadline);
        let mut resolving = Resolving { call, nonce_id, tree, record, state: State::Querying };
        match nonces {
            Ok(nonces) => {
                context.calls.change_stage(call_id, Some(Stage::Reservations));
                context.fanout.start_query(now, deadline, &nonces, Round::Operation(call_id))
            }
            Err(consumption) => resolving.end_reservation(consumption, context),
        }
        context.operations.insert(call_id, Box::new(resolving));
        Ok(Progress::Finished)
    }
}

impl Resolving {
    fn end_reservation(&mut self, consumption: Consumption, context: &mut Context) {
        let claim = ConsumptionRecord { consumption, attempt_id: self.record.attempt_id };
        context.store.insert_record(Owner::Operation(self.call.id), &self.nonce_id, &claim);
        self.state = State::Ending;
    }

    fn discard_nonce(&self, now: Instant, context: &mut Context) {
        context.fanout.cancel_reservation(now, &self.tree.child_ids, self.record.attempt_id);
        context.cancel_attempt_family(now, Some(&self.tree), &self.record.owner, &self.nonce_id);
        context.store.finish_reservation(&self.nonce_id, &self.record);
    }

    fn create_answer(&self, state: ReservationState) -> Result<Answer, CallError> {
        let reservation = restore_reservation(&self.tree, &self.record)?;
        Ok(Answer::ReservationState(
            reservation,
            state,
            (self.record.tree.clone(), self.record.channel),
        ))
    }
}

impl Operation for Resolving {
    fn handle_event(
        &mut self,
        now: Instant,
        event: OperationEvent,
        context: &mut Context,
    ) -> StepResult {
        use OperationEvent::{RoundFinished, Stored};

        let owner = Owner::Operation(self.call.id);
        match (self.state, event) {
            (State::Querying, RoundFinished(Outcome::Queried(nonce_state, lost_subtree))) => {
                context.calls.change_stage(self.call.id, Some(Stage::Store));
                if let Some(subtree) = lost_subtree {
                    self.end_reservation(Consumption::Lost(subtree), context);
                } else {
                    context.store.get_record::<ConsumptionRecord>(owner, &self.nonce_id, true);
                    self.state = State::ReadingConsumption(nonce_state);
                }
                Ok(Progress::Pending)
            }
            (State::ReadingConsumption(nonce_state), Stored(reply)) => {
                let state = match (reply.decode_read()?, nonce_state) {
                    (Some(stored), _) => describe_consumption(&stored),
                    (None, NonceState::Live) => ReservationState::Live,
                    (None, _) => ReservationState::Unknown,
                };
                Ok(self.create_answer(state)?.into())
            }
            (State::Ending, Stored(reply)) => {
                let stored: ConsumptionRecord = reply.decode_write()?;
                let is_new_loss = matches!(stored.consumption, Consumption::Lost(_))
                    && !self.record.is_finished();
                context.lost_reservation_count += u64::from(is_new_loss);
                let answer = self.create_answer(describe_consumption(&stored))?;
                let Consumption::Session(session_id) = &stored.consumption else {
                    self.discard_nonce(now, context);
                    return Ok(answer.into());
                };
                context.calls.answer_call(self.call.id, Ok(answer));
                context.store.get_record::<SessionRecord>(owner, session_id, true);
                self.state = State::ReadingSession;
                Ok(Progress::Pending)
            }
            (State::ReadingSession, Stored(reply)) => {
                if reply.decode_read::<SessionRecord>()?.is_some() {
                    self.discard_nonce(now, context);
                }
                Ok(Progress::Finished)
            }
            (state, event) => {
                unreachable!("a reservation's call in state {state:?} received {event:?}")
            }
        }
    }
}

fn describe_consumption(record: &ConsumptionRecord) -> ReservationState {
    match &record.consumption {
        Consumption::Released => ReservationState::Released,
        Consumption::Session(session_id) => ReservationState::Consumed(session_id.to_string()),
        Consumption::Lost(_) => ReservationState::Lost,
    }
}
