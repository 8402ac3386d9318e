//! The coordinator's trees, and callers' access to them.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use nestsig_musig::GroupKey;
use nestsig_node::ConfigError;
use nestsig_node::control::TreeId;
use nestsig_node::fanout::{ChildId, Fanout, aggregate_child_keys};
use nestsig_records::call::{CallError, Caller, ErrorCode};
use nestsig_records::records::ReservationRecord;
use nestsig_wire::KeyBytes;

use crate::config::CoordinatorConfig;

#[derive(Debug)]
pub(crate) struct Tree {
    pub(crate) name: Arc<str>,
    pub(crate) key: GroupKey,
    pub(crate) key_bytes: KeyBytes,
    /// In key order.
    pub(crate) child_ids: Arc<[ChildId]>,
    pub(crate) child_names: Vec<String>,
    pub(crate) id: TreeId,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Trees {
    by_name: BTreeMap<Arc<str>, Arc<Tree>>,
    /// The other definitions that each name has had, the latest last.
    former_by_name: BTreeMap<Arc<str>, Vec<Arc<Tree>>>,
    /// Trees with the same children have the same key.
    names_by_key: BTreeMap<KeyBytes, Vec<Arc<str>>>,
    /// The children that belong to at least one tree.
    child_ids: Vec<ChildId>,
}

impl Trees {
    /// Builds the trees of `config`, and configures `fanout` only if all are valid.
    pub(crate) fn rebuild<T>(
        &self,
        config: &CoordinatorConfig,
        fanout: &mut Fanout<T>,
    ) -> Result<Self, ConfigError> {
        let children =
            index_by_name(config.children.iter().map(|child| (child.name.as_str(), child)))?;
        let mut parent_keys: BTreeMap<&str, Vec<KeyBytes>> = BTreeMap::new();
        let mut top_nodes = Vec::new();
        for (name, tree) in
            index_by_name(config.trees.iter().map(|tree| (tree.name.as_str(), tree)))?
        {
            let find_child = |child: &String| {
                let found = children.get(child.as_str()).copied();
                found.ok_or_else(|| ConfigError::UnknownChild {
                    tree: name.into(),
                    child: child.clone(),
                })
            };
            let mut members =
                tree.children.iter().map(find_child).collect::<Result<Vec<_>, _>>()?;
            if members.len() < 2 {
                return Err(ConfigError::TooFewChildren {
                    tree: name.into(),
                    actual: members.len(),
                });
            }
            // A reload runs between batches, so it must not aggregate 10,000 unchanged trees again.
            members.sort_by_key(|child| child.key);
            let key = match self.by_name.get(name) {
                Some(known)
                    if known.key.child_keys().iter().eq(members.iter().map(|child| &child.key)) =>
                {
                    known.key.clone()
                }
                _ => aggregate_child_keys(name, members.iter().copied())?,
            };
            for child in &members {
                parent_keys.entry(&child.name).or_default().push(key.key().to_bytes());
            }
            top_nodes.push((name, key, members));
        }

        let names: Vec<_> = parent_keys.keys().copied().collect();
        let child_ids = fanout
            .configure_children(parent_keys.into_iter().map(|(name, keys)| (children[name], keys)));
        let ids_by_name: BTreeMap<_, _> =
            names.into_iter().zip(child_ids.iter().copied()).collect();
        let trees = top_nodes.into_iter().map(|(name, key, members)| {
            let child_ids: Arc<[_]> =
                members.iter().map(|child| ids_by_name[child.name.as_str()]).collect();
            Tree {
                name: name.into(),
                key_bytes: key.key().to_bytes(),
                key,
                child_names: members.iter().map(|child| child.name.clone()).collect(),
                id: BuildHasherDefault::<DefaultHasher>::new().hash_one(&child_ids),
                child_ids,
            }
        });
        Ok(self.index_successor(trees.map(Arc::new), child_ids))
    }

    /// Returns the trees whose names satisfy `is_kept`, with all of the current children.
    pub(crate) fn filter_trees(&self, is_kept: impl Fn(&str) -> bool) -> Self {
        let trees = self.by_name.values().filter(|tree| is_kept(&tree.name));
        self.index_successor(trees.cloned(), self.child_ids.clone())
    }

    /// Indexes the `trees` that replace those of `self`.
    fn index_successor(
        &self,
        trees: impl Iterator<Item = Arc<Tree>>,
        child_ids: Vec<ChildId>,
    ) -> Self {
        let mut index = Self { child_ids, ..Self::default() };
        for tree in trees {
            index.names_by_key.entry(tree.key_bytes).or_default().push(tree.name.clone());
            index.by_name.insert(tree.name.clone(), tree);
        }
        for tree in self.former_by_name.values().flatten().chain(self.by_name.values()) {
            index.add_former_tree(tree.clone());
        }
        index
    }

    /// Adds a definition of `name` from an earlier process.
    pub(crate) fn add_former_key(&mut self, name: Arc<str>, key: GroupKey) {
        let key_bytes = key.key().to_bytes();
        let (child_ids, id) = Default::default();
        let child_names = Vec::new();
        self.add_former_tree(Arc::new(Tree { name, key, key_bytes, child_ids, child_names, id }));
    }

    fn add_former_tree(&mut self, tree: Arc<Tree>) {
        let has_other_key = |known: &Arc<Tree>| known.key_bytes != tree.key_bytes;
        if self.by_name.get(&tree.name).is_none_or(has_other_key) {
            let former_trees = self.former_by_name.entry(tree.name.clone()).or_default();
            former_trees.retain(has_other_key);
            former_trees.push(tree);
        }
    }

    pub(crate) fn get_child_ids(&self) -> &[ChildId] {
        &self.child_ids
    }

    /// Returns the children of each tree.
    pub(crate) fn list_children(&self) -> impl Iterator<Item = &[ChildId]> {
        self.by_name.values().map(|tree| &*tree.child_ids)
    }

    /// Returns the tree `name` if `caller` may use it.
    pub(crate) fn find_tree(&self, caller: &Caller, name: &str) -> Result<Arc<Tree>, CallError> {
        check_tree_access(caller, name)?;
        let tree = self.by_name.get(name).ok_or_else(|| {
            CallError::new(ErrorCode::InvalidRequest, format!("unknown tree {}", quote_input(name)))
        })?;
        if caller.trees.is_some() {
            let names = &self.names_by_key[&tree.key_bytes];
            names.iter().try_for_each(|alias| check_tree_access(caller, alias))?;
        }
        Ok(tree.clone())
    }

    pub(crate) fn contains_tree(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    /// Returns the key of the tree that has `name`, or had it last.
    pub(crate) fn find_tree_key(&self, name: &str) -> Option<KeyBytes> {
        Some(self.by_name.get(name).or_else(|| self.list_former_trees(name).last())?.key_bytes)
    }

    /// Returns the trees that had `name` and no longer have it. Only their keys are valid.
    pub(crate) fn list_former_trees(&self, name: &str) -> &[Arc<Tree>] {
        self.former_by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// Returns the tree with the key of `record`, if one is configured. The recorded name may since have
    /// been removed or given to other children. Fails unless `caller` may use the tree.
    pub(crate) fn find_tree_by_key(
        &self,
        caller: &Caller,
        record: &ReservationRecord,
    ) -> Result<Option<Arc<Tree>>, CallError> {
        let names = self.names_by_key.get(&record.tree_key).into_iter().flatten();
        match names.min_by_key(|name| **name != record.tree) {
            Some(name) => self.find_tree(caller, name).map(Some),
            None => check_tree_access(caller, &record.tree).map(|()| None),
        }
    }

    /// Returns whether the tree of `record` is still configured, and has other children than `tree` under the same key.
    pub(crate) fn has_other_route(&self, record: &ReservationRecord, tree: &Tree) -> bool {
        self.by_name.get(&record.tree).is_some_and(|recorded| {
            recorded.key_bytes == tree.key_bytes && recorded.child_names != tree.child_names
        })
    }

    pub(crate) fn get_tree_by_key(&self, key: &KeyBytes) -> Option<&Arc<Tree>> {
        self.by_name.get(self.names_by_key.get(key)?.first()?)
    }

    /// Returns the trees that `caller` may use.
    pub(crate) fn list_trees(&self, caller: &Caller) -> impl Iterator<Item = &Arc<Tree>> {
        self.by_name.values().filter(|tree| check_tree_access(caller, &tree.name).is_ok())
    }
}

/// Depends on `caller` alone, so the removal of a tree gives nobody access to its records.
pub(crate) fn check_tree_access(caller: &Caller, tree_name: &str) -> Result<(), CallError> {
    if caller.trees.as_ref().is_none_or(|trees| trees.contains(tree_name)) {
        return Ok(());
    }
    let message = format!("client {:?} may not use tree {}", caller.name, quote_input(tree_name));
    Err(CallError::new(ErrorCode::Unauthorized, message))
}

/// Quotes a client's text for an error message, shortened to just above the longest valid name.
fn quote_input(text: &str) -> String {
    format!("{:?}", &text[..text.floor_char_boundary(80)])
}

fn index_by_name<'a, V>(
    items: impl Iterator<Item = (&'a str, V)>,
) -> Result<BTreeMap<&'a str, V>, ConfigError> {
    let mut index = BTreeMap::new();
    for (name, value) in items {
        if index.insert(name, value).is_some() {
            return Err(ConfigError::DuplicateName { node: name.into() });
        }
    }
    Ok(index)
}
