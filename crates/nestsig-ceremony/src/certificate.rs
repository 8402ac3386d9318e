//! A node's signing requests and certificate.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_config::{HexBytes, Name, TlsFiles, files};
use nestsig_host::settings::load_tls_files;
use nestsig_tls::{Credentials, Side};
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    CertificateParams, CertificateSigningRequestParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose, KeyUsagePurpose,
};
use x509_parser::extensions::GeneralName;
use zeroize::Zeroizing;

use crate::file_names::{DESCRIPTOR, TLS_KEY, TLS_REQUEST};
use crate::tls_key::TlsKey;
use crate::tls_settings::TlsSettings;
use crate::{NodeDirectory, WitnessDescriptor};

/// RFC 5280's `ub-common-name`.
const MAX_COMMON_NAME_LENGTH: usize = 64;

/// The files that `certificate install` is given.
pub struct NewCertificate {
    /// The certificate, followed by any intermediate certificates.
    pub certificate: PathBuf,
    /// Replaces the CAs that the node trusts.
    pub ca: Option<PathBuf>,
    /// The CAs that the node's peers trust, if they are not the node's own.
    pub peer_ca: Option<PathBuf>,
}

/// What `certificate install` tells the owner.
pub struct InstallationReport {
    /// The pin of the key that was deleted.
    pub superseded_pin: Option<HexBytes<32>>,
    /// What will or may fail.
    pub warnings: Vec<String>,
}

impl NodeDirectory {
    /// Returns a certificate signing request for `tls.key`, which is generated if absent.
    pub fn request_certificate(&self, name: &Name, hosts: &[String]) -> Result<String> {
        let key_path = self.join(TLS_KEY);
        build_request(&key_path, || TlsKey::read(&key_path), name, hosts)
    }

    /// Returns the value by which signers pin this new witness.
    pub fn read_tls_pin(&self) -> Result<HexBytes<32>> {
        Ok(TlsKey::read(&self.join(TLS_KEY))?.compute_pin())
    }

    /// Writes `tls.csr` for the node's identity and `hosts`, which default to those in the installed
    /// certificate. With `use_new_key` the request is for a new key beside the configured one, and
    /// the node keeps its current key until the certificate is installed.
    pub fn request_renewal(&self, mut hosts: Vec<String>, use_new_key: bool) -> Result<()> {
        let _lock = self.lock_directory()?;
        let TlsSettings { name, files: tls, .. } = self.read_tls_settings()?;
        let name = match name {
            Some(name) => name,
            None => nestsig_tls::read_identity(&tls.certificate)?.name.parse()?,
        };
        if hosts.is_empty() && tls.certificate.exists() {
            hosts = read_hosts(&tls.certificate)?;
        }
        let key_path = if use_new_key { get_next_key_path(&tls) } else { tls.key.clone() };
        // A pending key may have been copied or stolen with the directory.
        ensure!(
            !use_new_key || !key_path.exists(),
            "--new-key: {} is pending from an earlier request; install its certificate, or delete it \
             and revoke any certificate for it",
            key_path.display()
        );
        let request = build_request(&key_path, || TlsKey::read_installed(&tls), &name, &hosts)?;
        Ok(files::replace_public_file(&self.join(TLS_REQUEST), request)?)
    }

    /// Writes `new` to the configured paths, if peers would accept it and it matches the current or
    /// the next key. The next key replaces the current one, which another copy of the directory
    /// may still use, and a witness's descriptor gets the new pin.
    pub fn install_certificate(&self, new: NewCertificate) -> Result<InstallationReport> {
        let _lock = self.lock_directory()?;
        let TlsSettings { name, files: installed, sides } = self.read_tls_settings()?;
        ensure!(
            new.ca.is_some() || installed.ca.exists(),
            "--ca is required, because {} does not exist",
            installed.ca.display()
        );
        let identity = nestsig_tls::read_identity(&new.certificate)?;
        let installed_name = nestsig_tls::read_identity(&installed.certificate).map(|old| old.name);
        if let Some(expected) = name.as_deref().or(installed_name.as_deref().ok()) {
            identity.check_name(expected)?;
        }
        let next_key_path = get_next_key_path(&installed);
        let uses_next_key =
            next_key_path.exists() && TlsKey::read(&next_key_path)?.compute_pin().0 == identity.pin;
        let candidate = TlsFiles {
            ca: new.ca.clone().unwrap_or_else(|| installed.ca.clone()),
            certificate: new.certificate,
            key: if uses_next_key { next_key_path } else { installed.key.clone() },
            revoked_keys: installed.revoked_keys.clone(),
        };
        let mut warnings = load_tls_files(&candidate)?.list_expiry_warnings();
        let ca = new.peer_ca.unwrap_or_else(|| candidate.ca.clone());
        let peer_view = TlsFiles { ca, ..candidate.clone() };
        verify_certificate(&load_tls_files(&peer_view)?, &peer_view, sides)?;
        let new_hosts = read_hosts(&candidate.certificate)?;
        let old_hosts = read_hosts(&installed.certificate).unwrap_or_default();
        for host in old_hosts.iter().filter(|host| !new_hosts.contains(host)) {
            let message = format!(
                "the new certificate lacks the host {host}, so clients that use it will fail"
            );
            ensure!(
                !self.is_host_requested(host),
                "{message}. Have it issued with `--host {host}`, or first run `certificate request` with \
                 the remaining hosts"
            );
            warnings.push(message);
        }

        let mut outputs =
            vec![(installed.certificate, encode_certificates(&candidate.certificate)?)];
        if let Some(ca) = &new.ca {
            outputs.push((installed.ca, encode_certificates(ca)?));
        }
        for (path, _) in &outputs {
            let has_key = files::read_text(path).is_ok_and(|text| text.contains("PRIVATE KEY-"));
            ensure!(!has_key, "cannot replace {}: it also contains a private key", path.display());
        }
        outputs.extend(self.encode_witness_descriptor(HexBytes(identity.pin))?);
        let staged_files = files::stage_public_files(&outputs)?;
        let mut superseded_pin = None;
        if uses_next_key && installed.key.exists() {
            superseded_pin = Some(TlsKey::read(&installed.key)?.compute_pin());
            append_key(&installed.key, &candidate.key)?;
            files::copy_owner_and_mode(&installed.key, &fs::File::open(&candidate.key)?)
                .with_context(|| candidate.key.display().to_string())?;
        }
        // The key file has both keys until the last step, so the node can start after each one.
        staged_files.commit_files()?;
        if uses_next_key {
            replace_key(&files::resolve_file(&installed.key)?, &candidate.key)?;
        }
        Ok(InstallationReport { superseded_pin, warnings })
    }

    /// Returns whether the latest signing request names `host`.
    fn is_host_requested(&self, host: &str) -> bool {
        let read_names = || {
            let text = files::read_text(&self.join(TLS_REQUEST))?;
            let requested =
                CertificateSigningRequestParams::from_pem(&text)?.params.subject_alt_names;
            anyhow::Ok((requested, CertificateParams::new([host.to_owned()])?.subject_alt_names))
        };
        read_names()
            .is_ok_and(|(requested, names)| names.iter().all(|name| requested.contains(name)))
    }

    /// Returns the path and text of a witness's descriptor with `pin`, if it has another one.
    fn encode_witness_descriptor(&self, pin: HexBytes<32>) -> Result<Option<(PathBuf, String)>> {
        let path = self.join(DESCRIPTOR);
        match files::read_toml::<WitnessDescriptor>(&path) {
            Ok(descriptor) if descriptor.pin != pin => {
                Ok(Some((path, files::encode_toml(&WitnessDescriptor { pin, ..descriptor })?)))
            }
            _ => Ok(None),
        }
    }
}

/// Fails if peers that trust `tls.ca` would reject `credentials`, which were loaded from `tls`.
pub(crate) fn verify_certificate(
    credentials: &Credentials,
    tls: &TlsFiles,
    sides: &[Side],
) -> Result<()> {
    let (certificate, ca) = (tls.certificate.display(), tls.ca.display());
    (sides.iter().try_for_each(|side| credentials.verify_own_certificate(*side)))
        .with_context(|| format!("peers that trust {ca} would reject {certificate}"))
}

/// Returns the pin of the first certificate in `text`.
pub(crate) fn compute_certificate_pin(text: &str) -> Result<HexBytes<32>> {
    let block = pem::parse(text).context("expected a PEM certificate")?;
    Ok(HexBytes(nestsig_tls::compute_pin(&block.contents().into())?))
}

/// Returns the DNS names and IP addresses in a certificate, other than its identity.
pub(crate) fn read_hosts(path: &Path) -> Result<Vec<String>> {
    let leaf = nestsig_tls::read_certificates(path)?.swap_remove(0);
    let (_, leaf) = x509_parser::parse_x509_certificate(&leaf)?;
    let names = leaf.subject_alternative_name()?.into_iter();
    let hosts = names.flat_map(|names| &names.value.general_names).filter_map(|name| match *name {
        GeneralName::DNSName(host) => {
            nestsig_tls::parse_dns_name(host).is_none().then(|| host.into())
        }
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
            .map(|address| address.to_string())
            .ok(),
        _ => None,
    });
    Ok(hosts.collect())
}

/// It is beside the target of a link, so that renaming it replaces that target.
fn get_next_key_path(tls: &TlsFiles) -> PathBuf {
    files::resolve_file(&tls.key).as_ref().unwrap_or(&tls.key).with_extension("next.key")
}

fn append_key(key_path: &Path, next_key_path: &Path) -> Result<()> {
    let (current, next) =
        (files::read_secret_text(key_path)?, files::read_secret_text(next_key_path)?);
    if !current.contains(&*next) {
        files::replace_secret_file(key_path, &*Zeroizing::new([&current, "\n", &next].concat()))?;
    }
    Ok(())
}

fn replace_key(key_path: &Path, next_key_path: &Path) -> Result<()> {
    fs::rename(next_key_path, key_path)
        .with_context(|| format!("cannot replace {}", key_path.display()))?;
    Ok(fs::File::open(files::get_parent_directory(key_path))?.sync_all()?)
}

/// Returns only the certificates of a PEM file, since a bundle may also contain a private key.
fn encode_certificates(path: &Path) -> Result<String> {
    let certificates = nestsig_tls::read_certificates(path)?;
    let blocks = Vec::from_iter(certificates.iter().map(|der| Pem::new("CERTIFICATE", &**der)));
    Ok(pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF)))
}

/// Uses `read_key` if `key_path` exists, and otherwise generates that file.
fn build_request(
    key_path: &Path,
    read_key: impl FnOnce() -> Result<TlsKey>,
    name: &Name,
    hosts: &[String],
) -> Result<String> {
    let parameters = build_node_parameters(name, hosts)?;
    let key = if key_path.exists() { read_key() } else { TlsKey::generate(key_path) }?;
    Ok(parameters.serialize_request(&key)?.pem()?)
}

/// All roles get the same extensions, so a certificate does not tell a signer from a group.
pub(crate) fn build_node_parameters(name: &Name, hosts: &[String]) -> Result<CertificateParams> {
    for host in hosts {
        let is_host =
            rustls::pki_types::ServerName::try_from(host.trim_start_matches("*.")).is_ok();
        ensure!(
            is_host && nestsig_tls::parse_dns_name(host).is_none(),
            "--host: expected a DNS name outside nestsig.internal or an IP address, got {host:?}"
        );
    }
    let dns_name = nestsig_tls::get_dns_name(name);
    let mut parameters = CertificateParams::new([std::slice::from_ref(&dns_name), hosts].concat())?;
    // A CA that is limited to a domain also applies that limit to the common name.
    parameters.distinguished_name = DistinguishedName::new();
    if dns_name.len() <= MAX_COMMON_NAME_LENGTH {
        parameters.distinguished_name.push(DnType::CommonName, dns_name);
    }
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(parameters)
}
