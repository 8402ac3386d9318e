//! The latest bookmark of each issuer that a process has seen, and which of them need a check.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;

use crate::BookmarkPayload;
use crate::bookmark::{Bookmark, Keyring};
use crate::held_positions::HeldPositions;

/// Further payloads of an unknown key are ignored until the store's keys have been read.
const MAX_UNOPENED_PAYLOADS: usize = 4096;

/// A bookmark is replaced only by one that implies it.
#[derive(Default)]
pub(crate) struct KnownBookmarks {
    latest_by_issuer: HashMap<u64, Bookmark>,
    /// The issuers whose latest bookmark the current store has yet to pass.
    unchecked_issuers: HashSet<u64>,
    /// The issuers whose latest bookmark it has passed. This process's own implies all others.
    checked_issuers: HashSet<u64>,
    /// The keys that coordinators have used with the current store, once they have been read.
    stored_keys: Option<Keyring>,
    unopened_payloads: HashMap<BookmarkPayload, Bookmark>,
    has_ignored_payload: bool,
    /// What each replica returned last.
    payloads_by_replica: HashMap<u32, Vec<BookmarkPayload>>,
    /// Those of the accepted bookmarks that children have returned.
    returned_positions: HeldPositions,
    own_issuer: Option<u64>,
    /// Returned bookmarks of this process that precede its latest one. That does not imply them if the
    /// process has resumed from a memory snapshot.
    unchecked_predecessors: Vec<Bookmark>,
}

impl KnownBookmarks {
    /// Requires a check of `bookmark`, unless a known one implies it.
    pub(crate) fn insert_bookmark(&mut self, bookmark: Bookmark) {
        let issuer = bookmark.position.issuer;
        let known = self.latest_by_issuer.get(&issuer);
        if known.is_none_or(|known| known.position.time_ms < bookmark.position.time_ms) {
            self.latest_by_issuer.insert(issuer, bookmark);
            self.require_check(issuer);
        } else if self.own_issuer == Some(issuer)
            && known.is_some_and(|known| known.position != bookmark.position)
            && !self.unchecked_predecessors.contains(&bookmark)
        {
            self.unchecked_predecessors.push(bookmark);
        }
    }

    /// Like [`Self::insert_bookmark`], for one that a child holds.
    pub(crate) fn insert_returned_bookmark(&mut self, bookmark: Bookmark) {
        self.returned_positions.insert_position(bookmark.position);
        self.insert_bookmark(bookmark);
    }

    pub(crate) fn set_replica_payloads(
        &mut self,
        replica_index: u32,
        payloads: &[BookmarkPayload],
    ) {
        self.payloads_by_replica.insert(replica_index, payloads.into());
    }

    pub(crate) fn list_replica_payloads(&self) -> Vec<Vec<BookmarkPayload>> {
        self.payloads_by_replica.values().cloned().collect()
    }

    /// Returns the logical time of this process's next bookmark.
    pub(crate) fn get_next_logical_time(&self) -> u64 {
        let others = self.latest_by_issuer.iter().filter(|(id, _)| self.own_issuer != Some(**id));
        others.map(|(_, other)| other.logical_time).max().unwrap_or(0).saturating_add(1)
    }

    /// Inserts `bookmark` if the store's keyring accepts its `payload`.
    pub(crate) fn insert_payload(&mut self, payload: &BookmarkPayload, bookmark: Bookmark) {
        if let Some(keys) = &self.stored_keys {
            if keys.accepts_payload(payload) {
                self.insert_returned_bookmark(bookmark);
            } else if !std::mem::replace(&mut self.has_ignored_payload, true) {
                tracing::warn!(
                    "ignoring a child's bookmark of {}, and further ones that no key of this store \
                     authenticates; this is expected after `store recover` with a new audit_secret_key",
                    bookmark.identity
                );
            }
        } else if self.unopened_payloads.len() < MAX_UNOPENED_PAYLOADS {
            self.unopened_payloads.insert(*payload, bookmark);
        }
    }

    /// Returns whether a payload waits for [`Self::set_stored_keys`].
    pub(crate) fn needs_stored_keys(&self) -> bool {
        !self.unopened_payloads.is_empty()
    }

    pub(crate) fn set_stored_keys(&mut self, keys: Keyring) {
        self.stored_keys = Some(keys);
        for (payload, bookmark) in std::mem::take(&mut self.unopened_payloads) {
            self.insert_payload(&payload, bookmark);
        }
        // The branch's first position adds its first key.
        self.stored_keys.take_if(|keys| !matches!(keys, Keyring::Known(keys) if !keys.is_empty()));
    }

    /// Inserts a bookmark that this process issued on a store that passed all of `implied`.
    pub(crate) fn insert_own_bookmark(&mut self, bookmark: Bookmark, implied: &[Bookmark]) {
        self.checked_issuers.retain(|issuer| !implied.contains(&self.latest_by_issuer[issuer]));
        self.own_issuer = Some(bookmark.position.issuer);
        self.checked_issuers.insert(bookmark.position.issuer);
        self.latest_by_issuer.insert(bookmark.position.issuer, bookmark);
    }

    /// Requires another check of the latest bookmark of `issuer`, which must have one.
    pub(crate) fn require_check(&mut self, issuer: u64) {
        self.checked_issuers.remove(&issuer);
        self.unchecked_issuers.insert(issuer);
    }

    /// Discards everything that was learned from the store, which may have been replaced.
    pub(crate) fn invalidate_checks(&mut self) {
        self.unchecked_issuers.extend(self.checked_issuers.drain());
        self.stored_keys = None;
    }

    /// Records that the current store has passed `bookmark`.
    pub(crate) fn mark_checked(&mut self, bookmark: Bookmark) {
        let issuer = bookmark.position.issuer;
        self.unchecked_predecessors.retain(|other| *other != bookmark);
        if self.get_latest(issuer) == Some(bookmark) && self.unchecked_issuers.remove(&issuer) {
            self.checked_issuers.insert(issuer);
        }
    }

    pub(crate) fn are_all_checked(&self) -> bool {
        self.unchecked_issuers.is_empty()
            && self.unchecked_predecessors.is_empty()
            && !self.needs_stored_keys()
    }

    pub(crate) fn list_unchecked(&self) -> Vec<Bookmark> {
        let latest = self.unchecked_issuers.iter().map(|issuer| &self.latest_by_issuer[issuer]);
        latest.chain(&self.unchecked_predecessors).copied().collect()
    }

    pub(crate) fn list_checked(&self) -> Vec<Bookmark> {
        self.checked_issuers.iter().map(|issuer| self.latest_by_issuer[issuer]).collect()
    }

    pub(crate) fn list_position_keys(&self) -> Vec<Bytes> {
        self.latest_by_issuer.values().map(|bookmark| bookmark.position.to_key()).collect()
    }

    pub(crate) fn list_returned_position_keys(&self) -> Vec<Bytes> {
        self.returned_positions.list_keys().collect()
    }

    pub(crate) fn get_latest(&self, issuer: u64) -> Option<Bookmark> {
        self.latest_by_issuer.get(&issuer).copied()
    }
}
