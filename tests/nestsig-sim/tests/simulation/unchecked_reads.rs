//! The store operations of a channel update, and the races that its omitted or concurrent reads could lose.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, ErrorCode, ReservationState, SignCall};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Simulation, StoreFault};

use crate::reservations::*;
use crate::reserved_attempts::run_until_attempt;
use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);
const STORE_WITNESS_COUNT: usize = 4;

fn start_cluster(round_trip: Duration) -> Simulation {
    let mut spec = create_spec().with_replicas(COORDINATOR, 2);
    spec.link_delays.extend((!round_trip.is_zero()).then(|| ("team-1".into(), round_trip)));
    let mut simulation = start_simulation(spec);
    simulation.run_for(Duration::from_secs(2));
    simulation
}

/// Makes coordinator 1 miss, in its local reads, all that is written in the next 500 ms.
fn start_lag(simulation: &mut Simulation) {
    simulation.run_for(Duration::from_secs(1));
    simulation.set_replication_lag(1, Duration::from_millis(500));
}

fn execute_for_code(simulation: &mut Simulation, replica: usize, call: &Call) -> Option<ErrorCode> {
    execute_on_replica(simulation, replica, call).err().map(|error| error.code)
}

fn create_erasure(call: &Call) -> Call {
    Call::EraseSession { session_id: call.get_id().expect("a session has an ID").into() }
}

fn count_requests(simulation: &Simulation) -> usize {
    simulation.read_metric("ops-1", "signer_requests_total")
}

#[test]
fn each_call_of_an_update_waits_for_one_trip_and_its_writes() {
    let simulation = &mut start_cluster(ROUND_TRIP);
    let public_nonce = reserve_nonce(simulation, "n").public_nonce;
    let ours = simulation.create_counterparty_call("custody", CHANNEL, Some("n"));
    let ours = Call::Sign(simulation.add_counterparty_signature(&ours, &public_nonce));
    let theirs = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, None));
    simulation.run_for(Duration::from_secs(1));
    simulation.set_store_latency(ROUND_TRIP);
    let (erasure, reservation) = (create_erasure(&ours), create_reservation_call("next"));
    for (call, expected_count) in [(theirs, 2), (ours, 3), (erasure, 2), (reservation, 2)] {
        let index = simulation.submit_to_replica(0, call.clone());
        simulation.wait_for_result(index).unwrap();
        let round_trip_count = simulation.get_call(index).latency.div_duration_f64(ROUND_TRIP);
        assert_eq!(round_trip_count as u32, expected_count, "{call:?}");
    }
}

#[test]
fn lagging_coordinator_returns_no_erased_result() {
    for is_reserved in [false, true] {
        let simulation = &mut start_cluster(Duration::ZERO);
        let call = match is_reserved {
            true => create_reserved_session(simulation, "n"),
            false => Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, None)),
        };
        start_lag(simulation);
        execute_on_replica(simulation, 0, &call).unwrap();
        execute_on_replica(simulation, 0, &create_erasure(&call)).unwrap();
        let attempt_count = simulation.read_replica_metric(COORDINATOR, 1, "attempts_total");
        simulation.set_store_latency(ROUND_TRIP);
        assert_eq!(execute_for_code(simulation, 1, &call), Some(ErrorCode::Erased));
        assert!(simulation.read_replica_metric(COORDINATOR, 1, "attempts_total") > attempt_count);
        simulation.check_quiescence();
    }
}

#[test]
fn lagging_coordinator_finds_the_completion_or_its_interrupted_erasure() {
    for is_erased in [false, true] {
        let simulation = &mut start_cluster(Duration::ZERO);
        let call = simulation.create_counterparty_call("custody", CHANNEL, None);
        let first_call = Call::Sign(call.clone());
        start_lag(simulation);
        let Ok(Answer::Session(result)) = execute_on_replica(simulation, 0, &first_call) else {
            panic!("expected a session's result")
        };
        let expected = if is_erased {
            simulation.set_store_fault(Some(StoreFault::LostAcknowledgements));
            execute_on_replica(simulation, 0, &create_erasure(&first_call)).unwrap_err();
            simulation.set_store_fault(None);
            Err(ErrorCode::Erased)
        } else {
            let call = simulation.add_counterparty_signature(&call, &result.partial.unwrap().0);
            Ok(execute_on_replica(simulation, 1, &Call::Sign(call)).unwrap())
        };
        let request_count = count_requests(simulation);
        let actual = execute_on_replica(simulation, 1, &first_call).map_err(|error| error.code);
        assert_eq!(actual, expected);
        assert!(count_requests(simulation) > request_count, "its first read must have missed");
    }
}

#[test]
fn used_session_id_on_a_lagging_coordinator_spends_no_reservation() {
    // The linearizable reads end after the attempt, during it, or before its job.
    for (store_latency, job_delay) in [
        (2 * ROUND_TRIP, Duration::ZERO),
        (ROUND_TRIP / 2, Duration::ZERO),
        (ROUND_TRIP / 10, 10 * ROUND_TRIP),
    ] {
        let simulation = &mut start_cluster(ROUND_TRIP);
        let call = create_reserved_session(simulation, "n");
        start_lag(simulation);
        let code = execute_for_code(simulation, 0, &create_erasure(&call));
        assert_eq!(code, Some(ErrorCode::NotFound));
        simulation.set_store_latency(store_latency);
        simulation.inject_fault(COORDINATOR, 1, Fault::SlowJobs(job_delay));
        assert_eq!(execute_for_code(simulation, 1, &call), Some(ErrorCode::Conflict));
        assert_eq!(simulation.read_replica_metric(COORDINATOR, 1, "attempts_total"), 1);
        simulation.run_for(Duration::from_secs(2));
        simulation.clear_faults(COORDINATOR, 1);
        assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
        let call = copy_request(simulation, &call);
        execute_on_replica(simulation, 0, &call).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn lagging_coordinator_signs_with_a_new_reservation_and_not_with_a_released_one() {
    let simulation = &mut start_cluster(Duration::ZERO);
    let released = create_reserved_session(simulation, "released");
    start_lag(simulation);
    simulation.stall_link(COORDINATOR, 0, "ops");
    simulation.stall_link(COORDINATOR, 0, "desk");
    let release = Call::ReleaseNonce { nonce_id: "released".into() };
    execute_on_replica(simulation, 0, &release).unwrap();
    simulation.set_store_latency(ROUND_TRIP / 2);
    assert_eq!(execute_for_code(simulation, 1, &released), Some(ErrorCode::Conflict));
    assert_eq!(count_requests(simulation), 1, "the holders must have missed the cancellation");
    execute_on_replica(simulation, 1, &create_reservation_call("new")).unwrap();
    let call = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("new")));
    execute_on_replica(simulation, 1, &call).unwrap();
}

/// Leaves the reservation `n` only in store 0, unconfirmed, and moves the coordinator to a copy without it.
fn lose_reservation_in_failover() -> Simulation {
    let mut simulation = start_simulation(create_spec());
    simulation.run_for(Duration::from_secs(2));
    let copy_index = simulation.copy_store(0);
    simulation.set_peeked_store(Some(0));
    (0..STORE_WITNESS_COUNT).for_each(|index| simulation.crash_store_witness(index));
    simulation.submit_to_replica(0, create_reservation_call("n"));
    simulation.run_for(ROUND_TRIP);
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.switch_store(0, copy_index);
    simulation.set_peeked_store(Some(copy_index));
    (0..STORE_WITNESS_COUNT).for_each(|index| simulation.start_store_witness(index));
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_secs(4));
    simulation
}

#[test]
fn reservation_that_a_failover_has_lost_gives_no_answer() {
    for (is_reserved_again, has_counterparty_part) in [(false, false), (true, false), (true, true)]
    {
        let simulation = &mut lose_reservation_in_failover();
        let mut call = simulation.create_counterparty_call("custody", CHANNEL, Some("n"));
        let reservation = is_reserved_again.then(|| reserve_nonce(simulation, "n"));
        if let Some(reservation) = reservation.filter(|_| has_counterparty_part) {
            call = simulation.add_counterparty_signature(&call, &reservation.public_nonce);
        }
        let call = Call::Sign(call);
        simulation.set_peeked_store(Some(0));
        simulation.set_store_latency(ROUND_TRIP);
        let expected =
            if is_reserved_again { ErrorCode::OutcomeUnknown } else { ErrorCode::NotFound };
        assert_eq!(execute_for_code(simulation, 0, &call), Some(expected));
        assert_eq!(simulation.read_metric(COORDINATOR, "attempts_total"), 1);

        simulation.set_peeked_store(Some(1));
        let reservation = reserve_nonce(simulation, "n");
        let Ok(Answer::Session(result)) = execute_on_replica(simulation, 0, &call) else {
            panic!("expected a session's result")
        };
        assert_eq!(result.partial.unwrap().0, reservation.public_nonce);
    }
}

#[test]
fn claim_after_retention_has_deleted_a_release_gives_no_signature() {
    let simulation = &mut start_cluster(ROUND_TRIP);
    simulation.start_wall_clock();
    simulation.copy_store(0);
    let nonce_id = simulation.draw_id("nonce");
    let Call::Sign(call) = create_reserved_session(simulation, &nonce_id) else { unreachable!() };
    // An ID without a time never expires.
    let index =
        run_until_attempt(simulation, &Call::Sign(SignCall { session_id: "s".into(), ..call }));
    simulation.run_for(ROUND_TRIP * 3 / 4);
    simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
    simulation.run_for(ROUND_TRIP);
    execute_on_replica(simulation, 1, &Call::ReleaseNonce { nonce_id: nonce_id.clone() }).unwrap();
    simulation.run_for(ROUND_TRIP);
    simulation.start_full_sweep(1);
    simulation.run_for(ROUND_TRIP);
    assert_eq!(
        execute_for_code(simulation, 1, &Call::GetNonce { nonce_id }),
        Some(ErrorCode::Expired)
    );
    simulation.clear_faults(COORDINATOR, 0);
    assert_eq!(simulation.wait_for_result(index).unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(simulation.read_metric("team-1", "signer_partial_signatures_total"), 1);
}

#[test]
fn coordinator_without_a_store_spends_no_nonce_of_a_top_level_device() {
    let topology = TOPOLOGY.replace(r#"custody = ["ops", "#, r#"custody = ["compliance", "#);
    let mut spec = ClusterSpec::new(&topology).with_replicas(COORDINATOR, 2);
    spec.unannounced_nodes.insert("compliance".into());
    let simulation = &mut start_simulation(spec);
    simulation.run_for(Duration::from_secs(2));
    let call = create_reserved_session(simulation, "n");
    simulation.run_for(Duration::from_secs(1));
    simulation.set_store_fault(Some(StoreFault::Outage));
    assert_eq!(execute_for_code(simulation, 0, &call), Some(ErrorCode::OutcomeUnknown));
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.set_store_fault(None);
    execute_on_replica(simulation, 1, &call).unwrap();
}
