//! The crate's error type.

use std::path::PathBuf;

/// A result with this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

/// Why credentials could not be loaded or a connection could not be established.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    #[error("{}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("invalid certificate: {0}")]
    InvalidCertificate(#[from] webpki::Error),
    #[error("expected exactly 1 DNS name of the form NAME.nestsig.internal, found {actual}")]
    IdentityCount { actual: usize },
    #[error("expected a certificate for `{expected}`, got one for `{actual}`")]
    NameMismatch { expected: String, actual: String },
    #[error("expected a certificate with public key pin {expected}, got {actual}")]
    PinMismatch { expected: String, actual: String },
    #[error("`{0}` is not a valid TLS server name")]
    InvalidServerName(String),
    #[error("cannot listen on {address}: {reason}")]
    Bind { address: std::net::SocketAddr, reason: std::io::Error },
    #[error("no TLS handshake within {:?}", crate::HANDSHAKE_TIMEOUT)]
    HandshakeTimeout,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
