//! The command line of the fault harness.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use nestsig_faults::check::{CheckOptions, check_files};
use nestsig_faults::lookup::{LookupOptions, look_up_sessions};
use nestsig_faults::run::{RunOptions, run_cluster};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Checks nestsig's promises on real processes. The exit status is 1 after any violation.
#[derive(Parser)]
enum Command {
    /// Run a cluster on loopback under load and faults. SIGTERM ends the load early.
    Run(RunOptions),
    /// Check the history and capture files of another deployment.
    Check(CheckOptions),
    /// Look up every session of a history again, and write the answers as a history for `check`.
    LookUp(LookupOptions),
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Check(options) => check_files(&options)?,
        Command::LookUp(options) => {
            return look_up_sessions(&options).await.map(|()| ExitCode::SUCCESS);
        }
        Command::Run(options) => {
            let (stop, mut termination) =
                (CancellationToken::new(), signal(SignalKind::terminate())?);
            let guard = stop.clone().drop_guard();
            tokio::spawn(async move {
                termination.recv().await;
                drop(guard);
            });
            run_cluster(options, stop).await?
        }
    };
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
