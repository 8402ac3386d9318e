use std::collections::BTreeSet;
use std::time::Duration;

use nestsig_node::enrollment::Enrollments;
use nestsig_node::parents::{EXPIRY_GRACE_PERIOD, MAX_LOSS_REPORT_RATE, POOLED_NONCE_LIFETIME};
use nestsig_wire::machine::{Event, LinkId, StateMachine};
use nestsig_wire::outbox::MAX_DEFERRAL;
use nestsig_wire::report::{Reason, is_blank_report};
use nestsig_wire::reservation_id::{ClientTag, create_reservation_attempt};
use nestsig_wire::{
    ChildRecord, FetchRequest, NonceState, NoticeKind, ParentRecord, RequestHeader, encode_frame,
};

use crate::network::*;

const QUOTA_EXCEEDED: Reply = Reply::Failed(Some(Reason::QuotaExceeded));

fn get_notices(network: &Network) -> Vec<NoticeKind> {
    let kinds = network.iter_records().filter_map(|record| match record {
        ChildRecord::Notice { kind, .. } => Some(*kind),
        _ => None,
    });
    kinds.collect()
}

#[test]
fn protocol_violation_closes_the_link_and_names_both_nodes() {
    let cases = [
        (encode_frame([ParentRecord::Hello { parent_keys: vec![[2; 33]] }]), "membership mismatch"),
        (encode_frame([ParentRecord::Refill { count: 1, is_urgent: true }]), "expected a hello"),
        (vec![200].into(), "unknown parent record type 200"),
    ];
    for (frame, expected) in cases {
        let (mut network, link) = (Network::start(), LinkId(2));
        network.deliver_event(Event::InboundOpened { link, peer_name: "desk".into() });
        network.deliver_event(Event::InboundFrame { link, frame });
        let reason = &network.close_reasons[&link];
        assert!(
            reason.starts_with(&format!("`leaf` refuses parent `desk`: {expected}")),
            "{reason}"
        );
        assert!(network.frames.is_empty());
    }
}

#[test]
fn parent_cannot_take_the_guarantee_of_another() {
    let mut network = Network::start();
    let unbounded_refill = [ParentRecord::Refill { count: u32::MAX, is_urgent: true }];
    network.send_records(&unbounded_refill);
    assert_eq!(network.count_pooled_nonces(), 120);
    assert_eq!(network.request_nonce(false), QUOTA_EXCEEDED);

    network.open_link(LinkId(2), "second-parent");
    network.send_records(&unbounded_refill);
    assert_eq!(network.count_pooled_nonces(), 8);
    network.deliver_event(Event::InboundClosed { link: LINK });
    assert_eq!(network.count_pooled_nonces(), 120);
}

#[test]
fn pool_of_one_parent_replica_leaves_nonces_to_another() {
    let mut network = Network::start();
    network.open_link(LinkId(2), "parent");
    let counts = [LINK, LinkId(2)].map(|link| {
        network.link = link;
        network.send_records(&[ParentRecord::Refill { count: u32::MAX, is_urgent: true }]);
        network.count_pooled_nonces()
    });
    assert_eq!(counts, [90, 23]);
}

#[test]
fn full_quota_is_retryable_only_for_a_pooled_nonce() {
    for is_reserved in [false, true] {
        let mut network = Network::start();
        assert!((0..200).any(|_| network.request_nonce(is_reserved) == QUOTA_EXCEEDED));
        let is_retryable = network.iter_records().find_map(|record| match record {
            ChildRecord::Failure { failure, .. } => Some(failure.is_retryable),
            _ => None,
        });
        assert_eq!(is_retryable, Some(!is_reserved));
    }
}

#[test]
fn full_reserved_quota_refuses_without_evicting() {
    let mut network = Network::start();
    let nonces = [(); 15].map(|()| network.commit_nonce(true));
    assert_eq!(network.request_nonce(true), QUOTA_EXCEEDED);
    network.advance_clock(Duration::from_hours(24));
    assert!(
        nonces.iter().all(|nonce| network.query_nonce(*nonce) == Reply::State(NonceState::Live))
    );
    network.send_records(&[ParentRecord::Release { nonce_id: nonces[0].id }]);
    assert_eq!(network.query_nonce(nonces[0]), Reply::State(NonceState::Lost));
    assert!(matches!(network.request_nonce(true), Reply::Nonce(_)));
}

#[test]
fn pooled_nonce_belongs_to_a_link_and_reserved_nonce_to_a_parent() {
    let mut network = Network::start();
    let (pooled, reserved) = (network.commit_nonce(false), network.commit_nonce(true));
    network.open_link(LinkId(2), "second-parent");
    assert_eq!(network.sign_with_nonce(pooled, TREE_KEY), NONCE_LOST);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), NONCE_LOST);

    network.deliver_event(Event::InboundClosed { link: LINK });
    network.open_link(LinkId(3), "parent");
    assert_eq!(network.sign_with_nonce(pooled, TREE_KEY), NONCE_LOST);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
}

#[test]
fn cancel_removes_only_the_reservation_of_its_attempt() {
    let mut network = Network::start();
    let (kept, header) = (network.commit_nonce(true), network.create_header());
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    let Some(Reply::Nonce(cancelled)) = network.get_reply(header.request_id) else {
        panic!("expected a nonce")
    };
    network.send_records(&[ParentRecord::Cancel { attempt_id: header.attempt_id }]);
    assert_eq!(network.query_nonce(cancelled), Reply::State(NonceState::Lost));
    assert_eq!(network.query_nonce(kept), Reply::State(NonceState::Live));
}

#[test]
fn pooled_nonces_expire_a_grace_period_after_the_notice() {
    let mut network = Network::start();
    let old_nonces = [(); 2].map(|()| network.commit_nonce(false));
    network.advance_clock(POOLED_NONCE_LIFETIME);
    assert_eq!(get_notices(&network), [NoticeKind::Stale]);
    let new_nonce = network.commit_nonce(false);
    network.advance_clock(EXPIRY_GRACE_PERIOD - Duration::from_secs(1));
    assert_eq!(network.sign_with_nonce(old_nonces[0], TREE_KEY), Reply::Signed);
    network.advance_clock(Duration::from_secs(1));
    assert_eq!(network.sign_with_nonce(old_nonces[1], TREE_KEY), NONCE_LOST);
    assert_eq!(network.sign_with_nonce(new_nonce, TREE_KEY), Reply::Signed);
}

#[test]
fn urgent_refill_flushes_deferred_nonces() {
    let mut network = Network::start();
    network.send_records(&[ParentRecord::Refill { count: 5, is_urgent: false }]);
    assert_eq!(network.count_pooled_nonces(), 0);
    network.send_records(&[ParentRecord::Refill { count: 0, is_urgent: true }]);
    assert_eq!(network.count_pooled_nonces(), 5);
}

#[test]
fn small_refills_in_quick_succession_share_one_job() {
    let mut network = Network::start();
    network.holds_jobs = true;
    for _ in 0..5 {
        network.send_records(&[ParentRecord::Refill { count: 2, is_urgent: false }]);
    }
    network.run_held_jobs();
    assert!(network.held_jobs.is_empty());
    network.advance_clock(MAX_DEFERRAL * 5);
    assert_eq!(network.held_jobs.len(), 1);
    network.run_held_jobs();
    network.advance_clock(MAX_DEFERRAL);
    assert_eq!(network.count_pooled_nonces(), 10);
}

#[test]
fn excess_requests_are_refused() {
    let mut network = Network::start_without_witnesses();
    let headers = [(); LIMITS.max_requests_per_link + 1].map(|()| network.create_header());
    let commits = headers.map(|header| ParentRecord::Commit { header, is_reserved: false });
    network.send_records(&commits);
    let replies: Vec<_> =
        headers.iter().filter_map(|header| network.get_reply(header.request_id)).collect();
    assert_eq!(replies, [QUOTA_EXCEEDED]);
    network.deliver_event(Event::InboundClosed { link: LINK });

    network.connect_witness(0);
    network.open_link(LinkId(2), "parent");
    network.send_records(&[ParentRecord::Refill { count: 500, is_urgent: true }]);
    assert_eq!(network.count_pooled_nonces(), 120, "the closed link must return its whole quota");
}

#[test]
fn draining_signer_signs_with_issued_nonces_and_issues_no_more() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.signer.begin_shutdown(network.now);
    network.send_records(&[ParentRecord::Refill { count: 5, is_urgent: true }]);
    assert_eq!(get_notices(&network), [NoticeKind::Draining]);
    assert_eq!((network.count_pooled_nonces(), network.request_nonce(false)), (0, NONCE_LOST));
    assert!(!network.signer.is_idle());
    assert_eq!(network.sign_with_nonce(nonce, TREE_KEY), Reply::Signed);
    assert!(network.signer.is_idle());
}

/// The two trees may serve different parents of the signer's own parent.
#[test]
fn tree_cannot_take_the_reserved_guarantee_of_another() {
    let mut network = Network::start();
    let enrollments = [&network.tree, &network.other_tree].map(|tree| tree.create_enrollment(true));
    network.signer.set_enrollments(Enrollments::new(enrollments.into()).unwrap(), 1);
    for expected_count in [15, 1] {
        assert_eq!(
            (0..16).filter(|_| network.request_nonce(true) != QUOTA_EXCEEDED).count(),
            expected_count
        );
        network.tree = network.other_tree.clone();
    }
}

#[test]
fn cordoned_signer_refuses_only_new_reservations() {
    let mut network = Network::start();
    let reserved = network.commit_nonce(true);
    network.signer.set_cordoned(network.now, true);
    assert_eq!(network.request_nonce(true), REFUSED);
    assert_eq!(network.sign_with_fresh_nonce(TREE_KEY), Reply::Signed);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
    network.signer.set_cordoned(network.now, false);
    assert!(matches!(network.request_nonce(true), Reply::Nonce(_)));
}

#[test]
fn cordoned_signer_answers_an_assessment_with_at_risk() {
    let mut network = Network::start();
    let reserved = network.commit_nonce(true);
    for (is_cordoned, expected) in [(true, NonceState::AtRisk), (false, NonceState::Live)] {
        network.signer.set_cordoned(network.now, is_cordoned);
        let RequestHeader { request_id, timeout, .. } = network.create_header();
        network.send_records(&[ParentRecord::Assess {
            request_id,
            timeout,
            nonce_id: reserved.id,
        }]);
        assert_eq!(network.get_reply(request_id), Some(Reply::State(expected)));
        assert_eq!(network.query_nonce(reserved), Reply::State(NonceState::Live));
    }
}

#[test]
fn cordoned_signer_counts_a_kept_reply_until_its_cancellation() {
    let mut network = Network::start();
    let attempt_id = create_reservation_attempt(ClientTag::new(1), &[1; 32], 1);
    let header = RequestHeader { attempt_id, ..network.create_header() };
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    let Some(Reply::Nonce(reserved)) = network.get_reply(header.request_id) else {
        panic!("no nonce")
    };
    network.signer.set_cordoned(network.now, true);
    assert_eq!(network.sign_with_nonce(reserved, create_counterparty_selector()), Reply::Signed);
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 1.0);
    let attempt_id = nestsig_wire::reservation_id::get_attempt_family(&attempt_id);
    network.send_records(&[ParentRecord::Cancel { attempt_id }]);
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 0.0);
}

#[test]
fn client_cannot_take_the_whole_reserved_quota() {
    let mut network = Network::start();
    network.signer.set_enrollments(network.enrollments.clone(), 1);
    for (client, expected_total) in [(1, 15.0), (2, 16.0)] {
        for index in 0..16 {
            let attempt_id = create_reservation_attempt(ClientTag::new(client), &[index; 32], 1);
            let header = RequestHeader { attempt_id, ..network.create_header() };
            network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
        }
        assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), expected_total);
    }
}

/// That is all that a process notices when it resumes from a memory snapshot.
#[test]
fn epoch_changes_once_every_earlier_link_has_closed() {
    let mut network = Network::start();
    let get_epoch = |network: &Network| {
        let epochs = network.iter_records().filter_map(|record| match record {
            ChildRecord::Hello { epoch, .. } | ChildRecord::Notice { epoch, .. } => Some(*epoch),
            _ => None,
        });
        epochs.last().unwrap()
    };
    network.open_link(LinkId(2), "parent");
    network.open_link(LinkId(3), "parent");
    let epoch = get_epoch(&network);
    network.deliver_event(Event::InboundClosed { link: LINK });
    network.deliver_event(Event::InboundClosed { link: LinkId(2) });
    assert_eq!(get_epoch(&network), epoch);

    network.advance_clock(Duration::from_secs(60));
    network.open_link(LinkId(4), "parent");
    network.deliver_event(Event::InboundClosed { link: LinkId(3) });
    assert_ne!(get_epoch(&network), epoch);
}

/// Sends `record`, and returns whether its failure is retryable and whether it is blank.
fn get_failure_flags(network: &mut Network, record: ParentRecord) -> Option<(bool, bool)> {
    network.send_records(&[record]);
    match network.iter_records().last()? {
        ChildRecord::Failure { failure, .. } => {
            Some((failure.is_retryable, is_blank_report(&failure.report)))
        }
        _ => None,
    }
}

#[test]
fn signer_can_fail_commits_in_every_way_that_a_group_does() {
    let mut network = Network::start();
    let header = RequestHeader { tree_key: [2; 33], ..network.create_header() };
    for record in [false, true].map(|is_reserved| ParentRecord::Commit { header, is_reserved }) {
        assert_eq!(get_failure_flags(&mut network, record), Some((false, false)));
    }

    network.signer.begin_shutdown(network.now);
    let flags = Vec::from_iter((0..=MAX_LOSS_REPORT_RATE.get()).map(|_| {
        let header = network.create_header();
        get_failure_flags(&mut network, ParentRecord::Commit { header, is_reserved: false })
    }));
    assert_eq!([flags[0], flags[flags.len() - 1]], [Some((true, false)), Some((true, true))]);
}

#[test]
fn signer_can_fail_a_fetch_for_good_as_a_group_does() {
    let mut network = Network::start();
    let header = RequestHeader { tree_key: [2; 33], ..network.create_header() };
    let fetch = FetchRequest {
        header,
        reservation_id: [1; 16],
        awaits_holders: true,
        accepts_cached: false,
        label: None,
    };
    assert_eq!(get_failure_flags(&mut network, ParentRecord::Fetch(fetch)), Some((false, false)));
}

#[test]
fn losses_under_one_attempt_id_get_several_reports_as_at_a_group() {
    let mut network = Network::start();
    for byte in 1..=200 {
        let header = RequestHeader { attempt_id: [1; 16], ..network.create_header() };
        network.send_records(&[ParentRecord::Fetch(FetchRequest {
            header,
            reservation_id: [byte; 16],
            awaits_holders: true,
            accepts_cached: false,
            label: None,
        })]);
    }
    let reports = BTreeSet::from_iter(network.iter_records().filter_map(|record| match record {
        ChildRecord::Loss { report, .. } => Some(report),
        _ => None,
    }));
    assert!((2..10).contains(&reports.len()), "{} distinct reports", reports.len());
}
