//! A temporary directory in which shell commands run as a user would type them.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::Result;
use nestsig_harness::run_command;
use tempfile::TempDir;

use crate::support::BINARY;

/// Its background processes end when it is dropped or the test process is killed.
pub(crate) struct Workspace {
    /// Leads the scripts' own process group, and kills that group when its standard input closes.
    group_leader: Child,
    directory: TempDir,
}

impl Workspace {
    pub(crate) fn new() -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", "read -r _; kill -KILL 0"]).process_group(0).stdin(Stdio::piped());
        Self { group_leader: command.spawn().unwrap(), directory: TempDir::new().unwrap() }
    }

    pub(crate) fn join(&self, path: &str) -> PathBuf {
        self.directory.path().join(path)
    }

    pub(crate) fn read_file(&self, path: &str) -> Vec<u8> {
        fs::read(self.join(path)).unwrap()
    }

    /// Runs `script` in `subdirectory` with `nestsig` on `PATH`, and returns its standard output.
    pub(crate) fn run_script(&self, subdirectory: &str, script: &str) -> Result<String> {
        fs::create_dir_all(self.join(subdirectory))?;
        let binary_directory = Path::new(BINARY).parent().unwrap().display();
        let mut command = Command::new("sh");
        command.args(["-euc", script]).current_dir(self.join(subdirectory));
        command.env("PATH", format!("{binary_directory}:{}", std::env::var("PATH")?));
        run_command(command.process_group(self.group_leader.id().try_into()?))
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let logs = self.run_script(".", "find . -name '[a-z]*.log' -exec tail -n 8 {} +");
            eprintln!("{}", logs.unwrap_or_default());
        }
        // `wait` closes standard input first.
        let _ = self.group_leader.wait();
    }
}

/// Returns a loopback address on which no other test listens, so that fixed ports are free.
pub(crate) fn allocate_host() -> String {
    static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());
    let [.., high, low] = std::process::id().to_be_bytes();
    let mut hosts = (1..255).map(|index| format!("127.{index}.{high}.{low}"));
    let claim_host = |host: String| Some((UdpSocket::bind((&*host, 7000)).ok()?, host));
    let (claim, host) = hosts.find_map(claim_host).unwrap();
    CLAIMS.lock().unwrap().push(claim);
    host
}
