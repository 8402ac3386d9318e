//! A session loses its reserved nonce only if a holder does.

use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_records::call::{Call, ErrorCode, MIN_TIMEOUT, ReservationState, SignCall};
use nestsig_records::records::{ConsumptionRecord, SessionRecord};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Simulation, StoreFault, WITNESS};

use crate::reservations::{copy_request, create_reserved_session, execute_on_replica, query_state};
use crate::support::*;

/// It exceeds every timeout, and closes the links of a paused process.
const LONG_FAULT_DURATION: Duration = Duration::from_secs(20);
const ROUND_TRIP: Duration = Duration::from_millis(200);

fn create_distant_spec(coordinator_count: usize) -> ClusterSpec {
    let mut spec = create_spec().with_replicas(COORDINATOR, coordinator_count);
    spec.link_delays.insert("team-1".into(), ROUND_TRIP);
    spec
}

/// Submits `call` to coordinator 0, and runs until its first attempt is being prepared.
pub(crate) fn run_until_attempt(simulation: &mut Simulation, call: &Call) -> usize {
    let attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
    let index = simulation.submit_to_replica(0, call.clone());
    run_until_next_attempt(simulation, attempt_count);
    index
}

pub(crate) fn run_until_next_attempt(simulation: &mut Simulation, attempt_count: usize) {
    let is_started = (0..10_000).any(|_| {
        simulation.run_for(Duration::from_micros(100));
        simulation.read_metric(COORDINATOR, "attempts_total") > attempt_count
    });
    assert!(is_started);
}

/// Repeats `call` with enough time for a leaf that holds each request for 7 s, behind an earlier one.
fn execute_with_long_timeout(simulation: &mut Simulation, call: Call) {
    let index = simulation.submit_call(call, LONG_FAULT_DURATION).expect("a coordinator runs");
    simulation.wait_for_result(index).expect("the repeat signs");
}

#[test]
fn silent_holder_at_any_level_is_named_and_keeps_its_reservation() {
    for (name, path) in [("desk", "desk"), ("region", "desk/region"), ("team-1", LEAF_PATH)] {
        for (fault, replica_count) in [(Fault::Pause, 1), (Fault::Partition, 1), (Fault::Pause, 2)]
        {
            let simulation =
                &mut start_simulation(create_spec().with_replicas(name, replica_count));
            simulation.run_for(Duration::from_secs(1));
            let call = create_reserved_session(simulation, "n");
            simulation.inject_fault(name, 0, fault);
            let result = simulation.execute_call(call.clone());
            if replica_count > 1 && path != LEAF_PATH {
                result.expect("a group's sibling rebuilds its part");
                continue;
            }
            assert_culprit(&result, ErrorCode::Failed, path, "timeout");
            simulation.run_for(LONG_FAULT_DURATION);
            simulation.clear_faults(name, 0);
            let call = copy_request(simulation, &call);
            simulation.execute_call(call).unwrap();
        }
    }
}

#[test]
fn sessions_that_waited_for_a_witness_are_not_rejected() {
    let mut spec = create_spec().with_replicas(WITNESS, 2);
    spec.limits.max_reserved_nonces = 1024;
    spec.link_delays.insert("desk".into(), Duration::from_millis(40));
    let simulation = &mut start_simulation(spec);
    let calls =
        Vec::from_iter((0..600).map(|id| create_reserved_session(simulation, &format!("n{id}"))));
    simulation.inject_fault(WITNESS, 0, Fault::Partition);
    run_sessions(simulation, "custody", 50, 3000);
    let indexes = Vec::from_iter(
        calls.into_iter().map(|call| simulation.submit_call(call, LONG_FAULT_DURATION).unwrap()),
    );
    run_sessions(simulation, "custody", 50, 11_000);
    simulation.clear_faults(WITNESS, 0);
    run_sessions(simulation, "custody", 50, 5000);
    assert_answers(&simulation.wait_for_calls(indexes[0]..indexes[0] + indexes.len()), &["ok"], ());
}

#[test]
fn session_waits_for_a_closed_link_at_any_level() {
    for name in ["desk", "region", "team-1"] {
        let simulation = &mut start_simulation(create_spec());
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault(name, 0, Fault::Partition);
        simulation.run_for(LONG_FAULT_DURATION);
        let index = simulation.submit_to_replica(0, call);
        simulation.run_for(Duration::from_secs(1));
        simulation.clear_faults(name, 0);
        simulation.wait_for_result(index).unwrap();
    }
}

#[test]
fn session_during_a_long_pause_of_the_witness_consumes_nothing() {
    let simulation = &mut start_simulation(create_spec());
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault(WITNESS, 0, Fault::Pause);
    simulation.run_for(MIN_TIMEOUT);
    let error = simulation.execute_call(call.clone()).unwrap_err();
    assert_eq!(
        (error.code, error.culprits[0].reason.as_str()),
        (ErrorCode::OutcomeUnknown, "unavailable")
    );
    simulation.run_for(LONG_FAULT_DURATION);
    simulation.clear_faults(WITNESS, 0);
    simulation.execute_call(call).unwrap();
}

#[test]
fn call_with_any_timeout_leaves_its_session_to_a_repeat() {
    let simulation = &mut start_simulation(create_distant_spec(1));
    for timeout_ms in (100..600).step_by(50) {
        let call = create_reserved_session(simulation, &format!("n{timeout_ms}"));
        let index =
            simulation.submit_call(call.clone(), Duration::from_millis(timeout_ms)).unwrap();
        if let Err(error) = simulation.wait_for_result(index) {
            assert_eq!(
                (error.code, &*error.culprits[0].path[0]),
                (ErrorCode::OutcomeUnknown, "desk")
            );
        }
        simulation.execute_call(call).unwrap();
    }
    simulation.check_quiescence();
}

#[test]
fn slow_device_signs_for_a_repeat_and_a_slow_signer_needs_a_longer_timeout() {
    for is_device in [true, false] {
        let mut spec = create_spec();
        spec.unannounced_nodes.extend(is_device.then(|| "team-1".into()));
        let simulation = &mut start_simulation(spec);
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_secs(5)));
        let result = simulation.execute_call(call.clone());
        assert_culprit(&result, ErrorCode::OutcomeUnknown, LEAF_PATH, "late");
        simulation.run_for(LONG_FAULT_DURATION);
        if is_device {
            simulation.execute_call(call).unwrap();
        } else {
            execute_with_long_timeout(simulation, call);
        }
    }
}

#[test]
fn stalled_attempt_and_its_repeats_on_any_coordinator_name_the_leaf() {
    for (fault, code, reason) in [
        (Fault::Pause, ErrorCode::Failed, "timeout"),
        (Fault::SerialSigning(Duration::from_secs(7)), ErrorCode::OutcomeUnknown, "late"),
    ] {
        let simulation = &mut start_simulation(create_distant_spec(2));
        let call = create_reserved_session(simulation, "n");
        let index = run_until_attempt(simulation, &call);
        simulation.inject_fault("team-1", 0, fault);
        let repeats = [0, 1, 1].map(|replica| {
            simulation.run_for(Duration::from_millis(100));
            simulation.submit_to_replica(replica, call.clone())
        });
        for index in repeats.into_iter().chain([index]) {
            assert_culprit(&simulation.wait_for_result(index), code, LEAF_PATH, reason);
        }
        simulation.clear_faults("team-1", 0);
        simulation.run_for(LONG_FAULT_DURATION);
        let call = if code == ErrorCode::Failed { copy_request(simulation, &call) } else { call };
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn attempt_that_times_out_keeps_its_nonce() {
    for coordinator_pause_ms in [0, 100, 2100] {
        let simulation = &mut start_simulation(create_spec());
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(LONG_FAULT_DURATION));
        run_until_attempt(simulation, &call);
        simulation.run_for(Duration::from_millis(20));
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        simulation.run_for(Duration::from_millis(coordinator_pause_ms));
        simulation.clear_faults(COORDINATOR, 0);
        simulation.run_for(LONG_FAULT_DURATION);
        let result = simulation.execute_call(call.clone());
        assert_culprit(&result, ErrorCode::OutcomeUnknown, LEAF_PATH, "late");
        simulation.clear_faults("team-1", 0);
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn repeats_sign_beside_a_coordinator_that_pauses_at_any_step() {
    let simulation = &mut start_simulation(create_distant_spec(3));
    for step in 0..30 {
        let call = create_reserved_session(simulation, &format!("n{step}"));
        run_until_attempt(simulation, &call);
        simulation.run_for(Duration::from_micros(400 * step));
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        simulation.submit_to_replica(1, call.clone());
        simulation.submit_to_replica(2, call.clone());
        simulation.run_for(Duration::from_millis([500, 2500][step as usize % 2]));
        simulation.clear_faults(COORDINATOR, 0);
        execute_on_replica(simulation, 1, &call).unwrap();
        simulation.run_for(Duration::from_secs(1));
    }
    simulation.check_quiescence();
}

#[test]
fn repeat_completes_the_claim_of_a_crashed_coordinator() {
    for coordinator_count in [1, 3] {
        let simulation = &mut start_simulation(create_distant_spec(coordinator_count));
        let call = create_reserved_session(simulation, "n");
        let index = run_until_attempt(simulation, &call);
        simulation.set_store_fault(Some(StoreFault::LostAcknowledgements));
        simulation.wait_for_result(index).unwrap_err();
        assert!(simulation.has_record::<ConsumptionRecord>("n"));
        simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
        simulation.set_store_fault(None);
        simulation.clear_faults(COORDINATOR, 0);
        for replica in 0..coordinator_count {
            simulation.submit_to_replica(replica, call.clone());
        }
        simulation.execute_call(call).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn repeat_signs_after_a_crash_of_the_coordinator_at_any_step() {
    for coordinator_count in [1, 2] {
        let simulation = &mut start_simulation(create_distant_spec(coordinator_count));
        let delays = (0..20).map(|step| Duration::from_micros(500 * step));
        for (index, delay) in delays.chain([ROUND_TRIP / 2, ROUND_TRIP]).enumerate() {
            let call = create_reserved_session(simulation, &format!("n{index}"));
            run_until_attempt(simulation, &call);
            simulation.run_for(delay);
            simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
            simulation.clear_faults(COORDINATOR, 0);
            execute_on_replica(simulation, coordinator_count - 1, &call).unwrap();
        }
        simulation.check_quiescence();
    }
}

#[test]
fn verdict_after_a_crash_of_the_coordinator_leaves_the_nonce_to_a_new_session() {
    for (name, fault, reason) in [
        ("desk", Fault::Pause, "timeout"),
        ("compliance", Fault::Pause, "timeout"),
        ("compliance", Fault::Freeze, "refused"),
    ] {
        let mut spec = ClusterSpec::new(
            &TOPOLOGY
                .replace(r#"custody = ["ops", "desk"]"#, r#"custody = ["compliance", "desk"]"#),
        );
        spec.link_delays.insert("team-1".into(), ROUND_TRIP);
        let simulation = &mut start_simulation(spec);
        let call = create_reserved_session(simulation, "n");
        run_until_attempt(simulation, &call);
        simulation.run_for(ROUND_TRIP / 2);
        simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
        simulation.clear_faults(COORDINATOR, 0);
        simulation.run_for(Duration::from_secs(2));
        simulation.inject_fault(name, 0, fault);
        let result = simulation.execute_call(call.clone());
        assert_culprit(&result, ErrorCode::Failed, name, reason);
        simulation.run_for(LONG_FAULT_DURATION);
        simulation.clear_faults(name, 0);
        simulation.run_for(LONG_FAULT_DURATION);
        let call = copy_request(simulation, &call);
        simulation.execute_call(call).unwrap();
        simulation.check_quiescence();
    }
}

#[test]
fn repeat_after_a_crash_names_the_leaf_that_delays_it() {
    for is_store_working in [true, false] {
        let simulation = &mut start_simulation(create_distant_spec(1));
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_secs(7)));
        simulation.set_store_fault((!is_store_working).then_some(StoreFault::LostAcknowledgements));
        execute_on_replica(simulation, 0, &call).unwrap_err();
        simulation.inject_fault(COORDINATOR, 0, Fault::Crash);
        simulation.set_store_fault(None);
        simulation.clear_faults(COORDINATOR, 0);
        let result = simulation.execute_call(call.clone());
        assert_culprit(&result, ErrorCode::OutcomeUnknown, LEAF_PATH, "late");
        simulation.run_for(LONG_FAULT_DURATION);
        execute_with_long_timeout(simulation, call);
    }
}

#[test]
fn repeat_signs_after_a_shutdown_during_a_stalled_attempt() {
    for coordinator_count in [1, 2] {
        let simulation = &mut start_simulation(create_distant_spec(coordinator_count));
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_secs(6)));
        run_until_attempt(simulation, &call);
        simulation.inject_fault(COORDINATOR, 0, Fault::GracefulRestart);
        simulation.run_for(Duration::from_secs(4));
        simulation.submit_to_replica(0, call.clone());
        simulation.run_for(LONG_FAULT_DURATION);
        execute_with_long_timeout(simulation, call);
    }
}

#[test]
fn store_fault_at_any_step_loses_no_outcome() {
    use StoreFault::{FailedSyncs, FullDisk, LostAcknowledgements, Outage};
    for fault in [FullDisk, FailedSyncs, LostAcknowledgements, Outage] {
        for (delay, is_refused) in
            [(Duration::ZERO, false), (ROUND_TRIP / 2, false), (ROUND_TRIP / 2, true)]
        {
            let simulation = &mut start_simulation(create_distant_spec(1));
            let call = create_reserved_session(simulation, "n");
            run_until_attempt(simulation, &call);
            if is_refused {
                simulation.inject_fault("team-1", 0, Fault::Freeze);
            }
            simulation.run_for(delay);
            simulation.set_store_fault(Some(fault));
            simulation.run_for(LONG_FAULT_DURATION);
            simulation.set_store_fault(None);
            let result = simulation.execute_call(call);
            if is_refused {
                assert_culprit(&result, ErrorCode::Failed, LEAF_PATH, "refused");
            } else {
                result.unwrap();
            }
        }
    }
}

#[test]
fn used_nonce_is_a_conflict_while_its_holder_is_silent() {
    let simulation = &mut start_simulation(create_spec());
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault("desk", 0, Fault::Pause);
    let index = simulation.submit_to_replica(0, call);
    simulation.run_for(MIN_TIMEOUT);
    simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() }).unwrap();
    assert_eq!(simulation.wait_for_result(index).unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(query_state(simulation, 0, "n"), ReservationState::Released);
}

#[test]
fn burst_waits_for_a_rate_limit() {
    let mut spec = create_spec();
    let policy = Policy { max_signatures_per_second: NonZeroU32::new(10), ..Policy::default() };
    spec.policies.insert("team-1".into(), policy);
    let simulation = &mut start_simulation(spec);
    let calls = Vec::from_iter(
        (0..50).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
    );
    for call in &calls {
        simulation.submit_call(call.clone(), LONG_FAULT_DURATION);
    }
    simulation.run_for(Duration::from_millis(2050));
    assert_eq!(simulation.read_metric("team-1", "signer_partial_signatures_total"), 30);
    simulation.run_for(LONG_FAULT_DURATION);
    for call in calls {
        simulation.execute_call(call).unwrap();
    }
}

fn start_with_rate_limit(rate: u32) -> Simulation {
    let mut spec = create_distant_spec(1);
    let policy = Policy { max_signatures_per_second: NonZeroU32::new(rate), ..Policy::default() };
    spec.policies.insert("team-1".into(), policy);
    spec.limits.max_reserved_nonces = 4096;
    start_simulation(spec)
}

#[test]
fn burst_far_above_a_rate_limit_loses_no_nonce() {
    let simulation = &mut start_with_rate_limit(1);
    let calls = Vec::from_iter(
        (0..40).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
    );
    for call in &calls {
        simulation.submit_to_replica(0, call.clone());
    }
    simulation.run_for(LONG_FAULT_DURATION);
    for call in calls {
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn sessions_with_reserved_nonces_leave_half_of_a_rate_limit_to_others() {
    let simulation = &mut start_with_rate_limit(20);
    let calls = Vec::from_iter(
        (0..400).map(|index| create_reserved_session(simulation, &format!("n{index}"))),
    );
    let (mut calls, mut indexes) = (calls.into_iter(), Vec::new());
    simulation.run_load(5, Duration::from_secs(10), |simulation| {
        let call = Call::Sign(simulation.create_sign_call("custody"));
        indexes.push(simulation.submit_to_replica(0, call));
        calls.by_ref().take(8).for_each(|call| _ = simulation.submit_to_replica(0, call));
    });
    let signed_count =
        indexes.iter().filter(|index| simulation.wait_for_result(**index).is_ok()).count();
    assert!(signed_count * 10 >= indexes.len() * 9, "{signed_count} of {}", indexes.len());
}

#[test]
fn refusal_or_stalled_approver_consumes_no_reserved_nonce() {
    for (fault, code, reason) in [
        (Fault::Freeze, ErrorCode::Failed, "refused"),
        (Fault::SlowJobs(1000 * LONG_FAULT_DURATION), ErrorCode::OutcomeUnknown, "late"),
    ] {
        let mut spec = create_spec();
        spec.approver_signers.insert("team-1".into());
        let simulation = &mut start_simulation(spec);
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, fault);
        assert_culprit(&simulation.execute_call(call), code, LEAF_PATH, reason);
        simulation.run_for(LONG_FAULT_DURATION);
        assert_eq!(query_state(simulation, 0, "n"), ReservationState::Live);
    }
}

#[test]
fn stopped_leaf_below_a_group_without_checks_is_named_and_keeps_its_reservation() {
    for names in [&["desk"][..], &["region"], &["desk", "region"]] {
        let mut spec = create_spec();
        spec.unannounced_nodes.extend(names.iter().map(|name| name.to_string()));
        let simulation = &mut start_simulation(spec);
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::Pause);
        simulation.run_for(LONG_FAULT_DURATION);
        assert_culprit(
            &simulation.execute_call(call.clone()),
            ErrorCode::Failed,
            LEAF_PATH,
            "timeout",
        );
        simulation.clear_faults("team-1", 0);
        let call = copy_request(simulation, &call);
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn stalled_claim_leaves_a_slow_tree_the_timeout_of_its_call() {
    for outage_s in 1..20 {
        let simulation = &mut start_simulation(create_spec());
        let call = create_reserved_session(simulation, "n");
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_secs(7)));
        let attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
        simulation.submit_call(call.clone(), Duration::from_secs(10)).unwrap();
        run_until_next_attempt(simulation, attempt_count);
        simulation.set_store_fault(Some(StoreFault::Outage));
        simulation.run_for(Duration::from_secs(outage_s));
        simulation.set_store_fault(None);
        simulation.run_for(LONG_FAULT_DURATION);
        let result = simulation.execute_call(call);
        assert!(result.is_ok(), "after an outage of {outage_s} s: {result:?}");
    }
}

#[test]
fn session_signs_on_a_store_that_delays_every_claim() {
    for (coordinator_count, latency_ms) in [(2, 1500), (2, 5000), (1, 5000), (1, 15_000)] {
        let simulation = &mut start_simulation(create_distant_spec(coordinator_count));
        let call = create_reserved_session(simulation, "n");
        let Call::Sign(SignCall { session_id, .. }) = &call else { panic!("expected a session") };
        run_until_attempt(simulation, &call);
        let latency = Duration::from_millis(latency_ms);
        simulation.set_store_latency(latency);
        simulation.run_for(16 * latency);
        assert!(simulation.has_record::<SessionRecord>(session_id), "{latency:?}");
        simulation.set_store_latency(Duration::ZERO);
        simulation.execute_call(call).unwrap();
    }
}

#[test]
fn freeze_during_a_stalled_claim_loses_no_session() {
    for replica in [0, 1] {
        let simulation = &mut start_simulation(create_distant_spec(2));
        let call = create_reserved_session(simulation, "n");
        run_until_attempt(simulation, &call);
        simulation.set_store_fault(Some(StoreFault::Outage));
        simulation.run_for(LONG_FAULT_DURATION);
        simulation.inject_fault("team-1", 0, Fault::Freeze);
        simulation.set_store_fault(None);
        simulation.run_for(LONG_FAULT_DURATION);
        simulation.clear_faults("team-1", 0);
        execute_on_replica(simulation, replica, &call).unwrap();
    }
}

#[test]
fn frozen_signer_below_a_group_withholds_its_kept_reply() {
    let simulation = &mut start_simulation(create_spec());
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault("ops-1", 0, Fault::Freeze);
    simulation.execute_call(call.clone()).expect_err("ops-1 is frozen");
    simulation.run_for(Duration::from_secs(1));
    simulation.clear_faults("ops-1", 0);
    simulation.inject_fault("team-1", 0, Fault::Freeze);
    let copy = copy_request(simulation, &call);
    assert_culprit(&simulation.execute_call(copy), ErrorCode::Failed, LEAF_PATH, "refused");
    simulation.clear_faults("team-1", 0);
    let copy = copy_request(simulation, &call);
    simulation.execute_call(copy).unwrap();
}
