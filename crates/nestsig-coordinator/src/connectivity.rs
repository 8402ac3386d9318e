//! Whether a coordinator's links to its children make it worth a client's calls.
//!
//! The outage of a child stops every coordinator alike. They stay ready then, since they still record its
//! failures and return results, and no client could do better.

use std::time::Instant;

use nestsig_node::fanout::{ChildId, ReplicaSet};

use crate::peers::PeerStatuses;
use crate::trees::Trees;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Connectivity {
    /// It can sign in some tree, or reaches a child while no peer can sign.
    #[default]
    Sufficient,
    /// It can sign in no tree, and a peer can.
    Isolated,
    /// It reaches no child, and no peer can sign.
    WithoutChildren,
}

impl Connectivity {
    pub(crate) fn assess_links(
        now: Instant,
        trees: &Trees,
        replicas: &ReplicaSet,
        peers: &PeerStatuses,
    ) -> Self {
        let can_sign = |is_reached: &dyn Fn(ChildId) -> bool| {
            trees.list_children().any(|child_ids| child_ids.iter().all(|id| is_reached(*id)))
        };
        let is_reached = |child_id| !replicas.is_child_unreachable(child_id);
        if trees.list_children().next().is_none() || can_sign(&is_reached) {
            Self::Sufficient
        } else if peers
            .list_reached_children(now, replicas)
            .any(|flags| can_sign(&|id| flags[id.0]))
        {
            Self::Isolated
        } else if trees.get_child_ids().iter().copied().any(is_reached) {
            Self::Sufficient
        } else {
            Self::WithoutChildren
        }
    }
}
