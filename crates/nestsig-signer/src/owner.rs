//! `nestsig freeze`, `cordon` and `uncordon`: an owner's requests to running replicas.

use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all};
use futures::{Stream, StreamExt, stream};
use nestsig_config::{Address, ConfigFields, NodeConfig};
use nestsig_host::owner::OwnerRequest;
use nestsig_host::settings::load_credentials;
use nestsig_node::signer::{RecordState, Signer};
use nestsig_proto::v1::Frame;
use nestsig_proto::v1::link_client::LinkClient;
use nestsig_tls::{Target, create_channel, create_endpoint, remove_status_details};
use tonic::Streaming;

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long `freeze` waits for the witnesses of a replica that is already frozen.
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const RECORD_QUERY_INTERVAL: Duration = Duration::from_millis(10);
/// Asks a signer which witnesses have not saved its current settings.
pub(crate) const RECORD_QUERY: &str = "list-witnesses";
/// Precedes their names while one of them has not answered.
const PENDING_PREFIX: &str = "pending: ";
const UNSAVED_PREFIX: &str = "unsaved: ";

/// Returns `Ok` if every witness has saved the settings of `signer`, and otherwise the reply that names the others.
pub(crate) fn answer_record_query(signer: &Signer) -> Result<(), String> {
    let (names, states): (Vec<_>, Vec<_>) =
        signer.iter_record_states().filter(|(_, state)| *state != RecordState::Saved).unzip();
    let prefix =
        if states.contains(&RecordState::Pending) { PENDING_PREFIX } else { UNSAVED_PREFIX };
    if names.is_empty() { Ok(()) } else { Err(format!("{prefix}{}", names.join(", "))) }
}

/// The arguments of `freeze`.
#[derive(clap::Args)]
pub struct FreezeArguments {
    /// The configuration of a replica on this machine, whose TLS key authorizes the request.
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// Replicas besides that one and those in the descriptor.toml next to the configuration.
    #[arg(value_name = "HOST:PORT")]
    addresses: Vec<Address>,
}

/// The arguments of `cordon` and `uncordon`.
#[derive(clap::Args)]
pub struct CordonArguments {
    /// The configurations of signer or group replicas on this machine.
    #[arg(long = "config", value_name = "FILE", required = true, num_args = 1..)]
    config_paths: Vec<PathBuf>,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn freeze_replicas(arguments: FreezeArguments) -> Result<()> {
    let FreezeArguments { config_path, mut addresses } = arguments;
    let descriptor_path = config_path.with_file_name("descriptor.toml");
    let descriptor_result = match descriptor_path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound && !addresses.is_empty() => Ok(()),
        _ => add_published_addresses(&descriptor_path, &mut addresses),
    };
    let replica = Replica::read(&config_path, OwnerRequest::Freeze)?;
    addresses.sort_by(|first, second| first.as_str().cmp(second.as_str()));
    addresses.dedup();
    addresses.retain(|address| Some(address.as_str()) != replica.get_address().as_deref());

    let requests = join_all(addresses.iter().map(|address| replica.send_request(address)));
    let (is_applied, results) = join(replica.apply_locally(), requests).await;
    let (expected, actual) = (results.len(), results.iter().filter(|&&is_done| is_done).count());
    ensure!(
        actual == expected,
        "expected {expected} other replicas of `{}` to confirm, got {actual}. On each remaining one, create \
         the file `frozen` beside its configuration and send SIGHUP",
        replica.node.name
    );
    ensure!(is_applied, "the replica of {} did not confirm", config_path.display());
    descriptor_result.context(
        "cannot tell whether every replica is frozen; correct the descriptor, or remove it and give \
         all addresses as arguments",
    )
}

/// Adds each valid address in the descriptor at `path`, even if it returns an error for another one.
fn add_published_addresses(path: &Path, addresses: &mut Vec<Address>) -> Result<()> {
    let published: Vec<String> = (ConfigFields::read(path)?.get("addresses"))
        .with_context(|| format!("{}: expected a list of `addresses`", path.display()))?;
    let mut result = Ok(());
    for text in published {
        match text.parse() {
            Ok(address) => addresses.push(address),
            Err(error) => result = Err(error),
        }
    }
    result.with_context(|| path.display().to_string())
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn change_cordons(
    arguments: CordonArguments,
    request: OwnerRequest,
) -> Result<()> {
    let replicas = arguments.config_paths.iter().map(|path| Replica::read(path, request));
    let replicas = replicas.collect::<Result<Vec<_>>>()?;
    let results = join_all(replicas.iter().map(Replica::apply_locally)).await;
    let (expected, actual) = (results.len(), results.iter().filter(|&&is_done| is_done).count());
    ensure!(actual == expected, "expected {expected} replicas to confirm, got {actual}");
    Ok(())
}

/// A request for the replica of one configuration, which may be invalid in unrelated settings.
struct Replica {
    request: OwnerRequest,
    config_path: PathBuf,
    fields: ConfigFields,
    node: NodeConfig,
    initial_marker: Option<Vec<u8>>,
}

impl Replica {
    fn read(config_path: &Path, request: OwnerRequest) -> Result<Self> {
        let fields = ConfigFields::read_valid_statements(config_path)?;
        let (role_field, roles) = match request {
            OwnerRequest::Freeze => ("key", "a signer"),
            _ => ("enrollments", "a signer or a group"),
        };
        let has_role = fields.get::<serde::de::IgnoredAny>(role_field).is_some();
        let name = fields.get("node.name").filter(|_| has_role).with_context(|| {
            format!("{}: expected the configuration of {roles}", config_path.display())
        })?;
        let initial_marker = std::fs::read(request.get_marker(config_path).path()).ok();
        let (config_path, node) = (config_path.into(), NodeConfig::new(name));
        Ok(Self { request, config_path, fields, node, initial_marker })
    }

    fn get_address(&self) -> Option<String> {
        Some(get_local_address(self.fields.get("listen")?).to_string())
    }

    /// `listen` may have changed since the start, and replicas may share a directory. Only the address
    /// and the file together identify the replica of a configuration.
    fn is_marker_updated(&self) -> bool {
        let marker = self.request.get_marker(&self.config_path);
        match self.request {
            OwnerRequest::Uncordon => !marker.is_set(),
            _ => std::fs::read(marker.path()).is_ok_and(|text| Some(text) != self.initial_marker),
        }
    }

    /// Sends the request to the configuration's `listen` address, and returns whether its replica
    /// confirmed. If not, records the request for that replica's next start or reload.
    async fn apply_locally(&self) -> bool {
        if let Some(address) = self.get_address()
            && self.send_request(&address).await
            && self.is_marker_updated()
        {
            return true;
        }
        let config_path = self.config_path.display();
        match self.request.get_marker(&self.config_path).record_request(self.request) {
            Ok(()) => eprintln!("{config_path}: recorded for the next start or SIGHUP"),
            Err(error) => eprintln!("{config_path}: {}", error.root_cause()),
        }
        false
    }

    /// Prints the result, and returns whether the replica at `address` confirmed.
    async fn send_request(&self, address: &str) -> bool {
        let result = tokio::time::timeout(REPLY_TIMEOUT, self.exchange_frames(address)).await;
        let result = result.with_context(|| format!("no reply within {REPLY_TIMEOUT:?}")).flatten();
        let state = match self.request {
            OwnerRequest::Freeze => "frozen",
            OwnerRequest::Cordon => "cordoned",
            OwnerRequest::Uncordon => "uncordoned",
        };
        match &result {
            Ok(()) => _ = writeln!(std::io::stdout(), "{address}: {state}"),
            Err(error) => eprintln!("{address}: {error:#}"),
        }
        if result.is_ok()
            && self.request == OwnerRequest::Freeze
            && let Some(names) = self.wait_for_witnesses(address).await
        {
            eprintln!(
                "{address}: not saved by the witnesses {names}, so restoring a snapshot of this replica may lift \
                 the freeze"
            );
        }
        result.is_ok()
    }

    /// Returns the witnesses that have not saved the settings of the replica at `address` in time. A release that
    /// does not know the query names none.
    async fn wait_for_witnesses(&self, address: &str) -> Option<String> {
        let mut names = Some("(no reply)".to_owned());
        let poll_replica = async {
            let delays = stream::repeat(RECORD_QUERY_INTERVAL).then(tokio::time::sleep);
            let mut replies = self.open_link(address, RECORD_QUERY, delays).await.ok()?;
            loop {
                let records = replies.message().await.ok()??.records;
                let reply = records.escape_ascii().to_string();
                let pending_names = reply.strip_prefix(PENDING_PREFIX);
                names = pending_names.or(reply.strip_prefix(UNSAVED_PREFIX)).map(str::to_owned);
                if pending_names.is_none() {
                    return Some(());
                }
            }
        };
        _ = tokio::time::timeout(RECORD_TIMEOUT, poll_replica).await;
        names
    }

    async fn exchange_frames(&self, address: &str) -> Result<()> {
        let request = self.request.as_str();
        let mut replies = self.open_link(address, request, stream::pending()).await?;
        let reply = replies.message().await?.context("the link closed without a reply")?.records;
        ensure!(reply == request, "{}", reply.escape_ascii());
        Ok(())
    }

    /// Sends `request` at once, and again for each item of `repeats`.
    async fn open_link(
        &self,
        address: &str,
        request: &'static str,
        repeats: impl Stream<Item = ()> + Send + 'static,
    ) -> Result<Streaming<Frame>> {
        let tls = self.fields.get_tls_files().context("expected a valid [tls] table")?;
        let target = Target::for_node(&self.node.name, address);
        let channel =
            create_channel(&load_credentials(&self.node, &tls)?, target, create_endpoint());
        let frames =
            stream::iter([()]).chain(repeats).map(move |()| Frame { records: request.into() });
        Ok(LinkClient::new(remove_status_details(channel)).open(frames).await?.into_inner())
    }
}

/// Returns the address at which this machine reaches a socket that is bound to `listen`.
fn get_local_address(mut listen: SocketAddr) -> SocketAddr {
    match listen {
        _ if !listen.ip().is_unspecified() => {}
        SocketAddr::V4(_) => listen.set_ip(Ipv4Addr::LOCALHOST.into()),
        SocketAddr::V6(_) => listen.set_ip(Ipv6Addr::LOCALHOST.into()),
    }
    listen
}
