//! Removal of erased values from the files of a RocksDB store.

use std::path::Path;
use std::time::Duration;

use nestsig_store::testing::generate_entry;
use nestsig_store::{Entry, MAX_VALUE_BYTES};
use nestsig_store_rocksdb::{Database, Durability, RocksConfig, RocksStore};
use tempfile::tempdir;

use crate::support::{
    assert_records_present, erase_record, get_record, insert_records, is_value_on_disk, open_store,
    wait_until,
};

fn open_with_purge_delay(directory: &Path, erasure_purge_delay: Duration) -> RocksStore {
    RocksStore::open(RocksConfig { erasure_purge_delay, ..RocksConfig::new(directory) }).unwrap()
}

#[tokio::test]
async fn purges_values_from_last_level_first_level_and_log() {
    let temporary_directory = tempdir().unwrap();
    let directory = temporary_directory.path();
    insert_records(&open_store(directory), 0..100).await;
    Database::open(&RocksConfig::new(directory), &[])
        .unwrap()
        .compact_range("values", None)
        .unwrap();
    insert_records(&open_store(directory), 100..200).await;
    let store = open_with_purge_delay(directory, Duration::from_millis(200));
    insert_records(&store, 200..300).await;

    // The second iteration shows that a completed purge does not suppress the next one.
    for indexes in [[0, 100, 200], [1, 101, 201]] {
        assert!(indexes.iter().all(|&index| is_value_on_disk(directory, index)));
        for index in indexes {
            erase_record(&store, index).await;
        }
        for index in indexes {
            wait_until("the value is purged", async || !is_value_on_disk(directory, index)).await;
            assert_eq!(get_record(&store, index).await.unwrap(), "tombstone");
            assert_records_present(&store, index + 1..index + 99).await;
        }
    }
}

#[tokio::test]
async fn pending_purge_survives_restart() {
    let temporary_directory = tempdir().unwrap();
    let directory = temporary_directory.path();
    insert_records(&open_store(directory), 0..100).await;
    erase_record(&open_store(directory), 0).await;
    assert!(is_value_on_disk(directory, 0));

    let _store = open_with_purge_delay(directory, Duration::ZERO);
    wait_until("the value is purged", async || !is_value_on_disk(directory, 0)).await;
}

#[test]
fn purge_rewrites_only_the_table_files_near_an_erased_value() {
    const FILE_COUNT: u64 = 12;
    let directory = tempdir().unwrap();
    let database = Database::open_or_create(&RocksConfig::new(directory.path()), &[]).unwrap();
    for file_index in 0..FILE_COUNT {
        // 16 MiB of values under random keys, which compress to little.
        let mut entries: Vec<_> = (file_index * 100..).take(65).map(generate_entry).collect();
        entries[1..].iter_mut().for_each(|entry| entry.value = vec![0; MAX_VALUE_BYTES].into());
        let mut batch = database.create_batch();
        batch.insert_if_absent(&entries).unwrap();
        batch.commit(Durability::Unlogged).unwrap();
        database.flush().unwrap();
        database.compact_range("values", Some((&[], &[0xff]))).unwrap();
    }
    let list_value_files = || -> Vec<_> {
        let files = database.as_raw().live_files().unwrap().into_iter();
        files.filter(|file| file.column_family_name == "values").map(|file| file.name).collect()
    };
    let mut rewritten_files = list_value_files();
    assert_eq!(rewritten_files.len() as u64, FILE_COUNT);
    assert!(is_value_on_disk(directory.path(), 500));

    let mut batch = database.create_batch();
    batch.erase(&[Entry::new(generate_entry(500).key, "tombstone")]).unwrap();
    batch.commit(Durability::Synced).unwrap();
    database.purge().unwrap();
    assert!(!is_value_on_disk(directory.path(), 500));
    rewritten_files.retain(|name| !list_value_files().contains(name));
    assert_eq!(rewritten_files.len(), 1);
}
