//! Carries bookmarks between the children and the driver, which checks the store against them.

use std::collections::BTreeSet;
use std::time::Instant;

use crate::fanout::{ChildId, Fanout};
use crate::machine::{Action, StateMachine};
use crate::wire::Bookmark;

/// What the driver learns from the children.
#[derive(Clone, Copy, Debug)]
pub enum BookmarkEvent {
    /// A child returned this bookmark. It precedes every store operation that depends on that link.
    Returned(Bookmark),
    /// A link has opened. It gets no bookmark before the next one is published, because those that
    /// it returned may yet refuse the store.
    Connected,
    /// A replica of every child has returned its bookmarks, since start-up or the last
    /// [`BookmarkRelay::collect_again`].
    Collected,
}

/// The coordinator's part in bookmarks. It does nothing without a listener.
#[derive(Default)]
pub struct BookmarkRelay {
    listener: Option<Box<dyn FnMut(BookmarkEvent) + Send>>,
    unsent_bookmark: Option<Bookmark>,
    is_reconnection_due: bool,
    collected_children: BTreeSet<ChildId>,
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

    /// Reopens every link, so that the children return the other coordinators' latest bookmarks.
    pub fn collect_again(&mut self) {
        self.is_reconnection_due = true;
    }

    pub(super) fn exchange_bookmarks<T, M: StateMachine>(
        &mut self,
        now: Instant,
        child_ids: &[ChildId],
        fanout: &mut Fanout<T>,
        actions: &mut Vec<Action<M>>,
    ) {
        let Some(listener) = &mut self.listener else { return };
        let mut has_new_link = false;
        for (child_id, bookmarks) in fanout.take_bookmarks() {
            bookmarks.into_iter().map(BookmarkEvent::Returned).for_each(&mut *listener);
            listener(BookmarkEvent::Connected);
            self.collected_children.insert(child_id);
            has_new_link = true;
        }
        if std::mem::take(&mut self.is_reconnection_due) {
            self.collected_children.clear();
            let reason = "the record store's server has changed, so bookmarks are collected again";
            let peers = fanout.replicas().list_peers();
            actions.extend(peers.map(|peer| Action::ResetOutbound { peer, reason: reason.into() }));
        } else if has_new_link && child_ids.iter().all(|id| self.collected_children.contains(id)) {
            listener(BookmarkEvent::Collected);
        }
        if let Some(bookmark) = self.unsent_bookmark.take().filter(|_| !has_new_link) {
            fanout.send_bookmark(now, bookmark);
        }
    }
}
