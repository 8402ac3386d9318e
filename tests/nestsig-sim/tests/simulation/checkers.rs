//! Each checker detects a planted bug in the ordinary randomized runs.

use std::time::Duration;

use nestsig_sim::{Fault, Misbehavior, Options, PlantedBug, Simulation, Timing, run_seed};
use nestsig_wire::report::Reason;

use crate::reservations::create_reserved_session;
use crate::support::{create_spec, run_sessions};

/// Asserts that `checker` reports `bug` with `detail`, in a seed that passes without it. In other
/// seeds, another checker may fire first.
#[track_caller]
fn assert_detected(bug: PlantedBug, checker: &str, detail: &str) {
    let options = Options { planted_bug: Some(bug), ..Options::default() };
    let is_detected = |seed| {
        run_seed(seed, options).is_err_and(|message| {
            message.starts_with(&format!("seed {seed}: {checker}: ")) && message.contains(detail)
        }) && run_seed(seed, Options::default()).is_ok()
    };
    assert!((0..200).any(is_detected), "expected `{checker}` to detect {bug:?}");
}

#[test]
fn unverified_signature_violates_promise_1() {
    assert_detected(PlantedBug::UnverifiedSignature, "promise 1", "does not verify");
}

#[test]
fn missing_witness_check_violates_promise_2() {
    assert_detected(PlantedBug::NoWitnessCheck, "promise 2", "a second partial signature");
}

#[test]
fn reply_before_sync_violates_promise_3() {
    assert_detected(PlantedBug::ReplyBeforeSync, "promise 3", "the durable records contradict");
}

/// Few seeds corrupt a partial signature below a group, so this run is scripted.
fn run_with_corrupt_signatures(planted_bug: Option<PlantedBug>) {
    let options = Options { planted_bug, ..Options::default() };
    let simulation = &mut Simulation::start(create_spec(), Timing::default(), 1, options);
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::CorruptSignatures));
    let calls = run_sessions(simulation, "custody", 100, 100);
    simulation.wait_for_calls(calls);
}

#[test]
#[should_panic(expected = "blames the honest path")]
fn missing_group_verification_violates_promise_4() {
    run_with_corrupt_signatures(Some(PlantedBug::NoGroupVerification));
}

#[test]
fn corrupt_signatures_violate_no_promise_with_group_verification() {
    run_with_corrupt_signatures(None);
}

#[test]
#[ignore = "the search of the seeds takes minutes"]
fn random_seeds_detect_missing_group_verification() {
    assert_detected(PlantedBug::NoGroupVerification, "promise 4", "blames the honest path");
}

#[test]
fn late_timers_violate_promise_4() {
    assert_detected(PlantedBug::LateTimers, "promise 4", "was answered after");
}

fn run_behind_a_slow_leaf(planted_bug: Option<PlantedBug>) {
    let options = Options { planted_bug, ..Options::default() };
    let simulation = &mut Simulation::start(create_spec(), Timing::default(), 1, options);
    let call = create_reserved_session(simulation, "n");
    simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_secs(50)));
    simulation.execute_call(call).expect_err("the leaf is slower than the timeout");
}

#[test]
#[should_panic(expected = "blames the healthy subtree")]
fn timeout_of_a_healthy_child_violates_promise_4() {
    std::thread::spawn(|| run_behind_a_slow_leaf(None)).join().expect("it passes without the bug");
    run_behind_a_slow_leaf(Some(PlantedBug::FixedReason(Reason::Timeout)));
}

#[test]
fn variable_size_report_violates_promise_5() {
    assert_detected(PlantedBug::VariableSizeReport, "promise 5", "of record type 5");
}

#[test]
fn stale_notice_of_a_group_violates_promise_5() {
    assert_detected(PlantedBug::StaleNoticeOfGroup, "promise 5", "a stale notice");
}

#[test]
fn expired_timeout_is_a_busy_loop() {
    assert_detected(PlantedBug::ExpiredTimeout, "scheduling", "after advancing");
}

#[test]
fn missing_release_leaks_pooled_nonces() {
    assert_detected(PlantedBug::NoRelease, "memory", "pooled nonces");
}

#[test]
fn missing_cancellation_leaks_reserved_nonces() {
    assert_detected(PlantedBug::NoCancellation, "memory", "reserved nonces");
}

#[test]
fn rejection_below_the_capacity_is_detected() {
    assert_detected(PlantedBug::SpuriousRejections, "availability", "below the capacity");
}

#[test]
fn dependence_on_a_peer_coordinator_is_detected() {
    assert_detected(PlantedBug::RejectionsWithoutPeer, "availability", "expected success");
}

/// Like [`assert_detected`], in the phases with copies of the store.
#[track_caller]
fn assert_detected_in_store_phases(bug: PlantedBug, detail: &str) {
    let options = Options { has_only_store_phases: true, ..Options::default() };
    let is_detected = |seed| {
        run_seed(seed, Options { planted_bug: Some(bug), ..options })
            .is_err_and(|message| message.contains(detail))
            && run_seed(seed, options).is_ok()
    };
    assert!((0..50).any(is_detected), "expected the history of the clients to show {bug:?}");
}

#[test]
fn rollback_without_witnesses_violates_promise_3() {
    assert_detected_in_store_phases(PlantedBug::NoStoreWitnesses, "but a client was told Signed");
}

#[test]
fn expiry_of_a_live_reservation_violates_promise_3() {
    assert_detected_in_store_phases(
        PlantedBug::ExpiryOfEveryRecord,
        "but a client was told Reserved",
    );
}
