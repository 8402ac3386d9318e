//! Runs of one session with a reserved nonce on several coordinators.

use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_records::call::{Call, ErrorCode, ReservationState};
use nestsig_records::records::{ConsumptionRecord, StoredRecord};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Simulation, StoreFault};

use crate::reservations::{
    CHANNEL, copy_request, create_reserved_session, execute_on_replica, query_state,
};
use crate::reserved_attempts::run_until_attempt;
use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(200);
const LONG_FAULT_DURATION: Duration = Duration::from_secs(16);

/// Starts a cluster in which `compliance` is a top-level child of `custody`, and `team-1` is distant.
fn start_cluster(coordinator_count: usize) -> Simulation {
    let topology =
        TOPOLOGY.replace(r#"custody = ["ops", "desk"]"#, r#"custody = ["compliance", "desk"]"#);
    let mut spec = ClusterSpec::new(&topology).with_replicas(COORDINATOR, coordinator_count);
    spec.link_delays.insert("team-1".into(), ROUND_TRIP);
    start_simulation(spec)
}

fn run_until_recorded<R: StoredRecord>(simulation: &mut Simulation, id: &str) {
    let is_recorded = (0..100_000).any(|_| {
        simulation.run_for(Duration::from_micros(10));
        simulation.has_record::<R>(id)
    });
    assert!(is_recorded);
}

/// Returns a session whose coordinator has crashed during its attempt, or after its claim if it `is_claimed`.
fn create_abandoned_session(simulation: &mut Simulation, is_claimed: bool) -> Call {
    let call = create_reserved_session(simulation, "n");
    run_until_attempt(simulation, &call);
    if is_claimed {
        run_until_recorded::<ConsumptionRecord>(simulation, "n");
    } else {
        simulation.run_for(ROUND_TRIP / 2);
    }
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(simulation.has_record::<ConsumptionRecord>("n"), is_claimed);
    assert_eq!(simulation.read_metric("team-1", "signer_partial_signatures_total"), 1);
    call
}

#[test]
fn verdict_beside_a_run_that_pauses_at_any_step_spends_no_reservation() {
    let simulation = &mut start_cluster(2);
    let mut outcomes = BTreeSet::new();
    for step in 0..80 {
        let nonce_id = format!("n{step}");
        let call = create_reserved_session(simulation, &nonce_id);
        run_until_attempt(simulation, &call);
        // The later half of the steps are around the claim and the outcome.
        simulation.run_for(ROUND_TRIP * (step / 40) + Duration::from_micros(400) * (step % 40));
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        // An attempt that was sent passes the signer before it is frozen.
        simulation.run_for(Duration::from_millis(20));
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        simulation.submit_to_replica(1, call.clone());
        simulation.run_for(2 * ROUND_TRIP);
        simulation.clear_faults("compliance", 0);
        simulation.run_for(Duration::from_millis(20));
        simulation.clear_faults(COORDINATOR, 0);
        simulation.run_for(Duration::from_secs(3));
        let result = execute_on_replica(simulation, 1, &call);
        outcomes.insert(result.is_ok());
        if result.is_err() {
            assert_culprit(&result, ErrorCode::Failed, "compliance", "refused");
            assert_eq!(query_state(simulation, 0, &nonce_id), ReservationState::Live, "{step}");
            let call = copy_request(simulation, &call);
            simulation.execute_call(call).unwrap();
        }
    }
    assert_eq!(outcomes.len(), 2, "each run must win at some step");
    simulation.check_quiescence();
}

#[test]
fn failure_of_an_expired_attempt_is_not_recorded_over_its_repeat() {
    let simulation = &mut start_cluster(2);
    let call = create_reserved_session(simulation, "n");
    run_until_attempt(simulation, &call);
    simulation.run_for(ROUND_TRIP / 2);
    // The reply of `desk` never reaches the first coordinator.
    simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
    simulation.stall_link(COORDINATOR, 0, "desk");
    simulation.run_for(ROUND_TRIP);
    simulation.run_for(LONG_FAULT_DURATION);
    simulation.inject_fault("compliance", 0, Fault::SlowNetwork(ROUND_TRIP));
    simulation.submit_to_replica(1, call.clone());
    simulation.run_for(Duration::from_millis(10));
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_secs(2));
    simulation.clear_faults("compliance", 0);
    simulation.execute_call(call).unwrap();
    simulation.check_quiescence();
}

#[test]
fn repeat_of_an_abandoned_session_waits_for_no_timeout() {
    for (is_claimed, store_latency) in
        [(false, Duration::ZERO), (true, Duration::ZERO), (true, ROUND_TRIP)]
    {
        let simulation = &mut start_cluster(3);
        let call = create_abandoned_session(simulation, is_claimed);
        simulation.set_store_latency(store_latency);
        let index = simulation.submit_to_replica(2, call);
        simulation.wait_for_result(index).unwrap();
        assert!(simulation.get_call(index).latency < ROUND_TRIP * 3 / 2 + 6 * store_latency);
    }
}

#[test]
fn other_request_after_a_failed_session_loses_the_nonce() {
    for is_claimed in [false, true] {
        let simulation = &mut start_cluster(3);
        let call = create_abandoned_session(simulation, is_claimed);
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        execute_on_replica(simulation, 2, &call).expect_err("a signer is frozen");
        simulation.clear_faults("compliance", 0);
        let other = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("n")));
        let error = execute_on_replica(simulation, 1, &other).unwrap_err();
        assert_eq!(
            (error.code, error.culprits[0].reason.as_str()),
            (ErrorCode::NonceLost, "interrupted")
        );
        assert_eq!(query_state(simulation, 1, "n"), ReservationState::Lost);
        simulation.check_quiescence();
    }
}

#[test]
fn failed_session_leaves_its_nonce_to_the_same_request_under_one_new_id() {
    for is_claimed in [false, true] {
        let simulation = &mut start_cluster(3);
        let call = create_abandoned_session(simulation, is_claimed);
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        assert_culprit(
            &execute_on_replica(simulation, 2, &call),
            ErrorCode::Failed,
            "compliance",
            "refused",
        );
        simulation.clear_faults("compliance", 0);
        assert_eq!(query_state(simulation, 1, "n"), ReservationState::Live);

        let indexes = [0, 1, 2].map(|replica| {
            let copy = copy_request(simulation, &call);
            simulation.submit_to_replica(replica, copy)
        });
        let answers = count_answers(&simulation.wait_for_calls(indexes[0]..indexes[2] + 1));
        assert_eq!(answers, [("conflict".into(), 2), ("ok".into(), 1)].into());
        assert!(matches!(query_state(simulation, 1, "n"), ReservationState::Consumed(_)));
        assert_culprit(&simulation.execute_call(call), ErrorCode::Failed, "compliance", "refused");
        simulation.check_quiescence();
    }
}

#[test]
fn claim_without_a_session_record_is_consumed_only_once_it_cannot_become_void() {
    let simulation = &mut start_cluster(3);
    let call = create_abandoned_session(simulation, true);
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Live);

    simulation.inject_fault("compliance", 0, Fault::Crash);
    simulation.clear_faults("compliance", 0);
    simulation.run_for(Duration::from_secs(2));
    let state = query_state(simulation, 1, "n");
    assert!(matches!(state, ReservationState::Consumed(_)), "{state:?}");
    assert_eq!(simulation.execute_call(call).unwrap_err().code, ErrorCode::NonceLost);
    assert_eq!(query_state(simulation, 2, "n"), state);
    simulation.check_quiescence();
}

#[test]
fn release_ends_a_nonce_whose_claim_is_void() {
    let simulation = &mut start_cluster(3);
    let call = create_abandoned_session(simulation, true);
    simulation.inject_fault("compliance", 0, Fault::Freeze);
    simulation.execute_call(call.clone()).unwrap_err();
    simulation.clear_faults("compliance", 0);
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Released);
    let copy = copy_request(simulation, &call);
    assert_eq!(simulation.execute_call(copy).unwrap_err().code, ErrorCode::Conflict);
    simulation.check_quiescence();
}

#[test]
fn store_fault_during_a_claim_delays_no_repeat() {
    for fault in [StoreFault::LostAcknowledgements, StoreFault::Outage] {
        let simulation = &mut start_cluster(3);
        let call = create_reserved_session(simulation, "n");
        run_until_attempt(simulation, &call);
        simulation.run_for(ROUND_TRIP / 2);
        simulation.set_store_fault(Some(fault));
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        simulation.run_for(LONG_FAULT_DURATION);
        simulation.set_store_fault(None);
        simulation.run_for(Duration::from_secs(3));
        assert!(simulation.has_record::<ConsumptionRecord>("n"));
        simulation.clear_faults("compliance", 0);
        execute_on_replica(simulation, 0, &call).unwrap();
    }
}

#[test]
fn release_of_an_abandoned_session_frees_the_quota_and_makes_its_repeat_final() {
    for fault in [None, Some(Fault::Freeze), Some(Fault::Pause)] {
        for (coordinator_count, is_claimed) in [(1, false), (1, true), (3, false), (3, true)] {
            let simulation = &mut start_cluster(coordinator_count);
            let call = create_abandoned_session(simulation, is_claimed);
            fault.into_iter().for_each(|fault| simulation.inject_fault("compliance", 0, fault));
            simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
            simulation.run_for(Duration::from_secs(1));
            assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), 0);
            let result = simulation.execute_call(call);
            if is_claimed {
                assert_culprit(
                    &result,
                    ErrorCode::NonceLost,
                    &result.clone().unwrap_err().culprits[0].path[0],
                    "interrupted",
                );
                assert!(matches!(query_state(simulation, 0, "n"), ReservationState::Consumed(_)));
            } else {
                assert_eq!(result.unwrap_err().code, ErrorCode::Conflict);
                assert_eq!(query_state(simulation, 0, "n"), ReservationState::Released);
            }
            simulation.clear_faults("compliance", 0);
            simulation.check_quiescence();
        }
    }
}

#[test]
fn query_or_repeat_beside_a_run_loses_no_nonce_at_a_device() {
    let topology = TOPOLOGY.replace(r#"custody = ["ops", "#, r#"custody = ["compliance", "#);
    let mut spec = ClusterSpec::new(&topology).with_replicas(COORDINATOR, 2);
    spec.link_delays.insert("team-1".into(), ROUND_TRIP);
    spec.unannounced_nodes.insert("compliance".into());
    let simulation = &mut start_simulation(spec);
    simulation.run_for(Duration::from_secs(2));
    for step in 0..24 {
        let nonce_id = format!("n{step}");
        let call = create_reserved_session(simulation, &nonce_id);
        let index = run_until_attempt(simulation, &call);
        simulation.run_for(Duration::from_millis(5 + 10 * step));
        let repeat_index = simulation.submit_to_replica(1, call);
        assert_ne!(query_state(simulation, 1, &nonce_id), ReservationState::Lost);
        for index in [index, repeat_index] {
            simulation.wait_for_result(index).unwrap();
        }
    }
}

#[test]
fn every_repeat_names_a_dead_holder_after_a_crash_of_the_coordinator() {
    for (name, fault) in
        [("compliance", Fault::Crash), ("compliance", Fault::Pause), ("desk", Fault::Pause)]
    {
        for interval_ms in [0, 50, 200, 700, 1500] {
            let simulation = &mut start_cluster(2);
            let call = create_abandoned_session(simulation, false);
            simulation.inject_fault(name, 0, fault);
            let paths = Vec::from_iter((0..12).map(|_| {
                simulation.run_for(Duration::from_millis(interval_ms));
                let error = execute_on_replica(simulation, 1, &call).unwrap_err();
                error.culprits.first().map(|culprit| culprit.path.join("/"))
            }));
            let is_named = paths.iter().all(|path| path.as_deref() == Some(name));
            assert!(is_named, "{fault:?} of {name}, {interval_ms} ms between repeats: {paths:?}");
        }
    }
}
