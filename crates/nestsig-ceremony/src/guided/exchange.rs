//! The two public files that move between owners: requests to the CA's owner, and the bundle back.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use nestsig_config::{FormatVersion, HexBytes, Name, files};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::manifest::{Deployment, Instance};
use crate::CertificateAuthority;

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
}

/// The keys of each instance, by its path.
pub(super) type KeysByPath = BTreeMap<String, PublicKeys>;

/// The keys of all instances of one owner.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Request {
    version: FormatVersion,
    pub(super) keys: KeysByPath,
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
}

/// The result of the CA owner's step.
pub(super) enum Issuance {
    /// The files that are absent, or lack an instance of the manifest.
    MissingRequests(Vec<String>),
    /// The bundle, and the instances whose earlier certificates it replaces.
    Complete(Bundle, Vec<String>),
}

/// Collects the requests in `directory`, and issues the certificates that `previous` lacks. An owner
/// without a new instance needs no request.
pub(super) fn issue_bundle(
    deployment: &Deployment,
    directory: &Path,
    previous: Option<&Bundle>,
) -> Result<Issuance> {
    let (mut keys, mut missing_files) = (KeysByPath::new(), Vec::new());
    for owner in deployment.list_owners() {
        let file_name = Request::get_file_name(owner);
        let request: Request = read_json(&directory.join(&file_name))?.unwrap_or_default();
        // Its other entries are ignored. They are instances that the manifest has dropped or given to another owner.
        for Instance { path, .. } in
            deployment.instances.iter().filter(|instance| instance.owner == *owner)
        {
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

    let (mut certificates, mut replaced_paths, mut authority) = (BTreeMap::new(), Vec::new(), None);
    for instance in &deployment.instances {
        let (path, request) = (&instance.path, &keys[&instance.path].signing_request);
        let earlier =
            previous.and_then(|bundle| bundle.keys.get(path).zip(bundle.certificates.get(path)));
        let certificate = match earlier {
            Some((entry, certificate)) if entry.signing_request == *request => certificate.clone(),
            _ => {
                replaced_paths.extend(earlier.map(|_| path.clone()));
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
    let ca_certificate = (authority.as_ref().map(CertificateAuthority::certificate_pem))
        .or(previous.map(|bundle| &*bundle.ca_certificate))
        .context("expected at least 1 instance")?
        .to_owned();
    let manifest_digest = deployment.manifest_digest;
    let bundle =
        Bundle { version: FormatVersion, manifest_digest, ca_certificate, keys, certificates };
    Ok(Issuance::Complete(bundle, replaced_paths))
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
