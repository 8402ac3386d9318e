//! The versioned tables of a PostgreSQL store.

use tokio_postgres::Client;

use crate::ConnectError;

/// Marks the tables while a restore fills them. Every release refuses it.
const INCOMPLETE_VERSION: i32 = 0;
const INITIAL_VERSION: i32 = 1;
/// Has the same tables, but records may have been deleted. Coordinators that do not check the
/// horizon refuse it.
const RETENTION_VERSION: i32 = 2;

/// Release 972cbe9 starts retention only once every coordinator's session holds this lock.
pub(crate) const ANNOUNCE_RETENTION_SUPPORT: &str =
    "SELECT pg_advisory_lock_shared(x'6e657374'::int, 2)";

/// One implicit transaction. The advisory lock, whose key is "nestsig" in ASCII, serializes
/// concurrent commands. Statistics are off because `ANALYZE` would copy values into
/// `pg_statistic`, where an erasure does not reach them. A published table without a replica
/// identity cannot be updated.
const CREATE_TABLES: &str = "
    SELECT pg_advisory_xact_lock(x'6e657374736967'::bigint);
    CREATE TABLE IF NOT EXISTS nestsig_records (key bytea PRIMARY KEY, value bytea NOT NULL);
    ALTER TABLE nestsig_records ALTER COLUMN value SET STATISTICS 0;
    CREATE TABLE IF NOT EXISTS nestsig_schema (version integer);
    ALTER TABLE nestsig_schema REPLICA IDENTITY FULL;";

/// For the table of an earlier release. Only its owner may alter it.
const ADD_REPLICA_IDENTITY: &str = "
    DO $$ BEGIN
        IF EXISTS (SELECT FROM pg_class WHERE oid = 'nestsig_schema'::regclass
            AND relreplident = 'd' AND pg_has_role(relowner, 'USAGE'))
        THEN ALTER TABLE nestsig_schema REPLICA IDENTITY FULL; END IF;
    END $$";

/// What a connection expects of the tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SchemaMode {
    /// Only for an operator's command.
    CreateIfMissing,
    /// Creates missing tables as incomplete ones, and accepts such tables.
    Restore,
    RequireExisting,
}

/// Fails unless the tables, which `mode` may create, exist and have a version that it accepts.
pub(crate) async fn prepare_schema(client: &Client, mode: SchemaMode) -> Result<(), ConnectError> {
    client.batch_execute(ANNOUNCE_RETENTION_SUPPORT).await?;
    if !has_schema(client).await? {
        let version = match mode {
            SchemaMode::CreateIfMissing => INITIAL_VERSION,
            SchemaMode::Restore => INCOMPLETE_VERSION,
            SchemaMode::RequireExisting => return Err(ConnectError::Missing),
        };
        let insert_version = format!(
            "INSERT INTO nestsig_schema SELECT {version} WHERE NOT EXISTS (TABLE nestsig_schema)"
        );
        client.batch_execute(&[CREATE_TABLES, &insert_version].concat()).await?;
    }
    match read_version(client).await? {
        INITIAL_VERSION | RETENTION_VERSION => Ok(()),
        INCOMPLETE_VERSION if mode == SchemaMode::Restore => Ok(()),
        INCOMPLETE_VERSION => Err(ConnectError::IncompleteRestore),
        actual => Err(ConnectError::UnsupportedVersion { expected: RETENTION_VERSION, actual }),
    }
}

/// Must precede the first horizon. Incomplete tables stay incomplete.
pub(crate) async fn enable_retention(client: &Client) -> Result<(), ConnectError> {
    client.batch_execute(ADD_REPLICA_IDENTITY).await?;
    let statement = "UPDATE nestsig_schema SET version = $1 WHERE version = $2";
    client.execute(statement, &[&RETENTION_VERSION, &INITIAL_VERSION]).await?;
    Ok(())
}

/// Keeps coordinators and `store recover` from connecting until [`mark_complete`].
pub(crate) async fn mark_incomplete(client: &Client) -> Result<(), ConnectError> {
    write_version(client, INCOMPLETE_VERSION).await
}

pub(crate) async fn mark_complete(client: &Client, has_horizon: bool) -> Result<(), ConnectError> {
    write_version(client, if has_horizon { RETENTION_VERSION } else { INITIAL_VERSION }).await
}

async fn write_version(client: &Client, version: i32) -> Result<(), ConnectError> {
    client.execute("UPDATE nestsig_schema SET version = $1", &[&version]).await?;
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
