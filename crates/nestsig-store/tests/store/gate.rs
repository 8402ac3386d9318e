//! Checks of a store against bookmarks.

use std::path::Path;
use std::sync::Arc;

use nestsig_store::testing::copy_directory;
use nestsig_store::{
    BookmarkKey, BookmarkPayload, RecordStore, RocksConfig, RocksStore, StoreError, StoreGate,
};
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

    RocksStore::accept_loss(older.path()).unwrap();
    let third = run_gate(older.path(), SECRET, &[second]).await.unwrap();
    assert_refused(current.path(), third, "it is store").await;
}

#[tokio::test]
async fn new_store_voids_bookmarks_unless_another_deployment_uses_it() {
    let [original, replacement, foreign] = [(); 3].map(|()| tempdir().unwrap());
    RocksStore::create(original.path()).unwrap();
    let bookmark = run_gate(original.path(), SECRET, &[]).await.unwrap();
    RocksStore::create(replacement.path()).unwrap();
    run_gate(replacement.path(), SECRET, &[bookmark]).await.unwrap();

    RocksStore::create(foreign.path()).unwrap();
    run_gate(foreign.path(), b"other secret", &[]).await.unwrap();
    assert_refused(foreign.path(), bookmark, "it is store").await;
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
