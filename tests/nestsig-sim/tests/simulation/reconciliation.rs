//! Every ended or unrecorded reservation frees its quota, and no live one does.

use std::time::Duration;

use nestsig_coordinator::RECONCILIATION_INTERVAL;
use nestsig_records::call::{Call, ErrorCode, ReservationState};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Misbehavior, Simulation, StoreFault};

use crate::reservations::*;
use crate::support::*;

const NODES: [&str; 9] =
    ["ops", "ops-1", "ops-2", "desk", "desk-1", "region", "team", "team-1", "team-2"];
/// Exceeds the time in which a silent link closes, or a closed one opens and a pass follows.
const LINK_CHANGE_DURATION: Duration = Duration::from_secs(6);

fn count_reserved(simulation: &Simulation) -> [usize; 9] {
    NODES.map(|name| simulation.read_metric(name, "issued_nonces:reserved"))
}

fn release_nonce(simulation: &mut Simulation, replica: usize, nonce_id: &str) {
    let call = Call::ReleaseNonce { nonce_id: nonce_id.into() };
    execute_on_replica(simulation, replica, &call).expect("the release succeeds");
}

fn restart_process(simulation: &mut Simulation, name: &str) {
    simulation.inject_fault(name, 0, Fault::Crash);
    simulation.clear_faults(name, 0);
}

fn isolate_process(simulation: &mut Simulation, name: &str) {
    simulation.inject_fault(name, 0, Fault::Partition);
    simulation.run_for(LINK_CHANGE_DURATION);
}

fn reconnect_process(simulation: &mut Simulation, name: &str) {
    simulation.clear_faults(name, 0);
    simulation.run_for(LINK_CHANGE_DURATION);
}

/// Restarts the coordinator after `ops` has reserved `nonce_id`, and before that is recorded.
fn leave_unrecorded_attempt(simulation: &mut Simulation, nonce_id: &str) {
    simulation.inject_fault("desk-1", 0, Fault::Pause);
    simulation.submit_to_replica(0, create_reservation_call(nonce_id));
    simulation.run_for(Duration::from_millis(100));
    restart_process(simulation, COORDINATOR);
    simulation.clear_faults("desk-1", 0);
    simulation.run_for(Duration::from_secs(1));
}

fn create_replicated_spec() -> ClusterSpec {
    let spec = create_spec().with_replicas(COORDINATOR, 3);
    NODES.into_iter().fold(spec, |spec, name| spec.with_replicas(name, 2))
}

#[test]
fn release_during_an_outage_frees_the_quota_on_reconnection_whatever_has_restarted() {
    for spec in [create_spec(), create_replicated_spec()] {
        for holder in ["desk", "team", "team-1"] {
            let simulation = &mut start_simulation(spec.clone());
            simulation.run_for(Duration::from_secs(2));
            for nonce_id in ["released", "live"] {
                reserve_nonce(simulation, nonce_id);
            }
            isolate_process(simulation, holder);
            release_nonce(simulation, 0, "released");
            restart_process(simulation, COORDINATOR);
            simulation.run_for(LINK_CHANGE_DURATION);
            assert_eq!(simulation.read_metric(holder, "issued_nonces:reserved"), 2, "{holder}");
            reconnect_process(simulation, holder);
            assert_eq!(count_reserved(simulation), [1; _], "{holder}");
            assert_eq!(query_state(simulation, 0, "live"), ReservationState::Live);
        }
    }
}

#[test]
fn peer_frees_what_a_stopped_coordinator_has_released() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    reserve_nonce(simulation, "n");
    simulation.run_for(LINK_CHANGE_DURATION);
    simulation.inject_fault(COORDINATOR, 0, Fault::Dishonest(Misbehavior::WithheldReleases));
    release_nonce(simulation, 0, "n");
    simulation.run_for(LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation), [1; _]);
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.run_for(LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation), [0; _]);
}

#[test]
fn unrecorded_attempt_is_freed_once_another_is_recorded() {
    let simulation = &mut start_simulation(create_spec());
    leave_unrecorded_attempt(simulation, "n");
    let session = create_reserved_session(simulation, "n");
    assert_eq!(count_reserved(simulation)[0], 2);
    restart_process(simulation, COORDINATOR);
    simulation.run_for(LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation), [1; _]);
    simulation.execute_call(session).unwrap();
    simulation.check_quiescence();
}

#[test]
fn unrecorded_attempt_of_a_signed_id_is_freed_at_a_replica_that_was_unreachable() {
    let simulation = &mut start_simulation(create_spec().with_replicas("ops", 2));
    leave_unrecorded_attempt(simulation, "n");
    isolate_process(simulation, "ops");
    let session = create_reserved_session(simulation, "n");
    simulation.execute_call(session).unwrap();
    restart_process(simulation, COORDINATOR);
    simulation.run_for(LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation)[0], 1);
    reconnect_process(simulation, "ops");
    assert_eq!(count_reserved(simulation), [0; _]);
}

#[test]
fn abandoned_id_is_closed_and_freed_only_after_the_grace_period() {
    let simulation = &mut start_simulation(create_spec());
    for nonce_id in ["abandoned", "repeated"] {
        leave_unrecorded_attempt(simulation, nonce_id);
    }
    // The client cannot repeat its call during an outage, so that time does not count.
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.run_for(2 * RECONCILIATION_INTERVAL);
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(RECONCILIATION_INTERVAL - LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation)[0], 2);
    reserve_nonce(simulation, "repeated");
    simulation.run_for(2 * LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation), [1; _]);
    assert_eq!(query_state(simulation, 0, "repeated"), ReservationState::Live);
    let error = simulation.execute_call(create_reservation_call("abandoned")).unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict);
}

#[test]
fn reservation_that_a_paused_coordinator_records_late_is_live_or_refused() {
    for (pause, expected) in [
        (RECONCILIATION_INTERVAL / 2, None),
        (3 * RECONCILIATION_INTERVAL, Some(ErrorCode::Conflict)),
    ] {
        let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 2));
        simulation.run_for(Duration::from_secs(2));
        // The coordinator keeps repeating the insertion that this fails.
        simulation.set_store_fault(Some(StoreFault::FullDisk));
        execute_on_replica(simulation, 0, &create_reservation_call("n")).unwrap_err();
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        simulation.run_for(Duration::from_secs(1));
        simulation.set_store_fault(None);
        simulation.run_for(pause);
        reconnect_process(simulation, COORDINATOR);
        let result = execute_on_replica(simulation, 1, &create_reservation_call("n"));
        assert_eq!(result.err().map(|error| error.code), expected);
        assert_eq!(count_reserved(simulation), [usize::from(expected.is_none()); _]);
        if expected.is_none() {
            assert_eq!(query_state(simulation, 1, "n"), ReservationState::Live);
        }
    }
}

#[test]
fn pass_cancels_nothing_until_the_store_has_closed_the_id() {
    for fault in [StoreFault::FullDisk, StoreFault::Outage] {
        let simulation = &mut start_simulation(create_spec());
        leave_unrecorded_attempt(simulation, "n");
        simulation.set_store_fault(Some(fault));
        simulation.run_for(RECONCILIATION_INTERVAL + LINK_CHANGE_DURATION);
        assert_eq!(count_reserved(simulation)[0], 1, "{fault:?}");
        simulation.set_store_fault(None);
        simulation.run_for(LINK_CHANGE_DURATION);
        assert_eq!(count_reserved(simulation), [0; _], "{fault:?}");
    }
}

#[test]
fn pass_covers_several_pages_while_another_child_is_silent() {
    const RESERVATION_COUNT: usize = 1300;
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 2 * RESERVATION_COUNT;
    let simulation = &mut start_simulation(spec);
    let nonce_ids = Vec::from_iter((0..RESERVATION_COUNT).map(|index| format!("n{index}")));
    let execute_calls = |simulation: &mut Simulation, calls: Vec<Call>| {
        for batch in calls.chunks(100) {
            let submit_call = |call: &Call| simulation.submit_to_replica(0, call.clone());
            for index in Vec::from_iter(batch.iter().map(submit_call)) {
                simulation.wait_for_result(index).unwrap();
            }
        }
    };
    execute_calls(simulation, nonce_ids.iter().map(|id| create_reservation_call(id)).collect());
    isolate_process(simulation, "team-1");
    let released_ids = nonce_ids.iter().step_by(2).cloned();
    execute_calls(
        simulation,
        released_ids.map(|nonce_id| Call::ReleaseNonce { nonce_id }).collect(),
    );
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), RESERVATION_COUNT);
    simulation.inject_fault("ops-1", 0, Fault::Pause);
    reconnect_process(simulation, "team-1");
    assert_eq!(count_reserved(simulation), [RESERVATION_COUNT / 2; _]);
}

/// `region` reports only the first failure before the pass, so `desk` does not learn of the second.
#[test]
fn pass_repeats_a_cancellation_that_a_second_link_failure_has_just_lost() {
    let simulation = &mut start_simulation(create_spec());
    simulation.run_for(Duration::from_secs(2));
    reserve_nonce(simulation, "released");
    restart_process(simulation, "team");
    simulation.run_for(Duration::from_millis(120));
    simulation.inject_fault("team", 0, Fault::Crash);
    simulation.run_for(Duration::from_millis(1));
    release_nonce(simulation, 0, "released");
    simulation.run_for(Duration::from_millis(10));
    simulation.clear_faults("team", 0);
    simulation.run_for(LINK_CHANGE_DURATION);
    assert_eq!(count_reserved(simulation), [0; _]);
}
