//! Scans that continue behind an unreadable block of keys.
//!
//! A RocksDB iterator ends at such a block, and no seek into the block's key range succeeds, although other
//! table files may have readable keys in that range. A scan of the open store omits the whole range. A scan
//! of files that do not change reads a copy with an empty block instead, and so omits only the block's keys.

use std::collections::hash_map::Entry;
use std::fs;
use std::path::Path;

use bytes::Bytes;
use nestsig_store::{MAX_KEY_BYTES, SCAN_PAGE_KEYS, StoreError};
use rocksdb::DB;

use crate::corrupt_block::CorruptBlock;
use crate::layout::{RecordIterator, read_value};
use crate::options::DatabaseOptions;
use crate::recovery::{FileCopies, open_with_replaced_tables};
use crate::view_database::{Instance, ReplacedTables};

/// A block takes two steps. This bounds the copies in memory, each of at most 64 MiB.
const MAX_REPLACEMENT_STEPS: usize = 16;
const COPY_CACHE_BYTES: usize = 8 << 20;

/// Performs [`RecordStore::scan_readable_keys`](nestsig_store::RecordStore::scan_readable_keys).
pub(crate) fn scan_readable_keys(rocksdb: &DB, start_key: &[u8]) -> Result<Vec<Bytes>, StoreError> {
    let (mut keys, mut next_key) = (Vec::new(), Some(start_key.to_vec()));
    while let Some(start_key) = next_key {
        let Err(error) = RecordIterator::new(rocksdb, &start_key)?.fill_page(&mut keys) else {
            break;
        };
        tracing::warn!(%error, "a scan of the record store omits unreadable keys");
        next_key = find_readable_key(rocksdb, &start_key.max(get_successor(&keys)));
    }
    Ok(keys)
}

/// Yields pages of ascending keys. A key may be one whose deletion was in an unreadable block.
pub(crate) struct SalvagedKeys<'view> {
    rocksdb: &'view DB,
    /// The directory of `rocksdb`, unless its files may change.
    directory: Option<&'view Path>,
    next_key: Option<Vec<u8>>,
    /// The table files that are rebuilt, or have a replaced block.
    replaced_tables: ReplacedTables,
    step_count: usize,
    /// The database with `replaced_tables`.
    copy: Option<(DB, FileCopies)>,
}

impl<'view> SalvagedKeys<'view> {
    pub(crate) fn new(
        Instance { rocksdb, rebuilt_tables, .. }: &'view Instance,
        directory: Option<&'view Path>,
        start_key: &[u8],
    ) -> Self {
        let (next_key, replaced_tables) = (Some(start_key.into()), rebuilt_tables.clone());
        Self { rocksdb, directory, next_key, replaced_tables, step_count: 0, copy: None }
    }

    /// Returns the latest value of the start key outside the unreadable blocks, which may have a later one.
    pub(crate) fn read_earlier_value(mut self) -> Option<Bytes> {
        let key = self.next_key.clone()?;
        self.find(|keys| !keys.is_empty())?;
        Some(read_value(self.get_database(), &key).ok()??.value)
    }

    fn get_database(&self) -> &DB {
        self.copy.as_ref().map_or(self.rocksdb, |(rocksdb, _)| rocksdb)
    }

    /// Returns a copy in which the block that `error` names is one step closer to being empty.
    fn replace_block(&mut self, error: &StoreError) -> Option<(DB, FileCopies)> {
        let directory = self.directory.filter(|_| self.step_count < MAX_REPLACEMENT_STEPS)?;
        let block = CorruptBlock::parse_error(error)?;
        let name = block.table_path.file_name()?;
        let table = match self.replaced_tables.entry(name.into()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(fs::read(directory.join(name)).ok()?),
        };
        block.replace_in_memory(table).ok()?;
        self.step_count += 1;
        let mut options = DatabaseOptions::new(COPY_CACHE_BYTES);
        options.allow_damaged_tables();
        open_with_replaced_tables(directory, &options, &self.replaced_tables).ok()
    }
}

impl Iterator for SalvagedKeys<'_> {
    type Item = Vec<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let (start_key, mut keys) = (self.next_key.take()?, Vec::new());
        let result = RecordIterator::new(self.get_database(), &start_key)
            .and_then(|iterator| iterator.fill_page(&mut keys));
        let next_key = start_key.max(get_successor(&keys));
        self.next_key = match result.map_err(|error| self.replace_block(&error)) {
            Ok(()) => (keys.len() == SCAN_PAGE_KEYS).then_some(next_key),
            Err(None) => find_readable_key(self.get_database(), &next_key),
            Err(copy) => {
                self.copy = copy;
                Some(next_key)
            }
        };
        Some(keys)
    }
}

/// Returns the least key above all of the ascending `keys`.
fn get_successor(keys: &[Bytes]) -> Vec<u8> {
    keys.last().map_or_else(Vec::new, |key| [key, &[0][..]].concat())
}

/// Returns a key above `failed_key` at which a scan can start, or `None` if there is none. It finds the end
/// of the unreadable range by one binary search per byte.
fn find_readable_key(rocksdb: &DB, failed_key: &[u8]) -> Option<Vec<u8>> {
    let (bytes, mut key) = (Vec::from_iter(0..=u8::MAX), Vec::new());
    while key.len() <= MAX_KEY_BYTES {
        let unreadable_count = bytes.partition_point(|byte| {
            let candidate = [&key, &[*byte][..]].concat();
            *candidate <= *failed_key
                || !RecordIterator::new(rocksdb, &candidate).is_ok_and(|keys| keys.is_readable())
        });
        key.push(bytes[unreadable_count.saturating_sub(1)]);
        if unreadable_count == 0 {
            return Some(key);
        }
    }
    None
}
