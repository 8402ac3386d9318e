//! An open store whose files are damaged, deleted or not yet trusted.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use nestsig_backup::{BackupError, create_backup, restore_backup};
use nestsig_store::retention::sweep_store;
use nestsig_store::testing::{RecordWrites, copy_directory, generate_entry};
use nestsig_store::{Consistency, Entry, Horizon, RecordStore, StoreError, UNREADABLE_VALUE};
use nestsig_store_rocksdb::{Database, Durability, RECORDS_COLUMN_FAMILY, RocksConfig, RocksStore};
use tempfile::tempdir;

use crate::support::{
    assert_records_present, build_timed_key, erase_record, insert_records, is_value_on_disk,
    open_store, wait_until,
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
    damage_table(directory)
}

fn damage_table(directory: &Path) -> (PathBuf, Vec<u8>) {
    let paths = list_paths(directory, ".sst").into_iter();
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let (intact_table, value) = (fs::read(&path).unwrap(), generate_entry(DAMAGED_INDEX).value);
    let mut table = intact_table.clone();
    table[intact_table.windows(value.len()).rposition(|window| window == value).unwrap()] ^= 1;
    fs::write(&path, table).unwrap();
    (path, intact_table)
}

fn open_purging_store(directory: &Path) -> RocksStore {
    RocksStore::open(RocksConfig {
        erasure_purge_delay: Duration::ZERO,
        ..RocksConfig::new(directory)
    })
    .unwrap()
}

/// Returns the indexes of the records whose reads fail, and asserts that the others are intact.
async fn list_unreadable_indexes(store: &RocksStore) -> Vec<u64> {
    let mut indexes = Vec::new();
    for index in 1..RECORD_COUNT {
        let Entry { key, value } = generate_entry(index);
        match store.get(vec![key], Consistency::Local).await {
            Ok(values) if values != [Some(UNREADABLE_VALUE.into())] => {
                assert_eq!(values, [Some(value)])
            }
            _ => indexes.push(index),
        }
    }
    indexes
}

#[tokio::test]
async fn purge_rewrites_a_table_with_a_corrupt_block_and_loses_no_key_or_other_value() {
    let directory = tempdir().unwrap();
    let (table_path, _) = create_damaged_store(directory.path()).await;
    let damaged_table = fs::read(&table_path).unwrap();
    let unreadable_indexes = list_unreadable_indexes(&open_store(directory.path())).await;
    assert!(unreadable_indexes.contains(&DAMAGED_INDEX) && unreadable_indexes.len() < 200);

    let store = open_purging_store(directory.path());
    wait_until("the table file is compacted", async || !table_path.exists()).await;
    assert!(!is_value_on_disk(directory.path(), 0));
    let [block_path] = &list_paths(directory.path(), ".block")[..] else { panic!("no block") };
    let block = fs::read(block_path).unwrap();
    assert!(damaged_table.windows(block.len()).any(|window| window == block));
    assert_eq!(list_unreadable_indexes(&store).await, unreadable_indexes);

    // Without the later values, new ones would get the addresses to which the damaged keys point.
    let later_indexes = unreadable_indexes.last().unwrap() + 1..RECORD_COUNT;
    let later_keys = later_indexes.map(|index| generate_entry(index).key).collect();
    store.expire(Horizon::default(), later_keys).await.unwrap();
    drop(store);
    let store = open_store(directory.path());
    insert_records(&store, RECORD_COUNT..RECORD_COUNT + 200).await;
    store.insert_if_absent(vec![generate_entry(DAMAGED_INDEX)]).await.unwrap_err();
}

#[tokio::test]
async fn store_reopens_after_a_purge_has_met_a_block_that_start_up_verifies() {
    let directory = tempdir().unwrap();
    insert_records(&open_store(directory.path()), DAMAGED_INDEX..RECORD_COUNT).await;
    let store = open_purging_store(directory.path());
    damage_table(directory.path());
    erase_record(&store, RECORD_COUNT - 1).await;
    wait_until("the erased value is purged", async || {
        !is_value_on_disk(directory.path(), RECORD_COUNT - 1)
    })
    .await;
    assert_eq!(list_paths(directory.path(), ".block").len(), 1);
    assert_records_present(&store, DAMAGED_INDEX + 100..RECORD_COUNT - 1).await;
}

#[tokio::test]
async fn damaged_keys_do_not_postpone_the_purge_of_values() {
    let directory = tempdir().unwrap();
    insert_records(&open_store(directory.path()), 0..10).await;
    erase_record(&open_store(directory.path()), 0).await;
    let config = RocksConfig::new(directory.path());
    for file in Database::open(&config, &[]).unwrap().as_raw().live_files().unwrap() {
        if file.column_family_name == RECORDS_COLUMN_FAMILY {
            fs::write(directory.path().join(&file.name[1..]).with_extension("damaged"), "")
                .unwrap();
        }
    }
    Database::open(&config, &[]).unwrap().purge().unwrap();
    assert!(!is_value_on_disk(directory.path(), 0));
}

#[tokio::test]
async fn backup_of_a_damaged_store_fails_but_saves_every_key_and_readable_value() {
    let parent = tempdir().unwrap();
    let [directory, restored, file] =
        ["store", "restored", "backup"].map(|name| parent.path().join(name));
    create_damaged_store(&directory).await;
    let Err(BackupError::UnreadableValues { path, unreadable_count, .. }) =
        create_backup(&directory, &file)
    else {
        panic!("the backup reports no unreadable value")
    };
    assert!(!file.exists());
    restore_backup(&[path], &restored).unwrap();
    let expected = list_unreadable_indexes(&open_store(&directory)).await;
    assert_eq!(unreadable_count, expected.len() as u64);
    assert_eq!(list_unreadable_indexes(&open_store(&restored)).await, expected);

    // A backup of the restored store keeps those keys occupied.
    let second_restored = parent.path().join("second");
    create_backup(&restored, &file).unwrap();
    restore_backup(&[file], &second_restored).unwrap();
    let values =
        open_store(&second_restored).insert_if_absent(vec![generate_entry(DAMAGED_INDEX)]).await;
    assert_eq!(values, Ok(vec![Some(UNREADABLE_VALUE.into())]));
}

#[tokio::test]
async fn corrupt_last_block_of_values_fails_only_its_own_records() {
    let directory = tempdir().unwrap();
    insert_records(&open_store(directory.path()), 0..DAMAGED_INDEX + 1).await;
    drop(open_store(directory.path()));
    damage_table(directory.path());
    let store = open_store(directory.path());
    insert_records(&store, RECORD_COUNT..RECORD_COUNT + 100).await;
    assert_records_present(&store, RECORD_COUNT..RECORD_COUNT + 100).await;
    assert_records_present(&store, 0..DAMAGED_INDEX - 100).await;
    store.get(vec![generate_entry(DAMAGED_INDEX).key], Consistency::Local).await.unwrap_err();
}

#[tokio::test]
async fn sweep_continues_past_an_unreadable_value() {
    let directory = tempdir().unwrap();
    let entries = (0..RECORD_COUNT)
        .map(|index| Entry::new(build_timed_key("s", index), generate_entry(index).value));
    open_store(directory.path()).insert_if_absent(entries.collect()).await.unwrap();
    drop(open_store(directory.path()));
    damage_table(directory.path());
    let (store, horizon) =
        (open_store(directory.path()), Horizon { time_ms: RECORD_COUNT, clock_ms: RECORD_COUNT });
    sweep_store(&store, horizon, |key, get_value| {
        let key = Bytes::copy_from_slice(key);
        Some(if get_value(&key)?.unwrap() == UNREADABLE_VALUE { vec![] } else { vec![key] })
    })
    .await
    .unwrap();
    let keys = store.scan_keys("s".into()).await.unwrap();
    assert!(keys.contains(&build_timed_key("s", DAMAGED_INDEX)) && keys.len() < 200);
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

    let store = RocksStore::open(config).unwrap();
    insert_records(&store, RECORD_COUNT..RECORD_COUNT + 1).await;
    assert_records_present(&store, 1..1000).await;
    store.get(vec![generate_entry(DAMAGED_INDEX).key], Consistency::Local).await.unwrap_err();

    fs::write(&table_path, intact_table).unwrap();
    assert_records_present(&store, DAMAGED_INDEX..RECORD_COUNT + 1).await;
    drop(store);
    let store = open_purging_store(directory.path());
    wait_until("the table file is compacted", async || !table_path.exists()).await;
    assert!(!is_value_on_disk(directory.path(), 0));
    assert_records_present(&store, DAMAGED_INDEX..RECORD_COUNT + 1).await;
}

#[tokio::test]
async fn known_damage_fails_no_other_call_while_a_purge_is_due() {
    let directory = tempdir().unwrap();
    create_damaged_store(directory.path()).await;
    let database = Database::open(&RocksConfig::new(directory.path()), &[]).unwrap();
    database.purge().unwrap_err();
    database.sync().unwrap_err();
    drop(database);

    let store = open_purging_store(directory.path());
    let mut index = RECORD_COUNT;
    while index == RECORD_COUNT || list_paths(directory.path(), ".block").is_empty() {
        insert_records(&store, index..index + 1).await;
        assert_records_present(&store, 1..1000).await;
        index += 1;
        assert!(index < RECORD_COUNT + 600, "the purge has replaced no block");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn purge_removes_a_value_whose_deletion_was_in_a_replaced_block() {
    const FIRST_ERASED_INDEX: u64 = RECORD_COUNT - 1500;
    let directory = tempdir().unwrap();
    insert_records(&open_store(directory.path()), 0..RECORD_COUNT).await;
    let store = open_store(directory.path());
    let old_paths = list_paths(directory.path(), ".sst");
    let tombstones = (FIRST_ERASED_INDEX..RECORD_COUNT)
        .map(|index| Entry::new(generate_entry(index).key, "tombstone"));
    store.erase(tombstones.collect()).await.unwrap();
    // The first of these values shares a block with the last deletions.
    insert_records(&store, RECORD_COUNT..RECORD_COUNT + 1000).await;
    drop(store);
    drop(open_store(directory.path()));
    let value = generate_entry(RECORD_COUNT).value;
    for path in list_paths(directory.path(), ".sst") {
        let mut table = fs::read(&path).unwrap();
        if let Some(offset) = table.windows(value.len()).position(|window| window == value) {
            assert!(!old_paths.contains(&path));
            table[offset] ^= 1;
            fs::write(&path, table).unwrap();
        }
    }

    let store = open_purging_store(directory.path());
    wait_until("the erased value is purged", async || {
        !is_value_on_disk(directory.path(), RECORD_COUNT - 1)
    })
    .await;
    assert_eq!(list_paths(directory.path(), ".block").len(), 1);
    assert_records_present(&store, 0..FIRST_ERASED_INDEX).await;
    assert_records_present(&store, RECORD_COUNT + 200..RECORD_COUNT + 1000).await;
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
