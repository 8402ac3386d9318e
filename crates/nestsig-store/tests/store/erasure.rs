//! Removal of erased values from the files of a RocksDB store.

use std::path::Path;
use std::time::Duration;

use nestsig_store::rocks::Database;
use nestsig_store::{RocksConfig, RocksStore};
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
