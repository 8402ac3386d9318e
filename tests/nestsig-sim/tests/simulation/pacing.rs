//! Bursts of reservations and releases beside sessions.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use nestsig_sim::{CallEntry, Simulation};

use crate::reservations::*;
use crate::support::*;

const BURST_SIZE: usize = 1000;
const SESSION_RATE: u32 = 200;

fn start_cluster() -> Simulation {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 4 * BURST_SIZE;
    start_simulation(spec)
}

fn create_release_call(nonce_id: &str) -> Call {
    Call::ReleaseNonce { nonce_id: nonce_id.into() }
}

/// Submits one burst, which must succeed, and returns its calls. Sessions precede it if it `has_sessions`.
fn run_burst(
    simulation: &mut Simulation,
    create_call: fn(&str) -> Call,
    timeout: Duration,
    has_sessions: bool,
) -> Vec<CallEntry> {
    simulation.run_for(Duration::from_secs(2));
    if has_sessions {
        run_successful_sessions(simulation, "custody", SESSION_RATE, 100);
    }
    let submit_call =
        |index: usize| simulation.submit_call(create_call(&index.to_string()), timeout);
    let indexes = Vec::from_iter((0..BURST_SIZE).filter_map(submit_call));
    let calls = indexes[0]..indexes[BURST_SIZE - 1] + 1;
    simulation.check_success(calls.clone());
    simulation.wait_for_calls(calls)
}

/// Returns the most `entries` of one burst that were answered within 20 ms.
fn count_peak_answers(entries: &[CallEntry]) -> usize {
    let mut latencies = Vec::from_iter(entries.iter().map(|entry| entry.latency));
    latencies.sort();
    let count_from = |(index, first): (usize, &Duration)| {
        latencies.partition_point(|latency| *latency < *first + Duration::from_millis(20)) - index
    };
    latencies.iter().enumerate().map(count_from).max().expect("there is a call")
}

#[test]
fn burst_is_spread_only_while_sessions_run() {
    for (has_sessions, expected_range) in [(true, 1..250), (false, 400..BURST_SIZE + 1)] {
        let simulation = &mut start_cluster();
        for create_call in [create_reservation_call, create_release_call] {
            let entries = run_burst(simulation, create_call, DEFAULT_TIMEOUT, has_sessions);
            let peak_count = count_peak_answers(&entries);
            assert!(expected_range.contains(&peak_count), "{has_sessions}: {peak_count}");
            assert!(find_max_latency(&entries) < Duration::from_millis(300));
        }
        simulation.check_quiescence();
    }
}

#[test]
fn burst_with_a_short_timeout_is_spread_over_a_part_of_it() {
    let timeout = Duration::from_millis(240);
    let entries = run_burst(&mut start_cluster(), create_reservation_call, timeout, true);
    assert!(find_max_latency(&entries) < timeout / 2);
    assert!(count_peak_answers(&entries) < BURST_SIZE / 2);
}
