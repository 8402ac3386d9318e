//! A bounded, process-wide cache of derived keys, shared by all nodes that a process hosts.

use std::sync::LazyLock;

use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, UnitWeighter};

use crate::{GroupKey, KeySelector, SessionKey, Taproot, hash};

/// The most derived keys that a process caches. An evicted key is derived again on its next use.
pub const KEY_CACHE_CAPACITY: usize = 122_880;

/// The default grows with the core count. Few shards use less memory; see
/// `journal/protocol-arithmetic.md`.
const SHARD_COUNT: usize = 4;

static CACHE: LazyLock<Cache<CacheKey, SessionKey>> = LazyLock::new(create_cache);

fn create_cache<Value: Clone>() -> Cache<CacheKey, Value> {
    let options = OptionsBuilder::new()
        .shards(SHARD_COUNT)
        .weight_capacity(KEY_CACHE_CAPACITY as u64)
        .build()
        .expect("weight_capacity is set");
    let cache = Cache::with_options(
        options,
        UnitWeighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    );
    // Untouched pages take no memory, whereas growth by doubling leaves freed blocks in the heap.
    cache.reserve(KEY_CACHE_CAPACITY);
    cache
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

pub(crate) fn get_key(cache_key: &CacheKey) -> Option<SessionKey> {
    CACHE.get(cache_key)
}

pub(crate) fn insert_key(cache_key: CacheKey, key: SessionKey) {
    CACHE.insert(cache_key, key);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_retains_120_000_channels() {
        let cache = create_cache();
        let cache_keys = (0..120_000).map(|channel| CacheKey { digest: [1; 32], channel });
        cache_keys.clone().for_each(|cache_key| cache.insert(cache_key, ()));
        let miss_count = cache_keys.filter(|cache_key| cache.get(cache_key).is_none()).count();
        // The hash is randomized, so in rare runs one shard gets a few keys more than it holds.
        assert!(miss_count < 500, "{miss_count} keys were evicted");
    }
}
