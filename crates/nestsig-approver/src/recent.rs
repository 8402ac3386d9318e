//! A bounded map that keeps its latest entries.

use std::collections::HashMap;
use std::sync::Arc;

/// An entry stays for at least this many further bytes of entries, and at most twice as many.
const GENERATION_BYTES: usize = 16 << 20;

pub(crate) struct RecentEntries<T> {
    /// The newer generation is first.
    generations: [HashMap<[u8; 32], Arc<T>>; 2],
    newer_bytes: usize,
}

impl<T: Default> RecentEntries<T> {
    pub(crate) fn new() -> Self {
        Self { generations: Default::default(), newer_bytes: 0 }
    }

    /// Returns the entry of `key`. A new one counts as `size_bytes`.
    pub(crate) fn get_or_insert(&mut self, key: [u8; 32], size_bytes: usize) -> Arc<T> {
        if let Some(entry) = self.generations.iter().find_map(|entries| entries.get(&key)) {
            return entry.clone();
        }
        if self.newer_bytes >= GENERATION_BYTES {
            self.generations.swap(0, 1);
            self.generations[0].clear();
            self.newer_bytes = 0;
        }
        self.newer_bytes += size_bytes;
        self.generations[0].entry(key).or_default().clone()
    }
}
