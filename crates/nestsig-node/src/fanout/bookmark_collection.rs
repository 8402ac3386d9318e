//! Collects the bookmarks of every replica without disturbing its link.
//!
//! A child returns bookmarks only when a link opens, and closing a link destroys the reserved nonces
//! in use. Each connected replica therefore gets a second link, which ends at its hello.

use std::collections::BTreeMap;

use nestsig_wire::machine::{Action, Event, PeerId, StateMachine};
use nestsig_wire::{
    ANNOUNCEMENT_REQUEST_KEY, Bookmark, Capabilities, ChildRecord, ParentRecord, decode_frame,
    encode_frame,
};

use super::ReplicaSet;
use super::bookmark_confirmation::has_received_bookmark;
use super::handshake::Handshake;
use crate::control::ChildId;

/// Set in the [`PeerId`] of a second link. The other bits are those of its replica.
const SECOND_LINK_FLAG: u32 = 1 << 31;

/// What a replica's answer is worth as evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evidence {
    /// It has no bookmarks: it is new, or does not keep them.
    Empty,
    /// It has received none since it started.
    Stale,
    Current,
}

/// The bookmarks that one link has returned.
pub struct BookmarkAnswer {
    pub peer: PeerId,
    pub bookmarks: Vec<Bookmark>,
    pub keeps_bookmarks: bool,
    evidence: Evidence,
}

impl BookmarkAnswer {
    /// Returns the answer of a completed `handshake` once.
    pub(super) fn take_from(peer: PeerId, handshake: &mut Handshake) -> Option<Self> {
        let bookmarks = handshake.take_bookmarks()?;
        let evidence = match handshake.announcement() {
            _ if bookmarks.is_empty() => Evidence::Empty,
            Some(announced) if has_received_bookmark(announced, &bookmarks) => Evidence::Current,
            _ => Evidence::Stale,
        };
        let keeps_bookmarks = handshake.supports(Capabilities::BOOKMARKS);
        Some(Self { peer, bookmarks, keeps_bookmarks, evidence })
    }
}

/// One request for the bookmarks of all replicas. The default is the one at start-up, which the
/// replicas' own links answer.
#[derive(Default)]
pub struct BookmarkCollection {
    uses_second_links: bool,
    /// The open or opening second links, by replica.
    handshakes: BTreeMap<PeerId, Handshake>,
    /// The replicas whose second links belong to an earlier collection.
    stale_peers: Vec<PeerId>,
    events: Vec<(PeerId, Event)>,
    answered_peers: BTreeMap<PeerId, Evidence>,
}

impl BookmarkCollection {
    /// Discards the answers so far.
    pub fn restart_collection(&mut self) {
        let mut stale_peers = std::mem::take(&mut self.stale_peers);
        stale_peers.extend(self.handshakes.keys());
        *self = Self { uses_second_links: true, stale_peers, ..Self::default() };
    }

    /// Consumes the event of a second link, and returns any other.
    pub fn intercept_event(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::OutboundConnected { peer, .. }
            | Event::OutboundOpened { peer }
            | Event::OutboundFrame { peer, .. }
            | Event::OutboundClosed { peer }
                if peer.0 & SECOND_LINK_FLAG != 0 =>
            {
                self.events.push((PeerId(peer.0 & !SECOND_LINK_FLAG), event));
                None
            }
            _ => Some(event),
        }
    }

    /// Records the `answer` of a replica's own link.
    pub fn record_new_link(&mut self, answer: &BookmarkAnswer) {
        // Its bookmarks may have been sent before a restart of the collection.
        if !self.uses_second_links {
            self.answered_peers.insert(answer.peer, answer.evidence);
        }
    }

    /// Opens and closes second links, and returns the bookmarks that each has delivered.
    pub fn advance_links<M: StateMachine>(
        &mut self,
        replicas: &ReplicaSet,
        actions: &mut Vec<Action<M>>,
    ) -> Vec<BookmarkAnswer> {
        let mut bookmarks = Vec::new();
        if !self.uses_second_links {
            return bookmarks;
        }
        for (peer, event) in std::mem::take(&mut self.events) {
            match self.handle_event(replicas, peer, event, actions) {
                Ok(returned) => bookmarks.extend(returned),
                Err(reason) => {
                    actions.push(Action::ResetOutbound { peer: get_link_id(peer), reason });
                }
            }
        }
        let needs_link = |peer: &PeerId| {
            replicas[*peer].is_connected() && !self.answered_peers.contains_key(peer)
        };
        let finished = self.handshakes.extract_if(.., |peer, _| !needs_link(peer));
        let closed_peers = self.stale_peers.drain(..).chain(finished.map(|(peer, _)| peer));
        actions.extend(closed_peers.map(|peer| Action::Disconnect { peer: get_link_id(peer) }));
        for peer in replicas.list_configured_peers().filter(needs_link) {
            self.handshakes.entry(peer).or_insert_with(|| {
                actions.push(Action::Connect {
                    peer: get_link_id(peer),
                    name: replicas.get_peer_name(peer).clone(),
                    address: replicas[peer].address.clone(),
                });
                Handshake::default()
            });
        }
        bookmarks
    }

    /// Returns the bookmarks of `peer` if `event` completes the handshake of its second link.
    fn handle_event<M: StateMachine>(
        &mut self,
        replicas: &ReplicaSet,
        peer: PeerId,
        event: Event,
        actions: &mut Vec<Action<M>>,
    ) -> Result<Option<BookmarkAnswer>, String> {
        let Some(handshake) = self.handshakes.get_mut(&peer) else { return Ok(None) };
        match event {
            Event::OutboundOpened { .. } => {
                *handshake = Handshake::default();
                let mut parent_keys = replicas.get_child(peer).parent_keys.clone();
                parent_keys.push(ANNOUNCEMENT_REQUEST_KEY);
                let frame = encode_frame([ParentRecord::Hello { parent_keys }]);
                actions.push(Action::SendOutbound { peer: get_link_id(peer), frame });
            }
            Event::OutboundFrame { frame, .. } => {
                for record in decode_frame(frame) {
                    match record.map_err(|error| error.to_string())? {
                        ChildRecord::Hello { .. } => {
                            let answer = BookmarkAnswer::take_from(peer, handshake);
                            self.answered_peers.extend(answer.iter().map(|it| (peer, it.evidence)));
                            return Ok(answer);
                        }
                        record => handshake.receive_record(record)?,
                    }
                }
            }
            _ => {}
        }
        Ok(None)
    }

    /// Returns whether the replicas that have answered can stand in for the others, given the children
    /// of all `trees`.
    pub fn has_sufficient_answers<'a>(
        &self,
        replicas: &ReplicaSet,
        mut trees: impl Iterator<Item = &'a [ChildId]>,
    ) -> bool {
        let get_evidence = |peer: &PeerId| self.answered_peers.get(peer).copied();
        let count_peers = |expected| {
            replicas.list_configured_peers().filter(|peer| get_evidence(peer) == expected).count()
        };
        if count_peers(Some(Evidence::Current)) > 0 {
            return true;
        }
        let stale_count = count_peers(Some(Evidence::Stale));
        if stale_count == 0 {
            return count_peers(Some(Evidence::Empty)) > 0;
        }
        let list_evidence = |child: &ChildId| replicas.get_peers(*child).iter().map(get_evidence);
        let has_answered = |child: &ChildId| list_evidence(child).all(|actual| actual.is_some());
        let has_all_bookmarks = |child: &ChildId| {
            has_answered(child)
                && list_evidence(child).any(|actual| actual == Some(Evidence::Stale))
        };
        // A signature's bookmark goes to a replica of each child of its tree.
        stale_count > count_peers(None)
            || trees.all(|children| {
                children.iter().any(has_all_bookmarks) || children.iter().all(has_answered)
            })
    }

    /// Returns whether every replica has answered, or with `is_link_required` every connected one.
    pub fn have_all_answered(&self, replicas: &ReplicaSet, is_link_required: bool) -> bool {
        (replicas.list_configured_peers())
            .filter(|peer| !is_link_required || replicas[*peer].is_connected())
            .all(|peer| self.answered_peers.contains_key(&peer))
    }
}

fn get_link_id(peer: PeerId) -> PeerId {
    PeerId(peer.0 | SECOND_LINK_FLAG)
}
