//! A coordinator whose local store still has records that retention has deleted.

use bytes::Bytes;
use nestsig_coordinator::StoreOperation;
use nestsig_musig::KeySelector;
use nestsig_records::call::{Answer, Call, ErrorCode, Reservation, SignCall};
use nestsig_records::records::{
    ReservationRecord, SessionOutcome, SessionRecord, StoredRecord, encode_key, encode_record,
};
use nestsig_store::{Change, Horizon};

use crate::cluster::Cluster;

const ID: &str = "00000000-0001-7000-8000-000000000000";

/// Runs `call`. A local read returns `stale_record`, and any other operation finds the ID expired.
fn run_call<R: StoredRecord>(call: Call, stale_record: &R) -> Result<Answer, ErrorCode> {
    let (mut cluster, key) = (Cluster::start(1), encode_key::<R>(ID));
    cluster.insert_value(&key, encode_record(stale_record)).unwrap();
    cluster.stale_store = Some(cluster.store.clone());
    let change = Change::Expire { horizon: Horizon { time_ms: 2, clock_ms: 2 }, keys: vec![key] };
    cluster.run_operation(StoreOperation::Write(change)).unwrap();
    cluster.run_call(call)
}

#[test]
fn deleted_reservation_answers_expired() {
    let record = ReservationRecord {
        tree: "tree".into(),
        tree_key: [2; 33],
        owner: "client".into(),
        channel: 7,
        attempt_id: [1; 16],
        reservation: Reservation { funding_key: [2; 33], public_nonce: [2; 66] },
        parts: Vec::new(),
    };
    let call = Call::ReserveNonce { nonce_id: ID.into(), tree: "tree".into(), channel: 7 };
    assert_eq!(run_call(call, &record), Err(ErrorCode::Expired));
}

#[test]
fn deleted_session_answers_expired() {
    let call = Call::Sign(SignCall {
        session_id: ID.into(),
        tree: "tree".into(),
        selector: KeySelector::default(),
        message: Bytes::new(),
        policy_data: Bytes::new(),
        expected_public_key: None,
        nonce_id: None,
        counterparty_partial_signature: None,
    });
    for outcome in [
        SessionOutcome::Signed([1; 64]),
        SessionOutcome::Failed(Vec::new()),
        SessionOutcome::Erased,
    ] {
        let record = SessionRecord {
            request_digest: [1; 32],
            tree: "tree".into(),
            owner: "client".into(),
            public_key: [1; 32],
            outcome,
            details: None,
        };
        let result = run_call(call.clone(), &record);
        assert_eq!(result, Err(ErrorCode::Expired), "{:?}", record.outcome);
    }
}

#[test]
fn coordinator_is_not_ready_while_its_store_fails_the_checks() {
    let cluster = &mut Cluster::start(1);
    cluster.is_failing = |_| true;
    cluster.run_for(std::time::Duration::from_millis(2600));
    assert!(!cluster.coordinator.is_store_witnessed());
    cluster.is_failing = |_| false;
    cluster.run_for(std::time::Duration::from_millis(100));
    assert!(cluster.coordinator.is_store_witnessed());
}
