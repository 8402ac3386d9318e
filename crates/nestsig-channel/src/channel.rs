//! One channel's calls: the order of its writes and its round trips to nestsig.
//!
//! Invariant: the record is stored before each round trip that sends a new ID, and before each
//! result that depends on it. So after a crash or an error, any call may be repeated.

use std::iter::zip;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::join_all;
use nestsig_client::{Error as ServiceError, ErrorCode};

use crate::description::{TransactionKind, attach_description};
use crate::error::ensure_valid;
use crate::force_close::StoredSignatures;
use crate::key_range::KeyRange;
use crate::losses::Losses;
use crate::quota::Quota;
use crate::record::{Garbage, Key, Nonce, Purpose, Record, Session, tag_session_id};
use crate::service::{Failure, Service, classify_error, is_nonce_id_unusable, parse_field};
use crate::signature::is_valid_nonce;
use crate::{
    ChannelId, Error, FundingId, LocalNonces, NewFunding, NonceSource, PublicNonce, Result,
    SigningRequest, SigningResult, Storage,
};

/// What all channels of a signer share.
pub(crate) struct Context {
    pub(crate) service: Service,
    pub(crate) storage: Box<dyn Storage>,
    pub(crate) losses: Losses,
    pub(crate) key_range: KeyRange,
    pub(crate) quota: Quota,
    pub(crate) signatures: StoredSignatures,
}

impl Context {
    pub(crate) async fn allocate_key_index(&self) -> Result<u32> {
        self.quota.check_spare_slot().await?;
        let indexes = &self.service.options.key_indexes;
        let index = self.storage.increment_counter(indexes.start).await.map_err(Error::Storage)?;
        (u32::try_from(index).ok().filter(|index| indexes.contains(index))).ok_or_else(|| {
            Error::InvalidCall(format!(
                "key_indexes: all of {indexes:?} are used or below a used one"
            ))
        })
    }

    async fn reserve_nonce(
        &self,
        nonce: &Nonce,
        key_index: u32,
        has_priority: bool,
    ) -> Result<PublicNonce, ServiceError> {
        let reservation = self.losses.reserve_nonce(nonce, key_index);
        let result = self.quota.observe_reservation(&nonce.id, has_priority, reservation).await;
        result.map_err(|error| self.service.expire_foreign_id(&nonce.id, error))
    }
}

pub(crate) struct Channel {
    pub(crate) context: Arc<Context>,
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
        context.signatures.update_channel(id, &record);
        Self { context, id, record, watched_ids }
    }

    /// Another client would create IDs that the channel's own could neither use nor erase.
    pub(crate) fn check_client(&self) -> Result<()> {
        let actual = self.context.service.client.get_name();
        match &self.record.client_name {
            Some(expected) if *expected != actual => {
                let message =
                    format!("channel {} belongs to client {expected:?}, not {actual:?}", self.id);
                Err(ServiceError::new(ErrorCode::Unauthorized, message).into())
            }
            _ => Ok(()),
        }
    }

    pub(crate) async fn store_record(&mut self) -> Result<()> {
        self.context.losses.watch_record(self.id, &self.record, &mut self.watched_ids);
        let bytes =
            (!self.record.is_removed()).then(|| serde_json::to_vec(&self.record)).transpose();
        let bytes = bytes.map_err(|error| Error::Storage(error.into()))?;
        self.context.storage.write_record(self.id, bytes).await.map_err(Error::Storage)?;
        self.context.signatures.update_channel(self.id, &self.record);
        Ok(())
    }

    /// Stores the record. Then it sends `sessions` together with the channel's unconfirmed
    /// reservations and its garbage, except the garbage that is one of `sessions`.
    async fn run_round_trip(&mut self, sessions: &[Session]) -> Result<Replies> {
        self.store_record().await?;
        let (context, record) = (&*self.context, &mut self.record);
        let service = &context.service;
        let mut nonces: Vec<_> = (record.fundings.values_mut())
            .flat_map(|funding| {
                let has_priority = funding.attempt.is_some() || !funding.commitments.is_empty();
                zip(&mut funding.nonces, std::iter::repeat((funding.key_index, has_priority)))
            })
            .filter(|(nonce, _)| nonce.value.is_none())
            .collect();
        let is_in_use =
            |garbage: &Garbage| sessions.iter().any(|session| garbage.is_session(&session.id));
        let garbage: Vec<_> =
            record.garbage.extract_if(.., |garbage| !is_in_use(garbage)).collect();
        let (sessions, reservations, deletions) = tokio::join!(
            join_all(sessions.iter().map(|session| service.sign_session(session))),
            join_all(nonces.iter().map(|(nonce, (index, has_priority))| {
                context.reserve_nonce(nonce, *index, *has_priority)
            })),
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
            match (garbage, deletion) {
                (Garbage::Commitment(id), Ok(_)) => {
                    record.erased_sessions.insert_session(id, SystemTime::now());
                    // Only the owner can erase it.
                    record.client_name.get_or_insert_with(|| service.client.get_name());
                }
                (_, Ok(successor)) => record.garbage.extend(successor),
                (garbage, Err(error)) => {
                    record.garbage.push(garbage);
                    first_error.get_or_insert(error);
                }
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

    fn get_funding_id(&self, sequence: u32) -> FundingId {
        FundingId { channel: self.id, sequence }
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
        let result = async {
            let funding = self.announce_funding(id).await?;
            self.context.quota.check_spare_slot().await?;
            Ok(funding)
        };
        let result = result.await;
        if result.is_err() {
            // The node never learns `id`.
            self.record.remove_fundings(|sequence, _| sequence == id.sequence);
            self.run_round_trip(&[]).await?;
            self.store_record().await?;
        }
        result
    }

    async fn announce_funding(&mut self, id: FundingId) -> Result<NewFunding> {
        let purpose = Purpose::Commitment(self.record.number.unwrap_or(0));
        let next_purpose = self.record.number.map(|number| Purpose::Commitment(number + 1));
        for purpose in [purpose].into_iter().chain(next_purpose) {
            self.plan_nonce(id, purpose)?;
        }
        self.settle_record().await?;
        Ok(NewFunding {
            id,
            funding_key: self.record.get_funding(id)?.key.0,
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
        if let Some(sequence) = self.record.find_unused_splice(replaced.map(|id| id.sequence)) {
            let id = FundingId { channel: self.id, sequence };
            self.refresh_nonces(&[id], |_| true).await?;
            return self.announce_funding(id).await;
        }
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
        self.record.set_counterparty_key(id, key)?;
        self.store_record().await?;
        Ok(output_key)
    }

    /// Checks the peer's nonce, and replaces the `description` of `request`, if it has one, by
    /// `policy_data`.
    pub(crate) async fn encode_description(
        &mut self,
        request: &mut SigningRequest,
        kind: TransactionKind,
    ) -> Result<()> {
        if request.counterparty_signature.is_some() && !is_valid_nonce(request.counterparty_nonce) {
            return Err(Error::InvalidSignature);
        }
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
        let key = funding.key;
        let mut sessions = [funding.create_session(&context.service.generate_id(), &request)?];
        let mut retries = context.service.start_retries();
        loop {
            // A retransmission needs a new session, so the channel's next round trip erases this one.
            self.record.plan_erasure(&sessions[0].id);
            match self.run_round_trip(&sessions).await?.sessions.remove(0).map_err(classify_error) {
                Ok(result) => return Ok(result),
                Err((failure, error)) => {
                    retries.wait_after(error).await?;
                    if matches!(failure, Failure::Recorded) {
                        sessions[0].id = tag_session_id(&context.service.generate_id(), key);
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
                                self.record.renew_session(session, &generate_id())?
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
        self.record.check_complete(self.id, number, |_, funding| funding.is_required())?;
        self.record.revoke_before(number, &[]);
        let required = self.record.fundings.iter().filter(|(_, funding)| funding.is_required());
        let ids = Vec::from_iter(required.map(|(&sequence, _)| self.get_funding_id(sequence)));
        self.announce_nonces(number, &ids, false).await
    }

    pub(crate) async fn reestablish(
        &mut self,
        number: u64,
        ids: &[FundingId],
    ) -> Result<Vec<LocalNonces>> {
        let is_listed = |sequence| ids.iter().any(|id| id.sequence == sequence);
        self.record.check_retained_fundings(ids)?;
        self.record.check_complete(self.id, number, |sequence, _| is_listed(sequence))?;
        self.record.revoke_before(number, ids);
        self.record.retain_fundings(ids);

        // A live nonce is kept, because some peers retransmit the partial signature that they made for it.
        let all_ids = Vec::from_iter(
            self.record.fundings.keys().map(|&sequence| self.get_funding_id(sequence)),
        );
        self.refresh_nonces(&all_ids, |purpose| purpose != Purpose::Spend).await?;
        let listed_ids = Vec::from_iter(all_ids.into_iter().filter(|id| is_listed(id.sequence)));
        self.announce_nonces(number, &listed_ids, true).await
    }

    /// Returns only after nestsig has erased the sessions of all commitments before `number`.
    async fn announce_nonces(
        &mut self,
        number: u64,
        ids: &[FundingId],
        is_reconnection: bool,
    ) -> Result<Vec<LocalNonces>> {
        let (current, next) = (Purpose::Commitment(number), Purpose::Commitment(number + 1));
        let mut fundings = Vec::new();
        for &id in ids {
            let is_negotiating = self.record.get_funding(id)?.is_negotiating;
            fundings.push((id, (is_reconnection && is_negotiating).then_some(current)));
        }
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
        self.refresh_nonces(&[id], |purpose| purpose == Purpose::Spend).await?;
        self.plan_nonce(id, Purpose::Spend)?;
        self.record.assign_spend_nonce(id)?;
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
        let result =
            self.sign_spend(request, NonceSource::Announced, Some(splice.sequence)).await?;
        self.record.get_funding(splice)?.is_negotiating = false;
        self.record.discard_nonces(splice, |nonce| nonce.purpose == Purpose::Commitment(number))?;
        self.store_record().await?;
        Ok(result)
    }

    pub(crate) async fn sign_close(
        &mut self,
        request: SigningRequest,
        source: NonceSource,
    ) -> Result<SigningResult> {
        let result = self.sign_spend(request, source, None).await?;
        self.store_record().await?;
        Ok(result)
    }

    /// The caller must store the record before it returns the result.
    async fn sign_spend(
        &mut self,
        request: SigningRequest,
        source: NonceSource,
        splice: Option<u32>,
    ) -> Result<SigningResult> {
        let is_announced = source == NonceSource::Announced;
        if let Some(result) = self.record.repeat_spend(&request, is_announced)? {
            return Ok(result);
        }
        let context = self.context.clone();
        let mut retries = context.service.start_retries();
        loop {
            let session_id = context.service.generate_id();
            let (session, taken_nonce) =
                self.record.start_spend(&request, is_announced, splice, &session_id)?;
            let mut replies = self.run_round_trip(std::slice::from_ref(&session)).await?;
            let (failure, error) = match replies.sessions.remove(0).map_err(classify_error) {
                Ok(result) => {
                    return self.record.complete_spend(&session, &result).map(|()| result);
                }
                Err(failure) => failure,
            };
            match failure {
                Failure::Recorded => {
                    self.record.renew_session(&session, &context.service.generate_id())?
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
        self.record.retain_fundings(ids);
        self.settle_record().await
    }

    pub(crate) async fn remove_record(&mut self) -> Result<()> {
        self.record.remove_fundings(|_, _| true);
        self.settle_record().await
    }
}
