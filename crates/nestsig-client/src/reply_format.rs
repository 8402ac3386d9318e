//! Checks that a reply has the type and the fields that its request calls for.
//!
//! Invariant: with `verifies_replies`, every reply passes this check before any caller sees it,
//! with or without pins.

use crate::verification::create_invalid_reply_error;
use crate::{Request, Response, Session};

pub(crate) const TYPE_MISMATCH: &str = "its type does not match the call";

/// Returns `response`, or `outcome_unknown` if it cannot be the answer to `request`.
pub(crate) fn enforce_format(request: &Request, mut response: Response) -> Response {
    if let (Request::Sign(_), Response::Session(session)) = (request, &mut response) {
        // Without a counterparty, nothing verifies these fields.
        (session.public_nonce, session.partial_signature) = (None, None);
    }
    match check_format(request, &response) {
        Ok(()) => response,
        Err(cause) => Response::Error(create_invalid_reply_error(cause)),
    }
}

fn check_format(request: &Request, response: &Response) -> Result<(), String> {
    match (request, response) {
        (Request::GetKey(_), Response::Key(key)) => {
            check_length("public_key", 32, &key.public_key)?;
            check_length("plain_public_key", 33, &key.plain_public_key)
        }
        (Request::GetFundingKey(_), Response::FundingKey(key)) => {
            check_length("funding_key", 33, &key.funding_key)
        }
        (Request::Sign(_), Response::Session(session)) => check_session(session, false),
        (Request::SignWithCounterparty(_), Response::Session(session)) => {
            check_session(session, true)
        }
        (Request::GetSession(_), Response::Session(session)) => {
            check_session(session, session.partial_signature.is_some())
        }
        (Request::EraseSession(_), Response::Erasure(erasure)) => {
            erasure.erased.then_some(()).ok_or_else(|| "erased: expected true, got false".into())
        }
        (Request::ReserveNonce(_), Response::Reservation(reservation)) => {
            check_length("funding_key", 33, &reservation.funding_key)?;
            check_length("public_nonce", 66, &reservation.public_nonce)
        }
        (Request::GetNonce(_) | Request::ReleaseNonce(_), Response::NonceStatus(status)) => {
            if status.tree.is_some() || !status.funding_key.is_empty() {
                check_length("funding_key", 33, &status.funding_key)?;
            }
            check_length("public_nonce", 66, &status.public_nonce)
        }
        (Request::GetNonceEpoch(_), Response::NonceEpoch(_))
        | (Request::ListNonces(_), Response::NoncePage(_))
        | (Request::ListSessions(_), Response::SessionPage(_))
        | (Request::ExplainSession(_), Response::SessionDetails(_))
        | (Request::GetStatus(_), Response::CoordinatorStatus(_))
        | (_, Response::Error(_)) => Ok(()),
        _ => Err(TYPE_MISMATCH.into()),
    }
}

fn check_session(session: &Session, has_counterparty: bool) -> Result<(), String> {
    let (nonce_length, partial_length) = if has_counterparty { (66, 32) } else { (0, 0) };
    check_length("public_key", 32, &session.public_key)?;
    check_length("public_nonce", nonce_length, session.public_nonce())?;
    check_length("partial_signature", partial_length, session.partial_signature())?;
    if has_counterparty && session.signature.is_none() {
        return Ok(());
    }
    check_length("signature", 64, session.signature())
}

fn check_length(field: &str, expected: usize, value: &[u8]) -> Result<(), String> {
    match value.len() {
        actual if actual == expected => Ok(()),
        0 => Err(format!("missing field `{field}`")),
        actual => Err(format!("{field}: expected {expected} bytes, got {actual}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Bytes, Erasure, ErrorCode, FundingKey, Key, NonceStatus, Reservation};

    /// Returns one reply of each form. `create_field` maps a field's length to its value.
    fn list_replies(create_field: fn(usize) -> Bytes) -> [(&'static str, Response); 9] {
        let [public_key, funding_key, signature, public_nonce] = [32, 33, 64, 66].map(create_field);
        let key = Key { public_key: public_key.clone(), plain_public_key: funding_key.clone() };
        let session = Session { public_key, signature: Some(signature), ..Session::default() };
        let partial_session = Session {
            signature: None,
            public_nonce: Some(public_nonce.clone()),
            partial_signature: Some(create_field(32)),
            ..session.clone()
        };
        let status = NonceStatus {
            funding_key: funding_key.clone(),
            public_nonce: public_nonce.clone(),
            ..NonceStatus::default()
        };
        [
            ("key", Response::Key(key)),
            ("funding_key", Response::FundingKey(FundingKey { funding_key: funding_key.clone() })),
            ("session", Response::Session(session)),
            ("partial_session", Response::Session(partial_session)),
            ("erasure", Response::Erasure(Erasure { erased: !funding_key.is_empty() })),
            ("reservation", Response::Reservation(Reservation { funding_key, public_nonce })),
            ("nonce_status", Response::NonceStatus(status)),
            ("epoch", Response::NonceEpoch(Default::default())),
            ("status", Response::CoordinatorStatus(Default::default())),
        ]
    }

    fn list_accepted(request: &Request, create_field: fn(usize) -> Bytes) -> Vec<&'static str> {
        let replies = list_replies(create_field).into_iter();
        let names = replies.filter_map(|(name, reply)| match enforce_format(request, reply) {
            Response::Error(error) if error.code() == ErrorCode::OutcomeUnknown => None,
            _ => Some(name),
        });
        names.collect()
    }

    #[test]
    fn each_call_accepts_only_its_own_complete_reply() {
        let cases: [(Request, &[&str]); 11] = [
            (Request::GetKey(Default::default()), &["key"]),
            (Request::GetFundingKey(Default::default()), &["funding_key"]),
            (Request::Sign(Default::default()), &["session"]),
            (Request::SignWithCounterparty(Default::default()), &["partial_session"]),
            (Request::GetSession(Default::default()), &["session", "partial_session"]),
            (Request::EraseSession(Default::default()), &["erasure"]),
            (Request::ReserveNonce(Default::default()), &["reservation"]),
            (Request::GetNonce(Default::default()), &["nonce_status"]),
            (Request::ReleaseNonce(Default::default()), &["nonce_status"]),
            (Request::GetNonceEpoch(Default::default()), &["epoch"]),
            (Request::GetStatus(Default::default()), &["status"]),
        ];
        for (request, expected) in cases {
            assert_eq!(list_accepted(&request, |length| vec![2; length].into()), expected);
            let accepts_empty_reply = !list_accepted(&request, |_| Bytes::new()).is_empty();
            assert_eq!(
                accepts_empty_reply,
                matches!(expected, ["epoch" | "status"]),
                "{request:?}"
            );
        }
    }
}
