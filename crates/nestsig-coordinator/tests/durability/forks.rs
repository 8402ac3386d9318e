//! The recovery of a copy that was written while another copy answered.

use std::time::Duration;

use bytes::Bytes;
use nestsig_coordinator::{EXPIRED_VALUE, RecoveryOptions};
use nestsig_records::call::{Call, ErrorCode};
use nestsig_store::INTENT_KEY_PREFIX;
use nestsig_store::testing::MemoryStore;

use crate::cluster::{Cluster, create_key};
use crate::recovery::{declare_repeated_erasures, encode_signed_record, recover_store};

/// Records `values[0]` under `key`, and leaves the cluster on a fork that has `values[1]`.
fn fork_store(cluster: &mut Cluster, key: &Bytes, values: [Bytes; 2]) {
    let ([first, second], copy) = (values, cluster.store.clone());
    cluster.run_peer(|peer| _ = peer.insert_value(key, first).unwrap());
    cluster.store = copy;
    cluster.insert_value(key, second.clone()).unwrap_err();
    assert_eq!(cluster.store.get_records()[key], second);
}

fn count_intents(cluster: &Cluster) -> usize {
    cluster.store.get_records().keys().filter(|key| key.starts_with(INTENT_KEY_PREFIX)).count()
}

#[test]
fn recovered_fork_never_returns_its_unconfirmed_signature() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    fork_store(cluster, &key, [[1; 64], [2; 64]].map(encode_signed_record));
    recover_store(cluster, RecoveryOptions::default());
    declare_repeated_erasures(cluster);
    let lookup = Call::GetSession { session_id: str::from_utf8(&key[1..]).unwrap().into() };
    assert_eq!(cluster.run_call(lookup), Err(ErrorCode::Expired));
}

#[test]
fn recovered_backup_of_a_fork_discards_only_its_unconfirmed_reservation() {
    for replaces_witnesses in [false, true] {
        let (cluster, key) = (&mut Cluster::start(3), Bytes::from("rforked"));
        let kept_keys = Vec::from_iter((0..600).map(|index| Bytes::from(format!("r{index}"))));
        // The second process must acknowledge the last insertion of the first.
        for keys in kept_keys.chunks(300) {
            cluster.restart_coordinator();
            keys.iter().for_each(|key| _ = cluster.insert_value(key, "kept").unwrap());
        }
        cluster.insert_value(&"rlast".into(), "acknowledges the others").unwrap();
        fork_store(cluster, &key, ["first".into(), "second".into()]);
        cluster.store = cluster.store.restore_backup(1);
        recover_store(
            cluster,
            RecoveryOptions { replaces_witnesses, ..RecoveryOptions::default() },
        );
        assert_eq!(cluster.read_value(&key), Ok(Some(EXPIRED_VALUE.into())));
        for key in &kept_keys {
            assert_eq!(cluster.read_value(key), Ok(Some("kept".into())), "{key:?}");
        }
    }
}

#[test]
fn unconfirmed_insertion_does_not_discard_the_earlier_value_of_its_key() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    cluster.insert_value(&key, "first").unwrap();
    // The acknowledgement in this write never reaches the store.
    let store = std::mem::replace(&mut cluster.store, MemoryStore::new(1));
    cluster.insert_value(&create_key(4), "fails").unwrap_err();
    cluster.store = store;
    cluster.run_for(Duration::from_secs(2));
    cluster.insert_value(&create_key(2), "acknowledges the first").unwrap();
    let copy = cluster.store.clone();
    cluster.run_peer(|peer| _ = peer.insert_value(&create_key(3), "lost").unwrap());
    cluster.store = copy;
    let intent_count = count_intents(cluster);
    cluster.insert_value(&key, "second").unwrap_err();
    assert!(count_intents(cluster) > intent_count, "the insertion has not reached the copy");
    recover_store(cluster, RecoveryOptions::default());
    assert_eq!(cluster.read_value(&key), Ok(Some("first".into())));
}

#[test]
fn recovered_older_copy_keeps_its_last_record() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    cluster.insert_value(&key, "last").unwrap();
    let copy = cluster.store.restore_backup(1);
    (2..200).for_each(|time_ms| _ = cluster.insert_value(&create_key(time_ms), "lost").unwrap());
    cluster.store = copy;
    recover_store(cluster, RecoveryOptions::default());
    assert_eq!(cluster.read_value(&key), Ok(Some("last".into())));
}

#[test]
fn intents_are_deleted_across_restarts_but_not_by_an_idle_coordinator() {
    let cluster = &mut Cluster::start(1);
    for time_ms in 0..1500 {
        if time_ms % 300 == 0 {
            cluster.restart_coordinator();
        }
        cluster.insert_value(&create_key(time_ms), "value").unwrap();
    }
    assert_eq!(count_intents(cluster), 1500 - 1024);
    let records = cluster.store.get_records().clone();
    cluster.restart_coordinator();
    cluster.run_for(Duration::from_secs(25));
    assert_eq!(*cluster.store.get_records(), records);
}

#[test]
fn intent_that_a_clone_has_repeated_is_not_acknowledged_on_its_store() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    let copy = cluster.store.clone();
    cluster.insert_value(&key, "first").unwrap();
    cluster.cloned_store = Some(copy);
    assert_eq!(cluster.insert_value(&key, "second"), Ok("first".into()));
    cluster.store = cluster.cloned_store.take().unwrap();
    cluster.insert_value(&create_key(2), "acknowledges the second").unwrap_err();
    recover_store(cluster, RecoveryOptions::default());
    assert_ne!(cluster.read_value(&key), Ok(Some("second".into())), "a second value");
}

#[test]
fn intent_that_a_clone_has_repeated_is_not_deleted_on_its_store() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    (2..1024).for_each(|time_ms| _ = cluster.insert_value(&create_key(time_ms), "value").unwrap());
    let copy = cluster.store.clone();
    cluster.insert_value(&key, "first").unwrap();
    cluster.cloned_store = Some(copy);
    cluster.fails_over_at_deletion = true;
    assert_eq!(cluster.insert_value(&key, "second"), Ok("first".into()));
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.cloned_store.is_none() && cluster.is_refused());
    recover_store(cluster, RecoveryOptions::default());
    assert_ne!(cluster.read_value(&key), Ok(Some("second".into())), "a second value");
}

#[test]
fn write_is_repeated_after_a_peer_has_pruned_its_required_links() {
    let cluster = &mut Cluster::start(1);
    cluster.run_peer(|peer| {
        // The base advances twice.
        (0..8300).for_each(|time_ms| _ = peer.insert_value(&create_key(time_ms), "value").unwrap());
    });
    assert_eq!(cluster.insert_value(&create_key(9000), "value"), Ok("value".into()));
}
