//! Translates a coordinator's configuration for the replicated store.

use std::time::Duration;

use anyhow::{Result, bail};
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_raft::{AdminClient, ReplicationConfig};
use nestsig_store::RocksConfig;

pub(crate) fn build_replication_config(store: &StoreConfig) -> Result<ReplicationConfig> {
    let StoreConfig::Replicated {
        directory,
        member_id,
        members,
        election_timeout_ms,
        log_retention_s,
        ..
    } = store
    else {
        bail!("store.kind: expected \"replicated\"");
    };
    let members = members.iter().map(|member| (member.id, member.address.to_string())).collect();
    let mut config = ReplicationConfig::new(RocksConfig::new(directory), *member_id, members);
    config.election_timeout =
        election_timeout_ms.map_or(config.election_timeout, Duration::from_millis);
    config.log_retention = log_retention_s.map_or(config.log_retention, Duration::from_secs);
    Ok(config)
}

pub(crate) fn create_admin_client(config: &CoordinatorConfig) -> Result<AdminClient> {
    let credentials = nestsig_ceremony::load_credentials(&config.node, &config.tls)?;
    Ok(AdminClient::new(build_replication_config(&config.store)?.members, &credentials))
}
