//! `nestsig freeze`, which stops all replicas of a signer, and the file that keeps one stopped.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use nestsig_config::{Address, ConfigFields, NodeConfig, files};
use nestsig_host::settings::load_credentials;
use nestsig_node::signer::FREEZE_REQUEST;
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_tls::{Credentials, Target, create_channel, create_endpoint, remove_status_details};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// The arguments of `freeze`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The configuration of any one replica, whose TLS key authorizes the request.
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// Replicas besides those in the descriptor.toml next to the configuration.
    #[arg(value_name = "HOST:PORT")]
    addresses: Vec<Address>,
}

/// The file `frozen` beside a signer's configuration. While it exists, no policy allows anything.
pub(crate) struct FreezeFile(PathBuf);

impl FreezeFile {
    pub(crate) fn new(config_path: &Path) -> Self {
        Self(config_path.with_file_name("frozen"))
    }

    /// An error counts as the file's presence.
    pub(crate) fn exists(&self) -> bool {
        self.0.try_exists().unwrap_or(true)
    }

    pub(crate) fn create(&self) -> nestsig_config::Result<()> {
        files::replace_public_file(&self.0, "To sign again, delete this file and send SIGHUP.\n")
    }
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(Arguments { config_path, mut addresses }: Arguments) -> Result<()> {
    let fields = ConfigFields::read(&config_path)?;
    let (name, tls) = fields.get("node.name").zip(fields.get_tls_files()).with_context(|| {
        format!("{}: expected a valid node.name and [tls] table", config_path.display())
    })?;
    let node = NodeConfig::new(name);
    let credentials = load_credentials(&node, &tls)?;
    let descriptor_path = config_path.with_file_name("descriptor.toml");
    match ConfigFields::read(&descriptor_path)
        .ok()
        .and_then(|fields| fields.get::<Vec<_>>("addresses"))
    {
        Some(published) => addresses.extend(published),
        None => eprintln!("warning: cannot read addresses from {}", descriptor_path.display()),
    }
    addresses.sort_by(|first, second| first.as_str().cmp(second.as_str()));
    addresses.dedup();
    ensure!(!addresses.is_empty(), "expected the address of each replica, got none");

    let requests = addresses.iter().map(async |address| {
        let request = freeze_replica(&credentials, Target::for_node(&node.name, address));
        tokio::time::timeout(REPLY_TIMEOUT, request)
            .await
            .with_context(|| format!("no reply within {REPLY_TIMEOUT:?}"))?
    });
    let results = futures::future::join_all(requests).await;
    for (address, result) in std::iter::zip(&addresses, &results) {
        match result {
            Ok(()) => writeln!(std::io::stdout(), "{address}: frozen")?,
            Err(error) => eprintln!("{address}: {error:#}"),
        }
    }
    let (expected, actual) = (addresses.len(), results.iter().flatten().count());
    ensure!(
        actual == expected,
        "expected {expected} replicas of `{}` to confirm, got {actual}. On each other one, create \
         the file `frozen` beside its configuration and send SIGHUP",
        node.name
    );
    Ok(())
}

async fn freeze_replica(credentials: &Credentials, target: Target) -> Result<()> {
    let channel = remove_status_details(create_channel(credentials, target, create_endpoint()));
    let frames = stream::iter([Frame { records: FREEZE_REQUEST.into() }]).chain(stream::pending());
    let mut replies = LinkClient::new(channel).open(frames).await?.into_inner();
    let reply = replies.message().await?.context("the link closed without a reply")?.records;
    ensure!(
        reply == FREEZE_REQUEST,
        "frozen only until a reload or restart: {}",
        reply.escape_ascii()
    );
    Ok(())
}
