//! The configuration of `nestsig witness`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::common::{NodeConfig, TlsFiles, ensure_file_name, ensure_unique, resolve_paths};
use super::restrictions::{RoleConfig, ValidSettings};
use crate::error::{FileContext, Result};
use crate::{FormatVersion, Name, files};

/// A witness's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The address on which signers and coordinators connect.
    pub listen: SocketAddr,
    /// The identities that may register.
    pub signers: Vec<Name>,
    /// The identities whose record stores this process witnesses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub coordinators: Vec<Name>,
    /// The file that keeps those stores' checkpoints. See [`Self::get_checkpoint_path`].
    pub checkpoint_file: Option<PathBuf>,
    /// Settings common to all roles.
    pub node: NodeConfig,
    /// The TLS identity, whose public key the signers pin.
    pub tls: TlsFiles,
}

impl WitnessConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        config.validate().in_file(path)?;
        resolve_paths(path, config.tls.paths_mut());
        resolve_paths(path, &mut config.checkpoint_file);
        Ok(config)
    }

    /// Returns `checkpoint_file`, or else `config_path` with the extension `checkpoints`.
    pub fn get_checkpoint_path(&self, config_path: &Path) -> PathBuf {
        self.checkpoint_file.clone().unwrap_or_else(|| config_path.with_extension("checkpoints"))
    }

    /// Returns the file with the signers' freezes, without which the witness of `config_path` does not start.
    pub fn get_signer_records_path(config_path: &Path) -> PathBuf {
        config_path.with_extension("signers")
    }

    /// Creates that file without any record, unless it exists.
    pub fn create_signer_records(config_path: &Path) -> Result<()> {
        let path = Self::get_signer_records_path(config_path);
        if path.exists() { Ok(()) } else { files::create_public_file(&path, "{}") }
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        ensure_file_name("checkpoint_file", self.checkpoint_file.as_deref(), "*.checkpoints")?;
        ensure_unique("signers", &self.signers)?;
        // A link's peer name selects the protocol that it speaks.
        ensure_unique("signers and coordinators", self.signers.iter().chain(&self.coordinators))
    }
}

impl RoleConfig for WitnessConfig {
    fn load_file(path: &Path) -> Result<Self> {
        Self::load(path)
    }

    fn get_node(&self) -> &NodeConfig {
        &self.node
    }

    fn get_tls_files(&self) -> &TlsFiles {
        &self.tls
    }

    fn restrict_access(&mut self, settings: &mut ValidSettings) {
        settings.restrict_names("signers", &mut self.signers);
        settings.restrict_optional_names("coordinators", &mut self.coordinators);
    }
}
