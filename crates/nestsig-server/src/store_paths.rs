//! The entries that `store move` and `store revert` create beside a store's directory `NAME`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use nestsig_config::StoreConfig;

/// `NAME.moved` is the source of a move whose copy is complete.
pub const MOVED_SUFFIX: &str = "moved";
/// `NAME.restored` is the store that a revert prepares.
pub const RESTORED_SUFFIX: &str = "restored";
/// `NAME.lost` is the store that a revert has replaced.
pub const LOST_SUFFIX: &str = "lost";

/// Returns the directory of an embedded or replicated store. It has no trailing slash, with which it would
/// name a symbolic link's target.
pub fn find_store_directory(store: &StoreConfig) -> Option<PathBuf> {
    match store {
        StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } => {
            Some(directory.components().collect())
        }
        StoreConfig::Postgres { .. } => None,
    }
}

/// Fails if the store's directory is missing because a command is replacing it, so that nothing creates it anew.
pub fn check_no_interrupted_command(store: &StoreConfig) -> Result<()> {
    let Some(directory) = find_store_directory(store).filter(|path| !path.exists()) else {
        return Ok(());
    };
    for (suffix, command) in [(MOVED_SUFFIX, "move"), (RESTORED_SUFFIX, "revert")] {
        let path = directory.with_added_extension(suffix);
        ensure!(
            path.symlink_metadata().is_err(),
            "record store {} is missing, and {} is from an unfinished `nestsig store {command}`; \
             repeat that command, or move that entry elsewhere if the store is not to be kept",
            directory.display(),
            path.display()
        );
    }
    Ok(())
}
