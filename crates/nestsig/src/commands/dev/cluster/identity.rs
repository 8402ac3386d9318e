//! The keys and certificates of a test cluster.

use std::num::NonZeroU16;
use std::path::Path;

use anyhow::Result;
use nestsig_ceremony::{CertificateAuthority, NodeDirectory, file_names};
use nestsig_client::Role;
use nestsig_config::{KeyProtection, Name, WitnessConfig, files};
use rayon::prelude::*;

use super::plan::{Node, Plan};
use super::{CLIENT_DIRECTORY, write_generated_file};

/// Decrypts the signer's key beside it. A passphrase would add a second of scrypt to each restart.
pub(super) const IDENTITY_FILE: &str = "identity.key";
const VALIDITY_DAYS: NonZeroU16 = NonZeroU16::new(365).unwrap();

pub(super) fn get_key_protection(node: &Node) -> KeyProtection {
    KeyProtection::IdentityFile(node.directory.join(IDENTITY_FILE))
}

/// Creates the missing keys, and issues a certificate to each node and to the client.
pub(super) fn write_identities(plan: &Plan, cluster_directory: &Path) -> Result<()> {
    let ca_directory = cluster_directory.join("ca");
    if !ca_directory.join(file_names::CA_CERTIFICATE).exists() {
        CertificateAuthority::create(&ca_directory)?;
    }
    let authority = CertificateAuthority::open(&ca_directory)?;
    let client_directory = NodeDirectory::new(cluster_directory.join(CLIENT_DIRECTORY));
    write_certificate(&authority, &client_directory, &plan.client_name, &[])?;

    // Replica 0 goes first, so that only one replica generates a key that none of them has.
    let (first_replicas, other_replicas): (Vec<_>, Vec<_>) =
        plan.nodes.iter().partition(|node| node.replica == 0);
    for nodes in [first_replicas, other_replicas] {
        nodes.into_par_iter().try_for_each(|node| {
            let hosts = [plan.processes[node.process_index].host.clone(), "localhost".into()];
            let hosts: &[_] = if node.role == Role::Coordinator { &hosts } else { &[] };
            write_certificate(&authority, &node.directory, &node.name, hosts)?;
            match node.role {
                Role::Signer => write_signer_key(node, plan),
                Role::Coordinator => write_audit_key(node, plan),
                Role::Witness => Ok(WitnessConfig::create_signer_records(
                    &node.directory.join(file_names::CONFIG),
                )?),
                Role::Group => Ok(()),
            }
        })?;
    }
    Ok(())
}

fn write_certificate(
    authority: &CertificateAuthority,
    directory: &NodeDirectory,
    name: &Name,
    hosts: &[String],
) -> Result<()> {
    files::create_private_directory(directory.path())?;
    let request = directory.request_certificate(name, hosts)?;
    let certificate = authority.issue_certificate(&request, name, hosts, VALIDITY_DAYS)?;
    write_generated_file(&directory.join(file_names::TLS_CERTIFICATE), certificate)?;
    write_generated_file(&directory.join(file_names::CA_CERTIFICATE), authority.certificate_pem())
}

fn write_signer_key(node: &Node, plan: &Plan) -> Result<()> {
    if node.directory.join(file_names::SIGNER_KEY).exists() {
        return Ok(());
    }
    let identity_path = node.directory.join(IDENTITY_FILE);
    if !identity_path.exists() {
        KeyProtection::create_identity_file(&identity_path)?;
    }
    let Some(source) = find_replica_with_file(node, plan, file_names::SIGNER_KEY) else {
        return node.directory.generate_signer_key(&get_key_protection(node));
    };
    let [source, destination] =
        [source, node].map(|node| node.directory.get_key_file(&get_key_protection(node)));
    Ok(destination.write_secret_key(&source.read_secret_key()?)?)
}

fn write_audit_key(node: &Node, plan: &Plan) -> Result<()> {
    let path = node.directory.join(file_names::AUDIT_KEY);
    if path.exists() {
        return Ok(());
    }
    let Some(source) = find_replica_with_file(node, plan, file_names::AUDIT_KEY) else {
        return node.directory.generate_audit_key();
    };
    let key = files::read_secret_text(&source.directory.join(file_names::AUDIT_KEY))?;
    Ok(files::create_secret_file(&path, key.as_bytes())?)
}

fn find_replica_with_file<'a>(node: &Node, plan: &'a Plan, file_name: &str) -> Option<&'a Node> {
    plan.get_replicas(&node.name).find(|replica| replica.directory.join(file_name).exists())
}
