//! A temporary PostgreSQL server. Its functions panic on failure.
#![expect(clippy::unwrap_used, reason = "test support")]

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{OpenOptionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use nestsig_store::testing::wait_until;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User};
use tempfile::{TempDir, tempdir};

use crate::PostgresConfig;

/// A server that listens on a Unix socket in its own directory, so tests share no port.
pub struct PostgresServer {
    directory: TempDir,
    /// Part of the socket's file name, and the TCP port if `listen_addresses` is set.
    pub port: u16,
    process: Option<Child>,
}

impl PostgresServer {
    /// Creates the data directory of a stopped server.
    pub fn create_primary() -> Self {
        let server = Self::create_directory();
        server.run_program(
            "initdb",
            &["--no-sync", "--no-locale", "--auth=trust", "--username=nestsig"],
        );
        server.append_setting("listen_addresses = ''");
        server.append_setting("shared_buffers = 16MB");
        server.append_setting("dynamic_shared_memory_type = mmap");
        server
    }

    /// Creates the data directory of a stopped standby of this running server.
    pub fn create_standby(&self) -> Self {
        let standby = Self::create_directory();
        let url = self.get_config().url + " application_name=standby";
        standby.run_program(
            "pg_basebackup",
            &[
                "--pgdata=data",
                "--no-sync",
                "--checkpoint=fast",
                "--write-recovery-conf",
                "--dbname",
                &url,
            ],
        );
        standby
    }

    /// Creates and starts a server.
    pub async fn start_primary() -> Self {
        let mut server = Self::create_primary();
        server.start_process().await;
        server
    }

    /// Starts the server and waits until it accepts connections.
    pub async fn start_process(&mut self) {
        assert!(self.try_start_process().await, "postgres exited during start-up");
    }

    /// Returns whether the server accepts connections, or `false` if it has exited.
    pub async fn try_start_process(&mut self) -> bool {
        let mut readiness_check = self.create_command("pg_isready");
        let process = self.create_command("postgres").arg("-k").arg(self.directory.path()).spawn();
        let process = self.process.insert(process.unwrap());
        let mut is_ready = false;
        wait_until("postgres has started", async || {
            is_ready = readiness_check.output().unwrap().status.success();
            is_ready || process.try_wait().unwrap().is_some()
        })
        .await;
        is_ready
    }

    /// Stops all server processes without a checkpoint. The next start runs crash recovery.
    pub fn crash_process(&mut self) {
        if let Some(mut process) = self.process.take()
            && process.try_wait().unwrap().is_none()
        {
            kill(Pid::from_raw(process.id().cast_signed()), Signal::SIGQUIT).unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns the settings of a store on this server.
    pub fn get_config(&self) -> PostgresConfig {
        PostgresConfig::new(format!(
            "host={} port={} user=nestsig dbname=postgres",
            self.get_socket_directory().display(),
            self.port
        ))
    }

    /// Returns the directory of the server's Unix socket.
    pub fn get_socket_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the result of `sql` as unaligned text.
    pub fn execute_sql(&self, sql: &str) -> String {
        self.run_program("psql", &["--no-psqlrc", "--no-align", "--tuples-only", "--command", sql])
    }

    /// Appends `line` to `postgresql.conf`.
    pub fn append_setting(&self, line: &str) {
        self.append_to_file("postgresql.conf", line);
    }

    /// Appends to a private file in the data directory, and returns its path.
    pub fn append_to_file(&self, name: &str, text: &str) -> PathBuf {
        let path = self.directory.path().join("data").join(name);
        let mut file = File::options().create(true).append(true).mode(0o600).open(&path).unwrap();
        writeln!(file, "{text}").unwrap();
        transfer_to_server_user(&path);
        path
    }

    fn create_directory() -> Self {
        let directory = tempdir().unwrap();
        transfer_to_server_user(directory.path());
        Self { directory, port: 5432, process: None }
    }

    fn run_program(&self, program: &str, arguments: &[&str]) -> String {
        let output = self.create_command(program).args(arguments).output().unwrap();
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(find_program_directory().join(program));
        command
            .current_dir(&self.directory)
            .env_clear()
            .env("PGHOST", self.directory.path())
            .env("PGPORT", self.port.to_string())
            .envs([("PGDATA", "data"), ("PGUSER", "nestsig"), ("PGDATABASE", "postgres")]);
        if let Some(user) = get_unprivileged_user() {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }
}

impl Drop for PostgresServer {
    fn drop(&mut self) {
        self.crash_process();
    }
}

/// Returns the user to switch to, since PostgreSQL refuses to run as root.
fn get_unprivileged_user() -> Option<User> {
    Uid::effective().is_root().then(|| User::from_name("nobody").unwrap().unwrap())
}

fn transfer_to_server_user(path: &Path) {
    if let Some(user) = get_unprivileged_user() {
        chown(path, Some(user.uid.as_raw()), Some(user.gid.as_raw())).unwrap();
    }
}

fn find_program_directory() -> PathBuf {
    let debian_versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    debian_versions
        .map(|version| version.path().join("bin"))
        .chain(std::env::split_paths(&search_path))
        .find(|directory| directory.join("initdb").exists())
        .expect("initdb is not installed; on Debian, install the package postgresql")
}
