//! Carries bookmarks between the children and the driver, which checks the store against them.
//!
//! Two coordinators can come to use different copies of one store only if one of them starts a collection.
//! Its next bookmark, which the other copy lacks, is an exchange, and no bookmark counts as confirmed until
//! every responsive replica has confirmed that. Whichever replica confirms a bookmark of the other
//! coordinator has therefore shown it to this one, or has shown the exchange to that one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_node::fanout::{
    BookmarkCollection, Fanout, ReplicaSet, find_confirmed_index, is_exchange_pending,
    is_replica_reachable,
};
use nestsig_wire::Bookmark;
use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};

use crate::trees::Trees;

/// A bookmark that is unconfirmed for at most this long starts the heartbeats of idle replicas.
const CONFIRMATION_CHECK_DELAY: Duration = Duration::from_millis(100);
/// How long confirmations wait for a replica that answers heartbeats, but not the exchange.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the driver learns from the children.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BookmarkEvent {
    /// A link to this replica returned these bookmarks. They precede every store operation that depends on it.
    Returned(PeerId, Vec<Bookmark>),
    /// An open link delivered these bookmarks. They precede its later confirmations.
    Exchanged(Vec<Bookmark>),
    /// The state of the replicas that keep bookmarks has changed.
    HoldersChanged {
        /// Whether there are any, or `None` if only one that has never answered might be one.
        has_holders: Option<bool>,
        /// Whether one of them can be expected to confirm a bookmark.
        is_reachable: bool,
    },
    /// A link has opened. It gets no bookmark before the next one is published, because those that
    /// it returned may yet refuse the store.
    Connected,
    /// The collection with this index has progressed. The one at start-up has index 0.
    Collected(u64, CollectionProgress),
    /// A replica holds the bookmark that was published with this index.
    Confirmed(u64),
}

/// Which replicas have returned their bookmarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CollectionProgress {
    /// None, or only ones that may have been down while the others received later bookmarks.
    #[default]
    Insufficient,
    /// One that has received a bookmark since it started, a majority, or all replicas of a child of
    /// each tree. Replicas without bookmarks suffice only if no other has answered.
    Partial,
    /// Every replica of every child. Disconnected ones are excepted if another still held the last
    /// published bookmark, and so has forgotten no later one.
    Complete,
}

/// The coordinator's part in bookmarks. It does nothing without a listener.
#[derive(Default)]
pub struct BookmarkRelay {
    listener: Option<Box<dyn FnMut(BookmarkEvent) + Send>>,
    /// The last published bookmark, with its index.
    latest: Option<(u64, Bookmark)>,
    is_latest_unsent: bool,
    confirmation_check_at: Option<Instant>,
    /// The index of the latest bookmark at the last such check.
    due_index: u64,
    confirmed_index: u64,
    collection: BookmarkCollection,
    collection_index: u64,
    /// The bookmarks from this index on follow the current collection.
    min_exchange_index: u64,
    has_sent_exchange: bool,
    /// Set while confirmations wait for that exchange.
    exchange_deadline: Option<Instant>,
    /// Whether the current collection has returned `latest`.
    has_current_replica: bool,
    reported_progress: CollectionProgress,
    /// Whether each replica's latest link, open or closed, announced that it keeps bookmarks.
    keeps_bookmarks: BTreeMap<PeerId, bool>,
    /// The fields of the last [`BookmarkEvent::HoldersChanged`].
    reported_holders: (Option<bool>, bool),
}

impl BookmarkRelay {
    /// Sets the function that receives the events. It must not block.
    pub fn set_listener(&mut self, listener: impl FnMut(BookmarkEvent) + Send + 'static) {
        self.listener = Some(Box::new(listener));
    }

    /// Gives `bookmark` to the connected children. `index` must be positive and grow. The first half
    /// of its issuer is overwritten.
    pub fn publish_bookmark(&mut self, index: u64, bookmark: Bookmark) {
        (self.latest, self.is_latest_unsent) = (Some((index, bookmark)), true);
    }

    /// Asks every replica for the other coordinators' latest bookmarks. No link in use is closed.
    pub fn collect_again(&mut self, collection_index: u64) {
        self.collection.restart_collection();
        self.collection_index = collection_index;
        self.min_exchange_index = self.latest.map_or(0, |(index, _)| index + 1);
        (self.has_current_replica, self.has_sent_exchange, self.reported_progress) =
            Default::default();
    }

    /// Consumes the event of a link that only collects bookmarks, and returns any other.
    pub(crate) fn intercept_event(&mut self, event: Event) -> Option<Event> {
        self.collection.intercept_event(event)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<Instant> {
        self.confirmation_check_at.into_iter().chain(self.exchange_deadline).min()
    }

    /// Returns whether replicas keep bookmarks, but none of them can be expected to confirm one.
    pub(crate) fn lacks_holder(&self) -> bool {
        self.reported_holders == (Some(true), false)
    }

    /// Returns whether a confirmation or a collection is late, so that idle replicas need heartbeats. A
    /// replica that the collection finds silent does not delay the exchange too.
    pub(crate) fn is_overdue(&self) -> bool {
        let (_, is_reachable) = self.reported_holders;
        let is_collecting = self.collection_index > 0
            && !self.has_sent_exchange
            && self.reported_progress != CollectionProgress::Complete;
        is_reachable && (is_collecting || self.confirmed_index < self.due_index)
    }

    pub(crate) fn exchange_bookmarks<T, M: StateMachine>(
        &mut self,
        now: Instant,
        fanout: &mut Fanout<T>,
        trees: &Trees,
        actions: &mut Vec<Action<M>>,
    ) {
        let Some(mut listener) = self.listener.take() else { return };
        let mut has_new_link = false;
        for answer in fanout.take_bookmarks(self.latest.map_or(0, |(index, _)| index)) {
            has_new_link = true;
            self.collection.record_new_link(&answer);
            self.keeps_bookmarks.insert(answer.peer, answer.keeps_bookmarks);
            listener(BookmarkEvent::Returned(answer.peer, answer.bookmarks));
        }
        fanout.take_exchanged_bookmarks().map(BookmarkEvent::Exchanged).for_each(&mut listener);
        self.send_bookmark(now, fanout);
        let replicas = fanout.replicas();
        for answer in self.collection.advance_links(replicas, actions) {
            self.has_current_replica |= self.latest.is_some_and(|(_, latest)| {
                answer.bookmarks.iter().any(|bookmark| bookmark.payload == latest.payload)
            });
            listener(BookmarkEvent::Returned(answer.peer, answer.bookmarks));
        }
        let holders @ (has_holders, is_reachable) = self.survey_holders(replicas);
        if std::mem::replace(&mut self.reported_holders, holders) != holders {
            listener(BookmarkEvent::HoldersChanged { has_holders, is_reachable });
        }
        if has_new_link {
            listener(BookmarkEvent::Connected);
        }
        let progress = self.measure_progress(replicas, trees);
        if std::mem::replace(&mut self.reported_progress, progress) != progress {
            listener(BookmarkEvent::Collected(self.collection_index, progress));
        }
        let is_awaited =
            |peer| is_exchange_pending(replicas, peer) && is_replica_reachable(replicas, peer);
        self.exchange_deadline.take_if(|deadline| {
            *deadline <= now || !replicas.list_configured_peers().any(is_awaited)
        });
        let confirmed_index = find_confirmed_index(replicas);
        if confirmed_index > self.confirmed_index && self.exchange_deadline.is_none() {
            self.confirmed_index = confirmed_index;
            listener(BookmarkEvent::Confirmed(confirmed_index));
        }
        self.listener = Some(listener);
    }

    fn send_bookmark<T>(&mut self, now: Instant, fanout: &mut Fanout<T>) {
        let Some(latest @ (index, _)) = self.latest else { return };
        if std::mem::take(&mut self.is_latest_unsent) {
            fanout.send_bookmark(now, latest, self.min_exchange_index);
            if index >= self.min_exchange_index && !self.has_sent_exchange {
                (self.has_sent_exchange, self.exchange_deadline) =
                    (true, Some(now + EXCHANGE_TIMEOUT));
            }
            self.confirmation_check_at.get_or_insert(now + CONFIRMATION_CHECK_DELAY);
        }
        if self.confirmation_check_at.take_if(|due_at| *due_at <= now).is_some() {
            self.due_index = index;
        }
    }

    fn survey_holders(&self, replicas: &ReplicaSet) -> (Option<bool>, bool) {
        let (mut has_holders, mut has_unknown_replica) = (false, false);
        for peer in replicas.list_configured_peers() {
            match self.keeps_bookmarks.get(&peer) {
                Some(true) if is_replica_reachable(replicas, peer) => return (Some(true), true),
                Some(keeps_bookmarks) => has_holders |= keeps_bookmarks,
                None => has_unknown_replica = true,
            }
        }
        if !has_holders && has_unknown_replica && self.reported_holders.0 == Some(true) {
            has_holders = self.may_have_moved_holder(replicas);
        }
        ((has_holders || !has_unknown_replica).then_some(has_holders), false)
    }

    /// Returns whether an address that has never answered stands in for a removed one that kept bookmarks:
    /// it belongs to the same child, or no configured address has answered.
    fn may_have_moved_holder(&self, replicas: &ReplicaSet) -> bool {
        let is_unknown = |peer: &PeerId| !self.keeps_bookmarks.contains_key(peer);
        let mut holders = self.keeps_bookmarks.iter().filter(|(_, is_holder)| **is_holder);
        holders.any(|(holder, _)| {
            let mut unknown_peers = replicas.list_configured_peers().filter(is_unknown);
            unknown_peers.any(|peer| replicas.share_child_name_or_key(*holder, peer))
                || replicas.list_configured_peers().all(|peer| is_unknown(&peer))
        })
    }

    fn measure_progress(&self, replicas: &ReplicaSet, trees: &Trees) -> CollectionProgress {
        if self.reported_progress == CollectionProgress::Complete
            || self.collection.have_all_answered(replicas, self.has_current_replica)
        {
            CollectionProgress::Complete
        } else if self.collection.has_sufficient_answers(replicas, trees.list_children()) {
            CollectionProgress::Partial
        } else {
            CollectionProgress::Insufficient
        }
    }
}
