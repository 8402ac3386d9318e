//! The configuration of `nestsig coordinator`.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::audit_log::AuditLogConfig;
use super::client::ClientConfig;
use super::common::{
    ChildConfig, NodeConfig, TlsFiles, ensure_unique, resolve_paths, validate_children,
};
use super::store::StoreConfig;
use crate::error::{FileContext, Result, ensure, invalid};
use crate::{FormatVersion, Name, SecretBytes, files};

/// A coordinator's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The address of the gRPC API.
    pub grpc_listen: SocketAddr,
    /// The address of the HTTP/JSON API.
    pub http_listen: SocketAddr,
    /// A private file with the X25519 key that opens failure reports, in hex.
    pub audit_secret_key: PathBuf,
    /// The file that keeps the store's latest bookmark. `store.bookmark` if absent.
    pub bookmark_file: Option<PathBuf>,
    /// When a session starts further attempts.
    #[serde(default)]
    pub hedging: HedgingPolicy,
    /// Settings common to all roles.
    pub node: NodeConfig,
    /// The TLS identity.
    pub tls: TlsFiles,
    /// The record store.
    pub store: StoreConfig,
    /// The log of calls and their outcomes. There is none if absent.
    pub audit_log: Option<AuditLogConfig>,
    /// The identities that may call the API.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clients: Vec<ClientConfig>,
    /// The top-level nodes of all trees. Two of them may have the same key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<ChildConfig>,
    /// The names of each tree's children, in any order.
    #[serde(default)]
    pub trees: BTreeMap<Name, Vec<Name>>,
}

/// How many attempts a session adds each time the latency threshold passes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HedgingPolicy {
    /// None.
    Off,
    /// One, or at first up to three while the tree has spare capacity.
    #[default]
    Adaptive,
    /// One.
    Sequential,
    /// As many as are already running.
    Doubling,
}

impl CoordinatorConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        config.validate().in_file(path)?;
        resolve_paths(path, config.tls.paths_mut());
        resolve_paths(path, [&mut config.audit_secret_key]);
        resolve_paths(path, &mut config.bookmark_file);
        resolve_paths(path, config.store.paths_mut());
        resolve_paths(path, config.audit_log.as_mut().map(|log| &mut log.file));
        Ok(config)
    }

    /// Reads the key in the `audit_secret_key` file.
    pub fn read_audit_secret_key(&self) -> Result<SecretBytes> {
        files::read_hex_secret(&self.audit_secret_key)
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        self.store.validate()?;
        validate_children(&self.children)?;
        ensure_unique("clients", self.clients.iter().map(|client| &client.name))?;
        let keys: HashMap<_, _> =
            self.children.iter().map(|child| (&child.name, &child.key)).collect();
        let mut trees_by_keys: HashMap<_, Vec<_>> = HashMap::new();
        for (tree, children) in &self.trees {
            let child_count = children.len();
            ensure!(
                child_count >= 2,
                "tree `{tree}`: expected at least 2 children, got {child_count}"
            );
            let child_keys = children.iter().map(|child| {
                keys.get(child).ok_or_else(|| invalid!("tree `{tree}`: unknown child `{child}`"))
            });
            let mut child_keys = child_keys.collect::<Result<Vec<_>>>()?;
            ensure_unique(format_args!("child keys of tree `{tree}`"), &child_keys)?;
            child_keys.sort_unstable();
            trees_by_keys.entry(child_keys).or_default().push(tree);
        }
        let aliases: HashMap<_, _> = (trees_by_keys.values())
            .flat_map(|trees| trees.iter().map(move |tree| (*tree, trees)))
            .collect();
        self.clients
            .iter()
            .try_for_each(|client| client.validate(|tree| aliases.get(tree).copied()))
    }
}
