//! Start-up on a damaged directory.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nestsig_store::testing::{RecordWrites, copy_directory, generate_entry};
use nestsig_store::{Consistency, RecordStore};
use nestsig_store_rocksdb::rocksdb::{BottommostLevelCompaction, CompactOptions};
use nestsig_store_rocksdb::{
    Database, Durability, OpenError, RECORDS_COLUMN_FAMILY, RocksConfig, RocksStore,
};
use tempfile::{TempDir, tempdir};

use crate::support::{
    assert_records_present, get_record, insert_records, is_value_on_disk, open_store, read_files,
};

const WATERMARK_FILE: &str = "NESTSIG_WATERMARK";
/// Fills two 32 KiB log blocks and part of a third.
const RECORD_COUNT: u64 = 400;
/// RocksDB opens only 16 table files at start-up.
const TABLE_FILE_COUNT: u64 = 40;

async fn create_store() -> (TempDir, RocksStore) {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for first_index in (0..RECORD_COUNT).step_by(20) {
        insert_records(&store, first_index..first_index + 20).await;
    }
    (directory, store)
}

/// Creates a database with one table file per record.
fn create_table_files(directory: &Path) -> Database {
    let database = Database::open_or_create(&RocksConfig::new(directory), &[]).unwrap();
    for index in 0..TABLE_FILE_COUNT {
        let mut batch = database.create_batch();
        batch.insert_if_absent(&[generate_entry(index)]).unwrap();
        batch.commit(Durability::Unlogged).unwrap();
        database.flush().unwrap();
        compact_record(&database, index);
    }
    database
}

/// Replaces the table file that holds record `index`.
fn compact_record(database: &Database, index: u64) {
    let records = database.get_column_family(RECORDS_COLUMN_FAMILY).unwrap();
    let mut options = CompactOptions::default();
    options.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
    let key = generate_entry(index).key;
    database.as_raw().compact_range_cf_opt(records, Some(&key), Some(&key), &options);
}

fn read_manifest(directory: &Path) -> (PathBuf, Vec<u8>) {
    let path = directory.join(fs::read_to_string(directory.join("CURRENT")).unwrap().trim());
    let content = fs::read(&path).unwrap();
    (path, content)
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
    // Record header, batch header, the record without its value, its pointer, and four counters.
    const OVERHEAD_BYTES: usize = 7 + 12 + 14 + 14 + 24 + 23 + 22 + 30;
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    for key in ["a", "b", "c"] {
        let free_bytes =
            BLOCK_BYTES - read_largest_file(directory.path(), "log").1.len() % BLOCK_BYTES;
        let entry = nestsig_store::Entry::new(key, vec![1; free_bytes - OVERHEAD_BYTES]);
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
    let database = Database::open_or_create(&config, &["other"]).unwrap();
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
async fn damage_before_a_later_commit_stops_start_up_despite_an_old_watermark() {
    let directory = tempdir().unwrap();
    let (store, watermark_path) =
        (open_store(directory.path()), directory.path().join(WATERMARK_FILE));
    let watermark = fs::read(&watermark_path).unwrap();
    for index in 0..4 {
        insert_records(&store, index..index + 1).await;
    }
    drop(store);
    fs::write(watermark_path, watermark).unwrap();
    let (log_path, intact_log) = read_largest_file(directory.path(), "log");
    for header_offset in find_header_offsets(&intact_log).into_iter().rev().skip(1) {
        // The checksum, both bytes of the length, the type and the payload.
        for offset in [0, 4, 5, 6, 30].map(|offset| header_offset + offset) {
            let mut log = intact_log.clone();
            log[offset] ^= 4;
            fs::write(&log_path, log).unwrap();
            let error = get_open_error(directory.path());
            assert!(matches!(error, Some(OpenError::CorruptLog { .. })), "{offset}: {error:?}");
        }
    }
}

#[tokio::test]
async fn torn_unsynced_manifest_tail_is_discarded() {
    let (source, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let database = Database::open_or_create(&RocksConfig::new(source.path()), &[]).unwrap();
    let mut batch = database.create_batch();
    batch.insert_if_absent(&[generate_entry(0)]).unwrap();
    batch.commit(Durability::Synced).unwrap();
    let synced_length = read_manifest(source.path()).1.len();
    // The log is deleted only after the manifest's sync.
    database.as_raw().disable_file_deletions().unwrap();
    database.flush().unwrap();
    let length = read_manifest(source.path()).1.len();
    let middle = synced_length.midpoint(length);
    // The byte 5 is a "recyclable" record type.
    for filler in [0, 5, 0xff] {
        for range in [synced_length..length, synced_length..middle, middle..length] {
            copy_directory(source.path(), directory.path());
            let (manifest_path, mut manifest) = read_manifest(directory.path());
            manifest[range].fill(filler);
            fs::write(manifest_path, manifest).unwrap();

            let files = read_files(directory.path());
            let store =
                RocksStore::open_for_inspection(RocksConfig::new(directory.path())).unwrap();
            assert_records_present(&store, 0..1).await;
            assert!(read_files(directory.path()) == files, "a read-only open modified a file");
            insert_records(&store, 1..2).await;
            drop(store);
            assert_records_present(&open_store(directory.path()), 0..2).await;
        }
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
async fn any_missing_or_truncated_table_file_stops_start_up() {
    let directory = tempdir().unwrap();
    let table_files = create_table_files(directory.path()).as_raw().live_files().unwrap();
    assert!(table_files.len() as u64 > TABLE_FILE_COUNT);
    for file in table_files {
        let name = file.name.trim_start_matches('/');
        let path = directory.path().join(name);
        let content = fs::read(&path).unwrap();
        let assert_open_fails = || {
            let error = get_open_error(directory.path());
            assert!(format!("{error:?}").contains(name), "{name}: {error:?}");
        };
        fs::remove_file(&path).unwrap();
        assert_open_fails();
        fs::write(&path, &content[..content.len() / 2]).unwrap();
        assert_open_fails();
        fs::write(&path, content).unwrap();
    }
    assert_records_present(&open_store(directory.path()), 0..TABLE_FILE_COUNT).await;
}

/// RocksDB ignores an incomplete last manifest record, and deletes the files that it added.
#[test]
fn truncated_manifest_does_not_delete_compaction_output() {
    let directory = tempdir().unwrap();
    let database = create_table_files(directory.path());
    let initial_length = read_manifest(directory.path()).1.len();
    compact_record(&database, TABLE_FILE_COUNT / 2);
    drop(database);
    let (manifest_path, manifest) = read_manifest(directory.path());
    fs::write(manifest_path, &manifest[..initial_length + 10]).unwrap();

    let error = get_open_error(directory.path());
    assert!(is_value_on_disk(directory.path(), TABLE_FILE_COUNT / 2));
    assert!(matches!(error, Some(OpenError::Corrupt { .. })), "{error:?}");
}

/// RocksDB loops forever at a record of a "recyclable" type.
#[tokio::test]
async fn invalid_manifest_record_type_stops_start_up() {
    let (directory, _) = create_store().await;
    let (manifest_path, intact_manifest) = read_manifest(directory.path());
    for offset in find_header_offsets(&intact_manifest) {
        let mut manifest = intact_manifest.clone();
        manifest[offset + 6] ^= 4;
        fs::write(&manifest_path, manifest).unwrap();
        let error = get_open_error(directory.path());
        assert!(matches!(error, Some(OpenError::Corrupt { .. })), "offset {offset}: {error:?}");
    }
}

#[tokio::test]
async fn corrupt_table_block_fails_reads_and_inserts_of_its_keys() {
    let (directory, _) = create_store().await;
    let store =
        RocksStore::open(RocksConfig { cache_bytes: 1, ..RocksConfig::new(directory.path()) })
            .unwrap();
    let (table_path, mut table) = read_largest_file(directory.path(), "sst");
    let entry = generate_entry(0);
    let offset = table.windows(entry.value.len()).position(|window| window == entry.value).unwrap();
    table[offset] ^= 1;
    fs::write(table_path, table).unwrap();

    assert!(store.get(vec![entry.key.clone()], Consistency::Local).await.is_err());
    assert!(store.insert_if_absent(vec![entry]).await.is_err());
    drop(store);
    assert!(matches!(get_open_error(directory.path()), Some(OpenError::Corrupt { .. })));
}

#[test]
fn unknown_format_version_stops_start_up() {
    let directory = tempdir().unwrap();
    drop(open_store(directory.path()));
    let path = directory.path().join(WATERMARK_FILE);
    let mut content = fs::read(&path).unwrap();
    content[15] = 4;
    fs::write(path, content).unwrap();
    assert!(matches!(
        get_open_error(directory.path()),
        Some(OpenError::UnsupportedVersion { expected: 3, actual: 4, .. })
    ));
}

#[tokio::test]
async fn start_up_deletes_the_log_copy_of_an_interrupted_one() {
    let (directory, _) = create_store().await;
    let copy_directory = directory.path().join("log-copy-1");
    fs::create_dir(&copy_directory).unwrap();
    fs::write(copy_directory.join("000004.log"), "erased value").unwrap();
    assert_records_present(&open_store(directory.path()), 0..RECORD_COUNT).await;
    assert!(!copy_directory.exists());
}

#[tokio::test]
async fn files_reserve_no_space_beyond_their_length() {
    let (directory, _store) = create_store().await;
    for entry in directory.path().read_dir().unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        assert!(metadata.blocks() * 512 < metadata.len() + (1 << 20), "{entry:?}");
    }
}

#[tokio::test]
async fn text_files_named_like_logs_are_ignored() {
    let (directory, _) = create_store().await;
    let paths = ["cron.log", "backup.log"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "Wrote 1 records.").unwrap());
    assert_records_present(&open_store(directory.path()), 0..RECORD_COUNT).await;
    assert_eq!(paths.map(|path| fs::read_to_string(path).unwrap()), ["Wrote 1 records."; 2]);
}
