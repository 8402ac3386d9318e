//! The entries that this process may have written, and that no confirmed bookmark covers yet.
//!
//! A read that returns one must wait like the write itself. Entries are kept as hashes, since a value
//! may hold a signature. Writing an entry again whose write was recently confirmed changes nothing, so that
//! entry stays confirmed.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;

/// The table is not shrunk below this capacity.
const MIN_CAPACITY: usize = 1024;
/// At least this many confirmed entries are remembered. A caller repeats a write only if its read has
/// preceded the first one.
const CONFIRMED_ENTRY_COUNT: usize = 65_536;

#[derive(Default)]
struct WriteState {
    running_count: usize,
    /// The first attempt to issue a bookmark that follows every finished write of the entry.
    covering_attempt: u64,
}

#[derive(Default)]
pub(crate) struct UnconfirmedWrites {
    by_hash: HashMap<u64, WriteState>,
    /// The hashes of the latest confirmed entries, and of those before them.
    confirmed_hashes: [HashSet<u64>; 2],
    hasher: RandomState,
    confirmed_attempt: u64,
}

impl UnconfirmedWrites {
    /// Returns the hashes for [`Self::finish_write`].
    pub(crate) fn start_write(&mut self, entries: &[(Bytes, Bytes)]) -> Vec<u64> {
        let hashes = Vec::from_iter(entries.iter().map(|(key, value)| self.hash_entry(key, value)));
        hashes.iter().for_each(|hash| self.by_hash.entry(*hash).or_default().running_count += 1);
        hashes
    }

    /// Records the end of a write. A failed one may have taken effect too.
    pub(crate) fn finish_write(&mut self, hashes: &[u64], covering_attempt: u64) {
        for hash in hashes {
            self.by_hash.entry(*hash).and_modify(|state| {
                state.running_count -= 1;
                state.covering_attempt = state.covering_attempt.max(covering_attempt);
            });
        }
    }

    /// Forgets the entries that `confirmed_attempt` covers.
    pub(crate) fn remove_confirmed(&mut self, confirmed_attempt: u64) {
        if confirmed_attempt > self.confirmed_attempt {
            self.confirmed_attempt = confirmed_attempt;
            self.by_hash.retain(|_, state| {
                state.running_count > 0 || state.covering_attempt > confirmed_attempt
            });
            self.by_hash.shrink_to(MIN_CAPACITY.max(4 * self.by_hash.len()));
        }
    }

    /// Records that the store has returned `value` for `key`, and that a confirmed bookmark covers that.
    pub(crate) fn confirm_entry(&mut self, key: &[u8], value: &[u8]) {
        let hash = self.hash_entry(key, value);
        let [latest, earlier] = &mut self.confirmed_hashes;
        if latest.len() == CONFIRMED_ENTRY_COUNT {
            std::mem::swap(latest, earlier);
            latest.clear();
        }
        latest.insert(hash);
    }

    pub(crate) fn contains_entry(&self, key: &[u8], value: &[u8]) -> bool {
        let hash = self.hash_entry(key, value);
        self.by_hash.contains_key(&hash)
            && !self.confirmed_hashes.iter().any(|hashes| hashes.contains(&hash))
    }

    fn hash_entry(&self, key: &[u8], value: &[u8]) -> u64 {
        self.hasher.hash_one((key, value))
    }
}
