//! Backup and restore.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nestsig_backup::{
    BackupError, BackupInput, BackupOutput, create_backup, create_incremental_backup,
    restore_backup, verify_backups,
};
use nestsig_config::KeyProtection;
use nestsig_store::testing::{RecordWrites, copy_directory};
use nestsig_store::{Entry, Horizon};
use nestsig_store_rocksdb::OpenError;
use tempfile::tempdir;

use crate::support::{
    assert_records_present, build_timed_key, erase_record, get_record, insert_records,
    is_value_on_disk, open_store, wait_until,
};

#[tokio::test]
async fn online_backup_holds_a_prefix_of_concurrent_inserts() {
    let directory = tempdir().unwrap();
    let [source, backup_file, destination] =
        ["source", "backup", "destination"].map(|name| directory.path().join(name));
    let store = open_store(&source);
    insert_records(&store, 0..10_000).await;

    let backup = std::thread::spawn({
        let (source, backup_file) = (source.clone(), backup_file.clone());
        move || create_backup(&source, &backup_file).unwrap()
    });
    for index in (10_000..).take_while(|_| !backup.is_finished()) {
        insert_records(&store, index..index + 1).await;
    }
    let record_count = backup.join().unwrap();
    assert!(record_count >= 10_000);
    assert_eq!(backup_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let checkpoints = source.join("checkpoints");
    wait_until("the checkpoint is deleted", async || checkpoints.read_dir().unwrap().count() == 0)
        .await;

    assert_eq!(restore_backup(&[&backup_file], &destination).unwrap(), record_count);
    let restored_store = open_store(&destination);
    assert_records_present(&restored_store, 0..record_count).await;
    assert_eq!(get_record(&restored_store, record_count).await, None);
}

#[tokio::test]
async fn offline_backup_holds_tombstones_but_no_erased_values() {
    let (directory, backup_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let [source, destination] = ["source", "destination"].map(|name| directory.path().join(name));
    let backup_file = backup_directory.path().join("backup");
    insert_records(&open_store(&source), 0..10).await;
    erase_record(&open_store(&source), 0).await;
    assert!(is_value_on_disk(&source, 0));

    assert_eq!(create_backup(&source, &backup_file).unwrap(), 10);
    assert!(!is_value_on_disk(backup_directory.path(), 0));
    assert!(is_value_on_disk(backup_directory.path(), 1));

    // The root of a volume, after an interrupted restore.
    for name in ["lost+found", "incomplete-restore-1"] {
        fs::create_dir_all(destination.join(name)).unwrap();
    }
    restore_backup(&[&backup_file], &destination).unwrap();
    assert!(destination.join("lost+found").exists());
    assert!(!destination.join("incomplete-restore-1").exists());
    let restored_store = open_store(&destination);
    assert_eq!(get_record(&restored_store, 0).await.unwrap(), "tombstone");
    assert_records_present(&restored_store, 1..10).await;
}

#[tokio::test]
async fn backup_and_restore_never_overwrite() {
    let directory = tempdir().unwrap();
    let [source, backup_file] = ["source", "backup"].map(|name| directory.path().join(name));
    drop(open_store(&source));
    assert_eq!(create_backup(&source, &backup_file).unwrap(), 0);
    let backup = fs::read(&backup_file).unwrap();
    insert_records(&open_store(&source), 0..10).await;

    assert!(matches!(create_backup(&source, &backup_file), Err(BackupError::OutputExists { .. })));
    assert!(matches!(
        restore_backup(&[&backup_file], &source),
        Err(BackupError::OutputExists { .. })
    ));
    assert_eq!(fs::read(&backup_file).unwrap(), backup);
    assert_records_present(&open_store(&source), 0..10).await;
}

#[test]
fn backup_refuses_directory_without_store() {
    let directory = tempdir().unwrap();
    let result = create_backup(directory.path(), &directory.path().join("backup"));
    assert!(matches!(result, Err(BackupError::Open(OpenError::NotAStore { .. }))));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn damaged_backup_is_neither_verified_nor_extended_nor_restored() {
    type DamageFunction = fn(&mut Vec<u8>);
    let cases: [(DamageFunction, &str); 6] = [
        (|backup| backup[0] ^= 1, "not a nestsig backup"),
        (|backup| backup[11] = 3, "format version is 3, expected at most 2"),
        (|backup| backup[44] = 1, "key length is 16777248"),
        (|backup| backup[100] ^= 1, "checksum does not match"),
        (|backup| backup.truncate(44 + 208), "truncated"),
        (|backup| backup.push(0), "data after its checksum"),
    ];
    let directory = tempdir().unwrap();
    let [source, backup_file, destination] =
        ["source", "backup", "destination"].map(|name| directory.path().join(name));
    insert_records(&open_store(&source), 0..10).await;
    create_backup(&source, &backup_file).unwrap();
    let intact_backup = fs::read(&backup_file).unwrap();

    for (damage_backup, expected_message) in cases {
        let mut backup = intact_backup.clone();
        damage_backup(&mut backup);
        fs::write(&backup_file, backup).unwrap();
        for result in [
            verify_backups(&[&backup_file]),
            create_incremental_backup(&source, &backup_file, &destination),
            restore_backup(&[&backup_file], &destination),
        ] {
            let message = result.unwrap_err().to_string();
            assert!(message.contains(expected_message), "{message}");
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}

#[tokio::test]
async fn incremental_backups_hold_only_changes_and_restore_erasures_and_expiry() {
    let directory = tempdir().unwrap();
    let [source, full, first, second, destination] =
        ["source", "full", "first", "second", "destination"]
            .map(|name| directory.path().join(name));
    let expiring_entry = Entry::new(build_timed_key("s", 1), "value");
    open_store(&source).insert_if_absent(vec![expiring_entry.clone()]).await.unwrap();
    let store = open_store(&source);
    insert_records(&store, 0..1000).await;
    assert_eq!(create_backup(&source, &full).unwrap(), 1001);
    insert_records(&store, 1000..1010).await;
    drop(store);
    assert_eq!(create_incremental_backup(&source, &full, &first).unwrap(), 10);
    let store = open_store(&source);
    erase_record(&store, 0).await;
    store
        .expire(Horizon { time_ms: 2, clock_ms: 3 }, vec![expiring_entry.key.clone()])
        .await
        .unwrap();
    assert_eq!(create_incremental_backup(&source, &first, &second).unwrap(), 2);

    assert!(matches!(
        restore_backup(&[&first], &destination),
        Err(BackupError::MissingBase { .. })
    ));
    assert!(matches!(
        restore_backup(&[&full, &second], &destination),
        Err(BackupError::WrongBase { .. })
    ));
    restore_backup(&[full, first, second], &destination).unwrap();
    assert!(!is_value_on_disk(&destination, 0));
    let restored_store = open_store(&destination);
    assert_eq!(get_record(&restored_store, 0).await.unwrap(), "tombstone");
    assert_records_present(&restored_store, 1..1010).await;
    assert_eq!(restored_store.insert_if_absent(vec![expiring_entry]).await, Ok(vec![None]));
}

#[tokio::test]
async fn incremental_backup_refuses_a_base_that_its_log_does_not_continue() {
    let directory = tempdir().unwrap();
    let [source, older_copy, first, base, output] =
        ["source", "older", "first", "base", "output"].map(|name| directory.path().join(name));
    insert_records(&open_store(&source), 0..1).await;
    create_backup(&source, &first).unwrap();
    copy_directory(&source, &older_copy);
    insert_records(&open_store(&source), 1..2).await;
    create_backup(&source, &base).unwrap();
    // As if the last backup were older than the period of the log.
    fs::remove_file(source.join("NESTSIG_LAST_BACKUP")).unwrap();
    for store_directory in [source, older_copy] {
        for index in 2..5 {
            insert_records(&open_store(&store_directory), index..index + 1).await;
            let result = create_incremental_backup(&store_directory, &base, &output);
            assert!(matches!(result, Err(BackupError::UnusableBase { .. })), "{result:?}");
        }
    }
}

#[test]
fn incremental_backup_refuses_a_base_without_a_counted_change() {
    let directory = tempdir().unwrap();
    let [source, other, base, output] =
        ["source", "other", "base", "output"].map(|name| directory.path().join(name));
    drop([&source, &other].map(|directory| open_store(directory)));
    create_backup(&other, &base).unwrap();
    let result = create_incremental_backup(&source, &base, &output);
    assert!(matches!(result, Err(BackupError::UnusableBase { .. })), "{result:?}");
}

#[tokio::test]
async fn encrypted_backup_needs_its_key_and_extends_an_unencrypted_one() {
    let (directory, backup_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let [source, base, destination, key, moved_key] =
        ["source", "base", "destination", "key", "moved"].map(|name| directory.path().join(name));
    let path = backup_directory.path().join("backup");
    insert_records(&open_store(&source), 0..10).await;
    create_backup(&source, &base).unwrap();
    insert_records(&open_store(&source), 10..1000).await;
    KeyProtection::create_identity_file(&key).unwrap();
    let output = BackupOutput { path: path.clone(), identity_file: Some(key.clone()) };
    create_incremental_backup(&source, &base, output).unwrap();
    assert!(!is_value_on_disk(backup_directory.path(), 10));
    assert_eq!(verify_backups(&[&base, &path]).unwrap(), 1000);

    fs::rename(&key, &moved_key).unwrap();
    for _ in ["missing", "replaced"] {
        let message = verify_backups(&[&base, &path]).unwrap_err().to_string();
        assert!(message.contains("expected --identity-file"), "{message}");
        let _ = KeyProtection::create_identity_file(&key);
    }
    let create_input =
        || BackupInput { identity_file: Some(moved_key.clone()), ..(&[&base, &path]).into() };
    restore_backup(create_input(), &destination).unwrap();
    assert_records_present(&open_store(&destination), 0..1000).await;

    let content = fs::read(&path).unwrap();
    for offset in (0..content.len()).step_by(content.len() / 20).chain([content.len() - 1]) {
        let mut changed = content.clone();
        changed[offset] ^= 1;
        for damaged in [&changed[..], &content[..offset]] {
            fs::write(&path, damaged).unwrap();
            assert!(verify_backups(create_input()).is_err(), "offset {offset}");
        }
    }
}

#[tokio::test]
async fn table_file_count_does_not_follow_the_flush_count() {
    let directory = tempdir().unwrap();
    for index in 0..100 {
        insert_records(&open_store(directory.path()), index..index + 1).await;
    }
    let store = open_store(directory.path());
    let count_tables = || {
        let paths = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst")).count()
    };
    wait_until("the small table files are merged", async || count_tables() < 50).await;
    assert_records_present(&store, 0..100).await;
}
