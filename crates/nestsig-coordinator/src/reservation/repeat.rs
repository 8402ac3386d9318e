//! The answer to a repeated reservation, which never presents a lost nonce as usable.

use nestsig_records::call::{Answer, CallError, Culprit, ErrorCode, Reservation};
use nestsig_records::records::{Consumption, ConsumptionRecord};
use nestsig_wire::report::Reason;

use super::report_deletion;
use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::Commands;

pub(crate) struct RepeatedReservation(Reservation);

impl RepeatedReservation {
    /// Reads how the recorded `reservation` of `nonce_id` has ended.
    pub(crate) fn start(nonce_id: &str, reservation: Reservation, commands: &mut Commands) -> Self {
        commands.push(StoreRequest::read_record::<ConsumptionRecord>(nonce_id).into());
        Self(reservation)
    }

    pub(crate) fn handle_reply(
        &self,
        nonce_id: &str,
        reply: StoreReply,
    ) -> Result<Answer, CallError> {
        if reply.is_expired() {
            return Err(report_deletion(nonce_id));
        }
        match reply.decode_read::<ConsumptionRecord>()?.map(|record| record.consumption) {
            Some(Consumption::Lost(path)) => {
                let culprit =
                    Culprit::new(path.split('/').map(String::from).collect(), Reason::NonceLost);
                let summary = "the nonce of this ID is lost; reserve another under a new ID";
                Err(CallError::blame_culprits(ErrorCode::NonceLost, summary, vec![culprit]))
            }
            // A client's own call has caused these endings, and needs the nonce to verify its session.
            None | Some(Consumption::Released | Consumption::Session(_)) => {
                Ok(Answer::Reservation(self.0))
            }
        }
    }
}
