//! `nestsig store move`, which replaces a store's directory by a link to a copy on another volume.
//!
//! Each step leaves a state from which a repeat continues, and none needs space on the old volume:
//!
//! 1. The copy is synced under a temporary name, with an origin file that names the source.
//! 2. The copy gets its final name, and the source becomes `NAME.moved`, so no coordinator opens it.
//! 3. The source is emptied, which frees space for the link. The origin file shows that the copy has its records.
//! 4. The link is created, and `NAME.moved` and the origin file are deleted.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::CoordinatorConfig;
use nestsig_config::files::{get_parent_directory, remove_file};
use nestsig_store_rocksdb::directory::{create_directory, lock_directory, sync_path};
use walkdir::WalkDir;

use super::lifecycle::{check_user, get_local_directory};
use crate::commands::paths::{is_present, rename_durably, replace_keeping_previous};
use crate::commands::{print_line, print_warning};

pub(super) const MOVED_SUFFIX: &str = "moved";
/// The file system owns this directory in a store that is a volume's root.
const LOST_AND_FOUND: &str = "lost+found";
const ORIGIN_FILE_NAME: &str = "NESTSIG_MOVED_FROM";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The configuration file of a stopped coordinator. It is not changed.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory in which the store's new directory is created, under its present name.
    #[arg(long = "to", value_name = "DIR")]
    destination_parent: PathBuf,
}

pub(super) fn move_store(Arguments { config, destination_parent }: Arguments) -> Result<()> {
    let config = CoordinatorConfig::load(&config)?;
    check_user(&config.store)?;
    let directory = get_local_directory(&config.store)?;
    let name = directory.file_name().context("store.directory: expected a name at its end")?;
    let source = get_parent_directory(&directory).canonicalize()?.join(name);
    let moved = source.with_added_extension(MOVED_SUFFIX);
    ensure!(source.is_dir() || is_present(&moved), "{}: expected a store", source.display());
    create_directory(&destination_parent)
        .with_context(|| format!("--to: cannot create {}", destination_parent.display()))?;
    let destination = destination_parent.canonicalize()?.join(name);

    if source.is_dir() && !is_same_directory(&source, &destination) {
        ensure!(
            !is_present(&moved),
            "{} is left from an unfinished move; repeat that with its --to",
            moved.display()
        );
        let target = source.canonicalize()?;
        ensure!(
            !destination.starts_with(&target) && !target.starts_with(&destination),
            "--to: expected {} to be apart from {}",
            destination.display(),
            target.display()
        );
        let _lock = lock_directory(&source)?;
        copy_store(&source, &destination)?;
        rename_durably(&source, &moved).context("a mount point cannot be replaced by a link")?;
    }
    let origin_path = destination.join(ORIGIN_FILE_NAME);
    if is_present(&moved) {
        ensure!(
            fs::read(&origin_path).is_ok_and(|origin| origin == source.as_os_str().as_bytes()),
            "--to: expected the directory of the unfinished move, but {} is no copy of {}",
            destination.display(),
            moved.display()
        );
        replace_by_link(&source, &moved, &destination)
            .with_context(|| format!("cannot replace {} by a link", source.display()))?;
    }
    remove_file(&origin_path)?;
    print_line(format!("The store is in {}. Start the coordinator.", destination.display()))
}

fn is_same_directory(first: &Path, second: &Path) -> bool {
    let identify = |path: &Path| path.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
    matches!((identify(first), identify(second)), (Ok(first), Ok(second)) if first == second)
}

fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    let _previous_lock = destination.is_dir().then(|| lock_directory(destination)).transpose()?;
    let staging = destination.with_added_extension("incomplete");
    if is_present(&staging) {
        fs::remove_dir_all(&staging).with_context(|| staging.display().to_string())?;
    }
    copy_directory(source, &staging)
        .with_context(|| format!("cannot copy the store to {}", staging.display()))?;
    if let Some(previous_path) = replace_keeping_previous(&staging, destination)? {
        print_warning(format!(
            "kept the earlier {} as {}; it may hold erased signatures, so delete it if it is not needed",
            destination.display(),
            previous_path.display()
        ));
    }
    Ok(())
}

/// Durably copies `source` to the new directory `staging`, and adds the origin file.
fn copy_directory(source: &Path, staging: &Path) -> Result<()> {
    let mut directories = Vec::new();
    let entries = WalkDir::new(source).follow_links(true).into_iter();
    for entry in entries.filter_entry(|entry| entry.file_name() != LOST_AND_FOUND) {
        let entry = entry?;
        let path = staging.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            create_directory(&path)?;
            directories.push(path);
        } else {
            fs::copy(entry.path(), &path)?;
            let file = File::open(&path)?;
            file.set_modified(entry.metadata()?.modified()?)?;
            file.sync_all()?;
        }
    }
    let origin_path = staging.join(ORIGIN_FILE_NAME);
    fs::write(&origin_path, source.as_os_str().as_bytes())?;
    Ok([origin_path].iter().chain(&directories).try_for_each(|path| sync_path(path))?)
}

/// `moved` is a link if the store has been moved before. Its target is then emptied.
fn replace_by_link(source: &Path, moved: &Path, destination: &Path) -> Result<()> {
    if !is_present(source) {
        for entry in fs::read_dir(moved)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                fs::remove_file(entry.path())?;
            } else if entry.file_name() != LOST_AND_FOUND {
                fs::remove_dir_all(entry.path())?;
            }
        }
        symlink(destination, source)?;
        sync_path(get_parent_directory(source))?;
    }
    ensure!(is_same_directory(source, destination), "it exists, and is another directory");
    fs::remove_dir_all(moved)?;
    Ok(sync_path(get_parent_directory(source))?)
}
