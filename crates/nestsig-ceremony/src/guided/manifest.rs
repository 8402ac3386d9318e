//! The public file that describes a whole deployment. `docs/ceremony.md` lists its fields.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use nestsig_config::{Address, FormatVersion, HexBytes, Name, PolicyConfig, Topology, files};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::compute_digest;

/// A node's metrics port is this much higher than its own.
const METRICS_PORT_OFFSET: u16 = 2000;

/// Fields that are merged into a generated table.
pub(super) type Settings = serde_json::Map<String, serde_json::Value>;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Manifest {
    #[serde(default)]
    version: FormatVersion,
    pub(super) ca_owner: Name,
    #[serde(default)]
    pub(super) test_cluster: bool,
    pub(super) trees: BTreeMap<Name, Vec<Name>>,
    #[serde(default)]
    pub(super) groups: BTreeMap<Name, Group>,
    pub(super) signers: BTreeMap<Name, Signer>,
    pub(super) witnesses: BTreeMap<Name, Witness>,
    pub(super) coordinator: Coordinator,
    #[serde(default)]
    pub(super) clients: BTreeMap<Name, Client>,
    #[serde(default)]
    services: BTreeMap<Name, Service>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Group {
    owner: Name,
    pub(super) children: Vec<Name>,
    hosts: Vec<String>,
    port: Option<u16>,
    #[serde(default)]
    pub(super) settings: Settings,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Signer {
    owner: Name,
    pub(super) policy: PolicyConfig,
    #[serde(default)]
    pub(super) allow_counterparty: bool,
    pub(super) replicas: Vec<SignerReplica>,
    port: Option<u16>,
    #[serde(default)]
    pub(super) settings: Settings,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SignerReplica {
    host: String,
    pub(super) witnesses: Vec<Name>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Witness {
    owner: Name,
    host: String,
    port: Option<u16>,
    #[serde(default)]
    pub(super) settings: Settings,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Coordinator {
    owner: Name,
    #[serde(default = "get_default_coordinator_name")]
    pub(super) name: Name,
    pub(super) members: Vec<CoordinatorMember>,
    pub(super) witnesses: Vec<Name>,
    /// That of gRPC. HTTP and the replicated store have the next two.
    port: Option<u16>,
    #[serde(default)]
    pub(super) settings: Settings,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CoordinatorMember {
    pub(super) id: u64,
    host: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Client {
    owner: Name,
    /// The other fields of its `[[clients]]` entry, which rejects unknown ones.
    #[serde(flatten)]
    pub(super) rights: Settings,
}

/// An approver or a channel service, which gets only a TLS identity.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Service {
    owner: Name,
}

fn get_default_coordinator_name() -> Name {
    "coordinator".parse().expect("the name is valid")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Witness,
    Signer,
    Group,
    Coordinator,
    Client,
    Service,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_ascii_lowercase())
    }
}

/// One directory: a replica of a node, a client or a service.
pub(super) struct Instance {
    /// The directory, relative to the ceremony's. It also identifies the instance in every file.
    pub(super) path: String,
    pub(super) role: Role,
    pub(super) name: Name,
    pub(super) owner: Name,
    pub(super) replica_index: usize,
    host: String,
    port: u16,
}

impl Instance {
    pub(super) fn is_node(&self) -> bool {
        !matches!(self.role, Role::Client | Role::Service)
    }

    /// Returns the address whose port is `port_offset` above the node's own.
    pub(super) fn get_address(&self, port_offset: u16) -> Result<Address> {
        let port =
            self.port.checked_add(port_offset).filter(|_| self.port != 0).with_context(|| {
                format!("port: expected 1 to {}, got {}", u16::MAX - METRICS_PORT_OFFSET, self.port)
            })?;
        Ok(format!("{}:{port}", self.host).parse()?)
    }

    pub(super) fn get_metrics_address(&self) -> Result<Address> {
        self.get_address(METRICS_PORT_OFFSET)
    }

    /// Returns the hosts that its certificate names.
    pub(super) fn list_certificate_hosts(&self) -> Result<Vec<String>> {
        let address = (self.role == Role::Coordinator).then(|| self.get_address(0)).transpose()?;
        Ok(Vec::from_iter(address.map(|address| address.get_host())))
    }

    fn list_addresses(&self) -> Result<Vec<Address>> {
        let port_count = if self.role == Role::Coordinator { 3 } else { 1 };
        (0..port_count)
            .chain([METRICS_PORT_OFFSET])
            .map(|offset| self.get_address(offset))
            .collect()
    }
}

/// Returns the last part of an [`Instance::path`], which all replicas of a node share.
pub(super) fn get_node_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

/// A manifest whose names, hosts and trees are valid.
pub(super) struct Deployment {
    pub(super) manifest: Manifest,
    pub(super) topology: Topology,
    pub(super) instances: Vec<Instance>,
    /// Does not depend on the file's comments, formatting or order of fields.
    pub(super) manifest_digest: HexBytes<32>,
}

impl Deployment {
    pub(super) fn load(path: &Path) -> Result<Self> {
        Self::new(files::read_toml(path)?).with_context(|| path.display().to_string())
    }

    fn new(manifest: Manifest) -> Result<Self> {
        let groups: BTreeMap<_, _> =
            manifest.groups.iter().map(|(name, group)| (name, &group.children)).collect();
        let signers = Vec::from_iter(manifest.signers.keys());
        let topology = json!({ "signers": signers, "groups": groups, "trees": manifest.trees });
        let deployment = Self {
            topology: files::encode_toml(&topology)?.parse()?,
            instances: list_instances(&manifest)?,
            manifest_digest: compute_digest(&manifest)?,
            manifest,
        };
        deployment.check_addresses()?;
        deployment.check_witnesses()?;
        Ok(deployment)
    }

    pub(super) fn get_replicas<'a>(&'a self, name: &'a Name) -> impl Iterator<Item = &'a Instance> {
        self.instances.iter().filter(move |instance| instance.name == *name)
    }

    pub(super) fn list_own_instances<'a>(
        &'a self,
        owner: &'a Name,
    ) -> impl Iterator<Item = &'a Instance> {
        self.instances.iter().filter(move |instance| instance.owner == *owner)
    }

    pub(super) fn has_instance(&self, path: &str) -> bool {
        self.instances.iter().any(|instance| instance.path == path)
    }

    pub(super) fn get_witness(&self, name: &Name) -> Result<&Instance> {
        (self
            .instances
            .iter()
            .find(|instance| instance.name == *name && instance.role == Role::Witness))
        .with_context(|| format!("witnesses: `{name}` is not in [witnesses]"))
    }

    pub(super) fn list_owners(&self) -> BTreeSet<&Name> {
        self.instances
            .iter()
            .map(|instance| &instance.owner)
            .chain([&self.manifest.ca_owner])
            .collect()
    }

    fn check_addresses(&self) -> Result<()> {
        let mut users = HashMap::new();
        for instance in self.instances.iter().filter(|instance| instance.is_node()) {
            for address in instance.list_addresses().with_context(|| instance.path.clone())? {
                let port = address.rsplit(':').next().unwrap_or_default().to_owned();
                if let Some(other) = users.insert((address.get_host(), port), &instance.path) {
                    bail!(
                        "{other} and {} both use {address}; change a host or `port`",
                        instance.path
                    );
                }
            }
        }
        Ok(())
    }

    fn check_witnesses(&self) -> Result<()> {
        for instance in &self.instances {
            let names = match instance.role {
                Role::Signer => {
                    &self.manifest.signers[&instance.name].replicas[instance.replica_index]
                        .witnesses
                }
                Role::Coordinator => &self.manifest.coordinator.witnesses,
                _ => continue,
            };
            let host = instance.get_address(0)?.get_host();
            for name in names {
                let witness = self.get_witness(name).with_context(|| instance.path.clone())?;
                ensure!(
                    self.manifest.test_cluster || witness.get_address(0)?.get_host() != host,
                    "{}: its witness `{name}` is on the same host, where one restore rolls back both",
                    instance.path
                );
            }
        }
        Ok(())
    }
}

fn list_instances(manifest: &Manifest) -> Result<Vec<Instance>> {
    let Manifest { witnesses, signers, groups, coordinator, clients, services, .. } = manifest;
    let (mut instances, mut roles) = (Vec::new(), HashMap::new());
    let mut add_replicas = |role, name: &Name, owner: &Name, hosts: Vec<&String>, port| {
        // A name is an identity, and so a set of rights.
        if let Some(other_role) = roles.insert(name.clone(), role) {
            bail!("`{name}` is both a {other_role} and a {role}");
        }
        ensure!(!hosts.is_empty(), "{role} `{name}`: expected at least 1 host, got 0");
        for (replica_index, host) in hosts.into_iter().enumerate() {
            let (name, owner, host) = (name.clone(), owner.clone(), host.clone());
            let path = format!("{role}s/{name}");
            let mut instance = Instance { path, role, name, owner, replica_index, host, port };
            if instance.is_node() {
                let address = instance
                    .get_address(0)
                    .with_context(|| format!("{role} `{}`", instance.name))?;
                let host = address.get_host();
                ensure!(
                    !host.is_empty(),
                    "{role} `{}`: expected a host, got {:?}",
                    instance.name,
                    instance.host
                );
                instance.path = format!("hosts/{host}/{role}.{}", instance.name);
            }
            instances.push(instance);
        }
        Ok(())
    };
    for (name, Witness { owner, host, port, .. }) in witnesses {
        add_replicas(Role::Witness, name, owner, vec![host], port.unwrap_or(7100))?;
    }
    for (name, Signer { owner, replicas, port, .. }) in signers {
        let hosts = replicas.iter().map(|replica| &replica.host).collect();
        add_replicas(Role::Signer, name, owner, hosts, port.unwrap_or(7101))?;
    }
    for (name, Group { owner, hosts, port, .. }) in groups {
        add_replicas(Role::Group, name, owner, hosts.iter().collect(), port.unwrap_or(7102))?;
    }
    let Coordinator { owner, name, members, port, .. } = coordinator;
    let hosts = members.iter().map(|member| &member.host).collect();
    add_replicas(Role::Coordinator, name, owner, hosts, port.unwrap_or(7103))?;
    let no_host = String::new();
    for (name, client) in clients {
        add_replicas(Role::Client, name, &client.owner, vec![&no_host], 0)?;
    }
    for (name, service) in services {
        add_replicas(Role::Service, name, &service.owner, vec![&no_host], 0)?;
    }
    Ok(instances)
}
