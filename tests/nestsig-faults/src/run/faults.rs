//! Seeded fault schedules.
//!
//! A schedule owns whole nodes and injects one fault at a time, so with replicas every node keeps a
//! live replica, every signer a witness, and the store a majority and a quorum of its witnesses.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use futures::future::join_all;
use nestsig_client::{Process, Role};
use nestsig_harness::{Cluster, Signal, run_command};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Run, format_process_name, lock_mutex};
use crate::history::{Fault, FaultKind};

/// With replicas, this many signers and groups can have a fault at once.
const NODE_SCHEDULE_COUNT: usize = 3;
/// An empty coordinator copies every record before it is ready.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(600);
/// A slow coordinator or witness alternates between stopped and running for this long each.
const SLOW_PERIOD: Duration = Duration::from_millis(30);

/// Injects faults until the run stops. Returns the errors of processes that ended or did not recover.
pub(super) async fn inject_faults(run: &Run, cluster: &Cluster) -> Result<Vec<Error>> {
    let log = &File::create(run.options.output_dir.join("faults.jsonl"))?;
    let node_names = Vec::from_iter(run.topology.signers.iter().chain(&run.topology.groups));
    let mut process_lists = vec![Vec::new(); NODE_SCHEDULE_COUNT + 3];
    for process in &cluster.file().processes {
        // Without replicas, concurrent faults would explain almost every failure.
        let schedule_index = match node_names.iter().position(|name| **name == process.name) {
            _ if process.is_store_witness() => NODE_SCHEDULE_COUNT + 2,
            _ if !run.options.replicas => 0,
            // A table survives no overlapping faults of one replica and another's witness.
            _ if run.options.shared_reservations && process.role == Role::Signer => 1,
            Some(node_index) => 2 + node_index % NODE_SCHEDULE_COUNT,
            None => usize::from(process.role == Role::Witness),
        };
        process_lists[schedule_index].push(process);
    }
    let schedules = process_lists.iter().zip(0..).map(|(processes, index)| {
        let mut random = ChaCha8Rng::seed_from_u64(run.options.seed);
        // The sessions use the streams from 0 upwards.
        random.set_stream(u64::MAX - index);
        Schedule { run, cluster, log, random }.run_schedule(processes)
    });
    Ok(join_all(schedules).await.into_iter().flatten().collect())
}

/// The part of a signer's configuration that names its witnesses.
#[derive(serde::Deserialize)]
struct SignerConfig {
    witnesses: Vec<WitnessEntry>,
}

#[derive(serde::Deserialize)]
struct WitnessEntry {
    name: String,
}

struct Schedule<'a> {
    run: &'a Run,
    cluster: &'a Cluster,
    log: &'a File,
    random: ChaCha8Rng,
}

impl Schedule<'_> {
    async fn run_schedule(mut self, processes: &[&Process]) -> Vec<Error> {
        let mut errors = Vec::new();
        let mean_interval = Duration::from_millis(self.run.options.fault_interval_ms);
        // A single coordinator would rarely be drawn among all processes.
        let get_weight = |process: &&Process| if process.role == Role::Coordinator { 3 } else { 1 };
        let mut targets = processes.to_vec();
        targets.retain(|process| !self.list_fault_kinds(process).is_empty());
        while let Ok(process) = targets.choose_weighted(&mut self.random, get_weight) {
            let interval = mean_interval.mul_f64(self.random.random_range(0.5..1.5));
            if self.run.stop.run_until_cancelled(sleep(interval)).await.is_none() {
                break;
            }
            if let Err(error) = self.inject_random_fault(process).await {
                // Another fault could take the node's last replica.
                eprintln!("a fault schedule stops: {error:#}");
                errors.push(error);
                break;
            }
        }
        for process in processes {
            errors
                .extend(self.cluster.wait_until_ready(&process.name, process.replica).await.err());
        }
        errors
    }

    fn list_fault_kinds(&self, process: &Process) -> Vec<FaultKind> {
        use FaultKind::{Corrupt, EmptyDisk, Hold, Kill, OldDisk, Pause, Restart, Slow};
        let options = &self.run.options;
        let kinds: &[_] = match process.role {
            role if !options.fault_roles.iter().any(|name| name == role.as_str()) => &[],
            Role::Signer | Role::Group => &[Kill, Restart, Pause, Slow, Hold, Corrupt],
            Role::Coordinator if options.replicas => {
                &[Kill, Kill, Restart, Pause, Pause, Slow, OldDisk, EmptyDisk]
            }
            _ => &[Kill, Restart, Pause, Slow],
        };
        let is_long_lived = options.long_lived.contains(&format_process_name(process));
        let is_selected = |kind: &FaultKind| {
            (options.fault_kinds.is_empty() || options.fault_kinds.contains(kind))
                && (!is_long_lived || matches!(kind, Pause | Slow | Hold | Corrupt))
        };
        kinds.iter().copied().filter(is_selected).collect()
    }

    async fn inject_random_fault(&mut self, process: &Process) -> Result<()> {
        let (options, kinds) = (&self.run.options, self.list_fault_kinds(process));
        let is_store_member = process.role == Role::Coordinator && options.replicas;
        let kind = kinds[self.random.random_range(0..kinds.len())];
        let duration = Duration::from_millis(
            self.random.random_range(options.min_fault_ms..=options.max_fault_ms),
        );
        let leader = if is_store_member { self.find_leader(process).await? } else { None };
        let replica =
            self.random.random_bool(0.25).then_some(leader).flatten().unwrap_or(process.replica);
        let process = Some(self.cluster.get_process(&process.name, replica)?)
            .filter(|leader| self.list_fault_kinds(leader).contains(&kind))
            .unwrap_or(process);
        let replica = process.replica;
        // This fails if the process has crashed, which a restart would hide.
        self.wait_until_ready(process).await?;

        let fault = Fault {
            kind,
            description: format!(
                "{kind:?}{}",
                if leader == Some(replica) { " (leader)" } else { "" }
            ),
            role: process.role,
            name: process.name.clone(),
            replica,
            start_ms: self.run.get_elapsed_ms(),
            end_ms: f64::INFINITY,
            down_ms: None,
            may_lead: is_store_member && leader.is_none_or(|leader| leader == replica),
            witnessed_signers: self.list_witnessed_signers(process)?,
        };
        let index = {
            let mut faults = lock_mutex(&self.run.faults);
            faults.push(fault.clone());
            faults.len() - 1
        };
        let result = self.apply_fault(index, process, kind, duration).await;
        result.with_context(|| format!("{fault:?}"))?;
        for signer in &self.cluster.file().processes {
            if options.shared_reservations && fault.witnessed_signers.contains(&signer.name) {
                self.wait_until_ready(signer).await?;
            }
        }
        let fault = &mut lock_mutex(&self.run.faults)[index];
        fault.end_ms = self.run.get_elapsed_ms();
        Ok(writeln!(self.log, "{}", serde_json::to_string(&fault)?)?)
    }

    /// Leaves the process of the fault `index` dead or paused for `duration`.
    async fn extend_outage(&self, index: usize, duration: Duration) {
        let start_ms = self.run.get_elapsed_ms();
        let end_ms = start_ms + duration.as_secs_f64() * 1000.0;
        lock_mutex(&self.run.faults)[index].down_ms = Some(start_ms..end_ms);
        sleep(duration).await;
    }

    /// Returns when the fault `index` has ended and the process is ready.
    async fn apply_fault(
        &mut self,
        index: usize,
        process: &Process,
        kind: FaultKind,
        duration: Duration,
    ) -> Result<()> {
        let (cluster, name, replica) = (self.cluster, process.name.as_str(), process.replica);
        let [store, old_store] = ["store", "old-store"].map(|name| process.data_dir.join(name));
        match kind {
            FaultKind::Kill | FaultKind::EmptyDisk => {
                cluster.kill_process(name, replica).await?;
                if matches!(kind, FaultKind::EmptyDisk) {
                    tokio::fs::remove_dir_all(store).await?;
                }
                self.extend_outage(index, duration).await;
                cluster.start_process(name, replica)?;
            }
            FaultKind::Restart => {
                cluster.stop_process(name, replica, Signal::SIGTERM).await?;
                cluster.start_process(name, replica)?;
            }
            FaultKind::Pause => {
                self.pause_process(process, self.extend_outage(index, duration)).await?
            }
            FaultKind::Slow if matches!(process.role, Role::Coordinator | Role::Witness) => {
                let end_time = Instant::now() + duration;
                while Instant::now() < end_time {
                    self.pause_process(process, async { sleep(SLOW_PERIOD).await }).await?;
                    sleep(SLOW_PERIOD).await;
                }
            }
            FaultKind::Slow | FaultKind::Hold | FaultKind::Corrupt => {
                let probability = [0.01, 0.1, 1.0][self.random.random_range(0..3)];
                let fault = match kind {
                    FaultKind::Slow => "slow --delay-ms 250",
                    FaultKind::Hold => "hold --delay-ms 250",
                    _ => "corrupt",
                };
                cluster
                    .inject_fault(name, replica, &format!("{fault} --probability {probability}"))
                    .await?;
                sleep(duration).await;
                cluster.inject_fault(name, replica, "clear").await?;
            }
            FaultKind::OldDisk => {
                cluster.kill_process(name, replica).await?;
                let (source, destination) = (store.clone(), old_store.clone());
                spawn_blocking(move || copy_store(&source, &destination)).await??;
                cluster.start_process(name, replica)?;
                self.wait_until_ready(process).await?;
                // The member acknowledges records now that the copy does not have.
                sleep(duration).await;
                cluster.kill_process(name, replica).await?;
                tokio::fs::remove_dir_all(&store).await?;
                tokio::fs::rename(old_store, store).await?;
                cluster.start_process(name, replica)?;
            }
        }
        self.wait_until_ready(process).await
    }

    async fn pause_process(&self, process: &Process, wait: impl Future<Output = ()>) -> Result<()> {
        self.cluster.pause_process(&process.name, process.replica).await?;
        wait.await;
        self.cluster.resume_process(&process.name, process.replica)
    }

    async fn wait_until_ready(&self, process: &Process) -> Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            match self.cluster.wait_until_ready(&process.name, process.replica).await {
                Err(error)
                    if error.is::<tokio::time::error::Elapsed>() && Instant::now() < deadline => {}
                result => return result,
            }
        }
    }

    fn list_witnessed_signers(&self, witness: &Process) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for signer in &self.cluster.file().processes {
            if witness.role == Role::Witness && signer.role == Role::Signer {
                let text = fs::read_to_string(signer.data_dir.join("config.toml"))?;
                let SignerConfig { witnesses } = toml::from_str(&text)?;
                if witnesses.iter().any(|entry| entry.name == witness.name) {
                    names.push(signer.name.clone());
                }
            }
        }
        Ok(names)
    }

    async fn find_leader(&self, coordinator: &Process) -> Result<Option<usize>> {
        let mut command = Command::new(&self.run.options.binary);
        command
            .args(["store", "members", "--json", "--config"])
            .arg(coordinator.data_dir.join("config.toml"));
        let output = spawn_blocking(move || run_command(&mut command)).await??;
        let members: Vec<serde_json::Value> = serde_json::from_str(&output)?;
        let leader = members.iter().find(|member| member["phase"] == "leader");
        Ok(leader.and_then(|member| member["id"].as_u64()).map(|id| id as usize))
    }
}

/// Copies a stopped store. Table files are immutable, so hard links suffice for them.
fn copy_store(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            copy_store(&source, &destination)?;
        } else if source.extension().is_some_and(|extension| extension == "sst") {
            fs::hard_link(source, destination)?;
        } else {
            fs::copy(source, destination)?;
        }
    }
    Ok(())
}
