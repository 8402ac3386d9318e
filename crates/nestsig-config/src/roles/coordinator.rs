//! The configuration of `nestsig coordinator`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::audit_log::AuditLogConfig;
use super::client::{ClientConfig, TreeAliases};
use super::common::{
    ChildConfig, NodeConfig, TlsFiles, ensure_file_name, ensure_unique, resolve_paths,
    validate_children,
};
use super::restrictions::{RoleConfig, ValidSettings, parse_entries, parse_field, parse_value};
use super::store::StoreConfig;
use super::store_witness::{UPGRADE_STEP, validate_store_witnesses};
use crate::error::{FileContext, Result, ensure, invalid};
use crate::{FormatVersion, HexBytes, Name, SecretBytes, files};

// Existing directories hold a file with this name.
const DEFAULT_TREE_HISTORY_FILE: &str = "trees.store.bookmark";

const REMOVED_SETTINGS: [&str; 2] = ["bookmark_file", "store.failover_is_fenced"];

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
    /// The file that keeps every past definition of a tree. See [`Self::get_tree_history_path`].
    pub tree_history_file: Option<PathBuf>,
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
        Self::parse(&files::read_text(path)?, path)
    }

    /// Validates `text` as the contents of the file at `path`.
    pub fn parse(text: &str, path: &Path) -> Result<Self> {
        reject_removed_settings(&files::parse_toml(text).in_file(path)?).in_file(path)?;
        let mut config: Self = files::parse_toml(text).in_file(path)?;
        config.validate().in_file(path)?;
        resolve_paths(path, config.tls.paths_mut());
        resolve_paths(path, [&mut config.audit_secret_key]);
        resolve_paths(path, &mut config.tree_history_file);
        resolve_paths(path, config.store.paths_mut());
        resolve_paths(path, config.audit_log.as_mut().map(|log| &mut log.file));
        Ok(config)
    }

    /// Returns `tree_history_file`, or its default beside `config_path`.
    pub fn get_tree_history_path(&self, config_path: &Path) -> PathBuf {
        (self.tree_history_file.clone())
            .unwrap_or_else(|| config_path.with_file_name(DEFAULT_TREE_HISTORY_FILE))
    }

    /// Returns the file with the lines that the audit log of release 21bc6881 lacked. A start drains it.
    pub fn get_audit_spool_path(config_path: &Path) -> PathBuf {
        config_path.with_file_name("store.bookmark.audit")
    }

    /// Reads the key in the `audit_secret_key` file.
    pub fn read_audit_secret_key(&self) -> Result<SecretBytes> {
        files::read_hex_secret(&self.audit_secret_key)
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        ensure_file_name("tree_history_file", self.tree_history_file.as_deref(), "trees.*")?;
        self.store.validate()?;
        validate_store_witnesses(self.store.get_witnesses(), self.node.test_cluster)?;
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
        let keeping_names = self.restrict_trees(settings);
        self.restrict_clients(settings, &keeping_names);
    }
}

impl CoordinatorConfig {
    /// Removes each tree whose key no entry of `[trees]` has. An invalid entry keeps the key that its
    /// name has now. Returns, for each remaining tree, the names of the entries that have its key.
    fn restrict_trees(&mut self, settings: &mut ValidSettings) -> HashMap<Name, Vec<String>> {
        let mut keeping_names = HashMap::new();
        let Some(entries) = settings.get_or_default::<toml::Table>("trees") else {
            return keeping_names;
        };
        let new_children: Vec<_> = settings.get_or_default("children").unwrap_or_default();
        let keys: HashMap<Name, HexBytes<33>> = (new_children.iter())
            .filter_map(|child| parse_field(child, "name").zip(parse_field(child, "key")))
            .chain(self.children.iter().map(|child| (child.name.clone(), child.key)))
            .collect();
        let find_child_keys = |children: &Vec<Name>| {
            let found: BTreeSet<_> = children.iter().filter_map(|child| keys.get(child)).collect();
            (found.len() == children.len().max(2)).then_some(found)
        };
        let mut names_by_keys: HashMap<_, Vec<_>> = HashMap::new();
        for (name, children) in &entries {
            let child_keys = parse_value(children).as_ref().and_then(find_child_keys);
            let child_keys = (settings.require_value("trees", child_keys))
                .or_else(|| find_child_keys(self.trees.get(&name.parse::<Name>().ok()?)?));
            if let Some(child_keys) = child_keys {
                names_by_keys.entry(child_keys).or_default().push(name.clone());
            }
        }
        self.trees.retain(|tree, children| {
            let names = find_child_keys(children).and_then(|found| names_by_keys.get(&found));
            keeping_names.extend(names.map(|names| (tree.clone(), names.clone())));
            names.is_some()
        });
        keeping_names
    }

    /// A client keeps a tree only if its entry grants that tree's key, whose name may have changed.
    fn restrict_clients(
        &mut self,
        settings: &mut ValidSettings,
        keeping_names: &HashMap<Name, Vec<String>>,
    ) {
        let Some(entries) = settings.get_or_default::<Vec<toml::Value>>("clients") else { return };
        let mut entries_by_name: HashMap<Option<Name>, Vec<_>> = HashMap::new();
        for entry in &entries {
            settings.require_value("clients", parse_value::<ClientConfig>(entry));
            entries_by_name.entry(parse_field(entry, "name")).or_default().push(entry);
        }
        self.clients.retain_mut(|client| {
            let entries = entries_by_name.get(&Some(client.name.clone()));
            for entry in entries.into_iter().flatten() {
                client.restrict_access(entry);
                let granted_names =
                    parse_entries::<String>(entry, "trees").map(BTreeSet::from_iter);
                if let Some((trees, granted_names)) = client.trees.as_mut().zip(granted_names) {
                    trees.retain(|tree| {
                        (keeping_names.get(tree)).is_none_or(|names| {
                            names.iter().any(|name| granted_names.contains(name))
                        })
                    });
                }
            }
            entries.is_some()
        });
    }
}

fn reject_removed_settings(document: &toml::Value) -> Result<()> {
    for name in REMOVED_SETTINGS {
        let value = name.split('.').try_fold(document, toml::Value::get);
        ensure!(value.is_none(), "{name}: store witnesses replace this setting; {UPGRADE_STEP}");
    }
    Ok(())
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
