//! The session in which a restore fills a PostgreSQL database.

use std::sync::Arc;

use bytes::Bytes;
use nestsig_chain::{Heads, SETTINGS_KEY};
use nestsig_store::{Change, Consistency, Entry, FIRST_CLIENT_KEY, Horizon, Values, is_client_key};

use crate::connection::Connection;
use crate::keys::{LINK_KEYS, format_literal};
use crate::pool::apply_timeout;
use crate::reads::{get_records, read_horizon, scan_keys};
use crate::schema::{SchemaMode, mark_complete, mark_incomplete};
use crate::store::connect_once;
use crate::writes::commit_change;
use crate::{ConnectError, PostgresConfig, RecordCipher};

/// One connection that is never replaced, so that all records reach one table of one server.
pub struct PostgresImport {
    connection: Connection,
    cipher: Arc<RecordCipher>,
}

impl PostgresImport {
    /// Creates missing tables, as incomplete ones.
    pub async fn connect(config: PostgresConfig) -> Result<Self, ConnectError> {
        Ok(Self {
            connection: connect_once(&config, SchemaMode::Restore).await?,
            cipher: config.cipher,
        })
    }

    /// Returns the number of the clients' records in the table.
    pub async fn count_records(&self) -> Result<u64, ConnectError> {
        let (mut start_key, mut record_count) = (FIRST_CLIENT_KEY.to_vec(), 0);
        loop {
            let keys = apply_timeout(scan_keys(&self.connection, &start_key)).await?;
            let Some(last_key) = keys.last() else { return Ok(record_count) };
            record_count += keys.iter().filter(|key| is_client_key(key)).count() as u64;
            start_key = [&last_key[..], &[0]].concat();
        }
    }

    /// Returns the table's retention horizon.
    pub async fn read_horizon(&self) -> Result<Horizon, ConnectError> {
        apply_timeout(read_horizon(&self.connection)).await
    }

    /// Returns the stored value for the key of each of `entries`.
    pub async fn read_values(&self, entries: &[Entry]) -> Result<Values, ConnectError> {
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
        let values =
            apply_timeout(get_records(&self.connection, &keys, Consistency::Local)).await?;
        Ok(self.cipher.decrypt_values(&keys, values))
    }

    /// Makes the store unusable until [`Self::finish_import`], and deletes its settings and links.
    pub async fn start_import(&self) -> Result<(), ConnectError> {
        apply_timeout(mark_incomplete(&self.connection.client)).await?;
        let [settings_key, start_key, end_key] =
            [SETTINGS_KEY, LINK_KEYS.start, LINK_KEYS.end].map(format_literal);
        let statements = format!(
            "DELETE FROM nestsig_records WHERE key = {settings_key};
            DELETE FROM nestsig_records WHERE key >= {start_key} AND key < {end_key}"
        );
        apply_timeout(self.connection.execute_batch(&statements)).await
    }

    /// Applies [`Change::Insert`], and returns the stored values.
    pub async fn insert_entries(&self, entries: &[Entry]) -> Result<Values, ConnectError> {
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
        let mut entries = entries.to_vec();
        self.cipher.encrypt_entries(&mut entries);
        Ok(self.cipher.decrypt_values(&keys, self.apply_change(Change::Insert(entries)).await?))
    }

    /// Stores `horizon`, which would have refused the old records that never expire, and `settings` without a
    /// link. Then it makes the tables usable.
    pub async fn finish_import(
        self,
        horizon: Option<Horizon>,
        settings: Bytes,
    ) -> Result<(), ConnectError> {
        if let Some(horizon) = horizon {
            self.apply_change(Change::Expire { horizon, keys: Vec::new() }).await?;
        }
        self.insert_entries(&[Entry::new(SETTINGS_KEY, settings)]).await?;
        apply_timeout(mark_complete(&self.connection.client)).await?;
        apply_timeout(self.connection.check_durability()).await.map(drop)
    }

    async fn apply_change(&self, change: Change) -> Result<Values, ConnectError> {
        let commit = apply_timeout(commit_change(
            &self.connection,
            &change,
            None,
            &Heads::default(),
            &Heads::default(),
        ))
        .await?;
        Ok(commit.snapshot.values)
    }
}
