//! Divides a node's nonce capacity among its parents.

use std::sync::Arc;

/// Bounds on what parents can make a node hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParentLimits {
    /// The number of names that may act as a parent. One eighth of each nonce quota is divided
    /// evenly among them as a guarantee, and the rest is shared.
    pub parent_count: usize,
    /// Pooled nonces over all parents, including those being generated or signed with.
    pub max_pooled_nonces: usize,
    /// Reserved nonces over all parents.
    pub max_reserved_nonces: usize,
    /// Unanswered requests on one link. More are refused, and twice as many close the link.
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
}

/// Nonce counts, indexed by `is_reserved`.
type Usage = [usize; 2];

#[derive(Debug)]
pub(super) struct Quotas {
    pub limits: ParentLimits,
    total: Usage,
    parents: Vec<(Arc<str>, Usage)>,
}

impl Quotas {
    pub(super) fn new(limits: ParentLimits) -> Self {
        Self { limits, total: Usage::default(), parents: Vec::new() }
    }

    /// Returns the index that all links and replicas of the parent `name` share.
    pub(crate) fn register_parent(&mut self, name: &Arc<str>) -> usize {
        self.parents.iter().position(|(known, _)| known == name).unwrap_or_else(|| {
            self.parents.push((name.clone(), Usage::default()));
            self.parents.len() - 1
        })
    }

    pub(crate) fn get_total(&self, is_reserved: bool) -> usize {
        self.total[usize::from(is_reserved)]
    }

    /// Returns how many more nonces `account` may hold.
    pub(super) fn get_available(&self, account: Account) -> usize {
        let ParentLimits { max_pooled_nonces, max_reserved_nonces, .. } = self.limits;
        let quota = if account.is_reserved { max_reserved_nonces } else { max_pooled_nonces };
        let parent_count = self.limits.parent_count.max(1);
        let guarantee = (quota / parent_count).div_ceil(8);
        let free = quota - self.get_total(account.is_reserved);
        let held = self.parents[account.parent_index].1[usize::from(account.is_reserved)];
        let within_guarantee = guarantee.saturating_sub(held).min(free);
        within_guarantee.max(free.saturating_sub(guarantee * (parent_count - 1)))
    }

    /// Counts one nonce. The caller has checked [`get_available`](Self::get_available).
    pub(super) fn acquire(&mut self, account: Account) {
        self.total[usize::from(account.is_reserved)] += 1;
        self.parents[account.parent_index].1[usize::from(account.is_reserved)] += 1;
    }

    pub(super) fn release(&mut self, account: Account) {
        self.total[usize::from(account.is_reserved)] -= 1;
        self.parents[account.parent_index].1[usize::from(account.is_reserved)] -= 1;
    }
}
