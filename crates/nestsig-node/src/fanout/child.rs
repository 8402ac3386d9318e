//! One child of a node: its configuration, and what concerns all of its replicas together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nestsig_musig::{GroupKey, PublicKey};
use nestsig_wire::KeyBytes;
use nestsig_wire::machine::PeerId;

use crate::ConfigError;
use crate::control::estimators::RateEstimate;
use crate::control::liveness::{HEARTBEAT_INTERVAL, SILENT_TICK_COUNT};
use crate::control::striping::Striping;

/// The default of [`ChildConfig::heartbeat_timeout`].
pub const DEFAULT_HEARTBEAT_TIMEOUT: Duration =
    HEARTBEAT_INTERVAL.saturating_mul(SILENT_TICK_COUNT);

/// A withdrawal replaces the pools of every ancestor, which at the rate of several stripes delays more sessions than a
/// shorter stall does. See `journal/shedding.md`.
const STRIPED_WITHDRAWAL_DELAY: Duration = Duration::from_millis(150);

/// One child of a group or of a top node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChildConfig {
    /// The name that its replicas authenticate as.
    pub name: String,
    /// Its key at this parent.
    pub key: PublicKey,
    /// The address of each replica, in the order of preference.
    pub addresses: Vec<String>,
    /// The time in which a correct replica answers a heartbeat or accepts a link.
    pub heartbeat_timeout: Duration,
}

/// What a child has done since the previous report.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Its signing and reservation requests that are neither answered nor overdue.
    pub in_flight_count: usize,
    /// Its partial signatures and reserved nonces that arrived in time.
    pub delivered_count: usize,
    pub max_latency: Duration,
    /// The part of `in_flight_count` at replicas that new pooled nonces avoid.
    pub avoided_count: usize,
    pub has_supplied_nonces: bool,
}

impl Progress {
    pub(super) fn record_delivery(&mut self, latency: Duration) {
        self.delivered_count += 1;
        self.max_latency = self.max_latency.max(latency);
    }
}

#[derive(Debug)]
pub(super) struct Child {
    pub(super) name: Arc<str>,
    pub(super) key: PublicKey,
    /// The keys of the nodes that it is a child of.
    pub(super) parent_keys: Vec<KeyBytes>,
    /// Empty once the child is removed.
    pub(super) peers: Vec<PeerId>,
    pub(super) signing_rate: RateEstimate,
    /// The new sessions that need it. It follows a rise of the load sooner than `signing_rate`.
    pub(super) demand_rate: RateEstimate<80>,
    pub(super) striping: Striping,
    /// Of its signing requests, and of its requests to reserve.
    pub(super) progress: [Progress; 2],
    /// The replicas whose nonces were withdrawn, until the first replacement arrives.
    pub(super) replaced_peers: BTreeSet<PeerId>,
    /// When that last happened.
    pub(super) withdrawn_at: Option<Instant>,
}

impl Child {
    /// Returns for how long a replica may sign nothing before a lack of replies withdraws its nonces.
    pub(super) fn get_withdrawal_delay(&self) -> Duration {
        if self.striping.is_striped() { STRIPED_WITHDRAWAL_DELAY } else { Duration::ZERO }
    }

    pub(super) fn new(config: &ChildConfig) -> Self {
        Self {
            name: config.name.as_str().into(),
            key: config.key,
            parent_keys: Vec::new(),
            peers: Vec::new(),
            signing_rate: RateEstimate::default(),
            demand_rate: RateEstimate::default(),
            striping: Striping::default(),
            progress: Default::default(),
            replaced_peers: BTreeSet::new(),
            withdrawn_at: None,
        }
    }
}

/// Aggregates the keys of the `children` of `node`.
pub fn aggregate_child_keys<'a>(
    node: &str,
    children: impl IntoIterator<Item = &'a ChildConfig>,
) -> Result<GroupKey, ConfigError> {
    GroupKey::new(children.into_iter().map(|child| child.key)).map_err(|error| {
        ConfigError::InvalidChildren { node: node.into(), source: Box::new(error) }
    })
}
