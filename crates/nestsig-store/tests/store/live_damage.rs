//! An open store whose files are damaged, deleted or not yet trusted.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use nestsig_store::backup::create_backup;
use nestsig_store::rocks::{Database, Durability};
use nestsig_store::testing::{copy_directory, generate_entry};
use nestsig_store::{Consistency, Entry, RecordStore, RocksConfig, RocksStore, StoreError};
use tempfile::tempdir;

use crate::support::{
    assert_records_present, erase_record, insert_records, is_value_on_disk, open_store, wait_until,
};

/// Their values exceed the 4 MiB that start-up verifies.
const RECORD_COUNT: u64 = 50_000;
const DAMAGED_INDEX: u64 = RECORD_COUNT - 1000;

fn list_paths(directory: &Path, pattern: &str) -> Vec<PathBuf> {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| entry.file_name().to_str().unwrap().contains(pattern));
    entries.map(|entry| entry.path()).collect()
}

/// Damages the block of record `DAMAGED_INDEX`, and returns its file with the intact content.
async fn create_damaged_store(directory: &Path) -> (PathBuf, Vec<u8>) {
    insert_records(&open_store(directory), 0..RECORD_COUNT).await;
    erase_record(&open_store(directory), 0).await;
    let paths = list_paths(directory, ".sst").into_iter();
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let (intact_table, value) = (fs::read(&path).unwrap(), generate_entry(DAMAGED_INDEX).value);
    let mut table = intact_table.clone();
    table[intact_table.windows(value.len()).rposition(|window| window == value).unwrap()] ^= 1;
    fs::write(&path, table).unwrap();
    (path, intact_table)
}

#[tokio::test]
async fn unreadable_key_fails_no_other_call_of_its_commit_group() {
    let directory = tempdir().unwrap();
    create_damaged_store(directory.path()).await;
    let store = open_store(directory.path());
    let indexes = (RECORD_COUNT..RECORD_COUNT + 20).flat_map(|index| [index, DAMAGED_INDEX]);
    let inserts = indexes.clone().map(|index| store.insert_if_absent(vec![generate_entry(index)]));
    for (index, result) in indexes.zip(join_all(inserts).await) {
        assert_eq!(result.is_err(), index == DAMAGED_INDEX, "{index}: {result:?}");
    }
}

#[tokio::test]
async fn damaged_table_is_not_compacted_again_until_it_is_readable() {
    let directory = tempdir().unwrap();
    let (table_path, intact_table) = create_damaged_store(directory.path()).await;
    let config = RocksConfig::new(directory.path());
    for is_damage_known in [false, true] {
        let database = Database::open(&config, &[]).unwrap();
        database.purge().unwrap_err();
        assert_eq!(database.sync().is_ok(), is_damage_known);
    }

    let store =
        RocksStore::open(RocksConfig { erasure_purge_delay: Duration::ZERO, ..config }).unwrap();
    insert_records(&store, RECORD_COUNT..RECORD_COUNT + 1).await;
    assert_records_present(&store, 1..1000).await;
    store.get(vec![generate_entry(DAMAGED_INDEX).key], Consistency::Local).await.unwrap_err();

    fs::write(&table_path, intact_table).unwrap();
    wait_until("the table file is compacted", async || !table_path.exists()).await;
    assert!(!is_value_on_disk(directory.path(), 0));
    assert_records_present(&store, DAMAGED_INDEX..RECORD_COUNT + 1).await;
}

#[tokio::test]
async fn records_of_a_deleted_log_are_saved() {
    for writes_again in [false, true] {
        let directory = tempdir().unwrap();
        let store = open_store(directory.path());
        insert_records(&store, 0..10).await;
        // RocksDB may be deleting an obsolete log.
        list_paths(directory.path(), ".log").iter().for_each(|path| drop(fs::remove_file(path)));
        if writes_again {
            let is_inserted =
                async || store.insert_if_absent(vec![generate_entry(10)]).await.is_ok();
            wait_until("an insert succeeds", is_inserted).await;
            assert!(is_value_on_disk(directory.path(), 10));
        }
        drop(store);
        assert_records_present(&open_store(directory.path()), 0..10 + u64::from(writes_again))
            .await;
    }
}

#[tokio::test]
async fn write_to_a_deleted_or_replaced_directory_is_not_acknowledged() {
    for is_replaced in [false, true] {
        let (directory, copy) = (tempdir().unwrap(), tempdir().unwrap());
        RocksStore::create(copy.path()).unwrap();
        let database = Database::open_or_create(&RocksConfig::new(directory.path()), &[]).unwrap();
        fs::remove_dir_all(directory.path()).unwrap();
        if is_replaced {
            copy_directory(copy.path(), directory.path());
        }
        let error = database.sync().unwrap_err();
        assert!(error.to_string().contains("was deleted or replaced"), "{error}");
    }
}

#[tokio::test]
async fn idle_store_is_not_ready_after_any_of_its_files_is_deleted() {
    for pattern in [".sst", "MANIFEST", "CURRENT", "NESTSIG_WATERMARK"] {
        let directory = tempdir().unwrap();
        let store = open_store(directory.path());
        list_paths(directory.path(), pattern).iter().for_each(|path| drop(fs::remove_file(path)));
        wait_until("the store is not ready", async || !store.is_ready()).await;
        store.insert_if_absent(vec![generate_entry(0)]).await.unwrap_err();
    }
}

#[tokio::test]
async fn backup_reads_a_store_whose_owner_has_not_enabled_writes() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("store");
    insert_records(&open_store(&directory), 0..10).await;
    let _store = RocksStore::open_for_inspection(RocksConfig::new(&directory)).unwrap();
    assert_eq!(create_backup(&directory, &parent.path().join("backup")).unwrap(), 10);
}

/// A member applies both without a preceding read, and would otherwise stop.
#[tokio::test]
async fn record_with_an_unreadable_value_is_erased_or_deleted() {
    let directory = tempdir().unwrap();
    create_damaged_store(directory.path()).await;
    let database = Database::open(&RocksConfig::new(directory.path()), &[]).unwrap();
    let keys = [generate_entry(DAMAGED_INDEX).key];
    let result = database.get_records(&keys);
    assert!(matches!(&result, Err(StoreError::UnreadableKey { key, .. }) if *key == keys[0]));
    database.create_batch().delete(&keys).unwrap();
    let mut batch = database.create_batch();
    batch.erase(&[Entry::new(keys[0].clone(), "tombstone")]).unwrap();
    batch.commit(Durability::Synced).unwrap();
    assert_eq!(database.get_records(&keys), Ok(vec![Some("tombstone".into())]));
}
