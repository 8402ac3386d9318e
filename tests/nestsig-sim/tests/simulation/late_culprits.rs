//! A call names the node that it has waited for, with its whole path, and only while that holds.

use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_records::call::Call;
use nestsig_sim::{COORDINATOR, Fault, RecordDelay, Simulation};

use crate::reservations::{CHANNEL, create_reserved_session};
use crate::support::*;

/// Stops coordinator 0 during an attempt, and returns the index of a repeat with `timeout_ms`.
fn repeat_interrupted_session(simulation: &mut Simulation, timeout_ms: u64) -> usize {
    simulation.run_for(Duration::from_secs(2));
    let call = create_reserved_session(simulation, "n");
    simulation.submit_to_replica(0, call.clone());
    let is_sent = (0..2000).any(|_| {
        simulation.run_for(Duration::from_millis(1));
        simulation.read_metric("desk-1", "signer_partial_signatures_total") == 1
    });
    assert!(is_sent);
    simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
    simulation.submit_call(call, Duration::from_millis(timeout_ms)).expect("a coordinator runs")
}

fn start_distant_cluster() -> Simulation {
    let mut spec = create_distant_spec(200, false).with_replicas(COORDINATOR, 3);
    spec.link_delays.insert("team-1".into(), Duration::from_millis(20));
    start_simulation(spec)
}

#[test]
fn repeat_names_a_leaf_only_while_it_delays_the_attempt() {
    let silent_leaf = format!("failed {LEAF_PATH}:timeout");
    for (pause_ms, expected) in [(2000, "ok"), (6000, &silent_leaf)] {
        let simulation = &mut start_distant_cluster();
        let index = repeat_interrupted_session(simulation, 5000);
        simulation.inject_fault("team-1", 0, Fault::SlowNetwork(Duration::from_millis(pause_ms)));
        simulation.run_for(Duration::from_millis(pause_ms));
        simulation.clear_faults("team-1", 0);
        assert_answers(&simulation.wait_for_calls(index..index + 1), &[expected], pause_ms);
    }
}

#[test]
fn repeat_signs_in_a_distant_subtree() {
    for timeout_ms in (2300..3400).step_by(100) {
        let simulation = &mut start_distant_cluster();
        let index = repeat_interrupted_session(simulation, timeout_ms);
        let entries = simulation.wait_for_calls(index..index + 1);
        assert_answers(&entries, &["ok"], timeout_ms);
    }
}

#[test]
fn further_repeats_sign_beside_other_sessions() {
    let simulation = &mut start_distant_cluster();
    let index = repeat_interrupted_session(simulation, 2000);
    let call = simulation.wait_for_calls(index..index + 1).remove(0).call;
    let indexes = [1, 1, 2, 2].map(|replica| simulation.submit_to_replica(replica, call.clone()));
    run_successful_sessions(simulation, "custody", 100, 3000);
    assert_answers(&simulation.wait_for_calls(indexes[0]..indexes[3] + 1), &["ok"], ());
}

#[test]
fn repeat_behind_an_approval_names_the_leaf_that_delays_it() {
    let mut spec = create_spec();
    let timeout = Duration::from_secs(60);
    let policy = Policy { approver_timeout: Some(timeout), ..Policy::default() };
    spec.policies.insert("team-1".into(), policy);
    spec.link_delays.insert("ops".into(), Duration::from_millis(100));
    let simulation = &mut start_simulation(spec);
    let call = create_reserved_session(simulation, "n");
    // The approval takes at least a tenth of this.
    simulation.inject_fault("team-1", 0, Fault::SlowJobs(Duration::from_secs(50)));
    simulation.submit_call(call.clone(), timeout);
    simulation.run_for(Duration::from_millis(100));
    simulation.clear_faults("team-1", 0);
    for rate_per_s in [1, 50] {
        let index = simulation.submit_to_replica(0, call.clone());
        run_sessions(simulation, "small", rate_per_s, 2100);
        let entries = simulation.wait_for_calls(index..index + 1);
        assert_answers(&entries, &[&format!("outcome_unknown {LEAF_PATH}:late")], rate_per_s);
    }
}

#[test]
fn last_retry_keeps_the_path_of_a_refusal() {
    let mut spec = create_distant_spec(150, false);
    let policy = Policy { max_signatures_per_second: NonZeroU32::new(1), ..Policy::default() };
    spec.policies.insert("team-1".into(), policy);
    let simulation = &mut start_simulation(spec);
    let calls =
        Vec::from_iter((0..30).map(|id| create_reserved_session(simulation, &format!("n{id}"))));
    let indexes = Vec::from_iter((0..).zip(calls).map(|(id, call)| {
        let timeout = Duration::from_millis(2600 - 30 * id);
        simulation.submit_call(call, timeout).expect("a coordinator runs")
    }));
    let entries = simulation.wait_for_calls(indexes[0]..indexes[0] + indexes.len());
    let [limited, late] =
        ["rate_limited", "late"].map(|reason| format!("outcome_unknown {LEAF_PATH}:{reason}"));
    assert_answers(&entries, &["ok", &limited, &late], ());
}

#[test]
fn paused_leaf_below_an_own_auditor_gets_a_verdict_for_short_sessions() {
    let timeout = Duration::from_millis(600);
    for rate_per_s in [100, 400] {
        let simulation = &mut start_simulation(create_distant_spec(0, true));
        run_sessions_with_timeout(simulation, "small", rate_per_s, 2000, timeout);
        simulation.inject_fault("ops-1", 0, Fault::Pause);
        // These end before the leaf has been silent for a heartbeat timeout.
        run_sessions_with_timeout(simulation, "small", rate_per_s, 400, timeout);
        let calls = run_sessions_with_timeout(simulation, "small", rate_per_s, 2000, timeout);
        assert_answers(&simulation.wait_for_calls(calls), &["failed ops:undisclosed"], rate_per_s);
    }
}

#[test]
fn session_that_lost_a_race_for_an_untagged_holder_names_no_holder() {
    for delay_ms in 5..30 {
        let mut spec = create_spec().with_replicas(COORDINATOR, 2);
        spec.unannounced_nodes.extend(["ops".into(), "desk".into()]);
        let simulation = &mut start_simulation(spec);
        let first = create_reserved_session(simulation, "n");
        let second = Call::Sign(simulation.create_counterparty_call("custody", CHANNEL, Some("n")));
        let index = simulation.submit_to_replica(0, first);
        simulation.run_for(Duration::from_millis(delay_ms));
        simulation.submit_to_replica(1, second.clone());
        for _ in 0..8 {
            simulation.submit_call(second.clone(), Duration::from_millis(250));
        }
        let entries = simulation.wait_for_calls(index..index + 10);
        assert_answers(&entries[..1], &["ok"], delay_ms);
        assert_answers(&entries[1..], &["conflict"], delay_ms);
    }
}

#[test]
fn short_session_behind_stalled_attempts_names_the_leaf() {
    let simulation = &mut start_simulation(create_spec());
    let hold_requests = |delay_ms| {
        Fault::HeldRequests(RecordDelay { percent: 100, delay: Duration::from_millis(delay_ms) })
    };
    // A low rate of deliveries keeps the window of `ops` small.
    simulation.inject_fault("ops-1", 0, hold_requests(100));
    run_successful_sessions(simulation, "small", 10, 3000);
    simulation.clear_faults("ops-1", 0);
    simulation.run_for(Duration::from_secs(1));
    simulation.inject_fault("ops-1", 0, hold_requests(3000));
    // These fill that window but do not empty its pool, and none ends before the short session.
    run_sessions(simulation, "small", 30, 900);
    let call = Call::Sign(simulation.create_sign_call("small"));
    let index =
        simulation.submit_call(call, Duration::from_millis(600)).expect("a coordinator runs");
    let expected = ["outcome_unknown ops/ops-1:late"];
    assert_answers(&simulation.wait_for_calls(index..index + 1), &expected, ());
}
