use std::num::NonZeroU32;
use std::time::Duration;

use nestsig_musig::KeySelector;
use nestsig_node::enrollment::{Enrollment, Enrollments};
use nestsig_node::signer::{Approval, MAX_APPROVER_CALLS, Policy};
use nestsig_wire::ParentRecord;
use nestsig_wire::report::Reason;

use crate::network::*;

const APPROVER: Policy = Policy {
    trees: None,
    channels: None,
    max_signatures_per_second: None,
    is_frozen: false,
    approver_timeout: Some(Duration::from_secs(60)),
};

fn set_policy(network: &mut Network, policy: Policy) {
    network.signer.set_policy(network.now, policy);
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
    network.signer.handle_approval(network.now, network.approval_requests[index].id, approval);
    network.run_until_idle();
}

#[test]
fn approver_that_had_almost_no_time_is_not_reported_as_unavailable() {
    let mut network = Network::start();
    set_policy(&mut network, APPROVER);
    for (timeout_ms, expected) in [(19, None), (20, Some(UNAVAILABLE))] {
        let nonce = network.commit_nonce(false);
        let mut request = network.create_sign_request(nonce, TREE_KEY);
        request.header.timeout = Duration::from_millis(timeout_ms);
        let request_id = network.send_sign_request(request);
        network.advance_clock(Duration::from_millis(16));
        assert_eq!(network.get_reply(request_id), expected, "{timeout_ms} ms");
    }
}

/// A driver delivers its own timeout as a failed call, and may do so before the signer's timer runs.
#[test]
fn driver_timeout_of_a_short_request_is_not_reported_as_unavailable() {
    for (timeout_ms, is_timed_out, expected) in
        [(19, true, None), (20, true, Some(UNAVAILABLE)), (19, false, Some(UNAVAILABLE))]
    {
        let mut network = Network::start();
        set_policy(&mut network, APPROVER);
        let nonce = network.commit_nonce(false);
        let mut request = network.create_sign_request(nonce, TREE_KEY);
        request.header.timeout = Duration::from_millis(timeout_ms);
        let request_id = network.send_sign_request(request);
        if is_timed_out {
            network.now += network.approval_requests[0].timeout;
        }
        answer_approval(&mut network, 0, Approval::Unavailable);
        assert_eq!(network.get_reply(request_id), expected, "{timeout_ms} ms, {is_timed_out}");
    }
}

#[test]
fn rules_restrict_trees_and_channels() {
    let mut network = Network::start();
    let (trees, channels) = (Some(vec!["main".into()]), Some(vec![5..=6, 9..=9]));
    set_policy(&mut network, Policy { trees, channels, ..Policy::default() });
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
    let policy = Policy { max_signatures_per_second: NonZeroU32::new(4), ..Policy::default() };
    for (elapsed_ms, expected_count) in [(0, 4), (0, 0), (500, 2), (60_000, 4)] {
        set_policy(&mut network, policy.clone());
        network.advance_clock(Duration::from_millis(elapsed_ms));
        let signed = (0..6).filter(|_| network.sign_with_fresh_nonce(TREE_KEY) == Reply::Signed);
        assert_eq!(signed.count(), expected_count);
    }
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Failed(Some(Reason::RateLimited)));
}

#[test]
fn only_a_timely_approval_signs() {
    let (mut network, request_ids) = start_with_pending_approvals::<4>();
    answer_approval(&mut network, 1, Approval::Approved);
    answer_approval(&mut network, 2, Approval::Denied);
    answer_approval(&mut network, 3, Approval::Unavailable);
    let expected = [None, Some(Reply::Signed), Some(REFUSED), Some(UNAVAILABLE)];
    assert_eq!(request_ids.map(|id| network.get_reply(id)), expected);

    network.advance_clock(REQUEST_TIMEOUT * 3 / 4);
    answer_approval(&mut network, 0, Approval::Approved);
    assert_eq!(network.get_reply(request_ids[0]), Some(UNAVAILABLE));
}

#[test]
fn requests_wait_in_the_signer_after_calls_time_out_at_the_approver() {
    let (mut network, timeout) = (Network::start(), Duration::from_millis(500));
    set_policy(&mut network, Policy { approver_timeout: Some(timeout), ..APPROVER });
    let start_requests = |network: &mut Network| {
        [(); 4]
            .map(|()| network.commit_nonce(false))
            .map(|nonce| network.start_signing(nonce, TREE_KEY))
    };
    let request_ids = start_requests(&mut network);
    network.advance_clock(timeout);
    assert_eq!(request_ids.map(|id| network.get_reply(id)), [const { Some(UNAVAILABLE) }; 4]);

    let request_ids = start_requests(&mut network);
    for indexes in [4..6, 6..8] {
        assert_eq!(network.approval_requests.len(), indexes.end);
        network.advance_clock(timeout * 3 / 5);
        indexes.for_each(|index| answer_approval(&mut network, index, Approval::Approved));
    }
    assert_eq!(request_ids.map(|id| network.get_reply(id)), [const { Some(Reply::Signed) }; 4]);
}

#[test]
fn requests_with_reserved_nonces_share_the_concurrency_limit() {
    let (mut network, timeout) = (Network::start(), Duration::from_millis(500));
    set_policy(&mut network, Policy { approver_timeout: Some(timeout), ..APPROVER });
    let start_request = |network: &mut Network, is_reserved| {
        let nonce = network.commit_nonce(is_reserved);
        let selector = if is_reserved { create_counterparty_selector() } else { TREE_KEY };
        network.start_signing(nonce, selector);
        network.approval_requests.len()
    };
    start_request(&mut network, false);
    network.advance_clock(timeout);
    let call_counts =
        [false, false, true, true].map(|is_reserved| start_request(&mut network, is_reserved));
    assert_eq!(call_counts, [2; 4]);
}

#[test]
fn approval_does_not_override_a_later_freeze_or_unenrollment() {
    let frozen = Policy { is_frozen: true, ..Policy::default() };
    for (enrollments, policy) in
        [(Network::start().enrollments, frozen), (Enrollments::default(), APPROVER)]
    {
        let (mut network, [request_id]) = start_with_pending_approvals();
        network.signer.set_enrollments(enrollments, LIMITS.parent_count);
        set_policy(&mut network, policy);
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

#[test]
fn local_rules_apply_before_the_approver() {
    let mut network = Network::start();
    for policy in
        [Policy { is_frozen: true, ..APPROVER }, Policy { trees: Some(Vec::new()), ..APPROVER }]
    {
        set_policy(&mut network, policy);
        assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), REFUSED);
    }
    assert!(network.approval_requests.is_empty());
}

#[test]
fn restriction_stops_a_signature_that_awaits_its_witness() {
    let enrollments = || Network::start().enrollments;
    for (enrollments, policy, expected) in [
        (enrollments(), Policy::default(), Reply::Signed),
        (enrollments(), Policy { is_frozen: true, ..Policy::default() }, REFUSED),
        (enrollments(), Policy { trees: Some(Vec::new()), ..Policy::default() }, REFUSED),
        (enrollments(), Policy { channels: Some(Vec::new()), ..Policy::default() }, REFUSED),
        (Enrollments::default(), Policy::default(), REFUSED),
    ] {
        let mut network = Network::start();
        let nonce = network.commit_nonce(false);
        network.witnesses[0].is_paused = true;
        let request_id = network.start_signing(nonce, TREE_KEY);
        network.witnesses[0].is_paused = false;
        network.signer.set_enrollments(enrollments, LIMITS.parent_count);
        set_policy(&mut network, policy);
        assert_eq!(network.get_reply(request_id), Some(expected));
    }
}

#[test]
fn new_approver_decides_a_finished_signature() {
    for (approval, expected) in [(Approval::Approved, Reply::Signed), (Approval::Denied, REFUSED)] {
        let mut network = Network::start();
        network.signer.enable_audit_log();
        let nonces = [(); 3].map(|()| network.commit_nonce(false));
        // They wait for the current write, the next write and the witness.
        let request_ids = [0, 1, 2].map(|index| {
            network.witnesses[0].is_paused = index == 2;
            network.start_signing(nonces[index], TREE_KEY)
        });
        network.witnesses[0].is_paused = false;
        let finish_writes = |network: &mut Network| {
            for _ in request_ids {
                network.signer.finish_audit_write(network.now, true);
                network.run_until_idle();
            }
        };
        set_policy(&mut network, APPROVER);
        finish_writes(&mut network);
        assert_eq!(request_ids.map(|id| network.get_reply(id)), [const { None }; 3]);
        (0..3).for_each(|index| answer_approval(&mut network, index, approval));
        finish_writes(&mut network);
        for request_id in request_ids {
            assert_eq!(network.get_reply(request_id).as_ref(), Some(&expected));
        }
        assert_eq!(network.audit_entries.len(), 3 + usize::from(approval == Approval::Denied));
    }
}

#[test]
fn trees_are_intersected_by_key() {
    let mut network = Network::start();
    set_policy(&mut network, Policy { trees: Some(vec!["main".into()]), ..Policy::default() });
    let renamed = Vec::from_iter(network.enrollments.iter().map(|enrollment| Enrollment {
        tree_name: format!("new-{}", enrollment.tree_name),
        ..Enrollment::clone(enrollment)
    }));
    let names = Vec::from_iter(renamed.iter().map(|enrollment| enrollment.tree_name.clone()));
    let renamed = Enrollments::new(renamed).unwrap();
    assert_eq!(network.signer.intersect_trees(&names, Some(&renamed)), ["main"]);
    assert!(network.signer.intersect_trees(&names, None).is_empty());
}

#[test]
fn unchanged_policy_neither_charges_nor_asks_again() {
    let mut network = Network::start();
    let policy = Policy { max_signatures_per_second: NonZeroU32::new(2), ..APPROVER };
    set_policy(&mut network, policy.clone());
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    let request_ids = nonces.map(|nonce| network.start_signing(nonce, TREE_KEY));
    set_policy(&mut network, policy);
    assert_eq!(network.approval_requests.len(), 2);
    answer_approval(&mut network, 0, Approval::Approved);
    answer_approval(&mut network, 1, Approval::Denied);
    assert_eq!(request_ids.map(|id| network.get_reply(id)), [Some(Reply::Signed), Some(REFUSED)]);
}

#[test]
fn no_nonce_is_reserved_for_a_tree_that_the_policy_forbids() {
    let mut network = Network::start();
    for policy in
        [Policy { is_frozen: true, ..APPROVER }, Policy { trees: Some(Vec::new()), ..APPROVER }]
    {
        set_policy(&mut network, policy);
        network.signer.set_cordoned(network.now, false);
        assert_eq!(network.request_nonce(true), REFUSED);
        set_policy(&mut network, APPROVER);
        assert!(matches!(network.request_nonce(true), Reply::Nonce(_)));
    }
}

#[test]
fn new_approver_decides_the_waiting_requests() {
    let (mut network, [request_id]) = start_with_pending_approvals();
    network.signer.invalidate_approvals();
    set_policy(&mut network, APPROVER);
    answer_approval(&mut network, 0, Approval::Approved);
    answer_approval(&mut network, 1, Approval::Denied);
    assert_eq!(network.get_reply(request_id), Some(REFUSED));
}

/// Each network is a clone of the same memory, with the same clock.
#[test]
fn replayed_approval_applies_only_to_an_equal_request_in_the_same_incarnation() {
    let start_request = |channel, witness_index| {
        let mut network = Network::start_without_witnesses();
        network.connect_witness(witness_index);
        set_policy(&mut network, APPROVER);
        let nonce = network.commit_nonce(false);
        let request = network.create_sign_request(nonce, KeySelector { channel, ..TREE_KEY });
        (network, request)
    };
    let mut copies = [(None, 0), (None, 0), (Some(1), 0), (None, 1), (None, 0), (None, 0)]
        .map(|(channel, index)| start_request(channel, index));
    copies[4].1.context.message = "another message".into();
    copies[5].1.context.policy_data = "other data".into();
    let (now, mut approved_id) = (copies[5].0.now, None);
    let is_answered = copies.map(|(mut network, request)| {
        network.now = now;
        let request_id = network.send_sign_request(request);
        let id = *approved_id.get_or_insert(network.approval_requests[0].id);
        network.signer.handle_approval(network.now, id, Approval::Approved);
        network.run_until_idle();
        network.get_reply(request_id).is_some()
    });
    assert_eq!(is_answered, [true, true, false, false, false, false]);
}

#[test]
fn repeat_asks_the_approver_a_bounded_number_of_times_and_the_first_decision_counts() {
    use Approval::{Approved, Denied, Unavailable};

    for (approvals, expected) in [
        ([Unavailable, Approved, Denied], Reply::Signed),
        ([Denied, Approved, Approved], REFUSED),
        ([Unavailable; 3], UNAVAILABLE),
    ] {
        let (mut network, [request_id]) = start_with_pending_approvals();
        network.send_records(&vec![ParentRecord::Repeat { request_id }; 10]);
        assert_eq!(network.approval_requests.len(), MAX_APPROVER_CALLS.into());
        for (index, approval) in approvals.into_iter().enumerate() {
            answer_approval(&mut network, index, approval);
        }
        assert_eq!(network.get_reply(request_id), Some(expected));
    }
}

#[test]
fn repeats_of_every_request_add_a_quarter_to_the_approvers_load() {
    let mut network = Network::start();
    set_policy(&mut network, APPROVER);
    let call_counts = [(); 2].map(|()| {
        for _ in 0..200 {
            let nonce = network.commit_nonce(false);
            let request_id = network.start_signing(nonce, TREE_KEY);
            network.send_records(&vec![ParentRecord::Repeat { request_id }; 2]);
            let index = network.approval_requests.len() - 1;
            answer_approval(&mut network, index, Approval::Approved);
        }
        network.approval_requests.drain(..).count()
    });
    assert_eq!(call_counts[1], 250);
}
