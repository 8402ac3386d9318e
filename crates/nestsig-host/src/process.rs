//! The process around a role's nodes: threads, monitoring and signals.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nestsig_config::{Arithmetic, NodeConfig};
use nestsig_runtime::logging::{create_unlimited_span, flush_log, write_last_line};
use nestsig_runtime::process::{SignalRequest, Signals, build_runtime, initialize_process};
use nestsig_runtime::{Dependency, Handle, Monitor, WorkerPool};
use nestsig_tls::SnapshotGuard;
use nestsig_wire::machine::Metric;
use tokio::runtime::Builder;
use tracing::Instrument;

use crate::reload::{NodeHost, ReloadStatus, RunningNode};

/// How long the exit waits for a thread in a system call, whose volume may hang.
const BLOCKED_THREAD_TIMEOUT: Duration = Duration::from_secs(3);

/// The arguments of a role that runs one node.
#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML configuration. SIGHUP reloads it.
    #[arg(long = "config", value_name = "FILE")]
    pub config_path: PathBuf,
}

/// Prints the error in a command's `result`, and returns the exit code for it.
pub fn report_result(result: Result<()>) -> ExitCode {
    let Err(error) = result else { return ExitCode::SUCCESS };
    write_last_line(format_args!("error: {error:#}"));
    ExitCode::FAILURE
}

/// Runs `role` on a runtime for everything except the state machines, which have I/O threads.
/// With a `thread_count` of 0, that runtime uses only the main thread.
pub fn run_process(
    thread_count: usize,
    role: impl AsyncFnOnce(Signals) -> Result<()>,
) -> Result<()> {
    initialize_process()?;
    let runtime = match thread_count {
        0 => build_runtime(Builder::new_current_thread().enable_all())?,
        _ => build_runtime(Builder::new_multi_thread().worker_threads(thread_count).enable_all())?,
    };
    // The handlers come first, so that a SIGHUP during a slow start does not end the process.
    let result = runtime.block_on(async { role(Signals::install()?).await });
    runtime.shutdown_timeout(BLOCKED_THREAD_TIMEOUT);
    let result = result.inspect(|()| tracing::info!("stopped"));
    flush_log();
    result
}

/// Returns the number of cores that the process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Selects the process's curve back end.
pub fn select_backend(arithmetic: Arithmetic) -> Result<()> {
    let backend = match arithmetic {
        Arithmetic::Auto => nestsig_curve::Backend::Auto,
        Arithmetic::Avx2 => nestsig_curve::Backend::Avx2,
        Arithmetic::Portable => nestsig_curve::Backend::Portable,
        Arithmetic::Library => nestsig_curve::Backend::Library,
    };
    anyhow::ensure!(
        backend.is_supported(),
        "arithmetic selects the {backend:?} back end, which this processor does not support"
    );
    nestsig_curve::set_backend(backend);
    Ok(())
}

/// Selects the process's curve back end and returns its worker pool.
pub fn configure_arithmetic(config: &NodeConfig) -> Result<WorkerPool> {
    select_backend(config.arithmetic)?;
    tracing::info!(backend = ?nestsig_curve::get_active_backend(), "selected the curve back end");
    Ok(WorkerPool::new(config.worker_threads.unwrap_or_else(count_cores))?)
}

/// Serves the monitoring endpoints, follows the TLS files and reloads on SIGHUP and after a
/// resumption. On SIGTERM or SIGINT, awaits `stop_intake` and then drains the nodes.
pub async fn serve_nodes<H: NodeHost>(
    mut signals: Signals,
    nodes: &mut [RunningNode<H>],
    mut dependencies: Vec<Arc<dyn Dependency>>,
    stop_intake: impl Future<Output = ()>,
) -> Result<()> {
    let reload_status = Arc::new(ReloadStatus::default());
    dependencies.push(reload_status.clone());
    dependencies.push(Arc::new(collect_build_info));
    let handles = nodes.iter().map(|node| node.handle.clone()).collect();
    let monitor = Arc::new(Monitor { nodes: handles, dependencies });
    for address in BTreeSet::from_iter(nodes.iter().filter_map(|node| node.initial.metrics_listen))
    {
        monitor.clone().start_server(address).await?;
    }
    for handle in &monitor.nodes {
        tokio::spawn(handle.get_credentials().clone().follow_files(nestsig_tls::Credentials::load));
        let listen = handle.get_listen_address().map(tracing::field::display);
        let version = crate::VERSION;
        tracing::info!(node = handle.get_name(), listen, version, "started");
    }
    #[cfg(feature = "fault-injection")]
    tracing::warn!("this build accepts fault injection on its metrics port: use it only for tests");

    let snapshot_guard = SnapshotGuard::start();
    let mut handled_restore_count = 0;
    let mut reload_nodes = async |generation: Option<u64>| {
        if generation.is_some() {
            tracing::warn!("reloading after a pause, a step of the clock or a snapshot");
        }
        // A later restore starts another generation, so this call does not admit it.
        let restore_count = snapshot_guard.get_restore_count();
        if restore_count != handled_restore_count {
            for node in &*nodes {
                node.handle_restore().await?;
            }
            handled_restore_count = restore_count;
        }
        reload_status.reload_nodes(nodes).instrument(create_unlimited_span()).await;
        generation.inspect(|generation| snapshot_guard.admit_generation(*generation));
        anyhow::Ok(())
    };
    loop {
        tokio::select! {
            request = signals.receive_request() => match request {
                SignalRequest::Reload => reload_nodes(None).await?,
                SignalRequest::Shutdown => break,
            },
            generation = snapshot_guard.wait_for_resumption() => reload_nodes(Some(generation)).await?,
        }
    }
    tracing::info!("shutting down");
    let drain_nodes = async {
        stop_intake.await;
        futures::future::join_all(monitor.nodes.iter().map(Handle::shut_down)).await;
    };
    // No connection is written between a resumption and its reload.
    let follow_resumptions = async {
        loop {
            reload_nodes(Some(snapshot_guard.wait_for_resumption().await)).await?;
        }
    };
    tokio::select! {
        () = drain_nodes => Ok(()),
        result = follow_resumptions => result,
    }
}

fn collect_build_info(metrics: &mut Vec<Metric>) {
    let metric = Metric::new("build_info", "Always 1. The labels identify the binary.", 1.0)
        .with_label("version", env!("CARGO_PKG_VERSION"))
        .with_label("commit", env!("NESTSIG_COMMIT"))
        .with_label("fault_injection", cfg!(feature = "fault-injection"));
    metrics.push(metric);
}
