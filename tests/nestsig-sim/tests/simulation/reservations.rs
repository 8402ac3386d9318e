//! Sessions with a counterparty, and the life cycle of reserved nonces.

use std::time::Duration;

use nestsig_records::call::{
    Answer, Call, CallError, ErrorCode, MIN_TIMEOUT, Reservation, ReservationState, SessionResult,
    SignCall,
};
use nestsig_sim::{COORDINATOR, Fault, Simulation, StoreFault};

use crate::support::*;

pub(crate) const CHANNEL: u32 = 7;

pub(crate) fn create_reservation_call(nonce_id: &str) -> Call {
    Call::ReserveNonce { nonce_id: nonce_id.into(), tree: "custody".into(), channel: CHANNEL }
}

pub(crate) fn reserve_nonce(simulation: &mut Simulation, nonce_id: &str) -> Reservation {
    match simulation.execute_call(create_reservation_call(nonce_id)) {
        Ok(Answer::Reservation(reservation)) => reservation,
        result => panic!("expected a reservation, got {result:?}"),
    }
}

/// Reserves `nonce_id`, and returns a session that uses it.
pub(crate) fn create_reserved_session(simulation: &mut Simulation, nonce_id: &str) -> Call {
    reserve_nonce(simulation, nonce_id);
    Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some(nonce_id)))
}

pub(crate) fn execute_on_replica(
    simulation: &mut Simulation,
    replica: usize,
    call: &Call,
) -> Result<Answer, CallError> {
    let index = simulation.submit_to_replica(replica, call.clone());
    simulation.wait_for_result(index)
}

/// Returns the request of `call` under a new session ID.
pub(crate) fn copy_request(simulation: &mut Simulation, call: &Call) -> Call {
    let Call::Sign(call) = call else { panic!("expected a session") };
    let session_id = simulation.create_sign_call("custody").session_id;
    Call::Sign(SignCall { session_id, ..call.clone() })
}

/// Queries `nonce_id` on the coordinator with the index `replica`.
pub(crate) fn query_state(
    simulation: &mut Simulation,
    replica: usize,
    nonce_id: &str,
) -> ReservationState {
    match execute_on_replica(simulation, replica, &Call::GetNonce { nonce_id: nonce_id.into() }) {
        Ok(Answer::ReservationState(_, state, _)) => state,
        result => panic!("expected a reservation's state, got {result:?}"),
    }
}

#[test]
fn release_of_an_unknown_id_is_ordered_with_its_reservation() {
    let spec = create_spec().with_replicas(COORDINATOR, 2).with_replicas("desk", 2);
    let simulation = &mut start_simulation(spec);
    let mut outcomes = Vec::new();
    for delay_ms in 0..40 {
        let nonce_id = format!("n{delay_ms}");
        let index = simulation.submit_to_replica(0, create_reservation_call(&nonce_id));
        simulation.run_for(Duration::from_millis(delay_ms));
        let release =
            execute_on_replica(simulation, 1, &Call::ReleaseNonce { nonce_id: nonce_id.clone() });
        let racing = simulation.wait_for_result(index);
        assert_eq!(simulation.execute_call(create_reservation_call(&nonce_id)), racing);
        outcomes
            .push([release, racing].map(|result| result.err().map(|error| error.code.as_str())));
    }
    outcomes.sort();
    outcomes.dedup();
    assert_eq!(outcomes, [[None, None], [Some("not_found"), Some("conflict")]]);
    simulation.check_quiescence();
}

#[test]
fn release_that_the_store_does_not_record_cancels_nothing() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("desk-1", 0, Fault::Pause);
    let index = simulation.submit_to_replica(0, create_reservation_call("n"));
    simulation.run_for(MIN_TIMEOUT);
    simulation.set_store_fault(Some(StoreFault::FullDisk));
    let release = simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() });
    assert_eq!(release.unwrap_err().code, ErrorCode::OutcomeUnknown);
    simulation.set_store_fault(None);
    simulation.run_for(MIN_TIMEOUT);
    simulation.clear_faults("desk-1", 0);
    simulation.wait_for_result(index).unwrap();
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
}

#[test]
fn reservation_is_usable_once_right_after_the_coordinator_restarts() {
    let simulation = &mut start_simulation(create_spec());
    let reservation = reserve_nonce(simulation, "n");
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.clear_faults(COORDINATOR, 0);
    let [first, second] =
        [(); 2].map(|()| simulation.create_counterparty_call("custody", CHANNEL, Some("n")));
    let first = simulation.add_counterparty_signature(&first, &reservation.public_nonce);
    let answer = simulation.execute_call(Call::Sign(first));
    assert!(
        matches!(answer, Ok(Answer::Session(SessionResult { signature: Some(_), .. }))),
        "{answer:?}"
    );
    assert_eq!(simulation.execute_call(Call::Sign(second)).unwrap_err().code, ErrorCode::Conflict);
    simulation.check_quiescence();
}

#[test]
fn call_that_a_store_outage_leaves_no_time_keeps_its_reserved_nonce() {
    // The outage holds either the lookup or the claim.
    for lead_time in [Duration::ZERO, MIN_TIMEOUT] {
        let simulation = &mut start_simulation(create_spec());
        let call = create_reserved_session(simulation, "n");
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault(COORDINATOR, 0, Fault::SlowNetwork(2 * MIN_TIMEOUT));
        let index = simulation.submit_to_replica(0, call.clone());
        simulation.run_for(lead_time);
        simulation.set_store_fault(Some(StoreFault::Outage));
        let error = simulation.wait_for_result(index).unwrap_err();
        assert_eq!((error.code, error.culprits), (ErrorCode::OutcomeUnknown, Vec::new()));
        simulation.set_store_fault(None);
        simulation.clear_faults(COORDINATOR, 0);
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn coordinator_without_a_link_claims_no_nonce_that_a_peer_can_use() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    reserve_nonce(simulation, "n");
    simulation.cut_link(COORDINATOR, 0, "desk");
    simulation.run_for(Duration::from_secs(5));
    let call = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("n")));
    let index = simulation.submit_to_replica(0, call.clone());
    assert_culprit(&simulation.wait_for_result(index), ErrorCode::OutcomeUnknown, "desk", "late");
    let index = simulation.submit_to_replica(1, call);
    simulation.wait_for_result(index).unwrap();
}

#[test]
fn nonce_that_a_crashed_coordinator_has_spent_at_a_child_without_binding_is_lost() {
    let topology = TOPOLOGY.replace(r#"custody = ["ops", "#, r#"custody = ["compliance", "#);
    let mut spec = nestsig_sim::ClusterSpec::new(&topology);
    spec.unannounced_nodes.insert("compliance".into());
    let simulation = &mut start_simulation(spec);
    reserve_nonce(simulation, "n");
    simulation.inject_fault("desk-1", 0, Fault::SerialSigning(Duration::from_secs(1)));
    let call = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("n")));
    simulation.submit_to_replica(0, call.clone());
    simulation.run_for(MIN_TIMEOUT);
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.inject_fault("desk", 0, Fault::SlowJobs(MIN_TIMEOUT));
    simulation.clear_faults(COORDINATOR, 0);
    assert_culprit(
        &simulation.execute_call(call),
        ErrorCode::NonceLost,
        "compliance",
        "nonce_lost",
    );
}

#[test]
fn reserved_session_survives_a_link_reset_at_any_level() {
    let simulation = &mut start_simulation(create_spec());
    for name in ["desk", "region", "team", "team-1"] {
        reserve_nonce(simulation, name);
        simulation.inject_fault(name, 0, Fault::LinkReset);
        let call = simulation.create_counterparty_call("custody", CHANNEL, Some(name));
        simulation.execute_call(Call::Sign(call)).unwrap();
    }
}

#[test]
fn concurrent_repeats_on_two_coordinators_share_one_reserved_nonce() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 2));
    for nonce_id in (0..40).map(|index| format!("n{index}")) {
        reserve_nonce(simulation, &nonce_id);
        let call =
            Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some(&nonce_id)));
        let indexes = [0, 1].map(|replica| simulation.submit_to_replica(replica, call.clone()));
        let [first, second] = indexes.map(|index| simulation.wait_for_result(index).unwrap());
        assert_eq!(first, second);
    }
}

#[test]
fn restart_loses_reservations_visibly_and_leaves_no_orphans() {
    for (name, path) in [("team-1", LEAF_PATH), ("desk-1", "desk/desk-1")] {
        let simulation = &mut start_simulation(create_spec());
        let [_, queried] =
            ["signed", "queried"].map(|nonce_id| reserve_nonce(simulation, nonce_id));
        let epoch_call = Call::GetNonceEpoch { tree: "custody".into() };
        let epoch = simulation.execute_call(epoch_call.clone());
        simulation.inject_fault(name, 0, Fault::Crash);
        simulation.clear_faults(name, 0);
        simulation.run_for(Duration::from_millis(200));

        assert_ne!(simulation.execute_call(epoch_call), epoch);
        let state = simulation.execute_call(Call::GetNonce { nonce_id: "queried".into() });
        assert!(
            matches!(&state, Ok(Answer::ReservationState(actual, ReservationState::Lost, _)) if *actual == queried),
            "{state:?}"
        );
        for nonce_id in ["signed", "queried"] {
            let call = simulation.create_counterparty_call("custody", CHANNEL, Some(nonce_id));
            let result = simulation.execute_call(Call::Sign(call));
            assert_culprit(&result, ErrorCode::NonceLost, path, "nonce_lost");
        }
        simulation.check_quiescence();
    }
}

#[test]
fn release_reaches_a_signer_that_was_partitioned() {
    let simulation = &mut start_simulation(create_spec());
    reserve_nonce(simulation, "n");
    simulation.inject_fault("team-1", 0, Fault::Partition);
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
    simulation.run_for(Duration::from_secs(10));
    simulation.execute_call(Call::GetNonce { nonce_id: "n".into() }).unwrap();
    assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), 1);
    simulation.clear_faults("team-1", 0);
    simulation.check_quiescence();
    assert_eq!(simulation.read_metric("team-1", "signer_nonce_erasures_total"), 0);
}

#[test]
fn restarted_group_receives_its_undelivered_cancellations() {
    for names in [&["team"][..], &["team", "region", "desk"]] {
        let simulation = &mut start_simulation(create_spec());
        reserve_nonce(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::Partition);
        simulation.run_for(Duration::from_secs(5));
        simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
        // The reply to a later request shows only that the next level has the cancellation.
        simulation.execute_call(create_reservation_call("later")).unwrap_err();
        simulation.run_for(Duration::from_secs(10));
        names.iter().for_each(|name| simulation.inject_fault(name, 0, Fault::Crash));
        simulation.run_for(Duration::from_secs(1));
        names.iter().for_each(|name| simulation.clear_faults(name, 0));
        assert_eq!(simulation.read_metric("team-1", "issued_nonces:reserved"), 1);
        simulation.clear_faults("team-1", 0);
        simulation.check_quiescence();
    }
}

#[test]
fn reservation_beyond_the_quota_is_refused_and_evicts_nothing() {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 2;
    spec.limits.parent_count = 1;
    let simulation = &mut start_simulation(spec);
    let reservations = ["a", "b"].map(|nonce_id| (nonce_id, reserve_nonce(simulation, nonce_id)));
    let error = simulation.execute_call(create_reservation_call("c")).unwrap_err();
    assert_eq!(error.culprits[0].reason.as_str(), "quota_exceeded");
    simulation.run_for(Duration::from_secs(3600));
    for (nonce_id, reservation) in reservations {
        let state = simulation.execute_call(Call::GetNonce { nonce_id: nonce_id.into() });
        assert!(
            matches!(&state, Ok(Answer::ReservationState(actual, ReservationState::Live, _)) if *actual == reservation),
            "{state:?}"
        );
    }
}

#[test]
fn fresh_session_is_completed_without_signers_and_then_erased() {
    let simulation = &mut start_simulation(create_spec());
    let call = simulation.create_counterparty_call("custody", CHANNEL, None);
    let answer = simulation.execute_call(Call::Sign(call.clone()));
    let Ok(Answer::Session(SessionResult {
        partial: Some((public_nonce, _)),
        signature: None,
        ..
    })) = answer
    else {
        panic!("expected only a partial signature, got {answer:?}");
    };
    simulation.inject_fault("team-1", 0, Fault::Crash);
    let completion = Call::Sign(simulation.add_counterparty_signature(&call, &public_nonce));
    let answer = simulation.execute_call(completion.clone());
    assert!(
        matches!(answer, Ok(Answer::Session(SessionResult { signature: Some(_), .. }))),
        "{answer:?}"
    );
    assert_eq!(
        simulation.execute_call(Call::GetSession { session_id: call.session_id.clone() }),
        answer
    );

    simulation.execute_call(Call::EraseSession { session_id: call.session_id }).unwrap();
    assert_eq!(simulation.execute_call(completion).unwrap_err().code, ErrorCode::Erased);
}

#[test]
fn removed_replica_of_a_signer_loses_only_unused_reservations() {
    let simulation = &mut start_simulation(create_spec().with_replicas("desk-1", 2));
    simulation.inject_fault("desk-1", 0, Fault::Crash);
    let sign_with = |simulation: &mut Simulation, nonce_id| {
        let call = simulation.create_counterparty_call("custody", CHANNEL, Some(nonce_id));
        simulation.execute_call(Call::Sign(call))
    };
    reserve_nonce(simulation, "used");
    reserve_nonce(simulation, "unused");
    sign_with(simulation, "used").unwrap();
    simulation.reconfigure_cluster(|spec| *spec = create_spec());
    assert_eq!(sign_with(simulation, "used").unwrap_err().code, ErrorCode::Conflict);
    assert_culprit(
        &sign_with(simulation, "unused"),
        ErrorCode::NonceLost,
        "desk/desk-1",
        "nonce_lost",
    );
}

#[test]
fn attempt_of_a_crashed_coordinator_ends_with_its_nonce_id() {
    let spec = create_spec().with_replicas("ops", 2).with_replicas("team-1", 2);
    let simulation = &mut start_simulation(spec);
    let count_reserved = |simulation: &Simulation| {
        ["ops", "team-1"].map(|name| simulation.read_metric(name, "issued_nonces:reserved"))
    };
    // The paused signer keeps the attempts from being recorded.
    simulation.inject_fault("desk-1", 0, Fault::Pause);
    for nonce_id in ["abandoned", "released", "consumed"] {
        simulation.submit_call(create_reservation_call(nonce_id), Duration::from_secs(10));
    }
    simulation.run_for(Duration::from_millis(100));
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.clear_faults(COORDINATOR, 0);
    simulation.clear_faults("desk-1", 0);
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(count_reserved(simulation)[0], 3);

    reserve_nonce(simulation, "released");
    reserve_nonce(simulation, "consumed");
    let [abandoned, released] = ["abandoned", "released"]
        .map(|nonce_id| simulation.execute_call(Call::ReleaseNonce { nonce_id: nonce_id.into() }));
    assert_eq!((abandoned.unwrap_err().code, released.is_ok()), (ErrorCode::NotFound, true));
    let call = simulation.create_counterparty_call("custody", CHANNEL, Some("consumed"));
    simulation.execute_call(Call::Sign(call)).unwrap();
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(count_reserved(simulation), [0, 0]);
}

#[test]
fn concurrent_calls_for_a_consumed_nonce_both_get_a_conflict() {
    let simulation = &mut start_simulation(create_spec());
    reserve_nonce(simulation, "n");
    let [first, second] = [(); 2]
        .map(|()| Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("n"))));
    simulation.execute_call(first).unwrap();
    for index in [(); 2].map(|()| simulation.submit_to_replica(0, second.clone())) {
        assert_eq!(simulation.wait_for_result(index).unwrap_err().code, ErrorCode::Conflict);
    }
}

#[test]
fn reservations_name_a_paused_leaf_and_are_not_rejected() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let mut call_count = 0;
    let calls = simulation.run_load(20, Duration::from_secs(3), |simulation| {
        call_count += 1;
        simulation.submit_call(
            create_reservation_call(&format!("n{call_count}")),
            Duration::from_secs(2),
        );
    });
    assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
}

#[test]
fn reservation_is_retried_on_a_healthy_replica() {
    for replica in 0..2 {
        let simulation = &mut start_simulation(create_spec().with_replicas("desk", 2));
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault("desk", replica, Fault::Pause);
        reserve_nonce(simulation, "n");
    }
}
