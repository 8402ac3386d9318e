//! The TOML configuration of each role.

mod audit_log;
mod client;
mod common;
mod coordinator;
mod group;
mod policy;
mod replication;
mod restrictions;
mod signer;
mod store;
mod store_witness;
mod witness;

pub use audit_log::AuditLogConfig;
pub use client::{CallKind, ClientConfig};
pub use common::{
    Arithmetic, ChildConfig, MAX_BATCH_DELAY_US, MAX_WORKER_THREADS, NodeConfig, TlsFiles,
};
pub use coordinator::{CoordinatorConfig, HedgingPolicy};
pub use group::GroupConfig;
pub use policy::{ChannelRange, PolicyConfig, PolicyKind};
pub use replication::{ReplicaPeer, ReplicationConfig};
pub use restrictions::{RoleConfig, ValidSettings};
pub use signer::{NonceQuotas, SignerConfig, WitnessPeer};
pub use store::{StoreConfig, StoreMember};
pub use store_witness::StoreWitnessPeer;
pub use witness::WitnessConfig;
