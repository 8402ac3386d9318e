//! Which processes a cluster has, and the directory and addresses of each node.

use std::collections::HashMap;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_ceremony::{NodeDirectory, file_names};
use nestsig_client::Role;
use nestsig_config::{Address, Name, Topology};

use super::ClusterOptions;
use super::witnesses::count_witnesses;

/// The index in [`Node::endpoints`] of the link address, or of a coordinator's gRPC address.
pub(super) const MAIN_ENDPOINT: usize = 0;
/// The index of a coordinator's HTTP address.
pub(super) const HTTP_ENDPOINT: usize = 1;
/// The index of a coordinator's address in a replicated store.
pub(super) const STORE_ENDPOINT: usize = 2;

/// Up to this many groups get a process each. More are packed into `PACKED_PROCESS_COUNT`.
const MAX_UNPACKED_GROUPS: usize = 400;
const PACKED_PROCESS_COUNT: usize = 128;

/// Where one process runs.
pub(crate) struct Placement {
    /// The name under which peers reach the machine.
    pub host: String,
    pub listen_ip: IpAddr,
    /// The directory below which the machine's node directories are.
    pub host_directory: PathBuf,
    pub ports: Vec<u16>,
}

/// A socket as its owner binds it and as its peers reach it.
pub(crate) struct Endpoint {
    pub listen: SocketAddr,
    pub address: Address,
}

/// One replica of a signer, group, witness or coordinator.
pub(crate) struct Node {
    pub role: Role,
    pub name: Name,
    pub replica: usize,
    pub directory: NodeDirectory,
    pub endpoints: Vec<Endpoint>,
    pub process_index: usize,
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} `{}` replica {}", self.role.as_str(), self.name, self.replica)
    }
}

/// One operating system process. Only groups ever share one.
pub(crate) struct PlannedProcess {
    pub host: String,
    pub metrics: Endpoint,
    pub node_indexes: Range<usize>,
}

/// The processes of a cluster, in the order coordinators, witnesses, groups, signers, store witnesses.
pub(crate) struct Plan {
    pub processes: Vec<PlannedProcess>,
    pub nodes: Vec<Node>,
    pub coordinator_name: Name,
    pub client_name: Name,
    pub store_witness_names: Vec<Name>,
    replica_indexes: HashMap<Name, Vec<usize>>,
}

impl Plan {
    /// Calls `assign_placement` once per process, with the number of ports that it needs.
    pub(crate) fn new(
        topology: &Topology,
        options: &ClusterOptions,
        mut assign_placement: impl FnMut(usize) -> Result<Placement>,
    ) -> Result<Self> {
        let mut plan = Self {
            processes: Vec::new(),
            nodes: Vec::new(),
            coordinator_name: choose_unused_name(topology, "coordinator".into())?,
            client_name: choose_unused_name(topology, "client".into())?,
            store_witness_names: choose_numbered_names(
                topology,
                "store-witness",
                options.store_witnesses,
            )?,
            replica_indexes: HashMap::new(),
        };
        let signers: Vec<_> = topology.signers.iter().cloned().collect();
        let groups: Vec<_> = topology.groups.iter().map(|(name, _)| name.clone()).collect();
        let witness_count = count_witnesses(signers.len(), options)?;
        let witnesses = choose_numbered_names(topology, "witness", witness_count)?;
        let groups_per_process = match groups.len() {
            ..=MAX_UNPACKED_GROUPS => 1,
            group_count => group_count.div_ceil(PACKED_PROCESS_COUNT),
        };

        for (role, names, nodes_per_process, replica_count) in [
            (Role::Coordinator, vec![plan.coordinator_name.clone()], 1, options.coordinators),
            (Role::Witness, witnesses, 1, 1),
            (Role::Group, groups, groups_per_process, options.group_replicas),
            (Role::Signer, signers, 1, options.signer_replicas),
            (Role::Witness, plan.store_witness_names.clone(), 1, 1),
        ] {
            for names in names.chunks(nodes_per_process) {
                for replica in 0..replica_count {
                    let placement = assign_placement(1 + names.len() * count_endpoints(role))?;
                    plan.add_process(role, names, replica, placement)?;
                }
            }
        }
        Ok(plan)
    }

    fn add_process(
        &mut self,
        role: Role,
        names: &[Name],
        replica: usize,
        placement: Placement,
    ) -> Result<()> {
        let Placement { host, listen_ip, host_directory, ports } = placement;
        let mut endpoints = ports.into_iter().map(|port| {
            let address = format!("{host}:{port}").parse()?;
            anyhow::Ok(Endpoint { listen: SocketAddr::new(listen_ip, port), address })
        });
        let metrics = endpoints.next().context("the placement has no ports")??;
        let first_index = self.nodes.len();
        for name in names {
            // The coordinator's name depends on the topology; the path of its records must not.
            let stem = if role == Role::Coordinator { role.as_str() } else { name };
            let path = host_directory.join(role.as_str()).join(format!("{stem}.{replica}"));
            self.replica_indexes.entry(name.clone()).or_default().push(self.nodes.len());
            self.nodes.push(Node {
                role,
                name: name.clone(),
                replica,
                directory: NodeDirectory::new(path),
                endpoints: endpoints.by_ref().take(count_endpoints(role)).collect::<Result<_>>()?,
                process_index: self.processes.len(),
            });
        }
        let node_indexes = first_index..self.nodes.len();
        self.processes.push(PlannedProcess { host, metrics, node_indexes });
        Ok(())
    }

    /// Returns the replicas of the node `name`, in order.
    pub(crate) fn get_replicas(&self, name: &Name) -> impl Iterator<Item = &Node> {
        self.replica_indexes[name].iter().map(|&index| &self.nodes[index])
    }

    /// Returns replica 0 of the node `name`.
    pub(crate) fn get_first_replica(&self, name: &Name) -> &Node {
        &self.nodes[self.replica_indexes[name][0]]
    }

    /// Returns whether `node` is a witness of the store, and so of no signer.
    pub(crate) fn is_store_witness(&self, node: &Node) -> bool {
        self.store_witness_names.contains(&node.name)
    }

    /// Iterates over the witnesses of the signers.
    pub(super) fn iter_signer_witnesses(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.role == Role::Witness && !self.is_store_witness(node))
    }

    /// Returns the node whose directory holds the log of `process`.
    pub(crate) fn get_first_node(&self, process: &PlannedProcess) -> &Node {
        &self.nodes[process.node_indexes.start]
    }

    /// Returns the command line of `process`, with paths relative to `base_directory`.
    pub(crate) fn build_command(
        &self,
        process: &PlannedProcess,
        program: &Path,
        base_directory: &Path,
    ) -> Vec<String> {
        let role = self.get_first_node(process).role;
        let mut command = vec![program.display().to_string(), role.as_str().into()];
        for node in &self.nodes[process.node_indexes.clone()] {
            let path = node.directory.join(file_names::CONFIG);
            let path = path.strip_prefix(base_directory).unwrap_or(&path);
            command.extend(["--config".into(), path.display().to_string()]);
        }
        command
    }
}

fn count_endpoints(role: Role) -> usize {
    1 + if role == Role::Coordinator { STORE_ENDPOINT } else { MAIN_ENDPOINT }
}

fn choose_numbered_names(topology: &Topology, prefix: &str, count: usize) -> Result<Vec<Name>> {
    (1..=count).map(|number| choose_unused_name(topology, format!("{prefix}-{number}"))).collect()
}

/// A name is an identity, so a node of the topology must not share one with the infrastructure.
fn choose_unused_name(topology: &Topology, mut name: String) -> Result<Name> {
    while topology.contains_node(&name) {
        name.push('_');
    }
    Ok(name.try_into()?)
}
