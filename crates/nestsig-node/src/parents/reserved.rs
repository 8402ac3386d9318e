//! The table of reserved nonces.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use nestsig_wire::NonceId;
use slab::Slab;

use super::binding::Binding;
use super::quota::Account;

/// A parent's index and the ID of a nonce reserved for it.
pub(crate) type ReservationKey = (usize, NonceId);

/// A reserved nonce. It counts against `account` until it is removed, even after it has signed.
pub(super) struct Entry<T> {
    account: Account,
    attempt_number: u32,
    /// `None` while a signer's task has the secret, and once that has signed.
    pub(super) value: Option<T>,
    pub(super) binding: Option<Box<Binding>>,
}

/// An ordered map, which grows without a rehashing pause. Random keys leave a third of each B-tree
/// node empty, so the values are stored densely outside the tree.
pub(super) struct ReservedNonces<T> {
    /// One tree per parent. The nonce quota keeps the slab's indexes far below 2^32.
    indexes: Vec<BTreeMap<NonceId, u32>>,
    values: Slab<Entry<T>>,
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

    pub(super) fn get(&self, (parent_index, nonce_id): &ReservationKey) -> Option<&Entry<T>> {
        let index = *self.indexes.get(*parent_index)?.get(nonce_id)?;
        self.values.get(index as usize)
    }

    pub(super) fn get_mut(
        &mut self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<&mut Entry<T>> {
        let index = *self.indexes.get(*parent_index)?.get(nonce_id)?;
        self.values.get_mut(index as usize)
    }

    /// `nonce_id` must be unused.
    pub(super) fn insert(
        &mut self,
        account: Account,
        nonce_id: NonceId,
        attempt_number: u32,
        value: T,
    ) {
        let parent_index = account.parent_index;
        self.indexes.resize_with(self.indexes.len().max(parent_index + 1), BTreeMap::new);
        let index = self.values.insert(Entry {
            account,
            attempt_number,
            value: Some(value),
            binding: None,
        }) as u32;
        self.indexes[parent_index].insert(nonce_id, index);
    }

    pub(super) fn remove(
        &mut self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<(Account, Option<T>)> {
        let index = self.indexes.get_mut(*parent_index)?.remove(nonce_id)?;
        self.values.try_remove(index as usize).map(|entry| (entry.account, entry.value))
    }

    /// Removes the first nonce of the parent whose ID is in `nonce_ids`, and that has `attempt_number`
    /// if one is given.
    pub(crate) fn remove_first(
        &mut self,
        parent_index: usize,
        nonce_ids: RangeInclusive<NonceId>,
        attempt_number: Option<u32>,
    ) -> Option<(Account, Option<T>)> {
        let (&nonce_id, _) =
            self.indexes.get(parent_index)?.range(nonce_ids).find(|(_, index)| {
                attempt_number
                    .is_none_or(|number| number == self.values[**index as usize].attempt_number)
            })?;
        self.remove(&(parent_index, nonce_id))
    }

    /// Returns the index of the first parent with a nonce whose ID is in `nonce_ids`.
    pub(super) fn find_parent(&self, nonce_ids: RangeInclusive<NonceId>) -> Option<usize> {
        self.indexes.iter().position(|tree| tree.range(nonce_ids.clone()).next().is_some())
    }

    /// Drops the values that match `predicate`, and returns the account of each.
    pub(super) fn remove_if(&mut self, predicate: impl Fn(&T) -> bool) -> Vec<Account> {
        let mut accounts = Vec::new();
        for tree in &mut self.indexes {
            tree.retain(|_, &mut index| {
                let is_match = self.values[index as usize].value.as_ref().is_some_and(&predicate);
                accounts.extend(is_match.then(|| self.values.remove(index as usize).account));
                !is_match
            });
        }
        accounts
    }
}
