//! Converts between the schema's messages and the signer's types.

use nestsig_channel::{
    Error, FundingId, LocalNonces, NewFunding, PartialSignature, PublicNonce, SigningRequest,
    SigningResult,
};
use tonic::Status;

use crate::v1;

/// gRPC's libraries never generate the first three codes, so only a real verdict fails a channel.
pub(crate) fn convert_error(error: Error) -> Status {
    let create_status = match error {
        Error::InvalidSignature => Status::failed_precondition,
        Error::ReconnectRequired(_) => Status::aborted,
        Error::InvalidCall(_) => Status::invalid_argument,
        Error::Service(_) => Status::unavailable,
        Error::Storage(_) => Status::internal,
    };
    create_status(error.to_string())
}

pub(crate) fn require_field<T>(name: &str, value: Option<T>) -> Result<T, Status> {
    value.ok_or_else(|| Status::invalid_argument(format!("missing field `{name}`")))
}

pub(crate) fn parse_bytes<const N: usize>(name: &str, bytes: &[u8]) -> Result<[u8; N], Status> {
    bytes.try_into().map_err(|_| {
        Status::invalid_argument(format!("{name}: expected {N} bytes, got {}", bytes.len()))
    })
}

pub(crate) fn parse_fundings(fundings: Vec<v1::FundingId>) -> Vec<FundingId> {
    fundings.into_iter().map(Into::into).collect()
}

impl From<v1::FundingId> for FundingId {
    fn from(v1::FundingId { channel, sequence }: v1::FundingId) -> Self {
        Self { channel, sequence }
    }
}

impl From<FundingId> for v1::FundingId {
    fn from(FundingId { channel, sequence }: FundingId) -> Self {
        Self { channel, sequence }
    }
}

impl TryFrom<v1::SigningRequest> for SigningRequest {
    type Error = Status;

    fn try_from(request: v1::SigningRequest) -> Result<Self, Status> {
        let signature = (request.counterparty_signature)
            .map(|bytes| parse_bytes("counterparty_signature", &bytes));
        Ok(Self {
            funding: require_field("funding", request.funding)?.into(),
            sighash: parse_bytes("sighash", &request.sighash)?,
            counterparty_nonce: PublicNonce(parse_bytes(
                "counterparty_nonce",
                &request.counterparty_nonce,
            )?),
            counterparty_signature: signature.transpose()?.map(PartialSignature),
            policy_data: request.policy_data,
            description: request.description.map(Box::new),
        })
    }
}

impl From<SigningResult> for v1::SigningResult {
    fn from(result: SigningResult) -> Self {
        Self {
            partial_signature: result.partial_signature.0.into(),
            nonce: result.nonce.0.into(),
            signature: result.signature.map(Into::into),
        }
    }
}

impl From<NewFunding> for v1::NewFunding {
    fn from(new: NewFunding) -> Self {
        Self {
            id: Some(new.id.into()),
            funding_key: new.funding_key.into(),
            nonce: new.nonce.0.into(),
            next_nonce: new.next_nonce.map(|nonce| nonce.0.into()),
        }
    }
}

impl From<Vec<LocalNonces>> for v1::NextLocalNonces {
    fn from(entries: Vec<LocalNonces>) -> Self {
        let entries = entries.into_iter().map(|entry| v1::LocalNonces {
            funding: Some(entry.funding.into()),
            next_nonce: entry.next_nonce.0.into(),
            current_nonce: entry.current_nonce.map(|nonce| nonce.0.into()),
        });
        Self { entries: entries.collect() }
    }
}
