//! The crate's error type.

use nestsig_curve::PointError;

use crate::{MAX_CHANNEL, MAX_DEPTH, PublicKey};

/// The result of a fallible function of this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a value or a session is rejected. A `level` counts from the top node, which is level 0.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum Error {
    #[error("invalid public key: {0}")]
    InvalidPublicKey(PointError),
    #[error("public key is {0} bytes of text, expected exactly 66 hexadecimal digits")]
    InvalidKeyText(usize),
    #[error("public key is the point at infinity")]
    InfiniteKey,
    #[error("secret key is zero or not below the group order")]
    InvalidSecretKey,
    #[error("invalid public nonce: {0}")]
    InvalidNonce(PointError),
    #[error("nonce contains the point at infinity")]
    InfiniteNonce,
    #[error("secret nonce is zero: it was already used or never initialized")]
    InvalidSecretNonce,
    #[error("the operating system's random number generator failed: {0}")]
    Randomness(getrandom::Error),
    #[error("extra_in has {0} bytes, expected fewer than 2^32")]
    ExtraInputSize(usize),
    #[error("tweak is not below the group order")]
    TweakOutOfRange,
    #[error("channel is {0}, expected at most {MAX_CHANNEL}")]
    ChannelOutOfRange(u32),
    #[error("selector has a counterparty but no channel")]
    CounterpartyWithoutChannel,
    #[error("node has {actual} child keys, expected at least {minimum}")]
    TooFewChildren { minimum: usize, actual: usize },
    #[error("key {0} appears more than once")]
    DuplicateKey(PublicKey),
    #[error("key path has {0} levels, expected 1 to {MAX_DEPTH}")]
    InvalidDepth(usize),
    #[error("level {level} of the key path does not contain key {key}")]
    KeyNotInLevel { level: usize, key: PublicKey },
    #[error("got {actual} contributions, expected {expected}, one per child")]
    ContributionCount { expected: usize, actual: usize },
    #[error("nonce_path has {actual} bytes, expected {expected}")]
    NoncePathSize { expected: usize, actual: usize },
    #[error("level {level} of nonce_path has a point that is infinity or not on the curve")]
    InvalidPathNonce { level: usize },
    #[error("level {level} of nonce_path does not have the expected digest at index {index}")]
    DigestMismatch { level: usize, index: usize },
    #[error("operation requires a session with a counterparty")]
    MissingCounterparty,
    #[error("operation requires a session without a counterparty")]
    UnexpectedCounterparty,
    #[error("partial signature is not below the group order")]
    PartialSignatureOutOfRange,
    #[error("partial signature does not verify")]
    InvalidPartialSignature,
    #[error("signature does not verify under BIP-340")]
    InvalidSignature,
}
