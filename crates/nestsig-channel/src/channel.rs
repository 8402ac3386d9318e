//! One channel's calls: the order of its writes and its round trips to nestsig.
//!
//! Invariant: the record is stored before each round trip that sends a new ID, and before each
//! result that depends on it. So after a crash or an error, any call may be repeated.

use std::iter::zip;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use nestsig_client::Error as ServiceError;

use crate::description::{TransactionKind, attach_description};
use crate::error::ensure_valid;
use crate::losses::Losses;
use crate::record::{Garbage, Key, Purpose, Record, Session};
use crate::service::{Failure, Service, classify_error, is_nonce_id_unusable, parse_field};
use crate::{
    ChannelId, Error, FundingId, LocalNonces, NewFunding, NonceSource, PublicNonce, Result,
    SigningRequest, SigningResult, Storage,
};

/// What all channels of a signer share.
pub(crate) struct Context {
    pub(crate) service: Service,
    pub(crate) storage: Box<dyn Storage>,
    pub(crate) losses: Losses,
}

impl Context {
    pub(crate) async fn allocate_key_index(&self) -> Result<u32> {
        let indexes = &self.service.options.key_indexes;
        let index = self.storage.increment_counter(indexes.start).await.map_err(Error::Storage)?;
        (u32::try_from(index).ok().filter(|index| indexes.contains(index))).ok_or_else(|| {
            Error::InvalidCall(format!(
                "key_indexes: all of {indexes:?} are used or below a used one"
            ))
        })
    }
}

pub(crate) struct Channel {
    context: Arc<Context>,
    id: ChannelId,
    pub(crate) record: Record,
    watched_ids: Vec<String>,
}

/// The results of one round trip.
struct Replies {
    sessions: Vec<Result<SigningResult, ServiceError>>,
    /// The first error of the reservations, erasures and releases.
    error: Option<ServiceError>,
}

impl Channel {
    pub(crate) fn new(context: Arc<Context>, id: ChannelId, record: Record) -> Self {
        let mut watched_ids = Vec::new();
        context.losses.watch_record(id, &record, &mut watched_ids);
        Self { context, id, record, watched_ids }
    }

    async fn store_record(&mut self) -> Result<()> {
        self.context.losses.watch_record(self.id, &self.record, &mut self.watched_ids);
        let bytes =
            (!self.record.is_removed()).then(|| serde_json::to_vec(&self.record)).transpose();
        let bytes = bytes.map_err(|error| Error::Storage(error.into()))?;
        self.context.storage.write_record(self.id, bytes).await.map_err(Error::Storage)
    }

    /// Stores the record. Then it sends `sessions` together with the channel's unconfirmed
    /// reservations and its garbage, except the garbage that is one of `sessions`.
    async fn run_round_trip(&mut self, sessions: &[Session]) -> Result<Replies> {
        self.store_record().await?;
        let (Context { service, losses, .. }, record) = (&*self.context, &mut self.record);
        let mut nonces: Vec<_> = (record.fundings.values_mut())
            .flat_map(|funding| zip(&mut funding.nonces, std::iter::repeat(funding.key_index)))
            .filter(|(nonce, _)| nonce.value.is_none())
            .collect();
        let is_in_use =
            |garbage: &Garbage| sessions.iter().any(|session| garbage.is_session(&session.id));
        let garbage: Vec<_> =
            record.garbage.extract_if(.., |garbage| !is_in_use(garbage)).collect();
        let (sessions, reservations, deletions) = tokio::join!(
            join_all(sessions.iter().map(|session| service.sign_session(session))),
            join_all(nonces.iter().map(|(nonce, index)| losses.reserve_nonce(nonce, *index))),
            join_all(garbage.iter().map(|garbage| service.delete_garbage(garbage))),
        );

        let mut first_error = None;
        for ((nonce, _), reservation) in zip(&mut nonces, reservations) {
            nonce.is_new = false;
            match reservation {
                Ok(value) => nonce.value = Some(value),
                Err(error) => {
                    if is_nonce_id_unusable(&error) {
                        let id = std::mem::replace(&mut nonce.id, service.generate_id());
                        record.garbage.push(Garbage::Nonce(id));
                    }
                    first_error.get_or_insert(error);
                }
            }
        }
        for (garbage, deletion) in zip(garbage, deletions) {
            if let Err(error) = deletion {
                record.garbage.push(garbage);
                first_error.get_or_insert(error);
            }
        }
        Ok(Replies { sessions, error: first_error })
    }

    /// Returns once every nonce is reserved, no garbage is left, and the record is stored.
    async fn settle_record(&mut self) -> Result<()> {
        let mut retries = self.context.service.start_retries();
        while !self.record.is_settled() {
            if let Some(error) = self.run_round_trip(&[]).await?.error {
                retries.wait_after(error.into()).await?;
            }
        }
        self.store_record().await
    }

    fn get_nonce(&mut self, id: FundingId, purpose: Purpose) -> Result<PublicNonce> {
        self.record.get_funding(id)?.get_nonce(id, purpose)
    }

    fn plan_nonce(&mut self, id: FundingId, purpose: Purpose) -> Result<()> {
        self.record.get_funding(id)?.plan_nonce(purpose, || self.context.service.generate_id());
        Ok(())
    }

    /// Adds the channel's first funding, or a splice.
    pub(crate) async fn add_funding(&mut self, key_index: u32) -> Result<NewFunding> {
        let key = self.context.service.derive_funding_key(key_index)?;
        let id = FundingId { channel: self.id, sequence: self.record.add_funding(key_index, key)? };
        let purpose = Purpose::Commitment(self.record.number.unwrap_or(0));
        let next_purpose = self.record.number.map(|number| Purpose::Commitment(number + 1));
        for purpose in [purpose].into_iter().chain(next_purpose) {
            self.plan_nonce(id, purpose)?;
        }
        if let Err(error) = self.settle_record().await {
            // The node never learns `id`.
            self.record.remove_fundings(|sequence| sequence == id.sequence);
            self.run_round_trip(&[]).await?;
            self.store_record().await?;
            return Err(error);
        }
        Ok(NewFunding {
            id,
            funding_key: key.0,
            nonce: self.get_nonce(id, purpose)?,
            next_nonce: next_purpose.map(|purpose| self.get_nonce(id, purpose)).transpose()?,
        })
    }

    pub(crate) async fn add_splice(&mut self, replaced: Option<FundingId>) -> Result<NewFunding> {
        ensure_valid!(
            self.record.number.is_some() && !self.record.fundings.is_empty(),
            "channel {} is not open: it needs revoke for commitment 0",
            self.id
        );
        let key_index = match replaced {
            Some(id) => self.record.get_funding(id)?.key_index,
            None => self.context.allocate_key_index().await?,
        };
        self.add_funding(key_index).await
    }

    pub(crate) async fn set_counterparty_key(
        &mut self,
        id: FundingId,
        key: Key,
    ) -> Result<[u8; 32]> {
        let funding = self.record.get_funding(id)?;
        let output_key = self.context.service.derive_output_key(funding.key_index, key)?;
        ensure_valid!(
            *funding.counterparty_key.get_or_insert(key) == key,
            "counterparty_key: {id} already has another"
        );
        self.store_record().await?;
        Ok(output_key)
    }

    /// Replaces the `description` of `request`, if it has one, by `policy_data`.
    pub(crate) async fn encode_description(
        &mut self,
        request: &mut SigningRequest,
        kind: TransactionKind,
    ) -> Result<()> {
        let Some(description) = request.description.take() else { return Ok(()) };
        let funding = self.record.get_funding(request.funding)?;
        let key = funding.get_counterparty_key(request.funding)?;
        let output_key = self.context.service.derive_output_key(funding.key_index, key)?;
        attach_description(request, description, kind, output_key).await
    }

    pub(crate) async fn sign_remote_commitment(
        &mut self,
        request: SigningRequest,
    ) -> Result<SigningResult> {
        ensure_valid!(
            request.counterparty_signature.is_none(),
            "counterparty_signature: expected none for the peer's commitment"
        );
        let context = self.context.clone();
        let funding = self.record.get_funding(request.funding)?;
        let mut sessions = [funding.create_session(context.service.generate_id(), &request)?];
        let mut retries = context.service.start_retries();
        loop {
            // A retransmission needs a new session, so the channel's next round trip erases this one.
            self.record.plan_erasure(&sessions[0].id);
            match self.run_round_trip(&sessions).await?.sessions.remove(0).map_err(classify_error) {
                Ok(result) => return Ok(result),
                Err((failure, error)) => {
                    retries.wait_after(error).await?;
                    if matches!(failure, Failure::Recorded) {
                        sessions[0].id = context.service.generate_id();
                    }
                }
            }
        }
    }

    pub(crate) async fn accept_local_commitment(
        &mut self,
        number: u64,
        requests: &[SigningRequest],
    ) -> Result<()> {
        let context = self.context.clone();
        let generate_id = || context.service.generate_id();
        let mut retries = context.service.start_retries();
        loop {
            let sessions = self.record.start_commitment(number, requests, generate_id)?;
            let mut errors = Vec::new();
            for (session, result) in zip(&sessions, self.run_round_trip(&sessions).await?.sessions)
            {
                let id = session.request.funding;
                let signature = result.and_then(|result| {
                    parse_field("signature", result.signature.as_ref().map_or(&[], |bytes| bytes))
                });
                match signature.map_err(classify_error) {
                    Ok(signature) => self.record.complete_attempt(id, signature)?,
                    Err((failure, error)) => {
                        match failure {
                            Failure::Open => {}
                            Failure::Recorded => {
                                self.record.renew_session(session, generate_id())?
                            }
                            Failure::Invalid => self.record.revert_attempt(id)?,
                            Failure::NonceUnusable => self.record.abandon_attempt(id)?,
                        }
                        errors.push(error);
                    }
                }
            }
            self.store_record().await?;
            // An error that no repeat can remove goes first.
            match errors.into_iter().min_by_key(|error| matches!(error, Error::Service(_))) {
                Some(error) => retries.wait_after(error).await?,
                None => return Ok(()),
            }
        }
    }

    pub(crate) async fn revoke(&mut self, number: u64) -> Result<Vec<LocalNonces>> {
        self.record.check_complete(self.id, number, |_| true)?;
        self.record.revoke_before(number);
        self.announce_nonces(number, false).await
    }

    pub(crate) async fn reestablish(
        &mut self,
        number: u64,
        ids: &[FundingId],
    ) -> Result<Vec<LocalNonces>> {
        let is_retained = |sequence| ids.iter().any(|id| id.sequence == sequence);
        self.record.check_retained_fundings(ids)?;
        self.record.check_complete(self.id, number, is_retained)?;
        self.record.remove_fundings(|sequence| !is_retained(sequence));
        self.record.revoke_before(number);

        let mut announced = Vec::new();
        for &id in ids {
            let nonces = self.record.get_funding(id)?.nonces.iter();
            let nonces = nonces.filter(|nonce| nonce.value.is_some());
            announced.extend(nonces.map(|nonce| (id, nonce.purpose, nonce.id.clone())));
        }
        // A live nonce is kept, because some peers retransmit the partial signature that they made for it.
        let service = &self.context.service;
        let mut retries = service.start_retries();
        let live_flags = loop {
            let queries = announced.iter().map(|(.., nonce_id)| service.is_nonce_live(nonce_id));
            match try_join_all(queries).await {
                Ok(live_flags) => break live_flags,
                Err(error) => retries.wait_after(error.into()).await?,
            }
        };
        for ((id, purpose, _), _) in zip(announced, live_flags).filter(|(_, is_live)| !is_live) {
            self.record.discard_nonce(id, purpose)?;
        }
        self.announce_nonces(number, true).await
    }

    /// Returns only after nestsig has erased the sessions of all commitments before `number`.
    async fn announce_nonces(
        &mut self,
        number: u64,
        is_reconnection: bool,
    ) -> Result<Vec<LocalNonces>> {
        let (current, next) = (Purpose::Commitment(number), Purpose::Commitment(number + 1));
        let fundings: Vec<_> = (self.record.fundings.iter())
            .map(|(&sequence, funding)| {
                let id = FundingId { channel: self.id, sequence };
                (id, (is_reconnection && funding.is_negotiating).then_some(current))
            })
            .collect();
        for &(id, current) in &fundings {
            for purpose in current.into_iter().chain([next]) {
                self.plan_nonce(id, purpose)?;
            }
        }
        self.settle_record().await?;
        let nonces = fundings.into_iter().map(|(id, current)| {
            let current_nonce = current.map(|purpose| self.get_nonce(id, purpose)).transpose()?;
            Ok(LocalNonces { funding: id, next_nonce: self.get_nonce(id, next)?, current_nonce })
        });
        nonces.collect()
    }

    pub(crate) async fn reserve_spend_nonce(&mut self, id: FundingId) -> Result<PublicNonce> {
        self.record.discard_nonce(id, Purpose::Spend)?;
        self.plan_nonce(id, Purpose::Spend)?;
        self.settle_record().await?;
        self.get_nonce(id, Purpose::Spend)
    }

    pub(crate) async fn sign_splice_input(
        &mut self,
        splice: FundingId,
        request: SigningRequest,
    ) -> Result<SigningResult> {
        ensure_valid!(splice != request.funding, "{splice} cannot spend its own output");
        self.record.get_funding(request.funding)?;
        let number = self.record.number.unwrap_or(0);
        let funding = self.record.get_funding(splice)?;
        ensure_valid!(
            funding.has_commitment(number),
            "{splice} needs accept_local_commitment for commitment {number} before it is funded"
        );
        let result = self.sign_spend(request, NonceSource::Announced).await?;
        self.record.get_funding(splice)?.is_negotiating = false;
        self.record.discard_nonce(splice, Purpose::Commitment(number))?;
        self.store_record().await?;
        Ok(result)
    }

    pub(crate) async fn sign_spend(
        &mut self,
        request: SigningRequest,
        source: NonceSource,
    ) -> Result<SigningResult> {
        let context = self.context.clone();
        let mut retries = context.service.start_retries();
        loop {
            let is_announced = source == NonceSource::Announced;
            let (session, taken_nonce) =
                self.record.start_spend(&request, is_announced, context.service.generate_id())?;
            let mut replies = self.run_round_trip(std::slice::from_ref(&session)).await?;
            let (failure, error) = match replies.sessions.remove(0).map_err(classify_error) {
                Ok(result) => return Ok(result),
                Err(failure) => failure,
            };
            match failure {
                Failure::Recorded => {
                    self.record.renew_session(&session, context.service.generate_id())?
                }
                Failure::Invalid if taken_nonce.is_some() => {
                    self.record.abandon_spend(session, taken_nonce)?
                }
                Failure::NonceUnusable => self.record.abandon_spend(session, None)?,
                // After an invalid completion, the session still has our partial signature.
                Failure::Open | Failure::Invalid => {}
            }
            self.store_record().await?;
            retries.wait_after(error).await?;
        }
    }

    pub(crate) async fn retain_fundings(&mut self, ids: &[FundingId]) -> Result<()> {
        self.record.check_retained_fundings(ids)?;
        self.record.remove_fundings(|sequence| !ids.iter().any(|id| id.sequence == sequence));
        self.settle_record().await
    }

    pub(crate) async fn remove_record(&mut self) -> Result<()> {
        self.record.remove_fundings(|_| true);
        self.settle_record().await
    }
}
