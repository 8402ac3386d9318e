//! An entry or a table that ends between the computation of a signature and its release.

use nestsig_signer_core::table::BindingFailure;

use crate::cluster::*;
use crate::process::Input;

type Step = fn(&mut Cluster, u32);

const BIND: Step = |cluster, _| cluster.apply_input(A, Input::Bind);
const CREATE_CHECKPOINT: Step = |cluster, _| cluster.apply_input(A, Input::Checkpoint);
const ACKNOWLEDGE: Step = |cluster, _| while cluster.acknowledge_extension(A) {};
const CONFIRM: Step = |cluster, _| while cluster.deliver_frame(B, A) {};

/// Runs `interrupt` before each step of both orders, and asserts the numbers of releases and failures.
fn check_each_step(interrupt: Step, expected: (usize, &[BindingFailure])) {
    for steps in [
        [BIND, CREATE_CHECKPOINT, ACKNOWLEDGE, CONFIRM],
        [BIND, CREATE_CHECKPOINT, CONFIRM, ACKNOWLEDGE],
    ] {
        for step_count in 0..steps.len() {
            let (mut cluster, slot) = Cluster::start_with_entry();
            // The confirmation exists from the start, and is only delayed.
            cluster.bind_message(B, slot, X);
            cluster.flush_process(B);
            cluster.apply_input(A, Input::Fetch(slot));
            cluster.apply_input(A, Input::Compute { slot, message: X });
            steps[..step_count].iter().for_each(|step| step(&mut cluster, slot));
            interrupt(&mut cluster, slot);
            steps[step_count..].iter().for_each(|step| step(&mut cluster, slot));
            cluster.connect_all(&[A, B, C]);
            let process = &cluster.processes[A];
            let actual = (process.releases.len(), &process.failures[..]);
            assert_eq!(actual, expected, "interrupted after {step_count} steps");
        }
    }
}

const ERASED: (usize, &[BindingFailure]) = (0, &[BindingFailure::Unavailable]);

#[test]
fn uninterrupted_signature_is_released_once() {
    check_each_step(|_, _| {}, (1, &[]));
}

#[test]
fn close_erases_the_signature() {
    check_each_step(|cluster, slot| cluster.close_entry(A, slot), ERASED);
}

#[test]
fn close_at_a_peer_erases_the_signature() {
    let close_at_peer: Step = |cluster, slot| {
        cluster.close_entry(C, slot);
        cluster.send_frames(C, A);
    };
    check_each_step(close_at_peer, ERASED);
}

#[test]
fn slot_reuse_erases_the_signature() {
    let reuse_slot: Step = |cluster, slot| {
        cluster.close_entry(A, slot);
        assert_eq!(cluster.open_entry(A), Some(slot));
        cluster.exchange_frames(&[(A, C)]);
        assert!(cluster.is_confirmed(A, slot));
    };
    check_each_step(reuse_slot, ERASED);
}

#[test]
fn end_of_the_incarnation_erases_the_signature() {
    check_each_step(|cluster, _| cluster.register_again(A), ERASED);
}

/// The next member has the same chain and the same table, so a signature that is not bound yet stays valid.
#[test]
fn higher_member_erases_a_bound_signature() {
    let outrank_member: Step = |cluster, _| {
        cluster.apply_input(A, Input::Bind);
        cluster.join_process(0, [B, C]);
        cluster.drop_frames(B, A);
        cluster.send_frames(C, A);
    };
    check_each_step(outrank_member, ERASED);
}

#[test]
fn abandoned_table_erases_the_signature() {
    let abandon_table: Step = |cluster, _| {
        let peers = [1, 2].map(|index| cluster.start_process(index));
        cluster.apply_input(A, Input::Bind);
        // These frames precede the signature, so that the member learns of both peers without its witness.
        for peer in peers {
            cluster.replay_frames(A, peer);
        }
        cluster.exchange_frames(&[(peers[0], peers[1])]);
        for peer in peers {
            cluster.send_frames(peer, A);
        }
    };
    check_each_step(abandon_table, ERASED);
}

/// A witness that enforces a freeze refuses the new checkpoint.
#[test]
fn repeated_request_passes_the_witness_again() {
    let (mut cluster, slot) = Cluster::start_with_entry();
    assert!(cluster.sign_message(A, B, slot, X));
    cluster.bind_message(A, slot, X);
    cluster.apply_input(A, Input::Checkpoint);
    cluster.replay_frames(B, A);
    assert_eq!(cluster.processes[A].releases.len(), 1);
    assert!(cluster.acknowledge_extension(A));
    assert_eq!(cluster.processes[A].releases.len(), 2);
}
