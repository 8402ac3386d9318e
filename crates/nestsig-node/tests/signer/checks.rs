//! Whatever can refuse a request with a reserved nonce does so in its check, or waits.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use nestsig_node::signer::{Approval, AuditDecision, Policy};
use nestsig_wire::machine::LinkId;
use nestsig_wire::report::{Reason, is_blank_report};
use nestsig_wire::reservation_id::{create_reservation_attempt, get_attempt_family};
use nestsig_wire::{ChildRecord, NonceState, ParentRecord, RequestHeader, SignRequest};

use crate::network::*;

const APPROVER_TIMEOUT: Duration = Duration::from_millis(500);
const LIVE: Reply = Reply::State(NonceState::Live);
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

fn run_check(network: &mut Network, request: &SignRequest) -> Option<Reply> {
    let check_id = network.start_check(request);
    network.get_reply(check_id)
}

#[test]
fn approver_fails_or_denies_the_check_and_the_nonce_stays() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    for (approval, expected) in [
        (None, UNAVAILABLE),
        (Some(Approval::Unavailable), UNAVAILABLE),
        (Some(Approval::Denied), REFUSED),
        (Some(Approval::Approved), LIVE),
    ] {
        let check_ids = [(); 2].map(|()| network.start_check(&request));
        match approval {
            Some(approval) => answer_latest_call(&mut network, approval),
            None => network.advance_clock(APPROVER_TIMEOUT),
        }
        assert!(check_ids.iter().all(|id| network.get_reply(*id).as_ref() == Some(&expected)));
    }
    assert_eq!(run_check(&mut network, &request), Some(LIVE));
    let request_id = network.send_sign_request(request);
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
    assert_eq!(network.approval_requests.len(), 4);
}

#[test]
fn approval_of_a_check_covers_only_its_request_nonce_approver_and_lifetime() {
    let changes: [fn(&mut Network, &mut SignRequest); 6] = [
        |_, request| request.context.message = Bytes::from("another message"),
        |_, request| request.context.policy_data = Bytes::from("other data"),
        |_, request| request.context.selector.channel = Some(4),
        |network, request| request.nonce_id = network.commit_nonce(true).id,
        |network, _| network.signer.invalidate_approvals(),
        |network, _| network.advance_clock(Duration::from_secs(61)),
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
        let mut request = create_reserved_request(&mut network);
        network.start_check(&request);
        answer_latest_call(&mut network, Approval::Approved);
        apply_change(&mut network, &mut request);
        let request_id = network.send_sign_request(request);
        answer_latest_call(&mut network, Approval::Denied);
        assert_eq!(network.get_reply(request_id), Some(REFUSED), "change {index}");
    }
}

#[test]
fn approval_that_outlasts_its_check_serves_the_next() {
    let mut network = start_with_policy(Some(10 * REQUEST_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let check_id = network.start_check(&request);
    network.advance_clock(2 * REQUEST_TIMEOUT);
    assert_eq!(network.get_reply(check_id), Some(Reply::Failed(Some(Reason::Timeout))));
    answer_latest_call(&mut network, Approval::Approved);
    assert_eq!(run_check(&mut network, &request), Some(LIVE));
}

#[test]
fn restriction_refuses_a_waiting_check_and_an_approved_request() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let [approved, waiting] = [(); 2].map(|()| create_reserved_request(&mut network));
    network.start_check(&approved);
    answer_latest_call(&mut network, Approval::Approved);
    let check_id = network.start_check(&waiting);
    let frozen = Policy { is_frozen: true, ..network.signer.policy().clone() };
    network.signer.set_policy(network.now, frozen);
    let request_id = network.send_sign_request(approved);
    assert_eq!(
        [check_id, request_id].map(|id| network.get_reply(id)),
        [const { Some(REFUSED) }; 2]
    );
    assert_eq!(network.send_query(waiting.nonce_id), LIVE);
}

#[test]
fn request_without_a_check_asks_the_approver_until_its_deadline() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let request_id = network.send_sign_request(request);
    answer_latest_call(&mut network, Approval::Unavailable);
    network.advance_clock(REQUEST_TIMEOUT * 4 / 5);
    network.signer.handle_approval(
        network.now,
        network.approval_requests[1].id,
        Approval::Approved,
    );
    network.run_until_idle();
    assert_eq!((network.get_reply(request_id), network.approval_requests.len()), (None, 4));
    answer_latest_call(&mut network, Approval::Approved);
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));

    let request = create_reserved_request(&mut network);
    let request_id = network.send_sign_request(request);
    network.advance_clock(REQUEST_TIMEOUT);
    assert_eq!(network.get_reply(request_id), Some(UNAVAILABLE));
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
fn checks_pass_only_as_many_requests_as_the_rate_limit_signs_soon() {
    let mut network = start_with_policy(None, 2);
    let requests = [(); 6].map(|()| create_reserved_request(&mut network));
    for _ in 0..2 {
        let replies = requests.each_ref().map(|request| run_check(&mut network, request).unwrap());
        assert_eq!(replies, [LIVE, LIVE, LIVE, LIVE, RATE_LIMITED, RATE_LIMITED]);
    }
    let request_ids = [0, 1, 2].map(|index| network.send_sign_request(requests[index].clone()));
    let count_replies = |network: &Network| {
        request_ids.iter().filter(|id| network.get_reply(**id) == Some(Reply::Signed)).count()
    };
    assert_eq!(count_replies(&network), 2);
    assert_eq!(run_check(&mut network, &requests[4]), Some(RATE_LIMITED));
    network.advance_clock(Duration::from_millis(500));
    assert_eq!(count_replies(&network), 3);
    assert_eq!(run_check(&mut network, &requests[4]), Some(LIVE));
}

#[test]
fn requests_that_wait_for_another_signer_are_booked_at_the_rate_limit() {
    for (checks_per_s, max_count) in [(2, 16), (4, 20)] {
        let mut network = start_with_policy(None, 2);
        let (mut booked, mut request_ids) = (VecDeque::new(), Vec::new());
        let (started_at, interval) = (network.now, Duration::from_secs(1) / checks_per_s);
        while network.now < started_at + Duration::from_secs(8) {
            let request = create_reserved_request(&mut network);
            if run_check(&mut network, &request) == Some(LIVE) {
                booked.push_back((network.now + Duration::from_millis(3500), request));
            } else {
                network.send_records(&[ParentRecord::Release { nonce_id: request.nonce_id }]);
            }
            while let Some((_, request)) = booked.pop_front_if(|(time, _)| *time <= network.now) {
                request_ids.push(network.send_sign_request(request));
            }
            network.advance_clock(interval);
        }
        // The limit of 2 per second allows 16, and a burst of 4.
        let booked_count = booked.len() + request_ids.len();
        assert!((16..=max_count).contains(&booked_count), "{checks_per_s}: {booked_count}");
        network.advance_clock(Duration::from_millis(500));
        assert!(request_ids.iter().all(|id| network.get_reply(*id) == Some(Reply::Signed)));
    }
}

#[test]
fn repeated_check_needs_a_new_booking_once_its_own_has_left_the_backlog() {
    let mut network = start_with_policy(None, 2);
    let [earlier, later] =
        [(); 2].map(|()| [(); 4].map(|()| create_reserved_request(&mut network)));
    assert!(earlier.iter().all(|request| run_check(&mut network, request) == Some(LIVE)));
    network.advance_clock(Duration::from_secs(3));
    assert!(later.iter().all(|request| run_check(&mut network, request) == Some(LIVE)));
    assert_eq!(run_check(&mut network, &earlier[0]), Some(RATE_LIMITED));
    assert_eq!(run_check(&mut network, &later[0]), Some(LIVE));
    network.advance_clock(Duration::from_millis(500));
    assert_eq!(run_check(&mut network, &earlier[0]), Some(LIVE));
}

#[test]
fn checks_reach_the_approver_at_the_rate_limit() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 2);
    let requests = [(); 3].map(|()| create_reserved_request(&mut network));
    let replies = requests.map(|request| run_check(&mut network, &request));
    assert_eq!((replies, network.approval_requests.len()), ([None, None, Some(RATE_LIMITED)], 2));
}

#[test]
fn check_tests_an_idle_audit_log_and_a_failed_entry_is_written_again() {
    let mut network = Network::start();
    network.signer.enable_audit_log();
    let finish_write = |network: &mut Network, is_written| {
        network.signer.finish_audit_write(network.now, is_written);
        network.run_until_idle();
    };
    let request = create_reserved_request(&mut network);
    let check_id = network.start_check(&request);
    finish_write(&mut network, false);
    assert_eq!(network.get_reply(check_id), Some(UNAVAILABLE));
    finish_write(&mut network, true);
    assert_eq!(run_check(&mut network, &request), Some(LIVE));

    let request_id = network.send_sign_request(request);
    finish_write(&mut network, false);
    network.advance_clock(REQUEST_TIMEOUT / 2);
    assert_eq!(network.get_reply(request_id), None);
    finish_write(&mut network, true);
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
    assert_eq!(network.audit_entries.last().unwrap().decision, AuditDecision::Signed);
}

#[test]
fn full_link_admits_a_request_with_a_reserved_nonce() {
    let mut network = Network::start();
    let request = create_reserved_request(&mut network);
    network.holds_jobs = true;
    let commits = Vec::from_iter(
        (0..LIMITS.max_requests_per_link)
            .map(|_| ParentRecord::Commit { header: network.create_header(), is_reserved: false }),
    );
    network.send_records(&commits);
    let request_id = network.send_sign_request(request);
    network.holds_jobs = false;
    network.run_held_jobs();
    assert_eq!(network.get_reply(request_id), Some(Reply::Signed));
}

fn send_repeat(network: &mut Network, request: &SignRequest) -> u64 {
    let repeat = network.create_repeat(request);
    network.send_sign_request(repeat)
}

#[test]
fn used_nonce_repeats_its_reply_only_for_the_same_checked_request_until_its_cancellation() {
    let mut network = Network::start();
    let attempt_id = create_reservation_attempt(None, &[1; _], 1);
    let header = RequestHeader { attempt_id, ..network.create_header() };
    network.send_records(&[ParentRecord::Commit { header, is_reserved: true }]);
    let Some(Reply::Nonce(nonce)) = network.get_reply(header.request_id) else {
        panic!("expected a nonce")
    };
    let request = network.create_sign_request(nonce, create_counterparty_selector());
    let mut other_requests = [(); 3].map(|()| network.create_repeat(&request));
    other_requests[0].context.message = Bytes::from("another message");
    other_requests[1].context.selector.channel = Some(4);
    other_requests[2].context.nonce_path = request.context.nonce_path.slice(1..);
    let expect_reply = |network: &mut Network, request: &SignRequest, expected| {
        let request_id = send_repeat(network, request);
        assert_eq!(network.get_reply(request_id), Some(expected));
    };
    expect_reply(&mut network, &request, Reply::Signed);
    assert!(!network.run_takeover_check(&other_requests[0]));
    network.start_check(&request);
    expect_reply(&mut network, &request, NONCE_LOST);

    assert!(network.run_takeover_check(&request));
    other_requests.iter().for_each(|other| expect_reply(&mut network, other, NONCE_LOST));
    expect_reply(&mut network, &request, Reply::Signed);
    assert_eq!(network.query_nonce(nonce), Reply::State(NonceState::Lost));
    assert_eq!(read_metric(&network.signer, "signer_partial_signatures_total", ""), 1.0);

    let first_link = network.link;
    network.open_link(LinkId(2), "another-parent");
    assert!(!network.run_takeover_check(&request));
    network.link = first_link;
    network.send_records(&[ParentRecord::Cancel { attempt_id: get_attempt_family(&attempt_id) }]);
    expect_reply(&mut network, &request, NONCE_LOST);
}

#[test]
fn repeat_of_a_request_in_progress_shares_its_outcome() {
    for (approval, expected) in
        [(Approval::Approved, Reply::Signed), (Approval::Denied, NONCE_LOST)]
    {
        let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
        let request = create_reserved_request(&mut network);
        network.send_sign_request(request.clone());
        assert!(network.run_takeover_check(&request));
        let repeat_ids = [(); 2].map(|()| send_repeat(&mut network, &request));
        answer_latest_call(&mut network, approval);
        assert_eq!(repeat_ids.map(|id| network.get_reply(id)), [None, Some(expected)]);
        assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
    }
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
        network.send_sign_request(request.clone());
        assert!(network.run_takeover_check(&request));

        network.signer.set_policy(network.now, policy);
        let repeat_id = send_repeat(&mut network, &request);
        assert_eq!(network.get_reply(repeat_id), Some(REFUSED));
        assert!(!network.run_takeover_check(&request));

        network.signer.set_policy(network.now, Policy::default());
        assert!(network.run_takeover_check(&request));
        let repeat_id = send_repeat(&mut network, &request);
        assert_eq!(network.get_reply(repeat_id), Some(Reply::Signed));
        assert_eq!(read_metric(&network.signer, "signer_partial_signatures_total", ""), 1.0);
        assert_eq!(read_metric(&network.signer, "parent_requests", ""), 0.0);
    }
}

#[test]
fn takeover_check_before_the_first_request_allows_only_its_own_repeat() {
    for (is_same_request, expected) in [(true, Reply::Signed), (false, NONCE_LOST)] {
        let mut network = Network::start();
        let request = create_reserved_request(&mut network);
        let mut checked = network.create_repeat(&request);
        if !is_same_request {
            checked.context.message = Bytes::from("another message");
        }
        assert!(network.run_takeover_check(&checked));
        network.send_sign_request(request.clone());
        for request in [&checked, &request] {
            let repeat_id = send_repeat(&mut network, request);
            assert_eq!(network.get_reply(repeat_id).as_ref(), Some(&expected));
        }
        assert_eq!(read_metric(&network.signer, "signer_partial_signatures_total", ""), 1.0);
    }
}

#[test]
fn pending_takeover_check_passes_after_the_first_request_has_used_the_nonce() {
    let mut network = start_with_policy(Some(APPROVER_TIMEOUT), 0);
    let request = create_reserved_request(&mut network);
    let check_id = network.start_takeover_check(&request);
    network.send_sign_request(request.clone());
    assert_eq!(network.get_reply(check_id), None);
    for id in Vec::from_iter(network.approval_requests.iter().map(|call| call.id)) {
        network.signer.handle_approval(network.now, id, Approval::Approved);
    }
    network.run_until_idle();
    assert_eq!(network.get_reply(check_id), Some(LIVE));
    let repeat_id = send_repeat(&mut network, &request);
    assert_eq!(network.get_reply(repeat_id), Some(Reply::Signed));
}

#[test]
fn takeover_check_does_not_make_a_released_nonce_live() {
    let mut network = Network::start();
    let request = create_reserved_request(&mut network);
    assert!(network.run_takeover_check(&request));
    network.send_records(&[ParentRecord::Release { nonce_id: request.nonce_id }]);
    assert!(!network.run_takeover_check(&request));
    let repeat_id = send_repeat(&mut network, &request);
    assert_eq!(network.get_reply(repeat_id), Some(NONCE_LOST));
}
