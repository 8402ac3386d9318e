//! A healthy node that refuses a request answers it, however many it refuses.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use nestsig_sim::{CallEntry, Capacity, ClusterSpec, Fault, Simulation};

use crate::reservations::{create_reservation_call, reserve_nonce};
use crate::support::*;

const QUOTA_REFUSALS: [&str; 4] = [
    "failed ops/ops-1:quota_exceeded",
    "failed ops/ops-2:quota_exceeded",
    "failed ops:quota_exceeded",
    "failed desk:quota_exceeded",
];

/// Starts a cluster whose quota of reserved nonces is full.
fn start_full_cluster(mut spec: ClusterSpec) -> Simulation {
    spec.limits.max_reserved_nonces = 2;
    spec.limits.parent_count = 1;
    let mut simulation = start_simulation(spec);
    simulation.run_for(Duration::from_secs(2));
    for nonce_id in ["a", "b"] {
        reserve_nonce(&mut simulation, nonce_id);
    }
    simulation
}

fn reserve_at_once(simulation: &mut Simulation, count: usize) -> Vec<CallEntry> {
    let indexes = Vec::from_iter((0..count).map(|index| {
        let call = create_reservation_call(&format!("n{index}"));
        simulation.submit_call(call, DEFAULT_TIMEOUT).expect("a coordinator runs")
    }));
    simulation.wait_for_calls(indexes[0]..indexes[0] + count)
}

#[test]
fn every_reservation_of_a_burst_beyond_the_quota_is_refused() {
    for count in [300, 1000] {
        let simulation = &mut start_full_cluster(create_spec());
        assert_answers(&reserve_at_once(simulation, count), &QUOTA_REFUSALS, count);
        for name in ["ops", "desk"] {
            assert_eq!(simulation.read_metric(name, "requests_dropped_total"), 0);
        }
    }
}

/// Each signer has a core of its own, and seals 2,000 reports per second. The flood needs 3,000.
#[test]
fn flood_of_refused_reservations_does_not_delay_sessions() {
    let simulation = &mut start_full_cluster(create_spec());
    simulation.set_cluster_capacity(Capacity::from_rate(1000, 1));
    let (stride, mut call_count) = (31, 0);
    let calls = simulation.run_load(50 * stride as u32, Duration::from_secs(3), |simulation| {
        let call = match call_count % stride {
            0 => Call::Sign(simulation.create_sign_call("custody")),
            _ => create_reservation_call(&format!("n{call_count}")),
        };
        simulation.submit_call(call, DEFAULT_TIMEOUT);
        call_count += 1;
    });
    let sessions = Vec::from_iter(simulation.wait_for_calls(calls).into_iter().step_by(stride));
    assert_answers(&sessions, &["ok"], ());
    let mut latencies = Vec::from_iter(sessions.iter().map(|entry| entry.latency));
    latencies.sort_unstable();
    let median = latencies[latencies.len() / 2];
    assert!(median < Duration::from_millis(50), "the sessions' median latency is {median:?}");
}

#[test]
fn child_whose_refusals_arrive_second_is_not_late() {
    let mut spec = create_distant_spec(150, false);
    spec.link_delays.insert("ops".into(), Duration::from_millis(100));
    let simulation = &mut start_full_cluster(spec);
    assert_answers(&reserve_at_once(simulation, 600), &QUOTA_REFUSALS, ());
}

#[test]
fn flood_at_a_full_quota_shares_few_sealed_reports() {
    let simulation = &mut start_full_cluster(create_spec());
    let mut call_count = 0;
    let calls = simulation.run_load(2000, Duration::from_secs(2), |simulation| {
        call_count += 1;
        simulation.submit_call(create_reservation_call(&format!("n{call_count}")), DEFAULT_TIMEOUT);
    });
    assert_answers(&simulation.wait_for_calls(calls), &QUOTA_REFUSALS, ());
    for name in ["ops", "desk"] {
        let report_count = simulation.read_metric(name, "request_failures_total:quota_exceeded");
        assert!((1..call_count / 20).contains(&report_count), "{name}: {report_count}");
    }
}

#[test]
fn reservation_after_a_release_shares_no_earlier_refusal() {
    let mut spec = create_distant_spec(100, false);
    spec.link_delays.insert("ops".into(), Duration::from_millis(100));
    let simulation = &mut start_full_cluster(spec);
    simulation.execute_call(create_reservation_call("refused")).unwrap_err();
    let probe_index = simulation.submit_to_replica(0, create_reservation_call("probe"));
    // The refusals of the probe's second and last round are in transit.
    simulation.run_for(Duration::from_millis(190));
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "a".into() }).unwrap();
    assert!(simulation.get_call(probe_index).result.is_none());
    reserve_nonce(simulation, "n");
    assert_answers(&simulation.wait_for_calls(probe_index..probe_index + 1), &QUOTA_REFUSALS, ());
}

#[test]
fn call_behind_a_stalled_probe_names_the_stalled_child() {
    let simulation = &mut start_full_cluster(create_spec());
    simulation.execute_call(create_reservation_call("refused")).unwrap_err();
    for nonce_id in ["a", "b"] {
        simulation.execute_call(Call::ReleaseNonce { nonce_id: nonce_id.into() }).unwrap();
    }
    simulation.inject_fault("desk", 0, Fault::Pause);
    simulation.submit_call(create_reservation_call("probe"), 10 * DEFAULT_TIMEOUT);
    simulation.run_for(Duration::from_millis(50));
    assert_answers(&reserve_at_once(simulation, 1), &["failed desk:timeout"], ());
}
