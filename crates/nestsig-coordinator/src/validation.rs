//! Checks the parameters of calls.

use std::time::Duration;

use nestsig_musig::KeySelector;
use nestsig_records::call::{Call, CallError, ErrorCode, MAX_TIMEOUT, MIN_TIMEOUT, SignCall};
use nestsig_wire::{MAX_MESSAGE_BYTES, MAX_POLICY_DATA_BYTES};

const MAX_ID_LENGTH: usize = 128;

pub(crate) fn validate_call(call: &Call, timeout: Duration) -> Result<(), CallError> {
    require_valid((MIN_TIMEOUT..=MAX_TIMEOUT).contains(&timeout), || {
        let [actual, minimum, maximum] =
            [timeout, MIN_TIMEOUT, MAX_TIMEOUT].map(|value| value.as_millis());
        format!("timeout_ms is {actual}, expected {minimum} to {maximum}")
    })?;
    match call {
        Call::Sign(call) | Call::LookUpRequest(call) => validate_sign_call(call),
        Call::GetSession { session_id }
        | Call::ExplainSession { session_id }
        | Call::EraseSession { session_id } => validate_id("session ID", session_id),
        Call::ReserveNonce { nonce_id, channel, .. } => {
            KeySelector { channel: Some(*channel), ..KeySelector::default() }.validate()?;
            validate_id("nonce ID", nonce_id)
        }
        Call::GetNonce { nonce_id } | Call::ReleaseNonce { nonce_id } => {
            validate_id("nonce ID", nonce_id)
        }
        Call::GetKey { .. }
        | Call::GetFundingKey { .. }
        | Call::ListNonces { .. }
        | Call::GetNonceEpoch { .. }
        | Call::GetStatus => Ok(()),
    }
}

fn validate_sign_call(call: &SignCall) -> Result<(), CallError> {
    validate_id("session ID", &call.session_id)?;
    call.selector.validate()?;
    for (name, bytes, limit) in [
        ("message", &call.message, MAX_MESSAGE_BYTES),
        ("policy_data", &call.policy_data, MAX_POLICY_DATA_BYTES),
    ] {
        require_valid(bytes.len() <= limit, || {
            format!("{name} has {} bytes, expected at most {limit}", bytes.len())
        })?;
    }
    let needs_counterparty =
        call.nonce_id.is_some() || call.counterparty_partial_signature.is_some();
    require_valid(call.selector.counterparty.is_some() || !needs_counterparty, || {
        "nonce_id and counterparty_partial_signature require a counterparty".into()
    })?;
    call.nonce_id.iter().try_for_each(|nonce_id| validate_id("nonce_id", nonce_id))
}

fn validate_id(name: &str, id: &str) -> Result<(), CallError> {
    let is_allowed =
        |byte: u8| byte.is_ascii_alphanumeric() | matches!(byte, b'.' | b'_' | b':' | b'-');
    // `all` would mispredict a branch for every other digit of a random ID.
    require_valid(id.bytes().fold(true, |is_valid, byte| is_valid & is_allowed(byte)), || {
        let invalid = id.chars().find(|character| !u8::try_from(*character).is_ok_and(is_allowed));
        format!(
            "{name} contains {:?}, expected only A-Z a-z 0-9 . _ : -",
            invalid.unwrap_or_default()
        )
    })?;
    require_valid((1..=MAX_ID_LENGTH).contains(&id.len()), || {
        format!("{name} has {} characters, expected 1 to {MAX_ID_LENGTH}", id.len())
    })
}

/// Rejects the call as invalid unless `condition` holds.
pub(crate) fn require_valid(
    condition: bool,
    format_message: impl FnOnce() -> String,
) -> Result<(), CallError> {
    if condition {
        Ok(())
    } else {
        Err(CallError::new(ErrorCode::InvalidRequest, format_message()))
    }
}
