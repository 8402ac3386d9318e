//! The format version and the number of the last commit known to be synced.
//!
//! No RocksDB recovery mode distinguishes a torn, unacknowledged log tail from damage to
//! acknowledged records. The watermark does: a log that ends below it has lost synced data. See
//! `journal/store-log-corruption.md`.
//!
//! The file has four 8-byte fields: magic, version, commit number and its bitwise complement.
//! Integers are big-endian. It fits in one sector, so an overwrite is atomic.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rocksdb::{DB, WriteBatch, WriteOptions};

use super::OpenError;
use super::directory::sync_path;
use crate::StoreError;

const FILE_NAME: &str = "NESTSIG_WATERMARK";
const MAGIC: [u8; 8] = *b"nestsigS";
const FORMAT_VERSION: u64 = 1;
/// Every synced commit stores its number under this key. RocksDB's own sequence number cannot
/// serve: recovery also takes it from the manifest, even if the log has lost those writes.
const COMMIT_NUMBER_KEY: &[u8] = b"commit_number";

pub(super) struct Watermark {
    file: File,
    /// Locked during a commit, so that the numbers in the log increase.
    commit_number: Mutex<u64>,
    is_dirty: AtomicBool,
}

impl Watermark {
    /// Creates the file unless `directory` already holds it or a RocksDB database.
    pub(super) fn create_if_new(directory: &Path) -> io::Result<()> {
        let path = directory.join(FILE_NAME);
        if path.try_exists()? || contains_database(directory) {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(encode_fields(0).as_flattened())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_path(directory)
    }

    /// Opens the file of the recovered database `rocksdb` for updates.
    pub(super) fn open(rocksdb: &DB) -> io::Result<Self> {
        let commit_number = read_commit_number(rocksdb).map_err(io::Error::other)?;
        Ok(Self {
            file: File::options().write(true).open(rocksdb.path().join(FILE_NAME))?,
            commit_number: Mutex::new(commit_number),
            is_dirty: AtomicBool::new(true),
        })
    }

    /// Writes and syncs `batch` under the next commit number, then advances the watermark.
    ///
    /// The file is not synced here, since that would double the commit latency. A stale watermark
    /// is still a valid lower bound.
    pub(super) fn commit_batch(
        &self,
        rocksdb: &DB,
        mut batch: WriteBatch,
    ) -> Result<(), StoreError> {
        let mut commit_number = self.commit_number.lock();
        *commit_number += 1;
        batch.put(COMMIT_NUMBER_KEY, commit_number.to_be_bytes());
        let mut options = WriteOptions::default();
        options.set_sync(true);
        rocksdb.write_opt(batch, &options)?;
        self.file.write_all_at(encode_fields(*commit_number).as_flattened(), 0).map_err(
            |error| StoreError::Unavailable(format!("cannot update file {FILE_NAME}: {error}")),
        )?;
        self.is_dirty.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Syncs the file if it has changed.
    pub(super) fn sync(&self) -> io::Result<()> {
        if self.is_dirty.swap(false, Ordering::SeqCst) { self.file.sync_data() } else { Ok(()) }
    }
}

/// Returns the number of the last synced commit that `rocksdb` holds, or 0 if there is none.
pub(super) fn read_commit_number(rocksdb: &DB) -> Result<u64, rocksdb::Error> {
    let value = rocksdb.get(COMMIT_NUMBER_KEY)?.unwrap_or_default();
    Ok(value.try_into().map_or(0, u64::from_be_bytes))
}

/// Returns whether RocksDB has completed the creation of a database in `directory`.
pub(super) fn contains_database(directory: &Path) -> bool {
    directory.join("CURRENT").exists()
}

/// Checks the format version of the store in `directory` and returns its watermark.
pub(super) fn read_watermark(directory: &Path) -> Result<u64, OpenError> {
    let content = fs::read(directory.join(FILE_NAME)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => {
            OpenError::NotAStore { directory: directory.into(), missing_file: FILE_NAME }
        }
        _ => OpenError::from_io(directory, error),
    })?;
    match *content.as_chunks().0 {
        [MAGIC, version, ..] if u64::from_be_bytes(version) != FORMAT_VERSION => {
            Err(OpenError::UnsupportedVersion {
                directory: directory.into(),
                expected: FORMAT_VERSION,
                actual: u64::from_be_bytes(version),
            })
        }
        [MAGIC, _, commit_number, complement] if commit_number == complement.map(|byte| !byte) => {
            Ok(u64::from_be_bytes(commit_number))
        }
        _ => Err(OpenError::Corrupt {
            directory: directory.into(),
            reason: format!("file {FILE_NAME} has invalid content"),
        }),
    }
}

fn encode_fields(commit_number: u64) -> [[u8; 8]; 4] {
    [
        MAGIC,
        FORMAT_VERSION.to_be_bytes(),
        commit_number.to_be_bytes(),
        (!commit_number).to_be_bytes(),
    ]
}
