//! What a running node takes from a configuration that it cannot apply as a whole.
//!
//! The unit of validity is a single field or list entry, so no invalid part blocks another's restriction:
//!
//! - A valid field is intersected with the running one, and an invalid one is ignored.
//! - A list grants only what its entries name. An entry that names nothing valid grants nothing.
//! - An absent setting has its default, if there is one.
//! - Another node's file is ignored.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::{ConfigFields, HexBytes, Name, NodeConfig, PolicyConfig, Result, TlsFiles};

/// The configuration of a role that reloads it.
pub trait RoleConfig: Clone + Send + Sync + 'static {
    /// Reads and validates the file at `path`.
    fn load_file(path: &Path) -> Result<Self>;

    /// Returns the `[node]` table.
    fn get_node(&self) -> &NodeConfig;

    /// Returns the `[tls]` table.
    fn get_tls_files(&self) -> &TlsFiles;

    /// Withdraws each permission outside `[tls]` that `settings` do not grant.
    fn restrict_access(&mut self, settings: &mut ValidSettings);
}

/// The individually valid settings of a node's own file.
pub struct ValidSettings {
    /// `None` for an unreadable file or another node's.
    fields: Option<ConfigFields>,
    ignored_names: BTreeSet<&'static str>,
}

impl ValidSettings {
    /// Reads the file at `path` for the node `node_name`.
    pub fn read(path: &Path, node_name: &Name) -> Self {
        let is_own_file = |fields: &ConfigFields| {
            fields.get::<String>("node.name").is_none_or(|name| name == node_name.as_str())
        };
        let fields = ConfigFields::read_valid_statements(path).ok().filter(is_own_file);
        Self { fields, ignored_names: BTreeSet::new() }
    }

    /// Returns the settings that were asked for, and are wholly or partly unusable.
    pub fn get_ignored_names(&self) -> &BTreeSet<&'static str> {
        &self.ignored_names
    }

    /// Returns `value`, and records the setting `name` as ignored if there is none.
    pub fn require_value<T>(&mut self, name: &'static str, value: Option<T>) -> Option<T> {
        self.ignored_names.extend(value.is_none().then_some(name));
        value
    }

    /// Returns a path, resolved against the file's directory.
    pub fn get_path(&self, name: &str) -> Option<PathBuf> {
        self.fields.as_ref()?.get_path(name)
    }

    /// Returns whether the setting `name` is `true`.
    pub fn is_set(&mut self, name: &'static str) -> bool {
        self.get_or_default(name) == Some(true)
    }

    /// Returns the valid rules of a signer's `[policy]`.
    pub fn get_policy(&mut self) -> Option<PolicyConfig> {
        let table: toml::Value = self.get_required("policy")?;
        let is_valid = parse_value(&table).is_some_and(|all: PolicyConfig| all.validate().is_ok());
        self.require_value("policy", is_valid.then_some(()));
        Some(PolicyConfig::from_valid_fields(&table))
    }

    /// Returns the valid entries of `tls.revoked_keys`.
    pub fn list_revoked_keys(&mut self) -> Vec<HexBytes<32>> {
        let name = "tls.revoked_keys";
        let entries: Vec<toml::Value> = self.get_or_default(name).unwrap_or_default();
        entries.iter().filter_map(|pin| self.require_value(name, parse_value(pin))).collect()
    }

    /// Removes the `names` that the list `setting` lacks.
    pub(super) fn restrict_names(&mut self, setting: &'static str, names: &mut Vec<Name>) {
        let Some(entries) = self.get_required::<Vec<toml::Value>>(setting) else { return };
        let allowed_names: BTreeSet<Name> = (entries.iter())
            .filter_map(|entry| self.require_value(setting, parse_value(entry)))
            .collect();
        names.retain(|name| allowed_names.contains(name));
    }

    /// Like [`restrict_names`](Self::restrict_names), for a list that is empty if absent.
    pub(super) fn restrict_optional_names(&mut self, setting: &'static str, names: &mut Vec<Name>) {
        if self.is_absent(setting) { names.clear() } else { self.restrict_names(setting, names) }
    }

    fn is_absent(&self, name: &str) -> bool {
        self.fields.as_ref().is_some_and(|fields| fields.find_value(name).is_none())
    }

    pub(super) fn get_required<T: DeserializeOwned>(&mut self, name: &'static str) -> Option<T> {
        let value = self.fields.as_ref().and_then(|fields| fields.get(name));
        self.require_value(name, value)
    }

    pub(super) fn get_or_default<T: DeserializeOwned + Default>(
        &mut self,
        name: &'static str,
    ) -> Option<T> {
        if self.is_absent(name) {
            return Some(T::default());
        }
        self.get_required(name)
    }
}

pub(super) fn parse_value<T: DeserializeOwned>(value: &toml::Value) -> Option<T> {
    value.clone().try_into().ok()
}

/// Returns the field `name` of `table`, if it is present and valid.
pub(super) fn parse_field<T: DeserializeOwned>(table: &toml::Value, name: &str) -> Option<T> {
    parse_value(table.get(name)?)
}

/// Returns the valid entries of the field `name` of `table`, if it is a list.
pub(super) fn parse_entries<T: DeserializeOwned>(
    table: &toml::Value,
    name: &str,
) -> Option<Vec<T>> {
    Some(table.get(name)?.as_array()?.iter().filter_map(parse_value).collect())
}

/// Combines two rules, of which an absent one allows everything.
pub(super) fn intersect_rules<T: Clone>(
    first: &Option<T>,
    second: &Option<T>,
    intersect: impl FnOnce(&T, &T) -> T,
) -> Option<T> {
    match (first, second) {
        (Some(first), Some(second)) => Some(intersect(first, second)),
        (rule, None) | (None, rule) => rule.clone(),
    }
}

pub(super) fn intersect_trees(
    first: &Option<Vec<Name>>,
    second: &Option<Vec<Name>>,
) -> Option<Vec<Name>> {
    intersect_rules(first, second, |first, second| {
        let second = BTreeSet::from_iter(second);
        first.iter().filter(|tree| second.contains(tree)).cloned().collect()
    })
}
