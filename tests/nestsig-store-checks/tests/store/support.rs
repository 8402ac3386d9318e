//! Functions that the store tests share.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use nestsig_store::testing::{RecordWrites, generate_entry, is_on_disk};
pub(crate) use nestsig_store::testing::{read_files, wait_until};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_rocksdb::{RocksConfig, RocksStore};

/// Opens the store in `directory`, after creating it if the directory is missing or empty.
pub(crate) fn open_store(directory: &Path) -> RocksStore {
    if directory.read_dir().map_or(0, Iterator::count) == 0 {
        RocksStore::create(directory).unwrap();
    }
    RocksStore::open(RocksConfig::new(directory)).unwrap()
}

pub(crate) async fn insert_records(store: &dyn RecordStore, indexes: Range<u64>) {
    store.insert_if_absent(indexes.map(generate_entry).collect()).await.unwrap();
}

pub(crate) async fn erase_record(store: &dyn RecordStore, index: u64) {
    let values = store.erase(vec![Entry::new(generate_entry(index).key, "tombstone")]).await;
    assert_eq!(values, Ok(vec![Some("tombstone".into())]));
}

pub(crate) async fn get_record(store: &dyn RecordStore, index: u64) -> Option<Bytes> {
    store.get(vec![generate_entry(index).key], Consistency::Linearizable).await.unwrap().remove(0)
}

pub(crate) async fn assert_records_present(store: &dyn RecordStore, indexes: Range<u64>) {
    let entries: Vec<_> = indexes.map(generate_entry).collect();
    for chunk in entries.chunks(100) {
        let (keys, expected): (_, Vec<_>) =
            chunk.iter().cloned().map(|entry| (entry.key, Some(entry.value))).unzip();
        assert_eq!(store.get(keys, Consistency::Linearizable).await.unwrap(), expected);
    }
}

/// Returns whether a file in `directory` holds the value of record `index`.
pub(crate) fn is_value_on_disk(directory: &Path, index: u64) -> bool {
    is_on_disk(directory, &generate_entry(index).value)
}

/// Returns `prefix` followed by a UUIDv7 with the time `time_ms`, which is below 65,536.
pub(crate) fn build_timed_key(prefix: &str, time_ms: u64) -> Bytes {
    format!("{prefix}00000000-{time_ms:04x}-7000-8000-000000000000").into()
}
