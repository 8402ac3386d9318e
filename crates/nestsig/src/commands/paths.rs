//! Durable renames, for the commands that can be repeated after an interruption.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_config::files::get_parent_directory;
use nestsig_store_rocksdb::directory::sync_path;

/// Unlike [`Path::exists`], this is true for a dangling symbolic link.
pub(super) fn is_present(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

/// Renames an entry within its directory, and syncs that.
pub(super) fn rename_durably(source: &Path, destination: &Path) -> Result<()> {
    (fs::rename(source, destination).and_then(|()| sync_path(get_parent_directory(destination))))
        .with_context(|| format!("cannot rename {} to {}", source.display(), destination.display()))
}

/// Returns the name under which [`replace_keeping_previous`] keeps version `number` of `path`.
fn get_version_path(path: &Path, number: u64) -> PathBuf {
    path.with_added_extension(format!("~{number}~"))
}

/// Returns the last of `path` and its kept versions, if there is one.
pub(super) fn find_latest_version(path: &Path) -> Result<Option<PathBuf>> {
    let paths = [path.into(), get_version_path(path, find_last_version(path)?)];
    Ok(paths.into_iter().find(|path| is_present(path)))
}

/// Returns the highest number of a kept version of `path`, or 0.
fn find_last_version(path: &Path) -> Result<u64> {
    let prefix = format!("{}.~", path.file_name().unwrap_or_default().display());
    let parse_number = |entry: fs::DirEntry| {
        entry.file_name().to_str()?.strip_prefix(&prefix)?.strip_suffix('~')?.parse().ok()
    };
    let entries = fs::read_dir(get_parent_directory(path))?.flatten();
    Ok(entries.filter_map(parse_number).max().unwrap_or(0))
}

/// Renames `source` to `destination`. An entry that is there becomes `destination.~N~`.
pub(super) fn replace_keeping_previous(source: &Path, destination: &Path) -> Result<()> {
    if is_present(destination) {
        let number = find_last_version(destination)?.saturating_add(1);
        rename_durably(destination, &get_version_path(destination, number))?;
    }
    rename_durably(source, destination)
}
