//! Makes a signing request with a reserved nonce repeatable at a child that lacks [`Capabilities::BINDING`].
//!
//! Such a child consumes the nonce at the first request. The parent therefore sends only that one, lets later rounds
//! wait for its reply, and keeps the partial signature. The child's own failure, or the end of the link before
//! the reply, still loses the nonce.
//!
//! [`Capabilities::BINDING`]: nestsig_wire::Capabilities::BINDING
//!
//! If such a child is top-level and has signed for a call without a result, only this coordinator has the reply. A
//! repeat or a query at another one loses the nonce.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nestsig_musig::PartialSignature;
use nestsig_wire::NonceId;
use nestsig_wire::machine::PeerId;
use rustc_hash::FxHashMap;

use super::{ChildId, ChildNonce, ReplicaSet};

/// The least timeout of the one request. It outlasts the longest pause that a link survives.
pub(super) const MIN_SINGLE_USE_TIMEOUT: Duration = Duration::from_secs(8);
/// The latest replies that are kept although their nonces are not released. Twice as many take about 10 MiB.
const MIN_ENTRY_COUNT: usize = 32_768;

type Key = (ChildId, NonceId);

/// The state of a nonce's one request.
#[derive(Clone, Copy)]
pub(super) enum Usage {
    Sent { peer: PeerId, request_id: u64, expires_at: Instant },
    Signed(PartialSignature),
}

#[derive(Default)]
pub(super) struct SingleUseSignings {
    /// Each with its request's digest, in two generations with the newer one first.
    entries: [FxHashMap<Key, ([u8; 32], Usage)>; 2],
    /// For each unanswered request, its nonce and the later rounds that wait for it.
    requests: BTreeMap<(PeerId, u64), (Key, Vec<u64>)>,
}

impl SingleUseSignings {
    pub(super) fn contains_nonce(&self, replicas: &ReplicaSet, nonce: &ChildNonce) -> bool {
        self.entries.iter().any(|entries| entries.contains_key(&get_key(replicas, nonce)))
    }

    /// Returns the digest and the state of the request that has consumed `nonce`, unless that has expired unanswered.
    pub(super) fn find_usage(
        &mut self,
        now: Instant,
        replicas: &ReplicaSet,
        nonce: &ChildNonce,
    ) -> Option<([u8; 32], Usage)> {
        let key = get_key(replicas, nonce);
        let (digest, usage) = *self.entries.iter().find_map(|entries| entries.get(&key))?;
        if matches!(usage, Usage::Sent { expires_at, .. } if expires_at <= now) {
            self.remove_entry(&key);
            return None;
        }
        Some((digest, usage))
    }

    /// Notes that the request `request_id`, which has `digest`, consumes `nonce`.
    pub(super) fn record_request(
        &mut self,
        replicas: &ReplicaSet,
        nonce: &ChildNonce,
        digest: [u8; 32],
        request_id: u64,
        expires_at: Instant,
    ) {
        let ([newer, older], key) = (&mut self.entries, get_key(replicas, nonce));
        if newer.len() >= MIN_ENTRY_COUNT {
            *older = std::mem::take(newer);
            self.requests.retain(|_, (key, _)| older.contains_key(key));
        }
        newer.insert(key, (digest, Usage::Sent { peer: nonce.peer, request_id, expires_at }));
        self.requests.insert((nonce.peer, request_id), (key, Vec::new()));
    }

    /// Makes the round `round_id` wait for the reply of `peer` to `request_id`.
    pub(super) fn join_request(&mut self, peer: PeerId, request_id: u64, round_id: u64) {
        self.requests.entry((peer, request_id)).and_modify(|(_, ids)| ids.push(round_id));
    }

    /// Consumes a reply, which has a `signature` unless it is a failure. Returns the rounds that it answers.
    pub(super) fn finish_request(
        &mut self,
        peer: PeerId,
        request_id: u64,
        signature: Option<PartialSignature>,
    ) -> impl Iterator<Item = u64> + use<> {
        let request = self.requests.remove(&(peer, request_id));
        if let Some((key, _)) = &request {
            let entry = self.entries.iter_mut().find_map(|entries| entries.get_mut(key));
            match entry.zip(signature) {
                Some(((_, usage), signature)) => *usage = Usage::Signed(signature),
                None => self.remove_entry(key),
            }
        }
        std::iter::once(request_id).chain(request.into_iter().flat_map(|(_, ids)| ids))
    }

    /// Returns whether a request to `peer` is unanswered, and has not expired.
    pub(super) fn awaits_reply(&self, now: Instant, peer: PeerId) -> bool {
        self.requests.range((peer, 0)..=(peer, u64::MAX)).any(|(_, (key, _))| {
            let entry = self.entries.iter().find_map(|entries| entries.get(key));
            matches!(entry, Some((_, Usage::Sent { expires_at, .. })) if now < *expires_at)
        })
    }

    /// Forgets the unanswered requests to `peer`, whose link has closed. It may not have received them.
    pub(super) fn remove_requests(&mut self, peer: PeerId) {
        let requests = self.requests.range((peer, 0)..=(peer, u64::MAX));
        for key in Vec::from_iter(requests.map(|(_, (key, _))| *key)) {
            self.remove_entry(&key);
        }
    }

    pub(super) fn remove_reply(&mut self, replicas: &ReplicaSet, nonce: &ChildNonce) {
        if nonce.is_reserved() {
            self.remove_entry(&get_key(replicas, nonce));
        }
    }

    fn remove_entry(&mut self, key: &Key) {
        let entry = self.entries.iter_mut().find_map(|entries| entries.remove(key));
        if let Some((_, Usage::Sent { peer, request_id, .. })) = entry {
            self.requests.remove(&(peer, request_id));
        }
    }
}

fn get_key(replicas: &ReplicaSet, nonce: &ChildNonce) -> Key {
    (replicas[nonce.peer].child, nonce.id)
}
