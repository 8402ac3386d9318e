//! The versioned tables of a PostgreSQL store.

use tokio_postgres::Client;

use super::ConnectError;

const INITIAL_VERSION: i32 = 1;
/// Has the same tables, but records may have been deleted. Coordinators that do not check the
/// horizon refuse it.
const RETENTION_VERSION: i32 = 2;

/// Release 972cbe9 starts retention only once every coordinator's session holds this lock.
pub(super) const ANNOUNCE_RETENTION_SUPPORT: &str =
    "SELECT pg_advisory_lock_shared(x'6e657374'::int, 2)";

/// One implicit transaction. The advisory lock, whose key is "nestsig" in ASCII, serializes
/// concurrent commands. Statistics are off because `ANALYZE` would copy values into
/// `pg_statistic`, where an erasure does not reach them.
const CREATE_TABLES: &str = "
    SELECT pg_advisory_xact_lock(x'6e657374736967'::bigint);
    CREATE TABLE IF NOT EXISTS nestsig_records (key bytea PRIMARY KEY, value bytea NOT NULL);
    ALTER TABLE nestsig_records ALTER COLUMN value SET STATISTICS 0;
    CREATE TABLE IF NOT EXISTS nestsig_schema AS SELECT 1 AS version;";

pub(super) async fn create_schema_if_missing(client: &Client) -> Result<(), ConnectError> {
    if !has_schema(client).await? {
        client.batch_execute(CREATE_TABLES).await?;
    }
    Ok(())
}

pub(super) async fn check_schema_version(client: &Client) -> Result<(), ConnectError> {
    client.batch_execute(ANNOUNCE_RETENTION_SUPPORT).await?;
    if !has_schema(client).await? {
        return Err(ConnectError::Missing);
    }
    match read_version(client).await? {
        INITIAL_VERSION | RETENTION_VERSION => Ok(()),
        actual => Err(ConnectError::UnsupportedVersion { expected: RETENTION_VERSION, actual }),
    }
}

/// Must precede the first horizon.
pub(super) async fn enable_retention(client: &Client) -> Result<(), ConnectError> {
    client.execute("UPDATE nestsig_schema SET version = $1", &[&RETENTION_VERSION]).await?;
    Ok(())
}

async fn has_schema(client: &Client) -> Result<bool, ConnectError> {
    Ok(client
        .query_one("SELECT to_regclass('nestsig_schema') IS NOT NULL", &[])
        .await?
        .try_get(0)?)
}

async fn read_version(client: &Client) -> Result<i32, ConnectError> {
    Ok(client.query_one("SELECT version FROM nestsig_schema", &[]).await?.try_get(0)?)
}
