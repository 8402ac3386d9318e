//! `nestsig store move`, which replaces a store's directory by a link to a copy on another volume.
//!
//! Each step leaves a state from which a repeat continues, and none needs space on the old volume:
//!
//! 1. The copy is synced under a temporary name, with an origin file that names the source, and is compared.
//! 2. The copy gets an unused name, and the source becomes `NAME.moved`, so no coordinator opens it.
//! 3. The source is emptied, which frees space for the link. Its watermark stays, and identifies the copy.
//! 4. The link is created, and `NAME.moved` and the origin file are deleted.
//!
//! Nothing at the destination is ever replaced or deleted, apart from the temporary name.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::CoordinatorConfig;
use nestsig_config::files::{get_parent_directory, remove_file};
use nestsig_server::store_paths::MOVED_SUFFIX;
use nestsig_store_rocksdb::directory::{create_directory, lock_directory, sync_path};
use nestsig_store_rocksdb::watermark::WATERMARK_FILE_NAME;

use super::directories::{
    clear_directory, copy_store, has_all_files, lock_for_rename, lock_parent,
};
use super::lifecycle::{check_user, get_local_directory};
use crate::commands::paths::{is_present, rename_durably};
use crate::commands::{print_line, print_warning};

pub(super) const ORIGIN_FILE_NAME: &str = "NESTSIG_MOVED_FROM";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The configuration file of a stopped coordinator. It is not changed.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory in which the store's new directory is created: under its present name, or as NAME.2,
    /// NAME.3 and so on if that is taken.
    #[arg(long = "to", value_name = "DIR")]
    destination_parent: PathBuf,
}

pub(super) fn move_store(Arguments { config, destination_parent }: Arguments) -> Result<()> {
    let config = CoordinatorConfig::load(&config)?;
    check_user(&config.store)?;
    let directory = get_local_directory(&config.store)?;
    let name = directory.file_name().context("store.directory: expected a name at its end")?;
    let source_parent = get_parent_directory(&directory).canonicalize()?;
    let _source_lock = lock_parent(&source_parent)?;
    let source = source_parent.join(name);
    let moved = source.with_added_extension(MOVED_SUFFIX);
    let is_resumed = !is_present(&source) && is_present(&moved);
    ensure!(
        is_resumed || source.join(WATERMARK_FILE_NAME).is_file(),
        "{}: expected a store, but it has no {WATERMARK_FILE_NAME}; mount its volume",
        source.display()
    );
    let target = (if is_resumed { &moved } else { &source }).canonicalize();
    let target =
        target.with_context(|| format!("cannot find the store of {}", source.display()))?;
    create_directory(&destination_parent)
        .with_context(|| format!("--to: cannot create {}", destination_parent.display()))?;
    let parent = destination_parent.canonicalize()?;
    ensure!(
        !parent.starts_with(&target),
        "--to: expected {} to be apart from {}",
        parent.display(),
        target.display()
    );
    let _destination_lock = (parent != source_parent).then(|| lock_parent(&parent)).transpose()?;

    let relocation = Relocation { preferred_destination: parent.join(name), source, moved };
    let destination = if is_resumed {
        relocation.resume_move()?
    } else if target.parent() == Some(&parent) {
        target
    } else {
        relocation.start_move()?
    };
    relocation.remove_source(&destination)?;
    print_line(format!("The store is in {}. Start the coordinator.", destination.display()))
}

/// The paths of one move. Their parents are canonical, and locked.
struct Relocation {
    source: PathBuf,
    moved: PathBuf,
    preferred_destination: PathBuf,
}

impl Relocation {
    /// Performs the steps up to the link's creation, and returns the copy.
    fn start_move(&self) -> Result<PathBuf> {
        ensure!(!is_present(&self.moved), self.describe_unfinished_move());
        let _lock = lock_for_rename(&self.source)?;
        let destination = match self.find_copy(&self.source)? {
            Some(destination) => destination,
            None => self.create_copy()?,
        };
        rename_durably(&self.source, &self.moved)?;
        self.create_link(&destination).map(|()| destination)
    }

    /// Like [`Self::start_move`], from step 3.
    fn resume_move(&self) -> Result<PathBuf> {
        let _lock = lock_directory(&self.moved)?;
        let destination = self.find_copy(&self.moved)?.with_context(|| {
            format!(
                "--to: expected the directory of the unfinished move, but {} is no copy of {}",
                self.preferred_destination.display(),
                self.moved.display()
            )
        })?;
        self.create_link(&destination).map(|()| destination)
    }

    fn describe_unfinished_move(&self) -> String {
        format!(
            "{} is left from an unfinished move; repeat that with its --to",
            self.moved.display()
        )
    }

    /// Yields the names that a copy may have, without end.
    fn iterate_destinations(&self) -> impl Iterator<Item = PathBuf> {
        let first = &self.preferred_destination;
        let others = (2_u64..).map(|number| first.with_added_extension(number.to_string()));
        std::iter::once(first.clone()).chain(others)
    }

    fn has_origin_file(&self, directory: &Path) -> bool {
        fs::read(directory.join(ORIGIN_FILE_NAME))
            .is_ok_and(|origin| origin == self.source.as_os_str().as_bytes())
    }

    /// Returns the copy that an interrupted run has made, if it has every file in `remaining_directory`.
    fn find_copy(&self, remaining_directory: &Path) -> Result<Option<PathBuf>> {
        let staging = self.get_staging_path();
        for entry in fs::read_dir(get_parent_directory(&self.preferred_destination))? {
            let path = entry?.path();
            if path != staging && !path.is_symlink() && self.has_origin_file(&path) {
                if has_all_files(&path, remaining_directory)? {
                    return Ok(Some(path));
                }
                print_warning(format!(
                    "{} is from an earlier move, and differs from the store; it stays as it is",
                    path.display()
                ));
            }
        }
        Ok(None)
    }

    fn get_staging_path(&self) -> PathBuf {
        self.preferred_destination.with_added_extension("incomplete")
    }

    fn create_copy(&self) -> Result<PathBuf> {
        // The source of any directory under this name is intact, and the lock excludes a running copy.
        let staging = self.get_staging_path();
        if is_present(&staging) {
            fs::remove_dir_all(&staging).with_context(|| staging.display().to_string())?;
        }
        if let Err(error) = self.fill_directory(&staging) {
            let _ = fs::remove_dir_all(&staging);
            return Err(error.context(format!("cannot copy the store to {}", staging.display())));
        }
        let destination = self.iterate_destinations().find(|path| !is_present(path));
        let destination = destination.context("--to: expected an unused name")?;
        rename_durably(&staging, &destination).map(|()| destination)
    }

    fn fill_directory(&self, staging: &Path) -> Result<()> {
        // A move that was interrupted at its very end has left its own.
        remove_file(&self.source.join(ORIGIN_FILE_NAME))?;
        create_directory(staging)?;
        let origin_path = staging.join(ORIGIN_FILE_NAME);
        fs::write(&origin_path, self.source.as_os_str().as_bytes())?;
        sync_path(&origin_path)?;
        copy_store(&self.source, staging)?;
        ensure!(has_all_files(staging, &self.source)?, "the copy differs from the store");
        Ok(())
    }

    /// `moved` is a link if the store has been moved before. Its target is then emptied.
    fn create_link(&self, destination: &Path) -> Result<()> {
        clear_directory(&self.moved, Some(WATERMARK_FILE_NAME))?;
        symlink(destination, &self.source)
            .with_context(|| format!("cannot replace {} by a link", self.source.display()))?;
        Ok(sync_path(get_parent_directory(&self.source))?)
    }

    /// Ends the move, once the store's path leads to `destination`.
    fn remove_source(&self, destination: &Path) -> Result<()> {
        if is_present(&self.moved) {
            let moved_target = self.moved.canonicalize().ok();
            ensure!(
                self.has_origin_file(destination) && moved_target.as_deref() != Some(destination),
                self.describe_unfinished_move()
            );
            if moved_target.is_some() {
                clear_directory(&self.moved, None)?;
            }
            fs::remove_dir_all(&self.moved)?;
            sync_path(get_parent_directory(&self.moved))?;
        }
        Ok(remove_file(&destination.join(ORIGIN_FILE_NAME))?)
    }
}
