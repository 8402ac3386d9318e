//! The coordinator's `[store]` table.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::common::{ensure_in_range, ensure_unique};
use crate::Address;
use crate::error::{Result, ensure, invalid};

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
        /// States that the primary is always stopped before a standby is promoted.
        #[serde(default)]
        failover_is_fenced: bool,
        /// The age after which a UUIDv7 ID expires. Records are kept forever if absent.
        retention_s: Option<NonZeroU32>,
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
        }
    }

    /// Returns the value of `retention_s`.
    pub fn get_retention_period(&self) -> Option<Duration> {
        let (Self::Embedded { retention_s, .. }
        | Self::Replicated { retention_s, .. }
        | Self::Postgres { retention_s, .. }) = self;
        retention_s.map(|seconds| Duration::from_secs(seconds.get().into()))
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
