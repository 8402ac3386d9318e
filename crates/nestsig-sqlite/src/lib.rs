//! Opens a SQLite file only together with its write-ahead log.
//!
//! While a database is open, and after a crash, its latest commits are only in `FILE-wal`. SQLite
//! opens a copy of `FILE` alone without an error, as an older state. So an open database has a marker
//! table in the main file, and a marker without a log is refused.

use std::path::{Path, PathBuf};

use rusqlite::{Connection, ErrorCode, OpenFlags};

const MARKER_TABLE: &str = "nestsig_is_open";

/// Why a database cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The main file was separated from the log at this path.
    #[error(
        "it was not closed, so its latest writes are in {0:?}, which is missing or empty. Copy that \
         file too. If it is lost, or another program has merged it, accept the state with the SQL \
         statement `DROP TABLE {MARKER_TABLE}`"
    )]
    MissingLog(PathBuf),
    /// The path cannot be resolved.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// SQLite has failed.
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
}

/// The only writer of a database. Dropping it removes the marker.
pub struct Database {
    /// In WAL mode, with every commit synced.
    pub connection: Connection,
}

impl Database {
    /// Opens the existing file `path`. `prepare` runs first, and must exclude other writers.
    pub fn open<E: From<Error>>(
        path: &Path,
        prepare: impl FnOnce(&Connection) -> Result<(), E>,
    ) -> Result<Self, E> {
        // SQLite keeps the log beside the target of a link, and reads `:memory:` as no file.
        let path = path.canonicalize().map_err(Error::from)?;
        let mut log_path = path.clone().into_os_string();
        log_path.push("-wal");
        // Any reader creates an empty log. That of a writer has at least the marker's commit.
        let has_log = std::fs::metadata(&log_path).is_ok_and(|metadata| metadata.len() > 0);
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)
            .map_err(Error::from)?;
        prepare(&connection)?;
        if !has_log && connection.table_exists(None, MARKER_TABLE).map_err(Error::from)? {
            return Err(Error::MissingLog(log_path.into()).into());
        }
        write_marker(&connection).map_err(Error::from)?;
        Ok(Self { connection })
    }
}

fn write_marker(connection: &Connection) -> rusqlite::Result<()> {
    let result = connection.execute_batch(&format!(
        "PRAGMA journal_mode = WAL;
        PRAGMA synchronous = FULL;
        CREATE TABLE IF NOT EXISTS {MARKER_TABLE} (unused);
        PRAGMA wal_checkpoint(FULL);"
    ));
    // A full disk must not withhold the stored signatures of a force close.
    result.or_else(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => Ok(()),
        _ => Err(error),
    })
}

impl Drop for Database {
    fn drop(&mut self) {
        let result = self.connection.execute(&format!("DROP TABLE IF EXISTS {MARKER_TABLE}"), []);
        if result.is_err() {
            // The marker stays, so the log must stay too.
            let option = rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
            let _ = self.connection.set_db_config(option, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_database(path: &Path, pragmas: &str) -> Result<Database, Error> {
        Database::open(path, |connection| Ok(connection.execute_batch(pragmas)?))
    }

    #[test]
    fn statement_in_the_error_accepts_a_file_without_its_log() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path] = ["a.db", "b.db"].map(|name| directory.path().join(name));
        std::fs::write(&path, "").unwrap();
        let _database = open_database(&path, "").unwrap();
        std::fs::copy(&path, &copy_path).unwrap();
        let error = open_database(&copy_path, "").err().unwrap().to_string();
        let statement = error.split('`').nth(1).unwrap();
        Connection::open(&copy_path).unwrap().execute_batch(statement).unwrap();
        open_database(&copy_path, "").unwrap();
    }

    #[test]
    fn database_opens_without_space_for_the_marker_and_after_a_failed_removal() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let pragmas = "PRAGMA journal_mode = WAL; PRAGMA max_page_count = 1";
        let database = open_database(file.path(), pragmas).unwrap();
        assert!(!database.connection.table_exists(None, MARKER_TABLE).unwrap());
        drop(database);

        let database = open_database(file.path(), "").unwrap();
        database.connection.execute_batch("PRAGMA query_only = ON").unwrap();
        drop(database);
        open_database(file.path(), "").unwrap();
    }
}
