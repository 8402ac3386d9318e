//! `nestsig process`: runs a node in the background on a machine without a service manager.
//!
//! The files `DIR.pid` and `DIR.log` are beside the node's directory, so that they outlast its
//! replacement and need no space on its volume.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nestsig_ceremony::{FileKind, file_names};
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::commands::print_line;

/// How long a process may take to exit after each signal. A coordinator drains for up to 6 s.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start each node that is not running. Its log is DIR.log, and its process ID is in DIR.pid.
    Start(Nodes),
    /// Send SIGTERM to each running node, and wait until it has exited. SIGKILL follows after 10 s.
    Stop(StopArguments),
    /// Stop and start each node.
    Restart(StopArguments),
    /// Send SIGHUP to each node, which then reloads its files.
    Reload(Nodes),
}

#[derive(clap::Args)]
pub(crate) struct Nodes {
    /// A node's directory, which contains its config.toml.
    #[arg(value_name = "DIR", required = true)]
    directories: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub(crate) struct StopArguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Send SIGKILL at once.
    #[arg(long)]
    kill: bool,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Start(nodes) => nodes.visit_processes(NodeProcess::start_process),
        Command::Stop(StopArguments { nodes, kill }) => {
            nodes.visit_processes(|process| process.stop_process(kill))
        }
        Command::Restart(StopArguments { nodes, kill }) => nodes.visit_processes(|process| {
            process.stop_process(kill).and_then(|()| process.start_process())
        }),
        Command::Reload(nodes) => nodes.visit_processes(NodeProcess::reload_process),
    }
}

impl Nodes {
    fn visit_processes(&self, visit: impl Fn(&NodeProcess) -> Result<()>) -> Result<()> {
        self.directories.iter().try_for_each(|directory| {
            (NodeProcess::new(directory).and_then(|process| visit(&process)))
                .with_context(|| directory.display().to_string())
        })
    }
}

struct NodeProcess {
    directory: PathBuf,
    /// The end of the process's command line: the directory's name and its configuration file.
    command_suffix: PathBuf,
}

impl NodeProcess {
    fn new(directory: &Path) -> Result<Self> {
        let name = directory.file_name().context("expected a path that ends in a name")?;
        let command_suffix = Path::new(name).join(file_names::CONFIG);
        Ok(Self { directory: directory.with_file_name(name), command_suffix })
    }

    fn get_pid_path(&self) -> PathBuf {
        self.directory.with_added_extension("pid")
    }

    /// Returns the ID in the PID file, unless that process has exited or is another program.
    fn find_process(&self) -> Result<Option<Pid>> {
        let text = match fs::read_to_string(self.get_pid_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.context("cannot read its PID file")?,
        };
        let Ok(pid) = text.trim().parse().map(Pid::from_raw) else { return Ok(None) };
        let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let Some(arguments) = command_line.strip_suffix(b"\0") else {
            // The command line is empty while the threads exit, and they may still hold ports and locks.
            ensure!(wait_for_exit(pid), "process {pid} has not exited");
            return Ok(None);
        };
        Ok(arguments.ends_with(self.command_suffix.as_os_str().as_bytes()).then_some(pid))
    }

    fn start_process(&self) -> Result<()> {
        if let Some(pid) = self.find_process()? {
            return self.print_state(&format!("already runs as process {pid}"));
        }
        let config_path = self.directory.join(file_names::CONFIG);
        let role = match FileKind::detect(&config_path)? {
            FileKind::Coordinator => "coordinator",
            FileKind::Signer => "signer",
            FileKind::Group => "group",
            FileKind::Witness => "witness",
            FileKind::Topology => bail!("expected a role's configuration, got a topology"),
        };
        let log_path = self.directory.with_added_extension("log");
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| log_path.display().to_string())?;
        let mut child = std::process::Command::new(std::env::current_exe()?)
            .args([role, "--config"])
            .arg(config_path)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        if let Err(error) = fs::write(self.get_pid_path(), format!("{}\n", child.id())) {
            child.kill()?;
            return Err(error).context("cannot write its PID file");
        }
        self.print_state(&format!("started process {}; see {}", child.id(), log_path.display()))
    }

    fn stop_process(&self, skips_shutdown: bool) -> Result<()> {
        let Some(pid) = self.find_process()? else { return self.print_state("not running") };
        for signal in [Signal::SIGTERM, Signal::SIGKILL].into_iter().skip(skips_shutdown.into()) {
            match kill(pid, signal) {
                Ok(()) | Err(Errno::ESRCH) => {}
                Err(error) => bail!("cannot send {signal} to process {pid}: {error}"),
            }
            if wait_for_exit(pid) {
                return self.print_state("stopped");
            }
        }
        bail!("process {pid} has not exited {EXIT_TIMEOUT:?} after SIGKILL")
    }

    fn reload_process(&self) -> Result<()> {
        let pid = self.find_process()?.context("expected a running process")?;
        kill(pid, Signal::SIGHUP).with_context(|| format!("cannot signal process {pid}"))?;
        self.print_state("sent SIGHUP")
    }

    fn print_state(&self, state: &str) -> Result<()> {
        print_line(format!("{}: {state}", self.directory.display()))
    }
}

/// Returns whether every thread of `pid` has exited within [`EXIT_TIMEOUT`]. Its parent may never reap it.
fn wait_for_exit(pid: Pid) -> bool {
    let is_running = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status"))
            .is_ok_and(|status| !status.contains("\nState:\tZ"))
    };
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(is_running)
    {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}
