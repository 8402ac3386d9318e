//! Collects the bookmarks of every replica without disturbing its link.
//!
//! A child returns bookmarks only when a link opens, and closing a link destroys the reserved nonces
//! in use. Each connected replica therefore gets a second link, which ends at its hello.

use std::collections::{BTreeMap, BTreeSet};

use super::ReplicaSet;
use super::handshake::Handshake;
use crate::machine::{Action, Event, PeerId, StateMachine};
use crate::wire::{
    ANNOUNCEMENT_REQUEST_KEY, Bookmark, ChildRecord, ParentRecord, decode_frame, encode_frame,
};

/// Set in the [`PeerId`] of a second link. The other bits are those of its replica.
const SECOND_LINK_FLAG: u32 = 1 << 31;

/// One request for the bookmarks of all replicas. The default is the one at start-up, which the
/// replicas' own links answer.
#[derive(Default)]
pub(crate) struct BookmarkCollection {
    uses_second_links: bool,
    /// The open or opening second links, by replica.
    handshakes: BTreeMap<PeerId, Handshake>,
    /// The replicas whose second links belong to an earlier collection.
    stale_peers: Vec<PeerId>,
    events: Vec<(PeerId, Event)>,
    answered_peers: BTreeSet<PeerId>,
}

impl BookmarkCollection {
    /// Discards the answers so far.
    pub(crate) fn restart_collection(&mut self) {
        let mut stale_peers = std::mem::take(&mut self.stale_peers);
        stale_peers.extend(self.handshakes.keys());
        *self = Self { uses_second_links: true, stale_peers, ..Self::default() };
    }

    /// Consumes the event of a second link, and returns any other.
    pub(crate) fn intercept_event(&mut self, event: Event) -> Option<Event> {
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

    /// Records that the own link of `peer` has opened and returned its bookmarks.
    pub(crate) fn record_new_link(&mut self, peer: PeerId) {
        // Its bookmarks may have been sent before a restart of the collection.
        if !self.uses_second_links {
            self.answered_peers.insert(peer);
        }
    }

    /// Opens and closes second links, and returns the bookmarks that each has delivered.
    pub(crate) fn advance_links<M: StateMachine>(
        &mut self,
        replicas: &ReplicaSet,
        actions: &mut Vec<Action<M>>,
    ) -> Vec<Vec<Bookmark>> {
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
        let needs_link =
            |peer: &PeerId| replicas[*peer].is_connected() && !self.answered_peers.contains(peer);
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
    ) -> Result<Option<Vec<Bookmark>>, String> {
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
                            self.answered_peers.insert(peer);
                            return Ok(handshake.take_bookmarks());
                        }
                        record => handshake.receive_record(record)?,
                    }
                }
            }
            _ => {}
        }
        Ok(None)
    }

    /// Returns whether any replica has answered.
    pub(crate) fn has_answer(&self) -> bool {
        !self.answered_peers.is_empty()
    }

    /// Returns whether every replica has answered, or with `is_link_required` every connected one.
    pub(crate) fn have_all_answered(&self, replicas: &ReplicaSet, is_link_required: bool) -> bool {
        (replicas.list_configured_peers())
            .filter(|peer| !is_link_required || replicas[*peer].is_connected())
            .all(|peer| self.answered_peers.contains(&peer))
    }
}

fn get_link_id(peer: PeerId) -> PeerId {
    PeerId(peer.0 | SECOND_LINK_FLAG)
}
