//! Backup and restore.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use nestsig_store::OpenError;
use nestsig_store::backup::{BackupError, create_backup, restore_backup};
use tempfile::tempdir;

use crate::support::{
    assert_records_present, erase_record, get_record, insert_records, is_value_on_disk, open_store,
    wait_until,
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

    assert_eq!(restore_backup(&backup_file, &destination).unwrap(), record_count);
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

    fs::create_dir(&destination).unwrap();
    restore_backup(&backup_file, &destination).unwrap();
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
    assert!(matches!(restore_backup(&backup_file, &source), Err(BackupError::OutputExists { .. })));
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
async fn damaged_backup_restores_nothing() {
    type DamageFunction = fn(&mut Vec<u8>);
    let cases: [(DamageFunction, &str); 6] = [
        (|backup| backup[0] ^= 1, "not a nestsig backup"),
        (|backup| backup[11] = 2, "format version is 2, expected 1"),
        (|backup| backup[12] = 1, "key length is 16777248"),
        (|backup| backup[100] ^= 1, "checksum does not match"),
        (|backup| backup.truncate(12 + 208), "truncated"),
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
        let message = restore_backup(&backup_file, &destination).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 2);
    }
}
