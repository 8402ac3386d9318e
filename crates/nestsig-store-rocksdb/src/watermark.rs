//! The format version and the number of the last commit known to be synced.
//!
//! No RocksDB recovery mode distinguishes a torn, unacknowledged log tail from damage to
//! acknowledged records. The watermark does: a log that ends below it has lost synced data. See
//! `journal/store-log-corruption.md`.
//!
//! The file has four 8-byte fields: magic, version, commit number and its bitwise complement.
//! Integers are big-endian. It fits in one sector, so a crash cannot tear an overwrite.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use nestsig_store::StoreError;
use parking_lot::Mutex;
use rocksdb::{DB, WriteBatch, WriteOptions};

use crate::OpenError;
use crate::directory::{list_numbered_files, sync_path};
use crate::write_counter::read_integer;

/// The file with the number of the last synced commit.
pub const WATERMARK_FILE_NAME: &str = "NESTSIG_WATERMARK";
const MAGIC: [u8; 8] = *b"nestsigS";
const FORMAT_VERSION: u64 = 3;
/// The version without links. The first link upgrades it.
const UNLINKED_FORMAT_VERSION: u64 = 2;
/// The version without a write counter, whose values are all inline. The first write upgrades it.
const UNCOUNTED_FORMAT_VERSION: u64 = 1;
/// Every synced commit stores its number under this key. RocksDB's own sequence number cannot
/// serve: recovery also takes it from the manifest, even if the log has lost those writes.
const COMMIT_NUMBER_KEY: &[u8] = b"commit_number";
const TORN_READ_RETRY_COUNT: usize = 10;
const TORN_READ_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The content of the file.
#[derive(Clone, Copy)]
pub(crate) struct StoredWatermark {
    pub(crate) synced_commit: u64,
    pub(crate) has_write_counter: bool,
    format_version: u64,
}

pub(crate) struct Watermark {
    file: File,
    /// Locked during a commit, so that the numbers in the log increase.
    commit_number: Mutex<u64>,
    /// Changes only under that lock.
    format_version: AtomicU64,
    is_dirty: AtomicBool,
}

impl Watermark {
    /// Creates the file of a new store.
    pub(crate) fn create_file(directory: &Path) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(encode_fields(UNLINKED_FORMAT_VERSION, 0).as_flattened())?;
        file.as_file().sync_all()?;
        file.persist(directory.join(WATERMARK_FILE_NAME))?;
        sync_path(directory)
    }

    /// Opens the file of the recovered database `rocksdb` for updates.
    pub(crate) fn open(rocksdb: &DB, directory: &Path) -> io::Result<Self> {
        let commit_number = read_commit_number(rocksdb).map_err(io::Error::other)?;
        let stored = read_watermark(directory).map_err(io::Error::other)?;
        Ok(Self {
            format_version: stored.format_version.max(UNLINKED_FORMAT_VERSION).into(),
            file: File::options().write(true).open(directory.join(WATERMARK_FILE_NAME))?,
            commit_number: Mutex::new(commit_number),
            is_dirty: AtomicBool::new(true),
        })
    }

    /// Writes and syncs `batch` under the next commit number, then advances the watermark.
    ///
    /// The file is not synced here, since that would double the commit latency. A stale watermark
    /// is still a valid lower bound.
    pub(crate) fn commit_batch(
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
        let fields = encode_fields(self.format_version.load(Ordering::SeqCst), *commit_number);
        self.file.write_all_at(fields.as_flattened(), 0).map_err(convert_update_error)?;
        self.is_dirty.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Durably stores the latest format version, unless the file has it.
    pub(crate) fn raise_format_version(&self) -> Result<(), StoreError> {
        if self.format_version.load(Ordering::SeqCst) < FORMAT_VERSION {
            let _commit_lock = self.commit_number.lock();
            (self.file.write_all_at(&FORMAT_VERSION.to_be_bytes(), MAGIC.len() as u64))
                .and_then(|()| self.file.sync_data())
                .map_err(convert_update_error)?;
            self.format_version.store(FORMAT_VERSION, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Returns whether the file in `directory` shows that the last recovered commit was synced.
    pub(crate) fn covers_last_commit(&self, directory: &Path) -> bool {
        read_watermark(directory)
            .is_ok_and(|stored| stored.synced_commit == *self.commit_number.lock())
    }

    /// Returns whether `directory` still holds the open file.
    pub(crate) fn is_in_directory(&self, directory: &Path) -> io::Result<bool> {
        let (own, current) =
            (self.file.metadata()?, fs::metadata(directory.join(WATERMARK_FILE_NAME)));
        match current {
            Ok(current) => Ok((own.dev(), own.ino()) == (current.dev(), current.ino())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Syncs the file if it has changed.
    pub(crate) fn sync(&self) -> io::Result<()> {
        if self.is_dirty.swap(false, Ordering::SeqCst) { self.file.sync_data() } else { Ok(()) }
    }
}

/// Returns the number of the last synced commit that `rocksdb` holds, or 0 if there is none.
pub(crate) fn read_commit_number(rocksdb: &DB) -> Result<u64, rocksdb::Error> {
    read_integer(rocksdb, COMMIT_NUMBER_KEY)
}

/// Returns the commit number that the last operation of the serialized `batch` stores.
pub(crate) fn parse_commit_number(batch: &[u8]) -> Option<u64> {
    // The key is followed by the length of its value and the value.
    let (prefix, number) = batch.split_last_chunk()?;
    prefix.strip_suffix(&[8])?.ends_with(COMMIT_NUMBER_KEY).then(|| u64::from_be_bytes(*number))
}

/// Returns whether `directory` holds a store that has reached its first commit, or the remains of one.
///
/// A creation ends by syncing that commit's number to the watermark and writing a table file. Until then the
/// store may lack column families, and only a repeat of the creation opens it.
pub(crate) fn contains_created_store(directory: &Path) -> Result<bool, OpenError> {
    let is_creation_incomplete = read_watermark(directory)
        .is_ok_and(|watermark| watermark.has_write_counter && watermark.synced_commit == 0)
        && list_numbered_files(directory, "sst").is_ok_and(|paths| paths.is_empty());
    Ok(!is_creation_incomplete && contains_store(directory)?)
}

/// Returns whether `directory` holds a RocksDB database, or the remains of a store.
pub(crate) fn contains_store(directory: &Path) -> Result<bool, OpenError> {
    let convert_error = |error| OpenError::from_io(directory, error);
    let has_files =
        |extension| list_numbered_files(directory, extension).map(|paths| !paths.is_empty());
    Ok(directory.try_exists().map_err(convert_error)?
        && (directory.join("CURRENT").exists()
            || has_files("sst").map_err(convert_error)?
            || has_files("log").map_err(convert_error)?
            || read_watermark(directory).is_ok_and(|watermark| watermark.synced_commit > 0)))
}

/// Checks the format version of the store in `directory` and returns its watermark.
pub(crate) fn read_watermark(directory: &Path) -> Result<StoredWatermark, OpenError> {
    read_untorn_watermark(directory, || std::thread::sleep(TORN_READ_RETRY_DELAY))
}

fn read_untorn_watermark(
    directory: &Path,
    mut wait_for_owner: impl FnMut(),
) -> Result<StoredWatermark, OpenError> {
    // A read that overlaps the owner's overwrite can return bytes of both commit numbers.
    for _ in 0..TORN_READ_RETRY_COUNT {
        match read_watermark_once(directory) {
            Err(OpenError::Corrupt { .. }) => wait_for_owner(),
            result => return result,
        }
    }
    read_watermark_once(directory)
}

fn read_watermark_once(directory: &Path) -> Result<StoredWatermark, OpenError> {
    let content =
        fs::read(directory.join(WATERMARK_FILE_NAME)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => OpenError::NotAStore {
                directory: directory.into(),
                missing_file: WATERMARK_FILE_NAME,
            },
            _ => OpenError::from_io(directory, error),
        })?;
    match *content.as_chunks().0 {
        [MAGIC, version, ..]
            if !(UNCOUNTED_FORMAT_VERSION..=FORMAT_VERSION)
                .contains(&u64::from_be_bytes(version)) =>
        {
            Err(OpenError::UnsupportedVersion {
                directory: directory.into(),
                expected: FORMAT_VERSION,
                actual: u64::from_be_bytes(version),
            })
        }
        [MAGIC, version, commit_number, complement]
            if commit_number == complement.map(|byte| !byte) =>
        {
            Ok(StoredWatermark {
                synced_commit: u64::from_be_bytes(commit_number),
                has_write_counter: u64::from_be_bytes(version) != UNCOUNTED_FORMAT_VERSION,
                format_version: u64::from_be_bytes(version),
            })
        }
        _ => Err(OpenError::Corrupt {
            directory: directory.into(),
            reason: format!("file {WATERMARK_FILE_NAME} has invalid content"),
        }),
    }
}

fn encode_fields(format_version: u64, commit_number: u64) -> [[u8; 8]; 4] {
    [
        MAGIC,
        format_version.to_be_bytes(),
        commit_number.to_be_bytes(),
        (!commit_number).to_be_bytes(),
    ]
}

fn convert_update_error(error: io::Error) -> StoreError {
    StoreError::Unavailable(format!("cannot update file {WATERMARK_FILE_NAME}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_read_is_repeated_and_lasting_damage_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(WATERMARK_FILE_NAME);
        let [old, new] = [7, 8].map(|commit_number| encode_fields(FORMAT_VERSION, commit_number));
        fs::write(&path, [new[0], new[1], new[2], old[3]].as_flattened()).unwrap();
        assert!(matches!(read_watermark(directory.path()), Err(OpenError::Corrupt { .. })));
        let finish_overwrite = || fs::write(&path, new.as_flattened()).unwrap();
        let watermark = read_untorn_watermark(directory.path(), finish_overwrite).unwrap();
        assert_eq!(watermark.synced_commit, 8);
    }
}
