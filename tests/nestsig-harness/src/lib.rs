//! Runs a cluster of real processes for tests, and injects faults into it.

mod cluster;
mod metrics;
mod process;

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use cluster::Cluster;
pub use metrics::{fetch_text, sum_metric};
pub use nix::sys::signal::Signal;
pub use process::pause_process;

/// Far above any expected wait, so that a loaded machine does not fail a test.
const WAIT_TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Polls `condition` until it holds. Fails with `description` after 150 s.
pub async fn wait_until<F: Future<Output = bool>>(
    description: &str,
    mut condition: impl FnMut() -> F,
) -> Result<()> {
    let poll_condition = async {
        while !condition().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, poll_condition).await.with_context(|| {
        format!("timeout after {WAIT_TIMEOUT:?} while waiting until {description}")
    })
}

/// Runs `command` and returns its standard output. The error has its standard error output.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} failed ({}): {stderr}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}
