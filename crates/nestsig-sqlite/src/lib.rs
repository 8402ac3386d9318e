//! Opens a SQLite file only if it has every commit that was confirmed.
//!
//! SQLite itself opens an older state without an error: a file without its write-ahead log, a log
//! with a damaged frame, or a file and a log that were copied at different times. So every commit
//! updates two values, which the next start verifies:
//!
//! - A count, which is also synced to `FILE-watermark`. It shows that the last commits are missing.
//! - A digest of all rows. It shows that earlier ones are missing. Its table exists from the first
//!   write until the database is closed, so a closed `FILE` is valid alone.
//!
//! Opening writes nothing, so a database on a full disk can be read.

mod digest;
mod error;
mod lock;
#[cfg(test)]
mod tests;
mod watermark;

use std::fs::OpenOptions;
use std::io::ErrorKind;
use std::ops::Deref;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, OpenFlags, TransactionBehavior};

use crate::digest::MARKER_TABLE;
pub use crate::error::Error;
use crate::lock::Lock;
pub use crate::lock::{Access, close_inherited_locks};
use crate::watermark::Watermark;

const LOG_SUFFIX: &str = "-wal";
const WATERMARK_SUFFIX: &str = "-watermark";
const COUNT_TABLE: &str = "nestsig_commits";

type Result<T, E = Error> = std::result::Result<T, E>;

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

/// Fails if `path` is absent although its log or its watermark exists. Call it before creating `path`.
pub fn check_no_remnants(path: &Path) -> Result<()> {
    let remnants = [LOG_SUFFIX, WATERMARK_SUFFIX].map(|suffix| append_suffix(path, suffix));
    match remnants.into_iter().find(|remnant| remnant.exists() && !path.exists()) {
        Some(remnant) => Err(Error::MissingMainFile(remnant)),
        None => Ok(()),
    }
}

/// Creates an empty database with access for its owner only, unless `path` exists.
pub fn create_if_absent(path: &Path) -> Result<()> {
    check_no_remnants(path)?;
    match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error.into()),
        _ => Ok(()),
    }
}

/// The only writer of a database.
pub struct Database {
    connection: Connection,
    path: PathBuf,
    /// `None` until the first write.
    writer: Option<Writer>,
    /// Dropped after `connection`.
    lock: Lock,
}

struct Writer {
    watermark: Watermark,
    /// The files that must still have their names for a commit to be found again.
    inodes: [(PathBuf, u64); 3],
    /// That for which the digest's triggers were created.
    schema_version: i32,
}

impl Database {
    /// Locks and verifies the existing file `path`. A refused file and its log stay as they are.
    pub fn open(path: &Path, access: Access) -> Result<Self> {
        Self::open_with_mode(path, access, true)
    }

    /// Like [`Self::open`], for a volume on which no file can be written or created. Every write fails.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Self::open_with_mode(path, Access::Exclusive, false)
    }

    fn open_with_mode(path: &Path, access: Access, is_writable: bool) -> Result<Self> {
        // SQLite keeps the log beside the target of a link, and reads `:memory:` as no file.
        let path = path.canonicalize()?;
        let lock = Lock::acquire(&path, access, is_writable)?;
        let has_log = append_suffix(&path, LOG_SUFFIX).metadata().is_ok_and(|log| log.len() > 0);
        let bytes = path.as_os_str().as_bytes().iter();
        let mut uri =
            format!("file:{}?", String::from_iter(bytes.map(|byte| format!("%{byte:02x}"))));
        uri += match (is_writable, has_log) {
            (true, _) => "mode=rw",
            (false, true) => "mode=ro",
            // Any other connection creates a log.
            (false, false) => "mode=ro&immutable=1",
        };
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_URI;
        let connection = match access {
            Access::WithReaders => Connection::open_with_flags(&uri, flags)?,
            Access::Exclusive => {
                // SQLite's own lock would conflict with `lock`.
                let connection = Connection::open_with_flags_and_vfs(&uri, flags, "unix-none")?;
                connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
                connection
            }
        };
        connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.pragma_update(None, "synchronous", "FULL")?;
        digest::register_function(&connection)?;
        verify_state(&connection, &path, has_log)?;
        Ok(Self { connection, path, writer: None, lock })
    }

    /// Returns the connection, for reads and pragmas. Every write needs [`Self::begin_transaction`].
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Starts a write transaction, which may also change the schema.
    pub fn begin_transaction(&mut self) -> Result<Transaction<'_>> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => self.prepare_writes()?,
        };
        let writer = self.writer.insert(writer);
        let inner = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        Ok(Transaction { inner, writer })
    }

    /// Moves the log's commits into the main file and empties it, which removes replaced rows.
    pub fn truncate_log(&self) -> Result<()> {
        let query = "PRAGMA wal_checkpoint(TRUNCATE)";
        let is_busy: bool = self.connection.query_one(query, [], |row| row.get(0))?;
        if is_busy { Err(Error::BlockedByReader) } else { Ok(()) }
    }

    /// Creates the watermark, and then puts the marker, which requires it, into the main file.
    fn prepare_writes(&mut self) -> Result<Writer> {
        let watermark_path = append_suffix(&self.path, WATERMARK_SUFFIX);
        let watermark = Watermark::create(&watermark_path, read_commit_count(&self.connection)?)?;
        self.connection.pragma_update(None, "journal_mode", "WAL")?;
        let transaction = self.connection.transaction()?;
        transaction.execute_batch(&format!(
            "CREATE TABLE IF NOT EXISTS {COUNT_TABLE} (id INTEGER PRIMARY KEY, count INTEGER NOT NULL);
            INSERT OR IGNORE INTO {COUNT_TABLE} VALUES (0, 0);"
        ))?;
        digest::track_rows(&transaction)?;
        let schema_version = read_schema_version(&transaction)?;
        transaction.commit()?;
        self.truncate_log()?;
        let read_inode = |path: PathBuf| path.metadata().map(|metadata| (path, metadata.ino()));
        let inodes = [
            (self.path.clone(), self.lock.get_inode()),
            read_inode(append_suffix(&self.path, LOG_SUFFIX))?,
            read_inode(watermark_path)?,
        ];
        Ok(Writer { watermark, inodes, schema_version })
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // While the marker stays, the log must stay too.
        if self.connection.execute(&format!("DROP TABLE IF EXISTS {MARKER_TABLE}"), []).is_ok() {
            let _ = self.connection.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false);
        }
    }
}

/// Dropping it discards its writes.
pub struct Transaction<'a> {
    inner: rusqlite::Transaction<'a>,
    writer: &'a mut Writer,
}

impl Deref for Transaction<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.inner
    }
}

impl Transaction<'_> {
    /// After success, a later start has these writes or is refused. After an error, it may have them.
    pub fn commit(self) -> Result<()> {
        let Self { inner, writer } = self;
        let mut schema_version = read_schema_version(&inner)?;
        if schema_version != writer.schema_version {
            digest::track_rows(&inner)?;
            schema_version = read_schema_version(&inner)?;
        }
        let query = format!("UPDATE {COUNT_TABLE} SET count = count + 1 RETURNING count");
        let count = inner.prepare_cached(&query)?.query_one([], |row| row.get(0))?;
        inner.commit()?;
        writer.schema_version = schema_version;
        writer.watermark.write_count(count)?;
        for (path, inode) in &writer.inodes {
            if !path.metadata().is_ok_and(|metadata| metadata.ino() == *inode) {
                return Err(Error::Unlinked(path.clone()));
            }
        }
        Ok(())
    }
}

fn read_schema_version(connection: &Connection) -> rusqlite::Result<i32> {
    connection.prepare_cached("PRAGMA schema_version")?.query_one([], |row| row.get(0))
}

fn read_commit_count(connection: &Connection) -> rusqlite::Result<i64> {
    if !connection.table_exists(None, COUNT_TABLE)? {
        return Ok(0);
    }
    connection.query_one(&format!("SELECT count FROM {COUNT_TABLE}"), [], |row| row.get(0))
}

fn verify_state(connection: &Connection, path: &Path, has_log: bool) -> Result<()> {
    let watermark_path = append_suffix(path, WATERMARK_SUFFIX);
    let log_path = append_suffix(path, LOG_SUFFIX);
    let (count, watermark) = (read_commit_count(connection)?, Watermark::read(&watermark_path)?);
    let cause = match (watermark, digest::read_stored_digest(connection)?) {
        (Some(expected), _) if count < expected => format!(
            "it has {count} commits, expected {expected}. It is an old copy, or {log_path:?} is \
             missing or damaged"
        ),
        (None, Some(_)) => {
            format!("it was not closed, so it needs both {log_path:?} and {watermark_path:?}")
        }
        (_, Some(expected)) if digest::compute_digest(connection)? != expected => format!(
            "its rows do not have their stored digest. It is damaged, or it and {log_path:?} were \
             copied during writes"
        ),
        // The marker of ceed05a4 has no digest. Its log had at least the marker's commit.
        (_, None) if !has_log && connection.table_exists(None, MARKER_TABLE)? => {
            format!("it was not closed, so it needs {log_path:?}, which is missing or empty")
        }
        _ => return Ok(()),
    };
    Err(Error::Outdated { cause, watermark_path })
}
