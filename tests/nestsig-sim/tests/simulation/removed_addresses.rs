//! Reloads that remove an address while an attempt with a reserved nonce is unanswered on its link.

use std::time::Duration;

use nestsig_records::call::{Call, ErrorCode};
use nestsig_sim::{COORDINATOR, CallIndex, ClusterSpec, Fault, Simulation};

use crate::reservations::{copy_request, create_reserved_session};
use crate::reserved_attempts::run_until_attempt;
use crate::support::*;

/// The parent, the child and the child's path of a link at each level above `team-1`.
const LINKS: [(&str, &str, &str); 3] = [
    (COORDINATOR, "desk", "desk"),
    ("desk", "region", "desk/region"),
    ("team", "team-1", LEAF_PATH),
];
/// The shortest timeout of a request to a child without capabilities.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);

/// Starts a session whose attempt waits for the paused `team-1`, on every link above it.
fn start_stalled_attempt(spec: ClusterSpec) -> (Simulation, Call, CallIndex) {
    let mut simulation = start_simulation(spec);
    let call = create_reserved_session(&mut simulation, "n");
    let index = run_until_attempt(&mut simulation, &call);
    simulation.inject_fault("team-1", 0, Fault::Pause);
    simulation.run_for(Duration::from_millis(100));
    assert_eq!(simulation.read_metric("team-2", "signer_partial_signatures_total"), 1);
    (simulation, call, index)
}

/// Reloads the parents of `child` with the addresses that `alias` gives its replicas.
fn set_alias(simulation: &mut Simulation, child: &str, alias: &str) {
    simulation
        .reconfigure_cluster(|spec| _ = spec.address_aliases.insert(child.into(), alias.into()));
    simulation.run_for(Duration::from_millis(100));
}

#[test]
fn changed_or_restored_address_loses_no_sent_attempt() {
    for (parent, child, _) in LINKS {
        for aliases in [&["second"][..], &["second", ""], &["second", "third"]] {
            for is_announced in [true, false] {
                let mut spec = create_spec();
                spec.unannounced_nodes.extend((!is_announced).then(|| child.into()));
                let (mut simulation, _, index) = start_stalled_attempt(spec);
                let address_count = simulation.count_dialed_addresses(parent, child);
                aliases.iter().for_each(|alias| set_alias(&mut simulation, child, alias));
                simulation.clear_faults("team-1", 0);
                simulation
                    .wait_for_result(index)
                    .expect("the old or the new link delivers the reply");
                simulation.run_for(Duration::from_secs(1));
                assert_eq!(simulation.count_dialed_addresses(parent, child), address_count);
                let call = create_reserved_session(&mut simulation, "m");
                simulation.execute_call(call).expect("the new address signs");
                simulation.check_quiescence();
            }
        }
    }
}

#[test]
fn address_that_changes_at_any_step_of_a_session_loses_no_reservation() {
    for (_, child, _) in LINKS {
        let simulation = &mut start_simulation(create_spec());
        for step in 0..60 {
            let call = create_reserved_session(simulation, &format!("n{step}"));
            let index = simulation.submit_to_replica(0, call);
            simulation.run_for(Duration::from_micros(150 * step));
            set_alias(simulation, child, &step.to_string());
            let result = simulation.wait_for_result(index);
            assert!(result.is_ok(), "{child} at step {step}: {result:?}");
        }
        simulation.check_quiescence();
    }
}

#[test]
fn removed_child_keeps_a_sent_attempt_until_it_is_configured_again() {
    let (mut simulation, call, index) = start_stalled_attempt(create_spec());
    simulation.reconfigure_replicas(
        |spec| spec.topology.trees.retain(|name, _| name.as_str() != "custody"),
        |name, _| name == COORDINATOR,
    );
    simulation.run_for(Duration::from_millis(100));
    simulation.clear_faults("team-1", 0);
    assert_eq!(simulation.wait_for_result(index).unwrap_err().code, ErrorCode::OutcomeUnknown);
    assert_eq!(simulation.count_dialed_addresses(COORDINATOR, "desk"), 0);
    simulation.reconfigure_replicas(|spec| *spec = create_spec(), |name, _| name == COORDINATOR);
    simulation.execute_call(call).unwrap();
}

#[test]
fn stalled_leaf_below_a_changed_address_is_named() {
    for (_, child, _) in LINKS {
        let (mut simulation, call, index) = start_stalled_attempt(create_spec());
        set_alias(&mut simulation, child, "second");
        let result = simulation.wait_for_result(index);
        assert_culprit(&result, ErrorCode::Failed, LEAF_PATH, "timeout");
        simulation.clear_faults("team-1", 0);
        let call = copy_request(&mut simulation, &call);
        simulation.execute_call(call).expect("the holders keep the nonce");
    }
}

#[test]
fn crash_behind_a_changed_address_is_named_and_the_old_one_is_not_dialed_again() {
    for (parent, child, path) in LINKS {
        let (mut simulation, _, index) = start_stalled_attempt(create_device_spec(child));
        set_alias(&mut simulation, child, "second");
        simulation.inject_fault(child, 0, Fault::Crash);
        assert_culprit(&simulation.wait_for_result(index), ErrorCode::Failed, path, "timeout");
        assert_eq!(simulation.count_dialed_addresses(parent, child), 1);
    }
}

fn create_device_spec(name: &str) -> ClusterSpec {
    let mut spec = create_spec();
    spec.unannounced_nodes.insert(name.into());
    spec
}

#[test]
fn silent_removed_link_of_a_device_delays_no_other_session_and_ends_with_its_request() {
    for (parent, child, _) in LINKS {
        let (mut simulation, call, _) = start_stalled_attempt(create_device_spec(child));
        simulation.stall_link(parent, 0, child);
        simulation.clear_faults("team-1", 0);
        set_alias(&mut simulation, child, "second");
        assert_eq!(simulation.count_dialed_addresses(parent, child), 2);
        let other_call = create_reserved_session(&mut simulation, "m");
        simulation.execute_call(other_call).expect("the new address signs");
        simulation.run_for(ATTEMPT_TIMEOUT);
        assert_eq!(simulation.count_dialed_addresses(parent, child), 1);
        // Only the emulated signer consumes its nonce. A group keeps its reply.
        let code = simulation.execute_call(call).err().map(|error| error.code);
        assert_eq!(code, (child == "team-1").then_some(ErrorCode::NonceLost));
    }
}
