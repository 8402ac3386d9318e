//! The trees that a node's owner has agreed to take part in.

use std::collections::BTreeSet;
use std::sync::Arc;

use nestsig_musig::KeyPath;
use nestsig_signer_core::hash::hash_parts;
use nestsig_wire::KeyBytes;
use nestsig_wire::report::AuditPublicKey;
use rustc_hash::{FxHashMap, FxHashSet};

/// A node's membership in one tree.
#[derive(Clone, Debug)]
pub struct Enrollment {
    /// The name by which policies refer to the tree.
    pub tree_name: String,
    /// The node's ancestors.
    pub key_path: KeyPath,
    /// The parent that may send requests for the tree.
    pub parent_name: Arc<str>,
    /// The key to which the node seals its findings.
    pub audit_key: AuditPublicKey,
    /// Whether the node reserves nonces for, and signs with, a BIP-327 counterparty.
    pub allow_counterparty: bool,
}

/// Two enrollments have one tree key but disagree. Two key paths under one tree key would defeat
/// the path commitment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("enrollments `{first}` and `{second}` have the same tree key, but a different {field}")]
pub struct EnrollmentConflict {
    first: String,
    second: String,
    field: &'static str,
}

/// A node's enrollments, with one key path per tree key. Clones share their contents.
#[derive(Clone, Debug, Default)]
pub struct Enrollments(Arc<Index>);

#[derive(Debug, Default)]
struct Index {
    by_tree_key: FxHashMap<KeyBytes, Vec<Arc<Enrollment>>>,
    tree_keys_by_name: FxHashMap<String, KeyBytes>,
    parent_keys: FxHashSet<KeyBytes>,
}

impl Enrollments {
    /// Indexes `enrollments`. Those that differ only in names are one tree, known by its first name.
    pub fn new(enrollments: Vec<Enrollment>) -> Result<Self, EnrollmentConflict> {
        let mut index = Index::default();
        for enrollment in enrollments.into_iter().map(Arc::new) {
            let tree_key = enrollment.key_path.tree_key().to_bytes();
            index.parent_keys.insert(enrollment.key_path.parent_key().to_bytes());
            index.tree_keys_by_name.insert(enrollment.tree_name.clone(), tree_key);
            let aliases = index.by_tree_key.entry(tree_key).or_default();
            aliases.push(enrollment.clone());
            let first = &aliases[0];
            let comparisons = [
                ("key path", first.key_path == enrollment.key_path),
                ("audit_key", first.audit_key == enrollment.audit_key),
                ("allow_counterparty", first.allow_counterparty == enrollment.allow_counterparty),
            ];
            if let Some((field, _)) = comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
                let (first, second) = (first.tree_name.clone(), enrollment.tree_name.clone());
                return Err(EnrollmentConflict { first, second, field });
            }
        }
        Ok(Self(Arc::new(index)))
    }

    /// Returns the enrollment for `tree_key`.
    pub fn get(&self, tree_key: &KeyBytes) -> Option<&Arc<Enrollment>> {
        self.0.by_tree_key.get(tree_key)?.first()
    }

    /// Returns each enrollment once.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Enrollment>> {
        self.0.by_tree_key.values().filter_map(|aliases| aliases.first())
    }

    /// Returns a hash of everything that the enrollments permit, whatever their order.
    pub fn compute_digest(&self) -> [u8; 32] {
        let hash_enrollment = |alias: &Arc<Enrollment>| {
            let names = format!("{} {} {:?}", alias.tree_name, alias.parent_name, alias.audit_key);
            let tree_key = alias.key_path.tree_key().to_bytes();
            hash_parts(
                "nestsig/enrollment",
                &[&tree_key, &[alias.allow_counterparty.into()], names.as_bytes()],
            )
        };
        let digests =
            BTreeSet::from_iter(self.0.by_tree_key.values().flatten().map(hash_enrollment));
        hash_parts("nestsig/enrollments", &[Vec::from_iter(digests).as_flattened()])
    }

    /// Returns the key of each tree that allows a counterparty, once per enrollment, with its parent.
    pub(crate) fn iter_reserving_parents(&self) -> impl Iterator<Item = (&KeyBytes, &Arc<str>)> {
        self.0.by_tree_key.iter().flat_map(|(tree_key, aliases)| {
            let allowing = aliases.iter().filter(|alias| alias.allow_counterparty);
            allowing.map(move |alias| (tree_key, &alias.parent_name))
        })
    }

    /// Returns the permissions that both `self` and `other` grant.
    pub(crate) fn intersect(&self, other: &Self) -> Self {
        let shared = self.0.by_tree_key.iter().flat_map(|(tree_key, aliases)| {
            let kept =
                aliases.iter().filter(|alias| other.allows_parent(tree_key, &alias.parent_name));
            kept.map(|alias| Enrollment {
                allow_counterparty: alias.allow_counterparty
                    && other.get_for_mode(tree_key, true).is_some(),
                ..Enrollment::clone(alias)
            })
        });
        Self::new(shared.collect()).expect("the enrollments of one tree key still agree")
    }

    /// Returns whether the node is a direct child of `parent_key` in some tree.
    pub(crate) fn has_parent(&self, parent_key: &KeyBytes) -> bool {
        self.0.parent_keys.contains(parent_key)
    }

    /// Returns the enrollment for `tree_key` unless it forbids the requested counterparty.
    pub(crate) fn get_for_mode(
        &self,
        tree_key: &KeyBytes,
        has_counterparty: bool,
    ) -> Option<&Arc<Enrollment>> {
        self.get(tree_key).filter(|enrollment| enrollment.allow_counterparty || !has_counterparty)
    }

    /// Returns whether `parent_name` may send requests for `tree_key`. Otherwise a group whose
    /// children also form another tree could sign for that tree, and nothing would be recorded.
    pub(crate) fn allows_parent(&self, tree_key: &KeyBytes, parent_name: &str) -> bool {
        let mut aliases = self.0.by_tree_key.get(tree_key).into_iter().flatten();
        aliases.any(|alias| *alias.parent_name == *parent_name)
    }

    /// Returns the enrollment that has `tree_name`.
    pub fn get_by_name(&self, tree_name: &str) -> Option<&Arc<Enrollment>> {
        let aliases = self.0.by_tree_key.get(&self.find_tree_key(tree_name)?)?;
        aliases.iter().find(|alias| alias.tree_name == tree_name)
    }

    pub(crate) fn find_tree_key(&self, tree_name: &str) -> Option<KeyBytes> {
        self.0.tree_keys_by_name.get(tree_name).copied()
    }
}
