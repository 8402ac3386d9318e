//! `nestsig dev up`: a whole cluster on this machine.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use nestsig_ceremony::file_names;
use nestsig_client::{ClusterFile, CoordinatorStatus, Role};
use nestsig_config::{Topology, files};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::Instant;

use super::cluster::{ClusterOptions, Placement, Plan, write_cluster};
use super::ports::PortAllocator;
use super::supervisor::{Exit, Supervisor, read_log_tail};
use super::{LOG_FILE, store};

const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Holds keys, records, logs and cluster.json. The same DIR gives the same keys and records.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    #[command(flatten)]
    options: ClusterOptions,
}

pub(crate) fn run(Arguments { data_dir, options }: Arguments) -> Result<()> {
    let topology = Topology::load(&options.topology)?;
    files::create_private_directory(&data_dir)?;
    let directory = fs::canonicalize(&data_dir)?;
    // The directory's own lock belongs to the commands that edit its cluster file.
    let lock = File::options().create(true).append(true).open(directory.join("dev-up.lock"))?;
    lock.try_lock()
        .with_context(|| format!("another `dev up` is using {}", directory.display()))?;
    // Scripts wait for this file, so one left by a killed `dev up` must not be visible.
    let cluster_path = directory.join(file_names::CLUSTER);
    remove_cluster_file(&cluster_path)?;
    let is_first_run = super::cluster::is_first_run(&directory);
    store::check_coordinator_count(&directory, options.coordinators)?;

    // A parent has a socket per child replica, which can exceed the usual soft limit of 1,024.
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        // With these handlers installed first, a signal cannot interrupt key generation.
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        nestsig_runtime::process::reset_inherited_signals()?;
        let mut wait_for_signal = async || {
            tokio::select! {
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
            }
        };
        let (plan, _ports) = plan_cluster(&topology, &options, &directory)?;
        store::check_earlier_store(&plan, &options)?;
        let cluster =
            write_cluster(&topology, &options, &plan, &directory, &std::env::current_exe()?, true)?;
        store::initialize_replicated_store(&plan, is_first_run)?;

        let mut supervisor = Supervisor::default();
        let result = tokio::select! {
            biased;
            () = wait_for_signal() => Ok(()),
            result = run_cluster(&mut supervisor, &plan, cluster, &cluster_path) => result,
        };
        let removal = remove_cluster_file(&cluster_path);
        supervisor.stop_processes(wait_for_signal()).await;
        result.and(removal)
    })
}

fn remove_cluster_file(path: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Assigns loopback ports, the same ones as in the previous run if they are free.
fn plan_cluster(
    topology: &Topology,
    options: &ClusterOptions,
    directory: &Path,
) -> Result<(Plan, PortAllocator)> {
    let port_path = directory.join("first-port");
    let previous_port = fs::read_to_string(&port_path).ok().and_then(|text| text.parse().ok());
    let mut ports = PortAllocator::new(previous_port.unwrap_or_else(rand::random));
    let plan = Plan::new(topology, options, |port_count| {
        Ok(Placement {
            host: Ipv4Addr::LOCALHOST.to_string(),
            listen_ip: Ipv4Addr::LOCALHOST.into(),
            host_directory: directory.to_owned(),
            ports: (0..port_count).map(|_| ports.allocate_port()).collect::<Result<_>>()?,
        })
    })?;
    files::replace_public_file(&port_path, plan.processes[0].metrics.listen.port().to_string())?;
    Ok((plan, ports))
}

/// Starts the processes, publishes the cluster file, and then reports each process that ends.
async fn run_cluster(
    supervisor: &mut Supervisor,
    plan: &Plan,
    mut cluster: ClusterFile,
    cluster_path: &Path,
) -> Result<()> {
    // Children start before their parents, so that most links connect at the first try.
    let mut processes: Vec<_> = plan.processes.iter().collect();
    processes.sort_by_key(|process| match plan.get_first_node(process).role {
        Role::Witness => 0,
        Role::Signer => 1,
        Role::Group => 2,
        Role::Coordinator => 3,
    });
    for process in processes {
        let node = plan.get_first_node(process);
        let entries = &mut cluster.processes[process.node_indexes.clone()];
        let log_path = node.directory.join(LOG_FILE);
        let pid = supervisor.start_process(node.to_string(), &entries[0].command, log_path)?;
        entries.iter_mut().for_each(|entry| entry.pid = pid);
    }
    let start_up = async {
        wait_until_ready(plan).await?;
        tokio::time::timeout(READINESS_TIMEOUT, wait_until_connected(&cluster)).await.with_context(
            || format!("a coordinator has a disconnected child after {READINESS_TIMEOUT:?}"),
        )?
    };
    tokio::select! {
        result = start_up => result?,
        exit = supervisor.wait_for_exit() => {
            let Exit { description, status, log_path } = exit?;
            bail!("{description} ended during start-up ({status}); {}", read_log_tail(&log_path));
        }
    }
    files::replace_public_file(cluster_path, serde_json::to_vec_pretty(&cluster)?)?;
    eprintln!("{} processes are ready: {}", plan.processes.len(), cluster_path.display());
    loop {
        let Exit { description, status, .. } = supervisor.wait_for_exit().await?;
        eprintln!("{description} ended ({status})");
    }
}

async fn wait_until_ready(plan: &Plan) -> Result<()> {
    let client =
        Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http::<String>();
    let deadline = Instant::now() + READINESS_TIMEOUT;
    for process in &plan.processes {
        let url = format!("http://{}/ready", process.metrics.address);
        let poll_readiness = async {
            while !client.get(url.parse()?).await.is_ok_and(|reply| reply.status().is_success()) {
                tokio::time::sleep(READINESS_POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout_at(deadline, poll_readiness).await.ok().with_context(|| {
            let node = plan.get_first_node(process);
            let log_tail = read_log_tail(&node.directory.join(LOG_FILE));
            format!("{node} is not ready after {READINESS_TIMEOUT:?}; {log_tail}")
        })??;
        // A new coordinator becomes ready only as a member, and adding it needs a running store.
        let node = plan.get_first_node(process);
        if node.role == Role::Coordinator && node.replica == 0 {
            store::add_new_members(plan).await?;
        }
    }
    Ok(())
}

/// A coordinator also reports readiness without some of its children, after a grace period, and with
/// only one replica of each.
async fn wait_until_connected(cluster: &ClusterFile) -> Result<()> {
    for coordinator in &cluster.coordinators {
        let cluster =
            ClusterFile { coordinators: vec![coordinator.clone()], trees: None, ..cluster.clone() };
        let client = nestsig_client::Client::connect(&cluster).await?;
        while client.get_status().await.is_ok_and(|status| has_disconnected_child(&status)) {
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }
    Ok(())
}

fn has_disconnected_child(status: &CoordinatorStatus) -> bool {
    let children = status.trees.iter().flat_map(|tree| &tree.children);
    children.flat_map(|child| &child.replicas).any(|replica| replica.state == "disconnected")
}
