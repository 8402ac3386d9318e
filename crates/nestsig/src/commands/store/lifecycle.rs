//! The creation of a store, and the checks that precede any change to its directory.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use nestsig_ceremony::{NodeDirectory, file_names};
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_server::store_paths::{check_no_interrupted_command, find_store_directory};
use nestsig_server::store_settings::{build_postgres_config, build_replication_config};
use nestsig_store_postgres::PostgresStore;
use nestsig_store_rocksdb::RocksStore;

use super::replication::START_ADVICE;
use crate::commands::print_line;

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn create_store(config_path: &Path) -> Result<()> {
    let store = &CoordinatorConfig::load(config_path)?.store;
    check_user(store)?;
    check_no_interrupted_command(store)?;
    match store {
        StoreConfig::Embedded { directory, .. } => RocksStore::create(directory)?,
        StoreConfig::Postgres { .. } => {
            PostgresStore::create(&build_postgres_config(store)?).await?
        }
        StoreConfig::Replicated { .. } => {
            nestsig_raft::initialize_store(&build_replication_config(store)?)?;
            return print_line(format!("Created the store. {START_ADVICE}"));
        }
    }
    print_line("Created the store.")
}

/// Fails if root would leave files in the store that the coordinator's user cannot open.
pub(super) fn check_user(store: &StoreConfig) -> Result<()> {
    get_local_directory(store).map_or(Ok(()), |directory| check_owner(&directory))
}

/// Fails if this process runs as root, and `directory` belongs to another user.
pub(super) fn check_owner(directory: &Path) -> Result<()> {
    if nix::unistd::geteuid().is_root()
        && let Ok(owner_id @ 1..) = directory.metadata().map(|metadata| metadata.uid())
    {
        bail!("{}: expected to run as its owner, user {owner_id}, got root", directory.display());
    }
    Ok(())
}

/// Returns the directory of an embedded or replicated store.
pub(super) fn get_local_directory(store: &StoreConfig) -> Result<PathBuf> {
    find_store_directory(store)
        .context("store.kind: expected \"embedded\" or \"replicated\", got \"postgres\"")
}

/// Creates the store of the new coordinator in `node_directory`, if it is an embedded one.
pub(crate) fn create_embedded_store(node_directory: &NodeDirectory) -> Result<()> {
    let config = CoordinatorConfig::load(&node_directory.join(file_names::CONFIG))?;
    if let StoreConfig::Embedded { directory, .. } = &config.store {
        RocksStore::create(directory)?;
    }
    Ok(())
}
