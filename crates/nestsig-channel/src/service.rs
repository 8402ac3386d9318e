//! A signer's calls to nestsig, and what their errors mean for a channel.

use std::time::Duration;

use nestsig_client::{
    Bytes, Client, CounterpartySignRequest, Error as ServiceError, ErrorCode, NonceState, Taproot,
    TreePins,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::record::{Garbage, Key, Session};
use crate::{Error, PartialSignature, PublicNonce, Result, SignerOptions, SigningResult};

/// Every generated ID ends in a UUID.
pub(crate) const UUID_LENGTH: usize = 36;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A coordinator answers `unknown` to a query that it cannot finish in time, so a reconnection of
/// all channels waits here instead.
const MAX_CONCURRENT_QUERY_COUNT: usize = 256;
const MAX_QUEUE_TIME: Duration = Duration::from_secs(30);
/// How a coordinator's `invalid_request` ends for the erasure of a session that has failed.
const NO_RESULT_MESSAGE: &str = "failed, so it has no result to erase";

pub(crate) struct Service {
    pub(crate) client: Client,
    pub(crate) options: SignerOptions,
    query_permits: Semaphore,
}

/// What a query has found.
#[derive(Clone, Copy)]
pub(crate) enum NonceHealth {
    Live,
    /// It is live, but its only holder is about to restart.
    Cordoned,
    /// Its only holder does not answer.
    Silent,
    Unknown,
    Ended,
}

/// What a failed signing call means for its session.
pub(crate) enum Failure {
    /// It may be repeated as it is.
    Open,
    /// Only a new session ID can sign the request.
    Recorded,
    /// The request is invalid, and has used nothing.
    Invalid,
    /// The nonce will never sign the request.
    NonceUnusable,
}

/// Returns what `error` means for the session, and for the node.
pub(crate) fn classify_error(error: ServiceError) -> (Failure, Error) {
    match error.code() {
        ErrorCode::OutcomeUnknown | ErrorCode::Overloaded | ErrorCode::Unauthorized => {
            (Failure::Open, error.into())
        }
        ErrorCode::Failed | ErrorCode::Expired => (Failure::Recorded, error.into()),
        ErrorCode::InvalidRequest
            if has_reason(&error, "invalid_counterparty_partial_signature") =>
        {
            (Failure::Invalid, Error::InvalidSignature)
        }
        ErrorCode::InvalidRequest => (Failure::Invalid, Error::InvalidCall(error.message)),
        ErrorCode::NonceLost | ErrorCode::NotFound | ErrorCode::Conflict | ErrorCode::Erased => {
            (Failure::NonceUnusable, Error::ReconnectRequired(error.message))
        }
    }
}

pub(crate) fn has_reason(error: &ServiceError, reason: &str) -> bool {
    error.culprits.iter().any(|culprit| culprit.reason == reason)
}

/// Returns whether the ID of a failed reservation can never get a nonce.
pub(crate) fn is_nonce_id_unusable(error: &ServiceError) -> bool {
    matches!(error.code(), ErrorCode::NonceLost | ErrorCode::Conflict | ErrorCode::Expired)
}

fn is_temporary(error: &ServiceError) -> bool {
    !matches!(error.code(), ErrorCode::InvalidRequest | ErrorCode::Unauthorized)
        && !has_reason(error, "refused")
}

/// Fails with `overloaded` if `turn` takes too long.
pub(crate) async fn wait_for_turn<T>(turn: impl Future<Output = T>) -> Result<T, ServiceError> {
    tokio::time::timeout(MAX_QUEUE_TIME, turn).await.map_err(|_| {
        let message = format!("the call has waited {MAX_QUEUE_TIME:?} for those of other channels");
        ServiceError::new(ErrorCode::Overloaded, message)
    })
}

/// The repeats of one call of the node.
pub(crate) struct Retries {
    deadline: Option<Instant>,
    max_delay: Duration,
}

impl Retries {
    /// Waits if `error` is temporary and time remains, and otherwise returns it.
    pub(crate) async fn wait_after(&mut self, error: Error) -> Result<()> {
        let retry_at = Instant::now() + self.max_delay.mul_f64(rand::random());
        if !matches!(&error, Error::Service(error) if is_temporary(error))
            || self.deadline.is_some_and(|deadline| retry_at >= deadline)
        {
            return Err(error);
        }
        self.max_delay = MAX_RETRY_DELAY.min(2 * self.max_delay);
        tokio::time::sleep_until(retry_at).await;
        Ok(())
    }
}

impl Service {
    pub(crate) fn new(client: Client, options: SignerOptions) -> Self {
        Self { client, options, query_permits: Semaphore::new(MAX_CONCURRENT_QUERY_COUNT) }
    }

    /// Repeats `call` after temporary errors.
    pub(crate) async fn repeat_call<T, F: Future<Output = Result<T, ServiceError>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        let mut retries = self.start_retries();
        loop {
            match call().await {
                Ok(value) => return Ok(value),
                Err(error) => retries.wait_after(error.into()).await?,
            }
        }
    }

    /// An ID from a start with another `id_prefix` stays unauthorized, so it is as good as expired.
    pub(crate) fn expire_foreign_id(&self, id: &str, mut error: ServiceError) -> ServiceError {
        if error.code() == ErrorCode::Unauthorized && !id.starts_with(&self.options.id_prefix) {
            error.set_code(ErrorCode::Expired);
        }
        error
    }

    pub(crate) fn start_retries(&self) -> Retries {
        let deadline = Instant::now().checked_add(self.options.retry_timeout);
        Retries { deadline, max_delay: FIRST_RETRY_DELAY }
    }

    pub(crate) fn generate_id(&self) -> String {
        self.options.id_prefix.clone() + &nestsig_client::generate_id()
    }

    /// Fails unless the client verifies the tree's keys, since funds are sent to them.
    pub(crate) fn get_pins(&self) -> Result<&TreePins> {
        let tree = &self.options.tree;
        self.client.get_pins().filter(|_| self.client.is_pinned(tree)).ok_or_else(|| {
            Error::InvalidCall(format!(
                "tree: the client does not verify {tree:?} against pinned keys; see `nestsig pin`"
            ))
        })
    }

    pub(crate) fn derive_funding_key(&self, key_index: u32) -> Result<Key> {
        let key = self.get_pins()?.derive_funding_key(&self.options.tree, key_index)?.funding_key;
        Ok(Key(parse_field("funding_key", &key)?))
    }

    pub(crate) fn derive_output_key(
        &self,
        key_index: u32,
        counterparty_key: Key,
    ) -> Result<[u8; 32]> {
        let key =
            self.get_pins()?.derive_output_key(&self.options.tree, key_index, &counterparty_key.0);
        let key = key.map_err(|error| Error::InvalidCall(error.message))?;
        Ok(parse_field("public_key", &key.public_key)?)
    }

    pub(crate) async fn sign_session(
        &self,
        session: &Session,
    ) -> Result<SigningResult, ServiceError> {
        let Session { request, .. } = session;
        let request = CounterpartySignRequest {
            session_id: session.id.clone(),
            tree: self.options.tree.clone(),
            channel: Some(session.key_index),
            taproot: Some(Taproot::BIP86),
            message: Bytes::copy_from_slice(&request.sighash),
            counterparty_key: Bytes::copy_from_slice(&session.counterparty_key.0),
            counterparty_nonce: Bytes::copy_from_slice(&request.counterparty_nonce.0),
            counterparty_partial_signature: (request.counterparty_signature)
                .map(|signature| Bytes::copy_from_slice(&signature.0)),
            nonce_id: session.nonce_id.clone(),
            policy_data: Some(Bytes::from(request.policy_data.clone()))
                .filter(|data| !data.is_empty()),
            timeout_ms: self.client.get_timeout_ms(),
            // The client compares the key with the pinned one.
            expected_public_key: None,
        };
        let reply = self.client.sign_with_counterparty(request).await;
        let reply = reply.map_err(|error| self.expire_foreign_id(&session.id, error))?;
        Ok(SigningResult {
            partial_signature: PartialSignature(parse_field(
                "partial_signature",
                reply.partial_signature(),
            )?),
            nonce: PublicNonce(parse_field("public_nonce", reply.public_nonce())?),
            signature: reply.signature.map(|bytes| parse_field("signature", &bytes)).transpose()?,
        })
    }

    /// No watcher tracks the result.
    pub(crate) async fn reserve_nonce(
        &self,
        nonce_id: &str,
        key_index: u32,
    ) -> Result<PublicNonce, ServiceError> {
        let reservation =
            self.client.reserve_nonce(nonce_id, &self.options.tree, key_index).await?;
        parse_field("public_nonce", &reservation.public_nonce).map(PublicNonce)
    }

    pub(crate) async fn query_nonce(&self, nonce_id: &str) -> Result<NonceHealth, ServiceError> {
        let _permit = wait_for_turn(self.query_permits.acquire()).await?;
        let result = self.client.get_nonce(nonce_id).await;
        let result = result.map_err(|error| self.expire_foreign_id(nonce_id, error));
        let status = ignore_missing_record(result)?;
        Ok(match status.map(|status| (status.state(), status.at_risk())) {
            Some((NonceState::Live, false)) => NonceHealth::Live,
            Some((NonceState::Live, true)) => NonceHealth::Cordoned,
            Some((NonceState::Unknown, true)) => NonceHealth::Silent,
            Some((NonceState::Unknown, false)) => NonceHealth::Unknown,
            Some((NonceState::Lost | NonceState::Consumed | NonceState::Released, _)) | None => {
                NonceHealth::Ended
            }
        })
    }

    /// Returns the garbage that takes the place of `garbage`.
    pub(crate) async fn delete_garbage(
        &self,
        garbage: &Garbage,
    ) -> Result<Option<Garbage>, ServiceError> {
        match garbage {
            Garbage::Commitment(id) => self.erase_session(id).await?,
            Garbage::Session(id) => self.erase_unless_foreign(id).await?,
            Garbage::Nonce(id) => drop(self.release_nonce(id).await?),
            Garbage::LastNonce { id, key_index } => {
                if self.release_nonce(id).await? != Some(NonceState::Released) {
                    let (id, key_index) = (self.generate_id(), *key_index);
                    return Ok(Some(Garbage::RemovalMarker { id, key_index }));
                }
            }
            Garbage::RemovalMarker { id, key_index } => {
                // A removal must not depend on the signers. Without them, the channel stays listed.
                let _ = self.reserve_nonce(id, *key_index).await;
                self.release_nonce(id).await?;
            }
            Garbage::Abandoned(session) => {
                if let Some(nonce_id) = &session.nonce_id {
                    self.release_nonce(nonce_id).await?;
                }
                self.erase_unless_foreign(&session.id).await?;
            }
        }
        Ok(None)
    }

    pub(crate) async fn release_nonce(&self, id: &str) -> Result<Option<NonceState>, ServiceError> {
        let result = self.client.release_nonce(id).await;
        let result = result.map_err(|error| self.expire_foreign_id(id, error));
        Ok(ignore_missing_record(result)?.map(|status| status.state()))
    }

    async fn erase_unless_foreign(&self, id: &str) -> Result<(), ServiceError> {
        let result = self.erase_session(id).await;
        ignore_missing_record(result.map_err(|error| self.expire_foreign_id(id, error))).map(drop)
    }

    pub(crate) async fn erase_session(&self, session_id: &str) -> Result<(), ServiceError> {
        match ignore_missing_record(self.client.erase_session(session_id).await) {
            Err(error) if !error.message.ends_with(NO_RESULT_MESSAGE) => Err(error),
            _ => Ok(()),
        }
    }
}

fn ignore_missing_record<T>(result: Result<T, ServiceError>) -> Result<Option<T>, ServiceError> {
    match result {
        Err(error) if matches!(error.code(), ErrorCode::NotFound | ErrorCode::Expired) => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn parse_field<const N: usize>(
    name: &str,
    bytes: &[u8],
) -> Result<[u8; N], ServiceError> {
    bytes.try_into().map_err(|_| {
        let message = format!("the reply's {name}: expected {N} bytes, got {}", bytes.len());
        ServiceError::new(ErrorCode::OutcomeUnknown, message)
    })
}
