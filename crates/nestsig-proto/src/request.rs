//! The fields that several kinds of call have in common.

use crate::v1::call::Request;
use crate::v1::{Error, ErrorCode, SessionDetails, Taproot};

impl Taproot {
    /// Returns the Merkle root, or `None` for BIP-86. Fails if its length is wrong.
    pub fn parse_merkle_root(&self) -> Result<Option<[u8; 32]>, Error> {
        self.merkle_root.as_deref().map(TryInto::try_into).transpose().map_err(|_| {
            let length = self.merkle_root().len();
            let message = format!("taproot.merkle_root: expected 32 bytes, got {length}");
            Error::new(ErrorCode::InvalidRequest, message)
        })
    }
}

impl From<Box<SessionDetails>> for SessionDetails {
    fn from(details: Box<SessionDetails>) -> Self {
        *details
    }
}

impl Request {
    /// Returns the tree that the call names.
    pub fn get_tree(&self) -> Option<&str> {
        match self {
            Self::GetKey(request) => Some(&request.tree),
            Self::GetFundingKey(request) => Some(&request.tree),
            Self::Sign(request) => Some(&request.tree),
            Self::SignWithCounterparty(request) => Some(&request.tree),
            Self::ReserveNonce(request) => Some(&request.tree),
            Self::ListNonces(request) => Some(&request.tree),
            Self::GetNonceEpoch(request) => Some(&request.tree),
            Self::ListSessions(request) => Some(&request.tree),
            Self::GetSession(_)
            | Self::ExplainSession(_)
            | Self::EraseSession(_)
            | Self::GetNonce(_)
            | Self::ReleaseNonce(_)
            | Self::GetStatus(_) => None,
        }
    }

    /// Returns the channel that the call names.
    pub fn get_channel(&self) -> Option<u32> {
        match self {
            Self::GetKey(request) => request.channel,
            Self::GetFundingKey(request) => request.channel,
            Self::Sign(request) => request.channel,
            Self::SignWithCounterparty(request) => request.channel,
            Self::ReserveNonce(request) => request.channel,
            Self::ListSessions(request) => request.channel,
            _ => None,
        }
    }

    /// Returns the session ID that the call names.
    pub fn get_session_id(&self) -> Option<&str> {
        match self {
            Self::Sign(request) => Some(&request.session_id),
            Self::SignWithCounterparty(request) => Some(&request.session_id),
            Self::ExplainSession(request) => Some(&request.session_id),
            Self::GetSession(request) | Self::EraseSession(request) => Some(&request.session_id),
            _ => None,
        }
    }

    /// Returns the nonce ID that the call names.
    pub fn get_nonce_id(&self) -> Option<&str> {
        match self {
            Self::SignWithCounterparty(request) => request.nonce_id.as_deref(),
            Self::ReserveNonce(request) => Some(&request.nonce_id),
            Self::GetNonce(request) | Self::ReleaseNonce(request) => Some(&request.nonce_id),
            _ => None,
        }
    }
}
