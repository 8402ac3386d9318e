//! The topology file: all signers, groups and trees of a test cluster.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::str::FromStr;

use serde::Deserialize;

use crate::error::{Error, FileContext, Result, ensure, invalid};
use crate::{FormatVersion, Name, files};

/// The largest number of aggregating nodes above a signer.
const MAX_DEPTH: usize = 8;
const MAX_SIGNERS_PER_TREE: usize = 256;

type ChildrenByName = BTreeMap<Name, Vec<Name>>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    #[serde(default, rename = "version")]
    _version: FormatVersion,
    signers: Vec<Name>,
    #[serde(default)]
    groups: ChildrenByName,
    trees: ChildrenByName,
}

/// A valid topology, in an order that does not depend on the order in its file.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Topology {
    /// The signers.
    pub signers: BTreeSet<Name>,
    /// Each group with its children. A group comes after all groups below it.
    pub groups: Vec<(Name, Vec<Name>)>,
    /// Each tree's children.
    pub trees: ChildrenByName,
}

impl Topology {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        files::read_text(path)?.parse().in_file(path)
    }

    /// Returns whether `name` is a signer or a group.
    pub fn contains_node(&self, name: &str) -> bool {
        self.signers.contains(name) || self.groups.iter().any(|(group, _)| group.as_str() == name)
    }
}

impl FromStr for Topology {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut file: TopologyFile = files::parse_toml(text)?;
        file.groups.values_mut().chain(file.trees.values_mut()).for_each(|names| names.sort());
        let signers = validate_names(&file)?;
        let groups = sort_groups(&file.groups)?;

        let mut subtrees: HashMap<_, _> = signers
            .iter()
            .map(|name| (name, Subtree { depth: 0, signers: BTreeSet::from([name]) }))
            .collect();
        for (name, children) in &groups {
            let subtree = Subtree::combine(children, &subtrees).map_err(|error| {
                match find_tree_above(name, &groups, &file.trees) {
                    Some(tree) => invalid!("group `{name}` of tree `{tree}`: {error}"),
                    None => invalid!("group `{name}`: {error}"),
                }
            })?;
            subtrees.insert(name, subtree);
        }
        for (name, children) in &file.trees {
            Subtree::combine(children, &subtrees)
                .map_err(|error| invalid!("tree `{name}`: {error}"))?;
        }
        Ok(Self { signers, groups, trees: file.trees })
    }
}

/// Checks that names are unique and defined and that child counts are valid. Returns the signers.
fn validate_names(file: &TopologyFile) -> Result<BTreeSet<Name>> {
    let mut signers = BTreeSet::new();
    for name in &file.signers {
        ensure!(signers.insert(name.clone()), "signers: `{name}` appears twice");
        ensure!(!file.groups.contains_key(name), "`{name}` is both a signer and a group");
    }
    ensure!(!file.trees.is_empty(), "trees: expected at least 1, got 0");
    for (kind, parents, min_child_count) in [("group", &file.groups, 1), ("tree", &file.trees, 2)] {
        for (name, children) in parents {
            for child in children {
                ensure!(
                    signers.contains(child) || file.groups.contains_key(child),
                    "{kind} `{name}`: unknown child `{child}`, expected a signer or a group"
                );
            }
            ensure!(!children.is_empty(), "{kind} `{name}` is empty");
            ensure!(
                children.len() >= min_child_count,
                "{kind} `{name}`: expected at least {min_child_count} children, got {}",
                children.len()
            );
        }
    }
    Ok(signers)
}

/// Sorts `groups` children first. The search is iterative, so no input can overflow the stack.
fn sort_groups(groups: &ChildrenByName) -> Result<Vec<(Name, Vec<Name>)>> {
    let mut sorted = Vec::new();
    let mut is_finished = HashMap::new();
    let mut stack: Vec<_> = groups.keys().rev().map(|name| (name, false)).collect();
    while let Some((name, is_expanded)) = stack.pop() {
        let Some(children) = groups.get(name) else { continue };
        match is_finished.get(name) {
            None => {
                is_finished.insert(name, false);
                stack.push((name, true));
                stack.extend(children.iter().rev().map(|child| (child, false)));
            }
            Some(false) if is_expanded => {
                is_finished.insert(name, true);
                sorted.push((name.clone(), children.clone()));
            }
            Some(false) => {
                let ancestors = stack.iter().filter(|(_, is_expanded)| *is_expanded);
                let cycle = ancestors.map(|(group, _)| group.as_str());
                let cycle: Vec<_> = cycle.skip_while(|group| *group != name.as_str()).collect();
                return Err(invalid!("groups form a cycle: {} -> {name}", cycle.join(" -> ")));
            }
            Some(true) => {}
        }
    }
    Ok(sorted)
}

fn find_tree_above<'a>(
    group: &Name,
    sorted_groups: &[(Name, Vec<Name>)],
    trees: &'a ChildrenByName,
) -> Option<&'a Name> {
    let mut ancestors = BTreeSet::from([group]);
    for (name, children) in sorted_groups {
        if children.iter().any(|child| ancestors.contains(child)) {
            ancestors.insert(name);
        }
    }
    let has_ancestor = |children: &[Name]| children.iter().any(|child| ancestors.contains(child));
    trees.iter().find(|(_, children)| has_ancestor(children)).map(|(name, _)| name)
}

struct Subtree<'a> {
    depth: usize,
    signers: BTreeSet<&'a Name>,
}

impl<'a> Subtree<'a> {
    fn combine(children: &[Name], subtrees: &HashMap<&Name, Self>) -> Result<Self> {
        let (mut depth, mut signers) = (0, BTreeSet::<&'a Name>::new());
        for child in children.iter().map(|name| &subtrees[name]) {
            depth = depth.max(child.depth + 1);
            for signer in &child.signers {
                ensure!(signers.insert(signer), "signer `{signer}` appears twice");
            }
        }
        ensure!(depth <= MAX_DEPTH, "expected a depth of at most {MAX_DEPTH}, got {depth}");
        ensure!(
            signers.len() <= MAX_SIGNERS_PER_TREE,
            "expected at most {MAX_SIGNERS_PER_TREE} signers, got {}",
            signers.len()
        );
        Ok(Self { depth, signers })
    }
}
