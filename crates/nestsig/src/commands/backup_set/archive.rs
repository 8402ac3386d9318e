//! Writes a running node's directory to a tar file.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tar::{Builder, Header};
use walkdir::{DirEntry, WalkDir};

use crate::commands::print_warning;
use crate::commands::store::has_store_files;

const SQLITE_HEADER: &[u8; 16] = b"SQLite format 3\0";

/// What an archive holds.
pub(super) struct ArchiveContents {
    /// The canonical path of the node's directory.
    pub(super) directory: PathBuf,
    /// The directory's name in the archive.
    pub(super) name: PathBuf,
    /// The entries to omit. Their parents are canonical.
    pub(super) excluded_paths: Vec<PathBuf>,
    /// Files outside `directory`, which are stored below `NAME.external`.
    pub(super) external_files: Vec<PathBuf>,
}

impl ArchiveContents {
    /// Creates and syncs `output_path`, with mode 0600.
    pub(super) fn write_archive(&self, output_path: &Path) -> Result<()> {
        let file = File::options().write(true).create_new(true).mode(0o600).open(output_path)?;
        let mut builder = Builder::new(BufWriter::new(&file));
        builder.follow_symlinks(false);
        for entry in self.list_entries()? {
            let name = self.name.join(entry.path().strip_prefix(&self.directory)?);
            self.report_omitted_target(&entry);
            let result = match entry.file_type() {
                kind if kind.is_file() => append_file(&mut builder, entry.path(), &name),
                kind if kind.is_dir() || kind.is_symlink() => {
                    builder.append_path_with_name(entry.path(), name)
                }
                _ => Ok(()),
            };
            result.with_context(|| entry.path().display().to_string())?;
        }
        for path in &self.external_files {
            let name = self.name.with_added_extension("external");
            append_file(&mut builder, path, &name.join(path.file_name().unwrap_or_default()))
                .with_context(|| path.display().to_string())?;
        }
        builder.into_inner()?.into_inner().map_err(|error| error.into_error())?;
        Ok(file.sync_all()?)
    }

    fn report_omitted_target(&self, entry: &DirEntry) {
        if entry.path_is_symlink()
            && let Ok(target) = entry.path().canonicalize()
            && !target.starts_with(&self.directory)
            && !self.external_files.contains(&target)
        {
            print_warning(format!(
                "the archive has only the link {}; back up {} separately",
                entry.path().display(),
                target.display()
            ));
        }
    }

    /// A store must not reach an unencrypted file, and the copy of a live database may be an outdated state.
    fn list_entries(&self) -> Result<Vec<DirEntry>> {
        let is_included = |entry: &DirEntry| {
            if self.excluded_paths.iter().any(|path| path == entry.path()) {
                return false;
            }
            let is_store =
                entry.depth() > 0 && entry.file_type().is_dir() && has_store_files(entry.path());
            if is_store {
                print_warning(format!("omitted the store {}", entry.path().display()));
            }
            !is_store
        };
        let entries = WalkDir::new(&self.directory).into_iter().filter_entry(is_included);
        let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
        let databases = Vec::from_iter(entries.extract_if(.., |entry| is_sqlite_database(entry)));
        for database in databases {
            print_warning(format!("omitted the database {}", database.path().display()));
            // SQLite appends `-wal`, `-shm` or `-journal`.
            let prefix = [database.path().as_os_str().as_bytes(), b"-"].concat();
            entries.retain(|entry| !entry.path().as_os_str().as_bytes().starts_with(&prefix));
        }
        Ok(entries)
    }
}

fn is_sqlite_database(entry: &DirEntry) -> bool {
    let mut header = [0; SQLITE_HEADER.len()];
    entry.file_type().is_file()
        && File::open(entry.path()).and_then(|mut file| file.read_exact(&mut header)).is_ok()
        && header == *SQLITE_HEADER
}

/// The node may append to `path` or delete it meanwhile. The entry has the size at its opening.
fn append_file(builder: &mut Builder<impl io::Write>, path: &Path, name: &Path) -> io::Result<()> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let (metadata, mut header) = (file.metadata()?, Header::new_gnu());
    header.set_metadata(&metadata);
    builder.append_data(&mut header, name, file.chain(io::repeat(0)).take(metadata.len()))
}
