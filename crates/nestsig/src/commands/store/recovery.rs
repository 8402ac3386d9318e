//! `nestsig store recover`, the only command that moves the witnesses to another history.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use nestsig_chain::{Closure, SETTINGS_KEY, compute_quorum_size};
use nestsig_config::files::get_parent_directory;
use nestsig_config::{CoordinatorConfig, StoreConfig};
use nestsig_coordinator::{DiscardedRecords, RecoveryOptions};
use nestsig_raft::ReplicationConfig;
use nestsig_records::records::{ReservationRecord, SessionRecord, encode_key};
use nestsig_server::recovery_checks::{check_recovery, decode_settings};
use nestsig_server::store_paths::find_store_directory;
use nestsig_server::store_settings::{
    build_encrypted_postgres_config, build_replication_config, create_admin_client,
};
use nestsig_server::store_witnesses::{Recovery, collect_checkpoints, recover_store};
use nestsig_store::RecordStore;
use nestsig_store_postgres::PostgresStore;
use nestsig_store_rocksdb::checkpoint::StoreView;
use nestsig_store_rocksdb::directory::lock_directory;
use nestsig_store_rocksdb::{RocksConfig, RocksStore};

use super::directories::lock_parent;
use super::lifecycle::check_user;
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

impl RecoverArguments {
    /// Returns the options that affect the result.
    pub(super) fn format_options(&self) -> String {
        let Self { id_prefix, cutoff_ms, replace_witnesses, .. } = self;
        serde_json::json!([id_prefix.as_deref(), cutoff_ms, replace_witnesses]).to_string()
    }
}

pub(super) fn accept_loss(arguments: &RecoverArguments) -> Result<()> {
    let config = &CoordinatorConfig::load(&arguments.config)?;
    check_user(&config.store)?;
    let directory = find_store_directory(&config.store).filter(|directory| directory.is_dir());
    let parent = directory.as_deref().map(get_parent_directory);
    let _parent_lock = parent.map(lock_parent).transpose()?;
    // A coordinator on this machine gets the clearest error.
    drop(directory.as_deref().map(lock_directory).transpose()?);
    check_members_stopped(config)?;
    print_line(run_recovery(config, arguments)?)
}

/// Fails if a member of a replicated store answers with a copy of it. A recovery would fence its later records.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn check_members_stopped(config: &CoordinatorConfig) -> Result<()> {
    if matches!(config.store, StoreConfig::Replicated { .. })
        && let Ok(members) = create_admin_client(config)?.list_members().await
    {
        let running = members.iter().filter(|member| member.phase.is_some());
        bail!(
            "expected every member to be stopped, but one that holds the store is running (answering \
             members: {:?}); a member that has lost its disk only needs a start with an empty \
             directory; see `nestsig store members`",
            Vec::from_iter(running.map(|member| member.id))
        );
    }
    Ok(())
}

/// Recovers the store of `config`, and returns the text for the operator.
#[tokio::main(flavor = "current_thread")]
pub(super) async fn run_recovery(
    config: &CoordinatorConfig,
    arguments: &RecoverArguments,
) -> Result<String> {
    let options = RecoveryOptions {
        id_prefix: arguments.id_prefix.clone(),
        cutoff_ms: arguments.cutoff_ms,
        replaces_witnesses: arguments.replace_witnesses,
    };
    let replication_config = matches!(config.store, StoreConfig::Replicated { .. })
        .then(|| build_replication_config(&config.store))
        .transpose()?;
    if let Some(replication_config) = &replication_config {
        check_member(config, replication_config, &options).await?;
        nestsig_raft::detach_store(replication_config)?;
    }
    let store: Arc<dyn RecordStore> = match &config.store {
        StoreConfig::Embedded { directory, .. } | StoreConfig::Replicated { directory, .. } => {
            Arc::new(RocksStore::open(RocksConfig::new(directory))?)
        }
        StoreConfig::Postgres { .. } => Arc::new(
            PostgresStore::connect(build_encrypted_postgres_config(config, &arguments.config)?)
                .await?,
        ),
    };
    check_unused_prefix(&options, async |key| Ok(store.scan_readable_keys(key).await?)).await?;
    let result = recover_store(config, store.clone(), options).await;
    store.shutdown().await;
    let recovery = result?;
    if let Some(closure) = recovery.closure.as_ref().filter(|_| arguments.cutoff_ms.is_none()) {
        let lead_s = (closure.cutoff_ms / 1000).saturating_sub(UNIX_EPOCH.elapsed()?.as_secs());
        ensure!(
            lead_s <= MAX_CUTOFF_LEAD_S,
            "the cutoff is {lead_s} s ahead of this clock, so every new UUIDv7 ID is closed; \
             correct the clock that was wrong, and repeat the command with --cutoff-ms"
        );
    }
    let summary = describe_recovery(&recovery);
    let Some(replication_config) = replication_config else {
        return Ok(format!("{summary}\nStart the coordinators."));
    };
    nestsig_raft::initialize_store(&replication_config)?;
    Ok(format!(
        "{summary}\nCreated a new store from this member. Move the others' store directories \
         elsewhere, since they may have later records, and start every member."
    ))
}

/// Runs the recovery's checks while the member can still return to its store. They are repeated once its
/// whole log is applied, so damage is left to them.
async fn check_member(
    config: &CoordinatorConfig,
    replication_config: &ReplicationConfig,
    options: &RecoveryOptions,
) -> Result<()> {
    let expected = compute_quorum_size(config.store.get_witnesses().len());
    let actual = collect_checkpoints(config).await?.len();
    ensure!(actual >= expected, "expected {expected} of store.witnesses to answer, got {actual}");
    let view = StoreView::open(&replication_config.database.directory).ok();
    let scan_keys = async |key: Bytes| {
        Ok(view.as_ref().and_then(|view| view.scan_keys(&key).ok()).unwrap_or_default())
    };
    check_unused_prefix(options, scan_keys).await?;
    let settings = decode_settings(view.and_then(|view| view.get_record(SETTINGS_KEY).ok()?));
    check_recovery(config, settings.as_ref(), options).await.map(drop)
}

/// `scan_keys` returns the store's first keys from the given one on.
async fn check_unused_prefix(
    options: &RecoveryOptions,
    scan_keys: impl AsyncFn(Bytes) -> Result<Vec<Bytes>>,
) -> Result<()> {
    let Some(prefix) = &options.id_prefix else { return Ok(()) };
    for key in [encode_key::<SessionRecord>(prefix), encode_key::<ReservationRecord>(prefix)] {
        let keys = scan_keys(key.clone()).await?;
        if let Some(used) = keys.first().filter(|used| used.starts_with(&key)) {
            let id = String::from_utf8_lossy(&used[1..]);
            bail!("--id-prefix: expected one that no ID has, but the store has {id:?}");
        }
    }
    Ok(())
}

fn describe_recovery(Recovery { is_lossless, closure, discarded }: &Recovery) -> String {
    let verdict = if *is_lossless {
        "The store has every record that its witnesses confirmed."
    } else {
        "Accepted the loss."
    };
    let Some(closure) = closure else { return verdict.into() };
    format!("{verdict}{}\n{}", describe_discarded(discarded), describe_closure(closure))
}

fn describe_discarded(
    DiscardedRecords { count, earliest_id_time_ms }: &DiscardedRecords,
) -> String {
    if *count == 0 {
        return String::new();
    }
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let age = earliest_id_time_ms.map(|time_ms| {
        format!(
            " The oldest UUIDv7 among their IDs is {} s old.",
            now_s.saturating_sub(time_ms / 1000)
        )
    });
    format!(
        "\nDiscarded {count} records that may never have been confirmed.{}",
        age.unwrap_or_default()
    )
}

pub(super) fn describe_closure(closure: &Closure) -> String {
    let prefixes = Vec::from_iter(closure.open_prefixes.iter().map(|prefix| format!("{prefix:?}")));
    let other_ids = match &prefixes[..] {
        [] => "all other IDs".into(),
        _ => format!("other IDs that do not start with {}", prefixes.join(" or ")),
    };
    format!(
        "Closed: UUIDv7 IDs up to Unix time {} ms, and {other_ids}.\nTheir signatures are \
         withheld. Once the clients have repeated their erasures, add this to each coordinator's \
         [store] and reload:\nrepeated_erasures = \"{}\"",
        closure.cutoff_ms,
        hex::encode(closure.id)
    )
}
