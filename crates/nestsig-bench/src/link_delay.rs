//! Lengthens the round trip of every link of a local cluster for the duration of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nestsig_client::{ClusterFile, Role};
use tokio::runtime::Runtime;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// The options of the link delay.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LinkDelayOptions {
    /// Add this round trip to every link of a local cluster: client, store, store witnesses and tree.
    /// It is at most 1000, and above TCP. After an interrupted run, 0 removes it.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=1000))]
    link_delay_ms: Option<u16>,
    /// Also delay the links between signers and witnesses.
    #[arg(long, requires = "link_delay_ms")]
    delay_witness_links: bool,
}

/// Removes the delay when it is dropped.
pub(crate) struct LinkDelay<'a> {
    runtime: &'a Runtime,
    /// The base URL of each delayed process, and the name of one of its nodes.
    processes: BTreeMap<&'a str, &'a str>,
}

impl<'a> LinkDelay<'a> {
    /// Applies the delay that `options` asks for, if any.
    pub(crate) fn apply(
        runtime: &'a Runtime,
        cluster: &'a ClusterFile,
        options: LinkDelayOptions,
    ) -> Result<Option<Self>> {
        let Some(round_trip_ms) = options.link_delay_ms else { return Ok(None) };
        ensure!(
            !cluster.processes.is_empty(),
            "--link-delay-ms: the cluster file lists no `processes`"
        );
        let processes = (cluster.processes.iter())
            .filter(|process| {
                process.role != Role::Witness
                    || process.is_store_witness()
                    || options.delay_witness_links
            })
            .map(|process| (process.metrics_url.trim_end_matches("/metrics"), &*process.name));
        let delay = Self { runtime, processes: processes.collect() };
        delay.set_round_trip(round_trip_ms)?;
        Ok(Some(delay))
    }

    fn set_round_trip(&self, round_trip_ms: u16) -> Result<()> {
        let client = Client::builder(TokioExecutor::new()).build_http();
        let requests = self.processes.iter().map(async |(url, name)| {
            let request = http::Request::put(format!("{url}/link-delay/{round_trip_ms}"));
            let send_request = async {
                let response = client.request(request.body(String::new())?);
                let status = tokio::time::timeout(REQUEST_TIMEOUT, response).await??.status();
                ensure!(
                    status.is_success(),
                    "got {status}, expected a process with the feature `fault-injection`"
                );
                Ok(())
            };
            send_request
                .await
                .with_context(|| format!("cannot set the link delay of `{name}` at {url}"))
        });
        self.runtime.block_on(futures::future::join_all(requests)).into_iter().collect()
    }
}

impl Drop for LinkDelay<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.set_round_trip(0) {
            eprintln!("{error:#}");
        }
    }
}
