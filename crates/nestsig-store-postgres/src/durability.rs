//! The server settings under which a commit is durable.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tokio_postgres::Row;

use crate::ConnectError;
use crate::failover::parse_awaited_names;
use crate::generation::TableIdentity;

pub(crate) const SELECT_SETTINGS: &str = "
    SELECT current_setting('fsync'), current_setting('synchronous_commit'),
           current_setting('synchronous_standby_names'), relpersistence = 'p',
        current_setting('full_page_writes')::boolean, pg_postmaster_start_time(),
        (SELECT oid FROM pg_database WHERE datname = current_database()), relfilenode, pg_backend_pid()
    FROM pg_class WHERE oid = 'nestsig_records'::regclass";

/// The servers that have synced a commit when it is acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitScope {
    Primary,
    PrimaryAndStandbys,
}

/// Returns the table that a result of [`SELECT_SETTINGS`] describes.
pub(crate) fn get_table_identity(
    row: &Row,
    is_failover_fenced: bool,
) -> Result<TableIdentity, ConnectError> {
    let standby_names: &str = if is_failover_fenced { "" } else { row.try_get(2)? };
    Ok(TableIdentity {
        server_start_time: row.try_get(5)?,
        database_oid: row.try_get(6)?,
        file_node: row.try_get(7)?,
        standby_names_hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(standby_names),
    })
}

/// Checks the result of [`SELECT_SETTINGS`].
pub(crate) fn check_settings(
    row: &Row,
    is_failover_fenced: bool,
) -> Result<CommitScope, ConnectError> {
    let create_error = |setting, actual: &str, expected| {
        Err(ConnectError::UnsafeSetting { setting, expected, actual: actual.into() })
    };
    let (fsync, synchronous_commit): (&str, &str) = (row.try_get(0)?, row.try_get(1)?);
    let (standby_names, is_table_logged): (&str, bool) = (row.try_get(2)?, row.try_get(3)?);
    if fsync != "on" {
        return create_error("fsync", fsync, "on");
    }
    // Without it, a page that a power loss tears can corrupt records that were synced long before.
    if !row.try_get::<_, bool>(4)? {
        return create_error("full_page_writes", "off", "on");
    }
    if !is_table_logged {
        return create_error("table nestsig_records", "UNLOGGED", "LOGGED");
    }
    let scope = match (synchronous_commit, standby_names) {
        ("on" | "remote_apply" | "remote_write" | "local", "") => CommitScope::Primary,
        ("on" | "remote_apply", _) => CommitScope::PrimaryAndStandbys,
        _ => return create_error("synchronous_commit", synchronous_commit, "on or remote_apply"),
    };
    if !is_failover_fenced {
        parse_awaited_names(standby_names)?;
    }
    Ok(scope)
}
