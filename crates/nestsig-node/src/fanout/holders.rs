//! Finds the replica that holds a reserved nonce, although addresses change while the nonce lives.
//!
//! Every replica but the issuer answers that the nonce is lost. Another one is therefore asked only on
//! evidence that the issuer is gone: a new process of the issuer's installation answers at its address, or
//! neither this node nor a peer coordinator has an address at which it could be.

use std::collections::VecDeque;

use super::nonce::ChildNonce;
use super::replica_set::ReplicaSet;
use crate::hash::hash_parts;
use crate::machine::PeerId;
use crate::wire::reservation_id::{
    InstallationId, ReplicaTag, get_installation_id, get_issuer_tag, get_replica_tag,
};
use crate::wire::{Announcement, Capabilities, ReplicaId};

/// The processes that are remembered for one address.
const MAX_TAG_COUNT: usize = 16;

/// The processes with replica tags that have answered at one address, latest first. It outlasts the links.
#[derive(Debug, Default)]
pub(super) struct TagHistory {
    replica_ids: VecDeque<ReplicaId>,
    /// Whether the latest process came from another address. The one that it has replaced may then have
    /// moved too, if both run on copies of one machine.
    has_moved: bool,
}

impl TagHistory {
    pub(super) fn get_latest_installation_id(&self) -> Option<InstallationId> {
        self.replica_ids.front().map(get_installation_id)
    }

    fn get_latest_tag(&self) -> Option<ReplicaTag> {
        self.replica_ids.front().map(get_replica_tag)
    }

    fn is_latest(&self, tag: ReplicaTag) -> bool {
        self.get_latest_tag() == Some(tag)
    }

    /// Returns whether the latest process is a restart of an earlier one with `tag`.
    fn is_restarted(&self, tag: ReplicaTag) -> bool {
        let installation_id = self.get_latest_installation_id();
        !self.has_moved
            && self.replica_ids.iter().skip(1).any(|earlier| {
                get_replica_tag(earlier) == tag
                    && Some(get_installation_id(earlier)) == installation_id
            })
    }
}

/// What is known about a replica as the holder of one nonce, from the weakest candidate to the strongest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Candidacy {
    OtherProcess,
    /// Its link is closed, or it has no replica tags.
    Unidentified,
    /// The issuer has restarted at this address.
    Successor,
    /// It has the issuer's tag, or had it when its link closed. Copies of one process share a
    /// tag, so an open link does not outweigh the recorded index.
    Issuer,
}

impl ReplicaSet {
    /// Notes which process answers at the address of `peer`, whose hello has arrived.
    pub(super) fn record_process(&mut self, peer: PeerId) {
        let announcement = self[peer].link.handshake.announcement();
        let Some(Announcement { replica_id, .. }) =
            announcement.filter(|_| self[peer].supports(Capabilities::REPLICA_TAGS))
        else {
            return;
        };
        if self[peer].tags.replica_ids.front() == Some(&replica_id) {
            return;
        }
        // A removed address counts too.
        let has_moved =
            self.list_peers().any(|other| self[other].tags.replica_ids.contains(&replica_id));
        let tags = &mut self[peer].tags;
        tags.replica_ids.retain(|known| *known != replica_id);
        tags.replica_ids.push_front(replica_id);
        tags.replica_ids.truncate(MAX_TAG_COUNT);
        tags.has_moved = has_moved;
    }

    /// Returns the replica that is most likely to hold `nonce`.
    pub(super) fn find_holder(&self, nonce: &ChildNonce) -> PeerId {
        if nonce.generation.is_some() {
            return nonce.peer;
        }
        let rank_peer = |peer: &PeerId| {
            (self.assess_candidate(*peer, nonce), *peer == nonce.peer, self[*peer].is_connected())
        };
        self.get_child(nonce.peer).peers.iter().copied().max_by_key(rank_peer).unwrap_or(nonce.peer)
    }

    /// Returns whether `holder`, the result of [`Self::find_holder`], has an open link and a conclusive
    /// answer about the reserved `nonce`.
    pub(super) fn can_answer_for(&self, holder: PeerId, nonce: &ChildNonce) -> bool {
        let is_unknown_to_peers = || match &self.tags_of_peers {
            _ if !self.has_peers => true,
            Some(tags) => [get_issuer_tag(&nonce.id), self.compute_wildcard(holder)]
                .iter()
                .all(|tag| !tags.contains(tag)),
            None => false,
        };
        self[holder].is_connected()
            && (self.assess_candidate(holder, nonce) > Candidacy::OtherProcess
                || is_unknown_to_peers())
    }

    /// Returns the first holder of a reserved nonce among `nonces` that cannot be asked.
    pub(crate) fn find_unreachable_holder(&self, nonces: &[ChildNonce]) -> Option<PeerId> {
        let mut reserved = nonces.iter().filter(|nonce| nonce.generation.is_none());
        reserved.find_map(|nonce| {
            Some(self.find_holder(nonce)).filter(|holder| !self.can_answer_for(*holder, nonce))
        })
    }

    /// Lists the latest tag of each configured replica, for the peer coordinators. A replica that has never
    /// answered may be any process of its child, and is listed as that child's wildcard.
    pub(crate) fn list_tags(&self) -> impl Iterator<Item = ReplicaTag> {
        self.list_configured_peers().filter_map(|peer| match self[peer].tags.get_latest_tag() {
            Some(tag) => Some(tag),
            None => (!self[peer].is_connected()).then(|| self.compute_wildcard(peer)),
        })
    }

    fn assess_candidate(&self, peer: PeerId, nonce: &ChildNonce) -> Candidacy {
        let (replica, tag) = (&self[peer], get_issuer_tag(&nonce.id));
        let is_identified = replica.is_connected() && replica.supports(Capabilities::REPLICA_TAGS);
        match (replica.tags.is_latest(tag), is_identified) {
            (true, _) => Candidacy::Issuer,
            _ if replica.tags.is_restarted(tag) => Candidacy::Successor,
            (false, false) => Candidacy::Unidentified,
            (false, true) => Candidacy::OtherProcess,
        }
    }

    fn compute_wildcard(&self, peer: PeerId) -> ReplicaTag {
        let digest = hash_parts("nestsig/replica-wildcard", &[self.get_peer_name(peer).as_bytes()]);
        std::array::from_fn(|index| digest[index])
    }
}
