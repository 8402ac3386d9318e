//! The configuration of `nestsig coordinator`.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::audit_log::AuditLogConfig;
use super::client::{ClientConfig, TreeAliases};
use super::common::{
    ChildConfig, NodeConfig, TlsFiles, ensure_unique, resolve_paths, validate_children,
};
use super::restrictions::{RoleConfig, ValidSettings, intersect_trees};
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
        let aliases = validate_trees(&self.children, &self.trees)?;
        self.clients.iter().try_for_each(|client| client.validate(&aliases))
    }
}

impl RoleConfig for CoordinatorConfig {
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
        let running_aliases = validate_trees(&self.children, &self.trees).unwrap_or_default();
        let trees = settings.get_or_default("trees");
        let children: Vec<_> = settings.get_or_default("children").unwrap_or_default();
        let new_aliases = trees.and_then(|trees| {
            [&children, &self.children]
                .into_iter()
                .find_map(|children| validate_trees(children, &trees).ok())
        });
        let new_aliases = settings.require_value("trees", new_aliases);
        restrict_clients(&mut self.clients, settings, |client| {
            new_aliases
                .iter()
                .chain([&running_aliases])
                .any(|aliases| client.validate(aliases).is_ok())
        });
        // A removed tree keeps its links and reservations. Only the clients' access to its key ends.
        let Some(new_aliases) = new_aliases else { return };
        let is_kept = |tree: &&Name| {
            running_aliases
                .get(*tree)
                .is_some_and(|aliases| aliases.iter().any(|alias| new_aliases.contains_key(alias)))
        };
        if !self.trees.keys().all(|tree| is_kept(&tree)) {
            let kept_trees = Some(self.trees.keys().filter(is_kept).cloned().collect());
            for client in &mut self.clients {
                client.trees = intersect_trees(&client.trees, &kept_trees);
            }
        }
    }
}

/// An invalid entry leaves its own client as it is, and does not affect the others.
fn restrict_clients(
    clients: &mut Vec<ClientConfig>,
    settings: &mut ValidSettings,
    is_valid: impl Fn(&ClientConfig) -> bool,
) {
    let Some(entries) = settings.get_or_default::<Vec<toml::Value>>("clients") else { return };
    let mut entries_by_name: HashMap<Option<Name>, Vec<_>> = HashMap::new();
    for entry in entries {
        let name = entry.get("name").and_then(|name| name.as_str()?.parse().ok());
        let client = settings.require_value("clients", entry.try_into().ok().filter(&is_valid));
        entries_by_name.entry(name).or_default().push(client);
    }
    clients.retain_mut(|client| {
        // An entry without a valid name grants nothing to anyone.
        let Some(entries) = entries_by_name.get(&Some(client.name.clone())) else { return false };
        let entry = entries[0].as_ref().filter(|_| entries.len() == 1);
        if let Some(entry) = settings.require_value("clients", entry) {
            *client = client.intersect(entry);
        }
        true
    });
}

fn validate_trees(
    children: &[ChildConfig],
    trees: &BTreeMap<Name, Vec<Name>>,
) -> Result<TreeAliases> {
    let keys: HashMap<_, _> = children.iter().map(|child| (&child.name, &child.key)).collect();
    let mut trees_by_keys: HashMap<_, Vec<_>> = HashMap::new();
    for (tree, children) in trees {
        let child_count = children.len();
        ensure!(child_count >= 2, "tree `{tree}`: expected at least 2 children, got {child_count}");
        let child_keys = children.iter().map(|child| {
            keys.get(child).ok_or_else(|| invalid!("tree `{tree}`: unknown child `{child}`"))
        });
        let mut child_keys = child_keys.collect::<Result<Vec<_>>>()?;
        ensure_unique(format_args!("child keys of tree `{tree}`"), &child_keys)?;
        child_keys.sort_unstable();
        trees_by_keys.entry(child_keys).or_default().push(tree.clone());
    }
    let mut aliases = TreeAliases::new();
    for trees in trees_by_keys.into_values().map(Rc::<[Name]>::from) {
        aliases.extend(trees.iter().map(|tree| (tree.clone(), trees.clone())));
    }
    Ok(aliases)
}
