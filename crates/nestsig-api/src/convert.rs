//! Conversions between the API's messages and the coordinator's calls and answers.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use nestsig_musig::{Counterparty, KeySelector, PartialSignature, PublicKey, PublicNonce, Taproot};
use nestsig_proto::limits::{DEFAULT_TIMEOUT_MS, MIN_TIMEOUT_MS};
use nestsig_proto::v1;
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_records::call::{
    Answer, Call, CallError, ChildStatus, Culprit, DEFAULT_TIMEOUT, ErrorCode, MIN_TIMEOUT,
    ReservationState, SignCall, TreeStatus,
};

const _: () = assert!(DEFAULT_TIMEOUT.as_millis() == DEFAULT_TIMEOUT_MS as u128);
const _: () = assert!(MIN_TIMEOUT.as_millis() == MIN_TIMEOUT_MS as u128);

type Result<T> = std::result::Result<T, v1::Error>;

pub(crate) fn create_invalid_request_error(message: impl Into<String>) -> v1::Error {
    v1::Error::new(v1::ErrorCode::InvalidRequest, message)
}

/// Returns the call and its timeout. The coordinator checks IDs, names and ranges.
pub(crate) fn parse_request(request: Request) -> Result<(Call, Duration)> {
    let (timeout_ms, call) = match request {
        Request::GetKey(v1::GetKeyRequest { tree, channel, taproot }) => {
            (None, Call::GetKey { tree, selector: parse_selector(channel, taproot)? })
        }
        Request::GetFundingKey(v1::GetFundingKeyRequest { tree, channel }) => {
            (None, Call::GetFundingKey { tree, channel: require_field("channel", channel)? })
        }
        Request::Sign(request) => (request.timeout_ms, Call::Sign(parse_sign(request)?)),
        Request::SignWithCounterparty(request) => {
            (request.timeout_ms, Call::Sign(parse_counterparty_sign(request)?))
        }
        Request::GetSession(request) => (request.timeout_ms, parse_lookup(request)?),
        Request::EraseSession(request)
            if request.sign.is_some() || request.sign_with_counterparty.is_some() =>
        {
            let message = "an erasure has neither `sign` nor `sign_with_counterparty`";
            return Err(create_invalid_request_error(message));
        }
        Request::EraseSession(request) => {
            (request.timeout_ms, Call::EraseSession { session_id: request.session_id })
        }
        Request::ReserveNonce(v1::ReserveNonceRequest { nonce_id, tree, channel, timeout_ms }) => {
            let channel = require_field("channel", channel)?;
            (timeout_ms, Call::ReserveNonce { nonce_id, tree, channel })
        }
        Request::GetNonce(request) => {
            (request.timeout_ms, Call::GetNonce { nonce_id: request.nonce_id })
        }
        Request::ReleaseNonce(request) => {
            (request.timeout_ms, Call::ReleaseNonce { nonce_id: request.nonce_id })
        }
        Request::ListNonces(v1::ListNoncesRequest { tree, page_token, timeout_ms }) => {
            let page_token =
                page_token.map(|token| parse_array("page_token", &token)).transpose()?;
            (timeout_ms, Call::ListNonces { tree, page_token: page_token.unwrap_or_default() })
        }
        Request::GetNonceEpoch(request) => (None, Call::GetNonceEpoch { tree: request.tree }),
        Request::ExplainSession(v1::ExplainSessionRequest { session_id, timeout_ms }) => {
            (timeout_ms, Call::ExplainSession { session_id })
        }
        Request::ListSessions(_) => {
            return Err(create_invalid_request_error(
                "a listing does not run on the coordinator's thread",
            ));
        }
        Request::GetStatus(_) => (None, Call::GetStatus),
    };
    Ok((call, Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS).into())))
}

fn parse_lookup(request: v1::SessionRequest) -> Result<Call> {
    let v1::SessionRequest { session_id, sign, sign_with_counterparty, .. } = request;
    let call = match (sign, sign_with_counterparty) {
        (None, None) => return Ok(Call::GetSession { session_id }),
        (Some(request), None) => parse_sign(*request)?,
        (None, Some(request)) => parse_counterparty_sign(*request)?,
        (Some(_), Some(_)) => {
            let message = "expected `sign` or `sign_with_counterparty`, got both";
            return Err(create_invalid_request_error(message));
        }
    };
    Ok(Call::LookUpRequest(SignCall { session_id, ..call }))
}

fn parse_sign(request: v1::SignRequest) -> Result<SignCall> {
    Ok(SignCall {
        session_id: request.session_id,
        tree: request.tree,
        selector: parse_selector(request.channel, request.taproot)?,
        // A slice would keep the whole batch in memory.
        message: copy_bytes(request.message),
        policy_data: request.policy_data.map(copy_bytes).unwrap_or_default(),
        expected_public_key: (request.expected_public_key.as_deref())
            .map(|key| parse_array("expected_public_key", key))
            .transpose()?,
        nonce_id: None,
        counterparty_partial_signature: None,
    })
}

fn parse_counterparty_sign(request: v1::CounterpartySignRequest) -> Result<SignCall> {
    let mut call = parse_sign(v1::SignRequest {
        session_id: request.session_id,
        tree: request.tree,
        message: request.message,
        channel: Some(require_field("channel", request.channel)?),
        taproot: Some(require_field("taproot", request.taproot)?),
        expected_public_key: request.expected_public_key,
        timeout_ms: request.timeout_ms,
        policy_data: request.policy_data,
    })?;
    call.selector.counterparty = Some(Counterparty {
        key: parse_value("counterparty_key", &request.counterparty_key, PublicKey::from_bytes)?,
        nonce: parse_value(
            "counterparty_nonce",
            &request.counterparty_nonce,
            PublicNonce::from_bytes,
        )?,
    });
    call.nonce_id = request.nonce_id;
    call.counterparty_partial_signature = (request.counterparty_partial_signature.as_deref())
        .map(|bytes| {
            PartialSignature::from_bytes(&parse_array("counterparty_partial_signature", bytes)?)
                .map_err(|_| convert_error(CallError::blame_counterparty()))
        })
        .transpose()?;
    Ok(call)
}

fn parse_selector(channel: Option<u32>, taproot: Option<v1::Taproot>) -> Result<KeySelector> {
    let merkle_root = taproot.as_ref().map(v1::Taproot::parse_merkle_root).transpose()?;
    let taproot = merkle_root.map(|root| root.map_or(Taproot::Bip86, Taproot::MerkleRoot));
    Ok(KeySelector { channel, taproot, counterparty: None })
}

fn require_field<T>(field: &str, value: Option<T>) -> Result<T> {
    value.ok_or_else(|| create_invalid_request_error(format!("missing field `{field}`")))
}

fn parse_array<const N: usize>(field: &str, bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| {
        create_invalid_request_error(format!("{field}: expected {N} bytes, got {}", bytes.len()))
    })
}

fn parse_value<const N: usize, T, E: Display>(
    field: &str,
    bytes: &[u8],
    parse: fn(&[u8; N]) -> std::result::Result<T, E>,
) -> Result<T> {
    parse(&parse_array(field, bytes)?)
        .map_err(|error| create_invalid_request_error(format!("{field}: {error}")))
}

pub(crate) fn convert_result(result: std::result::Result<Answer, CallError>) -> Response {
    result.map_or_else(|error| Response::Error(convert_error(error)), convert_answer)
}

fn convert_answer(answer: Answer) -> Response {
    match answer {
        Answer::Key(key) => Response::Key(v1::Key {
            public_key: copy_bytes(key.to_x_only_bytes()),
            plain_public_key: copy_bytes(key.to_bytes()),
        }),
        Answer::Session(session) => Response::Session(v1::Session {
            signature: session.signature.map(copy_bytes),
            public_key: copy_bytes(session.public_key),
            public_nonce: session.partial.map(|(nonce, _)| copy_bytes(nonce)),
            partial_signature: session.partial.map(|(_, signature)| copy_bytes(signature)),
        }),
        Answer::Explanation(session) => {
            Response::SessionDetails(crate::history::convert_details(session.0, session.1).into())
        }
        Answer::Erased => Response::Erasure(v1::Erasure { erased: true }),
        Answer::Reservation(reservation) => Response::Reservation(v1::Reservation {
            funding_key: copy_bytes(reservation.funding_key),
            public_nonce: copy_bytes(reservation.public_nonce),
        }),
        Answer::ReservationState(reservation, state, details) => {
            let (state, session_id) = match state {
                ReservationState::Live => (v1::NonceState::Live, None),
                ReservationState::Unknown => (v1::NonceState::Unknown, None),
                ReservationState::Lost => (v1::NonceState::Lost, None),
                ReservationState::Consumed(session_id) => {
                    (v1::NonceState::Consumed, Some(session_id))
                }
                ReservationState::Released => (v1::NonceState::Released, None),
            };
            Response::NonceStatus(v1::NonceStatus {
                funding_key: reservation.get_funding_key().map(copy_bytes).unwrap_or_default(),
                public_nonce: copy_bytes(reservation.public_nonce),
                state: state.into(),
                session_id,
                tree: details.tree.as_deref().map(str::to_owned),
                channel: Some(details.channel),
                at_risk: details.is_at_risk.then_some(true),
            })
        }
        Answer::NoncePage(nonce_ids, next_page_token) => Response::NoncePage(v1::NoncePage {
            nonce_ids,
            next_page_token: next_page_token.map(copy_bytes),
        }),
        Answer::NonceEpoch(epoch) => {
            Response::NonceEpoch(v1::NonceEpoch { epoch: copy_bytes(epoch) })
        }
        Answer::Status(trees) => Response::CoordinatorStatus(v1::CoordinatorStatus {
            trees: trees.into_iter().map(convert_tree).collect(),
        }),
    }
}

/// Gives the answer to [`Call::GetFundingKey`] its own message, which has no x-only key.
pub(crate) fn convert_funding_key(response: Response) -> Response {
    match response {
        Response::Key(key) => {
            Response::FundingKey(v1::FundingKey { funding_key: key.plain_public_key })
        }
        response => response,
    }
}

pub(crate) fn convert_error(error: CallError) -> v1::Error {
    let code = match error.code {
        ErrorCode::Failed => v1::ErrorCode::Failed,
        ErrorCode::NonceLost => v1::ErrorCode::NonceLost,
        ErrorCode::Erased => v1::ErrorCode::Erased,
        ErrorCode::Expired => v1::ErrorCode::Expired,
        ErrorCode::Conflict => v1::ErrorCode::Conflict,
        ErrorCode::OutcomeUnknown => v1::ErrorCode::OutcomeUnknown,
        ErrorCode::NotFound => v1::ErrorCode::NotFound,
        ErrorCode::InvalidRequest => v1::ErrorCode::InvalidRequest,
        ErrorCode::Unauthorized => v1::ErrorCode::Unauthorized,
        ErrorCode::Overloaded => v1::ErrorCode::Overloaded,
    };
    let culprits = error.culprits.into_iter().map(convert_culprit).collect();
    v1::Error { code: code.into(), message: error.message, culprits }
}

pub(crate) fn convert_culprit(Culprit { path, reason, sealed_report }: Culprit) -> v1::Culprit {
    v1::Culprit { path, reason: reason.to_string(), sealed_report }
}

fn convert_tree(tree: TreeStatus) -> v1::TreeStatus {
    v1::TreeStatus {
        name: tree.name,
        plain_public_key: copy_bytes(tree.key.to_bytes()),
        children: tree.children.into_iter().map(convert_child).collect(),
    }
}

fn convert_child(child: ChildStatus) -> v1::ChildStatus {
    let replicas = child.replicas.iter().map(|replica| v1::ReplicaStatus {
        state: replica.state.into(),
        latency_ms: replica.latency.as_micros() as f64 / 1e3,
        installation_id: replica.installation_id.map(copy_bytes),
        replicated: replica.is_replicated.then_some(true),
    });
    v1::ChildStatus {
        replicas: replicas.collect(),
        name: child.name,
        pooled_nonce_count: child.pooled_nonce_count as u64,
        fault: child.fault.map(convert_culprit),
    }
}

pub(crate) fn copy_bytes(bytes: impl AsRef<[u8]>) -> Bytes {
    Bytes::copy_from_slice(bytes.as_ref())
}
