//! The health report for clients.

use std::time::Instant;

use super::Coordinator;
use super::call::{Caller, ChildStatus, ReplicaStatus, TreeStatus};
use crate::fanout::ChildId;

impl Coordinator {
    pub(super) fn collect_status(&self, now: Instant, caller: &Caller) -> Vec<TreeStatus> {
        let trees = self.trees.list_trees(caller).map(|tree| TreeStatus {
            name: tree.name.to_string(),
            key: tree.key.key(),
            children: tree
                .child_ids
                .iter()
                .map(|child_id| self.describe_child(now, *child_id))
                .collect(),
        });
        trees.collect()
    }

    fn describe_child(&self, now: Instant, child_id: ChildId) -> ChildStatus {
        let replicas = self.fanout.replicas().list_replicas(now, child_id);
        ChildStatus {
            name: self.fanout.replicas().get_child_name(child_id).to_string(),
            pooled_nonce_count: self.fanout.count_nonces(child_id, true),
            fault: self.starvation.get_diagnosis(child_id).cloned(),
            replicas: replicas
                .map(|(health, latency)| ReplicaStatus { state: health.as_str(), latency })
                .collect(),
        }
    }
}
