//! Options and file handling that several ceremony commands share.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_config::{KeyProtection, files};
use serde::de::DeserializeOwned;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct ProtectionOptions {
    /// Encrypt the signer's key with the passphrase on this file's first line.
    ///
    /// The passphrase is normalized to Unicode NFC, and costs each start 256 MiB for about a second.
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Encrypt the signer's key to the age identity in this file, which is created if absent.
    #[arg(long, value_name = "FILE")]
    identity_file: Option<PathBuf>,
}

impl ProtectionOptions {
    /// The path becomes absolute, because the secret stays outside the node's directory. The signer
    /// reads it at each start, so it cannot be a pipe.
    pub(super) fn prepare_protection(self) -> Result<KeyProtection> {
        if let Some(path) = self.passphrase_file {
            return Ok(KeyProtection::PassphraseFile(check_secret_path(&path)?));
        }
        let path = check_secret_path(&self.identity_file.context("expected --identity-file")?)?;
        if !path.exists() {
            KeyProtection::create_identity_file(&path)?;
        }
        Ok(KeyProtection::IdentityFile(path))
    }
}

fn check_secret_path(path: &Path) -> Result<PathBuf> {
    files::resolve_file(path).context("the signer reads its key's secret at each start")?;
    Ok(std::path::absolute(path)?)
}

pub(super) fn read_descriptors<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>> {
    paths.iter().map(|path| Ok(files::read_toml(path)?)).collect()
}
