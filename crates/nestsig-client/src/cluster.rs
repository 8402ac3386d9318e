//! The cluster file: where the coordinators are and how a client authenticates to them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use nestsig_tls::{CredentialFiles, Credentials};
use serde::{Deserialize, Serialize};

use crate::TreePins;

/// The contents of `cluster.json`. A client needs `coordinators`, `client_tls` and `trees`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// The coordinators of one record store.
    pub coordinators: Vec<CoordinatorUrls>,
    /// The client's credentials.
    pub client_tls: ClientTls,
    /// The pinned trees. Without this field, none is pinned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trees: Option<TreePins>,
    /// Each signer's 33-byte public key in hex, by name.
    #[serde(default)]
    pub signer_keys: BTreeMap<String, String>,
    /// The processes of a cluster on this machine.
    #[serde(default)]
    pub processes: Vec<Process>,
}

/// The addresses of one coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorUrls {
    /// The base URL of the HTTP/JSON API.
    pub http_url: String,
    /// The URL of the gRPC API.
    pub grpc_url: String,
}

/// PEM files for mutual TLS. A relative path starts at the cluster file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientTls {
    /// The certificate authority of the coordinators.
    pub ca: PathBuf,
    /// The client's certificate.
    pub certificate: PathBuf,
    /// The client's private key.
    pub key: PathBuf,
    /// The TLS keys that no coordinator may use any more.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked_keys: Vec<TlsKeyHash>,
}

/// The SHA-256 hash of a certificate's public key, written in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TlsKeyHash(#[serde(with = "hex")] pub [u8; 32]);

impl ClientTls {
    /// Reads and checks the PEM files.
    pub fn load_credentials(&self) -> nestsig_tls::Result<Credentials> {
        self.load_with(Credentials::load)
    }

    pub(crate) fn load_with(
        &self,
        load_files: fn(&CredentialFiles) -> nestsig_tls::Result<Credentials>,
    ) -> nestsig_tls::Result<Credentials> {
        let Self { ca, certificate, key, revoked_keys } = self.clone();
        let credentials = load_files(&CredentialFiles { ca, certificate, key })?;
        credentials.revoke_keys(revoked_keys.iter().map(|hash| hash.0));
        Ok(credentials)
    }
}

/// One process of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    /// What the process does.
    pub role: Role,
    /// The node's name.
    pub name: String,
    /// The index among the processes with this name.
    pub replica: usize,
    /// The process ID at the time when the file was written.
    pub pid: u32,
    /// The directory of its configuration and data.
    pub data_dir: PathBuf,
    /// The URL of its Prometheus metrics.
    pub metrics_url: String,
    /// The program and arguments that restart it on the same address.
    pub command: Vec<String>,
}

impl Process {
    /// Returns whether `dev up` or `dev layout` created it as a witness of the record store.
    pub fn is_store_witness(&self) -> bool {
        self.role == Role::Witness && self.name.starts_with("store-witness-")
    }
}

/// The role of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Serves clients and records outcomes.
    Coordinator,
    /// Aggregates its children.
    Group,
    /// Holds one secret key.
    Signer,
    /// Fences rolled-back signers or record stores.
    Witness,
}

impl Role {
    /// Returns the role's name in the cluster file, which is also its subcommand.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Coordinator => "coordinator",
            Self::Group => "group",
            Self::Signer => "signer",
            Self::Witness => "witness",
        }
    }
}

/// A cluster file could not be read or parsed.
#[derive(Debug, thiserror::Error)]
#[error("cannot load the cluster file {}", path.display())]
pub struct ClusterFileError {
    path: PathBuf,
    source: std::io::Error,
}

impl ClusterFile {
    /// Reads the cluster file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClusterFileError> {
        let path = path.as_ref();
        let mut cluster = Self::load_verbatim(path)?;
        // The PEM files are read again later, when the working directory may have changed.
        let absolute_path = std::path::absolute(path)
            .map_err(|source| ClusterFileError { path: path.to_owned(), source })?;
        let ClientTls { ca, certificate, key, .. } = &mut cluster.client_tls;
        for pem_path in [ca, certificate, key] {
            *pem_path = absolute_path.with_file_name(&*pem_path);
        }
        Ok(cluster)
    }

    /// Reads the cluster file at `path` without resolving its relative paths, for editing it.
    pub fn load_verbatim(path: &Path) -> Result<Self, ClusterFileError> {
        std::fs::read_to_string(path)
            .and_then(|text| Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?))
            .map_err(|source| ClusterFileError { path: path.to_owned(), source })
    }
}
