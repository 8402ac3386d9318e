//! Applies changed files to running nodes.
//!
//! A fault in one file or setting must not keep a peer authorized or a signer signing. The TLS files
//! and each setting that restricts access therefore take effect even if the rest is invalid.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use nestsig_config::{ConfigFields, HexBytes, NodeConfig};
use nestsig_node::machine::{Metric, StateMachine};
use nestsig_runtime::{AccessPolicy, Dependency, Handle};

use crate::settings::load_credentials;

type MachineChange<M> = Box<dyn FnOnce(&mut M) -> Result<()> + Send>;

/// A node's new settings.
pub struct Reconfiguration<M> {
    /// The `[node]` table.
    pub node: NodeConfig,
    /// The peers that the node accepts.
    pub access_policy: AccessPolicy,
    /// Must leave the machine unchanged if it fails.
    pub change_machine: MachineChange<M>,
}

/// The valid access settings of a configuration that is invalid as a whole.
pub struct Restrictions<M> {
    /// The peers that the node accepts, or `None` to keep them.
    pub access_policy: Option<AccessPolicy>,
    /// Applies the role's own settings.
    pub change_machine: Box<dyn FnOnce(&mut M) + Send>,
}

type RestrictionReader<M> = Arc<dyn Fn(&ConfigFields) -> Restrictions<M> + Send + Sync>;

/// A node that was started from configuration files.
pub struct RunningNode<M: StateMachine> {
    /// The running machine.
    pub handle: Handle<M>,
    /// The settings with which the node started.
    pub config: NodeConfig,
    /// The configuration file.
    pub config_path: PathBuf,
    /// Runs after a failed reconfiguration. It may block.
    pub read_restrictions: RestrictionReader<M>,
    /// Reads the node's files again. It may block.
    pub read_reconfiguration: Arc<dyn Fn() -> Result<Reconfiguration<M>> + Send + Sync>,
}

impl<M: StateMachine> RunningNode<M> {
    async fn reload_files(&self) -> Result<()> {
        let fields = ConfigFields::read(&self.config_path).unwrap_or_default();
        let revoked_keys = fields.get::<Vec<String>>("tls.revoked_keys").unwrap_or_default();
        let pins = revoked_keys.iter().filter_map(|pin| pin.parse::<HexBytes<32>>().ok());
        self.handle.get_credentials().revoke_keys(pins.map(|pin| pin.0));
        let (result, tls) = (self.apply_reconfiguration().await, fields.get_tls_files());
        if result.is_err() {
            self.apply_restrictions(fields).await?;
        }
        let credentials = tls.map(|tls| load_credentials(&self.config, &tls)).transpose();
        if let Ok(Some(credentials)) = &credentials {
            self.handle.get_credentials().replace(credentials);
        }
        result.and(credentials.map(drop))
    }

    async fn apply_reconfiguration(&self) -> Result<()> {
        let read_reconfiguration = self.read_reconfiguration.clone();
        let Reconfiguration { node, access_policy, change_machine } =
            run_blocking(move || read_reconfiguration()).await??;
        let (expected, actual) = (&self.config.name, &node.name);
        ensure!(actual == expected, "node.name: expected `{expected}`, got `{actual}`");
        warn_about_fixed_fields!(self.config, node, [metrics_listen, worker_threads, arithmetic]);
        let result = self.handle.call_machine(|machine, _| change_machine(machine)).await;
        result.context("the node has stopped")??;
        self.handle.set_access_policy(access_policy).await;
        Ok(())
    }

    async fn apply_restrictions(&self, fields: ConfigFields) -> Result<()> {
        let read_restrictions = self.read_restrictions.clone();
        let Restrictions { access_policy, change_machine } =
            run_blocking(move || read_restrictions(&fields)).await?;
        self.handle.call_machine(|machine, _| change_machine(machine)).await;
        if let Some(access_policy) = access_policy {
            self.handle.set_access_policy(access_policy).await;
        }
        Ok(())
    }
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
    pub(crate) async fn reload_nodes<M: StateMachine>(&self, nodes: &[RunningNode<M>]) {
        let mut has_failed = false;
        for running_node in nodes {
            let node = running_node.handle.get_name();
            match running_node.reload_files().await {
                Ok(()) => tracing::info!(node, "configuration reloaded"),
                Err(error) => {
                    has_failed = true;
                    let error = format!("{error:#}");
                    tracing::error!(
                        node,
                        error,
                        "reload failed; the valid access settings were applied"
                    );
                }
            }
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
