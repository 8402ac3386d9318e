//! The answer to a repeated reservation, which never presents a lost nonce as usable.

use nestsig_records::call::{Answer, CallError, Culprit, ErrorCode, Reservation};
use nestsig_records::records::{Consumption, ReservationRecord};
use nestsig_wire::report::Reason;

use super::answers::report_deletion;
use super::consumption::{ConsumptionAccess, Resolution};
use crate::durability::store_queue::StoreReply;
use crate::task::{Commands, Step};

pub(crate) struct RepeatedReservation(Reservation, ConsumptionAccess);

impl RepeatedReservation {
    /// Reads how the `record` of `nonce_id`, whose client has received `reservation`, has ended.
    pub(crate) fn start(
        nonce_id: &str,
        record: &ReservationRecord,
        reservation: Reservation,
        commands: &mut Commands,
    ) -> Self {
        Self(reservation, ConsumptionAccess::start(&nonce_id.into(), record, None, None, commands))
    }

    pub(crate) fn handle_reply(
        &mut self,
        nonce_id: &str,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Step<Answer> {
        match self.1.handle_reply(reply, commands)? {
            None => Ok(None),
            Some(Resolution::Deleted) => Err(report_deletion(nonce_id)),
            Some(Resolution::Ended(Consumption::Lost(path))) => {
                let culprit =
                    Culprit::new(path.split('/').map(String::from).collect(), Reason::NonceLost);
                let summary = "the nonce of this ID is lost; reserve another under a new ID";
                Err(CallError::blame_culprits(ErrorCode::NonceLost, summary, vec![culprit]))
            }
            // A client's own call has caused the other endings, and needs the nonce to verify its session.
            Some(_) => Ok(Some(Answer::Reservation(self.0))),
        }
    }
}
