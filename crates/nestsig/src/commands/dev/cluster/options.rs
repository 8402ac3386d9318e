//! The options that `dev up` and `dev layout` share.

use std::num::NonZeroU32;
use std::path::PathBuf;

use clap::builder::RangedU64ValueParser;
use nestsig_config::{
    Arithmetic, HedgingPolicy, MAX_BATCH_DELAY_US, MAX_WORKER_THREADS, NonceQuotas,
    ReplicationConfig,
};
use serde::de::DeserializeOwned;
use serde::de::value::{Error, StrDeserializer};

#[derive(clap::Args)]
pub(crate) struct ClusterOptions {
    /// The signers, groups and trees.
    #[arg(long, value_name = "FILE")]
    pub topology: PathBuf,
    /// Processes per signer. With --allow-counterparty and at least 3, the first three share the reservations.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = build_count_parser(1, 16))]
    pub signer_replicas: usize,
    /// Processes per group.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = build_count_parser(1, 16))]
    pub group_replicas: usize,
    /// The number of coordinators. More than one means a replicated store.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = build_count_parser(1, 9))]
    pub coordinators: usize,
    /// The number of witnesses that the signers share [default: one per 10 signer processes, 2 to 8,
    /// at least 4 with signer replicas, and 6 or 9 if those share reservations]
    #[arg(long, value_name = "N", value_parser = build_count_parser(2, 1024))]
    pub witnesses: Option<usize>,
    /// The number of further witnesses, which serve only the record store.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = build_count_parser(1, 16))]
    pub store_witnesses: usize,
    /// Enroll every signer for sessions with a BIP-327 counterparty.
    #[arg(long)]
    pub allow_counterparty: bool,
    /// Keep each reservation at the one signer replica that has issued it, whose restart then loses it.
    #[arg(long, requires = "allow_counterparty")]
    pub local_reservations: bool,
    /// Each signer's quota of nonces reserved for counterparties [default: 160000]
    #[arg(long, value_name = "N", requires = "allow_counterparty")]
    #[arg(value_parser = build_count_parser(0, NonceQuotas::MAX_QUOTA))]
    pub reserved_nonces: Option<usize>,
    /// Set `vector_nonce_generation` on every signer [default: true on x86-64]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub vector_nonce_generation: Option<bool>,
    /// The curve back end of every process: auto, avx2, portable or library.
    #[arg(long, default_value = "auto")]
    pub arithmetic: Arithmetic,
    /// The hedging policy: off, adaptive, sequential or doubling.
    #[arg(long, default_value = "adaptive", value_parser = parse_variant::<HedgingPolicy>)]
    pub hedging: HedgingPolicy,
    /// The coordinators' longest wait for a fuller batch under load.
    #[arg(long, value_name = "MICROSECONDS")]
    #[arg(value_parser = clap::value_parser!(u64).range(0..=MAX_BATCH_DELAY_US))]
    pub max_batch_delay_us: Option<u64>,
    /// Arithmetic threads per signer and group, where 0 means the I/O thread.
    #[arg(long, value_name = "N", value_parser = build_count_parser(0, MAX_WORKER_THREADS))]
    pub worker_threads: Option<usize>,
    /// Keep coordinator I's records in DIR/I instead of in its node directory.
    #[arg(long, value_name = "DIR")]
    pub store_dir: Option<PathBuf>,
    /// The age after which a UUIDv7 ID expires [default: records are kept forever]
    #[arg(long, value_name = "SECONDS")]
    pub retention_s: Option<NonZeroU32>,
    /// The time from an erasure to the purge of its bytes from disk [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    pub erasure_purge_delay_s: Option<u32>,
}

impl ClusterOptions {
    /// Returns whether the signers' replicas and witnesses are arranged for a `[replication]` table.
    pub(super) fn can_share_reservations(&self) -> bool {
        self.allow_counterparty && self.signer_replicas >= ReplicationConfig::REPLICA_COUNT
    }
}

fn build_count_parser(min: usize, max: usize) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(min as u64..=max as u64)
}

/// Parses an enum variant as it is spelled in a configuration file.
fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T, Error> {
    T::deserialize(StrDeserializer::new(text))
}
