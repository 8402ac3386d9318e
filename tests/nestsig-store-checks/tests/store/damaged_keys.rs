//! An open store with corrupt blocks of keys, whose ranges an intact table file overlaps.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use nestsig_backup::{
    BackupError, create_backup, create_incremental_backup, restore_backup, restore_partial_backup,
    verify_backups, visit_records,
};
use nestsig_store::retention::sweep_store;
use nestsig_store::testing::RecordWrites;
use nestsig_store::{Consistency, Entry, Horizon, RecordStore, UNREADABLE_VALUE};
use nestsig_store_rocksdb::RocksStore;
use tempfile::tempdir;

use crate::support::{build_timed_key, open_store, read_files};

const RECORD_COUNT: u64 = 30_000;
/// Exceeds the number of keys in the ranges of the two corrupt blocks.
const MAX_AFFECTED_COUNT: usize = 2000;

fn build_key(index: u64) -> Bytes {
    build_timed_key("s", index)
}

/// The newer table file has the odd indexes, and the tombstones of every other even one.
async fn open_damaged_store(directory: &Path) -> RocksStore {
    let build_entries = |first_index, step, value: &'static str| {
        let indexes = (first_index..RECORD_COUNT).step_by(step);
        indexes.map(|index| Entry::new(build_key(index), value)).collect()
    };
    open_store(directory).insert_if_absent(build_entries(0, 2, "older")).await.unwrap();
    let store = open_store(directory);
    let old_files = read_files(directory);
    store.insert_if_absent(build_entries(1, 2, "newer")).await.unwrap();
    store.erase(build_entries(0, 4, "tombstone")).await.unwrap();
    drop(store);
    let store = open_store(directory);
    let (path, mut table) = (read_files(directory).into_iter())
        .filter(|(path, _)| !old_files.contains_key(path))
        .find(|(path, content)| {
            path.extension().is_some_and(|extension| extension == "sst")
                && content.windows(5).any(|window| window == b"newer")
        })
        .unwrap();
    for offset in [table.len() / 5, table.len() / 2] {
        table[offset] ^= 1;
    }
    fs::write(path, table).unwrap();
    store
}

/// Returns each record's value, or `None` if it is absent or unreadable.
async fn read_values(store: &RocksStore) -> Vec<Option<Bytes>> {
    let mut values = Vec::new();
    for index in 0..RECORD_COUNT {
        let result = store.get(vec![build_key(index)], Consistency::Local).await;
        let value = result.ok().and_then(|mut values| values.remove(0));
        values.push(value.filter(|value| value != UNREADABLE_VALUE));
    }
    values
}

#[tokio::test]
async fn backup_and_export_have_exactly_the_readable_records() {
    let parent = tempdir().unwrap();
    let [directory, restored, file] =
        ["store", "restored", "backup"].map(|name| parent.path().join(name));
    let store = open_damaged_store(&directory).await;
    let expected = read_values(&store).await;
    let readable_count = expected.iter().flatten().count();
    assert!((1..MAX_AFFECTED_COUNT).contains(&(expected.len() - readable_count)));
    let Err(BackupError::PartialOutput { path, .. }) = create_backup(&directory, &file) else {
        panic!("the backup reports no unreadable key")
    };
    assert!(!file.exists());
    for result in [
        verify_backups(&[&path]),
        restore_backup(&[&path], &restored),
        create_incremental_backup(&directory, &path, &file),
    ] {
        assert!(matches!(result, Err(BackupError::PartialInput { .. })), "{result:?}");
    }
    restore_partial_backup(&[path], &restored).unwrap();
    assert!(read_values(&open_store(&restored)).await == expected);

    drop(store);
    let (files, mut exported_count) = (read_files(&directory), 0);
    let result = visit_records(&directory, false, |entry| {
        exported_count += usize::from(entry.value != UNREADABLE_VALUE);
        Ok(())
    });
    assert!(matches!(result, Err(BackupError::UnreadableKeys { .. })), "{result:?}");
    assert_eq!(exported_count, readable_count);
    assert!(read_files(&directory) == files);
}

#[tokio::test]
async fn sweep_continues_past_unreadable_keys() {
    let directory = tempdir().unwrap();
    let store = open_damaged_store(directory.path()).await;
    let horizon = Horizon { time_ms: RECORD_COUNT, clock_ms: RECORD_COUNT };
    // Some groups have a key that the scan has not read, as that of a reservation has.
    sweep_store(&store, horizon, |key, _| {
        let index = u64::from_str_radix(str::from_utf8(&key[10..14]).unwrap(), 16).unwrap();
        let partner = (index % 100 == 1).then(|| build_key(RECORD_COUNT - index));
        Some(partner.into_iter().chain([build_key(index)]).collect())
    })
    .await
    .unwrap();
    let values = read_values(&store).await;
    assert!(values.iter().flatten().count() < MAX_AFFECTED_COUNT);
    assert_eq!(values.last(), Some(&None));
}
