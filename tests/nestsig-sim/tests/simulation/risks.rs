//! A client learns that a reservation is at risk before a session needs it.

use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_records::call::{Answer, Call, DEFAULT_TIMEOUT, ErrorCode, ReservationState};
use nestsig_sim::{ClusterSpec, Fault, Simulation};

use crate::reservations::{create_reservation_call, create_reserved_session, reserve_nonce};
use crate::support::*;

const SETTLING_DURATION: Duration = Duration::from_secs(6);

fn create_replicated_spec() -> ClusterSpec {
    ["desk", "team", "team-1"].iter().fold(create_spec(), |spec, name| spec.with_replicas(name, 2))
}

/// Returns the state of `nonce_id`, and whether it is at risk.
pub(crate) fn assess_nonce(
    simulation: &mut Simulation,
    nonce_id: &str,
) -> (ReservationState, bool) {
    match simulation.execute_call(Call::GetNonce { nonce_id: nonce_id.into() }) {
        Ok(Answer::ReservationState(_, state, details)) => (state, details.is_at_risk),
        result => panic!("expected a reservation's state, got {result:?}"),
    }
}

pub(crate) fn read_epoch(simulation: &mut Simulation) -> Answer {
    simulation
        .execute_call(Call::GetNonceEpoch { tree: "custody".into() })
        .expect("the tree exists")
}

fn list_nonce_ids(simulation: &mut Simulation, tree: &str) -> Vec<String> {
    let (mut nonce_ids, mut next_token) = (Vec::new(), Some([0; _]));
    while let Some(page_token) = next_token {
        match simulation.execute_call(Call::ListNonces { tree: tree.into(), page_token }) {
            Ok(Answer::NoncePage(page, token)) => {
                nonce_ids.extend(page);
                next_token = token;
            }
            result => panic!("expected a page, got {result:?}"),
        }
    }
    nonce_ids.sort();
    nonce_ids
}

#[test]
fn reservation_is_at_risk_while_its_only_holder_is_cordoned() {
    for is_group_restarted in [false, true] {
        for (name, replica, expected) in
            [("team-1", 0, true), ("team-1", 1, false), ("team", 0, false), ("desk", 0, false)]
        {
            let simulation = &mut start_simulation(create_replicated_spec());
            simulation.run_for(Duration::from_secs(1));
            reserve_nonce(simulation, "n");
            if is_group_restarted {
                simulation.inject_fault("desk", 0, Fault::Crash);
                simulation.clear_faults("desk", 0);
                simulation.run_for(Duration::from_secs(1));
            }
            for is_cordoned in [true, false] {
                let case = format!("{name}/{replica}, {is_group_restarted}, {is_cordoned}");
                let epoch = read_epoch(simulation);
                simulation.set_cordoned(name, replica, is_cordoned);
                simulation.run_for(Duration::from_millis(100));
                assert_ne!(read_epoch(simulation), epoch, "{case}");
                let expected = (ReservationState::Live, expected && is_cordoned);
                assert_eq!(assess_nonce(simulation, "n"), expected, "{case}");
            }
        }
    }
}

#[test]
fn reservation_is_at_risk_while_its_only_holder_is_silent() {
    for fault in [Fault::Pause, Fault::Partition] {
        for (name, replica, expected) in [
            ("team-1", 0, (ReservationState::Unknown, true)),
            ("ops", 0, (ReservationState::Unknown, true)),
            ("team-1", 1, (ReservationState::Live, false)),
            ("team", 0, (ReservationState::Live, false)),
            ("desk", 0, (ReservationState::Live, false)),
        ] {
            let (simulation, case) =
                (&mut start_simulation(create_replicated_spec()), (fault, name, replica));
            simulation.run_for(Duration::from_secs(1));
            reserve_nonce(simulation, "n");
            let epoch = read_epoch(simulation);
            simulation.inject_fault(name, replica, fault);
            simulation.run_for(SETTLING_DURATION);
            let silent_epoch = read_epoch(simulation);
            assert_ne!(silent_epoch, epoch, "{case:?}");
            assert_eq!(assess_nonce(simulation, "n"), expected, "{case:?}");

            simulation.clear_faults(name, replica);
            simulation.run_for(SETTLING_DURATION);
            assert_ne!(read_epoch(simulation), silent_epoch, "{case:?}");
            assert_eq!(assess_nonce(simulation, "n"), (ReservationState::Live, false), "{case:?}");
        }
    }
}

#[test]
fn pages_have_each_open_reservation_of_the_tree_once() {
    let mut spec = create_replicated_spec();
    spec.limits.max_reserved_nonces = 4096;
    let simulation = &mut start_simulation(spec);
    let mut expected = BTreeSet::from_iter((0..1100).map(|index| format!("n{index}")));
    for nonce_id in &expected {
        simulation.submit_call(create_reservation_call(nonce_id), DEFAULT_TIMEOUT);
        simulation.run_for(Duration::from_millis(1));
    }
    let other = Call::ReserveNonce { nonce_id: "other".into(), tree: "small".into(), channel: 1 };
    simulation.execute_call(other).unwrap();
    let call = create_reserved_session(simulation, "n0");
    simulation.execute_call(call).unwrap();
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n1".into() }).unwrap();
    expected.retain(|nonce_id| nonce_id != "n0" && nonce_id != "n1");
    simulation.run_for(Duration::from_secs(1));

    for (name, fault) in [("team-1", Fault::Crash), ("desk", Fault::Crash), ("ops", Fault::Pause)] {
        simulation.inject_fault(name, 0, fault);
        let nonce_ids = list_nonce_ids(simulation, "custody");
        assert!(nonce_ids.iter().eq(&expected), "{fault:?} of {name}: {}", nonce_ids.len());
    }
    assert_eq!(list_nonce_ids(simulation, "small"), ["other"]);
}

#[test]
fn list_is_complete_or_fails_while_replicas_of_every_child_are_out() {
    let spec = create_spec().with_replicas("ops", 2).with_replicas("desk", 2);
    let simulation = &mut start_simulation(spec);
    simulation.run_for(Duration::from_secs(1));
    reserve_nonce(simulation, "n");
    ["ops", "desk"].into_iter().for_each(|name| simulation.inject_fault(name, 0, Fault::Pause));
    let result =
        simulation.execute_call(Call::ListNonces { tree: "custody".into(), page_token: [0; _] });
    assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(list_nonce_ids(simulation, "custody"), ["n"]);
}

#[test]
fn sessions_of_a_dead_holder_fail_at_once() {
    for fault in [Fault::Crash, Fault::Pause] {
        let simulation = &mut start_simulation(create_replicated_spec());
        simulation.run_for(Duration::from_secs(1));
        let calls = Vec::from_iter(
            (0..24).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
        );
        simulation.inject_fault("team-1", 0, fault);
        let mut indexes = Vec::new();
        for call in calls {
            indexes.push(simulation.submit_to_replica(0, call));
            simulation.run_for(Duration::from_millis(250));
        }
        let entries = simulation.wait_for_calls(indexes[0]..indexes[0] + indexes.len());
        assert_all_failed(&entries, LEAF_PATH, "timeout");
        let latency = find_max_latency(&entries[12..]);
        assert!(latency < Duration::from_millis(300), "{fault:?}: {latency:?}");
    }
}
