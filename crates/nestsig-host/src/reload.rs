//! Applies changed files to running nodes.
//!
//! A reload applies either all of the files or only restrictions. After a failed one, a node permits
//! only what both its running settings and the [`ValidSettings`] permit.
//!
//! The log lists the unusable settings in `ignored_settings`.
//!
//! | Setting | After a failed reload |
//! |---|---|
//! | `parents`, `signers`, enrollments, `[[clients]]`, `[trees]`, `tls.ca` | Removals and narrower entries apply. An absent `[[clients]]` or `[trees]` removes all. |
//! | `tls.revoked_keys`, a freeze, a cordon | Additions apply. |
//! | `[policy]` | A request must satisfy both policies, and both approvers if they differ. |
//! | `[[witnesses]]` | A witness whose pin is gone is disconnected. Its reservations stay. |
//!
//! Of a repeated TOML key, the first counts. Nothing is taken from a file that has a syntax error and no readable
//! `node.name`. The enrollments and the files `frozen` and `cordoned` are read in every case.
//!
//! A reload of unchanged files changes nothing. The waiting calls of a client that loses a permission answer
//! `outcome_unknown`. The link to a removed child or address gets no new request, and stays open for at most 60 s,
//! for the replies to attempts with reserved nonces. Invalid TLS files are tried again every second.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use nestsig_config::{NodeConfig, RoleConfig, ValidSettings};
use nestsig_runtime::{AccessPolicy, Dependency, Handle};
use nestsig_tls::Credentials;
use nestsig_wire::machine::{Metric, StateMachine};

use crate::settings::{generate_seed, load_credentials};

/// Runs on a node's thread, and must change nothing if it fails.
pub type MachineChange<M> = Box<dyn FnOnce(&mut M) -> Result<()> + Send>;

/// Runs on a node's thread, and grants nothing.
pub type Restriction<M> = Box<dyn FnOnce(&mut M) + Send>;

/// The part of a reload that depends on the role. Its methods may block.
pub trait NodeHost: Send + Sync + 'static {
    /// The role's state machine.
    type Machine: StateMachine;
    /// The role's configuration.
    type Config: RoleConfig;

    /// Returns the peers that a node with `config` accepts.
    fn build_access_policy(&self, config: &Self::Config) -> AccessPolicy;

    /// Reads the files that a valid `config` names, and returns the change that applies it.
    fn prepare_change(
        self: Arc<Self>,
        config: Self::Config,
    ) -> Result<MachineChange<Self::Machine>>;

    /// Returns the change after a failed reload. `config` is already restricted by `settings`.
    fn prepare_restriction(
        self: Arc<Self>,
        config: Self::Config,
        settings: &mut ValidSettings,
    ) -> Restriction<Self::Machine>;

    /// Runs on the node's thread after the process has resumed from a snapshot, before it writes to any
    /// connection. `seed` is secret and new.
    fn handle_restore(_machine: &mut Self::Machine, _now: Instant, _seed: &[u8; 32]) {}
}

/// A node that was started from configuration files.
pub struct RunningNode<H: NodeHost> {
    pub(crate) handle: Handle<H::Machine>,
    /// The `[node]` table with which it started.
    pub(crate) initial: NodeConfig,
    host: Arc<H>,
    config_path: PathBuf,
    /// The last valid configuration, with the restrictions of every later reload.
    config: H::Config,
}

impl<H: NodeHost> RunningNode<H> {
    /// Describes the node that was started with `config`, which is in the file at `config_path`.
    pub fn new(
        handle: Handle<H::Machine>,
        host: Arc<H>,
        config_path: PathBuf,
        config: H::Config,
    ) -> Self {
        Self { handle, initial: config.get_node().clone(), host, config_path, config }
    }

    pub(crate) async fn handle_restore(&self) -> Result<()> {
        let seed = generate_seed()?;
        self.handle.call_machine(move |machine, now| H::handle_restore(machine, now, &seed)).await;
        Ok(())
    }

    async fn apply_files(&mut self) -> Result<()> {
        let (host, path, initial) =
            (self.host.clone(), self.config_path.clone(), self.initial.clone());
        let (config, credentials, change) = run_blocking(move || {
            let config = H::Config::load_file(&path)?;
            let node = config.get_node();
            let (expected, actual) = (&initial.name, &node.name);
            ensure!(actual == expected, "node.name: expected `{expected}`, got `{actual}`");
            warn_about_fixed_fields!(
                initial,
                node,
                [metrics_listen, worker_threads, arithmetic, test_cluster]
            );
            let credentials = load_credentials(node, config.get_tls_files())?;
            let change = host.prepare_change(config.clone())?;
            Ok((config, credentials, change))
        })
        .await??;
        let result = self.handle.call_machine(|machine, _| change(machine)).await;
        result.context("the node has stopped")??;
        self.handle.get_credentials().replace(&credentials);
        self.set_config(config).await;
        Ok(())
    }

    /// Returns the names of the settings that were ignored.
    async fn apply_restrictions(&mut self) -> Result<String> {
        let (host, path, mut config) =
            (self.host.clone(), self.config_path.clone(), self.config.clone());
        let credentials = self.handle.get_credentials().clone();
        let (config, settings, change) = run_blocking(move || {
            let mut settings = ValidSettings::read(&path, &config.get_node().name);
            restrict_credentials(&credentials, &mut settings);
            config.restrict_access(&mut settings);
            let change = host.prepare_restriction(config.clone(), &mut settings);
            (config, settings, change)
        })
        .await?;
        self.handle.call_machine(|machine, _| change(machine)).await;
        self.set_config(config).await;
        Ok(Vec::from_iter(settings.get_ignored_names().iter().copied()).join(", "))
    }

    async fn set_config(&mut self, config: H::Config) {
        self.handle.set_access_policy(self.host.build_access_policy(&config)).await;
        self.config = config;
    }
}

fn restrict_credentials(credentials: &Credentials, settings: &mut ValidSettings) {
    credentials.revoke_keys(settings.list_revoked_keys().into_iter().map(|pin| pin.0));
    let ca_path = settings.get_path("tls.ca");
    let result = ca_path.and_then(|path| credentials.restrict_authorities(&path).ok());
    settings.require_value("tls.ca", result);
}

async fn run_blocking<T: Send + 'static>(
    read_files: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let span = tracing::Span::current();
    Ok(tokio::task::spawn_blocking(move || span.in_scope(read_files)).await?)
}

/// Warns about each listed field that differs from its value at start-up. It is not an error, so
/// that a change waiting for a restart cannot block an urgent one, such as freezing a signer.
#[macro_export]
macro_rules! warn_about_fixed_fields {
    ($initial:expr, $current:expr, [$($field:ident),+]) => {
        $(if $initial.$field != $current.$field {
            tracing::warn!(field = stringify!($field), "this change takes effect only on a restart");
        })+
    };
}
pub use warn_about_fixed_fields;

/// A file that a node reads only at start-up.
pub struct FixedFile {
    path: PathBuf,
    modified_at: Option<SystemTime>,
}

impl FixedFile {
    /// Records the modification time of the file at `path`.
    pub fn new(path: &Path) -> Self {
        let modified_at = path.metadata().and_then(|metadata| metadata.modified()).ok();
        Self { path: path.into(), modified_at }
    }

    /// Logs that a restart is needed if the file was modified. Owners may delete it after start-up.
    pub fn warn_if_modified(&self) {
        if ![None, self.modified_at].contains(&Self::new(&self.path).modified_at) {
            tracing::warn!(file = %self.path.display(), "this change takes effect only on a restart");
        }
    }
}

#[derive(Default)]
pub(crate) struct ReloadStatus {
    finished_count: AtomicU64,
    has_last_failed: AtomicBool,
}

impl ReloadStatus {
    pub(crate) async fn reload_nodes<H: NodeHost>(&self, nodes: &mut [RunningNode<H>]) {
        let mut has_failed = false;
        for running_node in nodes {
            let node = running_node.initial.name.to_string();
            let Err(error) = running_node.apply_files().await else {
                tracing::info!(node, "configuration reloaded");
                continue;
            };
            has_failed = true;
            let result = running_node.apply_restrictions().await;
            tracing::error!(
                node,
                ignored_settings = result.unwrap_or_else(|error| format!("all: {error}")),
                error = format!("{error:#}"),
                "reload failed; only the restrictions of valid settings were applied"
            );
        }
        self.has_last_failed.store(has_failed, Ordering::SeqCst);
        self.finished_count.fetch_add(1, Ordering::SeqCst);
    }
}

impl Dependency for ReloadStatus {
    fn get_name(&self) -> &str {
        "configuration"
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn collect_metrics(&self, metrics: &mut Vec<Metric>) {
        let count = self.finished_count.load(Ordering::SeqCst) as f64;
        let has_failed = self.has_last_failed.load(Ordering::SeqCst).into();
        metrics.extend([
            Metric::new("config_reloads_total", "Finished reloads, including failed ones.", count),
            Metric::new("config_reload_failed", "1 if the last reload failed.", has_failed),
        ]);
    }
}
