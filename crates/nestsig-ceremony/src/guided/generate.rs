//! Each instance's files, as a function of the manifest and everybody's public keys.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_client::{ClusterFile, CoordinatorUrls, TreePins};
use nestsig_config::{
    Address, AuditLogConfig, CoordinatorConfig, Enrollment, FormatVersion, GroupConfig, HexBytes,
    KeyProtection, Name, NodeConfig, ReplicaPeer, ReplicationConfig, SignerConfig, StoreConfig,
    StoreMember, WitnessConfig, encode_enrollments, files,
};
use nestsig_musig::SecretKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::compute_digest;
use super::exchange::{KeysByPath, PublicKeys, encode_json};
use super::installation::FieldsByFile;
use super::keys::get_identity_path;
use super::manifest::{Deployment, Instance, Role, Settings};
use super::merge::parse_fields;
use crate::descriptor::parse_key;
use crate::file_names::{CLUSTER, CONFIG, DESCRIPTOR, ENROLLMENTS};
use crate::{Descriptor, Invitation, WitnessDescriptor, defaults, verify_enrollments};

const AUDIT_LOG: &str = "audit.jsonl";
/// A coordinator's ports after that of gRPC.
const HTTP_PORT_OFFSET: u16 = 1;
const STORE_PORT_OFFSET: u16 = 2;

/// A node's place in one tree.
pub(super) struct Membership {
    /// The names from the top-level node down to this one.
    pub(super) name_path: Vec<Name>,
    pub(super) invitation: Invitation,
}

pub(super) struct Generator<'a> {
    deployment: &'a Deployment,
    keys: &'a KeysByPath,
    /// Those of all signers and groups.
    pub(super) descriptors: BTreeMap<&'a Name, Descriptor>,
    /// Each tree's invitation to its top-level nodes.
    pub(super) invitations: Vec<Invitation>,
    memberships: BTreeMap<Name, Vec<Membership>>,
}

/// Fails if the manifest gives any instance an invalid file, so that no key is created for it.
pub(super) fn check_settings(deployment: &Deployment) -> Result<()> {
    let create_placeholder = |instance: &Instance| {
        let digest = compute_digest(&instance.name)?;
        let signer_key = Some(HexBytes(SecretKey::from_bytes(&digest.0)?.public_key().to_bytes()));
        let (witness_pin, audit_key) = (Some(digest), Some(digest));
        Ok((
            instance.path.clone(),
            PublicKeys { signer_key, witness_pin, audit_key, ..Default::default() },
        ))
    };
    let keys = deployment.instances.iter().map(create_placeholder).collect::<Result<_>>()?;
    let generator = Generator::new(deployment, &keys)?;
    deployment
        .instances
        .iter()
        .try_for_each(|instance| generator.generate_files(instance).map(drop))
}

impl<'a> Generator<'a> {
    /// Fails unless `keys` has every key of every node, and a node's replicas agree.
    pub(super) fn new(deployment: &'a Deployment, keys: &'a KeysByPath) -> Result<Self> {
        let (descriptors, invitations, memberships) = Default::default();
        let mut generator = Self { deployment, keys, descriptors, invitations, memberships };
        for name in &deployment.topology.signers {
            let key = generator.get_shared_key(name, "signer_key", |keys| keys.signer_key)?;
            parse_key(&key).with_context(|| format!("signer `{name}`"))?;
            let addresses = generator.list_addresses(name, 0)?;
            generator.descriptors.insert(
                name,
                Descriptor { version: FormatVersion, name: name.clone(), key, addresses },
            );
        }
        for (name, children) in &deployment.topology.groups {
            let addresses = generator.list_addresses(name, 0)?;
            let descriptor = Descriptor::combine(
                name.clone(),
                addresses,
                &generator.list_descriptors(children),
            )?;
            generator.descriptors.insert(name, descriptor);
        }
        for name in deployment.manifest.witnesses.keys() {
            generator.describe_witness(name)?;
        }
        let coordinator = &deployment.manifest.coordinator.name;
        let audit_key =
            generator.get_shared_key(coordinator, "audit_key", |keys| keys.audit_key)?;
        for (tree, children) in &deployment.topology.trees {
            let invitation = Invitation::new(
                tree.clone(),
                coordinator,
                audit_key,
                generator.list_keys(children),
            );
            invitation.compute_tree_key().with_context(|| format!("tree `{tree}`"))?;
            generator.invite_children(&invitation, &[], children);
            generator.invitations.push(invitation);
        }
        Ok(generator)
    }

    pub(super) fn get_memberships(&self, name: &Name) -> &[Membership] {
        self.memberships.get(name).map_or(&[], Vec::as_slice)
    }

    /// Returns the name and the text of each file.
    pub(super) fn generate_files(
        &self,
        instance: &Instance,
    ) -> Result<Vec<(&'static str, String)>> {
        let generate = || {
            let mut outputs = match instance.role {
                Role::Witness => vec![
                    (CONFIG, files::encode_toml(&self.build_witness(instance)?)?),
                    (DESCRIPTOR, files::encode_toml(&self.describe_witness(&instance.name)?)?),
                ],
                Role::Signer => vec![(CONFIG, files::encode_toml(&self.build_signer(instance)?)?)],
                Role::Group => vec![(CONFIG, files::encode_toml(&self.build_group(instance)?)?)],
                Role::Coordinator => {
                    vec![(CONFIG, files::encode_toml(&self.build_coordinator(instance)?)?)]
                }
                Role::Client => vec![(CLUSTER, encode_json(&self.build_cluster_file(instance)?)?)],
                Role::Service => Vec::new(),
            };
            if let Some(descriptor) = self.descriptors.get(&instance.name) {
                let enrollments = encode_enrollments(&self.build_enrollments(descriptor)?)?;
                outputs.push((DESCRIPTOR, files::encode_toml(descriptor)?));
                outputs.push((ENROLLMENTS, String::from_utf8(enrollments)?));
            }
            anyhow::Ok(outputs)
        };
        generate().with_context(|| format!("{} `{}`", instance.role, instance.name))
    }

    pub(super) fn generate_fields(&self, instance: &Instance) -> Result<FieldsByFile> {
        let files = self.generate_files(instance)?.into_iter();
        files.map(|(name, text)| Ok((name.into(), parse_fields(name, &text)?))).collect()
    }

    /// The topology limits the depth of this recursion.
    fn invite_children(
        &mut self,
        invitation: &Invitation,
        parent_path: &[Name],
        children: &[Name],
    ) {
        for child in children {
            let name_path = [parent_path, std::slice::from_ref(child)].concat();
            if let Some(group) = self.deployment.manifest.groups.get(child) {
                let extended = invitation.extend_path(child, self.list_keys(&group.children));
                self.invite_children(&extended, &name_path, &group.children);
            }
            let membership = Membership { name_path, invitation: invitation.clone() };
            self.memberships.entry(child.clone()).or_default().push(membership);
        }
    }

    fn get_shared_key<T: PartialEq>(
        &self,
        name: &Name,
        field: &str,
        get_key: impl Fn(&PublicKeys) -> Option<T>,
    ) -> Result<T> {
        let mut shared_key = None;
        for Instance { path, .. } in self.deployment.get_replicas(name) {
            let key = self
                .keys
                .get(path)
                .and_then(&get_key)
                .with_context(|| format!("{path}: expected a {field}"))?;
            ensure!(
                shared_key.is_none_or(|other| other == key),
                "{path}: its {field} differs from that of another replica"
            );
            shared_key = Some(key);
        }
        shared_key.with_context(|| format!("`{name}` has no replica"))
    }

    fn list_addresses(&self, name: &Name, port_offset: u16) -> Result<Vec<Address>> {
        self.deployment
            .get_replicas(name)
            .map(|instance| instance.get_address(port_offset))
            .collect()
    }

    fn list_descriptors(&self, names: &[Name]) -> Vec<Descriptor> {
        names.iter().map(|name| self.descriptors[name].clone()).collect()
    }

    fn list_keys(&self, names: &[Name]) -> Vec<HexBytes<33>> {
        names.iter().map(|name| self.descriptors[name].key).collect()
    }

    fn list_parents(&self, name: &Name) -> Vec<Name> {
        let parents = self
            .get_memberships(name)
            .iter()
            .map(|membership| membership.invitation.parent.clone());
        BTreeSet::from_iter(parents).into_iter().collect()
    }

    fn describe_witness(&self, name: &Name) -> Result<WitnessDescriptor> {
        let address = self.deployment.get_witness(name)?.get_address(0)?;
        let pin = self.get_shared_key(name, "witness_pin", |keys| keys.witness_pin)?;
        Ok(WitnessDescriptor { version: FormatVersion, name: name.clone(), address, pin })
    }

    fn describe_witnesses(&self, names: &[Name]) -> Result<Vec<WitnessDescriptor>> {
        names.iter().map(|name| self.describe_witness(name)).collect()
    }

    /// Metrics are plain HTTP, so they are served only on loopback.
    fn build_node(&self, instance: &Instance) -> Result<NodeConfig> {
        let mut metrics_listen = select_listen_address(&instance.get_metrics_address()?)?;
        if !metrics_listen.ip().is_loopback() {
            metrics_listen.set_ip(IpAddr::V4(Ipv4Addr::LOCALHOST));
        }
        let has_witnesses = matches!(instance.role, Role::Signer | Role::Coordinator);
        Ok(NodeConfig {
            metrics_listen: Some(metrics_listen),
            test_cluster: has_witnesses && self.deployment.manifest.test_cluster,
            ..NodeConfig::new(instance.name.clone())
        })
    }

    fn build_witness(&self, instance: &Instance) -> Result<WitnessConfig> {
        let (manifest, name) = (&self.deployment.manifest, &instance.name);
        let listen = select_listen_address(&instance.get_address(0)?)?;
        let mut config = defaults::build_witness_config(self.build_node(instance)?, listen);
        for (signer_name, signer) in &manifest.signers {
            if signer.replicas.iter().any(|replica| replica.witnesses.contains(name)) {
                config.signers.push(signer_name.clone());
            }
        }
        if manifest.coordinator.witnesses.contains(name) {
            config.coordinators.push(manifest.coordinator.name.clone());
        }
        apply_settings(config, &manifest.witnesses[name].settings, WitnessConfig::validate)
    }

    fn build_signer(&self, instance: &Instance) -> Result<SignerConfig> {
        let signer = &self.deployment.manifest.signers[&instance.name];
        let config = SignerConfig {
            parents: self.list_parents(&instance.name),
            audit_log: Some(build_audit_log()),
            replication: self.build_replication(instance)?,
            ..defaults::build_signer_config(
                self.build_node(instance)?,
                select_listen_address(&instance.get_address(0)?)?,
                KeyProtection::IdentityFile(get_identity_path(&instance.name).into()),
                signer.policy.clone(),
                &self.describe_witnesses(&signer.replicas[instance.replica_index].witnesses)?,
            )
        };
        apply_settings(config, &signer.settings, SignerConfig::validate)
    }

    /// Exactly three replicas share their reservations, if the signer takes any.
    fn build_replication(&self, instance: &Instance) -> Result<Option<ReplicationConfig>> {
        let signer = &self.deployment.manifest.signers[&instance.name];
        if !signer.allow_counterparty || signer.replicas.len() != ReplicationConfig::REPLICA_COUNT {
            return Ok(None);
        }
        let own_witnesses = &signer.replicas[instance.replica_index].witnesses;
        let earlier_replicas = &signer.replicas[..instance.replica_index];
        for witness in earlier_replicas.iter().flat_map(|replica| &replica.witnesses) {
            ensure!(
                !own_witnesses.contains(witness),
                "witnesses: two replicas have `{witness}`; {}",
                ReplicationConfig::SHARED_WITNESS_ERROR
            );
        }
        let addresses = self.list_addresses(&instance.name, 0)?;
        let replicas = signer.replicas.iter().zip(addresses).map(|(replica, address)| {
            let witness =
                replica.witnesses.first().context("witnesses: expected at least 1, got 0")?;
            Ok(ReplicaPeer { address, witness: witness.clone() })
        });
        let (index, replicas) =
            (instance.replica_index.try_into()?, replicas.collect::<Result<_>>()?);
        Ok(Some(ReplicationConfig { index, replicas }))
    }

    fn build_group(&self, instance: &Instance) -> Result<GroupConfig> {
        let group = &self.deployment.manifest.groups[&instance.name];
        let mut children = self.list_descriptors(&group.children);
        children.sort_by(|left, right| left.name.cmp(&right.name));
        let listen = select_listen_address(&instance.get_address(0)?)?;
        let config = GroupConfig {
            parents: self.list_parents(&instance.name),
            ..defaults::build_group_config(self.build_node(instance)?, listen, &children)
        };
        apply_settings(config, &group.settings, GroupConfig::validate)
    }

    fn build_coordinator(&self, instance: &Instance) -> Result<CoordinatorConfig> {
        let Deployment { manifest, topology, .. } = self.deployment;
        let mut config = defaults::build_coordinator_config(
            self.build_node(instance)?,
            select_listen_address(&instance.get_address(0)?)?,
            select_listen_address(&instance.get_address(HTTP_PORT_OFFSET)?)?,
            &self.describe_witnesses(&manifest.coordinator.witnesses)?,
        );
        if manifest.coordinator.members.len() > 1 {
            config.store = self.build_replicated_store(instance, &config.store)?;
        }
        for (name, client) in &manifest.clients {
            let mut fields = client.rights.clone();
            ensure!(
                fields.insert("name".into(), json!(name)).is_none(),
                "client `{name}`: unknown field `name`"
            );
            config.clients.push(
                serde_json::from_value(fields.into())
                    .with_context(|| format!("client `{name}`"))?,
            );
        }
        let children = BTreeSet::from_iter(topology.trees.values().flatten());
        config.children =
            children.into_iter().map(|name| self.descriptors[name].to_child_config()).collect();
        config.trees = topology.trees.clone();
        config.audit_log = Some(build_audit_log());
        apply_settings(config, &manifest.coordinator.settings, CoordinatorConfig::validate)
    }

    fn build_replicated_store(
        &self,
        instance: &Instance,
        embedded: &StoreConfig,
    ) -> Result<StoreConfig> {
        let members = &self.deployment.manifest.coordinator.members;
        let addresses = self.list_addresses(&instance.name, STORE_PORT_OFFSET)?;
        let listen = select_listen_address(&addresses[instance.replica_index])?;
        let peers = members
            .iter()
            .zip(addresses)
            .map(|(member, address)| StoreMember { id: member.id, address });
        Ok(serde_json::from_value(json!({
            "kind": "replicated",
            "directory": defaults::STORE_DIRECTORY,
            "witnesses": embedded.get_witnesses(),
            "member_id": members[instance.replica_index].id,
            "listen": listen,
            "members": Vec::from_iter(peers),
        }))?)
    }

    /// Pins the trees that the client may use.
    fn build_cluster_file(&self, instance: &Instance) -> Result<ClusterFile> {
        let Deployment { manifest, topology, .. } = self.deployment;
        let allowed_trees =
            manifest.clients[&instance.name].rights.get("trees").and_then(Value::as_array);
        let mut pins = TreePins::default();
        for (tree, children) in &topology.trees {
            if allowed_trees.is_none_or(|trees| trees.contains(&json!(tree))) {
                pins.insert_tree(tree, self.list_keys(children).into_iter().map(|key| key.0));
            }
        }
        let build_urls = |member: &Instance| {
            let (grpc, http) = (member.get_address(0)?, member.get_address(HTTP_PORT_OFFSET)?);
            Ok(CoordinatorUrls {
                http_url: format!("https://{http}"),
                grpc_url: format!("https://{grpc}"),
            })
        };
        Ok(ClusterFile {
            coordinators: self
                .deployment
                .get_replicas(&manifest.coordinator.name)
                .map(build_urls)
                .collect::<Result<_>>()?,
            client_tls: defaults::build_client_tls(Path::new("")),
            trees: Some(pins),
            signer_keys: Default::default(),
            processes: Vec::new(),
        })
    }

    /// Verifies that each key path leads from the node's key to its tree's.
    fn build_enrollments(
        &self,
        Descriptor { name, key, .. }: &Descriptor,
    ) -> Result<Vec<Enrollment>> {
        // A group leaves the decision to its signers.
        let allow_counterparty = self
            .deployment
            .manifest
            .signers
            .get(name)
            .is_none_or(|signer| signer.allow_counterparty);
        let enrollments = (self.get_memberships(name).iter())
            .map(|membership| membership.invitation.to_enrollment(key, allow_counterparty))
            .collect::<Result<Vec<_>>>()?;
        verify_enrollments(&enrollments, parse_key(key)?, &self.list_parents(name))?;
        Ok(enrollments)
    }
}

fn build_audit_log() -> AuditLogConfig {
    AuditLogConfig { file: AUDIT_LOG.into(), sync: true }
}

fn select_listen_address(address: &Address) -> Result<SocketAddr> {
    let (host, port) = address.rsplit_once(':').context("expected host:port")?;
    Ok((defaults::select_listen_ip(host), port.parse()?).into())
}

fn apply_settings<C: Serialize + DeserializeOwned>(
    config: C,
    settings: &Settings,
    validate: impl Fn(&C) -> nestsig_config::Result<()>,
) -> Result<C> {
    fn merge_tables(target: &mut Value, settings: &Settings) {
        for (field, value) in settings {
            match value {
                Value::Object(table) if target[field].is_object() => {
                    merge_tables(&mut target[field], table)
                }
                _ => target[field] = value.clone(),
            }
        }
    }
    // The review shows these from the manifest's own fields.
    for field in [
        "policy",
        "witnesses",
        "parents",
        "children",
        "trees",
        "clients",
        "enrollments",
        "replication",
        "tls",
    ] {
        ensure!(
            !settings.contains_key(field),
            "settings: `{field}` is generated, and cannot be set"
        );
    }
    let mut value = serde_json::to_value(config)?;
    merge_tables(&mut value, settings);
    let config = serde_json::from_value(value).context("settings")?;
    validate(&config)?;
    Ok(config)
}
