//! Reserves a nonce for a counterparty.
//!
//! A reservation and its use are two write-once records, so any coordinator can continue after a
//! failover. The signers, not these records, are what prevents a second signature.
//!
//! A coordinator without its store may be cut off together with one replica of a signer, which then issues a nonce that
//! its siblings lack. Such a round is therefore cancelled, and repeated once a read has shown that the store is back.

pub(crate) mod abandoned_attempts;
pub(crate) mod answers;
pub(crate) mod commitment;
pub(crate) mod consumption;
pub(crate) mod holder_failure;
pub(crate) mod labels;
pub(crate) mod listing;
pub(crate) mod outages;
pub(crate) mod queries;
pub(crate) mod reconciliation;
pub(crate) mod refusals;
pub(crate) mod repeat;
pub(crate) mod reservation_state;

use std::sync::Arc;
use std::time::Instant;

use nestsig_node::fanout::ChildId;
use nestsig_records::call::{Answer, CallError, Culprit, ErrorCode, Origin, Reservation};
use nestsig_records::records::ReservationRecord;
use nestsig_wire::AttemptId;
use nestsig_wire::report::Reason;

use crate::blame::failed_rounds::FailedRounds;
use crate::blame::store_delay::StoreDelay;
use crate::blame::{Blame, Inquiry};
use crate::durability::store_queue::StoreRequest;
use crate::reservation::abandoned_attempts::{AbandonedAttempt, may_record_attempt};
use crate::reservation::answers::{report_conflict, restore_reservation};
use crate::reservation::commitment::Commitment;
use crate::reservation::repeat::RepeatedReservation;
use crate::session::final_read::FinalRead;
use crate::session::retried_insertion::RetriedInsertion;
use crate::task::{
    Command, Commands, Demand, Denial, Event, Need, ReservationResult, Step, Task, TreeCommand,
    compute_retry_delay,
};
use crate::trees::Tree;

enum State {
    Reading,
    /// It waits for a slot, a round or the next retry.
    Committing,
    /// It has abandoned a round at this time, and reads until the store is back.
    AwaitingStore(Instant),
    /// It writes past the call's deadline, because only the store's answer tells whether the
    /// signers must keep the nonce or discard it.
    Recording(AttemptId, Reservation, RetriedInsertion),
    Failing(FinalRead),
    Repeating(RepeatedReservation),
}

pub(crate) struct Reserving {
    origin: Origin,
    nonce_id: Arc<str>,
    tree: Arc<Tree>,
    channel: u32,
    state: State,
    failure_count: u32,
    failed_rounds: FailedRounds,
    /// When the first of them started.
    first_round_at: Option<Instant>,
    store_delay: StoreDelay,
    /// It waits only once, since a slow store can answer without ever being ready.
    has_awaited_store: bool,
}

impl Task for Reserving {
    fn handle_event(
        &mut self,
        now: Instant,
        event: Event,
        commands: &mut Commands,
    ) -> Step<Answer> {
        match (&mut self.state, event) {
            (State::Reading, Event::Stored(reply)) => {
                let is_peek = reply.is_peek();
                match reply.decode_read()? {
                    // Retention may have deleted the record before this call started.
                    Some(_) if is_peek => commands.push(
                        StoreRequest::read_record::<ReservationRecord>(&self.nonce_id).into(),
                    ),
                    Some(record) => return self.match_record(&record, commands),
                    None => {
                        self.store_delay = StoreDelay(now - self.origin.opened_at);
                        self.acquire_slot(commands)
                    }
                }
            }
            // A stale miss only wastes a round, since the insertion returns the earlier record.
            (State::Reading, _) => {
                commands.push(StoreRequest::peek_record::<ReservationRecord>(&self.nonce_id).into())
            }
            (&mut State::Recording(attempt_id, reservation, ref mut insertion), event) => {
                if let Some(reply) = insertion.handle_event(now, event, commands) {
                    if insertion.is_stored(&reply) {
                        return Ok(Some(Answer::Reservation(reservation)));
                    }
                    if !may_record_attempt(reply.get_value(), &attempt_id) {
                        let tree = Some(self.tree.clone());
                        commands.push(TreeCommand::Cancel(tree, attempt_id).into());
                    }
                    return self.match_record(&reply.decode_write()?, commands);
                }
            }
            (State::Failing(read), Event::Stored(reply)) => {
                let record = read.handle_reply(reply)?;
                return self.match_record(&record, commands);
            }
            (State::Repeating(repeat), Event::Stored(reply)) => {
                return repeat.handle_reply(&self.nonce_id, reply, commands);
            }
            (&mut State::AwaitingStore(started_at), Event::Stored(reply)) => {
                if let Some(record) = reply.decode_read()? {
                    return self.match_record(&record, commands);
                }
                self.store_delay.0 += now - started_at;
                self.acquire_slot(commands)
            }
            (State::AwaitingStore(_) | State::Failing(_) | State::Repeating(_), _) => {}
            (_, Event::Committed { result, is_store_ready }) => match *result {
                (commitment, Some(reservation)) if is_store_ready || self.has_awaited_store => {
                    self.record_commitment(commitment, reservation, commands)
                }
                (commitment, reservation) => {
                    let attempt = AbandonedAttempt {
                        attempt_id: commitment.attempt_id,
                        nonce_id: self.nonce_id.clone(),
                        child_ids: commitment.tree.child_ids.clone(),
                    };
                    commands.push(TreeCommand::Abandon(attempt).into());
                    match reservation {
                        Some(_) => self.await_store(now, commands),
                        None => self.retry_round(now, true, commands),
                    }
                }
            },
            (_, Event::Failed(_, evidence)) => {
                // The first round may have been shortened, and a node that is silent may return.
                let is_retryable = evidence.fault.is_retryable || self.failure_count == 0;
                self.first_round_at.get_or_insert(evidence.period.start);
                self.failed_rounds.record_round(evidence);
                self.retry_round(now, is_retryable, commands);
            }
            (_, Event::TimerFired) => self.acquire_slot(commands),
            (_, Event::Denied(Denial::Overloaded(error))) => self.report_error(error, commands),
            (_, Event::Denied(Denial::Expired(blocker))) => self.request_blame(blocker, commands),
            (_, Event::Blamed(Blame::Awaited(culprit)))
                if !culprit.as_ref().is_some_and(is_refusal) =>
            {
                self.report_error(
                    self.store_delay.report_lateness(&self.origin, culprit),
                    commands,
                );
            }
            (_, Event::Blamed(Blame::Verdict(culprit) | Blame::Awaited(Some(culprit)))) => {
                let summary = "no nonce was reserved, and the ID may be repeated";
                let error = CallError::blame_culprits(ErrorCode::Failed, summary, vec![culprit]);
                self.report_error(error, commands);
            }
            _ => {}
        }
        Ok(None)
    }
}

impl Reserving {
    pub(crate) fn new(origin: Origin, nonce_id: &str, tree: Arc<Tree>, channel: u32) -> Self {
        let nonce_id = nonce_id.into();
        Self {
            origin,
            nonce_id,
            tree,
            channel,
            state: State::Reading,
            failure_count: 0,
            failed_rounds: FailedRounds::default(),
            first_round_at: None,
            store_delay: StoreDelay::default(),
            has_awaited_store: false,
        }
    }

    fn report_error(&mut self, error: CallError, commands: &mut Commands) {
        let refusal = error.culprits.first().filter(|culprit| is_refusal(culprit));
        let result = match (refusal, self.first_round_at) {
            (Some(culprit), Some(started_at)) => {
                Some(ReservationResult::Refused(Box::new(culprit.clone()), started_at))
            }
            // It has shared the refusal of another call.
            (Some(_), None) => None,
            (None, _) => Some(ReservationResult::Undecided),
        };
        result.into_iter().for_each(|result| self.report_result(result, commands));
        let read = FinalRead::start::<ReservationRecord>(&self.nonce_id, error, commands);
        self.state = State::Failing(read);
    }

    fn report_result(&self, result: ReservationResult, commands: &mut Commands) {
        commands.push(TreeCommand::FinishReserving(self.create_demand(), result).into());
    }

    fn await_store(&mut self, now: Instant, commands: &mut Commands) {
        self.report_result(ReservationResult::Reserved, commands);
        commands.push(StoreRequest::read_record::<ReservationRecord>(&self.nonce_id).into());
        (self.state, self.has_awaited_store) = (State::AwaitingStore(now), true);
    }

    fn acquire_slot(&mut self, commands: &mut Commands) {
        self.state = State::Committing;
        commands.push(TreeCommand::Acquire(self.create_demand()).into());
    }

    fn create_demand(&self) -> Demand {
        Demand {
            tree: self.tree.clone(),
            origin: self.origin.clone(),
            need: Need::Reservation { nonce_id: self.nonce_id.clone(), channel: self.channel },
            payload_bytes: 0,
            is_first: self.failure_count == 0,
        }
    }

    fn retry_round(&mut self, now: Instant, is_retryable: bool, commands: &mut Commands) {
        self.failure_count += 1;
        let retry_at = now + compute_retry_delay(self.failure_count);
        if is_retryable && retry_at < self.origin.round_deadline {
            commands.push(Command::SetTimer(retry_at));
        } else {
            self.request_blame(None, commands);
        }
    }

    fn request_blame(&mut self, blocker: Option<ChildId>, commands: &mut Commands) {
        let (tree, opened_at) = (self.tree.clone(), self.origin.opened_at);
        let inquiry =
            Inquiry { tree, opened_at, evidence: self.failed_rounds.take_evidence(), blocker };
        commands.push(TreeCommand::Blame(inquiry).into());
    }

    fn record_commitment(
        &mut self,
        commitment: Commitment,
        reservation: Reservation,
        commands: &mut Commands,
    ) {
        let record = ReservationRecord {
            tree: self.tree.name.clone(),
            tree_key: self.tree.key_bytes,
            owner: self.origin.caller.name.clone(),
            channel: self.channel,
            attempt_id: commitment.attempt_id,
            reservation,
            parts: commitment.parts,
        };
        self.report_result(ReservationResult::Reserved, commands);
        let insertion = RetriedInsertion::start(&self.nonce_id, &record, commands);
        self.state = State::Recording(record.attempt_id, reservation, insertion);
    }

    fn match_record(
        &mut self,
        record: &ReservationRecord,
        commands: &mut Commands,
    ) -> Step<Answer> {
        if record.tree_key == self.tree.key_bytes
            && record.channel == self.channel
            && record.owner == self.origin.caller.name
        {
            let reservation = restore_reservation(Some(&self.tree), record)?;
            self.state = State::Repeating(RepeatedReservation::start(
                &self.nonce_id,
                record,
                reservation,
                commands,
            ));
            return Ok(None);
        }
        Err(report_conflict(&self.nonce_id, record))
    }
}

/// A full quota or a cordon is no verdict on a node, but it is its answer.
fn is_refusal(culprit: &Culprit) -> bool {
    [Reason::QuotaExceeded.into(), Reason::Refused.into()].contains(&culprit.reason)
}
