//! Recorded outcomes across faults of the coordinator and its store.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, ErrorCode};
use nestsig_sim::{COORDINATOR, Fault, StoreFault};

use crate::support::*;

#[test]
fn session_is_repeatable_after_the_root_crashes_halfway() {
    let simulation = &mut start_simulation(create_spec());
    let call = simulation.create_sign_call("custody");
    simulation.inject_fault("desk", 0, Fault::Pause);
    simulation.submit_to_replica(0, Call::Sign(call.clone()));
    simulation.run_for(Duration::from_millis(10));
    let signature_counts = ["ops-1", "desk-1"]
        .map(|name| simulation.read_metric(name, "signer_partial_signatures_total"));
    assert_eq!(signature_counts, [1, 0]);

    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.clear_faults("desk", 0);
    simulation.clear_faults(COORDINATOR, 0);
    let lookup = Call::GetSession { session_id: call.session_id.clone() };
    assert_eq!(simulation.execute_call(lookup.clone()).unwrap_err().code, ErrorCode::NotFound);
    let answer = simulation.execute_call(Call::Sign(call)).unwrap();
    assert_eq!(simulation.execute_call(lookup), Ok(answer));
    simulation.check_quiescence();
}

#[test]
fn failed_write_yields_an_unknown_outcome_that_a_repeat_resolves() {
    let simulation = &mut start_simulation(create_spec());
    for fault in [StoreFault::FullDisk, StoreFault::FailedSyncs, StoreFault::LostAcknowledgements] {
        let call = Call::Sign(simulation.create_sign_call("custody"));
        simulation.set_store_fault(Some(fault));
        assert_eq!(
            simulation.execute_call(call.clone()).unwrap_err().code,
            ErrorCode::OutcomeUnknown
        );
        simulation.set_store_fault(None);
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn no_session_fails_during_leader_changes() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    for _ in 0..3 {
        let first_index = run_sessions(simulation, "small", 1000, 20).start;
        simulation.set_store_fault(Some(StoreFault::LeaderChange));
        let calls = first_index..run_sessions(simulation, "small", 100, 1000).end;
        simulation.check_success(calls);
    }
}

#[test]
fn coordinator_with_a_stale_replica_does_not_return_an_erased_signature() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    for _ in 0..10 {
        let call = simulation.create_sign_call("small");
        simulation.execute_call(Call::Sign(call.clone())).unwrap();
        simulation.run_for(Duration::from_secs(1));
        let erasure = Call::EraseSession { session_id: call.session_id.clone() };
        assert_eq!(simulation.execute_call(erasure), Ok(Answer::Erased));
        assert_eq!(simulation.execute_call(Call::Sign(call)).unwrap_err().code, ErrorCode::Erased);
    }
}

#[test]
fn erasure_whose_read_outlasts_its_call_keeps_a_later_session() {
    let simulation = &mut start_simulation(create_spec());
    // The stalled read and the stalled insertion complete in a random order.
    for _ in 0..20 {
        let call = simulation.create_sign_call("small");
        let session_id = call.session_id.clone();
        simulation.set_store_fault(Some(StoreFault::Outage));
        let erasure = Call::EraseSession { session_id: session_id.clone() };
        assert_eq!(simulation.execute_call(erasure).unwrap_err().code, ErrorCode::OutcomeUnknown);
        let index = simulation.submit_to_replica(0, Call::Sign(call));
        simulation.run_for(Duration::from_millis(500));
        simulation.set_store_fault(None);
        let expected = simulation.wait_for_result(index).unwrap();
        simulation.run_for(Duration::from_secs(1));
        assert_eq!(simulation.execute_call(Call::GetSession { session_id }), Ok(expected));
    }
}

#[test]
fn interrupted_erasure_hides_the_result_from_lookups_and_repeats() {
    let simulation = &mut start_simulation(create_spec());
    for later_fault in [Some(StoreFault::FullDisk), None] {
        let call = simulation.create_counterparty_call("small", 1, None);
        let session_id = call.session_id.clone();
        simulation.set_store_fault(None);
        simulation.execute_call(Call::Sign(call.clone())).unwrap();
        simulation.set_store_fault(Some(StoreFault::LostAcknowledgements));
        let erasure = Call::EraseSession { session_id: session_id.clone() };
        assert_eq!(simulation.execute_call(erasure).unwrap_err().code, ErrorCode::OutcomeUnknown);
        simulation.set_store_fault(later_fault);
        for call in [Call::Sign(call), Call::GetSession { session_id }] {
            let code = simulation.execute_call(call).map_err(|error| error.code);
            assert_eq!(code, Err(ErrorCode::Erased));
        }
    }
}

#[test]
fn repeat_on_a_lagging_coordinator_finds_the_record_although_no_round_can_succeed() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    for index in 0..10 {
        let call = Call::ReserveNonce {
            nonce_id: format!("nonce-{index}"),
            tree: "small".into(),
            channel: 1,
        };
        let first = simulation.submit_to_replica(0, call.clone());
        let expected = simulation.wait_for_result(first).unwrap();
        simulation.inject_fault("compliance", 0, Fault::Crash);
        let repeat = simulation.submit_to_replica(1, call);
        assert_eq!(simulation.wait_for_result(repeat), Ok(expected));
        simulation.clear_faults("compliance", 0);
        simulation.run_for(Duration::from_secs(3));
    }
}
