//! A signed session's record names the node that it has waited for longest.

use std::ops::Range;
use std::time::Duration;

use nestsig_records::call::{Answer, Call};
use nestsig_records::details::SessionDetails;
use nestsig_records::records::SessionRecord;
use nestsig_sim::{Fault, RecordDelay, Simulation};

use crate::reservations::create_reserved_session;
use crate::support::*;

const DELAY: Duration = Duration::from_millis(400);

/// Returns the details of each of `calls`, after comparing them with what its client has seen.
fn read_details(simulation: &mut Simulation, calls: Range<usize>) -> Vec<SessionDetails> {
    let entries = simulation.wait_for_calls(calls);
    let details = entries.iter().map(|entry| {
        assert!(matches!(entry.result, Some(Ok(Answer::Session(_)))), "{:?}", entry.result);
        let session_id = entry.call.get_id().expect("the call has an ID");
        let record: SessionRecord = simulation.read_record(session_id).expect("it is recorded");
        let details = record.details.expect("the record has details");
        let unexplained =
            entry.latency.checked_sub(Duration::from_millis(details.duration_ms.into()));
        assert!(
            unexplained.is_some_and(|time| time < DELAY / 8),
            "{:?} {details:?}",
            entry.latency
        );
        assert!(
            details.queue_ms.max(details.slowest_wait_ms) <= details.duration_ms,
            "{details:?}"
        );
        details
    });
    details.collect()
}

fn start_warm_simulation(spec: nestsig_sim::ClusterSpec) -> Simulation {
    let mut simulation = start_simulation(spec);
    run_successful_sessions(&mut simulation, "custody", 100, 2000);
    simulation
}

fn run_paused_session(simulation: &mut Simulation, leaf: &str, call: Call) -> SessionDetails {
    simulation.inject_fault(leaf, 0, Fault::Pause);
    let index = simulation.submit_to_replica(0, call);
    simulation.run_for(DELAY);
    simulation.clear_faults(leaf, 0);
    read_details(simulation, index..index + 1).remove(0)
}

#[test]
fn session_names_the_paused_leaf_with_a_pooled_or_a_reserved_nonce() {
    let simulation = &mut start_warm_simulation(create_spec());
    for (leaf, path) in [("team-1", LEAF_PATH), ("desk-1", "desk/desk-1"), ("ops-2", "ops/ops-2")] {
        for is_reserved in [false, true] {
            simulation.run_for(Duration::from_secs(1));
            let call = match is_reserved {
                true => create_reserved_session(simulation, leaf),
                false => Call::Sign(simulation.create_sign_call("custody")),
            };
            let details = run_paused_session(simulation, leaf, call);
            assert_eq!(&*details.slowest_path, path, "{is_reserved} {details:?}");
            assert!(details.slowest_wait_ms >= 380 && details.attempt_count >= 1, "{details:?}");
        }
    }
}

#[test]
fn sessions_behind_a_pause_name_its_leaf_and_later_ones_do_not() {
    let simulation = &mut start_warm_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let calls = run_sessions(simulation, "custody", 500, DELAY.as_millis() as u64);
    simulation.clear_faults("team-1", 0);
    let details = read_details(simulation, calls);
    let slow = Vec::from_iter(details.iter().filter(|details| details.duration_ms >= 250));
    assert!(slow.len() > 50);
    for details in slow {
        assert_eq!(&*details.slowest_path, LEAF_PATH, "{details:?}");
    }
    simulation.run_for(Duration::from_millis(200));
    let calls = run_sessions(simulation, "custody", 100, 500);
    for details in read_details(simulation, calls) {
        assert!(
            !details.slowest_path.is_empty() && !details.slowest_path.contains('/'),
            "{details:?}"
        );
    }
}

#[test]
fn hedged_session_names_the_child_of_its_first_attempt() {
    let mut spec = create_spec();
    // This child answers last whenever nothing is held.
    spec.link_delays.insert("ops".into(), Duration::from_millis(5));
    let simulation = &mut start_warm_simulation(spec);
    simulation.inject_fault(
        "desk",
        0,
        Fault::HeldRequests(RecordDelay { percent: 5, delay: DELAY }),
    );
    let calls = run_sessions(simulation, "custody", 200, 3000);
    let details = read_details(simulation, calls);
    let count_sessions = |path: &str, is_hedged| {
        details
            .iter()
            .filter(|details| {
                &*details.slowest_path == path && (details.attempt_count > 1) == is_hedged
            })
            .count()
    };
    assert!(count_sessions("ops", false) > 400);
    assert!(count_sessions("desk", true) >= 15 && count_sessions("desk", false) == 0);
}

#[test]
fn path_ends_at_a_group_with_its_own_auditor() {
    let simulation = &mut start_warm_simulation(create_distant_spec(0, true));
    let call = Call::Sign(simulation.create_sign_call("custody"));
    let path = run_paused_session(simulation, "team-1", call).slowest_path;
    assert_eq!(&*path, "desk/region");
}
