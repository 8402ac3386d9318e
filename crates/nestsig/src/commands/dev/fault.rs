//! `nestsig dev fault`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http::header::CONTENT_TYPE;
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nestsig_client::{ClusterFile, Role};
use nestsig_runtime::fault::Fault;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The cluster.json that `dev up` wrote.
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The name of a signer or group.
    #[arg(long, value_name = "NAME")]
    node: String,
    /// The index of one replica [default: every replica].
    #[arg(long, value_name = "I")]
    replica: Option<usize>,
    #[command(subcommand)]
    fault: FaultCommand,
}

#[derive(clap::Args)]
pub(super) struct Delay {
    /// The probability of a delay, from 0 to 1.
    #[arg(long, value_name = "P")]
    pub probability: f64,
    /// The delay in milliseconds.
    #[arg(long, value_name = "D")]
    pub delay_ms: u64,
}

#[derive(clap::Subcommand)]
enum FaultCommand {
    /// Delay each reply independently.
    Slow(Delay),
    /// Hold each signing request independently, before it is signed.
    Hold(Delay),
    /// Corrupt each outgoing partial signature independently.
    Corrupt {
        /// The probability that a partial signature is corrupted, from 0 to 1.
        #[arg(long, value_name = "P")]
        probability: f64,
    },
    /// Remove all faults.
    Clear,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(Arguments { cluster, node, replica, fault }: Arguments) -> Result<()> {
    let fault = match fault {
        FaultCommand::Slow(Delay { probability, delay_ms }) => {
            Fault::Slow { probability, delay_ms }
        }
        FaultCommand::Hold(Delay { probability, delay_ms }) => {
            Fault::Hold { probability, delay_ms }
        }
        FaultCommand::Corrupt { probability } => Fault::Corrupt { probability },
        FaultCommand::Clear => Fault::Clear {},
    };
    fault.validate().map_err(anyhow::Error::msg)?;
    let mut processes = ClusterFile::load(&cluster)?.processes;
    processes.retain(|process| {
        process.name == node && matches!(process.role, Role::Signer | Role::Group)
    });
    let replica_count = processes.len();
    ensure!(replica_count > 0, "--node: the cluster has no signer or group `{node}`");
    if let Some(index) = replica {
        processes.retain(|process| process.replica == index);
        ensure!(
            !processes.is_empty(),
            "--replica: expected less than {replica_count}, got {index}"
        );
    }
    // A replica that is down or paused must not keep the fault from the others.
    let requests = processes.iter().map(async |process| {
        let url = format!("{}/faults/{node}", process.metrics_url.trim_end_matches("/metrics"));
        tokio::time::timeout(REQUEST_TIMEOUT, send_fault(&url, fault))
            .await
            .with_context(|| format!("no response within {REQUEST_TIMEOUT:?}"))
            .flatten()
            .with_context(|| format!("replica {} of `{node}`", process.replica))
    });
    futures::future::join_all(requests).await.into_iter().collect()
}

async fn send_fault(url: &str, fault: Fault) -> Result<()> {
    let request = http::Request::put(url).header(CONTENT_TYPE, "application/json");
    let client = Client::builder(TokioExecutor::new()).build_http();
    let response = client.request(request.body(serde_json::to_string(&fault)?)?).await?;
    let status = response.status();
    ensure!(
        status != http::StatusCode::NOT_FOUND,
        "the process at {url} does not run this node with the feature `fault-injection`"
    );
    let body = response.collect().await?.to_bytes();
    ensure!(status.is_success(), "{status}: {}", String::from_utf8_lossy(&body));
    Ok(())
}
