//! The coordinator's `[store]` table.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::common::{ensure_in_range, ensure_unique};
use super::store_witness::StoreWitnessPeer;
use crate::error::{Result, ensure, invalid};
use crate::{Address, HexBytes, Name};

const DEFAULT_STORE_NAME: &str = "default";

/// The record store, selected by its `kind`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum StoreConfig {
    /// RocksDB inside the only coordinator.
    Embedded {
        /// The database directory.
        directory: PathBuf,
        /// The size of the block cache. 256 if absent.
        cache_mib: Option<u32>,
        /// The time from an erasure to the purge of its bytes from disk. 3,600 if absent.
        erasure_purge_delay_s: Option<u32>,
        /// The age after which a UUIDv7 ID expires. Records are kept forever if absent.
        retention_s: Option<NonZeroU32>,
        /// Tells the stores of one coordinator name apart at the witnesses. `default` if absent.
        name: Option<Name>,
        /// The ID of the recovery whose lost erasures the clients have repeated.
        repeated_erasures: Option<HexBytes<8>>,
        /// The processes that hold the head of the store's hash chain.
        #[serde(default)]
        witnesses: Vec<StoreWitnessPeer>,
    },
    /// Raft over RocksDB. Peers must have the coordinator's own identity.
    Replicated {
        /// The database directory.
        directory: PathBuf,
        /// The size of the block cache. 256 if absent.
        cache_mib: Option<u32>,
        /// The time from an erasure to the purge of its bytes from disk. 3,600 if absent.
        erasure_purge_delay_s: Option<u32>,
        /// The age after which a UUIDv7 ID expires. Records are kept forever if absent.
        retention_s: Option<NonZeroU32>,
        /// Tells the stores of one coordinator name apart at the witnesses. `default` if absent.
        name: Option<Name>,
        /// The ID of the recovery whose lost erasures the clients have repeated.
        repeated_erasures: Option<HexBytes<8>>,
        /// The processes that hold the head of the store's hash chain.
        #[serde(default)]
        witnesses: Vec<StoreWitnessPeer>,
        /// This member's ID.
        member_id: u64,
        /// The address on which the other members connect.
        listen: SocketAddr,
        /// The initial members.
        members: Vec<StoreMember>,
        /// The longest time without a leader before a member starts an election. 500 if absent.
        election_timeout_ms: Option<u64>,
        /// How long applied log entries are kept for lagging members. 600 if absent.
        log_retention_s: Option<u64>,
    },
    /// A PostgreSQL server.
    Postgres {
        /// A private file with the connection string, which may contain a password.
        url_file: PathBuf,
        /// The PEM file of the CA that issued the server's certificate.
        ca_certificate: Option<PathBuf>,
        /// The number of connections. The store chooses if absent.
        connection_count: Option<usize>,
        /// Tells this coordinator from the others of the store. Its host name and gRPC port if absent.
        member_name: Option<Name>,
        /// The age after which a UUIDv7 ID expires. Records are kept forever if absent.
        retention_s: Option<NonZeroU32>,
        /// Tells the stores of one coordinator name apart at the witnesses. `default` if absent.
        name: Option<Name>,
        /// The ID of the recovery whose lost erasures the clients have repeated.
        repeated_erasures: Option<HexBytes<8>>,
        /// The processes that hold the head of the store's hash chain.
        #[serde(default)]
        witnesses: Vec<StoreWitnessPeer>,
    },
}

/// A member of the replicated store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreMember {
    /// The member's `member_id`.
    pub id: u64,
    /// The address of the member's `listen` socket.
    pub address: Address,
}

impl StoreConfig {
    /// The maximum number of members, including those that do not vote yet.
    pub const MAX_MEMBERS: usize = 9;
    /// The valid values of `election_timeout_ms`.
    pub const ELECTION_TIMEOUT_RANGE_MS: RangeInclusive<u64> = 100..=3_600_000;
    /// The valid values of `connection_count`.
    pub const CONNECTION_COUNT_RANGE: RangeInclusive<usize> = 2..=256;

    /// Returns an embedded store with default settings.
    pub fn new_embedded(directory: PathBuf) -> Self {
        Self::Embedded {
            directory,
            cache_mib: None,
            erasure_purge_delay_s: None,
            retention_s: None,
            name: None,
            repeated_erasures: None,
            witnesses: Vec::new(),
        }
    }

    /// Returns the value of `retention_s`.
    pub fn get_retention_period(&self) -> Option<Duration> {
        let (Self::Embedded { retention_s, .. }
        | Self::Replicated { retention_s, .. }
        | Self::Postgres { retention_s, .. }) = self;
        retention_s.map(|seconds| Duration::from_secs(seconds.get().into()))
    }

    /// Returns the value of `name`, or its default.
    pub fn get_name(&self) -> &str {
        let (Self::Embedded { name, .. }
        | Self::Replicated { name, .. }
        | Self::Postgres { name, .. }) = self;
        name.as_deref().unwrap_or(DEFAULT_STORE_NAME)
    }

    /// Returns the value of `repeated_erasures`.
    pub fn get_repeated_erasures(&self) -> Option<[u8; 8]> {
        let (Self::Embedded { repeated_erasures, .. }
        | Self::Replicated { repeated_erasures, .. }
        | Self::Postgres { repeated_erasures, .. }) = self;
        repeated_erasures.map(|id| id.0)
    }

    /// Returns the entries of `witnesses`.
    pub fn get_witnesses(&self) -> &[StoreWitnessPeer] {
        let (Self::Embedded { witnesses, .. }
        | Self::Replicated { witnesses, .. }
        | Self::Postgres { witnesses, .. }) = self;
        witnesses
    }

    /// Replaces the entries of `witnesses`.
    pub fn with_witnesses(mut self, new_witnesses: Vec<StoreWitnessPeer>) -> Self {
        let (Self::Embedded { witnesses, .. }
        | Self::Replicated { witnesses, .. }
        | Self::Postgres { witnesses, .. }) = &mut self;
        *witnesses = new_witnesses;
        self
    }

    /// Returns a copy without `witnesses` and `repeated_erasures`, which a reload applies.
    pub fn copy_fixed_settings(&self) -> Self {
        let mut copy = self.clone().with_witnesses(Vec::new());
        let (Self::Embedded { repeated_erasures, .. }
        | Self::Replicated { repeated_erasures, .. }
        | Self::Postgres { repeated_erasures, .. }) = &mut copy;
        *repeated_erasures = None;
        copy
    }

    pub(super) fn paths_mut(&mut self) -> Vec<&mut PathBuf> {
        match self {
            Self::Embedded { directory, .. } | Self::Replicated { directory, .. } => {
                vec![directory]
            }
            Self::Postgres { url_file, ca_certificate, .. } => {
                ca_certificate.iter_mut().chain([url_file]).collect()
            }
        }
    }

    pub(super) fn validate(&self) -> Result<()> {
        match self {
            Self::Embedded { cache_mib: Some(0), .. }
            | Self::Replicated { cache_mib: Some(0), .. } => {
                Err(invalid!("store.cache_mib: expected at least 1, got 0"))
            }
            Self::Embedded { .. } => Ok(()),
            Self::Replicated { members, election_timeout_ms, log_retention_s, .. } => {
                ensure_in_range(
                    "number of store.members",
                    Some(members.len()),
                    0..=Self::MAX_MEMBERS,
                )?;
                ensure_unique("IDs of store.members", members.iter().map(|member| member.id))?;
                ensure_unique("store.members", members.iter().map(|member| &member.address))?;
                ensure!(
                    *log_retention_s != Some(0),
                    "store.log_retention_s: expected at least 1, got 0"
                );
                ensure_in_range(
                    "store.election_timeout_ms",
                    *election_timeout_ms,
                    Self::ELECTION_TIMEOUT_RANGE_MS,
                )
            }
            Self::Postgres { connection_count, .. } => ensure_in_range(
                "store.connection_count",
                *connection_count,
                Self::CONNECTION_COUNT_RANGE,
            ),
        }
    }
}
