//! Online backup and restore of a RocksDB store.
//!
//! A backup holds only the current value of each record. Unlike a copy of the table files, it
//! contains neither erased values that await a purge nor the Raft state of a replicated member.

mod create;
mod encryption;
mod file;
mod input;
mod restore;
mod source;
mod staging;

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nestsig_store::StoreError;
use nestsig_store_postgres::ConnectError;
use nestsig_store_rocksdb::OpenError;
use nestsig_store_rocksdb::change_log::CHANGE_LOG_PERIOD;

pub use self::create::{BackupOutput, create_backup, create_incremental_backup, visit_records};
pub use self::encryption::is_encrypted_backup;
pub use self::input::BackupInput;
pub use self::restore::{
    PartialRestore, import_backup, restore_backup, restore_partial_backup, verify_backups,
};
pub use self::source::BackupSource;

const BUFFER_BYTES: usize = 1 << 20;

/// A failed backup or restore.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BackupError {
    /// A later release has changed the store's formats.
    #[error("the store cannot be copied, because {0}")]
    UnsupportedVersion(#[from] nestsig_chain::UnsupportedVersion),
    #[error("{path} already exists and is never overwritten")]
    OutputExists { path: PathBuf },
    #[error("the store already holds a different value for key {key:?}")]
    Conflict { key: Bytes },
    #[error(
        "the database holds {actual} records, of which the backup has {expected}; restore into an \
         empty database"
    )]
    OtherRecords { expected: u64, actual: u64 },
    #[error(
        "{directory} is not the store that the coordinator uses: {cause}; correct store.directory, \
         or read the directory as it is with --directory"
    )]
    StaleDirectory { directory: PathBuf, cause: String },
    #[error(
        "the store has not logged every change since {path}; expected a backup of the same \
         directory from the last {} hours; take a full backup",
        CHANGE_LOG_PERIOD.as_secs() / 3600
    )]
    UnusableBase { path: PathBuf },
    #[error(
        "{unreadable_count} records are unreadable, the first because {cause}; wrote the others to \
         {path}, after whose restore the calls with those IDs still fail; keep the earlier backups"
    )]
    UnreadableValues { path: PathBuf, unreadable_count: u64, cause: String },
    #[error("the store's log of changes is unreadable: {cause}; take a full backup")]
    UnreadableChanges { cause: StoreError },
    #[error("some records may be omitted, because the store is damaged: {cause}")]
    UnreadableKeys { cause: StoreError },
    #[error(
        "the store is damaged: {cause}; wrote the readable records to {path}, which may lack IDs; \
         keep the earlier backups, and take one with the latest of them as --base{}",
        unverified_cause.as_ref().map(|cause| format!(
            "; its restore withholds all results, which may include erased ones: {cause}"
        )).unwrap_or_default()
    )]
    PartialOutput { path: PathBuf, cause: StoreError, unverified_cause: Option<String> },
    #[error(
        "the results may include erased ones, and are withheld without \
         --include-unverified-results: {cause}"
    )]
    UnverifiedResults { cause: String },
    #[error(
        "{path} is intact, but its store was damaged, so it may lack records; use an earlier backup, \
         or restore this one to a directory with --accept-data-loss"
    )]
    PartialInput { path: PathBuf },
    #[error("{path} is an incremental backup, expected a full one")]
    MissingBase { path: PathBuf },
    #[error("{path} is not an incremental backup whose base is the previous input")]
    WrongBase { path: PathBuf },
    #[error(
        "--input: expected one full backup for PostgreSQL; restore the files to a directory, and \
         back that up"
    )]
    IncrementalImport,
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Postgres(#[from] ConnectError),
}

impl BackupError {
    fn from_io(path: &Path) -> impl Fn(io::Error) -> Self + Copy {
        move |error| Self::Io { path: path.into(), error }
    }
}

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
