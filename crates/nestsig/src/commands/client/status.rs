//! `nestsig status`.
//!
//! A coordinator sees only the children of each top node. Deeper levels come from the metrics of
//! the groups that the cluster file lists, so the tree ends where the caller's access ends.
//! Each replica of a parent has its own links, so a node is shown with the worst of their views.

use std::collections::{BTreeSet, HashMap};
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use nestsig_client::metrics::{fetch_text, parse_samples};
use nestsig_client::{Bytes, ChildStatus, Client, ClientOptions, ClusterFile, ReplicaStatus, Role};
use nestsig_musig::MAX_DEPTH;
use serde::Serialize;

use super::{CommonArguments, print_line};

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that does not answer within this time contributes no view.
const VIEW_TIMEOUT: Duration = Duration::from_secs(1);
/// The states of a replica, from best to worst.
const STATES: [&str; 6] =
    ["healthy", "cordoned", "slow", "draining", "quarantined", "disconnected"];
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    common: CommonArguments,
    /// Show only this tree.
    #[arg(long, value_name = "NAME")]
    tree: Option<String>,
    /// Refresh every second.
    #[arg(long)]
    watch: bool,
}

#[derive(Serialize)]
struct Tree {
    name: String,
    plain_public_key: String,
    children: Vec<Node>,
}

/// A node as its parent sees it.
#[derive(Serialize)]
struct Node {
    #[serde(flatten)]
    status: ChildStatus,
    /// See [`summarize_replicas`].
    state: &'static str,
    children: Vec<Node>,
}

/// The children of each group, by the group's name.
type Groups = HashMap<String, Vec<ChildStatus>>;

pub(super) fn run(Arguments { common, tree, watch }: Arguments) -> Result<()> {
    let cluster = ClusterFile::load(&common.cluster)?;
    let prefix =
        if watch && !common.json && std::io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    common.run_with_client(async |client| {
        let coordinators = connect_coordinators(&cluster).await?;
        loop {
            match fetch_trees(&client, &coordinators, &cluster, tree.as_deref()).await {
                Ok(trees) if common.json => print_line(serde_json::json!({ "trees": trees }))?,
                Ok(trees) => print_line(format!("{prefix}{}", format_trees(&trees)))?,
                Err(error) if watch => eprintln!("{prefix}error: {error:#}"),
                Err(error) => return Err(error),
            }
            if !watch {
                return Ok(());
            }
            tokio::time::sleep(REFRESH_INTERVAL).await;
        }
    })
}

/// Returns one client for each coordinator, or none if `cluster` has a single one.
async fn connect_coordinators(cluster: &ClusterFile) -> Result<Vec<Client>> {
    let options = ClientOptions { waits_for_connection: false, ..ClientOptions::default() };
    let mut clients = Vec::new();
    for urls in cluster.coordinators.iter().filter(|_| cluster.coordinators.len() > 1) {
        let cluster = ClusterFile { coordinators: vec![urls.clone()], ..cluster.clone() };
        clients.push(Client::connect_with_options(&cluster, &options).await?);
    }
    Ok(clients)
}

async fn fetch_trees(
    client: &Client,
    coordinators: &[Client],
    cluster: &ClusterFile,
    name: Option<&str>,
) -> Result<Vec<Tree>> {
    let group_processes = cluster.processes.iter().filter(|process| process.role == Role::Group);
    let urls: BTreeSet<_> = group_processes.map(|process| process.metrics_url.as_str()).collect();
    let pages = join_all(urls.into_iter().map(|url| fetch_text(url, VIEW_TIMEOUT)));
    let views = join_all(
        coordinators.iter().map(|client| tokio::time::timeout(VIEW_TIMEOUT, client.get_status())),
    );
    let (status, views, pages) = tokio::join!(client.get_status(), views, pages);
    // An unreachable group is shown without children. Its parent reports its state.
    let mut groups = Groups::new();
    for (name, children) in pages.iter().flatten().flat_map(|text| parse_groups(text)) {
        merge_view(groups.entry(name).or_default(), children);
    }

    let mut trees = status?.trees;
    for view in views.into_iter().flatten().flatten() {
        let mut view: HashMap<_, _> =
            view.trees.into_iter().map(|tree| (tree.name, tree.children)).collect();
        for tree in &mut trees {
            merge_view(&mut tree.children, view.remove(&tree.name).unwrap_or_default());
        }
    }
    if let Some(name) = name {
        trees.retain(|tree| tree.name == name);
        ensure!(!trees.is_empty(), "--tree: this client has no tree {name:?}");
    }
    let trees = trees.into_iter().map(|tree| Tree {
        children: build_nodes(&tree.children, &groups, 1),
        plain_public_key: hex::encode(tree.plain_public_key),
        name: tree.name,
    });
    Ok(trees.collect())
}

/// Adds another parent replica's `view` to `children`, and keeps the worse of each value.
fn merge_view(children: &mut Vec<ChildStatus>, view: Vec<ChildStatus>) {
    for other in view {
        let Some(child) = children.iter_mut().find(|child| child.name == other.name) else {
            children.push(other);
            continue;
        };
        child.pooled_nonce_count = child.pooled_nonce_count.min(other.pooled_nonce_count);
        child.fault = child.fault.take().or(other.fault);
        merge_replicas(&mut child.replicas, other.replicas);
    }
}

/// Parents may list a child's replicas in any order, so these are paired by installation ID. Only
/// those whose ID is missing, or may be outdated, are then paired in their order.
fn merge_replicas(replicas: &mut Vec<ReplicaStatus>, mut others: Vec<ReplicaStatus>) {
    let is_uncertain = |replica: &ReplicaStatus| {
        replica.installation_id.is_none() || replica.state == "disconnected"
    };
    let has_same_id = |a: &ReplicaStatus, b: &ReplicaStatus| {
        a.installation_id.is_some() && a.installation_id == b.installation_id
    };
    let may_be_same = |a: &ReplicaStatus, b: &ReplicaStatus| is_uncertain(a) || is_uncertain(b);
    let get_rank =
        |replica: &ReplicaStatus| STATES.iter().position(|state| *state == replica.state);
    let mut unpaired = Vec::from_iter(replicas.iter_mut());
    for is_pair in [&has_same_id as &dyn Fn(&ReplicaStatus, &ReplicaStatus) -> bool, &may_be_same] {
        unpaired.retain_mut(|replica| {
            let Some(index) = others.iter().position(|other| is_pair(replica, other)) else {
                return true;
            };
            let other = others.remove(index);
            replica.latency_ms = replica.latency_ms.max(other.latency_ms);
            if get_rank(&other) > get_rank(replica) {
                replica.state = other.state;
            }
            replica.replicated = replica.replicated.and(other.replicated);
            replica.installation_id = replica.installation_id.take().or(other.installation_id);
            false
        });
    }
    replicas.extend(others);
}

/// Returns `degraded` for a node that lacks a replica, or of which only some replicas share their reservations.
fn summarize_replicas(replicas: &[ReplicaStatus]) -> &'static str {
    let is_replicated = replicas.iter().any(ReplicaStatus::replicated);
    let is_complete = |replica: &ReplicaStatus| {
        matches!(&*replica.state, "healthy" | "cordoned") && replica.replicated() == is_replicated
    };
    if replicas.iter().all(|replica| replica.state == "disconnected") {
        "down"
    } else if replicas.iter().all(is_complete) {
        "ok"
    } else {
        "degraded"
    }
}

fn build_nodes(children: &[ChildStatus], groups: &Groups, depth: usize) -> Vec<Node> {
    let nodes = children.iter().map(|status| {
        // Different owners may use one name at different levels, which would look like a cycle.
        let children = groups.get(&status.name).filter(|_| depth < MAX_DEPTH);
        let children = children.map(|children| build_nodes(children, groups, depth + 1));
        Node {
            status: status.clone(),
            state: summarize_replicas(&status.replicas),
            children: children.unwrap_or_default(),
        }
    });
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_by(|a, b| a.status.name.cmp(&b.status.name));
    nodes
}

fn parse_groups(text: &str) -> Groups {
    let (mut values, mut installation_ids) = (HashMap::new(), HashMap::new());
    for sample in parse_samples(text) {
        if let Some(edge) = sample.get_label("node").zip(sample.get_label("child")) {
            let replica = sample.get_label("replica").and_then(|index| index.parse::<usize>().ok());
            values.insert((sample.name, edge, replica), sample.value);
            if let Some(Ok(id)) = sample.get_label("installation_id").map(hex::decode) {
                installation_ids.insert((edge, replica), Bytes::from(id));
            }
        }
    }
    let read_replica = |edge, index| {
        let get_value = |name| values.get(&(name, edge, Some(index))).copied();
        let state = if get_value("nestsig_child_connected")? == 0.0 {
            "disconnected"
        } else if get_value("nestsig_child_quarantined")? > 0.0 {
            "quarantined"
        } else if get_value("nestsig_child_slow")? > 0.0 {
            "slow"
        } else if get_value("nestsig_child_cordoned") > Some(0.0) {
            "cordoned"
        } else {
            "healthy"
        };
        Some(ReplicaStatus {
            state: state.into(),
            latency_ms: get_value("nestsig_child_latency_seconds")? * 1e3,
            installation_id: installation_ids.get(&(edge, Some(index))).cloned(),
            replicated: (get_value("nestsig_child_replicated") > Some(0.0)).then_some(true),
        })
    };
    let mut groups = Groups::new();
    for (&(name, edge @ (group, child), _), &value) in &values {
        if name == "nestsig_pool_depth" {
            groups.entry(group.into()).or_default().push(ChildStatus {
                name: child.into(),
                pooled_nonce_count: value as u64,
                fault: None,
                replicas: (0..).map_while(|index| read_replica(edge, index)).collect(),
            });
        }
    }
    groups
}

fn format_trees(trees: &[Tree]) -> String {
    let mut rows = Vec::new();
    for tree in trees {
        rows.push((tree.name.clone(), tree.plain_public_key.clone()));
        append_rows(&tree.children, "", &mut rows);
    }
    let width = rows.iter().map(|(label, _)| label.chars().count()).max().unwrap_or(0);
    let lines: Vec<_> =
        rows.iter().map(|(label, details)| format!("{label:width$}  {details}")).collect();
    lines.join("\n")
}

fn append_rows(nodes: &[Node], indent: &str, rows: &mut Vec<(String, String)>) {
    for (index, Node { status, state, children }) in nodes.iter().enumerate() {
        let (branch, continuation) =
            if index + 1 == nodes.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        let replicas = status
            .replicas
            .iter()
            .map(|replica| format!("{:12} {:6.2} ms  ", replica.state, replica.latency_ms));
        let fault = status.fault.as_ref().map(|fault| format!("  [{fault}]")).unwrap_or_default();
        let state = if *state == "ok" { String::new() } else { format!("  {state}") };
        let details = format!(
            "{}{:5} nonces{state}{fault}",
            replicas.collect::<String>(),
            status.pooled_nonce_count
        );
        rows.push((format!("{indent}{branch}{}", status.name), details));
        append_rows(children, &format!("{indent}{continuation}"), rows);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each replica is its state and the byte of its installation ID, which is 0 if it has none.
    fn merge_states(views: [&[(&str, u8)]; 2]) -> Vec<String> {
        let [mut replicas, others] = views.map(|view| {
            Vec::from_iter(view.iter().map(|&(state, id)| ReplicaStatus {
                state: state.into(),
                latency_ms: 0.0,
                installation_id: (id > 0).then(|| vec![id; 8].into()),
                replicated: None,
            }))
        });
        merge_replicas(&mut replicas, others);
        replicas.into_iter().map(|replica| replica.state).collect()
    }

    #[test]
    fn node_that_lacks_a_replica_is_degraded() {
        for (replicas, expected) in [
            (&[("healthy", false), ("cordoned", false)][..], "ok"),
            (&[("healthy", true); 3], "ok"),
            (&[("healthy", false), ("disconnected", false)], "degraded"),
            (&[("healthy", true), ("slow", true)], "degraded"),
            (&[("healthy", true), ("healthy", true), ("healthy", false)], "degraded"),
            (&[("disconnected", false); 2], "down"),
        ] {
            let statuses = replicas.iter().map(|&(state, is_replicated)| ReplicaStatus {
                state: state.into(),
                replicated: is_replicated.then_some(true),
                ..ReplicaStatus::default()
            });
            assert_eq!(summarize_replicas(&Vec::from_iter(statuses)), expected, "{replicas:?}");
        }
    }

    #[test]
    fn replicas_are_paired_by_identity_before_order() {
        let view: &[_] = &[("healthy", 1), ("slow", 2)];
        for id in [0, 2, 3] {
            let other_view = [("disconnected", id), ("healthy", 1)];
            assert_eq!(merge_states([view, &other_view]), ["healthy", "disconnected"]);
            assert_eq!(merge_states([&other_view, view]), ["disconnected", "healthy"]);
        }
        assert_eq!(merge_states([view, &[("cordoned", 0), ("healthy", 0)]]), ["cordoned", "slow"]);
        assert_eq!(merge_states([view, &[("draining", 3)]]), ["healthy", "slow", "draining"]);
    }
}
