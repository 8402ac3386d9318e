//! Verifies stored enrollments and turns them into the form that a running node uses.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use nestsig_config::{Enrollment, HexBytes, Name, read_enrollments};
use nestsig_musig::{GroupKey, KeyPath, PublicKey};
use nestsig_node::enrollment::{self, Enrollments};
use nestsig_wire::report::AuditPublicKey;

use crate::settings::parse_key;

/// Reads and verifies the enrollment file at `path`.
pub fn load_enrollments(path: &Path, own_key: PublicKey, parents: &[Name]) -> Result<Enrollments> {
    verify_enrollments(&read_enrollments(path)?, own_key, parents)
        .with_context(|| path.display().to_string())
}

/// Verifies that each path leads from `own_key` to a tree key, and that no two conflict. An
/// enrollment without a parent belongs to the only one of `parents`.
pub fn verify_enrollments(
    enrollments: &[Enrollment],
    own_key: PublicKey,
    parents: &[Name],
) -> Result<Enrollments> {
    let (mut cache, mut verified) = (KeyCache::default(), Vec::new());
    for enrollment @ Enrollment { tree, .. } in enrollments {
        let parent_name = match (&enrollment.parent, parents) {
            (Some(name), _) | (None, [name]) => name,
            (None, []) => continue,
            (None, _) => bail!(
                "tree `{tree}`: expected a `parent`, since the node has {} parents; set it with \
                 `nestsig config set-parent`",
                parents.len()
            ),
        };
        let result = cache.verify_enrollment(enrollment, own_key, parent_name);
        verified.push(
            result.with_context(|| format!("invalid path of key {own_key} in tree `{tree}`"))?,
        );
    }
    Ok(Enrollments::new(verified)?)
}

/// Trees over one fleet repeat the same keys and lower levels, so each is computed once.
#[derive(Default)]
pub(crate) struct KeyCache<'a> {
    keys: HashMap<&'a HexBytes<33>, PublicKey>,
    groups: HashMap<&'a [HexBytes<33>], GroupKey>,
}

impl<'a> KeyCache<'a> {
    fn verify_enrollment(
        &mut self,
        stored: &'a Enrollment,
        own_key: PublicKey,
        parent_name: &Name,
    ) -> Result<enrollment::Enrollment> {
        Ok(enrollment::Enrollment {
            tree_name: stored.tree.to_string(),
            key_path: self.build_key_path(&stored.key_path, own_key)?,
            parent_name: parent_name.as_str().into(),
            audit_key: AuditPublicKey::from_bytes(&stored.audit_public_key.0)?,
            allow_counterparty: stored.allow_counterparty,
        })
    }

    pub(crate) fn build_key_path(
        &mut self,
        levels: &'a [Vec<HexBytes<33>>],
        own_key: PublicKey,
    ) -> Result<KeyPath> {
        let groups = levels.iter().map(|level| self.aggregate_level(level));
        let groups = groups.collect::<Result<Vec<_>>>()?;
        Ok(KeyPath::from_groups(&Vec::from_iter(&groups), own_key)?)
    }

    fn aggregate_level(&mut self, level: &'a [HexBytes<33>]) -> Result<GroupKey> {
        if let Some(group) = self.groups.get(level) {
            return Ok(group.clone());
        }
        for key in level {
            if !self.keys.contains_key(key) {
                self.keys.insert(key, parse_key(key)?);
            }
        }
        let group = GroupKey::new(level.iter().map(|key| self.keys[key]))?;
        Ok(self.groups.entry(level).or_insert(group).clone())
    }
}
