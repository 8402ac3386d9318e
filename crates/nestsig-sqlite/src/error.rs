//! The crate's error type.

use std::io::ErrorKind;
use std::path::PathBuf;

use rusqlite::ErrorCode;

use crate::digest::MARKER_TABLE;

/// Why a database cannot be opened or written.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Error {
    #[error("it is in use")]
    InUse,
    #[error(
        "{cause}. If the current files are lost, you can accept a state that may be outdated: \
         delete {watermark_path:?}, and run the SQL statement `DROP TABLE IF EXISTS {MARKER_TABLE}`"
    )]
    Outdated { cause: String, watermark_path: PathBuf },
    #[error("it is missing, but {0:?} exists. Restore it, or delete that file to start empty")]
    MissingMainFile(PathBuf),
    #[error("{0:?} was deleted or replaced while the database was open")]
    Unlinked(PathBuf),
    #[error("another program's read transaction blocks a checkpoint")]
    BlockedByReader,
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
}

impl Error {
    /// Returns whether the volume is read-only, or a file could not be created on it.
    pub fn is_unwritable_volume(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == ErrorKind::ReadOnlyFilesystem,
            Self::Sqlite(error) => error.sqlite_error_code() == Some(ErrorCode::CannotOpen),
            _ => false,
        }
    }
}
