//! A fault excuses only what the manual allows. Each scenario has a fault that resembles an excuse for its planted bug.

use std::panic::catch_unwind;
use std::time::Duration;

use nestsig_records::call::{Call, ErrorCode};
use nestsig_sim::{
    COORDINATOR, Capacity, Fault, Options, PlantedBug, RecordDelay, Simulation, StoreFault, Timing,
    WITNESS,
};
use nestsig_wire::report::Reason;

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
    assert_not_excused(PlantedBug::ReleaseBeforeSign, "no holder of", |simulation| {
        simulation.execute_call(create_reservation_call()).unwrap();
        restart_node(simulation, "compliance");
        restart_node(simulation, COORDINATOR);
        sign_with_reservation(simulation);
    });
}

#[test]
fn earlier_clone_of_a_holder_excuses_no_loss_without_a_conflict() {
    assert_not_excused(PlantedBug::ReleaseBeforeSign, "no holder of", |simulation| {
        simulation.inject_fault("team-1", 0, Fault::MemoryClone);
        simulation.clear_faults("team-1", 0);
        simulation.run_for(Duration::from_secs(10));
        simulation.execute_call(create_reservation_call()).unwrap();
        sign_with_reservation(simulation);
    });
}

#[test]
fn short_stall_of_an_attempt_excuses_no_loss() {
    assert_not_excused(PlantedBug::ReleaseBeforeSign, "no holder of", |simulation| {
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
    assert_not_excused(PlantedBug::FixedReason(Reason::Timeout), expected, sign_with_slow_leaf);
    assert_not_excused(PlantedBug::FixedReason(Reason::Timeout), "healthy subtree", |simulation| {
        sign_during_fault(simulation, WITNESS, Fault::Crash)
    });
}

#[test]
fn earlier_unknown_outcome_excuses_no_interruption() {
    assert_not_excused(PlantedBug::LossAsInterruption, "had not signed", |simulation| {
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

#[test]
fn short_pause_or_store_outage_excuses_no_interruption() {
    let scenarios: [fn(&mut Simulation); 2] = [
        |simulation| {
            lose_nonce_after(simulation, |simulation| {
                simulation.inject_fault(COORDINATOR, 0, Fault::Pause)
            })
        },
        |simulation| {
            lose_nonce_after(simulation, |simulation| {
                simulation.set_store_fault(Some(StoreFault::SlowDisk))
            })
        },
    ];
    for scenario in scenarios {
        assert_not_excused(PlantedBug::LossAsInterruption, "had not signed", scenario);
    }
}

/// Signs with a lost reservation, and has `inject_fault` disturb the first 500 ms of that call.
fn lose_nonce_after(simulation: &mut Simulation, inject_fault: fn(&mut Simulation)) {
    simulation.execute_call(create_reservation_call()).expect("the nonce is reserved");
    restart_node(simulation, "team-1");
    let call = Call::Sign(simulation.create_counterparty_call("custody", 0, Some("n")));
    let index = simulation.submit_to_replica(0, call);
    inject_fault(simulation);
    simulation.run_for(Duration::from_millis(500));
    simulation.clear_faults(COORDINATOR, 0);
    simulation.set_store_fault(None);
    assert_culprit(
        &simulation.wait_for_result(index),
        ErrorCode::NonceLost,
        LEAF_PATH,
        "nonce_lost",
    );
}

/// Adds a second witness, which no signer uses since the first is active.
fn add_unused_witness(simulation: &mut Simulation) {
    simulation.reconfigure_cluster(|spec| _ = spec.replica_counts.insert(WITNESS.into(), 2));
    simulation.run_for(Duration::from_secs(1));
}

#[test]
fn restart_of_an_unused_witness_excuses_no_loss() {
    assert_not_excused(PlantedBug::ReleaseBeforeSign, "no holder of", |simulation| {
        add_unused_witness(simulation);
        simulation.execute_call(create_reservation_call()).unwrap();
        simulation.inject_fault(WITNESS, 1, Fault::Crash);
        sign_with_reservation(simulation);
    });
}

#[test]
fn pause_of_an_unused_witness_makes_no_signer_late() {
    assert_not_excused(
        PlantedBug::SpuriousLateness,
        "[\"desk\", \"desk-1\"] for late",
        |simulation| {
            add_unused_witness(simulation);
            simulation.inject_fault(WITNESS, 1, Fault::Pause);
            let calls = run_sessions(simulation, "custody", 20, 200);
            simulation.wait_for_calls(calls);
        },
    );
}

#[test]
fn refusal_needs_a_cause_of_its_own_kind() {
    let sign_with_frozen_leaf =
        |simulation: &mut Simulation| sign_during_fault(simulation, "team-1", Fault::Freeze);
    let assert_no_cause = |reason, scenario| {
        assert_not_excused(PlantedBug::FixedReason(reason), "without a cause", scenario)
    };
    assert_no_cause(Reason::Unavailable, sign_with_frozen_leaf);
    assert_no_cause(Reason::RateLimited, sign_with_frozen_leaf);
    assert_no_cause(Reason::Refused, sign_with_slow_leaf);
    assert_no_cause(Reason::Unavailable, |simulation| {
        sign_during_fault(simulation, "team", Fault::Crash)
    });
    assert_not_excused(PlantedBug::TruncatedCulpritPath, "without a cause", sign_with_frozen_leaf);
}

#[test]
fn long_pause_excuses_no_rejection_before_its_backlog_has_waited() {
    assert_not_excused(PlantedBug::RejectionsAfterPause, "below the capacity", |simulation| {
        simulation.set_cluster_capacity(Capacity::from_rate(300, 1));
        simulation.run_for(Duration::from_secs(1));
        let first = run_sessions(simulation, "custody", 150, 500).start;
        let paused_at = simulation.get_time();
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        run_sessions(simulation, "custody", 150, 1500);
        simulation.clear_faults(COORDINATOR, 0);
        let stall = paused_at..simulation.get_time();
        let end = run_sessions(simulation, "custody", 150, 500).end;
        simulation.check_spare_capacity(first..end, 300, stall);
    });
}

#[test]
fn pause_without_a_capacity_limit_excuses_no_rejection() {
    assert_not_excused(PlantedBug::RejectionsAfterPause, "nothing was slow", |simulation| {
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        let calls = run_sessions(simulation, "custody", 150, 1500);
        simulation.clear_faults(COORDINATOR, 0);
        simulation.wait_for_calls(calls);
    });
}
