//! Settings of one member.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use nestsig_config::StoreConfig;
use nestsig_store_rocksdb::RocksConfig;
use openraft::SnapshotPolicy;

use crate::error::{ReplicationError, Result};

/// Maximum number of members, learners included.
pub const MAX_MEMBERS: usize = StoreConfig::MAX_MEMBERS;

const ELECTION_TIMEOUT_RANGE: RangeInclusive<Duration> =
    Duration::from_millis(*StoreConfig::ELECTION_TIMEOUT_RANGE_MS.start())
        ..=Duration::from_millis(*StoreConfig::ELECTION_TIMEOUT_RANGE_MS.end());

/// At this limit openraft's core stops answering the leader. Its default of 1,024 is about a second
/// of commits, and the backlog after a snapshot takes longer. See journal/replicated-store.md.
const MAX_UNAPPLIED_COMMITS: u64 = 1 << 18;

/// Identifies a member within its store.
pub type MemberId = u64;

/// The `host:port` of each member.
pub type MemberAddresses = BTreeMap<MemberId, String>;

/// Returns whether an erasure may replace `value` with `tombstone`.
pub type TombstonePredicate = fn(key: &[u8], tombstone: &Bytes, value: &Bytes) -> bool;

/// Settings of one member.
#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// The record database. The log is in a subdirectory of its directory.
    pub database: RocksConfig,
    /// This member's ID.
    pub member_id: MemberId,
    /// The members to contact at start-up. The replicated membership decides who votes; an address
    /// given here overrides the one recorded there.
    pub members: MemberAddresses,
    /// The longest time that a follower waits for a silent leader before it starts an election.
    pub election_timeout: Duration,
    /// How long applied entries stay in the log. A member that is down for longer needs a snapshot.
    pub log_retention: Duration,
    /// A member stops if a snapshot differs from one of its records in any other way.
    pub is_tombstone_of: TombstonePredicate,
    /// Lets tests show that their checks detect the data loss that the rejoin guard prevents.
    #[cfg(test)]
    pub(crate) is_guard_disabled: bool,
}

impl ReplicationConfig {
    /// Creates settings with an `election_timeout` of 500 ms and a `log_retention` of 10 minutes.
    pub fn new(
        database: RocksConfig,
        member_id: MemberId,
        members: MemberAddresses,
        is_tombstone_of: TombstonePredicate,
    ) -> Self {
        Self {
            database,
            member_id,
            members,
            election_timeout: Duration::from_millis(500),
            log_retention: Duration::from_secs(600),
            is_tombstone_of,
            #[cfg(test)]
            is_guard_disabled: false,
        }
    }

    /// Returns how long a leader counts as alive after the last contact. No read relies on it.
    pub(crate) fn get_leader_lease(&self) -> Duration {
        self.election_timeout / 2
    }

    pub(crate) fn build_raft_config(&self, may_campaign: bool) -> Result<openraft::Config> {
        if !ELECTION_TIMEOUT_RANGE.contains(&self.election_timeout) {
            return Err(ReplicationError::Invalid(format!(
                "election_timeout is {:?}, expected {ELECTION_TIMEOUT_RANGE:?}",
                self.election_timeout
            )));
        }
        if self.log_retention.is_zero() {
            return Err(ReplicationError::Invalid("log_retention is 0, expected more".to_owned()));
        }
        // An openraft follower waits for the lease, which equals `election_timeout_max`, and then
        // for a random timeout: in total, 75% to 100% of `election_timeout`. `failure_detector`
        // usually starts the election before that.
        let lease_ms = self.get_leader_lease().as_millis() as u64;
        let config = openraft::Config {
            cluster_name: "nestsig".to_owned(),
            election_timeout_min: lease_ms / 2,
            election_timeout_max: lease_ms,
            heartbeat_interval: lease_ms / 6,
            heartbeat_min_interval: Some(lease_ms / 12),
            enable_pre_vote: Some(true),
            enable_elect: may_campaign,
            // A restored leader campaigns at start-up regardless of `enable_elect`.
            enable_leader_restore: Some(may_campaign),
            // A leader that can send but not receive must stop renewing its followers' leases.
            quorum_loss_probe_interval: Some(3 * lease_ms),
            // Safe only because of the rejoin guard.
            allow_log_reversion: Some(true),
            state_machine_channel_size: Some(MAX_UNAPPLIED_COMMITS),
            backoff: Some("10ms ...100ms".to_owned()),
            // `compaction` purges the log by age.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            ..Default::default()
        };
        config.validate().map_err(|error| ReplicationError::Invalid(error.to_string()))
    }
}
