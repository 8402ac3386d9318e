//! A bounded, process-wide cache of derived keys, shared by all nodes that a process hosts.
//!
//! A lookup misses the processor's caches twice, in the index and in the entry. Lookups are
//! therefore batched, one step at a time, so that the misses of different keys overlap.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{LazyLock, PoisonError, RwLock};

use foldhash::quality::RandomState;

use crate::{GroupKey, KeySelector, Taproot, hash};

/// The most derived keys that a process caches. An evicted key is derived again on its next use.
pub const KEY_CACHE_CAPACITY: usize = 122_880;

/// A cache for a `static`, which allocates nothing until its first use.
pub(crate) struct SharedKeyCache<V>(LazyLock<RwLock<KeyCache<V, KEY_CACHE_CAPACITY>>>);

impl<V: Clone> SharedKeyCache<V> {
    pub(crate) const fn new() -> Self {
        Self(LazyLock::new(RwLock::default))
    }

    pub(crate) fn get_values(&self, cache_keys: &[CacheKey]) -> Vec<Option<V>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).get_values(cache_keys)
    }

    pub(crate) fn insert_values(&self, entries: impl Iterator<Item = (CacheKey, V)>) {
        let mut cache = self.0.write().unwrap_or_else(PoisonError::into_inner);
        entries.for_each(|(cache_key, value)| cache.insert_value(cache_key, value));
    }
}

/// Identifies a derivation. It is collision resistant because a parent chooses the selector.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(crate) struct CacheKey {
    /// Covers the top node's child keys and every other field of the selector that affects the key.
    digest: [u8; 32],
    /// `u32::MAX`, which is above every valid index, if the selector has no channel.
    channel: u32,
}

impl CacheKey {
    pub(crate) fn new(group_key: &GroupKey, selector: &KeySelector) -> Self {
        let channel = selector.channel.unwrap_or(u32::MAX);
        if selector.taproot.is_none() && selector.counterparty.is_none() {
            return Self { digest: *group_key.list_hash(), channel };
        }
        // Each field has a fixed size after its own prefix byte, so the encoding is injective.
        let mut hash = hash::KEY_CACHE.chain(group_key.list_hash());
        if let Some(taproot) = &selector.taproot {
            match taproot {
                Taproot::Bip86 => hash.chain([1]),
                Taproot::MerkleRoot(merkle_root) => hash.chain([2]).chain(merkle_root),
            };
        }
        if let Some(counterparty) = &selector.counterparty {
            hash.chain([3]).chain(counterparty.key.to_bytes());
        }
        Self { digest: hash.finalize(), channel }
    }
}

/// A ring buffer of entries, which evicts the oldest.
struct KeyCache<V, const CAPACITY: usize> {
    /// The index in `entries` for each fingerprint. Of two keys with one fingerprint, only the
    /// later one is found.
    indexes: HashMap<u64, u32, RandomState>,
    entries: Vec<(CacheKey, V)>,
    next_index: usize,
}

impl<V, const CAPACITY: usize> Default for KeyCache<V, CAPACITY> {
    fn default() -> Self {
        // Untouched pages take no memory, whereas growth by doubling leaves freed blocks in the heap.
        Self { indexes: HashMap::default(), entries: Vec::with_capacity(CAPACITY), next_index: 0 }
    }
}

impl<V: Clone, const CAPACITY: usize> KeyCache<V, CAPACITY> {
    fn compute_fingerprint(&self, cache_key: &CacheKey) -> u64 {
        self.indexes.hasher().hash_one(cache_key)
    }

    fn get_values(&self, cache_keys: &[CacheKey]) -> Vec<Option<V>> {
        let fingerprints: Vec<_> =
            cache_keys.iter().map(|key| self.compute_fingerprint(key)).collect();
        let mut entries: Vec<_> = fingerprints
            .iter()
            .map(|fingerprint| Some(&self.entries[*self.indexes.get(fingerprint)? as usize]))
            .collect();
        for (entry, cache_key) in entries.iter_mut().zip(cache_keys) {
            entry.take_if(|(stored_key, _)| stored_key != cache_key);
        }
        entries.into_iter().map(|entry| entry.map(|(_, value)| value.clone())).collect()
    }

    fn insert_value(&mut self, cache_key: CacheKey, value: V) {
        let index = self.next_index;
        self.next_index = (index + 1) % CAPACITY;
        if let Some(entry) = self.entries.get_mut(index) {
            let (evicted_key, _) = std::mem::replace(entry, (cache_key, value));
            let fingerprint = self.compute_fingerprint(&evicted_key);
            if self.indexes.get(&fingerprint) == Some(&(index as u32)) {
                self.indexes.remove(&fingerprint);
            }
        } else {
            self.entries.push((cache_key, value));
        }
        self.indexes.insert(self.compute_fingerprint(&cache_key), index as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(channel: u32) -> CacheKey {
        CacheKey { digest: [0; 32], channel }
    }

    #[test]
    fn eviction_keeps_a_later_entry_of_the_same_key() {
        let mut cache = KeyCache::<u32, 3>::default();
        for channel in [0, 1, 2, 1, 3] {
            cache.insert_value(create_key(channel), channel);
        }
        let values = cache.get_values(&[0, 1, 2, 3].map(create_key));
        assert_eq!(values, [None, Some(1), Some(2), Some(3)]);
        assert_eq!((cache.indexes.len(), cache.entries.len()), (3, 3));
    }

    #[test]
    fn cache_holds_120_000_channels_without_eviction() {
        let mut cache = KeyCache::<(), KEY_CACHE_CAPACITY>::default();
        let cache_keys: Vec<_> = (0..120_000).map(create_key).collect();
        cache_keys.iter().for_each(|cache_key| cache.insert_value(*cache_key, ()));
        assert_eq!(cache.get_values(&cache_keys).iter().flatten().count(), 120_000);
    }

    #[test]
    fn fingerprint_collision_is_a_miss() {
        let mut cache = KeyCache::<u32, 3>::default();
        cache.insert_value(create_key(0), 0);
        cache.indexes.insert(cache.compute_fingerprint(&create_key(1)), 0);
        assert_eq!(cache.get_values(&[0, 1].map(create_key)), [Some(0), None]);
    }
}
