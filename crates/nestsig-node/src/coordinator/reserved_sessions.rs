//! Sessions that consume a reserved nonce, which allows one attempt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Coordinator;
use super::attempts::{Attempt, MIN_ATTEMPT_TIMEOUT};
use super::blame::Blame;
use super::call::{CallError, ErrorCode};
use super::intake::require_valid;
use super::records::{Consumption, ConsumptionRecord, ReservationRecord};
use super::results::check_owner;
use super::sessions::SessionRequest;
use crate::fanout::{ChildId, ChildNonce, Fault};
use crate::report::Reason;
use crate::wire::AttemptId;

/// How long a repeat waits for the run that consumed its nonce, at most.
const MAX_EARLIER_RUN_DELAY: Duration = Duration::from_millis(250);
/// The least time with which a reserved nonce is used during the coordinator's warm-up. A held call
/// with less would lose the nonce, whereas its repeat can still use it.
const MIN_WARM_UP_TIMEOUT: Duration = Duration::from_millis(500);

impl Coordinator {
    /// Starts the only attempt of a session that names the reservation `nonce_id`.
    pub(super) fn start_reserved_attempt(
        &mut self,
        request: Arc<SessionRequest>,
        nonce_id: String,
    ) {
        self.store.get_record(
            &nonce_id.clone(),
            true,
            move |coordinator, now, stored| match stored
                .and_then(|stored| coordinator.check_reservation(&request, &nonce_id, stored))
            {
                Ok(record) => coordinator.queue_reserved_attempt(request, nonce_id, &record),
                Err(error) => coordinator.abandon_session(now, request.index, error),
            },
        );
    }

    fn queue_reserved_attempt(
        &mut self,
        request: Arc<SessionRequest>,
        nonce_id: String,
        record: &ReservationRecord,
    ) {
        let Some(session) = self.sessions.get_undecided(request.index) else { return };
        session.reservation_attempt_id = Some(record.attempt_id);
        match self.restore_nonces(&request.tree, record) {
            Ok(nonces) => self.queue_attempt(request.index, nonces),
            Err(child_id) => {
                self.fail_without_replica(request, nonce_id, record.attempt_id, child_id)
            }
        }
    }

    /// Fails a session whose nonce is at a replica of `child_id` that is no longer configured. The
    /// loss is recorded first, since the nonce may have been used before the replica was removed.
    fn fail_without_replica(
        &mut self,
        request: Arc<SessionRequest>,
        nonce_id: String,
        attempt_id: AttemptId,
        child_id: ChildId,
    ) {
        let child = self.fanout.replicas().get_child_name(child_id).clone();
        let loss = ConsumptionRecord { consumption: Consumption::Lost(child.clone()), attempt_id };
        self.store.insert_record(&nonce_id.clone(), &loss, move |coordinator, now, stored| {
            if !matches!(stored, Ok(ConsumptionRecord { consumption: Consumption::Lost(_), .. })) {
                let claim = create_claim(&request, attempt_id);
                match stored.and_then(|stored| check_claim(&nonce_id, &claim, &stored)) {
                    Ok(()) => coordinator.postpone_failure(&request),
                    Err(error) => return coordinator.abandon_session(now, request.index, error),
                }
            }
            if let Some(session) = coordinator.sessions.get_undecided(request.index) {
                let fault = Fault::new(Some(&child), Reason::NonceLost, true);
                session.blame = Blame::from_fault(attempt_id, fault);
                coordinator.stop_attempts(now, request.index);
            }
        });
    }

    /// Sends `attempt` once the store has assigned the reservation to its session.
    pub(super) fn consume_reservation(
        &mut self,
        nonce_id: String,
        attempt: Box<Attempt>,
        nonces: Vec<ChildNonce>,
    ) {
        let request = attempt.request.clone();
        let claim = create_claim(&request, attempt.header.attempt_id);
        self.store.insert_record(
            &nonce_id.clone(),
            &claim.clone(),
            move |coordinator, now, stored| match stored {
                Ok(ConsumptionRecord { consumption: Consumption::Lost(subtree), .. }) => {
                    let fault = Fault::new(Some(&subtree), Reason::NonceLost, true);
                    coordinator.fail_attempt(now, &attempt, fault);
                }
                stored => match stored.and_then(|stored| {
                    check_claim(&nonce_id, &claim, &stored)?;
                    let is_warming_up = coordinator.warm_up.is_in_progress(now);
                    let min_timeout =
                        if is_warming_up { MIN_WARM_UP_TIMEOUT } else { MIN_ATTEMPT_TIMEOUT };
                    request.context.check_remaining_time(now + min_timeout)?;
                    Ok(stored)
                }) {
                    Ok(stored) if stored == claim => coordinator.send_attempt(now, attempt, nonces),
                    Ok(_) => coordinator.resume_earlier_run(now, attempt, nonces),
                    Err(error) => coordinator.abandon_session(now, request.index, error),
                },
            },
        );
    }

    /// Sends `attempt` unless the run that consumed the nonce records the session soon. That run may
    /// be live on another coordinator, and two runs that race for the nonce's parts both fail.
    fn resume_earlier_run(&mut self, now: Instant, attempt: Box<Attempt>, nonces: Vec<ChildNonce>) {
        let delay = ((attempt.header.deadline - now) / 4).min(MAX_EARLIER_RUN_DELAY);
        self.schedule_update(now + delay, move |coordinator, _| {
            let request = attempt.request.clone();
            coordinator.store.get_record(
                &request.call.session_id,
                true,
                |coordinator, now, stored| {
                    let request = &attempt.request;
                    match (stored.transpose(), request.context.check_remaining_time(now)) {
                        (Some(stored), _) => coordinator.close_session(request.index, stored, true),
                        (None, Err(error)) => {
                            coordinator.abandon_session(now, request.index, error)
                        }
                        (None, Ok(())) => {
                            coordinator.postpone_failure(request);
                            coordinator.send_attempt(now, attempt, nonces);
                        }
                    }
                },
            );
        });
    }

    /// Counts another coordinator's run of this session as an attempt until the deadline, so that
    /// its signature reaches the store before our failure to find the nonce does.
    fn postpone_failure(&mut self, request: &SessionRequest) {
        let index = request.index;
        let Some(session) = self.sessions.get_undecided(index) else { return };
        session.active_attempt_count += 1;
        self.schedule_update(request.context.round_deadline, move |coordinator, now| {
            if let Some(session) = coordinator.sessions.get_undecided(index) {
                session.active_attempt_count -= 1;
                coordinator.stop_attempts(now, index);
            }
        });
    }

    fn check_reservation(
        &self,
        request: &SessionRequest,
        nonce_id: &str,
        stored: Option<ReservationRecord>,
    ) -> Result<ReservationRecord, CallError> {
        let (_, record) = self.authorize_reservation(&request.context.caller, nonce_id, stored)?;
        check_owner(&request.context.caller, &record.owner, nonce_id)?;
        require_valid(
            record.tree_key == request.tree.key_bytes
                && request.call.selector.channel == Some(record.channel),
            || {
                format!(
                    "nonce {nonce_id:?} is reserved for channel {} of tree {:?} with the key {}",
                    record.channel,
                    record.tree,
                    hex::encode(record.tree_key)
                )
            },
        )?;
        Ok(record)
    }
}

/// Fails unless `stored` assigns the reservation `nonce_id` to the session of `claim`.
fn check_claim(
    nonce_id: &str,
    claim: &ConsumptionRecord,
    stored: &ConsumptionRecord,
) -> Result<(), CallError> {
    let usage = match &stored.consumption {
        consumption if *consumption == claim.consumption => return Ok(()),
        Consumption::Session(session_id) => format!("consumed by session {session_id:?}"),
        Consumption::Released | Consumption::Lost(_) => "released".into(),
    };
    Err(CallError::new(ErrorCode::Conflict, format!("nonce {nonce_id:?} was {usage}")))
}

fn create_claim(request: &SessionRequest, attempt_id: AttemptId) -> ConsumptionRecord {
    let consumption = Consumption::Session(request.call.session_id.as_str().into());
    ConsumptionRecord { consumption, attempt_id }
}
