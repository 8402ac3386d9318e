//! Process-wide settings: logging, resource limits, threads and signals.
//!
//! A panic in any thread aborts the process. Signers and coordinators dump no core. At the system's limit on
//! threads, a running node carries on with those that it has.

use std::time::Duration;

use nestsig_wire::machine::Metric;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::SigSet;
use nix::time::ClockId;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::error::{Result, describe_failure};
use crate::logging::{initialize_logging, write_last_line};

/// Prepares a long-running process. It logs to standard error as `NESTSIG_LOG` and
/// `NESTSIG_LOG_FORMAT` select, may open as many files as its hard limit allows, and aborts on a
/// panic in any thread instead of running on without that thread.
pub fn initialize_process() -> Result<()> {
    crate::huge_pages::postpone_huge_pages();
    initialize_logging()?;
    std::panic::set_hook(Box::new(|information| {
        write_last_line(format_args!("{information}\n{}", std::backtrace::Backtrace::capture()));
        std::process::abort();
    }));
    getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard_limit)| setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit))
        .map_err(describe_failure("raise RLIMIT_NOFILE"))
}

/// Keeps the process's memory out of core dumps, and from debuggers without `CAP_SYS_PTRACE`.
pub fn disable_core_dumps() -> Result<()> {
    // The kernel ignores `RLIMIT_CORE` when it pipes dumps to a program, but not this flag.
    nix::sys::prctl::set_dumpable(false)
        .and_then(|()| setrlimit(Resource::RLIMIT_CORE, 0, 0))
        .map_err(describe_failure("disable core dumps"))
}

/// Builds a runtime whose `spawn_blocking` survives the process's limit on threads. Tokio then
/// queues the call for an existing thread, and panics if there is none. This runtime therefore
/// starts with a blocking thread, and keeps each one that it starts.
pub fn build_runtime(builder: &mut Builder) -> Result<Runtime> {
    let runtime = check_thread_limit(2)
        .and_then(|_| builder.thread_keep_alive(Duration::MAX).build())
        .and_then(|runtime| match check_thread_limit(2) {
            Ok(()) => Ok(runtime),
            Err(error) => {
                // Dropping a runtime inside another one panics.
                runtime.shutdown_background();
                Err(error)
            }
        })
        .map_err(describe_failure("start the threads of a runtime"))?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

/// Fails unless `thread_count` further threads can run at once. Callers ask for a spare one,
/// because a joined thread counts toward the limit for a moment longer.
fn check_thread_limit(thread_count: usize) -> std::io::Result<()> {
    let Some(remaining_count) = thread_count.checked_sub(1) else { return Ok(()) };
    std::thread::Builder::new()
        .spawn(move || check_thread_limit(remaining_count))?
        .join()
        .unwrap_or(Ok(()))
}

/// Undoes the signal settings that a process inherits and that its handlers do not replace: the
/// mask, and an ignored SIGCHLD, which discards the exit status of each child. Must be called
/// inside a Tokio runtime and after the handlers are installed, because a signal may be pending.
pub fn reset_inherited_signals() -> Result<()> {
    drop(signal(SignalKind::child()).map_err(describe_failure("install a signal handler"))?);
    SigSet::empty().thread_set_mask().map_err(describe_failure("unblock signals"))
}

/// What an operator's signal asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignalRequest {
    /// SIGHUP.
    Reload,
    /// SIGTERM or SIGINT.
    Shutdown,
}

/// Handlers for SIGHUP, SIGINT and SIGTERM.
#[derive(Debug)]
pub struct Signals {
    hangup: Signal,
    interrupt: Signal,
    terminate: Signal,
}

impl Signals {
    /// Installs the handlers. Must be called inside a Tokio runtime.
    pub fn install() -> Result<Self> {
        let listen = |kind| signal(kind).map_err(describe_failure("install a signal handler"));
        let signals = Self {
            hangup: listen(SignalKind::hangup())?,
            interrupt: listen(SignalKind::interrupt())?,
            terminate: listen(SignalKind::terminate())?,
        };
        reset_inherited_signals().map(|()| signals)
    }

    /// Waits for SIGTERM or SIGINT, and leaves a SIGHUP for [`Self::receive_request`]. Cancel safe.
    pub async fn wait_for_shutdown(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }

    /// Returns the next request, including one that arrived before this call. Cancel safe.
    pub async fn receive_request(&mut self) -> SignalRequest {
        tokio::select! {
            biased;
            _ = self.terminate.recv() => SignalRequest::Shutdown,
            _ = self.interrupt.recv() => SignalRequest::Shutdown,
            _ = self.hangup.recv() => SignalRequest::Reload,
        }
    }
}

pub(crate) fn collect_metrics() -> Vec<Metric> {
    let cpu_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now().ok().map(Duration::from);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let read_field = |field: &str, unit: f64| {
        let text = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(text.split_whitespace().next()?.parse::<f64>().ok()? * unit)
    };
    let samples = [
        (
            "process_cpu_seconds_total",
            "User and system CPU time.",
            cpu_time.map(|time| time.as_secs_f64()),
        ),
        ("process_resident_memory_bytes", "Resident memory.", read_field("VmRSS:", 1024.0)),
        (
            "process_peak_resident_memory_bytes",
            "Peak resident memory.",
            read_field("VmHWM:", 1024.0),
        ),
        ("process_threads", "Operating system threads.", read_field("Threads:", 1.0)),
    ];
    samples
        .into_iter()
        .filter_map(|(name, help, value)| Some(Metric::new(name, help, value?)))
        .collect()
}
