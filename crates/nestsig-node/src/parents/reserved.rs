//! The table of reserved nonces.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use slab::Slab;

use crate::wire::NonceId;

/// A parent's index and the ID of a nonce reserved for it.
pub(super) type ReservationKey = (usize, NonceId);

/// An ordered map, which grows without a rehashing pause. Random keys leave a third of each B-tree
/// node empty, so the values are stored densely outside the tree.
pub(super) struct ReservedNonces<T> {
    /// One tree per parent. The nonce quota keeps the slab's indexes far below 2^32.
    indexes: Vec<BTreeMap<NonceId, u32>>,
    values: Slab<T>,
}

impl<T> Default for ReservedNonces<T> {
    fn default() -> Self {
        Self { indexes: Vec::new(), values: Slab::new() }
    }
}

impl<T> ReservedNonces<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub(super) fn get(&self, (parent_index, nonce_id): &ReservationKey) -> Option<&T> {
        self.values.get(*self.indexes.get(*parent_index)?.get(nonce_id)? as usize)
    }

    pub(super) fn insert(&mut self, (parent_index, nonce_id): ReservationKey, value: T) {
        self.indexes.resize_with(self.indexes.len().max(parent_index + 1), BTreeMap::new);
        let index = self.values.insert(value) as u32;
        if let Some(replaced_index) = self.indexes[parent_index].insert(nonce_id, index) {
            self.values.remove(replaced_index as usize);
        }
    }

    pub(super) fn remove(&mut self, (parent_index, nonce_id): &ReservationKey) -> Option<T> {
        self.values.try_remove(self.indexes.get_mut(*parent_index)?.remove(nonce_id)? as usize)
    }

    /// Removes the first nonce of the parent whose ID is in `nonce_ids`.
    pub(crate) fn remove_first(
        &mut self,
        parent_index: usize,
        nonce_ids: RangeInclusive<NonceId>,
    ) -> Option<T> {
        let (&nonce_id, _) = self.indexes.get(parent_index)?.range(nonce_ids).next()?;
        self.remove(&(parent_index, nonce_id))
    }

    /// Drops all values, and returns the parent index of each.
    pub(crate) fn into_parent_indexes(self) -> impl Iterator<Item = usize> {
        let trees = self.indexes.into_iter().enumerate();
        trees.flat_map(|(parent_index, tree)| std::iter::repeat_n(parent_index, tree.len()))
    }
}
