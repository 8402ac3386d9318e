//! Errors of opening a store directory.

use std::io;
use std::path::{Path, PathBuf};

use nestsig_store::StoreError;

const REMEDY: &str = "no file was modified; restore a backup or replace this member";

/// The reason why a store directory cannot be opened.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum OpenError {
    #[error("record store {directory} is in use by another process")]
    Locked { directory: PathBuf },
    #[error(
        "record store {directory} is missing or empty; mount its volume, or restore a backup with \
         `nestsig store restore`; only for a new, empty store, run `nestsig store init`"
    )]
    Missing { directory: PathBuf },
    #[error(
        "{directory} holds an interrupted restore; repeat `nestsig store restore`, or empty the \
         directory"
    )]
    IncompleteRestore { directory: PathBuf },
    #[error("{directory} already holds a record store")]
    AlreadyExists { directory: PathBuf },
    #[error("{directory} is not a nestsig record store: file {missing_file} is missing; {REMEDY}")]
    NotAStore { directory: PathBuf, missing_file: &'static str },
    #[error("record store {directory} has format version {actual}, expected {expected}")]
    UnsupportedVersion { directory: PathBuf, expected: u64, actual: u64 },
    #[error(
        "record store {directory} has the unexpected column family {name:?}; the directory of a \
         replicated store member cannot be opened as an embedded store"
    )]
    UnexpectedColumnFamily { directory: PathBuf, name: String },
    #[error(
        "record store {directory} has a corrupt write-ahead log: it is readable up to commit \
         {recovered_commit}, but was synced up to {synced_commit}; {REMEDY}"
    )]
    CorruptLog { directory: PathBuf, recovered_commit: u64, synced_commit: u64 },
    #[error("record store {directory} is corrupt: {reason}; {REMEDY}")]
    Corrupt { directory: PathBuf, reason: String },
    #[error(
        "record store {directory} holds part of a snapshot, so a backup could let IDs be \
         signed again; let the member catch up, or run `nestsig store recover` first"
    )]
    IncompleteSnapshot { directory: PathBuf },
    #[error("cannot open record store {directory}: {error}")]
    Io { directory: PathBuf, error: io::Error },
}

impl OpenError {
    /// Creates [`Self::Io`].
    pub fn from_io(directory: &Path, error: io::Error) -> Self {
        Self::Io { directory: directory.into(), error }
    }

    pub(crate) fn from_store(directory: &Path, error: StoreError) -> Self {
        Self::from_io(directory, io::Error::other(error))
    }

    /// Returns the cause if it is a file's content, or a disk error.
    pub(crate) fn get_damage(&self) -> Option<String> {
        match self {
            Self::Corrupt { reason, .. } => Some(reason.clone()),
            Self::CorruptLog { recovered_commit, synced_commit, .. } => Some(format!(
                "the write-ahead log is readable up to commit {recovered_commit}, but was synced \
                 up to {synced_commit}"
            )),
            // RocksDB reports an `errno` only as text.
            Self::Io { error, .. } => {
                Some(error.to_string()).filter(|cause| cause.contains("Input/output error"))
            }
            _ => None,
        }
    }

    pub(crate) fn from_rocksdb(directory: &Path, error: rocksdb::Error) -> Self {
        match error.kind() {
            rocksdb::ErrorKind::Corruption => {
                Self::Corrupt { directory: directory.into(), reason: error.into_string() }
            }
            _ => Self::from_io(directory, io::Error::other(error)),
        }
    }
}
