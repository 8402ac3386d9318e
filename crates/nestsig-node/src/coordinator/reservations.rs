//! Nonces reserved for a counterparty: creation, queries and release.
//!
//! A reservation and its use are two write-once records, so any coordinator can continue after a
//! failover. The signers, not these records, are what prevents a second signature.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_musig::{PublicKey, PublicNonce, compute_funding_nonces};

use super::admission::Permit;
use super::attempts::MIN_ATTEMPT_TIMEOUT;
use super::blame::Blame;
use super::call::{Answer, CallError, Caller, ErrorCode, Reservation, ReservationState};
use super::pending_calls::{CallContext, CallId, create_lateness_error};
use super::records::{
    Consumption, ConsumptionRecord, ReservationRecord, ReservedPart, SessionRecord,
};
use super::results::{StepResult, check_owner, create_failure, create_step};
use super::trees::Tree;
use super::{Coordinator, Round};
use crate::fanout::{ChildId, ChildNonce, Fault, collect_contributions};
use crate::machine::{Action, start_batch_jobs};
use crate::report::Reason;
use crate::wire::{AttemptId, NonceState};

/// Each retry makes the healthy signers generate a nonce, so retries are sparse.
const COMMIT_RETRY_DELAY: Duration = Duration::from_millis(300);
const INSERT_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_INSERT_RETRIES: u32 = 30;

/// A call that reserves a nonce.
pub(super) struct Reserving {
    context: CallContext,
    permit: Option<Permit>,
    nonce_id: String,
    tree: Arc<Tree>,
    channel: u32,
    attempt_id: AttemptId,
}

/// A reservation that every child has committed to.
pub(super) struct Committed {
    pub(super) reserving: Reserving,
    pub(super) nonces: Vec<ChildNonce>,
}

/// A call that asks the signers about a reservation.
pub(super) struct Querying {
    call_id: CallId,
    permit: Permit,
    nonce_id: String,
    tree: Arc<Tree>,
    record: ReservationRecord,
}

impl Coordinator {
    pub(super) fn reserve_nonce(
        &mut self,
        context: CallContext,
        permit: Permit,
        nonce_id: String,
        tree: Arc<Tree>,
        channel: u32,
    ) {
        let (call_id, key) = (context.id, nonce_id.clone());
        let reserving = Reserving {
            context,
            permit: Some(permit),
            nonce_id,
            tree,
            channel,
            attempt_id: AttemptId::default(),
        };
        let step = create_step(call_id, move |coordinator, now, stored| match stored {
            Some(record) => match_reservation(&reserving, &record).map(Some),
            None => {
                reserving.context.check_remaining_time(now)?;
                coordinator.start_commit(now, reserving);
                Ok(None)
            }
        });
        self.store.get_record(&key, false, step);
    }

    pub(super) fn fail_reservation(
        &mut self,
        now: Instant,
        mut reserving: Reserving,
        fault: Fault,
    ) {
        self.fanout.cancel_reservation(now, &reserving.tree.child_ids, reserving.attempt_id);
        let retry_at = now + COMMIT_RETRY_DELAY;
        if fault.is_retryable && retry_at + MIN_ATTEMPT_TIMEOUT < reserving.context.round_deadline {
            reserving.permit = None;
            return self.schedule_update(retry_at, |coordinator, now| {
                coordinator.start_commit(now, reserving)
            });
        }
        self.find_culprits(
            Blame::from_fault(reserving.attempt_id, fault),
            move |coordinator, _, culprits| {
                let summary = "no nonce was reserved, and the ID may be repeated";
                let error = if culprits.is_empty() {
                    create_lateness_error()
                } else {
                    create_failure(ErrorCode::Failed, summary, culprits)
                };
                coordinator.calls.answer_call(reserving.context.id, Err(error));
            },
        );
    }

    pub(super) fn start_reservation_jobs(&mut self, actions: &mut Vec<Action<Self>>) {
        let compute = |batch: &[Committed]| {
            let lists: Vec<_> =
                batch.iter().map(|item| collect_contributions(&item.nonces)).collect();
            let items = batch.iter().zip(&lists).map(|(item, list)| {
                (&item.reserving.tree.key, item.reserving.channel, list.as_slice())
            });
            compute_funding_nonces(&items.collect::<Vec<_>>())
        };
        start_batch_jobs(
            &mut self.committed_reservations,
            actions,
            compute,
            Self::record_reservation,
        );
    }

    pub(super) fn get_nonce(&mut self, context: CallContext, permit: Permit, nonce_id: String) {
        let (call_id, deadline) = (context.id, context.round_deadline);
        self.load_reservation(
            context,
            nonce_id,
            move |coordinator, now, nonce_id, tree, record| {
                let nonces = if tree.key_bytes == record.tree_key {
                    let nonces = coordinator.restore_nonces(&tree, &record);
                    nonces.map_err(|child_id| {
                        coordinator.fanout.replicas().get_child_name(child_id).clone()
                    })
                } else {
                    Err(tree.name.clone())
                };
                let querying = Querying { call_id, permit, nonce_id, tree, record };
                match nonces {
                    Ok(nonces) => coordinator.fanout.start_query(
                        now,
                        deadline,
                        &nonces,
                        Round::Query(Box::new(querying)),
                    ),
                    Err(subtree) => {
                        coordinator.finish_query(now, querying, NonceState::Lost, Some(subtree))
                    }
                }
                Ok(None)
            },
        );
    }

    /// Reads the consumption record only after the signers' answer. A session writes it before it
    /// signs, so a nonce that is being used is never mistaken for a lost one.
    pub(super) fn finish_query(
        &mut self,
        now: Instant,
        querying: Querying,
        state: NonceState,
        lost_subtree: Option<Arc<str>>,
    ) {
        let Querying { call_id, permit, nonce_id, tree, record } = querying;
        self.admission.signing.record_completion(now, &permit);
        if let Some(subtree) = lost_subtree {
            return self.end_reservation(
                call_id,
                &nonce_id,
                tree,
                record,
                Consumption::Lost(subtree),
            );
        }
        let step = create_step(call_id, move |_, _, stored| {
            let state = match (stored, state) {
                (Some(stored), _) => describe_consumption(stored),
                (None, NonceState::Live) => ReservationState::Live,
                (None, _) => ReservationState::Unknown,
            };
            Ok(Some(Answer::ReservationState(record.reservation, state)))
        });
        self.store.get_record(&nonce_id, true, step);
    }

    pub(super) fn release_nonce(&mut self, context: CallContext, nonce_id: String) {
        let (call_id, caller) = (context.id, context.caller.clone());
        self.load_reservation(context, nonce_id, move |coordinator, _, nonce_id, tree, record| {
            check_owner(&caller, &record.owner, &nonce_id)?;
            coordinator.end_reservation(call_id, &nonce_id, tree, record, Consumption::Released);
            Ok(None)
        });
    }

    /// Records `consumption` unless the reservation has already ended, and answers with its state.
    fn end_reservation(
        &mut self,
        call_id: CallId,
        nonce_id: &str,
        tree: Arc<Tree>,
        record: ReservationRecord,
        consumption: Consumption,
    ) {
        let claim = ConsumptionRecord { consumption, attempt_id: record.attempt_id };
        let step = create_step(call_id, move |coordinator, now, stored: ConsumptionRecord| {
            coordinator.cancel_consumed_nonce(now, tree, record.attempt_id, &stored.consumption);
            Ok(Some(Answer::ReservationState(record.reservation, describe_consumption(stored))))
        });
        self.store.insert_record(nonce_id, &claim, step);
    }

    /// Cancels a nonce that was released or lost, or whose session is recorded. The coordinator that
    /// ran the session may have stopped before its own cancellation reached the signers.
    fn cancel_consumed_nonce(
        &mut self,
        now: Instant,
        tree: Arc<Tree>,
        attempt_id: AttemptId,
        consumption: &Consumption,
    ) {
        let Consumption::Session(session_id) = consumption else {
            return self.fanout.cancel_reservation(now, &tree.child_ids, attempt_id);
        };
        self.store.get_record::<SessionRecord>(
            session_id,
            true,
            move |coordinator, now, stored| {
                if let Ok(Some(_)) = stored {
                    coordinator.fanout.cancel_reservation(now, &tree.child_ids, attempt_id);
                }
            },
        );
    }

    fn start_commit(&mut self, now: Instant, mut reserving: Reserving) {
        let tree = reserving.tree.clone();
        let header = self.create_round_header(&tree, reserving.context.round_deadline);
        reserving.attempt_id = header.attempt_id;
        self.fanout.start_commit(now, header, &tree.child_ids, true, Round::Reserve(reserving));
    }

    fn record_reservation(
        &mut self,
        now: Instant,
        committed: Committed,
        funding: nestsig_musig::Result<(PublicKey, PublicNonce)>,
    ) {
        let Committed { mut reserving, nonces } = committed;
        let create_part = |nonce: &ChildNonce| {
            let replica_index = self.fanout.replicas().find_replica_index(nonce)? as u32;
            Some(ReservedPart {
                replica_index,
                nonce_id: nonce.id,
                contribution: nonce.contribution,
            })
        };
        let (Ok((funding_key, public_nonce)), Some(parts)) =
            (funding, nonces.iter().map(create_part).collect())
        else {
            return self.fail_reservation(
                now,
                reserving,
                Fault::new(None, Reason::InvalidNonce, true),
            );
        };
        if let Some(permit) = reserving.permit.replace(self.admission.recording.acquire_permit(now))
        {
            self.admission.signing.record_completion(now, &permit);
        }
        let record = ReservationRecord {
            tree: reserving.tree.name.clone(),
            tree_key: reserving.tree.key_bytes,
            owner: reserving.context.caller.name.clone(),
            channel: reserving.channel,
            attempt_id: reserving.attempt_id,
            reservation: Reservation {
                funding_key: funding_key.to_bytes(),
                public_nonce: public_nonce.to_bytes(),
            },
            parts,
        };
        self.insert_reservation(reserving, record, MAX_INSERT_RETRIES);
    }

    /// Retries past the call's deadline, because only the store's answer tells whether the signers
    /// must keep the nonce or discard it.
    fn insert_reservation(
        &mut self,
        mut reserving: Reserving,
        record: ReservationRecord,
        retry_count: u32,
    ) {
        self.store.insert_record(
            &reserving.nonce_id.clone(),
            &record.clone(),
            move |coordinator, now, stored| {
                if let Some(permit) = reserving.permit.take() {
                    coordinator.admission.recording.record_completion(now, &permit);
                }
                let answer = stored
                    .as_ref()
                    .map_err(CallError::clone)
                    .and_then(|stored| match_reservation(&reserving, stored));
                coordinator.calls.answer_call(reserving.context.id, answer);
                match stored {
                    Ok(stored) if stored.attempt_id != record.attempt_id => {
                        coordinator.fanout.cancel_reservation(
                            now,
                            &reserving.tree.child_ids,
                            record.attempt_id,
                        );
                    }
                    Err(_) if retry_count > 0 => coordinator.schedule_update(
                        now + INSERT_RETRY_DELAY,
                        move |coordinator, _| {
                            coordinator.insert_reservation(reserving, record, retry_count - 1);
                        },
                    ),
                    _ => {}
                }
            },
        );
    }

    /// Continues with the record of `nonce_id` and its tree, if the caller may use that tree.
    fn load_reservation(
        &mut self,
        context: CallContext,
        nonce_id: String,
        run_step: impl FnOnce(&mut Self, Instant, String, Arc<Tree>, ReservationRecord) -> StepResult
        + Send
        + 'static,
    ) {
        let key = nonce_id.clone();
        let step = create_step(context.id, move |coordinator, now, stored| {
            let (tree, record) =
                coordinator.authorize_reservation(&context.caller, &nonce_id, stored)?;
            run_step(coordinator, now, nonce_id, tree, record)
        });
        self.store.get_record(&key, true, step);
    }

    pub(super) fn authorize_reservation(
        &self,
        caller: &Caller,
        nonce_id: &str,
        stored: Option<ReservationRecord>,
    ) -> Result<(Arc<Tree>, ReservationRecord), CallError> {
        let record = stored.ok_or_else(|| {
            CallError::new(ErrorCode::NotFound, format!("nonce {nonce_id:?} has no reservation"))
        })?;
        Ok((self.trees.find_tree(caller, &record.tree)?, record))
    }

    /// Returns the nonces of `record`, or the child whose issuing replica is no longer configured.
    pub(super) fn restore_nonces(
        &self,
        tree: &Tree,
        record: &ReservationRecord,
    ) -> Result<Vec<ChildNonce>, ChildId> {
        (tree.child_ids.iter().zip(&record.parts))
            .map(|(child_id, part)| {
                self.fanout
                    .replicas()
                    .restore_reserved_nonce(
                        *child_id,
                        part.replica_index as usize,
                        part.nonce_id,
                        part.contribution,
                    )
                    .ok_or(*child_id)
            })
            .collect()
    }
}

fn match_reservation(
    reserving: &Reserving,
    record: &ReservationRecord,
) -> Result<Answer, CallError> {
    let caller = &reserving.context.caller;
    if record.tree_key == reserving.tree.key_bytes
        && record.channel == reserving.channel
        && record.owner == caller.name
    {
        return Ok(Answer::Reservation(record.reservation));
    }
    let message = format!(
        "nonce ID {:?} is recorded for another tree, channel or client",
        reserving.nonce_id
    );
    Err(CallError::new(ErrorCode::Conflict, message))
}

fn describe_consumption(record: ConsumptionRecord) -> ReservationState {
    match record.consumption {
        Consumption::Released => ReservationState::Released,
        Consumption::Session(session_id) => ReservationState::Consumed(session_id.to_string()),
        Consumption::Lost(_) => ReservationState::Lost,
    }
}
