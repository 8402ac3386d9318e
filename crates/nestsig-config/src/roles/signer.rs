//! The configuration of `nestsig signer`.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::common::{NodeConfig, TlsFiles, ensure_in_range, ensure_unique, resolve_paths};
use crate::error::{FileContext, Result, ensure};
use crate::{Address, FormatVersion, HexBytes, KeyFile, Name, files};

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
    /// Computes public nonces with the AVX-512 IFMA back end, which removes most of a signer's
    /// arithmetic. Off by default because secret nonces then pass through code with far less review
    /// than libsecp256k1. Turn it on when signers limit throughput and their machines run no
    /// untrusted code. See `journal/vector-nonce-generation.md`.
    #[serde(default)]
    pub vector_nonce_generation: bool,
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
    /// The witnesses. The signer registers with the first one that answers.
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

/// The `[policy]` table, selected by its `kind`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum PolicyConfig {
    /// Signs every request for an enrolled tree.
    // Serde ignores unknown fields beside the tag of a unit variant, so this one has braces.
    AllowAll {},
    /// Signs requests that satisfy every given rule.
    Rules {
        /// The allowed trees. All enrolled trees if absent.
        trees: Option<Vec<Name>>,
        /// The allowed channels. If present, a request without a channel is refused.
        channels: Option<Vec<ChannelRange>>,
        /// The highest rate of partial signatures. Unlimited if absent.
        max_signatures_per_second: Option<NonZeroU32>,
        /// Refuses every request.
        #[serde(default)]
        frozen: bool,
    },
    /// Asks an external gRPC approver, and refuses if it does not answer.
    Approver {
        /// The identity in the approver's certificate.
        name: Name,
        /// The approver's address.
        address: Address,
        /// The time to wait for a decision.
        #[serde(default = "get_default_approver_timeout_ms")]
        timeout_ms: u64,
    },
}

fn get_default_approver_timeout_ms() -> u64 {
    500
}

/// An inclusive range of channel indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelRange {
    /// The lowest index.
    pub first: u32,
    /// The highest index.
    pub last: u32,
}

impl ChannelRange {
    pub(super) fn validate_all(
        field: impl std::fmt::Display,
        ranges: &Option<Vec<Self>>,
    ) -> Result<()> {
        for Self { first, last } in ranges.iter().flatten() {
            ensure!(
                first <= last && *last < 1 << 31,
                "{field}: expected first <= last < 2^31, got {first} and {last}"
            );
        }
        Ok(())
    }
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
        Ok(config)
    }

    /// Checks the limits and cross-references of the values. Reads no file.
    pub fn validate(&self) -> Result<()> {
        self.node.validate()?;
        self.nonces.validate()?;
        ensure_unique("parents", &self.parents)?;
        ensure!(!self.witnesses.is_empty(), "witnesses: expected at least 1, got 0");
        ensure_unique("witnesses", self.witnesses.iter().map(|witness| &witness.address))?;
        match &self.policy {
            PolicyConfig::AllowAll {} => {}
            PolicyConfig::Rules { channels, .. } => {
                ChannelRange::validate_all("policy.channels", channels)?
            }
            PolicyConfig::Approver { timeout_ms, .. } => {
                ensure_in_range("policy.timeout_ms", Some(*timeout_ms), 1..=60_000)?
            }
        }
        Ok(())
    }
}
