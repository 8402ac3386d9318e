//! What coordinators tell each other about the replicas that they know, as lists of 4-byte tags.
//!
//! One coordinator's configuration is no evidence that a holder is gone. That needs a list from every running
//! peer, none of which may name a replica that could be the holder and that this node cannot ask. A peer whose
//! status has expired may only be cut off, so its issuers stay unknown unless they have answered at an
//! address that this node still had when that status arrived.
//!
//! A *silent* peer is one that the store counts, but that sends no status. It may have any replica, so only an
//! issuer whose address or installation this node has is then known to be gone. The reservation's [`IssuerHint`] names
//! both. Nonces name no issuer without tags, so those stay unknown.
//!
//! A list can predate a new process. A reservation at that process is therefore recorded only once each peer has
//! met it too, or must have a later list or count this node as silent.

use std::time::{Duration, Instant};

use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::machine::PeerId;
use nestsig_wire::reservation_id::ReplicaTag;
use rustc_hash::{FxHashMap, FxHashSet};

use super::issuer_hint::IssuerHint;
use super::replica_set::ReplicaSet;
use crate::control::ChildId;

/// Starts a list that lacks tags. The checksum of the whole list follows.
const TRUNCATION_MARKER: ReplicaTag = *b"more";
/// The time in which the status of every running peer arrives, after a start, a pause or a reconnection.
const STATUS_COLLECTION_DURATION: Duration = Duration::from_millis(500);
/// The second after which the store calls a peer silent, and the time for a status to be sent and read.
const MAX_LIST_AGE: Duration = Duration::from_millis(1250);

/// The latest [`ReplicaSet::list_tags`] of each peer coordinator.
#[derive(Default)]
pub(super) struct PeerTags {
    lists: Vec<FxHashSet<ReplicaTag>>,
    /// When each of `lists` arrived.
    arrival_times: Vec<Instant>,
    /// The tags that only expired lists have had, each with the latest arrival of such a list.
    expired_tags: FxHashMap<ReplicaTag, Instant>,
    has_silent_peer: bool,
    /// When the number of lists last changed, or `None` before the first list.
    changed_at: Option<Instant>,
    /// Whether the list of every peer that can send one has arrived.
    is_complete: bool,
}

impl PeerTags {
    fn set_lists(&mut self, now: Instant, lists: Vec<(Instant, FxHashSet<ReplicaTag>)>) {
        let (arrival_times, lists): (Vec<_>, Vec<_>) = lists.into_iter().unzip();
        if lists.len() != self.lists.len() {
            self.changed_at = Some(now);
        }
        if lists.len() < self.lists.len() {
            for (list, &arrived_at) in self.lists.iter().zip(&self.arrival_times) {
                for tag in list {
                    let latest = self.expired_tags.entry(*tag).or_insert(arrived_at);
                    *latest = arrived_at.max(*latest);
                }
            }
        }
        self.expired_tags.retain(|tag, _| !lists.iter().any(|list| list.contains(tag)));
        (self.lists, self.arrival_times) = (lists, arrival_times);
        self.update_completeness(now);
    }

    pub(super) fn update_completeness(&mut self, now: Instant) {
        self.is_complete =
            self.changed_at.is_some_and(|time| now >= time + STATUS_COLLECTION_DURATION);
    }
}

impl ReplicaSet {
    /// Takes the latest list of each peer coordinator, with the time of its arrival.
    pub(super) fn set_tags_of_peers(
        &mut self,
        now: Instant,
        lists: Vec<(Instant, FxHashSet<ReplicaTag>)>,
        has_silent_peer: bool,
    ) {
        self.peer_tags.set_lists(now, lists);
        self.peer_tags.has_silent_peer = has_silent_peer;
    }

    /// Returns at most `max_count` tags for the peer coordinators. `max_count` must be at least 2.
    pub fn list_tags(&self, max_count: usize) -> Vec<ReplicaTag> {
        let mut tags = self.list_all_tags();
        if tags.len() > max_count {
            tags.splice(..0, [TRUNCATION_MARKER, compute_checksum(&tags)]);
            tags.truncate(max_count);
        }
        tags
    }

    /// Returns whether no peer coordinator has the issuer with `tag`, or any replica of `child_id` that might
    /// be that issuer and is unknown to this node.
    pub(super) fn is_issuer_unknown_to_peers(
        &self,
        child_id: ChildId,
        tag: ReplicaTag,
        hint: IssuerHint,
    ) -> bool {
        let excludes_issuer = |list: &FxHashSet<ReplicaTag>| {
            if list.contains(&TRUNCATION_MARKER) {
                return list.contains(&compute_checksum(&self.list_all_tags()));
            }
            !list.contains(&tag)
                && !list.contains(&self.compute_wildcard(child_id))
                && (!list.contains(&self.compute_untagged_marker(child_id))
                    || self
                        .digest_untagged_replicas(child_id)
                        .is_some_and(|own| list.contains(&own)))
        };
        let PeerTags { lists, expired_tags, is_complete, .. } = &self.peer_tags;
        let lacks_list = self.peer_tags.has_silent_peer || lists.iter().any(FxHashSet::is_empty);
        let has_successor = || {
            let mut replicas = self.get_peers(child_id).iter().map(|peer| &self[*peer]);
            replicas.any(|replica| {
                hint.matches_replica(&replica.address, replica.tags.get_latest_installation_id())
            })
        };
        !self.has_peers
            || *is_complete
                && lists.iter().all(excludes_issuer)
                && (expired_tags.get(&tag).is_none_or(|time| self.had_address_at(tag, *time))
                    && (!lacks_list || self.has_address_of(tag))
                    || has_successor())
    }

    /// Returns until when a peer coordinator may take the process at `peer` for gone, if one still may.
    pub fn find_publication_time(&self, now: Instant, peer: PeerId) -> Option<Instant> {
        let history = &self[peer].tags;
        let published_at = Some(history.changed_at? + MAX_LIST_AGE).filter(|time| now < *time)?;
        let tag = (history.get_latest_tag())
            .or_else(|| self.digest_untagged_replicas(self[peer].child))?;
        let lacks_tag = |list: &FxHashSet<ReplicaTag>| !list.is_empty() && !list.contains(&tag);
        self.peer_tags.lists.iter().any(lacks_tag).then_some(published_at)
    }

    fn has_address_of(&self, tag: ReplicaTag) -> bool {
        self.list_configured_peers().any(|peer| self[peer].tags.contains_tag(tag))
    }

    fn had_address_at(&self, tag: ReplicaTag, time: Instant) -> bool {
        self.list_peers().any(|peer| self[peer].tags.was_configured_with(tag, time))
    }

    /// Lists the latest tag of each configured replica. One that has never answered may be any process of its
    /// child, and is listed as that child's wildcard. Those without replica tags share a marker and a digest.
    fn list_all_tags(&self) -> Vec<ReplicaTag> {
        let mut tags = Vec::new();
        for child_id in (0..self.count_children()).map(ChildId) {
            let histories = self.get_peers(child_id).iter().map(|peer| &self[*peer].tags);
            tags.extend(histories.filter(|history| !history.is_untagged()).map(|history| {
                history.get_latest_tag().unwrap_or_else(|| self.compute_wildcard(child_id))
            }));
            if let Some(digest) = self.digest_untagged_replicas(child_id) {
                tags.extend([self.compute_untagged_marker(child_id), digest]);
            }
        }
        tags
    }

    /// Returns a digest of the processes of `child_id` without replica tags, in any order, if it has one.
    fn digest_untagged_replicas(&self, child_id: ChildId) -> Option<ReplicaTag> {
        let peers = self.get_peers(child_id).iter();
        let mut ids = Vec::from_iter(peers.filter_map(|peer| self[*peer].get_untagged_id()));
        ids.sort_unstable();
        (!ids.is_empty()).then(|| {
            self.compute_child_tag("nestsig/untagged-replicas", child_id, ids.as_flattened())
        })
    }

    fn compute_untagged_marker(&self, child_id: ChildId) -> ReplicaTag {
        self.compute_child_tag("nestsig/untagged-child", child_id, &[])
    }

    fn compute_wildcard(&self, child_id: ChildId) -> ReplicaTag {
        self.compute_child_tag("nestsig/replica-wildcard", child_id, &[])
    }

    fn compute_child_tag(&self, domain: &str, child_id: ChildId, data: &[u8]) -> ReplicaTag {
        let digest = hash_parts(domain, &[self.get_child_name(child_id).as_bytes(), data]);
        std::array::from_fn(|index| digest[index])
    }
}

/// Tags are random, so their sum identifies them in any order.
fn compute_checksum(tags: &[ReplicaTag]) -> ReplicaTag {
    tags.iter().copied().map(u32::from_be_bytes).fold(0, u32::wrapping_add).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fanout::ChildConfig;

    fn create_config(addresses: Vec<String>) -> ChildConfig {
        let key = nestsig_musig::SecretKey::from_bytes(&[1; 32]).unwrap().public_key();
        let heartbeat_timeout = Duration::from_secs(1);
        ChildConfig { name: "child".into(), key, addresses, heartbeat_timeout }
    }

    #[test]
    fn silent_peer_or_one_without_tags_is_no_evidence_about_an_issuer_that_was_never_met() {
        let config = create_config(vec!["address".into()]);
        for (tags, has_silent_peer, expected) in
            [(&[[1; _]][..], false, true), (&[[1; _]], true, false), (&[], false, false)]
        {
            let (now, mut replicas) = (Instant::now(), ReplicaSet::default());
            let child_id = replicas.configure_children([(&config, Vec::new())].into_iter())[0];
            replicas.has_peers = true;
            let lists = vec![(now, tags.iter().copied().collect())];
            replicas.set_tags_of_peers(now, lists, has_silent_peer);
            replicas.peer_tags.update_completeness(now + STATUS_COLLECTION_DURATION);
            let is_unknown = |address| {
                let hint = IssuerHint::new(0, address, Some([3; _]));
                replicas.is_issuer_unknown_to_peers(child_id, [2; _], hint)
            };
            assert_eq!(is_unknown("another address"), expected, "{tags:?}");
            assert!(is_unknown("address"), "{tags:?}");
        }
    }
}
