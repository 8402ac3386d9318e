//! Why a group or a coordinator cannot run with a configuration.

use nestsig_musig::PublicKey;

/// An inconsistency in a group's or a coordinator's configuration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ConfigError {
    #[error("children of `{node}`: {source}")]
    InvalidChildren { node: String, source: Box<nestsig_musig::Error> },
    #[error("`{node}` is defined more than once")]
    DuplicateName { node: String },
    #[error("tree `{tree}` has the unknown child `{child}`")]
    UnknownChild { tree: String, child: String },
    #[error("tree `{tree}` has {actual} children, expected at least 2")]
    TooFewChildren { tree: String, actual: usize },
    #[error("the children of `{group}` aggregate to {actual}, but {origin} has the key {expected}")]
    KeyMismatch { group: String, origin: String, expected: Box<PublicKey>, actual: Box<PublicKey> },
}
