//! The crate's error type.

/// A result with this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

/// Why a node or its process could not start.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    #[error(transparent)]
    Tls(#[from] nestsig_tls::Error),
    #[error("cannot {operation}: {reason}")]
    System { operation: String, reason: std::io::Error },
    #[error("{variable}: expected {expected}, got {actual:?}")]
    Environment { variable: &'static str, expected: &'static str, actual: String },
}

/// Returns a conversion from an operating system error that names the failed `operation`.
pub(crate) fn describe_failure<E: Into<std::io::Error>>(
    operation: impl Into<String>,
) -> impl FnOnce(E) -> Error {
    move |reason| Error::System { operation: operation.into(), reason: reason.into() }
}
