//! The session in which a restore fills a PostgreSQL database.

use bytes::Bytes;
use nestsig_store::{Consistency, Entry, FIRST_CLIENT_KEY, Horizon};

use crate::connection::Connection;
use crate::pool::apply_timeout;
use crate::schema::{SchemaMode, mark_complete, mark_incomplete};
use crate::store::connect_once;
use crate::{ConnectError, PostgresConfig};

/// One connection that is never replaced, so that all records reach one table of one server.
pub struct PostgresImport(Connection);

impl PostgresImport {
    /// Creates missing tables, as incomplete ones.
    pub async fn connect(config: PostgresConfig) -> Result<Self, ConnectError> {
        // It serves no client, so the coordinators' configuration decides about failover.
        let config = PostgresConfig { is_failover_fenced: true, ..config };
        connect_once(&config, SchemaMode::Restore).await.map(Self)
    }

    /// Returns the number of rows in the table.
    pub async fn count_records(&self) -> Result<u64, ConnectError> {
        let (mut start_key, mut record_count) = (FIRST_CLIENT_KEY.to_vec(), 0);
        loop {
            let keys = apply_timeout(self.0.scan_keys(&start_key)).await?;
            let Some(last_key) = keys.last() else { return Ok(record_count) };
            record_count += keys.len() as u64;
            start_key = [&last_key[..], &[0]].concat();
        }
    }

    /// Returns the table's retention horizon.
    pub async fn read_horizon(&self) -> Result<Horizon, ConnectError> {
        apply_timeout(self.0.read_horizon()).await
    }

    /// Returns the stored value for the key of each of `entries`.
    pub async fn read_values(&self, entries: &[Entry]) -> Result<Vec<Option<Bytes>>, ConnectError> {
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
        apply_timeout(self.0.get_records(&keys, Consistency::Local)).await
    }

    /// Makes the store unusable until [`Self::finish_import`].
    pub async fn start_import(&self) -> Result<(), ConnectError> {
        apply_timeout(mark_incomplete(self.0.get_client())).await
    }

    /// Performs [`RecordStore::insert_if_absent`](nestsig_store::RecordStore::insert_if_absent).
    pub async fn insert_entries(
        &self,
        entries: &[Entry],
    ) -> Result<Vec<Option<Bytes>>, ConnectError> {
        Ok(apply_timeout(self.0.insert_records(entries)).await?.0)
    }

    /// Stores `horizon`, which would have refused the old records that never expire, and makes the
    /// store usable.
    pub async fn finish_import(self, horizon: Option<Horizon>) -> Result<(), ConnectError> {
        if let Some(horizon) = horizon {
            apply_timeout(self.0.expire_records(horizon, &[])).await?;
        }
        let has_horizon = self.read_horizon().await? != Horizon::default();
        apply_timeout(mark_complete(self.0.get_client(), has_horizon)).await?;
        apply_timeout(self.0.check_durability()).await.map(drop)
    }
}
