//! Below capacity, a stall rejects nothing, and signing recovers once it ends.

use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_sim::{COORDINATOR, CallEntry, Capacity, ClusterSpec, Fault};

use crate::support::*;

/// The round trip to `desk` in ms, and whether the groups have their own auditors.
const CASES: [(u64, bool); 4] = [(0, false), (50, true), (200, false), (450, true)];

#[track_caller]
fn assert_no_rejection(entries: &[CallEntry], case: impl std::fmt::Debug) {
    let counts = count_answers(entries);
    assert!(!counts.contains_key("overloaded"), "case {case:?}: {counts:?}");
}

/// Stops all replicas of two deep signers with `fault` for `duration_ms`, and then restarts one every 120 ms.
/// Returns the calls from 100 ms before the outage until its backlog has drained. Each signer can
/// serve `capacity_per_s`, and the load is 1,300 per second.
fn run_short_outage(
    fault: Fault,
    duration_ms: u64,
    coordinator_count: usize,
    capacity_per_s: u32,
) -> Vec<CallEntry> {
    const BRANCHED_TOPOLOGY: &str = r#"
        signers = ["ops", "east-1", "west-1"]
        [groups]
        regions = ["east", "west"]
        east = ["east-a"]
        east-a = ["east-1"]
        west = ["west-a"]
        west-a = ["west-1"]
        [trees]
        main = ["ops", "regions"]
    "#;
    const RATE_PER_S: u32 = 1300;
    let mut spec =
        ClusterSpec::new(BRANCHED_TOPOLOGY).with_replicas(COORDINATOR, coordinator_count);
    spec.limits.max_pooled_nonces = 16_384;
    for name in ["regions", "east", "east-a", "east-1", "west", "west-a", "west-1"] {
        spec = spec.with_replicas(name, 2);
        spec.link_delays.insert(name.into(), Duration::from_millis(6));
    }
    let simulation = &mut start_simulation(spec);
    simulation.set_cluster_capacity(Capacity::from_rate(capacity_per_s, 2));
    run_sessions(simulation, "main", RATE_PER_S, 1500);
    let first = run_sessions(simulation, "main", RATE_PER_S, 100).start;
    let replicas = [("east-1", 0), ("east-1", 1), ("west-1", 0), ("west-1", 1)];
    replicas.iter().for_each(|&(name, replica)| simulation.inject_fault(name, replica, fault));
    run_sessions(simulation, "main", RATE_PER_S, duration_ms);
    for (name, replica) in replicas {
        simulation.inject_fault(name, replica, Fault::Crash);
        run_sessions(simulation, "main", RATE_PER_S, 120);
        simulation.clear_faults(name, replica);
    }
    let end = run_sessions(simulation, "main", RATE_PER_S, 800).end;
    simulation.wait_for_calls(first..end)
}

#[test]
fn short_power_loss_of_two_signers_costs_no_session() {
    for case @ (coordinator_count, capacity_per_s) in [(1, 4000), (3, 3300)] {
        let entries = run_short_outage(Fault::Pause, 1000, coordinator_count, capacity_per_s);
        assert_answers(&entries, &["ok"], case);
    }
}

/// A backlog is served newest first until the first delivery, and while its oldest call lacks time.
#[test]
#[should_panic(expected = "unsigned sessions")]
fn outage_costs_only_the_sessions_that_it_outlasts() {
    for (fault, duration_ms, coordinator_count, max_count) in
        [(Fault::Crash, 1000, 1, 0), (Fault::Pause, 1400, 3, 650)]
    {
        let entries = run_short_outage(fault, duration_ms, coordinator_count, 3300);
        let count = entries.len() - count_results(&entries, None);
        assert!(count <= max_count, "{fault:?}: {count} unsigned sessions, limit {max_count}");
    }
}

#[test]
fn sessions_that_expire_as_an_outage_ends_name_no_healthy_child() {
    let entries = run_short_outage(Fault::Pause, 1400, 3, 3300);
    let counts = count_answers(&entries);
    let is_expected = |answer: &String| answer == "ok" || answer.contains(" regions");
    assert!(counts.len() > 1 && counts.keys().all(is_expected), "{counts:?}");
}

#[test]
fn retries_do_not_keep_rate_limits_exhausted() {
    for (case, rate_per_s) in CASES.into_iter().zip([85, 70, 80, 70]) {
        let mut spec = create_distant_spec(case.0, case.1);
        for (name, limit) in [("ops-1", 100), ("ops-2", 120), ("desk-1", 100), ("team-1", 105)] {
            let policy =
                Policy { max_signatures_per_second: NonZeroU32::new(limit), ..Policy::default() };
            spec.policies.insert(name.into(), policy);
        }
        let simulation = &mut start_simulation(spec);
        run_sessions(simulation, "custody", rate_per_s, 3000);
        simulation.inject_fault("team-1", 0, Fault::Pause);
        run_sessions(simulation, "custody", rate_per_s, 2000);
        simulation.clear_faults("team-1", 0);
        run_sessions(simulation, "custody", 4000, 100);
        run_sessions(simulation, "custody", rate_per_s, 8000);
        let calls = run_sessions(simulation, "custody", rate_per_s, 3000);
        let entries = simulation.wait_for_calls(calls);
        assert_answers(&entries, &["ok"], case);
        let latency = find_max_latency(&entries);
        assert!(latency < Duration::from_millis(2 * case.0 + 20), "{case:?}: {latency:?}");
    }
}

#[test]
fn distant_tree_names_its_stalled_leaf_and_then_signs_again() {
    for (case, fault) in
        CASES.into_iter().flat_map(|case| [(case, Fault::Pause), (case, Fault::Crash)])
    {
        let simulation = &mut start_simulation(create_distant_spec(case.0, case.1));
        run_sessions(simulation, "custody", 200, 12 * case.0 + 500);
        simulation.inject_fault("team-1", 0, fault);
        let first = run_sessions(simulation, "custody", 200, 6000).start;
        simulation.clear_faults("team-1", 0);
        run_sessions(simulation, "custody", 200, 12 * case.0 + 500);
        let calls = run_sessions(simulation, "custody", 200, 1000);
        assert_answers(&simulation.wait_for_calls(calls.clone()), &["ok"], (case, fault));
        let (path, reason) =
            if case.1 { ("desk/region", "undisclosed") } else { (LEAF_PATH, "timeout") };
        let counts = count_answers(&simulation.wait_for_calls(first..calls.start));
        for answer in counts.keys().filter(|answer| *answer != "ok") {
            // An attempt that the fault or its end catches in flight may name only an ancestor.
            let awaited =
                answer.strip_prefix("outcome_unknown ").and_then(|rest| rest.split_once(':'));
            let is_expected = *answer == format!("failed {path}:{reason}")
                || awaited.is_some_and(|(awaited_path, _)| path.starts_with(awaited_path));
            assert!(is_expected, "case {case:?}, {fault:?}: {counts:?}");
        }
    }
}

#[test]
fn abrupt_load_on_a_distant_tree_is_soon_signed() {
    for round_trip_ms in [450, 600] {
        let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
        let first_calls = run_sessions(simulation, "custody", 200, 12 * round_trip_ms);
        let calls = run_sessions(simulation, "custody", 200, 3000);
        assert_answers(&simulation.wait_for_calls(calls), &["ok"], round_trip_ms);
        assert_no_rejection(&simulation.wait_for_calls(first_calls), round_trip_ms);
    }
}

#[test]
fn stall_that_follows_another_rejects_nothing() {
    for case @ (round_trip_ms, name, fault) in [
        (10, COORDINATOR, Fault::Pause),
        (150, "desk", Fault::Partition),
        (300, "team-2", Fault::Pause),
    ] {
        let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
        let first = run_sessions(simulation, "custody", 200, 12 * round_trip_ms + 500).end;
        for (name, fault, duration_ms) in [(name, fault, 1200), ("team-1", Fault::Pause, 2500)] {
            simulation.inject_fault(name, 0, fault);
            run_sessions(simulation, "custody", 200, duration_ms);
            simulation.clear_faults(name, 0);
            run_sessions(simulation, "custody", 200, 2);
        }
        let end = run_sessions(simulation, "custody", 200, 2000).end;
        assert_no_rejection(&simulation.wait_for_calls(first..end), case);
    }
}

#[test]
fn slow_standby_does_not_keep_the_load_from_the_first_replica() {
    let simulation = &mut start_simulation(create_distant_spec(0, false).with_replicas("ops-1", 2));
    simulation.inject_fault("ops-1", 1, Fault::SerialSigning(Duration::from_millis(4)));
    simulation.inject_fault("ops-1", 1, Fault::SlowJobs(Duration::from_millis(1000)));
    run_sessions(simulation, "small", 1000, 2000);
    simulation.inject_fault("ops-1", 0, Fault::Pause);
    run_sessions(simulation, "small", 1000, 1000);
    simulation.clear_faults("ops-1", 0);
    run_sessions(simulation, "small", 1000, 2000);
    let calls = run_sessions(simulation, "small", 1000, 6000);
    let entries = simulation.wait_for_calls(calls);
    assert_answers(&entries, &["ok"], "after the pause");
    let slow_count =
        entries.iter().filter(|entry| entry.latency > Duration::from_millis(250)).count();
    assert!(slow_count < entries.len() / 100, "{slow_count} sessions took over 250 ms");
}
