//! Reclaims pooled nonces from a parent that starves the others.

use std::time::Instant;

use nestsig_wire::NoticeKind;

use super::{ParentItem, Parents, Request};

impl<T> Parents<T> {
    /// Withdraws the nonces of another link that holds more than half of the pooled nonce quota. Its
    /// parent sees what it sees when a signer changes its witness (promise 5).
    ///
    /// A group calls it when it cannot obtain a pooled nonce for `request`. Its own quota keeps a
    /// share for each parent, but one parent can use up the group's share at a child.
    pub(crate) fn evict_largest_pool(&mut self, now: Instant, request: &Request) {
        let limit = self.quotas.limits.max_pooled_nonces / 2;
        let mut links = self.links.iter_mut();
        if let Some((_, link)) =
            links.find(|(id, link)| **id != request.link && link.pooled.len() > limit)
        {
            tracing::warn!(node = %self.name, parent = %link.parent_name, "withdrawing an oversized pool");
            link.send_notice(now, self.epoch, NoticeKind::Lost);
            link.refills.max_pooled_count = Some(limit);
            let account = link.get_account(false);
            for (_, nonce) in link.pooled.drain() {
                self.quotas.release(account);
                self.items.push_back(ParentItem::Released(nonce.value));
            }
        }
    }
}
