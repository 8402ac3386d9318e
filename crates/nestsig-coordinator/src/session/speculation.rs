//! The first attempt with a reserved nonce, while the session's linearizable reads are in progress.
//!
//! It starts from peeks, and so leaves in the same batch as the sessions with pooled nonces. A peek may be outdated, or
//! come from another copy of the store. The attempt therefore writes and answers nothing, and names nobody, until those
//! reads have found no session and the same reservation. See `journal/channel-update-path.md`.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use nestsig_records::call::CallError;
use nestsig_records::records::{ReservationRecord, SessionRecord};

use super::attempt::SessionRequest;
use super::reserved_attempts::{ReservedAttempts, validate_reservation};
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Commands, Event};
use crate::trees::Trees;

#[derive(Default)]
pub(crate) struct Speculation {
    is_session_absent: bool,
    /// The reply to the peek at the reservation, until the attempt starts.
    reservation: Option<StoreReply>,
    attempt: Option<SpeculativeAttempt>,
}

pub(crate) struct SpeculativeAttempt {
    /// The encoded reservation that it signs with.
    pub(crate) reservation: Bytes,
    pub(crate) attempts: Box<ReservedAttempts>,
    /// The events that `attempts` must handle once that reservation is confirmed.
    pub(crate) deferred_events: Vec<Event>,
}

impl Speculation {
    pub(crate) fn start(session_id: &str, nonce_id: &str, commands: &mut Commands) -> Self {
        commands.push(StoreRequest::peek_record::<SessionRecord>(session_id).into());
        commands.push(StoreRequest::peek_record::<ReservationRecord>(nonce_id).into());
        Self::default()
    }

    /// Consumes any event but the reply to a linearizable read.
    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        request: &Arc<SessionRequest>,
        trees: &Trees,
        event: Event,
        commands: &mut Commands,
    ) -> Result<(), CallError> {
        match (&mut self.attempt, event) {
            (None, Event::Stored(reply)) => {
                if reply.is_for::<SessionRecord>() {
                    self.is_session_absent = reply.is_absent();
                } else {
                    self.reservation = Some(reply);
                }
                self.attempt = self.start_attempt(request, trees, commands);
            }
            (None, _) => {}
            (
                Some(attempt),
                event @ (Event::Granted(..) | Event::Prepared(Ok(_), _) | Event::Answered(..)),
            ) => drop(attempt.attempts.handle_event(now, event, commands)?),
            (Some(attempt), event) => attempt.deferred_events.push(event),
        }
        Ok(())
    }

    pub(crate) fn into_attempt(self) -> Option<SpeculativeAttempt> {
        self.attempt
    }

    /// Returns `None` unless both peeks allow an attempt. The linearizable reads decide every other case.
    fn start_attempt(
        &mut self,
        request: &Arc<SessionRequest>,
        trees: &Trees,
        commands: &mut Commands,
    ) -> Option<SpeculativeAttempt> {
        let reply = self.reservation.take_if(|_| self.is_session_absent)?;
        let (reservation, nonce_id) = (reply.get_value()?.clone(), request.call.nonce_id.as_ref()?);
        let record = validate_reservation(request, trees, nonce_id, reply).ok();
        let record = record.filter(|record| !record.is_finished())?;
        let attempts =
            Box::new(ReservedAttempts::start(request.clone(), nonce_id, record, commands));
        Some(SpeculativeAttempt { reservation, attempts, deferred_events: Vec::new() })
    }
}
