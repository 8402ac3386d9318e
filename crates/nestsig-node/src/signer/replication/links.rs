//! The links between a signer's replicas, and which peers are responsive.
//!
//! A replica dials both peers, and sends them the table's frames and pings. They answer each ping on that link. A pong
//! has no HMAC, since it decides only where requests go and how fast the table is sent.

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
const PING_INTERVAL: Duration = Duration::from_millis(100);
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

/// What a replica that has the table and its witness says in a pong. Any other one says nothing.
#[derive(Clone, Copy)]
pub(super) struct Pong {
    pub(super) index: u8,
    pub(super) table_id: TableId,
    pub(super) members: Members,
}

impl Pong {
    fn encode(&self) -> Vec<u8> {
        [&[self.index][..], &self.table_id, self.members.as_flattened()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&index, bytes) = bytes.split_first()?;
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
    /// When the next ping is due. Present while the link is open.
    ping_at: Option<Instant>,
    /// When each unanswered ping was sent.
    ping_times: VecDeque<Instant>,
    pong: Option<Pong>,
}

pub(super) struct ReplicaLinks {
    name: Arc<str>,
    peers: Vec<Peer>,
    dial_count: u32,
    inbound_links: BTreeSet<LinkId>,
    actions: Vec<Action<Signer>>,
}

impl ReplicaLinks {
    pub(super) fn new(name: Arc<str>) -> Self {
        let (peers, inbound_links, actions) = Default::default();
        Self { name, peers, dial_count: 0, inbound_links, actions }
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
                self.peers.push(Peer { index, address, id, ping_at: None, ping_times, pong: None });
            }
        }
    }

    /// Takes over the accepted `link` if `peer_name` is the signer's own name. Returns whether it is.
    pub(super) fn accept_link(&mut self, link: LinkId, peer_name: &str) -> bool {
        *self.name == *peer_name && self.inbound_links.insert(link)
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
    pub(super) fn set_connected(&mut self, now: Instant, id: PeerId, is_open: bool) -> Option<u8> {
        let peer = self.peers.iter_mut().find(|peer| peer.id == id)?;
        (peer.ping_at, peer.pong) = (is_open.then_some(now), None);
        peer.ping_times.clear();
        Some(peer.index)
    }

    pub(super) fn send_pong(&mut self, link: LinkId, pong: Option<Pong>) {
        let frame = pong.map_or(vec![0], |pong| pong.encode()).into();
        self.actions.push(Action::SendInbound { link, frame });
    }

    pub(super) fn handle_pong(&mut self, id: PeerId, frame: &[u8]) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.id == id) {
            peer.ping_times.pop_front();
            peer.pong = Pong::decode(frame).filter(|pong| pong.index == peer.index);
        }
    }

    /// Returns, by index, which peers have the table of `own` and accept it as a member.
    pub(super) fn find_responsive_peers(&self, now: Instant, own: &Pong) -> [bool; REPLICA_COUNT] {
        let (mut flags, own_index) = ([false; _], usize::from(own.index));
        for peer in &self.peers {
            flags[usize::from(peer.index)] = peer.pong.is_some_and(|pong| {
                pong.table_id == own.table_id && pong.members[own_index] == own.members[own_index]
            }) && (peer.ping_times.front())
                .is_none_or(|sent_at| now < *sent_at + PONG_TIMEOUT);
        }
        flags
    }

    /// Iterates over the peers whose links can take another part of a transfer.
    pub(super) fn iter_uncongested_peers(&self) -> impl Iterator<Item = u8> {
        (self.peers.iter())
            .filter(|peer| peer.ping_at.is_some() && peer.ping_times.len() < MAX_PENDING_PINGS)
            .map(|peer| peer.index)
    }

    /// Sends a frame of the table to the peer `index`, or else to both.
    pub(super) fn send_table_frame(&mut self, index: Option<u8>, bytes: &[u8]) {
        let mut frame = Vec::with_capacity(1 + bytes.len());
        frame.put_u8(TABLE_FRAME);
        frame.put_slice(bytes);
        let frame = Bytes::from(frame);
        for peer in self.peers.iter().filter(|peer| index.is_none_or(|index| index == peer.index)) {
            if peer.ping_at.is_some() {
                self.actions.push(Action::SendOutbound { peer: peer.id, frame: frame.clone() });
            }
        }
    }

    /// Pings the peers `indexes`, and those that are due.
    pub(super) fn send_pings(&mut self, now: Instant, indexes: &[u8]) {
        for peer in &mut self.peers {
            let Some(ping_at) = &mut peer.ping_at else { continue };
            let is_due = *ping_at <= now;
            if indexes.contains(&peer.index) || (is_due && peer.ping_times.is_empty()) {
                peer.ping_times.push_back(now);
                let frame = Bytes::from_static(&[PING]);
                self.actions.push(Action::SendOutbound { peer: peer.id, frame });
            }
            if is_due {
                *ping_at = now + PING_INTERVAL;
            }
        }
    }

    pub(super) fn drain_actions(&mut self) -> impl Iterator<Item = Action<Signer>> {
        self.actions.drain(..)
    }

    pub(super) fn get_next_timeout(&self) -> Option<Instant> {
        self.peers.iter().filter_map(|peer| peer.ping_at).min()
    }
}
