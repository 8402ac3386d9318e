//! The links between a signer's replicas, and which peers are responsive.
//!
//! A replica dials both peers and sends them the table's frames, some with a ping. A peer sends its [`StatusFrame`] back
//! when that changes, and in answer to a ping. Idle links carry nothing.
//!
//! A table frame makes its sender the member of its index, in place of the running one. A process therefore sends none
//! until a peer has found it at the address of that index. A restored backup at another address displaces nobody.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use nestsig_signer_core::table::REPLICA_COUNT;
use nestsig_wire::machine::{Action, LinkId, PeerId};

use super::status::{ProcessId, Status, StatusFrame, View};
use crate::signer::Signer;

/// The first byte of a frame from the dialing replica.
const TABLE_FRAME: u8 = 1;
const PING: u8 = 2;
/// A frame has a ping if the previous one is answered and this old.
const PING_INTERVAL: Duration = Duration::from_millis(50);
/// A peer is not responsive once a ping has been unanswered for this long.
const PONG_TIMEOUT: Duration = Duration::from_millis(500);
/// Each part of a transfer has a ping, so changes queue behind at most this many parts.
const MAX_PENDING_PINGS: usize = 2;
/// The lower peer IDs are those of witnesses.
const FIRST_PEER_ID: u32 = 1 << 31;

/// Returns whether a signer dials another of its replicas under `peer`, and not a witness.
pub fn is_replica_peer(peer: PeerId) -> bool {
    peer.0 >= FIRST_PEER_ID
}

/// A frame on an accepted link.
pub(super) enum PeerRequest {
    Table(Bytes),
    Ping,
}

impl PeerRequest {
    pub(super) fn decode(frame: Bytes) -> Option<Self> {
        match *frame {
            [TABLE_FRAME, ..] => Some(Self::Table(frame.slice(1..))),
            [PING] => Some(Self::Ping),
            _ => None,
        }
    }
}

struct Peer {
    index: u8,
    address: Arc<str>,
    id: PeerId,
    is_connected: bool,
    pinged_at: Option<Instant>,
    /// When each unanswered ping was sent.
    ping_times: VecDeque<Instant>,
    /// The latest one on the open link. It omits a status or a view of another index.
    frame: Option<StatusFrame>,
    /// Of the process that has last answered. It outlasts the link.
    process_id: ProcessId,
    accepts_frames: bool,
}

impl Peer {
    fn get_status(&self) -> Option<Status> {
        self.frame?.status
    }

    fn get_view(&self) -> Option<View> {
        self.frame?.view
    }

    fn is_reached(&self, now: Instant) -> bool {
        self.frame.is_some() && self.get_pong_deadline().is_none_or(|deadline| now < deadline)
    }

    fn get_pong_deadline(&self) -> Option<Instant> {
        Some(*self.ping_times.front()? + PONG_TIMEOUT)
    }

    fn send_ping(&mut self, now: Instant) -> Action<Signer> {
        self.pinged_at = Some(now);
        self.ping_times.push_back(now);
        Action::SendOutbound { peer: self.id, frame: Bytes::from_static(&[PING]) }
    }
}

pub(super) struct ReplicaLinks {
    name: Arc<str>,
    peers: Vec<Peer>,
    dial_count: u32,
    inbound_links: BTreeSet<LinkId>,
    own_status: Option<Status>,
    own_view: View,
    actions: Vec<Action<Signer>>,
}

impl ReplicaLinks {
    pub(super) fn new(name: Arc<str>, index: u8, process_id: ProcessId) -> Self {
        let (peers, inbound_links, actions) = Default::default();
        let mut own_view = View { index, ..View::default() };
        own_view.process_ids[usize::from(index)] = process_id;
        Self { name, peers, dial_count: 0, inbound_links, own_status: None, own_view, actions }
    }

    /// Dials those of `addresses` that are new. They are in the order of the other indexes.
    pub(super) fn set_addresses(&mut self, addresses: [Arc<str>; 2]) {
        let own_index = self.own_view.index;
        let indexes = (0..REPLICA_COUNT as u8).filter(|index| *index != own_index);
        for (index, address) in indexes.zip(addresses) {
            let is_replaced = |peer: &mut Peer| peer.index == index && peer.address != address;
            let replaced = self.peers.extract_if(.., is_replaced);
            self.actions.extend(replaced.map(|peer| Action::Disconnect { peer: peer.id }));
            if self.peers.iter().all(|peer| peer.index != index) {
                let id = PeerId(FIRST_PEER_ID + self.dial_count);
                self.dial_count += 1;
                let name = self.name.clone();
                self.actions.push(Action::Connect { peer: id, name, address: address.clone() });
                let ping_times = VecDeque::new();
                self.peers.push(Peer {
                    index,
                    address,
                    id,
                    is_connected: false,
                    pinged_at: None,
                    ping_times,
                    frame: None,
                    process_id: ProcessId::default(),
                    accepts_frames: false,
                });
            }
        }
    }

    /// Takes over the accepted `link` if `peer_name` is the signer's own name. Returns whether it is.
    pub(super) fn accept_link(&mut self, link: LinkId, peer_name: &str) -> bool {
        let is_replica = *self.name == *peer_name;
        if is_replica {
            self.inbound_links.insert(link);
            self.send_status(link, false);
        }
        is_replica
    }

    pub(super) fn has_link(&self, link: LinkId) -> bool {
        self.inbound_links.contains(&link)
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.inbound_links.remove(&link);
    }

    pub(super) fn close_link(&mut self, link: LinkId, reason: String) {
        tracing::warn!(signer = %self.name, reason, "closing the link of a replica");
        self.actions.push(Action::CloseInbound { link, reason });
    }

    pub(super) fn set_connected(&mut self, id: PeerId, is_connected: bool) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == id) {
            (peer.is_connected, peer.frame, peer.accepts_frames) = (is_connected, None, false);
            peer.ping_times.clear();
        }
    }

    /// Determines which peers get the table's frames. Returns the indexes of those that did not before.
    pub(super) fn update_recipients(&mut self) -> Vec<u8> {
        let own_index = usize::from(self.own_view.index);
        let own_id = self.own_view.process_ids[own_index];
        let has_own_id = |view: View| view.process_ids[own_index] == own_id;
        let is_recognized = self.peers.iter().filter_map(Peer::get_view).any(has_own_id);
        // A peer that cannot dial this address relies on the other one.
        let is_allowed =
            |view: View| has_own_id(view) || is_recognized && !view.reached_flags[own_index];
        let new_recipients = self.peers.iter_mut().filter_map(|peer| {
            let accepts_frames = peer.frame.is_some_and(|frame| frame.view.is_none_or(is_allowed));
            let was_recipient = std::mem::replace(&mut peer.accepts_frames, accepts_frames);
            (accepts_frames && !was_recipient).then_some(peer.index)
        });
        new_recipients.collect()
    }

    /// Tells the peers if `status` or this replica's [`View`] is new.
    pub(super) fn publish_status(
        &mut self,
        now: Instant,
        status: Option<Status>,
        is_changing_witness: bool,
        may_stop: bool,
    ) {
        let mut view = View { is_changing_witness, may_stop, ..self.own_view };
        for peer in &self.peers {
            view.process_ids[usize::from(peer.index)] = peer.process_id;
            view.reached_flags[usize::from(peer.index)] = peer.is_reached(now);
        }
        if (self.own_status, self.own_view) != (status, view) {
            (self.own_status, self.own_view) = (status, view);
            self.inbound_links.clone().into_iter().for_each(|link| self.send_status(link, false));
        }
    }

    pub(super) fn send_status(&mut self, link: LinkId, is_pong: bool) {
        let frame = StatusFrame { is_pong, status: self.own_status, view: Some(self.own_view) };
        self.actions.push(Action::SendInbound { link, frame: frame.encode() });
    }

    pub(super) fn handle_status(&mut self, id: PeerId, bytes: &[u8]) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == id) {
            let StatusFrame { is_pong, status, view } = StatusFrame::decode(bytes);
            let status = status.filter(|status| status.index == peer.index);
            let view = view.filter(|view| view.index == peer.index);
            peer.ping_times.pop_front_if(|_| is_pong);
            peer.process_id = view.unwrap_or_default().process_ids[usize::from(peer.index)];
            peer.frame = Some(StatusFrame { is_pong, status, view });
        }
    }

    /// Returns, by index, which peers have the table of `own`, accept it as a member, and answer in both directions.
    pub(super) fn find_responsive_peers(
        &self,
        now: Instant,
        own: &Status,
    ) -> [bool; REPLICA_COUNT] {
        let (mut flags, own_index) = ([false; _], usize::from(own.index));
        let is_match = |status: Status| {
            status.table_id == own.table_id && status.members[own_index] == own.members[own_index]
        };
        for peer in &self.peers {
            flags[usize::from(peer.index)] = peer.get_status().is_some_and(is_match)
                && peer.accepts_frames
                && peer.is_reached(now)
                && peer.get_view().is_none_or(|view| view.reached_flags[own_index]);
        }
        flags
    }

    pub(super) fn iter_peer_views(&self) -> impl Iterator<Item = View> {
        self.peers.iter().filter_map(Peer::get_view)
    }

    /// Returns whether both peers have answered every ping up to `time`.
    pub(super) fn has_pongs_until(&self, time: Instant) -> bool {
        self.peers.iter().all(|peer| peer.ping_times.front().is_none_or(|oldest| time < *oldest))
    }

    /// Returns whether a peer has last said that it has a table and its witness.
    pub(super) fn has_serving_peer(&self) -> bool {
        self.peers.iter().any(|peer| peer.get_status().is_some())
    }

    /// Dials the disconnected peers without the usual backoff.
    pub(super) fn redial_peers(&mut self) {
        let peers = self.peers.iter().filter(|peer| !peer.is_connected);
        self.actions.extend(peers.map(|peer| Action::Redial { peer: peer.id }));
    }

    /// Iterates over the peers whose links can take another part of a transfer.
    pub(super) fn iter_uncongested_peers(&self) -> impl Iterator<Item = u8> {
        (self.peers.iter())
            .filter(|peer| peer.accepts_frames && peer.ping_times.len() < MAX_PENDING_PINGS)
            .map(|peer| peer.index)
    }

    /// Sends a frame of the table to the peer `index`, or else to both.
    pub(super) fn send_table_frame(&mut self, now: Instant, index: Option<u8>, bytes: &[u8]) {
        let mut frame = Vec::with_capacity(1 + bytes.len());
        frame.put_u8(TABLE_FRAME);
        frame.put_slice(bytes);
        let frame = Bytes::from(frame);
        for peer in &mut self.peers {
            if peer.accepts_frames && index.is_none_or(|index| index == peer.index) {
                self.actions.push(Action::SendOutbound { peer: peer.id, frame: frame.clone() });
                if peer.ping_times.is_empty()
                    && peer.pinged_at.is_none_or(|time| time + PING_INTERVAL <= now)
                {
                    self.actions.push(peer.send_ping(now));
                }
            }
        }
    }

    pub(super) fn send_pings(&mut self, now: Instant, indexes: &[u8]) {
        let peers = self.peers.iter_mut().filter(|peer| indexes.contains(&peer.index));
        self.actions.extend(peers.map(|peer| peer.send_ping(now)));
    }

    pub(super) fn drain_actions(&mut self) -> impl Iterator<Item = Action<Signer>> {
        self.actions.drain(..)
    }

    /// Returns the first time after `now` at which a peer becomes overdue.
    pub(super) fn get_next_timeout(&self, now: Instant) -> Option<Instant> {
        self.peers.iter().filter_map(Peer::get_pong_deadline).filter(|time| now < *time).min()
    }
}
