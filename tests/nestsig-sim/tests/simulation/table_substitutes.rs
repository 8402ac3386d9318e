//! How parents use the three replicas of a signer that share its reservations.

use std::time::Duration;

use nestsig_records::call::{Call, ReservationState};
use nestsig_sim::{Capacity, Fault, Misbehavior, RecordDelay, Simulation, WITNESS};

use crate::reservations::{create_reserved_session, query_state, reserve_nonce};
use crate::risks::{assess_nonce, read_epoch};
use crate::substitutes::{
    GROUPS, HOLD_DURATION, create_replicated_spec, create_reserved_sessions, find_percentile,
    run_reserved_sessions,
};
use crate::support::*;

const SIGNERS: [&str; 5] = ["ops-1", "ops-2", "desk-1", "team-1", "team-2"];
const SIGNER: &str = "team-1";
const SETTLING_DURATION: Duration = Duration::from_secs(6);

fn start_cluster() -> Simulation {
    let mut simulation = start_simulation(create_replicated_spec(2).with_tables());
    simulation.run_for(Duration::from_secs(1));
    simulation
}

fn count_entries(simulation: &Simulation, replica: usize) -> usize {
    simulation.read_replica_metric(SIGNER, replica, "signer_table_entries")
}

#[test]
fn faulty_replica_or_witness_delays_only_the_first_sessions() {
    let all_requests = RecordDelay { percent: 100, delay: Duration::from_secs(3) };
    let slow_network = Fault::SlowNetwork(Duration::from_millis(400));
    let common_faults = [Fault::Crash, Fault::Pause, Fault::Partition, slow_network];
    let signer_faults = [
        Fault::HeldRequests(all_requests),
        Fault::SlowJobs(Duration::from_secs(1)),
        Fault::Dishonest(Misbehavior::CorruptSignatures),
        Fault::GracefulRestart,
    ];
    let cases = (common_faults.into_iter().chain(signer_faults).map(|fault| (SIGNER, fault)))
        .chain(common_faults.map(|fault| (WITNESS, fault)));
    for (name, fault) in cases {
        let simulation = &mut start_cluster();
        let sessions = create_reserved_sessions(simulation, 80);
        let entries = run_reserved_sessions(simulation, sessions, 50, |simulation| {
            simulation.inject_fault(name, 0, fault)
        });
        let latencies = [80, 100].map(|percent| find_percentile(&entries, percent).as_millis());
        assert!(latencies[0] < 30 && latencies[1] < 200, "{fault:?} of {name}: {latencies:?}");
        simulation.clear_faults(name, 0);
        simulation.check_quiescence();
    }
}

#[test]
fn held_requests_are_hedged_at_the_parents_of_the_signers() {
    let simulation = &mut start_cluster();
    let sessions = create_reserved_sessions(simulation, 800);
    let entries = run_reserved_sessions(simulation, sessions, 500, |simulation| {
        let fault = Fault::HeldRequests(RecordDelay { percent: 5, delay: HOLD_DURATION });
        for (name, replica) in SIGNERS.iter().flat_map(|name| [0, 1, 2].map(|index| (name, index)))
        {
            simulation.inject_fault(name, replica, fault);
        }
    });
    let latency = find_percentile(&entries, 99);
    assert!(latency < Duration::from_millis(100), "{latency:?}");
    let [upper_count, lowest_count] =
        ["region", "team"].map(|name| simulation.read_metric(name, "substitute_requests_total"));
    assert!(4 * upper_count < lowest_count, "{upper_count} and {lowest_count} hedges");
    simulation.check_quiescence();
}

#[test]
fn failover_of_every_reservation_near_capacity_fails_no_session() {
    for (name, fault) in [(SIGNER, Fault::Crash), (WITNESS, Fault::Pause)] {
        let simulation = &mut start_cluster();
        let sessions = create_reserved_sessions(simulation, 1200);
        for name in GROUPS.iter().chain(&SIGNERS) {
            simulation.set_capacity(name, Capacity::from_rate(500, 1));
        }
        let entries = run_reserved_sessions(simulation, sessions, 450, |simulation| {
            simulation.inject_fault(name, 0, fault)
        });
        let latency = find_max_latency(&entries);
        assert!(latency < Duration::from_millis(500), "{fault:?} of {name}: {latency:?}");
    }
}

#[test]
fn reservation_goes_to_a_replica_that_can_share_it() {
    let simulation = &mut start_cluster();
    (1..3).for_each(|replica| simulation.cut_link(SIGNER, replica, SIGNER));
    simulation.inject_fault(SIGNER, 0, Fault::Crash);
    simulation.clear_faults(SIGNER, 0);
    simulation.run_for(SETTLING_DURATION);
    let call = create_reserved_session(simulation, "n");
    assert_eq!([0, 1, 2].map(|replica| count_entries(simulation, replica)), [0, 1, 1]);
    simulation.inject_fault(SIGNER, 0, Fault::Crash);
    simulation.execute_call(call).unwrap();
}

#[test]
fn release_reaches_the_siblings_of_a_dead_issuer() {
    let simulation = &mut start_cluster();
    reserve_nonce(simulation, "n");
    ["team", SIGNER].iter().for_each(|name| simulation.inject_fault(name, 0, Fault::Crash));
    assert_eq!([1, 2].map(|replica| count_entries(simulation, replica)), [1; 2]);
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
    simulation.run_for(Duration::from_millis(100));
    assert_eq!([1, 2].map(|replica| count_entries(simulation, replica)), [0; 2]);
}

#[test]
fn shared_reservation_is_lost_only_if_every_replica_says_so() {
    let simulation = &mut start_cluster();
    reserve_nonce(simulation, "n");
    (0..2).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Crash));
    (0..2).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    simulation.run_for(SETTLING_DURATION);
    simulation.inject_fault(SIGNER, 2, Fault::Pause);
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Unknown);
    simulation.clear_faults(SIGNER, 2);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Lost);
}

#[test]
fn cordon_or_silence_of_one_replica_endangers_no_shared_reservation() {
    let simulation = &mut start_cluster();
    reserve_nonce(simulation, "n");
    let epoch = read_epoch(simulation);
    simulation.set_cordoned(SIGNER, 0, true);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(assess_nonce(simulation, "n"), (ReservationState::Live, false));
    simulation.inject_fault(SIGNER, 0, Fault::Pause);
    simulation.run_for(SETTLING_DURATION);
    assert_eq!(assess_nonce(simulation, "n"), (ReservationState::Live, false));
    assert_eq!(read_epoch(simulation), epoch);

    simulation.inject_fault(SIGNER, 1, Fault::Pause);
    simulation.run_for(SETTLING_DURATION);
    assert_ne!(read_epoch(simulation), epoch);
    assert_eq!(assess_nonce(simulation, "n"), (ReservationState::Unknown, true));
}

#[test]
fn local_reservation_is_at_risk_once_a_new_one_would_be_shared() {
    let simulation = &mut start_cluster();
    (0..2).for_each(|replica| simulation.inject_fault(SIGNER, replica, Fault::Partition));
    simulation.run_for(SETTLING_DURATION);
    reserve_nonce(simulation, "local");
    assert_eq!(assess_nonce(simulation, "local"), (ReservationState::Live, false));
    let epoch = read_epoch(simulation);
    (0..2).for_each(|replica| simulation.clear_faults(SIGNER, replica));
    simulation.run_for(SETTLING_DURATION);
    assert_ne!(read_epoch(simulation), epoch);
    assert_eq!(assess_nonce(simulation, "local"), (ReservationState::Live, true));
}
