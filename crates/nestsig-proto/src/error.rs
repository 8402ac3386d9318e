//! The client API's error as a Rust error and as a gRPC status.

use std::fmt;

use prost::Message;
use tonic::metadata::{MetadataMap, MetadataValue};
use tonic::{Code, Status};

use crate::v1::{Culprit, Error, ErrorCode};

const ERROR_TRAILER: &str = "nestsig-error-bin";
/// Many gRPC clients accept 8 KiB of trailers, and base64 adds a third to the encoded error.
const MAX_TRAILER_ERROR_BYTES: usize = 3072;
/// Percent-encoding can triple the length of `grpc-message`.
const MAX_STATUS_MESSAGE_BYTES: usize = 1024;

impl ErrorCode {
    /// Returns whether a call with this code started nothing and recorded nothing.
    pub fn is_rejection(self) -> bool {
        matches!(self, Self::InvalidRequest | Self::Unauthorized | Self::Overloaded)
    }
}

impl Error {
    /// Creates an error without culprits.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), culprits: Vec::new() }
    }

    /// Extracts the error of a unary call. Returns `None` if the transport produced `status`.
    pub fn from_status(status: &Status) -> Option<Self> {
        Self::decode(status.metadata().get_bin(ERROR_TRAILER)?.to_bytes().ok()?).ok()
    }
}

impl From<Error> for Status {
    fn from(mut error: Error) -> Self {
        let code = match error.code() {
            ErrorCode::OutcomeUnknown => Code::Unavailable,
            ErrorCode::Failed => Code::Aborted,
            ErrorCode::NonceLost | ErrorCode::Erased | ErrorCode::Expired => {
                Code::FailedPrecondition
            }
            ErrorCode::Conflict => Code::AlreadyExists,
            ErrorCode::NotFound => Code::NotFound,
            ErrorCode::InvalidRequest => Code::InvalidArgument,
            ErrorCode::Unauthorized => Code::PermissionDenied,
            ErrorCode::Overloaded => Code::ResourceExhausted,
        };
        error.message.truncate(error.message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES));
        while error.encoded_len() > MAX_TRAILER_ERROR_BYTES && error.culprits.pop().is_some() {}
        let mut metadata = MetadataMap::new();
        metadata.insert_bin(ERROR_TRAILER, MetadataValue::from_bytes(&error.encode_to_vec()));
        Self::with_metadata(code, error.message, metadata)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code(), self.message)?;
        self.culprits.iter().try_for_each(|culprit| write!(formatter, " [{culprit}]"))
    }
}

impl std::error::Error for Error {}

impl fmt::Display for Culprit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = if self.path.is_empty() { "counterparty".into() } else { self.path.join("/") };
        write!(formatter, "{node}: {}", self.reason)
    }
}
