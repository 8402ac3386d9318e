//! An owner's review and acceptance of an invitation.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{
    ConfigFields, Enrollment, GroupConfig, HexBytes, Name, SignerConfig, encode_enrollments, files,
    read_enrollments,
};

use crate::descriptor::{compute_group_key, parse_key};
use crate::directory::read_public_key;
use crate::edit::edit_toml;
use crate::file_kind::FileKind;
use crate::{Descriptor, Invitation, NodeDirectory, file_names, verify_enrollments};

/// The owner's choices for an enrollment. An absent one keeps that of an existing enrollment.
pub struct EnrollmentOptions {
    /// Whether a signer takes part in sessions with a BIP-327 counterparty.
    pub allow_counterparty: Option<bool>,
    /// The recipient of failure reports, instead of the one in the invitation.
    pub audit_key: Option<HexBytes<32>>,
}

/// A verified invitation that the node's owner may accept. It holds the directory's lock.
pub struct Review {
    /// The enrollment that accepting it writes.
    pub enrollment: Enrollment,
    /// The invited node's key.
    pub own_key: HexBytes<33>,
    /// The tree key that results from the node's own key and the invitation's path.
    pub tree_key: HexBytes<33>,
    /// What accepting it changes in an existing enrollment, beyond the owner's options.
    pub warnings: Vec<String>,
    /// For a group, the invitation to pass to its children.
    child_invitation: Option<Invitation>,
    directory: NodeDirectory,
    /// `None` for a device, which has no configuration.
    parents: Option<Vec<Name>>,
    enrollments: Vec<Enrollment>,
    enrollments_path: PathBuf,
    _lock: files::FileLock,
}

/// Sets `parent` where none is named, for `trees` or else for all trees. Returns the number changed.
fn assign_parent(enrollments: &mut [Enrollment], parent: &Name, trees: &[Name]) -> usize {
    let mut changed_count = 0;
    for enrollment in enrollments {
        if enrollment.parent.is_none() && (trees.is_empty() || trees.contains(&enrollment.tree)) {
            enrollment.parent = Some(parent.clone());
            changed_count += 1;
        }
    }
    changed_count
}

impl NodeDirectory {
    /// Names `parent` in the enrollments that have none: those of `trees`, or all if it is empty.
    /// Returns the number of changed enrollments.
    pub fn set_missing_parent(&self, parent: &Name, trees: &[Name]) -> Result<usize> {
        let _lock = self.lock_directory()?;
        let config_path = self.join(file_names::CONFIG);
        let fields = ConfigFields::read(&config_path)?;
        let (parents, path): (Vec<Name>, _) =
            fields.get("parents").zip(fields.get_path("enrollments")).with_context(|| {
                format!("{}: expected `parents` and `enrollments`", config_path.display())
            })?;
        ensure!(parents.contains(parent), "--parent: expected one of `parents`, got `{parent}`");
        let mut enrollments = read_enrollments(&path)?;
        for tree in trees {
            ensure!(
                enrollments.iter().any(|entry| entry.tree == *tree),
                "--tree: `{tree}` is not enrolled"
            );
        }
        let changed_count = assign_parent(&mut enrollments, parent, trees);
        files::replace_public_file(&path, encode_enrollments(&enrollments)?)?;
        Ok(changed_count)
    }

    /// Verifies that the path in `invitation` leads from this signer, device or group to the tree key.
    /// An enrolled tree cannot change its key.
    pub fn review_invitation(
        &self,
        invitation: &Invitation,
        options: &EnrollmentOptions,
    ) -> Result<Review> {
        let _lock = self.lock_directory()?;
        let (path, descriptor_path) =
            (self.join(file_names::CONFIG), self.join(file_names::DESCRIPTOR));
        let is_device = descriptor_path.exists()
            && self.list_settings_files()?.is_empty()
            && !self.join(file_names::SIGNER_KEY).exists();
        let (own_key, parents, enrollments_path, mut child_invitation) = match (!is_device)
            .then(|| FileKind::detect(&path))
            .transpose()?
        {
            None => {
                let key = files::read_toml::<Descriptor>(&descriptor_path)?.key;
                (key, None, self.join(file_names::ENROLLMENTS), None)
            }
            Some(FileKind::Signer) => {
                let config = SignerConfig::load(&path)?;
                // A peer with the signer's own name is its owner.
                ensure!(
                    invitation.parent != config.node.name,
                    "parent of the invitation: expected another name than node.name, got `{}`",
                    invitation.parent
                );
                (read_public_key(&config.key)?, Some(config.parents), config.enrollments, None)
            }
            Some(FileKind::Group) => {
                let config = GroupConfig::load(&path)?;
                ensure!(
                    options.allow_counterparty != Some(false),
                    "--allow-counterparty=false: expected a signer, got a group; give it to the group's signers"
                );
                let keys = config.children.iter().map(|child| child.key);
                let extended = Some(invitation.extend_path(&config.node.name, keys.clone()));
                (compute_group_key(keys)?, Some(config.parents), config.enrollments, extended)
            }
            _ => bail!("{}: expected the configuration of a signer or a group", path.display()),
        };
        // Counterparties put only secret keys at risk, so a group leaves the decision to its signers.
        let mut enrollment = invitation.to_enrollment(&own_key, child_invitation.is_some())?;
        verify_enrollments(std::slice::from_ref(&enrollment), parse_key(&own_key)?, &[])?;
        let mut enrollments = read_enrollments(&enrollments_path)?;
        let existing = enrollments.iter().find(|entry| entry.tree == enrollment.tree);
        let mut warnings = apply_options(&mut enrollment, existing, options)?;
        if existing.is_some() {
            warnings.extend(update_aliases(&mut enrollments, &enrollment));
        }
        if let Some(child_invitation) = &mut child_invitation {
            child_invitation.audit_public_key = enrollment.audit_public_key;
        }
        Ok(Review {
            enrollment,
            own_key,
            tree_key: HexBytes(invitation.compute_tree_key()?.key().to_bytes()),
            warnings,
            child_invitation,
            directory: self.clone(),
            parents,
            enrollments,
            enrollments_path,
            _lock,
        })
    }
}

/// Applies `options` and the owner's earlier choices to the `proposed` enrollment. Returns a warning
/// for each other setting of `existing` that it changes.
fn apply_options(
    proposed: &mut Enrollment,
    existing: Option<&Enrollment>,
    options: &EnrollmentOptions,
) -> Result<Vec<String>> {
    let own_audit_key =
        existing.filter(|old| old.has_own_audit_key).map(|old| old.audit_public_key);
    if let Some(audit_key) = options.audit_key.or(own_audit_key) {
        proposed.has_own_audit_key =
            audit_key != proposed.audit_public_key || options.audit_key.is_none();
        proposed.audit_public_key = audit_key;
    }
    let was_allowed = existing.is_some_and(|old| old.allow_counterparty);
    proposed.allow_counterparty |= options.allow_counterparty.unwrap_or(was_allowed);
    let Some(Enrollment { tree, parent, key_path, audit_public_key, .. }) = existing else {
        return Ok(Vec::new());
    };
    ensure!(*key_path == proposed.key_path, "tree `{tree}` is already enrolled with another key");
    let mut warnings = Vec::new();
    if *audit_public_key != proposed.audit_public_key && options.audit_key.is_none() {
        warnings.push(format!(
            "the invitation replaces the audit key; to keep it, add --audit-key {audit_public_key}"
        ));
    }
    if let Some(parent) = parent.as_ref().filter(|_| *parent != proposed.parent) {
        warnings.push(format!("the invitation replaces the parent `{parent}`"));
    }
    Ok(warnings)
}

/// Trees with one key share their settings. Returns a warning for each alias of `changed` that gets
/// new ones.
fn update_aliases(enrollments: &mut [Enrollment], changed: &Enrollment) -> Vec<String> {
    let mut warnings = Vec::new();
    for alias in enrollments {
        if alias.tree == changed.tree || alias.key_path != changed.key_path {
            continue;
        }
        let (tree, parent) = (alias.tree.clone(), alias.parent.clone());
        let updated = Enrollment { tree, parent, ..changed.clone() };
        if *alias != updated {
            warnings.push(format!(
                "tree `{}` has the same key, and gets the same settings",
                alias.tree
            ));
            *alias = updated;
        }
    }
    warnings
}

impl Review {
    /// Enrolls the path and authorizes the inviting parent, if the tree key is `expected_tree_key`.
    ///
    /// A group, and only a group, writes the invitation for its children to `output_path`.
    pub fn accept_invitation(
        self,
        expected_tree_key: &HexBytes<33>,
        output_path: Option<&Path>,
    ) -> Result<()> {
        ensure!(
            self.child_invitation.is_some() == output_path.is_some(),
            "--output is required for a group and not accepted for a signer"
        );
        let Self { enrollment, mut enrollments, .. } = self;
        let Enrollment { tree, parent, .. } = enrollment.clone();
        ensure!(
            *expected_tree_key == self.tree_key,
            "key of tree `{tree}`: expected {expected_tree_key}, got {}",
            self.tree_key
        );
        match enrollments.iter_mut().find(|entry| entry.tree == tree) {
            Some(existing) => *existing = enrollment,
            None => enrollments.push(enrollment),
        }
        let parents = self.parents.as_deref().unwrap_or_default();
        // The inviting parent must not make an implied parent ambiguous.
        if let [only_parent] = parents {
            assign_parent(&mut enrollments, only_parent, &[]);
        }
        verify_enrollments(&enrollments, parse_key(&self.own_key)?, parents)?;
        if let Some((invitation, path)) = self.child_invitation.as_ref().zip(output_path) {
            invitation.write_file(path)?;
        }
        let mut outputs =
            vec![(self.enrollments_path, String::from_utf8(encode_enrollments(&enrollments)?)?)];
        if let Some((parent, parents)) = parent.zip(self.parents)
            && !parents.contains(&parent)
        {
            let config_path = self.directory.join(file_names::CONFIG);
            let text = edit_toml(&config_path, |document| {
                let parents = document["parents"].as_array_mut();
                parents.context("parents: expected an array")?.push(parent.as_str());
                Ok(())
            })?;
            outputs.push((config_path, text));
        }
        Ok(files::replace_public_files(&outputs)?)
    }
}
