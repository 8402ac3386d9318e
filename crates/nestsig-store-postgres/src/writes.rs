//! The transactions that change records, each of which appends a link.
//!
//! A transaction's statements are pipelined, so it holds no lock during a round trip. They pass values on in
//! settings that are local to it. Each needs the snapshot that follows the lock of the one before:
//!
//! 1. Take the *table lock*: exclusively to change the horizon or the branch or to append the first link,
//!    and otherwise shared.
//! 2. Change rows if the branch is the expected one and the required links exist, and hash those that have changed.
//! 3. If there are any, lock the free stream with the lowest sequence number.
//! 4. Insert the successor of that stream's head.
//!
//! Locks are advisory and links are only inserted, so an old snapshot, as of `pg_dump`, slows no commit.

use std::collections::BTreeMap;

use bytes::Bytes;
use nestsig_chain::{Heads, MAX_STREAM_COUNT, SETTINGS_KEY, Settings};
use nestsig_store::horizon::get_expiry_time_ms;
use nestsig_store::{Change, Configuration, Entry, HORIZON_KEY, Horizon, Snapshot, Write};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};

use crate::ConnectError;
use crate::connection::Connection;
use crate::durability::CommitScope;
use crate::keys::{
    LINK_KEYS, encode_link_key, encode_sequences, format_all_heads, format_first_link_key,
    format_heads, format_link_key, format_literal, format_stream_prefix,
};
use crate::reads::{read_horizon, select_snapshot};

/// The first key of every advisory lock, since those reach the whole database. The second is a stream's
/// index, or -1 for the table lock.
const LOCK_CLASS: &str = "'nestsig_records'::regclass::oid::integer";

/// Concurrent statements do not deadlock, because each passes its keys in ascending order. Times
/// are big-endian, so they compare as bytes.
const INSERT_RECORDS: &str = "changed AS (
    INSERT INTO nestsig_records (key, value)
    SELECT key, value FROM unnest($2::bytea[], $3::bytea[], $4::bigint[]) AS input (key, value, time_ms)
    WHERE (TABLE is_allowed) AND (int8send(time_ms) <
        (SELECT substring(value FROM 2 FOR 8) FROM nestsig_records WHERE key = $5)) IS NOT TRUE
    ON CONFLICT (key) DO NOTHING RETURNING key, value)";

const ERASE_RECORDS: &str = "
    locked AS MATERIALIZED (
        SELECT key, tombstone
        FROM unnest($2::bytea[], $3::bytea[]) AS input (key, tombstone) JOIN nestsig_records USING (key)
        WHERE (TABLE is_allowed) AND value <> tombstone ORDER BY key FOR UPDATE OF nestsig_records),
    changed AS (
        UPDATE nestsig_records SET value = tombstone FROM locked WHERE nestsig_records.key = locked.key
        RETURNING locked.key, value)";

const DELETE_RECORDS: &str = "changed AS (
    DELETE FROM nestsig_records WHERE key = ANY(ARRAY(
        SELECT key FROM nestsig_records WHERE (TABLE is_allowed) AND key = ANY($2) ORDER BY key FOR UPDATE))
    RETURNING key, ''::bytea AS value)";

/// Performs [`Horizon::merge`] on the record `$2`.
const ADVANCE_HORIZON: &str = "changed AS (
    INSERT INTO nestsig_records AS stored (key, value) SELECT $2::bytea, $3::bytea WHERE (TABLE is_allowed)
    ON CONFLICT (key) DO UPDATE SET value = substr(excluded.value, 1, 1)
        || greatest(substr(stored.value, 2, 8), substr(excluded.value, 2, 8))
        || greatest(substr(stored.value, 10, 8), substr(excluded.value, 10, 8))
    RETURNING key, value)";

/// Returns the condition that the links exist whose keys are the parameter `keys_index`, and whose hashes are the next one.
fn format_link_check(keys_index: usize) -> String {
    let hashes_index = keys_index + 1;
    format!(
        "NOT EXISTS (
            SELECT FROM unnest(${keys_index}::bytea[], ${hashes_index}::bytea[]) AS required (link_key, hash)
            WHERE hash IS DISTINCT FROM (SELECT value FROM nestsig_records WHERE key = link_key))"
    )
}

/// Returns the parameters of [`format_link_check`] for `heads`.
fn encode_links(heads: &Heads) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    (heads.iterate_links())
        .filter(|(_, link)| link.sequence > 0)
        .map(|(index, link)| (encode_link_key(index, link.sequence), link.hash.to_vec()))
        .unzip()
}

/// Replaces the settings `$2` with `$3` if the links with the keys `$4` have the hashes `$5`, and then deletes
/// the links below the sequence numbers `$6`.
fn build_settings_update() -> String {
    let (settings_key, floor_key) = (format_literal(SETTINGS_KEY), format_literal(LINK_KEYS.start));
    let (heads, first_key) = (format_all_heads(), format_first_link_key());
    let (kept_key, sequence_start) = (format_link_key("$6::bytea"), LINK_KEYS.start.len() + 2);
    let link_check = format_link_check(4);
    let empty_key = format!("{} || int8send(0)", format_stream_prefix("stream"));
    format!(
        "has_links AS (SELECT (TABLE is_allowed) AND {link_check}),
        updated AS (
            UPDATE nestsig_records SET value = $3::bytea
            WHERE (TABLE has_links) AND key = {settings_key} AND value = $2::bytea RETURNING key, value),
        inserted AS (
            INSERT INTO nestsig_records SELECT {settings_key}, $3 WHERE (TABLE has_links) AND $2 IS NULL
            ON CONFLICT (key) DO NOTHING RETURNING key, value),
        changed AS (TABLE updated UNION ALL TABLE inserted),
        bounds AS MATERIALIZED (
            SELECT stream, {first_key} AS first_key,
                greatest({first_key}, least({kept_key}, coalesce(key, {empty_key}))) AS kept_key
            FROM {heads} AS head WHERE EXISTS (TABLE changed)),
        pruned AS (
            DELETE FROM nestsig_records WHERE key = ANY(ARRAY(
                SELECT link.key FROM bounds, LATERAL (
                    SELECT key FROM nestsig_records WHERE key >= first_key AND key < kept_key OFFSET 0) AS link))),
        floor AS (
            INSERT INTO nestsig_records
            SELECT {floor_key}, string_agg(substr(kept_key, {sequence_start}), '' ORDER BY stream)
            FROM bounds HAVING count(*) > 0 ON CONFLICT (key) DO UPDATE SET value = excluded.value)"
    )
}

/// Returns step 1.
fn build_begin(lock_function: &str) -> String {
    format!("BEGIN; SELECT {lock_function}({LOCK_CLASS}, -1); SET LOCAL nestsig.is_locked = 'on'")
}

/// Returns step 2 for `tables`, whose table `changed` has the changed rows. It selects the branch and the row
/// count. `$1` is the expected branch, or null for any. The required links follow the parameter `last_index` of
/// `tables`, and it selects whether they exist. If `BEGIN` was cancelled, it changes nothing.
fn build_change(tag: u8, tables: &str, last_index: usize) -> String {
    let link_check = format_link_check(last_index + 1);
    let (settings_key, tag) = (format_literal(SETTINGS_KEY), format_literal(&[tag]));
    format!(
        "WITH branch AS (
            SELECT coalesce((SELECT ('x' || encode(substr(value, 2, 8), 'hex'))::bit(64)::bigint
                FROM nestsig_records WHERE key = {settings_key} AND length(value) > 8), 0)),
        has_required AS (SELECT {link_check}),
        is_allowed AS (
            SELECT current_setting('nestsig.is_locked', true) = 'on' AND ($1::bigint = (TABLE branch)) IS NOT FALSE
                AND (TABLE has_required)),
        {tables}
        SELECT (TABLE branch), count(*), (TABLE has_required), set_config('nestsig.digest', encode(sha256(string_agg(
            {tag} || int4send(length(key)) || int4send(length(value)) || key || value, '' ORDER BY key)), 'hex'), true)
        FROM changed"
    )
}

/// Returns step 3, which locks the first free one of the streams `$2`. If none is free it waits for one, whose
/// holder waits for no lock. `$1` allows the first link. With standbys, it selects the number of visible commits.
fn build_stream_lock() -> String {
    let (heads, [start, end]) =
        (format_all_heads(), [LINK_KEYS.start, LINK_KEYS.end].map(format_literal));
    format!(
        "SELECT CASE WHEN current_setting('synchronous_standby_names') <> ''
                THEN (SELECT sum(sequence)::bigint FROM {heads} AS head) END,
            set_config('nestsig.stream', coalesce(
                (SELECT stream FROM unnest($2::integer[]) AS stream
                    WHERE pg_try_advisory_xact_lock({LOCK_CLASS}, stream) LIMIT 1),
                (SELECT stream FROM mod(pg_backend_pid(), {MAX_STREAM_COUNT}) AS stream,
                    pg_advisory_xact_lock({LOCK_CLASS}, stream)))::text, true)
        WHERE current_setting('nestsig.digest', true) <> '' AND ($1 OR (
            SELECT true FROM nestsig_records WHERE key > {start} AND key < {end} ORDER BY key DESC LIMIT 1))"
    )
}

/// Returns step 4.
fn build_link_insert() -> String {
    let head =
        format_heads("(SELECT nullif(current_setting('nestsig.stream', true), '')::integer)");
    let prefix = format_stream_prefix("stream");
    format!(
        "INSERT INTO nestsig_records
        SELECT {prefix} || int8send(sequence + 1), sha256(hash || decode(current_setting('nestsig.digest', true), 'hex'))
        FROM {head} AS head WHERE stream IS NOT NULL"
    )
}

pub(crate) struct WriteStatements {
    insert_records: Statement,
    erase_records: Statement,
    delete_records: Statement,
    advance_horizon: Statement,
    update_settings: Statement,
    lock_stream: Statement,
    insert_link: Statement,
}

impl WriteStatements {
    pub(crate) async fn prepare(client: &Client) -> Result<Self, tokio_postgres::Error> {
        let prepare = async |query: String| client.prepare(&query).await;
        let (insert, erase, delete, advance, update, lock_stream, insert_link) = futures::try_join!(
            prepare(build_change(b'i', INSERT_RECORDS, 5)),
            prepare(build_change(b'e', ERASE_RECORDS, 3)),
            prepare(build_change(b'd', DELETE_RECORDS, 2)),
            prepare(build_change(b'h', ADVANCE_HORIZON, 3)),
            prepare(build_change(b's', &build_settings_update(), 6)),
            prepare(build_stream_lock()),
            prepare(build_link_insert()),
        )?;
        Ok(Self {
            insert_records: insert,
            erase_records: erase,
            delete_records: delete,
            advance_horizon: advance,
            update_settings: update,
            lock_stream,
            insert_link,
        })
    }
}

/// The result of a write whose connection remains usable.
pub(crate) struct Commit {
    /// The branch that the write found. Unless that is the expected one, nothing has changed.
    pub(crate) branch: u64,
    /// Otherwise nothing has changed.
    pub(crate) has_required_links: bool,
    pub(crate) changed_row_count: usize,
    /// The synchronous standbys have it too.
    pub(crate) snapshot: Snapshot,
}

#[derive(Clone, Copy)]
enum TableLock {
    Shared,
    Exclusive,
}

/// What the transactions of one write have in common.
struct Transaction<'a> {
    connection: &'a Connection,
    branch: Option<i64>,
    required: &'a Heads,
    since: &'a Heads,
    may_start_chain: bool,
}

pub(crate) async fn commit_write(
    connection: &Connection,
    write: &Write,
) -> Result<Commit, ConnectError> {
    commit_change(connection, &write.change, Some(write.branch), &write.required, &write.since)
        .await
}

/// Like [`commit_write`]. Without a `branch`, it accepts any.
pub(crate) async fn commit_change(
    connection: &Connection,
    change: &Change,
    branch: Option<u64>,
    required: &Heads,
    since: &Heads,
) -> Result<Commit, ConnectError> {
    let transaction = Transaction {
        connection,
        branch: branch.map(u64::cast_signed),
        required,
        since,
        may_start_chain: matches!(change, Change::Configure(_)),
    };
    match change {
        Change::Insert(entries) => transaction.insert_records(entries).await,
        Change::Erase(entries) => transaction.erase_records(entries).await,
        Change::Expire { horizon, keys } => transaction.expire_records(*horizon, keys).await,
        Change::Configure(configuration) => transaction.update_settings(configuration).await,
    }
}

impl Transaction<'_> {
    async fn insert_records(&self, entries: &[Entry]) -> Result<Commit, ConnectError> {
        let (keys, values) = split_unique_entries(entries);
        let times_ms =
            Vec::from_iter(keys.iter().map(|key| get_expiry_time_ms(key).map(u64::cast_signed)));
        let statement = &self.connection.writes.insert_records;
        let parameters: [&(dyn ToSql + Sync); _] = [&keys, &values, &times_ms, &HORIZON_KEY];
        self.commit(TableLock::Shared, statement, &parameters, entries).await
    }

    async fn erase_records(&self, entries: &[Entry]) -> Result<Commit, ConnectError> {
        let (keys, tombstones) = split_unique_entries(entries);
        let statement = &self.connection.writes.erase_records;
        self.commit(TableLock::Shared, statement, &[&keys, &tombstones], entries).await
    }

    /// The horizon advances in a transaction of its own, so that no insert waits for the deletion.
    async fn expire_records(
        &self,
        horizon: Horizon,
        keys: &[Bytes],
    ) -> Result<Commit, ConnectError> {
        let (statements, stored) = (&self.connection.writes, read_horizon(self.connection).await?);
        if stored.merge(horizon) != stored {
            let parameters: [&(dyn ToSql + Sync); _] = [&HORIZON_KEY, &&horizon.encode()[..]];
            let statement = &statements.advance_horizon;
            let commit = self.commit(TableLock::Exclusive, statement, &parameters, &[]).await?;
            if keys.is_empty() || commit.changed_row_count == 0 {
                return Ok(commit);
            }
        }
        let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
        self.commit(TableLock::Shared, &statements.delete_records, &[&keys], &[]).await
    }

    async fn update_settings(&self, configuration: &Configuration) -> Result<Commit, ConnectError> {
        let Configuration { expected_settings, required, settings, first_kept } = configuration;
        let expected_settings = expected_settings.as_deref();
        let keeps_branch =
            Settings::read_branch(expected_settings) == Settings::read_branch(Some(settings));
        // A store that has the required links has a first link.
        let is_shared = keeps_branch && !required.is_empty();
        let lock = if is_shared { TableLock::Shared } else { TableLock::Exclusive };
        let (link_keys, hashes) = encode_links(required);
        let sequences = encode_sequences(first_kept);
        let parameters: [&(dyn ToSql + Sync); _] =
            [&expected_settings, &&settings[..], &link_keys, &hashes, &sequences];
        self.commit(lock, &self.connection.writes.update_settings, &parameters, &[]).await
    }

    /// Runs the four steps with `change` as the second, and then reads the keys of `entries`.
    async fn commit(
        &self,
        lock: TableLock,
        change: &Statement,
        parameters: &[&(dyn ToSql + Sync)],
        entries: &[Entry],
    ) -> Result<Commit, ConnectError> {
        let (connection, Connection { client, writes, .. }) = (self.connection, self.connection);
        let begin = build_begin(match lock {
            TableLock::Shared => "pg_advisory_xact_lock_shared",
            TableLock::Exclusive => "pg_advisory_xact_lock",
        });
        let (link_keys, hashes) = encode_links(self.required);
        let parameters = [&[&self.branch as _], parameters, &[&link_keys, &hashes]].concat();
        let keys = Vec::from_iter(entries.iter().map(|entry| entry.key.clone()));
        let streams = connection.server.sort_streams();
        // Requests are pipelined, in the order in which they are first polled.
        let ((), result, stream, _, (), snapshot, scope) = futures::try_join!(
            connection.execute_batch(&begin),
            async { Ok(client.query_one(change, &parameters).await?) },
            async {
                Ok(client
                    .query_opt(&writes.lock_stream, &[&self.may_start_chain, &streams])
                    .await?)
            },
            async { Ok(client.execute(&writes.insert_link, &[]).await?) },
            connection.execute_batch("COMMIT"),
            select_snapshot(connection, &keys, self.since),
            connection.check_durability(),
        )?;
        // The standbys have this commit, and so every commit that was visible before it.
        let earlier_count = stream.map_or(Ok(None), |row| row.try_get::<_, Option<i64>>(0))?;
        let replicated_count = earlier_count.map(|count| count.cast_unsigned() + 1);
        if scope == CommitScope::PrimaryAndStandbys
            && replicated_count != Some(snapshot.chain.get_heads().count_commits())
        {
            connection.confirm_reads().await?;
        }
        Ok(Commit {
            branch: result.try_get::<_, i64>(0)?.cast_unsigned(),
            has_required_links: result.try_get(2)?,
            changed_row_count: result.try_get::<_, i64>(1)? as usize,
            snapshot,
        })
    }
}

/// Returns the keys in ascending order, and the first value of each.
fn split_unique_entries(entries: &[Entry]) -> (Vec<&[u8]>, Vec<&[u8]>) {
    let mut unique_entries = BTreeMap::new();
    for entry in entries {
        unique_entries.entry(&entry.key[..]).or_insert(&entry.value[..]);
    }
    unique_entries.into_iter().unzip()
}
