//! A set that forgets its oldest keys.

use std::collections::{HashSet, VecDeque};
use std::hash::Hash;

/// Holds the keys of at most the latest `CAPACITY` insertions.
pub struct RecentSet<K, const CAPACITY: usize> {
    /// A peer chooses the keys, so their hash is keyed. Nothing depends on their order.
    keys: HashSet<K>,
    insertion_order: VecDeque<K>,
}

impl<K, const CAPACITY: usize> Default for RecentSet<K, CAPACITY> {
    fn default() -> Self {
        Self { keys: HashSet::new(), insertion_order: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, const CAPACITY: usize> RecentSet<K, CAPACITY> {
    /// Returns whether `key` is new.
    pub fn insert(&mut self, key: K) -> bool {
        if !self.keys.insert(key) {
            return false;
        }
        let is_full = self.insertion_order.len() == CAPACITY;
        if let Some(oldest) = self.insertion_order.pop_front_if(|_| is_full)
            && oldest != key
        {
            self.keys.remove(&oldest);
        }
        self.insertion_order.push_back(key);
        true
    }

    pub(crate) fn remove(&mut self, key: &K) {
        self.keys.remove(key);
    }

    pub fn contains(&self, key: &K) -> bool {
        self.keys.contains(key)
    }
}
