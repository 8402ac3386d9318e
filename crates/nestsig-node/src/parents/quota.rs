//! Divides a node's nonce capacity among its parents.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::enrollment::Enrollments;
use crate::wire::reservation_id::{ClientTag, get_client_tag};
use crate::wire::{KeyBytes, RequestHeader};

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
}

#[derive(Debug)]
pub(super) struct Quotas {
    pub limits: ParentLimits,
    total: Usage,
    parents: Vec<ParentUsage>,
    shares: Vec<TreeShare>,
    /// The reserved nonces of each client that holds any, by parent index.
    client_counts: BTreeMap<(usize, ClientTag), usize>,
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
            let index = *self.share_indexes.entry((parent_index, *tree_key)).or_insert_with(|| {
                self.shares.push(TreeShare::default());
                self.shares.len() as u32 - 1
            });
            if !std::mem::replace(&mut self.shares[index as usize].is_enrolled, true) {
                self.parents[parent_index].tree_count += 1;
            }
        }
    }

    /// Returns the account for the nonce of `account` that `header` requests.
    pub(super) fn select_share(&self, account: Account, header: &RequestHeader) -> Account {
        if !account.is_reserved {
            return account;
        }
        let index = self.share_indexes.get(&(account.parent_index, header.tree_key));
        Account {
            share_index: index.copied(),
            client_tag: get_client_tag(&header.attempt_id),
            ..account
        }
    }

    pub(super) fn get_parent_name(&self, account: Account) -> &Arc<str> {
        &self.parents[account.parent_index].name
    }

    /// Returns the index that all links and replicas of the parent `name` share.
    pub(crate) fn register_parent(&mut self, name: &Arc<str>) -> usize {
        self.parents.iter().position(|known| known.name == *name).unwrap_or_else(|| {
            self.parents.push(ParentUsage {
                name: name.clone(),
                held: Usage::default(),
                tree_count: 0,
            });
            self.parents.len() - 1
        })
    }

    pub(crate) fn get_total(&self, is_reserved: bool) -> usize {
        self.total[usize::from(is_reserved)]
    }

    pub(super) fn get_quota(&self, is_reserved: bool) -> usize {
        if is_reserved { self.limits.max_reserved_nonces } else { self.limits.max_pooled_nonces }
    }

    /// Returns how many more nonces `account` may hold.
    pub(super) fn get_available(&self, account: Account) -> usize {
        let quota = self.get_quota(account.is_reserved);
        let parent_count = self.limits.parent_count.max(1);
        let guarantee = (quota / parent_count).div_ceil(8);
        let free = quota - self.get_total(account.is_reserved);
        let parent = &self.parents[account.parent_index];
        let (own_guarantee, held) = match account.share_index {
            Some(index) if (2..=guarantee).contains(&parent.tree_count) => {
                (guarantee / parent.tree_count, self.shares[index as usize].held_count)
            }
            _ => (guarantee, parent.held[usize::from(account.is_reserved)]),
        };
        let within_guarantee = own_guarantee.saturating_sub(held).min(free);
        let available =
            within_guarantee.max(free.saturating_sub(guarantee * parent_count - own_guarantee));
        let client_count =
            account.client_tag.and_then(|tag| self.client_counts.get(&(account.parent_index, tag)));
        if client_count.is_some_and(|count| count / MAX_HELD_PER_AVAILABLE >= available) {
            0
        } else {
            available
        }
    }

    /// Counts one nonce. The caller has checked [`get_available`](Self::get_available).
    pub(super) fn acquire(&mut self, account: Account) {
        self.total[usize::from(account.is_reserved)] += 1;
        self.parents[account.parent_index].held[usize::from(account.is_reserved)] += 1;
        if let Some(index) = account.share_index {
            self.shares[index as usize].held_count += 1;
        }
        if let Some(tag) = account.client_tag {
            *self.client_counts.entry((account.parent_index, tag)).or_default() += 1;
        }
    }

    pub(super) fn release(&mut self, account: Account) {
        self.total[usize::from(account.is_reserved)] -= 1;
        self.parents[account.parent_index].held[usize::from(account.is_reserved)] -= 1;
        if let Some(index) = account.share_index {
            self.shares[index as usize].held_count -= 1;
        }
        if let Some(tag) = account.client_tag
            && let Some(count @ 2..) = self.client_counts.remove(&(account.parent_index, tag))
        {
            self.client_counts.insert((account.parent_index, tag), count - 1);
        }
    }
}
