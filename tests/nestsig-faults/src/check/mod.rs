//! The checker. It is written from the BIPs and `docs/`, and uses none of the service's signing code.

mod answers;
mod blame;
mod calls;
mod captures;
mod case;
pub(crate) mod keys;
mod links;
mod report;
mod reservations;
mod retention;
mod sessions;
pub(crate) mod signatures;
#[cfg(test)]
mod tests;
mod timeline;
mod topology;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
pub use calls::CallChecker;
pub use captures::CaptureChecker;
pub use links::{ChildRecordType, Traffic};
use nestsig_client::ClusterFile;
pub use report::{Check, Report, Violations};
pub use retention::Retention;
use serde::de::DeserializeOwned;
pub(crate) use timeline::MIN_STARVATION_MS;
pub use timeline::Timeline;
pub use topology::Topology;

use crate::history::{Fault, Stall, read_records};

/// How many calls are verified in parallel.
pub(crate) const BATCH_CALL_COUNT: usize = 4096;

/// The inputs of [`check_files`].
#[derive(Clone, Debug, clap::Args)]
pub struct CheckOptions {
    /// A cluster.json with `signer_keys`.
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The cluster's topology file.
    #[arg(long, value_name = "FILE")]
    pub topology: PathBuf,
    /// Files of `nestsig bench --history`, or of `run`, oldest first.
    #[arg(long, value_name = "FILE", num_args = 1.., required_unless_present = "capture_dir")]
    pub history: Vec<PathBuf>,
    /// Directories of capture files. Pass all replicas of a signer to one command.
    #[arg(long, value_name = "DIR", num_args = 1..)]
    pub capture_dir: Vec<PathBuf>,
    /// The faults, as `run` writes them. Without it, any node may have had a fault.
    #[arg(long, value_name = "FILE")]
    pub faults: Option<PathBuf>,
    /// The stalls, as `run` writes them.
    #[arg(long, value_name = "FILE", requires = "faults")]
    pub stalls: Option<PathBuf>,
    /// Every session without a reserved nonce must be signed within --timeout-ms.
    #[arg(long)]
    pub require_signed: bool,
    /// The timeout of the calls in the history.
    #[arg(long, default_value_t = 2000)]
    pub timeout_ms: u32,
}

/// Checks recorded histories and captures, and leaves the files unchanged.
pub fn check_files(options: &CheckOptions) -> Result<Report> {
    let text = std::fs::read_to_string(&options.topology).context("cannot read --topology")?;
    let topology = Topology::new(&text, &ClusterFile::load(&options.cluster)?)?;
    let mut calls = CallChecker::new(&topology, options.timeout_ms, options.require_signed);
    let faults: Vec<Fault> = read_optional_file(options.faults.as_deref())?;
    let stalls: Vec<Stall> = read_optional_file(options.stalls.as_deref())?;
    let timeline =
        options.faults.is_some().then_some(Timeline { faults: &faults, stalls: &stalls });
    for path in &options.history {
        let mut records = read_records(path)?.peekable();
        while records.peek().is_some() {
            let batch = records.by_ref().take(BATCH_CALL_COUNT).collect::<Result<Vec<_>>>()?;
            calls.check_calls(&batch, timeline);
        }
    }
    let mut report = calls.finish_checks();
    let mut captures = CaptureChecker::new(&topology);
    for directory in &options.capture_dir {
        captures.read_directory(directory)?;
    }
    captures.finish_checks(&mut report);
    Ok(report)
}

fn read_optional_file<T: DeserializeOwned>(path: Option<&Path>) -> Result<Vec<T>> {
    path.map_or(Ok(Vec::new()), |path| read_records(path)?.collect())
}
