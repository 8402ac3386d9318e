//! Which replica gets a reservation, and what counts as evidence that it has lost one.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, DEFAULT_TIMEOUT, ErrorCode, ReservationState};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Simulation};

use crate::reservations::{
    create_reservation_call, create_reserved_session, execute_on_replica, query_state,
    reserve_nonce,
};
use crate::support::*;

#[test]
fn reservations_move_from_a_replica_that_lacks_a_child() {
    let simulation = &mut start_simulation(create_spec().with_replicas("desk", 2));
    simulation.run_for(Duration::from_secs(1));
    simulation.cut_link("desk", 0, "desk-1");
    let mut call_count = 0;
    let calls = simulation.run_load(2, Duration::from_secs(30), |simulation| {
        call_count += 1;
        simulation.submit_call(create_reservation_call(&format!("n{call_count}")), DEFAULT_TIMEOUT);
    });
    simulation.check_success(calls);
}

/// Starts three coordinators, and reserves `n` at a second replica of `desk` that only the first one has.
fn reserve_at_new_replica(spec: ClusterSpec) -> Simulation {
    let mut simulation = start_simulation(spec.with_replicas(COORDINATOR, 3));
    add_replica_and_reserve(&mut simulation);
    simulation
}

fn add_replica_and_reserve(simulation: &mut Simulation) {
    simulation.reconfigure_replicas(
        |spec| *spec = spec.clone().with_replicas("desk", 2),
        |name, replica| name != COORDINATOR || replica == 0,
    );
    simulation.inject_fault("desk", 0, Fault::Crash);
    simulation.run_for(Duration::from_secs(1));
    execute_on_replica(simulation, 0, &create_reservation_call("n")).expect("desk/1 reserves");
    simulation.clear_faults("desk", 0);
    simulation.run_for(Duration::from_secs(1));
}

/// Checks that the second coordinator leaves `n` unused until it has the holder's address.
fn check_unknown_until_reload(simulation: &mut Simulation) {
    let call = create_reserved_session(simulation, "n");
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Unknown);
    execute_on_replica(simulation, 1, &call).expect_err("the holder is not configured");
    simulation.reconfigure_cluster(|_| {});
    execute_on_replica(simulation, 1, &call).expect("the nonce is unused");
}

/// Describes a cluster in which `desk` is a signer, for which no sibling can answer.
fn create_flat_spec() -> ClusterSpec {
    ClusterSpec::new("signers = [\"a\", \"desk\"]\n[trees]\ncustody = [\"a\", \"desk\"]")
}

/// Describes a cluster whose peer statuses have no room for the tags of `desk`.
fn create_wide_spec() -> ClusterSpec {
    let names = ["a", "b", "c", "d", "desk"];
    let spec = ClusterSpec::new(&format!("signers = {names:?}\n[trees]\ncustody = {names:?}"));
    names[..4].iter().fold(spec, |spec, name| spec.with_replicas(name, 160))
}

fn create_untagged_spec() -> ClusterSpec {
    ClusterSpec { unannounced_nodes: ["desk".into()].into(), ..create_spec() }
}

#[test]
fn status_that_predates_a_new_replica_is_no_evidence_of_a_loss() {
    for spec in [create_flat_spec(), create_untagged_spec()] {
        let simulation = &mut start_simulation(spec.with_replicas(COORDINATOR, 3));
        reserve_nonce(simulation, "earlier");
        simulation.cut_link(COORDINATOR, 0, "desk");
        simulation.run_for(Duration::from_secs(10));
        simulation.drop_peer_statuses(Duration::from_secs(1));
        simulation.reconfigure_replicas(
            |spec| *spec = spec.clone().with_replicas("desk", 2),
            |name, replica| name != COORDINATOR || replica == 0,
        );
        execute_on_replica(simulation, 0, &create_reservation_call("n")).expect("desk/1 reserves");
        assert_eq!(query_state(simulation, 1, "n"), ReservationState::Unknown);
        assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
    }
}

#[test]
fn coordinator_without_the_address_of_a_new_replica_finds_no_loss() {
    check_unknown_until_reload(&mut reserve_at_new_replica(create_flat_spec()));
}

#[test]
fn coordinator_without_the_address_of_an_untagged_replica_finds_no_loss() {
    check_unknown_until_reload(&mut reserve_at_new_replica(create_untagged_spec()));
}

#[test]
fn truncated_peer_status_is_no_evidence_of_a_loss() {
    check_unknown_until_reload(&mut reserve_at_new_replica(create_wide_spec()));
}

#[test]
fn status_of_one_peer_is_no_evidence_while_that_of_another_is_due() {
    let simulation = &mut start_simulation(create_flat_spec().with_replicas(COORDINATOR, 3));
    // The simulator gives a paused coordinator no statuses, and omits its own.
    simulation.inject_fault(COORDINATOR, 1, Fault::Pause);
    add_replica_and_reserve(simulation);
    simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
    simulation.clear_faults(COORDINATOR, 1);
    simulation.run_for(Duration::from_millis(300));
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Unknown);
    simulation.clear_faults(COORDINATOR, 0);
    check_unknown_until_reload(simulation);
}

#[test]
fn expired_status_hides_no_holder_and_no_restart() {
    let simulation = &mut reserve_at_new_replica(create_flat_spec());
    execute_on_replica(simulation, 1, &create_reservation_call("m")).unwrap();
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.run_for(Duration::from_secs(12));
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Unknown);
    simulation.inject_fault("desk", 0, Fault::Crash);
    simulation.clear_faults("desk", 0);
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(query_state(simulation, 1, "m"), ReservationState::Lost);
}

#[test]
fn restart_without_a_successor_is_a_loss_once_the_coordinators_agree() {
    for spec in [create_untagged_spec().with_replicas("desk", 2), create_wide_spec()] {
        let replica_count = spec.replica_counts.get("desk").copied().unwrap_or(1);
        let simulation = &mut start_simulation(spec.with_replicas(COORDINATOR, 2));
        reserve_nonce(simulation, "n");
        let desk = (0..replica_count).map(|replica| ("desk", replica));
        let processes = Vec::from_iter(desk.chain([(COORDINATOR, 0), (COORDINATOR, 1)]));
        for (name, replica) in &processes {
            simulation.inject_fault(name, *replica, Fault::Crash);
        }
        processes.iter().for_each(|(name, replica)| simulation.clear_faults(name, *replica));
        simulation.run_for(Duration::from_secs(1));
        assert_eq!(query_state(simulation, 0, "n"), ReservationState::Lost);
    }
}

#[test]
fn untagged_holder_signs_while_its_sibling_is_down() {
    let simulation = &mut start_simulation(create_untagged_spec().with_replicas("desk", 2));
    simulation.inject_fault("desk", 0, Fault::Crash);
    let call = create_reserved_session(simulation, "n");
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
    simulation.execute_call(call).unwrap();
}

#[test]
fn restart_of_the_issuer_is_a_loss_while_its_sibling_is_down() {
    // The signer restarts with its sibling's entropy.
    for name in ["desk-1", "team-1"] {
        let simulation = &mut start_simulation(create_spec().with_replicas(name, 2));
        simulation.inject_fault(name, 1, Fault::Crash);
        reserve_nonce(simulation, "n");
        simulation.inject_fault(name, 0, Fault::Crash);
        simulation.clear_faults(name, 0);
        simulation.run_for(Duration::from_secs(1));
        assert_eq!(query_state(simulation, 0, "n"), ReservationState::Lost, "{name}");
    }
}

#[test]
fn burst_of_queries_records_the_leaf_that_lost_each_nonce() {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 4096;
    let (simulation, mut sessions) = (&mut start_simulation(spec), Vec::new());
    for (name, path) in [("team-1", LEAF_PATH), ("desk-1", "desk/desk-1")] {
        // The first restart's nonces are lost at both leaves.
        let paths = [path, "desk/desk-1"];
        for index in 0..250 {
            let nonce_id = format!("{name}-{index}");
            sessions.push((create_reserved_session(simulation, &nonce_id), nonce_id, paths));
        }
        simulation.inject_fault(name, 0, Fault::Crash);
        simulation.clear_faults(name, 0);
        simulation.run_for(Duration::from_secs(1));
    }
    for (_, nonce_id, _) in &sessions {
        simulation.submit_to_replica(0, Call::GetNonce { nonce_id: nonce_id.clone() });
    }
    simulation.run_for(DEFAULT_TIMEOUT);
    for (call, nonce_id, paths) in sessions {
        let path = simulation.execute_call(call).unwrap_err().culprits[0].path.join("/");
        assert!(paths.contains(&&*path), "{nonce_id}: {path}");
    }
}

#[test]
fn restart_of_the_issuer_and_every_coordinator_is_a_loss() {
    let simulation = &mut start_simulation(create_flat_spec().with_replicas(COORDINATOR, 2));
    reserve_nonce(simulation, "n");
    let processes = [("desk", 0), (COORDINATOR, 0), (COORDINATOR, 1)];
    processes
        .iter()
        .for_each(|(name, replica)| simulation.inject_fault(name, *replica, Fault::Crash));
    processes.iter().for_each(|(name, replica)| simulation.clear_faults(name, *replica));
    simulation.run_for(Duration::from_secs(1));
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Lost);
}

#[test]
fn reservation_follows_the_key_of_its_tree_and_not_the_name() {
    let simulation = &mut start_simulation(create_spec());
    let (unused, used) = (
        create_reserved_session(simulation, "unused"),
        create_reserved_session(simulation, "used"),
    );
    let expected = reserve_nonce(simulation, "used");
    simulation.execute_call(used).unwrap();
    let renamed = TOPOLOGY.replace("custody =", "renamed =");
    for (topology, expected_state) in [
        (renamed.clone(), ReservationState::Live),
        (renamed.replace("small =", "custody ="), ReservationState::Live),
        (
            TOPOLOGY.replace(r#"["ops", "desk"]"#, r#"["compliance", "desk"]"#),
            ReservationState::Unknown,
        ),
    ] {
        simulation.reconfigure_cluster(|spec| spec.topology = topology.parse().unwrap());
        assert_eq!(query_state(simulation, 0, "unused"), expected_state);
        let repeat = simulation.execute_call(create_reservation_call("unused"));
        let is_name_reused = topology.contains("custody =");
        assert_eq!(
            repeat.err().map(|error| error.code),
            is_name_reused.then_some(ErrorCode::Conflict)
        );
        match simulation.execute_call(Call::GetNonce { nonce_id: "used".into() }) {
            Ok(Answer::ReservationState(actual, ReservationState::Consumed(_), _)) => {
                let has_tree = expected_state != ReservationState::Unknown;
                assert_eq!(actual.get_funding_key(), has_tree.then_some(expected.funding_key));
                assert_eq!(actual.public_nonce, expected.public_nonce);
            }
            result => panic!("expected a consumed reservation, got {result:?}"),
        }
    }
    simulation.reconfigure_cluster(|spec| *spec = create_spec());
    simulation.execute_call(unused).unwrap();
}
