//! A signer that can be restored together with its witnesses.

use std::time::Instant;

use nestsig_node::witness::{WitnessReply, derive_host_id};
use nestsig_wire::encode_frame;
use nestsig_wire::machine::{Event, PeerId, StateMachine};

use crate::network::*;

fn start_with_witness_hosts(boot_ids: [&[u8]; 2]) -> Network {
    let mut network = Network::start_on_host(Instant::now(), Some(derive_host_id(b"own")));
    for (index, boot_id) in boot_ids.into_iter().enumerate() {
        network.witnesses[index].machine.set_host_id(derive_host_id(boot_id));
        network.connect_witness(index);
    }
    network
}

#[test]
fn signer_uses_only_witnesses_on_other_hosts() {
    assert!(!start_with_witness_hosts([b"own", b"own"]).signer.is_ready());

    let mut network = start_with_witness_hosts([b"own", b"other"]);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    assert_eq!(read_metric(&network.signer, "signer_witness_local", "w0"), 1.0);
    network.disconnect_witness(1);
    assert!(!network.signer.is_ready());

    network.disconnect_witness(0);
    network.witnesses[0].machine.set_host_id(derive_host_id(b"third"));
    network.connect_witness(0);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn witness_that_moves_to_the_signers_host_loses_its_nonces() {
    let mut network = start_with_witness_hosts([b"other", b"other"]);
    let nonce = network.commit_nonce(true);
    network.disconnect_witness(0);
    network.witnesses[0].machine.set_host_id(derive_host_id(b"own"));
    network.connect_witness(0);
    assert_eq!(network.sign_with_nonce(nonce, create_counterparty_selector()), NONCE_LOST);
}

#[test]
fn registration_does_not_count_before_the_host_is_known() {
    let mut network = Network::start_on_host(Instant::now(), Some(derive_host_id(b"own")));
    network.witnesses[0].is_paused = true;
    network.connect_witness(0);
    let frame = encode_frame([WitnessReply::Registered { token: [1; 32] }]);
    network.deliver_event(Event::OutboundFrame { peer: PeerId(0), frame });
    assert!(!network.signer.is_ready());
}

#[test]
fn copies_that_know_of_their_restore_share_no_nonce_although_their_witnesses_are_copies_too() {
    let [first, second] = [1, 2].map(|seed| {
        let mut network = Network::start();
        let [pooled, reserved] = [false, true].map(|is_reserved| network.commit_nonce(is_reserved));
        network.signer.handle_restore(network.now, &[seed; 32]);
        network.run_until_idle();
        assert_eq!(network.sign_with_nonce(pooled, TREE_KEY), NONCE_LOST);
        assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), NONCE_LOST);
        let fresh = network.commit_nonce(false);
        assert_eq!(network.sign_with_nonce(fresh, TREE_KEY), Reply::Signed);
        fresh
    });
    assert!(first.id != second.id && first.contribution.nonce != second.contribution.nonce);
}

#[test]
fn witness_that_knows_of_its_restore_acknowledges_no_earlier_nonce() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.witnesses[0].machine.handle_restore([3; 32]);
    assert_eq!(network.sign_with_nonce(nonce, TREE_KEY), NONCE_LOST);
}
