//! Writes on branch 0 that return only the values.

use async_trait::async_trait;
use bytes::Bytes;
use nestsig_chain::{Link, MAX_STREAM_COUNT};

use crate::retention::ExpiringStore;
use crate::{Change, Consistency, Entry, Horizon, RecordStore, StoreError, Values, Write};

/// Shorthands for [`RecordStore::write_change`].
#[async_trait]
pub trait RecordWrites: RecordStore {
    /// Applies `change`, and returns the snapshot's values.
    async fn apply_change(&self, change: Change) -> Result<Values, StoreError> {
        // The snapshot then has only the last link of each stream.
        let since = [Link { sequence: u64::MAX / 2, ..Link::default() }; MAX_STREAM_COUNT];
        Ok(self
            .write_change(Write { since: since.into_iter().collect(), ..Write::new(change) })
            .await?
            .values)
    }

    /// Applies [`Change::Insert`].
    async fn insert_if_absent(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        self.apply_change(Change::Insert(entries)).await
    }

    /// Applies [`Change::Erase`].
    async fn erase(&self, entries: Vec<Entry>) -> Result<Values, StoreError> {
        self.apply_change(Change::Erase(entries)).await
    }

    /// Applies [`Change::Expire`].
    async fn expire(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        self.apply_change(Change::Expire { horizon, keys }).await.map(drop)
    }
}

impl<Store: RecordStore + ?Sized> RecordWrites for Store {}

#[async_trait]
impl<Store: RecordStore + ?Sized> ExpiringStore for Store {
    async fn list_keys(&self, start_key: Bytes) -> Result<Vec<Bytes>, StoreError> {
        self.scan_readable_keys(start_key).await
    }

    async fn read_values(&self, keys: Vec<Bytes>) -> Result<Values, StoreError> {
        self.get(keys, Consistency::Linearizable).await
    }

    async fn expire_keys(&self, horizon: Horizon, keys: Vec<Bytes>) -> Result<(), StoreError> {
        self.expire(horizon, keys).await
    }
}
