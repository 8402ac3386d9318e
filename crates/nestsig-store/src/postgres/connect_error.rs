//! Errors that make a PostgreSQL connection unusable.

use std::error::Error;
use std::time::Duration;

use crate::StoreError;

/// The reason why a PostgreSQL connection cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum ConnectError {
    #[error("invalid PostgreSQL store configuration: {0}")]
    InvalidConfig(String),
    #[error(
        "PostgreSQL could lose acknowledged records: {setting} is {actual}, expected {expected}"
    )]
    UnsafeSetting { setting: &'static str, expected: &'static str, actual: String },
    #[error(
        "the PostgreSQL database has no table nestsig_schema; check the URL, or restore the database; \
         only for a new, empty store, run `nestsig store init`"
    )]
    Missing,
    #[error(
        "two PostgreSQL servers could commit after a promotion: synchronous_standby_names is \
         {setting:?}, and {cause}; make it name and wait for every standby, or set \
         store.failover_is_fenced = true if the primary is always stopped before a promotion"
    )]
    UnfencedFailover { setting: String, cause: String },
    #[error(
        "the PostgreSQL server lacks the acknowledged write of key \"{key}\", so it is a lagging \
         standby or an older copy; make a current server the primary, or run `nestsig store recover \
         --accept-data-loss` and restart every coordinator"
    )]
    LostWrite { key: String },
    #[error(
        "two servers behind the PostgreSQL URL accept writes, expected one; stop the former primary"
    )]
    TwoPrimaries,
    #[error("the PostgreSQL database already holds a record store")]
    AlreadyExists,
    #[error("PostgreSQL table nestsig_schema has version {actual}, expected {expected}")]
    UnsupportedVersion { expected: i32, actual: i32 },
    #[error("PostgreSQL did not respond within {0:?}")]
    Timeout(Duration),
    #[error("{}", .0.join("; "))]
    Unreachable(Vec<String>),
    #[error("PostgreSQL: {0}")]
    Server(String),
}

impl From<tokio_postgres::Error> for ConnectError {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Server(match (error.as_db_error(), error.source()) {
            // The DETAIL field is omitted because it can quote an unrecorded signature.
            (Some(error), _) => format!("{} (SQLSTATE {})", error.message(), error.code().code()),
            (None, Some(source)) => format!("{error}: {source}"),
            (None, None) => error.to_string(),
        })
    }
}

impl From<ConnectError> for StoreError {
    fn from(error: ConnectError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
