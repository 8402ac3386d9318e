//! A silence is recorded only while it holds.

use std::time::Duration;

use nestsig_sim::{Fault, Simulation};

use crate::support::*;

/// The round trip in ms, and whether the groups have their own auditors.
const LINKS: [(u64, bool); 6] =
    [(0, false), (50, true), (200, false), (200, true), (450, false), (450, true)];

/// Starts a cluster in which the link to `name` has a round trip of `round_trip_ms`.
fn start_with_link(name: &str, (round_trip_ms, has_own_auditor): (u64, bool)) -> Simulation {
    let mut spec = create_distant_spec(0, has_own_auditor);
    spec.link_delays.insert(name.into(), Duration::from_millis(round_trip_ms));
    let mut simulation = start_simulation(spec);
    let calls = run_sessions(&mut simulation, "custody", 20, 3000);
    simulation.wait_for_calls(calls);
    simulation
}

#[test]
fn session_that_starts_after_an_outage_is_not_recorded() {
    let faults =
        [("desk", Fault::Partition), ("team-1", Fault::Partition), ("team-1", Fault::Crash)];
    let mut violations = Vec::new();
    for (link, (name, fault)) in
        LINKS.into_iter().flat_map(|link| faults.map(|fault| (link, fault)))
    {
        for (outage_ms, timeout_ms) in
            [(1500, 300), (5000, 100), (5000, 500), (5200, 1000), (5400, 2000)]
        {
            let (simulation, timeout) =
                (&mut start_with_link(name, link), Duration::from_millis(timeout_ms));
            simulation.inject_fault(name, 0, fault);
            run_sessions_with_timeout(simulation, "custody", 20, outage_ms, timeout);
            simulation.clear_faults(name, 0);
            let calls = run_sessions_with_timeout(simulation, "custody", 100, 500, timeout);
            let counts = count_answers(&simulation.wait_for_calls(calls));
            if counts.keys().any(|answer| answer.starts_with("failed")) {
                violations.push(format!("{link:?}, {name}, {fault:?}, {timeout:?}: {counts:?}"));
            }
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn session_during_an_outage_is_recorded() {
    let mut violations = Vec::new();
    for (link, name) in LINKS.into_iter().flat_map(|link| [(link, "desk"), (link, "team-1")]) {
        for fault in [Fault::Crash, Fault::Pause, Fault::Partition] {
            let simulation = &mut start_with_link(name, link);
            simulation.inject_fault(name, 0, fault);
            run_sessions(simulation, "custody", 20, 1000);
            let calls = run_sessions(simulation, "custody", 20, 6000);
            let expected = match (name, link.1) {
                ("desk", _) => "failed desk:timeout".into(),
                (_, true) => "failed desk/region:undisclosed".into(),
                (_, false) => format!("failed {LEAF_PATH}:timeout"),
            };
            let mut counts = count_answers(&simulation.wait_for_calls(calls));
            // An undisclosed verdict on an attempt may be a refusal, so a call without one cannot share it.
            if fault != Fault::Crash && link.1 {
                counts.remove("outcome_unknown desk/region:late");
            }
            if !counts.keys().eq([&expected]) {
                violations.push(format!("{link:?}, {name}, {fault:?}: {counts:?}"));
            }
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn child_that_answers_on_another_link_is_not_recorded() {
    for link in LINKS {
        let simulation = &mut start_with_link("team-1", link);
        simulation.stall_link("team", 0, "team-1");
        let calls = run_sessions(simulation, "custody", 20, 6000);
        let counts = count_answers(&simulation.wait_for_calls(calls));
        assert!(!counts.keys().any(|answer| answer.starts_with("failed")), "{link:?}: {counts:?}");
    }
}
