//! Checks of the [`RecordStore`] contract.
#![expect(clippy::unwrap_used, reason = "a failed check panics, as in a test")]

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;

use super::chain_conformance::{
    check_branch, check_configuration_is_conditional, check_every_change_appends_a_link,
    check_first_link, check_pruning, check_required_links, check_snapshots_are_atomic,
};
use super::{RecordWrites, generate_entry};
use crate::{
    Consistency, Entry, HORIZON_KEY, Horizon, MAX_ATOMIC_BYTES, MAX_ATOMIC_ENTRIES,
    MAX_BATCH_ENTRIES, MAX_KEY_BYTES, MAX_STATUS_BYTES, MAX_VALUE_BYTES, Read, RecordStore,
    SCAN_PAGE_KEYS, StoreError,
};

/// Checks an empty, ready store against the contract of [`RecordStore`], then shuts it down.
///
/// # Panics
///
/// If the store violates the contract or returns an unexpected error.
pub async fn run_conformance_suite(store: Arc<dyn RecordStore>) {
    check_first_link(&*store).await;
    check_empty_batches(&*store).await;
    check_write_once(&*store).await;
    check_opaque_bytes(&*store).await;
    check_erasure(&*store).await;
    check_result_order(&*store).await;
    check_limits(&*store).await;
    check_concurrent_inserts(&store).await;
    check_concurrent_erasures(&store).await;
    check_scan(&*store).await;
    check_atomic_insertion(&*store).await;
    check_every_change_appends_a_link(&*store).await;
    check_configuration_is_conditional(&*store).await;
    check_snapshots_are_atomic(&store).await;
    check_pruning(&*store).await;
    check_required_links(&*store).await;
    check_branch(&*store).await;
    check_metrics(&*store);
    check_shutdown(&*store).await;
}

async fn get_value(store: &dyn RecordStore, key: impl Into<Bytes>) -> Option<Bytes> {
    store.get(vec![key.into()], Consistency::Linearizable).await.unwrap().remove(0)
}

async fn insert_entries(store: &dyn RecordStore, entries: Vec<Entry>) -> Vec<Bytes> {
    store.insert_if_absent(entries).await.unwrap().into_iter().map(Option::unwrap).collect()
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
    assert_eq!(insert_entries(store, entries).await, ["a1", "b1", "a1"]);
    let entries = create_entries(&[("c", "c1"), ("b", "b2")]);
    assert_eq!(insert_entries(store, entries).await, ["c1", "b1"]);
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
    assert_eq!(insert_entries(store, entries).await, ["tombstone", "signature"]);
}

async fn check_result_order(store: &dyn RecordStore) {
    let entries: Vec<_> = (0..4000).map(generate_entry).collect();
    let inserted_entries: Vec<_> = entries.iter().step_by(2).cloned().collect();
    let values = insert_entries(store, inserted_entries.clone()).await;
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
                values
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

async fn check_scan(store: &dyn RecordStore) {
    let keys: Vec<Bytes> =
        (0..SCAN_PAGE_KEYS + 2).map(|index| format!("scan-{index:04}").into()).collect();
    insert_entries(store, keys.iter().rev().map(|key| Entry::new(key.clone(), "")).collect()).await;
    assert_eq!(store.scan_keys(keys[1].clone()).await.unwrap(), keys[1..=SCAN_PAGE_KEYS]);
}

/// No snapshot has a part of the largest atomic insertion.
async fn check_atomic_insertion(store: &dyn RecordStore) {
    let create_entry = |index| {
        let key = Bytes::from(format!("whole-{index:04}"));
        let value_length =
            MAX_ATOMIC_BYTES / MAX_ATOMIC_ENTRIES - Entry::new(key.clone(), "").count_bytes();
        Entry::new(key, vec![1; value_length])
    };
    let entries = Vec::from_iter((0..MAX_ATOMIC_ENTRIES).map(create_entry));
    let keys = Vec::from_iter([0, MAX_ATOMIC_ENTRIES - 1].map(|index| entries[index].key.clone()));
    let read_until_found = async {
        loop {
            let read = Read { keys: keys.clone(), ..Read::default() };
            match &store.read_snapshot(read).await.unwrap().values[..] {
                [None, None] => tokio::task::yield_now().await,
                values => {
                    return assert!(values.iter().all(Option::is_some), "a partial insertion");
                }
            }
        }
    };
    tokio::join!(insert_entries(store, entries), read_until_found);
}

/// Checks the horizon of a ready store that has none yet.
///
/// # Panics
///
/// If the store violates the contract or returns an unexpected error.
pub async fn check_expiry(store: &dyn RecordStore) {
    let build_key = |prefix: &str, time_ms: u64| {
        Bytes::from(format!("{prefix}00000000-{time_ms:04x}-7000-8000-00000000000A"))
    };
    let [deleted, kept] = [build_key("s", 10), build_key("s", 11)];
    insert_entries(
        store,
        [&deleted, &kept].map(|key| Entry::new(key.clone(), vec![1; 100])).into(),
    )
    .await;
    store.expire(Horizon { time_ms: 100, clock_ms: 200 }, vec![deleted.clone()]).await.unwrap();
    store.expire(Horizon { time_ms: 5, clock_ms: 300 }, vec![]).await.unwrap();
    let horizon = Horizon::decode(get_value(store, HORIZON_KEY).await.as_deref());
    assert_eq!(horizon, Horizon { time_ms: 100, clock_ms: 300 });

    let new_value = Some(Bytes::from("new"));
    for (key, expected) in [
        (deleted, None),
        (kept, Some(vec![1; 100].into())),
        (build_key("s", 99), None),
        (build_key("sclient-prefix:", 99), None),
        (build_key("s", 100), new_value.clone()),
        (build_key("c", 10), new_value.clone()),
        ("s00000000-000a-4000-8000-000000000000".into(), new_value),
    ] {
        let values = store.insert_if_absent(vec![Entry::new(key.clone(), "new")]).await.unwrap();
        assert_eq!(values[0], expected, "{key:?}");
        assert_eq!(get_value(store, key).await, expected);
    }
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

/// Checks that each of `stores`, which share their records, receives the others' statuses.
pub async fn check_status_exchange(stores: &[&dyn RecordStore]) {
    let build_payload = |index: usize| Bytes::from(vec![index as u8; MAX_STATUS_BYTES]);
    for (own_index, store) in stores.iter().enumerate() {
        let indexes = (0..stores.len()).filter(|index| *index != own_index);
        let expected = Vec::from_iter(indexes.map(build_payload));
        super::wait_until("the view has the other stores' statuses", async || {
            for (index, store) in stores.iter().enumerate() {
                store.publish_status(build_payload(index)).unwrap();
            }
            let view = store.get_peer_view();
            let mut payloads = Vec::from_iter(view.statuses.into_iter().map(|peer| peer.payload));
            payloads.sort();
            payloads == expected && view.has_peers != expected.is_empty()
        })
        .await;
        store.publish_status(vec![0; MAX_STATUS_BYTES + 1].into()).unwrap_err();
    }
}
