//! Offline validation of a configuration and of every file that it names.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use nestsig_client::ClusterFile;
use nestsig_config::{
    CoordinatorConfig, GroupConfig, HexBytes, Name, SignerConfig, Topology, WitnessConfig, files,
    read_enrollments,
};
use nestsig_host::audit_log;
use nestsig_host::settings::load_tls_files;

use crate::certificate::{read_hosts, verify_certificate};
use crate::checklist::EnrolledTree;
use crate::descriptor::{compute_group_key, parse_key};
use crate::directory::{read_audit_public_key, read_public_key};
use crate::file_kind::FileKind;
use crate::tls_settings::{TlsSettings, is_json};
use crate::{checklist, load_credentials, verify_enrollments};

/// What [`check_file`] found in a valid file.
#[derive(Default)]
pub struct CheckReport {
    /// One line that describes the file.
    pub summary: String,
    /// What will or may fail, and the unmet items of the production checklist.
    pub warnings: Vec<String>,
    /// The configuration if it is a coordinator's, whose trees and store the caller checks.
    pub coordinator: Option<CoordinatorConfig>,
    /// If it is a signer's, its enrolled trees.
    pub trees: Vec<EnrolledTree>,
    /// The configuration if it is a signer's, which the caller compares with those of its replicas.
    pub signer: Option<SignerConfig>,
}

/// Validates a role's configuration, a topology or a cluster file.
pub fn check_file(path: &Path) -> Result<CheckReport> {
    if is_json(path) {
        let mut warnings = check_tls_files(path, &TlsSettings::read_cluster_file(path)?)?;
        let pins = ClusterFile::load(path)?.trees.unwrap_or_default();
        pins.validate().with_context(|| path.display().to_string())?;
        warnings.extend(checklist::review_pins(&pins));
        let summary = "client credentials".into();
        return Ok(CheckReport { summary, warnings, ..CheckReport::default() });
    }
    let (kind, mut report) = (FileKind::detect(path)?, CheckReport::default());
    report.summary = summarize_file(path, kind, &mut report)?;
    if !matches!(kind, FileKind::Topology) {
        report.warnings.extend(check_tls_files(path, &TlsSettings::read_config(path)?)?);
    }
    Ok(report)
}

/// Verifies the certificate as its peers will, and returns warnings.
fn check_tls_files(config_path: &Path, settings: &TlsSettings) -> Result<Vec<String>> {
    let credentials = load_tls_files(&settings.files)?;
    let mut warnings = credentials.list_expiry_warnings();
    if let Err(error) = verify_certificate(&credentials, &settings.files, settings.sides) {
        // The peers may trust other CAs than this node does.
        if !error.downcast_ref().is_some_and(nestsig_tls::Error::is_unknown_issuer) {
            return Err(error);
        }
        warnings.push(format!("{error:#}"));
    }
    let (key, directory) = (&settings.files.key, files::get_parent_directory(config_path));
    let (key_metadata, user_id) = (key.metadata()?, directory.metadata()?.uid());
    if ![0, key_metadata.uid()].contains(&user_id) && key_metadata.mode() & 0o040 == 0 {
        let (key, directory) = (key.display(), directory.display());
        warnings.push(format!("user {user_id}, who owns {directory}, cannot read {key}"));
    }
    Ok(warnings)
}

/// Loads the file as its node does, adds its findings to `report`, and returns one line that describes it.
fn summarize_file(path: &Path, kind: FileKind, report: &mut CheckReport) -> Result<String> {
    match kind {
        FileKind::Signer => {
            let config = &*report.signer.insert(SignerConfig::load(path)?);
            load_credentials(&config.node, &config.tls)?;
            config.audit_log.iter().try_for_each(audit_log::check_path)?;
            let entries = read_enrollments(&config.enrollments)?;
            let allows_counterparty = entries.iter().any(|entry| entry.allow_counterparty);
            report.warnings = checklist::review_signer(path, config, allows_counterparty);
            report.trees = checklist::list_trees(config, entries);
            let enrolled_trees = BTreeSet::from_iter(report.trees.iter().map(|tree| &tree.name));
            for tree in
                config.policy.trees.iter().flatten().filter(|tree| !enrolled_trees.contains(*tree))
            {
                report.warnings.push(format!("policy.trees: `{tree}` is not enrolled"));
            }
            let enrollments = check_enrollments(
                &config.enrollments,
                read_public_key(&config.key)?,
                &config.parents,
            )?;
            let index = config.replication.as_ref().map(|table| table.index);
            let index = index.map(|index| format!(", replication.index {index}"));
            Ok(format!("signer `{}`, {enrollments}{}", config.node.name, index.unwrap_or_default()))
        }
        FileKind::Group => {
            let config = GroupConfig::load(path)?;
            load_credentials(&config.node, &config.tls)?;
            let key = compute_group_key(config.children.iter().map(|child| child.key))
                .with_context(|| format!("{}: children", path.display()))?;
            Ok(format!(
                "group `{}`, {}",
                config.node.name,
                check_enrollments(&config.enrollments, key, &config.parents)?
            ))
        }
        FileKind::Witness => {
            let config = WitnessConfig::load(path)?;
            if !config.coordinators.is_empty() {
                files::check_file_path(&config.get_checkpoint_path(path))
                    .context("checkpoint_file")?;
            }
            let pin = HexBytes(load_credentials(&config.node, &config.tls)?.get_identity().pin);
            Ok(format!(
                "witness `{}`, pin {pin}, signers: {}, coordinators: {}",
                config.node.name,
                config.signers.len(),
                config.coordinators.len()
            ))
        }
        FileKind::Coordinator => {
            let config = report.coordinator.insert(CoordinatorConfig::load(path)?);
            load_credentials(&config.node, &config.tls)?;
            config.audit_log.iter().try_for_each(audit_log::check_path)?;
            report.warnings = checklist::review_coordinator(config);
            if read_hosts(&config.tls.certificate)?.is_empty() {
                let certificate = config.tls.certificate.display();
                report.warnings.push(format!("{certificate} lists no host for clients' URLs"));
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

fn check_enrollments(path: &Path, own_key: HexBytes<33>, parents: &[Name]) -> Result<String> {
    let enrollments = read_enrollments(path)?;
    verify_enrollments(&enrollments, parse_key(&own_key)?, parents)
        .with_context(|| path.display().to_string())?;
    Ok(format!("key {own_key}, trees: {}", enrollments.len()))
}
