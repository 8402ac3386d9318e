//! The server settings under which a commit is durable.
//!
//! After every commit, the store refuses these:
//!
//! - `fsync`, `full_page_writes` or `synchronous_commit` set to `off`, or an `UNLOGGED` table;
//! - `synchronous_commit = local` or `remote_write` while `synchronous_standby_names` is set.

use tokio_postgres::Row;

use crate::ConnectError;

/// If `$1` is set and commits wait for standbys, the statement is also a *barrier*: it commits a log record
/// without changing a table, which a read-only session may do too.
pub(crate) const SELECT_SETTINGS: &str = "
    SELECT current_setting('fsync'), current_setting('synchronous_commit'),
        current_setting('synchronous_standby_names'), relpersistence = 'p',
        current_setting('full_page_writes')::boolean,
        CASE WHEN $1 AND current_setting('synchronous_standby_names') <> ''
            THEN pg_logical_emit_message(true, 'nestsig', '') IS NOT NULL END
    FROM pg_class WHERE oid = 'nestsig_records'::regclass";

/// The servers that have synced a commit when it is acknowledged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitScope {
    Primary,
    PrimaryAndStandbys,
}

/// Checks the result of [`SELECT_SETTINGS`].
pub(crate) fn check_settings(row: &Row) -> Result<CommitScope, ConnectError> {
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
    match (synchronous_commit, standby_names) {
        ("on" | "remote_apply" | "remote_write" | "local", "") => Ok(CommitScope::Primary),
        ("on" | "remote_apply", _) => Ok(CommitScope::PrimaryAndStandbys),
        _ => create_error("synchronous_commit", synchronous_commit, "on or remote_apply"),
    }
}
