//! Translates a coordinator's configuration for the record stores.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_raft::{AdminClient, ReplicationConfig};
use nestsig_records::records::is_tombstone_of;
use nestsig_store_postgres::PostgresConfig;
use nestsig_store_rocksdb::RocksConfig;

use crate::record_keys::RecordKeys;

/// Returns the settings of a RocksDB directory, with defaults for absent values.
pub fn build_rocks_config(
    directory: &Path,
    cache_mib: Option<u32>,
    erasure_purge_delay_s: Option<u32>,
) -> RocksConfig {
    let mut config = RocksConfig::new(directory);
    if let Some(cache_mib) = cache_mib {
        config.cache_bytes = (cache_mib as usize).saturating_mul(1 << 20);
    }
    if let Some(delay_s) = erasure_purge_delay_s {
        config.erasure_purge_delay = Duration::from_secs(delay_s.into());
    }
    config
}

/// Reads `url_file`. Fails for another kind of store.
pub fn build_postgres_config(store: &StoreConfig) -> Result<PostgresConfig> {
    let StoreConfig::Postgres { url_file, ca_certificate, connection_count, .. } = store else {
        bail!("store.kind: expected \"postgres\"");
    };
    Ok(PostgresConfig {
        ca_certificate: ca_certificate.clone(),
        connection_count: connection_count.unwrap_or(PostgresConfig::DEFAULT_CONNECTION_COUNT),
        ..PostgresConfig::read_url_file(url_file)?
    })
}

/// Like [`build_postgres_config`], for a command that reads or writes clients' records.
pub fn build_encrypted_postgres_config(
    config: &CoordinatorConfig,
    config_path: &Path,
) -> Result<PostgresConfig> {
    let cipher = RecordKeys::load(config, config_path)?.create_cipher();
    Ok(PostgresConfig { cipher, ..build_postgres_config(&config.store)? })
}

/// Returns `store.member_name`, or its default: the host name and the port of `grpc_listen`.
pub(crate) fn find_member_name(config: &CoordinatorConfig) -> Result<String> {
    if let StoreConfig::Postgres { member_name: Some(name), .. } = &config.store {
        return Ok(name.to_string());
    }
    Ok(format!("{}:{}", nix::unistd::gethostname()?.display(), config.grpc_listen.port()))
}

/// Returns a member's settings. Fails for another kind of store.
pub fn build_replication_config(store: &StoreConfig) -> Result<ReplicationConfig> {
    let StoreConfig::Replicated {
        directory,
        cache_mib,
        erasure_purge_delay_s,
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
    let rocks_config = build_rocks_config(directory, *cache_mib, *erasure_purge_delay_s);
    let mut config = ReplicationConfig::new(rocks_config, *member_id, members, is_tombstone_of);
    config.election_timeout =
        election_timeout_ms.map_or(config.election_timeout, Duration::from_millis);
    config.log_retention = log_retention_s.map_or(config.log_retention, Duration::from_secs);
    Ok(config)
}

/// Returns a client of the members that `config` lists.
pub fn create_admin_client(config: &CoordinatorConfig) -> Result<AdminClient> {
    let credentials = nestsig_host::settings::load_credentials(&config.node, &config.tls)?;
    Ok(AdminClient::new(build_replication_config(&config.store)?.members, &credentials))
}
