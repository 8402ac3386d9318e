//! What an owner sees before it confirms a bundle.

use std::collections::HashSet;

use anyhow::Result;
use nestsig_config::Name;
use serde::Serialize;

use super::generate::Generator;
use super::manifest::{Deployment, Manifest, Role, Settings};
use crate::checklist::{UNGUARDED_TREE_RISK, format_tree_names};
use crate::edit::encode_item;

/// Describes every tree, and each of `owner`'s nodes once.
pub(super) fn describe_deployment(
    deployment: &Deployment,
    generator: &Generator,
    owner: &Name,
) -> Result<Vec<String>> {
    let (manifest, mut lines) = (&deployment.manifest, Vec::new());
    for invitation in &generator.invitations {
        lines.push(format!(
            "tree {}: key {}",
            invitation.tree,
            invitation.compute_tree_key()?.key()
        ));
    }
    if let Some(invitation) = generator.invitations.first() {
        lines.push(format!("audit key: {}", invitation.audit_public_key));
    }
    if manifest.test_cluster {
        lines.push(
            "test_cluster: witnesses may share a host with their nodes. Never use this with funds."
                .into(),
        );
    }
    let own_instances = deployment.list_own_instances(owner);
    for instance in own_instances.filter(|instance| instance.replica_index == 0) {
        let (name, mut details) = (&instance.name, Vec::new());
        details.extend(
            generator.descriptors.get(name).map(|descriptor| format!("key: {}", descriptor.key)),
        );
        details.extend(generator.get_memberships(name).iter().map(|membership| {
            format!(
                "key path: {} > {}",
                membership.invitation.tree,
                membership.name_path.join(" > ")
            )
        }));
        let settings = match instance.role {
            Role::Signer => {
                let signer = &manifest.signers[name];
                details.push(format!("policy: {}", format_value(&signer.policy)?));
                if signer.allow_counterparty {
                    details.push("allows counterparties, which lowers its key's estimated security to 86 bits".into());
                }
                for (replica, settings) in deployment.get_replicas(name).zip(&signer.replicas) {
                    let witnesses = settings.witnesses.iter().map(|name| {
                        let witness = deployment.get_witness(name)?;
                        Ok(format!("{name} (owner {})", witness.owner))
                    });
                    let witnesses = witnesses.collect::<Result<Vec<_>>>()?.join(", ");
                    details.push(format!(
                        "replica {}: witnesses {witnesses}",
                        replica.get_address(0)?
                    ));
                }
                &signer.settings
            }
            Role::Coordinator => {
                for (name, client) in &manifest.clients {
                    details.push(format!("client {name}: {}", format_value(&client.rights)?));
                }
                &manifest.coordinator.settings
            }
            Role::Group => &manifest.groups[name].settings,
            Role::Witness => &manifest.witnesses[name].settings,
            Role::Client | Role::Service => &Settings::new(),
        };
        if !settings.is_empty() {
            details.push(format!("settings: {}", format_value(settings)?));
        }
        lines.push(format!("{} {name}", instance.role));
        lines.extend(details.into_iter().map(|detail| format!("  {detail}")));
    }
    Ok(lines)
}

/// Returns a warning if no signer of some tree has an approver.
pub(super) fn review_policies(deployment: &Deployment, generator: &Generator) -> Option<String> {
    let Manifest { signers, trees, .. } = &deployment.manifest;
    let guarded_trees: HashSet<_> = (signers.iter())
        .filter(|(_, signer)| signer.policy.get_approver().is_some())
        .flat_map(|(name, _)| generator.get_memberships(name))
        .map(|membership| &membership.invitation.tree)
        .collect();
    let names = format_tree_names(trees.keys().filter(|tree| !guarded_trees.contains(tree)))?;
    Some(format!("checklist: no signer has an approver for {names}. So {UNGUARDED_TREE_RISK}"))
}

fn format_value(value: &impl Serialize) -> Result<String> {
    Ok(encode_item(value)?.to_string())
}
