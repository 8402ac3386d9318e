//! The embedded store's links on disk, and in its backups.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use nestsig_backup::{
    BackupError, BackupSource, create_backup, create_incremental_backup, restore_backup,
};
use nestsig_chain::{Checkpoint, Heads, Origin, Phase, Settings};
use nestsig_store::testing::{
    RecordWrites, configure_store, copy_directory, generate_entry, read_full_snapshot,
};
use nestsig_store::{Entry, Snapshot};
use nestsig_store_rocksdb::{RocksConfig, RocksStore};
use sha2::{Digest, Sha256};
use tempfile::tempdir;

use crate::support::{insert_records, open_store, read_files};

async fn create_linked_store(directory: &Path) -> RocksStore {
    let store = open_store(directory);
    configure_store(&store, 0, 1, Heads::default()).await;
    store
}

async fn insert_record(store: &RocksStore, index: u64) -> Checkpoint {
    insert_records(store, index..index + 1).await;
    read_full_snapshot(store, vec![]).await.get_checkpoint()
}

fn get_phase(snapshot: &Snapshot) -> Phase {
    Settings::from_value(snapshot.settings.clone().unwrap()).unwrap().phase
}

#[tokio::test]
async fn first_link_raises_the_format_version() {
    let directory = tempdir().unwrap();
    let read_version = || fs::read(directory.path().join("NESTSIG_WATERMARK")).unwrap()[15];
    insert_records(&open_store(directory.path()), 0..1).await;
    assert_eq!(read_version(), 2);
    drop(create_linked_store(directory.path()).await);
    assert_eq!(read_version(), 3);
    insert_records(&open_store(directory.path()), 1..2).await;
    assert_eq!(read_version(), 3);
}

#[tokio::test]
async fn inspection_shows_the_pruned_chain_and_modifies_no_file() {
    let directory = tempdir().unwrap();
    let store = create_linked_store(directory.path()).await;
    let first_kept = insert_record(&store, 0).await.heads;
    insert_record(&store, 1).await;
    configure_store(&store, 0, 2, first_kept).await;
    let keys = vec![generate_entry(1).key];
    let expected = read_full_snapshot(&store, keys.clone()).await;
    assert_eq!(expected.chain.iterate_links().count(), 3);
    drop(store);

    let files = read_files(directory.path());
    let store = RocksStore::open_for_inspection(RocksConfig::new(directory.path())).unwrap();
    assert_eq!(read_full_snapshot(&store, keys.clone()).await, expected);
    assert!(read_files(directory.path()) == files, "a read modified a file");
    // Reads wait while the first write reopens the database. A repeated insertion appends no link.
    let read_repeatedly = async {
        for _ in 0..200 {
            assert_eq!(read_full_snapshot(&store, keys.clone()).await, expected);
        }
    };
    tokio::join!(insert_records(&store, 0..2), read_repeatedly);
}

#[tokio::test]
async fn merged_writes_return_the_values_of_their_common_link() {
    let directory = tempdir().unwrap();
    let store = create_linked_store(directory.path()).await;
    for index in 0..100 {
        let (entry, initial_heads) =
            (generate_entry(index), insert_record(&store, 1000).await.heads);
        let (inserted, erased) = tokio::join!(
            store.insert_if_absent(vec![entry.clone()]),
            store.erase(vec![Entry::new(entry.key, "tombstone")])
        );
        let heads = insert_record(&store, 1000).await.heads;
        let is_merged = heads.count_commits() == initial_heads.count_commits() + 1;
        assert_eq!(inserted == erased, is_merged);
    }
}

#[tokio::test]
async fn restored_store_has_no_link_and_names_the_state_of_its_last_backup() {
    let directory = tempdir().unwrap();
    let [source, full, increment, destination] =
        ["source", "full", "increment", "destination"].map(|name| directory.path().join(name));
    let store = create_linked_store(&source).await;
    create_backup(&source, &full).unwrap();
    let origin = insert_record(&store, 0).await;
    create_incremental_backup(&source, &full, &increment).unwrap();
    assert_eq!(restore_backup(&[full, increment], &destination).unwrap(), 1);
    let snapshot = read_full_snapshot(&open_store(&destination), vec![]).await;
    assert!(snapshot.chain.is_empty());
    let origin = Origin {
        fingerprint: origin.compute_fingerprint(),
        checkpoint: origin,
        chain: read_full_snapshot(&store, vec![]).await.chain,
        ..Origin::default()
    };
    assert_eq!(get_phase(&snapshot), Phase::Restored { origin: origin.clone() });

    let [merged, copy] = ["merged", "copy"].map(|name| directory.path().join(name));
    create_backup(&destination, &merged).unwrap();
    restore_backup(&[merged], &copy).unwrap();
    let snapshot = read_full_snapshot(&open_store(&copy), vec![]).await;
    assert_eq!(get_phase(&snapshot), Phase::Restored { origin });
}

#[tokio::test]
async fn store_from_a_backup_without_settings_has_an_unknown_origin() {
    let directory = tempdir().unwrap();
    let [backup_file, destination] = ["backup", "store"].map(|name| directory.path().join(name));
    let content = b"nestsigB\0\0\0\x01\0\0\0\x01k\0\0\0\x01v\xff\xff\xff\xff";
    fs::write(&backup_file, [&content[..], &Sha256::digest(content)].concat()).unwrap();
    restore_backup(&[backup_file], &destination).unwrap();
    let snapshot = read_full_snapshot(&open_store(&destination), vec!["k".into()]).await;
    assert_eq!(get_phase(&snapshot), Phase::Restored { origin: Origin::default() });
    assert_eq!(snapshot.values, [Some(Bytes::from("v"))]);
}

#[tokio::test]
async fn backup_fails_on_a_copy_that_is_older_forked_or_not_in_use() {
    let [current, older, forked, output] = [(); 4].map(|()| tempdir().unwrap());
    let pruned = insert_record(&create_linked_store(current.path()).await, 0).await;
    [&older, &forked].iter().for_each(|copy| copy_directory(current.path(), copy.path()));
    let store = open_store(current.path());
    let first_kept = insert_record(&store, 1).await.heads;
    let head = configure_store(&store, 0, 2, first_kept).await.get_checkpoint();
    drop(store);
    insert_record(&open_store(forked.path()), 2).await;
    let fork = insert_record(&open_store(forked.path()), 3).await;
    let later_branch = Checkpoint { branch: 1, ..pruned.clone() };

    for (directory, is_owner_required, witnessed, is_stale) in [
        (&older, false, [&head, &head, &pruned], true),
        (&forked, false, [&head, &head, &fork], true),
        (&current, false, [&head, &later_branch, &later_branch], true),
        (&current, true, [&head, &head, &head], true),
        (&current, false, [&pruned, &pruned, &fork], false),
    ] {
        let (directory, witnessed) = (directory.path().into(), witnessed.map(Clone::clone).into());
        let source = BackupSource { directory, witnessed, quorum_size: 3, is_owner_required };
        let file = output.path().join("file");
        let result = create_backup(source, &file);
        assert_eq!(
            matches!(result, Err(BackupError::StaleDirectory { .. })),
            is_stale,
            "{result:?}"
        );
        assert_eq!(file.exists(), !is_stale);
    }
}
