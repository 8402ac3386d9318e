//! The keys that recent writes changed, from which a backup finds what its base lacks.
//!
//! Keys are logged only within [`CHANGE_LOG_PERIOD`] of a backup, so a store without backups pays
//! nothing. An entry maps a big-endian change number to the previous change's ID, the Unix time in
//! milliseconds, and keys with 2-byte lengths.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use nestsig_store::StoreError;
use nestsig_store::retention::get_unix_time_ms;
use parking_lot::Mutex;
use rocksdb::{DB, Direction, IteratorMode, WriteBatch};

use crate::layout::get_column_family;
use crate::write_counter::decode_integer;
use crate::{Durability, Engine};

pub(crate) const CHANGES_COLUMN_FAMILY: &str = "changes";
/// The greatest age of a base. It allows daily backups against a weekly one.
pub const CHANGE_LOG_PERIOD: Duration = Duration::from_hours(8 * 24);
const LAST_CHANGE_KEY: &[u8] = b"last_change";
/// An empty file whose modification time is the start of the last backup.
const LAST_BACKUP_FILE: &str = "NESTSIG_LAST_BACKUP";

/// Identifies the state of the records after one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// 0 if the store has not counted any change.
    pub number: u64,
    /// Random, because an older copy of the store repeats numbers.
    pub(crate) id: u64,
}

impl Change {
    /// Returns the encoding in a backup's header.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.number) << 64 | u128::from(self.id)).to_be_bytes()
    }

    /// Parses the result of [`Self::to_bytes`].
    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        Self { number: decode_integer(&bytes[..8]), id: decode_integer(&bytes) }
    }

    pub(crate) fn read_last(rocksdb: &DB) -> Result<Self, rocksdb::Error> {
        let value = rocksdb.get(LAST_CHANGE_KEY)?.unwrap_or_default();
        Ok(Self::from_bytes(value.try_into().unwrap_or_default()))
    }
}

struct ChangeLogState {
    last_change: Change,
    logs_keys: bool,
}

pub(crate) struct ChangeLog(Mutex<ChangeLogState>);

impl ChangeLog {
    pub(crate) fn read_from_database(
        rocksdb: &DB,
        directory: &Path,
    ) -> Result<Self, rocksdb::Error> {
        let (last_change, logs_keys) = (Change::read_last(rocksdb)?, has_recent_backup(directory));
        Ok(Self(Mutex::new(ChangeLogState { last_change, logs_keys })))
    }

    /// Starts or stops logging keys. Every write that commits after the call follows the decision.
    pub(crate) fn follow_backups(&self, directory: &Path) {
        let logs_keys = has_recent_backup(directory);
        self.0.lock().logs_keys = logs_keys;
    }

    /// Adds the change of `keys` to `batch`, and passes it to `write_batch`.
    pub(crate) fn write_change<'key>(
        &self,
        rocksdb: &DB,
        mut batch: WriteBatch,
        keys: impl ExactSizeIterator<Item = &'key Bytes>,
        write_batch: impl FnOnce(WriteBatch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if keys.len() == 0 {
            return write_batch(batch);
        }
        let mut state = self.0.lock();
        let change = Change { number: state.last_change.number + 1, id: rand::random() };
        batch.put(LAST_CHANGE_KEY, change.to_bytes());
        if state.logs_keys {
            let mut entry =
                [state.last_change.id, get_unix_time_ms()].map(u64::to_be_bytes).concat();
            for key in keys {
                entry.put_u16(key.len() as u16);
                entry.put_slice(key);
            }
            let changes = get_column_family(rocksdb, CHANGES_COLUMN_FAMILY)?;
            batch.put_cf(changes, change.number.to_be_bytes(), entry);
        }
        write_batch(batch)?;
        state.last_change = change;
        Ok(())
    }
}

/// Makes the store in `directory` log its changes for another [`CHANGE_LOG_PERIOD`].
pub(crate) fn record_backup(directory: &Path) -> io::Result<()> {
    // A rename also replaces a file that root has created.
    tempfile::NamedTempFile::new_in(directory)?.persist(directory.join(LAST_BACKUP_FILE))?;
    Ok(())
}

pub(crate) fn has_recent_backup(directory: &Path) -> bool {
    (directory.join(LAST_BACKUP_FILE).metadata().and_then(|metadata| metadata.modified()))
        .is_ok_and(|time| time.elapsed().unwrap_or_default() < CHANGE_LOG_PERIOD)
}

/// One logged change.
pub struct ChangeEntry {
    /// The change before the first listed one.
    pub previous_change: Change,
    time_ms: u64,
    encoded_keys: Bytes,
}

impl ChangeEntry {
    /// Yields the changed keys.
    pub fn into_keys(mut self) -> impl Iterator<Item = Bytes> {
        std::iter::from_fn(move || {
            let length = self.encoded_keys.try_get_u16().ok()?;
            Some(self.encoded_keys.split_to(length.into()))
        })
    }
}

/// Yields the logged changes after number `previous_number`. They may have gaps.
pub(crate) fn iterate_changes(
    rocksdb: &DB,
    previous_number: u64,
) -> impl Iterator<Item = Result<ChangeEntry, StoreError>> {
    let start_key = previous_number.saturating_add(1).to_be_bytes();
    let mode = IteratorMode::From(&start_key, Direction::Forward);
    let items =
        rocksdb.cf_handle(CHANGES_COLUMN_FAMILY).map(|changes| rocksdb.iterator_cf(changes, mode));
    items.into_iter().flatten().map(|item| {
        let (key, value) = item?;
        let mut value = Bytes::from(value);
        let previous_change = Change { number: decode_integer(&key) - 1, id: value.get_u64() };
        Ok(ChangeEntry { previous_change, time_ms: value.get_u64(), encoded_keys: value })
    })
}

/// Deletes the changes that are older than [`CHANGE_LOG_PERIOD`].
pub(crate) fn trim_change_log(engine: &Engine) -> Result<(), StoreError> {
    let min_time_ms = get_unix_time_ms().saturating_sub(CHANGE_LOG_PERIOD.as_millis() as u64);
    let mut last_number = None;
    for entry in iterate_changes(engine.as_raw(), 0) {
        match entry? {
            entry if entry.time_ms < min_time_ms => {
                last_number = Some(entry.previous_change.number + 1)
            }
            _ => break,
        }
    }
    let Some(last_number) = last_number else { return Ok(()) };
    let [start_key, end_key] = [0, last_number + 1].map(u64::to_be_bytes);
    let mut batch = WriteBatch::default();
    batch.delete_range_cf(engine.get_column_family(CHANGES_COLUMN_FAMILY)?, start_key, end_key);
    engine.write(batch, Durability::Synced)?;
    engine.compact_range(CHANGES_COLUMN_FAMILY, Some((&start_key, &end_key)))
}
