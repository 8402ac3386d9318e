//! The versioned tables of a PostgreSQL store.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use crate::ConnectError;

/// Marks the tables while a restore fills them. Every release refuses it.
const INCOMPLETE_VERSION: i32 = 0;
/// Releases up to 21bc6881 have the same tables with version 1 or 2. Their commits append no link.
const FIRST_VERSION: i32 = 1;
const CURRENT_VERSION: i32 = 3;

/// Each coordinator of 21bc6881 holds an advisory lock whose key starts with "sch" and the low 16 bits of its
/// schema's OID.
const HAS_EARLIER_COORDINATOR: &str = "
    SELECT EXISTS (
        SELECT FROM pg_locks JOIN pg_database ON pg_database.oid = database, pg_class
        WHERE locktype = 'advisory' AND objsubid = 1 AND datname = current_database()
        AND pg_class.oid = 'nestsig_records'::regclass
        AND (classid::bigint << 32 | objid::bigint) >> 24 = x'7363680000'::bigint | (relnamespace::bigint & 65535))";
/// The backend of a coordinator that has just stopped keeps that lock for a moment.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const DISCONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// Also accepts the tables of an earlier release.
    Upgrade,
    RequireExisting,
}

/// Fails unless the tables, which `mode` may create, exist and have a version that it accepts.
pub(crate) async fn prepare_schema(client: &Client, mode: SchemaMode) -> Result<(), ConnectError> {
    if !has_schema(client).await? {
        let version = match mode {
            SchemaMode::CreateIfMissing => CURRENT_VERSION,
            SchemaMode::Restore => INCOMPLETE_VERSION,
            SchemaMode::Upgrade | SchemaMode::RequireExisting => return Err(ConnectError::Missing),
        };
        let insert_version = format!(
            "INSERT INTO nestsig_schema SELECT {version} WHERE NOT EXISTS (TABLE nestsig_schema)"
        );
        client.batch_execute(&[CREATE_TABLES, &insert_version].concat()).await?;
    }
    match (read_version(client).await?, mode) {
        (CURRENT_VERSION, _)
        | (INCOMPLETE_VERSION..CURRENT_VERSION, SchemaMode::Restore)
        | (FIRST_VERSION..CURRENT_VERSION, SchemaMode::Upgrade) => Ok(()),
        (INCOMPLETE_VERSION, _) => Err(ConnectError::IncompleteRestore),
        (actual @ FIRST_VERSION..CURRENT_VERSION, _) => {
            Err(ConnectError::EarlierVersion { expected: CURRENT_VERSION, actual })
        }
        (actual, _) => Err(ConnectError::UnsupportedVersion { expected: CURRENT_VERSION, actual }),
    }
}

/// Raises the version of complete tables. A connected coordinator of an earlier release would not notice.
pub(crate) async fn upgrade_schema(client: &Client) -> Result<(), ConnectError> {
    if read_version(client).await? == CURRENT_VERSION {
        return Ok(());
    }
    let query = "SELECT has_table_privilege('nestsig_records', 'DELETE')";
    if !client.query_one(query, &[]).await?.try_get(0)? {
        return Err(ConnectError::MissingDeletePrivilege);
    }
    let deadline = Instant::now() + DISCONNECTION_TIMEOUT;
    while client.query_one(HAS_EARLIER_COORDINATOR, &[]).await?.try_get(0)? {
        if Instant::now() >= deadline {
            return Err(ConnectError::EarlierCoordinator);
        }
        sleep(DISCONNECTION_POLL_INTERVAL).await;
    }
    mark_complete(client).await
}

/// Keeps coordinators and `store recover` from connecting until [`mark_complete`].
pub(crate) async fn mark_incomplete(client: &Client) -> Result<(), ConnectError> {
    write_version(client, INCOMPLETE_VERSION).await
}

pub(crate) async fn mark_complete(client: &Client) -> Result<(), ConnectError> {
    write_version(client, CURRENT_VERSION).await
}

async fn write_version(client: &Client, version: i32) -> Result<(), ConnectError> {
    client.batch_execute(ADD_REPLICA_IDENTITY).await?;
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
