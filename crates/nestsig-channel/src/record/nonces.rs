//! The unused nonces of a funding.

use serde::{Deserialize, Serialize};

use super::{Funding, Garbage, Record, is_default};
use crate::signature::VerifiedPart;
use crate::{Error, FundingId, PublicNonce, Result, SigningRequest};

/// The replaced nonces of one purpose that a request can still select.
const MAX_REPLACED_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    Commitment(u64),
    /// A closing transaction or a splice's input.
    Spend,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nonce {
    pub(crate) purpose: Purpose,
    pub(crate) id: String,
    /// `None` until the reservation is confirmed.
    pub(crate) value: Option<PublicNonce>,
    /// It is no longer announced, but the peer may have signed for it. Even if it has ended, that
    /// signature is not invalid.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) is_replaced: bool,
    /// The sequence of the splice whose input it is announced for.
    #[serde(default, skip_serializing_if = "is_default")]
    pub(crate) splice: Option<u32>,
    /// Whether this process has generated `id`, and not sent it yet.
    #[serde(skip)]
    pub(crate) is_new: bool,
    /// The consecutive queries of this process that have not found its state.
    #[serde(skip)]
    pub(crate) unknown_count: u8,
}

impl Nonce {
    pub(crate) fn new(purpose: Purpose, id: String, value: Option<PublicNonce>) -> Self {
        Self {
            purpose,
            id,
            value,
            is_replaced: false,
            splice: None,
            is_new: value.is_none(),
            unknown_count: 0,
        }
    }
}

fn report_missing_nonce(id: FundingId, purpose: Purpose) -> Error {
    Error::ReconnectRequired(match purpose {
        Purpose::Commitment(number) => format!("{id} has no unused nonce for commitment {number}"),
        Purpose::Spend => format!("{id} has no unused nonce from reserve_spend_nonce"),
    })
}

impl Funding {
    /// Returns the nonce that is, or will be, announced for `purpose`.
    pub(crate) fn find_nonce(&mut self, purpose: Purpose) -> Option<&mut Nonce> {
        self.nonces.iter_mut().find(|nonce| nonce.purpose == purpose && !nonce.is_replaced)
    }

    /// `id` is this funding's.
    pub(crate) fn get_nonce(&mut self, id: FundingId, purpose: Purpose) -> Result<PublicNonce> {
        let nonce = self.find_nonce(purpose).and_then(|nonce| nonce.value);
        nonce.ok_or_else(|| report_missing_nonce(id, purpose))
    }

    /// Adds a nonce for `purpose` unless there is one.
    pub(crate) fn plan_nonce(&mut self, purpose: Purpose, generate_id: impl Fn() -> String) {
        if self.find_nonce(purpose).is_none() {
            self.nonces.push(Nonce::new(purpose, generate_id(), None));
        }
    }

    /// Removes and returns the nonce that the peer has signed `request` for, or the announced one if
    /// it has not signed. After an error nothing has changed.
    pub(super) fn take_nonce(
        &mut self,
        purpose: Purpose,
        request: &SigningRequest,
    ) -> Result<(Nonce, PublicNonce)> {
        let counterparty_key = self.get_counterparty_key(request.funding)?;
        let is_signed = request.counterparty_signature.is_some();
        let candidates = self.nonces.iter().enumerate().filter_map(|(index, nonce)| {
            let is_candidate = nonce.purpose == purpose && (is_signed || !nonce.is_replaced);
            Some((index, nonce.value.filter(|_| is_candidate)?))
        });
        let candidates = Vec::from_iter(candidates);
        let is_signed_for = |(_, value): &(usize, PublicNonce)| {
            VerifiedPart::verify(self.key, counterparty_key, *value, request).is_some()
        };
        let has_announced = candidates.iter().any(|(index, _)| !self.nonces[*index].is_replaced);
        // An ordinary commitment displaces nothing, so the coordinator's verification is enough.
        let is_ordinary = purpose != Purpose::Spend && self.attempt.is_none();
        let selected = match candidates[..] {
            [only] if has_announced && (is_ordinary || !is_signed) => Some(only),
            _ => candidates.into_iter().find(is_signed_for),
        };
        let (index, value) = match selected {
            Some(candidate) => candidate,
            None if has_announced => return Err(Error::InvalidSignature),
            // The signature may be valid for the announced nonce, which is no longer stored.
            None => return Err(report_missing_nonce(request.funding, purpose)),
        };
        Ok((self.nonces.remove(index), value))
    }
}

impl Record {
    pub(crate) fn discard_nonces(
        &mut self,
        id: FundingId,
        is_discarded: impl Fn(&Nonce) -> bool,
    ) -> Result<()> {
        let nonces = self.get_funding(id)?.nonces.extract_if(.., |nonce| is_discarded(nonce));
        let garbage = Vec::from_iter(nonces.map(|nonce| Garbage::Nonce(nonce.id)));
        self.garbage.extend(garbage);
        Ok(())
    }

    /// Stops announcing the nonce of `purpose`. Unless `is_released`, it can still sign.
    pub(crate) fn replace_nonce(
        &mut self,
        id: FundingId,
        purpose: Purpose,
        is_released: bool,
    ) -> Result<()> {
        let funding = self.get_funding(id)?;
        let Some(nonce) = funding.find_nonce(purpose) else { return Ok(()) };
        nonce.is_replaced = true;
        let mut garbage = Vec::from_iter(is_released.then(|| nonce.id.clone()));
        let is_replaced = |nonce: &Nonce| nonce.purpose == purpose && nonce.is_replaced;
        if funding.nonces.iter().filter(|nonce| is_replaced(nonce)).count() > MAX_REPLACED_COUNT {
            let oldest = funding.nonces.extract_if(.., |nonce| is_replaced(nonce)).next();
            garbage.extend(oldest.map(|nonce| nonce.id));
        }
        self.garbage.extend(garbage.into_iter().map(Garbage::Nonce));
        Ok(())
    }
}
