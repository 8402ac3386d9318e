//! `nestsig store upgrade`.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use nestsig_ceremony::ConfigUpgrade;
use nestsig_config::{StoreConfig, StoreWitnessPeer};
use nestsig_server::earlier_bookmarks::EarlierBookmarks;
use nestsig_server::store_settings::build_postgres_config;
use nestsig_store_postgres::{PostgresConfig, PostgresStore};

use crate::commands::print_line;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The configuration file of a stopped coordinator.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The store's witnesses: at least four, and the same for every coordinator.
    #[arg(long = "witness", value_name = "NAME=ADDRESS", num_args = 1..)]
    witnesses: Vec<StoreWitnessPeer>,
    /// Set `node.test_cluster`, which allows fewer witnesses, and several on one host.
    #[arg(long)]
    test_cluster: bool,
}

/// Writes the configuration last, so that it still suits the earlier release if the store fails.
pub(super) fn upgrade_store(arguments: Arguments) -> Result<()> {
    let Arguments { config, witnesses, test_cluster } = arguments;
    let upgrade = ConfigUpgrade::prepare(&config, &witnesses, test_cluster)?;
    let own_bookmarks = EarlierBookmarks::read_file(&config)?;
    let collect_bookmarks =
        || own_bookmarks.map(|bookmarks| bookmarks.ask_children(upgrade.get_config()));
    match &upgrade.get_config().store {
        // A directory needs no conversion: its first commit starts its hash chain.
        StoreConfig::Embedded { directory, .. } => {
            check_stopped(directory)?;
            collect_bookmarks().map_or(Ok(()), |bookmarks| bookmarks.check_directory(directory))?;
        }
        StoreConfig::Replicated { directory, .. } => check_stopped(directory)?,
        store @ StoreConfig::Postgres { .. } => {
            let postgres_config = build_postgres_config(store)?;
            collect_bookmarks()
                .map_or(Ok(()), |bookmarks| bookmarks.check_postgres(&postgres_config))?;
            upgrade_tables(&postgres_config)?;
        }
    }
    upgrade.write_file()?;
    print_line(format!(
        "Upgraded {}. Repeat this for every coordinator, and then start them while all the store's \
         witnesses run.",
        config.display()
    ))
}

#[tokio::main(flavor = "current_thread")]
async fn upgrade_tables(config: &PostgresConfig) -> Result<()> {
    Ok(PostgresStore::upgrade(config).await?)
}

fn check_stopped(directory: &Path) -> Result<()> {
    // The directory of a member that has not joined yet may be missing.
    let Ok(handle) = File::open(directory) else { return Ok(()) };
    match handle.try_lock_shared() {
        Err(TryLockError::WouldBlock) => {
            bail!("the store {} is in use: stop all coordinators first", directory.display())
        }
        result => result.with_context(|| format!("cannot lock {}", directory.display())),
    }
}
