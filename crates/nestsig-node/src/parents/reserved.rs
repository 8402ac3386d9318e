//! The table of reserved nonces.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use slab::Slab;

use crate::wire::NonceId;

/// Identifies a reserved nonce. The keys of one parent are adjacent, in the order of their IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReservationKey {
    parent_index: u32,
    nonce_id: NonceId,
}

impl ReservationKey {
    pub fn new(parent_index: usize, nonce_id: NonceId) -> Self {
        Self { parent_index: parent_index as u32, nonce_id }
    }
}

/// An ordered map, which grows without a rehashing pause. Random keys leave a third of each B-tree
/// node empty, so the values are stored densely outside the tree.
pub(super) struct ReservedNonces<T> {
    /// The nonce quota keeps the slab's indexes far below 2^32.
    indexes: BTreeMap<ReservationKey, u32>,
    values: Slab<T>,
}

impl<T> Default for ReservedNonces<T> {
    fn default() -> Self {
        Self { indexes: BTreeMap::new(), values: Slab::new() }
    }
}

impl<T> ReservedNonces<T> {
    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub fn get(&self, key: &ReservationKey) -> Option<&T> {
        self.values.get(*self.indexes.get(key)? as usize)
    }

    pub fn insert(&mut self, key: ReservationKey, value: T) {
        if let Some(replaced_index) = self.indexes.insert(key, self.values.insert(value) as u32) {
            self.values.remove(replaced_index as usize);
        }
    }

    pub fn remove(&mut self, key: &ReservationKey) -> Option<T> {
        self.values.try_remove(self.indexes.remove(key)? as usize)
    }

    pub fn remove_range(
        &mut self,
        keys: RangeInclusive<ReservationKey>,
    ) -> impl Iterator<Item = T> {
        let entries = self.indexes.extract_if(keys, |_, _| true);
        entries.map(|(_, index)| self.values.remove(index as usize))
    }

    /// Drops all values, and returns the parent index of each.
    pub fn into_parent_indexes(self) -> impl Iterator<Item = usize> {
        self.indexes.into_keys().map(|key| key.parent_index as usize)
    }
}
