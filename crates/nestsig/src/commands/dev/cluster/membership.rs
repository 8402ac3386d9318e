//! The public part of the ceremony, in memory: descriptors go up and invitations come down.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::Result;
use nestsig_ceremony::{Descriptor, Invitation, WitnessDescriptor};
use nestsig_config::{Address, FormatVersion, Name, Topology};

use super::identity::get_key_protection;
use super::plan::{MAIN_ENDPOINT, Node, Plan};

/// Everything that the owners of a cluster would send each other.
pub(super) struct Membership<'a> {
    pub topology: &'a Topology,
    pub witnesses: Vec<WitnessDescriptor>,
    pub descriptors: HashMap<&'a Name, Descriptor>,
    /// The descriptors of each group's children.
    pub children: HashMap<&'a Name, Vec<Descriptor>>,
    pub parents: HashMap<&'a Name, BTreeSet<&'a Name>>,
    pub invitations: HashMap<&'a Name, Vec<Arc<Invitation>>>,
}

impl<'a> Membership<'a> {
    pub(super) fn new(topology: &'a Topology, plan: &'a Plan) -> Result<Self> {
        let witnesses = plan.iter_signer_witnesses();
        let mut membership = Self {
            topology,
            witnesses: witnesses.map(describe_witness).collect::<Result<_>>()?,
            descriptors: HashMap::new(),
            children: HashMap::new(),
            parents: HashMap::new(),
            invitations: HashMap::new(),
        };
        membership.collect_descriptors(plan)?;
        membership.distribute_invitations(plan)?;
        Ok(membership)
    }

    fn collect_descriptors(&mut self, plan: &Plan) -> Result<()> {
        for name in &self.topology.signers {
            let node = plan.get_first_replica(name);
            let key = node.directory.read_signer_public_key(&get_key_protection(node))?;
            let addresses = get_addresses(plan, name);
            let descriptor =
                Descriptor { version: FormatVersion, name: name.clone(), key, addresses };
            self.descriptors.insert(name, descriptor);
        }
        for (name, children) in &self.topology.groups {
            let children: Vec<_> =
                children.iter().map(|child| self.descriptors[child].clone()).collect();
            let descriptor =
                Descriptor::combine(name.clone(), get_addresses(plan, name), &children)?;
            self.descriptors.insert(name, descriptor);
            self.children.insert(name, children);
        }
        Ok(())
    }

    fn distribute_invitations(&mut self, plan: &'a Plan) -> Result<()> {
        let coordinator = &plan.coordinator_name;
        let audit_public_key =
            plan.get_first_replica(coordinator).directory.read_audit_public_key()?;
        for (tree, children) in &self.topology.trees {
            let keys = children.iter().map(|child| self.descriptors[child].key);
            let invitation = Invitation::new(tree.clone(), coordinator, audit_public_key, keys);
            self.invite_children(coordinator, children, &[Arc::new(invitation)]);
        }
        for (name, children) in self.topology.groups.iter().rev() {
            let keys = self.children[name].iter().map(|child| child.key);
            let received = self.invitations.get(name).into_iter().flatten();
            let extended: Vec<_> = received
                .map(|invitation| Arc::new(invitation.extend_path(name, keys.clone())))
                .collect();
            self.invite_children(name, children, &extended);
        }
        Ok(())
    }

    fn invite_children(
        &mut self,
        parent: &'a Name,
        children: &'a [Name],
        invitations: &[Arc<Invitation>],
    ) {
        for child in children {
            self.parents.entry(child).or_default().insert(parent);
            self.invitations.entry(child).or_default().extend_from_slice(invitations);
        }
    }
}

fn describe_witness(node: &Node) -> Result<WitnessDescriptor> {
    Ok(WitnessDescriptor {
        version: FormatVersion,
        name: node.name.clone(),
        address: node.endpoints[MAIN_ENDPOINT].address.clone(),
        pin: node.directory.read_tls_pin()?,
    })
}

fn get_addresses(plan: &Plan, name: &Name) -> Vec<Address> {
    plan.get_replicas(name).map(|node| node.endpoints[MAIN_ENDPOINT].address.clone()).collect()
}
