//! A channel's stored state, and the rules for changing it, without I/O.
//!
//! Invariants:
//! - Every session ID and nonce ID is in the stored record from before its first call until nestsig
//!   has ended it, so a crash leaks none.
//! - A nonce signs only the first request that it was sent with.
//! - A commitment's signature is deleted only once a later commitment is complete on every funding
//!   output, or when the node drops its funding output.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::ensure_valid;
use crate::{ChannelId, Error, FundingId, PartialSignature, PublicNonce, Result, SigningRequest};

/// The funding transactions of one channel: the current one, a splice, and its fee bumps.
const MAX_FUNDING_COUNT: usize = 32;
/// The closing or splice transactions of one output that can still be completed. The BOLT's closer
/// signs three at once.
const MAX_SPEND_COUNT: usize = 16;
/// BOLT 3 has 48 bits for it.
const MAX_COMMITMENT_NUMBER: u64 = (1 << 48) - 1;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Record {
    /// Our oldest unrevoked commitment. `None` until the first one is confirmed by the node.
    pub(crate) number: Option<u64>,
    next_sequence: u32,
    /// Boxed, because a map with one entry allocates space for eleven.
    pub(crate) fundings: BTreeMap<u32, Box<Funding>>,
    pub(crate) garbage: Vec<Garbage>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Funding {
    pub(crate) key_index: u32,
    pub(crate) key: Key,
    pub(crate) counterparty_key: Option<Key>,
    /// A splice whose input we have not signed, so the peer may send its first commitment again.
    pub(crate) is_negotiating: bool,
    /// The nonces that no request has used.
    pub(crate) nonces: Vec<Nonce>,
    /// The latest request for a commitment of ours, until it has a signature.
    pub(crate) attempt: Option<Attempt>,
    pub(crate) commitments: Vec<Commitment>,
    pub(crate) spends: Vec<Session>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Key(#[serde(with = "hex")] pub(crate) [u8; 33]);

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
    /// Whether this process has generated `id`, and not sent it yet.
    #[serde(skip)]
    pub(crate) is_new: bool,
}

/// All that is needed to repeat a signing call.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Session {
    pub(crate) id: String,
    pub(crate) nonce_id: Option<String>,
    pub(crate) key_index: u32,
    pub(crate) counterparty_key: Key,
    pub(crate) request: SigningRequest,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Attempt {
    number: u64,
    nonce: PublicNonce,
    pub(crate) session: Session,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Commitment {
    number: u64,
    #[serde(with = "hex")]
    pub(crate) sighash: [u8; 32],
    #[serde(with = "hex")]
    pub(crate) signature: [u8; 64],
    /// Identifies a repeat of the request.
    counterparty_signature: Option<PartialSignature>,
    /// `None` once the session is garbage.
    session_id: Option<String>,
}

/// What nestsig still has to erase or release.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Garbage {
    Session(String),
    Nonce(String),
    /// A session whose outcome is not needed and may be unknown, with its nonce.
    Abandoned(Box<Session>),
}

impl Garbage {
    pub(crate) fn is_session(&self, session_id: &str) -> bool {
        matches!(self, Self::Session(id) if id == session_id)
    }
}

impl Session {
    fn into_garbage(mut self) -> Garbage {
        // Its repeat must not complete a commitment that may be revoked by then.
        self.request.counterparty_signature = None;
        Garbage::Abandoned(Box::new(self))
    }
}

impl Funding {
    /// `id` is this funding's.
    pub(crate) fn get_nonce(&self, id: FundingId, purpose: Purpose) -> Result<PublicNonce> {
        let nonce = self.nonces.iter().find(|nonce| nonce.purpose == purpose);
        nonce.and_then(|nonce| nonce.value).ok_or_else(|| {
            Error::ReconnectRequired(match purpose {
                Purpose::Commitment(number) => {
                    format!("{id} has no unused nonce for commitment {number}")
                }
                Purpose::Spend => format!("{id} has no unused nonce from reserve_spend_nonce"),
            })
        })
    }

    /// Adds a nonce for `purpose` unless there is one.
    pub(crate) fn plan_nonce(&mut self, purpose: Purpose, generate_id: impl Fn() -> String) {
        if !self.nonces.iter().any(|nonce| nonce.purpose == purpose) {
            self.nonces.push(Nonce { purpose, id: generate_id(), value: None, is_new: true });
        }
    }

    fn take_nonce(&mut self, purpose: Purpose) -> Option<Nonce> {
        self.nonces.extract_if(.., |nonce| nonce.purpose == purpose).next()
    }

    pub(crate) fn has_commitment(&self, number: u64) -> bool {
        self.commitments.iter().any(|commitment| commitment.number == number)
    }

    /// `id` is this funding's.
    pub(crate) fn get_counterparty_key(&self, id: FundingId) -> Result<Key> {
        (self.counterparty_key)
            .ok_or_else(|| Error::InvalidCall(format!("{id} needs set_counterparty_key first")))
    }

    /// Returns a session for `request` with a fresh nonce.
    pub(crate) fn create_session(&self, id: String, request: &SigningRequest) -> Result<Session> {
        let counterparty_key = self.get_counterparty_key(request.funding)?;
        let (key_index, request) = (self.key_index, request.clone());
        Ok(Session { id, nonce_id: None, key_index, counterparty_key, request })
    }

    fn has_completed(&self, number: u64, request: &SigningRequest) -> bool {
        self.commitments.iter().any(|commitment| {
            (commitment.number, commitment.sighash, commitment.counterparty_signature)
                == (number, request.sighash, request.counterparty_signature)
        })
    }

    fn has_attempted(&self, number: u64, request: &SigningRequest) -> bool {
        self.attempt.as_ref().is_some_and(
            |Attempt { number: attempted_number, session, .. }| {
                *attempted_number == number
                    && is_same_transaction(&session.request, request)
                    && session.request.counterparty_signature == request.counterparty_signature
            },
        )
    }

    fn take_attempt(&mut self) -> Option<Garbage> {
        Some(self.attempt.take()?.session.into_garbage())
    }

    fn into_garbage(mut self) -> impl Iterator<Item = Garbage> {
        let attempt = self.take_attempt();
        let sessions = self.commitments.into_iter().filter_map(|commitment| commitment.session_id);
        (self.nonces.into_iter().map(|nonce| Garbage::Nonce(nonce.id)))
            .chain(sessions.map(Garbage::Session))
            .chain(self.spends.into_iter().map(Session::into_garbage))
            .chain(attempt)
    }
}

fn is_same_transaction(first: &SigningRequest, second: &SigningRequest) -> bool {
    (first.sighash, first.counterparty_nonce) == (second.sighash, second.counterparty_nonce)
}

impl Record {
    /// Returns whether every nonce is reserved and no garbage is left.
    pub(crate) fn is_settled(&self) -> bool {
        let mut nonces = self.fundings.values().flat_map(|funding| &funding.nonces);
        self.garbage.is_empty() && nonces.all(|nonce| nonce.value.is_some())
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.fundings.is_empty() && self.garbage.is_empty()
    }

    pub(crate) fn plan_erasure(&mut self, session_id: &str) {
        if !self.garbage.iter().any(|garbage| garbage.is_session(session_id)) {
            self.garbage.push(Garbage::Session(session_id.into()));
        }
    }

    pub(crate) fn get_funding(&mut self, id: FundingId) -> Result<&mut Funding> {
        let funding = self.fundings.get_mut(&id.sequence).map(Box::as_mut);
        funding.ok_or_else(|| Error::InvalidCall(format!("{id} does not exist")))
    }

    /// Returns the sequence of the new funding.
    pub(crate) fn add_funding(&mut self, key_index: u32, key: Key) -> Result<u32> {
        ensure_valid!(
            self.fundings.len() < MAX_FUNDING_COUNT,
            "a channel has at most {MAX_FUNDING_COUNT} funding transactions; see retain_fundings"
        );
        let funding = Funding {
            key_index,
            key,
            counterparty_key: None,
            is_negotiating: self.number.is_some(),
            nonces: Vec::new(),
            attempt: None,
            commitments: Vec::new(),
            spends: Vec::new(),
        };
        self.fundings.insert(self.next_sequence, Box::new(funding));
        self.next_sequence += 1;
        Ok(self.next_sequence - 1)
    }

    pub(crate) fn remove_fundings(&mut self, is_removed: impl Fn(u32) -> bool) {
        let removed = self.fundings.extract_if(.., |sequence, _| is_removed(*sequence));
        self.garbage.extend(removed.flat_map(|(_, funding)| funding.into_garbage()));
    }

    /// Fails unless `ids` exist, and one of them is more than a splice in negotiation.
    pub(crate) fn check_retained_fundings(&mut self, ids: &[FundingId]) -> Result<()> {
        let mut has_final_funding = false;
        for id in ids {
            has_final_funding |= !self.get_funding(*id)?.is_negotiating;
        }
        ensure_valid!(has_final_funding, "fundings: expected one whose transaction is signed");
        Ok(())
    }

    pub(crate) fn discard_nonce(&mut self, id: FundingId, purpose: Purpose) -> Result<()> {
        let nonce = self.get_funding(id)?.take_nonce(purpose);
        self.garbage.extend(nonce.map(|nonce| Garbage::Nonce(nonce.id)));
        Ok(())
    }

    /// Fails unless commitment `number` is unrevoked, and complete on every funding that
    /// `is_included`. Only the first commitment of a splice in negotiation may be missing.
    pub(crate) fn check_complete(
        &self,
        channel: ChannelId,
        number: u64,
        is_included: impl Fn(u32) -> bool,
    ) -> Result<()> {
        ensure_valid!(
            Some(number) >= self.number,
            "commitment {number} of channel {channel} is revoked"
        );
        ensure_valid!(!self.fundings.is_empty(), "channel {channel} is being removed");
        for (&sequence, funding) in &self.fundings {
            ensure_valid!(
                !is_included(sequence)
                    || funding.has_commitment(number)
                    || (funding.is_negotiating && Some(number) == self.number),
                "{} has no signature for commitment {number}",
                FundingId { channel, sequence }
            );
        }
        Ok(())
    }

    /// Deletes all that belongs to the commitments before `number`, which has passed
    /// [`Self::check_complete`].
    pub(crate) fn revoke_before(&mut self, number: u64) {
        if self.number.replace(number) == Some(number) {
            return;
        }
        for funding in self.fundings.values_mut() {
            funding.is_negotiating = false;
            let revoked = funding.commitments.extract_if(.., |old| old.number < number);
            self.garbage.extend(revoked.filter_map(|old| old.session_id).map(Garbage::Session));
            self.garbage.extend(funding.take_attempt());
            let is_obsolete = |nonce: &mut Nonce| matches!(nonce.purpose, Purpose::Commitment(old) if old <= number);
            let obsolete = funding.nonces.extract_if(.., is_obsolete);
            self.garbage.extend(obsolete.map(|nonce| Garbage::Nonce(nonce.id)));
        }
    }

    fn check_commitment_order(&mut self, number: u64, requests: &[SigningRequest]) -> Result<()> {
        let next_number = self.number.map_or(0, |current| current + 1);
        ensure_valid!(number <= MAX_COMMITMENT_NUMBER, "number: expected 48 bits, got {number}");
        for (index, request) in requests.iter().enumerate() {
            let (id, is_current) = (request.funding, Some(number) == self.number);
            let funding = self.get_funding(id)?;
            ensure_valid!(
                number == next_number
                    || (is_current
                        && (funding.is_negotiating || funding.has_completed(number, request))),
                "number: expected commitment {next_number} for {id}, got {number}. Each accepted \
                 commitment needs revoke or reestablish before the next"
            );
            ensure_valid!(
                request.counterparty_signature.is_some(),
                "counterparty_signature: required for a commitment of ours"
            );
            let is_repeated = requests[..index].iter().any(|earlier| earlier.funding == id);
            ensure_valid!(!is_repeated, "requests: {id} appears twice");
        }
        ensure_valid!(
            number != next_number || requests.len() == self.fundings.len(),
            "requests: expected one for each of the channel's {} funding transactions, got {}",
            self.fundings.len(),
            requests.len()
        );
        Ok(())
    }

    /// Returns the sessions that commitment `number` still needs. It also plans the next nonces and
    /// the erasure of the previous sessions, so that one round trip carries all three.
    pub(crate) fn start_commitment(
        &mut self,
        number: u64,
        requests: &[SigningRequest],
        generate_id: impl Fn() -> String,
    ) -> Result<Vec<Session>> {
        self.check_commitment_order(number, requests)?;
        let (purpose, mut sessions) = (Purpose::Commitment(number), Vec::new());
        for request in requests {
            let id = request.funding;
            let funding = self.get_funding(id)?;
            let mut garbage = Vec::new();
            if !funding.has_completed(number, request) {
                if !funding.has_attempted(number, request) {
                    let mut session = funding.create_session(generate_id(), request)?;
                    let nonce = funding.get_nonce(id, purpose)?;
                    session.nonce_id = funding.take_nonce(purpose).map(|nonce| nonce.id);
                    garbage.extend(funding.take_attempt());
                    funding.attempt = Some(Attempt { number, nonce, session });
                }
                if let Some(Attempt { session, .. }) = &mut funding.attempt {
                    session.request.policy_data.clone_from(&request.policy_data);
                    sessions.push(session.clone());
                }
                let previous =
                    funding.commitments.iter_mut().filter_map(|old| old.session_id.take());
                garbage.extend(previous.map(Garbage::Session));
            }
            funding.plan_nonce(Purpose::Commitment(number + 1), &generate_id);
            self.garbage.extend(garbage);
        }
        Ok(sessions)
    }

    /// The attempt of `id` has produced `signature`.
    pub(crate) fn complete_attempt(&mut self, id: FundingId, signature: [u8; 64]) -> Result<()> {
        let funding = self.get_funding(id)?;
        if let Some(Attempt { number, session, .. }) = funding.attempt.take() {
            // The node has not stored an earlier version, or it would not have asked again.
            funding.commitments.retain(|commitment| commitment.number != number);
            let SigningRequest { sighash, counterparty_signature, .. } = session.request;
            let session_id = Some(session.id);
            let commitment =
                Commitment { number, sighash, signature, counterparty_signature, session_id };
            funding.commitments.push(commitment);
        }
        Ok(())
    }

    pub(crate) fn abandon_attempt(&mut self, id: FundingId) -> Result<()> {
        let garbage = self.get_funding(id)?.take_attempt();
        self.garbage.extend(garbage);
        Ok(())
    }

    /// The request of the attempt of `id` was invalid, so its nonce can sign another.
    pub(crate) fn revert_attempt(&mut self, id: FundingId) -> Result<()> {
        let funding = self.get_funding(id)?;
        let Some(Attempt { number, nonce, session }) = &mut funding.attempt else { return Ok(()) };
        let purpose = Purpose::Commitment(*number);
        if !funding.nonces.iter().any(|nonce| nonce.purpose == purpose) {
            let restored = session.nonce_id.take().map(|id| Nonce {
                purpose,
                id,
                value: Some(*nonce),
                is_new: false,
            });
            funding.nonces.extend(restored);
        }
        self.abandon_attempt(id)
    }

    /// Returns the session for a closing or splice transaction, and the announced nonce if this
    /// call takes it. A repeat gets the same session, which a `counterparty_signature` completes.
    pub(crate) fn start_spend(
        &mut self,
        request: &SigningRequest,
        uses_announced_nonce: bool,
        session_id: String,
    ) -> Result<(Session, Option<Nonce>)> {
        let funding = self.get_funding(request.funding)?;
        if let Some(spend) = funding.spends.iter_mut().find(|spend| {
            spend.nonce_id.is_some() == uses_announced_nonce
                && is_same_transaction(&spend.request, request)
        }) {
            spend.request = request.clone();
            return Ok((spend.clone(), None));
        }
        let (mut session, mut nonce) = (funding.create_session(session_id, request)?, None);
        if uses_announced_nonce {
            funding.get_nonce(request.funding, Purpose::Spend)?;
            nonce = funding.take_nonce(Purpose::Spend);
            session.nonce_id = nonce.as_ref().map(|nonce| nonce.id.clone());
        }
        funding.spends.push(session.clone());
        if funding.spends.len() > MAX_SPEND_COUNT {
            let oldest = funding.spends.remove(0);
            self.garbage.push(oldest.into_garbage());
        }
        Ok((session, nonce))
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

    /// Gives a new ID to a session that is recorded as failed. Its nonce can still sign the same request.
    pub(crate) fn renew_session(&mut self, failed: &Session, new_id: String) -> Result<()> {
        let funding = self.get_funding(failed.request.funding)?;
        let attempts = funding.attempt.iter_mut().map(|attempt| &mut attempt.session);
        if let Some(session) = attempts.chain(&mut funding.spends).find(|old| old.id == failed.id) {
            session.id = new_id;
        }
        Ok(())
    }
}
