use std::time::Duration;

use nestsig_node::signer::{
    MAX_FAILOVER_TIMEOUT, MIN_FAILOVER_TIMEOUT, MIN_STALL_TIMEOUT, WitnessAddress,
};
use nestsig_node::witness::{MAX_INCARNATIONS_PER_SIGNER, Witness, WitnessReply, WitnessRequest};
use nestsig_wire::machine::{Action, Event, LinkId, StateMachine};
use nestsig_wire::report::Reason;
use nestsig_wire::{ChildRecord, NonceState, NoticeKind, ParentRecord, decode_frame, encode_frame};

use crate::network::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Returns a signer that awaits an acknowledgement, the request's ID and an unused nonce.
fn start_with_paused_witness(is_reserved: bool) -> (Network, u64, Nonce) {
    let mut network = Network::start();
    let (used, unused) = (network.commit_nonce(false), network.commit_nonce(is_reserved));
    network.witnesses[0].is_paused = true;
    let request_id = network.start_signing(used, TREE_KEY);
    (network, request_id, unused)
}

#[test]
fn signer_issues_no_nonce_without_a_witness() {
    let mut network = Network::start_without_witnesses();
    let header = network.create_header();
    network.send_records(&[ParentRecord::Commit { header, is_reserved: false }]);
    network.advance_clock(REQUEST_TIMEOUT);
    assert_eq!(network.get_reply(header.request_id), Some(UNAVAILABLE));
    assert!(!network.signer.is_ready());
}

#[test]
fn paused_witness_is_replaced_and_only_pooled_nonces_are_erased() {
    for (is_reserved, expected) in [(false, NONCE_LOST), (true, Reply::Signed)] {
        let (mut network, request_id, unused) = start_with_paused_witness(is_reserved);
        network.advance_clock(MIN_FAILOVER_TIMEOUT - MILLISECOND);
        assert_eq!(network.get_reply(request_id), None);
        network.advance_clock(MILLISECOND);
        assert!(
            network
                .iter_records()
                .any(|record| matches!(record, ChildRecord::Notice { kind: NoticeKind::Lost, .. }))
        );
        assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);

        // Only the old witness can release a reserved nonce, and it no longer releases a pooled one.
        let later_id = network.start_signing(unused, create_counterparty_selector());
        assert_eq!(network.get_reply(later_id).is_none(), is_reserved);
        network.witnesses[0].is_paused = false;
        assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
        assert_eq!(
            [request_id, later_id].map(|id| network.get_reply(id)),
            [Some(NONCE_LOST), Some(expected)]
        );
    }
}

#[test]
fn pooled_nonce_in_a_job_does_not_sign_after_a_failover() {
    let (mut network, _, unused) = start_with_paused_witness(false);
    network.holds_jobs = true;
    let request_id = network.start_signing(unused, TREE_KEY);
    network.advance_clock(MIN_FAILOVER_TIMEOUT);
    network.witnesses[0].is_paused = false;
    network.holds_jobs = false;
    network.run_held_jobs();
    assert_eq!(network.get_reply(request_id), Some(NONCE_LOST));
}

#[test]
fn stalled_witness_withdraws_pooled_nonces_and_suspends_refills() {
    let (mut network, request_id, reserved) = start_with_paused_witness(true);
    network.witnesses[1].is_paused = true;
    let count_notices = |network: &Network| {
        network.iter_records().filter(|record| matches!(record, ChildRecord::Notice { .. })).count()
    };
    let initial_count = count_notices(&network);
    network.advance_clock(MIN_STALL_TIMEOUT - MILLISECOND);
    assert_eq!(count_notices(&network), initial_count);
    network.advance_clock(MILLISECOND);
    assert_eq!(count_notices(&network), initial_count + 1);
    network.send_records(&[ParentRecord::Refill { count: 3, is_urgent: true }]);
    assert_eq!(network.count_pooled_nonces(), 0);

    network.witnesses[0].is_paused = false;
    network.run_until_idle();
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
    assert_eq!(network.count_pooled_nonces(), 3);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
}

#[test]
fn late_acknowledgement_keeps_the_nonces_and_raises_the_failover_timeout() {
    let (mut network, request_id, unused) = start_with_paused_witness(false);
    network.witnesses[1].is_paused = true;
    network.advance_clock(REQUEST_TIMEOUT - MILLISECOND);
    network.witnesses.iter_mut().for_each(|witness| witness.is_paused = false);
    network.run_until_idle();
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));

    network.witnesses[0].is_paused = true;
    let request_id = network.start_signing(unused, TREE_KEY);
    network.advance_clock(MAX_FAILOVER_TIMEOUT - MILLISECOND);
    network.witnesses[0].is_paused = false;
    network.run_until_idle();
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
}

#[test]
fn reserved_request_that_outlasts_its_deadline_at_a_paused_witness_fails_and_its_repeat_signs() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(true);
    network.witnesses[0].is_paused = true;
    let request = network.create_sign_request(nonce, create_counterparty_selector());
    let request_id = network.send_repeat(&request);
    network.advance_clock(2 * REQUEST_TIMEOUT);
    assert_eq!(network.get_reply(request_id), Some(UNAVAILABLE));
    assert!(network.signer.is_idle());
    network.witnesses[0].is_paused = false;
    let request_id = network.send_repeat(&request);
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
}

#[test]
fn long_pause_of_the_only_witness_drops_requests_and_keeps_reserved_nonces() {
    let (mut network, request_id, reserved) = start_with_paused_witness(true);
    network.disconnect_witness(1);
    network.advance_clock(REQUEST_TIMEOUT);
    assert_eq!((network.get_reply(request_id), network.signer.is_idle()), (None, true));
    network.advance_clock(Duration::from_hours(1));
    assert_eq!(network.query_nonce(reserved), Reply::State(NonceState::Unknown));
    let is_reserved_nonce = |record: &ChildRecord| match record {
        ChildRecord::Nonce { request_id, nonce_id, .. } if *nonce_id == reserved.id => {
            Some(*request_id)
        }
        _ => None,
    };
    let commit_id = network.iter_records().find_map(is_reserved_nonce).unwrap();
    let (header, reservation_id) = (network.create_header(), u128::from(commit_id).to_be_bytes());
    network.send_records(&[ParentRecord::Fetch(nestsig_wire::FetchRequest {
        header,
        reservation_id,
        awaits_holders: true,
        accepts_cached: false,
        label: None,
    })]);
    assert_eq!(
        network.get_reply(header.request_id),
        Some(Reply::Failed(Some(Reason::Unavailable)))
    );
    let header = network.create_header();
    network.send_records(&[ParentRecord::Fetch(nestsig_wire::FetchRequest {
        header,
        reservation_id,
        awaits_holders: false,
        accepts_cached: false,
        label: None,
    })]);
    assert_eq!(network.get_reply(header.request_id), Some(Reply::State(NonceState::Silent)));
    network.witnesses[0].is_paused = false;
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
}

#[test]
fn removing_a_witness_loses_only_its_own_reservations() {
    let mut network = Network::start();
    let first = network.commit_nonce(true);
    network.disconnect_witness(0);
    let second = network.commit_nonce(true);
    let remaining = WitnessAddress { name: "w1".into(), address: "w1".into(), pin: [0; 32] };
    network.signer.set_witnesses(vec![remaining]);
    network.run_until_idle();
    let expected = [NonceState::Lost, NonceState::Live].map(Reply::State);
    assert_eq!([first, second].map(|nonce| network.query_nonce(nonce)), expected);
    assert_eq!(read_metric(&network.signer, "signer_lost_reservations_total", ""), 1.0);
}

#[test]
fn killed_witness_is_replaced_at_once() {
    let (mut network, request_id, _) = start_with_paused_witness(false);
    network.disconnect_witness(0);
    assert_eq!(network.get_reply(request_id), Some(NONCE_LOST));
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn reconnection_keeps_reserved_nonces_whether_the_extension_or_its_reply_was_lost() {
    for is_extension_lost in [true, false] {
        let (mut network, request_id, reserved) = start_with_paused_witness(true);
        (network.witnesses[0].is_paused, network.witnesses[0].drops_replies) =
            (is_extension_lost, true);
        network.run_until_idle();
        network.disconnect_witness(1);
        network.disconnect_witness(0);
        assert_eq!(network.query_nonce(reserved), Reply::State(NonceState::Unknown));
        assert_eq!(network.get_reply(request_id), None);

        (network.witnesses[0].is_paused, network.witnesses[0].drops_replies) = (false, false);
        network.connect_witness(0);
        assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
        assert_eq!(
            network.sign_with_nonce(reserved, create_counterparty_selector()),
            Reply::Signed
        );
    }
}

#[test]
fn restarted_witness_ends_the_incarnation() {
    let mut network = Network::start();
    let reserved = network.commit_nonce(true);
    network.disconnect_witness(0);
    network.witnesses[0].machine = Witness::new([5; 32]);
    network.connect_witness(0);
    assert_eq!(network.query_nonce(reserved), Reply::State(NonceState::Lost));
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
}

#[test]
fn witness_evicts_an_idle_incarnation_only_if_its_link_is_closed() {
    for (is_connected, expected) in [(true, Reply::Signed), (false, NONCE_LOST)] {
        let mut network = Network::start();
        let reserved = network.commit_nonce(true);
        if !is_connected {
            network.disconnect_witness(0);
        }
        let (witness, link, now) =
            (&mut network.witnesses[0].machine, LinkId(1000), network.now + MILLISECOND);
        let frame = encode_frame([WitnessRequest::Register; 2 * MAX_INCARNATIONS_PER_SIGNER]);
        witness.handle_event(now, Event::InboundOpened { link, peer_name: "leaf".into() });
        witness.handle_event(now, Event::InboundFrame { link, frame });
        witness.advance(now, &mut Vec::new());
        if !is_connected {
            network.connect_witness(0);
        }
        assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), expected);
    }
}

#[test]
fn extension_from_an_earlier_link_causes_no_conflict() {
    let (mut witness, now) = (Witness::new([1; 32]), std::time::Instant::now());
    let mut send_request = |link_index, request: WitnessRequest| {
        let (link, mut actions) = (LinkId(link_index), Vec::new());
        witness.handle_event(now, Event::InboundOpened { link, peer_name: "leaf".into() });
        witness.handle_event(now, Event::InboundFrame { link, frame: encode_frame([request]) });
        witness.advance(now, &mut actions);
        match &actions[..] {
            [Action::SendInbound { frame, .. }] => decode_frame(frame.clone()).flatten().next(),
            _ => panic!("expected one reply"),
        }
    };
    let Some(WitnessReply::Registered { token }) = send_request(1, WitnessRequest::Register) else {
        panic!("expected a token")
    };
    let Some(WitnessReply::Resumed { head, .. }) =
        send_request(2, WitnessRequest::Resume { token })
    else {
        panic!("expected a head")
    };
    let [delayed, duplicate, different] = [(1, 7), (2, 7), (2, 8)].map(|(link_index, byte)| {
        send_request(
            link_index,
            WitnessRequest::Extend { token, previous_head: head, batch_digest: [byte; 32] },
        )
    });
    assert!(matches!(delayed, Some(WitnessReply::Extended { .. })), "{delayed:?}");
    assert_eq!([duplicate, different], [delayed, Some(WitnessReply::Conflict { token })]);
}

#[test]
fn failover_of_a_draining_signer_changes_its_epoch() {
    let (mut network, ..) = start_with_paused_witness(false);
    network.signer.begin_shutdown(network.now);
    network.send_records(&[ParentRecord::Refill { count: 1, is_urgent: true }]);
    network.advance_clock(MIN_FAILOVER_TIMEOUT);
    let epochs = Vec::from_iter(network.iter_records().filter_map(|record| match record {
        ChildRecord::Notice { epoch, kind: NoticeKind::Draining } => Some(epoch),
        _ => None,
    }));
    assert!(matches!(epochs[..], [first, second] if first != second), "{epochs:?}");
}
