//! A `nestsig dev up` cluster in a temporary directory.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, ensure};
use nestsig_client::{Client, ClusterFile, Process};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::process::{
    DevUp, Environment, get_log_path, pause_process, send_signal, spawn_with_log,
};
use crate::{fetch_text, run_command, sum_metric, wait_until};

const LOG_TAIL_LINE_COUNT: usize = 8;

/// A running cluster. Dropping it ends every process and deletes its directory; during a panic it
/// first prints the end of each log.
///
/// A process is addressed by node name and replica index. The coordinators are the replicas of
/// `coordinator`, the signers' witnesses are `witness-1`, `witness-2` and so on, and the store's are
/// `store-witness-1` to `store-witness-4`.
pub struct Cluster {
    dev_up: DevUp,
    binary: PathBuf,
    environment: Environment,
    file: ClusterFile,
    /// By original process ID: the replacement of each stopped process, or `None` while it is down.
    replacements: Mutex<HashMap<u32, Option<Child>>>,
    directory: TempDir,
}

impl Cluster {
    /// Runs `binary dev up` on the TOML text `topology` with further `arguments`, and waits until
    /// the cluster can sign.
    pub async fn start(
        binary: impl AsRef<Path>,
        topology: &str,
        arguments: &[&str],
    ) -> Result<Self> {
        Self::start_with_environment(binary, topology, arguments, &[]).await
    }

    /// Like [`Self::start`], with further environment variables for every process and its restarts.
    pub async fn start_with_environment(
        binary: impl AsRef<Path>,
        topology: &str,
        arguments: &[&str],
        variables: &[(&str, &OsStr)],
    ) -> Result<Self> {
        let environment =
            variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        let (binary, directory) = (binary.as_ref().to_owned(), TempDir::with_prefix("nestsig-")?);
        let (dev_up, file) =
            DevUp::start(&binary, directory.path(), topology, arguments, &environment).await?;
        Ok(Self { dev_up, binary, environment, file, replacements: Mutex::default(), directory })
    }

    /// Kills every process and runs `dev up` again on the same data directory.
    pub async fn restart_cluster(&mut self, topology: &str, arguments: &[&str]) -> Result<()> {
        self.kill_cluster();
        (self.dev_up, self.file) = DevUp::start(
            &self.binary,
            self.directory.path(),
            topology,
            arguments,
            &self.environment,
        )
        .await?;
        Ok(())
    }

    /// Kills the restarted processes, sends `signal` to `dev up` and waits until it has ended.
    pub fn stop_cluster(&mut self, signal: Signal) {
        for mut child in self.lock_replacements().drain().filter_map(|(_, child)| child) {
            let _ = child.kill().and_then(|()| child.wait());
        }
        self.dev_up.stop(signal);
    }

    /// Returns the contents of `cluster.json`. See [`Self::get_pid`] for current process IDs.
    pub fn file(&self) -> &ClusterFile {
        &self.file
    }

    /// Returns the data directory, in which a test may keep files of its own.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the path of `cluster.json`.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.directory().join("cluster.json")
    }

    /// Returns a new client of all coordinators.
    pub async fn connect_client(&self) -> Result<Client> {
        Ok(Client::connect(&self.file).await?)
    }

    /// Runs the binary with `arguments` and `--cluster FILE`, and returns its standard output.
    pub async fn run_cli(&self, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--cluster").arg(self.get_cluster_path());
        tokio::task::spawn_blocking(move || run_command(&mut command)).await?
    }

    /// Runs `dev fault`, where `fault` is, for example, `corrupt --probability 1` or `clear`.
    pub async fn inject_fault(&self, name: &str, replica: usize, fault: &str) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["dev", "fault", "--cluster"]).arg(self.get_cluster_path());
        command.args(["--node", name, "--replica", &replica.to_string()]).args(fault.split(' '));
        tokio::task::spawn_blocking(move || run_command(&mut command)).await?.map(drop)
    }

    /// Returns a process's entry in `cluster.json`.
    pub fn get_process(&self, name: &str, replica: usize) -> Result<&Process> {
        let mut processes = self.file.processes.iter();
        processes
            .find(|process| process.name == name && process.replica == replica)
            .with_context(|| format!("the cluster has no replica {replica} of `{name}`"))
    }

    /// Returns a process's current ID. Fails if the process was stopped and not restarted.
    pub fn get_pid(&self, name: &str, replica: usize) -> Result<u32> {
        let original_pid = self.get_process(name, replica)?.pid;
        let replacement =
            self.lock_replacements().get(&original_pid).map(|child| child.as_ref().map(Child::id));
        replacement
            .unwrap_or(Some(original_pid))
            .with_context(|| format!("replica {replica} of `{name}` is down"))
    }

    /// Sends `signal` to a process, such as SIGHUP to reload its configuration.
    pub fn send_signal(&self, name: &str, replica: usize, signal: Signal) -> Result<()> {
        send_signal(self.get_pid(name, replica)?, signal)
    }

    /// Sends SIGSTOP and waits until every thread of the process has stopped.
    pub async fn pause_process(&self, name: &str, replica: usize) -> Result<()> {
        pause_process(self.get_pid(name, replica)?).await
    }

    /// Sends SIGCONT.
    pub fn resume_process(&self, name: &str, replica: usize) -> Result<()> {
        self.send_signal(name, replica, Signal::SIGCONT)
    }

    /// Sends SIGKILL and waits until the process has ended.
    pub async fn kill_process(&self, name: &str, replica: usize) -> Result<()> {
        self.stop_process(name, replica, Signal::SIGKILL).await
    }

    /// Sends `signal`, such as SIGTERM for a graceful shutdown, and waits until the process has ended.
    pub async fn stop_process(&self, name: &str, replica: usize, signal: Signal) -> Result<()> {
        let (original_pid, pid) =
            (self.get_process(name, replica)?.pid, self.get_pid(name, replica)?);
        send_signal(pid, signal)?;
        wait_until("the process has ended", || async { self.has_ended(original_pid) }).await?;
        self.lock_replacements().insert(original_pid, None);
        Ok(())
    }

    /// Runs the command of a process that has ended. Does not wait for readiness.
    pub fn start_process(&self, name: &str, replica: usize) -> Result<()> {
        let process = self.get_process(name, replica)?;
        ensure!(self.has_ended(process.pid), "replica {replica} of `{name}` is still running");
        let (program, arguments) = process.command.split_first().context("the command is empty")?;
        let mut command = Command::new(program);
        command.args(arguments).envs(self.environment.clone());
        let child = spawn_with_log(&mut command, &get_log_path(process))?;
        self.lock_replacements().insert(process.pid, Some(child));
        Ok(())
    }

    /// Kills the process if it is running, starts it again and waits until it is ready.
    pub async fn restart_process(&self, name: &str, replica: usize) -> Result<()> {
        if !self.has_ended(self.get_process(name, replica)?.pid) {
            self.kill_process(name, replica).await?;
        }
        self.start_process(name, replica)?;
        self.wait_until_ready(name, replica).await
    }

    /// Waits until the process answers `/ready` with success. Its parents may reconnect later.
    pub async fn wait_until_ready(&self, name: &str, replica: usize) -> Result<()> {
        let process = self.get_process(name, replica)?;
        let url = process.metrics_url.replace("/metrics", "/ready");
        let is_startup_over =
            || async { self.has_ended(process.pid) || fetch_text(&url).await.is_ok() };
        wait_until(&format!("replica {replica} of `{name}` is ready"), is_startup_over).await?;
        ensure!(
            !self.has_ended(process.pid),
            "`{name}` has ended:\n{}",
            self.read_log(name, replica)?
        );
        Ok(())
    }

    /// Returns the sum of a process's samples of `metric` that have all `labels`. Fails if none has.
    pub async fn read_metric(
        &self,
        name: &str,
        replica: usize,
        metric: &str,
        labels: &[(&str, &str)],
    ) -> Result<f64> {
        let text = fetch_text(&self.get_process(name, replica)?.metrics_url).await?;
        sum_metric(&text, metric, labels)
            .with_context(|| format!("`{name}` has no metric {metric} with labels {labels:?}"))
    }

    /// Returns a process's output over all its restarts.
    pub fn read_log(&self, name: &str, replica: usize) -> Result<String> {
        Ok(fs::read_to_string(get_log_path(self.get_process(name, replica)?))?)
    }

    /// A second signal makes `dev up` skip the graceful shutdown, which would wait for the clients
    /// on the runtime that this call blocks.
    fn kill_cluster(&mut self) {
        if self.dev_up.is_running() {
            let _ = send_signal(self.dev_up.0.id(), Signal::SIGINT);
        }
        self.stop_cluster(Signal::SIGTERM);
    }

    fn has_ended(&self, original_pid: u32) -> bool {
        match self.lock_replacements().get_mut(&original_pid) {
            None => !Path::new(&format!("/proc/{original_pid}")).exists(),
            Some(None) => true,
            Some(Some(child)) => !matches!(child.try_wait(), Ok(None)),
        }
    }

    fn lock_replacements(&self) -> MutexGuard<'_, HashMap<u32, Option<Child>>> {
        self.replacements.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for Process { name, replica, .. } in &self.file.processes {
                let log = self.read_log(name, *replica).unwrap_or_default();
                for line in
                    log.lines().skip(log.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT))
                {
                    eprintln!("{name}.{replica}: {line}");
                }
            }
        }
        self.kill_cluster();
    }
}
