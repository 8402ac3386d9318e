//! The file that numbers a replica's settings, by which its witnesses recognize an older disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nestsig_config::HexBytes;
use nestsig_node::witness::SettingsVersion;

const FILE_EXTENSION: &str = "version";

/// Without it, a replica counts from the start. It is then outdated if its settings change while it is stopped.
pub(crate) struct VersionFile {
    path: PathBuf,
}

impl VersionFile {
    /// Creates the file beside `config_path` if it is missing.
    pub(crate) fn open(config_path: &Path) -> Self {
        let file = Self { path: config_path.with_extension(FILE_EXTENSION) };
        _ = file.open_for_writing();
        file
    }

    pub(crate) fn read_version(&self) -> Option<SettingsVersion> {
        let text = std::fs::read_to_string(&self.path).ok()?;
        let (number, digest) = text.trim().split_once(' ')?;
        let HexBytes(digest) = digest.parse().ok()?;
        Some(SettingsVersion { number: number.parse().ok()?, digest })
    }

    /// Overwrites one sector in place, and syncs on a detached thread, so that a hung disk does not stop signing.
    pub(crate) fn write_version(&self, SettingsVersion { number, digest }: SettingsVersion) {
        let text = format!("{number:020} {}\n", HexBytes(digest));
        let result = self.open_for_writing().and_then(|file| {
            file.write_all_at(text.as_bytes(), 0)?;
            file.set_len(text.len() as u64)?;
            std::thread::Builder::new().spawn(move || file.sync_all())
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot save the version of the settings in {}", self.path.display());
        }
    }

    fn open_for_writing(&self) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(&self.path)
    }
}
