//! The public file that a parent's owner sends to the owners of its children.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{Enrollment, FormatVersion, HexBytes, Name, files};
use nestsig_musig::GroupKey;
use serde::{Deserialize, Serialize};

use crate::descriptor::aggregate_keys;

/// A proposed key path for the children of one node in one tree.
///
/// It has the keys of a child's siblings, but neither their names nor their inner structure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitation {
    /// The format version.
    pub version: FormatVersion,
    /// The tree's name.
    pub tree: Name,
    /// The identity of the inviting node.
    pub parent: Name,
    /// The proposed recipient of failure reports.
    pub audit_public_key: HexBytes<32>,
    /// The sorted child keys of each node from the top node down to `parent`.
    pub key_path: Vec<Vec<HexBytes<33>>>,
}

impl Invitation {
    /// Returns the invitation from `coordinator` to the top-level nodes of `tree`.
    pub fn new(
        tree: Name,
        coordinator: &Name,
        audit_public_key: HexBytes<32>,
        child_keys: impl IntoIterator<Item = HexBytes<33>>,
    ) -> Self {
        let key_path = vec![sort_keys(child_keys)];
        Self {
            version: FormatVersion,
            tree,
            parent: coordinator.clone(),
            audit_public_key,
            key_path,
        }
    }

    /// Returns the invitation that the invited `group` passes to its own children.
    pub fn extend_path(
        &self,
        group: &Name,
        child_keys: impl IntoIterator<Item = HexBytes<33>>,
    ) -> Self {
        let mut invitation = Self { parent: group.clone(), ..self.clone() };
        invitation.key_path.push(sort_keys(child_keys));
        invitation
    }

    /// Returns the key of the top node. It does not show that any node belongs to the tree.
    pub fn compute_tree_key(&self) -> Result<GroupKey> {
        aggregate_keys(self.key_path.first().context("key_path: expected at least 1 level, got 0")?)
    }

    /// Returns the enrollment of the invited node whose key is `own_key`.
    pub fn to_enrollment(
        &self,
        own_key: &HexBytes<33>,
        allow_counterparty: bool,
    ) -> Result<Enrollment> {
        ensure!(
            self.key_path.last().is_some_and(|keys| keys.contains(own_key)),
            "key {own_key} is not a child of `{}` in the invitation to tree `{}`",
            self.parent,
            self.tree
        );
        let Self { version, tree, parent, audit_public_key, key_path } = self.clone();
        let parent = Some(parent);
        Ok(Enrollment {
            version,
            tree,
            parent,
            key_path,
            audit_public_key,
            has_own_audit_key: false,
            allow_counterparty,
        })
    }

    /// A mistyped `path` could name a key, so a file with other contents is never replaced.
    pub(crate) fn write_file(&self, path: &Path) -> Result<()> {
        Ok(files::ensure_public_file(path, files::encode_toml(self)?)?)
    }
}

fn sort_keys(keys: impl IntoIterator<Item = HexBytes<33>>) -> Vec<HexBytes<33>> {
    let mut keys = Vec::from_iter(keys);
    keys.sort_unstable();
    keys
}
