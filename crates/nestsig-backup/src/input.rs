//! The backup files that a command reads.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use sha2::{Digest, Sha256};

use crate::file::BackupReader;
use crate::{BUFFER_BYTES, BackupError};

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
    /// Returns a SHA-256 hash of the files' contents, which does not depend on their names.
    pub fn compute_digest(&self) -> Result<[u8; 32], BackupError> {
        let mut hasher = Sha256::new();
        for path in &self.paths {
            let convert_error = BackupError::from_io(path);
            let file = File::open(path).map_err(convert_error)?;
            let mut reader = BufReader::with_capacity(BUFFER_BYTES, file);
            while let bytes @ [_, ..] = reader.fill_buf().map_err(convert_error)? {
                let length = bytes.len();
                hasher.update(bytes);
                reader.consume(length);
            }
        }
        Ok(hasher.finalize().into())
    }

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
