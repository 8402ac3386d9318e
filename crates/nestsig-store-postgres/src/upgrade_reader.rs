//! Reads of a store before its upgrade.

use bytes::Bytes;

use crate::connection::Connection;
use crate::pool::apply_timeout;
use crate::reads::scan_keys;
use crate::schema::SchemaMode;
use crate::store::connect_once;
use crate::{ConnectError, PostgresConfig};

/// One connection to the primary, which also accepts the tables of an earlier release.
pub struct UpgradeReader(Connection);

impl UpgradeReader {
    /// Connects to an existing store.
    pub async fn connect(config: &PostgresConfig) -> Result<Self, ConnectError> {
        connect_once(config, SchemaMode::Upgrade).await.map(Self)
    }

    /// Returns the value of `key`.
    pub async fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>, ConnectError> {
        apply_timeout(async {
            let query = "SELECT value FROM nestsig_records WHERE key = $1";
            let row = self.0.client.query_opt(query, &[&key]).await?;
            row.map(|row| Ok(Bytes::copy_from_slice(row.try_get(0)?))).transpose()
        })
        .await
    }

    /// Returns one page of keys from `start_key` on.
    pub async fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>, ConnectError> {
        apply_timeout(scan_keys(&self.0, start_key)).await
    }
}
