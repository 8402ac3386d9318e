//! A call uses another round's evidence only if that concerns the child and still holds.

use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{COORDINATOR, Fault, Misbehavior, Simulation};

use crate::support::*;

fn create_channel_call(simulation: &mut Simulation, channel: u32) -> Call {
    let mut call = simulation.create_sign_call("custody");
    call.selector.channel = Some(channel);
    Call::Sign(call)
}

#[test]
fn refusal_of_one_request_is_not_recorded_for_another() {
    for case @ (round_trip_ms, has_own_auditor) in
        [(0, false), (0, true), (100, false), (100, true)]
    {
        let mut spec = create_distant_spec(round_trip_ms, has_own_auditor);
        let policy = Policy {
            channels: Some(vec![0..=9]),
            max_signatures_per_second: NonZeroU32::new(1),
            ..Policy::default()
        };
        spec.policies.insert("team-1".into(), policy);
        let simulation = &mut start_simulation(spec);
        let [first, allowed, forbidden] =
            [1, 2, 500].map(|channel| create_channel_call(simulation, channel));
        simulation.execute_call(first).unwrap();
        simulation.run_for(Duration::from_millis(10));
        let [allowed_index, forbidden_index] = [allowed.clone(), forbidden]
            .map(|call| simulation.submit_call(call, Duration::from_millis(600)).unwrap());
        let codes = [allowed_index, forbidden_index]
            .map(|index| simulation.wait_for_result(index).unwrap_err().code);
        assert_eq!(codes, [ErrorCode::OutcomeUnknown, ErrorCode::Failed], "{case:?}");
        simulation.execute_call(allowed).expect("the repeat is signed");
    }
}

#[test]
fn recovered_subtree_is_not_recorded_for_a_session_that_lacks_another() {
    for (fault, expected) in [
        (Fault::Crash, format!("failed {LEAF_PATH}:timeout")),
        (
            Fault::Dishonest(Misbehavior::EvasiveWithholding),
            format!("outcome_unknown {LEAF_PATH}:late"),
        ),
    ] {
        for round_trip_ms in [0, 450] {
            let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
            simulation.inject_fault("team-1", 0, fault);
            let calls =
                run_sessions_with_timeout(simulation, "custody", 10, 100, Duration::from_secs(10));
            simulation.inject_fault("ops-1", 0, Fault::Pause);
            let other_calls = run_sessions(simulation, "small", 10, 100);
            assert_all_failed(&simulation.wait_for_calls(other_calls), "ops/ops-1", "timeout");
            simulation.clear_faults("ops-1", 0);
            run_successful_sessions(simulation, "small", 5, 5000);
            assert_answers(&simulation.wait_for_calls(calls), &[&expected], round_trip_ms);
        }
    }
}

#[test]
fn leaf_that_was_late_once_is_not_named_for_its_ancestor() {
    for case @ (round_trip_ms, signing_ms) in [(0, 0), (0, 200), (50, 200)] {
        let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
        run_successful_sessions(simulation, "custody", 5, 2000);
        let timeout = Duration::from_millis(450);
        for (name, path) in [("team-1", LEAF_PATH), ("region", "desk/region")] {
            simulation.inject_fault(name, 0, Fault::Dishonest(Misbehavior::EvasiveWithholding));
            let calls = run_sessions_with_timeout(simulation, "custody", 10, 1500, timeout);
            let entries = simulation.wait_for_calls(calls);
            assert_answers(&entries, &[&format!("outcome_unknown {path}:late")], case);
            simulation.clear_faults(name, 0);
            run_sessions(simulation, "custody", 50, signing_ms);
            simulation.run_for(Duration::from_millis(200));
        }
    }
}

#[test]
fn stopped_leaf_is_recorded_for_every_tree_at_any_distance() {
    for case @ (round_trip_ms, has_own_auditor) in
        [(0, true), (80, false), (200, true), (450, false)]
    {
        let mut spec = create_distant_spec(0, has_own_auditor);
        spec.link_delays.insert("ops".into(), Duration::from_millis(round_trip_ms));
        let simulation = &mut start_simulation(spec);
        simulation.inject_fault("ops-1", 0, Fault::Crash);
        let first = run_sessions(simulation, "custody", 20, 3000).end;
        let mut end = first;
        for tree in ["small", "custody"].repeat(10) {
            end = run_sessions(simulation, tree, 20, 100).end;
        }
        let expected =
            if has_own_auditor { "failed ops:undisclosed" } else { "failed ops/ops-1:timeout" };
        assert_answers(&simulation.wait_for_calls(first..end), &[expected], case);
    }
}

#[test]
fn pause_of_the_coordinator_is_evidence_against_no_child() {
    for round_trip_ms in [50, 450] {
        let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
        run_sessions(simulation, "custody", 20, 8000);
        let reservation =
            Call::ReserveNonce { nonce_id: "n".into(), tree: "custody".into(), channel: 0 };
        simulation.execute_call(reservation).unwrap();
        let calls = [
            simulation.create_counterparty_call("custody", 0, Some("n")),
            simulation.create_sign_call("custody"),
        ];
        for call in calls.map(Call::Sign) {
            simulation.run_for(DEFAULT_TIMEOUT);
            let request_count = simulation.read_metric("ops-1", "signer_requests_total");
            let index = simulation.submit_call(call.clone(), DEFAULT_TIMEOUT).unwrap();
            while simulation.read_metric("ops-1", "signer_requests_total") == request_count {
                simulation.run_for(Duration::from_millis(1));
            }
            // The reply arrives just after the pause, as it does if the request was still in the socket.
            simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
            simulation.inject_fault(COORDINATOR, 0, Fault::Partition);
            simulation.run_for(Duration::from_millis(2100));
            simulation.clear_faults(COORDINATOR, 0);
            assert_answers(
                &simulation.wait_for_calls(index..index + 1),
                &["ok", "outcome_unknown"],
                round_trip_ms,
            );
            simulation.execute_call(call).expect("the repeat is signed");
        }
    }
}

#[test]
fn repeat_that_ends_before_its_session_names_the_missing_subtree() {
    for (fault, path) in
        [(Fault::Crash, LEAF_PATH), (Fault::Dishonest(Misbehavior::EvasiveWithholding), LEAF_PATH)]
    {
        let simulation = &mut start_simulation(create_distant_spec(100, false));
        simulation.inject_fault("team-1", 0, fault);
        let call = Call::Sign(simulation.create_sign_call("custody"));
        simulation.submit_call(call.clone(), Duration::from_secs(10));
        assert_culprit(&simulation.execute_call(call), ErrorCode::OutcomeUnknown, path, "late");
    }
}
