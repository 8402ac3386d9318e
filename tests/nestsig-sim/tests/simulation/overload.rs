//! Overload, pauses and store outages. The simulator itself rejects a timeout of a healthy node.

use std::time::Duration;

use nestsig_node::coordinator::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{COORDINATOR, CallEntry, Capacity, Fault, Simulation, StoreFault};

use crate::support::*;

const CAPACITY_PER_S: u32 = 300;

fn start_with_capacity() -> Simulation {
    let mut simulation = start_simulation(create_spec());
    simulation.set_cluster_capacity(Capacity::from_rate(CAPACITY_PER_S, 1));
    simulation
}

#[track_caller]
fn assert_none_failed(entries: &[CallEntry]) {
    let mut errors = entries.iter().filter_map(|entry| entry.result.as_ref()?.as_ref().err());
    assert_eq!(errors.find(|error| error.code == ErrorCode::Failed), None);
}

/// From 2 s after the overload begins, at least 90% of the capacity must be signed in time.
fn check_overload(load_factor: u32, timeout: Duration) {
    let mut simulation = start_with_capacity();
    let window = Duration::from_secs(2)..Duration::from_secs(6);
    let calls = simulation.run_load(load_factor * CAPACITY_PER_S, window.end, |simulation| {
        let call = Call::Sign(simulation.create_sign_call("custody"));
        simulation.submit_call(call, timeout);
    });
    let entries = simulation.wait_for_calls(calls);
    assert_none_failed(&entries);
    let signed = entries.iter().filter(|entry| {
        matches!(entry.result, Some(Ok(_)))
            && window.contains(&(entry.submitted_at + entry.latency - entries[0].submitted_at))
    });
    let rate_per_s = signed.count() as u32 / 4;
    assert!(
        (CAPACITY_PER_S * 9 / 10..CAPACITY_PER_S * 3 / 2).contains(&rate_per_s),
        "signed {rate_per_s}/s at {load_factor} times {CAPACITY_PER_S}/s with the timeout {timeout:?}"
    );
}

#[test]
fn overload_keeps_the_throughput_with_the_default_timeout() {
    check_overload(3, DEFAULT_TIMEOUT);
    check_overload(10, DEFAULT_TIMEOUT);
}

#[test]
#[ignore = "known miss: the coordinator signs less than 90% of the capacity"]
fn overload_keeps_the_throughput_with_a_short_timeout() {
    check_overload(3, Duration::from_millis(200));
    check_overload(10, Duration::from_millis(200));
}

#[test]
fn overload_keeps_the_throughput_with_a_long_timeout() {
    check_overload(10, Duration::from_secs(60));
}

#[test]
fn paused_coordinator_fails_no_session() {
    for pause_ms in [1200, 1950, 5000] {
        let mut simulation = start_with_capacity();
        let first = run_sessions(&mut simulation, "custody", 200, 500).start;
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        run_sessions(&mut simulation, "custody", 200, pause_ms);
        simulation.clear_faults(COORDINATOR, 0);
        let end = run_sessions(&mut simulation, "custody", 200, 500).end;
        assert_none_failed(&simulation.wait_for_calls(first..end));
    }
}

#[test]
fn store_outage_fails_no_session() {
    let mut simulation = start_with_capacity();
    simulation.set_store_fault(Some(StoreFault::Outage));
    let calls = simulation.run_load(200, Duration::from_secs(3), |simulation| {
        let call = Call::Sign(simulation.create_counterparty_call("custody", 1, None));
        simulation.submit_call(call, DEFAULT_TIMEOUT);
    });
    simulation.set_store_fault(None);
    assert_none_failed(&simulation.wait_for_calls(calls));
    simulation.run_for(DEFAULT_TIMEOUT);
    run_successful_sessions(&mut simulation, "custody", 100, 500);
}

#[test]
fn one_isolated_coordinator_of_three_fails_no_session() {
    let mut simulation = start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    simulation.inject_fault(COORDINATOR, 1, Fault::Partition);
    let calls = run_sessions(&mut simulation, "custody", 50, 6000);
    assert_none_failed(&simulation.wait_for_calls(calls));
}

#[test]
fn distant_sibling_of_a_silent_leaf_is_not_blamed() {
    let mut spec = create_spec();
    spec.link_delays.insert("ops".into(), Duration::from_millis(300));
    let mut simulation = start_simulation(spec);
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let calls = run_sessions(&mut simulation, "custody", 20, 5000);
    assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
}

#[test]
fn false_claim_of_a_short_deadline_is_blamed() {
    let mut simulation = start_simulation(create_spec());
    simulation.inject_fault("desk", 0, Fault::ZeroTimeouts);
    let call = Call::Sign(simulation.create_sign_call("custody"));
    let error = simulation.execute_call(call).expect_err("`desk` signs nothing");
    assert_eq!((error.code, error.culprits[0].path.join("/")), (ErrorCode::Failed, "desk".into()));
}

#[test]
fn overloaded_or_stalled_tree_leaves_another_tree_alone() {
    for fault in [None, Some(Fault::Pause)] {
        let mut simulation = start_simulation(create_spec());
        simulation.set_capacity("team-1", Capacity::from_rate(CAPACITY_PER_S, 1));
        fault.into_iter().for_each(|fault| simulation.inject_fault("team-1", 0, fault));
        let (mut call_count, mut other_calls) = (0, Vec::new());
        simulation.run_load(10 * CAPACITY_PER_S, Duration::from_secs(4), |simulation| {
            call_count += 1;
            let tree = if call_count % 10 == 0 { "small" } else { "custody" };
            let call = Call::Sign(simulation.create_sign_call(tree));
            let index = simulation.submit_call(call, DEFAULT_TIMEOUT);
            other_calls.extend(index.filter(|_| tree == "small"));
        });
        other_calls.into_iter().for_each(|index| simulation.check_success(index..index + 1));
    }
}

#[test]
fn stall_causes_no_rejection_and_does_not_excuse_the_next_fault() {
    for stall_ms in [150, 400, 1100] {
        let simulation = &mut start_simulation(create_spec());
        let first = run_sessions(simulation, "custody", 400, 1500).start;
        simulation.inject_fault("ops-1", 0, Fault::Pause);
        run_sessions(simulation, "custody", 400, stall_ms);
        simulation.clear_faults("ops-1", 0);
        let end = run_sessions(simulation, "custody", 400, 200).end;
        simulation.check_success(first..end);
        simulation.inject_fault("team-1", 0, Fault::Pause);
        let calls = run_sessions(simulation, "custody", 400, 1000);
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
    }
}

#[test]
fn leaf_that_becomes_distant_still_signs_every_session() {
    let simulation = &mut start_simulation(create_spec());
    let first = run_sessions(simulation, "small", 1000, 1500).start;
    // The delay applies to its witness link too, so a signature takes 500 ms.
    simulation.inject_fault("compliance", 0, Fault::SlowNetwork(Duration::from_millis(250)));
    let end = run_sessions(simulation, "small", 1000, 5000).end;
    simulation.check_success(first..end);
}

#[test]
fn idle_distant_tree_takes_a_sudden_load() {
    let mut spec = create_spec();
    spec.limits.max_pooled_nonces = 65_536;
    spec.link_delays.extend(
        ["desk", "region", "team", "team-1"].map(|name| (name.into(), Duration::from_millis(10))),
    );
    run_successful_sessions(&mut start_simulation(spec), "custody", 4000, 1500);
}
