//! Starts, signals and observes operating system processes.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use nestsig_client::{ClusterFile, Process};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::wait_until;

pub(crate) type Environment = Vec<(String, OsString)>;

/// The `dev up` process, which is terminated when dropped.
pub(crate) struct DevUp(pub(crate) Child);

impl DevUp {
    pub(crate) async fn start(
        binary: &Path,
        directory: &Path,
        topology: &str,
        arguments: &[&str],
        environment: &Environment,
    ) -> Result<(Self, ClusterFile)> {
        let [topology_path, cluster_path, log_path] =
            ["topology.toml", "cluster.json", "dev-up.log"].map(|name| directory.join(name));
        fs::write(&topology_path, topology)?;
        // A killed `dev up` leaves its cluster file behind.
        let _ = fs::remove_file(&cluster_path);
        let mut command = Command::new(binary);
        command
            .args(["dev", "up", "--topology"])
            .arg(topology_path)
            .arg("--data-dir")
            .arg(directory)
            .envs(environment.clone());
        let mut dev_up = Self(spawn_with_log(command.args(arguments), &log_path)?);
        let is_settled = || std::future::ready(cluster_path.exists() || !dev_up.is_running());
        wait_until("`dev up` has written cluster.json", is_settled).await?;
        ensure!(dev_up.is_running(), "`dev up` has ended:\n{}", fs::read_to_string(log_path)?);
        Ok((dev_up, ClusterFile::load(cluster_path)?))
    }

    pub(crate) fn is_running(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }

    pub(crate) fn stop(&mut self, signal: Signal) {
        if self.is_running() && send_signal(self.0.id(), signal).is_ok() {
            let _ = self.0.wait();
        }
    }
}

impl Drop for DevUp {
    fn drop(&mut self) {
        self.stop(Signal::SIGTERM);
    }
}

pub(crate) fn get_log_path(process: &Process) -> PathBuf {
    process.data_dir.join("process.log")
}

pub(crate) fn spawn_with_log(command: &mut Command, log_path: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log_path)?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    command.spawn().with_context(|| format!("cannot run {command:?}"))
}

pub(crate) fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    kill(Pid::from_raw(pid.try_into()?), signal)
        .with_context(|| format!("cannot send {signal} to process {pid}"))
}

/// Sends SIGSTOP to `pid`, and waits until every thread of that process has stopped.
pub async fn pause_process(pid: u32) -> Result<()> {
    send_signal(pid, Signal::SIGSTOP)?;
    crate::wait_until("the process has stopped", || async { is_stopped(pid) }).await
}

fn is_stopped(pid: u32) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.all(|thread| {
        fs::read_to_string(thread.path().join("status"))
            .is_ok_and(|status| status.contains("State:\tT"))
    })
}
