//! The backup files that a command reads.

use std::path::{Path, PathBuf};

use crate::BackupError;
use crate::file::BackupReader;

/// A full backup, followed by the incremental backups that build on it. Bare paths convert to it.
#[derive(Default)]
pub struct BackupInput {
    /// The files, in order.
    pub paths: Vec<PathBuf>,
    /// Is tried before the identity file that each backup names.
    pub identity_file: Option<PathBuf>,
    /// Whether to restore the values of a backup that may lack their erasures.
    pub includes_unverified_results: bool,
}

impl BackupInput {
    pub(crate) fn open_reader(&self, path: &Path) -> Result<BackupReader, BackupError> {
        BackupReader::open(path, self.identity_file.as_deref()).map_err(BackupError::from_io(path))
    }
}

impl<P: AsRef<Path>, const COUNT: usize> From<&[P; COUNT]> for BackupInput {
    fn from(paths: &[P; COUNT]) -> Self {
        Self { paths: paths.iter().map(|path| path.as_ref().into()).collect(), ..Self::default() }
    }
}

impl From<&PathBuf> for BackupInput {
    fn from(path: &PathBuf) -> Self {
        Self::from(&[path])
    }
}

impl From<&Path> for BackupInput {
    fn from(path: &Path) -> Self {
        Self::from(&[path])
    }
}
