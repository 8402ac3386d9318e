//! When the invalid data of one replica is a verdict on its whole signer.

use std::time::Duration;

use nestsig_sim::{COORDINATOR, Fault, Misbehavior, Simulation};

use crate::support::*;

const CORRUPTION: Fault = Fault::Dishonest(Misbehavior::CorruptSignatures);

fn start_with_two_replicas() -> Simulation {
    let mut simulation = start_simulation(create_spec().with_replicas("ops-1", 2));
    run_successful_sessions(&mut simulation, "small", 200, 300);
    simulation
}

#[test]
fn repaired_replica_signs_when_its_sibling_becomes_corrupt() {
    for gap_ms in [20, 100, 200, 300] {
        let simulation = &mut start_with_two_replicas();
        simulation.inject_fault("ops-1", 0, CORRUPTION);
        let first_index = run_sessions(simulation, "small", 200, 20).start;
        simulation.clear_faults("ops-1", 0);
        run_sessions(simulation, "small", 200, gap_ms);
        simulation.inject_fault("ops-1", 1, CORRUPTION);
        let end_index = run_sessions(simulation, "small", 200, 500).end;
        simulation.check_success(first_index..end_index);
    }
}

#[test]
fn restarting_replica_signs_when_its_sibling_becomes_corrupt() {
    let simulation = &mut start_with_two_replicas();
    simulation.inject_fault("ops-1", 0, Fault::Crash);
    simulation.inject_fault("ops-1", 1, CORRUPTION);
    let first_index = run_sessions(simulation, "small", 200, 100).start;
    simulation.clear_faults("ops-1", 0);
    let end_index = run_sessions(simulation, "small", 200, 500).end;
    simulation.check_success(first_index..end_index);
}

#[test]
fn two_corrupt_replicas_are_recorded_after_few_attempts() {
    for (node, delay_ms) in [("ops-1", 0), ("ops-1", 25), ("ops-1", 75), ("ops", 75), ("ops", 150)]
    {
        let mut spec = create_spec().with_replicas("ops-1", 2);
        spec.link_delays.insert(node.into(), Duration::from_millis(delay_ms));
        let simulation = &mut start_simulation(spec);
        run_successful_sessions(simulation, "small", 20, 1000);
        (0..2).for_each(|replica| simulation.inject_fault("ops-1", replica, CORRUPTION));
        for _ in 0..4 {
            let earlier_count = simulation.read_metric(COORDINATOR, "attempts_total");
            let timeout = Duration::from_secs(5);
            let calls = run_sessions_with_timeout(simulation, "small", 1, 1, timeout);
            let entries = simulation.wait_for_calls(calls);
            assert_all_failed(&entries, "ops/ops-1", "invalid_partial_signature");
            let count = simulation.read_metric(COORDINATOR, "attempts_total") - earlier_count;
            assert!(count <= 6, "{count} attempts with a delay to {node} of {delay_ms} ms");
        }
    }
}

#[test]
fn corrupt_replica_is_recorded_while_its_sibling_is_paused() {
    for case @ (round_trip_ms, has_own_auditor) in
        [(0, false), (50, true), (200, false), (450, true)]
    {
        let spec = create_distant_spec(round_trip_ms, has_own_auditor).with_replicas("team-1", 2);
        let simulation = &mut start_simulation(spec);
        let calls = run_sessions(simulation, "custody", 20, 3000);
        simulation.wait_for_calls(calls);
        simulation.inject_fault("team-1", 0, CORRUPTION);
        simulation.inject_fault("team-1", 1, Fault::Pause);
        // The sibling's link stays open for 4 s.
        let calls = run_sessions_with_timeout(
            simulation,
            "custody",
            20,
            1000,
            Duration::from_millis(2000 + 2 * round_trip_ms),
        );
        let expected = if has_own_auditor {
            "failed desk/region:undisclosed".into()
        } else {
            format!("failed {LEAF_PATH}:invalid_partial_signature")
        };
        assert_answers(&simulation.wait_for_calls(calls), &[&expected], case);
    }
}
