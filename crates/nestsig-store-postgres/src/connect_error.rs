//! Errors that make a PostgreSQL connection unusable.

use std::error::Error;
use std::time::Duration;

use nestsig_store::StoreError;
use tokio_postgres::error::Severity;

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
    #[error("the PostgreSQL server is in recovery, expected a primary")]
    InRecovery,
    #[error("the store uses another PostgreSQL server")]
    OtherServer,
    #[error(
        "PostgreSQL table nestsig_schema has version {actual} of an earlier release, expected {expected}; \
         stop every coordinator and run `nestsig store upgrade`"
    )]
    EarlierVersion { expected: i32, actual: i32 },
    #[error(
        "a coordinator of an earlier release is connected to the PostgreSQL store; stop it first"
    )]
    EarlierCoordinator,
    #[error(
        "the PostgreSQL role cannot delete old links; run `GRANT DELETE ON nestsig_records TO ROLE` first"
    )]
    MissingDeletePrivilege,
    #[error(
        "the PostgreSQL database holds an unfinished restore, which lacks records of its backup; \
         repeat `nestsig store restore`"
    )]
    IncompleteRestore,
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
    /// The server rejected a statement, and kept the session.
    #[error("PostgreSQL: {0}")]
    Statement(String),
}

impl From<tokio_postgres::Error> for ConnectError {
    fn from(error: tokio_postgres::Error) -> Self {
        match (error.as_db_error(), error.source()) {
            (Some(error), _) => {
                // The DETAIL field is omitted because it can quote an unrecorded signature.
                let message = format!("{} (SQLSTATE {})", error.message(), error.code().code());
                match error.parsed_severity() {
                    Some(Severity::Error) => Self::Statement(message),
                    _ => Self::Server(message),
                }
            }
            (None, Some(source)) => Self::Server(format!("{error}: {source}")),
            (None, None) => Self::Server(error.to_string()),
        }
    }
}

impl From<ConnectError> for StoreError {
    fn from(error: ConnectError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
