//! Edits the frames between all four state machines in the simulator, with its checkers running.

#![no_main]

use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use libfuzzer_sys::fuzz_target;
use nestsig_records::call::{Call, MIN_TIMEOUT};
use nestsig_sim::{
    COORDINATOR, ClusterSpec, Fault, FrameEdit, Options, Simulation, Timing, WITNESS,
};

const TOPOLOGY: &str = "signers = ['a', 'b']\ngroups.g = ['a']\ntrees.t = ['g', 'b']";
const NAMES: [&str; 5] = [COORDINATOR, "g", "a", "b", WITNESS];
const MAX_STEP_COUNT: usize = 24;

#[derive(Arbitrary, Debug)]
enum Step {
    Edit { node: u8, skipped_frame_count: u8, keeps_original: bool, offset: u16, bytes: Vec<u8> },
    ResetLink { node: u8 },
    Pause { node: u8 },
    Resume { node: u8 },
    Wait { duration_ms: u8 },
    Sign,
    Reserve { is_second: bool },
    SignReserved { is_second: bool },
    Query { is_second: bool },
    Release { is_second: bool },
}

fn run_step(simulation: &mut Simulation, step: Step) {
    let get_name = |node: u8| NAMES[usize::from(node) % NAMES.len()];
    let format_id = |is_second: bool| format!("nonce-{}", u8::from(is_second));
    let call = match step {
        Step::Edit { node, skipped_frame_count, keeps_original, offset, bytes } => {
            let edit = FrameEdit {
                skipped_frame_count: skipped_frame_count % 4,
                keeps_original,
                offset: offset.into(),
                bytes,
            };
            return simulation.schedule_frame_edit(get_name(node), 0, edit);
        }
        Step::ResetLink { node } => {
            return simulation.inject_fault(get_name(node), 0, Fault::LinkReset);
        }
        Step::Pause { node } => return simulation.inject_fault(get_name(node), 0, Fault::Pause),
        Step::Resume { node } => return simulation.clear_faults(get_name(node), 0),
        Step::Wait { duration_ms } => {
            return simulation.run_for(Duration::from_millis(duration_ms.into()));
        }
        Step::Sign => Call::Sign(simulation.create_sign_call("t")),
        Step::Reserve { is_second } => {
            Call::ReserveNonce { nonce_id: format_id(is_second), tree: "t".into(), channel: 0 }
        }
        Step::SignReserved { is_second } => {
            Call::Sign(simulation.create_counterparty_call("t", 0, Some(&format_id(is_second))))
        }
        Step::Query { is_second } => Call::GetNonce { nonce_id: format_id(is_second) },
        Step::Release { is_second } => Call::ReleaseNonce { nonce_id: format_id(is_second) },
    };
    simulation.submit_call(call, MIN_TIMEOUT);
}

fuzz_target!(|steps: Vec<Step>| {
    let mut spec = ClusterSpec::new(TOPOLOGY);
    (spec.limits.max_reserved_nonces, spec.limits.parent_count) = (2, 1);
    let simulation = &mut Simulation::start(spec, Timing::default(), 0, Options::default());
    steps.into_iter().take(MAX_STEP_COUNT).for_each(|step| run_step(simulation, step));
    simulation.run_for(2 * MIN_TIMEOUT);
});
