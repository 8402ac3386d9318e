//! What an owner last confirmed. It stays beside its request when the directories move to their hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{FormatVersion, HexBytes, Name, files};
use serde::{Deserialize, Serialize};

use super::current::COPY_ADVICE;
use super::exchange::{BUNDLE_FILE, Bundle, KeysByPath, read_json, write_json};
use super::installation::FieldsByFile;
use super::manifest::Deployment;
use super::merge::list_changes;
use crate::Invitation;

/// The file `OWNER.installed`.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct History {
    version: FormatVersion,
    /// The generated files of each of the owner's instances.
    pub(super) files: BTreeMap<String, FieldsByFile>,
    /// The request's entries that the bundle lacked.
    pub(super) dropped_keys: KeysByPath,
    /// Those of the bundle, which the owner's next request repeats.
    pub(super) revoked_keys: BTreeSet<HexBytes<32>>,
}

impl History {
    pub(super) fn new(
        files: BTreeMap<String, FieldsByFile>,
        dropped_keys: KeysByPath,
        bundle: &Bundle,
    ) -> Self {
        Self {
            version: FormatVersion,
            files,
            dropped_keys,
            revoked_keys: bundle.revoked_keys.clone(),
        }
    }

    pub(super) fn read(root: &Path, owner: &Name) -> Result<Self> {
        Ok(read_json(&Self::get_path(root, owner))?.unwrap_or_default())
    }

    pub(super) fn write(&self, root: &Path, owner: &Name) -> Result<()> {
        write_json(&Self::get_path(root, owner), self)
    }

    fn get_path(root: &Path, owner: &Name) -> PathBuf {
        root.join(format!("{owner}.installed"))
    }

    /// Describes what `new_files` change in the absent directory `path`. Returns `None` if it has no record.
    pub(super) fn describe_changes(
        &self,
        path: &str,
        new_files: &FieldsByFile,
    ) -> Result<Option<Vec<String>>> {
        let Some(old_files) = self.files.get(path) else { return Ok(None) };
        let mut descriptions = Vec::new();
        for (file_name, new) in new_files {
            let Some(old) = old_files.get(file_name) else { continue };
            let changes = list_changes(file_name, old, old, new).with_context(|| {
                format!("{path}/{file_name}, as it was installed (if you have changed it since, {COPY_ADVICE})")
            })?;
            descriptions.extend(changes.iter().map(|change| change.describe(file_name)));
        }
        Ok(Some(descriptions))
    }
}

/// Wallets export their addresses from this file.
pub(super) fn get_invitation_path(root: &Path, tree: &Name) -> PathBuf {
    root.join(format!("{tree}.invitation"))
}

/// Returns the invitations of those trees of the manifest that were installed earlier.
pub(super) fn read_invitations(root: &Path, deployment: &Deployment) -> Result<Vec<Invitation>> {
    let paths = deployment.manifest.trees.keys().map(|tree| get_invitation_path(root, tree));
    paths.filter(|path| path.exists()).map(|path| Ok(files::read_toml(&path)?)).collect()
}

const NEW_STORE_RISK: &str = "A new coordinator has an empty store, which would sign its IDs again";

/// Fails if an installed tree had a coordinator of another name.
pub(super) fn check_coordinator_name(root: &Path, deployment: &Deployment) -> Result<()> {
    let actual = &deployment.manifest.coordinator.name;
    for Invitation { tree, parent: expected, .. } in read_invitations(root, deployment)? {
        ensure!(
            expected == *actual,
            "coordinator.name: expected `{expected}`, as in {tree}.invitation, got `{actual}`. {NEW_STORE_RISK}"
        );
    }
    Ok(())
}

/// Fails if the tree of `new` had another key or another store at an earlier installation.
pub(super) fn check_invitation(root: &Path, new: &Invitation, bundle: &Bundle) -> Result<()> {
    let path = get_invitation_path(root, &new.tree);
    if !path.exists() {
        return Ok(());
    }
    let old: Invitation = files::read_toml(&path)?;
    let (expected, actual) = (old.compute_tree_key()?.key(), new.compute_tree_key()?.key());
    ensure!(
        expected == actual,
        "{} has the key {expected}, but {BUNDLE_FILE} gives {actual}. Either an owner has created \
         new keys and must restore the earlier ones, or the members have changed: add the changed \
         groups and trees under new names",
        path.display()
    );
    let (expected, actual) = (old.audit_public_key, new.audit_public_key);
    ensure!(
        expected == actual || bundle.keys.values().any(|keys| keys.is_audit_key_replaced),
        "{} has the audit key {expected}, but {BUNDLE_FILE} gives {actual}. {NEW_STORE_RISK}. Its owner \
         deletes the new directories and their entries in its request, and starts from a current \
         coordinator's directory",
        path.display()
    );
    Ok(())
}
