//! A node's TLS key, signing requests and certificate.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{HexBytes, Name, files};
use nestsig_tls::{CredentialFiles, Credentials};
use pem::{EncodeConfig, LineEnding};
use rcgen::{
    CertificateParams, DnType, ExtendedKeyUsagePurpose, KeyPair, KeyUsagePurpose, PublicKeyData,
};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::file_names::{
    CA_CERTIFICATE, DESCRIPTOR, NEXT_TLS_KEY, TLS_CERTIFICATE, TLS_KEY, TLS_REQUEST,
};
use crate::{NodeDirectory, WitnessDescriptor};

impl NodeDirectory {
    /// Returns a certificate signing request for the node's TLS key, which is generated if absent.
    pub fn request_certificate(&self, name: &Name, hosts: &[String]) -> Result<String> {
        build_request(&self.join(TLS_KEY), name, hosts)
    }

    /// Returns the value by which signers pin this witness.
    pub fn read_tls_pin(&self) -> Result<HexBytes<32>> {
        read_pin(&self.join(TLS_KEY))
    }

    /// Writes `tls.csr` for the identity in the installed certificate. With `use_new_key` the request
    /// is for `tls.next.key`, and the node keeps its current key until the certificate is installed.
    pub fn request_renewal(&self, hosts: &[String], use_new_key: bool) -> Result<()> {
        let name = nestsig_tls::read_identity(&self.join(TLS_CERTIFICATE))?.name.parse()?;
        let key_path = self.join(if use_new_key { NEXT_TLS_KEY } else { TLS_KEY });
        Ok(files::replace_public_file(
            &self.join(TLS_REQUEST),
            build_request(&key_path, &name, hosts)?,
        )?)
    }

    /// Installs a certificate that is valid now and matches `tls.key` or `tls.next.key`, and the
    /// trusted CAs in `ca_path`. A superseded key is kept as `tls.PIN.key`, and a witness's
    /// descriptor gets the new pin.
    pub fn install_certificate(
        &self,
        certificate_path: &Path,
        ca_path: Option<&Path>,
    ) -> Result<()> {
        let _lock = self.lock_directory()?;
        let identity = nestsig_tls::read_identity(certificate_path)?;
        if let Ok(installed) = nestsig_tls::read_identity(&self.join(TLS_CERTIFICATE)) {
            let (expected, actual) = (&installed.name, &identity.name);
            ensure!(
                expected == actual,
                "expected a certificate for `{expected}`, got one for `{actual}`"
            );
        }
        ensure!(
            ca_path.is_some() || self.join(CA_CERTIFICATE).exists(),
            "--ca is required, because {} has no {CA_CERTIFICATE}",
            self.path().display()
        );
        let (key_path, next_key_path) = (self.join(TLS_KEY), self.join(NEXT_TLS_KEY));
        let uses_next_key = next_key_path.exists() && read_pin(&next_key_path)?.0 == identity.pin;
        let candidate = CredentialFiles {
            ca: ca_path.map_or_else(|| self.join(CA_CERTIFICATE), Path::to_owned),
            certificate: certificate_path.to_owned(),
            key: if uses_next_key { next_key_path.clone() } else { key_path.clone() },
        };
        Credentials::load(&candidate)?;
        let chain = read_certificate_blocks(certificate_path)?;
        let ca_certificates = read_certificate_blocks(&candidate.ca)?;

        if uses_next_key {
            if key_path.exists() {
                fs::rename(&key_path, self.join(&format!("tls.{}.key", read_pin(&key_path)?)))?;
            }
            fs::rename(next_key_path, key_path)?;
        }
        files::replace_public_file(&self.join(TLS_CERTIFICATE), chain)?;
        self.update_witness_pin(HexBytes(identity.pin))?;
        Ok(files::replace_public_file(&self.join(CA_CERTIFICATE), ca_certificates)?)
    }

    /// Does nothing in the directory of another role.
    fn update_witness_pin(&self, pin: HexBytes<32>) -> Result<()> {
        let path = self.join(DESCRIPTOR);
        if let Ok(descriptor) = files::read_toml::<WitnessDescriptor>(&path)
            && descriptor.pin != pin
        {
            let descriptor = WitnessDescriptor { pin, ..descriptor };
            files::replace_public_file(&path, files::encode_toml(&descriptor)?)?;
        }
        Ok(())
    }
}

/// Returns only the certificates of a PEM file, since a bundle may also contain a private key.
fn read_certificate_blocks(path: &Path) -> Result<String> {
    let mut blocks = pem::parse_many(files::read_text(path)?)
        .with_context(|| format!("{}: expected PEM certificates", path.display()))?;
    blocks.retain(|block| block.tag() == "CERTIFICATE");
    Ok(pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF)))
}

fn read_pin(key_path: &Path) -> Result<HexBytes<32>> {
    let key_pair = read_key_pair(key_path)?;
    Ok(HexBytes(Sha256::digest(key_pair.subject_public_key_info()).into()))
}

fn build_request(key_path: &Path, name: &Name, hosts: &[String]) -> Result<String> {
    let key_pair =
        if key_path.exists() { read_key_pair(key_path) } else { generate_key_pair(key_path) }?;
    Ok(build_node_parameters(name, hosts)?.serialize_request(&key_pair)?.pem()?)
}

/// All roles get the same extensions, so a certificate does not tell a signer from a group.
pub(crate) fn build_node_parameters(name: &Name, hosts: &[String]) -> Result<CertificateParams> {
    let mut parameters =
        CertificateParams::new([&[nestsig_tls::get_dns_name(name)], hosts].concat())?;
    parameters.distinguished_name.push(DnType::CommonName, name.as_str());
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(parameters)
}

pub(crate) fn generate_key_pair(path: &Path) -> Result<KeyPair> {
    // rcgen defaults to P-384, which is far slower in ring. See `journal/test-cluster-start-up.md`.
    let key_pair = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    files::create_secret_file(path, Zeroizing::new(key_pair.serialize_pem()).as_bytes())?;
    Ok(key_pair)
}

pub(crate) fn read_key_pair(path: &Path) -> Result<KeyPair> {
    KeyPair::from_pem(&files::read_secret_text(path)?)
        .with_context(|| format!("{}: expected a PKCS #8 private key", path.display()))
}
