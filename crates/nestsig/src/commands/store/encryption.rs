//! The choice of the key that encrypts a backup.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_backup::is_encrypted_backup;
use nestsig_config::KeyProtection;

use crate::commands::backup_secret::prepare_secret;
use crate::commands::print_warning;

const DEFAULT_IDENTITY_FILE_NAME: &str = "backup.key";

#[derive(clap::Args)]
pub(crate) struct EncryptionOptions {
    /// Encrypt the records to the age identity in this file, which the first backup creates [default: backup.key
    /// beside the configuration file, or beside --directory].
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
    /// Write the signatures in plaintext, for a program that encrypts the file itself.
    #[arg(long, conflicts_with = "identity_file")]
    unencrypted: bool,
}

impl EncryptionOptions {
    /// Returns the chosen identity file and the default one, which may open earlier backups.
    pub(crate) fn list_identity_paths(&self, config_path: &Path) -> Vec<PathBuf> {
        let default_path = config_path.with_file_name(DEFAULT_IDENTITY_FILE_NAME);
        self.identity_file.iter().cloned().chain([default_path]).collect()
    }

    /// Returns the identity file, which is beside `source_path` by default.
    fn get_identity_path(&self, source_path: &Path) -> Result<Option<PathBuf>> {
        Ok(Some(match &self.identity_file {
            _ if self.unencrypted => return Ok(None),
            Some(path) => path.clone(),
            // The path of a directory may end in `..`.
            None if source_path.is_dir() && source_path.file_name().is_none() => {
                source_path.canonicalize()?.with_file_name(DEFAULT_IDENTITY_FILE_NAME)
            }
            None => source_path.with_file_name(DEFAULT_IDENTITY_FILE_NAME),
        }))
    }

    /// Also creates the identity file for the first backup. No new key can read an encrypted `earlier_backup`.
    pub(super) fn prepare_identity_file(
        &self,
        source_path: &Path,
        earlier_backup: Option<&Path>,
    ) -> Result<Option<PathBuf>> {
        let Some(path) = self.get_identity_path(source_path)? else { return Ok(None) };
        let encrypted_backup = match earlier_backup.filter(|_| !path.exists()) {
            Some(backup) => is_encrypted_backup(backup)
                .with_context(|| format!("cannot read {}", backup.display()))?
                .then_some(backup),
            None => None,
        };
        prepare_secret(&path, encrypted_backup, || create_identity_file(&path))
            .context("--identity-file")?;
        Ok(Some(path))
    }
}

fn create_identity_file(path: &Path) -> Result<()> {
    match KeyProtection::create_identity_file(path) {
        Ok(_) => print_warning(format!(
            "created {}, without which no backup can be restored; copy it to another machine, apart \
             from the backups",
            path.display()
        )),
        // A concurrent backup has created it.
        Err(_) if path.exists() => {}
        Err(error) => {
            return Err(error)
                .context("cannot create the backup's key; pass a writable --identity-file");
        }
    }
    Ok(())
}
