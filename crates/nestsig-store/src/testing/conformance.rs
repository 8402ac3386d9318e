//! Checks of the [`RecordStore`] contract.
#![expect(clippy::unwrap_used, reason = "a failed check panics, as in a test")]

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;

use super::generate_entry;
use crate::{
    Consistency, Entry, MAX_BATCH_ENTRIES, MAX_KEY_BYTES, MAX_VALUE_BYTES, RecordStore, StoreError,
};

/// Checks an empty, ready store against the contract of [`RecordStore`], then shuts it down.
///
/// # Panics
///
/// If the store violates the contract or returns an unexpected error.
pub async fn run_conformance_suite(store: Arc<dyn RecordStore>) {
    check_empty_batches(&*store).await;
    check_write_once(&*store).await;
    check_opaque_bytes(&*store).await;
    check_erasure(&*store).await;
    check_result_order(&*store).await;
    check_limits(&*store).await;
    check_concurrent_inserts(&store).await;
    check_concurrent_erasures(&store).await;
    check_metrics(&*store);
    check_shutdown(&*store).await;
}

async fn get_value(store: &dyn RecordStore, key: impl Into<Bytes>) -> Option<Bytes> {
    store.get(vec![key.into()], Consistency::Linearizable).await.unwrap().remove(0)
}

fn create_entries(pairs: &[(&'static str, &'static str)]) -> Vec<Entry> {
    pairs.iter().map(|&(key, value)| Entry::new(key, value)).collect()
}

async fn check_empty_batches(store: &dyn RecordStore) {
    assert_eq!(store.insert_if_absent(vec![]).await, Ok(vec![]));
    assert_eq!(store.erase(vec![]).await, Ok(vec![]));
    assert_eq!(store.get(vec![], Consistency::Linearizable).await, Ok(vec![]));
    assert_eq!(store.get(vec![], Consistency::Local).await, Ok(vec![]));
}

async fn check_write_once(store: &dyn RecordStore) {
    assert_eq!(get_value(store, "a").await, None);
    let entries = create_entries(&[("a", "a1"), ("b", "b1"), ("a", "a2")]);
    assert_eq!(store.insert_if_absent(entries).await.unwrap(), ["a1", "b1", "a1"]);
    let entries = create_entries(&[("c", "c1"), ("b", "b2")]);
    assert_eq!(store.insert_if_absent(entries).await.unwrap(), ["c1", "b1"]);
    assert_eq!(get_value(store, "a").await.unwrap(), "a1");
    assert_eq!(get_value(store, "b").await.unwrap(), "b1");
}

async fn check_opaque_bytes(store: &dyn RecordStore) {
    let mut entries = create_entries(&[
        ("", "empty key"),
        ("empty value", ""),
        ("key", "lower case"),
        ("KEY", "upper case"),
        ("key\0", "trailing zero"),
        ("'quoted'; \"key\" \\ %", "{NULL}"),
    ]);
    entries.push(Entry::new(vec![0xff; MAX_KEY_BYTES], vec![0x80; MAX_VALUE_BYTES]));
    store.insert_if_absent(entries.clone()).await.unwrap();
    for entry in entries {
        assert_eq!(get_value(store, entry.key).await, Some(entry.value));
    }
}

async fn check_erasure(store: &dyn RecordStore) {
    let tombstone = Some(Bytes::from("tombstone"));
    store.insert_if_absent(create_entries(&[("erased", "signature")])).await.unwrap();
    let entries =
        create_entries(&[("erased", "tombstone"), ("absent", "tombstone"), ("erased", "other")]);
    for _ in 0..2 {
        let values = store.erase(entries.clone()).await.unwrap();
        assert_eq!(values, [tombstone.clone(), None, tombstone.clone()]);
    }
    assert_eq!(get_value(store, "erased").await, tombstone);
    assert_eq!(get_value(store, "absent").await, None);
    let entries = create_entries(&[("erased", "signature"), ("absent", "signature")]);
    assert_eq!(store.insert_if_absent(entries).await.unwrap(), ["tombstone", "signature"]);
}

async fn check_result_order(store: &dyn RecordStore) {
    let entries: Vec<_> = (0..4000).map(generate_entry).collect();
    let inserted_entries: Vec<_> = entries.iter().step_by(2).cloned().collect();
    let values = store.insert_if_absent(inserted_entries.clone()).await.unwrap();
    assert!(values.iter().eq(inserted_entries.iter().map(|entry| &entry.value)));

    let keys: Vec<_> = entries.iter().map(|entry| entry.key.clone()).collect();
    for consistency in [Consistency::Linearizable, Consistency::Local] {
        let values = store.get(keys.clone(), consistency).await.unwrap();
        assert_eq!(values.len(), entries.len());
        for (index, (actual, entry)) in values.iter().zip(&entries).enumerate() {
            if consistency == Consistency::Linearizable || actual.is_some() {
                let expected = (index % 2 == 0).then_some(&entry.value);
                assert_eq!(actual.as_ref(), expected, "{consistency:?} read at index {index}");
            }
        }
    }
}

async fn check_limits(store: &dyn RecordStore) {
    let valid_entry = Entry::new("within limits", "value");
    let long_key = Bytes::from(vec![1; MAX_KEY_BYTES + 1]);
    for entries in [
        vec![valid_entry.clone(), Entry::new(long_key.clone(), "value")],
        vec![valid_entry.clone(), Entry::new("long value", vec![1; MAX_VALUE_BYTES + 1])],
        vec![valid_entry.clone(); MAX_BATCH_ENTRIES + 1],
    ] {
        let result = store.insert_if_absent(entries.clone()).await;
        assert!(matches!(result, Err(StoreError::LimitExceeded { .. })));
        assert!(matches!(store.erase(entries).await, Err(StoreError::LimitExceeded { .. })));
    }
    let result = store.get(vec![long_key], Consistency::Local).await;
    assert!(matches!(result, Err(StoreError::LimitExceeded { .. })));
    assert_eq!(get_value(store, valid_entry.key).await, None);
}

/// Writers insert different values under the same keys, each in another order.
async fn check_concurrent_inserts(store: &Arc<dyn RecordStore>) {
    for round in 0..10 {
        let keys: Vec<Bytes> =
            (0..50).map(|index| format!("race-{round}-{index}").into()).collect();
        let tasks = (0..8).map(|writer_index| {
            let (store, value) = (Arc::clone(store), format!("writer-{writer_index}"));
            let mut entries: Vec<_> =
                keys.iter().map(|key| Entry::new(key.clone(), value.clone())).collect();
            entries.rotate_left(writer_index * 6);
            tokio::spawn(async move {
                let mut values = store.insert_if_absent(entries).await.unwrap();
                values.rotate_right(writer_index * 6);
                values.into_iter().map(Some).collect::<Vec<_>>()
            })
        });
        let results = try_join_all(tasks).await.unwrap();
        let stored_values = store.get(keys, Consistency::Linearizable).await.unwrap();
        for values in results {
            assert_eq!(values, stored_values);
        }
    }
}

/// An erasure that races with the insert of its key takes effect exactly if it reports so.
async fn check_concurrent_erasures(store: &Arc<dyn RecordStore>) {
    let tasks = (0..50).map(|index| {
        let (store, key) = (Arc::clone(store), format!("erase-race-{index}"));
        tokio::spawn(async move {
            let (_, mut erased_values) = tokio::try_join!(
                store.insert_if_absent(vec![Entry::new(key.clone(), "signature")]),
                store.erase(vec![Entry::new(key.clone(), "tombstone")]),
            )
            .unwrap();
            let expected = erased_values.remove(0).unwrap_or("signature".into());
            assert_eq!(get_value(&*store, key).await, Some(expected));
        })
    });
    try_join_all(tasks).await.unwrap();
}

fn check_metrics(store: &dyn RecordStore) {
    let metrics = store.get_metrics();
    assert!(metrics.sync_count > 0 && metrics.written_record_count > 0, "{metrics:?}");
    assert!(!metrics.sync_duration_sum.is_zero(), "{metrics:?}");
    assert!(metrics.sync_duration_buckets.is_sorted(), "{metrics:?}");
}

async fn check_shutdown(store: &dyn RecordStore) {
    assert!(store.is_ready());
    store.shutdown().await;
    assert!(!store.is_ready());
    let entries = create_entries(&[("after shutdown", "value")]);
    assert_eq!(store.insert_if_absent(entries.clone()).await, Err(StoreError::ShutDown));
    assert_eq!(store.erase(entries).await, Err(StoreError::ShutDown));
    assert_eq!(store.get(vec!["a".into()], Consistency::Local).await, Err(StoreError::ShutDown));
    store.shutdown().await;
}
