//! Converts a Python method's arguments to a request.

use std::ops::RangeInclusive;

use nestsig_client::{
    Bytes, CounterpartySignRequest, ExplainSessionRequest, GetFundingKeyRequest, GetKeyRequest,
    GetNonceEpochRequest, GetStatusRequest, ListSessionsRequest, NonceRequest, Request,
    ReserveNonceRequest, SessionRequest, SignRequest, Taproot,
};
use nestsig_proto::limits::{MAX_TIMEOUT_MS, MAX_WAIT_MS, MIN_TIMEOUT_MS};
use pyo3::buffer::PyBuffer;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;

pyo3::create_exception!(nestsig._native, RangeError, PyValueError, "An integer is out of range.");

pub(crate) fn parse_request(method: &str, fields: &Bound<'_, PyDict>) -> PyResult<Request> {
    let fields = Fields(fields);
    let get_text = |name| fields.require(name, "str", |value| value.extract::<String>().ok());
    let get_bytes = |name| fields.require(name, "bytes", parse_bytes);
    let find_bytes = |name| fields.find(name, "bytes", parse_bytes);
    let channel = fields.find_integer("channel", 0..=i32::MAX as u32)?;
    let timeout_ms = fields.find_integer("timeout_ms", MIN_TIMEOUT_MS..=MAX_TIMEOUT_MS)?;
    let taproot = fields.find("taproot", r#""bip86" or bytes"#, parse_taproot)?;
    let get_session = || {
        get_text("session_id").map(|session_id| SessionRequest {
            session_id,
            timeout_ms,
            ..Default::default()
        })
    };
    let get_nonce = || get_text("nonce_id").map(|nonce_id| NonceRequest { nonce_id, timeout_ms });
    Ok(match method {
        "get_key" => Request::GetKey(GetKeyRequest { tree: get_text("tree")?, channel, taproot }),
        "get_funding_key" => Request::GetFundingKey(GetFundingKeyRequest {
            tree: get_text("tree")?,
            channel: Some(channel.ok_or_else(|| RangeError::new_err("missing field `channel`"))?),
        }),
        "sign" => Request::Sign(SignRequest {
            session_id: get_text("session_id")?,
            tree: get_text("tree")?,
            message: get_bytes("message")?,
            expected_public_key: find_bytes("expected_public_key")?,
            policy_data: find_bytes("policy_data")?,
            channel,
            taproot,
            timeout_ms,
        }),
        "sign_with_counterparty" => Request::SignWithCounterparty(CounterpartySignRequest {
            session_id: get_text("session_id")?,
            tree: get_text("tree")?,
            message: get_bytes("message")?,
            counterparty_key: get_bytes("counterparty_key")?,
            counterparty_nonce: get_bytes("counterparty_nonce")?,
            nonce_id: fields.find("nonce_id", "str", |value| value.extract().ok())?,
            counterparty_partial_signature: find_bytes("counterparty_partial_signature")?,
            expected_public_key: find_bytes("expected_public_key")?,
            policy_data: find_bytes("policy_data")?,
            channel,
            taproot,
            timeout_ms,
        }),
        "get_session" => Request::GetSession(get_session()?),
        "list_sessions" => Request::ListSessions(ListSessionsRequest {
            tree: get_text("tree")?,
            since_ms: fields.find("since_ms", "int", |value| value.extract().ok())?,
            page_size: fields.find_integer("page_size", 1..=nestsig_client::MAX_PAGE_SIZE)?,
            page_token: fields.find("page_token", "str", |value| value.extract().ok())?,
            channel,
            timeout_ms,
        }),
        "explain_session" => Request::ExplainSession(ExplainSessionRequest {
            session_id: get_text("session_id")?,
            timeout_ms,
        }),
        "erase_session" => Request::EraseSession(get_session()?),
        "reserve_nonce" => {
            let (nonce_id, tree) = (get_text("nonce_id")?, get_text("tree")?);
            Request::ReserveNonce(ReserveNonceRequest { nonce_id, tree, channel, timeout_ms })
        }
        "get_nonce" => Request::GetNonce(get_nonce()?),
        "release_nonce" => Request::ReleaseNonce(get_nonce()?),
        "get_nonce_epoch" => Request::GetNonceEpoch(GetNonceEpochRequest {
            tree: get_text("tree")?,
            known_epoch: find_bytes("known_epoch")?,
            wait_ms: fields.find_integer("wait_ms", 0..=MAX_WAIT_MS)?,
        }),
        "get_status" => Request::GetStatus(GetStatusRequest {}),
        _ => return Err(PyValueError::new_err(format!("unknown method {method:?}"))),
    })
}

/// A missing field and `None` are the same.
struct Fields<'a, 'py>(&'a Bound<'py, PyDict>);

type Parser<T> = fn(&Bound<'_, PyAny>) -> Option<T>;

impl<'py> Fields<'_, 'py> {
    fn find<T>(&self, name: &str, expected: &str, parse: Parser<T>) -> PyResult<Option<T>> {
        let Some(value) = self.find_value(name)? else { return Ok(None) };
        match parse(&value) {
            None => Err(create_type_error(name, expected, value.get_type().name()?)),
            parsed => Ok(parsed),
        }
    }

    fn require<T>(&self, name: &str, expected: &str, parse: Parser<T>) -> PyResult<T> {
        self.find(name, expected, parse)?.ok_or_else(|| create_type_error(name, expected, "None"))
    }

    /// Checked here, because such a value may be impossible to encode or to send in time.
    fn find_integer(&self, name: &str, range: RangeInclusive<u32>) -> PyResult<Option<u32>> {
        let Some(value) = self.find_value(name)? else { return Ok(None) };
        value.extract().ok().filter(|integer| range.contains(integer)).map(Some).ok_or_else(|| {
            let (minimum, maximum) = (range.start(), range.end());
            RangeError::new_err(format!("{name}: expected {minimum} to {maximum}, got {value:?}"))
        })
    }

    fn find_value(&self, name: &str) -> PyResult<Option<Bound<'py, PyAny>>> {
        Ok(self.0.get_item(name)?.filter(|value| !value.is_none()))
    }
}

fn create_type_error(name: &str, expected: &str, actual: impl std::fmt::Display) -> PyErr {
    PyTypeError::new_err(format!("{name}: expected {expected}, got {actual}"))
}

fn parse_bytes(value: &Bound<'_, PyAny>) -> Option<Bytes> {
    Some(PyBuffer::<u8>::get(value).ok()?.to_vec(value.py()).ok()?.into())
}

fn parse_taproot(value: &Bound<'_, PyAny>) -> Option<Taproot> {
    match value.extract::<&str>() {
        Ok(text) => (text == "bip86").then_some(Taproot::BIP86),
        Err(_) => Some(Taproot { merkle_root: Some(parse_bytes(value)?) }),
    }
}
