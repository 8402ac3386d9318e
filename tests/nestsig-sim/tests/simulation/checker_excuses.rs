//! A fault excuses only what the manual allows. Each scenario has a fault that resembles an excuse for its planted bug.

use std::panic::catch_unwind;
use std::time::Duration;

use nestsig_node::coordinator::call::Call;
use nestsig_sim::{
    COORDINATOR, Fault, Options, PlantedBug, RecordDelay, Simulation, StoreFault, Timing, WITNESS,
};

use crate::support::*;

/// Asserts that `scenario` passes without `bug`, and with it reports a violation that contains `expected`.
#[track_caller]
fn assert_not_excused(bug: PlantedBug, expected: &str, scenario: fn(&mut Simulation)) {
    let run_scenario = |planted_bug| {
        let options = Options { planted_bug, ..Options::default() };
        scenario(&mut Simulation::start(create_spec(), Timing::default(), 1, options));
    };
    run_scenario(None);
    let payload = catch_unwind(|| run_scenario(Some(bug))).expect_err("a checker detects the bug");
    let message = payload.downcast::<String>().expect("a violation has a message");
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

fn create_reservation_call() -> Call {
    Call::ReserveNonce { nonce_id: "n".into(), tree: "custody".into(), channel: 0 }
}

fn sign_with_reservation(simulation: &mut Simulation) {
    let call = simulation.create_counterparty_call("custody", 0, Some("n"));
    _ = simulation.execute_call(Call::Sign(call));
}

fn restart_node(simulation: &mut Simulation, name: &str) {
    simulation.inject_fault(name, 0, Fault::Crash);
    simulation.clear_faults(name, 0);
    simulation.run_for(Duration::from_millis(200));
}

fn sign_during_fault(simulation: &mut Simulation, name: &str, fault: Fault) {
    simulation.inject_fault(name, 0, fault);
    let calls = run_sessions(simulation, "custody", 20, 200);
    simulation.wait_for_calls(calls);
}

fn sign_with_slow_leaf(simulation: &mut Simulation) {
    let delay = RecordDelay { percent: 100, delay: Duration::from_secs(3) };
    sign_during_fault(simulation, "team-1", Fault::HeldRequests(delay));
}

#[test]
fn restart_of_a_node_without_a_part_excuses_no_loss() {
    assert_not_excused(PlantedBug::ReleaseBeforeCheck, "no attempt was sent", |simulation| {
        simulation.execute_call(create_reservation_call()).unwrap();
        restart_node(simulation, "compliance");
        restart_node(simulation, COORDINATOR);
        sign_with_reservation(simulation);
    });
}

#[test]
fn short_stall_of_an_attempt_excuses_no_loss() {
    assert_not_excused(PlantedBug::ReleaseBeforeSign, "nothing interrupted", |simulation| {
        simulation.execute_call(create_reservation_call()).unwrap();
        simulation.inject_fault("team-1", 0, Fault::SlowJobs(Duration::from_millis(300)));
        sign_with_reservation(simulation);
    });
}

#[test]
fn fault_of_a_leaf_excuses_no_blame_of_its_group() {
    assert_not_excused(PlantedBug::TruncatedCulpritPath, "an ancestor of", |simulation| {
        sign_during_fault(simulation, "team-1", Fault::Crash)
    });
}

#[test]
fn restart_of_a_holder_excuses_no_blame_of_another_node() {
    let scenario = |simulation: &mut Simulation| {
        simulation.execute_call(create_reservation_call()).unwrap();
        restart_node(simulation, "team-1");
        sign_with_reservation(simulation);
    };
    assert_not_excused(PlantedBug::WrongCulpritPath, "[\"ops\"] for nonce_lost", scenario);
    assert_not_excused(PlantedBug::TruncatedCulpritPath, "an ancestor of", scenario);
}

#[test]
fn slow_leaf_makes_no_other_subtree_late() {
    assert_not_excused(PlantedBug::WrongCulpritPath, "[\"ops\"] for late", sign_with_slow_leaf);
}

#[test]
fn slow_leaf_or_stopped_witness_excuses_no_timeout() {
    let expected = "\"team-1\"] for timeout";
    assert_not_excused(PlantedBug::TimeoutForEveryReason, expected, sign_with_slow_leaf);
    assert_not_excused(PlantedBug::TimeoutForEveryReason, "healthy subtree", |simulation| {
        sign_during_fault(simulation, WITNESS, Fault::Crash)
    });
}

#[test]
fn earlier_unknown_outcome_excuses_no_interruption() {
    assert_not_excused(PlantedBug::LossAsInterruption, "no interrupted run", |simulation| {
        simulation.execute_call(create_reservation_call()).unwrap();
        let call = Call::Sign(simulation.create_counterparty_call("custody", 0, Some("n")));
        simulation.inject_fault(WITNESS, 0, Fault::Pause);
        simulation.execute_call(call.clone()).unwrap_err();
        restart_node(simulation, WITNESS);
        simulation.execute_call(call).unwrap_err();
    });
}

#[test]
fn coordinator_pause_does_not_restart_a_deadline() {
    assert_not_excused(PlantedBug::DelayedAnswersAfterPause, "was answered after", |simulation| {
        simulation.set_store_fault(Some(StoreFault::Outage));
        let calls = run_sessions(simulation, "custody", 20, 200);
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        simulation.run_for(Duration::from_millis(2500));
        simulation.clear_faults(COORDINATOR, 0);
        simulation.wait_for_calls(calls);
    });
}

#[test]
fn coordinator_crash_excuses_no_leak_after_a_release() {
    assert_not_excused(PlantedBug::NoCancellation, "reserved nonces", |simulation| {
        simulation.set_store_fault(Some(StoreFault::FullDisk));
        simulation.execute_call(create_reservation_call()).unwrap_err();
        restart_node(simulation, COORDINATOR);
        simulation.set_store_fault(None);
        _ = simulation.execute_call(Call::ReleaseNonce { nonce_id: "n".into() });
        simulation.check_quiescence();
    });
}
