//! Signers that keep reserved nonces in one incarnation while another issues nonces.

use std::panic::catch_unwind;
use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT, ErrorCode};
use nestsig_sim::{ClusterSpec, Fault, Options, PlantedBug, Simulation, Timing, WITNESS};

use crate::support::{run_sessions, run_successful_sessions};

const RESERVATION_COUNT: u32 = 6;
const SEEDS: std::ops::Range<u64> = 0..12;

fn run_call(simulation: &mut Simulation, call: Call) {
    let index = simulation.submit_call(call, DEFAULT_TIMEOUT).expect("the coordinator runs");
    simulation.wait_for_result(index).expect("the call succeeds");
}

/// Pauses each witness under load, so that the signers have reservations in both incarnations. Then
/// signs with all of them, and restores or clones a signer.
fn copy_signer_after_failovers(seed: u64, planted_bug: Option<PlantedBug>) {
    let spec =
        ClusterSpec::new("signers = ['a', 'b']\ntrees.t = ['a', 'b']").with_replicas(WITNESS, 2);
    let options = Options { planted_bug, ..Options::default() };
    let simulation = &mut Simulation::start(spec, Timing::default(), seed, options);
    for replica in 0..2 {
        for channel in (replica as u32..RESERVATION_COUNT).step_by(2) {
            run_call(
                simulation,
                Call::ReserveNonce { nonce_id: channel.to_string(), tree: "t".into(), channel },
            );
        }
        simulation.inject_fault(WITNESS, replica, Fault::Pause);
        // The longer pause also closes the witness's links.
        run_successful_sessions(simulation, "t", 10, [2_000, 12_000][seed as usize % 2]);
        simulation.clear_faults(WITNESS, replica);
        simulation.run_for(Duration::from_secs(6));
    }
    assert!(simulation.read_metric("a", "signer_nonce_erasures_total:failover") > 0);
    for channel in 0..RESERVATION_COUNT {
        let call = simulation.create_counterparty_call("t", channel, Some(&channel.to_string()));
        run_call(simulation, Call::Sign(call));
    }
    simulation.inject_fault(
        "a",
        0,
        if seed % 4 < 2 { Fault::MemoryRollback } else { Fault::MemoryClone },
    );
    run_sessions(simulation, "t", 10, 2_000);
}

#[test]
fn paused_witnesses_lose_no_reservation_and_still_fence_a_copy() {
    SEEDS.for_each(|seed| copy_signer_after_failovers(seed, None));
}

#[test]
fn missing_check_of_an_earlier_incarnation_violates_promise_2() {
    let run_seed = |seed| {
        catch_unwind(|| copy_signer_after_failovers(seed, Some(PlantedBug::NoInactiveWitnessCheck)))
            .err()
    };
    let mut messages =
        SEEDS.filter_map(run_seed).map(|message| message.downcast::<String>().unwrap());
    let is_reuse = |message: Box<String>| {
        message.starts_with("promise 2") && message.contains("a second partial signature")
    };
    assert!(messages.any(is_reuse), "no seed detects a second partial signature");
}

/// Reserves `nonce_id`, signs with it, and returns the session's error code.
fn sign_with_new_reservation(simulation: &mut Simulation, nonce_id: &str) -> Option<ErrorCode> {
    let call = Call::ReserveNonce { nonce_id: nonce_id.into(), tree: "t".into(), channel: 0 };
    run_call(simulation, call);
    let call = simulation.create_counterparty_call("t", 0, Some(nonce_id));
    simulation.execute_call(Call::Sign(call)).err().map(|error| error.code)
}

#[test]
fn idle_clone_loses_reservations_only_at_its_first_conflict() {
    let has_lost_reservation = |seed: &u64| {
        let spec = ClusterSpec::new("signers = ['a', 'b']\ntrees.t = ['a', 'b']");
        let simulation = &mut Simulation::start(spec, Timing::default(), *seed, Options::default());
        simulation.run_for(Duration::from_secs(1));
        simulation.inject_fault("a", 0, Fault::MemoryClone);
        // The clone reconnects to the witness before the original extends the chain.
        simulation.run_for(Duration::from_secs(2));
        run_successful_sessions(simulation, "t", 10, 500);
        // The seed decides which of the two processes survives.
        simulation.clear_faults("a", 0);
        simulation.run_for(Duration::from_secs(30));
        let code = sign_with_new_reservation(simulation, "first");
        let conflict_count = simulation.read_metric("a", "signer_nonce_erasures_total:conflict");
        assert_eq!(code, (conflict_count == 1).then_some(ErrorCode::NonceLost), "seed {seed}");
        assert_eq!(sign_with_new_reservation(simulation, "second"), None, "seed {seed}");
        code.is_some()
    };
    assert_ne!((0..32).filter(has_lost_reservation).count(), 0, "no seed keeps a stale clone");
}
