//! A temporary certificate authority for tests. Its functions panic on failure.
#![expect(clippy::unwrap_used, reason = "test support")]

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

use crate::{CredentialFiles, Credentials, get_dns_name};

/// A CA whose files are deleted when it is dropped.
#[derive(Debug)]
pub struct TestAuthority {
    directory: TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl TestAuthority {
    /// Generates a CA with a new key.
    pub fn generate() -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, "test CA");
        let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap());
        Self { directory: TempDir::new().unwrap(), issuer: issuer.unwrap() }
    }

    /// Issues credentials with a new key for the node `name` and the address 127.0.0.1.
    pub fn issue_credentials(&self, name: &str) -> Credentials {
        Credentials::load(&self.issue_files(name)).unwrap()
    }

    /// Like [`issue_credentials`](Self::issue_credentials), but returns the PEM files.
    pub fn issue_files(&self, name: &str) -> CredentialFiles {
        let names = [get_dns_name(name), "127.0.0.1".to_owned()];
        self.issue_custom_files(&CertificateParams::new(names).unwrap())
    }

    /// Issues a certificate with exactly `parameters`.
    pub fn issue_custom_files(&self, parameters: &CertificateParams) -> CredentialFiles {
        let key = KeyPair::generate().unwrap();
        let directory = TempDir::new_in(&self.directory).unwrap().keep();
        let write_file = |name: &str, contents: String| {
            fs::write(directory.join(name), contents).unwrap();
            fs::set_permissions(directory.join(name), fs::Permissions::from_mode(0o600)).unwrap();
            directory.join(name)
        };
        let certificate = parameters.signed_by(&key, &self.issuer).unwrap();
        CredentialFiles {
            ca: write_file("ca.pem", self.issuer.pem()),
            certificate: write_file("certificate.pem", certificate.pem()),
            key: write_file("key.pem", key.serialize_pem()),
        }
    }
}
