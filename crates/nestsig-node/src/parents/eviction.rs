//! Reclaims pooled nonces from a parent that starves the others.

use super::{Parents, Request};

impl<T> Parents<T> {
    /// Closes the link of another parent that holds more than half of the pooled nonce quota.
    ///
    /// A group calls it when it cannot obtain a pooled nonce for `request`. Its own quota keeps a
    /// share for each parent, but one parent can use up the group's share at a child.
    pub(crate) fn evict_largest_pool(&mut self, request: &Request) {
        let limit = self.quotas.limits.max_pooled_nonces / 2;
        let mut links = self.links.iter();
        if let Some((&link_id, link)) =
            links.find(|(id, link)| **id != request.link && link.pooled.len() > limit)
        {
            let reason = format!(
                "`{}` has no nonce for another parent while `{}` holds {}, expected at most {limit}",
                self.name,
                link.parent_name,
                link.pooled.len()
            );
            self.links_to_close.push((link_id, reason));
            self.remove_link(link_id);
        }
    }
}
