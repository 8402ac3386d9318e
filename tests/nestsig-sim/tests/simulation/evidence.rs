//! Only evidence names a node, and it names the node with its whole path.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::Call;
use nestsig_sim::{
    COORDINATOR, Fault, Misbehavior, Options, RecordDelay, Simulation, StoreFault, Timing,
};

use crate::reservations::{CHANNEL, create_reserved_session};
use crate::reserved_attempts::run_until_attempt;
use crate::support::*;

const HELD_REQUESTS: Fault =
    Fault::HeldRequests(RecordDelay { percent: 100, delay: Duration::from_secs(30) });

#[test]
fn calls_that_a_store_stall_releases_together_name_no_child() {
    let simulation = &mut start_simulation(create_distant_spec(300, false));
    let timeout = Duration::from_secs(4);
    let calls = run_sessions_with_timeout(simulation, "custody", 10, 2000, timeout);
    simulation.check_success(calls);
    simulation.set_store_fault(Some(StoreFault::Outage));
    // The first read of a counterparty session is linearizable, so it stalls.
    let calls = simulation.run_load(200, Duration::from_secs(2), |simulation| {
        let call = simulation.create_counterparty_call("custody", CHANNEL, None);
        simulation.submit_call(Call::Sign(call), timeout);
    });
    simulation.run_for(Duration::from_secs(3));
    simulation.set_store_fault(None);
    assert_answers(&simulation.wait_for_calls(calls), &["ok", "outcome_unknown"], ());
}

#[test]
fn session_is_recorded_when_a_corrupt_replica_leaves_it_to_a_paused_sibling() {
    for hedging in [HedgingPolicy::Adaptive, HedgingPolicy::Off] {
        // The seeds differ in which replica's nonces are in the pool.
        for seed in 0..6 {
            let mut spec = create_spec().with_replicas("compliance", 2);
            spec.hedging = hedging;
            let simulation =
                &mut Simulation::start(spec, Timing::default(), seed, Options::default());
            simulation.run_for(Duration::from_millis(seed * 37));
            simulation.inject_fault(
                "compliance",
                0,
                Fault::Dishonest(Misbehavior::CorruptSignatures),
            );
            simulation.inject_fault("compliance", 1, Fault::Pause);
            let calls = run_sessions(simulation, "small", 20, 2000);
            let expected =
                ["failed compliance:invalid_partial_signature", "failed compliance:timeout"];
            assert_answers(&simulation.wait_for_calls(calls), &expected, (hedging, seed));
        }
    }
}

#[test]
fn short_repeat_of_a_stalled_session_names_the_leaf() {
    let simulation = &mut start_simulation(create_spec());
    run_successful_sessions(simulation, "custody", 20, 300);
    simulation.inject_fault("team-1", 0, HELD_REQUESTS);
    let call = Call::Sign(simulation.create_sign_call("custody"));
    simulation.submit_call(call.clone(), Duration::from_secs(10));
    let index = simulation.submit_call(call, Duration::from_millis(600)).expect("it runs");
    let expected = format!("outcome_unknown {LEAF_PATH}:late");
    assert_answers(&simulation.wait_for_calls(index..index + 1), &[&expected], ());
}

#[test]
fn repeats_name_the_late_leaf_below_a_removed_address() {
    for (parent, child) in [(COORDINATOR, "desk"), ("desk", "region")] {
        let simulation = &mut start_simulation(create_spec().with_replicas(child, 2));
        simulation.inject_fault(child, 0, Fault::Crash);
        simulation.run_for(Duration::from_secs(1));
        let call = create_reserved_session(simulation, "n");
        simulation.clear_faults(child, 0);
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault("team-1", 0, HELD_REQUESTS);
        run_until_attempt(simulation, &call);
        simulation.run_for(Duration::from_millis(20));
        // The holder, which is replica 1, keeps running.
        simulation.reconfigure_replicas(
            |spec| _ = spec.replica_counts.remove(child),
            |name, _| name == parent,
        );
        simulation.run_for(Duration::from_secs(2));
        let expected = format!("outcome_unknown {LEAF_PATH}:late");
        for _ in 0..2 {
            let index = simulation.submit_to_replica(0, call.clone());
            assert_answers(&simulation.wait_for_calls(index..index + 1), &[&expected], child);
        }
    }
}

#[test]
fn coordinator_is_not_ready_while_only_its_peers_can_sign() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    // Every tree needs `ops`.
    simulation.cut_link(COORDINATOR, 2, "ops");
    let call = Call::Sign(simulation.create_sign_call("small"));
    simulation.submit_to_replica(2, call);
    simulation.run_for(Duration::from_secs(3));
    let readiness = [0, 1, 2].map(|replica| simulation.is_ready(COORDINATOR, replica));
    assert_eq!(readiness, [true, true, false]);
}

#[test]
fn coordinators_that_all_lack_a_child_are_ready_until_they_lack_every_child() {
    for count in [1, 3] {
        let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, count));
        let count_ready = |simulation: &mut Simulation| {
            simulation.run_for(Duration::from_secs(3));
            (0..count).filter(|replica| simulation.is_ready(COORDINATOR, *replica)).count()
        };
        for (child, expected) in [("ops", count), ("desk", count), ("compliance", 0)] {
            simulation.inject_fault(child, 0, Fault::Crash);
            assert_eq!(count_ready(simulation), expected, "without {child}");
        }
        simulation.clear_faults("ops", 0);
        assert_eq!(count_ready(simulation), count);
    }
}
