//! What a signer or group takes from its enrollment file after a failed reload.
//!
//! As for [`ValidSettings`], a tree stays enrolled only if an entry names it, by its key path or else by
//! its name, and each valid field of that entry restricts it.

use std::collections::HashSet;
use std::path::Path;

use nestsig_config::{
    EnrollmentFields, HexBytes, Name, ValidSettings, read_enrollment_fields, read_enrollments,
};
use nestsig_musig::PublicKey;
use nestsig_node::enrollment::{Enrollment, Enrollments};
use parking_lot::Mutex;

use crate::key_paths::KeyCache;
use crate::settings::parse_key;

/// A node's enrollments as of its last valid configuration.
pub struct EnrollmentFile {
    own_key: PublicKey,
    last_valid: Mutex<Enrollments>,
}

impl EnrollmentFile {
    /// Describes the node with `own_key` that starts with `enrollments`.
    pub fn new(own_key: PublicKey, enrollments: Enrollments) -> Self {
        Self { own_key, last_valid: enrollments.into() }
    }

    /// Records the `enrollments` of a valid reload.
    pub fn set_enrollments(&self, enrollments: Enrollments) {
        *self.last_valid.lock() = enrollments;
    }

    /// Returns the enrollments that the file still grants. Unless `settings` name a file that is readable
    /// and not another node's, it reads the one at `running_path`.
    pub fn read_restrictions(
        &self,
        settings: &mut ValidSettings,
        running_path: &Path,
        parents: &[Name],
    ) -> Option<Enrollments> {
        let mut paths = settings.get_path("enrollments").into_iter().chain([running_path.into()]);
        let file = paths.find_map(|path| {
            let entries = read_enrollment_fields(&path).ok()?;
            (!self.is_another_nodes(&entries)).then_some((path, entries))
        });
        let (path, entries) = settings.require_value("enrollments", file)?;
        settings.require_value("enrollments", read_enrollments(&path).ok());

        let (running, mut cache) = (self.last_valid.lock().clone(), KeyCache::default());
        let mut kept = Vec::from_iter(
            entries
                .iter()
                .filter_map(|entry| self.apply_entry(entry, &running, parents, &mut cache)),
        );
        let get_tree_key = |enrollment: &Enrollment| enrollment.key_path.tree_key().to_bytes();
        let restricted_keys: HashSet<_> =
            kept.iter().filter(|alias| !alias.allow_counterparty).map(get_tree_key).collect();
        for alias in &mut kept {
            alias.allow_counterparty = !restricted_keys.contains(&get_tree_key(alias));
        }
        Some(Enrollments::new(kept).expect("the enrollments of one tree key agree"))
    }

    /// Returns the `running` enrollment that `entry` names, with the valid fields of `entry`.
    fn apply_entry<'a>(
        &self,
        entry: &'a EnrollmentFields,
        running: &Enrollments,
        parents: &[Name],
        cache: &mut KeyCache<'a>,
    ) -> Option<Enrollment> {
        let named = entry.tree.as_ref().and_then(|name| running.get_by_name(name.as_str()));
        let key_path = (entry.key_path.as_ref())
            .and_then(|levels| cache.build_key_path(levels, self.own_key).ok());
        let current = match key_path {
            Some(key_path) if named.is_none_or(|named| named.key_path != key_path) => {
                running.get(&key_path.tree_key().to_bytes())?
            }
            _ => named?,
        };
        let mut enrollment = Enrollment::clone(current);
        if let Some(name) = &entry.tree {
            enrollment.tree_name = name.to_string();
        }
        if let (Some(name), _) | (None, [name]) = (&entry.parent, parents) {
            enrollment.parent_name = name.as_str().into();
        }
        enrollment.allow_counterparty &= entry.allow_counterparty != Some(false);
        Some(enrollment)
    }

    /// Returns whether there are entries, and each has a valid key path without this node's key.
    fn is_another_nodes(&self, entries: &[EnrollmentFields]) -> bool {
        let (own_key, mut cache) = (HexBytes(self.own_key.to_bytes()), KeyCache::default());
        !entries.is_empty()
            && entries.iter().all(|entry| {
                let levels = entry.key_path.as_deref().unwrap_or_default();
                let siblings = levels.last().filter(|keys| !keys.contains(&own_key));
                let other_key = siblings.and_then(|keys| parse_key(keys.first()?).ok());
                other_key.is_some_and(|key| cache.build_key_path(levels, key).is_ok())
            })
    }
}
