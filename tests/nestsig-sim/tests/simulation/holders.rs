//! Which replica gets a reservation, and what counts as evidence that it has lost one.

use std::time::Duration;

use nestsig_node::coordinator::call::{Answer, Call, DEFAULT_TIMEOUT, ReservationState};
use nestsig_sim::{COORDINATOR, Fault};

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

#[test]
fn coordinator_without_the_address_of_a_new_replica_finds_no_loss() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    simulation.reconfigure_replicas(
        |spec| *spec = spec.clone().with_replicas("desk", 2),
        |name, replica| name != COORDINATOR || replica == 0,
    );
    simulation.inject_fault("desk", 0, Fault::Crash);
    simulation.run_for(Duration::from_secs(1));
    execute_on_replica(simulation, 0, &create_reservation_call("n")).unwrap();
    simulation.clear_faults("desk", 0);
    simulation.run_for(Duration::from_secs(1));

    let call = create_reserved_session(simulation, "n");
    assert_eq!(query_state(simulation, 1, "n"), ReservationState::Unknown);
    execute_on_replica(simulation, 1, &call).unwrap_err();
    simulation.reconfigure_cluster(|_| {});
    execute_on_replica(simulation, 1, &call).unwrap();
}

#[test]
fn restart_of_the_issuer_is_a_loss_while_its_sibling_is_down() {
    // The signer restarts with its sibling's entropy.
    for name in ["desk", "region", "team", "team-1"] {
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
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 2));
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
        match simulation.execute_call(Call::GetNonce { nonce_id: "used".into() }) {
            Ok(Answer::ReservationState(actual, ..)) => assert_eq!(actual, expected),
            result => assert_eq!(expected_state, ReservationState::Unknown, "{result:?}"),
        }
    }
    simulation.reconfigure_cluster(|spec| *spec = create_spec());
    simulation.execute_call(unused).unwrap();
}
