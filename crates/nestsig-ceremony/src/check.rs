//! Offline validation of a configuration and of every file that it names.

use std::path::Path;

use anyhow::{Context, Result};
use nestsig_config::{
    CoordinatorConfig, GroupConfig, HexBytes, SignerConfig, StoreConfig, Topology, WitnessConfig,
    files, read_enrollments,
};

use crate::descriptor::{compute_group_key, parse_key};
use crate::directory::{read_audit_public_key, read_public_key};
use crate::file_kind::FileKind;
use crate::{load_credentials, verify_enrollments};

/// Validates a role's configuration or a topology, and returns a one-line summary of it.
pub fn check_file(path: &Path) -> Result<String> {
    match FileKind::detect(path)? {
        FileKind::Signer => {
            let config = SignerConfig::load(path)?;
            load_credentials(&config.node, &config.tls)?;
            let enrollments =
                check_enrollments(&config.enrollments, read_public_key(&config.key)?)?;
            Ok(format!("signer `{}`, {enrollments}", config.node.name))
        }
        FileKind::Group => {
            let config = GroupConfig::load(path)?;
            load_credentials(&config.node, &config.tls)?;
            let key = compute_group_key(config.children.iter().map(|child| child.key))
                .with_context(|| format!("{}: children", path.display()))?;
            Ok(format!(
                "group `{}`, {}",
                config.node.name,
                check_enrollments(&config.enrollments, key)?
            ))
        }
        FileKind::Witness => {
            let config = WitnessConfig::load(path)?;
            let pin = HexBytes(load_credentials(&config.node, &config.tls)?.get_identity().pin);
            Ok(format!(
                "witness `{}`, pin {pin}, signers: {}",
                config.node.name,
                config.signers.len()
            ))
        }
        FileKind::Coordinator => {
            let config = CoordinatorConfig::load(path)?;
            load_credentials(&config.node, &config.tls)?;
            for child in &config.children {
                parse_key(&child.key)
                    .with_context(|| format!("{}: child `{}`", path.display(), child.name))?;
            }
            if let StoreConfig::Postgres { url_file, .. } = &config.store {
                files::read_secret_text(url_file)?;
            }
            let audit_key = read_audit_public_key(&config.audit_secret_key)?;
            Ok(format!(
                "coordinator `{}`, audit key {audit_key}, trees: {}",
                config.node.name,
                config.trees.len()
            ))
        }
        FileKind::Topology => {
            let Topology { signers, groups, trees, .. } = Topology::load(path)?;
            Ok(format!(
                "topology, signers: {}, groups: {}, trees: {}",
                signers.len(),
                groups.len(),
                trees.len()
            ))
        }
    }
}

fn check_enrollments(path: &Path, own_key: HexBytes<33>) -> Result<String> {
    let enrollments = read_enrollments(path)?;
    verify_enrollments(&enrollments, parse_key(&own_key)?)
        .with_context(|| path.display().to_string())?;
    Ok(format!("key {own_key}, trees: {}", enrollments.len()))
}
