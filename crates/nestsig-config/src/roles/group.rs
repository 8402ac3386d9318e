//! The configuration of one group of `nestsig group`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::common::{
    ChildConfig, NodeConfig, TlsFiles, ensure_unique, resolve_paths, validate_children,
};
use super::restrictions::{RoleConfig, ValidSettings};
use crate::error::{FileContext, Result, ensure};
use crate::{FormatVersion, Name, files};

/// A group's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The address on which parents connect.
    pub listen: SocketAddr,
    /// The identities that may request nonces and partial signatures.
    pub parents: Vec<Name>,
    /// The file for [`read_enrollments`](crate::read_enrollments).
    pub enrollments: PathBuf,
    /// Stops this replica from issuing reserved nonces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordoned: bool,
    /// Settings common to all roles.
    pub node: NodeConfig,
    /// The TLS identity.
    pub tls: TlsFiles,
    /// The members, in any order.
    pub children: Vec<ChildConfig>,
}

impl GroupConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        config.validate().in_file(path)?;
        resolve_paths(path, config.tls.paths_mut());
        resolve_paths(path, [&mut config.enrollments]);
        Ok(config)
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        ensure_unique("parents", &self.parents)?;
        ensure!(!self.children.is_empty(), "children: expected at least 1, got 0");
        validate_children(&self.children)?;
        ensure_unique("keys of children", self.children.iter().map(|child| &child.key))
    }
}

impl RoleConfig for GroupConfig {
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
        settings.restrict_names("parents", &mut self.parents);
        self.cordoned |= settings.is_set("cordoned");
    }
}
