//! A group only caches its part of a reservation, so no fault of a group loses one.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, ErrorCode, ReservationState};
use nestsig_sim::{ClusterSpec, Fault, Simulation};

use crate::reservations::{create_reserved_session, query_state};
use crate::support::*;

const GROUPS: [&str; 4] = ["ops", "desk", "region", "team"];

fn create_replicated_spec() -> ClusterSpec {
    GROUPS.iter().fold(create_spec(), |spec, name| spec.with_replicas(name, 2))
}

fn restart_process(simulation: &mut Simulation, name: &str) {
    simulation.inject_fault(name, 0, Fault::Crash);
    simulation.clear_faults(name, 0);
}

#[test]
fn restart_of_any_groups_loses_no_reservation() {
    for names in GROUPS.chunks(1).chain([&GROUPS[..]]) {
        let simulation = &mut start_simulation(create_spec());
        let calls = ["signed", "queried"].map(|id| create_reserved_session(simulation, id));
        create_reserved_session(simulation, "released");
        names.iter().for_each(|name| restart_process(simulation, name));
        simulation.run_for(Duration::from_secs(1));

        assert_eq!(query_state(simulation, 0, "queried"), ReservationState::Live, "{names:?}");
        for call in calls {
            simulation.execute_call(call).unwrap();
        }
        simulation.execute_call(Call::ReleaseNonce { nonce_id: "released".into() }).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn sibling_signs_within_the_deadline_for_a_stopped_or_silent_group() {
    for fault in [Fault::Crash, Fault::Pause, Fault::Partition] {
        for name in GROUPS {
            let simulation = &mut start_simulation(create_replicated_spec());
            simulation.run_for(Duration::from_secs(1));
            let calls = Vec::from_iter(
                (0..8).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
            );
            simulation.inject_fault(name, 0, fault);
            let indexes =
                Vec::from_iter(calls.into_iter().map(|call| simulation.submit_to_replica(0, call)));
            for index in indexes {
                let result = simulation.wait_for_result(index);
                assert!(result.is_ok(), "{fault:?} of {name}: {result:?}");
            }
            simulation.clear_faults(name, 0);
            simulation.check_quiescence();
        }
    }
}

#[test]
fn sibling_answers_a_query_for_a_stopped_or_silent_group() {
    for fault in [Fault::Crash, Fault::Pause, Fault::Partition] {
        for name in GROUPS {
            let simulation = &mut start_simulation(create_replicated_spec());
            simulation.run_for(Duration::from_secs(1));
            let nonce_ids = ["before-silence", "during-silence"];
            nonce_ids.iter().for_each(|id| drop(create_reserved_session(simulation, id)));
            simulation.inject_fault(name, 0, fault);
            for nonce_id in nonce_ids {
                let state = query_state(simulation, 0, nonce_id);
                assert_eq!(state, ReservationState::Live, "{fault:?} of {name}: {nonce_id}");
            }
        }
    }
}

#[test]
fn crash_of_a_group_at_any_step_of_a_session_loses_no_signature() {
    for (spec, name) in [(create_spec(), "region"), (create_replicated_spec(), "team")] {
        for delay_us in (0..12_000).step_by(400) {
            let simulation = &mut start_simulation(spec.clone());
            let call = create_reserved_session(simulation, "n");
            let index = simulation.submit_to_replica(0, call);
            simulation.run_for(Duration::from_micros(delay_us));
            restart_process(simulation, name);
            let result = simulation.wait_for_result(index);
            assert!(result.is_ok(), "crash of {name} after {delay_us} us: {result:?}");
            simulation.check_quiescence();
        }
    }
}

#[test]
fn removed_replica_of_a_group_loses_no_reservation() {
    let simulation = &mut start_simulation(create_spec().with_replicas("desk", 2));
    simulation.inject_fault("desk", 0, Fault::Crash);
    let call = create_reserved_session(simulation, "n");
    simulation.reconfigure_cluster(|spec| *spec = create_spec());
    simulation.execute_call(call).unwrap();
}

#[test]
fn search_below_many_replicated_levels_finds_a_loss_in_time() {
    let groups = Vec::from_iter((0..7).map(|level| format!("g{level}")));
    let mut topology =
        String::from("signers = [\"a\", \"leaf\"]\n[trees]\ncustody = [\"a\", \"g0\"]\n[groups]\n");
    for (level, name) in groups.iter().enumerate() {
        topology +=
            &format!("{name} = [{:?}]\n", groups.get(level + 1).map_or("leaf", String::as_str));
    }
    let spec =
        groups.iter().fold(ClusterSpec::new(&topology), |spec, name| spec.with_replicas(name, 3));
    let simulation = &mut start_simulation(spec);
    create_reserved_session(simulation, "n");
    for name in groups.iter().map(String::as_str).chain(["leaf"]) {
        restart_process(simulation, name);
    }
    simulation.run_for(Duration::from_secs(2));
    let index = simulation.submit_to_replica(0, Call::GetNonce { nonce_id: "n".into() });
    let answer = simulation.wait_for_result(index);
    assert!(
        matches!(answer, Ok(Answer::ReservationState(_, ReservationState::Lost, _))),
        "{answer:?}"
    );
    let latency = simulation.get_call(index).latency;
    assert!(latency < Duration::from_millis(100), "{latency:?}");
}

#[test]
fn silent_leaf_is_named_below_a_group_that_lacks_its_part() {
    for (name, is_restarted) in [("desk", true), ("team", true), ("desk", false), ("team", false)] {
        for (fault, leaf_count) in [(Fault::Crash, 1), (Fault::Pause, 1), (Fault::Crash, 2)] {
            let spec = create_spec().with_replicas(name, if is_restarted { 1 } else { 2 });
            let simulation = &mut start_simulation(spec.with_replicas("team-1", leaf_count));
            simulation.run_for(Duration::from_secs(1));
            let call = create_reserved_session(simulation, "n");
            simulation.inject_fault(name, 0, Fault::Crash);
            if is_restarted {
                simulation.clear_faults(name, 0);
            }
            simulation.run_for(Duration::from_secs(1));
            simulation.inject_fault("team-1", 0, fault);
            println!("{name}, {is_restarted}, {fault:?}, {leaf_count}");
            assert_culprit(&simulation.execute_call(call), ErrorCode::Failed, LEAF_PATH, "timeout");
        }
    }
}

#[test]
fn silent_group_with_a_working_sibling_fails_no_session() {
    for name in ["desk", "team"] {
        let mut spec = create_spec().with_replicas(name, 2);
        spec.link_delays.insert("team-1".into(), Duration::from_millis(200));
        for timeout_ms in (700..=1500).step_by(100) {
            let simulation = &mut start_simulation(spec.clone());
            simulation.run_for(Duration::from_secs(2));
            let call = create_reserved_session(simulation, "n");
            simulation.inject_fault(name, 0, Fault::Pause);
            simulation.submit_call(call.clone(), Duration::from_millis(timeout_ms));
            simulation.run_for(Duration::from_secs(2));
            let result = simulation.execute_call(call);
            assert!(result.is_ok(), "{name}, after {timeout_ms} ms: {result:?}");
        }
    }
}
