//! The division of the load among replicas.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use nestsig_sim::{COORDINATOR, ClusterSpec, Fault, IoThread, Simulation};

use crate::support::*;

const CHAIN_TOPOLOGY: &str = r#"
signers = ["leaf", "other"]
[groups]
outer = ["inner"]
inner = ["leaf"]
[trees]
main = ["outer", "other"]
"#;

fn start_chain(coordinator_count: usize) -> Simulation {
    let mut spec = ClusterSpec::new(CHAIN_TOPOLOGY).with_replicas(COORDINATOR, coordinator_count);
    spec.limits.max_pooled_nonces = 16_384;
    let names = ["outer", "inner", "leaf"];
    start_simulation(names.into_iter().fold(spec, |spec, name| spec.with_replicas(name, 2)))
}

fn read_leaf_metric(simulation: &Simulation, metric: &str) -> [usize; 2] {
    [0, 1].map(|replica| simulation.read_replica_metric("leaf", replica, metric))
}

/// Runs sessions that must all succeed, and returns the percentage that the second replica of `leaf` signs.
fn measure_standby_share(simulation: &mut Simulation, rate_per_s: u32, duration_ms: u64) -> usize {
    let before = read_leaf_metric(simulation, "signer_partial_signatures_total");
    run_successful_sessions(simulation, "main", rate_per_s, duration_ms);
    let after = read_leaf_metric(simulation, "signer_partial_signatures_total");
    let [first_count, second_count] = [0, 1].map(|index| after[index] - before[index]);
    100 * second_count / (first_count + second_count)
}

#[test]
fn high_rate_uses_every_replica_and_splits_only_at_the_top() {
    let simulation = &mut start_chain(3);
    run_sessions(simulation, "main", 20_000, 700);
    let mut count = 0;
    let calls = simulation.run_load(20_000, Duration::from_millis(100), |simulation| {
        count += 1;
        if count % 20 == 0 {
            let nonce_id = format!("nonce-{count}");
            let call = Call::ReserveNonce { nonce_id, tree: "main".into(), channel: 0 };
            simulation.submit_call(call, DEFAULT_TIMEOUT);
        }
        let call = Call::Sign(simulation.create_sign_call("main"));
        simulation.submit_call(call, DEFAULT_TIMEOUT);
    });
    assert_eq!(simulation.read_metric(COORDINATOR, "child_stripes:outer"), 3 * 2);
    for name in ["outer", "inner"] {
        assert_eq!(simulation.read_replica_metric(name, 1, "child_stripes"), 1, "{name}");
    }
    let percent = measure_standby_share(simulation, 20_000, 200);
    assert!((35..65).contains(&percent), "the second replica signed {percent}%");
    simulation.check_success(calls);
    let reserved_counts = read_leaf_metric(simulation, "issued_nonces:reserved");
    assert!(reserved_counts.iter().all(|count| *count >= 35), "{reserved_counts:?}");
    let read_count =
        |replica| simulation.read_replica_metric("outer", replica, "issued_nonces:reserved");
    assert_eq!([0, 1].map(read_count), reserved_counts);
}

#[test]
fn devices_that_are_each_too_slow_share_a_low_rate() {
    let simulation = &mut start_chain(1);
    for replica in 0..2 {
        simulation.inject_fault("leaf", replica, Fault::SerialSigning(Duration::from_millis(5)));
    }
    run_successful_sessions(simulation, "main", 130, 1000);
    let percent = measure_standby_share(simulation, 260, 8000);
    assert!((35..65).contains(&percent), "the second replica signed {percent}%");
}

#[test]
fn short_stall_does_not_divide_the_load_for_long() {
    let simulation = &mut start_chain(1);
    run_sessions(simulation, "main", 2000, 1000);
    for name in ["outer", "inner", "leaf"] {
        (0..2).for_each(|replica| simulation.inject_fault(name, replica, Fault::Pause));
        run_sessions(simulation, "main", 2000, 120);
        (0..2).for_each(|replica| simulation.clear_faults(name, replica));
        run_sessions(simulation, "main", 2000, 300);
    }
    run_sessions(simulation, "main", 2000, 2500);
    let percent = measure_standby_share(simulation, 2000, 1000);
    assert!(percent <= 5, "the second replica signed {percent}%");
}

/// On a busy machine, a sibling's jobs would be as late.
#[test]
fn late_jobs_of_a_replica_that_keeps_up_move_no_load() {
    let simulation = &mut start_chain(1);
    run_sessions(simulation, "main", 1000, 2000);
    simulation.inject_fault("leaf", 0, Fault::SlowJobs(Duration::from_millis(10)));
    let percent = measure_standby_share(simulation, 1000, 2000);
    assert!(percent <= 5, "the second replica signed {percent}%");
}

#[test]
fn queue_that_both_replicas_share_does_not_divide_the_load_for_long() {
    let simulation = &mut start_chain(1);
    run_sessions(simulation, "main", 2000, 1000);
    for replica in 0..2 {
        simulation.inject_fault("leaf", replica, Fault::SlowNetwork(Duration::from_millis(80)));
    }
    run_sessions(simulation, "main", 2000, 300);
    (0..2).for_each(|replica| simulation.clear_faults("leaf", replica));
    run_sessions(simulation, "main", 2000, 2000);
    let percent = measure_standby_share(simulation, 2000, 1000);
    assert!(percent <= 5, "the second replica signed {percent}%");
    for index in 0..20 {
        let nonce_id = format!("nonce-{index}");
        let call = Call::ReserveNonce { nonce_id, tree: "main".into(), channel: 0 };
        simulation.execute_call(call).unwrap();
    }
    assert_eq!(read_leaf_metric(simulation, "issued_nonces:reserved"), [20, 0]);
}

#[test]
fn unequally_slow_devices_share_the_load_with_few_hedges() {
    for (rate_per_s, duration_ms, signing_times_us) in
        [(330, 6000, [8000, 3000]), (330, 6000, [3000, 8000]), (2000, 2000, [660, 660])]
    {
        let simulation = &mut start_chain(1);
        for (replica, time) in signing_times_us.map(Duration::from_micros).into_iter().enumerate() {
            simulation.inject_fault("leaf", replica, Fault::SerialSigning(time));
        }
        run_sessions(simulation, "main", rate_per_s / 2, 1000);
        let latency = run_successful_sessions(simulation, "main", rate_per_s, duration_ms);
        let hedge_count = simulation.read_metric(COORDINATOR, "hedges_total");
        let session_count = (u64::from(rate_per_s) * duration_ms / 1000) as usize;
        assert!(
            latency < Duration::from_millis(400) && hedge_count < session_count / 12,
            "{signing_times_us:?} µs: the slowest session took {latency:?}, with {hedge_count} hedges"
        );
    }
}

/// The second replica of `leaf` has 70% of steal time, and needs `slow_record_cost_us` per record. Its stripe has
/// 9,000 sessions per second.
fn check_slow_host(slow_record_cost_us: u64, max_percent: usize) {
    let simulation = &mut start_chain(1);
    for (replica, record_cost_us, steal_share) in [(0, 15, 0.0), (1, slow_record_cost_us, 0.7)] {
        let [frame_cost, record_cost, mean_steal_duration] =
            [20, record_cost_us, 6000].map(Duration::from_micros);
        let thread = IoThread { frame_cost, record_cost, steal_share, mean_steal_duration };
        simulation.set_io_thread("leaf", replica, thread);
    }
    run_sessions(simulation, "main", 18_000, 1200);
    assert_eq!(simulation.read_metric(COORDINATOR, "child_stripes:outer"), 2);
    let percent = measure_standby_share(simulation, 18_000, 200);
    assert!(percent <= max_percent, "the slow replica signed {percent}%");
    let withdrawal_count = simulation.read_metric("inner", "withdrawals_total");
    run_sessions(simulation, "main", 18_000, 50);
    simulation.inject_fault("leaf", 0, Fault::Pause);
    let calls = run_sessions(simulation, "main", 18_000, 80);
    simulation.clear_faults("leaf", 0);
    simulation.check_success(calls);
    assert_eq!(simulation.read_metric("inner", "withdrawals_total"), withdrawal_count);
}

#[test]
fn stripe_of_a_slow_host_moves_to_its_sibling_without_a_withdrawal() {
    // It can sign 5,000 per second.
    check_slow_host(30, 25);
}

#[test]
fn slow_host_that_barely_holds_its_stripe_sheds_a_part_without_a_withdrawal() {
    // It can sign 10,000 per second, and keeps 50% unless it sheds.
    check_slow_host(15, 40);
}
