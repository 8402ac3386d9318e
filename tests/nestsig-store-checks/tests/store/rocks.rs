//! Normal operation of the RocksDB store.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use nestsig_store::testing::{
    RecordWrites, check_expiry, generate_entry, read_files, run_conformance_suite,
};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_rocksdb::{
    Database, Durability, OpenError, RECORDS_COLUMN_FAMILY, RocksConfig, RocksStore,
};
use tempfile::tempdir;

use crate::support::{assert_records_present, get_record, insert_records, open_store};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn passes_conformance_suite() {
    let directory = tempdir().unwrap();
    check_expiry(&open_store(directory.path())).await;
    run_conformance_suite(Arc::new(open_store(directory.path()))).await;
}

#[tokio::test]
async fn reads_uncached_records_after_reopen() {
    let directory = tempdir().unwrap();
    for first_index in [0, 5000, 10_000] {
        insert_records(&open_store(directory.path()), first_index..first_index + 5000).await;
    }
    let config = RocksConfig { cache_bytes: 1, ..RocksConfig::new(directory.path()) };
    // Level 0 pins its index and filter blocks, so the records are compacted to the last level.
    Database::open(&config, &[]).unwrap().compact_range(RECORDS_COLUMN_FAMILY, None).unwrap();

    let store = RocksStore::open(config).unwrap();
    assert_records_present(&store, 0..15_000).await;
    assert_eq!(get_record(&store, 15_000).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_read_does_not_let_a_second_insert_overwrite() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for first_index in (0..20_000).step_by(100) {
        let entries: Vec<_> = (first_index..first_index + 100).map(generate_entry).collect();
        let keys = entries.iter().map(|entry| entry.key.clone());
        let (read_result, first_values) = tokio::join!(
            store.get(keys.clone().collect(), Consistency::Local),
            store.insert_if_absent(entries.clone()),
        );
        read_result.unwrap();
        let second_entries = keys.map(|key| Entry::new(key, "second")).collect();
        assert_eq!(store.insert_if_absent(second_entries).await.unwrap(), first_values.unwrap());
    }
}

#[tokio::test]
async fn repeated_insert_does_not_sync() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    insert_records(&store, 0..10).await;
    insert_records(&store, 0..10).await;
    let metrics = store.get_metrics();
    assert_eq!((metrics.sync_count, metrics.written_record_count), (1, 10));
}

#[tokio::test]
async fn locks_directory_until_shutdown() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let result = RocksStore::open(RocksConfig::new(directory.path()));
    assert!(matches!(result, Err(OpenError::Locked { .. })));
    store.shutdown().await;
    assert!(open_store(directory.path()).is_ready());
}

#[test]
fn creates_private_directory() {
    let parent_directory = tempdir().unwrap();
    let directory = parent_directory.path().join("coordinator/records");
    open_store(&directory);
    assert_eq!(directory.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[tokio::test]
async fn adopted_directory_keeps_records_and_refuses_embedded_store() {
    let directory = tempdir().unwrap();
    let config = RocksConfig::new(directory.path());
    insert_records(&open_store(directory.path()), 0..1).await;

    let database = Database::open(&config, &["replication"]).unwrap();
    let entry = generate_entry(0);
    assert_eq!(database.get_records(&[entry.key]), Ok(vec![Some(entry.value)]));
    drop(database);

    assert!(matches!(RocksStore::open(config), Err(OpenError::UnexpectedColumnFamily { .. })));
}

#[test]
fn reopens_after_writes_of_mixed_durability() {
    let directory = tempdir().unwrap();
    let config = RocksConfig::new(directory.path());
    let database = Database::open_or_create(&config, &[]).unwrap();
    let durabilities =
        [Durability::Buffered, Durability::Unlogged, Durability::Synced, Durability::Unlogged];
    for (index, durability) in (0..).zip(durabilities) {
        let mut batch = database.create_batch();
        batch.insert_if_absent(&[generate_entry(index)]).unwrap();
        batch.commit(durability).unwrap();
    }
    // A copy of the files of an open database is the state after a process crash.
    let copy = tempdir().unwrap();
    for (path, content) in read_files(directory.path()) {
        std::fs::write(copy.path().join(path.file_name().unwrap()), content).unwrap();
    }

    let recovered = Database::open(&RocksConfig::new(copy.path()), &[]).unwrap();
    for entry in [0, 2].map(generate_entry) {
        assert_eq!(recovered.get_records(&[entry.key]), Ok(vec![Some(entry.value)]));
    }
}

/// A power loss can remove the unsynced tail of a log file and keep the next file.
#[test]
fn gap_between_log_files_is_refused() {
    let directory = tempdir().unwrap();
    let config = RocksConfig::new(directory.path());
    let database = Database::open_or_create(&config, &[]).unwrap();
    let log_path = (read_files(directory.path()).into_keys())
        .filter(|path| path.extension().is_some_and(|extension| extension == "log"))
        .max()
        .unwrap();
    let end_offsets = [0, 1, 2].map(|index| {
        let mut batch = database.create_batch();
        batch.insert_if_absent(&[generate_entry(index)]).unwrap();
        batch.commit(Durability::Buffered).unwrap();
        std::fs::read(&log_path).unwrap().len()
    });
    drop(database);

    let log = std::fs::read(&log_path).unwrap();
    let next_log_path = directory.path().join("000099.log");
    std::fs::write(&log_path, &log[..end_offsets[0]]).unwrap();
    std::fs::write(&next_log_path, &log[end_offsets[1]..]).unwrap();
    let error = Database::open(&config, &[]).err().expect("the log lacks the second write");
    assert!(error.to_string().contains("has a gap"), "{error}");

    // The loss of a tail alone is a normal crash.
    std::fs::remove_file(next_log_path).unwrap();
    Database::open(&config, &[]).unwrap();
}

#[test]
fn reopens_after_the_write_marker_wraps_around() {
    let directory = tempdir().unwrap();
    let config = RocksConfig::new(directory.path());
    for _ in 0..2 {
        let database = Database::open_or_create(&config, &[]).unwrap();
        for _ in 0..40_000 {
            database.create_batch().commit(Durability::Buffered).unwrap();
        }
        database.sync().unwrap();
    }
    Database::open(&config, &[]).unwrap().purge().unwrap();
    Database::open(&config, &[]).unwrap();
}
