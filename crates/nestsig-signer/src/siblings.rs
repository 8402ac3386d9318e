//! What a signer's replicas tell each other, since their only common peer may be a compromised parent.
//!
//! Each replica dials the addresses in its `descriptor.toml` and `[replication]`, and both ends exchange those lists
//! and their statements of revocations. So one of two replicas must list the other, for `freeze` to find both.
//!
//! A replica takes over only a freeze that precedes its start, and none after an `unfreeze`, which resumes one replica
//! at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use nestsig_config::{Address, ConfigFields, HexBytes, SignerConfig};
use nestsig_node::signer::Signer;
use nestsig_node::witness::ReplicaId;
use nestsig_runtime::Handle;
use nestsig_tls::{Credentials, Target};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::link::RequestLink;

/// Asks a signer for its [`ReplicaList`].
pub(crate) const REPLICA_QUERY: &str = "list-replicas";
/// Precedes a [`SiblingState`] in a request. The reply is one without it.
const EXCHANGE_PREFIX: &str = "exchange-state ";
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_NOTICE_TIMEOUT: Duration = Duration::from_secs(1);
/// Within this time, every running sibling that lists this replica has reached it.
pub(crate) const DISCOVERY_DURATION: Duration = EXCHANGE_TIMEOUT.saturating_add(EXCHANGE_INTERVAL);
/// Limits the siblings whose lists a replica keeps, and the addresses in each list.
const MAX_REPLICAS: usize = 256;

/// The replicas that one of them knows of.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReplicaList {
    pub(crate) addresses: BTreeSet<Address>,
    /// Why `addresses` may be incomplete.
    pub(crate) error: Option<String>,
    /// How long siblings may still take to reach this replica after its start or reload.
    pub(crate) remaining_discovery: Duration,
}

#[derive(Serialize, Deserialize)]
struct SiblingState {
    replica_id: HexBytes<32>,
    /// Only those in the sender's own files, so that an address disappears once no file has it.
    addresses: BTreeSet<Address>,
    /// How long the sender has been frozen, if it is.
    freeze_duration: Option<Duration>,
    /// Whether the sender has stopped signing, and is about to exit.
    has_stopped: bool,
    /// The hex statements of revocations that this link has not carried.
    statements: Vec<String>,
    /// The version of the sender's statements.
    sent_version: u64,
    /// The latest `sent_version` that the sender has received on this link.
    received_version: u64,
}

struct KnownAddresses {
    descriptor: BTreeSet<Address>,
    descriptor_error: Option<String>,
    replication: BTreeSet<Address>,
    /// Every address that this replica's files have had since its start.
    ever_configured: BTreeSet<Address>,
    /// The latest list of each sibling since the last start or reload.
    announced: BTreeMap<HexBytes<32>, BTreeSet<Address>>,
    has_dropped_list: bool,
    discovery_started_at: Instant,
}

impl KnownAddresses {
    fn list_configured(&self) -> BTreeSet<Address> {
        &self.descriptor | &self.replication
    }
}

pub(crate) struct Siblings {
    replica_id: HexBytes<32>,
    credentials: Credentials,
    descriptor_path: PathBuf,
    listen: SocketAddr,
    known: Mutex<KnownAddresses>,
    started_at: Instant,
    /// When an exchange first saw this replica's current freeze.
    frozen_at: Mutex<Option<Instant>>,
    has_resumed: AtomicBool,
    has_stopped: AtomicBool,
}

impl Siblings {
    pub(crate) fn new(
        replica_id: ReplicaId,
        credentials: Credentials,
        config_path: &Path,
        config: &SignerConfig,
    ) -> Arc<Self> {
        let known = KnownAddresses {
            descriptor: BTreeSet::new(),
            descriptor_error: None,
            replication: list_replication_addresses(config),
            ever_configured: BTreeSet::new(),
            announced: BTreeMap::new(),
            has_dropped_list: false,
            discovery_started_at: Instant::now(),
        };
        let siblings = Self {
            replica_id: HexBytes(replica_id),
            credentials,
            descriptor_path: get_descriptor_path(config_path),
            listen: config.listen,
            known: known.into(),
            started_at: Instant::now(),
            frozen_at: Mutex::default(),
            has_resumed: false.into(),
            has_stopped: false.into(),
        };
        siblings.read_descriptor();
        siblings.into()
    }

    /// Forgets the siblings' lists, which those that run send again.
    pub(crate) fn reconfigure(&self, config: &SignerConfig) {
        let mut known = self.known.lock();
        known.replication = list_replication_addresses(config);
        known.announced.clear();
        (known.has_dropped_list, known.discovery_started_at) = (false, Instant::now());
    }

    /// Asks each sibling once, which also applies its revocations. Returns the address of a frozen one.
    pub(crate) async fn find_frozen_sibling(&self) -> Option<Address> {
        let queries = self.list_targets().into_iter().map(async |address| {
            let duration = self.exchange_state(&address, &mut None).await.ok()?.freeze_duration;
            duration.map(|_| address)
        });
        join_all(queries).await.into_iter().flatten().next()
    }

    /// Records an `unfreeze`, after which no sibling's freeze applies.
    pub(crate) fn record_unfreeze(&self) {
        self.has_resumed.store(true, SeqCst);
    }

    /// Tells the siblings that this replica's signer has shut down.
    pub(crate) async fn announce_stop(&self) {
        self.has_stopped.store(true, SeqCst);
        let notices = self.list_targets().into_iter().map(async |address| {
            _ = self.exchange_state(&address, &mut None).await;
        });
        _ = timeout(STOP_NOTICE_TIMEOUT, join_all(notices)).await;
    }

    /// Keeps a link to each address in the current files. Never returns.
    pub(crate) async fn exchange_periodically(self: Arc<Self>, handle: Handle<Signer>) {
        self.known.lock().discovery_started_at = Instant::now();
        let mut tasks = BTreeMap::<Address, JoinHandle<()>>::new();
        loop {
            let targets = self.list_targets();
            let removed_tasks = tasks.extract_if(.., |address, _| !targets.contains(address));
            removed_tasks.for_each(|(_, task)| task.abort());
            for address in targets {
                (tasks.entry(address.clone())).or_insert_with(|| {
                    tokio::spawn(self.clone().follow_sibling(address, handle.clone()))
                });
            }
            sleep(EXCHANGE_INTERVAL).await;
            let siblings = self.clone();
            _ = tokio::task::spawn_blocking(move || siblings.read_descriptor()).await;
        }
    }

    /// Returns `None` if `frame` is neither a [`REPLICA_QUERY`] nor a sibling's state. Calls `freeze_signer` if that
    /// sibling was frozen when this replica started.
    pub(crate) fn answer_frame(
        &self,
        frame: &[u8],
        signer: &mut Signer,
        freeze_signer: impl FnOnce(&mut Signer),
    ) -> Option<String> {
        if frame == REPLICA_QUERY.as_bytes() {
            return Some(serde_json::json!(self.list_replicas()).to_string());
        }
        let state = serde_json::from_slice(frame.strip_prefix(EXCHANGE_PREFIX.as_bytes())?).ok()?;
        self.apply_state(&state);
        if state.freeze_duration > Some(self.started_at.elapsed())
            && !self.has_resumed.load(SeqCst)
            && signer.get_freeze_id().is_none()
        {
            freeze_signer(signer);
        }
        self.update_freeze_time(signer);
        Some(self.encode_state(Some(&state)))
    }

    fn update_freeze_time(&self, signer: &Signer) {
        let mut frozen_at = self.frozen_at.lock();
        *frozen_at = signer.get_freeze_id().map(|_| frozen_at.unwrap_or_else(Instant::now));
    }

    fn list_replicas(&self) -> ReplicaList {
        let known = self.known.lock();
        let mut addresses = known.list_configured();
        addresses.extend(known.announced.values().flatten().cloned());
        let limit_error = (known.has_dropped_list)
            .then(|| format!("expected at most {MAX_REPLICAS} replicas, got more"));
        let elapsed = known.discovery_started_at.elapsed();
        ReplicaList {
            addresses,
            error: known.descriptor_error.clone().or(limit_error),
            remaining_discovery: DISCOVERY_DURATION.saturating_sub(elapsed),
        }
    }

    /// A replica cannot recognize its own address in general, and an exchange with itself changes nothing.
    fn list_targets(&self) -> BTreeSet<Address> {
        let mut addresses = self.known.lock().list_configured();
        addresses.remove(&Address::from(self.listen));
        addresses
    }

    fn read_descriptor(&self) {
        let mut addresses = BTreeSet::new();
        let result = match is_absent(&self.descriptor_path) {
            true => Ok(()),
            false => add_published_addresses(&self.descriptor_path, &mut addresses),
        };
        let mut known = self.known.lock();
        known.descriptor = addresses;
        known.ever_configured = &known.ever_configured | &known.list_configured();
        known.descriptor_error = result.err().map(|error| format!("{error:#}"));
    }

    async fn follow_sibling(self: Arc<Self>, address: Address, handle: Handle<Signer>) {
        let (mut link, mut was_reachable) = (None, true);
        loop {
            let siblings = self.clone();
            let update = handle.call_machine(move |signer, _| siblings.update_freeze_time(signer));
            let Some(()) = update.await else { return };
            let result = self.exchange_state(&address, &mut link).await;
            if std::mem::replace(&mut was_reachable, result.is_ok())
                && let Err(error) = result
            {
                let error = error.root_cause();
                tracing::info!(%address, %error, "cannot exchange revocations with another replica");
            }
            sleep(EXCHANGE_INTERVAL).await;
        }
    }

    /// `link` has the open link and its last reply, and is `None` after an error.
    async fn exchange_state<'a>(
        &self,
        address: &Address,
        link: &'a mut Option<(RequestLink, SiblingState)>,
    ) -> Result<&'a SiblingState> {
        let (open_link, previous) = link.take().unzip();
        let request = [EXCHANGE_PREFIX, &self.encode_state(previous.as_ref())].concat();
        let exchange_frames = async {
            let mut link = match open_link {
                Some(link) => link.send_request(request).map(|()| link)?,
                None => {
                    let target = Target::for_node(&self.credentials.get_identity().name, address);
                    RequestLink::open(&self.credentials, target, request).await?
                }
            };
            anyhow::Ok((link.receive_reply().await?, link))
        };
        let (reply, open_link) = timeout(EXCHANGE_TIMEOUT, exchange_frames).await??;
        ensure!(reply.starts_with(b"{"), "it answers: {}", reply.escape_ascii());
        let state = serde_json::from_slice(&reply)?;
        self.apply_state(&state);
        Ok(&link.insert((open_link, state)).1)
    }

    /// `received` is the other end's latest state on this link.
    fn encode_state(&self, received: Option<&SiblingState>) -> String {
        let (mut sent_version, received_version) =
            received.map_or((0, 0), |state| (state.received_version, state.sent_version));
        let name = self.credentials.get_identity().name;
        let statements = self.credentials.list_new_statements(&name, &mut sent_version);
        let state = SiblingState {
            replica_id: self.replica_id,
            addresses: self.known.lock().list_configured(),
            freeze_duration: self.frozen_at.lock().map(|time| time.elapsed()),
            has_stopped: self.has_stopped.load(SeqCst),
            statements: statements.iter().map(hex::encode).collect(),
            sent_version,
            received_version,
        };
        serde_json::json!(state).to_string()
    }

    fn apply_state(&self, state: &SiblingState) {
        let name = self.credentials.get_identity().name;
        for text in &state.statements {
            let receive_statement = || {
                anyhow::Ok(self.credentials.receive_statement(&name, hex::decode(text)?.into())?)
            };
            if let Err(error) = receive_statement() {
                tracing::warn!(peer = &*name, %error, "ignoring a statement of revocations");
            }
        }
        let mut known = self.known.lock();
        known.announced.remove(&state.replica_id);
        if known.announced.len() >= MAX_REPLICAS || state.addresses.len() > MAX_REPLICAS {
            known.has_dropped_list = true;
        } else if state.replica_id != self.replica_id {
            let mut addresses = state.addresses.clone();
            // A replica may return after its stop, unless the owner has also removed its address here.
            if state.has_stopped {
                addresses.retain(|address| !known.ever_configured.contains(address));
            }
            known.announced.insert(state.replica_id, addresses);
        }
    }
}

pub(crate) fn get_descriptor_path(config_path: &Path) -> PathBuf {
    config_path.with_file_name("descriptor.toml")
}

/// A dangling link is not absent.
pub(crate) fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Adds each valid address in the descriptor at `path`, even if it returns an error for another one.
pub(crate) fn add_published_addresses(
    path: &Path,
    addresses: &mut BTreeSet<Address>,
) -> Result<()> {
    let published: Vec<String> = (ConfigFields::read(path)?.get("addresses"))
        .with_context(|| format!("{}: expected a list of `addresses`", path.display()))?;
    let mut result = Ok(());
    for text in published {
        match text.parse() {
            Ok(address) => _ = addresses.insert(address),
            Err(error) => result = Err(error),
        }
    }
    result.with_context(|| path.display().to_string())
}

fn list_replication_addresses(config: &SignerConfig) -> BTreeSet<Address> {
    let replicas = config.replication.iter().flat_map(|replication| &replication.replicas);
    replicas.map(|replica| replica.address.clone()).collect()
}
