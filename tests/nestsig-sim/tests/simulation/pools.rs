//! The life cycle of pooled nonces.

use std::time::Duration;

use nestsig_node::parents::{EXPIRY_GRACE_PERIOD, POOLED_NONCE_LIFETIME};
use nestsig_sim::{COORDINATOR, Fault, Misbehavior};

use crate::support::*;

#[test]
fn restart_leaves_no_stale_nonces_and_causes_no_refill_burst() {
    let simulation = &mut start_simulation(create_spec());
    simulation.run_for(Duration::from_secs(1));
    let read_counts = |simulation: &nestsig_sim::Simulation| {
        ["ops-1", "desk-1", "team-2"]
            .map(|name| simulation.read_metric(name, "signer_nonces_total"))
    };
    let before = read_counts(simulation);
    simulation.inject_fault("team-1", 0, Fault::Crash);
    simulation.clear_faults("team-1", 0);
    simulation.run_for(Duration::from_secs(1));
    let after = read_counts(simulation);
    assert_eq!(after[0], before[0], "another subtree generated nonces");
    assert!(after[1] <= 2 * before[1] && after[2] <= 2 * before[2], "{before:?} to {after:?}");
    let count = simulation.read_metric("team-1", "signer_nonces_total");
    assert!(
        count <= before[2],
        "the restarted signer generated {count} nonces: {before:?} to {after:?}"
    );

    let calls = run_sessions(simulation, "custody", 500, 200);
    simulation.check_success(calls.clone());
    assert_eq!(simulation.read_metric(COORDINATOR, "attempts_total"), calls.len());
}

#[test]
fn pooled_nonces_are_replaced_before_they_expire() {
    let simulation = &mut start_simulation(create_spec());
    simulation.run_for(Duration::from_secs(1));
    let initial_count = simulation.read_metric("team-1", "signer_nonces_total");
    simulation.run_for(3 * (POOLED_NONCE_LIFETIME + EXPIRY_GRACE_PERIOD));
    let count = simulation.read_metric("team-1", "signer_nonces_total");
    assert!((4 * initial_count..8 * initial_count).contains(&count), "{initial_count} to {count}");
    simulation.check_quiescence();

    let calls = run_sessions(simulation, "custody", 100_000, 2);
    simulation.check_success(calls);
    for name in ["ops", "desk"] {
        assert_eq!(simulation.read_metric(name, "request_failures_total"), 0);
    }
}

#[test]
fn abandoned_nonces_stay_within_the_quota_and_starve_no_other_parent() {
    for name in ["team-1", "team", "desk"] {
        let quota = create_spec().limits.max_pooled_nonces;
        let simulation = &mut start_simulation(create_spec());
        simulation.inject_fault(name, 0, Fault::AbandonedNonces);
        simulation.run_for(Duration::from_secs(1));
        let count = simulation.read_metric(name, "issued_nonces:pooled");
        assert!((quota / 2..=quota).contains(&count), "{name} holds {count} nonces");
        run_successful_sessions(simulation, "custody", 200, 2000);
        simulation.clear_faults(name, 0);
        simulation.check_quiescence();
    }
}

#[test]
fn repeated_withdrawals_do_not_enlarge_the_pools() {
    let simulation = &mut start_simulation(create_spec());
    run_successful_sessions(simulation, "custody", 100, 3000);
    let usual_count = simulation.read_metric("team-2", "issued_nonces:pooled");
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::SpuriousNotices));
    run_successful_sessions(simulation, "custody", 100, 500);
    let count = simulation.read_metric("team-2", "issued_nonces:pooled");
    assert!(count <= 2 * usual_count, "{count} nonces are pooled, and usually {usual_count}");
}
