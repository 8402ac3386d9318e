//! A coordinator's collection of bookmarks from two children with two replicas each.

#![allow(clippy::unwrap_used, reason = "test support")]

use std::sync::mpsc;
use std::time::{Duration, Instant};

use nestsig_coordinator::CollectionProgress::{Complete, Partial};
use nestsig_coordinator::{
    BookmarkEvent, CollectionProgress, Coordinator, CoordinatorConfig, HedgingPolicy, TreeConfig,
};
use nestsig_musig::{PublicKey, SecretKey};
use nestsig_node::{ChildConfig, DEFAULT_HEARTBEAT_TIMEOUT};
use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::progress::PROGRESS_QUERY_FLAG;
use nestsig_wire::report::AuditSecretKey;
use nestsig_wire::{
    Announcement, Bookmark, Capabilities, ChildRecord, NonceState, ParentRecord, decode_frame,
    encode_frame,
};

/// Its issuer names the replica ID that every link announces.
const BOOKMARK: Bookmark = Bookmark { issuer: [1; 16], payload: [2; 96] };
/// An earlier process of the replica has received it.
const RESTORED_BOOKMARK: Bookmark = Bookmark { issuer: [9; 16], ..BOOKMARK };

/// A dialed link, with the name of its child.
type Link = (PeerId, u8);

struct Fixture {
    coordinator: Coordinator,
    events: mpsc::Receiver<BookmarkEvent>,
    now: Instant,
    links: Vec<Link>,
    closed_peers: Vec<PeerId>,
    sent_records: Vec<ParentRecord>,
}

fn get_child_key(name: u8) -> PublicKey {
    SecretKey::from_bytes(&[name; 32]).unwrap().public_key()
}

fn build_config(names: [u8; 2], hosts: &[&str]) -> CoordinatorConfig {
    let children = names.map(|name| ChildConfig {
        name: name.to_string(),
        key: get_child_key(name),
        addresses: hosts.iter().map(|host| format!("{host}:{name}")).collect(),
        heartbeat_timeout: DEFAULT_HEARTBEAT_TIMEOUT,
    });
    CoordinatorConfig {
        children: children.into(),
        trees: vec![TreeConfig {
            name: "tree".into(),
            children: names.map(|name| name.to_string()).into(),
        }],
        audit_key: AuditSecretKey::from_bytes(&[3; 32]),
        hedging: HedgingPolicy::Off,
        max_batch_delay: Duration::ZERO,
    }
}

impl Fixture {
    fn new() -> Self {
        Self::with_addresses(&["near", "far"])
    }

    fn with_addresses(hosts: &[&str]) -> Self {
        let mut coordinator = Coordinator::new(build_config([1, 2], hosts), [4; 32]).unwrap();
        let ((sender, events), (links, closed_peers)) = (mpsc::channel(), Default::default());
        coordinator.get_bookmark_relay().set_listener(move |event| sender.send(event).unwrap());
        let mut fixture = Self {
            coordinator,
            events,
            now: Instant::now(),
            links,
            closed_peers,
            sent_records: Vec::new(),
        };
        fixture.deliver_events([]);
        fixture
    }

    fn deliver_events(&mut self, events: impl IntoIterator<Item = Event>) {
        events.into_iter().for_each(|event| self.coordinator.handle_event(self.now, event));
        let mut actions = Vec::new();
        self.coordinator.advance(self.now, &mut actions);
        for action in actions {
            match action {
                Action::Connect { peer, name, .. } => {
                    self.links.push((peer, name.parse().unwrap()))
                }
                Action::Disconnect { peer } | Action::ResetOutbound { peer, .. } => {
                    self.closed_peers.push(peer);
                }
                Action::SendOutbound { frame, .. } => {
                    self.sent_records
                        .extend(decode_frame::<ParentRecord>(frame).map(Result::unwrap));
                }
                _ => {}
            }
        }
    }

    /// Completes the handshake of link `index`, and returns the progress that this causes.
    fn open_link(
        &mut self,
        index: usize,
        bookmark: Option<Bookmark>,
    ) -> Option<(u64, CollectionProgress)> {
        let (peer, name) = self.links[index];
        let mut replica_id = [1; 16];
        replica_id[15] = index as u8;
        let announcement = Announcement { capabilities: Capabilities::SUPPORTED, replica_id };
        let hello = ChildRecord::Hello { key: get_child_key(name).to_bytes(), epoch: [0; 16] };
        let records = [ChildRecord::Announcement(announcement)].into_iter();
        let frame = encode_frame(records.chain(bookmark.map(ChildRecord::Bookmark)).chain([hello]));
        self.deliver_events([Event::OutboundOpened { peer }, Event::OutboundFrame { peer, frame }]);
        let events = Vec::from_iter(self.events.try_iter());
        let expected = Vec::from_iter(bookmark);
        assert!(matches!(&events[0], BookmarkEvent::Returned(_, actual) if *actual == expected));
        match events.last() {
            Some(&BookmarkEvent::Collected(index, progress)) => Some((index, progress)),
            _ => None,
        }
    }

    /// Publishes a bookmark with `index`, and returns the ID of the query that follows it.
    fn request_confirmation(&mut self, index: u64) -> Option<u64> {
        self.sent_records.clear();
        self.coordinator.get_bookmark_relay().publish_bookmark(index, BOOKMARK);
        self.deliver_events([]);
        self.sent_records.windows(2).find_map(|records| match records {
            [
                ParentRecord::Bookmark(_) | ParentRecord::Exchange(_),
                ParentRecord::Query { request_id, .. },
            ] => Some(*request_id),
            _ => None,
        })
    }

    /// Advances the time in steps of 10 ms, and returns the events.
    fn advance_time(&mut self, duration_ms: u64) -> Vec<BookmarkEvent> {
        for _ in 0..duration_ms / 10 {
            self.now += Duration::from_millis(10);
            self.deliver_events([]);
        }
        self.events.try_iter().collect()
    }

    fn count_sent_bookmarks(&self) -> usize {
        self.sent_records
            .iter()
            .filter(|record| {
                matches!(record, ParentRecord::Bookmark(_) | ParentRecord::Exchange(_))
            })
            .count()
    }

    fn count_sent_exchanges(&self) -> usize {
        self.sent_records
            .iter()
            .filter(|record| matches!(record, ParentRecord::Exchange(_)))
            .count()
    }

    /// Delivers `bookmarks` and the reply to `request_id` on link `index`, and returns the events.
    fn send_reply(
        &mut self,
        index: usize,
        bookmarks: &[Bookmark],
        request_id: u64,
    ) -> Vec<BookmarkEvent> {
        let reply = ChildRecord::NonceState { request_id, state: NonceState::Lost };
        let frame =
            encode_frame(bookmarks.iter().copied().map(ChildRecord::Bookmark).chain([reply]));
        self.deliver_events([Event::OutboundFrame { peer: self.links[index].0, frame }]);
        self.events.try_iter().collect()
    }

    fn collect_again(&mut self, collection_index: u64) {
        self.coordinator.get_bookmark_relay().collect_again(collection_index);
        self.deliver_events([]);
    }
}

#[test]
fn each_collection_waits_for_every_replica_and_closes_no_link_in_use() {
    let mut fixture = Fixture::new();
    let progress = [0, 2, 1, 3].map(|index| fixture.open_link(index, Some(BOOKMARK)));
    assert_eq!(progress, [Some((0, Partial)), None, None, Some((0, Complete))]);

    fixture.collect_again(1);
    let progress = [4, 6, 5, 7].map(|index| fixture.open_link(index, Some(BOOKMARK)));
    assert_eq!(progress, [Some((1, Partial)), None, None, Some((1, Complete))]);
    assert_eq!(fixture.closed_peers, [4, 6, 5, 7].map(|index| fixture.links[index].0));
    assert!(fixture.links[..4].iter().all(|(peer, _)| !fixture.closed_peers.contains(peer)));
}

#[test]
fn disconnected_replica_is_awaited_unless_another_still_holds_the_last_bookmark() {
    let earlier = Bookmark { payload: [3; 96], ..BOOKMARK };
    for held in [None, Some(earlier)] {
        let mut fixture = Fixture::new();
        fixture.open_link(0, None);
        fixture.coordinator.get_bookmark_relay().publish_bookmark(1, BOOKMARK);
        fixture.collect_again(1);
        assert_eq!(fixture.open_link(4, held), Some((1, Partial)), "{held:?}");
        fixture.collect_again(2);
        assert_eq!(fixture.open_link(5, Some(BOOKMARK)), Some((2, Complete)));
    }
}

#[test]
fn only_the_reply_to_its_query_confirms_a_bookmark() {
    let mut fixture = Fixture::new();
    fixture.open_link(0, None);
    let (peer, query_id) = (fixture.links[0].0, fixture.request_confirmation(1).unwrap());
    for (request_id, expected) in
        [(query_id + 1, None), (query_id, Some(BookmarkEvent::Confirmed(1)))]
    {
        let frame = encode_frame([ChildRecord::NonceState { request_id, state: NonceState::Lost }]);
        fixture.deliver_events([Event::OutboundFrame { peer, frame }]);
        assert_eq!(fixture.events.try_recv().ok(), expected);
    }

    fixture.deliver_events([Event::OutboundClosed { peer }]);
    assert_eq!(fixture.request_confirmation(2), None);
    assert_eq!(fixture.events.try_recv().ok(), None);
}

#[test]
fn restarted_replicas_suffice_only_as_a_majority_or_as_a_whole_child() {
    for (indexes, is_sufficient) in [(&[0, 2][..], false), (&[0, 1], true), (&[0, 2, 3], true)] {
        let mut fixture = Fixture::new();
        let progress =
            indexes.iter().map(|index| fixture.open_link(*index, Some(RESTORED_BOOKMARK)));
        assert_eq!(progress.flatten().count(), usize::from(is_sufficient), "{indexes:?}");
    }
    let mut fixture = Fixture::with_addresses(&["a", "b", "c"]);
    let progress = [0, 1, 3, 4].map(|index| fixture.open_link(index, Some(RESTORED_BOOKMARK)));
    assert_eq!(progress, [None, None, None, Some((0, Partial))]);
}

#[test]
fn bookmark_goes_to_every_connected_replica_at_once() {
    let mut fixture = Fixture::with_addresses(&["a", "b", "c", "d", "e", "f"]);
    (0..11).for_each(|index| _ = fixture.open_link(index, None));
    fixture.request_confirmation(1).unwrap();
    assert_eq!(fixture.count_sent_bookmarks(), 11);
    fixture.open_link(11, None);
    fixture.advance_time(200);
    assert_eq!(fixture.count_sent_bookmarks(), 11, "a new link must wait for the next bookmark");
}

#[test]
fn idle_replicas_that_confirm_nothing_are_found_silent() {
    let mut fixture = Fixture::new();
    (0..4).for_each(|index| _ = fixture.open_link(index, None));
    fixture.request_confirmation(1).unwrap();
    assert_eq!(fixture.advance_time(400), []);
    let expected = BookmarkEvent::HoldersChanged { has_holders: Some(true), is_reachable: false };
    assert_eq!(fixture.advance_time(400), [expected]);
}

#[test]
fn holders_remain_required_until_their_replacements_answer() {
    for names in [[1, 2], [5, 6]] {
        let mut fixture = Fixture::new();
        (0..4).for_each(|index| _ = fixture.open_link(index, None));
        fixture.coordinator.reconfigure(build_config(names, &["moved"])).unwrap();
        let expected =
            BookmarkEvent::HoldersChanged { has_holders: Some(true), is_reachable: false };
        assert_eq!(fixture.advance_time(10), [expected]);
    }
}

#[test]
fn first_bookmark_after_a_collection_is_an_exchange_that_every_responsive_replica_confirms() {
    use BookmarkEvent::{Confirmed, Exchanged};
    let mut fixture = Fixture::new();
    (0..3).for_each(|index| _ = fixture.open_link(index, None));
    for (index, expected_count) in [(1, 3), (2, 0), (3, 3)] {
        if index == 3 {
            fixture.collect_again(1);
            // The third replica does not answer this collection.
            (4..6).for_each(|link_index| _ = fixture.open_link(link_index, None));
        }
        let query_id = fixture.request_confirmation(index).unwrap();
        assert_eq!(fixture.count_sent_exchanges(), expected_count);
        let awaited_count = [3, 1, 3][index as usize - 1];
        for link_index in 1..awaited_count {
            assert_eq!(fixture.send_reply(link_index, &[], query_id), []);
        }
        let expected = [Exchanged(vec![RESTORED_BOOKMARK]), Confirmed(index)];
        assert_eq!(fixture.send_reply(0, &[RESTORED_BOOKMARK], query_id), expected);
    }
}

#[test]
fn replica_that_was_silent_during_the_collection_does_not_delay_the_exchange() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|index| _ = fixture.open_link(index, None));
    fixture.collect_again(1);
    fixture.open_link(4, None);
    for _ in 0..20 {
        fixture.send_reply(0, &[], PROGRESS_QUERY_FLAG);
        fixture.advance_time(50);
    }
    let query_id = fixture.request_confirmation(1).unwrap();
    assert_eq!(fixture.send_reply(0, &[], query_id), [BookmarkEvent::Confirmed(1)]);
}

#[test]
fn replica_that_ignores_the_exchange_delays_confirmations_by_at_most_1_s() {
    for answers_heartbeats in [false, true] {
        let mut fixture = Fixture::new();
        (0..2).for_each(|index| _ = fixture.open_link(index, None));
        let query_id = fixture.request_confirmation(1).unwrap();
        let step_count = (1..=20).find(|_| {
            let mut events = fixture.send_reply(0, &[], query_id);
            if answers_heartbeats {
                events.extend(fixture.send_reply(1, &[], PROGRESS_QUERY_FLAG));
            }
            events.extend(fixture.advance_time(50));
            events.contains(&BookmarkEvent::Confirmed(1))
        });
        assert_eq!(step_count.unwrap() == 20, answers_heartbeats, "{step_count:?}");
    }
}

#[test]
fn bookmark_without_an_exchange_or_beyond_the_rate_limit_closes_the_link() {
    let mut fixture = Fixture::new();
    (0..2).for_each(|index| _ = fixture.open_link(index, None));
    fixture.send_reply(0, &[BOOKMARK], PROGRESS_QUERY_FLAG);
    let query_id = fixture.request_confirmation(1).unwrap();
    for _ in 0..2 {
        fixture.now += Duration::from_secs(1);
        fixture.send_reply(1, &[BOOKMARK; 64], query_id);
    }
    assert_eq!(fixture.closed_peers, [fixture.links[0].0]);
    fixture.send_reply(1, &[BOOKMARK], query_id);
    assert_eq!(fixture.closed_peers, [0, 1].map(|index| fixture.links[index].0));
}

#[test]
fn bookmarks_that_were_forwarded_during_a_pause_count_for_up_to_5_s() {
    for (pause_s, limit) in [(3, 192), (60, 320)] {
        let mut fixture = Fixture::new();
        fixture.open_link(0, None);
        let query_id = fixture.request_confirmation(1).unwrap();
        fixture.send_reply(0, &[BOOKMARK], query_id);
        fixture.now += Duration::from_secs(pause_s);
        fixture.send_reply(0, &vec![BOOKMARK; limit], query_id);
        assert_eq!(fixture.closed_peers, []);
        fixture.send_reply(0, &[BOOKMARK], query_id);
        assert_eq!(fixture.closed_peers, [fixture.links[0].0]);
    }
}
