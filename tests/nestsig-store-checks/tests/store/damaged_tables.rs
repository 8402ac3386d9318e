//! Backups of a store whose table files are damaged outside the blocks of client records.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use nestsig_backup::{
    BackupError, BackupInput, create_backup, create_incremental_backup, restore_partial_backup,
    verify_backups, visit_records,
};
use nestsig_store::testing::{RecordWrites, generate_entry, wait_until};
use nestsig_store::{Consistency, HORIZON_KEY, Horizon, RecordStore, UNREADABLE_VALUE};
use nestsig_store_rocksdb::rocksdb::{DB, Options};
use nestsig_store_rocksdb::{RocksConfig, RocksStore};
use tempfile::tempdir;

use crate::support::{erase_record, get_record, insert_records, open_store, read_files};

const HORIZON: Horizon = Horizon { time_ms: 5, clock_ms: 5 };

/// Includes an offset within every block.
const STEP_BYTES: usize = 13;

type Records = BTreeMap<Bytes, Bytes>;

/// Creates a closed store with two table files per column family. The newer ones have `record_count`
/// records and the erasure of an older one.
async fn create_store(directory: &Path, record_count: u64) -> Records {
    let store = open_store(directory);
    insert_records(&store, 0..10).await;
    store.expire(HORIZON, Vec::new()).await.unwrap();
    drop(store);
    let store = open_store(directory);
    for start in (10..10 + record_count).step_by(10_000) {
        insert_records(&store, start..(start + 10_000).min(10 + record_count)).await;
    }
    erase_record(&store, 0).await;
    store.expire(Horizon { clock_ms: 6, ..HORIZON }, Vec::new()).await.unwrap();
    drop(store);
    drop(open_store(directory));
    let (records, result) = export_records(directory);
    result.unwrap();
    assert_eq!(records.len() as u64, 10 + record_count);
    records
}

/// Returns the newest table file of the column family `name`, with its content.
fn read_table(directory: &Path, name: &str) -> (PathBuf, Vec<u8>) {
    let rocksdb = DB::open_cf_for_read_only(&Options::default(), directory, [name], false).unwrap();
    let files = rocksdb.live_files().unwrap().into_iter();
    let file_name =
        files.filter(|file| file.column_family_name == name).map(|file| file.name).max();
    let path = directory.join(file_name.unwrap().trim_start_matches('/'));
    let content = fs::read(&path).unwrap();
    (path, content)
}

/// Returns the property `rocksdb.data.size` of `table`, where its filter or index starts.
fn read_data_size(table: &[u8]) -> usize {
    // Its name shares 13 bytes with the previous one, and has 4 more.
    let start = table
        .windows(7)
        .rposition(|bytes| matches!(bytes, [13, 4, _, name @ ..] if name == b"size"));
    prost::decode_length_delimiter(&table[start.unwrap() + 7..]).unwrap()
}

fn write_with_changed_bit(path: &Path, table: &[u8], offset: usize) {
    let mut table = table.to_vec();
    table[offset] ^= 1;
    fs::write(path, table).unwrap();
}

fn export_records(directory: &Path) -> (Records, Result<(), BackupError>) {
    let mut records = Records::new();
    let result = visit_records(directory, true, |entry| {
        assert_eq!(records.insert(entry.key, entry.value), None);
        Ok(())
    });
    (records, result)
}

/// Takes a backup that must be partial, and returns the records and the horizon after its restore.
async fn restore_damaged_store(directory: &Path) -> (Records, Horizon) {
    let parent = tempdir().unwrap();
    let [file, restored] = ["backup", "restored"].map(|name| parent.path().join(name));
    let files = read_files(directory);
    let result = create_backup(directory, &file);
    let Err(BackupError::PartialOutput { path, .. }) = result else { panic!("{result:?}") };
    assert!(!file.exists());
    assert!(files.iter().all(|(path, content)| fs::read(path).unwrap() == *content));
    assert!(matches!(verify_backups(&[&path]), Err(BackupError::PartialInput { .. })));
    let input = BackupInput { includes_unverified_results: true, ..(&path).into() };
    restore_partial_backup(input, &restored).unwrap();
    let values = open_store(&restored).get(vec![HORIZON_KEY.into()], Consistency::Local).await;
    (export_records(&restored).0, Horizon::decode(values.unwrap()[0].as_deref()))
}

#[tokio::test]
async fn changed_bit_behind_the_data_blocks_loses_no_record() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 20).await;
    for name in ["records", "values", "default"] {
        let (path, table) = read_table(directory.path(), name);
        let footer_start = table.len() - 53;
        let offsets = (read_data_size(&table)..footer_start).step_by(STEP_BYTES);
        for offset in offsets.chain(footer_start..table.len()) {
            write_with_changed_bit(&path, &table, offset);
            let (actual, result) = export_records(directory.path());
            assert!(actual == expected, "{name} at {offset}: {result:?}");
        }
        for offset in [read_data_size(&table) + 1, footer_start - 200, table.len() - 1] {
            write_with_changed_bit(&path, &table, offset);
            let (actual, horizon) = restore_damaged_store(directory.path()).await;
            assert!(actual == expected, "{name} at {offset}");
            assert_eq!(horizon, Horizon { clock_ms: 6, ..HORIZON });
        }
        fs::write(path, table).unwrap();
    }
}

#[tokio::test]
async fn large_files_without_their_tails_lose_no_record() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 30_000).await;
    for (path, table) in ["records", "values"].map(|name| read_table(directory.path(), name)) {
        fs::write(path, &table[..read_data_size(&table)]).unwrap();
    }
    assert!(restore_damaged_store(directory.path()).await.0 == expected);
}

#[tokio::test]
async fn lost_data_blocks_reveal_no_earlier_value() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 3000).await;
    for name in ["records", "values"] {
        let (path, table) = read_table(directory.path(), name);
        for intact_bytes in [0, read_data_size(&table) * 3 / 4] {
            let mut damaged = table.clone();
            damaged[intact_bytes..].fill(0);
            fs::write(&path, damaged).unwrap();
            let (mut actual, _) = restore_damaged_store(directory.path()).await;
            assert!((0..10).all(|index| actual.contains_key(&generate_entry(index).key)));
            actual.retain(|_, value| value != UNREADABLE_VALUE);
            assert!(actual.iter().all(|(key, value)| expected[key] == value));
            assert!(intact_bytes == 0 || (1500..3000).contains(&actual.len()), "{}", actual.len());
        }
        fs::write(path, table).unwrap();
    }
}

#[tokio::test]
async fn unreadable_horizon_is_replaced_by_an_earlier_one() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 3000).await;
    let (path, table) = read_table(directory.path(), "records");
    write_with_changed_bit(&path, &table, 20);
    let (mut actual, horizon) = restore_damaged_store(directory.path()).await;
    assert_eq!(horizon, HORIZON);
    actual.retain(|_, value| value != UNREADABLE_VALUE);
    assert!(actual.len() > 2000 && actual.iter().all(|(key, value)| expected[key] == value));
}

#[tokio::test]
async fn unreadable_metadata_loses_no_record() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 20).await;
    let (path, table) = read_table(directory.path(), "default");
    write_with_changed_bit(&path, &table, 20);
    assert!(restore_damaged_store(directory.path()).await.0 == expected);
}

#[tokio::test]
async fn incremental_backup_of_an_open_store_survives_a_damaged_index_of_its_changes() {
    let parent = tempdir().unwrap();
    let [directory, base, next, restored] =
        ["store", "base", "next", "restored"].map(|name| parent.path().join(name));
    create_store(&directory, 20).await;
    create_backup(&directory, &base).unwrap();
    insert_records(&open_store(&directory), 30..40).await;
    let _store = open_store(&directory);
    let (path, table) = read_table(&directory, "changes");
    write_with_changed_bit(&path, &table, 20);
    let result = create_incremental_backup(&directory, &base, &next);
    assert!(matches!(result, Err(BackupError::UnreadableChanges { .. })), "{result:?}");

    write_with_changed_bit(&path, &table, read_data_size(&table) + 1);
    let result = create_incremental_backup(&directory, &base, &next);
    let Err(BackupError::PartialOutput { path, .. }) = result else { panic!("{result:?}") };
    assert_eq!(restore_partial_backup(&[base, path], &restored).unwrap().record_count, 40);
    assert_eq!(get_record(&open_store(&restored), 39).await, Some(generate_entry(39).value));
}

/// Returns the records after the default restore of a backup that must be partial.
fn restore_verified_records(directory: &Path) -> Records {
    let parent = tempdir().unwrap();
    let result = create_backup(directory, &parent.path().join("backup"));
    let Err(BackupError::PartialOutput { path, .. }) = result else { panic!("{result:?}") };
    restore_partial_backup(&path, &parent.path().join("restored")).unwrap();
    export_records(&parent.path().join("restored")).0
}

#[tokio::test]
async fn results_are_withheld_unless_the_counters_and_unique_ids_are_verified() {
    let directory = tempdir().unwrap();
    let expected = create_store(directory.path(), 20).await;
    let withheld: Records =
        expected.keys().map(|key| (key.clone(), UNREADABLE_VALUE.into())).collect();
    for name in ["records", "values", "default"] {
        let (path, table) = read_table(directory.path(), name);
        write_with_changed_bit(&path, &table, table.len() - 1);
        assert!(restore_verified_records(directory.path()) == expected, "{name}");
        fs::write(&path, &table[..read_data_size(&table)]).unwrap();
        let actual = restore_verified_records(directory.path());
        assert!(actual.len() >= 10 && actual.values().all(|value| value == UNREADABLE_VALUE));
        fs::write(path, table).unwrap();
    }
    let (path, table) = read_table(directory.path(), "default");
    write_with_changed_bit(&path, &table, 20);
    assert!(restore_verified_records(directory.path()) == withheld);
    let result = visit_records(directory.path(), false, |entry| {
        assert_eq!(entry.value, UNREADABLE_VALUE);
        Ok(())
    });
    assert!(matches!(result, Err(BackupError::UnverifiedResults { .. })), "{result:?}");
}

#[tokio::test]
async fn table_file_of_another_store_is_never_read() {
    let [directory, other_directory] = [(); 2].map(|()| tempdir().unwrap());
    let expected = create_store(directory.path(), 20).await;
    let other_store = open_store(other_directory.path());
    insert_records(&other_store, 100..140).await;
    drop(other_store);
    drop(open_store(other_directory.path()));
    let (path, _) = read_table(directory.path(), "values");
    fs::write(path, read_table(other_directory.path(), "values").1).unwrap();
    let (path, table) = read_table(directory.path(), "default");
    write_with_changed_bit(&path, &table, table.len() - 1);

    let (mut actual, _) = restore_damaged_store(directory.path()).await;
    assert!(actual.keys().eq(expected.keys()));
    actual.retain(|_, value| value != UNREADABLE_VALUE);
    assert!(actual.iter().all(|(key, value)| expected[key] == value));
}

#[tokio::test]
async fn table_of_values_with_a_damaged_unique_id_is_rebuilt_and_purged() {
    for damages_whole_tail in [false, true] {
        let directory = tempdir().unwrap();
        let mut expected = create_store(directory.path(), 20).await;
        let (path, mut table) = read_table(directory.path(), "values");
        if damages_whole_tail {
            let data_size = read_data_size(&table);
            table[data_size..].split_last_chunk_mut::<100>().unwrap().0.fill(0);
        } else {
            let name = b"session.identity";
            let offset = table.windows(name.len()).rposition(|bytes| bytes == name).unwrap();
            table[offset + name.len() + 10] ^= 1;
        }
        fs::write(&path, table).unwrap();
        // A failed compaction leaves this marker.
        fs::write(path.with_extension("damaged"), "").unwrap();
        drop(open_store(directory.path()));
        // Damage elsewhere makes a backup compare the unique IDs itself.
        let (other_path, other_table) = read_table(directory.path(), "default");
        write_with_changed_bit(&other_path, &other_table, other_table.len() - 1);
        assert!(restore_verified_records(directory.path()) == expected);
        fs::write(other_path, other_table).unwrap();

        let config = RocksConfig {
            erasure_purge_delay: Duration::ZERO,
            ..RocksConfig::new(directory.path())
        };
        let (store, erased) = (RocksStore::open(config).unwrap(), generate_entry(15));
        erase_record(&store, 15).await;
        expected.insert(erased.key, get_record(&store, 15).await.unwrap());
        wait_until("the file is purged", async || !path.exists()).await;
        drop(store);
        assert!(export_records(directory.path()).0 == expected);
    }
}
