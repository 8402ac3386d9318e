//! Helpers that the store tests share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Bytes;
use nestsig_store::testing::generate_entry;
pub use nestsig_store::testing::wait_until;
use nestsig_store::{Consistency, Entry, RecordStore, RocksConfig, RocksStore};

pub fn open_store(directory: &Path) -> RocksStore {
    RocksStore::open(RocksConfig::new(directory)).unwrap()
}

pub async fn insert_records(store: &dyn RecordStore, indexes: Range<u64>) {
    store.insert_if_absent(indexes.map(generate_entry).collect()).await.unwrap();
}

pub async fn erase_record(store: &dyn RecordStore, index: u64) {
    let values = store.erase(vec![Entry::new(generate_entry(index).key, "tombstone")]).await;
    assert_eq!(values, Ok(vec![Some("tombstone".into())]));
}

pub async fn get_record(store: &dyn RecordStore, index: u64) -> Option<Bytes> {
    store.get(vec![generate_entry(index).key], Consistency::Linearizable).await.unwrap().remove(0)
}

pub async fn assert_records_present(store: &dyn RecordStore, indexes: Range<u64>) {
    let entries: Vec<_> = indexes.map(generate_entry).collect();
    for chunk in entries.chunks(100) {
        let (keys, expected): (_, Vec<_>) =
            chunk.iter().cloned().map(|entry| (entry.key, Some(entry.value))).unzip();
        assert_eq!(store.get(keys, Consistency::Linearizable).await.unwrap(), expected);
    }
}

/// Returns the content of each file in `directory`. Retries if a file is deleted during the scan.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    loop {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let files = paths.filter(|path| !path.is_dir());
        match files
            .map(|path| fs::read(&path).map(|content| (path, content)))
            .collect::<io::Result<_>>()
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => return result.unwrap(),
        }
    }
}

/// Returns whether a file in `directory` holds the value of record `index`.
pub fn is_value_on_disk(directory: &Path, index: u64) -> bool {
    // A log block header may split the value, but only one of its halves.
    let value = generate_entry(index).value;
    let (first_half, second_half) = value.split_at(value.len() / 2);
    read_files(directory).values().any(|content| {
        content
            .windows(first_half.len())
            .any(|window| window == first_half || window == second_half)
    })
}
