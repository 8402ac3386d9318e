//! Three replicas of a signer share its reservations, so no single fault loses one.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, ErrorCode, ReservationState};
use nestsig_sim::{Fault, Options, Simulation, StoreFault, WITNESS, run_seeds};

use crate::reservations::{create_reservation_call, create_reserved_session, query_state};
use crate::risks::assess_nonce;
use crate::support::*;

const GROUPS: [&str; 4] = ["ops", "desk", "region", "team"];
const SIGNER: &str = "team-1";
const SETTLING_DURATION: Duration = Duration::from_secs(1);

fn start_cluster() -> Simulation {
    let spec = GROUPS.iter().fold(create_spec(), |spec, name| spec.with_replicas(name, 2));
    let mut simulation = start_simulation(spec.with_tables());
    simulation.run_for(SETTLING_DURATION);
    simulation
}

fn create_sessions(simulation: &mut Simulation, prefix: &str, count: usize) -> Vec<Call> {
    let nonce_ids = (0..count).map(|index| format!("{prefix}-{index}"));
    nonce_ids.map(|nonce_id| create_reserved_session(simulation, &nonce_id)).collect()
}

#[track_caller]
fn sign_sessions(simulation: &mut Simulation, calls: impl IntoIterator<Item = Call>, case: &str) {
    let indexes =
        Vec::from_iter(calls.into_iter().map(|call| simulation.submit_to_replica(0, call)));
    for index in indexes {
        let result = simulation.wait_for_result(index);
        assert!(result.is_ok(), "{case}: {result:?}");
    }
}

fn count_entries(simulation: &Simulation) -> [usize; 3] {
    [0, 1, 2].map(|replica| simulation.read_replica_metric(SIGNER, replica, "signer_table_entries"))
}

#[test]
fn every_replica_holds_a_reservation_until_it_ends() {
    let simulation = &mut start_cluster();
    let calls = create_sessions(simulation, "n", 3);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(count_entries(simulation), [3; 3]);
    assert_eq!(simulation.read_metric(SIGNER, "issued_nonces:reserved"), 9);

    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n-0".into() }).unwrap();
    sign_sessions(simulation, calls.into_iter().skip(1), "without a fault");
    simulation.check_quiescence();
    assert_eq!(count_entries(simulation), [0; 3]);
}

#[test]
fn rolling_restart_of_every_process_loses_no_reservation() {
    for fault in [Fault::Crash, Fault::GracefulRestart] {
        let simulation = &mut start_cluster();
        let calls = create_sessions(simulation, "n", 8);
        for (name, replica) in simulation.list_replicas() {
            simulation.inject_fault(&name, replica, fault);
            simulation.clear_faults(&name, replica);
            simulation.run_for(4 * SETTLING_DURATION);
        }
        assert_eq!(query_state(simulation, 0, "n-0"), ReservationState::Live, "{fault:?}");
        sign_sessions(simulation, calls, &format!("{fault:?}"));
        simulation.check_quiescence();
    }
}

#[test]
fn sessions_sign_and_reserve_during_successive_faults_of_each_replica_and_witness() {
    for fault in [Fault::Crash, Fault::Pause, Fault::Partition, Fault::OneWayPartition] {
        for name in [SIGNER, WITNESS] {
            let simulation = &mut start_cluster();
            let mut calls = create_sessions(simulation, "first", 12);
            for replica in [0, 1, 2, 0] {
                let case = format!("{fault:?} of {name}/{replica} at {:?}", simulation.get_time());
                simulation.inject_fault(name, replica, fault);
                sign_sessions(simulation, calls.drain(..3), &case);
                let prefix = format!("n{}", simulation.get_time().as_micros());
                calls.extend(create_sessions(simulation, &prefix, 2));
                simulation.clear_faults(name, replica);
                simulation.run_for(2 * SETTLING_DURATION);
            }
            sign_sessions(simulation, calls, &format!("after {fault:?} of {name}"));
            simulation.check_quiescence();
        }
    }
}

#[test]
fn isolated_replica_gets_no_reservation_and_its_own_are_at_risk() {
    let simulation = &mut start_cluster();
    let count_local =
        |simulation: &Simulation| simulation.read_metric(SIGNER, "signer_local_reservations");
    simulation
        .reconfigure_replicas(|spec| spec.isolated_replica = Some(0), |name, _| name == SIGNER);
    simulation.run_for(2 * SETTLING_DURATION);
    (1..3).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Pause));
    let index = simulation.submit_call(create_reservation_call("local"), 5 * SETTLING_DURATION);
    simulation.wait_for_result(index.unwrap()).unwrap();
    assert_eq!(count_local(simulation), 1);

    (1..3).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    simulation.run_for(SETTLING_DURATION);
    create_sessions(simulation, "shared", 8);
    assert_eq!(count_local(simulation), 1);
    assert_eq!(assess_nonce(simulation, "local"), (ReservationState::Live, true));
    assert_eq!(assess_nonce(simulation, "shared-0"), (ReservationState::Live, false));
}

fn list_readiness(simulation: &Simulation) -> [bool; 3] {
    [0, 1, 2].map(|replica| simulation.is_ready(SIGNER, replica))
}

#[test]
fn simultaneous_reloads_move_the_table_to_the_new_first_witnesses() {
    let simulation = &mut start_cluster();
    let calls = create_sessions(simulation, "n", 4);
    simulation.reconfigure_cluster(|spec| spec.first_witness_offset = 1);
    simulation.run_for(2 * SETTLING_DURATION);
    assert_eq!(list_readiness(simulation), [true; 3]);
    assert_eq!(count_entries(simulation), [4; 3]);

    simulation.inject_fault(WITNESS, 0, Fault::Crash);
    simulation.run_for(2 * SETTLING_DURATION);
    assert_eq!(list_readiness(simulation), [true, true, false]);
    sign_sessions(simulation, calls, "without the first witness of replica 2");
}

#[test]
fn table_keeps_its_former_witness_while_a_peer_is_out_or_may_stop() {
    for fault in [Some(Fault::Partition), Some(Fault::Pause), None] {
        let simulation = &mut start_cluster();
        let calls = create_sessions(simulation, "n", 4);
        match fault {
            Some(fault) => simulation.inject_fault(SIGNER, 2, fault),
            None => simulation.set_cordoned(SIGNER, 2, true),
        }
        simulation.run_for(Duration::from_millis(10));
        let is_reloaded = |name: &str, replica| name == SIGNER && replica < 2;
        simulation.reconfigure_replicas(|spec| spec.first_witness_offset = 1, is_reloaded);
        simulation.run_for(2 * SETTLING_DURATION);
        for replica in 0..2 {
            assert!(!simulation.is_ready(SIGNER, replica), "{fault:?}");
            let entry_count =
                simulation.read_replica_metric(SIGNER, replica, "signer_table_entries");
            assert_eq!(entry_count, 4, "{fault:?}");
        }

        simulation.clear_faults(SIGNER, 2);
        simulation.run_for(SETTLING_DURATION);
        simulation.set_cordoned(SIGNER, 2, false);
        simulation.run_for(4 * SETTLING_DURATION);
        assert_eq!(list_readiness(simulation), [true; 3], "{fault:?}");
        sign_sessions(simulation, calls, &format!("after {fault:?}"));
    }
}

#[test]
fn rollback_or_clone_of_one_replica_loses_no_reservation() {
    for fault in [Fault::MemoryRollback, Fault::MemoryClone] {
        let simulation = &mut start_cluster();
        for replica in 0..3 {
            let calls = create_sessions(simulation, &format!("n{replica}"), 4);
            simulation.inject_fault(SIGNER, replica, fault);
            simulation.run_for(2 * SETTLING_DURATION);
            simulation.clear_faults(SIGNER, replica);
            simulation.run_for(6 * SETTLING_DURATION);
            sign_sessions(simulation, calls, &format!("{fault:?} of replica {replica}"));
        }
    }
}

#[test]
fn restart_of_two_replicas_loses_reservations_and_forms_a_new_table() {
    let simulation = &mut start_cluster();
    let call = create_reserved_session(simulation, "lost");
    (0..2).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Crash));
    (0..2).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    simulation.run_for(SETTLING_DURATION);

    assert_eq!(simulation.read_metric(SIGNER, "signer_lost_reservations_total"), 1);
    assert_eq!(simulation.read_metric(SIGNER, "signer_table_members"), 9);
    assert_culprit(&simulation.execute_call(call), ErrorCode::NonceLost, LEAF_PATH, "nonce_lost");
    let calls = create_sessions(simulation, "new", 2);
    sign_sessions(simulation, calls, "in the new table");
    simulation.check_quiescence();
}

/// See `journal/bugs/reservations/table-needs-its-witnesses.md`.
#[test]
#[should_panic(expected = "after two restarts during a freeze")]
fn successive_restarts_during_a_freeze_lose_no_reservation() {
    let simulation = &mut start_cluster();
    create_reserved_session(simulation, "n");
    (0..3).for_each(|replica| simulation.set_signer_frozen(SIGNER, replica, true));
    simulation.run_for(SETTLING_DURATION);
    for replica in 0..2 {
        simulation.inject_fault(SIGNER, replica, Fault::Crash);
        simulation.clear_faults(SIGNER, replica);
        simulation.run_for(4 * SETTLING_DURATION);
    }
    (0..3).for_each(|replica| simulation.set_signer_frozen(SIGNER, replica, false));
    simulation.run_for(4 * SETTLING_DURATION);
    create_reserved_session(simulation, "after-the-freeze");
    let state = query_state(simulation, 0, "n");
    assert_eq!(state, ReservationState::Live, "after two restarts during a freeze");
}

#[test]
fn last_replica_issues_local_reservations_and_keeps_shared_ones_for_a_returning_peer() {
    let simulation = &mut start_cluster();
    let shared_call = create_reserved_session(simulation, "shared");
    (0..2).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Partition));
    simulation.run_for(7 * SETTLING_DURATION);

    let calls = create_sessions(simulation, "local", 2);
    assert_eq!(count_entries(simulation), [1; 3]);
    sign_sessions(simulation, calls, "without a peer");
    let result = simulation.execute_call(Call::GetNonce { nonce_id: "shared".into() });
    assert!(
        matches!(result, Ok(Answer::ReservationState(_, ReservationState::Unknown, _))),
        "{result:?}"
    );
    simulation.clear_faults(SIGNER, 0);
    simulation.run_for(2 * SETTLING_DURATION);
    sign_sessions(simulation, [shared_call], "with one peer");
}

/// Reserves a nonce while the parents reach only replica 0, which cannot share it, for `outage`.
fn reserve_during_outage_of_siblings(simulation: &mut Simulation, outage: Duration) {
    let index = simulation.submit_to_replica(0, create_reservation_call("n"));
    simulation.run_for(outage);
    (1..3).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    let result = simulation.wait_for_result(index);
    assert_eq!(simulation.read_metric(SIGNER, "signer_local_reservations"), 0);
    assert!(result.is_ok(), "{result:?}");
}

#[test]
fn replica_without_its_witness_leaves_reservations_to_a_peer_that_has_the_table() {
    let simulation = &mut start_cluster();
    simulation.inject_fault(WITNESS, 0, Fault::Crash);
    simulation.run_for(3 * SETTLING_DURATION);
    (1..3).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Pause));
    reserve_during_outage_of_siblings(simulation, SETTLING_DURATION);
}

#[test]
fn returning_replica_waits_for_its_peers_before_it_issues_a_local_reservation() {
    let simulation = &mut start_cluster();
    (1..3).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Partition));
    simulation.run_for(7 * SETTLING_DURATION);
    reserve_during_outage_of_siblings(simulation, Duration::from_millis(100));
}

#[test]
fn coordinator_that_is_cut_off_with_one_replica_records_no_local_reservation() {
    let simulation = &mut start_cluster();
    (1..3).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Partition));
    simulation.run_for(7 * SETTLING_DURATION);
    simulation.set_store_fault(Some(StoreFault::Outage));
    let index = simulation.submit_to_replica(0, create_reservation_call("n"));
    simulation.run_for(SETTLING_DURATION / 4);
    simulation.set_store_ready(0, false);
    simulation.run_for(SETTLING_DURATION / 2);

    (1..3).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    simulation.set_store_fault(None);
    simulation.set_store_ready(0, true);
    let result = simulation.wait_for_result(index);
    assert!(result.is_ok(), "{result:?}");
    simulation.run_for(2 * SETTLING_DURATION);
    simulation.inject_fault(SIGNER, 0, Fault::Crash);
    simulation.clear_faults(SIGNER, 0);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
}

#[test]
fn fixed_seeds_pass_with_tables() {
    let options = Options { has_tables: true, ..Options::default() };
    assert_eq!(run_seeds(0..10, 2, options).1, Vec::<String>::new());
}
