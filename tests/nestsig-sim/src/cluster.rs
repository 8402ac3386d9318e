//! Derives the keys and the configuration of every process from a topology.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nestsig_config::{Name, Topology};
use nestsig_coordinator::{CoordinatorConfig, DEFAULT_MAX_BATCH_DELAY, HedgingPolicy, TreeConfig};
use nestsig_musig::{GroupKey, KeyPath, PublicKey, SecretKey};
use nestsig_node::ChildConfig;
use nestsig_node::enrollment::{Enrollment, Enrollments};
use nestsig_node::group::GroupConfig;
use nestsig_node::parents::ParentLimits;
use nestsig_node::signer::{Policy, ReplicationSettings, SignerSettings, WitnessAddress};
use nestsig_wire::report::AuditSecretKey;

use crate::driver::NodeConfig;
use crate::reference::compute_tagged_hash;

/// The name that all coordinators share.
pub const COORDINATOR: &str = "coordinator";
/// The name that all witnesses share. Every signer uses every witness.
pub const WITNESS: &str = "witness";

/// The shape of a simulated cluster.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// The signers, groups and trees.
    pub topology: Topology,
    /// The number of processes of each name that has more than one.
    pub replica_counts: BTreeMap<String, usize>,
    /// The signers whose three replicas share a table of bindings.
    pub table_signers: BTreeSet<String>,
    /// The first witness of replica `i` of those signers is replica `i` plus this offset, modulo 3.
    pub first_witness_offset: usize,
    /// The replica of those signers that has wrong addresses for its peers.
    pub isolated_replica: Option<usize>,
    /// The groups that, with all nodes below them, seal findings to an auditor of their own.
    pub self_audited_groups: BTreeSet<String>,
    /// The signers that ask an external approver.
    pub approver_signers: BTreeSet<String>,
    /// The time that each of these signers' approvers takes, for any number of requests at once. It is no fault.
    pub approver_delays: BTreeMap<String, Duration>,
    /// The policy of each signer that does not allow every request.
    pub policies: BTreeMap<String, Policy>,
    /// The signers and groups that announce no capability, like a device or an older version.
    pub unannounced_nodes: BTreeSet<String>,
    /// The round trip that distance adds to the links from the parents of each name. It is no fault.
    pub link_delays: BTreeMap<String, Duration>,
    /// For each name, a suffix that gives its replicas other addresses, unless it is empty. They lead to the same processes.
    pub address_aliases: BTreeMap<String, String>,
    /// The coordinators' hedging policy.
    pub hedging: HedgingPolicy,
    /// The limits of every signer and group.
    pub limits: ParentLimits,
}

impl ClusterSpec {
    /// Describes one process per node of the topology file `text`.
    pub fn new(text: &str) -> Self {
        Self {
            topology: text.parse().expect("the topology is valid"),
            replica_counts: BTreeMap::new(),
            table_signers: BTreeSet::new(),
            first_witness_offset: 0,
            isolated_replica: None,
            self_audited_groups: BTreeSet::new(),
            approver_signers: BTreeSet::new(),
            approver_delays: BTreeMap::new(),
            policies: BTreeMap::new(),
            unannounced_nodes: BTreeSet::new(),
            link_delays: BTreeMap::new(),
            address_aliases: BTreeMap::new(),
            hedging: HedgingPolicy::default(),
            // All simulated signers share one RLIMIT_MEMLOCK.
            limits: ParentLimits {
                parent_count: 4,
                max_pooled_nonces: 896,
                max_reserved_nonces: 128,
                ..ParentLimits::default()
            },
        }
    }

    /// Runs `count` processes of `name`.
    pub fn with_replicas(mut self, name: &str, count: usize) -> Self {
        self.replica_counts.insert(name.into(), count);
        self
    }

    /// Gives every signer three replicas that share a table of bindings, each through a witness of its own.
    pub fn with_tables(mut self) -> Self {
        self.table_signers.extend(self.topology.signers.iter().map(Name::to_string));
        let names = self.table_signers.iter().map(String::as_str).chain([WITNESS]);
        self.replica_counts.extend(names.map(|name| (name.into(), 3)));
        self
    }

    pub(crate) fn count_replicas(&self, name: &str) -> usize {
        self.replica_counts.get(name).copied().unwrap_or(1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Signer,
    Witness,
    Group,
    Coordinator,
}

impl Role {
    pub(crate) fn is_child(self) -> bool {
        matches!(self, Self::Signer | Self::Group)
    }
}

pub(crate) fn format_address(name: &str, replica: usize) -> String {
    format!("{name}/{replica}")
}

/// Removes the suffix that [`ClusterSpec::address_aliases`] has added to `address`.
pub(crate) fn resolve_address(address: &str) -> &str {
    address.split_once('#').map_or(address, |(resolved, _)| resolved)
}

pub(crate) struct Cluster {
    pub spec: ClusterSpec,
    pub roles: BTreeMap<String, Role>,
    /// For each tree and node, the names from a child of the top node down to that node.
    pub paths: BTreeMap<String, BTreeMap<String, Vec<String>>>,
    pub seed: u64,
    keys: BTreeMap<String, PublicKey>,
    group_keys: BTreeMap<String, GroupKey>,
}

impl Cluster {
    pub(crate) fn new(spec: ClusterSpec, seed: u64) -> Self {
        let topology = spec.topology.clone();
        let mut cluster = Self {
            spec,
            roles: [(COORDINATOR.into(), Role::Coordinator), (WITNESS.into(), Role::Witness)]
                .into(),
            paths: BTreeMap::new(),
            seed,
            keys: BTreeMap::new(),
            group_keys: BTreeMap::new(),
        };
        for name in topology.signers.iter().map(Name::as_str) {
            cluster.keys.insert(name.into(), cluster.derive_secret_key(name).public_key());
            cluster.roles.insert(name.into(), Role::Signer);
        }
        for (name, children) in &topology.groups {
            let key = cluster.aggregate_keys(children);
            cluster.keys.insert(name.to_string(), key.key());
            cluster.group_keys.insert(name.to_string(), key);
            cluster.roles.insert(name.to_string(), Role::Group);
        }
        for (tree, children) in &topology.trees {
            let mut paths = BTreeMap::new();
            cluster.collect_paths(&[], children, &mut paths);
            cluster.paths.insert(tree.to_string(), paths);
        }
        cluster
    }

    /// Returns the name and replica index of every process.
    pub(crate) fn list_replicas(&self) -> Vec<(String, usize)> {
        let list =
            |name: &String| vec![name.clone(); self.spec.count_replicas(name)].into_iter().zip(0..);
        self.roles.keys().flat_map(list).collect()
    }

    /// Returns the children of the group `name`, or none for a signer.
    pub(crate) fn get_children(&self, name: &str) -> &[Name] {
        let mut groups = self.spec.topology.groups.iter();
        groups.find(|(group, _)| group.as_str() == name).map_or(&[], |(_, children)| children)
    }

    /// Returns whether `ancestor` is above `node` in any tree.
    pub(crate) fn is_ancestor(&self, ancestor: &str, node: &str) -> bool {
        let mut names = self.paths.values().filter_map(|paths| paths.get(node)).flatten();
        ancestor != node && names.any(|name| name == ancestor)
    }

    pub(crate) fn derive_secret_key(&self, name: &str) -> SecretKey {
        let bytes = compute_tagged_hash("signer key", &[&self.seed.to_be_bytes(), name.as_bytes()]);
        SecretKey::from_bytes(&bytes).expect("a hash is a valid scalar")
    }

    pub(crate) fn create_config(&self, name: &str, replica: usize) -> NodeConfig {
        match self.roles[name] {
            Role::Witness => NodeConfig::Witness,
            Role::Signer => NodeConfig::Signer(
                self.create_signer_settings(name, replica),
                self.derive_secret_key(name),
            ),
            Role::Group => NodeConfig::Group(GroupConfig {
                name: name.into(),
                children: self.create_child_configs(self.get_children(name)),
                enrollments: self.create_enrollments(name),
                limits: self.spec.limits,
            }),
            Role::Coordinator => {
                let trees = &self.spec.topology.trees;
                let tree_configs = trees.iter().map(|(name, children)| TreeConfig {
                    name: name.to_string(),
                    children: children.iter().map(Name::to_string).collect(),
                });
                NodeConfig::Coordinator(CoordinatorConfig {
                    children: self
                        .create_child_configs(BTreeSet::from_iter(trees.values().flatten())),
                    trees: tree_configs.collect(),
                    audit_key: derive_audit_key(COORDINATOR),
                    hedging: self.spec.hedging,
                    max_batch_delay: DEFAULT_MAX_BATCH_DELAY,
                    store: crate::store_witnesses::create_default_config(),
                })
            }
        }
    }

    pub(crate) fn create_signer_settings(&self, name: &str, replica: usize) -> SignerSettings {
        let mut witness_addresses = self.list_addresses(WITNESS);
        let replication = self.spec.table_signers.contains(name).then(|| {
            witness_addresses.rotate_left((replica + self.spec.first_witness_offset) % 3);
            let peers = [[1, 2], [0, 2], [0, 1]][replica];
            let peers = if self.spec.isolated_replica == Some(replica) { [3, 4] } else { peers };
            let peer_addresses = peers.map(|peer| format_address(name, peer).into());
            ReplicationSettings { index: replica as u8, peer_addresses, start_time: Duration::ZERO }
        });
        let witnesses = witness_addresses.into_iter().map(|address| WitnessAddress {
            name: WITNESS.into(),
            address: address.into(),
            pin: [0; 32],
        });
        let policy = self.spec.policies.get(name).cloned().unwrap_or_default();
        let approver_timeout =
            self.spec.approver_signers.contains(name).then(|| Duration::from_millis(500));
        SignerSettings {
            host_id: None,
            replication,
            name: name.into(),
            enrollments: self.create_enrollments(name),
            policy: Policy {
                approver_timeout: policy.approver_timeout.or(approver_timeout),
                ..policy
            },
            limits: self.spec.limits,
            witnesses: witnesses.collect(),
        }
    }

    fn create_child_configs<'a>(
        &self,
        names: impl IntoIterator<Item = &'a Name>,
    ) -> Vec<ChildConfig> {
        let configs = names.into_iter().map(Name::as_str).map(|name| ChildConfig {
            name: name.into(),
            key: self.keys[name],
            addresses: self.list_addresses(name),
            heartbeat_timeout: nestsig_node::DEFAULT_HEARTBEAT_TIMEOUT,
        });
        configs.collect()
    }

    pub(crate) fn create_enrollments(&self, name: &str) -> Enrollments {
        let enrollments = self.spec.topology.trees.iter().filter_map(|(tree, children)| {
            let path = self.paths[tree.as_str()].get(name)?;
            let top = self.aggregate_keys(children);
            let groups = path[..path.len() - 1].iter().map(|group| &self.group_keys[group]);
            let ancestors: Vec<_> = std::iter::once(&top).chain(groups).collect();
            let auditor = path.iter().find(|node| self.spec.self_audited_groups.contains(*node));
            Some(Enrollment {
                parent_name: path.iter().nth_back(1).map_or(COORDINATOR, String::as_str).into(),
                tree_name: tree.to_string(),
                key_path: KeyPath::from_groups(&ancestors, self.keys[name])
                    .expect("the path is valid"),
                audit_key: derive_audit_key(auditor.map_or(COORDINATOR, String::as_str))
                    .public_key(),
                allow_counterparty: true,
            })
        });
        Enrollments::new(enrollments.collect()).expect("a node has one path per tree")
    }

    fn list_addresses(&self, name: &str) -> Vec<String> {
        let alias = self.spec.address_aliases.get(name).filter(|alias| !alias.is_empty());
        let suffix = alias.map(|alias| format!("#{alias}")).unwrap_or_default();
        let replicas = 0..self.spec.count_replicas(name);
        replicas.map(|replica| format_address(name, replica) + &suffix).collect()
    }

    fn aggregate_keys(&self, children: &[Name]) -> GroupKey {
        GroupKey::new(children.iter().map(|child| self.keys[child.as_str()]))
            .expect("the keys are distinct")
    }

    fn collect_paths(
        &self,
        prefix: &[String],
        children: &[Name],
        paths: &mut BTreeMap<String, Vec<String>>,
    ) {
        for child in children {
            let path = [prefix, &[child.to_string()]].concat();
            self.collect_paths(&path, self.get_children(child.as_str()), paths);
            paths.insert(child.to_string(), path);
        }
    }
}

fn derive_audit_key(auditor: &str) -> AuditSecretKey {
    AuditSecretKey::from_bytes(&compute_tagged_hash("audit key", &[auditor.as_bytes()]))
}
