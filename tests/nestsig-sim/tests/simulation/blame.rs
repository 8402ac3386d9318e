//! Failures name their culprit and cost the rest of the cluster little.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode, MIN_TIMEOUT};
use nestsig_sim::{COORDINATOR, Capacity, ClusterSpec, Fault, Misbehavior, WITNESS};

use crate::support::*;

#[test]
fn unavailable_leaf_costs_few_attempts_and_leaves_other_trees_alone() {
    for fault in [Fault::Crash, Fault::Pause] {
        let simulation = &mut start_simulation(create_spec());
        run_successful_sessions(simulation, "custody", 400, 300);
        let earlier_attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
        simulation.inject_fault("team-1", 0, fault);
        let calls = run_sessions(simulation, "custody", 400, 3000);
        let attempt_count =
            simulation.read_metric(COORDINATOR, "attempts_total") - earlier_attempt_count;
        assert!(attempt_count * 10 <= calls.len() * 11, "{fault:?}: {attempt_count} attempts");

        let latency = run_successful_sessions(simulation, "small", 400, 500);
        assert!(latency < Duration::from_millis(10), "{fault:?}: {latency:?}");
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
        simulation.clear_faults("team-1", 0);
        run_successful_sessions(simulation, "custody", 400, 100);
    }
}

#[test]
fn sessions_wait_for_a_quick_restart() {
    let simulation = &mut start_simulation(create_spec());
    for name in ["team-1", "team", "desk", WITNESS] {
        let first_index = run_sessions(simulation, "custody", 1000, 20).start;
        simulation.inject_fault(name, 0, Fault::Crash);
        let calls = first_index..run_sessions(simulation, "custody", 50, 1000).end;
        simulation.clear_faults(name, 0);
        simulation.check_success(calls);
    }
}

#[test]
fn leaf_that_returns_too_late_is_still_the_culprit() {
    for fault in [Fault::Crash, Fault::Pause] {
        let simulation = &mut start_simulation(create_spec());
        simulation.inject_fault("team-1", 0, fault);
        simulation.run_for(Duration::from_secs(5));
        let calls = run_sessions(simulation, "custody", 400, 50);
        simulation.run_for(Duration::from_millis(1200));
        // Another subtree misses the remaining time, as it can while the backlog drains.
        simulation.inject_fault("ops-1", 0, Fault::Pause);
        simulation.clear_faults("team-1", 0);
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
    }
}

/// A process that resumes sees its expired timers before the replies in its sockets.
#[test]
fn paused_coordinator_blames_no_child() {
    let simulation = &mut start_simulation(create_spec());
    let calls = run_sessions(simulation, "custody", 4000, 50);
    for name in [COORDINATOR, "desk"] {
        simulation.inject_fault(name, 0, Fault::Pause);
    }
    for (name, delay_ms) in [(COORDINATOR, 2500), ("desk", 1)] {
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.clear_faults(name, 0);
    }
    simulation.run_for(Duration::from_millis(100));
    let mut entries = simulation.wait_for_calls(calls);
    entries.retain(|entry| matches!(entry.result, Some(Err(_))));
    assert!(!entries.is_empty());
    for entry in entries {
        let index = simulation.submit_call(entry.call, DEFAULT_TIMEOUT).unwrap();
        simulation.check_success(index..index + 1);
    }
}

#[test]
fn restarted_coordinator_blames_no_child_for_held_calls() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.run_for(Duration::from_secs(2));
    simulation.clear_faults(COORDINATOR, 0);
    simulation.run_for(Duration::from_millis(300));
    assert_held_calls_are_repeatable(simulation);
}

#[test]
fn calls_held_during_a_store_outage_blame_no_child() {
    let simulation = &mut start_simulation(create_spec());
    simulation.set_store_ready(0, false);
    simulation.run_for(Duration::from_secs(3));
    simulation.set_store_ready(0, true);
    simulation.run_for(Duration::from_millis(300));
    assert_held_calls_are_repeatable(simulation);
}

fn assert_held_calls_are_repeatable(simulation: &mut nestsig_sim::Simulation) {
    // Simulated jobs use no capacity, so this delay stands for the queuing that the burst causes.
    simulation.inject_fault(COORDINATOR, 0, Fault::SlowNetwork(MIN_TIMEOUT));
    let calls = [(); 64].map(|()| Call::Sign(simulation.create_sign_call("custody")));
    let indexes = calls
        .clone()
        .map(|call| simulation.submit_call(call, MIN_TIMEOUT).expect("a coordinator is running"));
    for index in indexes {
        let error = simulation.wait_for_result(index).expect_err("the call times out");
        assert_eq!(
            (error.code, error.culprits[0].reason.as_str()),
            (ErrorCode::OutcomeUnknown, "late")
        );
    }
    simulation.clear_faults(COORDINATOR, 0);
    for call in calls {
        simulation.execute_call(call).expect("the repeat is signed");
    }
}

#[test]
fn long_timeout_names_a_silent_leaf_behind_a_slow_link() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team", 0, Fault::SlowNetwork(Duration::from_millis(100)));
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::WithheldSignatures));
    let call = Call::Sign(simulation.create_sign_call("custody"));
    let index = simulation.submit_call(call, Duration::from_secs(10)).unwrap();
    assert_culprit(&simulation.wait_for_result(index), ErrorCode::Failed, LEAF_PATH, "timeout");
}

#[test]
fn corrupt_leaf_fails_only_the_sessions_that_it_corrupts() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::CorruptSignatures));
    let calls = run_sessions(simulation, "custody", 100, 5000);
    let entries = simulation.wait_for_calls(calls);
    assert_all_failed(&entries, LEAF_PATH, "invalid_partial_signature");
    assert!(find_max_latency(&entries) < Duration::from_millis(50));
    let request_count = simulation.read_metric("ops-1", "signer_requests_total");
    assert_eq!(request_count, entries.len(), "expected one attempt per session");
    for name in [COORDINATOR, "desk", "region", "team"] {
        assert_eq!(simulation.read_metric(name, "quarantines_total") > 0, name == "team");
    }

    simulation.clear_faults("team-1", 0);
    run_successful_sessions(simulation, "custody", 100, 2200);
    assert_eq!(simulation.read_metric("team", "child_quarantined"), 0);
}

#[test]
fn corrupt_leaf_is_recorded_while_its_sibling_is_down() {
    let simulation = &mut start_simulation(create_spec().with_replicas("team-1", 2));
    simulation.inject_fault("team-1", 1, Fault::Crash);
    run_successful_sessions(simulation, "custody", 100, 500);
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::CorruptSignatures));
    let earlier_count = simulation.read_metric("ops-1", "signer_requests_total");
    let calls = run_sessions(simulation, "custody", 100, 3000);
    let entries = simulation.wait_for_calls(calls);
    assert_all_failed(&entries, LEAF_PATH, "invalid_partial_signature");
    let request_count = simulation.read_metric("ops-1", "signer_requests_total") - earlier_count;
    assert_eq!(request_count, entries.len(), "expected one attempt per session");
}

#[test]
fn sessions_sign_while_one_replica_of_a_group_reaches_its_leaf() {
    for hedging in [HedgingPolicy::Sequential, HedgingPolicy::Off] {
        for (rate_per_s, cut_replica) in [(2, 0), (2, 1), (100, 0), (100, 1)] {
            let spec = ClusterSpec { hedging, ..create_spec().with_replicas("team", 2) };
            let simulation = &mut start_simulation(spec);
            run_successful_sessions(simulation, "custody", 100, 500);
            simulation.cut_link("team", cut_replica, "team-1");
            run_successful_sessions(simulation, "custody", rate_per_s, 4000);
        }
    }
}

#[test]
fn repaired_replica_leaves_its_quarantine_when_its_sibling_turns_corrupt() {
    let simulation = &mut start_simulation(create_spec().with_replicas("team-1", 2));
    let fault = Fault::Dishonest(Misbehavior::CorruptSignatures);
    for (replica, duration_ms) in [(0, 3000), (1, 3000), (0, 500), (1, 500)] {
        simulation.inject_fault("team-1", replica, fault);
        run_successful_sessions(simulation, "custody", 200, duration_ms);
        simulation.clear_faults("team-1", replica);
    }

    let earlier_count = simulation.read_metric("ops-1", "signer_requests_total");
    (0..2).for_each(|replica| simulation.inject_fault("team-1", replica, fault));
    let calls = run_sessions(simulation, "custody", 100, 5000);
    let entries = simulation.wait_for_calls(calls);
    assert_all_failed(&entries, LEAF_PATH, "invalid_partial_signature");
    let request_count = simulation.read_metric("ops-1", "signer_requests_total") - earlier_count;
    assert!(request_count * 10 < entries.len() * 11, "{request_count} requests");
}

#[test]
fn silent_leaf_at_depth_8_is_named_within_the_minimum_timeout() {
    let groups: String = (1..7).map(|level| format!("g{level} = ['g{}']\n", level + 1)).collect();
    let topology = format!(
        "signers = ['top', 'leaf']\ntrees.deep = ['top', 'g1']\n[groups]\ng7 = ['leaf']\n{groups}"
    );
    let simulation = &mut start_simulation(ClusterSpec::new(&topology));
    let calls = run_sessions_with_timeout(simulation, "deep", 100, 2000, MIN_TIMEOUT);
    simulation.check_success(calls);
    simulation.inject_fault("leaf", 0, Fault::Pause);
    // Silence takes 500 ms to establish.
    let phases =
        [(300, Some("late")), (400, None), (1300, Some("timeout"))].map(|(duration_ms, reason)| {
            (run_sessions_with_timeout(simulation, "deep", 100, duration_ms, MIN_TIMEOUT), reason)
        });
    for (calls, reason) in phases {
        for entry in simulation.wait_for_calls(calls) {
            let is_recorded =
                count_results(std::slice::from_ref(&entry), Some(ErrorCode::Failed)) == 1;
            let reason = reason.unwrap_or(if is_recorded { "timeout" } else { "late" });
            assert_all_failed(&[entry], "g1/g2/g3/g4/g5/g6/g7/leaf", reason);
        }
    }
}

#[test]
fn leaf_that_does_not_sign_is_recorded_only_on_evidence() {
    let [withholding, evasive] =
        [Misbehavior::WithheldSignatures, Misbehavior::EvasiveWithholding].map(Fault::Dishonest);
    for (fault, is_announced, reason) in [
        (withholding, true, "timeout"),
        (withholding, false, "late"),
        (evasive, true, "late"),
        (Fault::Dishonest(Misbehavior::CorruptSignatures), true, "invalid_partial_signature"),
        (Fault::Freeze, true, "refused"),
    ] {
        let mut spec = create_spec().with_replicas(COORDINATOR, 3);
        spec.unannounced_nodes.extend((!is_announced).then(|| "team-1".into()));
        let simulation = &mut start_simulation(spec);
        simulation.set_cluster_capacity(Capacity::from_rate(400, 1));
        run_successful_sessions(simulation, "custody", 200, 1500);
        simulation.inject_fault("team-1", 0, fault);
        simulation.run_for(Duration::from_millis(1));
        let calls = run_sessions(simulation, "custody", 200, 5000);
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, reason);
    }
}

#[test]
fn leaf_that_only_fails_retryably_is_named_without_a_retry_storm() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::RetryableForgedReports));
    let calls = run_sessions(simulation, "custody", 100, 3000);
    let entries = simulation.wait_for_calls(calls);
    for entry in &entries {
        let result = entry.result.as_ref().expect("the call is answered");
        assert_culprit(result, ErrorCode::OutcomeUnknown, LEAF_PATH, "undisclosed");
    }
    let attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
    assert!(attempt_count <= 12 * entries.len(), "{attempt_count} for {} sessions", entries.len());
}

#[test]
fn late_leaf_is_named_while_it_still_reserves_nonces() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::EvasiveWithholding));
    let mut sessions = Vec::new();
    for index in 0..25 {
        sessions.push(run_sessions(simulation, "custody", 300, 200));
        let (nonce_id, tree) = (format!("n{index}"), "custody".into());
        let reservation = Call::ReserveNonce { nonce_id, tree, channel: 0 };
        simulation.submit_call(reservation, DEFAULT_TIMEOUT);
    }
    for calls in sessions {
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "late");
    }
}

#[test]
fn repeat_that_waits_for_a_late_session_names_the_same_leaf() {
    let simulation = &mut start_simulation(create_spec());
    let call = Call::Sign(simulation.create_sign_call("small"));
    simulation.inject_fault("compliance", 0, Fault::Dishonest(Misbehavior::EvasiveWithholding));
    let [first, .., last] = [(); 3].map(|()| simulation.submit_to_replica(0, call.clone()));
    assert_all_failed(&simulation.wait_for_calls(first..last + 1), "compliance", "late");
}

#[test]
fn late_group_is_not_excused_by_an_old_fault_of_its_leaf() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let calls = run_sessions(simulation, "custody", 10, 300);
    assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
    simulation.clear_faults("team-1", 0);
    simulation.run_for(Duration::from_secs(5));

    let (group, _) = LEAF_PATH.split_once('/').unwrap();
    simulation.inject_fault(group, 0, Fault::Dishonest(Misbehavior::EvasiveWithholding));
    let calls = run_sessions(simulation, "custody", 10, 300);
    assert_all_failed(&simulation.wait_for_calls(calls), group, "late");
}

#[test]
fn silent_child_is_recorded_only_if_every_coordinator_lacks_it() {
    for (cut_count, reason) in [(1, "late"), (2, "late"), (3, "timeout")] {
        let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
        run_successful_sessions(simulation, "custody", 100, 500);
        (0..cut_count).for_each(|replica| simulation.cut_link(COORDINATOR, replica, "desk"));
        let calls = run_sessions(simulation, "custody", 100, 6000);
        let mut entries = simulation.wait_for_calls(calls);
        assert_eq!(count_results(&entries, None) > 100, cut_count < 3);
        entries.retain(|entry| matches!(entry.result, Some(Err(_))));
        assert_all_failed(&entries, "desk", reason);
    }
}

#[test]
fn path_ends_at_a_group_with_its_own_auditor() {
    for fault in [Fault::Crash, Fault::Freeze, Fault::Dishonest(Misbehavior::CorruptSignatures)] {
        let spec = ClusterSpec { self_audited_groups: ["region".into()].into(), ..create_spec() };
        let simulation = &mut start_simulation(spec);
        simulation.inject_fault("team-1", 0, fault);
        let calls = run_sessions(simulation, "custody", 100, 100);
        assert_all_failed(&simulation.wait_for_calls(calls), "desk/region", "undisclosed");
    }
}

#[test]
fn group_that_resumes_with_expired_links_remains_the_culprit() {
    let simulation = &mut start_simulation(create_spec());
    simulation.run_for(Duration::from_secs(1));
    simulation.inject_fault("team", 0, Fault::Pause);
    let calls = run_sessions(simulation, "custody", 200, 6000);
    // Its handshakes are slow, as on a busy machine.
    simulation.inject_fault("team-1", 0, Fault::SlowNetwork(Duration::from_millis(200)));
    simulation.clear_faults("team", 0);
    let mut entries = simulation.wait_for_calls(calls);
    entries.retain(
        |entry| matches!(&entry.result, Some(Err(error)) if error.code == ErrorCode::Failed),
    );
    assert!(entries.len() > 500, "{} sessions failed", entries.len());
    assert_all_failed(&entries, "desk/region/team", "timeout");
}
