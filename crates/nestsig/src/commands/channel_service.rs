//! `nestsig channel-service`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::value_parser;
use nestsig_channel::{ChannelSigner, SignerOptions, SqliteStorage};
use nestsig_client::{Client, ClientOptions, ClusterFile};
use nestsig_host::process::{count_cores, run_process};
use nestsig_host::tls_directory::watch_credentials;
use nestsig_proto::limits::{DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS, MIN_TIMEOUT_MS};
use nestsig_tls::Listener;

use super::{print_line, print_warning};

const MAX_THREAD_COUNT: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The cluster file, with the coordinators' URLs, the client's certificate and the tree's pin.
    #[arg(long, value_name = "FILE", env = "NESTSIG_CLUSTER")]
    cluster: PathBuf,
    /// The tree that holds the funding keys.
    #[arg(long, value_name = "NAME")]
    tree: String,
    /// The SQLite file, which is created if absent. It holds the only signatures for force closes.
    #[arg(long, value_name = "FILE")]
    database: PathBuf,
    /// The address on which the node connects.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The directory from `nestsig init channel-service`. Changed files and SIGHUP reload it.
    #[arg(long, value_name = "DIR")]
    tls_dir: PathBuf,
    /// The identity of the only node that may call.
    #[arg(long, value_name = "NAME")]
    node: String,
    /// The first `channel` index of the funding keys. Services that share a tree need disjoint ranges.
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    first_key_index: u32,
    /// The last such index [default: 2147483647]
    #[arg(long, value_name = "INDEX", value_parser = value_parser!(u32).range(..1 << 31))]
    last_key_index: Option<u32>,
    /// The client's `id_prefix` on the coordinators.
    #[arg(long, value_name = "TEXT", default_value = "")]
    id_prefix: String,
    /// The timeout of each call to a coordinator.
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_TIMEOUT_MS,
        value_parser = value_parser!(u32).range(i64::from(MIN_TIMEOUT_MS)..=i64::from(MAX_TIMEOUT_MS)))]
    timeout_ms: u32,
    /// For how long a call is repeated after temporary errors [default: 10]
    #[arg(long, value_name = "S")]
    retry_timeout_s: Option<u64>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let defaults = SignerOptions::new(&arguments.tree);
    let end_index = arguments.last_key_index.map_or(defaults.key_indexes.end, |last| last + 1);
    let options = SignerOptions {
        key_indexes: arguments.first_key_index..end_index,
        id_prefix: arguments.id_prefix,
        retry_timeout: arguments
            .retry_timeout_s
            .map_or(defaults.retry_timeout, Duration::from_secs),
        ..defaults
    };
    // A force close must work while no coordinator runs.
    let client_options = ClientOptions {
        timeout_ms: Some(arguments.timeout_ms),
        waits_for_connection: false,
        allows_expired_certificate: true,
        ..ClientOptions::default()
    };
    run_process(count_cores().min(MAX_THREAD_COUNT), async move |mut signals| {
        let cluster = ClusterFile::load(&arguments.cluster)?;
        let client = Client::connect_with_options(&cluster, &client_options).await?;
        let credentials = watch_credentials(arguments.tls_dir)?;
        client
            .list_expiry_warnings()
            .iter()
            .chain(&credentials.list_expiry_warnings())
            .for_each(print_warning);
        let storage = SqliteStorage::open(&arguments.database).map_err(|error| anyhow!(error))?;
        let signer = ChannelSigner::recover(client, storage, options).await?;
        let listener = Listener::bind(arguments.listen, &credentials)?;
        print_line(format!("listening on {}", listener.get_local_address()))?;
        // The signer tolerates a crash at any point, so a shutdown waits for no call.
        tokio::select! {
            result = nestsig_channel_service::serve_signer(signer, listener, arguments.node) => Ok(result?),
            () = signals.wait_for_shutdown() => Ok(()),
        }
    })
}
