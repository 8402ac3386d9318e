//! A healthy node that refuses a request answers it, however many it refuses.

use std::time::Duration;

use nestsig_node::coordinator::call::DEFAULT_TIMEOUT;
use nestsig_sim::{CallEntry, ClusterSpec, Simulation};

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

#[test]
fn child_whose_refusals_arrive_second_is_not_late() {
    let mut spec = create_distant_spec(150, false);
    spec.link_delays.insert("ops".into(), Duration::from_millis(100));
    let simulation = &mut start_full_cluster(spec);
    assert_answers(&reserve_at_once(simulation, 600), &QUOTA_REFUSALS, ());
}
