//! Carries bookmarks between the children and the driver, which checks the store against them.

use std::collections::BTreeSet;
use std::time::Instant;

use crate::fanout::{BookmarkCollection, Fanout};
use crate::machine::{Action, Event, PeerId, StateMachine};
use crate::wire::Bookmark;

/// What the driver learns from the children.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BookmarkEvent {
    /// A link returned these bookmarks. They precede every store operation that depends on it.
    Returned(Vec<Bookmark>),
    /// A link has opened. It gets no bookmark before the next one is published, because those that
    /// it returned may yet refuse the store.
    Connected,
    /// The collection with this index has progressed. The one at start-up has index 0.
    Collected(u64, CollectionProgress),
    /// A replica holds the bookmark that [`BookmarkRelay::request_confirmation`] gave this index, or
    /// no replica is known to keep bookmarks.
    Confirmed(u64),
}

/// Which replicas have returned their bookmarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum CollectionProgress {
    /// None.
    #[default]
    Empty,
    /// At least one.
    Partial,
    /// Every replica of every child. Disconnected ones are excepted if another still held the last
    /// published bookmark, and so has forgotten no later one.
    Complete,
}

/// The coordinator's part in bookmarks. It does nothing without a listener.
#[derive(Default)]
pub struct BookmarkRelay {
    listener: Option<Box<dyn FnMut(BookmarkEvent) + Send>>,
    unsent_bookmark: Option<Bookmark>,
    last_sent_bookmark: Option<Bookmark>,
    collection: BookmarkCollection,
    collection_index: u64,
    /// Whether the current collection has returned `last_sent_bookmark`.
    has_current_replica: bool,
    reported_progress: CollectionProgress,
    /// The index under which `unsent_bookmark` must be confirmed.
    unsent_index: Option<u64>,
    confirmed_index: u64,
    /// The replicas whose latest link, open or closed, announced that they keep bookmarks.
    capable_peers: BTreeSet<PeerId>,
}

impl BookmarkRelay {
    /// Sets the function that receives the events. It must not block.
    pub fn set_listener(&mut self, listener: impl FnMut(BookmarkEvent) + Send + 'static) {
        self.listener = Some(Box::new(listener));
    }

    /// Gives `bookmark` to the connected children.
    pub fn publish_bookmark(&mut self, bookmark: Bookmark) {
        self.unsent_bookmark = Some(bookmark);
    }

    /// Requests [`BookmarkEvent::Confirmed`] for the bookmark that was just published. `index` must be
    /// positive and grow. If that bookmark is lost, only a later one is confirmed.
    pub fn request_confirmation(&mut self, index: u64) {
        self.unsent_index = Some(index);
    }

    /// Asks every replica for the other coordinators' latest bookmarks. No link in use is closed.
    pub fn collect_again(&mut self, collection_index: u64) {
        self.collection.restart_collection();
        self.collection_index = collection_index;
        (self.has_current_replica, self.reported_progress) = (false, CollectionProgress::Empty);
    }

    /// Consumes the event of a link that only collects bookmarks, and returns any other.
    pub(super) fn intercept_event(&mut self, event: Event) -> Option<Event> {
        self.collection.intercept_event(event)
    }

    pub(super) fn exchange_bookmarks<T, M: StateMachine>(
        &mut self,
        now: Instant,
        fanout: &mut Fanout<T>,
        actions: &mut Vec<Action<M>>,
    ) {
        let Some(listener) = &mut self.listener else { return };
        let new_links = Vec::from_iter(fanout.take_bookmarks());
        let (replicas, has_new_link) = (fanout.replicas(), !new_links.is_empty());
        for (peer, bookmarks) in new_links {
            listener(BookmarkEvent::Returned(bookmarks));
            listener(BookmarkEvent::Connected);
            self.collection.record_new_link(peer);
            if fanout.supports_bookmarks(peer) {
                self.capable_peers.insert(peer);
            } else {
                self.capable_peers.remove(&peer);
            }
        }
        for bookmarks in self.collection.advance_links(replicas, actions) {
            self.has_current_replica |=
                self.last_sent_bookmark.is_some_and(|sent| bookmarks.contains(&sent));
            listener(BookmarkEvent::Returned(bookmarks));
        }
        if self.reported_progress < CollectionProgress::Complete {
            let progress = if self.collection.have_all_answered(replicas, self.has_current_replica)
            {
                CollectionProgress::Complete
            } else if self.collection.has_answer() {
                CollectionProgress::Partial
            } else {
                CollectionProgress::Empty
            };
            if std::mem::replace(&mut self.reported_progress, progress) != progress {
                listener(BookmarkEvent::Collected(self.collection_index, progress));
            }
        }
        let has_capable_peer =
            replicas.list_configured_peers().any(|peer| self.capable_peers.contains(&peer));
        let mut confirmed_index = fanout.get_confirmed_bookmark_index();
        let unsent_index = self.unsent_index.take();
        if let Some(bookmark) = self.unsent_bookmark.take().filter(|_| !has_new_link) {
            self.last_sent_bookmark = Some(bookmark);
            fanout.send_bookmark(now, bookmark);
            match unsent_index {
                Some(index) if has_capable_peer => fanout.request_bookmark_confirmation(now, index),
                Some(index) => confirmed_index = index,
                None => {}
            }
        }
        if confirmed_index > self.confirmed_index {
            self.confirmed_index = confirmed_index;
            listener(BookmarkEvent::Confirmed(confirmed_index));
        }
    }
}
