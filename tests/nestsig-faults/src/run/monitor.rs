//! One line of latency and memory per interval, on standard error and in `intervals.jsonl`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use nestsig_client::{Process, Role};
use nestsig_harness::Cluster;

use super::{Run, format_process_name, lock_mutex};

/// The main-job and channel update sessions that ended in one interval. An infinite latency is `null` in JSON.
#[derive(serde::Serialize)]
struct Interval {
    end_s: u64,
    session_count: usize,
    /// Sessions that were not signed within their timeout.
    unsigned_count: usize,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    max_ms: Option<f64>,
    /// Faults since the start of the run.
    total_fault_count: usize,
    /// The resident memory of each role's largest process.
    max_resident_mib: BTreeMap<Role, u64>,
    /// The resident memory of each process of `--long-lived`.
    long_lived_resident_mib: BTreeMap<String, u64>,
    load_average: Option<f64>,
}

pub(super) async fn report_intervals(run: &Run, cluster: &Cluster) -> Result<()> {
    let mut file = File::create(run.options.output_dir.join("intervals.jsonl"))?;
    let period = Duration::from_secs(run.options.report_interval_s);
    while !run.stop.is_cancelled() {
        run.stop.run_until_cancelled(tokio::time::sleep(period)).await;
        let mut latencies_ms = std::mem::take(&mut *lock_mutex(&run.latencies_ms));
        latencies_ms.sort_unstable_by(f64::total_cmp);
        let get_percentile =
            |percent: usize| latencies_ms.get(latencies_ms.len() * percent / 100).copied();
        let (mut max_resident_mib, mut long_lived_resident_mib) =
            (BTreeMap::new(), BTreeMap::new());
        for process in &cluster.file().processes {
            let resident_mib = read_resident_mib(cluster, process).unwrap_or_default();
            let maximum = max_resident_mib.entry(process.role).or_default();
            *maximum = resident_mib.max(*maximum);
            let name = format_process_name(process);
            if run.options.long_lived.contains(&name) {
                long_lived_resident_mib.insert(name, resident_mib);
            }
        }
        let load_text = fs::read_to_string("/proc/loadavg").unwrap_or_default();
        let line = serde_json::to_string(&Interval {
            end_s: run.start_time.elapsed().as_secs(),
            session_count: latencies_ms.len(),
            unsigned_count: latencies_ms.iter().filter(|latency| latency.is_infinite()).count(),
            p50_ms: get_percentile(50),
            p99_ms: get_percentile(99),
            max_ms: latencies_ms.last().copied(),
            total_fault_count: lock_mutex(&run.faults).len(),
            max_resident_mib,
            long_lived_resident_mib,
            load_average: load_text.split(' ').next().and_then(|text| text.parse().ok()),
        })?;
        eprintln!("{line}");
        writeln!(file, "{line}")?;
    }
    Ok(())
}

/// Returns `None` while the process is down.
fn read_resident_mib(cluster: &Cluster, process: &Process) -> Option<u64> {
    let pid = cluster.get_pid(&process.name, process.replica).ok()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let resident_kib = status.split_once("VmRSS:")?.1.split_whitespace().next()?;
    Some(resident_kib.parse::<u64>().ok()? / 1024)
}
