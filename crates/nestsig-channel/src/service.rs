//! A signer's calls to nestsig, and what their errors mean for a channel.

use std::time::Duration;

use nestsig_client::{
    Bytes, Client, CounterpartySignRequest, Error as ServiceError, ErrorCode, NonceState, Taproot,
    TreePins,
};
use tokio::time::Instant;

use crate::record::{Garbage, Key, Session};
use crate::{Error, PartialSignature, PublicNonce, Result, SignerOptions, SigningResult};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Service {
    pub(crate) client: Client,
    pub(crate) options: SignerOptions,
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

fn has_reason(error: &ServiceError, reason: &str) -> bool {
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
        let reply = self.client.sign_with_counterparty(request).await?;
        Ok(SigningResult {
            partial_signature: PartialSignature(parse_field(
                "partial_signature",
                reply.partial_signature(),
            )?),
            nonce: PublicNonce(parse_field("public_nonce", reply.public_nonce())?),
            signature: reply.signature.map(|bytes| parse_field("signature", &bytes)).transpose()?,
        })
    }

    pub(crate) async fn is_nonce_live(&self, nonce_id: &str) -> Result<bool, ServiceError> {
        let status = ignore_missing_record(self.client.get_nonce(nonce_id).await)?;
        Ok(status.is_some_and(|status| status.state() == NonceState::Live))
    }

    pub(crate) async fn delete_garbage(&self, garbage: &Garbage) -> Result<(), ServiceError> {
        match garbage {
            Garbage::Session(id) => self.erase_session(id).await,
            Garbage::Nonce(id) => self.release_nonce(id).await.map(drop),
            Garbage::Abandoned(session) => {
                // A consumed nonce may count against the signers' quotas until its session has an outcome.
                if let Some(nonce_id) = &session.nonce_id
                    && self.release_nonce(nonce_id).await? == Some(NonceState::Consumed)
                    && let Err(error) = self.sign_session(session).await
                    && let (Failure::Open, Error::Service(error)) = classify_error(error)
                {
                    return Err(error);
                }
                self.erase_session(&session.id).await
            }
        }
    }

    async fn release_nonce(&self, nonce_id: &str) -> Result<Option<NonceState>, ServiceError> {
        let status = ignore_missing_record(self.client.release_nonce(nonce_id).await)?;
        Ok(status.map(|status| status.state()))
    }

    async fn erase_session(&self, session_id: &str) -> Result<(), ServiceError> {
        match ignore_missing_record(self.client.erase_session(session_id).await) {
            // A failed session has nothing to erase.
            Err(error) if error.code() != ErrorCode::InvalidRequest => Err(error),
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
