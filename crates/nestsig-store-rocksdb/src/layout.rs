//! The layout of records in column families, and reads that follow it.
//!
//! [`RECORDS_COLUMN_FAMILY`] maps a key to its value or to a pointer into [`VALUES_COLUMN_FAMILY`],
//! which is ordered by insertion. Values that are erased together were mostly inserted together, so
//! a purge rewrites few table files even if their keys are random. See `journal/store-purge.md`.

use std::collections::VecDeque;

use bytes::Bytes;
use nestsig_store::{Entry, SCAN_PAGE_KEYS, StoreError};
use rocksdb::{ColumnFamily, DB, DBRawIterator, ReadOptions, Snapshot};

/// The column family that has one key per record.
pub const RECORDS_COLUMN_FAMILY: &str = "records";
/// Maps a big-endian address to a value. Addresses grow by about the length of each value.
pub(crate) const VALUES_COLUMN_FAMILY: &str = "values";
/// The first byte of a pointer. No value of format version 1 starts with it.
const POINTER_TAG: u8 = 0xff;
/// A shorter value cannot hold a signature, so it is not expected to be erased.
pub(crate) const MIN_SEPARATE_VALUE_BYTES: usize = 64;
/// A scan reads the values of at most this many keys together.
const MAX_PREFETCH_COUNT: usize = 1024;
/// Stepping over this many bytes of other values costs about as much as a lookup.
const MAX_ADDRESS_GAP: u64 = 2048;
/// A seek costs about as much as this many lookups.
const MIN_RUN_LENGTH: usize = 4;

/// A record's value, with its address unless it is stored inline.
#[derive(Clone)]
pub(crate) struct LocatedValue {
    pub(crate) value: Bytes,
    pub(crate) address: Option<u64>,
}

pub(crate) fn encode_pointer(address: u64) -> [u8; 9] {
    let mut pointer = [POINTER_TAG; 9];
    pointer[1..].copy_from_slice(&address.to_be_bytes());
    pointer
}

pub(crate) fn decode_pointer(content: &[u8]) -> Option<u64> {
    content.strip_prefix(&[POINTER_TAG])?.try_into().ok().map(u64::from_be_bytes)
}

pub(crate) fn get_column_family<'db>(
    rocksdb: &'db DB,
    name: &str,
) -> Result<&'db ColumnFamily, StoreError> {
    rocksdb
        .cf_handle(name)
        .ok_or_else(|| StoreError::Unavailable(format!("column family {name:?} is not open")))
}

pub(crate) fn read_value(rocksdb: &DB, key: &[u8]) -> Result<Option<LocatedValue>, StoreError> {
    let content = rocksdb.get_cf(get_column_family(rocksdb, RECORDS_COLUMN_FAMILY)?, key)?;
    content.map_or(Ok(None), |content| resolve_value(rocksdb, key, &content))
}

/// Returns the value of `key`, whose entry in [`RECORDS_COLUMN_FAMILY`] was just read as `content`.
pub(crate) fn resolve_value(
    rocksdb: &DB,
    key: &[u8],
    content: &[u8],
) -> Result<Option<LocatedValue>, StoreError> {
    let Some(address) = decode_pointer(content) else {
        return Ok(Some(LocatedValue { value: Bytes::copy_from_slice(content), address: None }));
    };
    let values = get_column_family(rocksdb, VALUES_COLUMN_FAMILY)?;
    if let Some(value) = rocksdb.get_cf(values, address.to_be_bytes())? {
        return Ok(Some(LocatedValue { value: value.into(), address: Some(address) }));
    }
    // The record was erased or deleted between the two reads.
    match rocksdb.get_cf(get_column_family(rocksdb, RECORDS_COLUMN_FAMILY)?, key)? {
        Some(current) if current == content => Err(build_missing_value_error(address)),
        Some(current) => resolve_value(rocksdb, key, &current),
        None => Ok(None),
    }
}

/// Returns the value that `key` has in `snapshot`.
pub(crate) fn read_snapshot_value(
    rocksdb: &DB,
    snapshot: &Snapshot,
    key: &[u8],
) -> Result<Option<Bytes>, StoreError> {
    let content = snapshot.get_cf(get_column_family(rocksdb, RECORDS_COLUMN_FAMILY)?, key)?;
    let Some(address) = content.as_deref().and_then(decode_pointer) else {
        return Ok(content.map(Bytes::from));
    };
    let values = get_column_family(rocksdb, VALUES_COLUMN_FAMILY)?;
    let value = snapshot.get_cf(values, address.to_be_bytes())?;
    Ok(Some(value.ok_or_else(|| build_missing_value_error(address))?.into()))
}

fn build_missing_value_error(address: u64) -> StoreError {
    StoreError::Unavailable(format!("the value at address {address} is missing"))
}

fn create_scan_cursor<'db>(rocksdb: &'db DB, name: &str) -> Result<DBRawIterator<'db>, StoreError> {
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    Ok(rocksdb.raw_iterator_cf_opt(get_column_family(rocksdb, name)?, options))
}

/// A key that a scan has read but not yet returned.
struct PrefetchedRecord {
    key: Bytes,
    /// Its entry in [`RECORDS_COLUMN_FAMILY`].
    content: Vec<u8>,
    /// `None` unless a sequential read has found the value to which `content` points.
    value: Option<Bytes>,
}

/// Reads sequentially the values of those `records` whose addresses are close together, which takes a
/// tenth of the time of their lookups. It leaves every failure to a lookup, which tells its cause.
fn prefetch_values(rocksdb: &DB, records: &mut [PrefetchedRecord]) -> Result<(), StoreError> {
    let mut addresses: Vec<_> = (records.iter().enumerate())
        .filter_map(|(index, record)| Some((decode_pointer(&record.content)?, index)))
        .collect();
    // A store of 9d3e81e that is opened read-only has no pointer, and no column family of values.
    if addresses.is_empty() {
        return Ok(());
    }
    addresses.sort_unstable();
    let mut cursor = create_scan_cursor(rocksdb, VALUES_COLUMN_FAMILY)?;
    let runs = addresses.chunk_by(|previous, next| next.0 - previous.0 <= MAX_ADDRESS_GAP);
    for run in runs.filter(|run| run.len() >= MIN_RUN_LENGTH) {
        cursor.seek(run[0].0.to_be_bytes());
        for &(address, index) in run {
            let address = &address.to_be_bytes()[..];
            while cursor.key().is_some_and(|key| key < address) {
                cursor.next();
            }
            let item = cursor.item().filter(|(key, _)| *key == address);
            records[index].value = item.map(|(_, value)| Bytes::copy_from_slice(value));
        }
    }
    Ok(())
}

/// Yields records in key order. It continues after [`StoreError::UnreadableKey`].
pub(crate) struct RecordIterator<'db> {
    rocksdb: &'db DB,
    cursor: DBRawIterator<'db>,
    /// The records before `cursor`.
    prefetched: VecDeque<PrefetchedRecord>,
    /// It doubles with each prefetch, so a short scan reads at most twice what it returns.
    prefetch_count: usize,
}

impl<'db> RecordIterator<'db> {
    /// Starts at the first key that is not below `start_key`.
    pub(crate) fn new(rocksdb: &'db DB, start_key: &[u8]) -> Result<Self, StoreError> {
        let mut cursor = create_scan_cursor(rocksdb, RECORDS_COLUMN_FAMILY)?;
        cursor.seek(start_key);
        Ok(Self { rocksdb, cursor, prefetched: VecDeque::new(), prefetch_count: MIN_RUN_LENGTH })
    }

    /// Returns a page of keys without reading their values.
    pub(crate) fn take_page(self) -> Result<Vec<Bytes>, StoreError> {
        let mut keys = Vec::new();
        self.fill_page(&mut keys).map(|()| keys)
    }

    /// Extends `keys` to at most [`SCAN_PAGE_KEYS`]. After an error it has those that precede the damage.
    pub(crate) fn fill_page(mut self, keys: &mut Vec<Bytes>) -> Result<(), StoreError> {
        while let Some(key) = self.cursor.key().filter(|_| keys.len() < SCAN_PAGE_KEYS) {
            keys.push(Bytes::copy_from_slice(key));
            self.cursor.next();
        }
        Ok(self.cursor.status()?)
    }

    /// Returns whether the blocks at the current key could be read.
    pub(crate) fn is_readable(&self) -> bool {
        self.cursor.status().is_ok()
    }

    fn pop_prefetched_record(&mut self) -> Result<Option<PrefetchedRecord>, StoreError> {
        if self.prefetched.is_empty() {
            while self.prefetched.len() < self.prefetch_count
                && let Some((key, content)) = self.cursor.item()
            {
                let (key, content) = (Bytes::copy_from_slice(key), content.to_vec());
                self.prefetched.push_back(PrefetchedRecord { key, content, value: None });
                self.cursor.next();
            }
            self.prefetch_count = (2 * self.prefetch_count).min(MAX_PREFETCH_COUNT);
            prefetch_values(self.rocksdb, self.prefetched.make_contiguous())?;
        }
        Ok(self.prefetched.pop_front())
    }

    fn read_record(&mut self) -> Result<Option<Entry>, StoreError> {
        while let Some(PrefetchedRecord { key, content, value }) = self.pop_prefetched_record()? {
            if let Some(value) = value {
                return Ok(Some(Entry { key, value }));
            }
            match resolve_value(self.rocksdb, &key, &content) {
                Ok(Some(located)) => return Ok(Some(Entry::new(key, located.value))),
                Ok(None) => {}
                Err(error) => {
                    return Err(StoreError::UnreadableKey { key, cause: error.to_string() });
                }
            }
        }
        self.cursor.status()?;
        Ok(None)
    }
}

impl Iterator for RecordIterator<'_> {
    type Item = Result<Entry, StoreError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_record().transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Database, Durability, RocksConfig};

    const RECORD_COUNT: u32 = 5000;

    /// Every seventh value is inline.
    fn create_entry(number: u32) -> Entry {
        let repeat_count = if number.is_multiple_of(7) { 2 } else { 40 };
        Entry::new(number.to_be_bytes().to_vec(), number.to_be_bytes().repeat(repeat_count))
    }

    #[test]
    fn scan_returns_each_value_in_any_order_of_addresses_and_during_deletions() {
        // These orders of insertion are ascending, descending, interleaved and scattered.
        for stride in [1, RECORD_COUNT - 1, 1667, 1237] {
            let directory = tempfile::tempdir().unwrap();
            let database =
                Database::open_or_create(&RocksConfig::new(directory.path()), &[]).unwrap();
            let numbers = (0..RECORD_COUNT).map(|index| (1 << 24) + index * stride % RECORD_COUNT);
            let entries = Vec::from_iter(numbers.map(create_entry));
            for entries in entries.chunks(2000) {
                database.flush().unwrap();
                let mut batch = database.create_batch();
                batch.insert_if_absent(entries).unwrap();
                batch.commit(Durability::Buffered).unwrap();
            }

            let records = RecordIterator::new(database.as_raw(), &[1]).unwrap();
            let (deleted, kept): (Vec<_>, Vec<_>) = (entries.into_iter()).partition(|entry| {
                entry.value.len() >= MIN_SEPARATE_VALUE_BYTES && entry.key[3] % 5 == 0
            });
            let mut batch = database.create_batch();
            batch.delete(&Vec::from_iter(deleted.into_iter().map(|entry| entry.key))).unwrap();
            batch.commit(Durability::Buffered).unwrap();

            let expected =
                BTreeMap::from_iter(kept.into_iter().map(|Entry { key, value }| (key, value)));
            let actual = records.map(Result::unwrap).map(|Entry { key, value }| (key, value));
            assert!(actual.eq(expected), "stride {stride}");
        }
    }
}
