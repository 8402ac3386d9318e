//! Where a signer keeps its channels.

use async_trait::async_trait;

use crate::ChannelId;

/// The cause of a failed read or write.
pub type StorageError = Box<dyn std::error::Error + Send + Sync>;

/// A durable map from channels to opaque records, and a counter, for one signer at a time.
/// The signer keeps a record of its own under `ChannelId::MAX`.
///
/// A write is atomic, and durable once it succeeds. After an error it may or may not have taken
/// effect, but it must not take effect later. A channel has at most one write in progress.
#[async_trait]
pub trait Storage: Send + Sync + 'static {
    /// Returns all records, in any order.
    async fn load_records(&self) -> Result<Vec<(ChannelId, Vec<u8>)>, StorageError>;

    /// Replaces the record of `channel`, or with `None` deletes it. The earlier record may hold the
    /// signature of a revoked commitment, so keep no history.
    async fn write_record(
        &self,
        channel: ChannelId,
        record: Option<Vec<u8>>,
    ) -> Result<(), StorageError>;

    /// Returns the larger of `min_value` and the counter, which starts at 0. The counter becomes
    /// one more than the result.
    async fn increment_counter(&self, min_value: u32) -> Result<u64, StorageError>;
}
