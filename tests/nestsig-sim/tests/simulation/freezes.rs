//! Freezes that only the witnesses remember.

use std::time::Duration;

use nestsig_records::call::{Call, DEFAULT_TIMEOUT};
use nestsig_sim::{ClusterSpec, Fault, Options, Simulation, Timing, WITNESS};

use crate::support::run_successful_sessions;

fn count_signed_sessions(simulation: &mut Simulation) -> usize {
    let mut is_signed = |channel| {
        let call = Call::Sign(simulation.create_counterparty_call("t", channel, None));
        let index = simulation.submit_call(call, DEFAULT_TIMEOUT).expect("the coordinator runs");
        simulation.wait_for_result(index).is_ok()
    };
    (0..5).filter(|channel| is_signed(*channel)).count()
}

#[test]
fn no_older_disk_or_memory_lifts_a_freeze_of_either_replica() {
    for seed in 0..24 {
        let spec = ClusterSpec::new("signers = ['a', 'b']\ntrees.t = ['a', 'b']")
            .with_replicas("a", 2)
            .with_replicas(WITNESS, 2);
        let simulation = &mut Simulation::start(spec, Timing::default(), seed, Options::default());
        assert_eq!(count_signed_sessions(simulation), 5, "seed {seed}");
        simulation.set_signer_frozen("a", 0, true);
        simulation.run_for(Duration::from_secs(1));
        // Marks the sibling's refusals as expected, too.
        simulation.set_signer_frozen("a", 1, true);
        let faults = [Fault::GracefulRestart, Fault::MemoryRollback, Fault::MemoryClone];
        for replica in 0..2 {
            simulation.inject_fault("a", replica, faults[(seed as usize >> replica) % 3]);
        }
        assert_eq!(count_signed_sessions(simulation), 0, "seed {seed}");
        simulation.run_for(Duration::from_secs(10));
        assert_eq!(count_signed_sessions(simulation), 0, "seed {seed}");

        (0..2).for_each(|replica| simulation.set_signer_frozen("a", replica, false));
        simulation.run_for(Duration::from_secs(1));
        run_successful_sessions(simulation, "t", 10, 500);
    }
}
