//! One flow's requests never take another flow's share of a child.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{CallEntry, CallIndex, Capacity, Fault, RecordDelay, Simulation};

use crate::support::*;

fn wait_for_indexes(simulation: &mut Simulation, indexes: Vec<CallIndex>) -> Vec<CallEntry> {
    indexes.into_iter().flat_map(|index| simulation.wait_for_calls(index..index + 1)).collect()
}

/// Reserves `count` nonces, and returns a session for each.
fn create_claims(simulation: &mut Simulation, count: usize) -> Vec<Call> {
    let create_claim = |index| {
        let nonce_id = format!("n{index}");
        let session = simulation.create_counterparty_call("custody", 0, Some(&nonce_id));
        let reservation = Call::ReserveNonce { nonce_id, tree: "custody".into(), channel: 0 };
        simulation.execute_call(reservation).expect("the nonce is reserved");
        Call::Sign(session)
    };
    (0..count).map(create_claim).collect()
}

#[test]
fn held_requests_of_one_tree_do_not_block_another() {
    for round_trip_ms in [0, 50, 450] {
        let mut spec = create_distant_spec(0, round_trip_ms == 50);
        spec.link_delays.insert("ops".into(), Duration::from_millis(round_trip_ms));
        let simulation = &mut start_simulation(spec);
        // The first period follows idleness, and the second one slow replies.
        for _ in 0..2 {
            let delay = RecordDelay { percent: 100, delay: Duration::from_secs(8) };
            simulation.inject_fault("ops-1", 0, Fault::HeldRequests(delay));
            let slow_calls = run_sessions_with_timeout(
                simulation,
                "custody",
                1000,
                200,
                Duration::from_secs(30),
            );
            simulation.run_for(Duration::from_secs(1));
            simulation.clear_faults("ops-1", 0);
            let calls = run_sessions(simulation, "small", 10, 4000);
            let entries = simulation.wait_for_calls(calls);
            // The held requests leave the window a few round trips after the first one overtakes them.
            assert_answers(&entries[round_trip_ms as usize / 25..], &["ok"], round_trip_ms);
            simulation.check_success(slow_calls);
        }
    }
}

#[test]
fn overload_with_a_longer_timeout_does_not_starve_a_light_flow() {
    for case @ (heavy_ms, light_ms, round_trip_ms) in
        [(10_000, 2000, 0), (2000, 1000, 0), (10_000, 1000, 100)]
    {
        let mut spec = create_distant_spec(0, false);
        spec.link_delays.insert("ops".into(), Duration::from_millis(round_trip_ms));
        let simulation = &mut start_simulation(spec);
        simulation.set_capacity("ops-2", Capacity::from_rate(1000, 1));
        simulation.inject_fault("ops-1", 0, Fault::SerialSigning(Duration::from_millis(7)));
        let mut indexes = Vec::new();
        for step in 0..60 {
            run_sessions_with_timeout(
                simulation,
                "custody",
                600,
                100,
                Duration::from_millis(heavy_ms),
            );
            if step >= 20 {
                let call = Call::Sign(simulation.create_sign_call("small"));
                indexes.extend(simulation.submit_call(call, Duration::from_millis(light_ms)));
            }
        }
        // The queue that the first light call finds takes a second to drain.
        assert_answers(&wait_for_indexes(simulation, indexes)[10..], &["ok"], case);
    }
}

#[test]
fn claims_at_a_stalled_replica_do_not_block_ordinary_sessions() {
    let hold = Fault::HeldRequests(RecordDelay { percent: 100, delay: Duration::from_secs(3) });
    for case @ (name, round_trip_ms) in [("desk", 0), ("desk", 100), ("team-1", 50)] {
        let mut spec = create_distant_spec(round_trip_ms, false).with_replicas(name, 2);
        spec.limits.max_reserved_nonces = 2048;
        let simulation = &mut start_simulation(spec);
        let mut indexes = Vec::new();
        for (step, claim) in create_claims(simulation, 400).into_iter().enumerate() {
            if step == 100 {
                simulation.inject_fault(name, 0, hold);
            }
            simulation.submit_call(claim, Duration::from_secs(5));
            let call = Call::Sign(simulation.create_sign_call("custody"));
            indexes.extend(simulation.submit_call(call, DEFAULT_TIMEOUT));
            simulation.run_for(Duration::from_millis(10));
        }
        assert_answers(&wait_for_indexes(simulation, indexes), &["ok"], case);
    }
}

#[test]
fn burst_of_queries_leaves_the_link_to_sessions() {
    let simulation = &mut start_simulation(create_distant_spec(0, false));
    let claims = create_claims(simulation, 21);
    simulation.inject_fault("team", 0, Fault::SlowNetwork(Duration::from_millis(50)));
    let mut submit_query =
        |_| simulation.submit_call(Call::GetNonce { nonce_id: "n0".into() }, DEFAULT_TIMEOUT);
    let queries: Vec<_> = (0..40_000).filter_map(&mut submit_query).collect();
    let mut indexes = Vec::new();
    for claim in claims.into_iter().skip(1) {
        simulation.run_for(Duration::from_millis(5));
        indexes.extend(simulation.submit_call(claim, DEFAULT_TIMEOUT));
    }
    assert_answers(&wait_for_indexes(simulation, indexes), &["ok"], "sessions");
    assert_eq!(
        count_results(&wait_for_indexes(simulation, queries), Some(ErrorCode::Overloaded)),
        0
    );
}

#[test]
fn slow_start_of_a_slow_signer_rejects_no_claim() {
    for case @ (round_trip_ms, has_own_auditor) in [(0, false), (50, true), (200, false)] {
        let hold = RecordDelay { percent: 100, delay: Duration::from_millis(600 - round_trip_ms) };
        let mut spec = create_distant_spec(round_trip_ms, has_own_auditor);
        spec.limits.max_reserved_nonces = 2048;
        let simulation = &mut start_simulation(spec);
        let claims = create_claims(simulation, 480);
        simulation.inject_fault("team-1", 0, Fault::HeldRequests(hold));
        let mut indexes = Vec::new();
        for claim in claims {
            indexes.extend(simulation.submit_call(claim, DEFAULT_TIMEOUT));
            simulation.run_for(Duration::from_secs(1) / 60);
        }
        let entries = wait_for_indexes(simulation, indexes);
        let counts = count_answers(&entries);
        assert!(!counts.contains_key("overloaded"), "{case:?}: {counts:?}");
        assert_answers(&entries[300..], &["ok"], case);
    }
}
