//! Finds one parent's reserved nonces by their IDs, or by the prefix that a family shares.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;

use nestsig_wire::NonceId;
use rustc_hash::FxHashMap;

/// The leading bytes of an ID. They are a keyed hash, so a parent cannot cause collisions between families.
type Prefix = [u8; 8];

/// Maps IDs to indexes. Nearly every family has one nonce, which one probe of a hash table finds.
#[derive(Default)]
pub(super) struct NonceIndex {
    /// One nonce of a prefix, with the rest of its ID.
    first: FxHashMap<Prefix, ([u8; 8], u32)>,
    /// The nonces whose prefix was taken when they were inserted. A parent may create any number.
    others: BTreeMap<NonceId, u32>,
}

impl NonceIndex {
    pub(super) fn get(&self, nonce_id: &NonceId) -> Option<u32> {
        let (prefix, suffix) = split_id(nonce_id);
        match self.first.get(&prefix) {
            Some(&(stored, index)) if stored == suffix => Some(index),
            _ => self.others.get(nonce_id).copied(),
        }
    }

    /// `nonce_id` must be unused.
    pub(super) fn insert(&mut self, nonce_id: NonceId, index: u32) {
        let (prefix, suffix) = split_id(&nonce_id);
        match self.first.entry(prefix) {
            Entry::Vacant(entry) => _ = entry.insert((suffix, index)),
            Entry::Occupied(_) => _ = self.others.insert(nonce_id, index),
        }
    }

    pub(super) fn remove(&mut self, nonce_id: &NonceId) -> Option<u32> {
        let (prefix, suffix) = split_id(nonce_id);
        match self.first.entry(prefix) {
            Entry::Occupied(entry) if entry.get().0 == suffix => Some(entry.remove().1),
            _ => self.others.remove(nonce_id),
        }
    }

    /// Yields the nonces in `nonce_ids`, whose bounds must have the same [`Prefix`].
    pub(super) fn iterate_range(
        &self,
        nonce_ids: RangeInclusive<NonceId>,
    ) -> impl Iterator<Item = (NonceId, u32)> {
        let (prefix, _) = split_id(nonce_ids.start());
        let first =
            self.first.get(&prefix).map(|(suffix, index)| (join_id(prefix, *suffix), *index));
        let first = first.filter(|(nonce_id, _)| nonce_ids.contains(nonce_id));
        first.into_iter().chain(self.others.range(nonce_ids).map(|(id, index)| (*id, *index)))
    }

    /// Removes the nonces whose index fails `is_kept`.
    pub(super) fn retain(&mut self, mut is_kept: impl FnMut(u32) -> bool) {
        self.first.retain(|_, (_, index)| is_kept(*index));
        self.others.retain(|_, index| is_kept(*index));
    }
}

fn split_id(nonce_id: &NonceId) -> (Prefix, [u8; 8]) {
    let id = u128::from_be_bytes(*nonce_id);
    (((id >> u64::BITS) as u64).to_be_bytes(), (id as u64).to_be_bytes())
}

fn join_id(prefix: Prefix, suffix: [u8; 8]) -> NonceId {
    (u128::from(u64::from_be_bytes(prefix)) << u64::BITS | u128::from(u64::from_be_bytes(suffix)))
        .to_be_bytes()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn index_agrees_with_an_ordered_map() {
        let mut rng = ChaCha20Rng::from_seed([1; 32]);
        let (mut actual, mut expected) = (NonceIndex::default(), BTreeMap::new());
        for index in 0..5000 {
            let prefix = [rng.random_range(0..4); 8];
            let nonce_id = join_id(prefix, [rng.random_range(0..4); 8]);
            assert_eq!(actual.get(&nonce_id), expected.get(&nonce_id).copied());
            if expected.contains_key(&nonce_id) || rng.random() {
                assert_eq!(actual.remove(&nonce_id), expected.remove(&nonce_id));
            } else {
                actual.insert(nonce_id, index);
                expected.insert(nonce_id, index);
            }
            if index % 100 == 0 {
                actual.retain(|index| index % 2 == 0);
                expected.retain(|_, index| *index % 2 == 0);
            }
            let range = join_id(prefix, [1; 8])..=join_id(prefix, [2; 8]);
            assert_eq!(
                BTreeMap::from_iter(actual.iterate_range(range.clone())),
                expected.range(range).map(|(id, index)| (*id, *index)).collect()
            );
        }
    }
}
