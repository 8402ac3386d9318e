//! The errors of a channel's calls, by what the node must do.

use crate::StorageError;

/// The result of a channel's call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// No error loses the signature of an unrevoked commitment.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Fail the channel, as the BOLT requires.
    #[error("the counterparty's partial signature is invalid")]
    InvalidSignature,
    /// Disconnect from the peer, and call [`reestablish`](crate::ChannelSigner::reestablish) at the
    /// next connection.
    #[error("the announced nonce cannot sign, so reconnect to the peer: {0}")]
    ReconnectRequired(String),
    /// nestsig refused the call, or had no result within the `retry_timeout`. Repeat the call
    /// later, or reconnect.
    #[error(transparent)]
    Service(#[from] nestsig_client::Error),
    /// A parameter is invalid, or the call is out of order.
    #[error("{0}")]
    InvalidCall(String),
    /// Repeat the call once the storage works.
    #[error("channel storage: {0}")]
    Storage(StorageError),
}

impl From<nestsig_bolt::InvalidDescription> for Error {
    fn from(error: nestsig_bolt::InvalidDescription) -> Self {
        Self::InvalidCall(error.to_string())
    }
}

/// Returns [`Error::InvalidCall`] with a formatted message unless the condition holds.
macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Error::InvalidCall(format!($($message)+)));
        }
    };
}

pub(crate) use ensure_valid;
