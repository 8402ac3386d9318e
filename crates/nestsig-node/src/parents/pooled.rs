//! The table of the pooled nonces that were issued on one link.

use std::collections::VecDeque;

use nestsig_wire::NonceId;
use rustc_hash::FxHashMap;

/// A map for which removal in insertion order, the order in which a parent normally uses its pool,
/// reads memory sequentially. Any other order takes amortized constant time.
pub(super) struct NonceTable<V> {
    /// Oldest first.
    queue: VecDeque<(NonceId, V)>,
    /// Entries that a removal passed over. The keys are this node's pseudorandom IDs, so a parent
    /// cannot cause hash collisions.
    skipped: FxHashMap<NonceId, V>,
}

impl<V> NonceTable<V> {
    pub(super) fn new() -> Self {
        Self { queue: VecDeque::new(), skipped: FxHashMap::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.queue.len() + self.skipped.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(super) fn insert(&mut self, id: NonceId, value: V) {
        self.queue.push_back((id, value));
    }

    pub(super) fn remove(&mut self, id: &NonceId) -> Option<V> {
        let is_oldest = self.queue.front().is_some_and(|(oldest_id, _)| oldest_id == id);
        if !is_oldest && let Some(value) = self.skipped.remove(id) {
            return Some(value);
        }
        loop {
            let (oldest_id, value) = self.queue.pop_front()?;
            if oldest_id == *id {
                return Some(value);
            }
            self.skipped.insert(oldest_id, value);
        }
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &V> {
        self.skipped.values().chain(self.queue.iter().map(|(_, value)| value))
    }

    /// Removes the values that match `predicate` as the iterator advances.
    pub(super) fn extract_if(&mut self, predicate: impl Fn(&V) -> bool) -> impl Iterator<Item = V> {
        self.skipped.extend(self.queue.drain(..));
        self.skipped.extract_if(move |_, value| predicate(value)).map(|(_, value)| value)
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = V> {
        self.skipped.drain().chain(self.queue.drain(..)).map(|(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_value_is_removed_once_in_any_order() {
        let mut table = NonceTable::new();
        (0..8).for_each(|value| table.insert([value; 16], value));
        let removed_values = [0, 3, 1, 4];
        for value in removed_values {
            assert_eq!(table.remove(&[value; 16]), Some(value));
        }
        assert_eq!((table.len(), table.values().sum()), (4, 2u8 + 5 + 6 + 7));
        for value in removed_values {
            assert_eq!(table.remove(&[value; 16]), None);
        }
        table.insert([8; 16], 8);
        assert_eq!(table.extract_if(|value| *value > 2).count(), 4);
        table.insert([9; 16], 9);
        assert_eq!(table.drain().collect::<Vec<_>>(), [2, 9]);
        assert!(table.is_empty());
    }
}
