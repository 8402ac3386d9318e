//! The trees of a cluster, with keys derived from the signers' public keys.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use nestsig_client::ClusterFile;

use super::keys::{CompressedPoint, KeyList};

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    signers: BTreeSet<String>,
    #[serde(default)]
    groups: BTreeMap<String, Vec<String>>,
    trees: BTreeMap<String, Vec<String>>,
}

/// By node name: the names from the top of the tree down to that node.
type Paths = BTreeMap<String, Vec<String>>;

#[derive(Clone, Debug)]
pub(crate) struct Tree {
    pub(crate) key: CompressedPoint,
    pub(crate) child_keys: KeyList,
    pub(crate) paths: Paths,
}

/// What the checker knows about a cluster.
#[derive(Clone, Debug)]
pub struct Topology {
    pub(crate) signers: BTreeSet<String>,
    pub(crate) groups: BTreeSet<String>,
    pub(crate) trees: BTreeMap<String, Tree>,
}

impl Topology {
    /// Parses the topology file `text`, and derives its keys from the `signer_keys` of `cluster`.
    pub fn new(text: &str, cluster: &ClusterFile) -> Result<Self> {
        let file: TopologyFile = toml::from_str(text)?;
        let mut trees = BTreeMap::new();
        for (name, children) in &file.trees {
            let mut paths = Paths::new();
            let child_keys = collect_keys(&file, cluster, children, &[], &mut paths)?;
            trees.insert(
                name.clone(),
                Tree { key: child_keys.aggregate_keys()?, child_keys, paths },
            );
        }
        Ok(Self { signers: file.signers, groups: file.groups.into_keys().collect(), trees })
    }

    pub(crate) fn get_tree(&self, name: &str) -> Result<&Tree> {
        self.trees.get(name).with_context(|| format!("the topology has no tree {name:?}"))
    }
}

fn collect_keys(
    file: &TopologyFile,
    cluster: &ClusterFile,
    children: &[String],
    parent_path: &[String],
    paths: &mut Paths,
) -> Result<KeyList> {
    let keys = children.iter().map(|name| {
        let path = [parent_path, std::slice::from_ref(name)].concat();
        ensure!(
            paths.insert(name.clone(), path.clone()).is_none(),
            "{name:?} appears twice in a tree"
        );
        if let Some(children) = file.groups.get(name) {
            return collect_keys(file, cluster, children, &path, paths)?.aggregate_keys();
        }
        let key = cluster.signer_keys.get(name).and_then(|key| CompressedPoint::from_hex(key).ok());
        key.with_context(|| format!("signer_keys: expected 33 bytes in hex for {name:?}"))
    });
    keys.collect::<Result<_>>().map(KeyList::new)
}
