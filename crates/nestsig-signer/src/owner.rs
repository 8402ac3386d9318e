//! `nestsig freeze`, `unfreeze`, `cordon` and `uncordon`: an owner's requests to running replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use nestsig_config::{Address, ConfigFields, NodeConfig, ReplicaPeer, files};
use nestsig_host::owner::OwnerRequest;
use nestsig_host::settings::load_credentials;
use nestsig_node::signer::Signer;
use nestsig_node::witness::RecordStatus;
use nestsig_tls::Target;
use tokio::time::Instant;

use crate::former_witnesses::FormerWitnesses;
use crate::link::RequestLink;
use crate::siblings::{
    DISCOVERY_DURATION, REPLICA_QUERY, ReplicaList, add_published_addresses, get_descriptor_path,
    is_absent,
};
use crate::table_report::{TABLE_QUERY, TableReport};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for the witnesses of a replica that has already applied its request.
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const RECORD_QUERY_INTERVAL: Duration = Duration::from_millis(10);
const TABLE_QUERY_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that takes longer to describe its table does not count as a member.
const TABLE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Asks a signer which witnesses have not saved its freeze.
const FREEZE_QUERY: &str = "list-witnesses";
/// Asks a signer which witnesses have not saved that it may sign.
const UNFREEZE_QUERY: &str = "list-refusing-witnesses";
/// Precedes their names.
const PENDING_PREFIX: &str = "pending: ";
/// Precedes them at a signer of 21bc6881, whose freeze no upgraded witness saves.
const UNSAVED_PREFIX: &str = "unsaved: ";

/// Returns `None` if `frame` is no query, and an error that names the witnesses if there are any.
pub(crate) fn answer_record_query(
    signer: &Signer,
    former_witnesses: &FormerWitnesses,
    frame: &[u8],
) -> Option<Result<(), String>> {
    let is_expected: fn(RecordStatus) -> bool = match str::from_utf8(frame).ok()? {
        FREEZE_QUERY => |status| status.freeze_id.is_some(),
        UNFREEZE_QUERY => |status| !status.refuses_extensions(),
        _ => return None,
    };
    let others =
        signer.iter_saved_statuses().filter(|(_, status)| !status.is_some_and(is_expected));
    let mut names = Vec::from_iter(others.map(|(name, _)| name.to_owned()));
    if frame == FREEZE_QUERY.as_bytes() {
        names.extend(former_witnesses.list_unsaved(signer.get_freeze_id()));
    }
    Some(if names.is_empty() {
        Ok(())
    } else {
        Err(format!("{PENDING_PREFIX}{}", names.join(", ")))
    })
}

/// How far a replica has confirmed a request.
#[derive(Clone, Copy, PartialEq)]
enum Confirmation {
    None,
    /// It has applied the request, but a witness has not saved that.
    Replica,
    /// It has applied the request, and needs an upgrade before its witnesses save that.
    OldReplica,
    Complete,
}

/// The arguments of `freeze`.
#[derive(clap::Args)]
pub struct FreezeArguments {
    /// The configuration of a replica on this machine, whose TLS key authorizes the request.
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    /// Replicas besides those in any replica's descriptor.toml or [replication].
    #[arg(value_name = "HOST:PORT")]
    addresses: Vec<Address>,
}

/// The arguments of `unfreeze`, `cordon` and `uncordon`.
#[derive(clap::Args)]
pub struct LocalArguments {
    /// The configurations of replicas on this machine.
    #[arg(long = "config", value_name = "FILE", required = true, num_args = 1..)]
    config_paths: Vec<PathBuf>,
}

/// The arguments of `cordon`.
#[derive(clap::Args)]
pub struct CordonArguments {
    #[command(flatten)]
    replicas: LocalArguments,
    /// How long to wait for the other two replicas of a signer with [replication].
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    timeout_s: u32,
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn freeze_replicas(arguments: FreezeArguments) -> Result<()> {
    let FreezeArguments { config_path, addresses } = arguments;
    let (mut addresses, descriptor_path) =
        (BTreeSet::from_iter(addresses), get_descriptor_path(&config_path));
    let descriptor_result = match is_absent(&descriptor_path) && !addresses.is_empty() {
        true => Ok(()),
        false => add_published_addresses(&descriptor_path, &mut addresses),
    };
    let replica = Replica::read(&config_path, OwnerRequest::Freeze)?;
    let table = replica.fields.get::<Vec<ReplicaPeer>>("replication.replicas");
    addresses.extend(table.into_iter().flatten().map(|peer| peer.address));

    let (local_result, Search { results, errors }) =
        join(replica.apply_locally(), replica.freeze_siblings(addresses)).await;
    let (unconfirmed, results): (Vec<_>, Vec<_>) =
        results.into_iter().partition(|(_, result)| *result == Confirmation::None);
    ensure!(
        unconfirmed.is_empty(),
        "expected {} other replicas of `{}` to confirm, got {}. On each of {}, create the file `frozen` beside its \
         configuration and send SIGHUP. If one is gone for good, remove it from each replica's descriptor.toml \
         and [replication], and reload them all, even if no file lists it",
        unconfirmed.len() + results.len(),
        replica.node.name,
        results.len(),
        Vec::from_iter(unconfirmed.iter().map(|(address, _)| address.as_str())).join(", ")
    );
    let results = Vec::from_iter(results.into_iter().map(|(_, result)| result));
    ensure!(
        local_result != Confirmation::None,
        "the replica of {} did not confirm",
        config_path.display()
    );
    ensure!(
        local_result != Confirmation::OldReplica && !results.contains(&Confirmation::OldReplica),
        "the replicas are frozen, but restoring one can lift that, since the witnesses save no freeze of a signer \
         of release 21bc6881: keep its file `frozen`, upgrade its witnesses and then the signer, and run the command again"
    );
    ensure!(
        local_result == Confirmation::Complete && !results.contains(&Confirmation::Replica),
        "the replicas are frozen, but restoring one can lift that: repeat the command until every witness has saved it"
    );
    descriptor_result.context(
        "cannot tell whether every replica is frozen; correct the descriptor, or remove it and give \
         all addresses as arguments",
    )?;
    ensure!(
        errors.is_empty(),
        "cannot tell whether every replica is frozen: {}",
        errors.join("; ")
    );
    Ok(())
}

/// The result of freezing every replica that any of them knows of, other than the local one.
#[derive(Default)]
struct Search {
    results: BTreeMap<Address, Confirmation>,
    /// Why a replica may know of further ones.
    errors: Vec<String>,
}

enum SearchStep {
    Confirmed(Confirmation),
    Listed { list: Result<ReplicaList>, is_repeat: bool },
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn change_local_replicas(
    arguments: LocalArguments,
    request: OwnerRequest,
) -> Result<()> {
    apply_requests(arguments, request).await.map(drop)
}

/// Each replica is cordoned before its peers are asked, so of two concurrent commands at most one succeeds.
#[tokio::main(flavor = "current_thread")]
pub(crate) async fn cordon_replicas(arguments: CordonArguments) -> Result<()> {
    let replicas = apply_requests(arguments.replicas, OwnerRequest::Cordon).await?;
    let deadline = Instant::now() + Duration::from_secs(arguments.timeout_s.into());
    let results = join_all(replicas.iter().map(|replica| replica.wait_for_peers(deadline))).await;
    ensure!(
        !results.contains(&false),
        "the cordon applies, but do not stop the replica or its first witness: that can lose every \
         reservation of the signer. Repeat the command once the other two replicas are ready and uncordoned"
    );
    Ok(())
}

async fn apply_requests(arguments: LocalArguments, request: OwnerRequest) -> Result<Vec<Replica>> {
    let replicas = arguments.config_paths.iter().map(|path| Replica::read(path, request));
    let replicas = replicas.collect::<Result<Vec<_>>>()?;
    let results = join_all(replicas.iter().map(Replica::apply_locally)).await;
    let expected = results.len();
    let actual = results.iter().filter(|result| **result != Confirmation::None).count();
    ensure!(actual == expected, "expected {expected} replicas to confirm, got {actual}");
    ensure!(
        !results.contains(&Confirmation::Replica),
        "a witness may still have the freeze, and freeze its replicas again: repeat the command once it answers"
    );
    Ok(replicas)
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
            OwnerRequest::Freeze | OwnerRequest::Unfreeze => ("key", "a signer"),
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
            OwnerRequest::Uncordon | OwnerRequest::Unfreeze => !marker.is_set(),
            _ => std::fs::read(marker.path()).is_ok_and(|text| Some(text) != self.initial_marker),
        }
    }

    /// Sends the request to the configuration's `listen` address. Unless its replica confirms, records the
    /// request for that replica's next start or reload. An `unfreeze` needs the running replica.
    async fn apply_locally(&self) -> Confirmation {
        let (marker, config_path) =
            (self.request.get_marker(&self.config_path), self.config_path.display());
        let is_unfreeze = self.request == OwnerRequest::Unfreeze;
        if is_unfreeze && let Err(error) = marker.record_request(self.request) {
            eprintln!("{config_path}: {}", error.root_cause());
            return Confirmation::None;
        }
        if let Some(address) = self.get_address()
            && let result = self.send_request(&address).await
            && result != Confirmation::None
            && self.is_marker_updated()
        {
            return result;
        }
        let result = if is_unfreeze {
            self.withdraw_unfreeze()
        } else {
            let result = marker.record_request(self.request);
            result.inspect(|()| eprintln!("{config_path}: recorded for the next start or SIGHUP"))
        };
        result.unwrap_or_else(|error| eprintln!("{config_path}: {}", error.root_cause()));
        Confirmation::None
    }

    /// Freezes each address as soon as it is known, so that an unreachable replica delays no other.
    async fn freeze_siblings(&self, mut addresses: BTreeSet<Address>) -> Search {
        let local_address = self.get_address().and_then(|address| address.parse().ok());
        addresses.extend(local_address.clone());
        let list_replicas = async |address: Address, delay: Option<Duration>| {
            tokio::time::sleep(delay.unwrap_or_default()).await;
            let list = self.query_replicas(&address).await;
            (address, SearchStep::Listed { list, is_repeat: delay.is_some() })
        };
        let freeze_replica = async |address: Address| {
            let result = self.send_request(&address).await;
            (address, SearchStep::Confirmed(result))
        };
        let (mut search, mut visited, mut steps) =
            (Search::default(), BTreeSet::new(), FuturesUnordered::new());
        loop {
            for address in std::mem::take(&mut addresses) {
                if visited.insert(address.clone()) {
                    if local_address.as_ref() != Some(&address) {
                        steps.push(freeze_replica(address.clone()).boxed_local());
                    }
                    steps.push(list_replicas(address, None).boxed_local());
                }
            }
            let Some((address, step)) = steps.next().await else { return search };
            match step {
                SearchStep::Confirmed(result) => _ = search.results.insert(address, result),
                SearchStep::Listed { list: Err(error), .. } => {
                    search.errors.push(format!("{address}: {error:#}"))
                }
                SearchStep::Listed { list: Ok(list), is_repeat } => {
                    addresses = list.addresses;
                    let delay = list.remaining_discovery.min(DISCOVERY_DURATION);
                    if is_repeat || delay.is_zero() {
                        search.errors.extend(list.error.map(|error| format!("{address}: {error}")));
                    } else {
                        steps.push(list_replicas(address, Some(delay)).boxed_local());
                    }
                }
            }
        }
    }

    /// A replica of an earlier release lists none.
    async fn query_replicas(&self, address: &str) -> Result<ReplicaList> {
        let reply = tokio::time::timeout(REPLY_TIMEOUT, self.receive_reply(address, REPLICA_QUERY));
        let reply = reply.await.with_context(|| format!("no reply within {REPLY_TIMEOUT:?}"))??;
        Ok(serde_json::from_slice(&reply).unwrap_or_default())
    }

    fn withdraw_unfreeze(&self) -> Result<()> {
        let marker = self.request.get_marker(&self.config_path);
        match &self.initial_marker {
            _ if !marker.has_cause(self.request.as_str()) => Ok(()),
            Some(text) => Ok(files::replace_public_file(marker.path(), text)?),
            None => marker.remove_file(),
        }
    }

    /// Sends the request to the replica at `address`, and prints the result.
    async fn send_request(&self, address: &str) -> Confirmation {
        let result = tokio::time::timeout(REPLY_TIMEOUT, self.exchange_frames(address)).await;
        let result = result.with_context(|| format!("no reply within {REPLY_TIMEOUT:?}")).flatten();
        if let Err(error) = result {
            eprintln!("{address}: {error:#}");
            return Confirmation::None;
        }
        let (state, query) = match self.request {
            OwnerRequest::Freeze => ("frozen", Some(FREEZE_QUERY)),
            OwnerRequest::Unfreeze => ("unfrozen", Some(UNFREEZE_QUERY)),
            OwnerRequest::Cordon => ("cordoned", None),
            OwnerRequest::Uncordon => ("uncordoned", None),
        };
        _ = writeln!(std::io::stdout(), "{address}: {state}");
        if let Some(query) = query
            && let Some(names) = self.wait_for_witnesses(address, query).await
        {
            let (names, result) = match names.strip_prefix(UNSAVED_PREFIX) {
                Some(names) => (names, Confirmation::OldReplica),
                None => (&*names, Confirmation::Replica),
            };
            eprintln!("{address}: not saved by the witnesses {names}");
            return result;
        }
        Confirmation::Complete
    }

    /// Repeats `query` until the replica at `address` names no witness. Returns its last answer after a timeout.
    async fn wait_for_witnesses(&self, address: &str, query: &'static str) -> Option<String> {
        let mut names = Some("(no reply)".to_owned());
        let poll_replica = async {
            let mut link = self.open_link(address, query).await?;
            loop {
                let reply = link.receive_reply().await?.escape_ascii().to_string();
                names = (reply != query).then(|| reply.trim_start_matches(PENDING_PREFIX).into());
                if names.is_none() {
                    return anyhow::Ok(());
                }
                tokio::time::sleep(RECORD_QUERY_INTERVAL).await;
                link.send_request(query)?;
            }
        };
        _ = tokio::time::timeout(RECORD_TIMEOUT, poll_replica).await;
        names
    }

    /// Returns whether this replica may stop without the loss of a table, and prints why.
    async fn wait_for_peers(&self, deadline: Instant) -> bool {
        let Some(address) = self.get_address() else { return false };
        loop {
            let obstacles = match self.query_table(&address).await {
                Ok(None) => return true,
                Ok(Some(report)) => self.check_peers(&address, &report).await,
                Err(error) => vec![error],
            };
            if obstacles.is_empty() || Instant::now() >= deadline {
                obstacles.iter().for_each(|obstacle| eprintln!("{address}: {obstacle}"));
                return obstacles.is_empty();
            }
            tokio::time::sleep(TABLE_QUERY_INTERVAL).await;
        }
    }

    /// Returns the obstacles to stopping the replica at `address`. Without any, prints what a stop loses.
    async fn check_peers(&self, address: &str, report: &TableReport) -> Vec<String> {
        let [first, second] = report.peer_addresses.each_ref().map(async |peer_address| {
            self.query_table(peer_address).await?.ok_or("runs without [replication]".into())
        });
        let obstacles = report.list_obstacles(&join(first, second).await.into());
        if obstacles.is_empty() {
            let state = if report.is_joined {
                "the other two replicas hold the table"
            } else {
                "holds no table"
            };
            _ = writeln!(std::io::stdout(), "{address}: {state}");
            if let count @ 1.. = report.local_reservation_count {
                eprintln!("{address}: a stop loses {count} reservations that are not in the table");
            }
        }
        obstacles
    }

    /// Returns `None` for a node that has no table.
    async fn query_table(&self, address: &str) -> Result<Option<TableReport>, String> {
        let query =
            tokio::time::timeout(TABLE_QUERY_TIMEOUT, self.receive_reply(address, TABLE_QUERY));
        match query.await {
            Ok(Ok(reply)) => Ok(serde_json::from_slice(&reply).ok()),
            Ok(Err(error)) => Err(format!("does not answer: {}", error.root_cause())),
            Err(_) => Err(format!("does not answer within {TABLE_QUERY_TIMEOUT:?}")),
        }
    }

    async fn exchange_frames(&self, address: &str) -> Result<()> {
        let request = self.request.as_str();
        let reply = self.receive_reply(address, request).await?;
        ensure!(reply == request, "{}", reply.escape_ascii());
        Ok(())
    }

    async fn receive_reply(&self, address: &str, request: &'static str) -> Result<Bytes> {
        self.open_link(address, request).await?.receive_reply().await
    }

    async fn open_link(&self, address: &str, request: &'static str) -> Result<RequestLink> {
        let tls = self.fields.get_tls_files().context("expected a valid [tls] table")?;
        let target = Target::for_node(&self.node.name, address);
        RequestLink::open(&load_credentials(&self.node, &tls)?, target, request).await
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
