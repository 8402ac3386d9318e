//! The interface of a record store, and the limits that all implementations share.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Horizon, PeerView, StoreError, StoreMetrics};

/// Maximum length of a key.
pub const MAX_KEY_BYTES: usize = 512;
/// Maximum length of a value.
pub const MAX_VALUE_BYTES: usize = 256 * 1024;
/// Maximum number of keys or entries in one call.
pub const MAX_BATCH_ENTRIES: usize = 65_536;
/// Maximum number of keys that one scan returns.
pub const SCAN_PAGE_KEYS: usize = 512;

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
/// next. A batch is not atomic. Dropping a future does not cancel its write.
#[async_trait]
pub trait RecordStore: Send + Sync + 'static {
    /// Returns the durable value of each key.
    async fn get(
        &self,
        keys: Vec<Bytes>,
        consistency: Consistency,
    ) -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Stores each entry whose key has no value, and returns the value that each key durably
    /// holds. An absent key that the [`Horizon`] refuses stays absent and yields `None`. If a key
    /// repeats within `entries`, its first entry takes effect.
    async fn insert_if_absent(&self, entries: Vec<Entry>)
    -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Replaces the value of each existing key with the entry's value, the tombstone, and returns
    /// the value that each key durably holds. An absent key stays absent and yields `None`. If a
    /// key repeats within `entries`, its first entry takes effect.
    async fn erase(&self, entries: Vec<Entry>) -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Returns the first [`SCAN_PAGE_KEYS`] keys from `start_key` on, in ascending order. It may
    /// miss recent changes.
    async fn scan_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError>;

    /// Like [`Self::scan_keys`], for maintenance. A store that has no other copy of a damaged block omits
    /// that block's key range instead of failing.
    async fn scan_readable_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.scan_keys(start_key).await
    }

    /// Advances the horizon to at least `horizon`, and atomically deletes the records of `keys`.
    async fn expire(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError>;

    /// Returns whether the store expects calls to succeed. Does not block.
    fn is_ready(&self) -> bool;

    /// Returns whether the store expects reads to succeed, as they do on a full disk.
    fn is_readable(&self) -> bool {
        self.is_ready()
    }

    /// Returns whether writes may succeed through another member although the store is not ready.
    fn can_forward_writes(&self) -> bool {
        false
    }

    /// Returns a number that grows whenever the records behind this store may have been replaced by
    /// older ones, before those answer a call. It may also grow to have the peers' latest
    /// positions collected, when writes begin to fail or work again. Does not block.
    fn get_generation(&self) -> u64;

    /// Returns whether other coordinators can write to this store while this one has it open.
    fn is_shared(&self) -> bool {
        true
    }

    /// Returns whether a correct failover can lose the last acknowledged writes.
    fn has_lossy_failover(&self) -> bool {
        false
    }

    /// Returns whether the store has the record `position_key`. A bookmark must show that its write was
    /// committed, so a store may answer although it cannot decide that itself.
    async fn has_position(&self, position_key: Bytes) -> Result<bool, StoreError> {
        Ok(self
            .get(vec![position_key], Consistency::Linearizable)
            .await?
            .iter()
            .any(Option::is_some))
    }

    /// Returns one of `keys` whose value a copy could lack although it has the records `position_keys`.
    /// It omits a key if the store does not know the order of these writes.
    async fn find_uncovered_key(
        &self,
        _keys: Vec<Bytes>,
        _position_keys: Vec<Bytes>,
    ) -> Result<Option<Bytes>, StoreError> {
        Ok(None)
    }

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
