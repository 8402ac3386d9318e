//! The versioned tables of a PostgreSQL store.

use tokio_postgres::Client;

use super::ConnectError;

const SCHEMA_VERSION: i32 = 1;

/// One implicit transaction. The advisory lock, whose key is "nestsig" in ASCII, serializes
/// coordinators that start together. Statistics are off because `ANALYZE` would copy values into
/// `pg_statistic`, where an erasure does not reach them.
const CREATE_TABLES: &str = "
    SELECT pg_advisory_xact_lock(x'6e657374736967'::bigint);
    CREATE TABLE IF NOT EXISTS nestsig_records (key bytea PRIMARY KEY, value bytea NOT NULL);
    ALTER TABLE nestsig_records ALTER COLUMN value SET STATISTICS 0;
    CREATE TABLE IF NOT EXISTS nestsig_schema AS SELECT 1 AS version;";

/// Creates the tables on first use. Later starts need no `CREATE` privilege.
pub(super) async fn create_schema_if_missing(client: &Client) -> Result<(), ConnectError> {
    let row = client.query_one("SELECT to_regclass('nestsig_schema') IS NULL", &[]).await?;
    if row.try_get(0)? {
        client.batch_execute(CREATE_TABLES).await?;
    }
    Ok(())
}

pub(super) async fn check_schema_version(client: &Client) -> Result<(), ConnectError> {
    match client.query_one("SELECT version FROM nestsig_schema", &[]).await?.try_get(0)? {
        SCHEMA_VERSION => Ok(()),
        actual => Err(ConnectError::UnsupportedVersion { expected: SCHEMA_VERSION, actual }),
    }
}
