//! The configuration and enrollment files of a test cluster.

use std::collections::BTreeSet;

use anyhow::Result;
use nestsig_ceremony::{defaults, file_names};
use nestsig_client::Role;
use nestsig_config::{
    CallKind, ClientConfig, CoordinatorConfig, GroupConfig, KeyProtection, Name, NodeConfig,
    NonceQuotas, PolicyConfig, PolicyKind, ReplicaPeer, ReplicationConfig, SignerConfig,
    StoreConfig, StoreMember, StoreWitnessPeer, WitnessConfig, encode_enrollments, files,
};

use super::identity::IDENTITY_FILE;
use super::plan::{HTTP_ENDPOINT, MAIN_ENDPOINT, Node, Plan, STORE_ENDPOINT};
use super::witnesses::assign_witnesses;
use super::{ClusterOptions, Membership, write_generated_file};

pub(super) fn write_config(
    node: &Node,
    plan: &Plan,
    membership: &Membership,
    options: &ClusterOptions,
) -> Result<()> {
    let builder = ConfigBuilder { node, plan, membership, options };
    let config = match node.role {
        Role::Coordinator => files::encode_toml(&builder.build_coordinator()?),
        Role::Group => files::encode_toml(&builder.build_group()),
        Role::Signer => files::encode_toml(&builder.build_signer()),
        Role::Witness => files::encode_toml(&builder.build_witness()),
    }?;
    write_generated_file(&node.directory.join(file_names::CONFIG), config)?;

    if let Some(descriptor) = membership.descriptors.get(&node.name) {
        write_generated_file(
            &node.directory.join(file_names::DESCRIPTOR),
            files::encode_toml(descriptor)?,
        )?;
        let invitations = membership.invitations.get(&node.name).into_iter().flatten();
        let allow_counterparty = options.allow_counterparty || node.role == Role::Group;
        let enrollments = invitations
            .map(|invitation| invitation.to_enrollment(&descriptor.key, allow_counterparty))
            .collect::<Result<Vec<_>>>()?;
        let path = node.directory.join(file_names::ENROLLMENTS);
        write_generated_file(&path, encode_enrollments(&enrollments)?)?;
    }
    Ok(())
}

struct ConfigBuilder<'a> {
    node: &'a Node,
    plan: &'a Plan,
    membership: &'a Membership<'a>,
    options: &'a ClusterOptions,
}

impl ConfigBuilder<'_> {
    fn build_node(&self) -> NodeConfig {
        let Self { node, plan, options, .. } = self;
        let is_child = matches!(node.role, Role::Signer | Role::Group);
        let mut config = NodeConfig::new(node.name.clone());
        config.metrics_listen = Some(plan.processes[node.process_index].metrics.listen);
        config.worker_threads = options.worker_threads.filter(|_| is_child);
        config.test_cluster = node.role == Role::Coordinator;
        config.arithmetic = options.arithmetic;
        config.max_batch_delay_us =
            options.max_batch_delay_us.filter(|_| node.role == Role::Coordinator);
        config
    }

    fn get_parents(&self) -> Vec<Name> {
        let parents = self.membership.parents.get(&self.node.name).into_iter().flatten();
        parents.copied().cloned().collect()
    }

    fn build_witness(&self) -> WitnessConfig {
        let listen = self.node.endpoints[MAIN_ENDPOINT].listen;
        let mut config = defaults::build_witness_config(self.build_node(), listen);
        if self.plan.is_store_witness(self.node) {
            config.coordinators.push(self.plan.coordinator_name.clone());
        } else {
            config.signers.extend(self.membership.topology.signers.iter().cloned());
        }
        config
    }

    fn build_signer(&self) -> SignerConfig {
        let Self { node, plan, membership, options } = self;
        let assignments = assign_witnesses(plan, &node.name, options);
        let witnesses =
            assignments[node.replica].iter().map(|index| membership.witnesses[*index].clone());
        let witnesses = Vec::from_iter(witnesses);
        let replicas = plan.get_replicas(&node.name).zip(&assignments);
        let replicas = replicas.map(|(replica, witness_indexes)| ReplicaPeer {
            address: replica.endpoints[MAIN_ENDPOINT].address.clone(),
            witness: membership.witnesses[witness_indexes[0]].name.clone(),
        });
        let replicas = replicas.take(ReplicationConfig::REPLICA_COUNT).collect();
        let (replication, reserved) = match node.replica {
            _ if !options.can_share_reservations() || options.local_reservations => {
                (None, options.reserved_nonces)
            }
            // Its reservations would depend on one process.
            ReplicationConfig::REPLICA_COUNT.. => (None, Some(0)),
            index => {
                (Some(ReplicationConfig { index: index as u8, replicas }), options.reserved_nonces)
            }
        };
        SignerConfig {
            parents: self.get_parents(),
            vector_nonce_generation: self.options.vector_nonce_generation,
            nonces: NonceQuotas { reserved, ..Default::default() },
            replication,
            ..defaults::build_signer_config(
                NodeConfig { test_cluster: true, ..self.build_node() },
                self.node.endpoints[MAIN_ENDPOINT].listen,
                KeyProtection::IdentityFile(IDENTITY_FILE.into()),
                PolicyConfig::new(PolicyKind::AllowAll),
                &witnesses,
            )
        }
    }

    fn build_group(&self) -> GroupConfig {
        let listen = self.node.endpoints[MAIN_ENDPOINT].listen;
        let children = &self.membership.children[&self.node.name];
        GroupConfig {
            parents: self.get_parents(),
            ..defaults::build_group_config(self.build_node(), listen, children)
        }
    }

    fn build_coordinator(&self) -> Result<CoordinatorConfig> {
        let Membership { topology, descriptors, .. } = self.membership;
        let children: BTreeSet<_> = topology.trees.values().flatten().collect();
        let name = self.plan.client_name.clone();
        Ok(CoordinatorConfig {
            hedging: self.options.hedging,
            store: self.build_store()?,
            clients: vec![ClientConfig::new(name, CallKind::ALL)],
            children: children
                .into_iter()
                .map(|name| descriptors[name].to_child_config())
                .collect(),
            trees: topology.trees.clone(),
            ..defaults::build_coordinator_config(
                self.build_node(),
                self.node.endpoints[MAIN_ENDPOINT].listen,
                self.node.endpoints[HTTP_ENDPOINT].listen,
                &[],
            )
        })
    }

    fn build_store(&self) -> Result<StoreConfig> {
        let directory = match &self.options.store_dir {
            Some(parent) => std::path::absolute(parent.join(self.node.replica.to_string()))?,
            None => defaults::STORE_DIRECTORY.into(),
        };
        let ClusterOptions { erasure_purge_delay_s, retention_s, .. } = *self.options;
        let witnesses = self.plan.store_witness_names.iter().map(|name| StoreWitnessPeer {
            name: name.clone(),
            address: self.plan.get_first_replica(name).endpoints[MAIN_ENDPOINT].address.clone(),
        });
        if self.options.coordinators == 1 {
            return Ok(StoreConfig::Embedded {
                directory,
                cache_mib: None,
                erasure_purge_delay_s,
                retention_s,
                name: None,
                repeated_erasures: None,
                witnesses: witnesses.collect(),
            });
        }
        let members = self.plan.get_replicas(&self.node.name).map(|member| StoreMember {
            id: member.replica as u64,
            address: member.endpoints[STORE_ENDPOINT].address.clone(),
        });
        Ok(StoreConfig::Replicated {
            directory,
            member_id: self.node.replica as u64,
            listen: self.node.endpoints[STORE_ENDPOINT].listen,
            members: members.collect(),
            election_timeout_ms: None,
            log_retention_s: None,
            cache_mib: None,
            erasure_purge_delay_s,
            retention_s,
            name: None,
            repeated_erasures: None,
            witnesses: witnesses.collect(),
        })
    }
}
