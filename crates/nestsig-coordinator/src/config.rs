//! The configuration of a coordinator.

use std::time::Duration;

use nestsig_node::control::hedging::HedgingPolicy;
use nestsig_node::fanout::ChildConfig;
use nestsig_wire::report::AuditSecretKey;

use crate::durability::StoreWitnessConfig;

/// The configuration of a coordinator.
#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Every child of a top node.
    pub children: Vec<ChildConfig>,
    /// The trees.
    pub trees: Vec<TreeConfig>,
    /// Opens failure reports.
    pub audit_key: AuditSecretKey,
    /// When to start further attempts.
    pub hedging: HedgingPolicy,
    /// The longest time that a call waits for others to share its batch.
    pub max_batch_delay: Duration,
    /// The record store's witnesses.
    pub store: StoreWitnessConfig,
}

/// One tree, as its top node sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeConfig {
    /// The name that clients use.
    pub name: String,
    /// The names of the top node's children, in any order.
    pub children: Vec<String>,
}
