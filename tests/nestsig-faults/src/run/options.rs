//! The parameters of a run.

use std::path::PathBuf;

use clap::value_parser;

use crate::history::FaultKind;

const ROLE_NAMES: [&str; 4] = ["coordinator", "group", "signer", "witness"];

/// The parameters of [`run_cluster`](super::run_cluster).
#[derive(Clone, Debug, clap::Parser)]
pub struct RunOptions {
    /// A nestsig binary with the feature `fault-injection`.
    #[arg(long, value_name = "FILE")]
    pub binary: PathBuf,
    /// The topology. The tree with the most nodes gets 90% of the sessions, and all share the rest.
    #[arg(long, value_name = "FILE")]
    pub topology: PathBuf,
    /// A new directory for the history, the faults, the logs and the report.
    #[arg(long, value_name = "DIR")]
    pub output_dir: PathBuf,
    /// Run two replicas of each signer and group, and three coordinators. No session may then fail.
    #[arg(long)]
    pub replicas: bool,
    /// Run three replicas of each signer that share its reservations. No reservation may then be lost.
    #[arg(long, requires = "replicas")]
    pub shared_reservations: bool,
    /// Determines the requests and the sequence of faults.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// New sessions per second.
    #[arg(long, default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Make every session a payment channel's update: a reservation, two counterparty sessions and
    /// their erasures.
    #[arg(long)]
    pub channel_updates: bool,
    /// The duration of the load.
    #[arg(long, default_value_t = 60)]
    pub duration_s: u32,
    /// The timeout of each call.
    #[arg(long, default_value_t = 2000)]
    pub timeout_ms: u32,
    /// The mean time from a process's recovery to the next fault of its schedule.
    #[arg(long, default_value_t = 2000)]
    pub fault_interval_ms: u64,
    /// The roles whose processes get faults.
    #[arg(long, value_delimiter = ',', default_values = ROLE_NAMES, value_parser = ROLE_NAMES)]
    pub fault_roles: Vec<String>,
    /// The kinds of fault [default: all]
    #[arg(long, value_delimiter = ',')]
    pub fault_kinds: Vec<FaultKind>,
    /// Processes that get only faults without a restart, so that a memory leak accumulates.
    #[arg(long, value_name = "NAME.REPLICA", value_delimiter = ',')]
    pub long_lived: Vec<String>,
    /// The shortest fault.
    #[arg(long, default_value_t = 0)]
    pub min_fault_ms: u64,
    /// The longest fault. The default exceeds the timeouts of calls and of silent links.
    #[arg(long, default_value_t = 4000)]
    pub max_fault_ms: u64,
    /// The store's retention period. Most IDs then carry their time, and expire during the run.
    #[arg(long)]
    pub retention_s: Option<u32>,
    /// The time from an erasure to its purge. The default makes purges overlap with the faults.
    #[arg(long, default_value_t = 2)]
    pub erasure_purge_delay_s: u32,
    /// The time between two lines of latency and memory.
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..))]
    pub report_interval_s: u64,
    /// At most this many sessions, evenly spaced, are read back after the last fault.
    #[arg(long, default_value_t = 2_000_000, value_parser = value_parser!(u64).range(1..))]
    pub max_audit_count: u64,
    /// At this size history.jsonl replaces history.previous.jsonl. Every call is checked regardless.
    #[arg(long, default_value_t = 1024)]
    pub max_history_mib: u32,
    /// A new directory for the captures, preferably on a tmpfs. The default is in --output-dir.
    #[arg(long, value_name = "DIR")]
    pub capture_dir: Option<PathBuf>,
    /// Keep checked captures, about 1 KB per session and node.
    #[arg(long)]
    pub keep_captures: bool,
}

impl RunOptions {
    pub(super) fn get_capture_directory(&self) -> std::io::Result<PathBuf> {
        std::path::absolute(self.capture_dir.clone().unwrap_or(self.output_dir.join("captures")))
    }
}
