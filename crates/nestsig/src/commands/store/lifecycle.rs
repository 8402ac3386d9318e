//! The commands that create a store or accept a loss. Only the latter moves the witnesses to another history.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail, ensure};
use nestsig_ceremony::{NodeDirectory, file_names};
use nestsig_chain::compute_quorum_size;
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_coordinator::RecoveryOptions;
use nestsig_records::records::{ReservationRecord, SessionRecord, encode_key};
use nestsig_server::store_settings::{
    build_encrypted_postgres_config, build_postgres_config, build_replication_config,
};
use nestsig_server::store_witnesses::{Recovery, collect_checkpoints, recover_store};
use nestsig_store::RecordStore;
use nestsig_store_postgres::PostgresStore;
use nestsig_store_rocksdb::{RocksConfig, RocksStore};

use super::replication::START_ADVICE;
use crate::commands::paths::normalize_path;
use crate::commands::print_line;

/// Beyond this, a cutoff that the operator has not chosen comes from a wrong clock.
const MAX_CUTOFF_LEAD_S: u64 = 600;

#[derive(clap::Args)]
pub(crate) struct RecoverArguments {
    /// A coordinator's configuration file.
    #[arg(long, value_name = "FILE")]
    pub(super) config: PathBuf,
    /// Confirm that the records which this store lacks are lost. Every ID that may have had one is closed.
    #[arg(long, required = true)]
    accept_data_loss: bool,
    /// A prefix that no client has used. After a loss, an ID must end in a new UUIDv7 or start with this.
    #[arg(long, value_name = "PREFIX", value_parser = parse_id_prefix)]
    id_prefix: Option<Arc<str>>,
    /// Close the UUIDv7 IDs up to this Unix time, instead of the latest time that the witnesses have seen in one.
    /// It must not be in the past.
    #[arg(long, value_name = "MILLISECONDS", value_parser = parse_cutoff_ms)]
    cutoff_ms: Option<u64>,
    /// Use store.witnesses although the store lists others, or has another name. That does not stop another copy of the store.
    #[arg(long)]
    replace_witnesses: bool,
}

fn parse_id_prefix(text: &str) -> Result<Arc<str>> {
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte);
    ensure!(
        (1..=64).contains(&text.len()) && text.bytes().all(is_valid),
        "expected 1 to 64 characters of A-Z a-z 0-9 . _ : -"
    );
    Ok(text.into())
}

/// An earlier cutoff than the present could leave a lost ID open. One from the last minute means the present.
fn parse_cutoff_ms(text: &str) -> Result<u64> {
    let (cutoff_ms, now_ms) = (text.parse::<u64>()?, UNIX_EPOCH.elapsed()?.as_millis() as u64);
    ensure!(
        now_ms.saturating_sub(cutoff_ms) <= 60_000,
        "expected a Unix time in milliseconds from the present on, which is {now_ms}"
    );
    Ok(cutoff_ms.max(now_ms))
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn create_store(config_path: &Path) -> Result<()> {
    let store = &CoordinatorConfig::load(config_path)?.store;
    check_user(store)?;
    match store {
        StoreConfig::Embedded { directory, .. } => RocksStore::create(directory)?,
        StoreConfig::Postgres { .. } => {
            PostgresStore::create(&build_postgres_config(store)?).await?
        }
        StoreConfig::Replicated { .. } => {
            nestsig_raft::initialize_store(&build_replication_config(store)?)?;
            return print_line(format!("Created the store. {START_ADVICE}"));
        }
    }
    print_line("Created the store.")
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn accept_loss(arguments: RecoverArguments) -> Result<()> {
    let RecoverArguments { config: config_path, id_prefix, cutoff_ms, replace_witnesses, .. } =
        arguments;
    let config = &CoordinatorConfig::load(&config_path)?;
    check_user(&config.store)?;
    let replication_config = matches!(config.store, StoreConfig::Replicated { .. })
        .then(|| build_replication_config(&config.store))
        .transpose()?;
    if let Some(replication_config) = &replication_config {
        let expected = compute_quorum_size(config.store.get_witnesses().len());
        let actual = collect_checkpoints(config).await?.len();
        ensure!(
            actual >= expected,
            "expected {expected} of store.witnesses to answer, got {actual}"
        );
        nestsig_raft::detach_store(replication_config)?;
    }
    let store: Arc<dyn RecordStore> = match &config.store {
        StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } => {
            Arc::new(RocksStore::open(RocksConfig::new(directory))?)
        }
        StoreConfig::Postgres { .. } => Arc::new(
            PostgresStore::connect(build_encrypted_postgres_config(config, &config_path)?).await?,
        ),
    };
    if let Some(prefix) = &id_prefix {
        check_unused_prefix(&*store, prefix).await?;
    }
    let options = RecoveryOptions { id_prefix, cutoff_ms, replaces_witnesses: replace_witnesses };
    let result = recover_store(config, store.clone(), options).await;
    store.shutdown().await;
    let recovery = result?;
    if let Some(closure) = recovery.closure.as_ref().filter(|_| cutoff_ms.is_none()) {
        let lead_s = (closure.cutoff_ms / 1000).saturating_sub(UNIX_EPOCH.elapsed()?.as_secs());
        ensure!(
            lead_s <= MAX_CUTOFF_LEAD_S,
            "the cutoff is {lead_s} s ahead of this clock, so every new UUIDv7 ID is closed; \
             correct the clock that was wrong, and repeat the command with --cutoff-ms"
        );
    }
    let summary = describe_recovery(&recovery);
    let Some(replication_config) = replication_config else {
        return print_line(format!("{summary}\nStart the coordinators."));
    };
    nestsig_raft::initialize_store(&replication_config)?;
    print_line(format!("{summary}\nCreated a new store from this member. {START_ADVICE}"))
}

async fn check_unused_prefix(store: &dyn RecordStore, prefix: &str) -> Result<()> {
    for key in [encode_key::<SessionRecord>(prefix), encode_key::<ReservationRecord>(prefix)] {
        let keys = store.scan_readable_keys(key.clone()).await?;
        if let Some(used) = keys.first().filter(|used| used.starts_with(&key)) {
            let id = String::from_utf8_lossy(&used[1..]);
            bail!("--id-prefix: expected one that no ID has, but the store has {id:?}");
        }
    }
    Ok(())
}

fn describe_recovery(Recovery { is_lossless, closure }: &Recovery) -> String {
    let verdict = if *is_lossless {
        "The store has every record that its witnesses confirmed."
    } else {
        "Accepted the loss."
    };
    let Some(closure) = closure else { return verdict.into() };
    let prefixes = Vec::from_iter(closure.open_prefixes.iter().map(|prefix| format!("{prefix:?}")));
    let other_ids = match &prefixes[..] {
        [] => "all other IDs".into(),
        _ => format!("other IDs that do not start with {}", prefixes.join(" or ")),
    };
    format!(
        "{verdict}\nClosed: UUIDv7 IDs up to Unix time {} ms, and {other_ids}.\nTheir signatures are \
         withheld. Once the clients have repeated their erasures, add this to each coordinator's \
         [store] and reload:\nrepeated_erasures = \"{}\"",
        closure.cutoff_ms,
        hex::encode(closure.id)
    )
}

/// Fails if root would leave files in the store that the coordinator's user cannot open.
pub(super) fn check_user(store: &StoreConfig) -> Result<()> {
    get_local_directory(store).map_or(Ok(()), |directory| check_owner(&directory))
}

/// Fails if this process runs as root, and `directory` belongs to another user.
pub(super) fn check_owner(directory: &Path) -> Result<()> {
    if nix::unistd::geteuid().is_root()
        && let Ok(owner_id @ 1..) = directory.metadata().map(|metadata| metadata.uid())
    {
        bail!("{}: expected to run as its owner, user {owner_id}, got root", directory.display());
    }
    Ok(())
}

/// Returns the directory of an embedded or replicated store.
pub(super) fn get_local_directory(store: &StoreConfig) -> Result<PathBuf> {
    match store {
        StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } => {
            Ok(normalize_path(directory))
        }
        StoreConfig::Postgres { .. } => {
            bail!("store.kind: expected \"embedded\" or \"replicated\", got \"postgres\"")
        }
    }
}

/// Creates the store of the new coordinator in `node_directory`, if it is an embedded one.
pub(crate) fn create_embedded_store(node_directory: &NodeDirectory) -> Result<()> {
    let config = CoordinatorConfig::load(&node_directory.join(file_names::CONFIG))?;
    if let StoreConfig::Embedded { directory, .. } = &config.store {
        RocksStore::create(directory)?;
    }
    Ok(())
}
