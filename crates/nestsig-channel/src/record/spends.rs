//! The closing transactions and splice inputs that spend a funding output.

use serde::{Deserialize, Serialize};

use super::{Nonce, Purpose, Record, Session, is_same_transaction};
use crate::signature::VerifiedPart;
use crate::{
    Error, FundingId, PartialSignature, PublicNonce, Result, SigningRequest, SigningResult,
};

/// The closing transactions of one output that can still be completed. The BOLT's closer signs
/// three at once.
const MAX_CLOSE_COUNT: usize = 16;

/// Our part of a spend's signature, which the node may have sent.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SignedPart {
    nonce: PublicNonce,
    partial_signature: PartialSignature,
}

impl Session {
    fn is_spend(&self, request: &SigningRequest, uses_announced_nonce: bool) -> bool {
        self.nonce_id.is_some() == uses_announced_nonce
            && is_same_transaction(&self.request, request)
    }
}

impl Record {
    /// Assigns the spend nonce of `id` to the splice in negotiation, if there is one, so that an
    /// abort frees it.
    pub(crate) fn assign_spend_nonce(&mut self, id: FundingId) -> Result<()> {
        let mut candidates = self.fundings.iter().rev();
        let splice =
            candidates.find(|(_, funding)| funding.is_negotiating && funding.is_required());
        let splice = splice.map(|(sequence, _)| *sequence);
        let nonces = self.get_funding(id)?.nonces.iter_mut();
        for nonce in nonces.filter(|nonce| nonce.purpose == Purpose::Spend) {
            nonce.splice = splice;
        }
        Ok(())
    }

    /// Answers a request whose transaction we have signed, without nestsig.
    pub(crate) fn repeat_spend(
        &mut self,
        request: &SigningRequest,
        uses_announced_nonce: bool,
    ) -> Result<Option<SigningResult>> {
        let funding = self.get_funding(request.funding)?;
        let spend = funding.spends.iter().find(|old| old.is_spend(request, uses_announced_nonce));
        let Some(Session { result: Some(part), counterparty_key, .. }) = spend else {
            return Ok(None);
        };
        let SignedPart { nonce, partial_signature } = *part;
        let signature = request.counterparty_signature.map(|_| {
            let part = VerifiedPart::verify(funding.key, *counterparty_key, nonce, request);
            (part.ok_or(Error::InvalidSignature)?.complete_signature(partial_signature))
                .ok_or_else(|| Error::Storage("the stored partial signature is invalid".into()))
        });
        Ok(Some(SigningResult { partial_signature, nonce, signature: signature.transpose()? }))
    }

    /// Returns the session for a closing transaction or the input of `splice`, and the announced
    /// nonce if this call takes it. A repeat gets the same session.
    pub(crate) fn start_spend(
        &mut self,
        request: &SigningRequest,
        uses_announced_nonce: bool,
        splice: Option<u32>,
        session_id: &str,
    ) -> Result<(Session, Option<Nonce>)> {
        let funding = self.get_funding(request.funding)?;
        let mut spends = funding.spends.iter_mut();
        if let Some(spend) = spends.find(|old| old.is_spend(request, uses_announced_nonce)) {
            spend.request = request.clone();
            return Ok((spend.clone(), None));
        }
        let mut session = Session { splice, ..funding.create_session(session_id, request)? };
        let nonce = uses_announced_nonce.then(|| funding.take_nonce(Purpose::Spend, request));
        let nonce = nonce.transpose()?.map(|(nonce, _)| nonce);
        session.nonce_id = nonce.as_ref().map(|nonce| nonce.id.clone());

        // The peer has moved on to a later nonce, so it needs no earlier close that we have not signed.
        let is_close = |spend: &Session| spend.splice.is_none();
        let is_overtaken = |old: &mut Session| {
            uses_announced_nonce && is_close(old) && old.nonce_id.is_some() && old.result.is_none()
        };
        let mut abandoned = Vec::from_iter(funding.spends.extract_if(.., is_overtaken));
        funding.spends.push(session.clone());
        if funding.spends.iter().filter(|spend| is_close(spend)).count() > MAX_CLOSE_COUNT {
            abandoned.extend(funding.spends.extract_if(.., |spend| is_close(spend)).next());
        }
        self.garbage.extend(abandoned.into_iter().map(Session::into_garbage));
        if nonce.as_ref().is_some_and(|nonce| !nonce.is_replaced) {
            self.discard_nonces(request.funding, |nonce| nonce.purpose == Purpose::Spend)?;
        }
        Ok((session, nonce))
    }

    /// `session` has produced `result`.
    pub(crate) fn complete_spend(
        &mut self,
        session: &Session,
        result: &SigningResult,
    ) -> Result<()> {
        let SigningResult { nonce, partial_signature, .. } = *result;
        let spends = &mut self.get_funding(session.request.funding)?.spends;
        for spend in spends.iter_mut().filter(|spend| spend.id == session.id) {
            spend.result = Some(SignedPart { nonce, partial_signature });
            (spend.request.counterparty_signature, spend.request.policy_data) = (None, Vec::new());
        }
        Ok(())
    }

    /// With `unused_nonce`, the session's nonce can sign another request.
    pub(crate) fn abandon_spend(
        &mut self,
        mut session: Session,
        unused_nonce: Option<Nonce>,
    ) -> Result<()> {
        let funding = self.get_funding(session.request.funding)?;
        funding.spends.retain(|spend| spend.id != session.id);
        if let Some(nonce) = unused_nonce {
            session.nonce_id = None;
            funding.nonces.push(nonce);
        }
        self.garbage.push(session.into_garbage());
        Ok(())
    }
}
