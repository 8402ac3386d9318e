//! The two public files that move between owners: requests to the CA's owner, and the bundle back.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{FormatVersion, HexBytes, Name, files};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::current::COPY_ADVICE;
use super::manifest::{Deployment, Instance, Role, get_node_name};
use crate::CertificateAuthority;
use crate::certificate::compute_certificate_pin;
use crate::file_names::CA_CERTIFICATE;

pub(super) const BUNDLE_FILE: &str = "ceremony.bundle";
const CA_DIRECTORY: &str = "ca";

/// The public keys of one instance.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PublicKeys {
    pub(super) signing_request: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) signer_key: Option<HexBytes<33>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) witness_pin: Option<HexBytes<32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) audit_key: Option<HexBytes<32>>,
    /// Whether the owner has put another audit key into an existing coordinator's directory.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_audit_key_replaced: bool,
}

/// The keys of each instance, by its path.
pub(super) type KeysByPath = BTreeMap<String, PublicKeys>;

/// The keys of all instances of one owner.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Request {
    version: FormatVersion,
    pub(super) keys: KeysByPath,
    /// The TLS keys that any of the owner's directories has revoked.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) revoked_keys: BTreeSet<HexBytes<32>>,
}

impl Request {
    pub(super) fn get_file_name(owner: &Name) -> String {
        format!("{owner}.request")
    }
}

/// The keys and certificates of all instances of one manifest.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Bundle {
    version: FormatVersion,
    pub(super) manifest_digest: HexBytes<32>,
    pub(super) ca_certificate: String,
    pub(super) keys: KeysByPath,
    pub(super) certificates: BTreeMap<String, String>,
    /// The TLS keys that every instance refuses.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) revoked_keys: BTreeSet<HexBytes<32>>,
}

impl Bundle {
    /// Fails if a signer would pin a key for which `is_revoked` holds.
    pub(super) fn check_witness_pins(
        &self,
        is_revoked: impl Fn(&HexBytes<32>) -> bool,
    ) -> Result<()> {
        for (path, keys) in &self.keys {
            ensure!(
                !keys.witness_pin.as_ref().is_some_and(&is_revoked),
                "{BUNDLE_FILE} has a revoked key for {path}; once that witness has a new key, {COPY_ADVICE}"
            );
        }
        Ok(())
    }

    /// Returns the paths and certificates that `next` has dropped or replaced.
    pub(super) fn list_retired_certificates<'a>(
        &'a self,
        next: &'a Self,
    ) -> impl Iterator<Item = (&'a String, &'a String)> {
        self.certificates.iter().filter(|(path, text)| next.certificates.get(*path) != Some(text))
    }

    /// Keeps the revocations of `previous`, and adds the retired keys that no handover needs. A former replica
    /// serves until its successor does, and a former witness still gets its signers' freezes.
    fn inherit_revocations(&mut self, previous: &Self, ca_directory: &Path) -> Result<()> {
        let mut pins = previous.revoked_keys.clone();
        for (path, certificate) in previous.list_retired_certificates(self) {
            let name = get_node_name(path);
            let has_successor = path.starts_with("hosts/")
                && self.keys.keys().any(|other| get_node_name(other) == name);
            if !has_successor && !name.starts_with(&format!("{}.", Role::Witness)) {
                pins.insert(compute_certificate_pin(certificate)?);
                // Its owner may have rotated that key. A node's directory is named `ROLE.NAME`.
                let identity = name.split_once('.').map_or(name, |(_, identity)| identity);
                pins.extend(CertificateAuthority::list_recorded_pins(ca_directory, identity)?);
            }
        }
        // An instance may return to the manifest before anybody has confirmed its removal.
        for (path, certificate) in &self.certificates {
            if previous.certificates.get(path) != Some(certificate) {
                pins.remove(&compute_certificate_pin(certificate)?);
            }
        }
        self.revoked_keys.extend(pins);
        Ok(())
    }
}

/// The result of the CA owner's step.
pub(super) enum Issuance {
    /// The files that are absent, or lack an instance of the manifest.
    MissingRequests(Vec<String>),
    Complete(Bundle),
}

/// Collects the requests in `directory`, and issues the certificates that `previous` lacks. An owner
/// without a new instance needs no request.
pub(super) fn issue_bundle(
    deployment: &Deployment,
    directory: &Path,
    previous: Option<&Bundle>,
) -> Result<Issuance> {
    let (mut keys, mut missing_files) = (KeysByPath::new(), Vec::new());
    let mut revoked_keys = BTreeSet::new();
    for owner in deployment.list_owners() {
        let file_name = Request::get_file_name(owner);
        let request: Request = read_json(&directory.join(&file_name))?.unwrap_or_default();
        revoked_keys.extend(&request.revoked_keys);
        // Its other entries are ignored. They are instances that the manifest has dropped or given to another owner.
        for Instance { path, .. } in deployment.list_own_instances(owner) {
            if let Some(entry) =
                request.keys.get(path).or(previous.and_then(|bundle| bundle.keys.get(path)))
            {
                keys.insert(path.clone(), entry.clone());
            } else if !missing_files.contains(&file_name) {
                missing_files.push(file_name.clone());
            }
        }
    }
    if !missing_files.is_empty() {
        return Ok(Issuance::MissingRequests(missing_files));
    }
    super::generate::Generator::new(deployment, &keys)?;

    let (mut certificates, mut authority) = (BTreeMap::new(), None);
    for instance in &deployment.instances {
        let (path, request) = (&instance.path, &keys[&instance.path].signing_request);
        let earlier =
            previous.and_then(|bundle| bundle.keys.get(path).zip(bundle.certificates.get(path)));
        let certificate = match earlier {
            Some((entry, certificate)) if entry.signing_request == *request => certificate.clone(),
            _ => {
                let authority = match &mut authority {
                    Some(authority) => authority,
                    slot => slot.insert(open_authority(directory, previous.is_none())?),
                };
                let (hosts, days) = (
                    instance.list_certificate_hosts()?,
                    CertificateAuthority::draw_validity_days()?,
                );
                authority
                    .issue_certificate(request, &instance.name, &hosts, days)
                    .with_context(|| path.clone())?
            }
        };
        certificates.insert(path.clone(), certificate);
    }
    // The CA may have changed, and its key may be offline.
    let ca_path = directory.join(CA_DIRECTORY).join(CA_CERTIFICATE);
    let ca_certificate = match previous {
        Some(bundle) if !ca_path.exists() => bundle.ca_certificate.clone(),
        _ => files::read_text(&ca_path)?,
    };
    let (version, manifest_digest) = (FormatVersion, deployment.manifest_digest);
    let mut bundle =
        Bundle { version, manifest_digest, ca_certificate, keys, certificates, revoked_keys };
    previous
        .map(|previous| bundle.inherit_revocations(previous, &directory.join(CA_DIRECTORY)))
        .transpose()?;
    bundle.check_witness_pins(|pin| bundle.revoked_keys.contains(pin))?;
    Ok(Issuance::Complete(bundle))
}

fn open_authority(directory: &Path, is_first_bundle: bool) -> Result<CertificateAuthority> {
    let path = directory.join(CA_DIRECTORY);
    if is_first_bundle && !path.exists() {
        crate::NodeDirectory::new(&path)
            .create_atomically(|staging| CertificateAuthority::create(staging.path()))?;
    }
    CertificateAuthority::open(&path)
}

/// Returns `None` if `path` does not exist.
pub(super) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    if !path.exists() {
        return Ok(None);
    }
    serde_json::from_str(&files::read_text(path)?).with_context(|| path.display().to_string())
}

pub(super) fn encode_json(value: &impl Serialize) -> Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

pub(super) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    Ok(files::replace_public_file(path, encode_json(value)?)?)
}
