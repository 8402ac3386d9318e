//! The recovery of a copy that was written while another copy answered.

use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::BackupEvidence;
use nestsig_coordinator::{EXPIRED_VALUE, RecoveryOptions};
use nestsig_records::call::{Call, ErrorCode};
use nestsig_store::INTENT_KEY_PREFIX;
use nestsig_store::testing::MemoryStore;

use crate::cluster::{Cluster, create_key, is_deletion};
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
    (2..512).for_each(|time_ms| _ = cluster.insert_value(&create_key(time_ms), "value").unwrap());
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

/// The witnesses are replaced, so the intents are the only evidence, as for an old backup.
#[test]
fn recovery_keeps_confirmed_records_during_and_after_a_backlog_of_intents() {
    const RECORD_COUNT: u64 = 17_500;
    let cluster = &mut Cluster::start(1);
    let insert_records = |cluster: &mut Cluster, times_ms: std::ops::Range<u64>| {
        times_ms
            .for_each(|time_ms| _ = cluster.insert_value(&create_key(time_ms), "value").unwrap())
    };
    cluster.is_failing = is_deletion;
    insert_records(cluster, 0..RECORD_COUNT);
    let mut copies = vec![cluster.store.restore_backup(1)];
    cluster.is_failing = |_| false;
    cluster.restart_coordinator();
    cluster.run_for(Duration::from_secs(1));
    let mut intent_count = count_intents(cluster);
    for time_ms in RECORD_COUNT..RECORD_COUNT + 300 {
        insert_records(cluster, time_ms..time_ms + 1);
        if std::mem::replace(&mut intent_count, count_intents(cluster)) > intent_count
            && copies.len() < 3
        {
            copies.push(cluster.store.restore_backup(1));
        }
    }
    assert!(intent_count < 1500, "{intent_count} intents remain");
    for (copy, generation) in std::iter::zip(copies, 1..) {
        cluster.store = copy;
        (1..=4).for_each(|index| cluster.replace_witness(index, [10 * generation + index; _]));
        cluster.restart_coordinator();
        let cutoff_ms = Some(2 * RECORD_COUNT);
        let options = RecoveryOptions { id_prefix: None, cutoff_ms, replaces_witnesses: true };
        cluster.coordinator.begin_store_recovery(options).unwrap();
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.coordinator.is_store_witnessed());
        // Only the last insertion has no acknowledgement.
        let records = cluster.store.get_records().iter();
        let discarded = Vec::from_iter(records.filter(|(_, value)| *value == EXPIRED_VALUE));
        assert_eq!(discarded.len(), 1);
        let reported = cluster.coordinator.get_store_status().discarded;
        assert_eq!(reported.count, 1);
        assert!(reported.earliest_id_time_ms >= Some(RECORD_COUNT - 1), "{reported:?}");
    }
}

#[test]
fn copy_without_all_intents_is_recovered_only_if_it_is_no_fork() {
    let evidence = BackupEvidence { lacks_intents: true, ..BackupEvidence::default() };
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    cluster.insert_value(&key, "last").unwrap();
    cluster.store = cluster.store.restore_with_evidence(1, evidence);
    recover_store(cluster, RecoveryOptions::default());
    assert_eq!(cluster.read_value(&key), Ok(Some("last".into())));

    fork_store(cluster, &create_key(2), ["first".into(), "second".into()]);
    cluster.store = cluster.store.restore_with_evidence(1, evidence);
    cluster.restart_coordinator();
    let error = cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).unwrap_err();
    assert!(error.contains("lacks write intents"), "{error}");
}
