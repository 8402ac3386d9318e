use std::time::Duration;

use nestsig_node::signer::{AuditDecision, Policy};
use nestsig_wire::NonceState;
use nestsig_wire::report::Reason;

use crate::network::*;

fn finish_write(network: &mut Network, is_written: bool) {
    network.signer.finish_audit_write(network.now, is_written);
    network.run_until_idle();
}

#[test]
fn signature_is_sent_only_after_its_own_entry_is_written() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let nonces = [(); 3].map(|()| network.commit_nonce(false));
    let ids = nonces.map(|nonce| network.start_signing(nonce, TREE_KEY));
    assert_eq!(
        (network.audit_entries.len(), ids.map(|id| network.get_reply(id))),
        (1, [None, None, None])
    );
    finish_write(&mut network, true);
    assert_eq!(ids.map(|id| network.get_reply(id)), [Some(Reply::Signed), None, None]);
    finish_write(&mut network, false);
    assert_eq!(
        ids.map(|id| network.get_reply(id)),
        [Some(Reply::Signed), Some(UNAVAILABLE), Some(UNAVAILABLE)]
    );
}

#[test]
fn refusals_and_failures_are_logged_with_their_parent() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    network.signer.set_policy(network.now, Policy { is_frozen: true, ..Policy::default() });
    let nonce = network.commit_nonce(false);
    for expected in [REFUSED, NONCE_LOST] {
        assert_eq!(network.sign_with_nonce(nonce, TREE_KEY), expected);
        finish_write(&mut network, true);
    }
    let entries = network.audit_entries.iter().map(|entry| (&*entry.parent_name, entry.decision));
    let expected = [AuditDecision::Refused("frozen"), AuditDecision::Failed(Reason::NonceLost)];
    assert_eq!(Vec::from_iter(entries), expected.map(|decision| ("parent", decision)));
}

#[test]
fn last_entry_of_a_withheld_signature_is_a_refusal() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    let ids = nonces.map(|nonce| network.start_signing(nonce, TREE_KEY));
    network.signer.set_policy(network.now, Policy { trees: Some(Vec::new()), ..Policy::default() });
    finish_write(&mut network, true);
    finish_write(&mut network, true);
    assert_eq!(ids.map(|id| network.get_reply(id)), [Some(REFUSED), Some(REFUSED)]);
    // The first request's entry was already being written.
    let decisions = Vec::from_iter(network.audit_entries.iter().map(|entry| entry.decision));
    let refusal = AuditDecision::Refused("trees");
    assert_eq!(decisions, [AuditDecision::Signed, refusal, refusal]);
}

#[test]
fn reservations_are_unavailable_until_a_blocked_or_failed_log_recovers() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let [pooled, reserved] = [false, true].map(|is_reserved| network.commit_nonce(is_reserved));
    let request = network.create_sign_request(reserved, create_counterparty_selector());
    network.start_signing(pooled, TREE_KEY);
    network.advance_clock(Duration::from_secs(1));
    for is_written in [false, false, true] {
        assert_eq!(network.request_nonce(true), UNAVAILABLE);
        finish_write(&mut network, is_written);
    }
    assert_eq!(network.send_query(request.nonce_id), Reply::State(NonceState::Live));
    network.commit_nonce(true);
    let decisions = Vec::from_iter(network.audit_entries.iter().map(|entry| entry.decision));
    let refusal = AuditDecision::Refused("audit_log");
    assert_eq!(decisions, [AuditDecision::Signed, refusal, refusal]);
}
