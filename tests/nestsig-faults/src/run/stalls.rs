//! Measures for how long the machine keeps the run's threads from a processor, and delays a sync.
//!
//! No measurement depends on an answer of the cluster: a process that hangs or sleeps causes no stall.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use nestsig_client::Process;
use nestsig_harness::Cluster;
use nix::libc::SCHED_IDLE;
use nix::sched::sched_getaffinity;
use nix::unistd::Pid;
use tokio_util::sync::CancellationToken;

use super::recorder::THREAD_NAME;
use super::{Run, lock_mutex};
use crate::history::{Resource, Stall};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Half of the smallest margin of a level, which the delays of two threads can use up together.
const MIN_STALL_MS: f64 = 20.0;
/// The unit of `/proc/stat`.
const TICK_MS: f64 = 10.0;
/// The index of `steal` in a line of `/proc/stat`.
const STEAL_FIELD_INDEX: usize = 8;
/// The index of `policy` in a thread's `stat`, among the fields after its name.
const POLICY_FIELD_INDEX: usize = 38;

/// The stalls so far, also in `stalls.jsonl`.
pub(super) struct StallLog {
    file: File,
    stalls: Mutex<Vec<Stall>>,
    /// By resource: the end of the latest sample.
    measured_until_ms: Mutex<[f64; 2]>,
}

impl StallLog {
    pub(super) fn create(path: &Path) -> Result<Self> {
        let (stalls, measured_until_ms) = Default::default();
        Ok(Self { file: File::create(path)?, stalls, measured_until_ms })
    }

    /// Blocks until both resources are measured up to `time_ms`, and returns all stalls.
    pub(super) fn wait_for_stalls(&self, time_ms: f64) -> Vec<Stall> {
        while lock_mutex(&self.measured_until_ms).iter().any(|until_ms| *until_ms < time_ms) {
            std::thread::sleep(SAMPLE_INTERVAL / 10);
        }
        lock_mutex(&self.stalls).clone()
    }

    /// Takes a sample per interval until `stop`. Each returns the delay that ends with it.
    fn record_samples(
        &self,
        run: &Run,
        resource: Resource,
        stop: &CancellationToken,
        mut measure_delay_ms: impl FnMut() -> Result<f64>,
    ) -> Result<()> {
        let mut record_sample = || {
            std::thread::sleep(SAMPLE_INTERVAL);
            let (delay_ms, end_ms) = (measure_delay_ms()?, run.get_elapsed_ms());
            if delay_ms >= MIN_STALL_MS {
                let stall = Stall { resource, start_ms: end_ms - delay_ms, end_ms };
                let mut stalls = lock_mutex(&self.stalls);
                writeln!(&self.file, "{}", serde_json::to_string(&stall)?)?;
                stalls.push(stall);
            }
            lock_mutex(&self.measured_until_ms)[resource as usize] = end_ms;
            anyhow::Ok(())
        };
        let mut result = Ok(());
        while result.is_ok() && !stop.is_cancelled() {
            result = record_sample();
        }
        lock_mutex(&self.measured_until_ms)[resource as usize] = f64::INFINITY;
        result.with_context(|| format!("cannot measure the stalls of the resource {resource:?}"))
    }
}

/// Measures one resource until `stop`.
pub(super) fn measure_stalls(
    run: &Run,
    cluster: &Cluster,
    resource: Resource,
    stop: &CancellationToken,
) -> Result<()> {
    let (mut counters, mut probe) = (ProcessorCounters::default(), None);
    run.stalls.record_samples(run, resource, stop, || match resource {
        Resource::Processor => {
            // A start is heavy work, and its fault already explains the delay.
            let is_starting = |process: &Process| {
                lock_mutex(&run.faults).iter().any(|fault| {
                    fault.is_stop()
                        && fault.end_ms.is_infinite()
                        && (&fault.name, fault.replica) == (&process.name, process.replica)
                })
            };
            let pids = (cluster.file().processes.iter())
                .filter(|process| !is_starting(process))
                .filter_map(|process| cluster.get_pid(&process.name, process.replica).ok());
            counters.measure_delay_ms(pids.chain([std::process::id()]))
        }
        Resource::Disk => {
            let file = match &probe {
                Some(file) => file,
                None => probe.insert(File::create(cluster.directory().join("sync-probe"))?),
            };
            let start_ms = run.get_elapsed_ms();
            file.write_all_at(&[0], file.metadata()?.len())?;
            file.sync_data()?;
            Ok(run.get_elapsed_ms() - start_ms)
        }
    })
}

/// The kernel's counters at the previous sample.
#[derive(Default)]
struct ProcessorCounters {
    /// By thread directory: the time that it was runnable without running.
    queued_ms: HashMap<PathBuf, f64>,
    /// By processor: the time that the hypervisor ran something else.
    stolen_ms: HashMap<usize, f64>,
}

impl ProcessorCounters {
    /// Returns the longest delay of any thread of `pids`, or of any usable processor, since the last call.
    fn measure_delay_ms(&mut self, pids: impl Iterator<Item = u32>) -> Result<f64> {
        let previous = std::mem::take(self);
        let mut delay_ms: f64 = 0.0;
        // A process or thread may end at any time.
        let directories = pids.filter_map(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        for thread in directories.flatten().flatten().map(|entry| entry.path()) {
            let Some(total_ms) = read_queued_ms(&thread) else { continue };
            let increase_ms = total_ms - previous.queued_ms.get(&thread).unwrap_or(&total_ms);
            if increase_ms > delay_ms && may_delay_calls(&thread) {
                delay_ms = increase_ms;
            }
            self.queued_ms.insert(thread, total_ms);
        }
        let affinity = sched_getaffinity(Pid::this())?;
        for line in fs::read_to_string("/proc/stat")?.lines() {
            let Some((index, total_ms)) = parse_stolen_ms(line) else { continue };
            if affinity.is_set(index)? {
                delay_ms =
                    delay_ms.max(total_ms - previous.stolen_ms.get(&index).unwrap_or(&total_ms));
                self.stolen_ms.insert(index, total_ms);
            }
        }
        Ok(delay_ms)
    }
}

fn read_queued_ms(thread: &Path) -> Option<f64> {
    let text = fs::read_to_string(thread.join("schedstat")).ok()?;
    Some(text.split(' ').nth(1)?.parse::<f64>().ok()? / 1e6)
}

/// No call may depend on a thread of the checker, or on a background thread, which waits by design.
fn may_delay_calls(thread: &Path) -> bool {
    let text = fs::read_to_string(thread.join("stat")).unwrap_or_default();
    text.rsplit_once(") ").is_some_and(|(head, fields)| {
        let policy = fields.split(' ').nth(POLICY_FIELD_INDEX).and_then(|text| text.parse().ok());
        !head.ends_with(THREAD_NAME) && policy != Some(SCHED_IDLE)
    })
}

/// Returns the index and the stolen time of the processor in a `line` of `/proc/stat`.
fn parse_stolen_ms(line: &str) -> Option<(usize, f64)> {
    let fields: Vec<_> = line.split_whitespace().collect();
    let index = fields.first()?.strip_prefix("cpu")?.parse().ok()?;
    Some((index, fields.get(STEAL_FIELD_INDEX)?.parse::<f64>().ok()? * TICK_MS))
}

#[cfg(test)]
mod tests {
    use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    #[test]
    fn threads_that_share_a_processor_are_delayed() -> Result<()> {
        let mut processors = CpuSet::new();
        processors.set(sched_getcpu()?)?;
        let (stop, mut counters) = (CancellationToken::new(), ProcessorCounters::default());
        std::thread::scope(|scope| {
            let _stop_guard = stop.clone().drop_guard();
            for _ in 0..3 {
                scope.spawn(|| {
                    sched_setaffinity(Pid::from_raw(0), &processors).expect("it ran there");
                    while !stop.is_cancelled() {}
                });
            }
            counters.measure_delay_ms([std::process::id()].into_iter())?;
            std::thread::sleep(10 * SAMPLE_INTERVAL);
            let delay_ms = counters.measure_delay_ms([std::process::id()].into_iter())?;
            assert!(delay_ms >= MIN_STALL_MS, "the delay is {delay_ms} ms");
            Ok(())
        })
    }

    #[test]
    fn stolen_time_is_read_per_processor() {
        assert_eq!(parse_stolen_ms("cpu11 1 2 3 4 5 6 7 8 9 10"), Some((11, 80.0)));
        assert_eq!(parse_stolen_ms("cpu  1 2 3 4 5 6 7 8 9 10"), None);
    }
}
