//! Overload, pauses and store outages. The simulator itself rejects a timeout of a healthy node.

use std::time::Duration;

use nestsig_node::signer::Policy;
use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{COORDINATOR, CallEntry, Capacity, ClusterSpec, Fault, Simulation, StoreFault};

use crate::reservations::{CHANNEL, create_reservation_call};
use crate::support::*;

const CAPACITY_PER_S: u32 = 300;
/// The store records the sessions of one batch within this time.
const MAX_BATCH_SPREAD: Duration = Duration::from_millis(5);
/// A longer time between two answers is a stall, over which no answers are spread.
const MAX_BATCH_INTERVAL: Duration = Duration::from_secs(1);

fn start_with_capacity() -> Simulation {
    let mut simulation = start_simulation(create_spec());
    simulation.set_cluster_capacity(Capacity::from_rate(CAPACITY_PER_S, 1));
    simulation
}

/// Asserts that no failure is recorded, and that at least `min_signed_count` sessions are signed.
#[track_caller]
fn assert_none_failed(entries: &[CallEntry], min_signed_count: usize) {
    let mut errors = entries.iter().filter_map(|entry| entry.result.as_ref()?.as_ref().err());
    assert_eq!(
        errors
            .find(|error| !matches!(error.code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown)),
        None
    );
    let signed_count = count_results(entries, None);
    assert!(
        signed_count >= min_signed_count,
        "signed {signed_count} of {} sessions",
        entries.len()
    );
}

/// Returns the calls per second that succeed from 2 s to 6 s after the first of `entries`. The answers of one
/// batch are spread over the time since the previous answer, since a batch can take 0.7 s.
fn measure_goodput(entries: &[CallEntry]) -> u32 {
    let signed = entries.iter().filter(|entry| matches!(entry.result, Some(Ok(_))));
    let mut times = Vec::from_iter(
        signed.map(|entry| entry.submitted_at + entry.latency - entries[0].submitted_at),
    );
    times.sort();
    let count_answers_by = |time: Duration| {
        let count = times.partition_point(|other| *other < time);
        let (Some(&previous), Some(&next)) = (times[..count].last(), times.get(count)) else {
            return count as f64;
        };
        assert!(next - previous <= MAX_BATCH_INTERVAL, "no answer from {previous:?} to {next:?}");
        let batch_size = times.partition_point(|other| *other <= next + MAX_BATCH_SPREAD) - count;
        count as f64 + batch_size as f64 * (time - previous).div_duration_f64(next - previous)
    };
    let [first_count, last_count] = [2, 6].map(Duration::from_secs).map(count_answers_by);
    ((last_count - first_count) / 4.0) as u32
}

/// From 2 s after the overload begins, 90% of the capacity must be signed in time. Right after its
/// end, every session must.
fn check_overload(
    mut simulation: Simulation,
    capacity_per_s: u32,
    load_factor: u32,
    timeout: Duration,
) {
    let calls = run_sessions_with_timeout(
        &mut simulation,
        "custody",
        load_factor * capacity_per_s,
        6000,
        timeout,
    );
    let entries = simulation.wait_for_calls(calls);
    assert_none_failed(&entries, 1);
    assert!(count_results(&entries, Some(ErrorCode::Overloaded)) > entries.len() / 4);
    let rate_per_s = measure_goodput(&entries);
    assert!(
        (capacity_per_s * 9 / 10..capacity_per_s * 3 / 2).contains(&rate_per_s),
        "signed {rate_per_s}/s at {load_factor} times {capacity_per_s}/s with the timeout {timeout:?}"
    );
    run_successful_sessions(&mut simulation, "custody", capacity_per_s / 3, 500);
}

#[test]
fn overload_keeps_the_throughput_with_the_default_timeout() {
    check_overload(start_with_capacity(), CAPACITY_PER_S, 3, DEFAULT_TIMEOUT);
    check_overload(start_with_capacity(), CAPACITY_PER_S, 10, DEFAULT_TIMEOUT);
}

#[test]
fn overload_keeps_the_throughput_with_a_short_timeout() {
    check_overload(start_with_capacity(), CAPACITY_PER_S, 3, Duration::from_millis(200));
    check_overload(start_with_capacity(), CAPACITY_PER_S, 10, Duration::from_millis(200));
}

#[test]
fn overload_keeps_the_throughput_with_a_long_timeout() {
    check_overload(start_with_capacity(), CAPACITY_PER_S, 10, Duration::from_secs(60));
}

#[test]
fn overload_keeps_the_throughput_wherever_the_bottleneck_is() {
    for (name, capacity_per_s, coordinator_count) in
        [("team-1", 50, 1), ("team-1", 300, 3), ("desk", 300, 1), (COORDINATOR, 300, 1)]
    {
        let mut simulation =
            start_simulation(create_spec().with_replicas(COORDINATOR, coordinator_count));
        let capacity = Capacity::from_rate(capacity_per_s, 1);
        let signing_cost = capacity.signing_cost * if name == COORDINATOR { 2 } else { 1 };
        simulation.set_capacity(name, Capacity { signing_cost, ..capacity });
        check_overload(simulation, capacity_per_s, 10, DEFAULT_TIMEOUT);
    }
}

/// See `journal/bugs/blame/overload-expires-admitted-attempts.md`.
#[test]
fn overload_of_a_leaf_with_large_batches_keeps_the_throughput_with_any_seed() {
    for seed in 2..10 {
        let mut simulation = start_seeded_simulation(create_spec(), seed);
        simulation.set_capacity("team-1", Capacity::from_rate(50, 1));
        check_overload(simulation, 50, 10, DEFAULT_TIMEOUT);
    }
}

/// A window that grows fast again after each queue lets a fifth of the capacity be signed.
#[test]
fn overload_of_a_distant_leaf_keeps_most_of_the_throughput() {
    let simulation = &mut start_seeded_simulation(create_distant_spec(600, false), 4);
    simulation.set_capacity("team-1", Capacity::from_rate(100, 1));
    let first = run_sessions(simulation, "custody", 500, 6000).end;
    let last = run_sessions(simulation, "custody", 500, 10_000).end;
    let entries = simulation.wait_for_calls(first..last);
    assert_none_failed(&entries, 600);
}

/// Offers `rate_per_s` for 8 s to a tree with `capacity_per_s`, whose latency varies by 300 ms without any queue. One
/// call in each second, on another tree with the same children, has a short timeout. Returns the other calls of the last 5 s.
fn run_with_varying_latency(capacity_per_s: u32, rate_per_s: u32) -> Vec<CallEntry> {
    let text = format!("{TOPOLOGY}wide = ['ops', 'desk', 'compliance']");
    let topology = nestsig_sim::ClusterSpec::new(&text).topology;
    let spec = nestsig_sim::ClusterSpec { topology, ..create_distant_spec(30, false) };
    let simulation = &mut start_simulation(spec);
    simulation.set_capacity("ops-2", Capacity::from_rate(capacity_per_s, 1));
    let mut calls = Vec::new();
    for second in 0..8 {
        let call = Call::Sign(simulation.create_sign_call("wide"));
        simulation.submit_call(call, Duration::from_millis(400));
        for delay in [0, 60, 150, 300, 200].map(Duration::from_millis) {
            simulation.inject_fault("team", 0, Fault::SlowNetwork(delay));
            let range = run_sessions(simulation, "custody", rate_per_s, 200);
            calls.extend((second >= 3).then_some(range));
        }
    }
    calls.into_iter().flat_map(|range| simulation.wait_for_calls(range)).collect()
}

#[test]
fn short_timeout_causes_no_rejection_of_other_calls_at_a_varying_latency() {
    assert_answers(&run_with_varying_latency(600, 300), &["ok"], "half of the capacity");
}

#[test]
fn short_timeout_keeps_the_throughput_of_an_overload_at_a_varying_latency() {
    assert_none_failed(&run_with_varying_latency(600, 1200), 5 * 600 * 8 / 10);
}

/// A client repeats a call that another coordinator has rejected, with its remaining time.
#[test]
fn repeats_do_not_keep_a_slow_tree_at_its_earlier_rate() {
    let simulation = &mut start_simulation(create_distant_spec(10, false));
    let mut calls = Vec::new();
    for second in 0..9 {
        for delay in [0, 150, 250, 250, 200].map(Duration::from_millis) {
            simulation.inject_fault("team", 0, Fault::SlowNetwork(delay));
            let range = run_sessions(simulation, "custody", if second < 3 { 50 } else { 600 }, 200);
            calls.extend((second >= 6).then_some(range));
        }
        let call = Call::Sign(simulation.create_sign_call("custody"));
        simulation.submit_call(call, Duration::from_millis(400));
    }
    let entries = Vec::from_iter(calls.into_iter().flat_map(|x| simulation.wait_for_calls(x)));
    assert_answers(&entries, &["ok"], "without any queue");
}

#[test]
fn overload_answers_repeats_and_leaves_another_client_of_a_child_its_turn() {
    let simulation = &mut start_with_capacity();
    let repeat = Call::Sign(simulation.create_sign_call("custody"));
    simulation.execute_call(repeat.clone()).unwrap();
    let first = run_sessions(simulation, "custody", 3000, 1500).start;
    let mut others = Vec::new();
    for _ in 0..20 {
        run_sessions(simulation, "custody", 3000, 100);
        let other = Call::Sign(simulation.create_sign_call("small"));
        others.extend(
            [repeat.clone(), other]
                .map(|call| simulation.submit_call(call, DEFAULT_TIMEOUT).unwrap()),
        );
    }
    let entries = simulation.wait_for_calls(first..others[0]);
    assert!(count_results(&entries, Some(ErrorCode::Overloaded)) > entries.len() / 2);
    others.into_iter().for_each(|index| simulation.check_success(index..index + 1));
}

#[test]
fn overload_with_reserved_nonces_loses_none() {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 2048;
    let simulation = &mut start_simulation(spec);
    simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_millis(10)));
    let nonce_ids: Vec<_> = (0..1000).map(|index| format!("n{index}")).collect();
    let reservations = nonce_ids.iter().map(|id| Call::ReserveNonce {
        nonce_id: id.clone(),
        tree: "custody".into(),
        channel: 0,
    });
    let sessions = nonce_ids
        .iter()
        .map(|id| Call::Sign(simulation.create_counterparty_call("custody", 0, Some(id))));
    for mut calls in [reservations.collect::<Vec<_>>(), sessions.collect()] {
        // The signer reserves at once but signs 100 per second, so the sessions need several repeats.
        for _ in 0..32 {
            let indexes: Vec<_> = calls
                .drain(..)
                .filter_map(|call| simulation.submit_call(call, DEFAULT_TIMEOUT))
                .collect();
            for entry in
                indexes.into_iter().flat_map(|index| simulation.wait_for_calls(index..index + 1))
            {
                if let Some(Err(error)) = entry.result {
                    assert!(
                        matches!(error.code, ErrorCode::Overloaded | ErrorCode::OutcomeUnknown),
                        "{error}"
                    );
                    calls.push(entry.call);
                }
            }
        }
        assert_eq!(calls.len(), 0);
    }
}

/// Submits sessions with reserved nonces for 6 s. `ops-1` takes 4 ms per check and 20 ms per signature,
/// so it can serve 41 per second.
fn run_reserved_load(rate_per_s: u32) -> Vec<CallEntry> {
    let mut spec = create_spec();
    spec.limits.max_reserved_nonces = 65_536;
    let simulation = &mut start_simulation(spec);
    let mut nonce_ids = Vec::new();
    let reservations = simulation.run_load(500, Duration::from_secs(8), |simulation| {
        let nonce_id = format!("n{}", nonce_ids.len());
        simulation.submit_call(create_reservation_call(&nonce_id), DEFAULT_TIMEOUT);
        nonce_ids.push(nonce_id);
    });
    simulation.check_success(reservations);
    let capacity = Capacity { check_cost: Duration::from_millis(4), ..Capacity::from_rate(25, 1) };
    simulation.set_capacity("ops-1", capacity);
    let calls = simulation.run_load(rate_per_s, Duration::from_secs(6), |simulation| {
        let nonce_id = nonce_ids.pop().expect("a reservation is left");
        let call = simulation.create_counterparty_call("custody", CHANNEL, Some(&nonce_id));
        simulation.submit_call(Call::Sign(call), DEFAULT_TIMEOUT);
    });
    simulation.wait_for_calls(calls)
}

#[test]
fn reserved_load_below_the_capacity_is_signed() {
    assert_answers(&run_reserved_load(30), &["ok"], ());
}

/// See `journal/bugs/blame/unlimited-checks-collapse-goodput.md`.
#[test]
fn overload_with_reserved_nonces_keeps_half_of_the_throughput() {
    let entries = run_reserved_load(500);
    assert_none_failed(&entries, 0);
    let (rate_per_s, answers) = (measure_goodput(&entries), count_answers(&entries));
    assert!(rate_per_s >= 20, "expected a goodput of at least 20/s, got {rate_per_s}: {answers:?}");
}

/// Submits sessions with reserved nonces for 10 s, while the store and `desk` are `round_trip_ms` away.
fn run_distant_claims(
    round_trip_ms: u64,
    rate_per_s: u32,
    capacity_per_s: Option<u32>,
) -> Vec<CallEntry> {
    let mut spec = create_distant_spec(round_trip_ms, false);
    spec.limits.max_reserved_nonces = 4096;
    let simulation = &mut start_simulation(spec);
    let mut nonce_ids = Vec::new();
    let reservations = simulation.run_load(rate_per_s, Duration::from_secs(12), |simulation| {
        let nonce_id = format!("n{}", nonce_ids.len());
        nonce_ids.push(nonce_id.clone());
        let call = Call::ReserveNonce { nonce_id, tree: "custody".into(), channel: 0 };
        simulation.submit_call(call, DEFAULT_TIMEOUT);
    });
    simulation.check_success(reservations);
    simulation.set_store_latency(Duration::from_millis(round_trip_ms));
    if let Some(capacity_per_s) = capacity_per_s {
        let signing_time = Duration::from_secs(1) / capacity_per_s;
        simulation.inject_fault("team-1", 0, Fault::SerialSigning(signing_time));
    }
    let calls = simulation.run_load(rate_per_s, Duration::from_secs(10), |simulation| {
        let nonce_id = nonce_ids.pop().expect("a reservation is left");
        let call = simulation.create_counterparty_call("custody", 0, Some(&nonce_id));
        simulation.submit_call(Call::Sign(call), DEFAULT_TIMEOUT);
    });
    simulation.wait_for_calls(calls)
}

#[test]
fn slow_claims_do_not_shrink_the_windows_of_an_idle_tree() {
    for case @ (round_trip_ms, rate_per_s) in [(150, 60), (200, 60), (200, 150)] {
        let entries = run_distant_claims(round_trip_ms, rate_per_s, None);
        // The first half lets the windows adapt.
        assert_answers(&entries[entries.len() / 2..], &["ok"], case);
    }
}

/// At 250 ms, a session's seven round trips leave less time than it could spend in a queue.
#[test]
fn idle_distant_tree_takes_a_sudden_load_with_reserved_nonces() {
    for case @ (round_trip_ms, rate_per_s) in [(200, 60), (200, 150), (250, 25)] {
        assert_answers(&run_distant_claims(round_trip_ms, rate_per_s, None), &["ok"], case);
    }
}

#[test]
fn slow_claims_do_not_hide_an_overload() {
    let entries = run_distant_claims(100, 200, Some(50));
    assert_none_failed(&entries, 450);
    assert_answers(&entries[entries.len() / 2..], &["ok", "overloaded"], ());
}

#[test]
fn paused_coordinator_fails_no_session() {
    for pause_ms in [1200, 1950, 5000] {
        let mut simulation = start_with_capacity();
        let first = run_sessions(&mut simulation, "custody", 200, 500).start;
        simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
        run_sessions(&mut simulation, "custody", 200, pause_ms);
        simulation.clear_faults(COORDINATOR, 0);
        let end = run_sessions(&mut simulation, "custody", 200, 500).end;
        assert_none_failed(&simulation.wait_for_calls(first..end), 150);
    }
}

#[test]
fn replies_buffered_during_a_coordinator_pause_do_not_turn_a_stall_into_an_overload() {
    let mut spec = create_spec();
    spec.link_delays.insert("desk".into(), Duration::from_millis(10));
    let simulation = &mut start_simulation(spec);
    let first = run_sessions(simulation, "custody", 300, 1500).start;
    simulation.inject_fault(COORDINATOR, 0, Fault::Pause);
    run_sessions(simulation, "custody", 300, 900);
    simulation.inject_fault("team-1", 0, Fault::Pause);
    simulation.clear_faults(COORDINATOR, 0);
    run_sessions(simulation, "custody", 300, 1200);
    simulation.clear_faults("team-1", 0);
    let end = run_sessions(simulation, "custody", 300, 500).end;
    let entries = simulation.wait_for_calls(first..end);
    assert_eq!(count_results(&entries, Some(ErrorCode::Overloaded)), 0);
}

#[test]
fn store_outage_fails_no_session() {
    let mut simulation = start_with_capacity();
    simulation.set_store_fault(Some(StoreFault::Outage));
    let calls = simulation.run_load(200, Duration::from_secs(3), |simulation| {
        let call = Call::Sign(simulation.create_counterparty_call("custody", 1, None));
        simulation.submit_call(call, DEFAULT_TIMEOUT);
    });
    simulation.set_store_fault(None);
    assert_none_failed(&simulation.wait_for_calls(calls), 150);
    simulation.run_for(DEFAULT_TIMEOUT);
    run_successful_sessions(&mut simulation, "custody", 100, 500);
}

#[test]
fn one_isolated_coordinator_of_three_fails_no_session() {
    let mut simulation = start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    simulation.inject_fault(COORDINATOR, 1, Fault::Partition);
    let calls = run_sessions(&mut simulation, "custody", 50, 6000);
    assert_none_failed(&simulation.wait_for_calls(calls), 150);
}

#[test]
fn distant_sibling_of_a_silent_leaf_is_not_blamed() {
    let mut spec = create_spec();
    spec.link_delays.insert("ops".into(), Duration::from_millis(300));
    let mut simulation = start_simulation(spec);
    simulation.inject_fault("team-1", 0, Fault::Pause);
    let calls = run_sessions(&mut simulation, "custody", 20, 5000);
    assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
}

#[test]
fn group_that_gives_its_children_no_time_is_named_as_late() {
    let mut simulation = start_simulation(create_spec());
    simulation.inject_fault("desk", 0, Fault::ZeroTimeouts);
    let calls = run_sessions(&mut simulation, "custody", 20, 1000);
    assert_all_failed(&simulation.wait_for_calls(calls), "desk", "late");
}

#[test]
fn overloaded_or_stalled_tree_leaves_another_tree_alone() {
    for fault in [None, Some(Fault::Pause)] {
        let mut simulation = start_simulation(create_spec());
        simulation.set_capacity("team-1", Capacity::from_rate(CAPACITY_PER_S, 1));
        fault.into_iter().for_each(|fault| simulation.inject_fault("team-1", 0, fault));
        let (mut call_count, mut other_calls) = (0, Vec::new());
        simulation.run_load(10 * CAPACITY_PER_S, Duration::from_secs(4), |simulation| {
            call_count += 1;
            let tree = if call_count % 10 == 0 { "small" } else { "custody" };
            let call = Call::Sign(simulation.create_sign_call(tree));
            let index = simulation.submit_call(call, DEFAULT_TIMEOUT);
            other_calls.extend(index.filter(|_| tree == "small"));
        });
        other_calls.into_iter().for_each(|index| simulation.check_success(index..index + 1));
    }
}

#[test]
fn stall_causes_no_rejection_and_does_not_excuse_the_next_fault() {
    for stall_ms in [150, 400, 1100] {
        let simulation = &mut start_simulation(create_spec());
        let first = run_sessions(simulation, "custody", 400, 1500).start;
        simulation.inject_fault("ops-1", 0, Fault::Pause);
        run_sessions(simulation, "custody", 400, stall_ms);
        simulation.clear_faults("ops-1", 0);
        let end = run_sessions(simulation, "custody", 400, 200).end;
        simulation.check_success(first..end);
        simulation.inject_fault("team-1", 0, Fault::Pause);
        let calls = run_sessions(simulation, "custody", 400, 1000);
        assert_all_failed(&simulation.wait_for_calls(calls), LEAF_PATH, "timeout");
    }
}

#[test]
fn leaf_that_becomes_distant_still_signs_every_session() {
    let simulation = &mut start_simulation(create_spec());
    let first = run_sessions(simulation, "small", 1000, 1500).start;
    // The delay applies to its witness link too, so a signature takes 500 ms.
    simulation.inject_fault("compliance", 0, Fault::SlowNetwork(Duration::from_millis(250)));
    let end = run_sessions(simulation, "small", 1000, 5000).end;
    simulation.check_success(first..end);
}

#[test]
fn idle_distant_tree_takes_a_sudden_load() {
    let mut spec = create_spec();
    spec.limits.max_pooled_nonces = 65_536;
    spec.link_delays.extend(
        ["desk", "region", "team", "team-1"].map(|name| (name.into(), Duration::from_millis(10))),
    );
    run_successful_sessions(&mut start_simulation(spec), "custody", 4000, 1500);
}

#[test]
fn idle_coordinator_releases_the_nonce_quota_to_its_peer() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 2));
    simulation.run_for(Duration::from_secs(3));
    let [_, duration] = [(0, 4000), (1, 2000)].map(|(replica, count)| {
        let indexes: Vec<_> = (0..count)
            .map(|_| {
                let call = Call::Sign(simulation.create_sign_call("small"));
                simulation.submit_to_replica(replica, call)
            })
            .collect();
        let entries = simulation.wait_for_calls(indexes[0]..indexes[0] + count);
        assert_none_failed(&entries, count);
        entries.iter().map(|entry| entry.latency).max().unwrap()
    });
    assert!(duration < Duration::from_millis(750), "the second burst took {duration:?}");
}

#[test]
fn subtree_that_takes_over_half_of_the_timeout_gets_its_whole_load() {
    let mut spec = create_spec();
    spec.link_delays.insert("ops".into(), Duration::from_millis(450));
    let simulation = &mut start_simulation(spec);
    let calls = run_sessions(simulation, "custody", 100, 20_000);
    simulation.check_success(calls.end - 500..calls.end);
}

fn start_with_slow_approver() -> Simulation {
    let mut spec = ClusterSpec::new("signers = [\"a\", \"b\"]\n[trees]\nmain = [\"a\", \"b\"]");
    let policy = Policy { approver_timeout: Some(DEFAULT_TIMEOUT), ..Policy::default() };
    spec.policies.insert("b".into(), policy);
    spec.approver_delays.insert("b".into(), Duration::from_secs(1));
    start_simulation(spec)
}

/// See `journal/bugs/blame/slow-approver-limits-ordinary-sessions.md`.
#[test]
fn slow_approver_without_a_queue_gets_its_whole_load() {
    let simulation = &mut start_with_slow_approver();
    let calls = run_sessions(simulation, "main", 100, 20_000);
    simulation.check_success(calls.end - 500..calls.end);
    let (call_count, entries) = (calls.len(), simulation.wait_for_calls(calls));
    let signed_count = count_results(&entries, None);
    assert!(
        signed_count >= call_count * 9 / 10,
        "expected success for 90% of {call_count} calls, got {signed_count}"
    );
}

#[test]
#[should_panic(expected = "expected at least 180 of the first 200")]
fn slow_approver_gets_the_start_of_a_sudden_load() {
    let simulation = &mut start_with_slow_approver();
    let calls = run_sessions(simulation, "main", 100, 3000);
    let signed_count = count_results(&simulation.wait_for_calls(calls)[..200], None);
    assert!(signed_count >= 180, "expected at least 180 of the first 200, got {signed_count}");
}
