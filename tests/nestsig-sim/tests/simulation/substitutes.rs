//! A session with a reserved nonce goes through another replica if its holder is overdue.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode, ReservationState};
use nestsig_sim::{CallEntry, Capacity, ClusterSpec, Fault, Misbehavior, RecordDelay, Simulation};

use crate::reservations::{CHANNEL, create_reservation_call, create_reserved_session, query_state};
use crate::support::*;

pub(crate) const GROUPS: [&str; 4] = ["ops", "desk", "region", "team"];
pub(crate) const HOLD_DURATION: Duration = Duration::from_millis(250);

pub(crate) fn create_replicated_spec(replica_count: usize) -> ClusterSpec {
    let mut spec =
        GROUPS.iter().fold(create_spec(), |spec, name| spec.with_replicas(name, replica_count));
    spec.limits.max_reserved_nonces = 4096;
    spec
}

/// Reserves `count` nonces, and returns a session for each.
pub(crate) fn create_reserved_sessions(simulation: &mut Simulation, count: usize) -> Vec<Call> {
    simulation.run_for(Duration::from_secs(1));
    let mut sessions = Vec::new();
    for index in 0..count {
        let nonce_id = format!("n{index}");
        simulation.submit_call(create_reservation_call(&nonce_id), DEFAULT_TIMEOUT);
        let call = simulation.create_counterparty_call("custody", CHANNEL, Some(&nonce_id));
        sessions.push(Call::Sign(call));
        simulation.run_for(Duration::from_millis(u64::from(index % 8 == 7) * 8));
    }
    simulation.run_for(Duration::from_secs(1));
    sessions
}

/// Submits `sessions` at `rate_per_s`, and calls `inject_fault` after the first eighth. Returns the later ones.
pub(crate) fn run_reserved_sessions(
    simulation: &mut Simulation,
    sessions: Vec<Call>,
    rate_per_s: u32,
    inject_fault: impl FnOnce(&mut Simulation),
) -> Vec<CallEntry> {
    let (warm_up_count, mut inject_fault) = (sessions.len() / 8, Some(inject_fault));
    let mut indexes = Vec::new();
    for (index, call) in sessions.into_iter().enumerate() {
        if let Some(inject_fault) = inject_fault.take_if(|_| index == warm_up_count) {
            inject_fault(simulation);
        }
        indexes.extend(simulation.submit_call(call, DEFAULT_TIMEOUT));
        simulation.run_for(Duration::from_secs(1) / rate_per_s);
    }
    let calls = indexes[0]..indexes[0] + indexes.len();
    simulation.check_success(calls.clone());
    simulation.wait_for_calls(calls).split_off(warm_up_count)
}

pub(crate) fn find_percentile(entries: &[CallEntry], percent: usize) -> Duration {
    let mut latencies = Vec::from_iter(entries.iter().map(|entry| entry.latency));
    latencies.sort_unstable();
    latencies[(latencies.len() - 1) * percent / 100]
}

#[test]
fn faulty_holder_delays_only_the_first_sessions() {
    let all_requests = RecordDelay { percent: 100, delay: Duration::from_secs(3) };
    for fault in [
        Fault::Crash,
        Fault::Pause,
        Fault::Partition,
        Fault::OneWayPartition,
        Fault::SlowNetwork(Duration::from_millis(400)),
        Fault::HeldRequests(all_requests),
    ] {
        for name in ["desk", "team"] {
            let simulation = &mut start_simulation(create_replicated_spec(2));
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
}

#[test]
fn requests_that_a_group_holds_are_hedged() {
    let simulation = &mut start_simulation(create_replicated_spec(3));
    let sessions = create_reserved_sessions(simulation, 600);
    let entries = run_reserved_sessions(simulation, sessions, 500, |simulation| {
        let fault = Fault::HeldRequests(RecordDelay { percent: 5, delay: HOLD_DURATION });
        for (name, replica) in GROUPS.iter().flat_map(|name| [0, 1, 2].map(|index| (name, index))) {
            simulation.inject_fault(name, replica, fault);
        }
    });
    let latency = find_percentile(&entries, 99);
    assert!(latency < Duration::from_millis(100), "{latency:?}");
    simulation.check_quiescence();
}

/// A session through a sibling costs a group a rebuilt nonce as well as a signature.
#[test]
fn pause_of_a_group_near_capacity_fails_no_session() {
    for name in ["desk", "region"] {
        let simulation = &mut start_simulation(create_replicated_spec(3));
        let sessions = create_reserved_sessions(simulation, 1600);
        for name in GROUPS.iter().chain(&["ops-1", "ops-2", "desk-1", "team-1", "team-2"]) {
            simulation.set_capacity(name, Capacity::from_rate(500, 1));
        }
        let entries = run_reserved_sessions(simulation, sessions, 450, |simulation| {
            simulation.inject_fault(name, 0, Fault::Pause)
        });
        let latency = find_max_latency(&entries);
        assert!(latency < Duration::from_millis(500), "{name}: {latency:?}");
    }
}

#[test]
fn reservation_from_before_a_restart_signs_without_a_second_trip_from_the_top() {
    let mut spec = create_spec();
    spec.link_delays =
        ["desk", "region", "team"].map(|name| (name.into(), Duration::from_millis(340))).into();
    let simulation = &mut start_simulation(spec);
    simulation.run_for(Duration::from_secs(5));
    simulation.submit_call(create_reservation_call("n"), 4 * DEFAULT_TIMEOUT);
    simulation.run_for(4 * DEFAULT_TIMEOUT);
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault("desk", 0, Fault::Crash);
    simulation.clear_faults("desk", 0);
    simulation.run_for(Duration::from_secs(8));
    simulation.execute_call(call).unwrap();
}

#[test]
fn slow_signer_does_not_multiply_requests_by_the_replicas_above_it() {
    let mut spec = create_replicated_spec(3);
    spec.approver_signers.insert("team-1".into());
    spec.approver_delays.insert("team-1".into(), Duration::from_millis(150));
    let simulation = &mut start_simulation(spec);
    let sessions = create_reserved_sessions(simulation, 800);
    run_reserved_sessions(simulation, sessions, 100, |_| {});
    let hedge_count: usize = (GROUPS.iter().chain(&[nestsig_sim::COORDINATOR]))
        .map(|name| simulation.read_metric(name, "substitute_requests_total"))
        .sum();
    assert!((1..400).contains(&hedge_count), "{hedge_count}");
}

#[test]
fn corrupt_replica_of_a_group_fails_no_session() {
    for (name, corrupt_replica) in [("desk", 0), ("team", 0), ("desk", 1), ("team", 1)] {
        let simulation = &mut start_simulation(create_replicated_spec(2));
        let sessions = create_reserved_sessions(simulation, 80);
        run_reserved_sessions(simulation, sessions, 100, |simulation| {
            let held_requests = RecordDelay { percent: 30, delay: HOLD_DURATION };
            simulation.inject_fault(name, 0, Fault::HeldRequests(held_requests));
            let fault = Fault::Dishonest(Misbehavior::CorruptSignatures);
            simulation.inject_fault(name, corrupt_replica, fault);
        });
    }
}

#[test]
fn corrupt_holder_is_named_if_its_sibling_lacks_the_nonce() {
    let simulation = &mut start_simulation(create_replicated_spec(2).with_replicas("team-1", 2));
    simulation.run_for(Duration::from_secs(1));
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::CorruptSignatures));
    let result = simulation.execute_call(call);
    assert_culprit(&result, ErrorCode::Failed, LEAF_PATH, "invalid_partial_signature");
}

#[test]
fn reservation_does_not_wait_for_a_paused_replica() {
    for name in ["desk", "team"] {
        let simulation = &mut start_simulation(create_replicated_spec(2));
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault(name, 0, Fault::Pause);
        let index = simulation.submit_to_replica(0, create_reservation_call("late"));
        simulation.wait_for_result(index).unwrap();
        let latency = simulation.get_call(index).latency;
        assert!(latency < Duration::from_millis(300), "{name}: {latency:?}");
        simulation.execute_call(Call::ReleaseNonce { nonce_id: "late".into() }).unwrap();
        simulation.clear_faults(name, 0);
        simulation.check_quiescence();
    }
}

/// The slow replica misses heartbeats, but each of its delayed frames makes it healthy again.
#[test]
fn reservations_do_not_return_to_a_replica_that_has_stalled_them() {
    for case @ (delay_ms, has_refusals) in [(250, false), (250, true), (400, false), (400, true)] {
        let simulation =
            &mut start_simulation(create_replicated_spec(2).with_replicas("team-1", 2));
        simulation.run_for(Duration::from_secs(1));
        if has_refusals {
            // Each group's replicas fail one round, which their parent remembers.
            simulation.inject_fault("team-1", 0, Fault::Pause);
            simulation.execute_call(create_reservation_call("refused")).unwrap();
            simulation.clear_faults("team-1", 0);
            simulation.run_for(Duration::from_secs(1));
        }
        simulation.inject_fault("team", 0, Fault::SlowNetwork(Duration::from_millis(delay_ms)));
        let mut count = 0;
        let calls = simulation.run_load(80, Duration::from_secs(2), |simulation| {
            count += 1;
            simulation.submit_call(create_reservation_call(&format!("n{count}")), DEFAULT_TIMEOUT);
        });
        let entries = simulation.wait_for_calls(calls);
        assert_answers(&entries, &["ok"], case);
        let latency = find_max_latency(&entries);
        assert!(latency < Duration::from_millis(300), "{case:?}: {latency:?}");
    }
}

/// The sibling sees what it would after a restart of `desk-1`, so its answer can never show a loss.
#[test]
fn sibling_that_lacks_the_address_of_a_holder_finds_no_loss() {
    let simulation = &mut start_simulation(create_spec().with_replicas("desk", 2));
    simulation.reconfigure_replicas(
        |spec| *spec = spec.clone().with_replicas("desk-1", 2),
        |name, replica| (name, replica) != ("desk", 1),
    );
    simulation.inject_fault("desk-1", 0, Fault::Crash);
    simulation.run_for(Duration::from_secs(1));
    let call = create_reserved_session(simulation, "n");
    simulation.clear_faults("desk-1", 0);
    simulation.inject_fault("desk", 0, Fault::Pause);
    simulation.run_for(Duration::from_secs(2));
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Unknown);
    simulation.clear_faults("desk", 0);
    simulation.execute_call(call).unwrap();
}

#[test]
fn sibling_signs_for_a_group_that_is_cut_off_from_a_child() {
    for (name, child) in [("desk", "desk-1"), ("team", "team-1")] {
        let simulation = &mut start_simulation(create_replicated_spec(2));
        let sessions = create_reserved_sessions(simulation, 160);
        let entries = run_reserved_sessions(simulation, sessions, 20, |simulation| {
            simulation.cut_link(name, 0, child)
        });
        let latency = find_max_latency(&entries);
        assert!(latency < Duration::from_millis(200), "{name}: {latency:?}");
    }
}
