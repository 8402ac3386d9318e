//! A coordinator whose local store still has records that retention has deleted.

#![allow(clippy::unwrap_used, reason = "test support")]

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_coordinator::{
    Coordinator, CoordinatorConfig, EXPIRED_VALUE, HedgingPolicy, StoreEffect, StoreOperation,
    TreeConfig,
};
use nestsig_musig::{KeySelector, SecretKey};
use nestsig_node::{ChildConfig, DEFAULT_HEARTBEAT_TIMEOUT};
use nestsig_records::call::{
    Answer, Call, Caller, DEFAULT_TIMEOUT, ErrorCode, Request, Reservation, SignCall,
};
use nestsig_records::records::{ReservationRecord, SessionOutcome, SessionRecord, encode_record};
use nestsig_wire::machine::{Action, StateMachine};
use nestsig_wire::report::AuditSecretKey;

fn create_coordinator() -> Coordinator {
    let children = [1, 2].map(|index| ChildConfig {
        name: format!("signer-{index}"),
        key: SecretKey::from_bytes(&[index; 32]).unwrap().public_key(),
        addresses: vec![format!("signer-{index}:1")],
        heartbeat_timeout: DEFAULT_HEARTBEAT_TIMEOUT,
    });
    let names = children.iter().map(|child| child.name.clone()).collect();
    let config = CoordinatorConfig {
        children: children.into(),
        trees: vec![TreeConfig { name: "tree".into(), children: names }],
        audit_key: AuditSecretKey::from_bytes(&[3; 32]),
        hedging: HedgingPolicy::Off,
        max_batch_delay: Duration::ZERO,
    };
    Coordinator::new(config, [4; 32]).unwrap()
}

/// Runs `call`. A local read returns `stale_value`, and any other operation finds the ID expired.
fn run_call(call: Call, stale_value: &Bytes) -> Result<Answer, ErrorCode> {
    let (mut coordinator, mut now) = (create_coordinator(), Instant::now());
    let (sender, answers) = mpsc::channel();
    let request = Request {
        call,
        caller: Arc::new(Caller { name: "client".into(), ..Caller::default() }),
        connection_id: 0,
        log_result: None,
        timeout: DEFAULT_TIMEOUT,
        respond: Box::new(move |result, _| sender.send(result).unwrap()),
    };
    coordinator.submit(now, request);
    loop {
        let mut actions = Vec::new();
        coordinator.advance(now, &mut actions);
        for action in actions {
            let update = match action {
                Action::RunJob(job) => job(now),
                Action::Effect(StoreEffect { operation, complete }) => {
                    let value = match operation {
                        StoreOperation::Get { is_linearizable: false, .. } => stale_value.clone(),
                        _ => EXPIRED_VALUE.into(),
                    };
                    complete(Ok(vec![Some(value)]))
                }
                _ => continue,
            };
            update(&mut coordinator, now);
        }
        if let Ok(result) = answers.try_recv() {
            return result.map_err(|error| error.code);
        }
        now += Duration::from_millis(1);
    }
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
    let call = Call::ReserveNonce { nonce_id: "id".into(), tree: "tree".into(), channel: 7 };
    assert_eq!(run_call(call, &encode_record(&record)), Err(ErrorCode::Expired));
}

#[test]
fn deleted_session_answers_expired() {
    let call = Call::Sign(SignCall {
        session_id: "id".into(),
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
        };
        let result = run_call(call.clone(), &encode_record(&record));
        assert_eq!(result, Err(ErrorCode::Expired), "{:?}", record.outcome);
    }
}
