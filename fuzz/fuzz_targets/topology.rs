//! Parses a topology file: the input as text, and as a graph that is rendered to valid TOML.

#![no_main]

use std::collections::{BTreeMap, BTreeSet};

use libfuzzer_sys::arbitrary::Unstructured;
use libfuzzer_sys::fuzz_target;
use nestsig_config::{Name, Topology};

const MAX_DEPTH: usize = 8;

type ChildLists = Vec<Vec<u8>>;

/// Names the groups first and then the signers, so that most children exist.
fn format_topology((signer_count, trees, groups): (u8, ChildLists, ChildLists)) -> String {
    let node_count = groups.len() + usize::from(signer_count);
    let format_name = |index: usize| format!("n{}", index % (node_count + 1));
    let format_table = |lists: &ChildLists| -> String {
        let lines = lists.iter().enumerate().map(|(index, children)| {
            let children =
                Vec::from_iter(children.iter().map(|child| format_name((*child).into())));
            format!("n{index} = {children:?}\n")
        });
        lines.collect()
    };
    let signers = Vec::from_iter((groups.len()..node_count).map(format_name));
    format!(
        "signers = {signers:?}\n[groups]\n{}[trees]\n{}",
        format_table(&groups),
        format_table(&trees)
    )
}

/// Walks each tree of an accepted topology level by level, independently of the validation.
fn check_topology(text: &str) {
    let Ok(topology) = text.parse::<Topology>() else { return };
    let groups: BTreeMap<Name, Vec<Name>> = topology.groups.into_iter().collect();
    for mut level in topology.trees.into_values() {
        assert!(level.len() >= 2);
        let mut visited = BTreeSet::new();
        for _ in 0..MAX_DEPTH {
            assert!(level.iter().all(|name| visited.insert(name.clone())));
            level.retain(|name| !topology.signers.contains(name));
            level = level.iter().flat_map(|name| groups[name].clone()).collect();
        }
        assert!(level.is_empty());
    }
}

fuzz_target!(|input: &[u8]| {
    check_topology(&String::from_utf8_lossy(input));
    if let Ok(graph) = Unstructured::new(input).arbitrary() {
        check_topology(&format_topology(graph));
    }
});
