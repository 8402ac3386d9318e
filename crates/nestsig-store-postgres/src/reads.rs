//! The statements that read records and links.

use std::collections::HashMap;

use bytes::Bytes;
use nestsig_chain::{Chain, Heads, MAX_STREAM_COUNT, SETTINGS_KEY};
use nestsig_store::{Consistency, HORIZON_KEY, Horizon, SCAN_PAGE_KEYS, Snapshot, Values};
use tokio_postgres::{Client, Row, Statement};

use crate::ConnectError;
use crate::connection::Connection;
use crate::keys::{
    INTERNAL_KEYS, decode_links, encode_sequences, format_first_link_key, format_link_key,
    format_stream_end, format_stream_prefix,
};

type ValuesByKey<'row> = HashMap<Option<&'row [u8]>, &'row [u8]>;

const SELECT_RECORDS: &str = "SELECT key, value FROM nestsig_records WHERE key = ANY($1)";

/// Omits the keys from `$3` up to `$4`.
const SELECT_KEYS: &str = "
    (SELECT key FROM nestsig_records WHERE key >= $1 AND key < $3 ORDER BY key LIMIT $2) UNION ALL
    (SELECT key FROM nestsig_records WHERE key >= greatest($1, $4) ORDER BY key LIMIT $2)
    ORDER BY key LIMIT $2";

/// Selects the records `$1`, and a row without a key that concatenates each stream's links from the sequence
/// numbers `$2` on, or else its head. Being one statement, it sees a prefix of the server's commits.
fn build_snapshot_query() -> String {
    let (since_key, first_key) = (format_link_key("$2::bytea"), format_first_link_key());
    let (prefix, end) = (format_stream_prefix("stream"), format_stream_end());
    format!(
        "{SELECT_RECORDS} UNION ALL
        SELECT NULL, coalesce(string_agg(coalesce(
            (SELECT string_agg(key || value, '') FROM nestsig_records
                WHERE key >= greatest({since_key}, {first_key}) AND key < {end}),
            (SELECT key || value FROM nestsig_records
                WHERE key > {prefix} AND key < {end} ORDER BY key DESC LIMIT 1)), ''), '')
        FROM generate_series(0, {MAX_STREAM_COUNT} - 1) AS stream"
    )
}

pub(crate) struct ReadStatements {
    select_records: Statement,
    select_snapshot: Statement,
}

impl ReadStatements {
    pub(crate) async fn prepare(client: &Client) -> Result<Self, tokio_postgres::Error> {
        let snapshot_query = build_snapshot_query();
        let (select_records, select_snapshot) =
            futures::try_join!(client.prepare(SELECT_RECORDS), client.prepare(&snapshot_query))?;
        Ok(Self { select_records, select_snapshot })
    }
}

pub(crate) async fn get_records(
    connection: &Connection,
    keys: &[Bytes],
    consistency: Consistency,
) -> Result<Values, ConnectError> {
    let key_slices = Vec::from_iter(keys.iter().map(|key| &key[..]));
    let statement = &connection.reads.select_records;
    let select = async { Ok(connection.client.query(statement, &[&key_slices]).await?) };
    let rows = match consistency {
        Consistency::Linearizable => futures::try_join!(select, connection.confirm_reads())?.0,
        Consistency::Local => select.await?,
    };
    if consistency == Consistency::Local && !rows.is_empty() {
        connection.confirm_reads().await?;
    }
    let values = index_rows(&rows)?;
    Ok(keys.iter().map(|key| copy_value(&values, key)).collect())
}

/// Returns a snapshot that the synchronous standbys have too.
pub(crate) async fn read_snapshot(
    connection: &Connection,
    keys: &[Bytes],
    since: &Heads,
) -> Result<Snapshot, ConnectError> {
    // Requests are pipelined, in the order in which they are first polled.
    Ok(futures::try_join!(select_snapshot(connection, keys, since), connection.confirm_reads())?.0)
}

/// Returns a snapshot that may show commits which a synchronous standby lacks.
pub(crate) async fn select_snapshot(
    connection: &Connection,
    keys: &[Bytes],
    since: &Heads,
) -> Result<Snapshot, ConnectError> {
    let all_keys =
        Vec::from_iter(keys.iter().map(|key| &key[..]).chain([HORIZON_KEY, SETTINGS_KEY]));
    let (statement, sequences) = (&connection.reads.select_snapshot, encode_sequences(since));
    let rows = connection.client.query(statement, &[&all_keys, &sequences]).await?;
    let values = index_rows(&rows)?;
    let chain = Chain::from_iter(decode_links(values.get(&None).copied().unwrap_or_default()));
    connection.server.set_heads(chain.get_heads());
    Ok(Snapshot {
        values: keys.iter().map(|key| copy_value(&values, key)).collect(),
        horizon: Horizon::decode(values.get(&Some(HORIZON_KEY)).copied()),
        settings: copy_value(&values, SETTINGS_KEY),
        chain,
    })
}

pub(crate) async fn read_horizon(connection: &Connection) -> Result<Horizon, ConnectError> {
    let statement = &connection.reads.select_records;
    let row = connection.client.query_opt(statement, &[&&[HORIZON_KEY][..]]).await?;
    Ok(Horizon::decode(row.as_ref().map(|row| row.try_get(1)).transpose()?))
}

pub(crate) async fn scan_keys(
    connection: &Connection,
    start_key: &[u8],
) -> Result<Vec<Bytes>, ConnectError> {
    let (limit, omitted) = (SCAN_PAGE_KEYS as i64, INTERNAL_KEYS);
    let client = &connection.client;
    let rows =
        client.query(SELECT_KEYS, &[&start_key, &limit, &omitted.start, &omitted.end]).await?;
    rows.iter().map(|row| Ok(Bytes::copy_from_slice(row.try_get(0)?))).collect()
}

pub(crate) async fn measure_table_size(connection: &Connection) -> Result<u64, ConnectError> {
    let query = "SELECT pg_total_relation_size('nestsig_records')";
    Ok(connection.client.query_one(query, &[]).await?.try_get::<_, i64>(0)?.cast_unsigned())
}

fn index_rows(rows: &[Row]) -> Result<ValuesByKey<'_>, ConnectError> {
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}

fn copy_value(values: &ValuesByKey<'_>, key: &[u8]) -> Option<Bytes> {
    values.get(&Some(key)).copied().map(Bytes::copy_from_slice)
}
