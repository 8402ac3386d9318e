//! Settings that several roles share.

use std::collections::HashSet;
use std::fmt::Display;
use std::hash::Hash;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{Result, ensure, invalid};
use crate::{Address, HexBytes, Name, files};

/// The largest `node.worker_threads`.
pub const MAX_WORKER_THREADS: usize = 1024;
/// The largest `node.max_batch_delay_us`.
pub const MAX_BATCH_DELAY_US: u64 = 100_000;

/// The `[node]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The identity in this node's certificate. Replicas share it.
    pub name: Name,
    /// The plain HTTP address of `/metrics`, `/health` and `/ready`. Not served if absent.
    pub metrics_listen: Option<SocketAddr>,
    /// Threads for arithmetic, where 0 runs it on the I/O thread. The role chooses if absent.
    pub worker_threads: Option<usize>,
    /// The curve back end.
    #[serde(default)]
    pub arithmetic: Arithmetic,
    /// The longest wait for a fuller batch under load. The role chooses if absent.
    pub max_batch_delay_us: Option<u64>,
    /// Marks a node of a test cluster, whose witnesses may share its host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub test_cluster: bool,
}

impl NodeConfig {
    /// Returns the default settings for the node `name`.
    pub fn new(name: Name) -> Self {
        Self {
            name,
            metrics_listen: None,
            worker_threads: None,
            arithmetic: Arithmetic::default(),
            max_batch_delay_us: None,
            test_cluster: false,
        }
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure_in_range("node.worker_threads", self.worker_threads, 0..=MAX_WORKER_THREADS)?;
        ensure_in_range("node.max_batch_delay_us", self.max_batch_delay_us, 0..=MAX_BATCH_DELAY_US)
    }
}

/// The implementation of curve arithmetic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Arithmetic {
    /// The fastest back end that the processor supports.
    #[default]
    Auto,
    /// The AVX2 back end, even if the processor has AVX-512 IFMA.
    Avx2,
    /// The batched back end without vector instructions, on every processor.
    Portable,
    /// The library back end, on every processor.
    Library,
}

impl std::str::FromStr for Arithmetic {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// The `[tls]` table: paths of PEM files, and revoked keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The trusted CA certificates.
    pub ca: PathBuf,
    /// This node's certificate chain.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
    /// The pins of the peers' and CAs' keys that are not trusted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked_keys: Vec<HexBytes<32>>,
}

impl TlsFiles {
    /// Makes each relative path relative to the directory of `config_path`.
    pub fn resolve_paths(mut self, config_path: &Path) -> Self {
        resolve_paths(config_path, self.paths_mut());
        self
    }

    pub(crate) fn paths_mut(&mut self) -> [&mut PathBuf; 3] {
        [&mut self.ca, &mut self.certificate, &mut self.key]
    }
}

/// A `[[children]]` entry. Nothing in it distinguishes a signer from a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChildConfig {
    /// The identity in the child's certificate.
    pub name: Name,
    /// The child's compressed public key.
    pub key: HexBytes<33>,
    /// One address per replica, in the order of preference.
    pub addresses: Vec<Address>,
    /// The time in which a correct replica answers a heartbeat or accepts a link.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heartbeat_timeout_ms: Option<u64>,
}

pub(super) fn validate_children(children: &[ChildConfig]) -> Result<()> {
    ensure_unique("children", children.iter().map(|child| &child.name))?;
    for ChildConfig { name, addresses, heartbeat_timeout_ms, .. } in children {
        let parameter = format!("heartbeat_timeout_ms of child `{name}`");
        ensure_in_range(&parameter, *heartbeat_timeout_ms, 200..=60_000)?;
        ensure!(!addresses.is_empty(), "addresses of child `{name}`: expected at least 1, got 0");
        ensure_unique(format_args!("addresses of child `{name}`"), addresses)?;
    }
    Ok(())
}

/// Accepts an absent `value`. `T` is an unsigned integer.
pub(super) fn ensure_in_range<T: Default + Display + PartialOrd>(
    parameter: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<()> {
    let Some(value) = value.filter(|value| !range.contains(value)) else { return Ok(()) };
    Err(match range.into_inner() {
        (min, max) if min == T::default() => {
            invalid!("{parameter}: expected at most {max}, got {value}")
        }
        (min, max) => invalid!("{parameter}: expected {min} to {max}, got {value}"),
    })
}

pub(super) fn ensure_unique<T: Copy + Display + Eq + Hash>(
    parameter: impl Display,
    values: impl IntoIterator<Item = T>,
) -> Result<()> {
    let mut seen = HashSet::new();
    for value in values {
        ensure!(seen.insert(value), "{parameter}: `{value}` appears twice");
    }
    Ok(())
}

/// Makes each relative path relative to the directory of `config_path`.
pub(super) fn resolve_paths<'a>(
    config_path: &Path,
    paths: impl IntoIterator<Item = &'a mut PathBuf>,
) {
    for path in paths {
        *path = files::get_parent_directory(config_path).join(&path);
    }
}
