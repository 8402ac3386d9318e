//! Detection of a gap between two files of the write-ahead log.
//!
//! RocksDB starts a new file without syncing the previous one. If a power loss then ends the older
//! file at a record boundary, recovery replays the newer file and reports no error.
//!
//! From the first buffered write on, each logged write therefore replaces its predecessor's marker
//! key with its own. A gap leaves two markers. See `journal/store-growth.md`.

use std::path::Path;

use parking_lot::Mutex;
use rocksdb::{DB, IteratorMode, PrefixRange, ReadOptions, WriteBatch};

use super::{Durability, OpenError};
use crate::StoreError;

const KEY_PREFIX: &[u8] = b"write_marker/";

/// The number in the current marker key. It wraps around, which bounds the count of deleted keys.
pub(super) struct WriteMarker(Mutex<Option<u16>>);

impl WriteMarker {
    /// Fails if the recovered database `rocksdb` lacks a write that precedes one that it holds.
    pub(super) fn read_from_database(rocksdb: &DB, directory: &Path) -> Result<Self, OpenError> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(PrefixRange(KEY_PREFIX));
        let markers: Vec<_> = (rocksdb.iterator_opt(IteratorMode::Start, options))
            .collect::<Result<_, _>>()
            .map_err(|error| OpenError::from_rocksdb(directory, error))?;
        if markers.len() > 1 {
            let reason = "its write-ahead log has a gap; restore a backup or replace this member";
            return Err(OpenError::Corrupt { directory: directory.into(), reason: reason.into() });
        }
        let number_bytes = markers.first().and_then(|(key, _)| key.last_chunk().copied());
        Ok(Self(Mutex::new(number_bytes.map(u16::from_be_bytes))))
    }

    /// Adds the next marker to `batch` if it needs one, and passes `batch` to `write_batch`.
    pub(super) fn write_marked_batch(
        &self,
        mut batch: WriteBatch,
        durability: Durability,
        write_batch: impl FnOnce(WriteBatch) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        // Locked during the write, so that the markers reach the log in order.
        let mut current_number = self.0.lock();
        let next_number = match (*current_number, durability) {
            (_, Durability::Unlogged) | (None, Durability::Synced) => return write_batch(batch),
            (None, Durability::Buffered) => 0,
            (Some(number), _) => {
                batch.delete(build_key(number));
                number.wrapping_add(1)
            }
        };
        batch.put(build_key(next_number), []);
        write_batch(batch)?;
        *current_number = Some(next_number);
        Ok(())
    }
}

fn build_key(number: u16) -> Vec<u8> {
    [KEY_PREFIX, &number.to_be_bytes()].concat()
}
