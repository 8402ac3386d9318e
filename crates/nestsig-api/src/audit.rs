//! The entries of the coordinator's audit log: one per answered or rejected call.

use std::sync::Arc;

use bytes::Bytes;
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::{Culprit, Error, ErrorCode};
use nestsig_records::call::TaskId;
use nestsig_tls::{Identity, PublicKeyPin};
use nestsig_wire::{AttemptId, MAX_MESSAGE_BYTES};
use serde::{Serialize, Serializer};

use crate::convert::copy_bytes;

/// Above the longest valid name and ID. A rejected call's longer text is truncated.
const MAX_TEXT_BYTES: usize = 192;

/// Receives the audit log's entries, each with the coordinator's task that waits until it is durable, if any.
/// It must not block.
pub type AuditSink = Box<dyn Fn(&AuditEntry, Option<TaskId>) + Send + Sync>;

/// Who asked for what, and how the call ended. It has no field that could hold a signature.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AuditEntry {
    client: Arc<str>,
    certificate: Hex<PublicKeyPin>,
    #[serde(skip_serializing_if = "Option::is_none")]
    call: Option<&'static str>,
    /// Only for a request that was rejected before it was decoded.
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    session_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tree: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    channel: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Hex<Bytes>>,
    attempt_ids: Vec<Hex<AttemptId>>,
    #[serde(serialize_with = "serialize_outcome")]
    outcome: Option<ErrorCode>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    culprits: Vec<Culprit>,
}

#[derive(Clone, Debug, Default, Serialize)]
#[serde(transparent)]
struct Hex<T: AsRef<[u8]>>(#[serde(with = "hex")] T);

impl AuditEntry {
    pub(crate) fn for_call(identity: &Identity, request: &Request) -> Self {
        let (call, message) = match request {
            Request::GetKey(_) => ("get_key", None),
            Request::GetFundingKey(_) => ("get_funding_key", None),
            Request::Sign(request) => ("sign", Some(&request.message)),
            Request::SignWithCounterparty(request) => {
                ("sign_with_counterparty", Some(&request.message))
            }
            Request::GetSession(_) => ("get_session", None),
            Request::ListSessions(_) => ("list_sessions", None),
            Request::ExplainSession(_) => ("explain_session", None),
            Request::EraseSession(_) => ("erase_session", None),
            Request::ReserveNonce(_) => ("reserve_nonce", None),
            Request::GetNonce(_) => ("get_nonce", None),
            Request::ReleaseNonce(_) => ("release_nonce", None),
            Request::ListNonces(_) => ("list_nonces", None),
            Request::GetNonceEpoch(_) => ("get_nonce_epoch", None),
            Request::GetStatus(_) => ("get_status", None),
        };
        Self {
            call: Some(call),
            session_id: request.get_session_id().map(truncate_text),
            nonce_id: request.get_nonce_id().map(truncate_text),
            tree: request.get_tree().map(truncate_text),
            channel: request.get_channel(),
            message: message
                .filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES)
                .map(copy_bytes)
                .map(Hex),
            ..Self::for_identity(identity)
        }
    }

    pub(crate) fn for_path(identity: &Identity, path: &str) -> Self {
        Self { path: Some(truncate_text(path)), ..Self::for_identity(identity) }
    }

    pub(crate) fn with_outcome(mut self, error: Option<&Error>, attempt_ids: &[AttemptId]) -> Self {
        self.attempt_ids = attempt_ids.iter().copied().map(Hex).collect();
        if let Some(error) = error {
            (self.outcome, self.culprits) = (Some(error.code()), error.culprits.clone());
        }
        self
    }

    fn for_identity(identity: &Identity) -> Self {
        Self { client: identity.name.clone(), certificate: Hex(identity.pin), ..Self::default() }
    }
}

fn truncate_text(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into()
}

fn serialize_outcome<S: Serializer>(
    code: &Option<ErrorCode>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match code {
        Some(code) => serializer.collect_str(code),
        None => serializer.serialize_str("ok"),
    }
}
