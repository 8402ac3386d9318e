//! Verifies stored enrollments and turns them into the form that a running node uses.

use std::collections::HashMap;

use anyhow::{Context, Result};
use nestsig_config::{Enrollment, HexBytes};
use nestsig_musig::{GroupKey, KeyPath, PublicKey};
use nestsig_node::enrollment::{self, Enrollments};
use nestsig_node::report::AuditPublicKey;

use crate::settings::parse_key;

/// Verifies that each path leads from `own_key` to a tree key, and that no two conflict.
pub fn verify_enrollments(enrollments: &[Enrollment], own_key: PublicKey) -> Result<Enrollments> {
    let mut cache = KeyCache::default();
    let verified = enrollments.iter().map(|enrollment| {
        cache
            .verify_enrollment(enrollment, own_key)
            .with_context(|| format!("invalid path of key {own_key} in tree `{}`", enrollment.tree))
    });
    Ok(Enrollments::new(verified.collect::<Result<_>>()?)?)
}

/// Trees over one fleet repeat the same keys and lower levels, so each is computed once.
#[derive(Default)]
struct KeyCache<'a> {
    keys: HashMap<&'a HexBytes<33>, PublicKey>,
    groups: HashMap<&'a [HexBytes<33>], GroupKey>,
}

impl<'a> KeyCache<'a> {
    fn verify_enrollment(
        &mut self,
        stored: &'a Enrollment,
        own_key: PublicKey,
    ) -> Result<enrollment::Enrollment> {
        let groups = stored.key_path.iter().map(|level| self.aggregate_level(level));
        let groups = groups.collect::<Result<Vec<_>>>()?;
        Ok(enrollment::Enrollment {
            tree_name: stored.tree.to_string(),
            key_path: KeyPath::from_groups(&Vec::from_iter(&groups), own_key)?,
            parent_name: stored.parent.as_ref().map(|name| name.as_str().into()),
            audit_key: AuditPublicKey::from_bytes(&stored.audit_public_key.0)?,
            allow_counterparty: stored.allow_counterparty,
        })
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
