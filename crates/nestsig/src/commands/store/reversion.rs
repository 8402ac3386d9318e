//! `nestsig store revert`, which puts a backup into service in place of a lost store.
//!
//! Three entries beside the store's directory tell a repeat where to continue:
//!
//! | Entry | Exists |
//! |---|---|
//! | `NAME.restored` | From the start of the restore until it becomes the store |
//! | `NAME.unrecovered` | From the end of the restore until the recovery has ended |
//! | `NAME.lost` | From the moment that the previous store is out of service. The operator removes it. |
//!
//! So only a store that this command has restored is ever recovered, and never an older copy.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_backup::{BackupInput, restore_backup};
use nestsig_config::{CoordinatorConfig, files};
use nestsig_store_rocksdb::directory::{create_directory, lock_directory};

use super::InputOptions;
use super::lifecycle::{RecoverArguments, accept_loss, check_owner, get_local_directory};
use crate::commands::paths::{is_present, rename_durably};
use crate::commands::{print_line, print_warning};

pub(super) const SUFFIXES: [&str; 3] = ["lost", "restored", "unrecovered"];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    input: InputOptions,
    #[command(flatten)]
    recovery: RecoverArguments,
}

pub(super) fn revert_store(Arguments { input, recovery }: Arguments) -> Result<()> {
    let directory = &get_local_directory(&CoordinatorConfig::load(&recovery.config)?.store)?;
    check_owner(directory)?;
    check_owner(files::get_parent_directory(directory))?;
    let [lost, restored, unrecovered] =
        SUFFIXES.map(|suffix| directory.with_added_extension(suffix));

    if !is_present(&lost) {
        let _lock = directory.is_dir().then(|| lock_directory(directory)).transpose()?;
        restore_beside_store(input.into(), &restored)?;
        files::ensure_public_file(&unrecovered, "")?;
        if is_present(directory) {
            rename_durably(directory, &lost).context("unmount the store if it is a mount point")?;
        } else {
            create_directory(&lost).with_context(|| lost.display().to_string())?;
        }
    }
    if !is_present(&unrecovered) {
        let message = format!(
            "{} shows that a backup has already replaced the store; for a new loss, move that elsewhere",
            lost.display()
        );
        ensure!(directory.is_dir(), message);
        print_warning(format!("nothing has changed, because {message}"));
        return Ok(());
    }
    if is_present(&restored) {
        rename_durably(&restored, directory)?;
    }
    accept_loss(recovery)?;
    files::remove_file(&unrecovered)?;
    print_line(format!("The previous store is now {}. Move it elsewhere.", lost.display()))
}

/// The result of an earlier run is discarded, since that may have had another `--input`.
fn restore_beside_store(input: BackupInput, restored: &Path) -> Result<()> {
    if is_present(restored) {
        fs::remove_dir_all(restored).with_context(|| restored.display().to_string())?;
    }
    print_line(format!("Restored {} records.", restore_backup(input, restored)?))
}
