//! The store's operations on one PostgreSQL connection. After any error it must be dropped.

use std::collections::{BTreeMap, HashMap};
use std::future::poll_fn;

use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio_postgres::error::Severity;
use tokio_postgres::{AsyncMessage, Client, Row, Statement};

use super::ConnectError;
use super::config::ConnectionParameters;
use super::durability::{CommitScope, SELECT_SETTINGS, check_settings};
use super::hosts::try_hosts;
use super::schema::{check_schema_version, create_schema_if_missing};
use crate::{Consistency, Entry};

/// A read after a conflicting insert needs a new snapshot, hence the isolation level. Sequential
/// scans are off because a plan that is cached while the table is small would use one.
///
/// A backend that waits for a lock does not notice that its client has disconnected. Without
/// `lock_timeout`, each timed-out connection would count toward `max_connections` until the unlock.
const CONFIGURE_SESSION: &str = "
    SET default_transaction_isolation = 'read committed';
    SET client_min_messages = warning;
    SET enable_seqscan = off;
    SET jit = off;
    SET lock_timeout = '10s';
    SET plan_cache_mode = force_generic_plan;";

const SELECT_RECORDS: &str = "SELECT key, value FROM nestsig_records WHERE key = ANY($1)";

/// Concurrent statements do not deadlock, because each passes its keys in ascending order.
const INSERT_RECORDS: &str = "
    INSERT INTO nestsig_records (key, value) SELECT * FROM unnest($1::bytea[], $2::bytea[])
    ON CONFLICT (key) DO NOTHING";

const ERASE_RECORDS: &str = "
    WITH locked AS MATERIALIZED (
        SELECT key, tombstone
        FROM unnest($1::bytea[], $2::bytea[]) AS input (key, tombstone)
        JOIN nestsig_records USING (key)
        ORDER BY key FOR UPDATE OF nestsig_records)
    UPDATE nestsig_records SET value = tombstone FROM locked WHERE nestsig_records.key = locked.key
    RETURNING locked.key, value";

/// Commits a log record without changing a table.
const COMMIT_BARRIER: &str = "SELECT pg_logical_emit_message(true, 'nestsig', '')";

/// Whether a connection may create the tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SchemaMode {
    CreateIfMissing,
    /// For reconnection, where missing tables mean that the records are lost.
    RequireExisting,
}

/// The task that performs a connection's I/O. It must not outlive a timed-out request.
struct IoTask(JoinHandle<()>);

impl Drop for IoTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(super) struct Connection {
    client: Client,
    io_task: IoTask,
    select_settings: Statement,
    select_records: Statement,
    insert_records: Statement,
    erase_records: Statement,
}

impl Connection {
    pub(super) async fn connect(
        parameters: &ConnectionParameters,
        schema_mode: SchemaMode,
    ) -> Result<Self, ConnectError> {
        let (client, mut stream) = try_hosts(&parameters.server, |host| async move {
            host.connect(parameters.tls.clone()).await
        })
        .await?;
        let io_task = IoTask(tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| stream.poll_message(context)).await {
                // If the wait for a synchronous standby is cancelled, the server sends a warning
                // and then reports success. Closing the connection here withholds that success.
                if let AsyncMessage::Notice(notice) = message
                    && notice.parsed_severity() == Some(Severity::Warning)
                    && notice.routine() == Some("SyncRepWaitForLSN")
                {
                    tracing::warn!(
                        warning = notice.message(),
                        "PostgreSQL commit is not replicated"
                    );
                    break;
                }
            }
        }));
        client.batch_execute(CONFIGURE_SESSION).await?;
        if schema_mode == SchemaMode::CreateIfMissing {
            create_schema_if_missing(&client).await?;
        }
        check_schema_version(&client).await?;
        let connection = Self {
            select_settings: client.prepare(SELECT_SETTINGS).await?,
            select_records: client.prepare(SELECT_RECORDS).await?,
            insert_records: client.prepare(INSERT_RECORDS).await?,
            erase_records: client.prepare(ERASE_RECORDS).await?,
            client,
            io_task,
        };
        connection.check_durability().await?;
        Ok(connection)
    }

    /// Must not be called again after it has returned.
    pub(super) async fn wait_until_closed(&mut self) {
        let _ = (&mut self.io_task.0).await;
    }

    /// Follows every commit, because a configuration reload changes the settings of open sessions.
    pub(super) async fn check_durability(&self) -> Result<CommitScope, ConnectError> {
        check_settings(&self.client.query_one(&self.select_settings, &[]).await?)
    }

    pub(super) async fn get_records(
        &self,
        keys: &[Bytes],
        consistency: Consistency,
    ) -> Result<Vec<Option<Bytes>>, ConnectError> {
        let key_slices: Vec<&[u8]> = keys.iter().map(AsRef::as_ref).collect();
        let rows = self.client.query(&self.select_records, &[&key_slices]).await?;
        // A restart or a cancelled wait makes a commit visible before a standby has it. The log is
        // replicated in order, so a later commit proves that the standby has these rows. It also
        // proves that the acknowledging standby was not promoted, and thus has no newer rows.
        let needs_barrier = !rows.is_empty() || consistency == Consistency::Linearizable;
        if needs_barrier && self.check_durability().await? == CommitScope::PrimaryAndStandbys {
            self.client.batch_execute(COMMIT_BARRIER).await?;
        }
        match_rows_to_keys(&rows, keys)
    }

    /// Returns the stored values and the number of inserted rows.
    pub(super) async fn insert_records(
        &self,
        entries: &[Entry],
    ) -> Result<(Vec<Bytes>, usize), ConnectError> {
        let unique_entries = deduplicate_entries(entries);
        let (keys, values) = split_columns(&unique_entries);
        // Both requests are pipelined, in the order in which they are first polled.
        let (row_count, _) = futures::try_join!(
            async {
                Ok(self.client.execute(&self.insert_records, &[&keys, &values]).await? as usize)
            },
            self.check_durability(),
        )?;
        if row_count == unique_entries.len() {
            let values = entries.iter().map(|entry| unique_entries[&entry.key].clone()).collect();
            return Ok((values, row_count));
        }
        // The snapshot of the insert does not include a concurrent row with which it conflicted.
        let keys: Vec<_> = entries.iter().map(|entry| entry.key.clone()).collect();
        let values: Option<_> =
            self.get_records(&keys, Consistency::Linearizable).await?.into_iter().collect();
        let values = values
            .ok_or_else(|| ConnectError::Server("a row of nestsig_records was deleted".into()))?;
        Ok((values, row_count))
    }

    /// Returns the stored values and the number of updated rows.
    pub(super) async fn erase_records(
        &self,
        entries: &[Entry],
    ) -> Result<(Vec<Option<Bytes>>, usize), ConnectError> {
        let (keys, tombstones) = split_columns(&deduplicate_entries(entries));
        let (rows, _) = futures::try_join!(
            async { Ok(self.client.query(&self.erase_records, &[&keys, &tombstones]).await?) },
            self.check_durability(),
        )?;
        Ok((match_rows_to_keys(&rows, entries.iter().map(|entry| &entry.key))?, rows.len()))
    }
}

/// Keeps the first entry of each key.
fn deduplicate_entries(entries: &[Entry]) -> BTreeMap<&Bytes, &Bytes> {
    let mut unique_entries = BTreeMap::new();
    for entry in entries {
        unique_entries.entry(&entry.key).or_insert(&entry.value);
    }
    unique_entries
}

fn split_columns<'entry>(
    entries: &BTreeMap<&'entry Bytes, &'entry Bytes>,
) -> (Vec<&'entry [u8]>, Vec<&'entry [u8]>) {
    entries.iter().map(|(&key, &value)| (&key[..], &value[..])).unzip()
}

fn match_rows_to_keys<'key>(
    rows: &[Row],
    keys: impl IntoIterator<Item = &'key Bytes>,
) -> Result<Vec<Option<Bytes>>, ConnectError> {
    let mut values: HashMap<&[u8], _> = HashMap::with_capacity(rows.len());
    for row in rows {
        values.insert(row.try_get(0)?, Bytes::copy_from_slice(row.try_get(1)?));
    }
    Ok(keys.into_iter().map(|key| values.get(&key[..]).cloned()).collect())
}
