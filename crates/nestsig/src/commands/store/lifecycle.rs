//! The commands that create a store or accept a loss. Only the latter voids bookmarks.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use nestsig_ceremony::{NodeDirectory, file_names};
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_server::collect_bookmarks;
use nestsig_server::store_settings::{build_postgres_config, build_replication_config};
use nestsig_store_postgres::PostgresStore;
use nestsig_store_rocksdb::RocksStore;

use super::replication::START_ADVICE;
use crate::commands::print_line;

/// How long `store recover` waits for a replica that does not connect. If that holds a later
/// bookmark, the store is refused until the command is repeated.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

#[tokio::main(flavor = "current_thread")]
pub(super) async fn create_store(config_path: &Path) -> Result<()> {
    let store = &CoordinatorConfig::load(config_path)?.store;
    check_user(store)?;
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

#[tokio::main(flavor = "current_thread")]
pub(super) async fn accept_loss(config_path: &Path) -> Result<()> {
    let config = CoordinatorConfig::load(config_path)?;
    check_user(&config.store)?;
    let bookmarks = collect_bookmarks(&config, config_path, RECOVERY_TIMEOUT).await?;
    let (store, positions) = (&config.store, &bookmarks.collect_positions());
    match store {
        StoreConfig::Embedded { directory, .. } => RocksStore::accept_loss(directory, positions)?,
        StoreConfig::Postgres { .. } => {
            PostgresStore::accept_loss(&build_postgres_config(store)?, positions).await?
        }
        StoreConfig::Replicated { .. } => {
            nestsig_raft::recover_store(&build_replication_config(store)?, positions)?;
            return print_line(format!(
                "Created a new store from this member. {START_ADVICE} Delete the others' bookmark files first."
            ));
        }
    }
    print_line(
        "Accepted the store as it is. Delete the other coordinators' bookmark files, and start all.",
    )
}

/// Fails if root would leave files in the store that the coordinator's user cannot open.
fn check_user(store: &StoreConfig) -> Result<()> {
    if let StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } =
        store
        && nix::unistd::geteuid().is_root()
        && let Ok(owner_id @ 1..) = directory.metadata().map(|metadata| metadata.uid())
    {
        bail!("{}: expected to run as its owner, user {owner_id}, got root", directory.display());
    }
    Ok(())
}

/// Creates the store of the new coordinator in `node_directory`, if it is an embedded one.
pub(crate) fn create_embedded_store(node_directory: &NodeDirectory) -> Result<()> {
    let config = CoordinatorConfig::load(&node_directory.join(file_names::CONFIG))?;
    if let StoreConfig::Embedded { directory, .. } = &config.store {
        RocksStore::create(directory)?;
    }
    Ok(())
}
