//! The acceptance of a loss.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use nestsig_chain::{Advance, Checkpoint};
use nestsig_coordinator::{EXPIRED_VALUE, RecoveryOptions, StoreOperation, StoreState};
use nestsig_records::call::{Call, ErrorCode};
use nestsig_records::records::{SessionOutcome, SessionRecord, encode_record};
use nestsig_store::testing::MemoryStore;
use nestsig_store::{Change, Horizon};

use crate::cluster::{Cluster, create_key};

pub(crate) fn recover_store(cluster: &mut Cluster, options: RecoveryOptions) {
    cluster.restart_coordinator();
    cluster.coordinator.begin_store_recovery(options).unwrap();
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(cluster.get_state(), StoreState::Trusted);
}

pub(crate) fn declare_repeated_erasures(cluster: &mut Cluster) {
    let settings = cluster.coordinator.get_store_status().settings.unwrap();
    cluster.config.store.repeated_erasures = settings.closure.as_ref().map(|closure| closure.id);
    cluster.restart_coordinator();
}

pub(crate) fn encode_signed_record(signature: [u8; 64]) -> Bytes {
    encode_record(&SessionRecord {
        request_digest: [1; 32],
        tree: "tree".into(),
        owner: "client".into(),
        public_key: [1; 32],
        outcome: SessionOutcome::Signed(signature),
        details: None,
    })
}

#[test]
fn recovery_closes_the_ids_that_may_be_lost_and_fences_the_original() {
    let cluster = &mut Cluster::start(1);
    let backup = cluster.store.restore_backup(3);
    cluster.insert_value(&create_key(5), "lost").unwrap();
    let original = std::mem::replace(&mut cluster.store, backup);
    cluster.restart_coordinator();
    assert!(cluster.is_refused());
    recover_store(
        cluster,
        RecoveryOptions { id_prefix: Some("new-".into()), ..RecoveryOptions::default() },
    );
    for key in [create_key(4), create_key(5), "spayment".into()] {
        assert_ne!(cluster.insert_value(&key, "second"), Ok("second".into()));
        assert_eq!(cluster.read_value(&key), Ok(Some(EXPIRED_VALUE.into())));
    }
    for key in [create_key(6), "snew-payment".into()] {
        assert_eq!(cluster.insert_value(&key, "first"), Ok("first".into()));
    }
    let query = Call::GetNonce { nonce_id: "channel-1".into() };
    assert_eq!(
        cluster.run_call(query),
        Err(ErrorCode::NotFound),
        "a watcher must report it as lost"
    );
    cluster.store = original;
    cluster.restart_coordinator();
    assert!(cluster.is_refused());
}

#[test]
fn recovery_of_a_complete_backup_closes_nothing() {
    let cluster = &mut Cluster::start(1);
    cluster.insert_value(&create_key(5), "kept").unwrap();
    cluster.store = cluster.store.restore_backup(3);
    recover_store(cluster, RecoveryOptions::default());
    assert_eq!(cluster.insert_value(&"spayment".into(), "first"), Ok("first".into()));
    assert_eq!(cluster.read_value(&create_key(5)), Ok(Some("kept".into())));
}

#[test]
fn repeated_recovery_closes_ids_only_after_an_answer_that_the_copy_lacks() {
    for has_answer in [false, true] {
        let cluster = &mut Cluster::start(1);
        cluster.insert_value(&create_key(5), "kept").unwrap();
        let original = cluster.store.clone();
        for _ in 0..2 {
            cluster.store = original.restore_backup(3);
            recover_store(cluster, RecoveryOptions::default());
            recover_store(cluster, RecoveryOptions::default());
        }
        if has_answer {
            assert_eq!(cluster.insert_value(&"spayment".into(), "first"), Ok("first".into()));
        }
        cluster.store = original.restore_backup(3);
        recover_store(cluster, RecoveryOptions::default());
        let expected = has_answer.then(|| EXPIRED_VALUE.into());
        assert_eq!(cluster.read_value(&"spayment".into()), Ok(expected));
    }
}

#[test]
fn backup_that_is_ahead_of_the_witnesses_closes_nothing_even_after_another_backup() {
    for stream_count in [1, 3] {
        let cluster = &mut Cluster::start(stream_count);
        cluster.insert_value(&create_key(5), "kept").unwrap();
        let horizon = Horizon { time_ms: 1, clock_ms: 1 };
        cluster.store.apply_change(&Change::Expire { horizon, keys: Vec::new() });
        cluster.store = cluster.store.restore_backup(1).restore_backup(3);
        recover_store(cluster, RecoveryOptions::default());
        assert_eq!(cluster.insert_value(&"spayment".into(), "first"), Ok("first".into()));
        assert_eq!(cluster.read_value(&create_key(5)), Ok(Some("kept".into())));
    }
}

fn advance_retention_clock(cluster: &mut Cluster, time_ms: u64) {
    let horizon = Horizon { time_ms, clock_ms: time_ms };
    cluster
        .run_operation(StoreOperation::Write(Change::Expire { horizon, keys: Vec::new() }))
        .unwrap();
}

#[test]
fn later_commits_of_retention_are_a_loss_only_if_a_client_has_seen_them() {
    for has_lookup in [false, true] {
        let cluster = &mut Cluster::start(1);
        cluster.insert_value(&create_key(9), "kept").unwrap();
        advance_retention_clock(cluster, 2);
        let backup = cluster.store.restore_backup(3);
        advance_retention_clock(cluster, 5);
        let lookup =
            Call::GetSession { session_id: str::from_utf8(&create_key(4)[1..]).unwrap().into() };
        if has_lookup {
            assert_eq!(cluster.run_call(lookup.clone()), Err(ErrorCode::Expired));
        }
        cluster.store = backup;
        recover_store(cluster, RecoveryOptions::default());
        let expected = if has_lookup { ErrorCode::Expired } else { ErrorCode::NotFound };
        assert_eq!(cluster.run_call(lookup), Err(expected));
    }
}

#[test]
fn repeated_recovery_adds_each_prefix_and_sets_each_cutoff() {
    let cluster = &mut Cluster::start(1);
    let backup = cluster.store.restore_backup(3);
    cluster.insert_value(&create_key(900), "from a wrong clock").unwrap();
    cluster.store = backup;
    recover_store(cluster, RecoveryOptions::default());
    for (id_prefix, cutoff_ms) in [("new-", 10), ("other-", 20)] {
        let (id_prefix, cutoff_ms) = (Some(id_prefix.into()), Some(cutoff_ms));
        recover_store(cluster, RecoveryOptions { id_prefix, cutoff_ms, replaces_witnesses: false });
    }
    for key in [create_key(21), "snew-payment".into(), "sother-payment".into()] {
        assert_eq!(cluster.insert_value(&key, "first"), Ok("first".into()));
    }
    for key in [create_key(20), "spayment".into()] {
        assert_eq!(cluster.read_value(&key), Ok(Some(EXPIRED_VALUE.into())));
    }
}

#[test]
fn recovery_needs_the_listed_witnesses_unless_it_replaces_them() {
    let cluster = &mut Cluster::start(1);
    (1..=2).for_each(|index| cluster.replace_witness(index, [10 + index; _]));
    cluster.restart_coordinator();
    assert!(cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).is_err());
    recover_store(
        cluster,
        RecoveryOptions { replaces_witnesses: true, ..RecoveryOptions::default() },
    );
    assert_eq!(cluster.read_value(&Bytes::from("spayment")), Ok(Some(EXPIRED_VALUE.into())));
}

#[test]
fn earlier_signature_is_withheld_until_the_erasures_are_repeated() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(1));
    cluster.insert_value(&key, encode_signed_record([1; 64])).unwrap();
    let copy = cluster.store.clone();
    cluster.insert_value(&create_key(2), "lost").unwrap();
    cluster.store = copy;
    recover_store(cluster, RecoveryOptions::default());
    let lookup = Call::GetSession { session_id: str::from_utf8(&key[1..]).unwrap().into() };
    assert_eq!(cluster.run_call(lookup.clone()), Err(ErrorCode::OutcomeUnknown));
    declare_repeated_erasures(cluster);
    assert!(cluster.run_call(lookup).is_ok());
}

/// The recovery has already taken its cutoff from the witnesses when they learn the time of this ID.
#[test]
fn replaced_branch_does_not_answer_expired_for_an_id_beyond_the_cutoff() {
    let (cluster, (sender, results)) = (&mut Cluster::start(1), mpsc::channel());
    let expiry = Change::Expire { horizon: Horizon { time_ms: 9, clock_ms: 9 }, keys: Vec::new() };
    cluster.run_operation(StoreOperation::Write(expiry)).unwrap();
    let read = StoreOperation::Read(vec![create_key(5)]);
    cluster.coordinator.submit_store_operation(read, move |result| sender.send(result).unwrap());
    cluster.run_for(Duration::from_millis(1));
    let confirmed = Checkpoint { branch: 1, ..Checkpoint::default() };
    cluster.send_peer_request(Advance {
        store_name: "default".into(),
        confirmed,
        ..Advance::default()
    });
    cluster.run_for(Duration::from_secs(3));
    assert!(results.try_recv().unwrap().is_err());
}

/// Three of the backup's four witnesses share only one with a quorum of the six, and that one is stale.
#[test]
fn recovery_of_a_backup_with_fewer_witnesses_asks_the_added_ones() {
    let cluster = &mut Cluster::start(1);
    let backup = cluster.store.restore_backup(1);
    cluster.configure_witnesses(&[1, 2, 3, 4, 5, 6]);
    cluster.run_for(Duration::from_millis(20));
    cluster.silent_indexes = [1, 2].into();
    cluster.insert_value(&create_key(5), "first").unwrap();
    cluster.replace_witness(3, [3; _]);
    (cluster.store, cluster.silent_indexes) = (backup, [4].into());
    recover_store(cluster, RecoveryOptions::default());
    assert_ne!(cluster.insert_value(&create_key(5), "second"), Ok("second".into()));
}

/// Replaces all four witnesses, and records an ID that only their successors see.
fn record_id_at_successors(cluster: &mut Cluster) {
    cluster.configure_witnesses(&[5, 6, 7, 8]);
    cluster.run_for(Duration::from_millis(20));
    cluster.insert_value(&create_key(5), "first").unwrap();
}

#[test]
fn recovery_through_retired_witnesses_is_refused() {
    let cluster = &mut Cluster::start(1);
    let backup = cluster.store.restore_backup(1);
    // Of the three that answer the recovery, one misses the change and one is stale.
    cluster.silent_indexes = [1].into();
    record_id_at_successors(cluster);
    cluster.replace_witness(2, [2; _]);
    cluster.silent_indexes = [4].into();
    for store in [MemoryStore::new(1), backup] {
        cluster.store = store;
        cluster.configure_witnesses(&[1, 2, 3, 4]);
        cluster.restart_coordinator();
        let cause =
            cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).unwrap_err();
        assert!(cause.contains("a later list"), "{cause}");
        assert!(cluster.insert_value(&create_key(5), "second").is_err());
    }
    cluster.configure_witnesses(&[5, 6, 7, 8]);
    recover_store(
        cluster,
        RecoveryOptions { replaces_witnesses: true, ..RecoveryOptions::default() },
    );
    assert_eq!(cluster.read_value(&create_key(5)), Ok(Some(EXPIRED_VALUE.into())));
}

#[test]
fn recovery_does_not_finish_if_the_list_changes_after_its_start() {
    let cluster = &mut Cluster::start(1);
    let backup = cluster.store.restore_backup(1);
    let original = std::mem::replace(&mut cluster.store, backup);
    cluster.restart_coordinator();
    cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).unwrap();
    cluster.silent_indexes = [1, 2, 3, 4].into();
    cluster.run_for(Duration::from_millis(20));
    let recovering = std::mem::replace(&mut cluster.store, original);
    cluster.silent_indexes.clear();
    cluster.restart_coordinator();
    record_id_at_successors(cluster);
    cluster.store = recovering;
    cluster.restart_coordinator();
    cluster.configure_witnesses(&[1, 2, 3, 4]);
    assert!(cluster.insert_value(&create_key(5), "second").is_err());
    cluster.restart_coordinator();
    assert!(cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).is_err());
}

#[test]
fn recovery_does_not_commit_on_a_copy_that_lacks_what_it_has_read() {
    let cluster = &mut Cluster::start(1);
    let standby = cluster.store.clone();
    cluster.insert_value(&create_key(5), "lost").unwrap();
    cluster.coordinator.begin_store_recovery(RecoveryOptions::default()).unwrap();
    cluster.store = standby;
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.is_refused());
}

/// Nothing connects the two halves. See `journal/store-witnesses.md`.
#[test]
#[should_panic(expected = "a second value")]
fn unreachable_replaced_witnesses_refuse_the_original() {
    let (cluster, key) = (&mut Cluster::start(1), create_key(5));
    let original = cluster.store.clone();
    cluster.silent_indexes = [1, 2, 3, 4].into();
    cluster.configure_witnesses(&[5, 6, 7, 8]);
    recover_store(
        cluster,
        RecoveryOptions { replaces_witnesses: true, ..RecoveryOptions::default() },
    );
    cluster.insert_value(&key, "first").unwrap();
    cluster.store = original;
    cluster.configure_witnesses(&[1, 2, 3, 4]);
    cluster.silent_indexes = [5, 6, 7, 8].into();
    cluster.restart_coordinator();
    assert!(cluster.insert_value(&key, "second").is_err(), "a second value");
}
