//! Writes the history, and checks it and the captures while they grow.

use std::fs::{self, File};
use std::io::{BufWriter, Seek, Write};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use anyhow::Result;

use super::{Run, lock_mutex};
use crate::check::{BATCH_CALL_COUNT, CallChecker, CaptureChecker, Report, Timeline};
use crate::history::Call;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Few enough that a batch does not take the processors from the cluster.
const THREAD_COUNT: usize = 3;
pub(super) const THREAD_NAME: &str = "checker";
/// The kernel counts a thread's wait for a processor only when it ends, which may be after the answer.
const CHECK_DELAY_MS: f64 = 600.0;
const MAX_LOGGED_VIOLATIONS: usize = 100_000;

/// Blocks until every sender of `calls` is dropped. An error stops the run.
pub(super) fn record_and_check(run: &Run, calls: Receiver<Call>) -> Result<Report> {
    let _stop_guard = run.stop.clone().drop_guard();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(THREAD_COUNT)
        .thread_name(|_| THREAD_NAME.into())
        .build()?;
    pool.install(move || process_calls(run, &calls))
}

fn process_calls(run: &Run, calls: &Receiver<Call>) -> Result<Report> {
    let Run { options, topology, .. } = run;
    let mut call_checker = CallChecker::new(topology, options.timeout_ms, options.replicas)
        .with_retention(run.retention)
        .with_shared_reservations(options.shared_reservations);
    let mut capture_checker = CaptureChecker::new(topology);
    let history_path = options.output_dir.join("history.jsonl");
    let mut history = BufWriter::new(File::create(&history_path)?);
    let mut violation_log = File::create(options.output_dir.join("violations.log"))?;
    let (mut logged_count, mut is_finished) = (0, false);
    while !is_finished {
        let mut batch = Vec::new();
        while batch.len() < BATCH_CALL_COUNT {
            match calls.try_recv() {
                Ok(call) => batch.push(call),
                Err(error) => {
                    is_finished = error == TryRecvError::Disconnected;
                    std::thread::sleep(POLL_INTERVAL);
                    break;
                }
            }
        }
        for call in &batch {
            serde_json::to_writer(&mut history, call)?;
            history.write_all(b"\n")?;
        }
        history.flush()?;
        if history.stream_position()? > u64::from(options.max_history_mib) << 20 {
            fs::rename(&history_path, history_path.with_extension("previous.jsonl"))?;
            history = BufWriter::new(File::create(&history_path)?);
        }
        let end_ms = batch.last().map_or(0.0, |call| call.get_end_ms() + CHECK_DELAY_MS);
        let stalls = &run.stalls.wait_for_stalls(end_ms);
        let faults = &lock_mutex(&run.faults).clone();
        let violations = call_checker.check_calls(&batch, Some(Timeline { faults, stalls }));
        for line in violations.iter().take(MAX_LOGGED_VIOLATIONS - logged_count) {
            writeln!(violation_log, "{line}")?;
            logged_count += 1;
        }
        capture_checker.read_directory(&options.get_capture_directory()?)?;
        if !options.keep_captures {
            capture_checker.discard_read_entries()?;
        }
    }
    let mut report = call_checker.finish_checks();
    capture_checker.finish_checks(&mut report);
    Ok(report)
}
