//! The sum of the hashes of all rows. Temporary triggers update it, so it follows every rollback.

use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Result};
use twox_hash::XxHash3_64;

use crate::COUNT_TABLE;

/// It holds the digest, and exists only in a database that was written and not closed.
pub(crate) const MARKER_TABLE: &str = "nestsig_is_open";

/// Defines `nestsig_add_row(digest, sign, values...)`.
pub(crate) fn register_function(connection: &Connection) -> Result<()> {
    // Without `recursive_triggers`, `REPLACE` deletes a row without its trigger.
    connection.execute_batch("PRAGMA recursive_triggers = ON; PRAGMA temp_store = MEMORY")?;
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
    connection.create_scalar_function("nestsig_add_row", -1, flags, |context| {
        let (digest, sign): (i64, i64) = (context.get(0)?, context.get(1)?);
        Ok(digest.wrapping_add(sign.wrapping_mul(hash_row(context))))
    })
}

fn hash_row(context: &Context) -> i64 {
    let hash_bytes = XxHash3_64::oneshot_with_seed;
    let hash = (2..context.len()).fold(0, |seed, index| match context.get_raw(index) {
        ValueRef::Null => hash_bytes(seed, &[]),
        ValueRef::Integer(value) => hash_bytes(seed, &value.to_be_bytes()),
        ValueRef::Real(value) => hash_bytes(seed, &value.to_be_bytes()),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => hash_bytes(seed, bytes),
    });
    hash.cast_signed()
}

struct Table {
    name: String,
    columns: Vec<String>,
}

impl Table {
    /// Returns the SQL expression that adds or subtracts the row `alias`.
    fn format_update(&self, digest: &str, sign: i8, alias: &str) -> String {
        let columns = self.columns.iter().map(|column| format!(", {alias}.\"{column}\""));
        format!("nestsig_add_row({digest}, {sign}, '{}'{})", self.name, String::from_iter(columns))
    }
}

fn list_names(connection: &Connection, query: &str) -> Result<Vec<String>> {
    connection.prepare(query)?.query_map([], |row| row.get(0))?.collect()
}

fn list_tables(connection: &Connection) -> Result<Vec<Table>> {
    let query = format!(
        "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*' \
         AND name NOT IN ('{MARKER_TABLE}', '{COUNT_TABLE}')"
    );
    let tables = list_names(connection, &query)?.into_iter().map(|name| {
        let query = format!("SELECT name FROM pragma_table_info('{name}')");
        Ok(Table { columns: list_names(connection, &query)?, name })
    });
    tables.collect()
}

pub(crate) fn compute_digest(connection: &Connection) -> Result<i64> {
    let mut digest = 0_i64;
    for table in list_tables(connection)? {
        let hash = table.format_update("0", 1, "entry");
        let query = format!("SELECT {hash} FROM \"{}\" AS entry", table.name);
        for hash in connection.prepare(&query)?.query_map([], |row| row.get(0))? {
            digest = digest.wrapping_add(hash?);
        }
    }
    Ok(digest)
}

pub(crate) fn read_stored_digest(connection: &Connection) -> Result<Option<i64>> {
    if !connection.column_exists(None, MARKER_TABLE, "digest")? {
        return Ok(None);
    }
    connection.query_one(&format!("SELECT digest FROM {MARKER_TABLE}"), [], |row| row.get(0))
}

/// Stores the digest, and creates the triggers for the current schema. It needs a transaction.
pub(crate) fn track_rows(connection: &Connection) -> Result<()> {
    let triggers = "SELECT name FROM temp.sqlite_schema WHERE type = 'trigger'";
    for name in list_names(connection, triggers)? {
        connection.execute(&format!("DROP TRIGGER temp.\"{name}\""), [])?;
    }
    connection.execute_batch(&format!(
        "DROP TABLE IF EXISTS {MARKER_TABLE};
        CREATE TABLE {MARKER_TABLE} (digest INTEGER NOT NULL);"
    ))?;
    let digest = compute_digest(connection)?;
    connection.execute(&format!("INSERT INTO {MARKER_TABLE} VALUES (?)"), [digest])?;
    for table in list_tables(connection)? {
        let without_old_row = table.format_update("digest", -1, "OLD");
        for (event, digest) in [
            ("INSERT", &table.format_update("digest", 1, "NEW")),
            ("UPDATE", &table.format_update(&without_old_row, 1, "NEW")),
            ("DELETE", &without_old_row),
        ] {
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER \"{name}_{event}\" AFTER {event} ON main.\"{name}\"
                BEGIN UPDATE {MARKER_TABLE} SET digest = {digest}; END",
                name = table.name
            ))?;
        }
    }
    Ok(())
}
