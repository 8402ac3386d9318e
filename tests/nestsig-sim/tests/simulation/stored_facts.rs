//! Answers that rest on a record, and not on the absence of one.

use std::time::Duration;

use nestsig_records::call::{Answer, Call, ErrorCode, ReservationState};
use nestsig_sim::{COORDINATOR, Fault, Simulation};

use crate::support::*;

fn execute_for_code(simulation: &mut Simulation, call: &Call) -> Result<Answer, ErrorCode> {
    simulation.execute_call(call.clone()).map_err(|error| error.code)
}

#[test]
fn id_is_never_signed_after_its_erasure_answered_not_found() {
    let simulation = &mut start_simulation(create_spec().with_replicas(COORDINATOR, 3));
    let call = simulation.create_sign_call("small");
    let erasure = Call::EraseSession { session_id: call.session_id.clone() };
    let lookup = Call::GetSession { session_id: call.session_id.clone() };
    // The second erasure stands for a copy that the network has delayed.
    for _ in 0..2 {
        assert_eq!(execute_for_code(simulation, &erasure), Err(ErrorCode::NotFound));
        let answer = execute_for_code(simulation, &Call::Sign(call.clone()));
        assert_eq!(answer, Err(ErrorCode::Conflict));
        assert_eq!(execute_for_code(simulation, &lookup), Err(ErrorCode::NotFound));
    }
    simulation.check_quiescence();
}

#[test]
fn erasure_during_an_attempt_leaves_no_signature() {
    let simulation = &mut start_simulation(create_spec());
    let call = simulation.create_sign_call("small");
    let erasure = Call::EraseSession { session_id: call.session_id.clone() };
    simulation.inject_fault("compliance", 0, Fault::Pause);
    let index = simulation.submit_to_replica(0, Call::Sign(call));
    simulation.run_for(Duration::from_millis(10));
    assert_eq!(execute_for_code(simulation, &erasure), Err(ErrorCode::NotFound));
    simulation.clear_faults("compliance", 0);
    assert_eq!(simulation.wait_for_result(index).unwrap_err().code, ErrorCode::Conflict);
    simulation.check_quiescence();
}

#[test]
fn repeated_reservation_does_not_return_a_nonce_that_is_recorded_as_lost() {
    let simulation = &mut start_simulation(create_spec());
    let reservation = Call::ReserveNonce { nonce_id: "n".into(), tree: "small".into(), channel: 1 };
    let first = execute_for_code(simulation, &reservation).unwrap();
    assert_eq!(execute_for_code(simulation, &reservation), Ok(first));
    simulation.inject_fault("ops-1", 0, Fault::Crash);
    simulation.clear_faults("ops-1", 0);
    simulation.run_for(Duration::from_secs(1));
    let state = simulation.execute_call(Call::GetNonce { nonce_id: "n".into() });
    assert!(matches!(state, Ok(Answer::ReservationState(_, ReservationState::Lost, _))));
    let repeat = simulation.execute_call(reservation);
    assert_culprit(&repeat, ErrorCode::NonceLost, "ops/ops-1", "nonce_lost");
}
