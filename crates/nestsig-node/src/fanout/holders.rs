//! Finds the replica that holds a reserved nonce, although addresses change while the nonce lives.
//!
//! A signer's other replicas answer that the nonce is lost. That counts only on evidence that the issuer is gone: a
//! new process of the issuer's installation answers at its address, or neither this node nor a peer coordinator has
//! an address at which it could be. Each replica without replica tags may be the issuer.
//!
//! The replicas of a replicated child share their reservations, and one of them may lag. Then all must answer so.
//!
//! A replica's installation is its machine, boot, network namespace, host name, `listen` address and configuration
//! path. After a reboot or in a new container, the issuer's reservations are therefore unknown until the child's other
//! replicas have answered, and every running coordinator has seen the change. If only a stopped coordinator had the
//! holder's address, the others answer unknown until they restart.

use std::collections::VecDeque;
use std::time::Instant;

use nestsig_wire::machine::PeerId;
use nestsig_wire::reservation_id::{
    InstallationId, ReplicaTag, get_installation_id, get_issuer_tag, get_replica_tag,
};
use nestsig_wire::{Capabilities, ReplicaId};

use super::blame::{explain_closed_link, explain_silent_holder};
use super::nonce::ChildNonce;
use super::replica::Replica;
use super::replica_set::ReplicaSet;
use super::round::Fault;
use crate::control::ChildId;

/// The processes that are remembered for one address.
const MAX_TAG_COUNT: usize = 16;
/// A substitute gets the request that was encoded for the holder, perhaps more than once.
const SUBSTITUTION: Capabilities = Capabilities(
    Capabilities::FETCH_AND_SIGN.0 | Capabilities::COMPACT_PATHS.0 | Capabilities::BINDING.0,
);

/// The processes with replica tags that have answered at one address, latest first. It outlasts the links.
#[derive(Debug, Default)]
pub(super) struct TagHistory {
    replica_ids: VecDeque<ReplicaId>,
    /// Whether the latest process came from another address. The one that it has replaced may then have
    /// moved too, if both run on copies of one machine.
    has_moved: bool,
    /// The ID of a later process without replica tags. It is zero if that has announced none.
    untagged_id: Option<ReplicaId>,
    /// When the latest process first answered, or without replica tags when its link opened.
    pub(super) changed_at: Option<Instant>,
    /// When a reload removed the address.
    pub(super) removed_at: Option<Instant>,
    /// Whether any process has announced [`Capabilities::REPLICATED`].
    was_replicated: bool,
    pub(super) risk: Option<Risk>,
}

/// Why the reservations that only one replica holds may soon be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Risk {
    Cordon,
    Silence,
}

impl TagHistory {
    pub(super) fn get_latest_installation_id(&self) -> Option<InstallationId> {
        self.get_latest_id().map(get_installation_id)
    }

    pub(super) fn get_latest_tag(&self) -> Option<ReplicaTag> {
        self.get_latest_id().map(get_replica_tag)
    }

    pub(super) fn is_untagged(&self) -> bool {
        self.untagged_id.is_some()
    }

    /// Returns whether a process with `tag` has answered at this address.
    pub(super) fn contains_tag(&self, tag: ReplicaTag) -> bool {
        self.replica_ids.iter().any(|replica_id| get_replica_tag(replica_id) == tag)
    }

    /// Returns whether a process with `tag` has answered at this address, which was not removed before `time`.
    pub(super) fn was_configured_with(&self, tag: ReplicaTag, time: Instant) -> bool {
        self.removed_at.is_none_or(|removed_at| time <= removed_at) && self.contains_tag(tag)
    }

    fn get_latest_id(&self) -> Option<&ReplicaId> {
        self.replica_ids.front().filter(|_| self.untagged_id.is_none())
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

impl Replica {
    /// Notes the capabilities that it has announced last.
    pub(super) fn record_announcement(&mut self) {
        self.tags.was_replicated |= self.supports(Capabilities::REPLICATED);
        self.select_record_encoding();
    }

    /// Identifies the latest process, if it has no replica tags. Without an announcement only its epoch does.
    pub(super) fn get_untagged_id(&self) -> Option<ReplicaId> {
        let replica_id = self.tags.untagged_id?;
        if replica_id == ReplicaId::default() { self.epoch } else { Some(replica_id) }
    }
}

/// The replicas whose answers decide whether a reserved nonce is lost.
pub(super) struct Holders {
    /// The most likely one is first.
    pub(super) peers: Vec<PeerId>,
    /// Whether the peer coordinators know no further one.
    pub(super) is_exhaustive: bool,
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
    pub(super) fn record_process(&mut self, now: Instant, peer: PeerId) {
        let announcement = self[peer].link.handshake.announcement();
        let replica_id = announcement.map(|announced| announced.replica_id).unwrap_or_default();
        let has_tags = self[peer].supports(Capabilities::REPLICA_TAGS);
        self[peer].tags.untagged_id = (!has_tags).then_some(replica_id);
        if has_tags && self[peer].tags.replica_ids.front() == Some(&replica_id) {
            return;
        }
        self[peer].tags.changed_at = Some(now);
        if !has_tags {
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

    /// Lists the replicas that must all answer that `nonce` is lost.
    pub(super) fn list_holders(&self, nonce: &ChildNonce) -> Holders {
        let mut holders = self.list_possible_issuers(nonce);
        let peers = &self.get_child(nonce.peer).peers;
        // Without its issuer or a successor, a child may be replicated although no replica can announce that now.
        let is_shared = peers.iter().any(|peer| self[*peer].tags.was_replicated);
        if is_shared || self.assess_candidate(holders.peers[0], nonce) <= Candidacy::Unidentified {
            let siblings = Vec::from_iter(peers.iter().copied().filter(|peer| {
                !holders.peers.contains(peer) && (is_shared || self.is_substitute(*peer))
            }));
            holders.peers.extend(siblings);
        }
        holders
    }

    pub(super) fn list_possible_issuers(&self, nonce: &ChildNonce) -> Holders {
        let (likely_peer, child_id) = (self.find_holder(nonce), self[nonce.peer].child);
        let mut peers = vec![likely_peer];
        if self.assess_candidate(likely_peer, nonce) > Candidacy::Unidentified {
            return Holders { peers, is_exhaustive: true };
        }
        peers.extend(self.get_peers(child_id).iter().filter(|peer| {
            **peer != likely_peer && self.assess_candidate(**peer, nonce) == Candidacy::Unidentified
        }));
        Holders {
            peers,
            is_exhaustive: self.is_issuer_unknown_to_peers(
                child_id,
                get_issuer_tag(&nonce.id),
                nonce.issuer,
            ),
        }
    }

    /// Updates the [`Risk`] of each replica, and returns whether any has changed. A cordon or first silence in a replicated
    /// child endangers nothing, and a scan of all reservations would compete with the failover.
    pub(super) fn update_risks(&mut self) -> bool {
        let mut has_changed = false;
        for peer in self.list_peers() {
            let replica = &self[peer];
            let is_silent = replica.liveness.is_silent(replica.tick_limit, false)
                && replica.epoch.is_some()
                && !self.is_child_replicated(replica.child);
            let is_cordoned = replica.supports(Capabilities::CORDONED)
                && !replica.supports(Capabilities::REPLICATED);
            let risk = is_silent.then_some(Risk::Silence).or(is_cordoned.then_some(Risk::Cordon));
            has_changed |= std::mem::replace(&mut self[peer].tags.risk, risk) != risk;
        }
        has_changed
    }

    /// Returns whether every connected replica of `child_id` answers fetches.
    pub(crate) fn accepts_fetches(&self, child_id: ChildId) -> bool {
        let mut replicas = self.get_peers(child_id).iter().map(|peer| &self[*peer]);
        replicas.all(|replica| !replica.is_connected() || replica.supports(Capabilities::FETCH))
    }

    /// Returns whether each replica of `child_id` announces [`Capabilities::REPLICATED`].
    pub fn list_replication_flags(&self, child_id: ChildId) -> impl Iterator<Item = bool> {
        self.get_peers(child_id).iter().map(|peer| self[*peer].supports(Capabilities::REPLICATED))
    }

    /// Fails unless the replica of the reserved `nonce` may know its ID, and can be asked to sign. A silence is a
    /// verdict only if no other replica may be the holder.
    pub(super) fn check_holder(&self, nonce: &ChildNonce) -> Result<(), Fault> {
        let is_silent = |peer: &PeerId| self.is_silent(*peer);
        let may_know_id = matches!(
            self.assess_candidate(nonce.peer, nonce),
            Candidacy::Issuer | Candidacy::Unidentified
        );
        if may_know_id && self[nonce.peer].is_connected() && !is_silent(&nonce.peer) {
            Ok(())
        } else if self.list_possible_issuers(nonce).peers.iter().all(is_silent) {
            Err(explain_silent_holder(self, nonce.peer))
        } else {
            Err(explain_closed_link(self, nonce.peer))
        }
    }

    /// Returns whether `peer` can be asked to sign with a reserved nonce that it has not issued.
    pub(super) fn is_substitute(&self, peer: PeerId) -> bool {
        self[peer].is_connected() && self[peer].supports(SUBSTITUTION) && !self.is_silent(peer)
    }

    /// Returns whether a sibling of `peer` that is not among `declined_peers` may sign with its reserved nonces.
    pub(super) fn has_substitute(&self, peer: PeerId, declined_peers: &[PeerId]) -> bool {
        self[peer].supports(SUBSTITUTION)
            && self.get_child(peer).peers.iter().any(|other| {
                *other != peer && !declined_peers.contains(other) && self.is_substitute(*other)
            })
    }

    /// Returns whether a replica of `child_id` answers that a reserved nonce is lost once that has signed.
    pub fn consumes_reserved_nonces(&self, child_id: ChildId) -> bool {
        let mut replicas = self.get_peers(child_id).iter().map(|peer| &self[*peer]);
        replicas.any(|replica| replica.is_connected() && !replica.supports(Capabilities::BINDING))
    }

    /// Returns whether a responsive replica of `child_id` reserves nonces that its siblings can sign with.
    pub fn is_child_replicated(&self, child_id: ChildId) -> bool {
        self.get_peers(child_id).iter().any(|peer| {
            let replica = &self[*peer];
            replica.supports(Capabilities::REPLICATED)
                && replica.is_connected()
                && !self.is_silent(*peer)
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
}
