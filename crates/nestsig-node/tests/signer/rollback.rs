//! Clones made by replaying a signer's inputs. `nestsig-rollback` repeats these with `fork`.

use nestsig_wire::ParentRecord;
use nestsig_wire::machine::{Event, PeerId};

use crate::network::*;

/// Returns a signer restored to before it signed with the first of two nonces, and those nonces.
fn restore_signer() -> (Network, [Nonce; 2]) {
    let [mut network, mut snapshot] = [Network::start(), Network::start()];
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    assert_eq!(nonces, [(); 2].map(|()| snapshot.commit_nonce(false)));
    assert_eq!(network.sign_with_nonce(nonces[0], TREE_KEY), Reply::Signed);
    network.signer = snapshot.signer;
    (network, nonces)
}

fn replay_witness_frames(network: &mut Network) {
    for frame in network.witnesses[0].replies.clone() {
        network.deliver_event(Event::OutboundFrame { peer: PeerId(0), frame });
    }
}

#[test]
fn restored_signer_erases_its_nonces_and_issues_different_ones() {
    let (mut network, nonces) = restore_signer();
    assert_eq!(nonces.map(|nonce| network.sign_with_nonce(nonce, TREE_KEY)), [NONCE_LOST; 2]);
    let fresh = network.commit_nonce(false);
    let mut original = Network::start();
    for nonce in [(); 32].map(|()| original.commit_nonce(false)) {
        assert!(nonce.id != fresh.id && nonce.contribution.nonce != fresh.contribution.nonce);
    }
    assert_eq!(network.sign_with_nonce(fresh, TREE_KEY), Reply::Signed);
}

#[test]
fn replayed_acknowledgement_releases_nothing() {
    let (mut network, nonces) = restore_signer();
    network.witnesses[0].is_paused = true;
    let request_id = network.start_signing(nonces[0], TREE_KEY);
    replay_witness_frames(&mut network);
    assert_eq!(network.get_reply(request_id), None);
}

#[test]
fn conflict_discards_the_results_of_running_jobs() {
    let (mut network, nonces) = restore_signer();
    network.holds_jobs = true;
    let held_id = network.start_signing(nonces[0], TREE_KEY);
    network.send_records(&[ParentRecord::Refill { count: 1, is_urgent: true }]);
    network.holds_jobs = false;
    assert_eq!(network.held_jobs.len(), 2);

    assert_eq!(network.sign_with_nonce(nonces[1], TREE_KEY), NONCE_LOST);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.run_held_jobs();
    assert_eq!(network.get_reply(held_id), Some(NONCE_LOST));
    let Some(Reply::Nonce(refilled)) = network.get_reply(0) else { panic!("expected a nonce") };
    assert_eq!(network.sign_with_nonce(refilled, TREE_KEY), Reply::Signed);
}

#[test]
fn restored_signer_detects_the_rollback_when_it_reconnects() {
    let (mut network, nonces) = restore_signer();
    network.disconnect_witness(1);
    network.disconnect_witness(0);
    network.connect_witness(0);
    network.witnesses[0].is_paused = true;
    assert_eq!(network.sign_with_nonce(nonces[0], TREE_KEY), NONCE_LOST);
}

#[test]
fn rollback_is_counted_although_the_signer_has_already_changed_its_witness() {
    let (mut network, _) = restore_signer();
    network.disconnect_witness(0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.connect_witness(0);
    assert_eq!(read_metric(&network.signer, "signer_nonce_erasures_total", "conflict"), 1.0);
    assert_eq!(read_metric(&network.witnesses[0].machine, "witness_conflicts_total", ""), 1.0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn rollback_is_counted_although_the_original_signed_only_through_another_witness() {
    let [mut network, snapshot] = [Network::start(), Network::start()];
    network.disconnect_witness(0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    network.connect_witness(0);
    network.signer = snapshot.signer;
    network.disconnect_witness(1);
    network.connect_witness(1);
    assert_eq!(read_metric(&network.signer, "signer_nonce_erasures_total", "conflict"), 1.0);
}
