//! The crate's error type.

use std::fmt::Display;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::Stage;

/// A result with this crate's [`Error`].
pub type Result<T> = std::result::Result<T, Error>;

/// Why credentials could not be loaded or a connection could not be established.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    #[error("{}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{}", describe_rejection(.0))]
    InvalidCertificate(webpki::Error),
    #[error("the key {pin} is revoked")]
    Revoked { pin: String },
    #[error("invalid statement of revocations: {0}")]
    InvalidStatement(&'static str),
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
    #[error("{stage} {address} failed: {reason}")]
    Connect { stage: Stage, address: String, reason: std::io::Error },
    #[error("no TLS handshake within {:?}", crate::HANDSHAKE_TIMEOUT)]
    HandshakeTimeout,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Returns whether a certificate was rejected because it leads to no trusted CA.
    pub fn is_unknown_issuer(&self) -> bool {
        matches!(self, Self::InvalidCertificate(webpki::Error::UnknownIssuer))
    }

    /// Returns the kind of the underlying I/O error, if there is one.
    pub fn get_io_kind(&self) -> Option<ErrorKind> {
        match self {
            Self::Connect { reason, .. } | Self::Io(reason) => Some(reason.kind()),
            _ => None,
        }
    }
}

impl From<webpki::Error> for Error {
    fn from(error: webpki::Error) -> Self {
        Self::InvalidCertificate(error)
    }
}

pub(crate) fn blame_file<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |error| Error::InvalidFile { path: path.to_owned(), reason: error.to_string() }
}

/// webpki prints only the names of its variants.
fn describe_rejection(error: &webpki::Error) -> String {
    use webpki::Error::*;
    match error {
        CertExpired { time, not_after } => {
            format!("certificate expired {} s ago", time.as_secs().abs_diff(not_after.as_secs()))
        }
        CertNotValidYet { time, not_before } => {
            format!("certificate is valid only in {} s", time.as_secs().abs_diff(not_before.as_secs()))
        }
        UnknownIssuer => "unknown issuer: a CA or an intermediate certificate is missing".into(),
        CaUsedAsEndEntity => "expected basicConstraints CA:FALSE, got CA:TRUE".into(),
        RequiredEkuNotFoundContext(_) => "extendedKeyUsage lacks serverAuth or clientAuth".into(),
        UnsupportedSignatureAlgorithmContext(_) | UnsupportedSignatureAlgorithmForPublicKeyContext(_) => {
            "expected the issuer to sign with Ed25519, RSA with SHA-2, or P-256, P-384 or P-521 with SHA-2".into()
        }
        UnsupportedCriticalExtension => {
            "unsupported critical extension in the chain, such as policyConstraints: only basicConstraints, certificatePolicies, keyUsage, extendedKeyUsage, subjectAltName, nameConstraints and cRLDistributionPoints may be critical".into()
        }
        _ => format!("invalid certificate: {error}"),
    }
}
