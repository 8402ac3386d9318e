//! The configuration of `nestsig signer`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::common::{NodeConfig, TlsFiles, ensure_in_range, ensure_unique, resolve_paths};
use super::replication::ReplicationConfig;
use super::restrictions::{RoleConfig, ValidSettings, parse_field};
use crate::error::{FileContext, Result, ensure};
use crate::{Address, AuditLogConfig, FormatVersion, HexBytes, KeyFile, Name, PolicyConfig, files};

/// A signer's configuration file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    /// The format version.
    #[serde(default)]
    pub version: FormatVersion,
    /// The address on which parents connect.
    pub listen: SocketAddr,
    /// The identities that may request nonces and partial signatures.
    pub parents: Vec<Name>,
    /// The file for [`read_enrollments`](crate::read_enrollments).
    pub enrollments: PathBuf,
    /// Whether public nonces are computed by the curve back end instead of libsecp256k1. If absent,
    /// it is on where the taint check covers the back end, which is on x86-64. On other processors
    /// it roughly halves the cost of a nonce; turn it on there when signers limit throughput and
    /// their machines run no untrusted code. See `journal/secret-arithmetic-checks.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vector_nonce_generation: Option<bool>,
    /// Stops this replica from issuing reserved nonces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordoned: bool,
    /// Settings common to all roles.
    pub node: NodeConfig,
    /// The TLS identity.
    pub tls: TlsFiles,
    /// The encrypted secret key.
    pub key: KeyFile,
    /// What this signer agrees to sign. It has no default.
    pub policy: PolicyConfig,
    /// Limits on outstanding secret nonces.
    #[serde(default)]
    pub nonces: NonceQuotas,
    /// The log of signing requests. None is written if absent.
    pub audit_log: Option<AuditLogConfig>,
    /// The replicas that share this one's reservations. Without it, they end with this process.
    pub replication: Option<ReplicationConfig>,
    /// The witnesses. The signer issues nonces through the first one that answers.
    pub witnesses: Vec<WitnessPeer>,
}

/// A `[[witnesses]]` entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessPeer {
    /// The identity in the witness's certificate.
    pub name: Name,
    /// The witness's address.
    pub address: Address,
    /// The SHA-256 hash of the SubjectPublicKeyInfo in the witness's certificate.
    pub pin: HexBytes<32>,
}

/// The `[nonces]` table. Each nonce takes 32 bytes of locked memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NonceQuotas {
    /// The limit on nonces in parents' pools.
    pub pooled: usize,
    /// The limit on nonces reserved for counterparties. See [`Self::get_reserved_quota`].
    pub reserved: Option<usize>,
}

impl NonceQuotas {
    const DEFAULT_POOLED: usize = 65_536;
    /// With the default pool this locks 6.9 MiB, below the usual `RLIMIT_MEMLOCK` of 8 MiB.
    const DEFAULT_RESERVED: usize = 160_000;
    /// The largest `pooled` and `reserved`.
    pub const MAX_QUOTA: usize = 1 << 23;

    /// Returns `reserved`, or its default: 160,000 if any enrollment allows counterparties, else 0.
    pub fn get_reserved_quota(&self, allows_counterparty: bool) -> usize {
        self.reserved.unwrap_or(if allows_counterparty { Self::DEFAULT_RESERVED } else { 0 })
    }

    fn validate(&self) -> Result<()> {
        ensure_in_range("nonces.pooled", Some(self.pooled), 1..=Self::MAX_QUOTA)?;
        ensure_in_range("nonces.reserved", self.reserved, 0..=Self::MAX_QUOTA)
    }
}

impl Default for NonceQuotas {
    fn default() -> Self {
        Self { pooled: Self::DEFAULT_POOLED, reserved: None }
    }
}

impl SignerConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::read_toml(path)?;
        config.validate().in_file(path)?;
        resolve_paths(path, config.tls.paths_mut());
        let KeyFile { file, protection } = &mut config.key;
        resolve_paths(path, [&mut config.enrollments, file, protection.path_mut()]);
        resolve_paths(path, config.audit_log.as_mut().map(|log| &mut log.file));
        Ok(config)
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        self.nonces.validate()?;
        validate_parents(&self.parents, &self.node.name)?;
        validate_witnesses(&self.witnesses)?;
        self.replication.iter().try_for_each(|replication| replication.validate(self))?;
        self.policy.validate()
    }
}

impl RoleConfig for SignerConfig {
    fn load_file(path: &Path) -> Result<Self> {
        Self::load(path)
    }

    fn get_node(&self) -> &NodeConfig {
        &self.node
    }

    fn get_tls_files(&self) -> &TlsFiles {
        &self.tls
    }

    fn restrict_access(&mut self, settings: &mut ValidSettings) {
        settings.restrict_names("parents", &mut self.parents);
        if let Some(entries) = settings.get_required::<Vec<toml::Value>>("witnesses") {
            self.witnesses.retain(|running| {
                entries.iter().any(|entry| {
                    match settings.require_value("witnesses", parse_field(entry, "pin")) {
                        Some(pin) => running.pin == pin,
                        None => parse_field(entry, "name").as_ref() == Some(&running.name),
                    }
                })
            });
        }
        if let Some(policy) = settings.get_policy() {
            self.policy = self.policy.intersect(&policy);
        }
        self.cordoned |= settings.is_set("cordoned");
    }
}

fn validate_parents(parents: &[Name], own_name: &Name) -> Result<()> {
    ensure!(
        !parents.contains(own_name),
        "parents: expected other names than node.name, got `{own_name}`"
    );
    ensure_unique("parents", parents)
}

fn validate_witnesses(witnesses: &[WitnessPeer]) -> Result<()> {
    ensure!(!witnesses.is_empty(), "witnesses: expected at least 1, got 0");
    // Each entry has its own reserved nonces, which its removal erases.
    for (index, WitnessPeer { name, pin, .. }) in witnesses.iter().enumerate() {
        ensure!(
            !witnesses[..index].iter().any(|other| other.name == *name && other.pin == *pin),
            "witnesses: expected one entry with the name `{name}` and its pin; to move a witness, edit its address"
        );
    }
    ensure_unique("witnesses", witnesses.iter().map(|witness| &witness.address))
}
