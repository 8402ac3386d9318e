//! Runs of one session with a reserved nonce on several coordinators.

use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_records::call::{Call, ErrorCode, ReservationState, SignCall};
use nestsig_records::decision::DecisionRecord;
use nestsig_records::records::{ConsumptionRecord, StoredRecord};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Simulation, StoreFault};

use crate::claims::{run_until_checked, run_until_next_attempt};
use crate::reservations::{CHANNEL, create_reserved_session, execute_on_replica, query_state};
use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(200);
/// The shortest timeout of an attempt.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);

/// Starts a cluster in which `compliance` is a top-level child of `custody`, and `team-1` is distant.
fn start_cluster(coordinator_count: usize) -> Simulation {
    let topology =
        TOPOLOGY.replace(r#"custody = ["ops", "desk"]"#, r#"custody = ["compliance", "desk"]"#);
    let mut spec = ClusterSpec::new(&topology).with_replicas(COORDINATOR, coordinator_count);
    spec.link_delays.insert("team-1".into(), ROUND_TRIP);
    start_simulation(spec)
}

/// Submits `call` to the first of several coordinators, and runs until the decision to claim is durable.
pub(crate) fn run_until_decided(simulation: &mut Simulation, call: &Call) -> usize {
    let Call::Sign(SignCall { session_id, .. }) = call else { panic!("expected a session") };
    let index = run_until_checked(simulation, call);
    run_until_recorded::<DecisionRecord>(simulation, session_id);
    index
}

fn run_until_recorded<R: StoredRecord>(simulation: &mut Simulation, id: &str) {
    let is_recorded = (0..10_000).any(|_| {
        simulation.run_for(Duration::from_micros(10));
        simulation.has_record::<R>(id)
    });
    assert!(is_recorded);
}

/// Returns a session whose coordinator has crashed after its claim, and after its attempt if `is_sent`.
fn create_abandoned_session(simulation: &mut Simulation, is_sent: bool) -> Call {
    let call = create_reserved_session(simulation, "n");
    run_until_checked(simulation, &call);
    run_until_recorded::<ConsumptionRecord>(simulation, "n");
    simulation.run_for(if is_sent { ROUND_TRIP / 2 } else { Duration::ZERO });
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), usize::from(!is_sent));
    call
}

#[test]
fn verdict_beside_a_run_that_pauses_at_any_step_spends_no_reservation() {
    let simulation = &mut start_cluster(2);
    let mut outcomes = BTreeSet::new();
    for step in 0..40 {
        let nonce_id = format!("n{step}");
        let call = create_reserved_session(simulation, &nonce_id);
        run_until_checked(simulation, &call);
        simulation.run_for(Duration::from_micros(200 * step));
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
            let call = simulation.create_counterparty_call("custody", CHANNEL, Some(&nonce_id));
            simulation.execute_call(Call::Sign(call)).unwrap();
        }
    }
    assert_eq!(outcomes.len(), 2, "each run must win at some step");
    simulation.check_quiescence();
}

#[test]
fn failure_of_an_expired_attempt_is_not_recorded_over_its_takeover() {
    let simulation = &mut start_cluster(2);
    let call = create_reserved_session(simulation, "n");
    run_until_checked(simulation, &call);
    simulation.run_for(ROUND_TRIP / 2);
    // The reply of `desk` never reaches the first coordinator.
    simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
    simulation.stall_link(COORDINATOR, 0, "desk");
    simulation.run_for(ROUND_TRIP);
    let attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
    simulation.submit_to_replica(1, call.clone());
    simulation.run_for(ATTEMPT_TIMEOUT);
    simulation.inject_fault("compliance", 0, Fault::SlowNetwork(ROUND_TRIP));
    run_until_next_attempt(simulation, attempt_count);
    simulation.run_for(Duration::from_millis(10));
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_secs(2));
    simulation.clear_faults("compliance", 0);
    simulation.execute_call(call).unwrap();
    simulation.check_quiescence();
}

#[test]
fn repeats_wait_only_once_for_an_abandoned_claim() {
    for is_sent in [false, true] {
        let simulation = &mut start_cluster(3);
        let call = create_abandoned_session(simulation, is_sent);
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        simulation.submit_to_replica(2, call.clone());
        simulation.run_for(2 * ATTEMPT_TIMEOUT);
        let result = execute_on_replica(simulation, 2, &call);
        assert_culprit(&result, ErrorCode::OutcomeUnknown, "compliance", "refused");
        simulation.clear_faults("compliance", 0);
        execute_on_replica(simulation, 2, &call).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn slow_reads_do_not_prolong_the_wait_for_an_abandoned_claim() {
    let simulation = &mut start_cluster(3);
    let call = create_abandoned_session(simulation, true);
    simulation.set_store_latency(ROUND_TRIP);
    let index = simulation.submit_call(call, 2 * ATTEMPT_TIMEOUT).unwrap();
    simulation.wait_for_result(index).unwrap();
}

#[test]
fn coordinator_does_not_wait_for_a_claim_that_it_has_abandoned() {
    for fault in [StoreFault::LostAcknowledgements, StoreFault::Outage] {
        let simulation = &mut start_cluster(3);
        let call = create_reserved_session(simulation, "n");
        run_until_decided(simulation, &call);
        simulation.set_store_fault(Some(fault));
        simulation.inject_fault("compliance", 0, Fault::Freeze);
        simulation.run_for(2 * ATTEMPT_TIMEOUT);
        simulation.set_store_fault(None);
        simulation.run_for(Duration::from_secs(3));
        assert!(simulation.has_record::<ConsumptionRecord>("n"));
        simulation.clear_faults("compliance", 0);
        execute_on_replica(simulation, 0, &call).unwrap();
    }
}

#[test]
fn blocked_takeover_of_a_released_nonce_fails_and_frees_the_quota() {
    for (fault, reason) in [(Fault::Freeze, "refused"), (Fault::Pause, "timeout")] {
        for (coordinator_count, is_sent) in [(1, false), (1, true), (3, false), (3, true)] {
            let simulation = &mut start_cluster(coordinator_count);
            let call = create_abandoned_session(simulation, is_sent);
            simulation.inject_fault("compliance", 0, fault);
            simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
            simulation.submit_to_replica(0, call.clone());
            simulation.run_for(2 * ATTEMPT_TIMEOUT);
            assert_culprit(&simulation.execute_call(call), ErrorCode::Failed, "compliance", reason);
            assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), 0);
            assert!(matches!(query_state(simulation, 0, "n"), ReservationState::Consumed(_)));
            simulation.clear_faults("compliance", 0);
            simulation.check_quiescence();
        }
    }
}

#[test]
fn takeover_of_a_released_nonce_signs_if_its_holders_can() {
    for is_sent in [false, true] {
        let simulation = &mut start_cluster(1);
        let call = create_abandoned_session(simulation, is_sent);
        simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
        simulation.run_for(ATTEMPT_TIMEOUT);
        simulation.execute_call(call).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn every_repeat_names_a_dead_holder_during_a_takeover() {
    for (name, fault) in
        [("compliance", Fault::Crash), ("compliance", Fault::Pause), ("desk", Fault::Pause)]
    {
        for interval_ms in [0, 50, 200, 700, 1500] {
            let simulation = &mut start_cluster(2);
            let call = create_abandoned_session(simulation, true);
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
