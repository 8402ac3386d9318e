//! Recovery from delayed replies with `Repeat`, without any hedge.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, RecordDelay, Simulation};

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(10);
const DELAY: RecordDelay = RecordDelay { percent: 10, delay: Duration::from_secs(1) };

fn create_distant_spec() -> ClusterSpec {
    let link_delays = LEAF_PATH.split('/').map(|name| (name.into(), ROUND_TRIP)).collect();
    ClusterSpec { hedging: HedgingPolicy::Off, link_delays, ..create_spec() }
}

/// Returns the simulation once its pools have grown, and its greatest latency without a fault.
fn start_warm_simulation(spec: ClusterSpec, rate_per_s: u32) -> (Simulation, Duration) {
    let mut simulation = start_simulation(spec);
    run_successful_sessions(&mut simulation, "custody", rate_per_s, 1000);
    let latency = run_successful_sessions(&mut simulation, "custody", rate_per_s, 1000);
    (simulation, latency)
}

#[test]
fn delayed_reply_costs_only_round_trips_of_its_own_link() {
    // At the lower rate no later reply overtakes the delayed one.
    for (rate_per_s, duration_ms) in [(5, 20_000), (200, 1000)] {
        let (mut simulation, healthy) = start_warm_simulation(create_distant_spec(), rate_per_s);
        simulation.inject_fault("team-1", 0, Fault::DelayedReplies(DELAY));
        let calls = run_sessions(&mut simulation, "custody", rate_per_s, duration_ms);
        simulation.check_success(calls.clone());
        let entries = simulation.wait_for_calls(calls);
        // One repeated reply in ten is delayed too.
        let slow_count =
            entries.iter().filter(|entry| entry.latency > healthy + 2 * ROUND_TRIP).count();
        assert!(slow_count * 30 <= entries.len(), "{slow_count} of {}", entries.len());
        assert!(find_max_latency(&entries) < DELAY.delay / 2);
        simulation.check_quiescence();
    }
}

#[test]
fn healthy_tree_gets_no_repeats() {
    let (mut simulation, _) = start_warm_simulation(create_distant_spec(), 200);
    let count_repeats = |simulation: &Simulation| {
        [COORDINATOR, "desk", "region", "team"]
            .map(|name| simulation.read_metric(name, "repeats_total"))
    };
    let expected = count_repeats(&simulation);
    run_successful_sessions(&mut simulation, "custody", 200, 1000);
    assert_eq!(count_repeats(&simulation), expected);
}

#[test]
fn session_with_a_reserved_nonce_recovers_from_a_delayed_reply() {
    let (mut simulation, _) = start_warm_simulation(create_distant_spec(), 20);
    let initial_repeat_count = simulation.read_metric("team", "repeats_total");
    simulation.inject_fault("team-1", 0, Fault::DelayedReplies(DELAY));
    for index in 0..60 {
        let nonce_id = format!("nonce-{index}");
        let call = simulation.create_counterparty_call("custody", 1, Some(&nonce_id));
        simulation
            .execute_call(Call::ReserveNonce { nonce_id, tree: "custody".into(), channel: 1 })
            .unwrap();
        let index = simulation.submit_call(Call::Sign(call), DEFAULT_TIMEOUT).unwrap();
        simulation.check_success(index..index + 1);
        assert!(find_max_latency(&simulation.wait_for_calls(index..index + 1)) < DELAY.delay / 2);
    }
    assert!(simulation.read_metric("team", "repeats_total") > initial_repeat_count);
}

#[test]
fn repeat_does_not_shorten_a_held_request() {
    let (mut simulation, _) = start_warm_simulation(create_distant_spec(), 100);
    simulation.inject_fault("team-1", 0, Fault::HeldRequests(DELAY));
    assert!(run_successful_sessions(&mut simulation, "custody", 100, 1000) > DELAY.delay);
}

#[test]
fn child_without_capabilities_gets_no_optional_record() {
    let mut spec = create_distant_spec();
    spec.unannounced_nodes = ["desk", "team-1"].map(String::from).into();
    let (mut simulation, _) = start_warm_simulation(spec, 100);
    simulation.inject_fault("team-1", 0, Fault::DelayedReplies(DELAY));
    assert!(run_successful_sessions(&mut simulation, "custody", 100, 1000) > DELAY.delay);
}
