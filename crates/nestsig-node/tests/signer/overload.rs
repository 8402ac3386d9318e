//! What a signer sends, omits and keeps when it is late or its parent sends too much.

use std::time::Instant;

use nestsig_node::parents::{MAX_LOSS_REPORT_RATE, MAX_QUEUED_REPORTS, MAX_REPEATS_PER_REPLY};
use nestsig_node::witness::{MAX_REQUESTS_PER_FRAME, Witness, WitnessRequest};
use nestsig_wire::machine::{Action, Event, StateMachine};
use nestsig_wire::progress::encode_progress_query;
use nestsig_wire::report::is_blank_report;
use nestsig_wire::{ChildRecord, NonceState, ParentRecord, RequestHeader, encode_frame};

use crate::network::*;

fn is_reported_as_sent(network: &mut Network, request_id: u64) -> bool {
    network.send_query(encode_progress_query(request_id)) == Reply::State(NonceState::Live)
}

/// Returns the numbers of sealed and of blank reports.
fn count_reports(network: &Network) -> [usize; 2] {
    [false, true].map(|is_blank| {
        let is_match = |record: &&ChildRecord| {
            matches!(record, ChildRecord::Failure { failure, .. } if is_blank_report(&failure.report) == is_blank)
        };
        network.iter_records().filter(is_match).count()
    })
}

#[test]
fn progress_query_is_live_only_after_the_reply_was_sent() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.holds_jobs = true;
    let commit = network.create_header();
    network.send_records(&[ParentRecord::Commit { header: commit, is_reserved: false }]);
    let [signed_id, failed_id] = [(); 2].map(|()| network.start_signing(nonce, TREE_KEY));
    let request_ids = [commit.request_id, signed_id, failed_id, 0, 1000];
    assert_eq!(request_ids.map(|id| is_reported_as_sent(&mut network, id)), [false; 5]);
    network.run_held_jobs();
    let expected = [true, true, true, false, false];
    assert_eq!(request_ids.map(|id| is_reported_as_sent(&mut network, id)), expected);
}

#[test]
fn request_that_expires_behind_other_jobs_is_dropped_and_not_reported_as_sent() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    network.holds_jobs = true;
    let request_ids = [(); 2].map(|()| network.start_signing(nonce, TREE_KEY));
    network.advance_clock(2 * REQUEST_TIMEOUT);
    network.run_held_jobs();
    assert_eq!(request_ids.map(|id| network.get_reply(id)), [None, None]);
    assert_eq!(request_ids.map(|id| is_reported_as_sent(&mut network, id)), [false; 2]);
    assert_eq!(read_metric(&network.signer, "requests_dropped_total", ""), 2.0);
    assert_eq!(read_metric(&network.signer, "issued_nonces", "pooled"), 0.0);
    assert!(network.signer.is_idle());
}

#[test]
fn lost_nonces_beyond_the_report_rate_get_blank_reports_unless_they_may_be_reserved() {
    let sealed_count = MAX_LOSS_REPORT_RATE.get() as usize;
    for (selector, expected) in
        [(TREE_KEY, [sealed_count, 50]), (create_counterparty_selector(), [sealed_count + 50, 0])]
    {
        let mut network = Network::start();
        let nonce = network.commit_nonce(false);
        network.send_records(&[ParentRecord::Release { nonce_id: nonce.id }]);
        for _ in 0..sealed_count + 50 {
            assert_eq!(network.sign_with_nonce(nonce, selector), NONCE_LOST);
        }
        assert_eq!(count_reports(&network), expected);
    }
}

#[test]
fn every_refused_reservation_is_answered_and_sealed_unless_it_was_cancelled() {
    let mut network = Network::start();
    let create_commits = |network: &mut Network| {
        Vec::from_iter((0..300).map(|_| {
            let header = network.create_header();
            let attempt_id = u128::from(header.request_id).to_le_bytes();
            let header = RequestHeader { attempt_id, ..header };
            (
                ParentRecord::Commit { header, is_reserved: true },
                ParentRecord::Cancel { attempt_id },
            )
        }))
    };
    for _ in 0..2 {
        let (commits, _): (Vec<_>, Vec<_>) = create_commits(&mut network).into_iter().unzip();
        network.send_records(&commits);
    }
    let sealed_count = 600 - read_metric(&network.signer, "issued_nonces", "reserved") as usize;
    assert_eq!(count_reports(&network), [sealed_count, 0]);
    let (commits, cancellations): (Vec<_>, Vec<_>) =
        create_commits(&mut network).into_iter().unzip();
    network.send_records(&[commits, cancellations].concat());
    assert_eq!(count_reports(&network), [sealed_count, 300]);
}

#[test]
fn report_queue_is_bounded() {
    let mut network = Network::start();
    network.holds_jobs = true;
    let commits = (0..2 * MAX_QUEUED_REPORTS).map(|_| {
        let header = RequestHeader { tree_key: [2; 33], ..network.create_header() };
        ParentRecord::Commit { header, is_reserved: false }
    });
    let commits: Vec<_> = commits.collect();
    network.send_records(&commits);
    assert_eq!(read_metric(&network.signer, "parent_requests", ""), MAX_QUEUED_REPORTS as f64);
    network.advance_clock(2 * REQUEST_TIMEOUT);
    network.holds_jobs = false;
    network.run_held_jobs();
    assert_eq!((count_reports(&network), network.signer.is_idle()), ([0, 0], true));
}

#[test]
fn small_records_cause_a_bounded_number_of_replies() {
    let mut network = Network::start();
    let nonce = network.commit_nonce(false);
    let request_id = network.start_signing(nonce, TREE_KEY);
    network.send_records(&vec![ParentRecord::Repeat { request_id }; 100]);
    assert_eq!(network.get_replies(request_id).len(), 1 + usize::from(MAX_REPEATS_PER_REPLY));

    let frame =
        encode_frame([ParentRecord::Hello { parent_keys: vec![network.tree.parent_key()] }]);
    network.deliver_event(Event::InboundFrame { link: LINK, frame });
    assert!(network.close_reasons[&LINK].contains("expected only one hello"));
}

#[test]
fn witness_closes_a_link_whose_frame_has_too_many_requests() {
    let (mut witness, now, mut actions) = (Witness::new([1; 32]), Instant::now(), Vec::new());
    let frame =
        encode_frame(vec![WitnessRequest::Resume { token: [0; 32] }; MAX_REQUESTS_PER_FRAME + 1]);
    witness.handle_event(now, Event::InboundOpened { link: LINK, peer_name: "leaf".into() });
    witness.handle_event(now, Event::InboundFrame { link: LINK, frame });
    witness.advance(now, &mut actions);
    assert!(
        matches!(&actions[..], [Action::CloseInbound { reason, .. }] if reason.contains("at most 65536"))
    );
}
