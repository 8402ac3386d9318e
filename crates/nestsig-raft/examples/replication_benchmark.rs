//! Measures a replicated store of real processes on loopback, with TLS and synced logs.
//!
//! This process is one member and generates the load. It starts the others as copies of itself.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum, value_parser};
use nestsig_raft::{
    AdminClient, MemberId, MemberReport, Phase, ReplicatedStore, ReplicationConfig,
    initialize_store,
};
use nestsig_store::RecordStore;
use nestsig_store::testing::{BenchmarkOptions, run_benchmark};
use nestsig_store_rocksdb::RocksConfig;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{CredentialFiles, Credentials};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{Signal, kill};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use tokio::process::{Child, Command};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The coordinator's allocator, so that memory figures carry over.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A directory to create for the members. It is deleted after a successful run.
    #[arg(long)]
    directory: PathBuf,
    /// A closed embedded store on the same file system. Every member starts with its records.
    #[arg(long)]
    initial_store: Option<PathBuf>,
    #[command(flatten)]
    load: BenchmarkOptions,
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(3..=9))]
    member_count: u64,
    /// The member that this process runs. Without --initial-store, member 0 is the first leader.
    #[arg(long, default_value_t = 1)]
    member_id: MemberId,
    /// What happens to member 0. Except for `wipe`, it must be the leader.
    #[arg(long)]
    fault: Option<Fault>,
    /// The time of the fault. The default is half of the duration.
    #[arg(long, requires = "fault")]
    fault_after_s: Option<u64>,
    /// Set in the other members' processes.
    #[arg(long, hide = true)]
    addresses: Vec<SocketAddr>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    Kill,
    Pause,
    /// A graceful shutdown.
    Stop,
    /// SIGKILL, and a restart after 2 s.
    Restart,
    /// The same with an empty disk.
    Wipe,
}

impl Arguments {
    fn build_config(&self, member_id: MemberId) -> ReplicationConfig {
        let members = (0..).zip(self.addresses.iter().map(ToString::to_string)).collect();
        let database = RocksConfig::new(self.directory.join(member_id.to_string()));
        ReplicationConfig::new(database, member_id, members, |_, _, _| false)
    }

    fn get_credential_files(&self) -> CredentialFiles {
        let [ca, certificate, key] =
            ["ca", "certificate", "key"].map(|name| self.directory.join(name));
        CredentialFiles { ca, certificate, key }
    }

    async fn start_store(&self) -> Result<Arc<ReplicatedStore>> {
        let credentials = Credentials::load(&self.get_credential_files())?;
        let address = self.addresses.get(self.member_id as usize).context("unknown --member-id")?;
        let config = self.build_config(self.member_id);
        Ok(Arc::new(ReplicatedStore::start(config, *address, &credentials, async {}).await?))
    }

    /// The process runs until its standard input closes.
    fn spawn_member(&self, member_id: MemberId) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--directory").arg(&self.directory);
        command.args(["--rate=1".to_owned(), format!("--member-id={member_id}")]);
        command.args(self.addresses.iter().map(|address| format!("--addresses={address}")));
        Ok(command.stdin(Stdio::piped()).kill_on_drop(true).spawn()?)
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let mut arguments = Arguments::parse();
    if !arguments.addresses.is_empty() {
        let store = arguments.start_store().await?;
        tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await?;
        store.shutdown().await;
        return Ok(());
    }
    ensure!(arguments.fault.is_none() || arguments.member_id != 0, "--fault needs --member-id > 0");
    std::fs::create_dir(&arguments.directory).context("cannot create --directory")?;
    let listeners = (0..arguments.member_count).map(|_| TcpListener::bind("127.0.0.1:0"));
    for listener in listeners.collect::<Vec<_>>() {
        arguments.addresses.push(listener?.local_addr()?);
    }
    let authority = TestAuthority::generate();
    let (issued, files) = (authority.issue_files("coordinator"), arguments.get_credential_files());
    std::fs::copy(issued.ca, files.ca)?;
    std::fs::copy(issued.certificate, files.certificate)?;
    std::fs::copy(issued.key, files.key)?;
    create_member_directories(&arguments)?;
    measure_store(&arguments).await?;
    Ok(std::fs::remove_dir_all(&arguments.directory)?)
}

fn create_member_directories(arguments: &Arguments) -> Result<()> {
    let config = arguments.build_config(0);
    let Some(initial_store) = &arguments.initial_store else {
        return Ok(initialize_store(&config)?);
    };
    copy_store(initial_store, &config.database.directory).context("cannot copy --initial-store")?;
    initialize_store(&config)?;
    (1..arguments.member_count).try_for_each(|member_id| {
        copy_store(
            &config.database.directory,
            &arguments.build_config(member_id).database.directory,
        )
    })
}

/// Table files are immutable, so they are hard-linked.
fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    std::fs::create_dir(destination)?;
    for entry in std::fs::read_dir(source)? {
        let entry = entry?;
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_store(&source, &destination)?;
        } else if source.extension().is_some_and(|extension| extension == "sst") {
            std::fs::hard_link(source, destination)?;
        } else {
            std::fs::copy(source, destination)?;
        }
    }
    Ok(())
}

async fn measure_store(arguments: &Arguments) -> Result<()> {
    let other_ids = (0..arguments.member_count).filter(|id| *id != arguments.member_id);
    let mut children =
        other_ids.map(|id| arguments.spawn_member(id)).collect::<Result<Vec<_>>>()?;
    let store = arguments.start_store().await?;
    let credentials = Credentials::load(&arguments.get_credential_files())?;
    let admin = AdminClient::new(arguments.build_config(0).members, &credentials);
    let initial_term = get_term(&wait_until_ready(&admin).await);

    let options = arguments.load;
    let duration = Duration::from_secs(options.duration_s);
    let benchmark = tokio::spawn(run_benchmark(store.clone(), options));
    if let Some(fault) = arguments.fault {
        tokio::time::sleep(arguments.fault_after_s.map_or(duration / 2, Duration::from_secs)).await;
        inject_fault(fault, &mut children[0], arguments, &admin).await?;
        if matches!(fault, Fault::Restart | Fault::Wipe) {
            print_phase_changes(&admin, || benchmark.is_finished()).await?;
        }
    }
    let report = benchmark.await?;
    let term_count = get_term(&admin.list_members().await?) - initial_term;
    for mut child in children {
        child.kill().await?;
    }
    store.shutdown().await;
    let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
    let cpu_us = (usage.user_time() + usage.system_time()).num_microseconds();
    println!(
        "{report} (others: {:.1} us, at most {} MiB), {term_count} new terms",
        cpu_us as f64 / report.latencies_us.len() as f64,
        usage.max_rss() / 1024
    );
    Ok(())
}

async fn inject_fault(
    fault: Fault,
    leader: &mut Child,
    arguments: &Arguments,
    admin: &AdminClient,
) -> Result<()> {
    let is_leader = admin.list_members().await?[0].phase == Some(Phase::Leader);
    ensure!(is_leader || fault == Fault::Wipe, "member 0 is no longer the leader");
    match fault {
        Fault::Kill => leader.kill().await?,
        Fault::Pause => {
            let pid = leader.id().context("member 0 has ended")?;
            kill(Pid::from_raw(pid.try_into()?), Signal::SIGSTOP)?;
        }
        Fault::Stop => drop(leader.stdin.take()),
        Fault::Restart | Fault::Wipe => {
            leader.kill().await?;
            if fault == Fault::Wipe {
                std::fs::remove_dir_all(arguments.build_config(0).database.directory)?;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
            *leader = arguments.spawn_member(0)?;
        }
    }
    Ok(())
}

async fn print_phase_changes(admin: &AdminClient, is_finished: impl Fn() -> bool) -> Result<()> {
    let (start_time, mut last_phase, mut longest_call) = (Instant::now(), None, Duration::ZERO);
    while !is_finished() {
        let call_time = Instant::now();
        let phase = admin.list_members().await?[0].phase;
        longest_call = longest_call.max(call_time.elapsed());
        if let Some(phase) = phase
            && last_phase.replace(phase) != Some(phase)
        {
            println!(
                "member 0: {phase}, {} ms after its restart",
                start_time.elapsed().as_millis()
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("longest status call: {} ms", longest_call.as_millis());
    Ok(())
}

async fn wait_until_ready(admin: &AdminClient) -> Vec<MemberReport> {
    loop {
        if let Ok(members) = admin.list_members().await
            && members.iter().all(|member| member.phase.is_some_and(Phase::is_ready))
        {
            return members;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn get_term(members: &[MemberReport]) -> u64 {
    members.iter().filter_map(|member| member.last_log_term).max().unwrap_or(0)
}
