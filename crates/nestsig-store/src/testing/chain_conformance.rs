//! Checks of the part of the [`RecordStore`] contract on which the witnesses rely.
#![expect(clippy::unwrap_used, reason = "a failed check panics, as in a test")]

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use nestsig_chain::{Heads, Link, Settings};

use super::{RecordWrites, wait_until};
use crate::{Change, Configuration, Entry, Horizon, Read, RecordStore, Snapshot, Write};

/// Returns a snapshot of `keys` with all links.
pub async fn read_full_snapshot(store: &dyn RecordStore, keys: Vec<Bytes>) -> Snapshot {
    store.read_snapshot(Read { keys, ..Read::default() }).await.unwrap()
}

/// Replaces the settings with ones on `branch` that differ by `salt`, and deletes the links below
/// `first_kept`. The first call appends the store's first link.
pub async fn configure_store(
    store: &dyn RecordStore,
    branch: u64,
    salt: u8,
    first_kept: Heads,
) -> Snapshot {
    let current = read_full_snapshot(store, vec![]).await;
    let configuration = Configuration { first_kept, ..build_configuration(&current, branch, salt) };
    let settings = configuration.settings.clone();
    let change = Change::Configure(configuration.into());
    let write = Write { branch: current.get_checkpoint().branch, ..Write::new(change) };
    let snapshot = store.write_change(write).await.unwrap();
    assert_eq!(snapshot.settings, Some(settings));
    snapshot
}

fn build_configuration(current: &Snapshot, branch: u64, salt: u8) -> Configuration {
    Configuration {
        expected_settings: current.settings.clone(),
        required: current.chain.get_heads(),
        settings: Settings { branch, salt: [salt; 16], ..Settings::default() }.to_value(),
        first_kept: Heads::default(),
    }
}

async fn write_change(store: &dyn RecordStore, change: Change, since: Heads) -> Snapshot {
    store.write_change(Write { since, ..Write::new(change) }).await.unwrap()
}

fn build_insertion(key: impl Into<Bytes>) -> Change {
    Change::Insert(vec![Entry::new(key, "value")])
}

/// Gives `store`, which must have no link, its first one.
pub(super) async fn check_first_link(store: &dyn RecordStore) {
    let snapshot = write_change(store, build_insertion("unlinked"), Heads::default()).await;
    assert!(snapshot.chain.is_empty() && snapshot.settings.is_none(), "{snapshot:?}");
    let snapshot = configure_store(store, 0, 1, Heads::default()).await;
    assert_eq!(snapshot.chain.get_heads().count_commits(), 1);
    assert_eq!(read_full_snapshot(store, vec![]).await, snapshot);
}

pub(super) async fn check_every_change_appends_a_link(store: &dyn RecordStore) {
    let key = Bytes::from("s00000000-1000-7000-8000-000000000000");
    let horizon = Horizon { time_ms: 0x1001, clock_ms: 0x1002 };
    // A replicated store refuses expiries shortly after it has sent a snapshot.
    wait_until("the store accepts an expiry", async || {
        store.expire(Horizon::default(), vec![]).await.is_ok()
    })
    .await;
    let mut previous = read_full_snapshot(store, vec![]).await.chain.get_heads();
    for (change, expected_value) in [
        (build_insertion(key.clone()), Some("value")),
        (Change::Erase(vec![Entry::new(key.clone(), "tombstone")]), Some("tombstone")),
        (Change::Expire { horizon, keys: vec![] }, Some("tombstone")),
        (Change::Expire { horizon, keys: vec![key.clone()] }, None),
    ] {
        let written = write_change(store, change.clone(), previous.clone()).await;
        let heads = written.chain.get_heads();
        assert!(written.chain.contains(&previous) && heads != previous, "{change:?}");
        let read = read_full_snapshot(store, vec![key.clone()]).await;
        assert_eq!(read.values, [expected_value.map(Bytes::from)], "{change:?}");
        assert_eq!(read.get_checkpoint(), written.get_checkpoint(), "{change:?}");
        assert_eq!((read.horizon, read.settings), (written.horizon, written.settings));
        match change {
            Change::Expire { .. } => {
                assert_eq!((written.horizon, written.values), (horizon, vec![]))
            }
            _ => assert_eq!(written.values, read.values),
        }
        previous = heads;
    }
}

pub(super) async fn check_configuration_is_conditional(store: &dyn RecordStore) {
    let current = read_full_snapshot(store, vec![]).await;
    let valid = build_configuration(&current, 0, 2);
    let alter_heads = |alter_link: fn(Link) -> Link| Configuration {
        required: valid.required.iterate_links().map(|(_, link)| alter_link(link)).collect(),
        ..valid.clone()
    };
    for configuration in [
        Configuration { expected_settings: None, ..valid.clone() },
        Configuration { expected_settings: Some(valid.settings.clone()), ..valid.clone() },
        alter_heads(|link| link.compute_successor(&[0; 32])),
        alter_heads(|link| Link { hash: [0; 32], ..link }),
    ] {
        let change = Change::Configure(configuration.into());
        assert_eq!(write_change(store, change, Heads::default()).await, current);
    }
}

pub(super) async fn check_pruning(store: &dyn RecordStore) {
    let mut checkpoints = Vec::new();
    for index in 0..3 {
        let change = build_insertion(format!("pruning-{index}"));
        checkpoints.push(write_change(store, change, Heads::default()).await.chain.get_heads());
    }
    configure_store(store, 0, 3, checkpoints[1].clone()).await;
    let chain = read_full_snapshot(store, vec![]).await.chain;
    assert_eq!([0, 1, 2].map(|index| chain.contains(&checkpoints[index])), [false, true, true]);
}

/// Readers and writers race. Equal heads must imply equal values, and all heads must be on one chain.
pub(super) async fn check_snapshots_are_atomic(store: &Arc<dyn RecordStore>) {
    let keys: Vec<Bytes> = (0..48).map(|index| format!("atomic-{index}").into()).collect();
    let since = read_full_snapshot(&**store, vec![]).await.chain.get_heads();
    let tasks = keys.chunks(6).map(|own_keys| {
        let (store, keys, since) = (store.clone(), keys.clone(), since.clone());
        let own_keys = own_keys.to_vec();
        tokio::spawn(async move {
            let mut observations = Vec::new();
            for key in own_keys {
                let erasure = Change::Erase(vec![Entry::new(key.clone(), "tombstone")]);
                for change in [build_insertion(key.clone()), erasure] {
                    let read = Read { keys: keys.clone(), since: since.clone(), witnessed: vec![] };
                    let (written, concurrent) = tokio::join!(
                        write_change(&*store, change, since.clone()),
                        store.read_snapshot(read.clone())
                    );
                    let later = store.read_snapshot(read).await.unwrap();
                    assert!(later.chain.contains(&written.chain.get_heads()));
                    observations.push((vec![key.clone()], written));
                    observations
                        .extend([concurrent.unwrap(), later].map(|read| (keys.clone(), read)));
                }
            }
            observations
        })
    });
    let observations = try_join_all(tasks).await.unwrap().concat();
    let final_chain = read_full_snapshot(&**store, vec![]).await.chain;
    let mut known_values = HashMap::new();
    for (keys, snapshot) in observations {
        let heads = snapshot.chain.get_heads();
        assert!(snapshot.chain.contains(&since) && final_chain.contains(&heads), "{snapshot:?}");
        let sequences = Vec::from_iter(heads.iterate_links().map(|(_, link)| link.sequence));
        for (key, value) in keys.into_iter().zip(snapshot.values) {
            let known =
                known_values.entry((sequences.clone(), key.clone())).or_insert(value.clone());
            assert_eq!(*known, value, "{key:?} at {sequences:?}");
        }
    }
}

/// A write changes nothing without its required links, even if it is merged with one that requires none.
pub(super) async fn check_required_links(store: &dyn RecordStore) {
    let (stored_key, new_key) =
        (Bytes::from([crate::INTENT_KEY_PREFIX, b"required"].concat()), Bytes::from("required"));
    let heads = write_change(store, build_insertion(stored_key.clone()), Heads::default())
        .await
        .chain
        .get_heads();
    let write_with = |change, required: &Heads| {
        store.write_change(Write { required: required.clone(), ..Write::new(change) })
    };
    let last_index = heads.iterate_links().count() - 1;
    let replace_last = |link: Link| {
        Heads::from_iter(
            heads.iterate_links().map(|(index, own)| if index == last_index { link } else { own }),
        )
    };
    let last = heads.get_link(last_index);
    let keys = vec![stored_key.clone(), new_key.clone()];
    for required in [Link { hash: [7; _], ..last }, Link { sequence: last.sequence + 1000, ..last }]
        .map(replace_last)
    {
        for change in [
            build_insertion(new_key.clone()),
            Change::Erase(vec![Entry::new(stored_key.clone(), "tombstone")]),
            Change::Expire { horizon: Horizon::default(), keys: vec![stored_key.clone()] },
        ] {
            let unconditional = write_with(build_insertion(stored_key.clone()), &Heads::default());
            let (_, result) = futures::join!(unconditional, write_with(change, &required));
            assert_eq!(result, Err(crate::StoreError::MissingLinks));
            assert_eq!(
                read_full_snapshot(store, keys.clone()).await.values,
                [Some("value".into()), None]
            );
        }
    }
    write_with(build_insertion(new_key), &heads).await.unwrap();
    write_with(Change::Expire { horizon: Horizon::default(), keys: vec![stored_key] }, &heads)
        .await
        .unwrap();
    assert_eq!(read_full_snapshot(store, keys).await.values, [None, Some("value".into())]);
}

/// Leaves `store` on branch 1.
pub(super) async fn check_branch(store: &dyn RecordStore) {
    let key = Bytes::from("branch");
    let insert_key = |branch| {
        let change = build_insertion(key.clone());
        store.write_change(Write { branch, ..Write::new(change) })
    };
    insert_key(1).await.unwrap_err();
    let checkpoint = configure_store(store, 1, 4, Heads::default()).await.get_checkpoint();
    insert_key(0).await.unwrap_err();
    let snapshot = read_full_snapshot(store, vec![key.clone()]).await;
    assert_eq!((snapshot.get_checkpoint(), snapshot.values), (checkpoint, vec![None]));
    assert_eq!(insert_key(1).await.unwrap().values, [Some("value".into())]);
}
