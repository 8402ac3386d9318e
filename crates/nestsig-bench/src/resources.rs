//! What a run cost the service: CPU time and memory of local processes, and attempts.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use nestsig_client::metrics::{fetch_text, sum_metric};
use nestsig_client::{ClusterFile, Process, Role};
use nix::time::ClockId;
use nix::unistd::Pid;

use crate::peer::PeerSamples;

const METRICS_TIMEOUT: Duration = Duration::from_secs(2);

struct ProcessSample {
    role: Role,
    cpu_time: Duration,
    resident_mb: f64,
    peak_resident_mb: f64,
}

/// The counters of a cluster at one moment.
pub(crate) struct Snapshot {
    /// By process ID, since one process can host many groups.
    processes: BTreeMap<u32, Option<ProcessSample>>,
    attempt_counts: Vec<Option<f64>>,
    own_cpu_time: Duration,
}

/// The cost of one role. `None` stands for a value that could not be measured.
#[derive(Debug, Default, serde::Serialize)]
pub(crate) struct RoleUsage {
    pub(crate) process_count: usize,
    pub(crate) cpu_s: f64,
    pub(crate) cpu_ms_per_session: Option<f64>,
    /// The largest resident set of one process after the run.
    pub(crate) max_resident_mb: f64,
    /// The largest resident set of one process since it started.
    pub(crate) peak_resident_mb: f64,
}

/// The cost of a run. CPU time is per signed session, and attempts are per admitted session.
#[derive(Debug, Default, serde::Serialize)]
pub(crate) struct Usage {
    /// `None` unless every process in the cluster file ran here throughout.
    pub(crate) cpu_ms_per_session: Option<f64>,
    pub(crate) peer_cpu_ms_per_session: Option<f64>,
    /// The peer's CPU time per session divided by the service's.
    pub(crate) peer_cpu_ratio: Option<f64>,
    /// The peer's CPU time per session while the load ran.
    pub(crate) loaded_peer_cpu_ms_per_session: Option<f64>,
    pub(crate) attempts_per_session: Option<f64>,
    pub(crate) bench_cpu_s: f64,
    pub(crate) unmeasured_process_count: usize,
    pub(crate) roles: BTreeMap<Role, RoleUsage>,
}

impl Snapshot {
    pub(crate) async fn capture(cluster: &ClusterFile) -> Self {
        let processes = cluster
            .processes
            .iter()
            .map(|process| (process.pid, sample_process(process)))
            .collect();
        let coordinators =
            cluster.processes.iter().filter(|process| process.role == Role::Coordinator);
        let attempt_counts = join_all(coordinators.map(async |process| {
            let text = fetch_text(&process.metrics_url, METRICS_TIMEOUT).await.ok()?;
            sum_metric(&text, "nestsig_attempts_total", &[])
        }));
        let own_cpu_time = read_cpu_time(std::process::id()).unwrap_or_default();
        Self { processes, own_cpu_time, attempt_counts: attempt_counts.await }
    }
}

impl Usage {
    pub(crate) fn compute(
        before: &Snapshot,
        after: &Snapshot,
        signed_count: usize,
        admitted_count: usize,
        peer: &PeerSamples,
    ) -> Self {
        let mut usage = Self::default();
        for samples in before.processes.values().zip(after.processes.values()) {
            let (Some(before), Some(after)) = samples else {
                usage.unmeasured_process_count += 1;
                continue;
            };
            let role = usage.roles.entry(after.role).or_default();
            role.process_count += 1;
            role.cpu_s += after.cpu_time.saturating_sub(before.cpu_time).as_secs_f64();
            role.cpu_ms_per_session = compute_mean(role.cpu_s * 1e3, signed_count);
            role.max_resident_mb = role.max_resident_mb.max(after.resident_mb);
            role.peak_resident_mb = role.peak_resident_mb.max(after.peak_resident_mb);
        }
        if usage.unmeasured_process_count == 0 && !usage.roles.is_empty() {
            usage.cpu_ms_per_session =
                usage.roles.values().map(|role| role.cpu_ms_per_session).sum();
        }
        usage.attempts_per_session =
            count_attempts(before, after).and_then(|count| compute_mean(count, admitted_count));
        [usage.peer_cpu_ms_per_session, usage.loaded_peer_cpu_ms_per_session] =
            [&peer.idle, &peer.loaded].map(|samples| {
                compute_mean(samples.iter().sum::<Duration>().as_secs_f64() * 1e3, samples.len())
            });
        usage.peer_cpu_ratio = usage
            .peer_cpu_ms_per_session
            .zip(usage.cpu_ms_per_session)
            .map(|(peer, own)| peer / own);
        usage.bench_cpu_s = after.own_cpu_time.saturating_sub(before.own_cpu_time).as_secs_f64();
        usage
    }
}

/// Returns `None` if a coordinator did not answer, or restarted and so reset its counter.
fn count_attempts(before: &Snapshot, after: &Snapshot) -> Option<f64> {
    let has_restart = before.processes.values().zip(after.processes.values()).any(|samples| {
        matches!(samples, (Some(ProcessSample { role: Role::Coordinator, .. }), None))
    });
    if has_restart || before.attempt_counts.is_empty() {
        return None;
    }
    let counts = before.attempt_counts.iter().zip(&after.attempt_counts);
    counts.map(|(&before, &after)| Some(after? - before?).filter(|count| *count >= 0.0)).sum()
}

fn compute_mean(total: f64, count: usize) -> Option<f64> {
    (count > 0).then(|| total / count as f64)
}

fn sample_process(process: &Process) -> Option<ProcessSample> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{}/{name}", process.pid)).ok();
    // The process may run on another machine, or its ID may have been reused.
    if !read_file("cmdline")?.split_terminator('\0').eq(&process.command) {
        return None;
    }
    let status = read_file("status")?;
    let read_megabytes = |field: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(value.trim_end_matches("kB").trim().parse::<f64>().ok()? * 1024.0 / 1e6)
    };
    Some(ProcessSample {
        role: process.role,
        cpu_time: read_cpu_time(process.pid)?,
        resident_mb: read_megabytes("VmRSS:")?,
        peak_resident_mb: read_megabytes("VmHWM:")?,
    })
}

/// Returns the user and system time of all threads of a process.
fn read_cpu_time(pid: u32) -> Option<Duration> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(pid.try_into().ok()?)).ok()?;
    clock.now().ok().map(Duration::from)
}
