//! The private directory of one process, and the keys that are generated in it.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nestsig_config::{HexBytes, KeyFile, KeyProtection, SecretBytes, files};
use nestsig_musig::SecretKey;
use nestsig_wire::report::AuditSecretKey;
use zeroize::Zeroizing;

/// The files in a [`NodeDirectory`].
pub mod file_names {
    /// The role's configuration.
    pub const CONFIG: &str = "config.toml";
    /// The public description of the node.
    pub const DESCRIPTOR: &str = "descriptor.toml";
    /// The trees that a signer or group belongs to.
    pub const ENROLLMENTS: &str = "enrollments.jsonl";
    /// A signer's encrypted secret key.
    pub const SIGNER_KEY: &str = "signer.key.age";
    /// The key with which a coordinator opens failure reports.
    pub const AUDIT_KEY: &str = "audit.key";
    /// The trusted CA certificates.
    pub const CA_CERTIFICATE: &str = "ca.crt";
    /// The node's certificate.
    pub const TLS_CERTIFICATE: &str = "tls.crt";
    /// The private key of the node's certificate.
    pub const TLS_KEY: &str = "tls.key";
    /// The pins of the keys that an approver rejects, one per line.
    pub(crate) const REVOKED_KEYS: &str = "revoked-keys.txt";
    /// A client's cluster file.
    pub const CLUSTER: &str = "cluster.json";
    /// What `ceremony next` has generated for the directory.
    pub(crate) const CEREMONY_STATE: &str = "ceremony.json";
    /// The latest certificate signing request.
    pub const TLS_REQUEST: &str = "tls.csr";
}

/// The configuration and secrets of one process or client.
#[derive(Clone, Debug)]
pub struct NodeDirectory(PathBuf);

impl From<OsString> for NodeDirectory {
    fn from(path: OsString) -> Self {
        Self::new(path)
    }
}

impl NodeDirectory {
    /// Refers to the directory at `path` without accessing it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// Returns the directory's path.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Returns the path of a file in the directory.
    pub fn join(&self, file_name: &str) -> PathBuf {
        self.0.join(file_name)
    }

    /// Creates the directory with mode 0700 and the files that `populate` writes, or nothing on an
    /// error. Fails if the directory exists and is not empty.
    pub fn create_atomically<T>(&self, populate: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot create {}", self.0.display());
        let parent = files::get_parent_directory(&self.0);
        files::create_private_directory(parent)?;
        let mut staging = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o700))
            .tempdir_in(parent)
            .with_context(describe_failure)?;
        let owner_source = if self.0.exists() { &self.0 } else { parent };
        files::copy_owner(owner_source, &File::open(&staging)?).with_context(describe_failure)?;
        let result = populate(&Self::new(staging.path()))?;
        fs::rename(&staging, &self.0).with_context(describe_failure)?;
        staging.disable_cleanup(true);
        File::open(parent)?.sync_all()?;
        Ok(result)
    }

    /// Returns the signer's key file under `protection`.
    pub fn get_key_file(&self, protection: &KeyProtection) -> KeyFile {
        KeyFile { file: self.join(file_names::SIGNER_KEY), protection: protection.clone() }
    }

    /// Generates the signer's secret key. Fails if it exists.
    pub fn generate_signer_key(&self, protection: &KeyProtection) -> Result<()> {
        Ok(self.get_key_file(protection).write_secret_key(&SecretKey::generate()?.to_bytes())?)
    }

    /// Decrypts the signer's secret key and returns its public key.
    pub fn read_signer_public_key(&self, protection: &KeyProtection) -> Result<HexBytes<33>> {
        read_public_key(&self.get_key_file(protection))
    }

    /// Generates a coordinator's or an auditor's audit key. Fails if it exists.
    pub fn generate_audit_key(&self) -> Result<()> {
        // Any 32 bytes are an X25519 secret key.
        let mut key = SecretBytes::default();
        getrandom::fill(&mut key[..])?;
        let text = Zeroizing::new(hex::encode(&key[..]));
        Ok(files::create_secret_file(&self.join(file_names::AUDIT_KEY), text.as_bytes())?)
    }

    /// Returns the public half of the audit key.
    pub fn read_audit_public_key(&self) -> Result<HexBytes<32>> {
        read_audit_public_key(&self.join(file_names::AUDIT_KEY))
    }
}

pub(crate) fn read_public_key(key_file: &KeyFile) -> Result<HexBytes<33>> {
    Ok(HexBytes(SecretKey::from_bytes(&*key_file.read_secret_key()?)?.public_key().to_bytes()))
}

pub(crate) fn read_audit_public_key(path: &Path) -> Result<HexBytes<32>> {
    Ok(HexBytes(
        AuditSecretKey::from_bytes(&*files::read_hex_secret(path)?).public_key().to_bytes(),
    ))
}
