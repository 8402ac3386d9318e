//! The acceptance of a loss.

use std::time::Duration;

use bytes::Bytes;
use nestsig_coordinator::{EXPIRED_VALUE, RecoveryOptions, StoreState};
use nestsig_records::call::{Call, ErrorCode};
use nestsig_records::records::{SessionOutcome, SessionRecord, encode_record};

use crate::cluster::{Cluster, create_key};

fn recover_store(cluster: &mut Cluster, options: RecoveryOptions) {
    cluster.restart_coordinator();
    cluster.coordinator.begin_store_recovery(options).unwrap();
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(cluster.get_state(), StoreState::Trusted);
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
    let record = SessionRecord {
        request_digest: [1; 32],
        tree: "tree".into(),
        owner: "client".into(),
        public_key: [1; 32],
        outcome: SessionOutcome::Signed([1; 64]),
    };
    cluster.insert_value(&key, encode_record(&record)).unwrap();
    let copy = cluster.store.clone();
    cluster.insert_value(&create_key(2), "lost").unwrap();
    cluster.store = copy;
    recover_store(cluster, RecoveryOptions::default());
    let lookup = Call::GetSession { session_id: str::from_utf8(&key[1..]).unwrap().into() };
    assert_eq!(cluster.run_call(lookup.clone()), Err(ErrorCode::OutcomeUnknown));
    let settings = cluster.coordinator.get_store_status().settings.unwrap();
    cluster.config.store.repeated_erasures = settings.closure.as_ref().map(|closure| closure.id);
    cluster.restart_coordinator();
    assert!(cluster.run_call(lookup).is_ok());
}
