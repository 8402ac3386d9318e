use nestsig_musig::PublicKey;
use nestsig_wire::machine::{Event, LinkId};
use nestsig_wire::{
    ANNOUNCEMENT_REQUEST_KEY, Announcement, Capabilities, ChildRecord, ParentRecord,
};

use crate::network::*;

/// Opens and selects a link whose hello asks for an announcement.
fn request_announcement(network: &mut Network, link: u64, parent_name: &str) -> Announcement {
    network.link = LinkId(link);
    network
        .deliver_event(Event::InboundOpened { link: LinkId(link), peer_name: parent_name.into() });
    let parent_keys = vec![network.tree.parent_key(), ANNOUNCEMENT_REQUEST_KEY];
    network.send_records(&[ParentRecord::Hello { parent_keys }]);
    let records: Vec<_> = network.iter_records().collect();
    let [ChildRecord::Announcement(announcement), ChildRecord::Hello { .. }] = &records[..] else {
        panic!("expected an announcement first and a hello last, got {records:?}");
    };
    *announcement
}

#[test]
fn only_a_parent_that_asks_gets_an_announcement() {
    assert!(PublicKey::from_bytes(&ANNOUNCEMENT_REQUEST_KEY).is_ok());
    let mut network = Network::start();
    let announcement = request_announcement(&mut network, 2, "parent");
    assert_eq!(announcement.capabilities, Capabilities::SUPPORTED);
    network.open_link(LinkId(3), "parent");
    assert!(matches!(Vec::from_iter(network.iter_records())[..], [ChildRecord::Hello { .. }]));
}

#[test]
fn replica_id_outlasts_links_and_epochs() {
    let mut network = Network::start_without_witnesses();
    let before = request_announcement(&mut network, 2, "parent");
    network.connect_witness(0);
    assert_eq!(request_announcement(&mut network, 3, "parent"), before);
}

#[test]
fn repeat_resends_the_same_bytes_on_its_own_link_until_the_deadline() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    let request_id = network.start_signing(nonce, TREE_KEY);
    let released = network.frames.last().unwrap().clone();
    network.open_link(LinkId(2), "parent");
    network.frames.clear();

    network.send_records(&[ParentRecord::Repeat { request_id }]);
    network.link = LINK;
    network.send_records(&[request_id, 99].map(|request_id| ParentRecord::Repeat { request_id }));
    network.advance_clock(REQUEST_TIMEOUT);
    network.send_records(&[ParentRecord::Repeat { request_id }]);
    assert_eq!(network.frames, [released]);
}

#[test]
fn repeat_after_a_freeze_returns_only_what_its_link_has_already_carried() {
    let mut network = Network::start();
    let nonces = [(); 2].map(|()| network.commit_nonce(false));
    let sent_id = network.start_signing(nonces[0], TREE_KEY);
    network.witnesses[0].is_paused = true;
    let waiting_id = network.start_signing(nonces[1], TREE_KEY);
    let mut policy = network.signer.policy().clone();
    policy.is_frozen = true;
    network.signer.set_policy(network.now, policy);
    network.witnesses[0].is_paused = false;
    network.run_until_idle();
    assert_eq!(network.get_replies(sent_id), [Reply::Signed]);

    let repeats = [sent_id, waiting_id].map(|request_id| ParentRecord::Repeat { request_id });
    network.send_records(&repeats);
    assert_eq!(network.get_replies(sent_id), [Reply::Signed, Reply::Signed]);
    assert_eq!(network.get_replies(waiting_id), [REFUSED]);
    network.open_link(LinkId(2), "parent");
    network.send_records(&repeats);
    assert_eq!(network.get_replies(sent_id), []);
}

#[test]
fn repeat_releases_nothing_before_the_witness_acknowledges() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.witnesses[0].is_paused = true;
    let request_id = network.start_signing(nonce, TREE_KEY);
    network.send_records(&[ParentRecord::Repeat { request_id }]);
    assert_eq!(network.get_replies(request_id), []);
    network.witnesses[0].is_paused = false;
    network.run_until_idle();
    assert_eq!(network.get_replies(request_id), [Reply::Signed]);
}

#[test]
fn repeat_of_a_commit_request_returns_the_same_nonce() {
    let mut network = Network::start();
    let header = network.create_header();
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    network.send_records(&[ParentRecord::Repeat { request_id: header.request_id }]);
    let replies = network.get_replies(header.request_id);
    assert!(matches!(replies[..], [Reply::Nonce(first), Reply::Nonce(second)] if first == second));
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 1.0);
}

#[test]
fn wrong_hint_is_counted_and_does_not_affect_the_signature() {
    let mut network = Network::start();
    let nonces = [(); 32].map(|()| network.commit_nonce(false));
    let mut requests = nonces.map(|nonce| network.create_sign_request(nonce, TREE_KEY));
    let hint = network.tree.tree_key();
    let hint = nestsig_musig::PublicKey::from_bytes(&hint).unwrap().to_uncompressed();
    requests.iter_mut().for_each(|request| request.context.final_nonce_hint = Some(hint));
    network.send_records(&requests.clone().map(ParentRecord::Sign));
    assert_eq!(network.get_reply(requests[0].header.request_id), Some(Reply::Signed));
    assert_eq!(read_metric(&network.signer, "wrong_hints_total", ""), 32.0);
}
