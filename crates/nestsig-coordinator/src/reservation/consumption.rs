//! Reads or decides how a reservation ends.
//!
//! A claim, a release and a loss compete for one write-once key. A session writes its claim before its outcome, so
//! another run of it can still record a failure. Such a claim is *void*: the holders keep their replies, and the
//! competition continues under the key of the next *generation*.

use std::sync::Arc;

use nestsig_records::call::CallError;
use nestsig_records::records::{Consumption, ConsumptionRecord, ReservationRecord, SessionRecord};

use crate::durability::store_queue::{StoreReply, StoreRequest};
use crate::task::{Commands, Step};

/// What the store says about a reservation.
pub(crate) enum Resolution {
    /// Nothing has ended it.
    Open,
    /// This session has claimed it, and has no record yet.
    Claimed(Arc<str>),
    /// No session needs the holders any more.
    Ended(Consumption),
    /// Retention has deleted it.
    Deleted,
}

pub(crate) struct ConsumptionAccess {
    nonce_id: Arc<str>,
    /// `None` once no later generation may be written.
    proposal: Option<ConsumptionRecord>,
    is_finished: bool,
    /// A claim of this session is returned without a read of its record.
    own_session_id: Option<Arc<str>>,
    generation: u32,
    /// The claim whose session is being read.
    claim: Option<ConsumptionRecord>,
    /// The ending, unless the present generation has one.
    final_claim: Option<Consumption>,
}

impl ConsumptionAccess {
    /// Reads the ending of `reservation`, and writes `proposal` if it has none.
    pub(crate) fn start(
        nonce_id: &Arc<str>,
        reservation: &ReservationRecord,
        own_session_id: Option<&str>,
        proposal: Option<ConsumptionRecord>,
        commands: &mut Commands,
    ) -> Self {
        let access = Self {
            nonce_id: nonce_id.clone(),
            proposal,
            is_finished: reservation.is_finished(),
            own_session_id: own_session_id.map(Arc::from),
            generation: 0,
            claim: None,
            final_claim: None,
        };
        access.request_generation(commands);
        access
    }

    pub(crate) fn handle_reply(
        &mut self,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Step<Resolution> {
        if let Some(claim) = self.claim.take() {
            return self.judge_claim(claim, reply, commands);
        }
        if reply.is_expired() {
            return Ok(Some(Resolution::Deleted));
        }
        let Some(record) = reply.decode_read::<ConsumptionRecord>()? else {
            let fallback = if self.is_finished { Resolution::Deleted } else { Resolution::Open };
            return Ok(Some(self.final_claim.take().map_or(fallback, Resolution::Ended)));
        };
        match &record.consumption {
            Consumption::Session(id) if self.own_session_id.as_ref() == Some(id) => {
                Ok(Some(Resolution::Claimed(id.clone())))
            }
            Consumption::Session(id) => {
                commands.push(StoreRequest::read_record::<SessionRecord>(id).into());
                self.claim = Some(record);
                Ok(None)
            }
            _ => Ok(Some(Resolution::Ended(record.consumption))),
        }
    }

    /// Continues from the `reply` to the read of the session that has written `claim`.
    fn judge_claim(
        &mut self,
        claim: ConsumptionRecord,
        reply: StoreReply,
        commands: &mut Commands,
    ) -> Result<Option<Resolution>, CallError> {
        // An expired session may have failed, so a later generation may exist.
        let is_expired = reply.is_expired();
        if !is_expired {
            match (reply.decode_read::<SessionRecord>()?, &claim.consumption) {
                (Some(session), _) if claim.is_voided_by(&session) => {}
                (None, Consumption::Session(id)) => {
                    return Ok(Some(Resolution::Claimed(id.clone())));
                }
                _ => return Ok(Some(Resolution::Ended(claim.consumption))),
            }
        }
        if is_expired || self.is_finished {
            (self.proposal, self.final_claim) = (None, Some(claim.consumption));
        }
        self.generation += 1;
        self.request_generation(commands);
        Ok(None)
    }

    fn request_generation(&self, commands: &mut Commands) {
        let id = ConsumptionRecord::format_id(&self.nonce_id, self.generation);
        let request = match &self.proposal {
            Some(proposal) => StoreRequest::insert_record(&id, proposal),
            None => StoreRequest::read_record::<ConsumptionRecord>(&id),
        };
        commands.push(request.into());
    }
}
