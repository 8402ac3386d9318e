//! An owner's review and acceptance of an invitation.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{
    ConfigFields, Enrollment, GroupConfig, HexBytes, Name, SignerConfig, encode_enrollments, files,
    read_enrollments,
};

use crate::descriptor::{compute_group_key, parse_key};
use crate::directory::read_public_key;
use crate::file_kind::FileKind;
use crate::{Invitation, NodeDirectory, file_names, verify_enrollments};

/// A verified invitation that the node's owner may accept. It holds the directory's lock.
pub struct Review {
    /// The invitation.
    pub invitation: Invitation,
    /// The invited node's key.
    pub own_key: HexBytes<33>,
    /// The tree key that results from the node's own key and the invitation's path.
    pub tree_key: HexBytes<33>,
    /// For a group, the invitation to pass to its children.
    child_invitation: Option<Invitation>,
    directory: NodeDirectory,
    parents: Vec<Name>,
    enrollments_path: PathBuf,
    _lock: std::fs::File,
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

    /// Verifies that the path in `invitation` leads from this signer or group to the tree key.
    pub fn review_invitation(&self, invitation: Invitation) -> Result<Review> {
        let _lock = self.lock_directory()?;
        let path = self.join(file_names::CONFIG);
        let (own_key, parents, enrollments_path, child_invitation) = match FileKind::detect(&path)?
        {
            FileKind::Signer => {
                let config = SignerConfig::load(&path)?;
                (read_public_key(&config.key)?, config.parents, config.enrollments, None)
            }
            FileKind::Group => {
                let config = GroupConfig::load(&path)?;
                let keys = config.children.iter().map(|child| child.key);
                let extended = invitation.extend_path(&config.node.name, keys.clone());
                (compute_group_key(keys)?, config.parents, config.enrollments, Some(extended))
            }
            _ => bail!("{}: expected the configuration of a signer or a group", path.display()),
        };
        verify_enrollments(
            &[invitation.to_enrollment(&own_key, false)?],
            parse_key(&own_key)?,
            &parents,
        )?;
        let tree_key = HexBytes(invitation.compute_tree_key()?.key().to_bytes());
        let directory = self.clone();
        Ok(Review {
            invitation,
            own_key,
            tree_key,
            child_invitation,
            directory,
            parents,
            enrollments_path,
            _lock,
        })
    }
}

impl Review {
    /// Enrolls the path and authorizes the inviting parent, if the tree key is `expected_tree_key`.
    /// A repeat replaces the enrollment's options. An enrolled tree cannot change its key.
    ///
    /// A group, and only a group, writes the invitation for its children to `output_path`.
    pub fn accept_invitation(
        &self,
        expected_tree_key: &HexBytes<33>,
        allow_counterparty: bool,
        output_path: Option<&Path>,
    ) -> Result<()> {
        ensure!(
            self.child_invitation.is_some() == output_path.is_some(),
            "--output is required for a group and not accepted for a signer"
        );
        let Invitation { tree, parent, .. } = &self.invitation;
        ensure!(
            *expected_tree_key == self.tree_key,
            "key of tree `{tree}`: expected {expected_tree_key}, got {}",
            self.tree_key
        );
        // The mode puts only secret keys at risk, so a group leaves the decision to its signers.
        let allow_counterparty = allow_counterparty || self.child_invitation.is_some();
        let enrollment = self.invitation.to_enrollment(&self.own_key, allow_counterparty)?;
        let mut enrollments = read_enrollments(&self.enrollments_path)?;
        if let Some(existing) = enrollments.iter_mut().find(|entry| entry.tree == *tree) {
            ensure!(
                existing.key_path == enrollment.key_path,
                "tree `{tree}` is already enrolled with another key"
            );
            *existing = enrollment;
        } else {
            enrollments.push(enrollment);
        }
        // The inviting parent must not make an implied parent ambiguous.
        if let [only_parent] = &self.parents[..] {
            assign_parent(&mut enrollments, only_parent, &[]);
        }
        verify_enrollments(&enrollments, parse_key(&self.own_key)?, &self.parents)?;
        if let Some((invitation, path)) = self.child_invitation.as_ref().zip(output_path) {
            invitation.write_file(path)?;
        }
        files::replace_public_file(&self.enrollments_path, encode_enrollments(&enrollments)?)?;
        if self.parents.contains(parent) {
            return Ok(());
        }
        self.directory.edit_config(|document| {
            document["parents"]
                .as_array_mut()
                .context("parents: expected an array")?
                .push(parent.as_str());
            Ok(())
        })
    }
}
