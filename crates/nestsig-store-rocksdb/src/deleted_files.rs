//! Detection of files that were deleted or replaced under an open database.
//!
//! Writes and syncs of an unlinked file succeed, so a commit counts only if its log is still in the
//! store's directory afterwards.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::Engine;
use crate::directory::parse_file_number;
use crate::recovery::{list_logs, read_manifest_name};
use crate::watermark::WATERMARK_FILE_NAME;

/// The newest log file that the directory is known to have held.
#[derive(Default)]
pub(crate) struct NewestLog(Mutex<Option<PathBuf>>);

impl NewestLog {
    /// Fails if the file is gone without a successor. RocksDB deletes only older logs.
    fn check_exists(&self, directory: &Path, is_listing_due: bool) -> io::Result<()> {
        let mut known_path = self.0.lock();
        if !is_listing_due && known_path.as_deref().is_some_and(Path::exists) {
            return Ok(());
        }
        let parse_number = |path: &Option<PathBuf>| path.as_deref().and_then(parse_file_number);
        let newest_path = list_logs(directory)?.pop();
        if newest_path.is_none() || parse_number(&newest_path) < parse_number(&known_path) {
            return Err(build_deletion_error("the write-ahead log"));
        }
        *known_path = newest_path;
        Ok(())
    }
}

/// Checks the files that a commit has just written, with three system calls.
pub(crate) fn check_commit_files(engine: &Engine) -> io::Result<()> {
    if !engine.watermark.is_in_directory(&engine.directory)? {
        return Err(build_deletion_error(WATERMARK_FILE_NAME));
    }
    engine.newest_log.check_exists(&engine.directory, false)
}

/// Checks every file that the next start needs.
pub(crate) fn check_all_files(engine: &Engine) -> io::Result<()> {
    let directory = &engine.directory;
    check_commit_files(engine)?;
    engine.newest_log.check_exists(directory, true)?;
    let list_names = || {
        let tables = engine.as_raw().live_files().unwrap_or_default().into_iter();
        (tables.map(|file| file.name.trim_start_matches('/').to_owned()))
            .chain(["CURRENT".to_owned()])
            .chain(read_manifest_name(directory))
    };
    for name in list_names() {
        // RocksDB may have replaced the file since the first listing.
        if !directory.join(&name).try_exists()? && list_names().any(|other| other == name) {
            return Err(build_deletion_error(&name));
        }
    }
    Ok(())
}

fn build_deletion_error(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} was deleted or replaced while in use"))
}
