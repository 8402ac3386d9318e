//! Which certificate chains a node accepts: those of its CAs that contain no revoked key.

use std::collections::HashSet;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use sha2::{Digest, Sha256};
use webpki::{EndEntityCert, KeyUsage, VerifiedPath};

use crate::{Error, PublicKeyPin, Result};

/// The end of a connection at which a certificate is presented.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The end that dials.
    Client,
    /// The end that listens.
    Server,
}

#[derive(Clone, Debug)]
pub(crate) struct Trust {
    pub(crate) roots: RootCertStore,
    /// The pin of each of `roots`. It is `None` for an X.509 version 1 certificate.
    root_pins: Vec<Option<PublicKeyPin>>,
    /// Whether the handshake accepts roots that `roots` lacks.
    has_removed_roots: bool,
    /// The keys that the settings revoke.
    pub(crate) revoked_keys: HashSet<PublicKeyPin>,
    /// The other keys that this node's name has revoked, according to its signed statements.
    pub(crate) remembered_keys: HashSet<PublicKeyPin>,
}

impl Trust {
    pub(crate) fn new(
        ca_certificates: &[CertificateDer<'_>],
    ) -> std::result::Result<Self, rustls::Error> {
        Ok(Self {
            roots: crate::pem::build_roots(ca_certificates)?,
            root_pins: ca_certificates.iter().map(|ca| compute_pin(ca).ok()).collect(),
            has_removed_roots: false,
            revoked_keys: HashSet::new(),
            remembered_keys: HashSet::new(),
        })
    }

    pub(crate) fn is_revoked(&self, pin: &PublicKeyPin) -> bool {
        self.revoked_keys.contains(pin) || self.remembered_keys.contains(pin)
    }

    /// Removes each root whose key `other` lacks, and returns whether there was one.
    pub(crate) fn intersect_roots(&mut self, other: &Self) -> bool {
        let root_count = self.roots.len();
        let roots = self.roots.roots.drain(..).zip(self.root_pins.drain(..));
        let shared_roots = roots.filter(|(root, _)| {
            let mut keys = other.roots.roots.iter().map(|root| &root.subject_public_key_info);
            keys.any(|key| *key == root.subject_public_key_info)
        });
        (self.roots.roots, self.root_pins) = shared_roots.unzip();
        self.has_removed_roots |= self.roots.len() < root_count;
        self.roots.len() < root_count
    }

    /// Returns whether every chain that `previous` accepts is still accepted.
    pub(crate) fn includes(&self, previous: &Self) -> bool {
        self.revoked_keys.iter().chain(&self.remembered_keys).all(|pin| previous.is_revoked(pin))
            && previous.roots.roots.iter().all(|root| self.roots.roots.contains(root))
    }

    /// Returns whether a key in `chain` or of a CA is revoked, or a root was removed. It verifies no signature.
    pub(crate) fn may_be_revoked(&self, chain: &[CertificateDer<'_>]) -> bool {
        let chain_pins = chain.iter().map(|certificate| compute_pin(certificate).ok());
        let mut pins = chain_pins.chain(self.root_pins.iter().copied()).flatten();
        self.has_removed_roots || pins.any(|pin| self.is_revoked(&pin))
    }

    /// Verifies `chain` at the current time as a handshake does, and also rejects revoked keys.
    pub(crate) fn verify_chain(&self, chain: &[CertificateDer<'_>], side: Side) -> Result<()> {
        let chain = crate::relax_chain(chain);
        let (leaf, intermediates) =
            chain.split_first().ok_or(Error::IdentityCount { actual: 0 })?;
        let revoked_pin = std::cell::Cell::new(None);
        let reject_revoked_keys = |path: &VerifiedPath<'_>| {
            let Some(pin) = self.find_revoked_key(path) else { return Ok(()) };
            revoked_pin.set(Some(pin));
            Err(webpki::Error::CertRevoked)
        };
        let usage = match side {
            Side::Client => KeyUsage::client_auth(),
            Side::Server => KeyUsage::server_auth(),
        };
        let leaf = EndEntityCert::try_from(leaf)?;
        let result = leaf.verify_for_usage(
            crate::get_signature_algorithms().all,
            &self.roots.roots,
            intermediates,
            UnixTime::now(),
            usage,
            None,
            Some(&reject_revoked_keys),
        );
        result.map(drop).map_err(|error| match revoked_pin.get() {
            Some(pin) => Error::Revoked { pin: hex::encode(pin) },
            None => error.into(),
        })
    }

    fn find_revoked_key(&self, path: &VerifiedPath<'_>) -> Option<PublicKeyPin> {
        let certificates =
            [&**path.end_entity()].into_iter().chain(path.intermediate_certificates());
        let mut roots = self.roots.roots.iter().zip(&self.root_pins);
        let root_pin = roots.find(|(root, _)| *root == path.anchor()).and_then(|(_, pin)| *pin);
        certificates
            .map(|certificate| Sha256::digest(certificate.subject_public_key_info()).into())
            .chain(root_pin)
            .find(|pin| self.is_revoked(pin))
    }
}

/// Returns the hash of the public key in a node's or a CA's `certificate`.
pub fn compute_pin(certificate: &CertificateDer<'_>) -> Result<PublicKeyPin> {
    let certificate = crate::relax_policies(certificate);
    Ok(Sha256::digest(EndEntityCert::try_from(&certificate)?.subject_public_key_info()).into())
}
