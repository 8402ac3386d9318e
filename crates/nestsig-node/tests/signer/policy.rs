use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_musig::KeySelector;
use nestsig_node::enrollment::Enrollments;
use nestsig_node::signer::{Approval, Policy, Rules};

use crate::network::*;

const APPROVER: Policy = Policy::Approver { timeout: Duration::from_secs(60) };

fn set_policy(network: &mut Network, policy: Policy) {
    network.signer.reload(network.enrollments.clone(), policy, LIMITS.parent_count);
    network.run_until_idle();
}

fn start_with_pending_approvals<const N: usize>() -> (Network, [u64; N]) {
    let mut network = Network::start();
    set_policy(&mut network, APPROVER);
    let nonces = [(); N].map(|()| network.commit_nonce(false));
    let request_ids = nonces.map(|nonce| network.start_signing(nonce, TREE_KEY));
    (network, request_ids)
}

fn answer_approval(network: &mut Network, index: usize, approval: Approval) {
    network.signer.handle_approval(network.approval_requests[index].id, approval);
    network.run_until_idle();
}

#[test]
fn rules_restrict_trees_and_channels() {
    let mut network = Network::start();
    let (trees, channels) = (Some(vec!["main".into()]), Some(vec![5..=6, 9..=9]));
    set_policy(&mut network, Policy::Rules(Rules { trees, channels, ..Rules::default() }));
    let select_channel = |channel| KeySelector { channel: Some(channel), ..TREE_KEY };
    let allowed: Vec<_> = (4..=10)
        .filter(|&channel| network.sign_with_fresh_nonce(select_channel(channel)) == Reply::Signed)
        .collect();
    assert_eq!(allowed, [5, 6, 9]);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), REFUSED);
    network.tree = network.other_tree.clone();
    assert_eq!(network.sign_with_fresh_nonce(select_channel(5)), REFUSED);
}

#[test]
fn rate_limit_refills_with_time_but_not_with_a_reload() {
    let mut network = Network::start();
    let policy =
        Policy::Rules(Rules { max_signatures_per_second: NonZeroU32::new(4), ..Rules::default() });
    for (elapsed_ms, expected_count) in [(0, 4), (0, 0), (500, 2), (60_000, 4)] {
        set_policy(&mut network, policy.clone());
        network.advance_clock(Duration::from_millis(elapsed_ms));
        let signed = (0..6).filter(|_| network.sign_with_fresh_nonce(TREE_KEY) == Reply::Signed);
        assert_eq!(signed.count(), expected_count);
    }
}

#[test]
fn only_a_timely_approval_signs() {
    let (mut network, request_ids) = start_with_pending_approvals::<4>();
    answer_approval(&mut network, 1, Approval::Approved);
    answer_approval(&mut network, 2, Approval::Denied);
    answer_approval(&mut network, 3, Approval::Unavailable);
    let expected = [None, Some(Reply::Signed), Some(REFUSED), Some(REFUSED)];
    assert_eq!(request_ids.map(|id| network.get_reply(id)), expected);

    network.advance_clock(REQUEST_TIMEOUT * 3 / 4);
    answer_approval(&mut network, 0, Approval::Approved);
    assert_eq!(network.get_reply(request_ids[0]), Some(REFUSED));
}

#[test]
fn approval_does_not_override_a_later_freeze_or_unenrollment() {
    let frozen = Policy::Rules(Rules { is_frozen: true, ..Rules::default() });
    for (enrollments, policy) in
        [(Network::start().enrollments, frozen), (Enrollments::default(), APPROVER)]
    {
        let (mut network, [request_id]) = start_with_pending_approvals();
        network.signer.reload(enrollments, policy, LIMITS.parent_count);
        answer_approval(&mut network, 0, Approval::Approved);
        assert_eq!(network.get_reply(request_id), Some(REFUSED));
    }
}

#[test]
fn approval_does_not_carry_a_nonce_into_the_next_incarnation() {
    let (mut network, [request_id]) = start_with_pending_approvals();
    network.disconnect_witness(0);
    answer_approval(&mut network, 0, Approval::Approved);
    assert_eq!(network.get_reply(request_id), Some(NONCE_LOST));
}
