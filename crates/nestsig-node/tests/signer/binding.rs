//! A signing request binds its reserved nonce, and no refusal or timeout loses it.

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use nestsig_musig::compact_nonce_path;
use nestsig_node::signer::{Approval, AuditDecision, Policy};
use nestsig_wire::machine::LinkId;
use nestsig_wire::report::{Reason, is_blank_report};
use nestsig_wire::reservation_id::{create_reservation_attempt, get_attempt_family};
use nestsig_wire::{
    ChildRecord, FetchAndSignRequest, NonceState, ParentRecord, RequestHeader, SignRequest,
};

use crate::network::*;

const APPROVER_TIMEOUT: Duration = Duration::from_millis(500);
const LIVE: Reply = Reply::State(NonceState::Live);
const CONFLICT: Reply = Reply::Failed(Some(Reason::Conflict));
const RATE_LIMITED: Reply = Reply::Failed(Some(Reason::RateLimited));

fn start_with_policy(approver_timeout: Option<Duration>, rate: u32) -> Network {
    let mut network = Network::start();
    let max_signatures_per_second = NonZeroU32::new(rate);
    let policy = Policy { approver_timeout, max_signatures_per_second, ..Policy::default() };
    network.signer.set_policy(network.now, policy);
    network
}

fn create_reserved_request(network: &mut Network) -> SignRequest {
    let nonce = network.commit_nonce(true);
    network.create_sign_request(nonce, create_counterparty_selector())
}

fn answer_latest_call(network: &mut Network, approval: Approval) {
    network.signer.handle_approval(
        network.now,
        network.approval_requests.last().unwrap().id,
        approval,
    );
    network.run_until_idle();
}

fn run_repeat(network: &mut Network, request: &SignRequest) -> Option<Reply> {
    let request_id = network.send_repeat(request);
    network.get_reply(request_id)
}

fn count_signatures(network: &Network) -> f64 {
    read_metric(&network.signer, "signer_partial_signatures_total", "")
}

#[test]
fn approver_fails_or_denies_the_request_and_the_nonce_stays() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    for (approval, expected) in [
        (None, UNAVAILABLE),
        (Some(Approval::Unavailable), UNAVAILABLE),
        (Some(Approval::Denied), REFUSED),
        (Some(Approval::Approved), Reply::Signed),
    ] {
        let request_ids = [(); 2].map(|()| network.send_repeat(&request));
        match approval {
            Some(approval) => answer_latest_call(&mut network, approval),
            None => network.advance_clock(APPROVER_TIMEOUT),
        }
        assert!(request_ids.iter().all(|id| network.get_reply(*id).as_ref() == Some(&expected)));
        assert_eq!(network.send_query(request.nonce_id), LIVE);
    }
    assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
    assert_eq!((network.approval_requests.len(), count_signatures(&network)), (4, 1.0));
    assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
}

#[test]
fn other_request_conflicts_while_the_first_is_pending_refused_or_signed() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let mut others = [(); 3].map(|()| network.create_repeat(&request));
    others[0].context.message = Bytes::from("another message");
    others[1].context.selector.channel = Some(4);
    let counterparty = others[2].context.selector.counterparty.as_mut().unwrap();
    counterparty.nonce = network.commit_nonce(false).contribution.nonce;
    let expect_conflicts = |network: &mut Network| {
        others.iter().for_each(|other| assert_eq!(run_repeat(network, other), Some(CONFLICT)))
    };
    for (approval, expected) in [(Approval::Denied, REFUSED), (Approval::Approved, Reply::Signed)] {
        let request_id = network.send_repeat(&request);
        expect_conflicts(&mut network);
        answer_latest_call(&mut network, approval);
        assert_eq!(network.get_reply(request_id), Some(expected));
        expect_conflicts(&mut network);
    }
    assert_eq!((network.approval_requests.len(), count_signatures(&network)), (2, 1.0));
}

#[test]
fn nonce_is_bound_to_its_path_in_either_encoding() {
    let mut network = Network::start();
    let request = create_reserved_request(&mut network);
    network.send_repeat(&request);
    let mut other = request.clone();
    let mut path = compact_nonce_path(
        &network.tree.create_enrollment(true).key_path,
        &request.context.nonce_path,
    )
    .into_owned();
    assert_ne!(path, request.context.nonce_path);
    other.context.nonce_path = path.clone().into();
    assert_eq!(run_repeat(&mut network, &other), Some(Reply::Signed));
    *path.last_mut().unwrap() ^= 1;
    other.context.nonce_path = path.into();
    assert_eq!(run_repeat(&mut network, &other), Some(CONFLICT));
    assert_eq!(count_signatures(&network), 1.0);
}

#[test]
fn approval_that_outlasts_its_request_serves_the_next() {
    let mut network = start_with_policy(Some(10 * REQUEST_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let request_id = network.send_repeat(&request);
    network.advance_clock(2 * REQUEST_TIMEOUT);
    assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
    answer_latest_call(&mut network, Approval::Approved);
    assert_eq!(network.get_reply(request_id), None);
    assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
    assert_eq!(network.approval_requests.len(), 1);
}

#[test]
fn restriction_refuses_a_waiting_request_and_keeps_its_nonce() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let request_id = network.send_repeat(&request);
    network.signer.set_policy(network.now, Policy { is_frozen: true, ..Policy::default() });
    answer_latest_call(&mut network, Approval::Approved);
    assert_eq!((network.get_reply(request_id), count_signatures(&network)), (Some(REFUSED), 0.0));
    network.signer.set_policy(network.now, Policy::default());
    assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
}

#[test]
fn trace_of_a_waiting_request_gets_a_retryable_failure_as_at_a_group() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let attempt_id = u128::from(network.send_sign_request(request)).to_be_bytes();
    let header = RequestHeader { attempt_id, ..network.create_header() };
    network.send_records(&[ParentRecord::Trace { header }]);
    assert!(network.iter_records().any(|record| matches!(record,
        ChildRecord::Failure { request_id, failure }
            if *request_id == header.request_id && failure.is_retryable && !is_blank_report(&failure.report))));
}

#[test]
fn requests_wait_for_the_rate_limit_until_their_deadline_and_keep_their_nonces() {
    let mut network = start_with_policy(None, 2);
    let requests = Vec::from_iter((0..7).map(|_| create_reserved_request(&mut network)));
    let request_ids = Vec::from_iter(requests.iter().map(|request| network.send_repeat(request)));
    assert_eq!(count_signatures(&network), 2.0);
    network.advance_clock(REQUEST_TIMEOUT);
    let signed_count = 2 + 2 * REQUEST_TIMEOUT.as_secs() as usize;
    assert_eq!(count_signatures(&network), signed_count as f64);
    let mut late_ids = request_ids[signed_count..].iter();
    assert!(late_ids.len() > 0 && late_ids.all(|id| network.get_reply(*id) == Some(RATE_LIMITED)));
    network.advance_clock(Duration::from_millis(500));
    assert_eq!(run_repeat(&mut network, &requests[6]), Some(Reply::Signed));
}

#[test]
fn requests_reach_the_approver_at_the_rate_limit() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 2);
    let requests = [(); 3].map(|()| create_reserved_request(&mut network));
    requests.iter().for_each(|request| assert_eq!(run_repeat(&mut network, request), None));
    assert_eq!(network.approval_requests.len(), 2);
}

#[test]
fn signature_whose_audit_entry_fails_is_sent_only_after_a_later_entry() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let request = create_reserved_request(&mut network);
    for (is_written, expected) in
        [(false, UNAVAILABLE), (false, UNAVAILABLE), (true, Reply::Signed)]
    {
        let request_id = network.send_repeat(&request);
        assert_eq!(network.get_reply(request_id), None);
        assert_eq!(network.audit_entries.last().unwrap().decision, AuditDecision::Signed);
        network.signer.finish_audit_write(network.now, is_written);
        network.run_until_idle();
        assert_eq!(network.get_reply(request_id), Some(expected));
    }
}

#[test]
fn signature_outlasts_a_blocked_audit_log_or_a_disconnected_witness() {
    for is_log_blocked in [true, false] {
        let mut network = Network::start();
        let request = create_reserved_request(&mut network);
        network.holds_jobs = true;
        let request_id = network.send_repeat(&request);
        if is_log_blocked {
            network.signer.enable_audit_log();
        } else {
            network.disconnect_witness(0);
        }
        network.holds_jobs = false;
        network.run_held_jobs();
        network.advance_clock(10 * REQUEST_TIMEOUT);
        assert_eq!(network.get_reply(request_id), Some(UNAVAILABLE));
        if is_log_blocked {
            network.signer.finish_audit_write(network.now, true);
        } else {
            network.connect_witness(0);
        }
        assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
    }
}

#[test]
fn full_link_refuses_a_request_and_keeps_its_reserved_nonce() {
    let mut network = Network::start();
    let request = create_reserved_request(&mut network);
    network.holds_jobs = true;
    let commits = Vec::from_iter(
        (0..LIMITS.max_requests_per_link)
            .map(|_| ParentRecord::Commit { header: network.create_header(), is_reserved: false }),
    );
    network.send_records(&commits);
    let request_id = network.send_repeat(&request);
    network.holds_jobs = false;
    network.run_held_jobs();
    assert_eq!(network.get_reply(request_id), Some(Reply::Failed(Some(Reason::QuotaExceeded))));
    assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
}

#[test]
fn reply_is_kept_for_its_parent_and_counts_against_the_quota_until_its_cancellation() {
    let mut network = Network::start();
    let attempt_id = create_reservation_attempt(None, &[1; _], 1);
    let header = RequestHeader { attempt_id, ..network.create_header() };
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
        panic!("expected a nonce")
    };
    let request = network.create_sign_request(nonce, create_counterparty_selector());
    for _ in 0..2 {
        assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
    }
    assert_eq!((network.query_nonce(nonce), count_signatures(&network)), (LIVE, 1.0));
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 1.0);

    let first_link = network.link;
    network.open_link(LinkId(2), "another-parent");
    assert_eq!(run_repeat(&mut network, &request), Some(NONCE_LOST));
    network.link = first_link;
    network.send_records(&[ParentRecord::Cancel { attempt_id: get_attempt_family(&attempt_id) }]);
    assert_eq!(run_repeat(&mut network, &request), Some(NONCE_LOST));
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 0.0);
}

#[test]
fn nonce_that_is_released_during_its_task_does_not_return() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    network.send_repeat(&request);
    network.send_records(&[ParentRecord::Release { nonce_id: request.nonce_id }]);
    answer_latest_call(&mut network, Approval::Denied);
    assert_eq!(run_repeat(&mut network, &request), Some(NONCE_LOST));
    assert_eq!(read_metric(&network.signer, "issued_nonces", "reserved"), 0.0);
}

#[test]
fn kept_reply_is_withheld_while_a_rule_forbids_its_request() {
    for policy in [
        Policy { is_frozen: true, ..Policy::default() },
        Policy { trees: Some(Vec::new()), ..Policy::default() },
        Policy { channels: Some(Vec::new()), ..Policy::default() },
    ] {
        let mut network = Network::start();
        let request = create_reserved_request(&mut network);
        network.send_repeat(&request);
        network.signer.set_policy(network.now, policy);
        assert_eq!(run_repeat(&mut network, &request), Some(REFUSED));
        network.signer.set_policy(network.now, Policy::default());
        assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
        // The counter follows the audit lines. Both replies verify for one request, and so are equal.
        assert_eq!(count_signatures(&network), 2.0);
        assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
    }
}

#[test]
fn kept_reply_needs_the_approval_of_a_new_approver() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    network.send_repeat(&request);
    answer_latest_call(&mut network, Approval::Approved);
    network.signer.invalidate_approvals();
    for (approval, expected) in [(Approval::Denied, REFUSED), (Approval::Approved, Reply::Signed)] {
        let request_id = network.send_repeat(&request);
        assert_eq!(network.get_reply(request_id), None);
        answer_latest_call(&mut network, approval);
        assert_eq!(network.get_reply(request_id), Some(expected));
        assert_eq!(network.send_query(request.nonce_id), LIVE);
    }
    assert_eq!(run_repeat(&mut network, &request), Some(Reply::Signed));
    assert_eq!(network.approval_requests.len(), 3);
}

/// The IDs of one attempt family differ in 24 bits, so one recurs after about 5,000 reservations.
#[test]
fn withheld_signature_of_a_released_nonce_does_not_replace_a_new_nonce_with_its_id() {
    let (mut network, mut released_ids) = (Network::start(), HashSet::new());
    network.signer.enable_audit_log();
    let selector = create_counterparty_selector();
    let nonce = loop {
        network.frames.clear();
        let header = RequestHeader { attempt_id: [1; 16], ..network.create_header() };
        network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
        let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
            panic!("expected a nonce")
        };
        if !released_ids.insert(nonce.id) {
            break nonce;
        }
        // The request expires at once, and its task keeps waiting for the audit log.
        let mut request = network.create_sign_request(nonce, selector);
        request.header.timeout = Duration::ZERO;
        let release = ParentRecord::Release { nonce_id: nonce.id };
        network.send_records(&[ParentRecord::Sign(request), release]);
    };
    let finish_writes = |network: &mut Network, is_written| {
        for _ in 0..2 {
            network.signer.finish_audit_write(network.now, is_written);
            network.run_until_idle();
        }
    };
    finish_writes(&mut network, false);
    let request_id = network.start_signing(nonce, selector);
    finish_writes(&mut network, true);
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
}

#[test]
fn kept_reply_gets_a_new_audit_line_after_a_refused_repeat() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let request = create_reserved_request(&mut network);
    for (is_frozen, expected) in [(false, Reply::Signed), (true, REFUSED), (false, Reply::Signed)] {
        network.signer.set_policy(network.now, Policy { is_frozen, ..Policy::default() });
        let request_id = network.send_repeat(&request);
        network.signer.finish_audit_write(network.now, true);
        network.run_until_idle();
        assert_eq!(network.get_reply(request_id), Some(expected));
        let decision = &network.audit_entries.last().unwrap().decision;
        assert_eq!(*decision == AuditDecision::Signed, !is_frozen);
    }
}

#[test]
fn fetch_and_sign_is_answered_in_every_way_that_a_group_does() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let header = network.create_header();
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
        panic!("expected a nonce")
    };
    let original = network.create_sign_request(nonce, create_counterparty_selector());
    type Edit = fn(&mut FetchAndSignRequest);
    let cases: [(Edit, _, _); _] = [
        (|edited| edited.request.nonce_id[0] ^= 1, None, Reply::State(NonceState::Lost)),
        (|edited| edited.nonce.rotate_left(64), None, Reply::State(NonceState::Lost)),
        (|edited| edited.digest[0] ^= 1, None, Reply::State(NonceState::Lost)),
        (|edited| edited.request.header.tree_key = [2; _], None, Reply::State(NonceState::Unknown)),
        (|_| {}, Some(Approval::Unavailable), UNAVAILABLE),
        (|_| {}, Some(Approval::Approved), Reply::Signed),
        (|edited| edited.request.context.message = "other".into(), None, CONFLICT),
        (|_| {}, None, Reply::Signed),
    ];
    for (index, (edit_request, approval, expected)) in cases.into_iter().enumerate() {
        let mut fetching = FetchAndSignRequest {
            nonce: nonce.contribution.nonce.to_uncompressed(),
            digest: nonce.contribution.digest,
            label: None,
            request: SignRequest {
                nonce_id: header.attempt_id,
                ..network.create_repeat(&original)
            },
        };
        edit_request(&mut fetching);
        let request_id = fetching.request.header.request_id;
        network.send_records(&[ParentRecord::FetchAndSign(Box::new(fetching))]);
        approval.into_iter().for_each(|approval| answer_latest_call(&mut network, approval));
        assert_eq!(network.get_reply(request_id), Some(expected), "case {index}");
    }
    assert_eq!(count_signatures(&network), 1.0);
    assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
}
