//! Hedging, failover and reconfiguration.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, Misbehavior, RecordDelay, WITNESS};

use crate::support::*;

fn create_replicated_spec() -> ClusterSpec {
    let names = [
        COORDINATOR,
        WITNESS,
        "ops",
        "ops-1",
        "ops-2",
        "compliance",
        "desk",
        "desk-1",
        "region",
        "team",
        "team-1",
        "team-2",
    ];
    names.into_iter().fold(create_spec(), |spec, name| spec.with_replicas(name, 2))
}

#[test]
fn hedge_avoids_a_paused_replica_below_three_groups() {
    for hedging in [HedgingPolicy::Sequential, HedgingPolicy::Doubling, HedgingPolicy::Off] {
        // Only one of the two replicas has its turn.
        let latencies = [0, 1].map(|replica| {
            let spec = ClusterSpec { hedging, ..create_spec().with_replicas("team-1", 2) };
            let simulation = &mut start_simulation(spec);
            let first_index = run_sessions(simulation, "custody", 1000, 300).start;
            simulation.inject_fault("team-1", replica, Fault::Pause);
            let calls = first_index..run_sessions(simulation, "custody", 1000, 200).end;
            simulation.clear_faults("team-1", replica);
            simulation.check_success(calls.clone());
            let latency = find_max_latency(&simulation.wait_for_calls(calls.clone()));
            assert!(simulation.read_metric(COORDINATOR, "attempts_total") * 10 < calls.len() * 11);
            latency
        });
        assert_eq!(
            latencies.iter().all(|latency| *latency < Duration::from_millis(50)),
            hedging != HedgingPolicy::Off,
            "{hedging:?}: {latencies:?}"
        );
    }
}

#[test]
fn skipped_reply_is_hedged_after_one_round_trip() {
    let round_trip = Duration::from_millis(40);
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("desk", 0, Fault::SlowNetwork(round_trip / 2));
    run_successful_sessions(simulation, "custody", 500, 1000);
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::SkippedSignatures));
    let calls = run_sessions(simulation, "custody", 500, 1000);
    simulation.check_success(calls.clone());
    let entries = simulation.wait_for_calls(calls);
    let count_slower = |limit| entries.iter().filter(|entry| entry.latency > limit).count();
    // A hedge on a timeout of twice the median would end after three round trips.
    let counts = [2, 3].map(|factor| count_slower(round_trip * factor));
    assert!(counts[0] >= 15 && counts[1] <= 5, "{counts:?} sessions took over 2 and 3 round trips");
}

#[test]
fn exhausted_hedge_budget_fails_no_session_that_has_a_healthy_replica() {
    let simulation = &mut start_simulation(create_spec().with_replicas("team-1", 2));
    simulation.inject_fault("ops-1", 0, Fault::Dishonest(Misbehavior::WithheldSignatures));
    let calls = run_sessions(simulation, "custody", 50, 2000);
    simulation.wait_for_calls(calls);
    simulation.clear_faults("ops-1", 0);
    for replica in 0..2 {
        simulation.run_for(Duration::from_secs(6));
        simulation.inject_fault("team-1", replica, Fault::Pause);
        let calls = run_sessions(simulation, "custody", 10_000, 3);
        simulation.check_success(calls);
        simulation.clear_faults("team-1", replica);
    }
}

#[test]
fn exhausted_hedge_budget_leaves_each_session_one_hedge() {
    let mut spec = ClusterSpec { hedging: HedgingPolicy::Doubling, ..create_spec() };
    spec.limits.max_pooled_nonces = 16_384;
    let simulation = &mut start_simulation(spec);
    let delay = RecordDelay { percent: 70, delay: Duration::from_secs(5) };
    simulation.inject_fault("ops-1", 0, Fault::HeldRequests(delay));
    run_sessions(simulation, "custody", 500, 2000);
    let delay = RecordDelay { percent: 100, ..delay };
    simulation.inject_fault("ops-1", 0, Fault::HeldRequests(delay));
    let calls = run_sessions(simulation, "custody", 10_000, 5);
    simulation.run_for(Duration::from_millis(10));
    simulation.clear_faults("ops-1", 0);
    // One session overtakes the held ones, and earns a token that is too few for them.
    run_sessions(simulation, "custody", 1, 1);
    simulation.check_success(calls.clone());
    let latency = find_max_latency(&simulation.wait_for_calls(calls));
    assert!(
        latency > Duration::from_millis(900),
        "the budget allowed every hedge within {latency:?}"
    );
}

#[test]
fn stall_of_every_attempt_causes_few_hedges() {
    let simulation = &mut start_simulation(create_spec());
    let first_index = run_sessions(simulation, "custody", 1000, 300).start;
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let calls = first_index..run_sessions(simulation, "custody", 1000, 200).end;
    simulation.clear_faults("team-1", 0);
    simulation.check_success(calls);
    let hedge_count = simulation.read_metric(COORDINATOR, "hedges_total");
    assert!((1..100).contains(&hedge_count), "{hedge_count} hedges for 200 stalled sessions");
}

/// A signer that waits for its witness behaves like this.
#[test]
fn hedge_avoids_a_replica_that_answers_queries_but_does_not_sign() {
    let simulation = &mut start_simulation(create_spec().with_replicas("team-1", 2));
    for index in 0..100 {
        let nonce_id = format!("nonce-{index}");
        simulation
            .execute_call(Call::ReserveNonce { nonce_id, tree: "custody".into(), channel: 0 })
            .unwrap();
    }
    run_successful_sessions(simulation, "custody", 1000, 100);
    simulation.inject_fault("team-1", 0, Fault::Dishonest(Misbehavior::WithheldSignatures));
    let earlier_attempt_count = simulation.read_metric(COORDINATOR, "attempts_total");
    let mut session_count = 0;
    let calls = simulation.run_load(1000, Duration::from_millis(1000), |simulation| {
        session_count += 1;
        let query = Call::GetNonce { nonce_id: format!("nonce-{}", session_count % 100) };
        for call in [query, Call::Sign(simulation.create_sign_call("custody"))] {
            simulation.submit_call(call, DEFAULT_TIMEOUT);
        }
    });
    simulation.check_success(calls);
    let attempt_count =
        simulation.read_metric(COORDINATOR, "attempts_total") - earlier_attempt_count;
    // Only the sessions of about one stall threshold need a hedge.
    assert!(attempt_count < session_count + 20, "{attempt_count} of {session_count}");
}

#[test]
fn no_session_fails_when_any_one_process_is_lost() {
    let simulation = &mut start_simulation(create_replicated_spec());
    for name in [WITNESS, "team-1", "region", "desk"] {
        for (replica, fault) in [(0, Fault::Crash), (1, Fault::Pause), (0, Fault::SilentLink)] {
            let first_index = run_sessions(simulation, "custody", 1000, 20).start;
            simulation.inject_fault(name, replica, fault);
            let calls = first_index..run_sessions(simulation, "custody", 50, 1000).end;
            simulation.check_success(calls);
            let latency = run_successful_sessions(simulation, "custody", 200, 100);
            assert!(latency < Duration::from_millis(15), "{fault:?} of {name}: {latency:?}");
            simulation.clear_faults(name, replica);
            simulation.run_for(Duration::from_secs(5));
        }
    }
}

#[test]
fn no_session_fails_during_a_rolling_restart() {
    let simulation = &mut start_simulation(create_replicated_spec());
    for (name, replica) in simulation.list_replicas() {
        let first_index = run_sessions(simulation, "custody", 1000, 10).start;
        simulation.inject_fault(&name, replica, Fault::GracefulRestart);
        let calls = first_index..run_sessions(simulation, "custody", 100, 300).end;
        simulation.check_success(calls);
    }
    simulation.check_quiescence();
}

#[test]
fn trees_and_replicas_change_under_load() {
    let simulation = &mut start_simulation(create_spec());
    run_sessions(simulation, "custody", 1000, 50);
    let extended = ClusterSpec::new(&format!("{TOPOLOGY}added = ['compliance', 'team']"));
    simulation.reconfigure_cluster(|spec| {
        *spec = extended.with_replicas("team-1", 2).with_replicas("ops", 2)
    });
    run_sessions(simulation, "custody", 1000, 200);
    run_successful_sessions(simulation, "added", 1000, 100);
    assert!(simulation.read_metric("team", "child_connected:team-1") == 2);

    run_sessions(simulation, "custody", 1000, 50);
    simulation.reconfigure_cluster(|spec| *spec = create_spec());
    let calls = 0..run_sessions(simulation, "custody", 1000, 50).end;
    simulation.check_success(calls);
    let call = Call::Sign(simulation.create_sign_call("added"));
    assert_eq!(simulation.execute_call(call).unwrap_err().code, ErrorCode::InvalidRequest);
    simulation.check_quiescence();
}

#[test]
fn paused_replica_behind_delayed_links_costs_one_round_of_hedges() {
    let mut spec = create_spec().with_replicas("team-1", 2);
    spec.link_delays =
        LEAF_PATH.split('/').map(|name| (name.into(), Duration::from_millis(10))).collect();
    let mut simulation = start_simulation(spec);
    run_sessions(&mut simulation, "custody", 500, 2000);
    let healthy = run_successful_sessions(&mut simulation, "custody", 500, 500);
    let mut calls = run_sessions(&mut simulation, "custody", 500, 500);
    // The short pauses must not count as jitter, which would delay the detection of the long ones.
    for (replica, pause_ms) in [(0, 90), (1, 90), (0, 200), (1, 200)] {
        simulation.inject_fault("team-1", replica, Fault::Pause);
        run_sessions(&mut simulation, "custody", 500, pause_ms);
        simulation.clear_faults("team-1", replica);
        calls.end = run_sessions(&mut simulation, "custody", 500, 200).end;
    }
    simulation.check_success(calls.clone());
    let slowest = find_max_latency(&simulation.wait_for_calls(calls));
    assert!(
        (healthy * 3 / 2..healthy * 11 / 4).contains(&slowest),
        "{slowest:?} against {healthy:?}"
    );
}

/// A hedge that starts just before a held request is answered loses too.
#[test]
fn postponed_hedges_do_not_stay_postponed_under_held_requests() {
    for round_trip_ms in [10, 60] {
        let simulation = &mut start_simulation(create_distant_spec(round_trip_ms, false));
        let [.., calls] = [(26, 500), (55, 1500), (26, 1500), (26, 500)].map(|(percent, ms)| {
            let delay = RecordDelay { percent, delay: Duration::from_millis(250) };
            simulation.inject_fault("team-1", 0, Fault::HeldRequests(delay));
            run_sessions(simulation, "custody", 500, ms)
        });
        let entries = simulation.wait_for_calls(calls);
        let limit = Duration::from_millis(250);
        let percent = 100 * entries.iter().filter(|x| x.latency > limit).count() / entries.len();
        assert!(percent < 10, "round trip {round_trip_ms} ms: {percent}% took over {limit:?}");
    }
}
