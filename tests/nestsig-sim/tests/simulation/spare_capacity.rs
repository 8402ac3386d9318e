//! Load at half of the signers' capacity, with a short timeout.

use std::time::Duration;

use nestsig_coordinator::HedgingPolicy;
use nestsig_records::call::Call;
use nestsig_sim::{
    COORDINATOR, CallEntry, Capacity, ClusterSpec, Fault, Options, Simulation, Timing,
};

use crate::support::*;

const NESTED_TOPOLOGY: &str = r#"
signers = ["a", "b", "c"]
[groups]
inner = ["a", "b"]
outer = ["inner"]
[trees]
main = ["outer", "c"]
"#;

#[test]
fn abrupt_load_at_half_of_the_capacity_is_not_rejected() {
    assert_abrupt_load_is_signed([375, 500, 3000, 2500]);
}

/// The latency that the coordinators have learned is far below that of the loaded signers.
#[test]
fn tail_probes_do_not_use_up_the_spare_capacity() {
    assert_abrupt_load_is_signed([50, 50, 100, 2500]);
}

/// See `journal/bugs/blame/hedges-use-up-spare-capacity.md`.
#[test]
fn hedges_make_no_short_call_late() {
    assert_short_calls_are_signed(HedgingPolicy::Adaptive, 200);
}

#[test]
fn signers_with_several_cores_sign_short_calls_without_hedges() {
    assert_short_calls_are_signed(HedgingPolicy::Off, 20);
}

/// No reply has shown the queue yet when the probes are due.
#[test]
fn first_short_calls_of_a_slow_tree_get_no_tail_probe() {
    let simulation = &mut start_simulation(create_spec());
    simulation.inject_fault("team-1", 0, Fault::SerialSigning(Duration::from_millis(30)));
    let call = Call::Sign(simulation.create_sign_call("custody"));
    let index = simulation.submit_call(call, Duration::from_millis(200)).unwrap();
    simulation.check_success(index..index + 1);
    assert_eq!(simulation.read_metric(COORDINATOR, "hedges_total"), 0);
}

#[test]
fn group_with_one_core_has_its_nominal_capacity() {
    assert_one_core_has_its_capacity("inner");
}

#[test]
fn coordinator_with_one_core_has_its_nominal_capacity() {
    assert_one_core_has_its_capacity(COORDINATOR);
}

/// The job delay alone exceeds the cost of an attempt, but is no CPU time.
fn assert_one_core_has_its_capacity(name: &str) {
    let [network, wakeup, job, sync] = [3000, 1000, 3000, 2000].map(Duration::from_micros);
    for seed in 0..5 {
        let timing = Timing { network, wakeup, job, sync };
        let spec = ClusterSpec::new(NESTED_TOPOLOGY);
        let simulation = &mut Simulation::start(spec, timing, seed, Options::default());
        simulation.set_capacity(name, Capacity::from_rate(390, 1));
        let calls =
            run_sessions_with_timeout(simulation, "main", 195, 2000, Duration::from_millis(400));
        assert_answers(&simulation.wait_for_calls(calls), &["ok"], seed);
    }
}

fn assert_short_calls_are_signed(hedging: HedgingPolicy, seed_count: u64) {
    (0..seed_count).for_each(|seed| assert_answers(&run_short_calls(hedging, seed), &["ok"], seed));
}

fn run_short_calls(hedging: HedgingPolicy, seed: u64) -> Vec<CallEntry> {
    let spec = ClusterSpec { hedging, ..ClusterSpec::new(NESTED_TOPOLOGY) };
    let timing = Timing { job: Duration::from_millis(3), ..Timing::default() };
    let simulation = &mut Simulation::start(
        spec.with_replicas(COORDINATOR, 3),
        timing,
        seed,
        Options::default(),
    );
    simulation.set_cluster_capacity(Capacity::from_rate(140, 4));
    let calls = run_sessions_with_timeout(simulation, "main", 70, 2000, Duration::from_millis(200));
    simulation.wait_for_calls(calls)
}

fn assert_abrupt_load_is_signed(timing_us: [u64; 4]) {
    let [network, wakeup, job, sync] = timing_us.map(Duration::from_micros);
    for seed in 0..20 {
        let spec = ClusterSpec::new(NESTED_TOPOLOGY);
        let spec =
            spec.with_replicas(COORDINATOR, 3).with_replicas("inner", 2).with_replicas("a", 2);
        let timing = Timing { network, wakeup, job, sync };
        let simulation = &mut Simulation::start(spec, timing, seed, Options::default());
        run_successful_sessions(simulation, "main", 50, 1000);
        simulation.run_for(Duration::from_secs(6));
        simulation.set_cluster_capacity(Capacity::from_rate(240, 1));
        let calls =
            run_sessions_with_timeout(simulation, "main", 120, 2000, Duration::from_millis(400));
        assert_answers(&simulation.wait_for_calls(calls), &["ok"], seed);
    }
}
