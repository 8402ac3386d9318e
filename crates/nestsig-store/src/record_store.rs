//! The interface of a record store, and the limits that all implementations share.
//!
//! A key has at most 512 bytes and a value 256 KiB. A call holds at most 65,536 keys, and a queue as many calls.

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_chain::Heads;

use crate::{PeerView, Read, Request, Response, Snapshot, StoreError, StoreMetrics, Values, Write};

/// Maximum length of a key.
pub const MAX_KEY_BYTES: usize = 512;
/// Maximum length of a value.
pub const MAX_VALUE_BYTES: usize = 256 * 1024;
/// Maximum number of keys or entries in one call.
pub const MAX_BATCH_ENTRIES: usize = 65_536;
/// An insertion of at most this many entries and [`MAX_ATOMIC_BYTES`] is one commit.
pub const MAX_ATOMIC_ENTRIES: usize = 1024;
/// The limit of the sum of [`Entry::count_bytes`] that goes with [`MAX_ATOMIC_ENTRIES`].
pub const MAX_ATOMIC_BYTES: usize = 512 << 10;
/// Maximum number of keys that one scan returns.
pub const SCAN_PAGE_KEYS: usize = 512;
/// Capacity of a store's request queue.
pub const MAX_QUEUED_REQUESTS: usize = 65_536;
/// A store stops merging queued calls once they have this many keys.
pub const MAX_MERGED_KEYS: usize = 4096;

/// Stands for a value that cannot be read. No record has this encoding.
pub const UNREADABLE_VALUE: &[u8] = &[0xff];

/// A key with its value.
#[derive(Clone, PartialEq, Eq)]
pub struct Entry {
    /// At most [`MAX_KEY_BYTES`] opaque bytes.
    pub key: Bytes,
    /// At most [`MAX_VALUE_BYTES`] opaque bytes.
    pub value: Bytes,
}

impl Entry {
    /// Creates an entry.
    pub fn new(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: value.into() }
    }

    /// Returns the memory that it occupies, which also bounds its encoded size.
    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.value.len()
    }
}

/// Omits the value: it may hold an unrecorded signature, which must not reach a diagnostic.
impl std::fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Entry")
            .field("key", &self.key)
            .field("value_length", &self.value.len())
            .finish()
    }
}

/// How current a read must be. Reads of both kinds return only durable values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consistency {
    /// Reflects every write that completed, on any member, before the read started.
    Linearizable,
    /// Needs no quorum. It may miss a recent insert or erasure.
    Local,
}

/// A durable write-once map.
///
/// Every result has one element per input, in input order. Calls may run concurrently, and
/// concurrent writes share syncs, so a caller should not wait for one batch before it submits the
/// next. An insertion within [`MAX_ATOMIC_ENTRIES`] and [`MAX_ATOMIC_BYTES`] is atomic, and no other
/// batch need be. Dropping a future does not cancel its write.
#[async_trait]
pub trait RecordStore: Send + Sync + 'static {
    /// Returns the durable value of each key. No witness can check the result, so it is never an answer.
    async fn get(&self, keys: Vec<Bytes>, consistency: Consistency) -> Result<Values, StoreError>;

    /// Performs `read`. It also works while writes fail, as on a full disk.
    async fn read_snapshot(&self, read: Read) -> Result<Snapshot, StoreError>;

    /// Performs `write`. The snapshot has the value that each key of the change durably holds.
    async fn write_change(&self, write: Write) -> Result<Snapshot, StoreError>;

    /// Passes `request` to its method.
    async fn run_request(&self, request: Request) -> Result<Response, StoreError> {
        match request {
            Request::Get(keys) => self.get(keys, Consistency::Local).await.map(Response::Values),
            Request::Scan(start_key) => {
                let keys = self.scan_readable_keys(start_key).await?;
                Ok(Response::Values(keys.into_iter().map(Some).collect()))
            }
            Request::Read(read) => self.read_snapshot(read).await.map(Response::Snapshot),
            Request::Write(write) => self.write_change(write).await.map(Response::Snapshot),
        }
    }

    /// Returns the first [`SCAN_PAGE_KEYS`] keys from `start_key` on, in ascending order, from one state
    /// that has every write which completed, on any member, before the call.
    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError>;

    /// Like [`Self::scan_keys`], for maintenance: the state may miss recent changes, and a store that has no
    /// other copy of a damaged block omits that block's key range instead of failing.
    async fn scan_readable_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.scan_keys(start_key).await
    }

    /// Returns whether the store expects calls to succeed. Does not block.
    fn is_ready(&self) -> bool;

    /// Returns whether the store expects reads to succeed, as they do on a full disk.
    fn is_readable(&self) -> bool {
        self.is_ready()
    }

    /// Reports, about once a second, that the witnesses refuse the records behind this store. One that
    /// knows other servers then tries the next. Does not block.
    fn report_refusal(&self) {}

    /// Reports the latest heads among the replies of a quorum of witnesses, or that there is no such quorum. A
    /// replicated store can tell from them that its disk has every confirmed commit. Does not block.
    fn report_witnessed_heads(&self, _heads: Option<Heads>) {}

    /// Reports the latest heads that a quorum of witnesses is known to have held, or empty ones. From the first
    /// report on, only such heads decide which side of a replicated store's fork stops. Does not block.
    fn report_confirmed_heads(&self, _heads: Heads) {}

    /// Sends `payload`, of at most [`MAX_STATUS_BYTES`](crate::MAX_STATUS_BYTES), to the other
    /// coordinators of this store, at most once. Does not block.
    fn publish_status(&self, _payload: Bytes) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns the statuses that the other coordinators have recently published. Does not block.
    fn get_peer_view(&self) -> PeerView {
        PeerView::default()
    }

    /// Returns the current counters. Does not block.
    fn get_metrics(&self) -> StoreMetrics;

    /// Releases files and connections. Later calls fail with [`StoreError::ShutDown`].
    async fn shutdown(&self);
}

/// Checks the input of a read against the shared limits.
pub fn validate_keys(keys: &[Bytes]) -> Result<(), StoreError> {
    check_limit("key count", keys.len(), MAX_BATCH_ENTRIES)?;
    keys.iter().try_for_each(|key| check_limit("key length", key.len(), MAX_KEY_BYTES))
}

/// Checks the input of a write against the shared limits.
pub fn validate_entries(entries: &[Entry]) -> Result<(), StoreError> {
    check_limit("entry count", entries.len(), MAX_BATCH_ENTRIES)?;
    entries.iter().try_for_each(|entry| {
        check_limit("key length", entry.key.len(), MAX_KEY_BYTES)?;
        check_limit("value length", entry.value.len(), MAX_VALUE_BYTES)
    })
}

pub(crate) fn check_limit(
    parameter: &'static str,
    actual: usize,
    limit: usize,
) -> Result<(), StoreError> {
    if actual > limit {
        return Err(StoreError::LimitExceeded { parameter, limit, actual });
    }
    Ok(())
}
