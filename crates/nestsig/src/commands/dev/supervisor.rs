//! Starts, observes and stops the processes of `dev up`.

use std::collections::HashMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getppid};
use tokio::process::Command;
use tokio::task::JoinSet;

/// Holds the process ID of a parent that its child must not outlive.
const SUPERVISOR_PID_VARIABLE: &str = "NESTSIG_SUPERVISOR_PID";
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(4);
const LOG_TAIL_LINE_COUNT: usize = 10;

/// Makes the kernel kill this process when its supervisor ends, even by SIGKILL. Does nothing in a
/// process that no supervisor started.
pub(crate) fn bind_lifetime_to_supervisor() -> Result<()> {
    if let Ok(supervisor_pid) = std::env::var(SUPERVISOR_PID_VARIABLE) {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(getppid().to_string() == supervisor_pid, "supervisor {supervisor_pid} has ended");
    }
    Ok(())
}

/// A process that has ended.
pub(super) struct Exit {
    pub description: String,
    pub status: ExitStatus,
    pub log_path: PathBuf,
}

/// Must run on a single-threaded runtime on the main thread, because the parent-death signal
/// follows the thread that started the child.
#[derive(Default)]
pub(super) struct Supervisor {
    exits: JoinSet<(Pid, std::io::Result<ExitStatus>)>,
    running: HashMap<Pid, (String, PathBuf)>,
}

impl Supervisor {
    /// Starts `command` with its output in `log_path`, and returns its process ID.
    pub(super) fn start_process(
        &mut self,
        description: String,
        command: &[String],
        log_path: PathBuf,
    ) -> Result<u32> {
        let (program, arguments) = command.split_first().context("the command is empty")?;
        let log = File::options().create(true).append(true).open(&log_path)?;
        let mut child = Command::new(program)
            .args(arguments)
            .env(SUPERVISOR_PID_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {description}"))?;
        let process_id = child.id().context("the child has no process ID")?;
        let pid = Pid::from_raw(process_id.try_into()?);
        self.running.insert(pid, (description, log_path));
        self.exits.spawn(async move { (pid, child.wait().await) });
        Ok(process_id)
    }

    /// Waits until a process ends. Never returns if none is running.
    pub(super) async fn wait_for_exit(&mut self) -> Result<Exit> {
        let Some(result) = self.exits.join_next().await else {
            return std::future::pending().await;
        };
        let (pid, status) = result?;
        let (description, log_path) = self.running.remove(&pid).context("unknown child process")?;
        Ok(Exit { description, status: status?, log_path })
    }

    /// Terminates all processes, paused ones too. Kills those that remain after the timeout or
    /// when `force` completes.
    pub(super) async fn stop_processes(mut self, force: impl Future) {
        tokio::select! {
            () = self.signal_and_wait(&[Signal::SIGTERM, Signal::SIGCONT]) => {}
            _ = force => {}
        }
        self.signal_and_wait(&[Signal::SIGKILL]).await;
    }

    async fn signal_and_wait(&mut self, signals: &[Signal]) {
        for &pid in self.running.keys() {
            for &signal in signals {
                // The only possible error is that the process has just ended.
                let _ = kill(pid, signal);
            }
        }
        let wait_for_all =
            async { while !self.running.is_empty() && self.wait_for_exit().await.is_ok() {} };
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, wait_for_all).await;
    }
}

/// Returns the path and last lines of a log, for an error message.
pub(super) fn read_log_tail(log_path: &Path) -> String {
    let log = std::fs::read_to_string(log_path).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
    format!("{} ends with:\n{}", log_path.display(), tail.join("\n"))
}
