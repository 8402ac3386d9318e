//! The links between a signer's replicas, and which peers are responsive.
//!
//! A replica dials both peers and sends them the table's frames, some with a ping. A peer sends its [`Status`] back when
//! that changes, and in answer to a ping. A status has no HMAC, since it decides only where requests go and how fast the
//! table is sent. Idle links carry nothing.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use nestsig_signer_core::table::{Members, REPLICA_COUNT, TableId};
use nestsig_wire::machine::{Action, LinkId, PeerId};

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

/// What a replica that has the table and its witness tells its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Status {
    pub(super) index: u8,
    pub(super) table_id: TableId,
    pub(super) members: Members,
}

impl Status {
    /// Returns `is_pong (1) || index (1) || table ID || members`, or without a status only the first byte.
    fn encode(status: Option<Self>, is_pong: bool) -> Bytes {
        let mut bytes = vec![is_pong.into()];
        if let Some(Self { index, table_id, members }) = status {
            bytes.extend([&[index][..], &table_id, members.as_flattened()].concat());
        }
        bytes.into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[_, index], bytes) = bytes.split_first_chunk()?;
        let (&table_id, bytes) = bytes.split_first_chunk()?;
        Some(Self { index, table_id, members: bytes.as_chunks().0.try_into().ok()? })
    }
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
    status: Option<Status>,
}

impl Peer {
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
    actions: Vec<Action<Signer>>,
}

impl ReplicaLinks {
    pub(super) fn new(name: Arc<str>) -> Self {
        let (peers, inbound_links, actions) = Default::default();
        Self { name, peers, dial_count: 0, inbound_links, own_status: None, actions }
    }

    /// Dials those of `addresses` that are new. They are in the order of the indexes other than `own_index`.
    pub(super) fn set_addresses(&mut self, own_index: u8, addresses: [Arc<str>; 2]) {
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
                    status: None,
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

    /// Returns the index of the peer `id`.
    pub(super) fn set_connected(&mut self, id: PeerId, is_connected: bool) -> Option<u8> {
        let peer = self.peers.iter_mut().find(|peer| peer.id == id)?;
        (peer.is_connected, peer.status) = (is_connected, None);
        peer.ping_times.clear();
        Some(peer.index)
    }

    /// Tells the peers if `status` is new.
    pub(super) fn set_own_status(&mut self, status: Option<Status>) {
        if std::mem::replace(&mut self.own_status, status) != status {
            self.inbound_links.clone().into_iter().for_each(|link| self.send_status(link, false));
        }
    }

    pub(super) fn send_status(&mut self, link: LinkId, is_pong: bool) {
        let frame = Status::encode(self.own_status, is_pong);
        self.actions.push(Action::SendInbound { link, frame });
    }

    pub(super) fn handle_status(&mut self, id: PeerId, frame: &[u8]) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == id) {
            peer.ping_times.pop_front_if(|_| frame.first() == Some(&1));
            peer.status = Status::decode(frame).filter(|status| status.index == peer.index);
        }
    }

    /// Returns, by index, which peers have the table of `own`, accept it as a member and are not overdue.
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
            flags[usize::from(peer.index)] = peer.status.is_some_and(is_match)
                && peer.get_pong_deadline().is_none_or(|deadline| now < deadline);
        }
        flags
    }

    /// Returns whether a peer has last said that it has a table and its witness.
    pub(super) fn has_serving_peer(&self) -> bool {
        self.peers.iter().any(|peer| peer.status.is_some())
    }

    /// Dials the disconnected peers without the usual backoff.
    pub(super) fn redial_peers(&mut self) {
        let peers = self.peers.iter().filter(|peer| !peer.is_connected);
        self.actions.extend(peers.map(|peer| Action::Redial { peer: peer.id }));
    }

    /// Iterates over the peers whose links can take another part of a transfer.
    pub(super) fn iter_uncongested_peers(&self) -> impl Iterator<Item = u8> {
        (self.peers.iter())
            .filter(|peer| peer.is_connected && peer.ping_times.len() < MAX_PENDING_PINGS)
            .map(|peer| peer.index)
    }

    /// Sends a frame of the table to the peer `index`, or else to both.
    pub(super) fn send_table_frame(&mut self, now: Instant, index: Option<u8>, bytes: &[u8]) {
        let mut frame = Vec::with_capacity(1 + bytes.len());
        frame.put_u8(TABLE_FRAME);
        frame.put_slice(bytes);
        let frame = Bytes::from(frame);
        for peer in &mut self.peers {
            if peer.is_connected && index.is_none_or(|index| index == peer.index) {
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
