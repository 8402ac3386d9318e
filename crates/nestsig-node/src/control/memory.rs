//! Bounds the memory of pending calls, and shares it among clients and trees.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::TreeId;

/// The memory of all pending calls. Its second half is only for flows within their fair share.
const MAX_BYTES: usize = 512 << 20;
/// The memory of a pending call without its message and policy data.
const BASE_CALL_BYTES: usize = 3 << 10;

/// A call's entry in the accounts. It must be passed to [`MemoryBudget::release_permit`].
#[must_use]
pub struct Permit {
    client: Arc<str>,
    tree_id: TreeId,
    bytes: usize,
}

#[derive(Default)]
pub struct MemoryBudget {
    bytes_by_client: FxHashMap<Arc<str>, FxHashMap<TreeId, usize>>,
    total_bytes: usize,
}

impl MemoryBudget {
    /// Accounts for a call, unless it exceeds the limit. A fair share is an equal part per client, divided
    /// among that client's trees.
    pub fn acquire_permit(
        &mut self,
        client: Arc<str>,
        tree_id: TreeId,
        payload_bytes: usize,
    ) -> Option<Permit> {
        let bytes = BASE_CALL_BYTES + payload_bytes;
        if self.total_bytes >= MAX_BYTES / 2 {
            let trees = self.bytes_by_client.get(&client);
            let used_bytes = trees.and_then(|trees| trees.get(&tree_id));
            let share_count = (self.bytes_by_client.len() + usize::from(trees.is_none()))
                * (trees.map_or(0, FxHashMap::len) + usize::from(used_bytes.is_none()));
            if self.total_bytes >= MAX_BYTES
                || (used_bytes.unwrap_or(&0) + bytes) * share_count >= MAX_BYTES / 2
            {
                return None;
            }
        }
        *self.bytes_by_client.entry(client.clone()).or_default().entry(tree_id).or_default() +=
            bytes;
        self.total_bytes += bytes;
        Some(Permit { client, tree_id, bytes })
    }

    pub fn release_permit(&mut self, Permit { client, tree_id, bytes }: Permit) {
        let trees = self.bytes_by_client.get_mut(&client).expect("a permit's client has an entry");
        let used_bytes = trees.get_mut(&tree_id).expect("a permit's tree has an entry");
        *used_bytes -= bytes;
        self.total_bytes -= bytes;
        if *used_bytes == 0 && trees.remove(&tree_id).is_some() && trees.is_empty() {
            self.bytes_by_client.remove(&client);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_leaves_memory_to_another_and_gets_its_own_back() {
        let mut budget = MemoryBudget::default();
        let mut fill_share = |client: &str| {
            let acquire = || budget.acquire_permit(client.into(), 0, (1 << 20) - BASE_CALL_BYTES);
            std::iter::from_fn(acquire).collect::<Vec<_>>()
        };
        let [first, second] = ["a", "b"].map(&mut fill_share);
        assert_eq!((first.len(), second.len()), (256, 127));
        first.into_iter().chain(second).for_each(|permit| budget.release_permit(permit));
        assert_eq!((budget.total_bytes, budget.bytes_by_client.len()), (0, 0));
    }
}
