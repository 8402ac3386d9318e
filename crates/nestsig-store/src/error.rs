//! Errors of store operations.

/// A failed store operation.
///
/// After a failed write the outcome is unknown: each entry may be durable, may become durable
/// later, or may be lost. Repeating the call resolves it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The request exceeds a documented limit. Nothing was written.
    #[error("{parameter} is {actual}, expected at most {limit}")]
    LimitExceeded {
        /// The quantity that is too large.
        parameter: &'static str,
        /// The largest accepted value.
        limit: usize,
        /// The value in the request.
        actual: usize,
    },
    /// The store's request queue is full. Nothing was written.
    #[error("record store queue is full ({limit} pending requests)")]
    QueueFull {
        /// The capacity of the queue.
        limit: usize,
    },
    /// An I/O error, a lost connection or a missing quorum.
    #[error("record store is unavailable: {0}")]
    Unavailable(String),
    /// The block that holds or would hold `key` is damaged. Nothing was written, and a call
    /// without that key can succeed.
    #[error("record store cannot read key {key:?}: {cause}")]
    UnreadableKey {
        /// The first such key of the call.
        key: bytes::Bytes,
        /// The error of the read.
        cause: String,
    },
    /// The store lacks a link that the write requires.
    #[error("record store lacks the confirmed commits that the write requires")]
    MissingLinks,
    /// The store is not on the branch of the write. Nothing was written.
    #[error("record store is on branch {actual}, expected {expected}")]
    WrongBranch {
        /// The branch of the write.
        expected: u64,
        /// The branch of the store.
        actual: u64,
    },
    /// The store has been shut down.
    #[error("record store is shut down")]
    ShutDown,
}

#[cfg(feature = "rocksdb")]
impl From<rocksdb::Error> for StoreError {
    fn from(error: rocksdb::Error) -> Self {
        Self::Unavailable(error.into_string())
    }
}
