//! `nestsig process`: runs a node in the background on a machine without a service manager.
//!
//! The files `DIR.pid`, `DIR.instance` and `DIR.log` are beside the node's directory, so that they outlast
//! its replacement and need no space on its volume.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nestsig_ceremony::{FileKind, file_names};
use nestsig_config::files::get_parent_directory;
use nix::errno::Errno;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::Pid;

use crate::commands::{print_line, print_warning};

/// How long a process may take to exit after each signal. A coordinator drains for up to 6 s.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Field numbers of `/proc/PID/stat`, as in proc(5).
const FLAGS_FIELD: usize = 9;
const START_TIME_FIELD: usize = 22;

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

    /// Returns the ID in the PID file, unless that process has exited, or is another program or node.
    fn find_process(&self) -> Result<Option<Pid>> {
        let text = match fs::read_to_string(self.get_pid_path()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.context("cannot read its PID file")?,
        };
        let Ok(pid) = text.trim().parse().map(Pid::from_raw) else { return Ok(None) };
        let Some(config_path) = read_last_argument(pid)? else { return Ok(None) };
        let is_own = config_path.ends_with(&self.command_suffix)
            && (self.is_recorded_instance(pid) || !self.has_other_parent(pid, &config_path));
        Ok(is_own.then_some(pid))
    }

    fn get_instance_path(&self) -> PathBuf {
        self.directory.with_added_extension("instance")
    }

    /// Returns a text that survives a rename of the parent directory, but not its copy or the reuse of `pid`.
    fn describe_instance(&self, pid: Pid) -> Result<String> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let start_time = read_stat_field(pid, START_TIME_FIELD).context("no start time")?;
        let parent = get_parent_directory(&self.directory).metadata()?;
        Ok(format!("{pid} {start_time} {} {} {boot_id}", parent.dev(), parent.ino()))
    }

    /// A node that was started in another way has no such record.
    fn is_recorded_instance(&self, pid: Pid) -> bool {
        fs::read_to_string(self.get_instance_path()).is_ok_and(|recorded| {
            self.describe_instance(pid).is_ok_and(|actual| actual == recorded)
        })
    }

    fn record_instance(&self, pid: Pid) -> Result<()> {
        Ok(fs::write(self.get_instance_path(), self.describe_instance(pid)?)?)
    }

    /// Compares the parents of the node directories, because a directory itself may have been replaced.
    fn has_other_parent(&self, pid: Pid, config_path: &Path) -> bool {
        let identify =
            |path: &Path| path.metadata().map(|metadata| (metadata.dev(), metadata.ino()));
        let resolved_path = Path::new(&format!("/proc/{pid}/cwd")).join(config_path);
        let parents = [get_parent_directory(&resolved_path), &self.directory];
        // The name alone decides if the parent was renamed, or if the process hides its working directory.
        matches!(
            parents.map(|directory| identify(get_parent_directory(directory))),
            [Ok(actual), Ok(expected)] if actual != expected
        )
    }

    fn start_process(&self) -> Result<()> {
        // This waits for a concurrent start, and for a command that changes the node's store or files.
        let lock = File::open(&self.directory)?;
        lock.lock()?;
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
        // The node inherits the mask, and clears it once it handles the signal.
        SigSet::from(Signal::SIGHUP).thread_block()?;
        let mut child = std::process::Command::new(std::env::current_exe()?)
            .args([role, "--config"])
            .arg(std::path::absolute(config_path)?)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        if let Err(error) = fs::write(self.get_pid_path(), format!("{}\n", child.id())) {
            child.kill()?;
            return Err(error).context("cannot write its PID file");
        }
        // A full disk must not prevent a start, and the path still identifies the node.
        if let Err(error) = self.record_instance(Pid::from_raw(child.id().cast_signed())) {
            print_warning(format!(
                "cannot write {}: {error:#}",
                self.get_instance_path().display()
            ));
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

/// Returns the last argument of the program that runs as `pid`.
fn read_last_argument(pid: Pid) -> Result<Option<PathBuf>> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    loop {
        let command_line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        if !command_line.is_empty() {
            let argument = command_line.split(|byte| *byte == 0).rfind(|bytes| !bytes.is_empty());
            return Ok(argument.map(|bytes| OsStr::from_bytes(bytes).into()));
        }
        if is_kernel_thread(pid) || !has_running_thread(pid) {
            return Ok(None);
        }
        // It is empty during `exec`, and while the threads exit, which may still hold ports and locks.
        ensure!(Instant::now() < deadline, "process {pid} has not exited");
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn read_stat_field(pid: Pid, field_number: usize) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2 is the name, which may contain spaces.
    status.rsplit_once(") ")?.1.split(' ').nth(field_number - 3)?.parse().ok()
}

fn is_kernel_thread(pid: Pid) -> bool {
    const PF_KTHREAD: u64 = 0x0020_0000;
    read_stat_field(pid, FLAGS_FIELD).is_some_and(|flags| flags & PF_KTHREAD != 0)
}

/// The parent of `pid` may never reap it.
fn has_running_thread(pid: Pid) -> bool {
    let is_running = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status"))
            .is_ok_and(|status| !status.contains("\nState:\tZ"))
    };
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(is_running)
}

/// Returns whether every thread of `pid` has exited within [`EXIT_TIMEOUT`].
fn wait_for_exit(pid: Pid) -> bool {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    while has_running_thread(pid) {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}
