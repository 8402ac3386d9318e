use nestsig_musig::{KeySelector, SecretKey, Taproot};
use nestsig_node::enrollment::{Enrollment, Enrollments};
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_wire::outbox::MAX_DEFERRAL;
use nestsig_wire::report::Reason;
use nestsig_wire::{ParentRecord, SignRequest};

use crate::network::*;

#[test]
fn signs_for_every_kind_of_key() {
    let mut network = Network::start();
    let channel = KeySelector { channel: Some(5), ..TREE_KEY };
    let script_tree = KeySelector { taproot: Some(Taproot::MerkleRoot([4; 32])), ..channel };
    for selector in [TREE_KEY, channel, script_tree, create_counterparty_selector()] {
        assert_eq!(network.sign_with_fresh_nonce(selector), Reply::Signed);
    }
}

#[test]
fn nonce_signs_once_whichever_field_changes() {
    let changes: [fn(&mut SignRequest); 6] = [
        |_| {},
        |request| request.context.message = "another message".into(),
        |request| request.context.selector.channel = Some(1),
        |request| request.context.selector.taproot = Some(Taproot::Bip86),
        |request| request.context.selector = create_counterparty_selector(),
        |request| request.context.policy_data = "other data".into(),
    ];
    let mut network = Network::start();
    for change_request in changes {
        let nonce = network.commit_nonce(false);
        let first = network.create_sign_request(nonce, TREE_KEY);
        let mut second = SignRequest { header: network.create_header(), ..first.clone() };
        change_request(&mut second);
        let request_ids = [first.header.request_id, second.header.request_id];
        network.send_records(&[first, second].map(ParentRecord::Sign));
        assert_eq!(
            request_ids.map(|id| network.get_reply(id).unwrap()),
            [Reply::Signed, NONCE_LOST]
        );
    }
}

#[test]
fn invalid_context_consumes_its_nonce_and_does_not_affect_its_batch() {
    let mut network = Network::start();
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    let [valid, mut invalid] = nonces.map(|nonce| network.create_sign_request(nonce, TREE_KEY));
    invalid.context.nonce_path = valid.context.nonce_path.clone();
    let request_ids = [invalid.header.request_id, valid.header.request_id];
    network.send_records(&[invalid, valid].map(ParentRecord::Sign));
    let expected = [Reply::Failed(Some(Reason::InvalidContext)), Reply::Signed];
    assert_eq!(request_ids.map(|id| network.get_reply(id).unwrap()), expected);
    assert_eq!(network.sign_with_nonce(nonces[1], TREE_KEY), NONCE_LOST);
}

#[test]
fn unknown_tree_consumes_the_nonce_and_gets_only_dummy_slots() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    let mut request = network.create_sign_request(nonce, TREE_KEY);
    request.header.tree_key = [2; 33];
    let request_id = network.send_sign_request(request);
    assert_eq!(network.get_reply(request_id), Some(Reply::Failed(None)));
    assert_eq!(network.sign_with_nonce(nonce, TREE_KEY), NONCE_LOST);
}

#[test]
fn counterparty_mode_needs_enrollment_and_reserved_nonce_needs_counterparty() {
    let mut network = Network::start();
    let nonces = [(); 3].map(|()| network.commit_nonce(true));
    assert_eq!(network.sign_with_nonce(nonces[0], create_counterparty_selector()), Reply::Signed);
    assert_eq!(network.sign_with_nonce(nonces[1], TREE_KEY), REFUSED);
    network.tree = network.other_tree.clone();
    assert_eq!(network.sign_with_nonce(nonces[2], create_counterparty_selector()), REFUSED);
    assert_eq!(network.sign_with_fresh_nonce(create_counterparty_selector()), REFUSED);
    assert_eq!(network.request_nonce(true), REFUSED);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn batch_costs_one_frame_per_link_and_precedes_nonce_generation() {
    let mut network = Network::start();
    let nonces = [(); 40].map(|()| network.commit_nonce(false));
    let mut records = vec![ParentRecord::Refill { count: 40, is_urgent: false }];
    records.extend(
        nonces.map(|nonce| ParentRecord::Sign(network.create_sign_request(nonce, TREE_KEY))),
    );
    network.frames.clear();
    network.witnesses[0].frame_count = 0;

    network.holds_jobs = true;
    network.send_records(&records);
    assert_eq!(network.held_jobs.len(), 1);
    network.holds_jobs = false;
    network.run_held_jobs();
    assert_eq!((network.frames.len(), network.witnesses[0].frame_count), (1, 1));
    assert_eq!((network.iter_records().count(), network.count_pooled_nonces()), (40, 0));

    network.advance_clock(MAX_DEFERRAL);
    assert_eq!((network.frames.len(), network.count_pooled_nonces()), (2, 40));
}

#[test]
fn slow_job_does_not_delay_a_later_request() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.holds_jobs = true;
    let slow_id = network.start_signing(nonce, TREE_KEY);
    network.holds_jobs = false;
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    assert_eq!(network.get_reply(slow_id), None);
    network.run_held_jobs();
    assert_eq!(network.get_reply(slow_id), Some(Reply::Signed));
}

#[test]
fn enrollments_allow_one_path_per_tree_key() {
    let own_key = SecretKey::from_bytes(&[1; 32]).unwrap().public_key();
    let first = SyntheticTree::new("first", own_key, 1).unwrap().create_enrollment(false);
    let alias = Enrollment { tree_name: "second".into(), ..first.clone() };
    assert!(Enrollments::new(vec![first.clone(), alias.clone()]).is_ok());

    let top = first.key_path.top();
    let sibling_key = *top.child_keys().iter().find(|key| **key != own_key).unwrap();
    let key_path = nestsig_musig::KeyPath::from_groups(&[top], sibling_key).unwrap();
    let error = Enrollments::new(vec![first, Enrollment { key_path, ..alias }]).unwrap_err();
    let expected =
        "enrollments `first` and `second` have the same tree key, but a different key path";
    assert_eq!(error.to_string(), expected);
}
