//! One run: a cluster, its load and faults, and the checker that follows them.

mod faults;
mod load;
mod monitor;
mod options;
mod recorder;
mod session_ids;
mod stalls;
mod transport;

use std::fs;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use nestsig_client::Process;
use nestsig_harness::Cluster;
pub use options::RunOptions;
use tokio_util::sync::CancellationToken;
pub(crate) use transport::{build_request, record_answer};

use crate::check::{Check, MIN_STARVATION_MS, Report, Retention, Timeline, Topology};
use crate::history::{Fault, Resource};

/// The state that the parts of a run share.
struct Run {
    options: RunOptions,
    topology: Topology,
    start_time: Instant,
    retention: Option<Retention>,
    session_ids: session_ids::SessionIds,
    /// Ends the load and the faults.
    stop: CancellationToken,
    faults: Mutex<Vec<Fault>>,
    stalls: stalls::StallLog,
    /// Of the main-job and channel update sessions since the last report line. Infinite if not signed in time.
    latencies_ms: Mutex<Vec<f64>>,
}

impl Run {
    fn get_elapsed_ms(&self) -> f64 {
        self.start_time.elapsed().as_micros() as f64 / 1000.0
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn format_process_name(process: &Process) -> String {
    format!("{}.{}", process.name, process.replica)
}

/// Runs a new cluster under load and faults until the duration ends or `stop` is cancelled, then
/// reads the sessions back and returns the checker's report.
pub async fn run_cluster(options: RunOptions, stop: CancellationToken) -> Result<Report> {
    let RunOptions { min_fault_ms, max_fault_ms, .. } = options;
    ensure!(
        min_fault_ms <= max_fault_ms,
        "--min-fault-ms: expected at most {max_fault_ms}, got {min_fault_ms}"
    );
    let topology_text = fs::read_to_string(&options.topology).context("cannot read --topology")?;
    let (output_directory, capture_directory) =
        (options.output_dir.clone(), options.get_capture_directory()?);
    // Files of an earlier run would be checked, or deleted, as part of this one.
    for directory in [&output_directory, &capture_directory] {
        fs::create_dir(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let mut arguments = vec!["--allow-counterparty", "--reserved-nonces", "20000"];
    let purge_delay = format!("--erasure-purge-delay-s={}", options.erasure_purge_delay_s);
    let retention = options.retention_s.map(|seconds| format!("--retention-s={seconds}"));
    arguments.extend(retention.iter().chain([&purge_delay]).map(String::as_str));
    if options.replicas {
        arguments.extend([
            "--signer-replicas",
            if options.shared_reservations { "3" } else { "2" },
            "--group-replicas",
            "2",
            "--coordinators",
            "3",
        ]);
    }
    let environment = [("NESTSIG_CAPTURE_DIR", capture_directory.as_os_str())];
    let cluster = Arc::new(
        Cluster::start_with_environment(&options.binary, &topology_text, &arguments, &environment)
            .await?,
    );
    let process_names = Vec::from_iter(cluster.file().processes.iter().map(format_process_name));
    for name in &options.long_lived {
        ensure!(
            process_names.contains(name),
            "--long-lived: expected one of {}, got {name}",
            process_names.join(", ")
        );
    }
    fs::copy(cluster.get_cluster_path(), output_directory.join("cluster.json"))?;

    let (start_time, start_unix_ms) =
        (Instant::now(), UNIX_EPOCH.elapsed()?.as_secs_f64() * 1000.0);
    let retention = options
        .retention_s
        .map(|seconds| Retention { period_ms: f64::from(seconds) * 1000.0, start_unix_ms });
    let run = Arc::new(Run {
        topology: Topology::new(&topology_text, cluster.file())?,
        options,
        start_time,
        retention,
        session_ids: session_ids::SessionIds::new(retention),
        stop,
        faults: Mutex::default(),
        stalls: stalls::StallLog::create(&output_directory.join("stalls.jsonl"))?,
        latencies_ms: Mutex::default(),
    });
    let (sender, receiver) = mpsc::channel();
    let transport = transport::Transport::connect(run.clone(), cluster.file(), sender).await?;
    let stop_measurements = CancellationToken::new();
    let measurements = [Resource::Processor, Resource::Disk].map(|resource| {
        let (run, cluster, stop) = (run.clone(), cluster.clone(), stop_measurements.clone());
        tokio::task::spawn_blocking(move || stalls::measure_stalls(&run, &cluster, resource, &stop))
    });
    let measurement_guard = stop_measurements.drop_guard();
    let recorder = tokio::task::spawn_blocking({
        let run = run.clone();
        move || recorder::record_and_check(&run, receiver)
    });
    let (session_count, recovery_errors, monitoring) = tokio::join!(
        // Its own task, because starting a process blocks this one.
        tokio::spawn(load::generate_load(transport.clone())),
        faults::inject_faults(&run, &cluster),
        monitor::report_intervals(&run, &cluster),
    );
    load::audit_sessions(transport, session_count?).await;
    let mut report = recorder.await??;
    monitoring?;
    drop(measurement_guard);
    for measurement in measurements {
        measurement.await??;
    }
    let stalls = &run.stalls.wait_for_stalls(0.0);
    let timeline = Timeline { stalls, ..Timeline::default() };
    report.starved_ms =
        timeline.sum_stalled_ms(0.0..=run.get_elapsed_ms(), MIN_STARVATION_MS) as u64;

    for error in recovery_errors? {
        report.add_violation(Check::Recovery, format!("{error:#}"));
    }
    for Fault { role, description, .. } in lock_mutex(&run.faults).iter() {
        *report.fault_counts.entry(format!("{} {description}", role.as_str())).or_default() += 1;
    }
    for process in &cluster.file().processes {
        let log_path = output_directory.join(format_process_name(process) + ".log");
        fs::write(log_path, cluster.read_log(&process.name, process.replica)?)?;
    }
    fs::write(output_directory.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
    drop(cluster);
    if !run.options.keep_captures {
        fs::remove_dir_all(capture_directory)?;
    }
    Ok(report)
}
