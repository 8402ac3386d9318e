//! The table of reserved nonces.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use nestsig_signer_core::table::EntryId;
use nestsig_wire::listing::Label;
use nestsig_wire::reservation_id::get_attempt_number;
use nestsig_wire::{AttemptId, NonceId};
use slab::Slab;

use super::binding::Binding;
use super::listing::{LabelEntry, LabelIndex};
use super::nonce_index::NonceIndex;
use super::quota::Account;

/// A parent's index and the ID of a nonce reserved for it.
pub(crate) type ReservationKey = (usize, NonceId);

/// A reserved nonce. It counts against `account` until it is removed, even after it has signed.
pub(super) struct Entry<T> {
    account: Account,
    attempt_id: AttemptId,
    /// `None` while a signer's task has the secret, and once that has signed.
    pub(super) value: Option<T>,
    pub(super) binding: Option<Box<Binding>>,
    /// In the table of bindings, if the nonce is [shared](super::shared).
    pub(super) slot: Option<u32>,
}

/// The values are stored densely outside the indexes, which are up to half empty.
pub(super) struct ReservedNonces<T> {
    /// One per parent. The nonce quota keeps the slab's indexes far below 2^32.
    indexes: Vec<NonceIndex>,
    values: Slab<Entry<T>>,
    /// Each key ends with an index of `values`.
    labels: LabelIndex,
    /// The shared nonces, by slot.
    pub(super) shared_keys: BTreeMap<u32, (ReservationKey, EntryId)>,
    /// The entries of the shared nonces that were removed while they were in `shared_keys`.
    pub(super) ended_entries: Vec<EntryId>,
}

impl<T> Default for ReservedNonces<T> {
    fn default() -> Self {
        Self {
            indexes: Vec::new(),
            values: Slab::new(),
            labels: LabelIndex::default(),
            shared_keys: BTreeMap::new(),
            ended_entries: Vec::new(),
        }
    }
}

impl<T> ReservedNonces<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub(super) fn len(&self) -> usize {
        self.values.len()
    }

    /// Makes the nonce `key` the shared one of `entry_id`.
    pub(super) fn attach_entry(&mut self, key: ReservationKey, entry_id: EntryId) {
        if let Some(entry) = self.get_mut(&key) {
            entry.slot = Some(entry_id.slot());
            self.shared_keys.insert(entry_id.slot(), (key, entry_id));
        }
    }

    pub(super) fn get(&self, (parent_index, nonce_id): &ReservationKey) -> Option<&Entry<T>> {
        let index = self.indexes.get(*parent_index)?.get(nonce_id)?;
        self.values.get(index as usize)
    }

    pub(super) fn get_mut(
        &mut self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<&mut Entry<T>> {
        let index = self.indexes.get(*parent_index)?.get(nonce_id)?;
        self.values.get_mut(index as usize)
    }

    /// Returns the attempt ID and the label of a nonce.
    pub(super) fn get_name(
        &self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<(AttemptId, Option<&Label>)> {
        let index = self.indexes.get(*parent_index)?.get(nonce_id)?;
        let attempt_id = self.values.get(index as usize)?.attempt_id;
        Some((attempt_id, self.labels.get_label(&(*parent_index as u32, attempt_id, index))))
    }

    pub(super) fn get_labels(&self) -> &LabelIndex {
        &self.labels
    }

    /// `nonce_id` must be unused.
    pub(super) fn insert(
        &mut self,
        account: Account,
        nonce_id: NonceId,
        attempt_id: AttemptId,
        label: Option<LabelEntry>,
        value: T,
    ) {
        let parent_index = account.parent_index;
        self.indexes.resize_with(self.indexes.len().max(parent_index + 1), NonceIndex::default);
        let entry = Entry { account, attempt_id, value: Some(value), binding: None, slot: None };
        let index = self.values.insert(entry) as u32;
        if let Some(label) = label {
            self.labels.insert((parent_index as u32, attempt_id, index), label);
        }
        self.indexes[parent_index].insert(nonce_id, index);
    }

    pub(super) fn remove(
        &mut self,
        (parent_index, nonce_id): &ReservationKey,
    ) -> Option<(Account, Option<T>)> {
        let index = self.indexes.get_mut(*parent_index)?.remove(nonce_id)?;
        let entry = self.values.try_remove(index as usize)?;
        self.labels.remove(&(*parent_index as u32, entry.attempt_id, index));
        let shared = entry.slot.and_then(|slot| self.shared_keys.remove(&slot));
        self.ended_entries.extend(shared.map(|(_, entry_id)| entry_id));
        Some((entry.account, entry.value))
    }

    /// Removes one nonce of the parent whose ID is in `nonce_ids`, and that has `attempt_number`
    /// if one is given.
    pub(crate) fn remove_first(
        &mut self,
        parent_index: usize,
        nonce_ids: RangeInclusive<NonceId>,
        attempt_number: Option<u32>,
    ) -> Option<(Account, Option<T>)> {
        let (nonce_id, _) =
            self.indexes.get(parent_index)?.iterate_range(nonce_ids).find(|(_, index)| {
                attempt_number.is_none_or(|number| {
                    number == get_attempt_number(&self.values[*index as usize].attempt_id)
                })
            })?;
        self.remove(&(parent_index, nonce_id))
    }

    /// Returns the first of `nonce_ids` that is reserved under `attempt_id`, for the parent and the tree of `account`.
    pub(super) fn find_attempt(
        &self,
        account: Account,
        nonce_ids: RangeInclusive<NonceId>,
        attempt_id: &AttemptId,
    ) -> Option<NonceId> {
        let (nonce_id, _) = self.indexes.get(account.parent_index)?.iterate_range(nonce_ids).find(
            |(_, index)| {
                let entry = &self.values[*index as usize];
                entry.attempt_id == *attempt_id && entry.account.share_index == account.share_index
            },
        )?;
        Some(nonce_id)
    }

    /// Returns the index of a parent with a nonce whose ID is in `nonce_ids`, if possible `preferred_index`.
    pub(super) fn find_parent(
        &self,
        nonce_ids: RangeInclusive<NonceId>,
        preferred_index: usize,
    ) -> Option<usize> {
        std::iter::once(preferred_index).chain(0..self.indexes.len()).find(|index| {
            self.indexes
                .get(*index)
                .is_some_and(|nonces| nonces.iterate_range(nonce_ids.clone()).next().is_some())
        })
    }

    /// Drops the unshared values that match `predicate`, and returns the account of each.
    pub(super) fn remove_if(&mut self, predicate: impl Fn(&T) -> bool) -> Vec<Account> {
        let mut accounts = Vec::new();
        for (parent_index, nonce_index) in self.indexes.iter_mut().enumerate() {
            nonce_index.retain(|index| {
                let Entry { value, slot, .. } = &self.values[index as usize];
                let is_match = slot.is_none() && value.as_ref().is_some_and(&predicate);
                if is_match {
                    let entry = self.values.remove(index as usize);
                    self.labels.remove(&(parent_index as u32, entry.attempt_id, index));
                    accounts.push(entry.account);
                }
                !is_match
            });
        }
        accounts
    }
}
