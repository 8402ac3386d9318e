//! Deletion of expired records.

use bytes::Bytes;
use nestsig_store::retention::sweep_store;
use nestsig_store::testing::RecordWrites;
use nestsig_store::{Consistency, Entry, Horizon, RecordStore};
use tempfile::tempdir;

use crate::support::{assert_records_present, build_timed_key, insert_records, open_store};

#[tokio::test]
async fn sweep_deletes_exactly_the_selected_keys_below_the_horizon_under_every_prefix() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    insert_records(&store, 0..2000).await;
    let get_value =
        |time_ms: u64| Bytes::from(if time_ms.is_multiple_of(100) { "kept" } else { "expirable" });
    let records = ["s", "s0", "sclient:"]
        .into_iter()
        .flat_map(|prefix| (0..3000).map(move |time_ms| (prefix, time_ms)));
    let entries: Vec<_> = (records.clone())
        .map(|(prefix, time_ms)| Entry::new(build_timed_key(prefix, time_ms), get_value(time_ms)))
        .collect();
    store.insert_if_absent(entries.clone()).await.unwrap();

    let horizon = Horizon { time_ms: 1001, clock_ms: 2900 };
    store.expire(horizon, vec![]).await.unwrap();
    sweep_store(&store, horizon, |key, get_value| {
        let key = Bytes::copy_from_slice(key);
        Some(if get_value(&key)?.unwrap() == "kept" { vec![] } else { vec![key] })
    })
    .await
    .unwrap();
    drop(store);

    let store = open_store(directory.path());
    let expected: Vec<_> = records
        .map(|(_, time_ms)| {
            Some(get_value(time_ms)).filter(|value| time_ms >= 1001 || value == "kept")
        })
        .collect();
    let keys = entries.iter().map(|entry| entry.key.clone()).collect();
    assert_eq!(store.insert_if_absent(entries).await.unwrap(), expected);
    assert_eq!(store.get(keys, Consistency::Linearizable).await.unwrap(), expected);
    assert_records_present(&store, 0..2000).await;
}

#[tokio::test]
async fn young_upper_case_ids_do_not_hide_expired_lower_case_ones() {
    let directory = tempdir().unwrap();
    let store = open_store(directory.path());
    let upper_case_keys =
        (0xb100..0xb600).map(|time_ms| build_timed_key("1", time_ms).to_ascii_uppercase().into());
    let expired_keys = [0xa000, 0xb0ff].map(|time_ms| build_timed_key("1", time_ms));
    let keys = upper_case_keys.chain(expired_keys.clone());
    store.insert_if_absent(keys.map(|key| Entry::new(key, "value")).collect()).await.unwrap();

    let horizon = Horizon { time_ms: 0xb100, clock_ms: 0xc000 };
    sweep_store(&store, horizon, |key, _| Some(vec![Bytes::copy_from_slice(key)])).await.unwrap();
    assert_eq!(store.get(expired_keys.into(), Consistency::Local).await.unwrap(), [None, None]);
}
