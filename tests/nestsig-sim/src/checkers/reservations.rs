//! A reservation is lost only for a cause that `docs/payment-channels.md` lists.

use nestsig_node::coordinator::call::{
    Answer, Call, CallError, ErrorCode, ReservationState, SignCall,
};
use nestsig_node::coordinator::records::{Consumption, ConsumptionRecord};

use crate::{COORDINATOR, CallIndex, Fault, Simulation};

impl Simulation {
    pub(super) fn check_reservation_loss(
        &self,
        index: CallIndex,
        result: &Result<Answer, CallError>,
    ) {
        let ((
            Call::GetNonce { nonce_id },
            Ok(Answer::ReservationState(_, ReservationState::Lost, _)),
        )
        | (
            Call::Sign(SignCall { nonce_id: Some(nonce_id), .. }),
            Err(CallError { code: ErrorCode::NonceLost, .. }),
        )) = (&self.calls[index].call, result)
        else {
            return;
        };
        let reservation = self.calls.iter().find(
            |entry| matches!(&entry.call, Call::ReserveNonce { nonce_id: other, .. } if other == nonce_id),
        );
        let reserved_at = reservation.expect("a lost nonce was reserved").submitted_at;
        let has_lost_memory =
            self.checkers.faults.list_faults(reserved_at).any(|(name, fault)| match fault {
                Fault::Crash
                | Fault::GracefulRestart
                | Fault::MemoryRollback
                | Fault::MemoryClone => name != COORDINATOR,
                Fault::Dishonest(_) | Fault::UnreliableLinks => true,
                _ => false,
            });
        let consumption = self.store.read_record::<ConsumptionRecord>(nonce_id, self.now);
        let claim = self.calls.iter().find(|entry| match (&entry.call, &consumption) {
            (Call::Sign(call), Some(record)) => {
                record.consumption == Consumption::Session(call.session_id.as_str().into())
            }
            _ => false,
        });
        // Load, distance and faults of the store interrupt no attempt.
        let is_interrupted = claim.is_some_and(|entry| {
            self.checkers.faults.list_faults(entry.submitted_at).next().is_some()
        });
        assert!(
            has_lost_memory || is_interrupted,
            "reservations: call {index} returned {result:?}, but no holder restarted and no attempt was interrupted"
        );
    }
}
