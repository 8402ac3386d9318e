//! The file that orders the processes of a replica, whatever its clock does.

use std::fs::File;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use nestsig_host::settings::{describe_replica, generate_seed};
use nestsig_node::signer::ReplicaProcess;

const FILE_EXTENSION: &str = "started";
/// A process's versions count its changes from its start time, and should stay below its successor's.
const MIN_START_INTERVAL_US: u64 = 50_000;
/// A larger number in the file is damage.
const MAX_START_TIME_US: u64 = 1 << 62;
const SAVE_TIMEOUT: Duration = Duration::from_secs(8);

/// Saves this process's start time beside `config_path`, as a later one than its predecessor's.
pub(crate) fn create_process(config_path: &Path, listen: SocketAddr) -> Result<ReplicaProcess> {
    let path = config_path.with_extension(FILE_EXTENSION);
    let previous_us = (std::fs::read_to_string(&path).ok())
        .and_then(|text| text.trim().parse().ok())
        .filter(|time_us| *time_us <= MAX_START_TIME_US)
        .unwrap_or(0);
    let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let start_time_us = now_us.max(previous_us + MIN_START_INTERVAL_US);
    let result = save_start_time(path.clone(), start_time_us);
    // On an overlay file system, the first write gives the directory a new creation time.
    let description = &describe_replica(config_path, listen);
    match result {
        Ok(()) => Ok(ReplicaProcess::from_saved_start_time(description, start_time_us)),
        Err(error) => {
            tracing::warn!(%error, "cannot save the start time in {}", path.display());
            Ok(ReplicaProcess::new(description, generate_seed()?[..8].try_into()?, start_time_us))
        }
    }
}

/// Writes `content` durably and in place, which needs no free space once the file has its length.
fn overwrite_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    let previous_length = file.metadata()?.len();
    file.write_all(content)?;
    if previous_length > content.len() as u64 {
        file.set_len(content.len() as u64)?;
    }
    file.sync_data()?;
    if previous_length == 0 {
        File::open(path.with_file_name("."))?.sync_all()?;
    }
    Ok(())
}

/// Writes on a detached thread, so that a hung disk blocks neither the start nor the runtime's shutdown.
fn save_start_time(path: PathBuf, start_time_us: u64) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || {
        _ = sender.send(overwrite_file(&path, format!("{start_time_us:020}\n").as_bytes()));
    })?;
    let error = || io::Error::other(format!("the write did not finish within {SAVE_TIMEOUT:?}"));
    receiver.recv_timeout(SAVE_TIMEOUT).map_err(|_| error())?
}
