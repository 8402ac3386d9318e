//! Checks of a store against bookmarks.

use std::path::Path;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_backup::{BackupError, BackupSource, create_backup, restore_backup};
use nestsig_store::retention::sweep_store;
use nestsig_store::testing::copy_directory;
use nestsig_store::{
    BookmarkKey, BookmarkPayload, CollectedBookmarks, Entry, FileBookmark, Horizon, RecordStore,
    StoreError, StoreGate,
};
use nestsig_store_rocksdb::{RocksConfig, RocksStore};
use sha2::Sha256;
use tempfile::tempdir;

use crate::support::{insert_records, open_store, read_files};

const SECRET: &[u8] = b"secret";

/// Starts a gate on `directory` with `bookmarks`, and returns its first bookmark or its refusal.
async fn run_gate(
    directory: &Path,
    secret: &[u8],
    bookmarks: &[BookmarkPayload],
) -> Result<BookmarkPayload, StoreError> {
    run_gate_with_replicas(directory, secret, &[bookmarks]).await
}

/// Like [`run_gate`], with the bookmarks of each replica.
async fn run_gate_with_replicas(
    directory: &Path,
    secret: &[u8],
    bookmark_lists: &[&[BookmarkPayload]],
) -> Result<BookmarkPayload, StoreError> {
    let store = Arc::new(RocksStore::open_for_inspection(RocksConfig::new(directory)).unwrap());
    let gate = StoreGate::new(store.clone(), BookmarkKey::derive(secret));
    (0..).zip(bookmark_lists).for_each(|(index, list)| gate.submit_bookmarks(index, list));
    let mut issued = None;
    let result = tokio::select! {
        never = gate.run_tasks(async || (), |payload, _| issued = Some(payload)) => match never {},
        result = pass_gate(&gate) => result,
    };
    store.shutdown().await;
    result.map(|()| issued.unwrap())
}

async fn pass_gate(gate: &StoreGate) -> Result<(), StoreError> {
    gate.run_read(&[], async || Ok(Default::default())).await.map(drop)
}

fn collect_bookmarks(payloads: &[BookmarkPayload]) -> CollectedBookmarks {
    let key = BookmarkKey::derive(SECRET);
    CollectedBookmarks { key, file_bookmark: None, payload_lists: vec![payloads.into()] }
}

fn accept_loss(directory: &Path, bookmarks: &[BookmarkPayload]) {
    accept_loss_with_secret(directory, SECRET, bookmarks);
}

fn accept_loss_with_secret(directory: &Path, secret: &[u8], bookmarks: &[BookmarkPayload]) {
    let key = BookmarkKey::derive(secret);
    let positions = CollectedBookmarks { key, ..collect_bookmarks(bookmarks) }.collect_positions();
    RocksStore::accept_loss(directory, &positions).unwrap();
}

/// Returns the first `N` bookmarks of one gate on `directory`.
async fn issue_bookmarks<const N: usize>(directory: &Path) -> [BookmarkPayload; N] {
    let gate = StoreGate::new(Arc::new(open_store(directory)), BookmarkKey::derive(SECRET));
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let receive_bookmarks = async {
        let mut bookmarks = [[0; _]; N];
        for bookmark in &mut bookmarks {
            *bookmark = receiver.recv().await.unwrap();
            gate.request_bookmark();
        }
        bookmarks
    };
    tokio::select! {
        never = gate.run_tasks(async || (), |payload, _| sender.send(payload).unwrap()) => match never {},
        bookmarks = receive_bookmarks => bookmarks,
    }
}

async fn assert_refused(directory: &Path, bookmark: BookmarkPayload, expected_cause: &str) {
    let files = read_files(directory);
    let error = run_gate(directory, SECRET, &[bookmark]).await.unwrap_err();
    assert!(
        matches!(&error, StoreError::Refused(cause) if cause.contains(expected_cause)),
        "{error}"
    );
    assert!(read_files(directory) == files, "the refusal modified a file");
}

#[tokio::test]
async fn older_copy_is_refused_even_after_further_writes_until_the_loss_is_accepted() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    RocksStore::create(current.path()).unwrap();
    let first = run_gate(current.path(), SECRET, &[]).await.unwrap();
    copy_directory(current.path(), older.path());
    let second = run_gate(current.path(), SECRET, &[first]).await.unwrap();
    assert_refused(older.path(), second, "older copy").await;

    run_gate(older.path(), SECRET, &[first]).await.unwrap();
    insert_records(&open_store(older.path()), 0..100).await;
    assert_refused(older.path(), second, "older copy").await;

    accept_loss(older.path(), &[second]);
    let third = run_gate(older.path(), SECRET, &[second]).await.unwrap();
    assert_refused(current.path(), third, "it is store").await;
}

#[tokio::test]
async fn new_and_restored_stores_void_no_bookmark() {
    let root = tempdir().unwrap();
    let [live, new, restored, backup] =
        ["live", "new", "restored", "backup"].map(|name| root.path().join(name));
    let [bookmark] = issue_bookmarks(&live).await;
    RocksStore::create(&new).unwrap();
    create_backup(&live, &backup).unwrap();
    restore_backup(&[backup], &restored).unwrap();
    for directory in [new, restored] {
        assert_refused(&directory, bookmark, "no identity").await;
    }
}

#[tokio::test]
async fn acceptance_voids_only_the_given_bookmarks_and_their_predecessors() {
    let [live, spare] = [(); 2].map(|()| tempdir().unwrap());
    let [earlier, given, later] = issue_bookmarks(live.path()).await;
    let [after_restart] = issue_bookmarks(live.path()).await;
    RocksStore::create(spare.path()).unwrap();
    accept_loss(spare.path(), &[given]);
    accept_loss(spare.path(), &[earlier]);
    for bookmark in [later, after_restart] {
        assert_refused(spare.path(), bookmark, "it is store").await;
    }
    run_gate(spare.path(), SECRET, &[given]).await.unwrap();
    run_gate(spare.path(), SECRET, &[earlier]).await.unwrap();
}

#[tokio::test]
async fn bookmarks_below_the_horizon_still_tell_the_current_store_from_an_older_copy() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    issue_bookmarks::<1>(current.path()).await;
    copy_directory(current.path(), older.path());
    let bookmarks: [_; 3] = issue_bookmarks(current.path()).await;
    let horizon = Horizon { time_ms: 1 << 47, clock_ms: 1 << 47 };
    for directory in [&current, &older] {
        open_store(directory.path()).expire(horizon, vec![]).await.unwrap();
    }

    let store = open_store(current.path());
    sweep_store(&store, horizon, |_, _| Some(vec![])).await.unwrap();
    let keys = store.scan_keys(Default::default()).await.unwrap();
    assert_eq!(keys.iter().filter(|key| key.starts_with(b"\0p")).count(), 2, "one per issuer");
    drop(store);
    for bookmark in bookmarks {
        run_gate(current.path(), SECRET, &[bookmark]).await.unwrap();
        assert_refused(older.path(), bookmark, "older copy").await;
    }
}

#[tokio::test]
async fn bookmark_of_972cbe9_stays_void_only_if_that_release_started_on_the_later_branch() {
    let compute_tag = |key: &[u8], message: &[u8]| {
        let hmac = Hmac::<Sha256>::new_from_slice(key).unwrap();
        hmac.chain_update(message).finalize().into_bytes().to_vec()
    };
    let key = compute_tag(SECRET, b"nestsig/bookmark-key");
    let build_bookmark = |revision| {
        let fields = [1, 7, 100, 150, 9, revision, 0, 0].map(u64::to_be_bytes).concat();
        [&fields[..], &compute_tag(&key, &fields)].concat().try_into().unwrap()
    };
    let (directory, branch) = (tempdir().unwrap(), 200_u64.to_be_bytes());
    let insert_entry = async |entry| {
        open_store(directory.path()).insert_if_absent(vec![entry]).await.unwrap();
    };
    insert_entry(Entry::new("\0identity", [&[1][..], &[8; 8], &branch].concat())).await;
    assert_refused(directory.path(), build_bookmark(0), "branch 200").await;
    let owner = compute_tag(&key, b"nestsig/store-owner");
    insert_entry(Entry::new([&b"\0owner"[..], &branch].concat(), owner)).await;
    run_gate(directory.path(), SECRET, &[build_bookmark(0)]).await.unwrap();
    assert_refused(directory.path(), build_bookmark(1), "branch 200").await;
}

#[tokio::test]
async fn altered_bookmarks_are_ignored() {
    let directory = tempdir().unwrap();
    RocksStore::create(directory.path()).unwrap();
    let bookmark = run_gate(directory.path(), SECRET, &[]).await.unwrap();
    let mut altered_bookmarks = vec![bookmark; bookmark.len()];
    altered_bookmarks.iter_mut().enumerate().for_each(|(index, payload)| payload[index] ^= 1);
    run_gate(directory.path(), SECRET, &altered_bookmarks).await.unwrap();
}

#[tokio::test]
async fn late_bookmark_withholds_the_result_of_an_operation_in_progress() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    RocksStore::create(current.path()).unwrap();
    copy_directory(current.path(), older.path());
    let bookmark = run_gate(current.path(), SECRET, &[]).await.unwrap();

    let gate = StoreGate::new(Arc::new(open_store(older.path())), BookmarkKey::derive(SECRET));
    let operation = || async {
        gate.submit_bookmarks(0, &[bookmark]);
        Ok(vec![Some("value".into())])
    };
    tokio::select! {
        never = gate.run_tasks(async || (), |_, _| ()) => match never {},
        result = gate.run_write(&[], operation) => assert!(matches!(result, Err(StoreError::Refused(_)))),
    }
}

#[tokio::test]
async fn new_secret_voids_no_bookmark_until_a_loss_is_accepted() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    issue_bookmarks::<1>(current.path()).await;
    copy_directory(current.path(), older.path());
    let bookmarks = issue_bookmarks::<1>(current.path()).await;
    run_gate(current.path(), b"new", &bookmarks).await.unwrap();
    let result = run_gate(older.path(), b"new", &bookmarks).await;
    assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");

    accept_loss_with_secret(older.path(), b"new", &bookmarks);
    run_gate(older.path(), b"new", &bookmarks).await.unwrap();
}

#[tokio::test]
async fn own_bookmark_counts_under_a_key_that_the_store_has_never_seen() {
    let [current, empty] = [(); 2].map(|()| tempdir().unwrap());
    let [bookmark] = issue_bookmarks(current.path()).await;
    let gate = StoreGate::new(Arc::new(open_store(empty.path())), BookmarkKey::derive(b"new"));
    gate.submit_trusted_bookmark(FileBookmark { path: "own.bookmark".into(), payload: bookmark });
    tokio::select! {
        never = gate.run_tasks(async || (), |_, _| ()) => match never {},
        result = pass_gate(&gate) => assert!(matches!(result, Err(StoreError::Refused(_)))),
    }
}

#[tokio::test]
async fn store_without_identity_must_pass_bookmarks_of_any_key_until_the_loss_is_accepted() {
    let [lost, new] = [(); 2].map(|()| tempdir().unwrap());
    let bookmarks = issue_bookmarks::<1>(lost.path()).await;
    RocksStore::create(new.path()).unwrap();
    let result = run_gate(new.path(), b"new", &bookmarks).await;
    assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");

    accept_loss_with_secret(new.path(), b"new", &bookmarks);
    run_gate(new.path(), b"new", &bookmarks).await.unwrap();
}

#[tokio::test]
async fn no_damage_to_the_file_refuses_an_intact_store() {
    let directory = tempdir().unwrap();
    let [intact] = issue_bookmarks(directory.path()).await;
    let store = Arc::new(open_store(directory.path()));
    for index in 0..intact.len() {
        let (gate, mut payload) =
            (StoreGate::new(store.clone(), BookmarkKey::derive(SECRET)), intact);
        payload[index] ^= 1;
        gate.submit_trusted_bookmark(FileBookmark { path: "own.bookmark".into(), payload });
        tokio::select! {
            never = gate.run_tasks(async || (), |_, _| ()) => match never {},
            result = pass_gate(&gate) => result.unwrap(),
        }
    }
}

#[tokio::test]
async fn bookmarks_of_an_unknown_key_count_only_if_most_replicas_received_them_last() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    let [known] = issue_bookmarks(current.path()).await;
    copy_directory(current.path(), older.path());
    accept_loss_with_secret(current.path(), b"new", &[known]);
    let unknown = run_gate(current.path(), b"new", &[known]).await.unwrap();
    let (present, absent): (&[_], &[_]) = (&[known, unknown], &[known]);
    let result = run_gate_with_replicas(older.path(), SECRET, &[present, absent, present]).await;
    assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
    run_gate_with_replicas(older.path(), SECRET, &[&[unknown; 16], absent]).await.unwrap();
}

#[tokio::test]
async fn copy_counts_one_bookmark_of_a_key_that_was_added_after_it() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    let [known] = issue_bookmarks(current.path()).await;
    copy_directory(current.path(), older.path());
    let later = run_gate(current.path(), b"new", &[known]).await.unwrap();
    for secret in [SECRET, b"third"] {
        let lists: [&[_]; _] = [&[known], &[later], &[known]];
        let result = run_gate_with_replicas(older.path(), secret, &lists).await;
        assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
        run_gate_with_replicas(current.path(), secret, &lists).await.unwrap();
    }
    // A child can recompute the checksum, but neither tag.
    for index in 8..56 {
        let mut forged = later;
        forged[index] ^= 1;
        let checksum = u64::from(crc32c::crc32c(&forged[..56]));
        forged[56..64].copy_from_slice(&checksum.to_be_bytes());
        run_gate_with_replicas(older.path(), SECRET, &[&[known], &[forged]]).await.unwrap();
    }
}

#[tokio::test]
async fn acceptance_voids_a_forgotten_issuer_only_if_the_collected_one_had_seen_it() {
    let [lost, restored] = [(); 2].map(|()| tempdir().unwrap());
    let [forgotten, _] = issue_bookmarks(lost.path()).await;
    let [concurrent, _] = issue_bookmarks(lost.path()).await;
    let collected = run_gate(lost.path(), SECRET, &[forgotten]).await.unwrap();
    let unseen = run_gate(lost.path(), SECRET, &[concurrent]).await.unwrap();
    let successor = run_gate(lost.path(), SECRET, &[collected]).await.unwrap();
    let [without_children] = issue_bookmarks(lost.path()).await;
    RocksStore::create(restored.path()).unwrap();
    accept_loss(restored.path(), &[collected]);
    for bookmark in [unseen, successor, without_children] {
        assert_refused(restored.path(), bookmark, "it is store").await;
    }
    run_gate(restored.path(), SECRET, &[forgotten]).await.unwrap();
}

#[tokio::test]
async fn acceptance_of_a_stale_bookmark_voids_no_less_of_its_issuer() {
    let [lost, restored] = [(); 2].map(|()| tempdir().unwrap());
    let [stale, missed] = issue_bookmarks(lost.path()).await;
    let collected = run_gate(lost.path(), SECRET, &[missed]).await.unwrap();
    RocksStore::create(restored.path()).unwrap();
    accept_loss(restored.path(), &[stale, collected]);
    run_gate(restored.path(), SECRET, &[missed]).await.unwrap();
}

#[tokio::test]
async fn damaged_file_of_8f30687_is_named_and_proves_no_older_copy() {
    let directory = tempdir().unwrap();
    let [mut payload] = issue_bookmarks(directory.path()).await;
    payload[48..64].fill(0);
    payload[39] ^= 1;
    let gate = StoreGate::new(Arc::new(open_store(directory.path())), BookmarkKey::derive(SECRET));
    gate.submit_trusted_bookmark(FileBookmark { path: "own.bookmark".into(), payload });
    let error = tokio::select! {
        never = gate.run_tasks(async || (), |_, _| ()) => match never {},
        result = pass_gate(&gate) => result.unwrap_err().to_string(),
    };
    assert!(error.contains("own.bookmark") && !error.contains("older copy"), "{error}");
}

#[tokio::test]
async fn sweep_of_972cbe9_refuses_no_intact_store_and_excuses_no_older_copy() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    issue_bookmarks::<1>(current.path()).await;
    let horizon = Horizon { time_ms: 1 << 47, clock_ms: 1 << 47 };
    let store = open_store(current.path());
    let owner = Entry::new([&b"\0owner"[..], &[0; 8]].concat(), "fingerprint");
    store.insert_if_absent(vec![owner]).await.unwrap();
    drop(store);
    copy_directory(current.path(), older.path());
    let [bookmark] = issue_bookmarks(current.path()).await;
    open_store(older.path()).expire(horizon, vec![]).await.unwrap();

    let store = open_store(current.path());
    let mut keys = store.scan_keys(Default::default()).await.unwrap();
    keys.retain(|key| key.starts_with(b"\0p"));
    store.expire(horizon, keys).await.unwrap();
    drop(store);
    // The second run also finds the later position of the first.
    for _ in 0..2 {
        run_gate(current.path(), SECRET, &[bookmark]).await.unwrap();
    }
    assert_refused(older.path(), bookmark, "older copy").await;
}

#[tokio::test]
async fn system_time_behind_the_horizon_excuses_no_older_copy_that_972cbe9_has_swept() {
    let [current, older] = [(); 2].map(|()| tempdir().unwrap());
    issue_bookmarks::<1>(current.path()).await;
    let store = open_store(current.path());
    let owner = Entry::new([&b"\0owner"[..], &[0; 8]].concat(), "fingerprint");
    store.insert_if_absent(vec![owner]).await.unwrap();
    let mut keys = store.scan_keys(Default::default()).await.unwrap();
    keys.retain(|key| key.starts_with(b"\0p"));
    store.expire(Horizon { time_ms: 1 << 47, clock_ms: 1 << 47 }, keys).await.unwrap();
    drop(store);
    copy_directory(current.path(), older.path());
    let [bookmark] = issue_bookmarks(current.path()).await;
    assert_refused(older.path(), bookmark, "older copy").await;
}

#[tokio::test]
async fn backup_fails_on_a_copy_that_is_older_or_not_in_use() {
    let [current, older, output] = [(); 3].map(|()| tempdir().unwrap());
    issue_bookmarks::<1>(current.path()).await;
    copy_directory(current.path(), older.path());
    let (payloads, file) = (issue_bookmarks::<1>(current.path()).await, output.path().join("file"));
    for (directory, is_owner_required, is_stale) in
        [(&older, false, true), (&current, true, true), (&current, false, false)]
    {
        let bookmarks = Some(collect_bookmarks(&payloads));
        let source =
            BackupSource { directory: directory.path().into(), bookmarks, is_owner_required };
        let result = create_backup(source, &file);
        assert_eq!(
            matches!(result, Err(BackupError::StaleDirectory { .. })),
            is_stale,
            "{result:?}"
        );
        assert_eq!(file.exists(), !is_stale);
    }
}

#[tokio::test]
async fn acceptance_also_voids_what_an_absent_replica_received_before_a_voided_bookmark() {
    let [lost, restored] = [(); 2].map(|()| tempdir().unwrap());
    let [earlier] = issue_bookmarks(lost.path()).await;
    let [voided, _] = issue_bookmarks(lost.path()).await;
    let [later] = issue_bookmarks(lost.path()).await;
    RocksStore::create(restored.path()).unwrap();
    accept_loss(restored.path(), &[voided]);
    for bookmarks in [[voided, earlier], [voided, later], [later, voided]] {
        let result = run_gate(restored.path(), SECRET, &bookmarks).await;
        assert!(matches!(result, Err(StoreError::Refused(_))), "{result:?}");
    }
    run_gate(restored.path(), SECRET, &[earlier, voided]).await.unwrap();
}
