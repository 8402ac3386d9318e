//! The operations on a store's directory that `store move` and `store revert` share.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use nestsig_config::files::get_parent_directory;
use nestsig_store_rocksdb::OpenError;
use nestsig_store_rocksdb::checkpoint::CHECKPOINT_DIRECTORY;
use nestsig_store_rocksdb::directory::{create_directory, lock_directory, sync_path};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use walkdir::WalkDir;

/// The file system owns this directory in a store that is a volume's root.
const LOST_AND_FOUND: &str = "lost+found";
const COMPARISON_BUFFER_BYTES: usize = 1 << 20;

/// Keeps other commands from changing the entries of `parent` until the result is dropped.
pub(super) fn lock_parent(parent: &Path) -> Result<File> {
    lock_directory(parent).map_err(|error| match error {
        OpenError::Locked { .. } => {
            anyhow!("{} is in use by another command; repeat this one later", parent.display())
        }
        error => error.into(),
    })
}

/// Locks the store in `directory`, after checking that the entry can be renamed.
pub(super) fn lock_for_rename(directory: &Path) -> Result<File> {
    let lock = lock_directory(directory)?;
    ensure!(
        directory.is_symlink() || !is_mount_point(directory)?,
        "{} is a mount point, which cannot be renamed; mount the volume elsewhere, and replace the \
         mount point by a symbolic link to it",
        directory.display()
    );
    Ok(lock)
}

/// The last component of `directory` must not be a link.
pub(super) fn is_mount_point(directory: &Path) -> Result<bool> {
    Ok(read_mount_id(directory)? != read_mount_id(get_parent_directory(directory))?)
}

/// Unlike the device number, it also differs for a bind mount.
fn read_mount_id(directory: &Path) -> Result<Option<String>> {
    let file = File::open(directory).with_context(|| directory.display().to_string())?;
    let path = format!("/proc/self/fdinfo/{}", file.as_raw_fd());
    let text = fs::read_to_string(&path).context(path)?;
    Ok(text.lines().find(|line| line.starts_with("mnt_id:")).map(str::to_owned))
}

/// Deletes the entries of `directory`, except for `kept_name`.
pub(super) fn clear_directory(directory: &Path, kept_name: Option<&str>) -> Result<()> {
    for entry in fs::read_dir(directory).with_context(|| directory.display().to_string())? {
        let entry = entry?;
        let (name, path) = (entry.file_name(), entry.path());
        if name != LOST_AND_FOUND && kept_name.is_none_or(|kept_name| name != kept_name) {
            let is_directory = entry.file_type()?.is_dir();
            let result =
                if is_directory { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            result.with_context(|| format!("cannot delete {}", path.display()))?;
        }
    }
    Ok(())
}

/// Returns the relative paths of a store's entries, parents first. Checkpoints are only a backup's leftovers.
fn list_store_entries(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = WalkDir::new(directory).follow_links(true).min_depth(1).into_iter();
    (entries.filter_entry(|entry| {
        entry.file_name() != LOST_AND_FOUND && entry.file_name() != CHECKPOINT_DIRECTORY
    }))
    .map(|entry| Ok(entry?.path().strip_prefix(directory)?.to_owned()))
    .collect()
}

/// Durably copies the store in `source` into the directory `destination`.
pub(super) fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    let entries = list_store_entries(source)?;
    for entry in &entries {
        copy_entry(&source.join(entry), &destination.join(entry))
            .with_context(|| source.join(entry).display().to_string())?;
    }
    let paths = entries.iter().map(|entry| destination.join(entry)).chain([destination.into()]);
    Ok(paths.filter(|path| path.is_dir()).try_for_each(|path| sync_path(&path))?)
}

fn copy_entry(source: &Path, destination: &Path) -> io::Result<()> {
    let metadata = source.metadata()?;
    if metadata.is_dir() {
        return create_directory(destination);
    }
    // A backup that root has run leaves an empty file that only root may open.
    if metadata.len() == 0 {
        File::create_new(destination)?.set_permissions(metadata.permissions())?;
    } else {
        fs::copy(source, destination)?;
    }
    let file = File::open(destination)?;
    file.set_modified(metadata.modified()?)?;
    file.sync_all()?;
    // The comparison must read the disk.
    Ok(posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
}

/// Returns whether `copy` has every file of the store in `source`, with the same bytes.
pub(super) fn has_all_files(copy: &Path, source: &Path) -> Result<bool> {
    for entry in list_store_entries(source)? {
        let (original, copied) = (source.join(&entry), copy.join(&entry));
        if original.is_file()
            && !(copied.is_file()
                && are_files_equal(&original, &copied)
                    .with_context(|| format!("cannot compare {}", copied.display()))?)
        {
            return Ok(false);
        }
    }
    Ok(true)
}

fn are_files_equal(first: &Path, second: &Path) -> io::Result<bool> {
    let lengths = [first.metadata()?.len(), second.metadata()?.len()];
    if lengths[0] != lengths[1] || lengths[0] == 0 {
        return Ok(lengths[0] == lengths[1]);
    }
    let open_file =
        |path| File::open(path).map(|file| BufReader::with_capacity(COMPARISON_BUFFER_BYTES, file));
    let (mut first, mut second) = (open_file(first)?, open_file(second)?);
    loop {
        let (first_bytes, second_bytes) = (first.fill_buf()?, second.fill_buf()?);
        let length = first_bytes.len().min(second_bytes.len());
        if length == 0 || first_bytes[..length] != second_bytes[..length] {
            return Ok(first_bytes == second_bytes);
        }
        first.consume(length);
        second.consume(length);
    }
}
