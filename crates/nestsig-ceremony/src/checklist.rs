//! The items of `docs/checklist.md` that a configuration shows. Each function lists the unmet ones.

use std::collections::{BTreeSet, HashSet};
use std::net::IpAddr;
use std::path::Path;

use nestsig_config::{
    Address, CallKind, CoordinatorConfig, Enrollment, HexBytes, Name, PolicyConfig, SignerConfig,
    StoreConfig, files,
};

use crate::{Descriptor, file_names};

const CHANNEL_CALLS: [CallKind; 4] =
    [CallKind::GetKey, CallKind::GetSession, CallKind::Counterparty, CallKind::Erase];

pub(crate) const UNGUARDED_TREE_RISK: &str =
    "nobody examines the messages, and a compromised client or coordinator can take all funds";

fn list_unmet_items<const N: usize>(items: [(bool, &str); N]) -> Vec<String> {
    let unmet = items.into_iter().filter(|(is_unmet, _)| *is_unmet);
    unmet.map(|(_, text)| format!("checklist: {text}")).collect()
}

pub(crate) fn review_signer(
    path: &Path,
    config: &SignerConfig,
    allows_counterparty: bool,
) -> Vec<String> {
    let directory = files::get_parent_directory(path);
    let descriptor = files::read_toml::<Descriptor>(&directory.join(file_names::DESCRIPTOR));
    let own_addresses = descriptor.map(|descriptor| descriptor.addresses).unwrap_or_default();
    // With several replicas, the descriptor does not say which host is this one's.
    let is_local = |address: &Address| {
        let host = get_host(address);
        host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback() || ip == config.listen.ip())
            || host == "localhost"
            || matches!(&own_addresses[..], [own] if get_host(own) == host)
    };
    let secret_directory = files::get_parent_directory(config.key.protection.get_path());
    let has_no_rule = config.policy == PolicyConfig::new(config.policy.kind);
    list_unmet_items([
        (has_no_rule, "policy has no rule or approver, so this signer signs any message"),
        (config.witnesses.len() < 2, "witnesses: expected at least 2, got 1"),
        (
            !config.node.test_cluster
                && config.witnesses.iter().any(|witness| is_local(&witness.address)),
            "witnesses: one has an address of the signer's host, and the signer refuses it if it runs there",
        ),
        (
            config.node.test_cluster,
            "node.test_cluster accepts a witness on the signer's host, where one restore can leak the key",
        ),
        (
            config.replication.is_none()
                && config.nonces.get_reserved_quota(allows_counterparty) > 0,
            "there is no [replication], so a restart of this signer or its witness loses its reservations",
        ),
        (config.audit_log.is_none(), "there is no audit_log"),
        (
            tempfile::tempfile_in(directory).is_err(),
            "the configuration's directory is not writable, so a restart undoes a freeze",
        ),
        (
            secret_directory.canonicalize().ok() == directory.canonicalize().ok(),
            "key.protection names a file in the signer's own directory",
        ),
    ])
}

/// A tree as one of its signers sees it.
pub struct EnrolledTree {
    pub(crate) name: Name,
    /// The top node's children, which determine the tree's key.
    top_keys: Vec<HexBytes<33>>,
    signer: Name,
    has_approver: bool,
}

pub(crate) fn list_trees(config: &SignerConfig, enrollments: Vec<Enrollment>) -> Vec<EnrolledTree> {
    let trees = enrollments.into_iter().map(|enrollment| EnrolledTree {
        name: enrollment.tree,
        top_keys: enrollment.key_path.into_iter().next().unwrap_or_default(),
        signer: config.node.name.clone(),
        has_approver: config.policy.get_approver().is_some(),
    });
    trees.collect()
}

/// Returns a warning if one of `trees` has no signer whose checked replicas all have an approver.
pub fn review_trees(trees: &[EnrolledTree]) -> Option<String> {
    let unguarded = trees.iter().filter(|tree| !tree.has_approver);
    let unguarded_signers: HashSet<_> =
        unguarded.map(|tree| (&tree.top_keys, &tree.signer)).collect();
    let guarded =
        trees.iter().filter(|tree| !unguarded_signers.contains(&(&tree.top_keys, &tree.signer)));
    let guarded_keys: HashSet<_> = guarded.map(|tree| &tree.top_keys).collect();
    let unguarded = trees.iter().filter(|tree| !guarded_keys.contains(&tree.top_keys));
    let names = format_tree_names(unguarded.map(|tree| &tree.name))?;
    Some(format!(
        "checklist: no checked signer has an approver for {names}. Unless another signer has one, \
         {UNGUARDED_TREE_RISK}"
    ))
}

/// Returns the first few distinct names, or `None` if there is none.
pub(crate) fn format_tree_names<'a>(names: impl Iterator<Item = &'a Name>) -> Option<String> {
    const MAX_NAME_COUNT: usize = 10;
    let names = BTreeSet::from_iter(names.map(|name| format!("`{name}`")));
    let count = names.len();
    let mut names = Vec::from_iter(names.into_iter().take(MAX_NAME_COUNT)).join(", ");
    if count > MAX_NAME_COUNT {
        names += &format!(" and {} more", count - MAX_NAME_COUNT);
    }
    (count > 0).then_some(names)
}

pub(crate) fn review_coordinator(config: &CoordinatorConfig) -> Vec<String> {
    let is_replicated = match &config.store {
        StoreConfig::Embedded { .. } => false,
        StoreConfig::Replicated { members, .. } => members.len() >= 3,
        StoreConfig::Postgres { .. } => true,
    };
    let witnesses = config.store.get_witnesses();
    let has_incomplete_calls = |calls: &[CallKind]| {
        calls.contains(&CallKind::Counterparty)
            && CHANNEL_CALLS.iter().any(|call| !calls.contains(call))
    };
    list_unmet_items([
        (!is_replicated, "store: expected at least 3 replicated members, or PostgreSQL"),
        (
            config.node.test_cluster
                || witnesses.iter().any(|witness| witness.address.is_loopback()),
            "store.witnesses: a loopback address or node.test_cluster allows one on the store's host",
        ),
        (config.audit_log.is_none(), "there is no audit_log"),
        (
            config.clients.iter().any(|client| has_incomplete_calls(&client.calls)),
            "clients: one with `counterparty` in its calls lacks `get-key`, `get-session` or `erase`",
        ),
    ])
}

pub(crate) fn review_pins(pins: &nestsig_client::TreePins) -> Vec<String> {
    list_unmet_items([(pins.is_empty(), "no tree is pinned; see `nestsig pin`")])
}

fn get_host(address: &Address) -> String {
    let host = address.rsplit_once(':').unwrap_or_default().0;
    host.trim_matches(['[', ']']).to_ascii_lowercase()
}
