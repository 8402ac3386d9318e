//! Errors of the replicated store.

use std::fmt::Display;

use nestsig_store::StoreError;
use serde::{Deserialize, Serialize};

pub(crate) type Result<T, E = ReplicationError> = std::result::Result<T, E>;

/// A failed operation on a replicated store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReplicationError {
    /// The request or the configuration is wrong, and repeating it does not help.
    #[error("{0}")]
    Invalid(String),
    /// A member or a quorum did not answer.
    #[error("{0}")]
    Unavailable(String),
    /// A database failed.
    #[error("{0}")]
    Storage(String),
    /// The member's directory contradicts the store. In a response, this concerns the caller.
    #[error(
        "its directory contradicts the store: {0}; move the store directory away, list every \
         member in store.members, and restart the coordinator"
    )]
    Diverged(String),
}

impl ReplicationError {
    pub(crate) fn from_unavailable(error: impl Display) -> Self {
        Self::Unavailable(error.to_string())
    }

    pub(crate) fn from_storage(error: impl Display) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<StoreError> for ReplicationError {
    fn from(error: StoreError) -> Self {
        Self::from_storage(error)
    }
}

impl From<ReplicationError> for StoreError {
    fn from(error: ReplicationError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<ReplicationError> for std::io::Error {
    fn from(error: ReplicationError) -> Self {
        Self::other(error)
    }
}
