//! What a coordinator lets each client do.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use super::ChannelRange;
use super::restrictions::{intersect_trees, parse_entries, parse_field};
use crate::Name;
use crate::error::{Result, ensure, invalid};

/// Leaves room for a UUID in an ID of 128 characters.
const MAX_ID_PREFIX_LENGTH: usize = 92;

/// For each tree, all trees that have its key.
pub(super) type TreeAliases = HashMap<Name, Rc<[Name]>>;

/// A `[[clients]]` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The identity in the client's certificate.
    pub name: Name,
    /// The trees that the client may use, with every name of each of their keys. All if absent.
    pub trees: Option<Vec<Name>>,
    /// The names of former trees whose records the client may still use. Adds to `trees`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_trees: Vec<Name>,
    /// The calls that the client may make.
    pub calls: Vec<CallKind>,
    /// The channels that the client may use. If present, it cannot sign under a tree key.
    pub channels: Option<Vec<ChannelRange>>,
    /// The text with which each of the client's session IDs and nonce IDs must start.
    pub id_prefix: Option<String>,
    /// The other identities whose records the client may read. They need not be clients any more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_records_of: Vec<Name>,
    /// The other identities whose reservations the client may release. They need not be clients any more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub release_nonces_of: Vec<Name>,
}

/// A class of API calls that is authorized as a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CallKind {
    /// Read a tree's keys.
    GetKey,
    /// Run a signing session.
    Sign,
    /// Read a recorded session.
    GetSession,
    /// Manage nonce reservations and sign with a counterparty.
    Counterparty,
    /// Erase a recorded result.
    Erase,
    /// Read the health and latency of the trees' children.
    Status,
}

impl CallKind {
    /// Every class of calls.
    pub const ALL: &[Self] = &[
        Self::GetKey,
        Self::Sign,
        Self::GetSession,
        Self::Counterparty,
        Self::Erase,
        Self::Status,
    ];
}

impl ClientConfig {
    /// Returns a client that may make `calls` with every tree, channel and ID.
    pub fn new(name: Name, calls: &[CallKind]) -> Self {
        Self {
            name,
            trees: None,
            removed_trees: Vec::new(),
            calls: calls.to_vec(),
            channels: None,
            id_prefix: None,
            read_records_of: Vec::new(),
            release_nonces_of: Vec::new(),
        }
    }

    /// Returns the entry that permits only what both `self` and `other` permit.
    pub fn intersect(&self, other: &Self) -> Self {
        let mut client = Self {
            trees: intersect_trees(&self.trees, &other.trees),
            channels: ChannelRange::intersect_all(&self.channels, &other.channels),
            ..self.clone()
        };
        let allows_tree = |entry: &Self, name: &Name| {
            entry.removed_trees.contains(name)
                || entry.trees.as_ref().is_none_or(|trees| trees.contains(name))
        };
        client.removed_trees.retain(|name| allows_tree(other, name));
        client.calls.retain(|call| other.calls.contains(call));
        client.read_records_of.retain(|name| other.read_records_of.contains(name));
        client.release_nonces_of.retain(|name| other.release_nonces_of.contains(name));
        let [own_prefix, other_prefix] =
            [self, other].map(|entry| entry.id_prefix.as_deref().unwrap_or_default());
        if other_prefix.starts_with(own_prefix) {
            client.id_prefix.clone_from(&other.id_prefix);
        } else if !own_prefix.starts_with(other_prefix) {
            // No ID has both prefixes.
            client.calls.retain(|call| [CallKind::GetKey, CallKind::Status].contains(call));
        }
        client
    }

    /// Withdraws each permission that a valid field of `entry` does not grant.
    pub(super) fn restrict_access(&mut self, entry: &toml::Value) {
        let parse_names = |field| match entry.get(field) {
            Some(_) => parse_entries(entry, field),
            None => Some(Vec::new()),
        };
        *self = self.intersect(&Self {
            name: self.name.clone(),
            trees: parse_entries(entry, "trees"),
            removed_trees: parse_names("removed_trees")
                .unwrap_or_else(|| self.removed_trees.clone()),
            calls: parse_entries(entry, "calls").unwrap_or_else(|| self.calls.clone()),
            channels: parse_entries(entry, "channels"),
            id_prefix: parse_field(entry, "id_prefix")
                .filter(|prefix: &String| is_valid_id_prefix(prefix)),
            read_records_of: parse_names("read_records_of")
                .unwrap_or_else(|| self.read_records_of.clone()),
            release_nonces_of: parse_names("release_nonces_of")
                .unwrap_or_else(|| self.release_nonces_of.clone()),
        });
    }

    pub(super) fn validate(&self, aliases: &TreeAliases) -> Result<()> {
        let name = &self.name;
        let allowed_trees: HashSet<_> = self.trees.iter().flatten().collect();
        for tree in self.trees.iter().flatten() {
            let aliases = aliases.get(tree).ok_or_else(|| {
                invalid!(
                    "client `{name}`: unknown tree `{tree}`; to keep access to the records of a \
                     removed tree, move its name to `removed_trees`"
                )
            })?;
            for alias in aliases.iter() {
                ensure!(
                    allowed_trees.contains(alias),
                    "client `{name}`: `trees` has `{tree}` but not `{alias}`, which has the same \
                     key; list both or neither, or give one of them other children"
                );
            }
        }
        for tree in &self.removed_trees {
            ensure!(
                !aliases.contains_key(tree),
                "client `{name}`: `removed_trees` has `{tree}`, which is in [trees]"
            );
        }
        ChannelRange::validate_all(format_args!("client `{name}`: channels"), &self.channels)?;
        if let Some(prefix) = &self.id_prefix {
            ensure!(
                is_valid_id_prefix(prefix),
                "client `{name}`: id_prefix: expected 1 to {MAX_ID_PREFIX_LENGTH} characters of \
                 A-Z a-z 0-9 . _ : -, got {prefix:?}"
            );
        }
        Ok(())
    }
}

fn is_valid_id_prefix(prefix: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte);
    (1..=MAX_ID_PREFIX_LENGTH).contains(&prefix.len()) && prefix.bytes().all(is_allowed)
}
