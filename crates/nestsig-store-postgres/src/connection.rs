//! The store's operations on one PostgreSQL connection. After any error it must be dropped.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use bytes::Bytes;
use nestsig_store::horizon::get_expiry_time_ms;
use nestsig_store::reserved::{HORIZON_KEY, IDENTITY_KEY, Position, VOIDED_KEY, VoidedPositions};
use nestsig_store::{Consistency, Entry, Horizon, SCAN_PAGE_KEYS, is_system_key};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio_postgres::error::Severity;
use tokio_postgres::{AsyncMessage, Client, Row, Statement};

use crate::ConnectError;
use crate::acknowledged::{AcknowledgedWrite, AcknowledgedWrites};
use crate::config::ConnectionParameters;
use crate::durability::{CommitScope, SELECT_SETTINGS, check_settings, get_table_identity};
use crate::failover::check_standbys;
use crate::generation::{GenerationCounter, TableIdentity};
use crate::pool::apply_timeout;
use crate::promotion::check_promotion;
use crate::schema::{SchemaMode, enable_retention, prepare_schema};

/// A read after a conflicting insert needs a new snapshot, hence the isolation level. Sequential
/// scans are off because a plan that is cached while the table is small would use one.
///
/// A backend that waits for a lock does not notice that its client has disconnected. Without
/// `lock_timeout`, each timed-out connection would count toward `max_connections` until the unlock.
/// Likewise, the server must end the transaction of a lost coordinator, whose locks block the others.
///
/// With `row_security` off, a policy that would hide rows causes an error instead.
pub(crate) const CONFIGURE_SESSION: &str = "
    SET default_transaction_isolation = 'read committed';
    SET client_min_messages = warning;
    SET enable_seqscan = off;
    SET idle_in_transaction_session_timeout = '2s';
    SET jit = off;
    SET lock_timeout = '10s';
    SET plan_cache_mode = force_generic_plan;
    SET row_security = off;
    SET tcp_keepalives_idle = 5;
    SET tcp_keepalives_interval = 1;
    SET tcp_user_timeout = '10s';";

const SELECT_RECORDS: &str = "SELECT key, value FROM nestsig_records WHERE key = ANY($1)";

const SELECT_KEYS: &str = "SELECT key FROM nestsig_records WHERE key >= $1 ORDER BY key LIMIT $2";

/// The advisory lock, whose key is "nestsigH" in ASCII, keeps the horizon from advancing between an
/// insert's snapshot and its commit. It is taken in a statement of its own, before that snapshot.
const BEGIN_INSERT: &str =
    "BEGIN; SELECT pg_advisory_xact_lock_shared(x'6e65737473696748'::bigint)";

/// Concurrent statements do not deadlock, because each passes its keys in ascending order. Times
/// are big-endian, so they compare as bytes. A position's value becomes the statement's snapshot.
const INSERT_RECORDS: &str = "
    INSERT INTO nestsig_records (key, value)
    SELECT key, coalesce(value, convert_to(txid_current_snapshot()::text, 'UTF8'))
    FROM unnest($1::bytea[], $2::bytea[], $3::bigint[]) AS input (key, value, time_ms)
    WHERE (int8send(time_ms) <
        (SELECT substring(value FROM 2 FOR 8) FROM nestsig_records WHERE key = $4)) IS NOT TRUE
    ON CONFLICT (key) DO NOTHING RETURNING key";

/// A transaction that is visible in a position's snapshot precedes that position in the log. It then also has
/// a lower ID, unless a dump has brought the snapshot from another cluster. Releases up to 8f30687 store no
/// snapshot, so the order of the IDs stands in. A row has only the lower 32 bits of its ID.
const SELECT_UNCOVERED_KEY: &str = "
    SELECT key FROM nestsig_records AS record, txid_snapshot_xmax(txid_current_snapshot()) AS next_id
    WHERE key = ANY($1) AND NOT EXISTS (
        SELECT FROM nestsig_records AS cover WHERE cover.key = ANY($2)
        AND (next_id - record.xmin::text::bigint) & 4294967295
            >= (next_id - cover.xmin::text::bigint) & 4294967295
        AND CASE WHEN cover.value = '' THEN true ELSE txid_visible_in_snapshot(
            next_id - ((next_id - record.xmin::text::bigint) & 4294967295),
            convert_from(cover.value, 'UTF8')::txid_snapshot)
        END)
    LIMIT 1";

const UPSERT_RECORD: &str = "
    INSERT INTO nestsig_records (key, value) VALUES ($1, $2)
    ON CONFLICT (key) DO UPDATE SET value = excluded.value";

const DELETE_RECORDS: &str = "
    DELETE FROM nestsig_records WHERE key IN (
        SELECT key FROM nestsig_records WHERE key = ANY($1) ORDER BY key FOR UPDATE)";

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

/// The task that performs a connection's I/O. It must not outlive a timed-out request.
struct IoTask(JoinHandle<()>);

impl Drop for IoTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// What a connection passes on to its replacement.
#[derive(Clone)]
pub(crate) struct ConnectionSlot {
    pub(crate) index: usize,
    pub(crate) parameters: Arc<ConnectionParameters>,
    pub(crate) is_failover_fenced: bool,
    pub(crate) acknowledged_writes: Arc<AcknowledgedWrites>,
    /// The start time of each server that any connection has used.
    pub(crate) server_start_times: Arc<Mutex<HashSet<SystemTime>>>,
    /// Lets one of the connections that reach a new server together survey it for all.
    pub(crate) survey_lock: Arc<tokio::sync::Mutex<()>>,
    pub(crate) generations: Arc<GenerationCounter>,
    /// Whether commits waited for standbys when any connection last read the settings.
    pub(crate) had_standbys: Arc<AtomicBool>,
}

pub(crate) struct Connection {
    slot: ConnectionSlot,
    client: Client,
    io_task: IoTask,
    select_settings: Statement,
    select_records: Statement,
    insert_records: Statement,
    erase_records: Statement,
    /// The table that the connection found when it opened.
    table: TableIdentity,
    pub(crate) backend_process_id: i32,
}

impl Connection {
    pub(crate) async fn connect(
        slot: &ConnectionSlot,
        schema_mode: SchemaMode,
    ) -> Result<Self, ConnectError> {
        let (client, mut stream) = slot.parameters.connect().await?;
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
        let session = Self::prepare_session(slot, schema_mode, client, io_task);
        let connection = apply_timeout(session).await?;
        connection.check_other_servers().await?;
        // A restore serves no client, and must not accept a promotion.
        if schema_mode != SchemaMode::Restore {
            check_promotion(&connection.client, slot).await?;
        }
        Ok(connection)
    }

    async fn prepare_session(
        slot: &ConnectionSlot,
        schema_mode: SchemaMode,
        client: Client,
        io_task: IoTask,
    ) -> Result<Self, ConnectError> {
        client.batch_execute(CONFIGURE_SESSION).await?;
        prepare_schema(&client, schema_mode).await?;
        let select_settings = client.prepare(SELECT_SETTINGS).await?;
        let settings = client.query_one(&select_settings, &[]).await?;
        let connection = Self {
            table: get_table_identity(&settings, slot.is_failover_fenced)?,
            backend_process_id: settings.try_get("pg_backend_pid")?,
            select_settings,
            select_records: client.prepare(SELECT_RECORDS).await?,
            insert_records: client.prepare(INSERT_RECORDS).await?,
            erase_records: client.prepare(ERASE_RECORDS).await?,
            slot: slot.clone(),
            client,
            io_task,
        };
        connection.apply_settings(&settings)?;
        for write in slot.acknowledged_writes.list_writes() {
            let stored_value = connection.read_value(write.get_key()).await?;
            write.check_value(stored_value.as_deref(), connection.read_horizon().await?)?;
        }
        Ok(connection)
    }

    /// Before the first use of a server, fails if another one accepts writes or could come to.
    async fn check_other_servers(&self) -> Result<(), ConnectError> {
        let start_time = self.table.server_start_time;
        let start_times = &self.slot.server_start_times;
        let _survey_guard = self.slot.survey_lock.lock().await;
        if start_times.lock().contains(&start_time) {
            return Ok(());
        }
        let survey = self.slot.parameters.survey_servers().await;
        if survey.servers.iter().any(|server| server.is_primary && server.start_time != start_time)
        {
            return Err(ConnectError::TwoPrimaries);
        }
        // Only at start-up: after a failover, the URL lists a server that is not a standby.
        if !self.slot.is_failover_fenced && start_times.lock().is_empty() {
            apply_timeout(check_standbys(&self.client, &survey)).await?;
        }
        start_times.lock().insert(start_time);
        Ok(())
    }

    /// Must precede the first request of a store. Connections to any other table fail from then on.
    pub(crate) fn register_table(&self, was_connection_lost: bool) {
        self.slot.generations.register_connection(self.slot.index, self.table, was_connection_lost);
    }

    pub(crate) fn start_generation(&self) {
        self.slot.generations.start_generation();
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.client
    }

    /// Must not be called again after it has returned.
    pub(crate) async fn wait_until_closed(&mut self) {
        let _ = (&mut self.io_task.0).await;
    }

    /// Follows every commit, because a configuration reload changes the settings of open sessions,
    /// and prepared statements follow a table's name to its replacement.
    pub(crate) async fn check_durability(&self) -> Result<CommitScope, ConnectError> {
        let row = self.client.query_one(&self.select_settings, &[]).await?;
        let scope = self.apply_settings(&row)?;
        let table = get_table_identity(&row, self.slot.is_failover_fenced)?;
        self.slot.generations.confirm_table(self.slot.index, table)?;
        Ok(scope)
    }

    fn apply_settings(&self, row: &Row) -> Result<CommitScope, ConnectError> {
        let scope = check_settings(row, self.slot.is_failover_fenced)?;
        self.slot.had_standbys.store(scope == CommitScope::PrimaryAndStandbys, Ordering::Relaxed);
        Ok(scope)
    }

    pub(crate) async fn get_records(
        &self,
        keys: &[Bytes],
        consistency: Consistency,
    ) -> Result<Vec<Option<Bytes>>, ConnectError> {
        let key_slices: Vec<&[u8]> = keys.iter().map(AsRef::as_ref).collect();
        let select = async { Ok(self.client.query(&self.select_records, &[&key_slices]).await?) };
        let rows = match consistency {
            Consistency::Linearizable => futures::try_join!(select, self.confirm_read())?.0,
            Consistency::Local => select.await?,
        };
        if consistency == Consistency::Local && !rows.is_empty() {
            self.confirm_read().await?;
        }
        match_rows_to_keys(&rows, keys)
    }

    /// A restart or a cancelled wait makes a commit visible before a standby has it. The log is
    /// replicated in order, so a later commit proves that the standby has these rows. It also
    /// proves that the acknowledging standby was not promoted, and thus has no newer rows.
    pub(crate) async fn confirm_read(&self) -> Result<(), ConnectError> {
        // The last known settings decide whether the barrier is pipelined with their check.
        if self.slot.had_standbys.load(Ordering::Relaxed) {
            futures::try_join!(self.check_durability(), self.execute_batch(COMMIT_BARRIER))?;
        } else if self.check_durability().await? == CommitScope::PrimaryAndStandbys {
            self.execute_batch(COMMIT_BARRIER).await?;
        }
        Ok(())
    }

    /// Returns the stored values and the number of inserted rows.
    pub(crate) async fn insert_records(
        &self,
        entries: &[Entry],
    ) -> Result<(Vec<Option<Bytes>>, usize), ConnectError> {
        let unique_entries = deduplicate_entries(entries);
        let (keys, values) = split_columns(&unique_entries);
        let values: Vec<_> = std::iter::zip(&keys, values)
            .map(|(key, value)| Position::from_key(key).is_none().then_some(value))
            .collect();
        let times_ms: Vec<_> =
            keys.iter().map(|key| get_expiry_time_ms(key).map(u64::cast_signed)).collect();
        // The requests are pipelined, in the order in which they are first polled.
        let ((), rows, (), _) = futures::try_join!(
            self.execute_batch(BEGIN_INSERT),
            async {
                Ok(self
                    .client
                    .query(&self.insert_records, &[&keys, &values, &times_ms, &HORIZON_KEY])
                    .await?)
            },
            self.execute_batch("COMMIT"),
            self.check_durability(),
        )?;
        // A position's time is no evidence of its age, so it could pass for an expired record.
        let last_key = rows.last().map(|row| row.try_get::<_, &[u8]>(0)).transpose()?;
        if let Some(key) = last_key.filter(|key| !is_system_key(key)) {
            self.record_write(AcknowledgedWrite::Insert(Bytes::copy_from_slice(key)));
        }
        let row_count = rows.len();
        if row_count == unique_entries.len() {
            let values = entries.iter().map(|entry| Some(unique_entries[&entry.key].clone()));
            return Ok((values.collect(), row_count));
        }
        // The snapshot of the insert does not include a concurrent row with which it conflicted.
        let keys = entries.iter().map(|entry| entry.key.clone());
        let keys: Vec<_> = keys.chain([Bytes::from_static(HORIZON_KEY)]).collect();
        let mut values = self.get_records(&keys, Consistency::Linearizable).await?;
        let horizon = Horizon::decode(values.pop().flatten().as_deref());
        if keys.iter().zip(&values).any(|(key, value)| value.is_none() && !horizon.refuses_key(key))
        {
            return Err(ConnectError::Server("a row of nestsig_records was deleted".into()));
        }
        Ok((values, row_count))
    }

    pub(crate) async fn scan_keys(&self, start_key: &[u8]) -> Result<Vec<Bytes>, ConnectError> {
        let rows = self.client.query(SELECT_KEYS, &[&start_key, &(SCAN_PAGE_KEYS as i64)]).await?;
        self.check_durability().await?;
        rows.iter().map(|row| Ok(Bytes::copy_from_slice(row.try_get(0)?))).collect()
    }

    pub(crate) async fn find_uncovered_key(
        &self,
        keys: &[Bytes],
        position_keys: &[Bytes],
    ) -> Result<Option<Bytes>, ConnectError> {
        let [keys, position_keys]: [Vec<&[u8]>; 2] =
            [keys, position_keys].map(|keys| keys.iter().map(AsRef::as_ref).collect());
        let row = self.client.query_opt(SELECT_UNCOVERED_KEY, &[&keys, &position_keys]).await?;
        self.check_durability().await?;
        row.map(|row| Ok(Bytes::copy_from_slice(row.try_get(0)?))).transpose()
    }

    pub(crate) async fn expire_records(
        &self,
        horizon: Horizon,
        keys: &[Bytes],
    ) -> Result<(), ConnectError> {
        // A table that has replaced the checked one must keep its horizon.
        let (stored_horizon, _) = futures::try_join!(self.read_horizon(), self.check_durability())?;
        if stored_horizon == Horizon::default() {
            enable_retention(&self.client).await?;
        }
        if stored_horizon.merge(horizon) != stored_horizon {
            self.execute_batch(&build_horizon_update(horizon)).await?;
        }
        let keys: Vec<&[u8]> = keys.iter().map(AsRef::as_ref).collect();
        self.client.execute(DELETE_RECORDS, &[&keys]).await?;
        self.check_durability().await.map(drop)
    }

    pub(crate) async fn measure_table_size(&self) -> Result<u64, ConnectError> {
        let row =
            self.client.query_one("SELECT pg_total_relation_size('nestsig_records')", &[]).await?;
        Ok(row.try_get::<_, i64>(0)?.cast_unsigned())
    }

    pub(crate) async fn accept_loss(
        &self,
        positions: &VoidedPositions,
    ) -> Result<(), ConnectError> {
        let (identity, voided) =
            (self.read_value(IDENTITY_KEY).await?, self.read_value(VOIDED_KEY).await?);
        let entries = (positions.build_branch_entries(identity.as_deref(), voided.as_deref()))
            .map_err(|error| ConnectError::Server(error.to_string()))?;
        for Entry { key, value } in entries {
            self.client.execute(UPSERT_RECORD, &[&&key[..], &&value[..]]).await?;
        }
        Ok(())
    }

    fn record_write(&self, write: AcknowledgedWrite) {
        self.slot.acknowledged_writes.record_write(self.slot.index, write);
    }

    pub(crate) async fn read_horizon(&self) -> Result<Horizon, ConnectError> {
        Ok(Horizon::decode(self.read_value(HORIZON_KEY).await?.as_deref()))
    }

    async fn read_value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, ConnectError> {
        let row = self.client.query_opt(&self.select_records, &[&&[key][..]]).await?;
        Ok(row.map(|row| row.try_get(1)).transpose()?)
    }

    pub(crate) async fn execute_batch(&self, statements: &str) -> Result<(), ConnectError> {
        Ok(self.client.batch_execute(statements).await?)
    }

    /// Returns the stored values and the number of updated rows.
    pub(crate) async fn erase_records(
        &self,
        entries: &[Entry],
    ) -> Result<(Vec<Option<Bytes>>, usize), ConnectError> {
        let (keys, tombstones) = split_columns(&deduplicate_entries(entries));
        let (rows, _) = futures::try_join!(
            async { Ok(self.client.query(&self.erase_records, &[&keys, &tombstones]).await?) },
            self.check_durability(),
        )?;
        if let Some(row) = rows.first() {
            let (key, tombstone): (Vec<u8>, Vec<u8>) = (row.try_get(0)?, row.try_get(1)?);
            self.record_write(AcknowledgedWrite::Erasure(Entry::new(key, tombstone)));
        }
        Ok((match_rows_to_keys(&rows, entries.iter().map(|entry| &entry.key))?, rows.len()))
    }
}

/// Returns one implicit transaction that performs [`Horizon::merge`] on the stored horizon. Every
/// insert waits for its lock, so it must not span a round trip.
fn build_horizon_update(horizon: Horizon) -> String {
    let (key, value) = (hex::encode(HORIZON_KEY), hex::encode(horizon.encode()));
    format!(
        "SELECT pg_advisory_xact_lock(x'6e65737473696748'::bigint);
        INSERT INTO nestsig_records AS stored (key, value)
        VALUES (decode('{key}', 'hex'), decode('{value}', 'hex'))
        ON CONFLICT (key) DO UPDATE SET value = substr(excluded.value, 1, 1)
            || greatest(substr(stored.value, 2, 8), substr(excluded.value, 2, 8))
            || greatest(substr(stored.value, 10, 8), substr(excluded.value, 10, 8))"
    )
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
