//! A channel's stored state, and the rules for changing it, without I/O.
//!
//! Invariants:
//! - Every session ID and nonce ID is in the stored record from before its first call until nestsig
//!   has ended it, so a crash leaks none.
//! - A nonce signs only the first request that it was sent with.
//! - A commitment's signature is deleted only once a later commitment is complete on every funding
//!   output, or when a caller that knows of its funding output drops that.
//! - A spend's partial signature is stored before the node gets it.

mod nonces;
mod spends;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) use self::nonces::{Nonce, Purpose};
use self::spends::SignedPart;
use crate::erasures::ErasedSessions;
use crate::error::ensure_valid;
use crate::{ChannelId, Error, FundingId, PartialSignature, PublicNonce, Result, SigningRequest};

/// The funding transactions of one channel: the current one, a splice, and its fee bumps.
const MAX_FUNDING_COUNT: usize = 32;
/// The bytes of the funding key with which a session ID ends.
const TAG_BYTES: usize = 4;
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
    /// The client that owns its sessions and reservations. ceed05a4 did not store it.
    #[serde(default)]
    pub(crate) client_name: Option<String>,
    #[serde(default)]
    pub(crate) erased_sessions: ErasedSessions,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Funding {
    pub(crate) key_index: u32,
    pub(crate) key: Key,
    pub(crate) counterparty_key: Option<Key>,
    /// A splice whose input we have not signed, so the peer may send its first commitment again.
    pub(crate) is_negotiating: bool,
    /// A call has listed only earlier fundings. Either the node has dropped this one, or that call
    /// was sent before it existed. The next commitment shows which.
    #[serde(default, skip_serializing_if = "is_default")]
    is_omitted: bool,
    /// The latest requests for the next commitment exclude it, although earlier ones may not have.
    #[serde(default, skip_serializing_if = "is_default")]
    is_excluded: bool,
    /// The nonces that no request has used.
    pub(crate) nonces: Vec<Nonce>,
    /// The latest request for a commitment of ours, until it has a signature.
    pub(crate) attempt: Option<Attempt>,
    pub(crate) commitments: Vec<Commitment>,
    pub(crate) spends: Vec<Session>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Key(#[serde(with = "hex")] pub(crate) [u8; 33]);

/// All that is needed to repeat a signing call.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Session {
    pub(crate) id: String,
    pub(crate) nonce_id: Option<String>,
    pub(crate) key_index: u32,
    pub(crate) counterparty_key: Key,
    pub(crate) request: SigningRequest,
    /// The sequence of the splice whose input it signs.
    #[serde(default, skip_serializing_if = "is_default")]
    splice: Option<u32>,
    /// Only a spend has one.
    #[serde(default, skip_serializing_if = "is_default")]
    result: Option<SignedPart>,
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
    /// The session of a commitment of ours, which no refusal excuses.
    Commitment(String),
    Nonce(String),
    /// The nonce of a dropped funding. `nestsig store channels` takes its release for the removal.
    LastNonce {
        id: String,
        key_index: u32,
    },
    /// A nonce that is reserved only to be released, since a `LastNonce` had already ended.
    RemovalMarker {
        id: String,
        key_index: u32,
    },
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
        (self.request.counterparty_signature, self.request.policy_data) = (None, Vec::new());
        Garbage::Abandoned(Box::new(self))
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Replaces the last, random digits of `id`, so that a listing shows which sessions are a channel's.
pub(crate) fn tag_session_id(id: &str, key: Key) -> String {
    let start = id.get(..id.len().saturating_sub(2 * TAG_BYTES)).unwrap_or_default();
    format!("{start}{}", hex::encode(&key.0[key.0.len() - TAG_BYTES..]))
}

impl Funding {
    /// Returns whether the next commitment must include it. The node may not know a splice that has
    /// no `counterparty_key`, since the call that added it may have timed out.
    pub(crate) fn is_required(&self) -> bool {
        !self.is_omitted && (self.counterparty_key.is_some() || !self.is_negotiating)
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
    pub(crate) fn create_session(&self, id: &str, request: &SigningRequest) -> Result<Session> {
        let counterparty_key = self.get_counterparty_key(request.funding)?;
        let (key_index, request) = (self.key_index, request.clone());
        let (id, nonce_id, splice, result) = (tag_session_id(id, self.key), None, None, None);
        Ok(Session { id, nonce_id, key_index, counterparty_key, request, splice, result })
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
        let last_nonce = self.nonces.extract_if(.., |nonce| nonce.value.is_some()).next();
        let key_index = self.key_index;
        (self.nonces.into_iter().map(|nonce| Garbage::Nonce(nonce.id)))
            .chain(last_nonce.map(|Nonce { id, .. }| Garbage::LastNonce { id, key_index }))
            .chain(sessions.map(Garbage::Commitment))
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

    /// Returns the sessions that are not garbage yet.
    pub(crate) fn iter_session_ids(&self) -> impl Iterator<Item = &String> {
        self.fundings.values().flat_map(|funding| {
            let attempts = funding.attempt.iter().map(|attempt| &attempt.session);
            let commitments = funding.commitments.iter().filter_map(|old| old.session_id.as_ref());
            attempts.chain(&funding.spends).map(|session| &session.id).chain(commitments)
        })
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

    /// Returns the splice that an earlier copy of a call has added, if the node has not used it. With
    /// `bumped`, it has the key of that funding, and otherwise a key of its own.
    pub(crate) fn find_unused_splice(&self, bumped: Option<u32>) -> Option<u32> {
        let (&sequence, splice) = self.fundings.last_key_value()?;
        let mut key_owners =
            self.fundings.range(..sequence).filter(|(_, old)| old.key == splice.key);
        let has_expected_key = match bumped {
            Some(bumped) => key_owners.any(|(owner, _)| *owner == bumped),
            None => key_owners.next().is_none(),
        };
        (!splice.is_required() && !splice.is_omitted && has_expected_key).then_some(sequence)
    }

    /// Returns the sequence of the new funding.
    pub(crate) fn add_funding(&mut self, key_index: u32, key: Key) -> Result<u32> {
        self.remove_fundings(|_, old| old.is_omitted && old.counterparty_key.is_none());
        ensure_valid!(
            self.fundings.len() < MAX_FUNDING_COUNT,
            "a channel has at most {MAX_FUNDING_COUNT} funding transactions. One that \
             retain_fundings has dropped may count until the next commitment"
        );
        let funding = Funding {
            key_index,
            key,
            counterparty_key: None,
            is_negotiating: self.number.is_some(),
            is_omitted: false,
            is_excluded: false,
            nonces: Vec::new(),
            attempt: None,
            commitments: Vec::new(),
            spends: Vec::new(),
        };
        self.fundings.insert(self.next_sequence, Box::new(funding));
        self.next_sequence += 1;
        Ok(self.next_sequence - 1)
    }

    pub(crate) fn set_counterparty_key(&mut self, id: FundingId, key: Key) -> Result<()> {
        ensure_valid!(
            *self.get_funding(id)?.counterparty_key.get_or_insert(key) == key,
            "counterparty_key: {id} already has another"
        );
        // A channel negotiates one splice at a time.
        self.remove_fundings(|sequence, old| {
            sequence < id.sequence && old.is_negotiating && !old.is_required()
        });
        Ok(())
    }

    /// A splice takes its input's session and nonce along.
    pub(crate) fn remove_fundings(&mut self, is_removed: impl Fn(u32, &Funding) -> bool) {
        let removed = self.fundings.extract_if(.., |sequence, old| is_removed(*sequence, old));
        for (sequence, funding) in Vec::from_iter(removed) {
            self.garbage.extend(funding.into_garbage());
            for spent in self.fundings.values_mut() {
                let spends = spent.spends.extract_if(.., |spend| spend.splice == Some(sequence));
                self.garbage.extend(spends.map(Session::into_garbage));
                let nonces = spent.nonces.extract_if(.., |nonce| nonce.splice == Some(sequence));
                self.garbage.extend(nonces.map(|nonce| Garbage::Nonce(nonce.id)));
            }
        }
    }

    /// Drops the fundings that the caller has seen and not listed, and marks later ones as omitted.
    /// `ids` have passed [`Self::check_retained_fundings`].
    pub(crate) fn retain_fundings(&mut self, ids: &[FundingId]) {
        let Some(last) = ids.iter().map(|id| id.sequence).max() else { return };
        let is_listed = |sequence| ids.iter().any(|id| id.sequence == sequence);
        self.remove_fundings(|sequence, _| sequence < last && !is_listed(sequence));
        for (index, (&sequence, funding)) in self.fundings.iter_mut().enumerate() {
            funding.is_omitted = index > 0 && (funding.is_omitted || sequence > last);
            let unconfirmed =
                funding.nonces.extract_if(.., |nonce| nonce.value.is_none() && sequence > last);
            self.garbage.extend(unconfirmed.map(|nonce| Garbage::Nonce(nonce.id)));
        }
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

    /// Fails unless commitment `number` is unrevoked, and complete on every funding that
    /// `is_included`. Only the first commitment of a splice in negotiation may be missing.
    pub(crate) fn check_complete(
        &self,
        channel: ChannelId,
        number: u64,
        is_included: impl Fn(u32, &Funding) -> bool,
    ) -> Result<()> {
        ensure_valid!(
            Some(number) >= self.number,
            "commitment {number} of channel {channel} is revoked"
        );
        ensure_valid!(!self.fundings.is_empty(), "channel {channel} is being removed");
        for (&sequence, funding) in &self.fundings {
            ensure_valid!(
                !is_included(sequence, funding)
                    || funding.has_commitment(number)
                    || (funding.is_negotiating && Some(number) == self.number),
                "{} has no signature for commitment {number}",
                FundingId { channel, sequence }
            );
        }
        Ok(())
    }

    /// Deletes all that belongs to the commitments before `number`, which has passed
    /// [`Self::check_complete`], and the fundings that `number` excludes, except `retained_ids`.
    pub(crate) fn revoke_before(&mut self, number: u64, retained_ids: &[FundingId]) {
        if self.number.replace(number) == Some(number) {
            return;
        }
        let is_retained = |sequence| retained_ids.iter().any(|id| id.sequence == sequence);
        self.remove_fundings(|sequence, funding| {
            !funding.has_commitment(number) || (funding.is_excluded && !is_retained(sequence))
        });
        for funding in self.fundings.values_mut() {
            (funding.is_negotiating, funding.is_omitted, funding.is_excluded) =
                (false, false, false);
            let revoked = funding.commitments.extract_if(.., |old| old.number < number);
            self.garbage.extend(revoked.filter_map(|old| old.session_id).map(Garbage::Commitment));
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
        let required = self.fundings.iter().filter(|(_, funding)| funding.is_required());
        let is_requested =
            |sequence: &u32| requests.iter().any(|request| request.funding.sequence == *sequence);
        ensure_valid!(
            number != next_number || required.clone().all(|(sequence, _)| is_requested(sequence)),
            "requests: expected one for each of the channel's {} funding transactions, got {}",
            required.count(),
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
                    let mut session = funding.create_session(&generate_id(), request)?;
                    let (Nonce { id: nonce_id, .. }, nonce) =
                        funding.take_nonce(purpose, request)?;
                    session.nonce_id = Some(nonce_id);
                    garbage.extend(funding.take_attempt());
                    funding.attempt = Some(Attempt { number, nonce, session });
                }
                if let Some(Attempt { session, .. }) = &mut funding.attempt {
                    session.request.policy_data.clone_from(&request.policy_data);
                    sessions.push(session.clone());
                }
                let previous =
                    funding.commitments.iter_mut().filter_map(|old| old.session_id.take());
                garbage.extend(previous.map(Garbage::Commitment));
            }
            funding.plan_nonce(Purpose::Commitment(number + 1), &generate_id);
            self.garbage.extend(garbage);
        }
        if Some(number) != self.number {
            for (&sequence, funding) in &mut self.fundings {
                funding.is_excluded =
                    requests.iter().all(|request| request.funding.sequence != sequence);
            }
        }
        Ok(sessions)
    }

    /// The attempt of `id` has produced `signature`.
    pub(crate) fn complete_attempt(&mut self, id: FundingId, signature: [u8; 64]) -> Result<()> {
        let funding = self.get_funding(id)?;
        if let Some(Attempt { number, session, .. }) = funding.attempt.take() {
            let SigningRequest { sighash, counterparty_signature, .. } = session.request;
            // The node may have stored another version of this commitment, if this call is late.
            funding.commitments.retain(|old| (old.number, old.sighash) != (number, sighash));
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
        if let Some(nonce_id) = session.nonce_id.take() {
            let restored = Nonce::new(purpose, nonce_id, Some(*nonce));
            let is_replaced = funding.find_nonce(purpose).is_some();
            funding.nonces.push(Nonce { is_replaced, ..restored });
        }
        self.abandon_attempt(id)
    }

    /// Gives a new ID to a session that is recorded as failed. Its nonce can still sign the same request.
    pub(crate) fn renew_session(&mut self, failed: &Session, new_id: &str) -> Result<()> {
        let funding = self.get_funding(failed.request.funding)?;
        let attempts = funding.attempt.iter_mut().map(|attempt| &mut attempt.session);
        if let Some(session) = attempts.chain(&mut funding.spends).find(|old| old.id == failed.id) {
            session.id = tag_session_id(new_id, funding.key);
        }
        Ok(())
    }
}
