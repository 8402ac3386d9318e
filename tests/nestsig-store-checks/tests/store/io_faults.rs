//! The RocksDB store under failing system calls.
//!
//! Each test runs itself again in a child process that preloads `io_faults.c`.

use std::collections::HashSet;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;
use std::{env, fs};

use futures::future::join_all;
use nestsig_backup::create_backup;
use nestsig_chain::Heads;
use nestsig_store::testing::{RecordWrites, configure_store, generate_entry, read_full_snapshot};
use nestsig_store::{Consistency, Entry, RecordStore};
use nestsig_store_rocksdb::{
    Database, Durability, RocksConfig, RocksStore, has_space_for_recovery,
};
use tempfile::{TempDir, tempdir};

use crate::support::{
    assert_records_present, erase_record, get_record, insert_records, is_value_on_disk, open_store,
    wait_until,
};

const DIRECTORY_VARIABLE: &str = "FAULT_DIRECTORY";

/// A fault of `io_faults.c` that is active until this value is dropped.
struct ActiveFault(PathBuf);

impl ActiveFault {
    fn new(store_directory: &Path, name: &str) -> Self {
        let path = store_directory.with_file_name(name);
        fs::write(&path, "").unwrap();
        Self(path)
    }

    /// Repeats `check` at least 20 times, and until the store has met the fault in three intervals,
    /// which shows that it tried to recover meanwhile.
    async fn check_during_retries(&self, check: impl AsyncFn()) {
        let (mut check_count, mut injection_counts) = (0, HashSet::new());
        while check_count < 20 || injection_counts.len() < 3 {
            check().await;
            check_count += 1;
            injection_counts.insert(fs::metadata(&self.0).unwrap().len());
            tokio::time::sleep(Duration::from_millis(40)).await;
        }
    }
}

impl Drop for ActiveFault {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
    }
}

/// Returns the store directory in the child process, and `None` in the parent.
fn get_child_store_directory() -> Option<PathBuf> {
    env::var_os(DIRECTORY_VARIABLE).map(|directory| Path::new(&directory).join("store"))
}

fn run_child_process() -> (TempDir, ExitStatus) {
    // The system's temporary directory may be mounted `noexec`.
    let library_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let library = library_directory.path().join("io_faults.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/io_faults.c");
    let compiler_status =
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
    assert!(compiler_status.unwrap().success());

    let directory = tempdir().unwrap();
    let status = Command::new(env::current_exe().unwrap())
        // The test harness names each thread after its test.
        .args(["--exact", std::thread::current().name().unwrap(), "--nocapture"])
        // A relative path, because `LD_PRELOAD` cannot express a path that contains a space.
        .current_dir(&library_directory)
        .env("LD_PRELOAD", "./io_faults.so")
        .env(DIRECTORY_VARIABLE, directory.path().canonicalize().unwrap())
        .status()
        .unwrap();
    assert!(directory.path().join("store").exists(), "the child process did not run the test");
    (directory, status)
}

fn assert_child_process_succeeds() {
    assert!(run_child_process().1.success());
}

#[tokio::test]
async fn write_is_invisible_until_synced_and_queued_writes_share_one_sync() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let store = open_store(&directory);
    let fault = ActiveFault::new(&directory, "block_log_sync");
    let mut inserts: Vec<_> =
        (0..100).map(|index| Box::pin(insert_records(&store, index..index + 1))).collect();
    assert!(futures::poll!(&mut inserts[0]).is_pending());
    wait_until("the record is in the log", async || is_value_on_disk(&directory, 0)).await;
    assert_eq!(get_record(&store, 0).await, None);
    inserts.push(Box::pin(insert_records(&store, 0..1)));
    for insert in &mut inserts {
        assert!(futures::poll!(insert).is_pending());
    }

    drop(fault);
    join_all(inserts).await;
    assert_records_present(&store, 0..100).await;
    assert_eq!(store.get_metrics().sync_count, 2);
}

#[tokio::test]
async fn snapshot_during_a_sync_has_neither_the_record_nor_its_link() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let (store, keys) = (open_store(&directory), vec![generate_entry(0).key]);
    configure_store(&store, 0, 1, Heads::default()).await;
    let initial = read_full_snapshot(&store, keys.clone()).await;
    let fault = ActiveFault::new(&directory, "block_log_sync");
    let mut insert = Box::pin(insert_records(&store, 0..1));
    assert!(futures::poll!(&mut insert).is_pending());
    wait_until("the record is in the log", async || is_value_on_disk(&directory, 0)).await;
    assert_eq!(read_full_snapshot(&store, keys.clone()).await, initial);

    drop(fault);
    insert.await;
    let snapshot = read_full_snapshot(&store, keys).await;
    assert!(snapshot.values[0].is_some() && snapshot.chain.get_heads().count_commits() == 2);
}

#[tokio::test]
async fn failed_sync_never_yields_success() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let store = open_store(&directory);
    insert_records(&store, 0..10).await;

    let fault = ActiveFault::new(&directory, "fail_sync");
    let entry = generate_entry(10);
    fault
        .check_during_retries(async || {
            assert!(store.insert_if_absent(vec![entry.clone()]).await.is_err());
            let result = store.get(vec![entry.key.clone()], Consistency::Local).await;
            assert!(matches!(result.as_deref(), Ok([None]) | Err(_)), "{result:?}");
            assert!(!store.is_ready());
        })
        .await;
    assert_eq!(store.get_metrics().failed_sync_count, 1);

    drop(fault);
    wait_until("the store is ready", async || store.is_ready()).await;
    let values = store.insert_if_absent(vec![Entry::new(entry.key, "retry")]).await.unwrap();
    drop(store);
    let store = open_store(&directory);
    assert_eq!(get_record(&store, 10).await, values[0]);
    assert_records_present(&store, 0..10).await;
}

#[tokio::test]
async fn full_disk_serves_reads_and_recovers_when_freed() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let store = open_store(&directory);
    insert_records(&store, 0..10).await;

    let fault = ActiveFault::new(&directory, "disk_full");
    fault
        .check_during_retries(async || {
            let error = store.insert_if_absent(vec![generate_entry(10)]).await.unwrap_err();
            assert!(error.to_string().contains("No space left on device"), "{error}");
            assert!(!store.is_ready());
            assert_records_present(&store, 0..10).await;
            insert_records(&store, 0..10).await;
        })
        .await;

    drop(fault);
    wait_until("the store is ready", async || store.is_ready()).await;
    insert_records(&store, 10..20).await;
    drop(store);
    assert_records_present(&open_store(&directory), 0..20).await;
}

#[tokio::test]
async fn store_that_starts_on_a_full_disk_serves_reads_and_backups_and_recovers_when_freed() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    insert_records(&open_store(&directory), 0..10).await;
    // A power loss can leave zeros at the end of the log.
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let log_path = paths.filter(|path| path.extension() == Some("log".as_ref())).max().unwrap();
    fs::write(&log_path, [fs::read(&log_path).unwrap(), vec![0; 4096]].concat()).unwrap();

    let fault = ActiveFault::new(&directory, "disk_full");
    let store = RocksStore::open_for_inspection(RocksConfig::new(&directory)).unwrap();
    store.insert_if_absent(vec![generate_entry(10)]).await.unwrap_err();
    assert!(store.is_readable() && !store.is_ready());
    let backup_file = directory.with_file_name("backup");
    assert_eq!(create_backup(&directory, &backup_file).unwrap(), 10);
    assert_records_present(&store, 0..10).await;

    drop(fault);
    wait_until("the store is ready", async || store.is_ready()).await;
    insert_records(&store, 10..20).await;
}

#[tokio::test]
async fn crash_before_sync_loses_no_acknowledged_record() {
    if let Some(directory) = get_child_store_directory() {
        let store = open_store(&directory);
        insert_records(&store, 0..10).await;
        let _fault = ActiveFault::new(&directory, "crash_before_log_sync");
        return insert_records(&store, 10..11).await;
    }
    let (directory, status) = run_child_process();
    assert_eq!(status.signal(), Some(9));
    assert_records_present(&open_store(&directory.path().join("store")), 0..10).await;
}

/// Recovery cannot know which log records were synced, so it must sync all before the first read.
#[tokio::test]
async fn start_up_fails_unless_replayed_records_are_synced() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    insert_records(&open_store(&directory), 0..10).await;

    let fault = ActiveFault::new(&directory, "fail_table_sync");
    assert!(RocksStore::open(RocksConfig::new(&directory)).is_err());
    drop(fault);
    assert_records_present(&open_store(&directory), 0..10).await;
}

#[tokio::test]
async fn store_with_an_old_watermark_serves_reads_on_a_full_disk() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let (store, watermark_path) = (open_store(&directory), directory.join("NESTSIG_WATERMARK"));
    let watermark = fs::read(&watermark_path).unwrap();
    insert_records(&store, 0..10).await;
    drop(store);
    fs::write(watermark_path, watermark).unwrap();

    let _full_disk = ActiveFault::new(&directory, "disk_full");
    let sync_fault = ActiveFault::new(&directory, "fail_sync");
    let store = RocksStore::open_for_inspection(RocksConfig::new(&directory)).unwrap();
    assert!(!store.is_readable());
    store.insert_if_absent(vec![generate_entry(10)]).await.unwrap_err();
    assert!(!store.is_readable());
    drop(sync_fault);
    wait_until("the store is readable", async || store.is_readable()).await;
    assert_records_present(&store, 0..10).await;
}

#[tokio::test]
async fn exhausted_inodes_or_quota_count_as_a_full_disk() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let store = open_store(&directory);
    insert_records(&store, 0..10).await;
    let fault = ActiveFault::new(&directory, "no_inodes");
    assert!(!has_space_for_recovery(&directory).unwrap());
    drop(fault);

    ActiveFault::new(&directory, "quota_exceeded")
        .check_during_retries(async || {
            store.insert_if_absent(vec![generate_entry(10)]).await.unwrap_err();
            assert_records_present(&store, 0..10).await;
        })
        .await;
    wait_until("the store is ready", async || store.is_ready()).await;
}

#[tokio::test]
async fn idle_store_completes_a_purge_after_a_failed_table_sync() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    insert_records(&open_store(&directory), 0..10).await;
    let config =
        RocksConfig { erasure_purge_delay: Duration::ZERO, ..RocksConfig::new(&directory) };
    let store = RocksStore::open(config).unwrap();
    let fault = ActiveFault::new(&directory, "fail_table_sync");
    erase_record(&store, 0).await;
    wait_until("the store is not ready", async || !store.is_ready()).await;
    drop(fault);
    wait_until("the value is purged", async || !is_value_on_disk(&directory, 0)).await;
    insert_records(&store, 10..11).await;
}

#[test]
fn backups_of_a_nearly_full_disk_succeed_during_flushes_and_compactions() {
    let Some(directory) = get_child_store_directory() else {
        return assert_child_process_succeeds();
    };
    let database = Database::open_or_create(&RocksConfig::new(&directory), &[]).unwrap();
    let _fault = ActiveFault::new(&directory, "disk_nearly_full");
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for index in 0..50 {
                let mut batch = database.create_batch();
                batch.insert_if_absent(&[generate_entry(index)]).unwrap();
                batch.commit(Durability::Synced).unwrap();
                database.purge().unwrap();
            }
        });
        let backup_file = directory.with_file_name("backup");
        while !writer.is_finished() {
            let min_count = database.scan_keys(&[]).unwrap().len() as u64;
            assert!(create_backup(&directory, &backup_file).unwrap() >= min_count);
            fs::remove_file(&backup_file).unwrap();
        }
    });
}
