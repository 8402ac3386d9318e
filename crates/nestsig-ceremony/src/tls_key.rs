//! A private key for signing requests and certificates, read by the parser that nodes use.

use std::path::Path;

use anyhow::{Context, Result};
use nestsig_config::{HexBytes, TlsFiles, files};
use rcgen::{KeyPair, PublicKeyData, SignatureAlgorithm, SubjectPublicKeyInfo};
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

/// For each type of key, the scheme that rcgen derives from its public key.
const SIGNATURE_SCHEMES: [SignatureScheme; 4] = [
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::ED25519,
    SignatureScheme::RSA_PKCS1_SHA256,
];

pub(crate) struct TlsKey {
    signer: Box<dyn rustls::sign::Signer>,
    public_key: SubjectPublicKeyInfo,
}

impl TlsKey {
    /// Writes a new key to `path`, which must not exist.
    pub(crate) fn generate(path: &Path) -> Result<Self> {
        // rcgen defaults to P-384, which is far slower in ring. See `journal/test-cluster-start-up.md`.
        let key_pair = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        files::create_secret_file(path, Zeroizing::new(key_pair.serialize_pem()).as_bytes())?;
        Self::read(path)
    }

    /// Reads the key at `path`, which must be private.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        Self::read_selected(path, None)
    }

    /// Reads the key that a node with `tls` uses. Its file has two after an interrupted rotation.
    pub(crate) fn read_installed(tls: &TlsFiles) -> Result<Self> {
        let chain = nestsig_tls::read_certificates(&tls.certificate).unwrap_or_default();
        Self::read_selected(&tls.key, chain.first())
    }

    fn read_selected(path: &Path, certificate: Option<&CertificateDer<'_>>) -> Result<Self> {
        files::check_secret_mode(path)?;
        let key = nestsig_tls::read_signing_key(path, certificate)?;
        let (signer, public_key) = (key.choose_scheme(&SIGNATURE_SCHEMES).zip(key.public_key()))
            .with_context(|| {
                format!("{}: cannot sign with {:?}", path.display(), key.algorithm())
            })?;
        Ok(Self { signer, public_key: SubjectPublicKeyInfo::from_der(&public_key)? })
    }

    pub(crate) fn compute_pin(&self) -> HexBytes<32> {
        HexBytes(Sha256::digest(self.subject_public_key_info()).into())
    }
}

impl PublicKeyData for TlsKey {
    fn der_bytes(&self) -> &[u8] {
        self.public_key.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.public_key.algorithm()
    }
}

impl rcgen::SigningKey for TlsKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.signer.sign(message).map_err(|_| rcgen::Error::RemoteKeyError)
    }
}
