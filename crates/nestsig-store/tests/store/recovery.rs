//! Start-up on a damaged directory.

use std::fs;
use std::path::{Path, PathBuf};

use nestsig_store::rocks::{Database, Durability};
use nestsig_store::testing::generate_entry;
use nestsig_store::{Consistency, OpenError, RecordStore, RocksConfig, RocksStore};
use tempfile::{TempDir, tempdir};

use crate::support::{assert_records_present, get_record, insert_records, open_store, read_files};

const WATERMARK_FILE: &str = "NESTSIG_WATERMARK";
/// Fills two 32 KiB log blocks and part of a third.
const RECORD_COUNT: u64 = 400;

async fn create_store() -> (TempDir, RocksStore) {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for first_index in (0..RECORD_COUNT).step_by(20) {
        insert_records(&store, first_index..first_index + 20).await;
    }
    (directory, store)
}

fn read_largest_file(directory: &Path, extension: &str) -> (PathBuf, Vec<u8>) {
    read_files(directory)
        .into_iter()
        .filter(|(path, _)| path.extension().is_some_and(|actual| actual == extension))
        .max_by_key(|(_, content)| content.len())
        .unwrap()
}

fn get_open_error(directory: &Path) -> Option<OpenError> {
    RocksStore::open(RocksConfig::new(directory)).err()
}

/// Returns the offset of each 7-byte record header: checksum (4), length (2) and type (1).
fn find_header_offsets(log: &[u8]) -> Vec<usize> {
    std::iter::successors(Some(0), |&offset| {
        let length = u16::from_le_bytes([log[offset + 4], log[offset + 5]]);
        Some(offset + 7 + usize::from(length)).filter(|&next_offset| next_offset < log.len())
    })
    .collect()
}

#[tokio::test]
async fn damage_to_any_synced_log_record_stops_start_up() {
    type DamageFunction = fn(&mut Vec<u8>, usize);
    let cases: [(&str, DamageFunction); 6] = [
        ("checksum", |log, offset| log[offset] ^= 1),
        ("length", |log, offset| log[offset + 5] ^= 0x40),
        ("type", |log, offset| log[offset + 6] ^= 4),
        ("payload", |log, offset| log[offset + 7] ^= 1),
        ("zeroed header", |log, offset| log[offset..offset + 7].fill(0)),
        ("truncation", |log, offset| log.truncate(offset)),
    ];
    let (directory, _) = create_store().await;
    let (log_path, intact_log) = read_largest_file(directory.path(), "log");
    for offset in find_header_offsets(&intact_log) {
        for (name, damage_log) in cases {
            let mut log = intact_log.clone();
            damage_log(&mut log, offset);
            fs::write(&log_path, log).unwrap();
            let files = read_files(directory.path());
            let error = get_open_error(directory.path());
            assert!(
                matches!(error, Some(OpenError::CorruptLog { .. })),
                "{name} at offset {offset}: {error:?}"
            );
            assert!(read_files(directory.path()) == files, "a failed open modified a file");
        }
    }
    fs::write(&log_path, intact_log).unwrap();
    assert_records_present(&open_store(directory.path()), 0..RECORD_COUNT).await;
}

/// RocksDB skips a zeroed block without an error if the next block starts with a new record.
#[tokio::test]
async fn zeroed_log_block_between_intact_records_stops_start_up() {
    const BLOCK_BYTES: usize = 32_768;
    // Record header, batch header, the record without its value, and the commit number.
    const OVERHEAD_BYTES: usize = 7 + 12 + 7 + 24;
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for key in ["a", "b", "c"] {
        let entry = nestsig_store::Entry::new(key, vec![1; BLOCK_BYTES - OVERHEAD_BYTES]);
        store.insert_if_absent(vec![entry]).await.unwrap();
    }
    drop(store);
    let (log_path, mut log) = read_largest_file(directory.path(), "log");
    assert_eq!(log.len(), 3 * BLOCK_BYTES);
    log[BLOCK_BYTES..2 * BLOCK_BYTES].fill(0);
    fs::write(log_path, log).unwrap();
    assert!(matches!(get_open_error(directory.path()), Some(OpenError::CorruptLog { .. })));
}

/// A manifest update records RocksDB's latest sequence number, including that of unflushed writes.
#[test]
fn log_damage_after_manifest_update_stops_start_up() {
    let directory = tempdir().unwrap();
    let config = RocksConfig::new(directory.path());
    let database = Database::open(&config, &["other"]).unwrap();
    let other_column_family = database.get_column_family("other").unwrap();
    let mut batch = database.create_batch();
    batch.insert_if_absent(&[generate_entry(0)]).unwrap();
    batch.as_raw_mut().put_cf(other_column_family, "key", "value");
    batch.commit(Durability::Synced).unwrap();
    database.as_raw().flush_cf(other_column_family).unwrap();
    drop(database);
    fs::write(read_largest_file(directory.path(), "log").0, "").unwrap();
    assert!(Database::open(&config, &["other"]).is_err());
}

#[tokio::test]
async fn torn_unsynced_tail_is_discarded() {
    type TearFunction = fn(&mut Vec<u8>, usize);
    let cases: [TearFunction; 4] = [
        |log, offset| log.truncate(offset + 3),
        |log, offset| log.truncate(offset + 5000),
        |log, offset| log[offset..offset + 4096].fill(0),
        |log, offset| log[offset + 4096..offset + 8192].fill(0),
    ];
    for tear_log in cases {
        let (directory, store) = create_store().await;
        let synced_length = read_largest_file(directory.path(), "log").1.len();
        let watermark_path = directory.path().join(WATERMARK_FILE);
        let watermark = fs::read(&watermark_path).unwrap();
        insert_records(&store, RECORD_COUNT..RECORD_COUNT + 200).await;
        drop(store);
        // Power loss during the last sync leaves part of that write and the earlier watermark.
        let (log_path, mut log) = read_largest_file(directory.path(), "log");
        tear_log(&mut log, synced_length);
        fs::write(log_path, log).unwrap();
        fs::write(watermark_path, watermark).unwrap();

        let store = open_store(directory.path());
        assert_eq!(get_record(&store, RECORD_COUNT).await, None);
        insert_records(&store, RECORD_COUNT..RECORD_COUNT + 1).await;
        drop(store);
        assert_records_present(&open_store(directory.path()), 0..RECORD_COUNT + 1).await;
    }
}

#[tokio::test]
async fn missing_file_stops_start_up() {
    let (directory, _) = create_store().await;
    insert_records(&open_store(directory.path()), RECORD_COUNT..RECORD_COUNT + 1).await;
    for path in [
        read_largest_file(directory.path(), "log").0,
        read_largest_file(directory.path(), "sst").0,
        directory.path().join("CURRENT"),
        directory.path().join(WATERMARK_FILE),
    ] {
        let content = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert!(get_open_error(directory.path()).is_some(), "opened without {path:?}");
        fs::write(path, content).unwrap();
    }
    assert_records_present(&open_store(directory.path()), 0..RECORD_COUNT + 1).await;
}

#[tokio::test]
async fn corrupt_table_block_fails_reads_and_inserts_of_its_keys() {
    let (directory, _) = create_store().await;
    drop(open_store(directory.path()));
    let (table_path, mut table) = read_largest_file(directory.path(), "sst");
    let entry = generate_entry(0);
    let offset = table.windows(entry.value.len()).position(|window| window == entry.value).unwrap();
    table[offset] ^= 1;
    fs::write(table_path, table).unwrap();

    let store = open_store(directory.path());
    assert!(store.get(vec![entry.key.clone()], Consistency::Local).await.is_err());
    assert!(store.insert_if_absent(vec![entry]).await.is_err());
}

#[test]
fn unknown_format_version_stops_start_up() {
    let directory = tempdir().unwrap();
    drop(open_store(directory.path()));
    let path = directory.path().join(WATERMARK_FILE);
    let mut content = fs::read(&path).unwrap();
    content[15] = 2;
    fs::write(path, content).unwrap();
    assert!(matches!(
        get_open_error(directory.path()),
        Some(OpenError::UnsupportedVersion { expected: 1, actual: 2, .. })
    ));
}
