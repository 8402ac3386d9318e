//! `nestsig store revert`, which puts a backup into service in place of a lost store.
//!
//! It restores and recovers the backup as `NAME.restored`, and only then renames `NAME` to `NAME.lost` and
//! `NAME.restored` to `NAME`. Until that last step, a repeat starts again from its own `--input`. The witnesses
//! give it the same result, since the discarded copy has answered nothing.
//!
//! The new store has a file with the digest of the command, by which a later repeat recognizes it.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_backup::{BackupInput, restore_backup};
use nestsig_config::{CoordinatorConfig, StoreConfig, files};
use nestsig_server::store_paths::{LOST_SUFFIX, MOVED_SUFFIX, RESTORED_SUFFIX};
use nestsig_store_rocksdb::directory::{create_directory, sync_path};

use super::directories::{clear_directory, is_mount_point, lock_for_rename, lock_parent};
use super::lifecycle::{check_owner, get_local_directory};
use super::recovery::{RecoverArguments, check_members_stopped, describe_closure, run_recovery};
use super::{InputOptions, read_current_settings};
use crate::commands::paths::{is_present, rename_durably};
use crate::commands::{print_line, print_warning};

const COMMAND_FILE_NAME: &str = "NESTSIG_REVERTED_FROM";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    input: InputOptions,
    #[command(flatten)]
    recovery: RecoverArguments,
}

pub(super) fn revert_store(Arguments { input, recovery }: Arguments) -> Result<()> {
    let (config, input) = (CoordinatorConfig::load(&recovery.config)?, BackupInput::from(input));
    let directory = &get_local_directory(&config.store)?;
    let parent = files::get_parent_directory(directory);
    check_owner(directory)?;
    check_owner(parent)?;
    let _parent_lock = lock_parent(parent)?;
    let [lost, restored, moved] = [LOST_SUFFIX, RESTORED_SUFFIX, MOVED_SUFFIX]
        .map(|suffix| directory.with_added_extension(suffix));
    ensure!(
        !is_present(&moved),
        "{} is left from an unfinished `nestsig store move`; repeat that, or move this elsewhere",
        moved.display()
    );
    let command =
        format!("{} {}\n", hex::encode(input.compute_digest()?), recovery.format_options());
    let is_resumed = is_present(&lost);
    if is_resumed && (is_present(directory) || !is_present(&restored)) {
        return report_earlier_revert(&config, &command, &lost);
    }
    let _store_lock = directory.is_dir().then(|| lock_for_rename(directory)).transpose()?;
    check_members_stopped(&config)?;

    create_staging_directory(directory, &restored)?;
    let result = prepare_store(config, input, &recovery, &restored, &command);
    if result.is_err() && !is_resumed {
        let _ = remove_staging_directory(&restored);
    }
    let summary = result?;
    if is_present(directory) {
        rename_durably(directory, &lost)?;
    } else {
        create_directory(&lost).with_context(|| lost.display().to_string())?;
    }
    rename_durably(&restored, directory)?;
    print_line(format!(
        "{summary}\nThe previous store is now {}. Move it elsewhere.",
        lost.display()
    ))
}

/// Succeeds only if `command` has created the present store, and that is still current.
fn report_earlier_revert(config: &CoordinatorConfig, command: &str, lost: &Path) -> Result<()> {
    let message = format!(
        "{} shows that a backup has already replaced the store; for a new loss, move that elsewhere",
        lost.display()
    );
    let path = get_local_directory(&config.store)?.join(COMMAND_FILE_NAME);
    ensure!(
        fs::read_to_string(path).is_ok_and(|earlier| earlier == command),
        "the store is not the result of this --input and these options, and {message}"
    );
    let settings = read_current_settings(config).with_context(|| message.clone())?;
    print_warning(format!("nothing has changed, because {message}"));
    let closure = settings.and_then(|settings| settings.closure);
    closure.map_or(Ok(()), |closure| print_line(describe_closure(&closure)))
}

/// Makes `restored` an empty directory. For a store that was moved, it is a link to one on the same volume.
fn create_staging_directory(directory: &Path, restored: &Path) -> Result<()> {
    if restored.is_dir() {
        return clear_directory(restored, None);
    }
    files::remove_file(restored)?;
    // The volume may be the very thing that was lost.
    let result = match directory.is_symlink().then(|| create_beside_target(directory)) {
        Some(Ok(target)) => symlink(target, restored)
            .and_then(|()| sync_path(files::get_parent_directory(restored))),
        Some(Err(error)) => {
            print_warning(format!("restoring beside the link {}: {error:#}", directory.display()));
            create_directory(restored)
        }
        None => create_directory(restored),
    };
    result.with_context(|| restored.display().to_string())
}

/// The name is random, so that no other link, even a dangling one, leads to the new directory.
fn create_beside_target(link: &Path) -> Result<PathBuf> {
    let direct_target = files::get_parent_directory(link).join(fs::read_link(link)?);
    let target = direct_target.canonicalize().unwrap_or(direct_target);
    ensure!(!target.is_symlink(), "{} is a dangling link", target.display());
    // Its parent is on another file system, and a directory within it would be part of the lost store.
    ensure!(
        !(target.is_dir() && is_mount_point(&target)?),
        "{} is a volume's root; to return there, empty it afterwards and run `nestsig store move`",
        target.display()
    );
    let volume = files::get_parent_directory(&target);
    let name = Path::new(link.file_name().unwrap_or_default())
        .with_added_extension(format!("{:08x}", rand::random::<u32>()));
    let create_in_volume = || {
        let path = volume.canonicalize()?.join(name);
        fs::create_dir(&path).and_then(|()| sync_path(volume)).map(|()| path)
    };
    create_in_volume().with_context(|| format!("cannot create a directory in {}", volume.display()))
}

fn remove_staging_directory(restored: &Path) -> Result<()> {
    fs::remove_dir_all(restored.canonicalize()?)?;
    Ok(files::remove_file(restored)?)
}

/// Makes `restored` a store that the witnesses accept, and returns the recovery's summary.
fn prepare_store(
    mut config: CoordinatorConfig,
    input: BackupInput,
    recovery: &RecoverArguments,
    restored: &Path,
    command: &str,
) -> Result<String> {
    print_line(format!("Restored {} records.", restore_backup(input, restored)?))?;
    files::create_public_file(&restored.join(COMMAND_FILE_NAME), command)?;
    if let StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } =
        &mut config.store
    {
        *directory = restored.into();
    }
    run_recovery(&config, recovery)
}
