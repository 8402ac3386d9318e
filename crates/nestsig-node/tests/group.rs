//! One group, with the test as its parent and its children.
#![allow(clippy::unwrap_used, reason = "test support")]

use std::time::{Duration, Instant};

use bytes::Bytes;
use nestsig_musig::{Contribution, GroupKey, KeySelector, PublicNonce, SecretKey, Taproot};
use nestsig_node::ChildConfig;
use nestsig_node::enrollment::{Enrollment, Enrollments};
use nestsig_node::group::{Group, GroupConfig};
use nestsig_node::parents::{MAX_LOSS_REPORT_RATE, ParentLimits};
use nestsig_node::synthetic_tree::{SessionParameters, SyntheticTree};
use nestsig_wire::listing::{FULL_RANGE, Label, ListRequest, Page, PageEntry};
use nestsig_wire::machine::{Action, Event, LinkId, PeerId, StateMachine};
use nestsig_wire::outbox::MAX_DEFERRAL;
use nestsig_wire::report::{
    Reason, create_blank_report, has_indistinguishable_slots, is_blank_report, open_report,
};
use nestsig_wire::{
    Announcement, Capabilities, ChildRecord, Failure, FetchRequest, NonceState, ParentRecord,
    RequestHeader, SignRequest, SigningContext, decode_frame, encode_frame,
};

const LINK: LinkId = LinkId(1);
const LIST_TIMEOUT: Duration = Duration::from_millis(50);
const PEERS: [PeerId; 2] = [PeerId(0), PeerId(1)];

struct Fixture {
    now: Instant,
    group: Group,
    tree: SyntheticTree,
    sent_to_parent: Vec<ChildRecord>,
    sent_to_first_child: Vec<ParentRecord>,
}

impl Fixture {
    fn start_group() -> Self {
        Self::start_at_depth(1, [Capabilities(0); 2])
    }

    /// A child without `capabilities` sends no announcement.
    fn start_at_depth(depth: usize, capabilities: [Capabilities; 2]) -> Self {
        let mut keys = [1, 2].map(|byte| SecretKey::from_bytes(&[byte; 32]).unwrap().public_key());
        keys.sort();
        let tree = SyntheticTree::new("main", GroupKey::new(keys).unwrap().key(), depth).unwrap();
        let create_child = |key| ChildConfig {
            name: format!("{key}"),
            key,
            addresses: vec!["child".into()],
            heartbeat_timeout: nestsig_node::DEFAULT_HEARTBEAT_TIMEOUT,
        };
        let config = GroupConfig {
            name: "group".into(),
            children: keys.map(create_child).into(),
            enrollments: Enrollments::new(
                ["parent", "other"]
                    .map(|name| Enrollment {
                        parent_name: name.into(),
                        ..tree.create_enrollment(true)
                    })
                    .into(),
            )
            .unwrap(),
            limits: ParentLimits {
                parent_count: 1,
                max_pooled_nonces: 16,
                max_reserved_nonces: 16,
                max_requests_per_link: 16,
            },
        };
        let hello = ParentRecord::Hello { parent_keys: vec![tree.parent_key()] };
        let mut fixture = Self {
            now: Instant::now(),
            group: Group::new(config, [9; 32]).unwrap(),
            tree,
            sent_to_parent: Vec::new(),
            sent_to_first_child: Vec::new(),
        };
        fixture.deliver_event(Event::InboundOpened { link: LINK, peer_name: "parent".into() });
        for ((peer, key), capabilities) in PEERS.into_iter().zip(keys).zip(capabilities) {
            fixture.deliver_event(Event::OutboundOpened { peer });
            if capabilities != Capabilities(0) {
                let announcement = Announcement { capabilities, replica_id: [peer.0 as u8; 16] };
                fixture.send_child_record(peer, ChildRecord::Announcement(announcement));
            }
            let hello = ChildRecord::Hello { key: key.to_bytes(), epoch: Default::default() };
            fixture.send_child_record(peer, hello);
        }
        fixture.send_parent_records(vec![hello]);
        fixture
    }

    /// Returns the headers of the parent's request and of the one that the group forwards.
    fn start_reservation(&mut self) -> (RequestHeader, RequestHeader) {
        let header = RequestHeader {
            request_id: 1,
            timeout: Duration::from_secs(2),
            attempt_id: [1; 16],
            tree_key: self.tree.tree_key(),
        };
        self.send_parent_records(vec![ParentRecord::Commit { header, is_reserved: true }]);
        let Some(ParentRecord::Commit { header: forwarded, .. }) = self.sent_to_first_child.pop()
        else {
            panic!("expected a commit request")
        };
        (header, forwarded)
    }

    fn finish_reservation(&mut self, forwarded: RequestHeader) {
        let counterparty = SyntheticTree::create_counterparty().unwrap();
        for peer in PEERS {
            let (request_id, nonce) = (forwarded.request_id, counterparty.nonce.to_uncompressed());
            let reply =
                ChildRecord::Nonce { request_id, nonce_id: [2; 16], nonce, digest: [3; 32] };
            self.send_child_record(peer, reply);
        }
    }

    /// Sends a `List` of everything on `link`, and returns the latest request ID that the group has forwarded.
    fn start_listing(&mut self, link: LinkId) -> u64 {
        let (timeout, range) = (LIST_TIMEOUT, FULL_RANGE);
        let request = ListRequest { request_id: 7, timeout, range, omits_open_links: false };
        self.deliver_event(Event::InboundFrame {
            link,
            frame: encode_frame([ParentRecord::List(request)]),
        });
        let forwarded = self.sent_to_first_child.iter().rev().find_map(|record| match record {
            ParentRecord::List(request) => Some(request.request_id),
            _ => None,
        });
        forwarded.unwrap()
    }

    fn send_parent_records(&mut self, records: Vec<ParentRecord>) {
        self.deliver_event(Event::InboundFrame { link: LINK, frame: encode_frame(records) });
    }

    fn send_child_record(&mut self, peer: PeerId, record: ChildRecord) {
        self.deliver_event(Event::OutboundFrame { peer, frame: encode_frame([record]) });
    }

    fn deliver_event(&mut self, event: Event) {
        self.group.handle_event(self.now, event);
        loop {
            let mut actions = Vec::new();
            self.group.advance(self.now, &mut actions);
            if actions.is_empty() {
                return;
            }
            actions.into_iter().for_each(|action| self.execute_action(action));
        }
    }

    fn execute_action(&mut self, action: Action<Group>) {
        match action {
            Action::RunJob(job) => job(self.now)(&mut self.group, self.now),
            Action::SendInbound { frame, .. } => {
                self.sent_to_parent.extend(decode_frame::<ChildRecord>(frame).map(Result::unwrap));
            }
            Action::SendOutbound { peer: PeerId(0), frame } => {
                let records = decode_frame::<ParentRecord>(frame).map(Result::unwrap);
                self.sent_to_first_child.extend(records);
            }
            _ => {}
        }
    }
}

#[test]
fn cancel_does_not_overtake_a_signing_request() {
    let mut fixture = Fixture::start_group();
    let (header, forwarded) = fixture.start_reservation();
    let counterparty = SyntheticTree::create_counterparty().unwrap();
    fixture.finish_reservation(forwarded);
    let Some(ChildRecord::Nonce { nonce_id, nonce, digest, .. }) = fixture.sent_to_parent.pop()
    else {
        panic!("expected a nonce")
    };
    let parameters = SessionParameters {
        contribution: Contribution {
            nonce: PublicNonce::from_uncompressed(&nonce).unwrap(),
            digest,
        },
        selector: KeySelector {
            channel: Some(3),
            taproot: Some(Taproot::Bip86),
            counterparty: Some(counterparty),
        },
        message: "message".into(),
    };
    let context = fixture.tree.create_sessions(&[parameters]).unwrap().remove(0).context;

    let sign_header = RequestHeader { request_id: 2, attempt_id: [2; 16], ..header };
    fixture.send_parent_records(vec![
        ParentRecord::Sign(SignRequest { header: sign_header, nonce_id, context }),
        ParentRecord::Cancel { attempt_id: header.attempt_id },
    ]);
    fixture.now += MAX_DEFERRAL;
    fixture.send_parent_records(Vec::new());
    let records = fixture.sent_to_first_child;
    assert!(
        matches!(records[..], [.., ParentRecord::Sign(_), ParentRecord::Cancel { .. }]),
        "{records:?}"
    );
}

/// Sends a group at depth 2 a Sign whose nonce path `encode_path` makes from the full and the compact one.
/// Returns the fixture, and the nonce path that the first child received.
fn forward_nonce_path(
    capabilities: [Capabilities; 2],
    encode_path: fn([Bytes; 2]) -> Bytes,
) -> (Fixture, Option<Bytes>) {
    let (fixture, context) = forward_context(capabilities, |context, compact_path| {
        context.nonce_path = encode_path([context.nonce_path.clone(), compact_path]);
    });
    (fixture, context.map(|context| context.nonce_path))
}

/// `edit_context` also gets the compact nonce path. Returns what the first child received.
fn forward_context(
    capabilities: [Capabilities; 2],
    edit_context: impl FnOnce(&mut SigningContext, Bytes),
) -> (Fixture, Option<SigningContext>) {
    let mut fixture = Fixture::start_at_depth(2, capabilities);
    let nonce = SyntheticTree::create_counterparty().unwrap().nonce.to_uncompressed();
    for peer in PEERS {
        let digest = [peer.0 as u8; 32];
        let reply = ChildRecord::Nonce { request_id: 0, nonce_id: [2; 16], nonce, digest };
        fixture.send_child_record(peer, reply);
    }
    fixture.send_parent_records(vec![ParentRecord::Refill { count: 1, is_urgent: true }]);
    let Some(ChildRecord::Nonce { nonce_id, nonce, digest, .. }) = fixture.sent_to_parent.pop()
    else {
        panic!("expected a nonce")
    };
    let parameters = SessionParameters {
        contribution: Contribution {
            nonce: PublicNonce::from_uncompressed(&nonce).unwrap(),
            digest,
        },
        selector: KeySelector::default(),
        message: "message".into(),
    };
    let mut context = fixture.tree.create_sessions(&[parameters]).unwrap().remove(0).context;
    let compact_path = fixture.tree.compact_nonce_path(&context).unwrap();
    edit_context(&mut context, compact_path);
    let (timeout, tree_key) = (Duration::from_secs(2), fixture.tree.tree_key());
    let header = RequestHeader { request_id: 1, timeout, attempt_id: [1; 16], tree_key };
    fixture.send_parent_records(vec![ParentRecord::Sign(SignRequest {
        header,
        nonce_id,
        context,
    })]);
    let context = fixture.sent_to_first_child.iter().find_map(|record| match record {
        ParentRecord::Sign(request) => Some(request.context.clone()),
        _ => None,
    });
    (fixture, context)
}

#[test]
fn large_policy_data_reaches_only_a_child_that_accepts_it() {
    let (large, none) = (Capabilities::LARGE_POLICY_DATA, Capabilities(0));
    for (capabilities, size, expected_size) in
        [([large, none], 65_536, 65_536), ([none, large], 4_097, 0), ([none, none], 4_096, 4_096)]
    {
        let (_, context) =
            forward_context(capabilities, |context, _| context.policy_data = vec![1; size].into());
        assert_eq!(context.unwrap().policy_data.len(), expected_size);
    }
}

#[test]
fn nonce_path_is_compact_only_if_every_child_accepts_that() {
    let (compact, none) = (Capabilities::COMPACT_PATHS, Capabilities(0));
    let (full_size, compact_size) = (3 * 128 + 8 * 32, 128 + 2 * 66 + 5 * 32);
    for (capabilities, expected_size) in [
        ([compact, compact], compact_size),
        ([compact, none], full_size),
        ([none, compact], full_size),
    ] {
        let from_full = forward_nonce_path(capabilities, |[full, _]| full).1.unwrap();
        let from_compact = forward_nonce_path(capabilities, |[_, compact]| compact).1.unwrap();
        assert_eq!((from_full.len(), from_full), (expected_size, from_compact), "{capabilities:?}");
    }
}

#[test]
fn compact_path_that_cannot_be_expanded_is_refused_without_asking_a_child() {
    // No point has the x coordinate 0. The second level follows 128 bytes and two digest differences.
    let (fixture, forwarded_path) = forward_nonce_path([Capabilities(0); 2], |[_, compact]| {
        [&compact[..193], &[0; 32], &compact[225..]].concat().into()
    });
    let Some(ChildRecord::Failure { failure, .. }) = fixture.sent_to_parent.last() else {
        panic!("expected a failure")
    };
    let finding = open_report(&SyntheticTree::get_audit_key(), &[1; 16], &failure.report);
    assert_eq!((forwarded_path, finding), (None, (Vec::new(), Some(Reason::InvalidContext))));
}

#[test]
fn released_nonces_give_unrelated_contributions() {
    let mut fixture = Fixture::start_group();
    let nonce = SyntheticTree::create_counterparty().unwrap().nonce.to_uncompressed();
    for peer in PEERS {
        let reply = ChildRecord::Nonce { request_id: 0, nonce_id: [2; 16], nonce, digest: [3; 32] };
        fixture.send_child_record(peer, reply);
    }
    // The children supply nothing more, so every contribution is made from the same two nonces.
    let mut values = std::collections::HashSet::new();
    for _ in 0..300 {
        fixture.send_parent_records(vec![ParentRecord::Refill { count: 1, is_urgent: true }]);
        let Some(ChildRecord::Nonce { nonce_id, nonce, digest, .. }) = fixture.sent_to_parent.pop()
        else {
            panic!("expected a nonce")
        };
        values.extend(nonce.as_chunks::<32>().0.iter().copied().chain([digest]));
        fixture.send_parent_records(vec![ParentRecord::Release { nonce_id }]);
    }
    assert_eq!(values.len(), 300 * 5);
}

#[test]
fn parent_cannot_cancel_or_claim_the_reservation_of_another() {
    let (mut fixture, link) = (Fixture::start_group(), LinkId(2));
    fixture.deliver_event(Event::InboundOpened { link, peer_name: "other".into() });
    let (header, forwarded) = fixture.start_reservation();
    let cancel = ParentRecord::Cancel { attempt_id: header.attempt_id };
    let frame = encode_frame([
        ParentRecord::Hello { parent_keys: vec![fixture.tree.parent_key()] },
        ParentRecord::Commit { header, is_reserved: true },
        cancel.clone(),
    ]);
    fixture.deliver_event(Event::InboundFrame { link, frame: frame.clone() });
    fixture.finish_reservation(forwarded);
    fixture.deliver_event(Event::InboundFrame { link, frame });
    fixture.send_parent_records(vec![cancel.clone()]);

    fixture.now += MAX_DEFERRAL;
    fixture.deliver_event(Event::InboundClosed { link });
    fixture.sent_to_first_child.retain(|record| {
        matches!(record, ParentRecord::Commit { .. } | ParentRecord::Cancel { .. })
    });
    assert_eq!(fixture.sent_to_first_child, [cancel]);
}

/// A signer has the same two kinds of report at the same rates (promise 5).
#[test]
fn blank_report_of_a_child_is_replaced_up_to_the_report_rate_and_never_partly_forwarded() {
    let (mut fixture, sealed_count) = (Fixture::start_group(), MAX_LOSS_REPORT_RATE.get() as u64);
    for request_id in 1..=sealed_count + 10 {
        let (timeout, tree_key) = (Duration::from_secs(2), fixture.tree.tree_key());
        let header = RequestHeader { request_id, timeout, attempt_id: [1; 16], tree_key };
        fixture.sent_to_first_child.clear();
        fixture.send_parent_records(vec![ParentRecord::Commit { header, is_reserved: false }]);
        let forwarded_id = fixture.sent_to_first_child.iter().find_map(|record| match record {
            ParentRecord::Commit { header, .. } => Some(header.request_id),
            _ => None,
        });
        let failure = Failure { is_retryable: true, report: create_blank_report() };
        let reply = ChildRecord::Failure { request_id: forwarded_id.unwrap(), failure };
        fixture.send_child_record(PEERS[0], reply);
        let Some(ChildRecord::Failure { failure, .. }) = fixture.sent_to_parent.pop() else {
            panic!("expected a failure for request {request_id}")
        };
        let is_sealed = request_id <= sealed_count;
        let Failure { is_retryable, report } = failure;
        assert_eq!(
            (is_retryable, has_indistinguishable_slots(&report), is_blank_report(&report)),
            (true, is_sealed, !is_sealed)
        );
    }
}

#[test]
fn copy_of_a_cancellation_is_forwarded_only_after_a_reservation_or_a_second() {
    let mut fixture = Fixture::start_group();
    let cancellation = ParentRecord::Cancel { attempt_id: [1; 16] };
    for _ in 0..2 {
        fixture.send_parent_records(vec![cancellation.clone(); 3]);
        fixture.start_reservation();
        let forwarded = fixture.sent_to_first_child.drain(..);
        assert_eq!(forwarded.filter(|record| *record == cancellation).count(), 1);
    }
    for delay in [Duration::ZERO, Duration::from_secs(1), MAX_DEFERRAL] {
        fixture.now += delay;
        fixture.send_parent_records(vec![cancellation.clone()]);
    }
    let forwarded = fixture.sent_to_first_child.iter();
    assert_eq!(forwarded.filter(|record| **record == cancellation).count(), 2);
}

#[test]
fn link_without_a_hello_is_dialed_again_and_at_once_for_a_request() {
    let mut fixture = Fixture::start_group();
    let peer = PEERS[0];
    fixture.deliver_event(Event::OutboundClosed { peer });
    fixture.deliver_event(Event::OutboundOpened { peer });
    let run_ticks = |fixture: &mut Fixture, tick_count| {
        let mut actions = Vec::new();
        for _ in 0..tick_count {
            fixture.now += Duration::from_millis(50);
            fixture.group.advance(fixture.now, &mut actions);
        }
        actions.retain(|action| {
            matches!(action, Action::ResetOutbound { .. } | Action::Redial { .. })
        });
        actions
    };
    assert!(run_ticks(&mut fixture, 190).is_empty());
    assert!(matches!(
        run_ticks(&mut fixture, 20)[..],
        [Action::ResetOutbound { peer: PeerId(0), .. }]
    ));

    let (timeout, tree_key) = (Duration::from_secs(2), fixture.tree.tree_key());
    let header = RequestHeader { request_id: 1, timeout, attempt_id: [1; 16], tree_key };
    fixture.send_parent_records(vec![ParentRecord::Commit { header, is_reserved: false }]);
    assert!(matches!(run_ticks(&mut fixture, 1)[..], [Action::Redial { peer: PeerId(0) }]));
}

impl Fixture {
    /// Lets `tick_count` ticks pass, and returns whether a request that expires then gets a verdict.
    fn is_silent_after(&mut self, tick_count: u32) -> bool {
        let (interval, tree_key) = (Duration::from_millis(50), self.tree.tree_key());
        for index in 0..tick_count {
            if index + 1 == tick_count {
                let header = RequestHeader {
                    request_id: 1,
                    timeout: interval,
                    attempt_id: [1; 16],
                    tree_key,
                };
                self.send_parent_records(vec![ParentRecord::Commit { header, is_reserved: false }]);
            }
            self.now += interval;
            self.send_parent_records(Vec::new());
        }
        let verdict = self.sent_to_parent.drain(..).find_map(|record| match record {
            ChildRecord::Failure { failure, .. } => Some(!failure.is_retryable),
            _ => None,
        });
        verdict.unwrap()
    }
}

#[test]
fn each_step_of_a_dial_restarts_the_silence_once() {
    let (mut fixture, peer) = (Fixture::start_group(), PEERS[0]);
    let [closed, opened] = [Event::OutboundClosed { peer }, Event::OutboundOpened { peer }];
    let [connected, reachable] =
        [false, true].map(|was_unreachable| Event::OutboundConnected { peer, was_unreachable });
    // Each step takes 450 ms. The replica never sends its hello.
    let steps = [
        (&closed, false),
        (&connected, false),
        (&opened, false),
        (&closed, true),
        (&connected, true),
        (&opened, true),
        (&closed, true),
        (&reachable, false),
        (&opened, false),
        (&closed, true),
    ];
    for (index, (event, expected)) in steps.into_iter().enumerate() {
        fixture.deliver_event(event.clone());
        assert_eq!(fixture.is_silent_after(9), expected, "step {index}: {event:?}");
    }
}

#[test]
fn connection_to_a_paused_replica_does_not_end_its_silence() {
    let (mut fixture, peer) = (Fixture::start_group(), PEERS[0]);
    fixture.deliver_event(Event::OutboundClosed { peer });
    assert!(fixture.is_silent_after(10));
    fixture.deliver_event(Event::OutboundConnected { peer, was_unreachable: false });
    assert!(fixture.is_silent_after(1));
}

#[test]
fn fetch_without_a_session_gets_no_failure() {
    let mut fixture = Fixture::start_group();
    let (header, forwarded) = fixture.start_reservation();
    fixture.finish_reservation(forwarded);
    fixture.send_parent_records(vec![ParentRecord::Fetch(nestsig_wire::FetchRequest {
        header,
        reservation_id: header.attempt_id,
        awaits_holders: false,
        accepts_cached: false,
        label: None,
    })]);
    fixture.deliver_event(Event::OutboundClosed { peer: PEERS[0] });
    let expected =
        ChildRecord::NonceState { request_id: header.request_id, state: NonceState::Unknown };
    assert_eq!(fixture.sent_to_parent.pop(), Some(expected));
}

fn create_page(request_id: u64, label: Option<&Label>) -> ChildRecord {
    let entry = label.map(|label| PageEntry { attempt_id: [1; 16], label: label.clone() });
    let page = Page { last_id: *FULL_RANGE.end(), entries: Vec::from_iter(entry) };
    ChildRecord::Page { request_id, page }
}

#[test]
fn restarted_group_lists_the_reservation_of_a_child_only_to_its_parent() {
    let (mut fixture, label) =
        (Fixture::start_at_depth(1, [Capabilities::LISTS; 2]), Label::from([5; 64]));
    let (timeout, tree_key) = (Duration::from_secs(2), fixture.tree.tree_key());
    let header = RequestHeader { request_id: 1, timeout, attempt_id: [1; 16], tree_key };
    fixture.send_parent_records(vec![ParentRecord::Reserve { header, label: label.clone() }]);
    let Some(ParentRecord::Reserve { label: child_label, .. }) = fixture.sent_to_first_child.pop()
    else {
        panic!("expected a reservation request")
    };

    let (mut fixture, other_link) =
        (Fixture::start_at_depth(1, [Capabilities::LISTS; 2]), LinkId(2));
    fixture.deliver_event(Event::InboundOpened { link: other_link, peer_name: "other".into() });
    let hello = ParentRecord::Hello { parent_keys: vec![fixture.tree.parent_key()] };
    fixture.deliver_event(Event::InboundFrame { link: other_link, frame: encode_frame([hello]) });
    for (link, expected_label) in [(LINK, Some(&label)), (other_link, None)] {
        let request_id = fixture.start_listing(link);
        for peer in PEERS {
            fixture.send_child_record(peer, create_page(request_id, Some(&child_label)));
        }
        assert_eq!(fixture.sent_to_parent.pop(), Some(create_page(7, expected_label)));
    }
}

#[test]
fn silent_child_delays_one_page_and_causes_a_relist_when_it_answers() {
    let mut fixture = Fixture::start_at_depth(1, [Capabilities::LISTS; 2]);
    fixture.sent_to_parent.clear();
    let late_request_id = fixture.start_listing(LINK);
    fixture.send_child_record(PEERS[0], create_page(late_request_id, None));
    assert_eq!(fixture.sent_to_parent, []);
    fixture.now += LIST_TIMEOUT;
    fixture.send_parent_records(Vec::new());
    fixture.start_listing(LINK);
    fixture.send_child_record(PEERS[1], create_page(late_request_id, None));
    let expected = [create_page(7, None), create_page(7, None), ChildRecord::Relist];
    assert_eq!(fixture.sent_to_parent, expected);
}

#[test]
fn child_with_nothing_to_list_is_asked_again_only_after_its_relist() {
    for is_relist_early in [false, true] {
        let mut fixture = Fixture::start_at_depth(1, [Capabilities::LISTS; 2]);
        let request_id = fixture.start_listing(LINK);
        if is_relist_early {
            fixture.send_child_record(PEERS[0], ChildRecord::Relist);
        }
        fixture.send_child_record(PEERS[0], create_page(request_id, None));
        if !is_relist_early {
            assert_eq!(fixture.start_listing(LINK), request_id);
            fixture.send_child_record(PEERS[0], ChildRecord::Relist);
        }
        assert_eq!(fixture.sent_to_parent.last(), Some(&ChildRecord::Relist));
        assert!(fixture.start_listing(LINK) > request_id);
    }
}

#[test]
fn rebuilt_entry_causes_one_relist_after_an_empty_page() {
    let mut fixture = Fixture::start_at_depth(1, [Capabilities::SUPPORTED; 2]);
    let (timeout, range) = (LIST_TIMEOUT, FULL_RANGE);
    let request = ListRequest { request_id: 7, timeout, range, omits_open_links: true };
    for (request_id, expected_count) in [(1, 1), (2, 0)] {
        fixture.send_parent_records(vec![ParentRecord::List(request.clone())]);
        fixture.sent_to_parent.clear();
        let header = RequestHeader {
            request_id,
            timeout,
            attempt_id: [9; 16],
            tree_key: fixture.tree.tree_key(),
        };
        let (reservation_id, label) = ([request_id as u8; 16], Some([5; 64].into()));
        let fetch = FetchRequest {
            header,
            reservation_id,
            awaits_holders: false,
            accepts_cached: false,
            label,
        };
        fixture.send_parent_records(vec![ParentRecord::Fetch(fetch)]);
        let Some(ParentRecord::Fetch(forwarded)) = fixture.sent_to_first_child.pop() else {
            panic!("expected a fetch")
        };
        fixture.finish_reservation(forwarded.header);
        let records = &fixture.sent_to_parent;
        assert!(matches!(records.last(), Some(ChildRecord::Nonce { .. })), "{records:?}");
        assert_eq!(
            records.iter().filter(|record| **record == ChildRecord::Relist).count(),
            expected_count
        );
    }
}

#[test]
fn group_announces_replication_while_each_child_does() {
    let mut fixture = Fixture::start_at_depth(1, [Capabilities::SUPPORTED; 2]);
    let link = LinkId(2);
    fixture.deliver_event(Event::InboundOpened { link, peer_name: "parent".into() });
    let parent_keys = vec![fixture.tree.parent_key(), nestsig_wire::ANNOUNCEMENT_REQUEST_KEY];
    let frame = encode_frame([ParentRecord::Hello { parent_keys }]);
    fixture.deliver_event(Event::InboundFrame { link, frame });
    let list_announcements = |fixture: &Fixture| {
        Vec::from_iter(fixture.sent_to_parent.iter().filter_map(|record| match record {
            ChildRecord::Announcement(announced) => {
                Some(announced.capabilities.contains(Capabilities::REPLICATED))
            }
            _ => None,
        }))
    };
    let capabilities = Capabilities(Capabilities::SUPPORTED.0 | Capabilities::REPLICATED.0);
    for peer in PEERS {
        assert_eq!(list_announcements(&fixture), [false]);
        let announcement = Announcement { capabilities, replica_id: [peer.0 as u8; 16] };
        fixture.send_child_record(peer, ChildRecord::Announcement(announcement));
    }
    assert_eq!(list_announcements(&fixture), [false, true]);
    fixture.deliver_event(Event::OutboundClosed { peer: PEERS[0] });
    assert_eq!(list_announcements(&fixture), [false, true, false]);
}

#[test]
fn reservation_that_is_cancelled_during_a_fetch_is_not_rebuilt() {
    let mut fixture = Fixture::start_at_depth(1, [Capabilities::SUPPORTED; 2]);
    let (timeout, tree_key) = (Duration::from_secs(5), fixture.tree.tree_key());
    let header = RequestHeader { request_id: 1, timeout, attempt_id: [9; 16], tree_key };
    let (reservation_id, label) = ([1; 16], None);
    let fetch =
        FetchRequest { header, reservation_id, awaits_holders: false, accepts_cached: true, label };
    fixture.send_parent_records(vec![ParentRecord::Fetch(fetch)]);
    let Some(ParentRecord::Fetch(forwarded)) = fixture.sent_to_first_child.pop() else {
        panic!("expected a fetch")
    };
    fixture.send_parent_records(vec![ParentRecord::Cancel { attempt_id: reservation_id }]);
    // The group then forgets which cancellations it has forwarded.
    fixture.send_child_record(PEERS[0], ChildRecord::Relist);
    fixture.send_parent_records(vec![ParentRecord::Cancel { attempt_id: [2; 16] }]);
    fixture.finish_reservation(forwarded.header);
    let expected = ChildRecord::NonceState { request_id: 1, state: NonceState::Unknown };
    assert_eq!(fixture.sent_to_parent.last(), Some(&expected));
}
