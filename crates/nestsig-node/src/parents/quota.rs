//! Divides a node's nonce capacity among its parents.
//!
//! An equal part of one eighth of each quota is guaranteed to each parent, and the rest is shared. A parent's reserved
//! part is divided evenly among its trees. Beyond a quota, refills wait and other requests get `quota_exceeded`.
//!
//! A reserved nonce takes about 290 bytes at a signer, of which 32 are locked, and about 1 KB at a group with two or
//! three children. A table of bindings has 2^23 slots per replica, and its entries count against the quota at all
//! three. A replica does not count those that it copies for a tree or parent without an enrollment.

use std::collections::BTreeMap;
use std::sync::Arc;

use nestsig_wire::reservation_id::{ClientTag, EXEMPTION_FLAG, get_client_tag};
use nestsig_wire::{AttemptId, KeyBytes, RequestHeader};

use crate::enrollment::Enrollments;

/// A client may hold this many reserved nonces for each one that it leaves available. Unlike a fixed
/// share, this needs no list of clients.
const MAX_HELD_PER_AVAILABLE: usize = 15;

/// Bounds on what parents can make a node hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParentLimits {
    /// The number of names that may act as a parent. One eighth of each nonce quota is divided
    /// evenly among them as a guarantee, and the rest is shared. A parent's guarantee of reserved
    /// nonces is divided evenly among its trees, since they may serve different parents of that parent.
    pub parent_count: usize,
    /// Pooled nonces over all parents, including those being generated or signed with.
    pub max_pooled_nonces: usize,
    /// Reserved nonces over all parents.
    pub max_reserved_nonces: usize,
    /// Unanswered requests on one link. More are refused.
    pub max_requests_per_link: usize,
}

impl Default for ParentLimits {
    /// At a signer, these quotas lock 7 MiB.
    fn default() -> Self {
        Self {
            parent_count: 1,
            max_pooled_nonces: 65_536,
            max_reserved_nonces: 163_840,
            max_requests_per_link: 32_768,
        }
    }
}

/// One parent's use of one of the two quotas.
#[derive(Clone, Copy, Debug)]
pub(super) struct Account {
    pub parent_index: usize,
    pub is_reserved: bool,
    /// For a reserved nonce, the index of its tree's share.
    pub share_index: Option<u32>,
    /// For a reserved nonce, the client whose limit it counts against.
    pub client_tag: Option<ClientTag>,
    /// Whether the nonce may exceed that limit.
    pub is_exempt: bool,
    /// Whether the nonce counts against no quota, since its parent can neither use nor release it here.
    pub is_uncounted: bool,
}

fn create_reserved_account(
    parent_index: usize,
    share_index: Option<u32>,
    attempt_id: &AttemptId,
) -> Account {
    let tag = get_client_tag(attempt_id).map_or(0, ClientTag::get);
    let (client_tag, is_exempt) =
        (ClientTag::new(tag & !EXEMPTION_FLAG), tag & EXEMPTION_FLAG != 0);
    Account {
        parent_index,
        is_reserved: true,
        share_index,
        client_tag,
        is_exempt,
        is_uncounted: false,
    }
}

/// Nonce counts, indexed by `is_reserved`.
type Usage = [usize; 2];

/// The reserved nonces of one parent for one tree.
#[derive(Debug, Default)]
struct TreeShare {
    held_count: usize,
    is_enrolled: bool,
}

#[derive(Debug)]
struct ParentUsage {
    name: Arc<str>,
    held: Usage,
    /// The number of its trees that allow a counterparty.
    tree_count: usize,
    /// The reserved nonces that are within the guarantees of those trees.
    guaranteed_count: usize,
}

#[derive(Debug)]
pub(super) struct Quotas {
    pub limits: ParentLimits,
    total: Usage,
    parents: Vec<ParentUsage>,
    shares: Vec<TreeShare>,
    /// The reserved nonces of each client that holds any, by its tag and the parent index.
    client_counts: BTreeMap<(ClientTag, usize), usize>,
    /// By parent index and tree key.
    share_indexes: BTreeMap<(usize, KeyBytes), u32>,
}

impl Quotas {
    pub(super) fn new(limits: ParentLimits) -> Self {
        Self {
            limits,
            total: Usage::default(),
            parents: Vec::new(),
            shares: Vec::new(),
            share_indexes: BTreeMap::new(),
            client_counts: BTreeMap::new(),
        }
    }

    /// Gives each tree that allows a counterparty a share of its parent's guarantee.
    pub(super) fn assign_shares(&mut self, enrollments: &Enrollments) {
        self.parents.iter_mut().for_each(|parent| parent.tree_count = 0);
        self.shares.iter_mut().for_each(|share| share.is_enrolled = false);
        for (tree_key, parent_name) in enrollments.iter_reserving_parents() {
            let parent_index = self.register_parent(parent_name);
            let index = self.register_share(parent_index, tree_key);
            if !std::mem::replace(&mut self.shares[index as usize].is_enrolled, true) {
                self.parents[parent_index].tree_count += 1;
            }
        }
        self.parents.iter_mut().for_each(|parent| parent.guaranteed_count = 0);
        for (&(parent_index, _), &index) in &self.share_indexes {
            if let Some(guarantee) = self.get_tree_guarantee(parent_index, index) {
                self.parents[parent_index].guaranteed_count +=
                    self.shares[index as usize].held_count.min(guarantee);
            }
        }
    }

    /// Returns the account for the nonce of `account` that `header` requests.
    pub(super) fn select_share(&self, account: Account, header: &RequestHeader) -> Account {
        if !account.is_reserved {
            return account;
        }
        let index = self.share_indexes.get(&(account.parent_index, header.tree_key));
        create_reserved_account(account.parent_index, index.copied(), &header.attempt_id)
    }

    /// Returns the account for a reservation that another replica has admitted, perhaps with other enrollments.
    pub(super) fn create_reserved_account(
        &mut self,
        parent_name: &str,
        tree_key: &KeyBytes,
        attempt_id: &AttemptId,
    ) -> Account {
        let parent_index = self.register_parent(parent_name);
        let share_index = self.register_share(parent_index, tree_key);
        let is_uncounted = !self.shares[share_index as usize].is_enrolled;
        Account {
            is_uncounted,
            ..create_reserved_account(parent_index, Some(share_index), attempt_id)
        }
    }

    fn register_share(&mut self, parent_index: usize, tree_key: &KeyBytes) -> u32 {
        *self.share_indexes.entry((parent_index, *tree_key)).or_insert_with(|| {
            self.shares.push(TreeShare::default());
            self.shares.len() as u32 - 1
        })
    }

    pub(super) fn get_parent_name(&self, account: Account) -> &Arc<str> {
        &self.parents[account.parent_index].name
    }

    /// Returns the index that all links and replicas of the parent `name` share.
    pub(crate) fn register_parent(&mut self, name: &str) -> usize {
        self.parents.iter().position(|known| *known.name == *name).unwrap_or_else(|| {
            self.parents.push(ParentUsage {
                name: name.into(),
                held: Usage::default(),
                tree_count: 0,
                guaranteed_count: 0,
            });
            self.parents.len() - 1
        })
    }

    /// Counts the parents that have connected or are enrolled.
    pub(crate) fn count_parents(&self) -> usize {
        self.parents.len()
    }

    pub(crate) fn get_total(&self, is_reserved: bool) -> usize {
        self.total[usize::from(is_reserved)]
    }

    pub(super) fn get_quota(&self, is_reserved: bool) -> usize {
        if is_reserved { self.limits.max_reserved_nonces } else { self.limits.max_pooled_nonces }
    }

    /// Returns how many more nonces `account` may hold.
    pub(super) fn get_available(&self, account: Account) -> usize {
        let Account { parent_index, is_reserved, .. } = account;
        let guarantee = self.get_parent_guarantee(is_reserved);
        let free = self.get_quota(is_reserved).saturating_sub(self.get_total(is_reserved));
        let own_unused = self.count_unused_tree_guarantee(account).unwrap_or_else(|| {
            guarantee.saturating_sub(self.parents[parent_index].held[usize::from(is_reserved)])
        });
        let used_counts = self.parents.iter().map(|parent| {
            if is_reserved && (2..=guarantee).contains(&parent.tree_count) {
                parent.guaranteed_count + guarantee % parent.tree_count
            } else {
                parent.held[usize::from(is_reserved)].min(guarantee)
            }
        });
        let others_unused = (guarantee * self.limits.parent_count.max(1))
            .saturating_sub(used_counts.sum::<usize>() + own_unused);
        let shared = free.saturating_sub(others_unused);
        let available = shared.max(own_unused.min(free));
        let Some(tag) = account.client_tag.filter(|_| !account.is_exempt) else { return available };
        // Any parent can send any tag, so the other parents' counts never limit this one's guarantee.
        let parent_range = if own_unused > 0 {
            (tag, parent_index)..=(tag, parent_index)
        } else {
            (tag, 0)..=(tag, usize::MAX)
        };
        let client_count: usize =
            self.client_counts.range(parent_range).map(|(_, count)| count).sum();
        if client_count / MAX_HELD_PER_AVAILABLE >= available { 0 } else { available }
    }

    /// Counts one nonce. The caller has checked [`get_available`](Self::get_available).
    pub(super) fn acquire(&mut self, account: Account) {
        if account.is_uncounted {
            return;
        }
        let is_guaranteed = self.count_unused_tree_guarantee(account) > Some(0);
        let parent = &mut self.parents[account.parent_index];
        self.total[usize::from(account.is_reserved)] += 1;
        parent.held[usize::from(account.is_reserved)] += 1;
        parent.guaranteed_count += usize::from(is_guaranteed);
        if let Some(index) = account.share_index {
            self.shares[index as usize].held_count += 1;
        }
        if let Some(tag) = account.client_tag {
            *self.client_counts.entry((tag, account.parent_index)).or_default() += 1;
        }
    }

    pub(super) fn release(&mut self, account: Account) {
        if account.is_uncounted {
            return;
        }
        if let Some(index) = account.share_index {
            self.shares[index as usize].held_count -= 1;
        }
        let was_guaranteed = self.count_unused_tree_guarantee(account) > Some(0);
        let parent = &mut self.parents[account.parent_index];
        self.total[usize::from(account.is_reserved)] -= 1;
        parent.held[usize::from(account.is_reserved)] -= 1;
        parent.guaranteed_count -= usize::from(was_guaranteed);
        if let Some(tag) = account.client_tag
            && let Some(count @ 2..) = self.client_counts.remove(&(tag, account.parent_index))
        {
            self.client_counts.insert((tag, account.parent_index), count - 1);
        }
    }

    fn get_parent_guarantee(&self, is_reserved: bool) -> usize {
        (self.get_quota(is_reserved) / self.limits.parent_count.max(1)).div_ceil(8)
    }

    /// Returns the guarantee of the share `share_index`, if its parent's is divided among its trees.
    fn get_tree_guarantee(&self, parent_index: usize, share_index: u32) -> Option<usize> {
        let (guarantee, tree_count) =
            (self.get_parent_guarantee(true), self.parents[parent_index].tree_count);
        let is_divided =
            self.shares[share_index as usize].is_enrolled && (2..=guarantee).contains(&tree_count);
        is_divided.then(|| guarantee / tree_count)
    }

    fn count_unused_tree_guarantee(&self, account: Account) -> Option<usize> {
        let index = account.share_index?;
        let guarantee = self.get_tree_guarantee(account.parent_index, index)?;
        Some(guarantee.saturating_sub(self.shares[index as usize].held_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reserves until `account` is refused or has `max_count` more nonces, and returns their number.
    fn reserve_nonces(quotas: &mut Quotas, account: Account, max_count: usize) -> usize {
        let mut reserve_nonce =
            || (quotas.get_available(account) > 0).then(|| quotas.acquire(account));
        (0..max_count).map_while(|_| reserve_nonce()).count()
    }

    fn create_account(quotas: &mut Quotas, parent_name: &str, client: u16) -> Account {
        let parent_index = quotas.register_parent(parent_name);
        Account {
            parent_index,
            is_reserved: true,
            share_index: None,
            client_tag: ClientTag::new(client),
            is_exempt: false,
            is_uncounted: false,
        }
    }

    fn create_quotas(parent_count: usize) -> Quotas {
        Quotas::new(ParentLimits {
            parent_count,
            max_reserved_nonces: 1600,
            ..ParentLimits::default()
        })
    }

    #[test]
    fn used_guarantees_leave_the_whole_quota_available() {
        let quotas = &mut create_quotas(4);
        for name in ["a", "b", "c", "d"] {
            let account = create_account(quotas, name, 0);
            assert_eq!(reserve_nonces(quotas, account, 400), 400);
        }
    }

    #[test]
    fn client_limit_spans_parents_but_spares_their_guarantees() {
        let quotas = &mut create_quotas(2);
        let counts = [("a", 1), ("b", 1), ("a", 2)].map(|(parent_name, client)| {
            let account = create_account(quotas, parent_name, client);
            reserve_nonces(quotas, account, 1600)
        });
        assert_eq!(counts, [1407, 100, 88]);
    }

    #[test]
    fn exempt_reservations_count_against_a_later_limit() {
        let quotas = &mut create_quotas(1);
        let account = create_account(quotas, "a", 1);
        let exempt = Account { is_exempt: true, ..account };
        let counts = [(exempt, 1400), (account, 200), (exempt, 200)]
            .map(|(account, max_count)| reserve_nonces(quotas, account, max_count));
        assert_eq!(counts, [1400, 100, 100]);
    }
}
