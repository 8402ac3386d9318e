//! The reserved nonces that a signer's replicas share. Each belongs to an entry of the table of bindings.
//!
//! An entry describes its reservation as `tree key || attempt ID || length (1) || parent's name || label`, so that only
//! that parent finds it at any replica.

use std::time::Instant;

use nestsig_musig::Contribution;
use nestsig_signer_core::table::{EntryId, REPLICA_COUNT};
use nestsig_wire::{AttemptId, Capabilities, KeyBytes};

use super::listing::{Issuer, LabelEntry};
use super::{NonceTicket, Parents, Query, Request};

fn parse_description(bytes: &[u8]) -> Option<(&KeyBytes, &AttemptId, &str, &[u8])> {
    let (tree_key, bytes) = bytes.split_first_chunk()?;
    let (attempt_id, bytes) = bytes.split_first_chunk()?;
    let (&name_length, bytes) = bytes.split_first()?;
    let (parent_name, label) = bytes.split_at_checked(name_length.into())?;
    Some((tree_key, attempt_id, str::from_utf8(parent_name).ok()?, label))
}

impl<T> Parents<T> {
    /// Returns the description of the reservation that `request` creates.
    pub(crate) fn describe_reservation(&self, request: &Request) -> Option<Vec<u8>> {
        let (header, name) = (&request.header, self.get_parent_name(request).as_bytes());
        let label = request.label.as_deref().unwrap_or_default();
        let name_length = [u8::try_from(name.len()).ok()?];
        Some([&header.tree_key[..], &header.attempt_id, &name_length, name, label].concat())
    }

    /// Returns whether the reservation that `request` would create exists.
    pub(crate) fn has_reservation(&self, request: &Request) -> bool {
        self.find_reserved_id(request.account, &request.header.attempt_id).is_some()
    }

    /// Answers the commit `request` with the nonce of `entry_id`. If no parent can use it, the entry ends.
    pub(crate) fn issue_shared_nonce(
        &mut self,
        now: Instant,
        request: Request,
        entry_id: EntryId,
        contribution: &Contribution,
        value: T,
    ) {
        let (nonce, digest) = (contribution.nonce.to_uncompressed(), contribution.digest);
        match self.issue_nonce(now, NonceTicket::Commit(request), nonce, digest, value) {
            Some(key) => self.reserved.attach_entry(key, entry_id),
            None => self.reserved.ended_entries.push(entry_id),
        }
    }

    /// Stores `value` for `entry_id`, which the peer `issuer_index` or else a predecessor has opened. If its tree is
    /// enrolled, it counts against the quota even if that is full. If its reservation is already cancelled, the entry ends.
    pub(crate) fn insert_shared_nonce(
        &mut self,
        now: Instant,
        entry_id: EntryId,
        description: &[u8],
        issuer_index: Option<u8>,
        value: T,
    ) {
        let Some((tree_key, &attempt_id, parent_name, label)) = parse_description(description)
        else {
            return;
        };
        let account = self.quotas.create_reserved_account(parent_name, tree_key, &attempt_id);
        if self.cancellations.contains(&(account.parent_index, attempt_id)) {
            return self.reserved.ended_entries.push(entry_id);
        }
        self.quotas.acquire(account);
        let issuer = issuer_index.map(Issuer::Peer);
        let label = (!label.is_empty()).then(|| LabelEntry { label: label.into(), issuer });
        let nonce_id = self.insert_reserved_nonce(account, attempt_id, label, value);
        self.reserved.attach_entry((account.parent_index, nonce_id), entry_id);
        if !self.is_listed_elsewhere(issuer) {
            self.announce_listed_entry(now, account);
        }
    }

    /// Returns the entry of `slot` that has a nonce ID.
    pub(crate) fn get_entry_id(&self, slot: u32) -> Option<EntryId> {
        self.reserved.shared_keys.get(&slot).map(|(_, entry_id)| *entry_id)
    }

    /// Returns what the node keeps for the reserved nonce that `query` names.
    pub(crate) fn get_queried_nonce_mut(&mut self, query: &Query) -> Option<&mut T> {
        self.reserved.get_mut(&query.key)?.value.as_mut()
    }

    /// Undoes the binding of the nonce of `request` if it is shared, since a failure at one replica must not end it.
    /// Returns whether it is.
    pub(crate) fn reset_shared_nonce(
        &mut self,
        request: &Request,
        create_value: fn(EntryId) -> T,
    ) -> bool {
        let mut reset_nonce = || {
            let key = request.reservation?;
            let entry_id = self.get_entry_id(self.reserved.get(&key)?.slot?)?;
            let entry = self.reserved.get_mut(&key)?;
            (entry.value, entry.binding) = (Some(create_value(entry_id)), None);
            Some(())
        };
        reset_nonce().is_some()
    }

    /// Undoes the binding of the reserved nonce of `request` if this group is replicated, as a signer does for a shared
    /// one. No child may have seen the request. Returns whether it has.
    pub(crate) fn unbind_replicated_nonce(&mut self, request: &Request) -> bool {
        let key = request.reservation.filter(|_| self.is_replicated());
        key.and_then(|key| self.reserved.get_mut(&key)).map(|entry| entry.binding = None).is_some()
    }

    /// Removes the nonce of `slot`, whose entry is gone.
    pub(crate) fn remove_shared_nonce(&mut self, slot: u32) {
        if let Some((key, _)) = self.reserved.shared_keys.remove(&slot)
            && let Some((account, _)) = self.reserved.remove(&key)
        {
            self.quotas.release(account);
        }
    }

    /// Removes the nonces of all entries, and returns their number.
    pub(crate) fn remove_shared_nonces(&mut self) -> usize {
        let slots = Vec::from_iter(self.reserved.shared_keys.keys().copied());
        slots.iter().for_each(|slot| self.remove_shared_nonce(*slot));
        slots.len()
    }

    /// Returns the entries that have ended here, and that the node must close.
    pub(crate) fn drain_ended_entries(&mut self) -> impl Iterator<Item = EntryId> {
        self.reserved.ended_entries.drain(..)
    }

    /// Returns whether only this process has the nonce of `query`, and is cordoned or would share a new one.
    pub(crate) fn is_at_risk(&self, query: &Query) -> bool {
        self.reserved.get(&query.key).is_some_and(|entry| entry.slot.is_none())
            && (self.is_cordoned() || self.is_replicated())
    }

    /// Like [`Self::set_replicated`]. It also tells the clients when that puts local reservations at risk.
    pub(crate) fn set_sharing(&mut self, now: Instant, is_sharing: bool) {
        if is_sharing && !self.is_replicated() && self.count_local_reservations() > 0 {
            self.renew_epoch(now);
        }
        self.set_replicated(now, is_sharing);
    }

    fn is_replicated(&self) -> bool {
        self.announcement.capabilities.contains(Capabilities::REPLICATED)
    }

    pub(crate) fn count_local_reservations(&self) -> usize {
        self.reserved.len() - self.reserved.shared_keys.len()
    }

    /// Sets, by index, which peers list the reservations that they have issued. This replica lists the others'.
    pub(crate) fn set_responsive_peers(&mut self, now: Instant, flags: [bool; REPLICA_COUNT]) {
        let previous_flags = std::mem::replace(&mut self.responsive_peers, flags);
        if previous_flags.into_iter().zip(flags).any(|(was_set, is_set)| was_set && !is_set) {
            self.request_relist(now);
        }
    }
}
