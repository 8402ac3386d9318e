//! Checks of a store against bookmarks.

use std::path::Path;
use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use nestsig_store::backup::{create_backup, restore_backup};
use nestsig_store::retention::sweep_store;
use nestsig_store::testing::copy_directory;
use nestsig_store::{
    BookmarkKey, BookmarkPayload, Entry, Horizon, RecordStore, RocksConfig, RocksStore, StoreError,
    StoreGate,
};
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
    let store = Arc::new(RocksStore::open_for_inspection(RocksConfig::new(directory)).unwrap());
    let gate = StoreGate::new(store.clone(), BookmarkKey::derive(secret));
    let server_index = gate.start_collection().unwrap();
    bookmarks.iter().for_each(|payload| gate.submit_bookmark(payload));
    gate.finish_collection(server_index);
    let mut issued = None;
    let result = tokio::select! {
        never = gate.run_tasks(|payload| issued = Some(payload)) => match never {},
        result = gate.run_operation(async { Ok(()) }) => result,
    };
    store.shutdown().await;
    result.map(|()| issued.unwrap())
}

fn accept_loss(directory: &Path, bookmarks: &[BookmarkPayload]) {
    let positions = BookmarkKey::derive(SECRET).collect_positions(bookmarks);
    RocksStore::accept_loss(directory, &positions).unwrap();
}

/// Returns the first `N` bookmarks of one gate on `directory`.
async fn issue_bookmarks<const N: usize>(directory: &Path) -> [BookmarkPayload; N] {
    let gate = StoreGate::new(Arc::new(open_store(directory)), BookmarkKey::derive(SECRET));
    gate.finish_collection(gate.start_collection().unwrap());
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
        never = gate.run_tasks(|payload| sender.send(payload).unwrap()) => match never {},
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
    // The system clock is far behind this horizon.
    let horizon = Horizon { time_ms: 1 << 47, clock_ms: 1 << 47 };
    open_store(current.path()).expire(horizon, vec![]).await.unwrap();
    copy_directory(current.path(), older.path());
    let bookmarks: [_; 3] = issue_bookmarks(current.path()).await;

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
    gate.finish_collection(gate.start_collection().unwrap());
    let operation = async {
        gate.submit_bookmark(&bookmark);
        Ok(())
    };
    tokio::select! {
        never = gate.run_tasks(drop) => match never {},
        result = gate.run_operation(operation) => assert!(matches!(result, Err(StoreError::Refused(_)))),
    }
}
